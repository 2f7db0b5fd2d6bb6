"""What the stand-in workers must do for one step: its units' seconds and bytes, and its facets'."""

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import cache, cached_property, partial
from itertools import zip_longest

import numpy as np
from numpy.typing import NDArray

from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.tables import TableTraffic, table_traffic
from benchmarks.rehearsal.timing import PassCosts
from skyfacet.data.shares import BYTES_PER_VISIBILITY as SHARES_BYTES
from skyfacet.operations import MinorCycle, ResidualWithShares, Restore, operation_of
from skyfacet.planning import Plan
from skyfacet.planning.costs import fold_seconds
from skyfacet.planning.memory import FOLD_THREADS
from skyfacet.planning.shards import Shards
from skyfacet.scheduler.messages import Worker
from skyfacet.science.deconvolution.minor_cycles import boxes
from skyfacet.state.records import VISIBILITY_BYTES, Step
from skyfacet.state.runs.saved_parts import SHORT_SECONDS
from skyfacet.workers.model_reader import Hosts, batch_bytes
from skyfacet.workers.peers import LARGEST_MESSAGE

_COORDINATE_BYTES = 0.2  # for each visibility
_OTHER_FILES = 5  # the model, the residual, the PSF, and two that are corrected for the beam


def stage_of(step: Step) -> str:
    """Return what a step has in common with others, such as "thin ResidualAndSolve"."""
    return "thin " * (step.thin and step.reads_data) + step.operation["type"]


def only_units(whole: Plan, units: NDArray[np.int64]) -> Plan:
    """Return a plan of these units alone, with whole chunks for any parts."""
    return replace(
        whole,
        chunks=np.concatenate(list(map(whole.unit, units))),
        edges=np.r_[0, np.diff(whole.edges)[units].cumsum()],
        costs=whole.costs[units],
        sizes=whole.sizes[units],
        sub_bands=whole.sub_bands[units[: len(whole.sub_bands)]],
        more_sample_bytes=whole.more_sample_bytes[units[: len(whole.more_sample_bytes)]],
        model_bytes=whole.model_bytes[units[: len(whole.model_bytes)]],
        parts=whole.parts[:0],
        part_places=whole.part_places[:0],
    )


@dataclass(frozen=True)
class UnitWork:
    """What one unit takes."""

    seconds: float  # of its operation
    overhead_seconds: float  # of cores, for the store and the exchange
    read_bytes: float
    fetched_bytes: float  # those of them that come from the store
    model_bytes: float  # from each shard that serves the model
    model_calls: int  # to each of their hosts
    image_bytes: float  # to each facet
    size: float  # its share of the pass's visibilities
    sub_bands: int  # among whose shards the image's bytes are shared, if there are any
    written_bytes: float
    kept_bytes: float = 0.0  # of those that are fetched, which are written to the node's cache


@dataclass(frozen=True)
class Workload:
    """One step of a run, of whose units an even sample is rehearsed.

    Attributes:
        whole: The step's real plan.
        most_units: In the sample.
        is_cached: Whether an earlier pass has left the data in the nodes' caches.
        finishing_seconds: For each facet, besides its FFTs: to solve, clean or restore.
        hastened: How many times shorter than in truth its units are.
        saved_parts: Of a unit. A repeat skips those that are finished, apart from the first.
    """

    step: Step
    whole: Plan
    most_units: int
    costs: PassCosts
    hardware: Hardware
    shards: Shards
    is_cached: bool = False
    finishing_seconds: float = 0.0
    hastened: float = 1.0
    saved_parts: int = 1

    @cached_property
    def sampled(self) -> NDArray[np.int64]:
        """The numbers of the sample's units in the whole plan."""
        whole, count = self.whole.unit_count, min(self.most_units, self.whole.unit_count)
        return ((np.arange(count) + 0.5) * whole / count).astype(int)

    @cached_property
    def plan(self) -> Plan:
        """The plan of the sample, which is the one that the coordinator is given."""
        return only_units(self.whole, self.sampled)

    @property
    def scale(self) -> float:
        """How many units each one of the sample stands for."""
        return self.whole.unit_count / self.plan.unit_count if self.step.reads_data else 1.0

    @cached_property
    def reach(self) -> NDArray[np.bool_]:
        """The layers of shards that each unit of the sample adds to."""
        return self.shards.reach(self.plan)

    @cached_property
    def units(self) -> list[UnitWork]:
        shares = self.plan.transform_costs / self.whole.transform_costs.sum()
        reach = self.reach[:, 1:].sum(axis=1)
        return list(map(self._unit, shares.tolist(), self.plan.sizes.tolist(), reach.tolist()))

    def _unit(self, share: float, visibilities: int, sub_bands: int) -> UnitWork:
        costs, hardware, facets = self.costs, self.hardware, self.whole.layout.facet_count
        size = visibilities / self.whole.visibilities
        read, written = visibilities * self._bytes_read_of_each, size * costs.written_bytes
        cached = read if self.is_cached else visibilities * self._cached_weight_bytes
        fetched = hardware.is_remote * (read - cached * hardware.cache_hits)
        shares, kind = visibilities * SHARES_BYTES * (costs != PassCosts()), self.step.operation
        written += shares * (kind["type"] == ResidualWithShares.__name__)
        if kind.get("shares"):  # a delta reads them from the store
            read, fetched = read + shares, fetched + shares * hardware.is_remote
        layers = max(self.shards.terms, 1)  # that serve the model
        model, image = (
            share * costs.model_bytes / facets / layers,
            share * costs.sent_bytes / facets,
        )
        terms = (size * sum(costs.term_bytes) + sum(costs.slow_bytes)) / facets
        kept = fetched * self.fills_cache
        overhead = (read + kept) * hardware.cached_cost + fetched * hardware.fetch_cost
        overhead += written * hardware.write_cost
        hosts = min(facets, hardware.nodes)
        calls = math.ceil(model * facets / batch_bytes(self.whole.credit_bytes, hosts))
        calls = min(calls, math.ceil(share * costs.model_subgrids / layers))  # none is divided
        overhead += layers * hosts * self.exchange_seconds(model * facets / hosts, calls)
        pulls = [terms, *[image / sub_bands] * sub_bands] if sub_bands else [terms + image]
        if "visibilities" not in self.step.makes:
            overhead += hosts * sum(self.exchange_seconds(each * facets / hosts) for each in pulls)
        tables = self.table_traffic
        overhead += tables.asked.pieces * hardware.piece_seconds
        overhead += tables.cached_bytes * hardware.cached_cost
        seconds = share * costs.transform_seconds + size * costs.other_seconds
        seconds += tables.first_reads * costs.first_read_seconds
        if self.step.reads_visibilities and costs != PassCosts():
            seconds += visibilities * hardware.generating
        return UnitWork(
            seconds,
            overhead,
            read + tables.disk_bytes,
            fetched,
            model,
            calls,
            image,
            size,
            sub_bands,
            written,
            kept,
        )

    def sums_bytes(self, work: UnitWork) -> list[float]:
        """Return what a unit sends to each facet besides its image. That may be nothing."""
        return [
            work.size * terms + slow
            for terms, slow in zip_longest(*self._sums_bytes, fillvalue=0.0)
        ]

    @property
    def _sums_bytes(self) -> tuple[tuple[float, ...], ...]:
        return self.costs.term_bytes, self.costs.slow_bytes

    @cached_property
    def table_traffic(self) -> TableTraffic:
        return table_traffic(self.costs.tables, self.whole, self.hardware)

    @cached_property
    def fills_cache(self) -> bool:
        return operation_of(self.step).FILLS_CACHE

    @cached_property
    def _cached_weight_bytes(self) -> float:
        """For each visibility. A read that fills no cache follows a PSF of the same data."""
        return 0.0 if self.fills_cache else max(self._bytes_read_of_each - VISIBILITY_BYTES, 0)

    @cached_property
    def _bytes_read_of_each(self) -> float:
        if self.costs == PassCosts() or self.hardware.generating:
            return 0.0
        if "visibilities" in self.step.makes:
            return _COORDINATE_BYTES
        [stored] = self.step.observation.originals
        unread = 0 if self.step.reads_visibilities else VISIBILITY_BYTES
        return stored.chunk_bytes / stored.accepted.visibilities - unread

    @property
    def stage(self) -> str:
        return stage_of(self.step)

    def copy_among(self, hosts: Hosts, turn: int) -> Counter[Worker]:
        """Choose one copy of each term on these hosts, and count those that each host serves."""
        each = len(self.shards.serving) // self.shards.copies
        in_turn = reversed(hosts.items()) if turn % 2 else hosts.items()
        return Counter({one.facet % each: host for host, own in in_turn for one in own}.values())

    def pull_costs(self, shards: list[int]) -> Callable[[int], tuple[float, ...]]:
        """Return `_pull_cost` by its unit. It is remembered, as many hosts ask the same."""
        facets = self.shards.facets
        mains = [each for each in shards if each < facets]
        sums = (sum(own[each] for each in mains if own) for own in self._sums_bytes)
        return self._pull_costs(tuple(each // facets for each in shards), *sums)

    @cached_property
    def _pull_costs(self) -> Callable[..., Callable[[int], tuple[float, ...]]]:
        return cache(lambda layers, *sums: cache(partial(self._pull_cost, Counter(layers), *sums)))

    def _pull_cost(
        self, layers: Counter[int], term_bytes: float, slow_bytes: float, unit: int
    ) -> tuple[float, ...]:
        """Return the bytes, and the seconds of calls and of FFTs, for shards to take a unit."""
        work, size, calls, shares = self.units[unit], 0.0, 0.0, 0.0
        sums = work.size * term_bytes + slow_bytes
        for layer, count in layers.items():
            share = bool(layer) / work.sub_bands if work.sub_bands else 1.0  # of the image
            pulled = count * share * work.image_bytes + (not layer) * sums
            size, calls = size + pulled, calls + self.exchange_seconds(pulled)
            shares += count * share
        calls += sums * self._adding_cost
        return size, calls, shares * self.fold_seconds_of_unit * ("image" in self.step.makes)

    @cached_property
    def _adding_cost(self) -> float:
        return self.hardware.adding_cost * ("gains" in self.step.makes)

    def saved_cleaning_seconds(self, seconds: float) -> float:
        """Return how much of so many seconds of a facet's finishing would outlast a fault."""
        if self.step.operation["type"] != MinorCycle.__name__:
            return 0.0
        layout = self.whole.layout
        rounds = len(list(boxes(layout.facet_region(0), layout.image.size))) / self.whole.slots
        lost = SHORT_SECONDS + self.finishing_seconds / max(rounds, 1) / 2
        return max(min(seconds, self.finishing_seconds) - lost, 0.0)

    def exchange_seconds(self, size: float, calls: int | None = None) -> float:
        """Return what it costs each of two workers that one pulls so many bytes from the other."""
        hardware = self.hardware
        calls = max(math.ceil(size / LARGEST_MESSAGE), 1) if calls is None else calls
        return calls * hardware.exchange_call_seconds + size * hardware.exchange_cost

    def host_seconds(self, size: float, calls: float, folding: float) -> float:
        """Return for how long a facet worker is busy, given the core-seconds of calls and FFTs."""
        hardware = self.hardware
        shared = size * hardware.exchange_cost * (1 - 1 / hardware.exchange_threads)
        return calls - shared + folding / self.fold_threads

    @cached_property
    def fold_threads(self) -> int:
        return min(FOLD_THREADS, self.hardware.cores)

    @cached_property
    def planes(self) -> int:
        """The number of sub-bands that each facet sums."""
        return max(len(self.step.operation.get("band_edges", ())) - 1, 1)

    @cached_property
    def shard_planes(self) -> int:
        """The number that each shard holds."""
        return 1 if self.shards.sub_bands or self.shards.terms else self.planes

    @property
    def _fold_seconds(self) -> float:
        return self.costs.fold_seconds * self.hardware.slowness

    @cached_property
    def resident_fold_seconds(self) -> float:
        """The core-seconds in which a shard transforms all the w-planes that it holds at once."""
        return self.whole.slots * self.shard_planes * self._fold_seconds

    @cached_property
    def fold_seconds_of_unit(self) -> float:
        """A unit's share of a facet's other FFTs, in one direction, by the plan's count of them."""
        folds = self.whole.fold_seconds / fold_seconds(self.whole.layout)
        others = max(folds - self.whole.slots * self.planes, 0) * self._fold_seconds
        return others / self.whole.unit_count

    @cached_property
    def tile_bytes(self) -> int:
        """The bytes of one shard's result."""
        return 4 * self.shard_planes * self.whole.layout.facet_size**2

    @property
    def export_seconds(self) -> float:
        """The time to write the files of a run that ends with this step, which restores."""
        restore, hardware = operation_of(self.step), self.hardware
        assert isinstance(restore, Restore)
        files = restore.planes + restore.cleaning.terms_for(restore.band_edges) + _OTHER_FILES
        each = max(hardware.export_cost * hardware.slowness, 1 / hardware.link, 1 / hardware.disk)
        return files * 4 * self.whole.layout.image.size**2 * each

    def pixel_bytes(self, shard: int) -> int:
        """Return the same, or 0 for a shard that sums neither pixels nor cells."""
        has_planes = not {"image", "density"}.isdisjoint(self.step.makes)
        return self.tile_bytes if has_planes and self.shards.holding(shard).sub_bands else 0
