"""The gridder: one core that turns units into subgrid images, or subgrid images into chunks.

It is given two units at a time. They take turns on the core, so that one reads while the other
computes. Predicted chunks are written behind both. It holds nothing that cannot be made again.
"""

import secrets
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import chain
from typing import Any, ClassVar

from skyfacet import allocator
from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.parts import ChunkOrPart, chunk_index, counts_as_chunk
from skyfacet.operations.base import Gridding, Job, Map, Piece, Reduce, Rewrite, RewriteUnit
from skyfacet.planning.memory import IO_BYTES
from skyfacet.runtime import served_by
from skyfacet.scheduler.messages import (
    MAX_WRITING,
    GoneError,
    Gridded,
    Predicted,
    Released,
    Spent,
)
from skyfacet.state.artifacts import Receipt
from skyfacet.state.runs import folder
from skyfacet.state.sources import ChunkSource
from skyfacet.state.views import open_source
from skyfacet.store import Store
from skyfacet.transform import (
    Unit,
    Workspace,
)
from skyfacet.workers.actor import Actor
from skyfacet.workers.model_reader import ModelReader
from skyfacet.workers.read_ahead import ReadAhead
from skyfacet.workers.reserve import Reserve
from skyfacet.workers.unit import GridderUnit, Hosts
from skyfacet.workers.write_behind import UnitWriter, WriteBehind, Written

READ_THREADS = 8
WRITE_THREADS = 8


@dataclass(frozen=True)
class _Writes:
    """Of one unit's predicted chunks."""

    chunks: list[int]
    objects: list[Future[Written]]
    tally: Tally


@dataclass
class _State:
    source: ChunkSource
    cache: dict[str, Any] = field(default_factory=dict)
    """What the operation keeps from one unit to the next, such as tiles of density."""
    outbox: dict[int, Gridding] = field(default_factory=dict)
    """By attempt. It is bounded because the coordinator hands out no unit without room for it."""
    writing: dict[int, _Writes] = field(default_factory=dict)  # by attempt
    running: set[int] = field(default_factory=set)


class _Turn:
    """Times one unit's turn on the core."""

    def __init__(self) -> None:
        self._start = time.monotonic()
        self._waited = 0.0

    @contextmanager
    def waiting(self) -> Iterator[None]:
        """For the store."""
        start = time.monotonic()
        yield
        self._waited += time.monotonic() - start

    def spent(self, awaiting_facets: float = 0.0) -> Spent:
        busy = time.monotonic() - self._start - self._waited - awaiting_facets
        return Spent(busy, self._waited, awaiting_facets)


class Gridder(Actor[_State]):
    ROLE = "gridder"
    # The work is two units, and two that were called off and are giving up.
    THREAD_POOLS: ClassVar[Mapping[str, int]] = {
        "work": 4,
        "control": 2,
        "link": 1,
        "serve": 2,
        "receipts": MAX_WRITING,
    }
    CACHE_PUTS = False

    def __init__(self, store: Store, memory: int) -> None:
        super().__init__(store, memory)
        self._core = threading.Lock()
        self._readers = ThreadPoolExecutor(READ_THREADS, "read")
        self._ahead = ReadAhead(self._readers, IO_BYTES)
        writers = ThreadPoolExecutor(WRITE_THREADS, "write")
        self._behind = WriteBehind(self._store, writers, IO_BYTES)
        self._reserve = Reserve(memory)
        self._tidy_soon()

    def _new_state(self, job: Job) -> _State:
        # So that the job's peak is its own. An abandoned attempt may hold the core for long.
        if not self._jobs and self._core.acquire(timeout=0.1):
            self._reserve.workspace(job.layout, job.sample_bytes)
            self._core.release()
        return _State(open_source(self._store, job.observation))

    def grid(
        self,
        job: Job,
        attempt: int,
        released: Released,
        chunks: list[ChunkOrPart],
        hosts: Hosts | None = None,
    ) -> Gridded:
        """Grid a whole unit into the outbox, where it stays until it is released.

        `hosts` hold the facets of the operation's model, if it has one.
        """
        operation = job.operation
        assert isinstance(operation, Reduce)
        with self._attempt(job, attempt, released) as (state, check):
            opened = list(self._readers.map(state.source.open_member, chunks))
            samplings = [each.sampling for each in opened]
            visibilities = operation.READS_VISIBILITIES
            sizes = [(place, each.max_bytes(visibilities)) for place, each in enumerate(opened)]

            def read(place: int) -> Chunk:
                return opened[place].read(visibilities)

            with self._ahead.reading(read, sizes) as reads, self._core:
                turn = _Turn()
                stream, workspace = _arrivals(reads, turn, check), self._sole_workspace(job)
                unit = GridderUnit(
                    job, stream, samplings, hosts or {}, workspace, check, self._store, state.cache
                )
                made = state.outbox[attempt] = operation.grid(unit)
                spent, count = turn.spent(unit.awaiting_facets), made.tally.visibilities
                return Gridded(
                    made.size, made.facet_bytes, made.subgrids, count, spent, made.report
                )

    @served_by("serve")
    def cut(self, job: str, attempt: int, facets: list[int], start: int) -> Piece:
        if (gridding := self._state(job).outbox.get(attempt)) is None:
            raise GoneError
        return gridding.cut(facets, start)

    @served_by("control")
    def release(self, job: str, attempt: int) -> None:
        """Free an attempt's images, or call it off if it is still running."""
        self._release(job, attempt)

    def _release(self, job: str, attempt: int) -> None:
        if state := self._jobs.get(job):
            state.running.discard(attempt)
            state.outbox.pop(attempt, None)
            state.writing.pop(attempt, None)

    def predict(
        self,
        job: Job,
        attempt: int,
        released: Released,
        chunks: list[ChunkOrPart],
        hosts: Hosts,
    ) -> Predicted:
        """Predict a whole unit. Returns as soon as the core is free: ask for the `receipt` next."""
        operation = job.operation
        assert isinstance(operation, Map)
        with self._attempt(job, attempt, released) as (state, check):
            samplings = deque(self._readers.map(state.source.sampling, chunks))
            with self._core:
                turn = _Turn()
                check()
                workspace, memory = self._sole_workspace(job), job.sample_bytes
                unit = Unit(job.layout, _draining(samplings), "predict", workspace, memory, check)
                model = ModelReader(job, hosts, unit.subgrids)
                indices = list(map(chunk_index, chunks))
                writer = UnitWriter(self._behind, partial(_predicted_key, job, indices[0]))
                arrays = unit.predict(model.images(), turn.waiting()(writer.room))
                for _ in zip(indices, operation.produce(arrays), strict=True):
                    check()
                writer.flush()
                spent, tally, subgrids = turn.spent(model.waited), unit.tally, len(unit.subgrids)
                del unit, arrays  # the next unit needs its memory
            tally = replace(tally, chunks=sum(map(counts_as_chunk, chunks)))
            state.writing[attempt] = _Writes(indices, writer.objects, tally)
            return Predicted(spent, subgrids * job.layout.facet_count, model.pulls)

    @served_by("receipts")
    def receipt(self, job: str, attempt: int) -> Receipt:
        """On return the unit's chunks are durable, under keys that nothing names."""
        if (writes := self._state(job).writing.pop(attempt, None)) is None:
            raise GoneError
        refs, ranges = zip(*(each.result() for each in writes.objects), strict=True)
        return Receipt(tuple(writes.chunks), refs, writes.tally, tuple(chain(*ranges)))

    def rewrite(
        self, job: Job, attempt: int, released: Released, members: list[ChunkOrPart]
    ) -> tuple[Spent, Receipt]:
        """Do the unit of a `Rewrite` whose number is the only one of `members`."""
        operation, index = job.operation, chunk_index(members[0])
        assert isinstance(operation, Rewrite)
        with self._attempt(job, attempt, released) as (state, check), self._core:
            turn = _Turn()
            check()
            self._sole_workspace(job)  # which gives back the pages that other jobs have used
            means = self._store, state.source, self._readers, check, state.cache
            try:
                receipt = operation.rewrite(RewriteUnit(job, index, *means))
            finally:
                allocator.return_memory()  # the next unit may be of a job that counts on it
            return turn.spent(), receipt

    @contextmanager
    def _attempt(
        self, job: Job, attempt: int, released: Released
    ) -> Iterator[tuple[_State, Callable[[], None]]]:
        """Gives the job's state, and a check that raises once the attempt is no longer wanted."""
        for each in released:
            self._release(*each)
        state = self._open(job)

        def check() -> None:
            if attempt not in self._state(job.id).running:
                raise GoneError

        state.running.add(attempt)
        try:
            yield state, check
        except Exception:
            self._tidy_soon()  # the traceback holds the unit
            raise
        finally:
            state.running.discard(attempt)

    def _return_memory(self) -> None:
        if self._jobs:
            return super()._return_memory()
        with self._core:
            return self._reserve.restore(lambda: not (self._jobs or self._jobs_lock.locked()))

    def _sole_workspace(self, job: Job) -> Workspace:
        """The coordinator leaves room for one job's scratch and tiles of density at a time."""
        for id, other in list(self._jobs.items()):
            if id != job.id:
                other.cache.clear()
        return self._reserve.workspace(job.layout, job.sample_bytes)


def _predicted_key(job: Job, index: int) -> str:
    """Name a new object of the unit whose first chunk has this index."""
    return f"{folder(job.run)}predicted/{index // 1000}/{index}-{secrets.token_hex(12)}"


def _draining(samplings: deque[Sampling]) -> Iterator[Sampling]:
    """Each is freed as soon as it has been used."""
    while samplings:
        yield samplings.popleft()


def _arrivals(
    reads: Iterator[Future[Chunk]], turn: _Turn, check: Callable[[], None]
) -> Iterator[Chunk]:
    for read in reads:
        check()
        with turn.waiting():
            chunk = read.result()
        yield chunk
