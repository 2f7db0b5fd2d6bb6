"""One node: a light process from which all the node's other processes descend.

supervisor -+- API - its forks
            +- raylet - gridders and the facet worker
            +- Ray head        (on the leader; a new one for each epoch)
            +- coordinator     (on the leader; a new one for each version of `leader`)
"""

import logging
import os
import shutil
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from threading import Event

from skyfacet.logs import EPOCH, NODE, log_to_stderr
from skyfacet.machine import LOOPBACK, api_processes
from skyfacet.node import engine
from skyfacet.node.health_checks import GRPC_GREETING, Reply, Touched
from skyfacet.node.logs import trim_logs
from skyfacet.node.membership import Condition, Membership, Term
from skyfacet.node.memory_caps import MemoryCaps
from skyfacet.node.processes import (
    ONE_BLAS_THREAD,
    Launch,
    ManagedProcess,
    guardianship,
    kill_strays,
    python_module,
    sole_use,
)
from skyfacet.node.settings import ENGINE_SECRET, NodeSettings, engine_authority, reserve_port
from skyfacet.node.tls import client_hello
from skyfacet.state.backends import open_catalog
from skyfacet.state.identity import open_cluster_store
from skyfacet.state.records import decode

log = logging.getLogger(__name__)

_TICK_SECONDS = 0.25
_STARTING_TICK_SECONDS = 0.05
_TRIM_SECONDS = 30.0
_FAILING = 3  # coordinators lost in quick succession


class Supervisor:
    """Makes the node's processes match the present term."""

    def __init__(self, settings: NodeSettings, folders: engine.Folders) -> None:
        self._settings = settings
        self._folders = folders
        self._heartbeat = folders.run / "heartbeat"
        self._metrics = folders.run / "metrics"
        self._head_command = engine.head_command(settings, folders)
        self._caps = MemoryCaps(settings.gridder_memory, settings.facet_memory)
        host, ports, logs = settings.host, settings.ports, folders.logs
        for_api = {k: v for k, v in os.environ.items() if k != ENGINE_SECRET} | ONE_BLAS_THREAD
        authority = engine_authority()
        keys = authority.issue(folders.run / "keys", [host, LOOPBACK]) if authority else None
        for_ray = engine.environment(host, keys)
        ray_greeting = client_hello("h2") if keys else GRPC_GREETING
        api_check = partial(Reply, host, settings.api_port or 0, settings.greeting)
        head_check = partial(Reply, host, ports.head, ray_greeting)
        raylet_check = partial(Reply, host, ports.raylet, ray_greeting)
        self._api = ManagedProcess("api", logs, for_api, api_check, patience=20.0)
        self._head = ManagedProcess(
            "head", logs, for_ray, head_check, patience=12.0, once_per_term=True
        )
        self._raylet = ManagedProcess("raylet", logs, for_ray, raylet_check, patience=12.0)
        self._coordinator = ManagedProcess(
            "coordinator", logs, for_ray, partial(Touched, self._heartbeat), once_per_term=True
        )
        self._managed = (self._coordinator, self._raylet, self._head, self._api)

    def tend(self, term: Term | None) -> Condition:
        self._api.keep(self._api_launch())
        if term is not None:
            epoch = term.leader.epoch
            self._head.keep(Launch(self._head_command, epoch) if term.leading else None)
            self._raylet.keep(self._raylet_launch(term))
            attachable = term.leading and self._head.serving == self._raylet.serving == epoch
            self._coordinator.keep(self._coordinator_launch(term) if attachable else None)
        kill_strays(self._managed)
        self._caps.enforce(self._raylet.pid)
        return Condition(
            epoch=self._raylet.serving or 0,
            workers=self._caps.workers,
            memory_kills=self._caps.kills,
            overflowed=self._caps.overflowed,
            spent_epoch=self._head.spent,
            spent_fence=self._coordinator.spent,
            failing=self._coordinator.failures >= _FAILING,
            gridder_resident=self._caps.gridder_resident,
            facet_resident=self._caps.facet_resident,
        )

    def stop(self) -> None:
        for managed in self._managed:
            managed.stop()

    def _api_launch(self) -> Launch | None:
        if self._settings.api_port is None:
            return None
        port, processes = self._settings.api_port, api_processes(self._settings.cores)
        tls = self._settings.tls
        files = {"certificate": tls.certificate, "key": tls.key} if tls else {}
        command = self._command("skyfacet.service", port=port, processes=processes, **files)
        return Launch(command, variables={"PROMETHEUS_MULTIPROC_DIR": str(self._metrics)})

    def _raylet_launch(self, term: Term) -> Launch:
        leader = term.leader
        command = engine.raylet_command(self._settings, self._folders, leader.engine, term.leading)
        return Launch(command, leader.epoch, {EPOCH: str(leader.epoch)})

    def _coordinator_launch(self, term: Term) -> Launch:
        command = self._command(
            "skyfacet.coordinator",
            engine=term.leader.engine,
            node=self._settings.name,
            fence=term.fence,
            heartbeat=self._heartbeat,
        )
        return Launch(command, term.fence, {EPOCH: str(term.leader.epoch)})

    def _command(self, module: str, **flags: object) -> list[str]:
        node = self._settings
        flags = {"catalog": node.catalog, "store": node.store, "host": node.host, **flags}
        return python_module(module, *(f"--{name}={value}" for name, value in flags.items()))


def run_node(settings: NodeSettings) -> None:
    """Be a node until Ctrl-C or SIGTERM. This takes over the process: its signals and children."""
    os.umask(0o077)
    os.environ[NODE] = settings.name
    log_to_stderr("INFO", "supervisor")
    engine_authority()  # refuses bad settings before anything is started
    for port in filter(None, (settings.api_port, settings.ports.head, settings.ports.raylet)):
        reserve_port(settings.host, port).close()
    catalog = open_catalog(settings.catalog)
    store = open_cluster_store(settings.store, catalog)
    if not os.environ.get(ENGINE_SECRET):
        log.warning("%s is not set, so whoever has the API's token can reach Ray", ENGINE_SECRET)
    with guardianship() as stopping:
        while not stopping.is_set():
            membership = Membership(settings, catalog, store)
            with _scratch(Path(settings.scratch)) as folders, membership:
                log.info("node %s is starting; its logs are in %s", settings.name, folders.logs)
                _supervise(Supervisor(settings, folders), membership, folders, stopping)


def _supervise(
    supervisor: Supervisor, membership: Membership, folders: engine.Folders, stopping: Event
) -> None:
    """Until asked to stop, or until the scratch folder is lost and the node must start afresh."""
    started = trimmed = time.monotonic()
    while not stopping.is_set() and folders.are_intact():
        try:
            membership.condition = supervisor.tend(membership.term)
        except OSError as error:  # out of memory, processes or disk, perhaps not for long
            log.error("cannot start a process: %s", error)
        now = time.monotonic()
        if now - trimmed > _TRIM_SECONDS:
            trim_logs(folders.logs)
            trimmed = now
        stopping.wait(_STARTING_TICK_SECONDS if now - started < 5 else _TICK_SECONDS)
    supervisor.stop()  # before the lease is released


@contextmanager
def _scratch(scratch: Path) -> Iterator[engine.Folders]:
    """Nothing that an earlier node left is ever read. Its logs are kept for people."""
    scratch = scratch.absolute()
    with sole_use(scratch, f"Another node is using {scratch}: give this one its own folder."):
        scratch.chmod(0o700)  # Ray opens the folders that it uses, with its sockets, to everyone
        run = scratch / "run"
        shutil.rmtree(run, ignore_errors=True)
        run.mkdir(mode=0o700)
        handle = os.open(run, os.O_DIRECTORY)
        try:
            # A Unix socket's path may have 107 bytes; this one is short wherever the folder is.
            sockets = Path(f"/proc/{os.getpid()}/fd/{handle}")
            folders = engine.Folders(run, sockets, scratch / "logs")
            folders.prepare()
            yield folders
        finally:
            os.close(handle)


if __name__ == "__main__":
    run_node(decode(NodeSettings, sys.argv[1].encode()))
