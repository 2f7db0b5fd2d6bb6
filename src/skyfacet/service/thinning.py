"""Whether self-calibration's cycles are to read thinned data, and the steps that then change."""

from collections.abc import Callable
from dataclasses import replace

from skyfacet.api.schemas import NewSelfcal
from skyfacet.planning import Plan
from skyfacet.science.calibration import Solving
from skyfacet.science.calibration.thinning import LEAST_PER_PIXEL, LEAST_THINNING, MAX_THINNING
from skyfacet.service.cleaning import Cleaner
from skyfacet.service.inputs import Inputs
from skyfacet.state.sources import ChunkSource

_MIN_MAJOR_CYCLES = 4  # that are worth thinning


def thin_cleaner(
    new: NewSelfcal,
    inputs: Inputs,
    solvings: list[Solving],
    cleaner: Cleaner,
    plan_for: Callable[[ChunkSource], Plan],
) -> Cleaner | None:
    """None if it would save too little. Its `imaging` is the PSF of the thinned data alone.

    They keep the weights that they have among all the data, and so need no density of their own.
    """
    chosen = [pair for pair in zip(new.cycles, solvings, strict=True) if pair[0].thin]
    visibilities = inputs.whole.observation.accepted.visibilities
    most = min(MAX_THINNING, visibilities // (LEAST_PER_PIXEL * new.image.size**2))
    major_cycles = sum(cycle.cleaning.nmiter for cycle, _ in chosen)
    if most < LEAST_THINNING or major_cycles < _MIN_MAJOR_CYCLES:
        return None
    bands = {band for _, solving in chosen for band in solving.intervals.bands}
    observation, source, picks = inputs.thinned(bands, most)
    kept = observation.accepted
    if not kept.weight_sum or round(visibilities / kept.visibilities) < LEAST_THINNING:
        return None
    plan, psf = plan_for(source), next(each for each in cleaner.imaging if each.kind == "psf")
    psf, residual = (
        replace(draft, observation=observation, picks=picks, plan=plan, thin=True)
        for draft in (psf, cleaner.residual)
    )
    psf = replace(psf, name="thin-psf")
    return replace(cleaner, imaging=[psf], residual=replace(residual, psf=psf.name))
