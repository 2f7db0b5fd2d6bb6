"""No port or file of a running site, or of a local cluster, is open to another user.

The ports are found from the processes, so a server that gains a new one is tried too.
"""

import re
import socket
import ssl
import stat
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path

import httpx
import psutil
import pytest

from skyfacet.network.certificates import Authority, Keys
from skyfacet.node.health_checks import GRPC_GREETING
from skyfacet.runtime import name_of_process
from skyfacet.runtime.streams.addresses import Tokens, WorkerDirectory, router_of
from skyfacet.state.backends import open_store
from tests.support.ceph_stranger import AUTH_REFUSED, answers_without_a_key
from tests.support.clusters import ROLES, listening, local_cluster, tree
from tests.support.commands import Shell
from tests.support.site import RunningSite

Port = tuple[str, int]

SIMULATE = "simulate demo --name obs --set antennas=30 --set channels=4 --set size=64"
INVERT = "invert obs --size 64 --scale 112.5asec"
GREETINGS = {"http/1.1": b"GET / HTTP/1.0\r\n\r\n", "h2": GRPC_GREETING}
USE_TLS = re.compile(
    rb"HTTP/1.0 400 Bad Request\s+Client sent an HTTP request to an HTTPS server.\s"
)
TLS_ALERT = re.compile(rb"\x15\x03.\x00\x02..", re.DOTALL)
METHODS = "GET", "HEAD", "PUT", "POST", "DELETE"


def answers(
    port: Port, tls: bool, keys: Keys | None = None, worker: Tokens | None = None
) -> list[bytes]:
    """What a port says to HTTP and to gRPC, other than that it wants TLS.

    A router is instead asked for a `worker`, with all that a true caller would send.
    """
    found = []
    for protocol, greeting in GREETINGS.items():
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_alpn_protocols([protocol])
        if keys:
            context.load_cert_chain(keys.certificate, keys.key)
        # A port that cannot be reached at all fails the test, rather than passing it.
        with socket.create_connection(port, timeout=5) as plain, suppress(OSError):
            plain.sendall(worker.route if worker else b"")
            with context.wrap_socket(plain) if tls else plain as connection:
                connection.sendall(worker.caller if worker else greeting)
                found.append(connection.recv(4096))
    return [each for each in found if each and not (USE_TLS.match(each) or TLS_ALERT.match(each))]


def assert_demands_certificate(port: Port, ours: Iterable[Keys], forged: Keys) -> None:
    assert any(answers(port, True, keys) for keys in ours), f"{port} answers nobody"
    assert answers(port, False) == answers(port, True) == answers(port, True, forged) == [], port


def assert_router_demands_certificate_and_secret(
    port: Port, worker: Tokens, ours: Keys, forged: Keys
) -> None:
    assert answers(port, True, ours, worker) == [worker.callee] * len(GREETINGS)
    for asked in (None, worker):
        for tls, keys in ((False, None), (True, None), (True, forged)):
            assert answers(port, tls, keys, asked) == [], port
    assert answers(port, True, ours, worker._replace(caller=worker.route)) == []


def workers_by_router(processes: list[psutil.Process]) -> dict[Port | None, Tokens]:
    """One worker behind each router, with the tokens that its own environment gives."""
    named = ((each, name) for each in processes if (name := name_of_process(each.pid)))
    return {
        router_of(name): WorkerDirectory(each.environ()["RAY_AUTH_TOKEN"].encode(), "").tokens(name)
        for each, name in named
    }


def assert_api_demands_token(url: str, token: str) -> None:
    with httpx.Client(base_url=url, verify=False, trust_env=False) as http:
        routes = http.get("/openapi.json", headers={"Authorization": f"Bearer {token}"}).json()
        assert len(routes["paths"]) > 20
        for path in {*routes["paths"], "/openapi.json", "/metrics"}:
            for method in METHODS:
                for headers in ({}, {"Authorization": "Bearer guessed"}):
                    reply = http.request(method, re.sub(r"{.*?}", "obs", path), headers=headers)
                    harmless = (method, path) == ("GET", "/health") and not reply.content
                    assert reply.status_code == 401 or harmless, (method, path)


def ports_of(processes: list[psutil.Process]) -> set[Port]:
    """Their TCP ports. They must have no UDP port, and no Unix socket that others can reach."""
    rows = map(str.split, Path("/proc/net/unix").read_text().splitlines())
    accepting = {row[-1] for row in rows if row[3] == "00010000"}  # the flag of a listener
    for process in processes:
        assert process.net_connections("udp") == []
        for name in accepting & {each.laddr for each in process.net_connections("unix")}:
            assert not name.startswith("@"), f"Anyone can reach the abstract socket {name}."
            path = Path(process.cwd(), name)
            # One that was bound by way of /proc is in a folder that `open_files` looks through.
            assert name.startswith("/proc/") or path.stat().st_mode & 0o077 == 0, path
    anywhere = "0.0.0.0", "::"
    return {("127.0.0.1" if ip in anywhere else ip, port) for ip, port in listening(processes)}


def open_files(folders: Iterable[Path]) -> Iterator[Path]:
    """Those that only the top folder's mode protects. Each of `folders` must be closed too."""
    for folder in folders:
        assert stat.S_IMODE(folder.stat().st_mode) == 0o700, folder
        for path in folder.rglob("*"):
            with suppress(FileNotFoundError):
                if not path.is_dir() and path.stat().st_mode & 0o077:
                    yield path


def assert_no_secret_is_shown(processes: list[psutil.Process], secrets: Iterable[str]) -> None:
    """Every user can see every command line."""
    lines = " ".join(" ".join(process.cmdline()) for process in processes)
    tokens = {process.environ().get("RAY_AUTH_TOKEN") for process in processes} - {None}
    assert not any(secret in lines for secret in {*secrets, *tokens})
    assert all(role in lines for role in ROLES.values()), "a kind of process is missing"


@pytest.fixture
def forged(tmp_path) -> Keys:
    """A certificate that has the right names, from another authority."""
    return Authority.from_secret(bytes(32)).issue(tmp_path / "forged", ["127.0.0.1"])


def test_a_site_that_is_started_as_documented(tmp_path, forged):
    with RunningSite(tmp_path) as site, site.client() as client:
        site.shell.run(SIMULATE)
        run = site.shell.run(f"{INVERT} --detach").strip()
        site.shell.run(f"wait {run}")
        store = open_store(site.site.ceph.url(site.keys))
        accepted = next(store.keys("observations/"))
        ours = site.keys, Keys(site.nodes[0].directory / "skyfacet-run/keys")

        processes = site.processes()
        ports = ports_of(processes)
        of_ceph = ports_of([each for each in processes if each.name().startswith("ceph-")])
        routed = workers_by_router(processes)
        assert len(routed.keys() & ports) == len(site.nodes)
        of_store = 3 * (1 + 4) + 1
        assert len(ports) >= 3 * 3 + of_store + 2 * 5 + 2  # storage machines, nodes and the leader
        for host, number in ports:
            if (url := f"https://{host}:{number}") in site.urls:
                assert_api_demands_token(url, site.secrets["SKYFACET_TOKEN"])
            elif worker := routed.get((host, number)):
                assert_router_demands_certificate_and_secret(
                    (host, number), worker, ours[1], forged
                )
            elif (host, number) in of_ceph:
                assert answers_without_a_key((host, number)) == {AUTH_REFUSED}, (host, number)
            else:
                assert_demands_certificate((host, number), ours, forged)

        keyrings = "".join(path.read_text() for path in site.keys.folder.glob("*.keyring"))
        ceph_keys = re.findall(r"key = (\S+)", keyrings)
        assert_no_secret_is_shown(processes, [*site.secrets.values(), *ceph_keys])
        disks = [server.directory for server in site.machines + site.nodes]
        assert list(open_files([site.keys.folder, *disks])) == []
        assert store.get(accepted) and client.verify(run) == []
        site.shell.run(INVERT)


def test_a_local_cluster(tmp_path, forged):
    home = tmp_path / "home"
    with local_cluster(home) as cluster:
        shell = Shell(home, tmp_path)
        shell.run(SIMULATE)
        shell.run(INVERT)
        cluster.await_engine(cluster.nodes())

        processes = tree(cluster.up)
        ports = ports_of(processes)
        assert len(ports) >= 2 * 5 + 2
        for host, number in ports:
            if (url := f"http://{host}:{number}") in cluster.urls:
                assert_api_demands_token(url, cluster.token)
            else:
                ours = [Keys(home / "nodes/node0/skyfacet-run/keys")]
                assert_demands_certificate((host, number), ours, forged)

        assert_no_secret_is_shown(processes, [cluster.token, (home / "engine-secret").read_text()])
        assert list(open_files([home])) == []
        shell.run(INVERT)
