"""What a pass costs, from running its real operation on samples of its real units."""

import math
import multiprocessing
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple, TypeVar, cast

import numpy as np
from numpy.typing import NDArray
from scipy.optimize import nnls

from benchmarks.rehearsal.observation import SimulatedTable
from benchmarks.rehearsal.tables import Table
from skyfacet import transform
from skyfacet.data.chunks import Chunk, Sampling, footprints
from skyfacet.operations import operation_of
from skyfacet.operations.base import Job, Visibilities
from skyfacet.operations.contributions import Gridding, Pack, bytes_in
from skyfacet.operations.shapes import Map, Reduce
from skyfacet.operations.unit import Unit
from skyfacet.planning import Plan
from skyfacet.planning.boxes import UvBoundingBoxes, chunk_boxes
from skyfacet.planning.costs import CostModel
from skyfacet.planning.shards import WHOLE_FACET
from skyfacet.state.chunks.sources import ChunkSource
from skyfacet.state.chunks.views import View
from skyfacet.state.predictions import packing
from skyfacet.state.records import Step
from skyfacet.store import Ref, Store, read
from skyfacet.system import allocator
from skyfacet.system.machine import usable_cores
from skyfacet.transform import FacetModel, Layout, Subgrid, Workspace, join_contributions
from skyfacet.transform.components import COMPONENT_BYTES, ComponentSummer, FacetComponents
from skyfacet.transform.towers import scratch_bytes
from skyfacet.workers.packing import packer
from skyfacet.workers.peers import MESSAGE_BYTES
from skyfacet.workers.reserve import HEAP_BYTES
from skyfacet.workers.served_model import most_components

T = TypeVar("T")

SAMPLED_UNITS = 6
MOST_VISIBILITIES = 1e8
"""Of a larger unit, only a stretch of its chunks with about so many visibilities is run."""

_PACKED_BYTES = 3  # as for a real model. The stand-in's has seams, and takes twice as many.
_FAINT_NOISE = np.random.default_rng(0).normal(0, 1e-9, 2 * 4099).view(complex)
_SLOWER_WITH_MODEL = 4  # so such a pass gets a shorter stretch
_PROBES = 16  # tiny units, which together go through all the dumps
_PROBE_ROWS = 16


@dataclass(frozen=True)
class PassCosts:
    """What a whole pass costs its workers, apart from reading, writing and sending."""

    transform_seconds: float = 0.0  # shared among the units as the plan's estimates are
    other_seconds: float = 0.0  # for weights, gains and outliers: shared as their visibilities are
    model_bytes: float = 0.0  # from the facets to the gridders
    model_subgrids: float = 0.0  # in which those come
    sent_bytes: float = 0.0  # the other way
    term_bytes: tuple[float, ...] = ()  # [facet], besides the subgrids: of a density, or a solver
    slow_bytes: tuple[float, ...] = ()  # [facet], that each unit adds if it refines a bandpass
    written_bytes: float = 0.0  # of a prediction
    fold_seconds: float = 0.0  # of one core, for one w-plane of one facet
    listed_bytes: float = 0.0  # of one term of one facet, which each gridder fetches once
    tables: tuple[Table, ...] = ()  # of gains
    first_read_seconds: float = 0.0  # of a gridder, for all of those that it then keeps


class _Probed(NamedTuple):
    """What a gridder did for tiny chunks of random antennas at every time of the observation."""

    tables: tuple[Table, ...] = ()
    first_read_seconds: float = 0.0
    sums: dict[str, NDArray[np.float64]] | None = None  # as from `_bytes_by_field`


class _Sample(NamedTuple):
    """What was measured on one stretch of a unit, and what the plan says of that stretch."""

    visibilities: float
    planned_seconds: float
    planned_bytes: float
    transform_seconds: float
    other_seconds: float
    image_bytes: float
    model_bytes: float
    model_subgrids: float
    written_bytes: float


def _bytes_by_field(sums: Sequence[Any]) -> dict[str, NDArray[np.float64]]:
    """Return the [facet] bytes of a unit's sums, apart for each field if they have any."""
    fields = [each._asdict() if hasattr(each, "_asdict") else {"": each} for each in sums]
    names = {name for each in fields for name in each}
    return {n: np.array([bytes_in(each.get(n)) for each in fields], float) for n in sorted(names)}


class _NotingStore:
    """A store that counts what a gridder would ask its node for."""

    def __init__(self, store: Store) -> None:
        self._store, self.asked = store, Counter[Ref]()
        self.expected = set[Ref]()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._store, name)

    def begin_shared(self, refs: Sequence[Ref]) -> None:
        self.expected.update(refs)

    def find_shared(self, ref: Ref) -> None:
        self.asked[ref] += 1


@dataclass
class _Stopwatch:
    seconds: float = 0.0

    def timing(self, items: Iterable[T]) -> Iterator[T]:
        """Yield the items, and count the CPU time that making them takes."""
        began = time.thread_time()
        for item in items:
            self.seconds += time.thread_time() - began
            yield item
            began = time.thread_time()
        self.seconds += time.thread_time() - began


@dataclass
class _FaintModel:
    """Stands in for the facets, and counts what they would send."""

    layout: Layout
    pack: Pack
    listed: FacetComponents | None = None  # of each facet, if they are few enough to be sent once
    nbytes: int = 0
    subgrids: int = 0

    def images(self, subgrids: list[Subgrid]) -> Iterator[NDArray[np.complex128]]:
        self.subgrids = len(subgrids)
        return map(self._image, subgrids)

    def _image(self, subgrid: Subgrid) -> NDArray[np.complex128]:
        """Its time includes the hosts' packing, which so counts among the cores' work."""
        if self.listed:
            summer, facets = ComponentSummer(self.layout, subgrid), range(self.layout.facet_count)
            made = (summer.contribution(facet, self.listed) for facet in facets)
            return join_contributions(self.layout, subgrid, made)
        one, received = np.resize(_FAINT_NOISE, (1, subgrid.y.bins, subgrid.x.bins)), []
        for facet in range(self.layout.facet_count):
            self.nbytes += (sent := self.pack([facet], one)).nbytes
            received.append(sent[0])
        return join_contributions(self.layout, subgrid, received)


@dataclass(frozen=True, kw_only=True)
class _TimedUnit(Unit):
    """A unit that times its transform, and whose facets send it a faint model."""

    model: _FaintModel
    in_transform: _Stopwatch = field(default_factory=_Stopwatch)
    message_bytes: list[int] = field(default_factory=list)

    def with_model(self) -> Iterator[tuple[Chunk, Visibilities]]:
        return self.in_transform.timing(super().with_model())

    def invert(self, chunks: Iterable[Chunk]) -> Gridding:
        preparing, began = _Stopwatch(), time.thread_time()
        gridding = super().invert(preparing.timing(chunks))
        facets, start, pack = range(self.job.layout.facet_count), 0, packer(self.job, of_sums=True)
        while start < len(gridding.subgrids):  # as the facets would pull it
            message = gridding.cut(facets, start, WHOLE_FACET, MESSAGE_BYTES, pack)
            self.message_bytes.append(bytes_in(tuple(message.contributions)))
            start += len(message.subgrids)
        self.in_transform.seconds += time.thread_time() - began - preparing.seconds
        return Gridding(gridding.layout, gridding.tally)


def units_by_cost(plan: Plan, count: int) -> list[int]:
    """Draw units with chances in proportion to their planned seconds.

    A visibility costs ten times more in some units than in others, so they are sorted by that.
    """
    order = np.argsort(plan.transform_costs / plan.sizes)
    ends = plan.transform_costs[order].cumsum()
    return order[ends.searchsorted((np.arange(count) + 0.5) / count * ends[-1])].tolist()


def source_of(step: Step, table: SimulatedTable, store: Store) -> ChunkSource:
    """Return the chunks that a step reads: those of the table, or a thinned view of them."""
    data = step.observation
    return View(data, [table], lambda: bytes(read(store, data.table))) if data.members else table


def job_of(step: Step, plan: Plan, store: Store) -> Job:
    """Return the job that a coordinator would give its workers for a step."""
    operation = operation_of(step)
    model = operation.model if isinstance(operation, Map | Reduce) else None
    sizes = plan.slots, plan.unit_count, plan.credit_bytes, plan.facet_credit_bytes
    job = Job("job", "run", step.observation, plan.layout, *sizes, operation, packs=True)
    return replace(job, sample_bytes=plan.sample_bytes, terms=model and model.image(store).terms)


def _scattered(job: Job, count: float) -> FacetComponents | None:
    """Return so many faint components of one facet, or None if they would not be listed."""
    if count > most_components(job):
        return None
    pixels = np.zeros((job.layout.facet_size,) * 2, np.float32)
    pixels.flat[np.random.default_rng(0).integers(0, pixels.size, math.ceil(count))] = 1e-12
    return FacetComponents.of(job.layout, 0, pixels)


class _Sampler:
    """Runs stretches of the units of one step."""

    def __init__(
        self,
        step: Step,
        plan: Plan,
        table: SimulatedTable,
        store: Store,
        components: float = math.inf,
    ) -> None:
        self._plan, self._table, self._store = plan, table, _NotingStore(store)
        self._operation = operation = operation_of(step)
        assert isinstance(operation, Map | Reduce)
        self._workspace, self._cache = Workspace(), dict[str, Any]()
        self._source, self._job = source_of(step, table, store), job_of(step, plan, store)
        self._listed = _scattered(self._job, components / plan.layout.facet_count)

    @property
    def listed_bytes(self) -> int:
        listed = self._operation.model and self._listed
        return COMPONENT_BYTES * listed.values.shape[1] if listed else 0

    def fold_seconds(self) -> float:
        layout = self._plan.layout
        pixels = np.ones([side.stop - side.start for side in layout.facet_region(0)], np.float32)
        model, began = FacetModel(layout, 0, pixels, 1), time.thread_time()
        model.prepare(0)
        return time.thread_time() - began

    def probe(self) -> _Probed:
        """Find which tables a gridder reads and keeps, and which facets get its sums.

        A stretch of one unit has too few of the times for that. The tables that are kept are then
        at hand, as they are for most of a pass.
        """
        operation, asked = self._operation, self._store.asked
        if not ("gains" in operation.makes or "gains" in operation.inputs):
            return _Probed()
        real = self._source.chunk(self._plan.unit_chunks_and_parts(0)[0])
        dumps, random = np.array(self._table.contents.dumps), np.random.default_rng(0)
        units = [
            [self._tiny_chunk(real, each, random) for each in own]
            for own in np.array_split(dumps, min(_PROBES, len(dumps)))
        ]
        self._prepare(0)
        self._run(units[0][:1])
        seconds, sums = [], dict[str, Any]()
        for chunks in units:
            _, spent, terms, _ = self._run(chunks)
            seconds.append(spent)
            sums = {name: sums.get(name, 0) + each for name, each in _bytes_by_field(terms).items()}
        first = asked.copy()  # a table's stand-ins are all one object, so it is asked for often
        again = self._run(units[0])[1]
        tables = tuple(
            Table(count, ref.size, asked[ref] == count, ref in self._store.expected)
            for ref, count in first.items()
        )
        keeps_tiles = any(each.is_kept and each.tiles > _PROBES for each in tables)
        first_reads = max(float(np.median(seconds)) - again, 0) * len(units) * keeps_tiles
        return _Probed(tables, first_reads, sums)

    def _tiny_chunk(self, like: Chunk, dump: float, random: np.random.Generator) -> Chunk:
        antennas, own = len(self._table.contents.antennas), like.sampling
        first = random.integers(0, antennas, _PROBE_ROWS)
        second = (first + random.integers(1, antennas, _PROBE_ROWS)) % antennas
        sampling: Sampling = replace(
            own.take(np.zeros(_PROBE_ROWS, int), slice(0, 2)),
            times=np.full(_PROBE_ROWS, dump),
            antennas=np.sort(np.c_[first, second]).astype(cast(NDArray[Any], own.antennas).dtype),
            weighted_rows=None,
        )
        values = random.random((*sampling.shape, 2), np.float32).view(np.complex64)[..., 0]
        return Chunk(sampling, values, np.ones(sampling.shape, np.float32))

    def _prepare(self, number: int) -> None:
        plan = self._plan
        allocator.reuse_buffers(HEAP_BYTES)
        sample_bytes = plan.unit_sample_bytes(number, "gains" in self._operation.makes)
        model_bytes = plan.unit_model_bytes(number)
        self._job = replace(self._job, sample_bytes=sample_bytes, model_bytes=model_bytes)

    def sample(self, number: int) -> tuple[_Sample, dict[str, NDArray[np.float64]]]:
        """Run a stretch of a unit. Also return its sums' bytes, of which `slow` are the unit's."""
        plan, members = self._plan, self._plan.unit_chunks_and_parts(number)
        most = MOST_VISIBILITIES / (_SLOWER_WITH_MODEL if self._operation.model else 1)
        count = min(len(members), math.ceil(len(members) * most / plan.sizes[number]))
        start = (len(members) - count) // 2
        stretch, bundles = (e[start:][:count] for e in (members, plan.unit_bundles(number)))
        self._prepare(number)
        chunks, sample_bytes = list(map(self._source.chunk, stretch)), self._job.sample_bytes
        self._workspace.store(sample_bytes + self._job.model_bytes)[:sample_bytes].fill(0)
        self._workspace.scratch(scratch_bytes(plan.layout)).fill(0)
        self._run(
            [self._source.chunk(stretch[0])]
        )  # so that what a gridder does once in a pass is done
        unit, seconds, terms, written = self._run(chunks, bundles)

        estimates = CostModel(plan.layout, sample_bytes)
        own = self._box(
            np.concatenate([footprints(e.uvw, [e.frequencies]) for e in unit.samplings])
        )
        whole = self._box(np.array([self._footprint(each) for each in plan.unit(number).tolist()]))
        sums = _bytes_by_field(terms)
        if "slow" in sums:
            in_full = [65 * each.slow.present.size for each in terms]  # as if none were zero
            sums["slow"] = np.minimum(sums["slow"] * len(members) / count, in_full)
        sample = _Sample(
            visibilities=float(own.visibilities[0]),
            planned_seconds=plan.transform_costs[number]
            * (estimates.seconds(own) / estimates.seconds(whole))[0],
            planned_bytes=estimates.exchange_bytes(own)[0],
            transform_seconds=unit.in_transform.seconds,
            other_seconds=seconds - unit.in_transform.seconds,
            image_bytes=sum(unit.message_bytes),
            model_bytes=unit.model.nbytes,
            model_subgrids=unit.model.subgrids,
            written_bytes=written,
        )
        return sample, sums

    def _run(
        self, chunks: list[Chunk], bundles: Sequence[int] = ()
    ) -> tuple[_TimedUnit, float, tuple[Any, ...], int]:
        """Return the unit, its seconds, its terms for the facets, and the bytes to write."""
        job, operation = self._job, self._operation
        model = _FaintModel(job.layout, packer(job), self._listed)
        unit = _TimedUnit(
            job=job,
            store=cast(Store, self._store),
            check=lambda: None,
            cache=self._cache,
            chunks=iter(chunks),
            samplings=[each.sampling for each in chunks],
            workspace=self._workspace,
            model_images=model.images if operation.model else None,
            band_edges=operation.band_edges if isinstance(operation, Reduce) else (),
            bundles=bundles,
            model=model,
        )
        terms, written, began = (), 0, time.thread_time()
        if isinstance(operation, Reduce):
            terms = tuple(operation.grid(unit).sums)
        else:
            written = self._predict(unit, operation)
        return unit, time.thread_time() - began, terms, written

    def _predict(self, unit: _TimedUnit, operation: Map) -> int:
        job, written, began = self._job, 0, time.thread_time()
        means = self._workspace, job.sample_bytes, unit.check, job.terms
        degridder = transform.Unit(job.layout, unit.samplings, "predict", *means)
        unit.in_transform.seconds += time.thread_time() - began
        predicted = degridder.predict(unit.model.images(degridder.model_subgrids))
        produced = operation.produce(unit.in_transform.timing(predicted))
        for sampling, values in zip(unit.samplings, produced, strict=True):
            if self._store.remote:
                cycles = packing.bandwidth(job.layout.image, sampling)
                packing.pack(values, cycles, operation.accuracy)
            written += _PACKED_BYTES * values.size if self._store.remote else values.nbytes
        return written

    def _footprint(self, chunk: int) -> np.void:
        source = self._source
        return self._table.footprint(source.locate(chunk)[1] if isinstance(source, View) else chunk)

    def _box(self, found: NDArray[np.void]) -> UvBoundingBoxes:
        return chunk_boxes(self._plan.layout, found).merged(np.arange(len(found)), np.array([0]))


_inherited: list[_Sampler] = []
"""The sampler of the forked processes, which is too large to be sent to them."""


def _call_sampler(method: str, *arguments: int) -> Any:
    return getattr(_inherited[0], method)(*arguments)


def _sample(units: list[int], processes: int) -> tuple[_Probed, list[Any], float]:
    """Probe a step, and then sample these units of it side by side, and time a facet's FFTs."""
    probed, calls = (
        _inherited[0].probe(),
        [*(("sample", each) for each in units), ("fold_seconds",)],
    )
    with multiprocessing.get_context("fork").Pool(min(processes, len(calls))) as pool:
        *samples, fold_seconds = pool.starmap(_call_sampler, calls, chunksize=1)
    return probed, samples, fold_seconds


def measure(
    step: Step,
    plan: Plan,
    table: SimulatedTable,
    store: Store,
    components: float = math.inf,
    jobs: int = 1,
) -> PassCosts:
    """Run a few of a step's units, chosen by their cost, and scale their figures to the pass.

    Any model has so many `components`, which are its pixels that are not zero. So many `jobs` may
    measure at once, and share the cores and the memory of one.
    """
    _inherited[:] = [_Sampler(step, plan, table, store, components)]
    units = sorted(set(units_by_cost(plan, SAMPLED_UNITS)))
    processes = math.ceil(min(usable_cores(), SAMPLED_UNITS) / jobs)
    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as process:
        probed, found, fold_seconds = process.submit(_sample, units, processes).result()
    samples, sums = zip(*found, strict=True)
    # Each unit stands for an equal share of the plan's seconds.
    weights = [1 / each.planned_seconds for each in samples]
    mean = _Sample(*np.average(samples, axis=0, weights=weights).tolist())
    by_area = plan.exchange_bytes / mean.planned_bytes
    by_size = plan.visibilities / mean.visibilities
    solves, terms = "gains" in step.makes, dict[str, NDArray[np.float64]]()
    for name in {name for each in sums for name in each}:
        own = [each.get(name, np.zeros(plan.layout.facet_count)) for each in sums]
        sampled = np.average(own, axis=0, weights=weights)
        # A solver's sums go to the facets by their times or antennas, and the probe had them all.
        shape = (probed.sums or {}).get(name, 0) if solves else np.ones(len(sampled))
        terms[name] = sampled.sum() * shape / np.sum(shape) if np.any(shape) else sampled
    slow = terms.pop("slow", np.zeros(0))
    in_all = np.sum([terms[name] for name in sorted(terms)] or [[]], axis=0)
    # The rest of a unit's time is that of its chunks, one by one. But a visibility's share of the
    # screens' squares is larger in a sparse unit, much as its share of the transform is.
    densities = plan.sizes[units] / plan.transform_costs[units]
    rest = densities * [each.other_seconds / each.visibilities for each in samples]
    (of_planned, of_visibility), _ = nnls(np.c_[np.ones(len(units)), densities], rest)
    return PassCosts(
        transform_seconds=float(plan.transform_costs.sum())
        * float(mean.transform_seconds / mean.planned_seconds + of_planned),
        other_seconds=float(of_visibility) * plan.visibilities,
        sent_bytes=mean.image_bytes * by_area,
        term_bytes=tuple((in_all * (by_size if solves else by_area)).tolist()),
        model_bytes=mean.model_bytes * by_area,
        model_subgrids=mean.model_subgrids * by_area,
        slow_bytes=tuple(slow.tolist()),
        written_bytes=mean.written_bytes * by_size,
        fold_seconds=fold_seconds,
        listed_bytes=_inherited[0].listed_bytes,
        tables=probed.tables,
        first_read_seconds=probed.first_read_seconds,
    )
