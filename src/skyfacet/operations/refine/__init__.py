"""The refinement of a chain of gains, as part of a `Solve` or a `ResidualAndSolve`.

Gridders sum the residuals for each antenna. Blocks of intervals are dealt out among the facets,
from the first on, and each fits its own. The last facet fits whatever spans all times: the
bandpass, and the sources outside the image. Every facet also fits the bright patches of its own
part of the model. See docs/calibration.md.

    chain           what a refinement is to do, and the gains that it starts from
    dealing         which facets add up which sums, for those that fit them
    unit_sums       a gridder's sums for one work unit
    facet_sums      a facet's running sums, and the fits that it makes of them
    bright_patches  the parts of the model that may get gains of their own
    screen_sums     a facet's sums for screens, their fit, and the sky that they are to act on
    assembly        the new table, which the coordinator makes of what the facets have found
"""
