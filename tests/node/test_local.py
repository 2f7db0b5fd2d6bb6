"""`skyfacet up`, as a user or a script sees it."""

import os
import re
import signal
import stat
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import httpx
import pytest

from skyfacet.errors import BadInputError, ConflictError
from skyfacet.node.local import temporary_cluster
from skyfacet.node.processes import in_use
from skyfacet.node.settings import reserve_port
from skyfacet.state.backends import open_catalog
from skyfacet.state.cluster.drains import all_drains, request_drain
from tests.support.clusters import (
    LocalCluster,
    await_end,
    client_environment,
    has_ended,
    listening,
    local_cluster,
    signal_all,
    tree,
    wait_for,
)
from tests.support.commands import Shell

ASK_THE_HEAD = """
import sys
from ray._raylet import GcsClient
print(GcsClient(address=sys.argv[1]).internal_kv_get(b"session_name", b"session", timeout=20))
"""


@contextmanager
def up(home: Path, *flags: str) -> Iterator[subprocess.Popen[str]]:
    command = [sys.executable, "-m", "skyfacet", "up", "--cores-per-node=1", *flags]
    environment = client_environment(home)
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout.readline() == f"ready {LocalCluster(home).urls[0]}\n"
            yield process
        finally:
            process.kill()


def ask_the_head(cluster: LocalCluster, **ray_settings: str) -> str:
    command = [sys.executable, "-c", ASK_THE_HEAD, cluster.leader().engine]
    environment = cluster.environment | {"RAY_py_gcs_connect_timeout_s": "3"} | ray_settings
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)
    return done.stdout + done.stderr


def test_a_cluster_is_ready_private_and_alone_in_its_home(tmp_path):
    home = tmp_path / ("a home too long for a socket " * 5).strip()
    with up(home, "--nodes=2", "--gridder-memory=900MB"):
        cluster = LocalCluster(home)
        for url in cluster.urls:
            reply = httpx.get(f"{url}/nodes", headers={"Authorization": f"Bearer {cluster.token}"})
            assert [node["name"] for node in reply.json()] == ["node0", "node1"]
        nodes = cluster.nodes().values()
        assert {(node.epoch, node.gridder_memory) for node in nodes} == {(1, 900_000_000)}

        cluster.await_engine(cluster.nodes())
        assert {address for address, _ in listening(tree(cluster.up))} == {"127.0.0.1"}
        for secret in ("token", "engine-secret"):
            assert stat.S_IMODE((home / secret).stat().st_mode) == 0o600

        of_ray = cluster.process("node0", "raylet").environ()
        ray_token = of_ray["RAY_AUTH_TOKEN"]
        # Even the holder of a certificate needs the token.
        cluster.environment |= {k: v for k, v in of_ray.items() if re.match("RAY_.*TLS", k)}
        answer = "b'skyfacet'"
        assert answer in ask_the_head(cluster, RAY_AUTH_MODE="token", RAY_AUTH_TOKEN=ray_token)
        for refused in (
            ask_the_head(cluster, RAY_AUTH_MODE="token", RAY_AUTH_TOKEN=cluster.token),
            ask_the_head(cluster, RAY_AUTH_MODE="disabled"),
        ):
            assert answer not in refused and "authentication" in refused.lower()

        with pytest.raises(ConflictError, match="already up"), temporary_cluster(home):
            pass
        assert in_use(home) and (home / "cluster.json").exists()


def test_nothing_outlives_up_however_it_ends_and_it_comes_back_at_the_same_address(tmp_path):
    addresses = set()
    for ending in (signal.SIGKILL, signal.SIGTERM, signal.SIGINT):
        with up(tmp_path, "--nodes=2") as process:
            cluster = LocalCluster(tmp_path)
            addresses.add((*cluster.urls, cluster.token))
            everything = tree(cluster.up)
            if ending != signal.SIGINT:
                signal_all(everything[1:], signal.SIGSTOP)
            process.send_signal(ending)
            status = process.wait()
            if ending == signal.SIGKILL:
                await_end(everything)
            else:
                assert status == 0 and all(map(has_ended, everything))
                assert not (tmp_path / "cluster.json").exists()
            assert not in_use(tmp_path)
    assert len(addresses) == 1


def test_a_port_in_use_is_refused(tmp_path):
    with reserve_port("127.0.0.1") as taken:
        taken.listen()
        cluster = temporary_cluster(tmp_path, port=taken.getsockname()[1])
        with pytest.raises(BadInputError, match="Cannot listen"), cluster:
            pass


def test_a_cluster_for_a_job_works_although_its_only_node_was_left_drained(tmp_path):
    shell = Shell(tmp_path / "home", tmp_path)
    shell.run("simulate demo --name obs --streamed --set antennas=8 --set dumps=2")
    request_drain(catalog := open_catalog(f"sqlite://{tmp_path}/home/catalog.sqlite"), "node0")
    for other in range(1, 4):
        request_drain(catalog, f"node{other}")
    shell.run("invert obs --size 64 --scale 20asec -o image.fits")
    assert set(all_drains(catalog)) == {"node1", "node2", "node3"}


def test_no_worker_has_a_process_group_that_a_raylet_would_kill_by_its_id(tmp_path):
    with local_cluster(tmp_path, nodes=1) as cluster:
        worker = wait_for(lambda: cluster.processes("node0", "gridder"), "a gridder")[0]
        assert os.getpgid(worker.pid) != worker.pid
