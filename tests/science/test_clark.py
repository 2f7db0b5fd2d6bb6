"""Minor cycles on joined sub-bands, in one box, with skies that are known exactly."""

from dataclasses import replace

import numpy as np
import pytest
import scipy

from skyfacet.data.spectra import ImagedBand, TaylorTerms
from skyfacet.science.deconvolution import Cleaning, Ending, MinorCycleLimits, choose_band_edges
from skyfacet.science.deconvolution.filters import mix
from skyfacet.science.deconvolution.joined import BandModel, JoinedBoxImages
from skyfacet.science.deconvolution.minor_cycles import CleaningBox
from skyfacet.science.deconvolution.spectral_index import spectral_indices

SIDE, REFERENCE = 96, 1.3e9
MIDDLES = np.linspace(0.95e9, 1.65e9, 8)
BANDS = [replace(ImagedBand.even(f, 1e8), weight=1.0 + i % 3) for i, f in enumerate(MIDDLES)]
SPECTRA = BandModel(TaylorTerms(REFERENCE, 4), BANDS, 4)
ORDERS = MinorCycleLimits(1e-4, 1, 1e-4, mask_level=0, iterations=10**6, last=False, every_box=True)


def psfs() -> np.ndarray:
    """Those of 300 random baselines, as [1 + band, y, x]."""
    u, v = np.random.default_rng(0).normal(0, 0.1, (2, 300, 1)) * MIDDLES / REFERENCE
    lags = 2j * np.pi * (np.arange(2 * SIDE) - SIDE)
    planes = np.einsum("kby,kbx->byx", np.exp(v[..., None] * lags), np.exp(u[..., None] * lags))
    planes = planes.real / 300
    return np.float32([np.tensordot(SPECTRA.shares, planes, 1), *planes])


PSF = psfs()


def box_with(sky: np.ndarray, model: np.ndarray, mask: np.ndarray | None = None) -> JoinedBoxImages:
    left = zip(np.tensordot(SPECTRA.in_bands, sky - model, 1), PSF[1:], strict=True)
    dirty = [scipy.signal.fftconvolve(*pair)[SIDE : 2 * SIDE, SIDE : 2 * SIDE] for pair in left]
    residuals, box = np.float32(dirty), CleaningBox.around((slice(0, SIDE),) * 2, SIDE)
    whole = np.float32(np.tensordot(SPECTRA.shares, residuals, 1))
    mean = mix(SPECTRA.in_whole_band, model)
    return JoinedBoxImages(box, whole, mean, mask, 3.7, residuals, model, SPECTRA)


def clean(scene: JoinedBoxImages, cleaning: Cleaning, orders: MinorCycleLimits = ORDERS):
    prepared = SPECTRA.prepare(PSF, SIDE, scene.beam, cleaning.multiscale)
    return scene.clean_joined(PSF, prepared, cleaning, orders, lambda: None)


def two_points() -> np.ndarray:
    sky = np.zeros((4, SIDE, SIDE), np.float32)
    sky[:, 20, 70], sky[:, 95, 0] = (1, -0.8, 0.7, -0.6), (0.3, 0.5, -0.2, 0)
    return sky


@pytest.mark.parametrize("multiscale", [False, True])
def test_each_point_gets_its_own_spectrum(multiscale: bool) -> None:
    sky = two_points()
    orders, found = replace(ORDERS, mask_level=5e-4), 0 * sky
    for _ in range(4 if multiscale else 1):  # a round stops early if a Gaussian stands out
        change, _, ending = clean(box_with(sky, found), Cleaning(multiscale=multiscale), orders)
        found = found + change
    assert ending is Ending.REACHED
    assert np.abs(np.tensordot(SPECTRA.in_bands, found - sky, 1)).max() < 2e-3


def test_a_wrong_slope_is_mended_though_the_whole_band_shows_nothing_there() -> None:
    sky = two_points()
    model = sky.copy()
    model[:2, 20, 70] += 0.2 * np.array([-SPECTRA.in_whole_band[1], 1])
    scene = box_with(sky, model)
    assert abs(scene.residual[20, 70]) < 1e-6
    assert np.abs(model + clean(scene, Cleaning())[0] - sky)[:2].max() < 5e-3


@pytest.mark.parametrize("multiscale", [False, True])
def test_the_mask_the_sign_and_the_iterations_are_respected(multiscale: bool) -> None:
    sky, mask = two_points(), np.zeros((SIDE, SIDE), bool)
    sky[0, 50, 50], mask[10:60, 40:80] = -2, True
    scene, cleaning = box_with(sky, 0 * sky, mask), Cleaning(multiscale=multiscale, negative=False)
    found, iterations, ending = clean(scene, cleaning, replace(ORDERS, iterations=40))
    assert (iterations, ending) == (40, Ending.OUT_OF_ITERATIONS)
    assert not found[:, ~mask].any() and mix(SPECTRA.in_whole_band, found).min() >= 0


def test_cleaning_afresh_takes_a_wrong_component_out_of_the_model() -> None:
    sky = two_points()
    model = np.roll(sky, 1, axis=2) / 5 + 0.8 * sky
    found = model + clean(box_with(sky, model), Cleaning(afresh=True, negative=False))[0]
    assert np.abs(found - sky)[0].max() < 2e-3


def test_two_narrow_windows_get_no_more_terms_than_they_determine() -> None:
    middles = np.r_[1e9 + 1e6 * np.arange(4), 1.6e9 + 1e6 * np.arange(4)]
    assert replace(SPECTRA, bands=[ImagedBand.even(f, 1e6) for f in middles]).fitted == 2
    assert SPECTRA.fitted == 4


def test_the_same_spectrum_is_written_about_another_frequency() -> None:
    one, other, terms = TaylorTerms(1e9, 3), TaylorTerms(1.4e9, 5), np.array([2, -1.5, 0.4])
    converted = one.conversion_to(other) @ terms
    assert converted @ other.powers(MIDDLES) == pytest.approx(terms @ one.powers(MIDDLES))


def test_indices_of_faint_curved_spectra_are_unbiased() -> None:
    logs, shares = np.log(MIDDLES / REFERENCE)[:, None], SPECTRA.shares
    noise = np.random.default_rng(0).normal(size=(8, 4000)) / np.sqrt(shares)[:, None]
    brightness = 10 * np.exp(-0.8 * logs - 0.3 * logs**2) + noise
    found = spectral_indices(brightness, MIDDLES, shares, REFERENCE, 1.0)
    assert found.mean() == pytest.approx(-0.8, abs=0.04) and found.std() < 0.7


@pytest.mark.parametrize(
    ("width", "channels", "options", "terms", "sub_bands"),
    [
        (0.02, 64, {}, 1, 0),
        (0.1, 64, {}, 2, 4),
        (0.6, 64, {}, 4, 8),
        (0.6, 4, {}, 2, 4),
        (0.6, 1, {"spectral_terms": 3}, 1, 0),
        (0.6, 64, {"spectral_terms": 1}, 1, 0),
        (0.02, 64, {"spectral_terms": 1, "sub_bands": 2}, 1, 2),
    ],
)
def test_terms_and_sub_bands_follow_the_band(width, channels, options, terms, sub_bands) -> None:
    cleaning = Cleaning(**options)
    edges = choose_band_edges([cleaning], 1e9 * (1 + width * np.linspace(-0.5, 0.5, channels)))
    assert (cleaning.terms_for(edges), max(len(edges) - 1, 0)) == (terms, sub_bands)


@pytest.mark.parametrize("sub_bands", [None, 8])
@pytest.mark.parametrize(
    ("low", "high", "line", "terms"),
    [
        (1.30, 1.35, 1.42, 2),
        (1.30, 1.32, 1.42, 2),
        (1.50, 1.55, 1.42, 2),
        (1.20, 1.35, 1.42, 3),
        (1.30, 1.33, 1.60, 2),  # whose whole band would have three
        (1.30, 1.301, 1.42, 1),  # which cannot tell a slope
    ],
)
def test_lines_beside_the_band_get_the_terms_that_hold_there(low, high, line, terms, sub_bands):
    cleaning, lines = Cleaning(sub_bands=sub_bands), 1e9 * line + 1e5 * np.arange(8)
    edges = choose_band_edges([cleaning], 1e9 * np.linspace(low, high, 16), lines)
    assert cleaning.terms_for(edges) == terms
    assert all(1e9 * low < each < 1e9 * high for each in edges[1:-1])
