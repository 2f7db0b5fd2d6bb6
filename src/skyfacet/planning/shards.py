"""Shards: the pieces of a pass that each live in one facet worker's memory.

A shard is usually a whole facet. On a cluster with more nodes than facets, each sub-band of a large
facet and each term of its model is a shard too, so that the memory, cores and links of all nodes
serve the image. The facet's main shard then has only its other sums, such as a solver's, and at
the end it averages the sub-bands.

The scheduler and the workers treat every shard as a facet, with a number of its own.
"""

import sys
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.planning.plan import Plan

_ALL = range(sys.maxsize)


class Holding(NamedTuple):
    """What one shard holds of its facet."""

    sub_bands: range = _ALL  # whose pixels it sums
    terms: range = _ALL  # of the model, which it serves
    is_main: bool = True  # it has the facet's other sums, and its tally


WHOLE_FACET = Holding()


@dataclass(frozen=True)
class Shards:
    """The shards of one pass, numbered in layers that have one for each facet.

    The main shards come first, so each has the number of its facet. Then come the sub-bands, and
    then the terms, once for each copy of the model. With neither, the main shards are whole facets.
    """

    facets: int
    sub_bands: int = 0
    terms: int = 0
    has_sums: bool = True  # or there are only terms
    band_edges: tuple[float, ...] = ()  # Hz
    copies: int = 1  # of the terms. Each serves its share of the units.

    @property
    def count(self) -> int:
        return self.summing + self.copies * self.terms * self.facets

    @property
    def summing(self) -> int:
        """How many have sums, and so a ledger and checkpoints. They come first."""
        return self.has_sums * (1 + self.sub_bands) * self.facets

    @property
    def serving(self) -> range:
        """Those that serve the model, if the pass has one."""
        return range(self.summing if self.terms else 0, self.count)

    @property
    def dealing_order(self) -> list[int]:
        """The order in which to place them. The first and the last share workers, if any must.

        A main shard pulls from every unit, so it is kept from that.
        """
        mains = min(self.facets, self.summing)
        return [*range(mains, self.summing), *range(mains), *range(self.summing, self.count)]

    def serving_unit(self, unit: int) -> range:
        """Return the copy of the model that is this unit's first choice."""
        each = len(self.serving) // self.copies
        return self.serving[unit % self.copies * each :][:each]

    def copies_of(self, shard: int) -> list[int]:
        """Return a shard that serves the model, and then the others that hold the same."""
        serving = self.serving
        steps = range(0, len(serving), self.terms * self.facets or len(serving))
        return [serving[(shard - serving.start + step) % len(serving)] for step in steps]

    def reach(self, plan: Plan) -> NDArray[np.bool_]:
        """Return which layers each unit may add to, as [unit, layer].

        A shard is never offered another unit, and so needs none replayed if it is lost.
        """
        layers = np.arange(self.count // self.facets)
        reach = np.tile(layers < self.summing // self.facets, (plan.unit_count, 1))
        if self.band_edges and self.band_edges == plan.band_edges and len(plan.sub_bands):
            bands, (first, last) = np.arange(self.sub_bands), plan.sub_bands.T[..., None]
            reach[:, 1 + bands] = (first <= bands) & (bands <= last)
        return reach

    def facet_of(self, shard: int) -> int:
        return shard % self.facets

    def sub_bands_of(self, facet: int) -> range:
        """Return the shards that hold a facet's sub-bands, in order."""
        return range(self.facets + facet, self.summing, self.facets)

    def holding(self, shard: int) -> Holding:
        if not (self.sub_bands or self.terms):
            return WHOLE_FACET
        if shard >= self.summing:
            term = (shard - self.summing) // self.facets % self.terms
            return Holding(range(0), range(term, term + 1), is_main=False)
        if band := shard // self.facets:
            return Holding(range(band - 1, band), range(0), is_main=False)
        return Holding(range(0), range(0))
