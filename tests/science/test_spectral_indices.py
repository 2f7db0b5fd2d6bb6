"""The bias of spectral indices, from cleaning and from the curve that is fitted."""

import numpy as np
import pytest

from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.data.spectra import ImagedBand, TaylorTerms
from skyfacet.science.deconvolution.joined import BandModel, JoinedBoxImages
from skyfacet.science.deconvolution.minor_cycles import CleaningBox
from skyfacet.science.deconvolution.restoring import index_map
from skyfacet.science.deconvolution.spectral_index import spectral_indices
from skyfacet.science.primary_beam import AiryBeam, BeamCorrection
from skyfacet.science.weighting import Weighting
from tests.support.index_skies import index_errors

HERTZ, SHARES, BEAM = np.linspace(0.825e9, 1.175e9, 8), np.full(8, 1 / 8), AiryBeam(13.5)


def test_cleaning_does_not_flatten_the_spectra_of_points():
    field = {"size": 256, "field": 0.9, "sources": 200, "channels": 8, "reach": 0.8}
    errors, sigmas, _ = index_errors(1, Weighting("briggs", 0), **field)
    assert np.count_nonzero(sigmas > 30) > 40 and abs(errors[sigmas > 30].mean()) < 0.04


def _indices_of_a_pair(columns, widths):
    """Return the indices of two points whose true ones are -1 and 0, under a beam of 3 pixels."""
    bands = [ImagedBand.even(each, 5e7) for each in HERTZ]
    spectra, terms = BandModel(TaylorTerms(1e9, 2), bands, 2), np.zeros((2, 64, 64), np.float32)
    terms[:, 32, columns] = (1, 1), (-1, 0)
    residuals, model = np.zeros((8, 64, 64), np.float32), terms[0]
    box = CleaningBox.around((slice(0, 64), slice(0, 64)), 64)
    scene = JoinedBoxImages(box, residuals[0], model, None, 3, residuals, terms, spectra)
    beams = Beam(3, 3, 0), [Beam(e, e, 0) for e in widths]
    return index_map(scene, model, *beams, 1, 1e-4, lambda *_: None)[32, columns]


def test_a_sub_band_with_only_short_baselines_does_not_blur_the_others():
    found = _indices_of_a_pair([26, 38], 3e9 / HERTZ * [1, 1, 1, 10, 1, 1, 1, 1])
    assert found == pytest.approx([-1, 0], abs=0.03)


def test_points_that_the_image_resolves_keep_their_own_indices():
    found = _indices_of_a_pair([30, 34], 3.5e9 / HERTZ)
    assert found == pytest.approx([-1, 0], abs=0.03)  # the coarsest beam would mix them by 0.08


@pytest.mark.parametrize("sigmas", [50, 1000])
def test_the_curve_of_a_beam_at_quarter_power_does_not_bias_an_index(sigmas):
    def spectrum(hertz):
        return (hertz / 1e9) ** -0.7 * BEAM(0.0157, 0, hertz)

    seen = sigmas * spectrum(HERTZ) / spectrum(HERTZ).mean()
    [found] = spectral_indices(seen[:, None], HERTZ, SHARES, 1e9, 1.0)
    true = np.log(spectrum(1.001e9) / spectrum(1e9 / 1.001)) / (2 * np.log(1.001))
    assert found == pytest.approx(true, abs=0.05)


def test_indices_that_an_earlier_format_has_stored_are_corrected_by_their_own_curve():
    apparent = (HERTZ / 1e9) ** -0.7 * BEAM(0.0157, 0, HERTZ)
    stored = spectral_indices(
        apparent[:, None], HERTZ, SHARES, 1e9, apparent.mean() / 50, "parabola"
    )
    where = ImageGeometry(400, 1e-4), (1, -1), (1, -1)
    correction = BeamCorrection(BEAM, *where, HERTZ, SHARES, 1e9, noise=1, curve="parabola")
    _, [true] = correction.of_points(np.array([200]), np.array([357]), stored, 50)
    assert stored == pytest.approx(-3.68, abs=0.01) and true == pytest.approx(-0.7, abs=0.02)
