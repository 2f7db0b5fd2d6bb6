"""A gridder's part in a refinement: the sums of one work unit, for each facet."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from skyfacet.data.sparse import SparseFloats
from skyfacet.operations.base import Job, Visibilities
from skyfacet.operations.refine.chain import ChainRefinement
from skyfacet.operations.refine.dealing import times_of
from skyfacet.operations.refine.screen_sums import screens_by_facet, unit_screen_sums
from skyfacet.science.calibration import (
    GainSolveSetup,
    Span,
)
from skyfacet.science.calibration.residuals.subtraction import (
    Block,
    SolverSums,
)
from skyfacet.science.calibration.residuals.sweep import Singles, Swept
from skyfacet.science.calibration.samples import (
    SAMPLE,
    Indices,
    Samples,
    draw_sample,
)
from skyfacet.science.calibration.screens.sums import ScreenTerms
from skyfacet.science.calibration.solving.antenna_sums import (
    FastTerms,
    UnitAntennaSums,
    weights_beside,
)
from skyfacet.science.calibration.solving.connections import Connections, Marks
from skyfacet.science.calibration.solving.gain_sums import weights_for_solving


class FacetTerms(NamedTuple):
    """What one unit adds to one facet."""

    fast: FastTerms
    slow: SparseFloats  # its share of them
    sample: Samples | None = None
    marks: Marks = np.empty(0, np.int64)
    screens: ScreenTerms | None = None


class ChainUnitSums(SolverSums):
    """The sums of one work unit, which are made as its chunks are swept.

    Args:
        refinement: What is being solved, and from which gains.
        bundles: That of each chunk, as for `Unit`.
        scale: The factor by which the model is yet to be multiplied, in these sums alone.
    """

    def __init__(self, refinement: ChainRefinement, bundles: Sequence[int], scale: float) -> None:
        self._refinement, self._scale, self.gains = refinement, scale, refinement.table
        self._bundles = iter(bundles)
        power, bins = refinement.chain.typical_power, refinement.solved_bins
        self._sums = UnitAntennaSums(refinement.solving, refinement.table, bins, power)
        self._samples = [np.empty(0, SAMPLE)]
        self._screens = unit_screen_sums(refinement)

    def begin_chunk(self) -> None:
        self._sums.begin_chunk(next(self._bundles, None))

    def sweep(self, block: Block) -> Swept:
        refinement, lines, scale = self._refinement, self._refinement.lines, self._scale
        # When it only measures, what the directions add is on the data's scale already.
        swept = self._sums.add(block, scale, lines, with_added=not refinement.only_measures)
        if self._screens:
            self._screens.add(block, swept)
        if refinement.searches or refinement.faint_flares:
            solving, job = refinement.solving, refinement.job
            self._samples.append(sample_of(block, swept, solving, job, True, scale, lines))
        return swept

    def by_facet(self) -> list[FacetTerms]:
        fast, marks, slow = self._sums.fast_terms(), self._sums.marks(), self._sums.slow.flat
        deal, antennas = self._refinement.deal, len(self._refinement.solving.intervals.antennas)
        terms = []
        for facet, share in enumerate(deal.slow_shares(len(slow))):
            own = deal.solutions[facet]
            part = slice(*fast.solutions.searchsorted([own.start, own.stop]))
            own_fast = FastTerms(fast.solutions[part] - own.start, fast.sums[part])
            own_marks = Connections.within(marks, times_of(deal.blocks[facet]), antennas)
            terms.append(FacetTerms(own_fast, SparseFloats.of(slow[share]), marks=own_marks))
        if self._screens:
            shares = zip(terms, screens_by_facet(self._refinement, self._screens), strict=True)
            terms = [own._replace(screens=screens) for own, screens in shares]
        terms[-1] = terms[-1]._replace(sample=np.concatenate(self._samples))
        return terms


def sample_of(
    block: Block,
    swept: Swept,
    solving: GainSolveSetup,
    job: Job,
    has_model: bool,
    scale: float = 1.0,
    lines: Sequence[Span] = (),
) -> Samples:
    """Draw a block's share of the sample, from what a solve would use."""
    sampling, model, gains = block.sampling, block.rows.model, block.rows.gains
    weights = weights_for_solving(
        solving, weights_beside(lines, block.rows.weights, sampling), sampling
    )

    def look_up(rows: Indices, channels: Indices) -> tuple[Visibilities, Singles]:
        assert gains
        shares = swept.shares_at(rows * sampling.shape[1] + channels) * gains.are_good[rows]
        residuals = swept.residuals[rows, channels] + (1 - scale) * model[rows, channels]
        return residuals, weights[rows, channels] * shares

    count = job.observation.accepted.visibilities
    return draw_sample(sampling, look_up, job.layout.image, count, model if has_model else None)
