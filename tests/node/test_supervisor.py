"""Nodes as real processes, which are killed and paused."""

import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

import httpx
import psutil
import pytest
from ray.core.generated.gcs_pb2 import ActorTableData
from redis import Redis, RedisError

from skyfacet.api.schemas import CHECKSUM_HEADER
from skyfacet.node.dismissals import STUCK_SECONDS
from skyfacet.node.membership import read_view
from skyfacet.node.settings import ENGINE_TLS, REDIS_SERVER
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.cluster.identity import open_cluster_store
from skyfacet.state.cluster.nodes import LEADER, LEASE, all_nodes, all_rosters
from skyfacet.store import checksum
from tests.support.clusters import (
    LocalCluster,
    Nodes,
    await_end,
    client_environment,
    has_ended,
    listening,
    local_cluster,
    signal_all,
    tree,
    wait_for,
)
from tests.support.passes import Service
from tests.support.servers import reserve_ports

NAMES = ["node0", "node1"]
PORTS_OF_A_NODE = 21  # with one core

kill_or_pause = pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP], ids=repr)


@pytest.fixture
def cluster(tmp_path) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path, nodes=len(NAMES)) as cluster:
        cluster.await_engine(NAMES)
        yield cluster


def follower(cluster: Nodes) -> str:
    return next(name for name in NAMES if name != cluster.leader().node)


def workers(cluster: Nodes, names: list[str]) -> list[psutil.Process]:
    return [cluster.process(name, role) for name in names for role in ("gridder", "facet_worker")]


def replicated_workers(cluster: Nodes, names: list[str]) -> list[psutil.Process]:
    """Return these nodes' workers, once every Redis lists them as alive.

    A worker's process exists before Ray's head records it as alive, and replication is
    asynchronous. A new head can keep only the workers that its Redis knows to be alive.
    """
    found = workers(cluster, names)
    ids = {worker.pid for worker in found}

    def are_listed() -> bool:
        servers = [each for name in cluster.nodes() for each in cluster.processes(name, "redis")]
        return len(servers) > 1 and all(ids <= live_actors(server) for server in servers)

    wait_for(are_listed, "the workers to be replicated")
    return found


def redis_client(server: psutil.Process) -> Redis:
    lines = Path(server.cmdline()[-1]).read_text().splitlines()
    settings = {key: value.strip('"') for key, value in (line.split(" ", 1) for line in lines)}
    options = {"port": int(settings["port"]), "password": settings["requirepass"], "protocol": 2}
    if "tls-port" in settings:
        options |= {
            "port": int(settings["tls-port"]),
            "ssl": True,
            "ssl_ca_certs": settings["tls-ca-cert-file"],
            "ssl_keyfile": settings["tls-key-file"],
            "ssl_certfile": settings["tls-cert-file"],
        }
    return Redis(settings["bind"], **options)


def live_actors(server: psutil.Process) -> set[int]:
    """Return the process ids of the actors that are alive in this Redis's copy of Ray's state."""
    with suppress(RedisError), redis_client(server) as client:
        records = [record for key in client.keys("*@ACTOR") for record in client.hvals(key)]
        actors = map(ActorTableData.FromString, records)
        return {actor.pid for actor in actors if actor.state == ActorTableData.ALIVE}
    return set()


def await_adoption(cluster: Nodes, names: list[str], kept: list[psutil.Process]) -> None:
    """The present coordinator has staffed these nodes, and with just the workers that they had."""

    def staffed() -> bool:
        rosters = all_rosters(cluster.catalog)
        return all(rosters[name].fence == cluster.fence() for name in names)

    wait_for(staffed, "the new coordinator's rosters")
    time.sleep(2)  # in which supervisors kill whatever is not on them
    assert workers(cluster, names) == kept and not any(map(has_ended, kept))


@kill_or_pause
def test_without_redis_a_lost_head_is_replaced_with_every_worker(tmp_path, monkeypatch, fault):
    monkeypatch.setenv(REDIS_SERVER, "off")
    with local_cluster(tmp_path, nodes=len(NAMES)) as cluster:
        old = cluster.await_engine(NAMES)
        engine = [cluster.process(old.node, role) for role in ("head", "coordinator")]
        engine += [cluster.process(name, "gridder") for name in NAMES]
        engine[0].send_signal(fault)
        cluster.await_engine(NAMES, after_epoch=old.epoch)
        await_end(engine)


@kill_or_pause
@pytest.mark.parametrize("role", ["head", "redis"])
def test_workers_outlive_the_head_and_its_redis(cluster, role, fault):
    old, kept = cluster.await_standby(), replicated_workers(cluster, NAMES)
    engine = [cluster.process(old.node, each) for each in (role, "head", "coordinator")]
    engine[0].send_signal(fault)
    assert cluster.await_engine(NAMES, after_epoch=old.epoch).session == old.session
    await_end(engine)
    await_adoption(cluster, NAMES, kept)


def test_a_standbys_spare_process_is_replaced_and_becomes_the_next_coordinator(cluster):
    old = cluster.await_standby()
    [heir] = set(NAMES) - {old.node}

    def spares():
        with suppress(psutil.Error):
            return [
                e for e in cluster.processes(heir) if "spare_coordinator" in "".join(e.cmdline())
            ]

    [first] = wait_for(spares, "a spare")
    assert not cluster.processes(heir, "coordinator")
    first.kill()
    await_end([first])
    [second], kept = wait_for(spares, "another spare"), replicated_workers(cluster, NAMES)
    cluster.process(old.node, "redis").kill()
    assert cluster.await_engine(NAMES, after_epoch=old.epoch).node == heir
    await_adoption(cluster, NAMES, kept)
    assert cluster.process(heir, "coordinator") == second


def test_workers_outlive_two_frozen_leaders_and_their_waking(tmp_path):
    names = ["node0", "node1", "node2"]
    with local_cluster(tmp_path, nodes=len(names)) as cluster:
        for _ in range(2):
            cluster.await_engine(names)
            old = cluster.await_standby()
            others = [name for name in names if name != old.node]
            kept, frozen = replicated_workers(cluster, others), cluster.processes(old.node)
            deposed = [cluster.process(old.node, role) for role in ("head", "coordinator")]
            signal_all(frozen, signal.SIGSTOP)
            assert cluster.await_engine(others, after_epoch=old.epoch).session == old.session
            await_adoption(cluster, others, kept)

            # Its supervisor sleeps on, so nothing but the fence stops the old coordinator.
            signal_all(frozen[1:], signal.SIGCONT)
            await_end(deposed[1:])
            time.sleep(5)  # in which the old head could do its worst
            signal_all(frozen[:1], signal.SIGCONT)
            await_end(deposed)
            await_adoption(cluster, others, kept)


@pytest.mark.parametrize("tls", ["on", "off"])
def test_a_raylet_that_hears_of_the_new_head_before_its_supervisor_still_starts_workers(
    tmp_path, monkeypatch, tls
):
    """It then subscribes again through a relay that still leads to the old head."""
    monkeypatch.setenv(ENGINE_TLS, tls)
    with local_cluster(tmp_path, nodes=len(NAMES)) as cluster:
        cluster.await_engine(NAMES)
        old, heir = cluster.await_standby(), follower(cluster)
        kept, fence = replicated_workers(cluster, [heir]), cluster.fence()
        gridder = cluster.process(old.node, "gridder")
        frozen = cluster.processes(old.node)
        signal_all(frozen, signal.SIGSTOP)
        wait_for(lambda: all_rosters(cluster.catalog)[heir].fence > fence, "a new coordinator")
        signal_all(frozen, signal.SIGCONT)
        await_adoption(cluster, [heir], kept)
        signal_all([gridder], signal.SIGKILL)
        await_end([gridder])
        wait_for(lambda: cluster.processes(old.node, "gridder"), "a gridder", STUCK_SECONDS / 2)
        assert cluster.await_engine(NAMES).node == heir


@pytest.mark.parametrize("role", ["gridder", "facet_worker"])
def test_a_worker_that_dies_while_it_starts_is_soon_replaced(cluster, role):
    """Ray would wait a minute for it to register."""
    name = follower(cluster)
    raylet = cluster.process(name, "raylet")
    known, first = set(raylet.children()), cluster.process(name, role)
    first.kill()
    while not (newcomers := set(raylet.children()) - known):
        time.sleep(0.01)
    signal_all(newcomers, signal.SIGKILL)
    await_end([first, *newcomers])
    wait_for(lambda: cluster.processes(name, role), "its replacement", 50)
    assert not has_ended(raylet)


def test_workers_that_the_new_head_has_never_heard_of_are_replaced(cluster):
    """This is what the standby sees of workers that started just before the leader was lost."""
    old, heir = cluster.await_standby(), follower(cluster)
    unknown = replicated_workers(cluster, [heir])
    with redis_client(cluster.process(old.node, "redis")) as primary:
        assert primary.delete(*primary.keys("*@ACTOR"))
    wait_for(lambda: not live_actors(cluster.process(heir, "redis")), "the standby to forget them")
    frozen = cluster.processes(old.node)
    signal_all(frozen, signal.SIGSTOP)
    await_end(unknown)
    assert cluster.await_engine([heir], after_epoch=old.epoch).session == old.session
    signal_all(frozen, signal.SIGCONT)
    cluster.await_engine(NAMES, after_epoch=old.epoch)


def test_when_every_copy_of_the_heads_state_is_lost_the_start_is_cold(cluster):
    old, lost = cluster.await_standby(), workers(cluster, NAMES)
    servers = [cluster.process(name, "redis") for name in NAMES]
    signal_all(servers, signal.SIGSTOP)
    signal_all(servers, signal.SIGKILL)
    await_end(lost)
    assert cluster.await_engine(NAMES, after_epoch=old.epoch).session > old.session


@pytest.mark.parametrize("keys", [[LEADER], [LEASE], [LEADER, LEASE]], ids=" and ".join)
def test_unreadable_records_of_the_election_are_replaced(cluster, keys):
    old = cluster.leader()
    cluster.catalog.commit({}, dict.fromkeys(keys, b"{nonsense"))
    wait_for(lambda: read_view(cluster.catalog).lease, "a lease")
    cluster.await_engine(NAMES, after_epoch=old.epoch if LEADER in keys else 0)


@kill_or_pause
def test_a_lost_coordinator_raylet_and_api_are_replaced_within_the_epoch(cluster, fault):
    leader, fence, other = cluster.leader(), cluster.fence(), follower(cluster)
    victims = [cluster.process(leader.node, "coordinator")]
    victims += [cluster.process(other, "api"), *tree(cluster.process(other, "raylet"))]
    address = listening([victims[1]])
    signal_all(victims[:3], fault)
    await_end(victims)

    successor = cluster.process(leader.node, "coordinator")
    assert cluster.fence() != fence and f"--fence={fence}" not in successor.cmdline()
    assert cluster.await_engine(NAMES) == leader
    wait_for(lambda: listening(cluster.processes(other, "api")) == address, "the API to listen")


def test_a_killed_supervisor_takes_its_processes_with_it_and_is_restarted(cluster):
    old = cluster.leader()
    supervisor, *descendants = cluster.processes(old.node)
    signal_all(descendants, signal.SIGSTOP)
    supervisor.kill()
    await_end(descendants)
    cluster.await_engine(NAMES, after_epoch=old.epoch)
    assert cluster.nodes()[old.node].url in cluster.urls


def test_a_node_whose_scratch_folder_is_taken_away_starts_afresh(cluster):
    old = cluster.leader()
    (cluster.home / "nodes" / old.node).rename(cluster.home / "lost")
    cluster.await_engine(NAMES, after_epoch=old.epoch)


@pytest.mark.parametrize("kind", ["is_file", "is_socket"])
def test_workers_start_and_are_called_after_the_scratch_folders_are_purged(cluster, kind):
    def purge(folder: Path) -> None:
        for path in filter(getattr(Path, kind), list(folder.rglob("*"))):
            path.unlink(missing_ok=True)

    service, before = Service(cluster), workers(cluster, NAMES)
    service.checked(service.submit("invert"))
    for name in NAMES:
        purge(cluster.home / "nodes" / name / "skyfacet-run")
    if kind == "is_file":  # which only new processes need
        signal_all(before, signal.SIGKILL)
    await_end(before)
    service.checked(service.submit("invert"))


def test_a_paused_leader_is_deposed_and_then_follows(cluster):
    old, heir = cluster.leader(), follower(cluster)
    paused = cluster.processes(old.node)
    deposed = [cluster.process(old.node, role) for role in ("head", "coordinator")]
    signal_all(paused, signal.SIGSTOP)
    new = cluster.await_engine([heir], after_epoch=old.epoch)
    assert new.node == heir

    signal_all(paused, signal.SIGCONT)
    await_end(deposed)
    assert cluster.await_engine(NAMES) == new


def test_an_outage_of_the_catalog_leaves_the_engine_alone(cluster):
    fence, workers = cluster.fence(), [cluster.process(name, "facet_worker") for name in NAMES]
    cluster.up.suspend()  # it serves the catalog
    time.sleep(17)
    cluster.up.resume()
    beat = read_view(cluster.catalog).lease.beat
    wait_for(lambda: read_view(cluster.catalog).lease.beat > beat + 2, "the lease to be renewed")
    assert cluster.fence() == fence and not any(map(has_ended, workers))


def test_a_worker_that_passes_its_cap_is_killed_and_counted(tmp_path):
    with local_cluster(tmp_path, nodes=1, gridder_memory=2**20) as cluster:
        wait_for(lambda: cluster.nodes()["node0"].memory_kills, "a kill to be reported")
    log = (tmp_path / "logs" / "node0.log").read_text()
    assert "killed ray::Gridder" in log and "killed ray::FacetWorker" not in log


def free_port_base() -> int:
    """Below the range from which the kernel hands out ports."""
    return reserve_ports(range(10_000, 16_000, 50), range(PORTS_OF_A_NODE))


@contextmanager
def node(folder: Path, name: str, *flags: str, **variables: str) -> Iterator[psutil.Popen]:
    command = [sys.executable, "-m", "skyfacet", "node", f"--name={name}"]
    command += [f"--catalog=sqlite://{folder}/catalog", f"--store={folder}/store", *flags]
    environment = client_environment(folder) | {"SKYFACET_TOKEN": "a token"} | variables
    process = psutil.Popen(command, env=environment, stdin=subprocess.DEVNULL)
    try:
        yield process
    finally:
        signal_all([process], signal.SIGKILL)
        process.wait()


def test_separate_nodes_keep_to_their_ports_and_hand_over_when_they_leave(tmp_path):
    cluster = Nodes(open_catalog(f"sqlite://{tmp_path}/catalog"))
    with ExitStack() as stack:

        def join(name: str, *flags: str) -> psutil.Popen:
            base = free_port_base()
            process = stack.enter_context(node(tmp_path, name, f"--port-base={base}", *flags))
            cluster.await_engine([name])
            ports = {port for _, port in listening(tree(process))}
            assert ports and ports <= set(range(base, base + PORTS_OF_A_NODE))
            return process

        first = join("first", "--cores=1")
        join("worker", "--cores=1", "--no-lead", "--no-api")
        join("heir", "--cores=0")
        assert cluster.nodes()["worker"].url is None and not cluster.processes("worker", "api")

        leaving = tree(first)
        first.terminate()
        assert first.wait() == 0 and all(map(has_ended, leaving))
        view = read_view(cluster.catalog)
        assert view.lease.released or view.leader.node == "heir"
        assert [each.name for each in all_nodes(cluster.catalog)] == ["heir", "worker"]
        assert cluster.await_engine(["heir", "worker"], after_epoch=1).node == "heir"


def test_a_node_that_alone_has_lost_the_store_is_given_no_work_until_it_is_back(tmp_path):
    cluster, mount = Nodes(open_catalog(f"sqlite://{tmp_path}/catalog")), tmp_path / "mount"
    mount.symlink_to(tmp_path / "store")
    flags = "--cores=1", "--no-api"
    with node(tmp_path, "sound", *flags, f"--port-base={free_port_base()}"):
        cluster.await_engine(["sound"])
        with node(
            tmp_path, "astray", *flags, f"--port-base={free_port_base()}", f"--store={mount}"
        ):
            cluster.await_engine(["astray"])
            kept, lost = (cluster.process(name, "facet_worker") for name in ("sound", "astray"))
            mount.unlink()
            await_end([lost])
            time.sleep(3)
            assert not cluster.processes("astray", "facet_worker") and not has_ended(kept)
            mount.symlink_to(tmp_path / "store")
            cluster.await_engine(["sound", "astray"])


def test_a_node_with_another_store_neither_leads_nor_works_nor_accepts_data(tmp_path):
    cluster = Nodes(open_catalog(f"sqlite://{tmp_path}/catalog"))
    with node(
        tmp_path, "sound", "--cores=0", "--no-api", f"--port-base={free_port_base()}"
    ) as first:
        cluster.await_engine(["sound"])
        first.terminate()
        first.wait()
    open_store(tmp_path / "other")
    base, fence = free_port_base(), cluster.fence()
    with node(tmp_path, "astray", "--cores=1", f"--port-base={base}", f"--store={tmp_path}/other"):
        url = wait_for(lambda: cluster.nodes().get("astray"), "a report").url
        time.sleep(10)  # the lease is free, and any other node would take it
        assert cluster.fence() == fence and not cluster.nodes()["astray"].reaches_store
        assert not cluster.processes("astray", "raylet")

        tile = bytes(16)
        headers = {"Authorization": "Bearer a token", CHECKSUM_HEADER: checksum(tile)}
        path = f"{url}/models/sky/tiles?tile=2&dtype=float32"
        answer = httpx.post(path, content=tile, headers=headers, trust_env=False, timeout=60)
        assert answer.status_code == 503 and "--store" in answer.text
        assert not list(open_store(tmp_path / "other").keys(""))

        (tmp_path / "other").rename(tmp_path / "gone")
        (tmp_path / "other").symlink_to(tmp_path / "store")
        assert cluster.await_engine(["astray"], after_epoch=1).node == "astray"


def test_a_node_whose_store_goes_back_stops_its_workers_until_the_store_returns(tmp_path):
    catalog, mount = open_catalog(f"sqlite://{tmp_path}/catalog"), tmp_path / "mount"
    store, cluster = open_cluster_store(str(tmp_path / "store"), catalog), Nodes(catalog)
    store.mark()
    shutil.copytree(tmp_path / "store", tmp_path / "copy")

    def mount_folder(name: str) -> None:
        (tmp_path / "next").symlink_to(tmp_path / name)
        (tmp_path / "next").replace(mount)

    mount_folder("store")
    flags = "--cores=1", "--no-api", f"--port-base={free_port_base()}", f"--store={mount}"
    with node(tmp_path, "only", *flags):
        cluster.await_engine(["only"])
        workers = [cluster.process("only", role) for role in ("gridder", "facet_worker")]
        mount_folder("copy")
        await_end(workers)
        mount_folder("store")
        cluster.await_engine(["only"], after_epoch=1)
