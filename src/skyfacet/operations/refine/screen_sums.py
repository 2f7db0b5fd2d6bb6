"""The screens' part in a refinement, on gridders, on facets and on the coordinator.

A refinement finds the screens' gradients through a list of the model's pixels, and keeps them if
they are clear. From then on each one improves them, and lists its own model for them. One that
looks for screens but is given no list only makes one, for the next refinement to try.
"""

from collections.abc import Iterator, Sequence
from functools import cached_property
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.operations.fitting import turn_to_fit
from skyfacet.operations.listing import FacetList, list_pixels, whole_list, with_listed_sky
from skyfacet.operations.refine.chain import ChainRefinement
from skyfacet.operations.shapes import Facet
from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.screens.fitting import ScreenStatistics, refine_screens
from skyfacet.science.calibration.screens.misfit import Misfit
from skyfacet.science.calibration.screens.sums import COLUMNS, ScreenTerms, UnitScreenSums
from skyfacet.science.calibration.screens.table import ScreenTable
from skyfacet.state.artifacts import StoredGains
from skyfacet.state.gains import TILE_BYTES
from skyfacet.store import Ref


class FacetScreens(NamedTuple):
    """What one facet has found of the screens."""

    listed: FacetList
    solved_tiles: list[Ref]
    statistics: list[ScreenStatistics]


def _old_screens(refinement: ChainRefinement) -> ScreenTable | None:
    """Return the screens that a refinement starts from, if it solves for any."""
    return refinement.table.screens if refinement.keeps_screens else None


def unit_screen_sums(refinement: ChainRefinement) -> UnitScreenSums | None:
    if not (table := _old_screens(refinement)):
        return None
    power, count = refinement.chain.typical_power, refinement.job.observation.accepted.visibilities
    return UnitScreenSums(refinement.solving, table, power, count, refinement.lines)


def screens_by_facet(refinement: ChainRefinement, sums: UnitScreenSums) -> Iterator[ScreenTerms]:
    """Deal out a unit's sums, each numbered from its facet's first solution."""
    terms, deal = sums.terms(), refinement.deal
    for own, blocks in zip(deal.solutions, deal.blocks, strict=True):
        part = slice(*terms.halves.searchsorted([2 * own.start, 2 * own.stop]))
        normal = terms.normal if blocks else None
        yield ScreenTerms(terms.halves[part] - 2 * own.start, terms.sums[part], normal)


class FacetScreenSums:
    """One facet's running sums for screens.

    Attributes:
        flat: All of them, for a checkpoint. It is empty unless screens are being solved.
        sums: [solution, half, column], of those that `Deal.held` gives it. It may be empty too.
    """

    def __init__(self, refinement: ChainRefinement, facet: Facet) -> None:
        self._refinement, self._facet, self._old = refinement, facet, _old_screens(refinement)
        self._blocks = refinement.deal.blocks[facet.index] if self._old else []
        held = refinement.deal.held(facet.index, len(refinement.solving.intervals.antennas))
        shape = len(held) if self._old else 0, 2, COLUMNS
        self.flat = np.zeros(np.prod(shape) + bool(self._blocks) * COLUMNS**2)
        sums, normal = np.split(self.flat, [np.prod(shape)])
        self.sums, self._normal = sums.reshape(shape), normal.reshape(-1, COLUMNS)

    def add(self, terms: ScreenTerms) -> None:
        self.sums.reshape(-1, COLUMNS)[terms.halves] += terms.sums
        if terms.normal is not None:
            self._normal += terms.normal

    def list_sky(self) -> FacetScreens | None:
        """Write the facet's part of the sky for screens, which needs no sums."""
        if not self._refinement.keeps_screens:
            return None
        facet, model = self._facet, self._refinement.model
        columns = facet.job.layout.facet_region(facet.index)[1]

        def read(rows: slice) -> NDArray:
            planes = (facet.read(model, (rows, columns), "model", e) for e in model.term_planes)
            return np.array([*planes])

        listed = list_pixels(facet, read, model.terms, self._refinement.table.band)
        return FacetScreens(listed, [], [])

    def with_fits(self, listed: FacetScreens) -> FacetScreens:
        """Add the new screens of the facet's blocks."""
        found = listed._replace(solved_tiles=[], statistics=[])
        for block in self._blocks:
            new, statistics = self._refine_block(block)
            step = max(TILE_BYTES // (4 * new[0].size), 1)
            found.solved_tiles.extend(
                self._write(new[i : i + step]) for i in range(0, len(new), step)
            )
            found.statistics.append(statistics)
        return found

    def _refine_block(self, block: range) -> tuple[Floats, ScreenStatistics]:
        assert self._old
        times = np.mean(self._refinement.solving.intervals.times[block.start : block.stop], axis=1)
        old = np.array([self._old.at(each) for each in times], float)
        by_interval = self.sums.reshape(-1, old.shape[1], 2, COLUMNS)
        sums = by_interval[block.start - self._blocks[0].start :][: len(block)]
        with turn_to_fit(self._facet):
            return refine_screens(sums, self._normal, old, self._share, self._misfit)

    @property
    def _share(self) -> float:
        """How much of a step is made. Screens swing mostly because their list lags the model."""
        refinement = self._refinement
        if not refinement.chain.has_screens:
            return 1.0
        held_back = 1 - refinement.settings.step
        return 1 - held_back / (2 if refinement.settings.screens_follow_model else 1)

    @cached_property
    def _misfit(self) -> Misfit:
        assert self._old
        return Misfit(self._old.points(), self._old.screen.field, self._refinement.table.band)

    def _write(self, values: NDArray) -> Ref:
        return self._facet.write("gains", values.astype("<f4").tobytes())


def with_screens(
    gains: StoredGains,
    refinement: ChainRefinement,
    shards: Sequence[FacetScreens | None],
    scale: float,
) -> tuple[StoredGains, dict[str, float]]:
    """Add to a new chain what the facets have found of its screens, with some statistics.

    `scale` puts the model on the data's scale. The statistic `screens` is 1 if it has any.
    """
    if not (gains.chain and (found := [each for each in shards if each])):
        return gains, {}
    total = ScreenStatistics.total(each for shard in found for each in shard.statistics)
    are_large = total.figures["screen_phase_rms"] >= refinement.settings.least_screens
    has_screens = refinement.chain.has_screens or (total.shows_screens and are_large)
    solved = [tile for shard in found for tile in shard.solved_tiles if has_screens]
    listed = whole_list([each.listed for each in found])
    gains = with_listed_sky(gains, listed, refinement.model.geometry, solved, scale)
    figures = total.figures if _old_screens(refinement) else {}
    return gains, figures | {"screens": float(has_screens)}
