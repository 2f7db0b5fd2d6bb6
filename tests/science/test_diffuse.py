"""Diffuse flux that no baseline measures, in one box whose sky is known exactly."""

import numpy as np
import pytest
import scipy

from skyfacet.data.spectra import ImagedBand, TaylorTerms
from skyfacet.science.deconvolution import Cleaning, MinorCycleLimits, diffuse
from skyfacet.science.deconvolution.filters import mix
from skyfacet.science.deconvolution.fourier import spectrum_of
from skyfacet.science.deconvolution.joined import BandModel, JoinedBoxImages
from skyfacet.science.deconvolution.minor_cycles import CleaningBox

SIDE, BEAM = 256, 2.8
AREA = 1.133 * BEAM**2
RATIOS = np.linspace(0.75, 1.25, 4)
SPECTRA = BandModel(TaylorTerms(1e9, 2), [ImagedBand.even(1e9 * x, 1e8) for x in RATIOS], 2)
Y, X = np.indices((SIDE, SIDE)) - SIDE // 2
NEAR = np.hypot(Y, X) < 40

TURNS = np.hypot(*np.meshgrid(*[np.fft.fftfreq(2 * SIDE)] * 2))
COVERAGE = np.array([(x / 90 < TURNS) * np.exp(-3.56 * (BEAM * TURNS) ** 2) for x in RATIOS])
"""[band, v, u], with no baseline that sees more than about 90 pixels."""
COVERAGE /= COVERAGE.mean(axis=(1, 2), keepdims=True)
PSFS = np.fft.fftshift(np.fft.ifft2(COVERAGE).real, axes=(1, 2))
PSF = np.float32([PSFS.mean(axis=0), *PSFS])


def cleaned(sky, model, rounds: int, mask: np.ndarray | None = None, draw: int = 1) -> np.ndarray:
    """Return the whole band's model after some major cycles, for a noise of 1 Jy/beam."""
    white = np.fft.fft2(np.random.default_rng(draw).normal(size=COVERAGE.shape))
    noise = 2 * np.fft.ifft2(white * np.sqrt(COVERAGE)).real[:, :SIDE, :SIDE]
    prepared = SPECTRA.prepare(PSF, SIDE, BEAM, multiscale=True)
    box, orders = CleaningBox.around((slice(0, SIDE),) * 2, SIDE), (1, 9, 1, 5, 10**6, False)
    limits, model = MinorCycleLimits(*orders, refits=True, every_box=True), np.float32(model)
    for _ in range(rounds):
        left = scipy.fft.fft2(np.tensordot(SPECTRA.in_bands, sky - model, 1), COVERAGE.shape[1:])
        bands = np.float32(scipy.fft.ifft2(left * COVERAGE).real[:, :SIDE, :SIDE] + noise)
        whole = bands.mean(axis=0), mix(SPECTRA.in_whole_band, model)
        scene = JoinedBoxImages(box, *whole, mask, BEAM, bands, model, SPECTRA)
        change, *_ = scene.clean_joined(
            PSF, prepared, Cleaning(multiscale=True), limits, lambda: None
        )
        model = model + change
    return mix(SPECTRA.in_whole_band, model)


def patch(sigmas: float = 6) -> np.ndarray:
    """Return the terms of a source of 13 by 9 beams, with a falling spectrum."""
    return np.multiply.outer(
        [1, -0.7], sigmas / AREA * np.exp(-((Y / 15) ** 2 + (X / 11) ** 2) / 2)
    )


def test_a_faint_source_gets_the_flux_that_no_baseline_sees() -> None:
    sky = patch()
    found = [cleaned(sky, 0 * sky, 3, draw=draw)[NEAR].sum() for draw in range(3)]
    assert np.mean(found) == pytest.approx(sky[0, NEAR].sum(), rel=0.1)


def test_a_halo_that_no_baseline_sees_does_not_stay_in_the_model() -> None:
    sky = patch()
    halo = scipy.ndimage.gaussian_filter(sky, 30, axes=(1, 2))
    assert cleaned(sky, sky + halo, 3).sum() == pytest.approx(sky[0].sum(), rel=0.2)


def test_faint_points_that_hold_its_bowl_are_taken_out_of_the_model() -> None:
    sky = patch()
    bowl = scipy.ndimage.gaussian_filter(sky, 30, axes=(1, 2))
    points = np.random.default_rng(2).random((SIDE, SIDE)) < 0.2
    model = cleaned(sky, sky - bowl * points / 0.2, 3)
    assert model[NEAR].sum() == pytest.approx(sky[0, NEAR].sum(), rel=0.2)
    assert abs(model[~NEAR].sum()) < 0.1 * sky[0].sum()


def test_a_point_on_the_source_and_one_beside_it_keep_their_flux() -> None:
    sky = patch()
    sky[0, 130, 135] += 30
    sky[0, 40, 200] += 12
    model = cleaned(sky, 0 * sky, 4) - patch()[0]
    assert model[128:133, 133:138].sum() == pytest.approx(30, abs=5)
    assert model[35:46, 195:206].sum() == pytest.approx(12, abs=5)


def test_the_fit_stays_within_the_mask() -> None:
    sky, mask = patch(), np.hypot(Y, X) < 25
    model = cleaned(sky, 0 * sky, 3, mask)
    assert model[mask].sum() > 0.5 * sky[0, mask].sum() and not model[~mask].any()


def test_direct_sums_show_each_source_what_transforms_of_the_box_would(monkeypatch) -> None:
    residual = np.random.default_rng(3).standard_normal((2, SIDE, SIDE), np.float32)
    prepared = SPECTRA.prepare(PSF, SIDE, BEAM, multiscale=True)
    corners = [(40, 40), (44, 37), (37, 45), (2, 80)]
    outlines = [np.indices((3, 4)).reshape(2, -1) + np.c_[[y, x]] for y, x in corners]

    def seen(batches: list[list[np.ndarray]]) -> np.ndarray:
        def solved(outline, wanted, sigmas):
            given.append([*wanted, sigmas / np.linalg.norm(sigmas)])
            return np.random.default_rng(len(given)).random(wanted.shape)

        given, spectrum = [], spectrum_of(residual, (prepared.size,) * 2)
        fit = diffuse._Fit(spectrum, np.float32(patch(1)), prepared, None, 1.0)
        monkeypatch.setattr(fit, "_solved", solved)
        assert not any(map(fit.solve_some, batches))
        return np.array(given)

    monkeypatch.setattr(diffuse, "_STALE", np.inf)
    assert seen([outlines]) == pytest.approx(seen([[each] for each in outlines]), abs=1e-5)


def test_many_small_sources_share_the_transforms_of_their_box(monkeypatch) -> None:
    sky, batches, solve_some = np.zeros((2, SIDE, SIDE)), [], diffuse._Fit.solve_some
    sky[0, 30:230:40, 30:230:40] = 400
    sky = scipy.ndimage.gaussian_filter(sky, 4, axes=(1, 2))

    def counted(fit, outlines):
        batches.append(len(outlines) - len(left := solve_some(fit, outlines)))
        return left

    monkeypatch.setattr(diffuse._Fit, "solve_some", counted)
    assert cleaned(sky, 0 * sky, 3).sum() == pytest.approx(sky.sum(), rel=0.1)
    assert sum(batches) > max(25, 2 * len(batches))


@pytest.mark.parametrize("draw", range(5))
def test_the_fit_begins_from_the_residual_as_the_round_found_it(draw: int) -> None:
    sky = patch()
    sky[0, 130, 135] += 40  # too faint to be fitted between pixels, and so cleaned first
    error = cleaned(sky, 0 * sky, 1, draw=draw) - mix(SPECTRA.in_whole_band, sky)
    seen = scipy.fft.ifft2(scipy.fft.fft2(error, COVERAGE.shape[1:]) * COVERAGE.mean(axis=0))
    assert np.abs(seen).max() < 7
