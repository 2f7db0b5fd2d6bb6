"""Every kind of fault. Each strikes, lasts a while, heals, and returns the name of its target."""

import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import psutil

from skyfacet.errors import NotFoundError, UnavailableError
from tests.faults import sandbox
from tests.faults.clusters import (
    ROUTER_PORT,
    STORE_SIZE,
    WORKER_PORTS,
    Kind,
    NetworkCluster,
    has_command,
)
from tests.faults.history import Damage
from tests.faults.inside.hooks import STEPS
from tests.faults.load import Load
from tests.faults.network import CLIENTS
from tests.faults.servers import Server, back_up, empty, family, kill, paused
from tests.faults.workload import Workload
from tests.support.clusters import ROLES, signal_all
from tests.support.servers import wait_until

T = TypeVar("T")

HOLDS = (1, 3, 6, 12, 18, 25)
"""Seconds that a fault may last: on both sides of every timeout in the cluster."""

TARGET_SECONDS = 45.0
"""How long a fault waits for something to strike."""

_ECHO = """
import asyncio, sys

async def echo(reader, writer):
    while data := await reader.read(4096):
        writer.write(data)

async def serve():
    await (await asyncio.start_server(echo, *sys.argv[1:])).serve_forever()

asyncio.run(serve())
"""
"""A server that sends each caller its own bytes, and so its own greeting."""


class MissedError(Exception):
    """There was nothing to strike, so this does not count as a fault."""


@dataclass(frozen=True)
class Scene:
    cluster: Any  # of a kind that the fault applies to
    load: Load
    random: random.Random

    @property
    def workload(self) -> Workload:
        return self.load.workload

    def hold(self, longest: float = max(HOLDS)) -> None:
        time.sleep(self.random.choice([each for each in HOLDS if each <= longest]))

    def find(self, candidates: Callable[[], Sequence[T]]) -> T:
        deadline = time.monotonic() + TARGET_SECONDS
        while time.monotonic() < deadline:
            with suppress(UnavailableError):
                if found := candidates():
                    return self.random.choice(found)
            time.sleep(0.1)
        raise MissedError

    def node(self) -> str:
        """The leader, at least half of the time."""
        leader, other = self.cluster.leader(), self.random.choice(self.cluster.names)
        return leader if self.random.random() < 0.5 and leader else other

    @contextmanager
    def setting(self, name: str, value: float) -> Iterator[None]:
        """One of those that the hooks read."""
        (self.cluster.control / name).write_text(str(value))
        yield
        (self.cluster.control / name).unlink(missing_ok=True)


# Processes


def kill_role(role: str, scene: Scene) -> str:
    node, process = scene.find(partial(scene.cluster.processes, role))
    signal_all([process], signal.SIGKILL)
    if role == "supervisor":
        scene.hold(12)
        scene.cluster.start_nodes()
    return node


def pause_role(role: str, scene: Scene) -> str:
    node, process = scene.find(partial(scene.cluster.processes, role))
    with paused([process]):
        scene.hold()
    return node


def kill_node(scene: Scene) -> str:
    kill(scene.cluster.node_processes(node := scene.node()))
    scene.hold()
    scene.cluster.start_nodes()
    return node


def pause_node(scene: Scene) -> str:
    with paused(scene.cluster.node_processes(node := scene.node())):
        scene.hold()
    return node


def restart_cluster(scene: Scene) -> str:
    start = time.monotonic()
    with ExitStack() as down:
        for launcher in scene.cluster.launchers:
            down.enter_context(launcher.lock)
        scene.cluster.kill_nodes()
        scene.load.note_blackout(start)
        scene.hold(3)
        scene.cluster.start_nodes()
    return "every node"


def send_random_signal(scene: Scene) -> str:
    """Kill, terminate or pause some group of processes, as anybody with a shell could."""
    cluster, dice = scene.cluster, scene.random
    if dice.random() < 0.2:
        return restart_cluster(scene)
    node = cluster.node_processes(name := scene.node())
    apis = [each for _, each in cluster.processes("api") if each in node]
    targets = {
        "node": node,
        "supervisor": node[:1],
        "descendants": node[1:],
        "workers": [each for each in node if has_command(each, "ray::")],
        "api-process": dice.sample(apis, min(1, len(apis))),
        "process": dice.sample(node, min(1, len(node))),
        "catalog": cluster.launchers[0].processes()[:1],
        "two-nodes": [
            each
            for other in dice.sample(cluster.names, len(cluster.names))[:2]
            for each in cluster.node_processes(other)
        ],
    }
    target = dice.choice(sorted(targets))
    if dice.random() < 0.5 and target != "catalog":  # with it, everything would end
        signal_all(targets[target], number := dice.choice([signal.SIGKILL] * 3 + [signal.SIGTERM]))
        return f"{number.name} to {target} ({name})"
    with paused(targets[target]):
        time.sleep(dice.choice([2, 9, 13, 17, 31]))
    return f"a pause of {target} ({name})"


def drain_node(scene: Scene) -> str:
    """Take a node out as the runbook says, kill it, and put it back."""

    def restart(node: str) -> None:
        signal_all(scene.cluster.node_processes(node), signal.SIGKILL)
        time.sleep(1)
        scene.cluster.start_nodes()

    assert scene.load.team
    return scene.load.team.drain(scene.random, restart)


def upgrade_nodes(scene: Scene) -> str:
    """Give every node a new build as the runbook says, ending with the leader."""
    cluster, leader = scene.cluster, scene.cluster.leader()
    nodes, sources = sorted(cluster.names, key=lambda name: name == leader), cluster.make_build()
    assert scene.load.team
    scene.load.team.upgrade(scene.random, nodes, partial(cluster.restart_with, sources))
    return sources.name


def restart_everything(scene: Scene) -> str:
    cluster = scene.cluster
    kill([each for server in cluster.backends for each in server.processes()])
    restart_cluster(scene)
    for server in cluster.backends:
        server.start()
    cluster.await_etcd()
    cluster.await_store()
    return "every node and server"


def stop_at(trap_name: str, outcomes: Sequence[str], scene: Scene) -> str:
    """Catch a process at one step of a commit. Kill it, kill every node, or let it wake late."""
    control, outcome = scene.cluster.control, scene.random.choice(outcomes)
    (control / trap_name).touch()
    with suppress(MissedError):
        scene.find(lambda: list(control.glob(f"{trap_name}.*")))
    (control / trap_name).unlink(missing_ok=True)
    if not (sprung := next(control.glob(f"{trap_name}.*"), None)):
        raise MissedError
    sprung.unlink()
    caught = family(int(sprung.suffix[1:]))[:1]
    time.sleep(0.1)  # it stops itself just after claiming the trap
    if outcome == "pause":
        with paused(caught):
            scene.hold()
    elif outcome == "zombie":
        _make_zombie(caught, scene)
    elif outcome == "blackout":
        restart_cluster(scene)
    else:
        kill(caught)
    return outcome


def _make_zombie(caught: list[psutil.Process], scene: Scene) -> None:
    """Pause its whole node until others have taken over, and wake it before its supervisor."""
    nodes = map(scene.cluster.node_processes, scene.cluster.names)
    with paused(next((each for each in nodes if set(caught) & set(each)), caught)):
        time.sleep(max(HOLDS))
        signal_all(caught, signal.SIGCONT)
        time.sleep(2)


# Disks


def lose_node_disk(spoil: Callable[[Scene, Path], Callable[[], None]], scene: Scene) -> str:
    cluster, node = scene.cluster, scene.node()
    if isinstance(cluster, NetworkCluster):
        return _replace_disk(spoil, scene, cluster.nodes[node])
    finish = spoil(scene, cluster.home / "nodes" / node)
    with paused(processes := cluster.node_processes(node)):
        finish()
        kill(processes)
    return node


def emptied(_: Scene, disk: Path) -> Callable[[], None]:
    return partial(empty, disk)


def rolled_back(scene: Scene, disk: Path) -> Callable[[], None]:
    roll_back = back_up(disk)
    scene.hold(12)
    return roll_back


def _replace_disk(
    spoil: Callable[[Scene, Path], Callable[[], None]], scene: Scene, server: Server
) -> str:
    finish = spoil(scene, server.disk)
    with server.lock:
        server.kill()
        finish()
        server.start()
    return server.name


# The network


def isolate_node(scene: Scene) -> str:
    """From every other node and server. Clients may still reach it, and be told stale things."""
    host = scene.cluster.nodes[scene.node()].host
    others = [each for each in scene.cluster.network.hosts if each != host]
    with scene.cluster.network.parted([host], others):
        scene.hold()
    return host.name


def split_nodes(scene: Scene) -> str:
    """From each other only, so both sides still reach the catalog and the store."""
    host = scene.cluster.nodes[scene.node()].host
    others = [each.host for each in scene.cluster.launchers if each.host != host]
    with scene.cluster.network.parted([host], others):
        scene.hold()
    return host.name


def cut_one_way(scene: Scene) -> str:
    host = scene.cluster.nodes[scene.node()].host
    others = [each for each in (*scene.cluster.network.hosts, CLIENTS) if each != host]
    sides = [[host], scene.random.sample(others, scene.random.randint(2, len(others)))]
    scene.random.shuffle(sides)
    with scene.cluster.network.dropping(*sides):
        scene.hold()
    return " -> ".join(",".join(each.name for each in side) for side in sides)


def cut_workers(scene: Scene) -> str:
    """Two nodes' workers cannot reach each other, though Ray thinks that all is well."""
    leader = scene.cluster.leader()
    nodes = scene.random.sample(scene.cluster.launchers, len(scene.cluster.launchers))
    one, other = sorted(nodes, key=lambda node: node.name == leader)[:2]
    with scene.cluster.network.parted([one.host], [other.host], WORKER_PORTS):
        scene.hold()
        scene.hold()
    return f"{one.name}, {other.name}"


def cut_workers_one_way(scene: Scene) -> str:
    """One node's workers cannot call another's, which still call them."""
    one, other = (node.host for node in scene.random.sample(scene.cluster.launchers, 2))
    with scene.cluster.network.dropping([one], [other], str(ROUTER_PORT)):
        scene.hold()
    return f"{one.name} -> {other.name}"


def stop_reading(scene: Scene) -> str:
    """A node goes on calling others' workers, but has no room for their replies."""
    host = scene.cluster.nodes[scene.node()].host
    rule = f"tcp dport {ROUTER_PORT} tcp window set 0"
    with scene.cluster.network.filtering([host], "output", rule):
        scene.hold()
    return host.name


def leave_links_half_open(scene: Scene) -> str:
    """The connections to a node's workers end there, and no caller hears. New ones work."""
    host, network = scene.cluster.nodes[scene.node()].host, scene.cluster.network
    scene.find(lambda: host.callers_of(ROUTER_PORT))
    callers = ", ".join(" . ".join(each) for each in host.callers_of(ROUTER_PORT))
    if not callers:
        raise MissedError
    rule = f"tcp sport {ROUTER_PORT} ip daddr . tcp dport {{ {callers} }} reject with tcp reset"
    with network.filtering([host], "output", rule):
        scene.hold()
    return host.name


def reuse_port(scene: Scene) -> str:
    """A node dies unheard. Another program takes its router's port, and then the node does."""
    node, network = scene.cluster.nodes[scene.node()], scene.cluster.network
    command = *node.host.prefix, sys.executable, "-c", _ECHO, node.host.address, str(ROUTER_PORT)
    with node.lock:
        with network.filtering([node.host], "output", f"tcp sport {ROUTER_PORT} drop"):
            node.kill()
            stranger = subprocess.Popen(command)
        with stranger:
            scene.hold(6)
            stranger.kill()
        node.start()
    return node.name


def cut_from(servers: str, scene: Scene) -> str:
    host = scene.cluster.nodes[scene.node()].host
    others = [server.host for server in getattr(scene.cluster, servers)]
    with scene.cluster.network.parted([host], others):
        scene.hold()
    return host.name


# Clocks


def jump_clock(scene: Scene) -> str:
    """The time of day jumps in a running node's Python processes, and later jumps back."""
    node, seconds = scene.node(), scene.random.choice([-86400, -45, 45, 86400])
    with scene.setting(f"clock-{node}", seconds):
        scene.hold()
    return f"{node} by {seconds} s"


def skew_clock(scene: Scene) -> str:
    """A node runs for a while with a wrong clock in all its processes, Ray's among them."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
    if library is None:
        raise MissedError
    node, seconds = scene.cluster.nodes[scene.node()], scene.random.choice(["-3600", "+3600"])
    with node.lock:
        node.kill()
        node.start(LD_PRELOAD=str(library), FAKETIME=seconds, FAKETIME_DONT_FAKE_MONOTONIC="1")
    time.sleep(max(HOLDS))
    with node.lock:
        node.kill()
        node.start()
    return f"{node.name} by {seconds} s"


# The catalog


def lose_etcd(members: int, how: str, scene: Scene) -> str:
    """The leader, and with two members the quorum."""
    cluster = scene.cluster
    leader = cluster.etcd_leader()
    lost = sorted(cluster.etcd, key=lambda each: each is not leader)[:members]
    _lose_servers(lost, how, scene)
    cluster.await_etcd()
    return ", ".join(server.name for server in lost)


def lose_etcd_disk(spoil: Callable[[Scene, Path], Callable[[], None]], scene: Scene) -> str:
    name = _replace_disk(spoil, scene, scene.random.choice(scene.cluster.etcd))
    scene.cluster.await_etcd()
    return name


def _lose_servers(lost: list[Server], how: str, scene: Scene) -> None:
    network = scene.cluster.network
    processes = [each for server in lost for each in server.processes()]
    with ExitStack() as healing:
        if how == "pause":
            healing.enter_context(paused(processes))
        for server in lost:
            if how == "kill":
                server.kill()
                healing.callback(server.start)
            elif how == "isolate":
                others = [host for host in network.hosts if host != server.host]
                healing.enter_context(network.parted([server.host], others))
        scene.hold()


# The store


def slow_store(scene: Scene) -> str:
    with scene.setting("store-delay", seconds := scene.random.choice([0.3, 2, 12])):
        scene.hold()
    return f"{seconds} s for each call"


def fill_store(scene: Scene) -> str:
    disk = scene.cluster.store_disk
    sandbox.run("mount", "-o", f"remount,size={shutil.disk_usage(disk).used + 2**23}", disk)
    with suppress(OSError):
        (disk / ".ballast").write_bytes(bytes(2**24))
    scene.hold()
    sandbox.run("mount", "-o", f"remount,size={STORE_SIZE}", disk)
    (disk / ".ballast").unlink(missing_ok=True)
    return "its disk"


def unmount_store(scene: Scene) -> str:
    """An empty mount point is left, and a node restarts to find it so."""
    cluster = scene.cluster
    sandbox.run("umount", "--lazy", cluster.mount_point)
    kill(cluster.node_processes(node := scene.node()))
    cluster.start_nodes()
    time.sleep(6)
    scene.hold(12)
    sandbox.run("mount", "--bind", cluster.store_disk, cluster.mount_point)
    return f"while {node} restarts"


def lose_store_server(how: str, scene: Scene) -> str:
    server = scene.random.choice(scene.cluster.store_servers)
    _lose_servers([server], how, scene)
    scene.cluster.await_store()
    return server.name


def lose_gateways(scene: Scene) -> str:
    _lose_servers(scene.cluster.store_servers, "isolate", scene)
    return "every gateway"


def lose_volume_disk(scene: Scene) -> str:
    name = _replace_disk(emptied, scene, scene.random.choice(scene.cluster.ceph))
    time.sleep(3)
    scene.cluster.await_store()
    return name


def damage_checkpoints(scene: Scene) -> str:
    """All that one run has. The coordinator is then killed, so that they are wanted."""
    cluster = scene.cluster

    def checkpoints() -> list[list[str]]:
        runs = sorted(scene.workload.awaited)
        found = (list(cluster.store.keys(f"runs/{run}/checkpoints/")) for run in runs)
        return list(filter(None, found))

    keys = scene.find(checkpoints)
    with paused(coordinators := [each for _, each in cluster.processes("coordinator")]):
        damaged = [key for key in keys if _damage(scene, key, position=-1)]
        kill(coordinators)
    if not damaged:
        raise MissedError
    return ", ".join(damaged)


def damage_chunk(scene: Scene) -> str:
    """Of an observation that is in use, in the part that both kinds of run read."""
    if not _damage(scene, key := _chunk_in_use(scene), position=40):
        raise MissedError
    return key


def withhold_chunk(scene: Scene) -> str:
    """The store loses a chunk, and an operator restores it. Its runs must then resume."""
    store, key, start = scene.cluster.store, _chunk_in_use(scene), time.monotonic()
    try:
        data = bytes(store.get(key))
    except (NotFoundError, UnavailableError):
        raise MissedError from None
    scene.workload.withheld.add(key)
    with suppress(UnavailableError):  # it may have happened even so
        store.delete(key)
    scene.workload.history.add(Damage(start, time.monotonic(), key, "withheld"))
    time.sleep(max(HOLDS))
    wait_until(lambda: [store.put(key, data)])  # whatever it returns
    return key


def _chunk_in_use(scene: Scene) -> str:
    identity = scene.find(lambda: sorted(scene.workload.in_use))
    return scene.find(lambda: sorted(scene.cluster.store.keys(f"observations/{identity}/chunks/")))


def _damage(scene: Scene, key: str, position: int) -> bool:
    store, start = scene.cluster.store, time.monotonic()
    try:
        data = bytearray(store.get(key))
    except (NotFoundError, UnavailableError):
        return False
    data[position] ^= 0x10
    how = "deleted" if scene.random.random() < 0.3 else "flipped"
    scene.workload.withheld.discard(key)
    with suppress(UnavailableError):  # it may have happened even so
        store.delete(key) if how == "deleted" else store.put(key, data)
    scene.workload.history.add(Damage(start, time.monotonic(), key, how))
    return True


@dataclass(frozen=True)
class FaultKind:
    strike: Callable[[Scene], str]
    clusters: tuple[Kind, ...] = ("plain", "up", "directory", "ceph", "s3")
    holds: tuple[str, ...] = ()
    """Faults that hold the same thing never overlap: together they could destroy every copy."""


def _catalogue() -> dict[str, FaultKind]:
    hooked = partial(FaultKind, clusters=("up", "directory", "ceph", "s3"))
    networked = partial(FaultKind, clusters=("directory", "ceph", "s3"))
    of_etcd = partial(networked, holds=("etcd",))
    of_store = partial(FaultKind, clusters=("ceph", "s3"), holds=("store",))
    kinds = {
        "kill-node": FaultKind(kill_node),
        "pause-node": FaultKind(pause_node),
        "restart-cluster": FaultKind(restart_cluster),
        "restart-everything": networked(restart_everything, holds=("etcd", "store")),
        "isolate-node": networked(isolate_node),
        "split-nodes": networked(split_nodes),
        "cut-one-way": networked(cut_one_way),
        "cut-workers": networked(cut_workers),
        "cut-workers-one-way": networked(cut_workers_one_way),
        "stop-reading": networked(stop_reading),
        "half-open-links": networked(leave_links_half_open),
        "reuse-port": networked(reuse_port),
        "cut-from-etcd": networked(partial(cut_from, "etcd")),
        "cut-from-store": FaultKind(partial(cut_from, "store_servers"), ("ceph", "s3")),
        "jump-clock": networked(jump_clock),
        "skew-clock": networked(skew_clock),
        "slow-store": hooked(slow_store),
        "fill-store": FaultKind(fill_store, ("directory",), ("store",)),
        "unmount-store": FaultKind(unmount_store, ("directory",), ("store",)),
        "isolate-gateways": of_store(lose_gateways),
        "empty-volume-disk": FaultKind(lose_volume_disk, ("ceph",), ("etcd", "store")),
        "damage-checkpoints": FaultKind(damage_checkpoints),
        "damage-chunk": FaultKind(damage_chunk, holds=("chunks",)),
        "withhold-chunk": FaultKind(withhold_chunk, holds=("chunks", "store")),
        "random-signal": FaultKind(send_random_signal, ("plain", "up")),
    }
    for role in ("supervisor", *ROLES):
        kinds[f"kill-{role}".replace("_", "-")] = FaultKind(partial(kill_role, role))
        kinds[f"pause-{role}".replace("_", "-")] = FaultKind(partial(pause_role, role))
    for verb, spoil in (("empty", emptied), ("roll-back", rolled_back)):
        kinds[f"{verb}-node-disk"] = FaultKind(partial(lose_node_disk, spoil))
        kinds[f"{verb}-etcd-disk"] = of_etcd(partial(lose_etcd_disk, spoil))
    for how in ("kill", "pause", "isolate"):
        kinds[f"{how}-etcd-leader"] = of_etcd(partial(lose_etcd, 1, how))
        kinds[f"{how}-etcd-quorum"] = of_etcd(partial(lose_etcd, 2, how))
        kinds[f"{how}-store-server"] = of_store(partial(lose_store_server, how))
    for trap in (f"{moment}-{step}" for step in STEPS for moment in ("before", "after")):
        crash = partial(stop_at, trap, ("kill", "kill", "blackout"))
        kinds[f"crash-{trap}"] = hooked(crash, holds=(trap,))
        if trap.startswith("before"):
            delay = partial(stop_at, trap, ("pause", "zombie", "zombie"))
            kinds[f"pause-{trap}"] = hooked(delay, holds=(trap,))
    return kinds


FAULTS = _catalogue()
DRAIN, UPGRADE = FaultKind(drain_node), FaultKind(upgrade_nodes)
"""These are not dealt from the deck. They go on beside it, one at a time."""
