"""Taking a polynomial out of each pixel's spectrum, and leaving its lines."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.client import Selection
from skyfacet.errors import BadInputError
from skyfacet.science.continuum import fit_continuum, polynomials
from tests.cubes.truth import IMAGE, SKY, blocks_of, image_of, parts, push_blocks


@pytest.mark.parametrize(("order", "height"), [(0, 8), (1, 8), (2, 1000), (1, -30), (2, 0)])
def test_a_line_in_an_unknown_place_keeps_its_flux_and_noise_is_not_fitted(order, height):
    dice, places = np.random.default_rng(order), np.arange(64.0)
    basis = polynomials(places, order)
    continuum = basis @ dice.normal(0, 100, (order + 1, 3000))
    lines = height * np.exp(-0.5 * ((places[:, None] - dice.uniform(14, 50, 3000)) / 2) ** 2)
    spectra = continuum + lines + dice.normal(size=continuum.shape)

    errors = basis @ fit_continuum(spectra, basis, np.ones(64)) - continuum

    assert errors.std() < 1.35 * np.sqrt((order + 1) / 64)
    if height:
        assert abs((errors * (abs(lines) > 0.05 * abs(height))).sum() / lines.sum()) < 0.04


@pytest.mark.parametrize("order", range(6))
@pytest.mark.parametrize("count", [16, 27, 64])
def test_a_broad_line_keeps_its_flux_anywhere_in_the_band_at_any_order(order, count):
    dice, places, width = np.random.default_rng(count), np.arange(count), (count - 1) // 4
    basis, starts = polynomials(1.0 * places, order), np.arange(3, count - width - 2)
    continuum = basis @ dice.normal(0, 300, (order + 1, len(starts)))
    lines = 1000 * ((starts <= places[:, None]) & (places[:, None] < starts + width))
    spectra = continuum + lines + dice.normal(size=lines.shape)

    left = spectra - basis @ fit_continuum(spectra, basis, np.ones(count))

    np.testing.assert_allclose((left * (lines > 0)).sum(axis=0) / lines.sum(axis=0), 1, rtol=0.02)


def test_the_faint_outskirts_of_a_clear_line_keep_their_flux():
    basis, squares = polynomials(np.arange(64.0), 1), (np.indices((64, 64)) - 32) ** 2
    line, disc = np.zeros((64, 64, 64)), squares.sum(axis=0) < 12**2
    line[28:37] = 1.5 * disc + 30 * (squares.sum(axis=0) < 4)
    spectra = line + np.random.default_rng(1).normal(size=line.shape)

    continuum = np.tensordot(basis, fit_continuum(spectra, basis, np.ones(64)), 1)

    assert abs(continuum[line > 0].sum() / line.sum()) < 0.02


@pytest.mark.parametrize("height", [0, 260])
@pytest.mark.parametrize(("count", "order"), [(12, 2), (16, 3), (32, 5), (48, 5)])
def test_a_fit_makes_no_false_lines_from_noise_or_beside_a_true_one(count, order, height):
    dice, places = np.random.default_rng(count), np.arange(float(count))
    basis, noise = polynomials(places, order), dice.normal(size=(count, 64, 64))
    profile = height * np.exp(-0.5 * ((places - 0.46 * count) / (count / 24)) ** 2)
    lines = np.multiply.outer(profile, dice.normal(0, 0.08, (64, 64)))  # as sidelobes are

    continuum = np.tensordot(basis, fit_continuum(noise + lines, basis, np.ones(count)), 1)

    assert abs(noise - continuum)[profile < 1].max() < 7


def test_smoothed_noise_does_not_pass_for_a_line_at_the_bands_end():
    white = np.random.default_rng(5).normal(size=(34, 120, 120))
    noise = (white[:-2] + 2 * white[1:-1] + white[2:]) / 6**0.5  # by a Hanning window
    basis = polynomials(np.arange(32.0), 3)

    left = noise - np.tensordot(basis, fit_continuum(noise, basis, np.ones(32)), 1)

    assert (abs(left).max(axis=0) > 6).sum() <= 3  # and about 30 if the bins are taken as unlike


def fitted_gaussians(count, order, place, height=100, side=12):
    """Return lines of `height` sigmas so far along the band, and what a fit leaves with noise."""
    places = np.arange(float(count))
    line = height * np.exp(-0.5 * ((places - place * (count - 1)) / (count / 24)) ** 2)
    spectra = line[:, None, None] + np.random.default_rng(count).normal(size=(count, side, side))
    basis = polynomials(places, order)
    return line, spectra - np.tensordot(basis, fit_continuum(spectra, basis, np.ones(count)), 1)


@pytest.mark.parametrize(("count", "order"), [(12, 1), (16, 2), (24, 2), (32, 2), (64, 2)])
@pytest.mark.parametrize("place", [0.1, 0.9])
def test_a_line_near_an_end_of_the_band_keeps_its_wings(count, order, place):
    line, left = fitted_gaussians(count, order, place)
    assert left[line > 5].mean() == pytest.approx(line[line > 5].mean(), rel=0.03)


@pytest.mark.parametrize(("count", "order"), [(16, 3), (32, 5), (64, 5)])
def test_a_fit_does_not_pass_through_a_line_and_take_the_bands_end_for_one(count, order):
    line, left = fitted_gaussians(count, order, 0.17)
    assert abs(left[line < 1]).max() < 10


@pytest.mark.parametrize("count", [32, 48, 64])
@pytest.mark.parametrize("place", [0.1, 0.9])
def test_a_fit_of_high_order_does_not_climb_a_line_that_touches_the_bands_end(count, place):
    line, left = fitted_gaussians(count, 5, place)
    assert (left[line > 5].sum(axis=0) / line[line > 5].sum()).min() > 0.85
    assert abs(left - line[:, None, None]).max() < 15


def test_a_line_at_one_end_is_no_overshoot_of_an_opposite_one_at_the_other():
    lines, basis = np.r_[-30, -15, -2, np.zeros(10), 2, 15, 30], polynomials(np.arange(16.0), 2)
    spectra = lines[:, None, None] + np.random.default_rng(3).normal(size=(16, 12, 12))
    errors = abs(np.tensordot(basis, fit_continuum(spectra, basis, np.ones(16)), 1)).max(axis=0)
    assert (errors > 15).mean() < 0.15


@pytest.mark.parametrize(("count", "order", "height"), [(24, 2, 10), (32, 5, 100)])
@pytest.mark.parametrize("place", [0, 1])
def test_a_line_that_peaks_in_the_last_plane_is_seldom_lost(count, order, height, place):
    line, left = fitted_gaussians(count, order, place, height, side=24)
    assert (left[line.argmax()] < height / 2).mean() < 0.2  # or 0.3 to 0.7


@pytest.mark.parametrize(("count", "order", "height"), [(16, 2, 10), (16, 3, 100), (32, 5, 100)])
@pytest.mark.parametrize("place", [0.1, 0.9])
def test_a_line_that_touches_the_bands_end_keeps_its_flux(count, order, height, place):
    line, left = fitted_gaussians(count, order, place, height, side=24)
    assert left[line > 5].mean() == pytest.approx(line[line > 5].mean(), rel=0.04)


def test_an_image_of_two_strips_is_fitted_as_a_whole(client):
    line = 50 * (abs(np.arange(20) - 9) < 2)
    push_blocks(client, "wide", SKY, [(uvw, f, v + line, w) for uvw, f, v, w in blocks_of()])
    image, cubes = replace(IMAGE, size=512), []
    for order in None, 1:
        run = client.wait(client.invert("wide", image, channels_out=20, fit_order=order).id)
        cubes.append(np.array([client.image(run.id, f"{e:04}-image") for e in range(20)], "f4"))

    used, bands = cubes[0].any(axis=(1, 2)), client.planes(run.id).axes.bands
    (dirty, lines), middles = (each[used] for each in cubes), [each.middle for each in bands]
    basis = polynomials(np.array(middles), 1)[used]
    continuum = np.tensordot(basis, fit_continuum(dirty, basis, np.ones(len(basis))), 1)
    assert reference.error(lines + continuum, dirty) <= 2e-6


def test_named_lines_and_blank_planes_have_no_say_in_the_fit(client):
    blocks = [(uvw, f, values, weights * (f != f[2])) for uvw, f, values, weights in blocks_of()]
    push_blocks(client, "lined", SKY, blocks)
    selection = Selection(channels=(0, 8), line_channels="0:4~5")
    run = client.wait(
        client.invert("lined", IMAGE, selection=selection, channels_out=8, fit_order=1).id
    )

    assert client.verify(run.id) == [] and not client.image(run.id, "0002-image").any()
    dirty = np.array([image_of(blocks_of(own)).ravel() for own in parts(0, 8, 8)])
    free = [0, 1, 3, 6, 7]  # which are too few for any to be taken for a line
    line = np.polynomial.polynomial.polyfit(free, dirty[free], 1)
    for plane in (0, 4, 7):
        found = client.image(run.id, f"{plane:04}-image").ravel()
        assert reference.error(found + [1, plane] @ line, dirty[plane]) <= 2e-6


def test_a_bright_line_survives_a_fit_after_smoothing_though_nobody_named_it(client):
    spectrum = 100 + 2 * np.arange(20) + 50 * (abs(np.arange(20) - 9) < 2)
    blocks = [(uvw, f, values + spectrum, weights) for uvw, f, values, weights in blocks_of()]
    push_blocks(client, "bright", SKY, blocks)
    run = client.wait(
        client.invert("bright", IMAGE, channels_out=20, fit_order=1, common_beam=True).id
    )

    found = np.array([client.image(run.id, f"{each:04}-image")[32, 32] for each in range(20)])
    assert found[8:11].mean() == pytest.approx(50, rel=0.15)
    assert abs(np.delete(found, [8, 9, 10])).max() < 10
    assert client.verify(run.id) == []
    with pytest.raises(BadInputError, match="needs 3 planes"):
        client.invert("bright", IMAGE, channels_out=2, fit_order=2)
