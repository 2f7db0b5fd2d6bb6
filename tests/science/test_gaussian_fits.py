"""The catalogue's fitted Gaussians, against the truth of many noisy sources."""

import numpy as np
import pytest

from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.formats.sources import source_table
from skyfacet.science.deconvolution import Cleaning, MinorCycleLimits
from skyfacet.science.deconvolution.gaussian_fits import fit_gaussian
from skyfacet.science.deconvolution.minor_cycles import BoxImages, CleaningBox, convolve_with_psf
from skyfacet.science.deconvolution.restoring import beam_at, beam_pixels, find_sources, restore
from skyfacet.science.deconvolution.sources import SOURCE, with_columns

SIDE, BEAM = 640, Beam(5, 3.5, 0.5)
WIDTH = np.sqrt(BEAM.major * BEAM.minor)
FITTED = "fit_y", "fit_x", "fit_flux", "major", "minor", "angle"


def cleaned_field(peak, shape, threshold, seed=1):
    """Clean 144 like sources in noise of 1. Return their rows, and how far off each fit is."""
    rng, turns = np.random.default_rng(seed), np.fft.fftfreq(SIDE)
    psf, source = (beam_at(each, SIDE * turns[:, None], SIDE * turns) for each in (BEAM, shape))
    noise = np.fft.fft2(rng.normal(size=psf.shape)) * np.sqrt(np.fft.fft2(psf).real.clip(0))
    noise = np.fft.ifft2(noise).real
    y, x = np.mgrid[40:620:50, 40:620:50].reshape(2, -1) + rng.uniform(-0.5, 0.5, (2, 144))
    rows, columns = (np.exp(-2j * np.pi * np.outer(each, turns)) for each in (y, x))
    sky = np.fft.ifft2(rows.T @ columns * np.fft.fft2(source)).real
    dirty, psf = np.float32(peak * sky + noise / noise.std()), np.float32(np.fft.fftshift(psf))
    box = CleaningBox.around((slice(0, SIDE),) * 2, SIDE)
    scene = BoxImages(box, dirty.copy(), np.zeros_like(dirty), None, WIDTH)
    for level in (5, threshold, threshold):
        limits = MinorCycleLimits(1, float(np.abs(scene.residual).max()), level, 5, 10**5, True)
        model = scene.model + scene.clean(psf, Cleaning(), limits)[0]
        scene = BoxImages(
            box, np.float32(dirty - convolve_with_psf(model, psf)), model, None, WIDTH
        )
    found = find_sources(scene, restore(scene, BEAM, 1), 1, beam=BEAM)
    found = found[np.hypot(found["y"] - y[:, None], found["x"] - x[:, None]).argmin(axis=1)]
    truth = y, x, peak * shape.major * shape.minor / WIDTH**2, *vars(shape).values()
    misses = {name: found[name] - true for name, true in zip(FITTED, truth, strict=True)}
    return found, misses | {"angle": (misses["angle"] + np.pi / 2) % np.pi - np.pi / 2}


@pytest.mark.parametrize(
    ("peak", "shape", "threshold"), [(15, BEAM, 1), (-100, BEAM, 3), (25, Beam(12, 6, 2), 3)]
)
def test_errors_match_the_scatter_about_the_truth(peak, shape, threshold):
    found, misses = cleaned_field(peak, shape, threshold)
    assert found["noise"].mean() == pytest.approx(1, abs=0.15)
    for name, miss in misses.items():
        pulls = miss / found[f"{name}_error"]
        assert np.sqrt(np.mean(pulls**2)) == pytest.approx(1, abs=0.27), name


@pytest.mark.parametrize("own_width", [0, 1.5])
def test_sources_that_share_an_island_have_their_own_widths(own_width):
    y, x = np.ogrid[:96, :96]
    model, places = np.zeros((96, 96), np.float32), [(44, 42), (50, 52)]
    for (top, left), flux in zip(places, (900, 600), strict=True):
        shape = np.exp(-((y - top) ** 2 + (x - left) ** 2) / (2 * own_width**2 + 1e-9))
        model += flux * shape / shape.sum()
    model[range(44, 51), range(44, 51)] += 3  # components that join them, as cleaning leaves
    model[range(44, 51), range(45, 52)] -= 3
    noise = np.random.default_rng(1).normal(size=model.shape).astype(np.float32)
    scene = BoxImages(CleaningBox.around((slice(0, 96),) * 2, 96), noise, model, None, WIDTH)

    found = find_sources(scene, restore(scene, BEAM, 1), 1, beam=BEAM)

    assert found["island_sources"].tolist() == [2, 2]
    for name in "major", "minor":
        wanted = np.hypot(getattr(BEAM, name), 2.3548 * own_width)
        np.testing.assert_allclose(found[name], wanted, rtol=0.02)
    np.testing.assert_allclose(np.sort(found["fit_flux"]), [600, 900], rtol=0.02)


@pytest.mark.parametrize("pixels", [np.zeros((9, 9)), np.ones((9, 9)), np.indices((9, 9))[0]])
def test_what_is_no_gaussian_has_no_fit(pixels):
    assert np.isnan(fit_gaussian(pixels, np.array([4.0, 4.0]), 3, beam_pixels(BEAM, 1), 1)).all()


def test_the_table_has_fits_in_angles_unless_the_run_stored_none():
    rows = np.ones(2, SOURCE)
    where = ImageGeometry(64, np.radians(2 / 3600)), Pointing(1, 0.5, 1e9, 1e6), BEAM
    table = source_table(rows, *where)
    assert table["fit_ra"].value == pytest.approx(table["position"].ra.deg)
    assert table["major_error"].to_value("arcsec") == pytest.approx(2)
    assert table["angle"].to_value("rad") == pytest.approx(1)
    every = len(SOURCE.descr)
    earlier = with_columns(with_columns(rows.tobytes(), every, 8), 8, every)
    assert source_table(np.frombuffer(earlier, SOURCE), *where).colnames == table.colnames[:10]
