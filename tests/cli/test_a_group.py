"""Users, TLS and the queue, with the command and real certificates."""

import json
import signal

import pytest
import trustme

from skyfacet.client import Client
from skyfacet.data.quantities import angle
from skyfacet.errors import UnavailableError
from tests.support.clusters import LocalCluster, wait_for
from tests.support.commands import Shell
from tests.support.service import SIMULATION, SMALL, TOKEN, running_service

SIMULATE = "simulate standin --name obs " + " ".join(f"--set {k}={v}" for k, v in SMALL.items())
SCALE = angle.text(SIMULATION.image.pixel, "asec")
INVERT = f"invert obs --size {SIMULATION.image.size} --scale {SCALE}"


@pytest.fixture
def secure_cluster(tmp_path):
    authority = trustme.CA()
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    issued = authority.issue_cert("127.0.0.1")
    issued.cert_chain_pems[0].write_to_path(tmp_path / "cert.pem")
    issued.private_key_pem.write_to_path(tmp_path / "key.pem")
    line = "up --nodes 2 --cores-per-node 1 --tls-cert cert.pem --tls-key key.pem"
    with Shell(tmp_path / "home", tmp_path).start(line) as up:
        try:
            assert up.stdout.readline().startswith("ready https://")
            yield LocalCluster(tmp_path / "home")
        finally:
            up.send_signal(signal.SIGTERM)


def test_a_user_works_through_tls_and_clears_up(secure_cluster, tmp_path):
    home, url, trust = secure_cluster.home, secure_cluster.urls[0], {"SKYFACET_CA_FILE": "ca.pem"}
    apis = secure_cluster.processes("node0", "api")
    admin = Shell(home, tmp_path, **trust)
    remote = {"SKYFACET_URL": url, "SKYFACET_TOKEN": admin.run("users add ann --max-bytes 1GB")}
    ann = Shell(tmp_path / "elsewhere", tmp_path, **remote, **trust)
    assert ann.run("whoami") == "ann\n"
    at_home = Shell(home, tmp_path, SKYFACET_TOKEN=remote["SKYFACET_TOKEN"], **trust)
    assert at_home.run("whoami") == "ann\n"

    trustme.CA().cert_pem.write_to_path(tmp_path / "other.pem")
    misnamed = {"SKYFACET_URL": url.replace("127.0.0.1", "localhost")}
    for wrong in ({}, {"SKYFACET_CA_FILE": "other.pem"}, misnamed | trust):
        assert "SKYFACET_CA_FILE" in Shell(home, tmp_path, **remote | wrong).refusal("runs")
    with pytest.raises(UnavailableError):
        Client(url.replace("https", "http"), secure_cluster.token, patience=0).runs()

    ann.run(SIMULATE)
    ann.run(f"{INVERT} --priority high -o image.fits")
    [run] = json.loads(ann.run("runs --json"))
    assert (run["owner"], run["priority"], run["state"]) == ("ann", "high", "complete")
    assert "1.0 GB" in ann.run("users list")
    assert ann.run("delete --older-than 1d --with-observations") == ""
    assert admin.run("delete --older-than 0s --with-observations") == ""  # none of it is theirs
    assert ann.run("delete --older-than 0s --with-observations").count("Deleted") == 2
    wait_for(lambda: not stored_objects(home), "an empty store")

    [token] = json.loads(ann.run("tokens list --json"))
    ann.run(f"tokens revoke {token['id']}")
    wait_for(lambda: "revoked" in ann.start("whoami").communicate()[1], "the revocation")
    assert secure_cluster.processes("node0", "api") == apis


def test_a_client_of_a_secure_service_learns_no_plain_address():
    client = Client("https://127.0.0.1:1", TOKEN)
    client.connection.learn(["http://127.0.0.1:2", "https://127.0.0.1:3"])
    assert {client.connection._choose(spread=True)[1][:5] for _ in range(6)} == {"https"}


@pytest.mark.parametrize("options", ["--tls-cert x.pem", "--tls-cert x.pem --tls-key x.pem"])
def test_a_cluster_does_not_start_without_a_usable_certificate(tmp_path, options):
    (tmp_path / "x.pem").write_text("nonsense")
    assert "Give" in Shell(tmp_path, tmp_path).refusal(f"up {options}")


def test_a_paused_run_is_shown_as_such_and_as_queued_in_json(tmp_path):
    with running_service(tmp_path) as service:
        service.add_node()
        service.simulate()
        run = service.client.invert("obs", SIMULATION.image).id
        shell = Shell(tmp_path, tmp_path, SKYFACET_URL=service.url, SKYFACET_TOKEN=TOKEN)
        shell.run(f"pause {run}")
        shell.run(f"prioritise {run} low")
        assert {"tester", "paused", "low"} <= set(shell.run("runs").split())
        status = json.loads(shell.run(f"status {run} --json"))
        assert (status["state"], status["paused"]) == ("queued", True)
        assert "cancel it" in shell.refusal(f"delete {run}")


def test_deleting_frees_the_space_with_no_cluster_up(tmp_path):
    shell = Shell(tmp_path / "home", tmp_path)
    shell.run(SIMULATE)
    shell.run("delete --observation obs")
    assert not stored_objects(tmp_path / "home")


def stored_objects(home):
    """All but the store's identity."""
    paths = (home / "store").rglob("*")
    return [path for path in paths if path.is_file() and path.parent.name != "identity"]


def test_a_users_token_holds_while_no_cluster_is_up(tmp_path):
    home = tmp_path / "home"
    token = Shell(home, tmp_path).run("users add ann").strip()
    assert Shell(home, tmp_path, SKYFACET_TOKEN=token).run("whoami").startswith("ann")
