"""Under a dense PSF, our Gaussians stand in for radler's, and must end as near the true sky."""

import math

import numpy as np

from skyfacet.operations import minor_cycle
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from tests.support.random_skies import NOISE, Case, Source


def test_a_deep_clean_errs_no_more_on_extended_sources_than_radlers(monkeypatch):
    sky = Source(-25, 20, 0.6, 20), Source(28, -24, 0.5, 16), Source(30, 30, 0.1)
    case = Case(3, sky, antennas=150, dumps=10, channels=2, weighting=Weighting("briggs", 0))
    deep = Cleaning(multiscale=True, auto_mask=5, auto_threshold=1, spectral_terms=1)

    def error_on_sources(is_dense: bool) -> float:
        monkeypatch.setattr(minor_cycle, "is_dense", lambda psf: is_dense)
        run = case.service.clean(**case.request, cleaning=deep)
        truth = case._image(sky, run.beam)
        return math.sqrt(np.mean((run.image - truth)[truth > NOISE] ** 2))

    assert error_on_sources(is_dense=True) < 1.02 * error_on_sources(is_dense=False)
