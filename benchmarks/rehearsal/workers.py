"""Stand-in workers, which answer the coordinator's real calls after the time that work would take.

They keep real ledgers, so a facet that is finished without some unit stops the rehearsal.
"""

import math
import pickle
import random
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future
from dataclasses import dataclass, field, replace
from functools import cache
from itertools import chain, groupby, takewhile
from operator import itemgetter
from typing import Any

import numpy as np
from numpy.typing import NDArray

from benchmarks.rehearsal.clock import VirtualClock
from benchmarks.rehearsal.hardware import Hardware, Link, Machine, Meter, Queue
from benchmarks.rehearsal.workload import UnitWork, Workload
from skyfacet.coordinator.passes import MOST_RELAYS
from skyfacet.data.chunks import Tally
from skyfacet.operations.base import Job
from skyfacet.runtime import FencedError
from skyfacet.scheduler.messages import (
    DeliveryReport,
    FacetIncarnation,
    PeerUnreachableError,
    UnitCoreTime,
    UnitGriddedReport,
    UnitOffer,
    UnitPredictedReport,
    WorkAbandonedError,
    Worker,
    WorkerHoldings,
)
from skyfacet.scheduler.offers import Deliveries, OfferedUnit, Offers, Takers
from skyfacet.state.artifacts import ChunkIndex, Receipt
from skyfacet.state.records import encode
from skyfacet.state.runs.checkpoints import COPIES
from skyfacet.store import Ref, Store, write
from skyfacet.workers.errands import CHECKING_THREADS, FindLosses, ReadBack
from skyfacet.workers.facet_worker import (
    NEIGHBOUR_LATE_SECONDS,
    NEIGHBOUR_PING_SECONDS,
    POLL_SECONDS,
    FinishedResult,
)
from skyfacet.workers.gridder import Gridder
from skyfacet.workers.model_reader import Hosts
from skyfacet.workers.peers import PING_SECONDS, QUIET_SECONDS

UNIT_SPREAD = 0.15
"""The standard deviation of the logarithms of units' times."""

STOPPING_SECONDS = 0.5
"""How long a unit that is called off goes on holding its core."""

_SHORT_BYTES = 64 << 20
_PROBE_SECONDS = 0.02
_PATIENCE = QUIET_SECONDS + PING_SECONDS  # with a silent peer

Reply = Future[Any]


class Stream:
    """The part of a step from its first unit's start until the last has been done and delivered."""

    def __init__(self, clock: VirtualClock) -> None:
        self._clock, self.begun = clock, set[int]()  # the units
        self._first = self._last = self._read()

    def _read(self) -> tuple[float, float, float]:
        return self._clock.now(), self._clock.busy, self._clock.calls

    def go_on(self) -> None:
        self._last = self._read()

    def loop_readings(self) -> dict[str, Any]:
        """Return what the coordinator's loop has spent on it, as fields of a `Reading`."""
        spent = np.subtract(self._last, self._first).tolist()
        return dict(zip(("seconds", "coordinator", "calls"), spent, strict=True))


class StandInRuntime:
    """A `Runtime` whose workers are stand-ins, on the machines of a rehearsal."""

    most_processes = float("inf")

    def __init__(self, clock: VirtualClock, hardware: Hardware, store: Store, seed: int) -> None:
        self.clock, self.hardware, self.store = clock, hardware, store
        self.random = random.Random(seed)
        self.workloads: dict[str, Workload] = {}
        """Each run's present step."""
        self.core_seconds = Counter[str]()
        """By run: for how long its finished units have held cores."""
        self.held_seconds = Counter[str]()
        """Likewise, with their waits for gains and the time that facet workers took from them."""
        self.streams = defaultdict[str, Stream](lambda: Stream(clock))
        """By run, in its present step."""
        self.meter = meter = Meter()
        self.checkpoints: dict[Ref, NDArray[np.bool_]] = {}  # their ledgers
        self.index = write(
            store,
            "stand-ins/index",
            encode(ChunkIndex((write(store, "stand-ins/chunks", b"0"),), ())),
        )
        cores, links, uplinks, disks = hardware.left_by_ingest
        self.disk = hardware.disk * disks
        racks = defaultdict[tuple[str, str], Queue](lambda: Queue(meter))
        crossing = hardware.between_racks
        uplink_rate = hardware.uplink * uplinks / crossing if crossing else math.inf

        def link(node: str, way: str) -> Link:
            uplink = racks[hardware.rack_of(node), way]
            return Link(hardware.link * links, uplink, uplink_rate, Queue(meter))

        own = {name: self.random.lognormvariate(0, hardware.spread) for name in hardware.node_names}
        self.machines = {
            name: Machine(
                slowness / cores,
                link(name, "in"),
                link(name, "out"),
                disk=Queue(meter),
                facet_worker=Queue(meter, slowness),
            )
            for name, slowness in own.items()
        }
        self.homes = cache(self._homes)
        self.units_done = Counter[str]()
        """By run, in its present step."""
        self.parts_saved = Counter[tuple[str, str, int]]()
        """By run, step and unit."""
        self.cleaners: dict[tuple[str, str, int], tuple[Machine, float]] = {}
        """By run, step and facet: where and when its minor cycles began."""
        self.leader_lost_at: float | None = None
        self._workers: dict[str, _Worker] = {}

    def _homes(self, step: str) -> list[Machine]:
        """Choose the machines from which all fetch the pieces of a step's tables."""
        machines = list(self.machines.values())
        return random.Random(step).sample(machines, min(len(machines), MOST_RELAYS))

    def nodes(self) -> dict[str, str]:
        noticed = self.clock.now() - self.hardware.head_notices_seconds
        return {name: name for name, each in self.machines.items() if each.lost_at > noticed}

    def lose(self, nodes: Iterable[str]) -> None:
        """Silence these machines for good."""
        for node in nodes:
            self.machines[node].lost_at = self.clock.now()
        for worker in self._workers.values():
            worker.miss_lost_peers()

    def starve(self, node: str, times: float) -> None:
        """Make a machine's cores so many times slower for good, with the units that are on them."""
        machine = self.machines[node]
        machine.slowness *= times
        machine.facet_worker.slowness *= times
        for worker in self._workers.values():
            if worker.machine is machine and isinstance(worker, _Gridder):
                worker.slow_down(times)

    def unsaved_units(self, run: str) -> dict[FacetIncarnation, int]:
        """Return a run's resident shards, and how many units each has that no checkpoint does."""
        hosts = (each for each in self._workers.values() if isinstance(each, _FacetWorker))
        return {shard: count for host in hosts for shard, count in host.unsaved_units(run)}

    def is_lost(self, worker: str) -> bool:
        return self._workers[worker].is_lost

    def start(self, role: type, name: str, node_id: str, memory: int) -> None:
        kind = _Gridder if role is Gridder else _FacetWorker
        self._workers[name] = kind(self, self.machines[node_id])

    def send(self, name: str, method: Callable[..., Any], *args: Any) -> Reply:
        pickle.dumps(args)  # as the real runtime must
        is_first = method.__name__ == "introduce"
        self.clock.charge(self.hardware.call_seconds + is_first * self.hardware.handshake_seconds)
        arrival, reply = self.clock.now() + self.hardware.network_latency, Reply()
        if self.leader_lost_at is not None:  # which ends the coordinator
            reply.set_exception(FencedError())
        elif not (worker := self._workers[name]).is_lost:
            self.clock.at(arrival, getattr(worker, method.__name__), reply, *args)
        return reply

    def give_up(self, names: Iterable[str], only: bool = False) -> None:
        """Do nothing, since the coordinator has already failed its calls to these workers."""


def _answering(value: object) -> Callable[..., None]:
    """Return a worker's method that gives this answer at once."""
    return lambda worker, reply, *_: worker.answer(reply, value)


class _Worker:
    def __init__(self, runtime: StandInRuntime, machine: Machine) -> None:
        self.runtime, self.machine, self.now = runtime, machine, runtime.clock.now
        self.given_up = set[str]()

    @property
    def is_lost(self) -> bool:
        return self.machine.lost_at < math.inf

    def answer(self, reply: Reply, value: object = None, when: float = 0.0) -> None:
        arrival = max(when, self.now()) + self.runtime.hardware.network_latency
        settle = reply.set_exception if isinstance(value, Exception) else reply.set_result
        self.runtime.clock.at(arrival, lambda: self.is_lost or settle(value))

    def read(self, size: float, fetched: float, kept: float = 0.0) -> float:
        """Return when `size` bytes will have been read. Its own disk stands for the store's.

        Of those, `fetched` come over the network, and `kept` are then written to the node's cache.
        """
        runtime, machine, now = self.runtime, self.machine, self.now()
        serve = Queue.serve_first if size < _SHORT_BYTES else Queue.serve
        arrived = machine.link_in.carry(now, fetched, serve)
        return max(arrived, serve(machine.disk, now, (size + kept) / runtime.disk))

    def write(self, size: float) -> float:
        """Return when all the copies of so many bytes will have been written, and one read back."""
        runtime, machine, now = self.runtime, self.machine, self.now()
        serve = Queue.serve_first if size < _SHORT_BYTES else Queue.serve
        copies = size * runtime.hardware.copies
        sent = machine.link_out.carry(now, copies, serve)
        return max(sent, serve(machine.disk, now, copies / runtime.disk), self.read(size, size))

    ping = _answering(1)
    wait_for_store, measure_traffic = _answering((0.0, math.inf)), _answering(0.0)
    probe_store = _answering("")

    def give_up_on(self, reply: Reply, peers: list[str]) -> None:
        self.given_up.update(peers)
        self.answer(reply)

    def miss_lost_peers(self) -> None:
        """Begin to wait for the machines that have just been lost."""

    def time_exchanges(self, reply: Reply, peers: list[str], *_: object) -> None:
        self.answer(reply, [2 * self.runtime.hardware.network_latency] * len(peers))


@dataclass(eq=False)
class _Attempt:
    reply: Reply
    job: Job
    id: int
    workload: Workload
    unit: int
    hosts: Hosts
    reading: Counter[Worker] = field(default_factory=Counter)  # shards of the model, by host
    seconds: float = 0.0  # of computing
    delay: float = 0.0  # besides, as in `held_seconds`
    began: float = 0.0
    ends: float = math.inf
    outcome: object = None
    stalled_at: float | None = None  # if it waits for a host that is lost
    skipped: int = 0  # of its unit's `saved_parts`

    @property
    def work(self) -> tuple[str, str, int]:
        return self.job.run, self.workload.step.name, self.unit


class _Gridder(_Worker):
    def __init__(self, runtime: StandInRuntime, machine: Machine) -> None:
        super().__init__(runtime, machine)
        self._waiting = deque[_Attempt]()
        self._on_core: _Attempt | None = None
        self._has_lists_of = ""  # a job
        self._held: dict[tuple[str, int], _Attempt] = {}  # until they fail or are released
        self._receipts: dict[tuple[str, int], tuple[Receipt, float]] = {}  # and when each is true

    def grid(self, reply: Reply, job: Job, attempt: int, *rest: Any) -> None:
        released, _, hosts, *_, unit = rest
        for each in released:
            self._held.pop(each[:2], None)
        workload = self.runtime.workloads[job.run]
        self._waiting.append(_Attempt(reply, job, attempt, workload, unit, hosts))
        self._held[job.id, attempt] = self._waiting[-1]
        self._take_next()

    predict = grid

    def rewrite(
        self, reply: Reply, job: Job, attempt: int, released: Any, units: list[int]
    ) -> None:
        self.grid(reply, job, attempt, released, units, {}, units[0])

    def receipt(self, reply: Reply, job: str, attempt: int) -> None:
        self.answer(reply, *self._receipts[job, attempt])

    def introduce(self, reply: Reply, *_: object) -> None:
        jobs = {job: WorkerHoldings(job) for job, _ in self._held}
        for (job, id), attempt in self._held.items():
            jobs[job].attempts[id] = attempt.unit
            if attempt is not self._on_core and attempt not in self._waiting:
                jobs[job].results[id] = attempt.outcome
        self.answer(reply, (1, list(jobs.values())))

    def result(self, reply: Reply, job: str, id: int) -> None:
        if (attempt := self._held.get((job, id))) is None:
            self.answer(reply, WorkAbandonedError())
        elif attempt is self._on_core or attempt in self._waiting:
            attempt.reply = reply
        else:
            self.answer(reply, attempt.outcome)

    def give_up_on(self, reply: Reply, peers: list[str]) -> None:
        super().give_up_on(reply, peers)
        if self._on_core and not self._waits_for_lost_host(self._on_core):
            self._end_stall(self._on_core)

    def miss_lost_peers(self) -> None:
        """Hold up the unit on the core, which is taken to read its model until its end."""
        if (attempt := self._on_core) and self._lost_among(attempt.reading):
            attempt.stalled_at, wait = self.now(), _PATIENCE * self._waits_for_lost_host(attempt)
            self.runtime.clock.at(self.now() + wait, self._end_stall, attempt)

    def slow_down(self, times: float) -> None:
        if attempt := self._on_core:
            attempt.ends += (times - 1) * (attempt.ends - self.now())
            self.runtime.clock.at(attempt.ends, self._end_if_due, attempt)

    def _lost_among(self, hosts: Iterable[Worker]) -> list[Worker]:
        return [each for each in hosts if self.runtime.machines[each.node].lost_at < math.inf]

    def _waits_for_lost_host(self, attempt: _Attempt) -> bool:
        return any(each.name not in self.given_up for each in self._lost_among(attempt.reading))

    def _end_stall(self, attempt: _Attempt) -> None:
        """Go on with other copies of the model, or fail if there are none."""
        if attempt.stalled_at is None:
            return
        attempt.ends, attempt.stalled_at = attempt.ends + self.now() - attempt.stalled_at, None
        lost = set(self._lost_among(attempt.hosts))
        left = {host: own for host, own in attempt.hosts.items() if host not in lost}
        if attempt.workload.copy_among(left, 0).total() < attempt.reading.total():
            attempt.ends, attempt.seconds = self.now(), 0.0
            attempt.outcome = PeerUnreachableError(min(lost))
        self.runtime.clock.at(attempt.ends, self._end_if_due, attempt)

    def release(self, reply: Reply, job: str, attempt: int) -> None:
        self._call_off(lambda each: (each.job.id, each.id) == (job, attempt))
        self.answer(reply)

    def end(self, reply: Reply, job: str) -> None:
        self._call_off(lambda each: each.job.id == job)
        self.answer(reply, 0)

    def _call_off(self, is_unwanted: Callable[[_Attempt], bool]) -> None:
        self._held = {key: each for key, each in self._held.items() if not is_unwanted(each)}
        for attempt in list(filter(is_unwanted, self._waiting)):
            self._waiting.remove(attempt)
            self.answer(attempt.reply, WorkAbandonedError())
        if self._on_core and is_unwanted(self._on_core):
            stopped = self.now() + STOPPING_SECONDS
            self.runtime.clock.at(stopped, self._leave_core, self._on_core, WorkAbandonedError())

    def _take_next(self) -> None:
        if self._on_core or self.is_lost or not self._waiting:
            return
        attempt = self._on_core = self._waiting.popleft()
        begun = self.runtime.streams[attempt.job.run].begun
        with self.runtime.meter.for_units(attempt.unit not in begun):
            self._begin(attempt)
        begun.add(attempt.unit)
        self.miss_lost_peers()

    def _begin(self, attempt: _Attempt) -> None:
        workload, machine, now = attempt.workload, self.machine, self.now()
        work, size = workload.units[attempt.unit], int(workload.plan.sizes[attempt.unit])
        seconds = work.seconds * self.runtime.random.lognormvariate(0, UNIT_SPREAD)
        seconds *= self.runtime.hardware.slowness
        attempt.began, attempt.skipped = now, self.runtime.parts_saved[attempt.work]
        left = 1 - attempt.skipped / workload.saved_parts
        seconds = left * (seconds + work.overhead_seconds) * machine.slowness
        taken = min(machine.owed, seconds)
        machine.owed -= taken
        attempt.delay = taken + workload.table_traffic.wait_seconds
        has_model = self._pull_model(attempt, work)
        computed = max(has_model + seconds + attempt.delay, self._pull_tables(workload))
        read = self.read(work.read_bytes, work.fetched_bytes, work.kept_bytes)
        ends = max(computed, read, self.write(work.written_bytes))
        spent = UnitCoreTime(seconds, ends - computed, has_model - now)
        if "visibilities" in workload.step.makes:
            durable = ends + self.runtime.hardware.store_latency
            receipt = Receipt(Tally(1, size), self.runtime.index)
            self._receipts[attempt.job.id, attempt.id] = receipt, durable
            report: object = UnitPredictedReport(spent, 0, {})
        elif "planes" in workload.step.makes:
            report = spent, Receipt(Tally()), []
        else:
            sums, facets = workload.sums_bytes(work), attempt.job.layout.facet_count
            most, sent = (
                int(work.image_bytes + max(sums, default=0)),
                int(facets * work.image_bytes),
            )
            sent += int(sum(sums))
            machine.link_out.carry(now, sent)
            held = min(sent, workload.plan.unit_image_bytes)
            report = UnitGriddedReport(held, most, 1, size, spent, workload.hardware.logs)
        attempt.ends, attempt.outcome, attempt.seconds = ends, report, seconds
        self.runtime.clock.at(ends, self._end_if_due, attempt)

    def _pull_tables(self, workload: Workload) -> float:
        """Return when the node and the pieces' homes will have served a unit's tiles of gains."""
        (asked, fetched, *_), now = workload.table_traffic, self.now()
        if not asked.pieces:
            return now

        def serve(machine: Machine, pieces: float, size: float) -> float:
            seconds = pieces * workload.hardware.piece_seconds
            machine.owed += seconds
            return machine.facet_worker.serve_first(now, workload.host_seconds(size, seconds, 0))

        own = serve(self.machine, asked.pieces + fetched.pieces, asked.nbytes + fetched.nbytes)
        ready = max(own, self.machine.link_in.carry(now, fetched.nbytes))
        homes = self.runtime.homes(workload.step.name)
        pieces, size = fetched.pieces / len(homes), fetched.nbytes / len(homes)
        for home in homes:
            ready = max(ready, serve(home, pieces, size), home.link_out.carry(now, size))
        return ready

    def _end_if_due(self, attempt: _Attempt) -> None:
        if attempt.stalled_at is None and self.now() >= attempt.ends:
            self._leave_core(attempt, attempt.outcome, attempt.seconds)

    def _pull_model(self, attempt: _Attempt, work: UnitWork) -> float:
        """Return when every facet will have sent its part of the model."""
        workload, runtime = attempt.workload, self.runtime
        attempt.reading = workload.copy_among(attempt.hosts, attempt.id)
        if listed := workload.costs.listed_bytes:
            terms = (
                attempt.job.terms.count if attempt.job.terms and not workload.shards.terms else 1
            )
            work = replace(work, model_bytes=listed * terms, model_calls=1)
            if self._has_lists_of == attempt.job.id:
                attempt.reading.clear()
            self._has_lists_of = attempt.job.id
        now, received = self.now(), work.model_bytes * attempt.reading.total()
        ready = self.machine.link_in.carry(now, received) if received else now
        folds = workload.fold_seconds_of_unit / max(workload.shards.terms, 1)
        exchange_seconds = cache(workload.exchange_seconds)
        for host, shards in attempt.reading.items():
            machine, size = runtime.machines[host.node], work.model_bytes * shards
            calls, folding = exchange_seconds(size, work.model_calls), folds * shards
            machine.owed += calls + folding
            served = machine.facet_worker.serve_first(
                now, workload.host_seconds(size, calls, folding)
            )
            ready = max(ready, served, machine.link_out.carry(now, size))
        return ready

    def _keep_finished_parts(self, attempt: _Attempt) -> None:
        if attempt.workload.saved_parts > 1:
            share = (self.now() - attempt.began) / (attempt.ends - attempt.began)
            more = int(share * (attempt.workload.saved_parts - attempt.skipped)) - 1
            self.runtime.parts_saved |= {attempt.work: attempt.skipped + more}

    def _leave_core(self, attempt: _Attempt, outcome: object, seconds: float = 0.0) -> None:
        if self._on_core is attempt:
            self.runtime.core_seconds[attempt.job.run] += seconds
            if isinstance(outcome, Exception):
                self._held.pop((attempt.job.id, attempt.id), None)
                self._keep_finished_parts(attempt)
            else:
                self.runtime.units_done[attempt.job.run] += 1
                self.runtime.held_seconds[attempt.job.run] += seconds + attempt.delay
                self.runtime.streams[attempt.job.run].go_on()
            self.answer(attempt.reply, outcome)
            self._on_core = None
            self._take_next()


class _FacetWorker(_Worker):
    def __init__(self, runtime: StandInRuntime, machine: Machine) -> None:
        super().__init__(runtime, machine)
        self._workloads: dict[str, Workload] = {}  # by job, like the rest
        self._ledgers = defaultdict[str, dict[FacetIncarnation, NDArray[np.bool_]]](dict)
        self._pulls = defaultdict[str, deque[tuple[float, Takers, OfferedUnit]]](deque)
        self._stuck = defaultdict[str, list[tuple[float, UnitOffer]]](list)  # on lost gridders
        self._stays = defaultdict[str, dict[FacetIncarnation, int]](dict)  # with the units saved
        self._watch: tuple[Reply, str] | None = None  # of a neighbour
        self._cleaned_at: dict[tuple[str, FacetIncarnation], float] = {}

    make_room = forget = _answering(None)

    def time_test_calculation(self, reply: Reply) -> None:
        seconds = _PROBE_SECONDS * self.machine.facet_worker.slowness
        self.answer(reply, seconds, self.now() + seconds)

    def introduce(self, reply: Reply, *_: object) -> None:
        self._pulls.clear()
        self._stuck.clear()
        jobs = self._workloads.items()
        stays = {job: tuple(self._stays[job]) * each.step.reads_data for job, each in jobs}
        self.answer(reply, (1, [WorkerHoldings(job, own) for job, own in stays.items()]))

    def unsaved_units(self, run: str) -> Iterator[tuple[FacetIncarnation, int]]:
        for job in (each for each in self._workloads if each.startswith(f"{run}/")):
            for shard, saved in self._stays[job].items():
                yield shard, np.count_nonzero(self._ledgers[job].get(shard, ())) - saved

    def keeps_answering(self, reply: Reply, neighbour: str, seconds: float) -> None:
        self._watch = reply, neighbour
        self.runtime.clock.at(self.now() + seconds, self._end_watch, reply, True)
        self.miss_lost_peers()

    def miss_lost_peers(self) -> None:
        if self._watch and self.runtime.is_lost(self._watch[1]):
            late = self.now() + NEIGHBOUR_PING_SECONDS + NEIGHBOUR_LATE_SECONDS
            self.runtime.clock.at(late, self._end_watch, self._watch[0], False)

    def _end_watch(self, reply: Reply, has_answered: bool) -> None:
        if self._watch and self._watch[0] is reply:
            self._watch = None
            self.answer(reply, has_answered)

    def run_errand(self, reply: Reply, id: str, errand: FindLosses | ReadBack) -> None:
        if isinstance(errand, ReadBack):
            self.answer(reply, False, self.read(errand.ref.size, errand.ref.size))
        else:
            rounds = 3 * len(errand.receipts) / CHECKING_THREADS  # an index, and two objects
            self.answer(reply, [], self.now() + rounds * self.runtime.hardware.store_latency)

    def drop(self, reply: Reply, job: str, incarnation: FacetIncarnation, _: bool) -> None:
        """Free a facet. If that was its last, the units that it has yet to pull cost nothing."""
        self._ledgers[job].pop(incarnation, None)
        self._stays[job].pop(incarnation, None)
        if self._pulls[job] and not any(self._ledgers.values()):
            self.machine.facet_worker.clear(now := self.now())
            self._pulls[job] = deque((now, *rest) for _, *rest in self._pulls[job])
        self.answer(reply)

    def end(self, reply: Reply, job: str) -> None:
        if any(self._cleaned_at.get((job, each), 0) > self.now() for each in self._stays[job]):
            self.machine.facet_worker.clear(self.now())
        for held in (self._workloads, self._ledgers, self._pulls, self._stuck, self._stays):
            held.pop(job, None)
        self.answer(reply, 0)

    def _open(self, job: Job) -> Workload:
        return self._workloads.setdefault(job.id, self.runtime.workloads[job.run])

    def _fold_all(self, workload: Workload) -> float:
        """Return the seconds until a facet will have transformed the w-planes that it holds."""
        self.machine.owed += workload.resident_fold_seconds
        seconds = workload.resident_fold_seconds / workload.fold_threads
        return self.machine.facet_worker.serve_first(self.now(), seconds) - self.now()

    def _fold_sums(self, workload: Workload, shard: FacetIncarnation) -> float:
        has_spectra = "image" in workload.step.makes and workload.pixel_bytes(shard.facet)
        return self._fold_all(workload) if has_spectra else 0.0

    def load(self, reply: Reply, job: Job, incarnation: FacetIncarnation, _: object) -> None:
        if incarnation in self._stays[job.id]:
            self.answer(reply)
            return
        workload, self._stays[job.id][incarnation] = self._open(job), 0
        loaded = self.read(workload.tile_bytes, workload.tile_bytes)
        self.answer(reply, when=loaded + self._fold_all(workload))
        self.machine.owed = 0.0  # no gridder has a unit yet

    def restore(
        self, reply: Reply, job: Job, incarnation: FacetIncarnation, checkpoint: Ref | None
    ) -> None:
        if incarnation in self._ledgers[job.id]:
            self.answer(reply, self._ledgers[job.id][incarnation].copy())
            return
        size = 2 * self._open(job).pixel_bytes(incarnation.facet) * bool(checkpoint)
        saved = (
            self.runtime.checkpoints[checkpoint] if checkpoint else np.zeros(job.unit_count, bool)
        )
        self._ledgers[job.id][incarnation] = saved.copy()
        self._stays[job.id][incarnation] = np.count_nonzero(saved)
        self.answer(reply, saved, self.read(size, size))

    def collect(self, reply: Reply, job: str, fence: int, offers: Offers, linger: float) -> None:
        with self.runtime.meter.for_units():
            self._pull(job, offers)
        pulls, now = self._pulls[job], self.now()
        lingered = min(pulls[-1][0], now + linger) if offers else now
        first = pulls[0][0] if pulls else np.inf
        due = max(lingered, min(first, lingered + POLL_SECONDS))
        self.runtime.clock.at(due, self._report_deliveries, reply, job)

    def _pull(self, job: str, offers: Offers) -> None:
        workload, machine, now = self._workloads[job], self.machine, self.now()
        pulls = self._pulls[job]
        for takers, parcels in offers.parcels.items():
            costs = workload.pull_costs([each.facet for each in takers])
            for offered in (unit for each in parcels for unit in each.units):
                size, calls, folding = costs(offered.unit)
                machine.owed += calls + folding
                added = machine.facet_worker.serve(now, workload.host_seconds(size, calls, folding))
                arrived = machine.link_in.carry(now, size)
                pulls.append((max(added, arrived), takers, offered))

    def _report_deliveries(self, reply: Reply, job: str) -> None:
        pulls, ledgers, now = self._pulls[job], self._ledgers[job], self.now()
        reports, machines = Deliveries(), self.runtime.machines
        ended = [pulls.popleft() for _ in list(takewhile(lambda each: each[0] <= now, pulls))]
        if ended and (stream := self.runtime.streams.get(job.partition("/")[0])):
            stream.go_on()
        for takers, own in groupby(ended, itemgetter(1)):
            resident, units = [each for each in takers if each in ledgers], []
            for pulled, _, offered in own:
                if machines[offered.gridder.node].lost_at < pulled:
                    self._stuck[job].append((pulled + _PATIENCE, UnitOffer(*offered[:4], takers)))
                else:
                    units.append(offered)
            for incarnation in resident:
                ledgers[incarnation][[each.unit for each in units]] = True
            if units and len(resident) == len(takers):
                numbers = ((e.gridding, e.unit, e.contribution_bytes) for e in units)
                reports.taken.numbers[takers].extend(chain.from_iterable(numbers))
            else:
                offers = (UnitOffer(*each[:4], takers) for each in units)
                reports.flawed += (DeliveryReport(offer, resident) for offer in offers)
        for until, offer in self._stuck.pop(job, ()):
            if now > until or offer.gridder.name in self.given_up:
                reports.add(DeliveryReport(offer, unreachable=True))
            else:
                self._stuck[job].append((until, offer))
        self.answer(reply, reports)

    def save(self, reply: Reply, job: str, incarnation: FacetIncarnation) -> None:
        if incarnation not in self._ledgers[job]:
            self.answer(reply, WorkAbandonedError())
            return
        runtime, workload = self.runtime, self._workloads[job]
        ledger, first = self._ledgers[job][incarnation].copy(), len(runtime.checkpoints)
        keys = (f"stand-ins/checkpoints/{first + copy}" for copy in range(COPIES))
        copies = tuple(write(runtime.store, key, b"0") for key in keys)
        runtime.checkpoints |= dict.fromkeys(copies, ledger)
        size = COPIES * 2 * workload.pixel_bytes(incarnation.facet)
        self._stays[job][incarnation] = np.count_nonzero(ledger)
        self.machine.owed += size * (runtime.hardware.write_cost + runtime.hardware.fetch_cost)
        with runtime.meter.for_units():  # since a longer pass has more checkpoints
            written = self._fold_sums(workload, incarnation) + self.write(size)
        self.answer(reply, (copies, ledger), written)

    def finish(self, reply: Reply, job: str, incarnation: FacetIncarnation, _: object) -> None:
        workload, shard = self._workloads[job], incarnation.facet
        reach = workload.reach[:, shard // workload.shards.facets]
        assert self._ledgers[job][incarnation][reach].all(), "A facet finished without some units."
        seconds = self._fold_sums(workload, incarnation)
        if workload.shards.holding(shard).is_main:
            sub_bands = workload.shards.sub_bands * workload.tile_bytes
            seconds += workload.finishing_seconds + self.read(sub_bands, sub_bands) - self.now()
        self.machine.owed = 0.0  # the gridders have no units left
        self.answer(reply, (None, Tally()), seconds + self.write(workload.tile_bytes))

    def survey(self, reply: Reply, job: Job, incarnation: FacetIncarnation, *_: object) -> None:
        size, self._stays[job.id][incarnation] = self._open(job).tile_bytes, 0
        self.answer(reply, FinishedResult(None), self.read(size, size))

    def carry_out(
        self,
        reply: Reply,
        job: str,
        incarnation: FacetIncarnation,
        _: object,
        is_repeat: bool = False,
    ) -> None:
        workload, cleaners, now = self._workloads[job], self.runtime.cleaners, self.now()
        key = job.partition("/")[0], workload.step.name, incarnation.facet
        machine, began = cleaners.setdefault(key, (self.machine, now))
        saved = is_repeat * workload.saved_cleaning_seconds(min(machine.lost_at, now) - began)
        cleaned = self.machine.facet_worker.serve(now, workload.finishing_seconds - saved)
        self._cleaned_at[job, incarnation] = cleaned + self.write(workload.tile_bytes) - self.now()
        self.poll(reply, job, incarnation)

    def poll(self, reply: Reply, job: str, incarnation: FacetIncarnation) -> None:
        cleaned, latest = self._cleaned_at[job, incarnation], self.now() + POLL_SECONDS
        self.answer(
            reply, FinishedResult(None) if cleaned <= latest else None, min(cleaned, latest)
        )
