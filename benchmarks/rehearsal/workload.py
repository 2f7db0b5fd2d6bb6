"""What the stand-in workers must do for one step: its units' seconds and bytes, and its facets'."""

import math
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.timing import PassCosts
from skyfacet.planning import Plan
from skyfacet.planning.costs import fold_seconds
from skyfacet.planning.memory import FOLD_THREADS
from skyfacet.state.records import VISIBILITY_BYTES, Step
from skyfacet.workers.peers import LARGEST_MESSAGE

_COORDINATE_BYTES = 0.2  # for each visibility


@dataclass(frozen=True)
class UnitWork:
    """What one unit takes."""

    seconds: float  # of its operation
    overhead_seconds: float  # of cores, for the store and the exchange
    read_bytes: float
    fetched_bytes: float  # those of them that come from the store
    model_bytes: float  # from each facet
    sent_bytes: float  # to each facet
    written_bytes: float


@dataclass(frozen=True)
class Workload:
    """One step of a run, of whose units an even sample is rehearsed.

    Attributes:
        whole: The step's real plan.
        most_units: In the sample.
        is_cached: Whether an earlier pass has left the data in the nodes' caches.
        finishing_seconds: For each facet, besides its FFTs: to solve, clean or restore.
    """

    step: Step
    whole: Plan
    most_units: int
    costs: PassCosts
    hardware: Hardware
    is_cached: bool = False
    finishing_seconds: float = 0.0

    @cached_property
    def plan(self) -> Plan:
        """The plan of the sample, which is the one that the coordinator is given."""
        whole, count = self.whole, min(self.most_units, self.whole.unit_count)
        units = ((np.arange(count) + 0.5) * whole.unit_count / count).astype(int)
        return replace(
            whole,
            chunks=np.concatenate(list(map(whole.unit, units))),
            edges=np.r_[0, np.diff(whole.edges)[units].cumsum()],
            costs=whole.costs[units],
            sizes=whole.sizes[units],
            parts=whole.parts[:0],
            part_places=whole.part_places[:0],
        )

    @property
    def scale(self) -> float:
        """How many units each one of the sample stands for."""
        return self.whole.unit_count / self.plan.unit_count if self.step.reads_data else 1.0

    @cached_property
    def units(self) -> list[UnitWork]:
        shares = self.plan.costs / self.whole.costs.sum()
        return list(map(self._unit, shares.tolist(), self.plan.sizes.tolist()))

    def _unit(self, share: float, visibilities: int) -> UnitWork:
        costs, hardware, facets = self.costs, self.hardware, self.whole.layout.facet_count
        size = visibilities / self.whole.visibilities
        read, written = visibilities * self._bytes_read_of_each, size * costs.written_bytes
        fetched = read * hardware.is_remote * (1 - self.is_cached * hardware.cache_hits)
        model, sent = (share * each / facets for each in (costs.model_bytes, costs.sent_bytes))
        overhead = read * hardware.cached_cost + fetched * hardware.fetch_cost
        overhead += written * hardware.write_cost
        hosts = min(facets, hardware.nodes)
        overhead += hosts * sum(self.exchange_seconds(e * facets / hosts) for e in (model, sent))
        seconds = share * costs.transform_seconds + size * costs.other_seconds
        return UnitWork(seconds, overhead, read, fetched, model, sent, written)

    @cached_property
    def _bytes_read_of_each(self) -> float:
        if self.costs == PassCosts():
            return 0.0
        if "visibilities" in self.step.makes:
            return _COORDINATE_BYTES
        [stored] = self.step.observation.originals
        unread = 0 if self.step.reads_visibilities else VISIBILITY_BYTES
        return stored.chunk_bytes / stored.accepted.visibilities - unread

    def exchange_seconds(self, size: float) -> float:
        """Return what it costs each of two workers that one pulls so many bytes from the other."""
        calls, hardware = math.ceil(size / LARGEST_MESSAGE), self.hardware
        return calls * hardware.exchange_call_seconds + size * hardware.exchange_cost

    @cached_property
    def fold_threads(self) -> int:
        return min(FOLD_THREADS, self.hardware.cores)

    @cached_property
    def planes(self) -> int:
        """The number of sub-bands that each facet sums."""
        return max(len(self.step.operation.get("band_edges", ())) - 1, 1)

    @cached_property
    def resident_fold_seconds(self) -> float:
        """The core-seconds in which a facet transforms all the w-planes that it holds at once."""
        return self.whole.slots * self.planes * self.costs.fold_seconds

    @cached_property
    def fold_seconds_of_unit(self) -> float:
        """A unit's share of a facet's other FFTs, in one direction, by the plan's count of them."""
        folds = self.whole.fold_seconds / fold_seconds(self.whole.layout)
        others = max(folds * self.costs.fold_seconds - self.resident_fold_seconds, 0)
        return others / self.whole.unit_count

    @cached_property
    def tile_bytes(self) -> int:
        """The bytes of one facet's result."""
        return 4 * self.planes * self.whole.layout.facet_size**2
