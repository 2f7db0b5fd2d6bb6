"""Real local clusters for tests, and a way to find any of their processes."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar
from unittest.mock import patch

import psutil

from skyfacet.catalog import Catalog
from skyfacet.embedded.messages import TEMPORARY
from skyfacet.embedded.service import EmbeddedService
from skyfacet.node.local import temporary_cluster
from skyfacet.node.membership import read_view
from skyfacet.state.backends import open_catalog
from skyfacet.state.cluster.nodes import live_nodes
from skyfacet.state.records import Leader, Node, Run
from skyfacet.state.runs import Runs
from tests.support.holds import Holds

T = TypeVar("T")

ROLES = {
    "api": "-m skyfacet.service",
    "head": "/gcs_server ",
    "redis": "/redis.conf",
    "raylet": "/raylet/raylet ",
    "coordinator": "-m skyfacet.coordinator",
    "gridder": "ray::Gridder",
    "facet_worker": "ray::FacetWorker",
}
"""What each role's command line contains."""


class Nodes:
    """The nodes that report to a catalog, all of which run on this machine."""

    def __init__(self, catalog: Catalog) -> None:
        self.catalog = catalog

    def nodes(self) -> dict[str, Node]:
        return {node.name: node for node in live_nodes(self.catalog)}

    def leader(self) -> Leader:
        return wait_for(lambda: read_view(self.catalog).leader, "a leader")

    def await_standby(self) -> Leader:
        """Wait until a standby could take over from the present leader, and keep the workers."""

        def ready() -> Leader | None:
            view = read_view(self.catalog)
            holders = {node.name for node in self.nodes().values() if node.standby}
            return view.leader if view.lease and holders & set(view.lease.standbys) else None

        return wait_for(ready, "a standby")

    def fence(self) -> int:
        return read_view(self.catalog).fence

    def supervisor(self, node: str) -> psutil.Process:
        report = self.nodes()[node]  # which outlives its supervisor by many seconds
        return process_born_by(report.pid, report.seen)

    def processes(self, node: str, role: str | None = None) -> list[psutil.Process]:
        """The node's processes of one of `ROLES`, or all of them with the supervisor first."""
        try:
            everything = tree(self.supervisor(node))
        except (KeyError, psutil.NoSuchProcess):
            return []
        return [each for each in everything if role is None or ROLES[role] in _command(each)]

    def process(self, node: str, role: str) -> psutil.Process:
        return wait_for(lambda: self.processes(node, role), f"the {role} of {node}")[0]

    def await_engine(self, names: Iterable[str], after_epoch: int = 0) -> Leader:
        """Wait until these nodes have joined a later epoch, and have all their workers."""
        names = list(names)

        def formed() -> Leader | None:
            leader, nodes = self.leader(), self.nodes()
            ready = leader.epoch > after_epoch and all(
                name in nodes
                and nodes[name].epoch == leader.epoch
                and len(self.processes(name, "gridder")) == nodes[name].cores
                and len(self.processes(name, "facet_worker")) == min(nodes[name].cores, 1)
                for name in names
            )
            return leader if ready else None

        return wait_for(formed, f"{names} to join an epoch after {after_epoch}")


class LocalCluster(Nodes):
    """The cluster that is up in `home`."""

    def __init__(self, home: Path, catalog: str | None = None) -> None:
        super().__init__(open_catalog(catalog or f"unix://{home / 'catalog.sock'}"))
        address = json.loads((home / "cluster.json").read_text())
        self.home, self.holds = home, Holds(home)
        self.urls: list[str] = address["urls"]
        self.up = process_born_by(address["pid"], (home / "cluster.json").stat().st_mtime)
        self.token = (home / "token").read_text().strip()
        self.environment = client_environment(home)


def client_environment(home: Path) -> dict[str, str]:
    """For a `skyfacet` command that should use `home`, whatever the caller's settings."""
    others = {k: v for k, v in os.environ.items() if not k.startswith("SKYFACET_")}
    return others | {"SKYFACET_HOME": str(home)}


@contextmanager
def local_cluster(
    home: Path, nodes: int = 2, cores_per_node: int = 1, **settings: Any
) -> Iterator[LocalCluster]:
    settings |= {"nodes": nodes, "cores_per_node": cores_per_node}
    with ExitStack() as running:
        with patch.dict(os.environ, Holds(home).environment):
            running.enter_context(temporary_cluster(home, **settings))
        yield LocalCluster(home)


@contextmanager
def embedded_engine(home: Path, nodes: int = 1, cores_per_node: int = 1) -> Iterator[Path]:
    """A command's own service, which clients and commands take for a cluster that is up in `home`.

    It starts in a fifth of a cluster's time. Use it where no node or fault matters. Yields `home`.
    """
    with closing(EmbeddedService(home, will_work=True)) as service:
        service.serve()
        service.ensure_workers(nodes, cores_per_node)
        (home / TEMPORARY / "lock").unlink()
        (home / "token").write_text(service.token)
        (home / "cluster.json").write_text(json.dumps({"urls": service.urls}))
        yield home


def wait_for(condition: Callable[[], T | None], what: str, seconds: float = 120.0) -> T:
    """The first true value of `condition`. The limit is there to end a hang, not to time it."""
    deadline = time.monotonic() + seconds
    while not (outcome := condition()):
        assert time.monotonic() < deadline, f"Waited {seconds} s for {what}."
        time.sleep(0.1)
    return outcome


def process_born_by(pid: int, moment: float) -> psutil.Process:
    """The process that had this id at a Unix time. On a busy machine ids come round in seconds."""
    process = psutil.Process(pid)
    age = time.clock_gettime(time.CLOCK_BOOTTIME) - (process.create_time() - psutil.boot_time())
    if time.time() - age > moment:
        raise psutil.NoSuchProcess(pid)
    return process


def family_of(child: subprocess.Popen[Any]) -> list[psutil.Process]:
    """A child and its descendants, or nothing if it has been waited for, which frees its id."""
    with suppress(psutil.NoSuchProcess):
        found = tree(psutil.Process(child.pid))
        return found if child.poll() is None else []
    return []


def tree(process: psutil.Process) -> list[psutil.Process]:
    return [process, *process.children(recursive=True)]


def killable_children(processes: Iterable[psutil.Process], module: str) -> list[psutil.Process]:
    """Those that were forked by a fork server which imports this module."""
    family = {}
    for process in processes:
        if "-m skyfacet.system.killable" in (command := _command(process)) and module in command:
            with suppress(psutil.NoSuchProcess):
                family[process.pid] = process, process.ppid()
    return [process for process, parent in family.values() if parent in family]


def signal_all(processes: Iterable[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def kill_coordinator_and_facet_workers(cluster: LocalCluster) -> None:
    """Leave the next coordinator no facet to adopt, so that it must read the checkpoints."""
    victims = [cluster.process(cluster.leader().node, "coordinator")]
    victims += [cluster.process(node, "facet_worker") for node in cluster.nodes()]
    signal_all(victims, signal.SIGKILL)


def kill_as_steps_begin(
    cluster: LocalCluster,
    client: Any,
    run: str,
    roles: dict[str, str],
    submit: Callable[[], object] = lambda: None,
) -> list[float]:
    """For each step named, kill that role on the leader. Returns all the progress that was seen.

    Each step waits at its start until it has been seen, so no kill can land in a later one. A run
    that `submit` queues cannot pass any step unseen.
    """
    seen, holds = [0.0], cluster.holds

    def step_under_way() -> str:
        status = client.status(run)
        seen.append(status.progress)
        assert not status.ended, "The run has ended before every kill was made."
        return next(step.name for step in status.steps if step.progress < 1)

    def is_waiting(name: str) -> bool:
        jobs = holds.at_gate(run)  # first, so that they cannot belong to a later step
        if step_under_way() == name:
            return bool(jobs)
        holds.let_through(run, jobs)
        return False

    with holds.gated(run):
        submit()
        for name, role in roles.items():
            wait_for(partial(is_waiting, name), name)
            cluster.process(cluster.leader().node, role).send_signal(signal.SIGKILL)
            assert step_under_way() == name
    return seen


def await_end(processes: Iterable[psutil.Process]) -> None:
    for process in processes:
        wait_for(lambda each=process: has_ended(each), f"{_command(process)} to end")


def has_ended(process: psutil.Process) -> bool:
    try:
        return not process.is_running() or process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def listening(processes: Iterable[psutil.Process]) -> set[tuple[str, int]]:
    """The (address, port) of every TCP socket on which one of the processes listens."""
    return {
        (connection.laddr.ip.removeprefix("::ffff:"), connection.laddr.port)
        for process in processes
        for connection in process.net_connections("tcp")
        if connection.status == psutil.CONN_LISTEN
    }


def _command(process: psutil.Process) -> str:
    try:
        return " ".join(process.cmdline())
    except psutil.Error:
        return ""


def saved_in(runs: Runs, id: str, step: str, seen: list[float]) -> Run:
    """Wait until every facet has a checkpoint in this step, noting the progress on the way."""

    def begun() -> Run | None:
        run = runs.get(id)
        seen.append(run.progress)
        assert run.result_of(step) is None, "The step ended before the fault."
        return run if run.step.name == step and len(run.checkpoints) == 4 else None

    return wait_for(begun, f"checkpoints of the {step}")
