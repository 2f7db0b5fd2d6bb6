"""The estimate of an image's thermal noise, against noise whose size is known."""

from dataclasses import replace

import numpy as np
import pytest
from scipy import ndimage

from skyfacet.data.chunks import Chunk
from skyfacet.data.noise import NoiseSums
from skyfacet.formats.noise import noise_bounds, run_sums
from skyfacet.science.thermal_noise import image_noise, noise_sums
from skyfacet.simulate import Simulation

SIGMA = 0.3  # Jy, in the real part of a sample whose weight is 1


def estimate_over_truth(
    channels, dumps, sky=0.0, slope=0.0, smoothed=False, bursts=0.0, out=0.25, leakage=None
):
    """The stored weights are uneven and 40 times too large, and the imaging weights differ from
    them. `sky` is the flux in Jy of a source that the model lacks, `out` fields from the centre,
    or of one at each of several places.
    `bursts` is the size in Jy of interference in one dump of twenty.
    `slope` is the change in Jy across the band of a source at the centre.
    With `leakage`, the ingest has seen a Stokes V that holds so much of the sky."""
    simulation = Simulation("standin", 3, antennas=20, channels=channels, dumps=dumps, size=128)
    random, image = np.random.default_rng(3), simulation.image
    runs, other = [], np.random.default_rng(5)
    parts, variance, weight_sum = [], 0.0, 0.0
    for chunk in map(simulation.chunk, range(simulation.chunk_count)):
        sampling = chunk.sampling
        weights = np.exp(random.normal(size=(sampling.shape[0], 1))).astype(np.float32)
        flagged = random.random(sampling.shape) < 0.1
        imaging = (np.sqrt(weights) * ~flagged).astype(np.float32)
        noise = random.normal(size=(*sampling.shape, 2)) @ [1, 1j] * SIGMA / np.sqrt(weights)
        if smoothed:
            noise = ndimage.convolve1d(noise, [0.25, 0.5, 0.25], axis=1)
        u = np.outer(sampling.uvw[:, 0], sampling.frequencies) / 299792458
        turns = np.multiply.outer(np.atleast_1d(out), u * image.pixel * image.size)
        data = noise + sky * np.exp(2j * np.pi * turns).sum(axis=0)
        hit = np.isin(sampling.times, simulation.contents.dumps[3::20])[:, None]
        data += bursts * hit * np.exp(2j * np.pi * np.random.default_rng(4).random(u.shape))
        data += slope * sampling.frequencies / np.ptp(simulation.frequencies) if slope else 0
        data = np.where(flagged, np.nan, data).astype(np.complex64)
        quiet = other.normal(size=(*sampling.shape, 2)) @ [1, 1j] * SIGMA / np.sqrt(weights)
        quiet = ndimage.convolve1d(quiet, [0.25, 0.5, 0.25], axis=1) if smoothed else quiet
        total, stored = np.nan_to_num(data), 40 * weights * ~flagged
        runs.append(run_sums((total, stored), (quiet + (leakage or 0) * total, stored)))
        chunk = replace(chunk, visibilities=data, weights=imaging)
        parts.append(noise_sums(chunk, 40 * weights, image))
        variance += SIGMA**2 * (imaging**2 / weights).sum()
        weight_sum += float(imaging.sum())
    bounds = None if leakage is None else noise_bounds(np.concatenate(runs))
    found = image_noise(sum(parts, NoiseSums()), weight_sum, bounds)
    return found and found / (np.sqrt(variance) / weight_sum)


@pytest.mark.parametrize(("channels", "dumps"), [(1, 200), (2, 100), (8, 16), (300, 4)])
def test_it_needs_only_relative_weights(channels, dumps):
    assert estimate_over_truth(channels, dumps) == pytest.approx(1, rel=0.07)


@pytest.mark.parametrize(("channels", "dumps"), [(1, 200), (15, 16), (64, 8)])
def test_sky_that_the_model_lacks_is_not_taken_for_noise(channels, dumps):
    assert estimate_over_truth(channels, dumps, sky=3 * SIGMA) < 1.25


@pytest.mark.parametrize("channels", [1, 2, 3, 8, 24])
@pytest.mark.parametrize("rows", [1, 2])
def test_a_chunk_with_too_few_samples_for_any_difference_does_no_harm(rows, channels):
    simulation = Simulation("standin", 3, antennas=20, channels=channels, dumps=4, size=128)
    chunk = simulation.chunk(0).take(slice(rows))
    assert image_noise(noise_sums(chunk, chunk.weights, simulation.image), 1.0) is None


def test_a_spectrum_that_the_model_lacks_is_not_taken_for_noise():
    assert estimate_over_truth(32, 8, slope=30 * SIGMA) == pytest.approx(1, rel=0.1)


@pytest.mark.parametrize(("channels", "dumps"), [(1, 200), (8, 20), (64, 20)])
@pytest.mark.parametrize("bursts", [30, 1e4])
def test_interference_is_not_taken_for_noise(channels, dumps, bursts):
    assert estimate_over_truth(channels, dumps, bursts=bursts * SIGMA) == pytest.approx(1, rel=0.1)


def test_a_source_far_outside_the_image_is_not_taken_for_noise():
    assert estimate_over_truth(128, 20, sky=10 * SIGMA, out=4) < 1.4


def test_a_source_far_outside_is_not_taken_for_noise_although_the_channels_are_wide():
    assert estimate_over_truth(16, 20, sky=10 * SIGMA, out=4) < 1.1


@pytest.mark.parametrize(("channels", "dumps"), [(1, 200), (4, 100), (8, 20), (32, 20), (128, 8)])
def test_a_very_bright_source_twenty_fields_out_is_not_taken_for_noise(channels, dumps):
    assert 0.9 < estimate_over_truth(channels, dumps, sky=100 * SIGMA, out=20) < 1.2


@pytest.mark.parametrize("out", [(20, -7), (20, -7, 12)])
@pytest.mark.parametrize("channels", [32, 128])
def test_several_sources_far_outside_are_not_taken_for_noise(channels, out):
    assert 0.8 < estimate_over_truth(channels, 8, sky=100 * SIGMA, out=out) < 1.25


def test_several_sources_far_outside_are_not_taken_for_noise_in_a_few_channels():
    assert estimate_over_truth(8, 20, sky=100 * SIGMA, out=(20, -7, 12, -15)) < 1.25


@pytest.mark.parametrize(("channels", "sigmas"), [(12, 100), (23, 100), (24, 10), (32, 3)])
def test_two_sources_far_outside_are_not_taken_for_noise(channels, sigmas):
    assert 0.8 < estimate_over_truth(channels, 10, sky=sigmas * SIGMA, out=(20, -7)) < 1.25


WITH_STOKES_V = pytest.mark.parametrize("leakage", [0, 0.01, 0.3])


@WITH_STOKES_V
@pytest.mark.parametrize(("channels", "sigmas"), [(4, 100), (16, 3)])
def test_nor_are_they_in_fewer_channels(channels, sigmas, leakage):
    found = estimate_over_truth(channels, 10, sky=sigmas * SIGMA, out=(20, -7), leakage=leakage)
    assert 0.9 < found < 1.25


@pytest.mark.parametrize(("channels", "sigmas", "most"), [(4, 100, 120), (16, 3, 2.7)])
def test_without_stokes_v_they_count_for_little_more_than_their_flux(channels, sigmas, most):
    """A limit, in docs/limits.md. The estimates are 111 and 2.5 times the truth."""
    assert estimate_over_truth(channels, 10, sky=sigmas * SIGMA, out=(20, -7)) < most


@pytest.mark.parametrize(("channels", "least"), [(8, 0.24), (16, 0.55)])
def test_smoothing_hides_only_some_of_the_noise_of_a_few_channels(channels, least):
    """A limit, in docs/limits.md. Without Stokes V, it finds 0.26 and 0.60 of the truth."""
    assert estimate_over_truth(channels, 10, smoothed=True) > least


def test_hanning_smoothing_does_not_hide_the_noise():
    assert estimate_over_truth(128, 4, smoothed=True) > 0.75


@WITH_STOKES_V
@pytest.mark.parametrize("channels", [8, 16])
def test_nor_does_it_in_a_few_channels(channels, leakage):
    assert 0.85 < estimate_over_truth(channels, 10, smoothed=True, leakage=leakage) < 1.1


@pytest.mark.parametrize("fluxes", [[2], [30], [2, 1, 0.7, 0.5], [6, 6, 6, 6]], ids=str)
@pytest.mark.parametrize(("channels", "faraday"), [(8, 0), (16, 0.8), (64, 1.1)])
def test_the_fringes_of_a_polarised_sky_are_not_taken_for_smoothing(channels, faraday, fluxes):
    """Its fluxes are in sigmas of one sample, and it turns by `faraday` radians a channel."""
    simulation = Simulation("standin", 3, antennas=20, channels=channels, dumps=4, size=128)
    random, runs, sums, count = np.random.default_rng(0), [], NoiseSums(), 0
    for chunk in map(simulation.chunk, range(simulation.chunk_count)):
        where, weights = chunk.sampling, np.ones(chunk.sampling.shape, np.float32)
        turns = np.outer(where.uvw[:, 0], where.frequencies) / 3e8 * simulation.image.pixel
        sky = np.exp(2j * np.pi * turns[..., None] * [38, -23, 12, -42][: len(fluxes)]) @ fluxes
        sky *= np.exp(1j * faraday * np.arange(where.shape[1]))
        left, quiet = random.normal(size=(2, *where.shape, 2)) @ [1, 1j]
        runs.append(run_sums((200 + left, weights), (sky + quiet, weights)))
        chunk = replace(chunk, visibilities=left.astype(np.complex64), weights=weights)
        sums, count = sums + noise_sums(chunk, weights, simulation.image), count + weights.size
    found = image_noise(sums, count, noise_bounds(np.concatenate(runs)))
    assert found == pytest.approx(count**-0.5, rel=0.1)


def test_one_channel_of_one_dump_gives_no_estimate():
    assert estimate_over_truth(1, 1) is None


def test_a_vast_pass_measures_some_of_its_chunks_and_counts_the_weights_of_all():
    simulation = Simulation("standin", 1, antennas=7, channels=64, dumps=1, size=64)
    random, every, some, measured = np.random.default_rng(1), NoiseSums(), NoiseSums(), 0
    chunk = simulation.chunk(0)
    for first in range(240):
        sampling = replace(chunk.sampling, rows=chunk.sampling.rows + 100)
        noise = random.normal(size=(*chunk.sampling.shape, 2)) @ [SIGMA, 1j * SIGMA]
        weights = np.ones(noise.shape, np.float32)
        chunk = Chunk(sampling, noise, weights * (1 + first % 3))
        every += noise_sums(chunk, weights, simulation.image)
        some += (own := noise_sums(chunk, weights, simulation.image, 10**12))
        measured += bool(own.everywhere.octaves)
    assert 15 < measured < 50
    assert (some.variances, some.weights) == (every.variances, every.weights)
    assert image_noise(some, 1.0) == pytest.approx(image_noise(every, 1.0), rel=0.05)
