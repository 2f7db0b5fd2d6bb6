"""One node: a light process from which all the node's other processes descend.

supervisor -+- API - its forks
            +- raylet - gridders and the facet worker   (new ones only after a cold start)
            +- Redis           (on the leader and its standbys, with the head's state)
            +- Ray head        (on the leader; a new one for each epoch)
            +- coordinator     (on the leader; a new one for each version of `leader`)
"""

import logging
import os
import sys
import time
from contextlib import nullcontext, suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from threading import Event

from skyfacet.errors import UnavailableError
from skyfacet.node import engine
from skyfacet.node.crashes import CrashWatch
from skyfacet.node.dismissals import DismissedWorkerKiller
from skyfacet.node.head_state import RedisServer
from skyfacet.node.health_checks import GRPC_GREETING, FileModifiedCheck, ServerReplyCheck
from skyfacet.node.logs import trim_logs
from skyfacet.node.membership import LeaderTerm, Membership, NodeProcessStatus
from skyfacet.node.memory_caps import MemoryLimitEnforcer
from skyfacet.node.processes import (
    ONE_BLAS_THREAD,
    STARTUP_SECONDS,
    LaunchSpec,
    ManagedProcess,
    adopt_and_kill_descendants,
    kill_unmanaged_children,
    python_module,
)
from skyfacet.node.relay import RayHeadRelay
from skyfacet.node.scratch import ScratchWatch, locked_scratch_folders
from skyfacet.node.settings import (
    ENGINE_SECRET,
    NodeSettings,
    ray_certificate_authority,
    redis_server,
    reserve_port,
    reserve_private_port,
)
from skyfacet.node.spare import SpareCoordinator
from skyfacet.node.tls import client_hello
from skyfacet.runtime.streams.addresses import EACH_NODE, SOCKETS_VARIABLE
from skyfacet.runtime.streams.router import Router
from skyfacet.state.backends import NODE_CATALOG, NODE_STORE, open_catalog
from skyfacet.state.cluster.identity import open_cluster_store
from skyfacet.state.cluster.versions import require_known_format
from skyfacet.state.records import Leader, decode
from skyfacet.store.cache import FOLDER_VARIABLE
from skyfacet.system.logs import EPOCH, NODE, log_to_stderr
from skyfacet.system.machine import LOOPBACK, UNIT_LOG, api_processes

log = logging.getLogger(__name__)

_TICK_SECONDS = 0.25
_STARTING_TICK_SECONDS = 0.05
_TRIM_SECONDS = 30.0
_SCRATCH_SECONDS = 1.0
_HASTE_SECONDS = 5.0
"""The seconds after its start, or a change of leader, for which a node tends its processes
faster."""

_FAILING = 3  # processes of one kind lost in quick succession
_CUT_OFF_SECONDS = 10.0
"""The seconds without word from Ray's head after which a raylet no longer counts as joined."""

_LEADERLESS_SECONDS = 30.0
"""A leader that has had no healthy coordinator for so long, whatever the reason, is failing."""

_SLOWEST_START = 3 * STARTUP_SECONDS
"""So much time in which its processes are starting is not counted, since on a busy cluster every
leader would give way before its coordinator was ready."""

_HEAD_SECONDS = 12.0
"""How long Ray's head may be silent, once a coordinator has attached to it. Until then it is still
starting: while a thousand raylets connect to it at once, it answers nobody else."""

_CLOCK_STEP_SECONDS = 2.0


class Supervisor:
    """The manager that starts and stops a node's processes to match the present leader
    and epoch.
    """

    def __init__(self, settings: NodeSettings, folders: engine.RayFolders) -> None:
        self._settings = settings
        self._folders = folders
        self._heartbeat = folders.run / "heartbeat"
        self._metrics = folders.run / "metrics"
        self._caps = MemoryLimitEnforcer(settings.gridder_memory, settings.facet_memory)
        self._crashes = CrashWatch()
        host, ports, logs = settings.host, settings.ports, folders.logs
        for_api = {k: v for k, v in os.environ.items() if k != ENGINE_SECRET} | ONE_BLAS_THREAD
        authority = ray_certificate_authority()
        keys = authority.issue(folders.run / "keys", [host, LOOPBACK]) if authority else None
        # Nodes with no router are a local cluster's, whose folders lie side by side.
        siblings = folders.run.parent.parent / EACH_NODE / folders.run.name
        sockets = {SOCKETS_VARIABLE: str(folders.run if settings.router else siblings)}
        for_ray = engine.ray_environment(host, keys) | sockets
        program = redis_server() if settings.may_lead else None
        self._state = RedisServer(program, settings, folders.run, keys) if program else None
        self._state_set_for: tuple[int | None, int] | None = None  # a Redis's process and epoch
        self._holds_epoch: int | None = None
        self._lost_epoch: int | None = None  # in which this node led, and lost the head's state
        self._head_commands = {
            on_redis: engine.head_command(settings, folders, on_redis, bool(keys))
            for on_redis in (False, True)
        }
        self._relay, self._dismissals = RayHeadRelay(ports.relay), DismissedWorkerKiller()
        self._router = Router(host, ports.router, folders.run) if settings.router else None
        self._keys, self._subscribed = keys, 0
        self._wall_offset = time.time() - time.monotonic()
        ray_greeting = client_hello("h2") if keys else GRPC_GREETING
        api_check = partial(
            ServerReplyCheck, host, settings.api_port or 0, settings.health_check_request
        )
        head_check = partial(ServerReplyCheck, host, ports.head, ray_greeting)
        raylet_check = partial(ServerReplyCheck, host, ports.raylet, ray_greeting)
        self._api = ManagedProcess("api", logs, for_api, api_check, patience=20.0)
        self._head = ManagedProcess("head", logs, for_ray, head_check, once_per_term=True)
        self._raylet = ManagedProcess("raylet", logs, for_ray, raylet_check, patience=12.0)
        self._spare = SpareCoordinator(logs / "coordinator.log", for_ray)
        self._coordinator = ManagedProcess(
            "coordinator",
            logs,
            for_ray,
            partial(FileModifiedCheck, self._heartbeat),
            once_per_term=True,
            spare=self._spare.take,
        )
        self._redis = ManagedProcess(
            "redis", logs, for_api, lambda: self._redis_answers, patience=12.0
        )
        self._managed = (self._coordinator, self._raylet, self._head, self._redis, self._api)
        self.log_paths = [managed.log_path for managed in self._managed]
        self._status, self._tended = NodeProcessStatus(), time.monotonic()
        self._leaderless = self._starting = 0.0  # seconds since it last had a healthy coordinator

    def tend(self, term: LeaderTerm | None) -> NodeProcessStatus:
        """Start and stop processes to suit `term`, and return their state."""
        try:
            self._status = self._match_processes(term)
            is_well = self._coordinator.healthy_term is not None
        except OSError as error:  # out of memory, processes or disk, perhaps not for long
            log.error("cannot start a process: %s", error)
            self._enforce_caps()
            is_well = False
        before, self._tended = self._tended, time.monotonic()
        needed = self._redis, self._head, self._raylet, self._coordinator
        if is_well or not (term and term.leading):
            self._leaderless = self._starting = 0.0
        elif self._starting < _SLOWEST_START and any(each.is_starting for each in needed):
            self._starting += self._tended - before
        else:
            self._leaderless += self._tended - before
        is_leaderless = self._leaderless > _LEADERLESS_SECONDS
        return replace(self._status, failing=self._status.failing or is_leaderless)

    def replace_unreachable(self, scratch: ScratchWatch) -> None:
        """End the processes that have lost their sockets, though they answer old connections."""
        if scratch.has_lost_sockets(self._raylet.pid):
            log.warning("The raylet's sockets have been deleted: replacing it")
            self._raylet.stop()
        for pid in scratch.unreachable(self._dismissals.workers):
            self._dismissals.kill(pid, "which takes no connections")

    def _enforce_caps(self) -> None:
        self._caps.enforce(self._raylet.pid)
        self._crashes.update(self._dismissals.children, self._dismissals.killed, self._caps.killed)

    def _match_processes(self, term: LeaderTerm | None) -> NodeProcessStatus:
        self._api.match_launch_spec(self._api_launch())
        epoch, spent_epoch = 0, None
        if term is not None and not term.takes_part:
            for managed in (self._coordinator, self._raylet, self._head):
                managed.match_launch_spec(None)
            self._keep_redis(None)
        elif term is not None:
            self._relay.point_at(term.leader.engine, term.leader.epoch)
            spent_epoch = self._start_or_stop_ray_head(term)
            self._raylet.match_launch_spec(self._raylet_launch(term))
            has_raylet = self._raylet.healthy_term == term.leader.session
            # It needs a second or two for its imports, so it does not wait for the head to answer.
            attachable = term.leading and self._head.pid is not None and has_raylet
            self._coordinator.match_launch_spec(
                self._coordinator_launch(term) if attachable else None
            )
            roster = term.roster if self._settings.cores else None  # or it is from an earlier life
            self._dismissals.enforce(self._raylet.pid, roster)
            if has_raylet and self._raylet_has_joined(term.leader):
                epoch = term.leader.epoch
            if self._dismissals.raylet_is_stuck:
                log.warning("The raylet does not start the workers that it should: replacing it")
                self._raylet.stop()
        self._spare.tend(bool(term and term.takes_part and term.standby and not term.leading))
        kill_unmanaged_children([*self._managed, self._spare])
        self._enforce_caps()
        return NodeProcessStatus(
            epoch=epoch,
            holds_epoch=self._holds_epoch,
            workers=len(self._caps.workers),
            crashed=self._crashes.crashed,
            memory_kills=self._caps.kills,
            overflowed=self._caps.overflowed,
            spent_epoch=spent_epoch,
            spent_fence=self._coordinator.ended_term,
            failing=self._coordinator.failures >= _FAILING,
            gridder_resident=self._caps.gridder_resident,
            facet_resident=self._caps.facet_resident,
            failed_starts=self._dismissals.failed_starts,
        )

    def stop(self) -> None:
        for managed in self._managed:
            managed.stop()
        self._spare.stop()
        self._relay.close()
        if self._router:
            self._router.close()
        if self._state:
            self._state.close()

    def _raylet_has_joined(self, leader: Leader) -> bool:
        """Return whether the raylet is in touch with this leader's head, and subscribed to it."""
        if self._relay.silence >= _CUT_OFF_SECONDS:
            return False
        if self._subscribed != leader.epoch and (
            leader.session == leader.epoch or engine.resubscribe_raylet(self._settings, self._keys)
        ):
            self._subscribed = leader.epoch
        return self._subscribed == leader.epoch

    def _start_or_stop_ray_head(self, term: LeaderTerm) -> int | None:
        """Start or stop Ray's head and its Redis, by whether this node leads.

        Return the epoch if it needs a new head.
        """
        leader, clock_went_back = term.leader, self._clock_went_back()
        if not term.leading:
            self._head.match_launch_spec(None)
            self._keep_redis_replica(term)
            return None
        warm = leader.session != leader.epoch
        # A Redis that keeps failing must not leave the cluster without a head.
        on_redis = self._state is not None and (warm or self._redis.failures < _FAILING)
        is_ready = self._keep_redis_primary(leader) if on_redis else True
        if warm and self._coordinator.failures >= _FAILING:  # perhaps the state is to blame
            self._lost_epoch = leader.epoch
        if self._lost_epoch == leader.epoch:
            self._holds_epoch = None
            self._head.match_launch_spec(None)
            self._redis.match_launch_spec(None)  # or an empty primary would empty its replicas
            return leader.epoch
        if self._head.failures >= _FAILING:  # so the next head starts cold
            self._holds_epoch = None
        elif on_redis and self._coordinator.healthy_term == term.fence:
            self._holds_epoch = leader.epoch
        if self._head.healthy_term != leader.epoch:
            self._head.patience = STARTUP_SECONDS
        elif self._coordinator.healthy_term == term.fence:
            self._head.patience = _HEAD_SECONDS
        if is_ready:
            command = self._head_commands[on_redis]
            self._head.match_launch_spec(
                LaunchSpec(command, leader.epoch, engine.ray_head_environment())
            )
        if clock_went_back and self._head.pid:
            log.warning("The clock went back, which would stop Ray's timers: replacing the head")
            self._head.stop()
        return self._head.ended_term

    def _keep_redis_primary(self, leader: Leader) -> bool:
        """Keep this node's Redis as the head's, and return whether it is ready for the head."""
        assert self._state
        if self._lost_epoch == leader.epoch:
            return False
        failures = self._redis.failures
        self._keep_redis(leader)
        promoted = self._state_set_for == (self._redis.pid, leader.epoch)
        lacks_state = leader.session != leader.epoch and self._holds_epoch != leader.epoch - 1
        if self._redis.failures > failures or (lacks_state and not promoted):
            self._lost_epoch = leader.epoch
            return False
        return self._set_up_redis(None, leader.epoch)

    def _keep_redis_replica(self, term: LeaderTerm) -> None:
        leader = term.leader
        self._keep_redis(leader if term.standby and leader.redis else None)
        if self._state and self._set_up_redis(leader.redis, leader.epoch):
            in_step = self._state.is_in_step()
            if in_step is not None:
                self._holds_epoch = leader.epoch if in_step else None

    def _keep_redis(self, leader: Leader | None) -> None:
        """Keep Redis running for this leader's session, or with None stop it.

        Each new process starts empty.
        """
        before = self._redis.pid
        wanted = LaunchSpec(self._state.command, leader.session) if self._state and leader else None
        self._redis.match_launch_spec(wanted)
        if self._redis.pid != before:
            self._holds_epoch = None

    def _set_up_redis(self, primary: str | None, epoch: int) -> bool:
        """Tell Redis once in each epoch whom to replicate. Return whether it has been told."""
        assert self._state
        wanted = self._redis.pid, epoch
        if (
            self._state_set_for != wanted
            and self._redis.healthy_term
            and self._state.replicate(primary)
        ):
            self._state_set_for = wanted
        return self._state_set_for == wanted

    def _redis_answers(self) -> bool:
        return self._state is not None and self._state.answers()

    def _clock_went_back(self) -> bool:
        before, self._wall_offset = self._wall_offset, time.time() - time.monotonic()
        return self._wall_offset < before - _CLOCK_STEP_SECONDS

    def _api_launch(self) -> LaunchSpec | None:
        if self._settings.api_port is None:
            return None
        port, processes = self._settings.api_port, api_processes(self._settings.cores)
        tls = self._settings.tls
        files = {"certificate": tls.certificate, "key": tls.key} if tls else {}
        command = self._command("skyfacet.service", port=port, processes=processes, **files)
        return LaunchSpec(command, variables={"PROMETHEUS_MULTIPROC_DIR": str(self._metrics)})

    def _raylet_launch(self, term: LeaderTerm) -> LaunchSpec:
        command = engine.raylet_command(self._settings, self._folders, self._relay.address)
        unit_log = os.environ.get(UNIT_LOG) or str(self._folders.run)
        variables = {EPOCH: str(term.leader.session), UNIT_LOG: unit_log}
        variables |= {NODE_CATALOG: self._settings.catalog, NODE_STORE: self._settings.store}
        cache = os.environ.get(FOLDER_VARIABLE) or Path(self._settings.scratch) / "cache"
        variables[FOLDER_VARIABLE] = str(Path(cache).absolute())
        return LaunchSpec(command, term.leader.session, variables)

    def _coordinator_launch(self, term: LeaderTerm) -> LaunchSpec:
        command = self._command(
            "skyfacet.coordinator",
            engine=term.leader.engine,
            node=self._settings.name,
            fence=term.fence,
            heartbeat=self._heartbeat,
            folder=self._folders.run,
        )
        return LaunchSpec(command, term.fence, {EPOCH: str(term.leader.epoch)})

    def _command(self, module: str, **flags: object) -> list[str]:
        node = self._settings
        flags = {"catalog": node.catalog, "store": node.store, "host": node.host, **flags}
        return python_module(module, *(f"--{name}={value}" for name, value in flags.items()))


def run_node(settings: NodeSettings) -> None:
    """Run a node until Ctrl-C or SIGTERM. This takes over the process: its signals and children."""
    os.umask(0o077)
    os.environ[NODE] = settings.name
    log_to_stderr("INFO", "supervisor")
    ray_certificate_authority()  # refuses bad settings before anything is started
    ports = settings.ports
    if settings.may_lead and not redis_server():
        log.warning("There is no redis-server, so a new leader will restart every worker")
    for port in filter(None, (ports.head, ports.raylet, ports.redis, ports.router)):
        reserve_port(settings.host, port).close()
    api_port = None if settings.api_port_is_reserved else settings.api_port
    reservation = reserve_private_port(settings.host, api_port) if api_port else nullcontext()
    catalog = open_catalog(settings.catalog)
    with suppress(UnavailableError):  # it is asked again before the store is first used
        require_known_format(catalog)
    store = open_cluster_store(settings.store, catalog)
    if not os.environ.get(ENGINE_SECRET):
        log.warning("%s is not set, so whoever has the API's token can reach Ray", ENGINE_SECRET)
    with reservation, adopt_and_kill_descendants() as stopping:
        while not stopping.is_set():
            membership = Membership(settings, catalog, store)
            with locked_scratch_folders(Path(settings.scratch)) as folders, membership:
                log.info("node %s is starting; its logs are in %s", settings.name, folders.logs)
                _supervise(Supervisor(settings, folders), membership, folders, stopping)


def _supervise(
    supervisor: Supervisor, membership: Membership, folders: engine.RayFolders, stopping: Event
) -> None:
    """Tend the node's processes until asked to stop, or until its scratch or its store is lost."""
    changed = trimmed = checked = time.monotonic()
    fence, scratch, trouble = None, ScratchWatch(folders), ""
    while not stopping.is_set() and folders.are_intact() and not membership.store_went_back:
        with suppress(OSError):
            folders.make_logs()  # which may be deleted at any time
        membership.note_condition(replace(supervisor.tend(membership.term), trouble=trouble))
        now = time.monotonic()
        if now - checked > _SCRATCH_SECONDS:
            trouble, checked = scratch.mend(), now
            supervisor.replace_unreachable(scratch)
        if membership.term and membership.term.fence != fence:
            fence, changed = membership.term.fence, now
        if now - trimmed > _TRIM_SECONDS:
            trim_logs(supervisor.log_paths, folders.logs / "ray")
            trimmed = now
        stopping.wait(_STARTING_TICK_SECONDS if now - changed < _HASTE_SECONDS else _TICK_SECONDS)
    supervisor.stop()  # before the lease is released


if __name__ == "__main__":
    run_node(decode(NodeSettings, sys.argv[1].encode()))
