"""The facet worker: one process on each node, which keeps facets resident.

In an invert it pulls contributions from the gridders' outboxes, as fast as its credit allows.
In a predict the gridders pull contributions from it. A residual pass does both at once.
"""

import logging
import random
import threading
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import groupby
from queue import Empty, Queue
from typing import Any, ClassVar, NamedTuple, TypeVar
from weakref import WeakValueDictionary

import numpy as np
from numpy.typing import NDArray

from skyfacet import runtime
from skyfacet.data.chunks import Tally
from skyfacet.errors import SkyfacetError
from skyfacet.operations.base import Job
from skyfacet.operations.contributions import ContributionMessage, FacetShare
from skyfacet.operations.minor_cycle import MINOR_CYCLE_PROCESSES
from skyfacet.operations.shapes import Map, PerFacet, Reduce
from skyfacet.planning.memory import FINISHING_THREADS, FOLD_THREADS
from skyfacet.runtime import served_by_thread_pool
from skyfacet.scheduler.messages import (
    DeliveryReport,
    FacetIncarnation,
    PeerUnreachableError,
    UnitOffer,
    WorkAbandonedError,
    Worker,
    WorkerHoldings,
    describe_error,
)
from skyfacet.scheduler.offers import Deliveries, Offers
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images import Region, TilePixels
from skyfacet.state.records import encode
from skyfacet.state.runs.checkpoints import Ledger, write_finished_checkpoint
from skyfacet.state.runs.saved_parts import SavedParts
from skyfacet.store import Ref, Store
from skyfacet.system.allocator import BufferReuse
from skyfacet.system.killable import StoppedError
from skyfacet.system.machine import usable_cores
from skyfacet.system.threads import helped_by
from skyfacet.transform import Subgrid
from skyfacet.workers.actor import WorkerActor
from skyfacet.workers.budget import ByteSemaphore
from skyfacet.workers.errands import ERRAND_THREADS, Errand
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workers.peers import MESSAGE_BYTES, PULLS, GridderPeerMethods, ModelMessage, PeerCall
from skyfacet.workers.resident import ResidentFacet
from skyfacet.workers.served_model import ServedModel, model_message
from skyfacet.workers.shared_reads import Data, Relay, sharing_store
from skyfacet.workers.tile_cache import CacheKey, TileCache

T = TypeVar("T")
log = logging.getLogger(__name__)

HUNG_SAVE_SECONDS = 300.0
"""No later step waits for a checkpoint that has taken longer than this."""

POLL_SECONDS = 0.1
"""How long `collect` waits for a delivery, and so the longest that a new offer waits to be sent."""

REPLAYS = PULLS // 2
"""The most units that one job pulls at once from gridders' logs. They have threads of their own,
since new units would otherwise wait behind thousands of them, and every gridder would stop."""

FACETS_AT_ONCE = 8
"""The most facets that one job cleans at once on one worker. They share their owner's threads."""

SPARE_SHARE = 0.03
"""Of its memory, in which a worker keeps PSFs from round to round. Plans leave 8% free."""

LARGEST_BOX_ARRAY = 128 << 20
"""Bytes, which the transforms of all a box's terms fit in. Smaller arrays reuse their pages."""

NEIGHBOUR_PING_SECONDS, NEIGHBOUR_LATE_SECONDS = 0.5, 1.0
"""How often a neighbour is pinged, and how soon it must answer."""

_PROBE = np.broadcast_to(1e9, 2**18)
"""The input of some 20 ms of work, longer than the turns that a throttled process is given."""


class FinishedResult(NamedTuple):
    """A wrapper for the finished result of some work on a facet, since that may itself be None."""

    value: Any


@dataclass
class _State:
    job: Job
    credit: ByteSemaphore
    model: StoredImage | None = None  # of which `models` are the facets
    stays: dict[FacetIncarnation, threading.Lock] = field(default_factory=dict)
    """The facets that are resident or being loaded, each with a lock that its loader holds."""
    facets: dict[FacetIncarnation, ResidentFacet] = field(default_factory=dict)
    results: dict[FacetIncarnation, tuple[Any, Tally]] = field(default_factory=dict)
    """What finished facets have written. The catalog names none of it until the pass ends or
    stops, so without this a new coordinator would have to make them again."""
    models: dict[FacetIncarnation, ServedModel] = field(default_factory=dict)
    surveyed: dict[FacetIncarnation, tuple[WorkerFacet, Any]] = field(default_factory=dict)
    outcomes: dict[FacetIncarnation, Future[Any]] = field(default_factory=dict)  # of per-facet work
    facet_threads: ThreadPoolExecutor = field(
        default_factory=lambda: ThreadPoolExecutor(FACETS_AT_ONCE)
    )
    threads: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(PULLS))
    replay_threads: ThreadPoolExecutor = field(default_factory=lambda: ThreadPoolExecutor(REPLAYS))
    deliveries: dict[int, Queue[DeliveryReport]] = field(default_factory=dict)
    """The finished deliveries, by the fence of the coordinator that offered them and alone may take
    them."""


class FacetWorker(WorkerActor[_State]):
    """The worker process, one for each node, that holds facets in memory."""

    ROLE = "facet_worker"
    # The work is loading, saving and finishing.
    THREAD_POOLS: ClassVar[Mapping[str, int]] = {
        "work": 8,
        "control": 2,
        "link": 8,
        "watch": 2,
        "probe": 8,
        "collect": 8,
        "serve": 8,
        "per_facet": 8,
        "margins": 8,
        "objects": 8,
        "pieces": 16,
        "errands": ERRAND_THREADS,
    }

    def __init__(self, store: Store, memory: int) -> None:
        super().__init__(store, memory)
        self._spread = ThreadPoolExecutor(min(FOLD_THREADS, usable_cores()), "fold").map
        helpers = min(FINISHING_THREADS, usable_cores()) - 1
        self._helpers = ThreadPoolExecutor(helpers, "finishing") if helpers else None
        self._cache = TileCache(int(SPARE_SHARE * memory))
        self._relay = Relay(self._store, memory)
        self._saves: dict[object, tuple[str, float]] = {}  # the run of each, and when it began
        self._box_buffers = BufferReuse(LARGEST_BOX_ARRAY)
        self._box_threads = WeakValueDictionary[tuple[str, int], ThreadPoolExecutor]()

    @served_by_thread_pool("errands")
    def run_errand(self, id: str, errand: Errand[T]) -> T:
        """Do an errand, which is wanted until `end` names its id or another coordinator calls."""
        asker = self._coordinators
        return errand(self._store, lambda: asker == self._coordinators and id not in self._ended)

    def _new_state(self, job: Job) -> _State:
        state = _State(job, ByteSemaphore(job.facet_credit_bytes))
        if isinstance(job.operation, PerFacet):
            # An owner's runs share their threads, so that more runs win them no more cores.
            threads = ThreadPoolExecutor(job.slots)
            state.threads = self._box_threads.setdefault((job.owner, job.slots), threads)
        if job.caches_tiles:
            MINOR_CYCLE_PROCESSES.start()
        return state

    def _holding(self, job: str, state: _State) -> WorkerHoldings:
        return WorkerHoldings(job, tuple(state.stays | state.results))

    def _facet(self, job: Job, incarnation: FacetIncarnation) -> WorkerFacet:
        store = sharing_store(self._store, job, self._relay)
        return WorkerFacet.of_shard(store, job, incarnation.facet, self._cache, self._spread)

    @served_by_thread_pool("control")
    def drop(self, job: str, incarnation: FacetIncarnation, keep_result: bool = False) -> None:
        if state := self._jobs.get(job):
            if not keep_result:
                state.results.pop(incarnation, None)
            state.stays.pop(incarnation, None)
            state.facets.pop(incarnation, None)
            state.models.pop(incarnation, None)
            state.surveyed.pop(incarnation, None)
            state.outcomes.pop(incarnation, None)

    @served_by_thread_pool("control")
    def time_test_calculation(self) -> float:
        """Time a small, fixed calculation, by which the coordinator finds slow workers.

        It is one call, which does not need the GIL.
        """
        start = time.monotonic()
        np.sin(_PROBE, out=np.empty_like(_PROBE))
        return time.monotonic() - start

    @served_by_thread_pool("watch")
    def keeps_answering(self, neighbour: str, seconds: float) -> bool:
        """Ping another worker for so long, and return False as soon as an answer is late."""
        asker, until = self._coordinators, time.monotonic() + seconds
        while asker == self._coordinators and time.monotonic() < until:
            ping = runtime.current().send(neighbour, WorkerActor.ping)
            if not wait([ping], NEIGHBOUR_LATE_SECONDS).done or ping.exception():
                return False
            time.sleep(NEIGHBOUR_PING_SECONDS)
        return True

    # Objects that every worker reads

    @served_by_thread_pool("objects")
    def shared_object(self, job: str, ref: Ref, homes: Sequence[str]) -> Data | None:
        return self._relay.whole(job, ref, homes)

    @served_by_thread_pool("pieces")
    def shared_piece(self, job: str, ref: Ref, start: int) -> Data | None:
        return self._relay.piece(job, ref, start)

    # Tiles that are kept between steps

    @served_by_thread_pool("control")
    def make_room(self, run: str, facets: list[int]) -> None:
        """Drop the cached tiles of all facets that are not, or are not about to be, on this worker.

        `facets` are those that `run` is to have here. Memory is promised only to resident facets.
        """
        staying = {(run, facet) for facet in facets}
        for state in list(self._jobs.values()):
            residents = [*state.facets, *state.models, *state.surveyed]
            staying |= {(state.job.run, each.facet) for each in residents}
        self._cache.give_up(lambda cache_key: (cache_key.run, cache_key.facet) not in staying)

    @served_by_thread_pool("control")
    def forget(self, run: str) -> None:
        self._cache.forget(run)

    @served_by_thread_pool("serve")
    def margin(self, tile: Ref, part: Region) -> TilePixels | None:
        return self._cache.cut(tile, part)

    @served_by_thread_pool("margins")
    def fetch_margin(self, job: Job, key: CacheKey, tile: Ref, part: Region) -> TilePixels | None:
        """Read a facet's tile for all its neighbours at once, and return one's part of it.

        On any trouble it returns None, so that the caller meets that in the store for itself.
        """
        if job.id not in self._ended:
            with suppress(SkyfacetError):
                own = WorkerFacet(self._store, job, key.facet, self._cache)
                return own.own_part(tile, part, key.cached_as, key.plane)
        return None

    # Reductions

    def restore(
        self, job: Job, incarnation: FacetIncarnation, checkpoint: Ref | None
    ) -> NDArray[np.bool_]:
        """Load a facet into memory, empty or from a checkpoint. Returns the units in its ledger.

        A facet that an earlier coordinator made resident is kept as it is, and one that it had
        finished needs no memory.
        """
        state = self._open(job)
        if incarnation in state.results:
            return np.ones(job.unit_count, bool)
        # A main shard has no room for a residual, which the minor cycles may have left here.
        replaced = (
            job.run,
            incarnation.facet,
            "residual" if job.by_plane else job.operation.CACHED_AS,
        )
        self._cache.give_up(lambda cache_key: cache_key[:3] == replaced)
        with state.stays.setdefault(incarnation, threading.Lock()):
            if (facet := state.facets.get(incarnation)) is None:
                own = self._facet(job, incarnation)
                own.is_wanted = lambda: job.id in self._jobs
                facet = ResidentFacet(own, checkpoint)
                _keep_loaded_facet(state, state.facets, incarnation, facet)
        return facet.ledger.units.copy()

    @served_by_thread_pool("collect")
    def collect(self, job: str, fence: int, offers: Offers, linger: float) -> Deliveries:
        """Start pulling the offered units from gridders, and report on all offers that have
        finished.

        Waits up to `linger` seconds for all the new ones, if the next call is not coming soon.
        """
        state = self._state(job)
        done = state.deliveries.setdefault(fence, Queue())
        pools = {False: state.threads, True: state.replay_threads}
        wait([pools[each.logged].submit(self._take, state, fence, each) for each in offers], linger)
        deliveries = Deliveries()
        with suppress(Empty):
            deliveries.add(done.get(timeout=POLL_SECONDS))
            while True:
                deliveries.add(done.get_nowait())
        return deliveries

    def save(
        self, job: str, incarnation: FacetIncarnation
    ) -> tuple[tuple[Ref, ...], NDArray[np.bool_]]:
        state = self._state(job)
        self._saves[call := object()] = state.job.run, time.monotonic()
        try:
            return _resident(state.facets, incarnation).snapshot().save()
        finally:
            del self._saves[call]

    @served_by_thread_pool("control")
    def is_saving(self, run: str) -> bool:
        """Tell whether a checkpoint of this run is being written, and is not taken to have hung."""
        since, saves = time.monotonic() - HUNG_SAVE_SECONDS, self._saves.copy().values()
        return any(each == run and began > since for each, began in saves)

    def save_finished(self, run: str, facet: int, ledger: Ledger, result: Any) -> tuple[Ref, ...]:
        """Write the checkpoint of a facet that has finished, here or on another worker."""
        return write_finished_checkpoint(self._store, run, facet, ledger, result)

    def finish(
        self, job: str, incarnation: FacetIncarnation, awaited: Mapping[int, Any] | None = None
    ) -> tuple[Any, Tally]:
        """Write a facet's result, given those of the shards that it has `awaited`."""
        state = self._state(job)
        if (result := state.results.get(incarnation)) is None:
            try:
                facet = _resident(state.facets, incarnation)
                with helped_by(self._helpers):
                    result = state.results[incarnation] = facet.finish(awaited)
            except StoppedError:
                raise WorkAbandonedError from None
        return result

    def _take(self, state: _State, fence: int, offer: UnitOffer) -> None:
        """Pull a unit's contributions from its gridder, and add them to the offered facets.

        It takes a few facets at a time, so that several pulls fit in the allowance of memory.
        """
        delivery = DeliveryReport(offer)
        at_once = max(1, state.job.facet_credit_bytes // PULLS // max(1, offer.contribution_bytes))
        for some in _in_groups(offer.facets, state.job.layout.facet_count, at_once):
            group = [each for each in some if each in state.facets]
            size = offer.contribution_bytes * len(group)
            state.credit.take(size)
            try:
                if group and state.job.id in self._jobs:
                    _apply(state, delivery, group, _pull_contributions(state.job, offer, group))
            except WorkAbandonedError:
                break
            except PeerUnreachableError:
                delivery.unreachable = True
                break
            except Exception as error:
                log.exception("Pulling unit %d failed", offer.unit, extra={"run": state.job.run})
                delivery.broken |= dict.fromkeys(group, describe_error(error))
            finally:
                state.credit.give(size)
        state.deliveries[fence].put(delivery)
        for incarnation in delivery.applied:
            if (facet := state.facets.get(incarnation)) and facet.may_begin_finishing:
                state.facet_threads.submit(self._begin_finishing, facet)

    def _begin_finishing(self, facet: ResidentFacet) -> None:
        with helped_by(self._helpers):
            facet.begin_finishing()

    # Operations on each facet. These calls return None if they need longer: `poll` for the result.

    @served_by_thread_pool("per_facet")
    def survey(
        self, job: Job, incarnation: FacetIncarnation, materials: Any, hosts: dict[int, Worker]
    ) -> FinishedResult | None:
        """Start measuring a facet for an operation.

        `hosts` tell which workers hold its neighbours.
        """
        state, operation = self._open(job), job.operation
        assert isinstance(operation, PerFacet)

        def wanted() -> bool:
            current = self._jobs.get(job.id)
            return current is not None and incarnation in current.outcomes

        def work() -> Any:
            if not wanted():
                raise WorkAbandonedError
            peers = {other: host for other, host in hosts.items() if host != incarnation.host}
            facet = self._facet(job, incarnation)
            facet = replace(facet, peers=peers, threads=state.threads.map, is_wanted=wanted)
            held, report = operation.survey(facet, materials)
            state.surveyed[incarnation] = facet, held
            return report

        return self._begin(state, incarnation, work)

    @served_by_thread_pool("per_facet")
    def carry_out(
        self, job: str, incarnation: FacetIncarnation, orders: Any, is_repeat: bool = False
    ) -> FinishedResult | None:
        """Start the final work, such as minor cycles, on a facet that has been measured."""
        state = self._state(job)
        operation, (facet, held) = state.job.operation, _resident(state.surveyed, incarnation)
        assert isinstance(operation, PerFacet)
        inputs = encode((operation, state.job.layout.facet_size, repr(orders)))
        parts = SavedParts(self._store, state.job.run, facet.index, inputs, is_repeat)
        facet = replace(facet, parts=parts)  # a copy, without the objects of any other call
        finish = partial(operation.finish, facet, held, orders)
        return self._begin(state, incarnation, lambda: facet.write_all_or_none(finish))

    @served_by_thread_pool("per_facet")
    def poll(self, job: str, incarnation: FacetIncarnation) -> FinishedResult | None:
        """Return the result of what was last begun on this facet, if it is ready soon."""
        outcome = _resident(self._state(job).outcomes, incarnation)
        try:
            return FinishedResult(outcome.result()) if wait([outcome], POLL_SECONDS).done else None
        except StoppedError:
            raise WorkAbandonedError from None

    def _begin(
        self, state: _State, incarnation: FacetIncarnation, work: Callable[[], Any]
    ) -> FinishedResult | None:
        def with_idle_threads() -> Any:
            """The plan has a box's memory for each."""
            with helped_by(state.threads if state.job.slots > 1 else None), self._box_buffers:
                return work()

        state.outcomes[incarnation] = Future()  # so that the work is wanted from its first line
        state.outcomes[incarnation] = state.facet_threads.submit(with_idle_threads)
        return self.poll(state.job.id, incarnation)

    # Serving a model

    def load(self, job: Job, incarnation: FacetIncarnation, model: StoredImage) -> None:
        state = self._open(job)
        facet = self._facet(job, incarnation)
        assert isinstance(job.operation, Map | Reduce)
        with state.stays.setdefault(incarnation, threading.Lock()):
            if incarnation in state.models and state.model == model:
                return  # an earlier coordinator had it loaded
            state.model = model
            terms = (each for each in range(len(model.term_planes)) if each in facet.holding.terms)
            pixels = {term: job.operation.model_pixels(facet, model, term) for term in terms}
            served = ServedModel(job, facet.index, pixels, self._spread)
            _keep_loaded_facet(state, state.models, incarnation, served)
        state.threads.submit(served.prepare)

    @served_by_thread_pool("serve")
    def extract(
        self, job: str, facets: list[FacetIncarnation], subgrids: list[Subgrid]
    ) -> ModelMessage:
        """Send what these shards have of the model, each of which holds all the subgrids' terms."""
        state = self._state(job)
        return model_message(state.job, [_resident(state.models, e) for e in facets], subgrids)


def _resident(facets: dict[FacetIncarnation, T], incarnation: FacetIncarnation) -> T:
    if (facet := facets.get(incarnation)) is None:
        raise WorkAbandonedError
    return facet


def _keep_loaded_facet(
    state: _State, home: dict[FacetIncarnation, T], incarnation: FacetIncarnation, value: T
) -> None:
    """Keep a facet that has just been loaded, unless it has been dropped meanwhile."""
    home[incarnation] = value
    if incarnation not in state.stays:
        home.pop(incarnation, None)


def _in_groups(
    shards: Sequence[FacetIncarnation], facets: int, most: int
) -> Iterator[list[FacetIncarnation]]:
    """Yield the shards in groups of at most so many, each from one layer."""
    for _, in_layer in groupby(shards, lambda each: each.facet // facets):
        layer = list(in_layer)
        yield from (layer[start : start + most] for start in range(0, len(layer), most))


def _shuffled(facets: list[T]) -> list[T]:
    """Return the facets in random order, so that threads do not all queue behind one
    that is busy.
    """
    return random.sample(facets, len(facets))


def _pull_contributions(
    job: Job, offer: UnitOffer, group: list[FacetIncarnation]
) -> list[ContributionMessage]:
    """Fetch all of one unit's contributions to these facets from its gridder.

    Nothing is applied until all of it is here.
    """
    facets = [incarnation.facet for incarnation in group]
    pieces: list[ContributionMessage] = []
    start, cut = 0, GridderPeerMethods.cut_logged if offer.logged else GridderPeerMethods.cut
    while not (pieces and pieces[-1].last):
        arguments = job.id, offer.gridding, facets, start
        pieces.append(PeerCall(offer.gridder, MESSAGE_BYTES, cut, *arguments).result())
        start += len(pieces[-1].subgrids)
    return pieces


def _apply(
    state: _State,
    delivery: DeliveryReport,
    group: list[FacetIncarnation],
    pieces: list[ContributionMessage],
) -> None:
    for index, incarnation in _shuffled(list(enumerate(group))):
        if facet := state.facets.get(incarnation):
            try:
                facet.apply(delivery.offer.unit, pieces[0].tally, FacetShare.of(pieces, index))
            except Exception as error:
                about = {"run": state.job.run}
                log.exception("Adding unit %d failed", delivery.offer.unit, extra=about)
                delivery.broken[incarnation] = describe_error(error)
            else:
                delivery.applied.append(incarnation)
