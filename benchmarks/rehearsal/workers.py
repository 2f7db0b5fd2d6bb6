"""Stand-in workers, which answer the coordinator's real calls after the time that work would take.

They keep real ledgers, so a facet that is finished without some unit stops the rehearsal.
"""

import pickle
import random
from collections import Counter, defaultdict, deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from benchmarks.rehearsal.clock import VirtualClock
from benchmarks.rehearsal.hardware import Hardware, Machine, Queue
from benchmarks.rehearsal.workload import UnitWork, Workload
from skyfacet.data.chunks import Tally
from skyfacet.operations.base import Job
from skyfacet.scheduler.messages import (
    DeliveryReport,
    FacetIncarnation,
    UnitCoreTime,
    UnitGriddedReport,
    UnitOffer,
    UnitPredictedReport,
    WorkAbandonedError,
)
from skyfacet.scheduler.offers import Deliveries, Offers
from skyfacet.state.artifacts import ChunkIndex, Receipt
from skyfacet.state.checkpoints import COPIES
from skyfacet.state.records import encode
from skyfacet.store import Ref, Store, write
from skyfacet.workers.errands import CHECKING_THREADS, FindLosses, ReadBack
from skyfacet.workers.facet_worker import POLL_SECONDS, FinishedResult
from skyfacet.workers.gridder import Gridder
from skyfacet.workers.model_reader import Hosts

MACHINE_SPREAD, UNIT_SPREAD = 0.1, 0.15
"""The standard deviations of the logarithms of machines' speeds, and of units' times."""

STOPPING_SECONDS = 0.5
"""How long a unit that is called off goes on holding its core."""

_SHORT_BYTES = 64 << 20

Reply = Future[Any]


class StandInRuntime:
    """A `Runtime` whose workers are stand-ins, on the machines of a rehearsal."""

    reply_buffers = None

    def __init__(self, clock: VirtualClock, hardware: Hardware, store: Store, seed: int) -> None:
        self.clock, self.hardware, self.store = clock, hardware, store
        self.random = random.Random(seed)
        self.workloads: dict[str, Workload] = {}
        """Each run's present step."""
        self.core_seconds = Counter[str]()
        """By run: for how long its finished units have held cores."""
        self.checkpoints: dict[Ref, NDArray[np.bool_]] = {}  # their ledgers
        self.index = write(
            store,
            "stand-ins/index",
            encode(ChunkIndex((write(store, "stand-ins/chunks", b"0"),), ())),
        )
        cores, links, disks = hardware.left_by_ingest
        self.link, self.disk = hardware.link * links, hardware.disk * disks
        self.machines = {
            name: Machine(self.random.lognormvariate(0, MACHINE_SPREAD) / cores)
            for name in hardware.node_names
        }
        self._workers: dict[str, _Worker] = {}

    def nodes(self) -> dict[str, str]:
        return {name: name for name in self.machines}

    def start(self, role: type, name: str, node_id: str, memory: int) -> None:
        kind = _Gridder if role is Gridder else _FacetWorker
        self._workers[name] = kind(self, self.machines[node_id])

    def send(self, name: str, method: Callable[..., Any], *args: Any) -> Reply:
        pickle.dumps(args)  # as the real runtime must
        self.clock.charge(self.hardware.call_seconds)
        arrival, reply = self.clock.now() + self.hardware.network_latency, Reply()
        self.clock.at(arrival, getattr(self._workers[name], method.__name__), reply, *args)
        return reply

    def give_up(self, names: Iterable[str], only: bool = False) -> None:
        """Do nothing, since the coordinator has already failed its calls to these workers."""


def _answering(value: object) -> Callable[..., None]:
    """Return a worker's method that gives this answer at once."""
    return lambda worker, reply, *_: worker.answer(reply, value)


class _Worker:
    def __init__(self, runtime: StandInRuntime, machine: Machine) -> None:
        self.runtime, self.machine, self.now = runtime, machine, runtime.clock.now

    def answer(self, reply: Reply, value: object = None, when: float = 0.0) -> None:
        arrival = max(when, self.now()) + self.runtime.hardware.network_latency
        settle = reply.set_exception if isinstance(value, Exception) else reply.set_result
        self.runtime.clock.at(arrival, settle, value)

    def read(self, size: float, fetched: float) -> float:
        """Return when so many bytes will have been read. Its own disk stands for the store's."""
        runtime, machine, now = self.runtime, self.machine, self.now()
        serve = Queue.serve_first if size < _SHORT_BYTES else Queue.serve
        arrived = serve(machine.link_in, now, fetched / runtime.link)
        return max(arrived, serve(machine.disk, now, size / runtime.disk))

    def write(self, size: float) -> float:
        """Return when all the copies of so many bytes will have been written, and one read back."""
        runtime, machine, now = self.runtime, self.machine, self.now()
        serve = Queue.serve_first if size < _SHORT_BYTES else Queue.serve
        copies = size * runtime.hardware.copies
        sent = serve(machine.link_out, now, copies / runtime.link)
        return max(sent, serve(machine.disk, now, copies / runtime.disk), self.read(size, size))

    ping = _answering(1)
    introduce = _answering((1, []))
    give_up_on = _answering(None)
    wait_for_store = measure_traffic = _answering(0.0)
    probe_store = _answering("")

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


class _Gridder(_Worker):
    def __init__(self, runtime: StandInRuntime, machine: Machine) -> None:
        super().__init__(runtime, machine)
        self._waiting = deque[_Attempt]()
        self._on_core: _Attempt | None = None
        self._receipts: dict[tuple[str, int], tuple[Receipt, float]] = {}  # and when each is true

    def grid(self, reply: Reply, job: Job, attempt: int, *rest: Any) -> None:
        _, _, hosts, *_, unit = rest
        workload = self.runtime.workloads[job.run]
        self._waiting.append(_Attempt(reply, job, attempt, workload, unit, hosts))
        self._take_next()

    predict = grid

    def receipt(self, reply: Reply, job: str, attempt: int) -> None:
        self.answer(reply, *self._receipts.pop((job, attempt)))

    def release(self, reply: Reply, job: str, attempt: int) -> None:
        self._call_off(lambda each: (each.job.id, each.id) == (job, attempt))
        self.answer(reply)

    def end(self, reply: Reply, job: str) -> None:
        self._call_off(lambda each: each.job.id == job)
        self.answer(reply, 0)

    def _call_off(self, is_unwanted: Callable[[_Attempt], bool]) -> None:
        for attempt in list(filter(is_unwanted, self._waiting)):
            self._waiting.remove(attempt)
            self.answer(attempt.reply, WorkAbandonedError())
        if self._on_core and is_unwanted(self._on_core):
            stopped = self.now() + STOPPING_SECONDS
            self.runtime.clock.at(stopped, self._leave_core, self._on_core, WorkAbandonedError())

    def _take_next(self) -> None:
        if self._on_core or not self._waiting:
            return
        attempt = self._on_core = self._waiting.popleft()
        workload, machine, now = attempt.workload, self.machine, self.now()
        work, size = workload.units[attempt.unit], int(workload.plan.sizes[attempt.unit])
        seconds = work.seconds * self.runtime.random.lognormvariate(0, UNIT_SPREAD)
        seconds = (seconds + work.overhead_seconds) * machine.slowness
        taken = min(machine.owed, seconds)
        machine.owed -= taken
        has_model = self._pull_model(attempt, work)
        computed = has_model + seconds + taken
        stored = self.read(work.read_bytes, work.fetched_bytes), self.write(work.written_bytes)
        ends = max(computed, *stored)
        spent = UnitCoreTime(seconds, ends - computed, has_model - now)
        if "visibilities" in workload.step.makes:
            durable = ends + self.runtime.hardware.store_latency
            receipt = Receipt(Tally(1, size), self.runtime.index)
            self._receipts[attempt.job.id, attempt.id] = receipt, durable
            report: object = UnitPredictedReport(spent, 0, {})
        else:
            to_each = int(work.image_bytes + work.term_bytes)
            sent = to_each * attempt.job.layout.facet_count
            machine.link_out.serve_first(now, sent / self.runtime.link)
            held = min(sent, workload.plan.unit_image_bytes)
            report = UnitGriddedReport(held, to_each, 1, size, spent)
        self.runtime.clock.at(ends, self._leave_core, attempt, report, seconds)

    def _pull_model(self, attempt: _Attempt, work: UnitWork) -> float:
        """Return when every facet will have sent its part of the model."""
        workload, runtime = attempt.workload, self.runtime
        now, received = self.now(), work.model_bytes * sum(map(len, attempt.hosts.values()))
        ready = self.machine.link_in.serve_first(now, received / runtime.link) if received else now
        folds = workload.fold_seconds_of_unit / max(workload.shards.terms, 1)
        for host, facets in attempt.hosts.items():
            machine, size = runtime.machines[host.node], work.model_bytes * len(facets)
            calls, folding = workload.exchange_seconds(size, work.model_calls), folds * len(facets)
            machine.owed += calls + folding
            served = machine.facet_worker.serve_first(now, calls + folding / workload.fold_threads)
            ready = max(ready, served, machine.link_out.serve_first(now, size / runtime.link))
        return ready

    def _leave_core(self, attempt: _Attempt, outcome: object, seconds: float = 0.0) -> None:
        if self._on_core is attempt:
            self.runtime.core_seconds[attempt.job.run] += seconds
            self.answer(attempt.reply, outcome)
            self._on_core = None
            self._take_next()


class _FacetWorker(_Worker):
    def __init__(self, runtime: StandInRuntime, machine: Machine) -> None:
        super().__init__(runtime, machine)
        self._workloads: dict[str, Workload] = {}  # by job, like the rest
        self._ledgers = defaultdict[str, dict[FacetIncarnation, NDArray[np.bool_]]](dict)
        self._pulls = defaultdict[str, deque[tuple[float, UnitOffer]]](deque)
        self._cleaned_at: dict[tuple[str, FacetIncarnation], float] = {}

    time_test_calculation = _answering(0.02)
    make_room = forget = _answering(None)

    def run_errand(self, reply: Reply, id: str, errand: FindLosses | ReadBack) -> None:
        if isinstance(errand, ReadBack):
            self.answer(reply, False, self.read(errand.ref.size, errand.ref.size))
        else:
            rounds = 3 * len(errand.receipts) / CHECKING_THREADS  # an index, and two objects
            self.answer(reply, [], self.now() + rounds * self.runtime.hardware.store_latency)

    def drop(self, reply: Reply, job: str, incarnation: FacetIncarnation, _: bool) -> None:
        """Free a facet. If that was its last, the units that it has yet to pull cost nothing."""
        self._ledgers[job].pop(incarnation, None)
        if self._pulls[job] and not any(self._ledgers.values()):
            self.machine.facet_worker.clear(now := self.now())
            self._pulls[job] = deque((now, *rest) for _, *rest in self._pulls[job])
        self.answer(reply)

    def end(self, reply: Reply, job: str) -> None:
        for held in (self._workloads, self._ledgers, self._pulls):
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

    def load(self, reply: Reply, job: Job, *_: object) -> None:
        workload = self._open(job)
        loaded = self.read(workload.tile_bytes, workload.tile_bytes)
        self.answer(reply, when=loaded + self._fold_all(workload))
        self.machine.owed = 0.0  # no gridder has a unit yet

    def restore(
        self, reply: Reply, job: Job, incarnation: FacetIncarnation, checkpoint: Ref | None
    ) -> None:
        size = 2 * self._open(job).pixel_bytes(incarnation.facet) * bool(checkpoint)
        saved = (
            self.runtime.checkpoints[checkpoint] if checkpoint else np.zeros(job.unit_count, bool)
        )
        self._ledgers[job.id][incarnation] = saved.copy()
        self.answer(reply, saved, self.read(size, size))

    def collect(self, reply: Reply, job: str, fence: int, offers: Offers, linger: float) -> None:
        workload, machine, now = self._workloads[job], self.machine, self.now()
        pulls, facets = self._pulls[job], workload.shards.facets
        folds = workload.fold_seconds_of_unit * ("image" in workload.step.makes)
        for offer in offers:
            work, size, calls, folding = workload.units[offer.unit], 0.0, 0.0, 0.0
            for layer, count in Counter(each.facet // facets for each in offer.facets).items():
                share = bool(layer) / work.sub_bands if work.sub_bands else 1.0  # of the image
                pulled = count * (share * work.image_bytes + (not layer) * work.term_bytes)
                size, calls = size + pulled, calls + workload.exchange_seconds(pulled)
                folding += count * share * folds
            machine.owed += calls + folding
            added = machine.facet_worker.serve(now, calls + folding / workload.fold_threads)
            arrived = machine.link_in.serve_first(now, size / self.runtime.link)
            pulls.append((max(added, arrived), offer))
        lingered = min(pulls[-1][0], now + linger) if offers else now
        first = pulls[0][0] if pulls else np.inf
        due = max(lingered, min(first, lingered + POLL_SECONDS))
        self.runtime.clock.at(due, self._report_deliveries, reply, job)

    def _report_deliveries(self, reply: Reply, job: str) -> None:
        pulls, ledgers, now = self._pulls[job], self._ledgers[job], self.now()
        reports = Deliveries()
        while pulls and pulls[0][0] <= now:
            _, offer = pulls.popleft()
            resident = [each for each in offer.facets if each in ledgers]
            for incarnation in resident:
                ledgers[incarnation][offer.unit] = True
            reports.add(DeliveryReport(offer, resident))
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

    def survey(self, reply: Reply, job: Job, *_: object) -> None:
        size = self._open(job).tile_bytes
        self.answer(reply, FinishedResult(None), self.read(size, size))

    def carry_out(self, reply: Reply, job: str, incarnation: FacetIncarnation, _: object) -> None:
        workload = self._workloads[job]
        cleaned = self.machine.facet_worker.serve(self.now(), workload.finishing_seconds)
        self._cleaned_at[job, incarnation] = cleaned + self.write(workload.tile_bytes) - self.now()
        self.poll(reply, job, incarnation)

    def poll(self, reply: Reply, job: str, incarnation: FacetIncarnation) -> None:
        cleaned, latest = self._cleaned_at[job, incarnation], self.now() + POLL_SECONDS
        self.answer(
            reply, FinishedResult(None) if cleaned <= latest else None, min(cleaned, latest)
        )
