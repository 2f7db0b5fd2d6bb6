"""The noise that an ingest measures in Stokes V, and its use in a run."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from skyfacet.formats.ms import MeasurementSet
from skyfacet.science.deconvolution import Cleaning
from tests.support.inline_runs import InlineService
from tests.support.measurement_sets import PLAIN, all_chunks, build, edit

SIGMA, WEIGHT, ROWS = 0.5, 3.0, 600  # of each hand


def written(path, hands, channels, sigma=SIGMA):
    """Return a set whose sky is far brighter than its noise, and just as rough."""
    setup = replace(PLAIN, frequencies=1e9 + 1e6 * np.arange(channels), correlations=hands)
    random, names = np.random.default_rng(1), hands.split()
    sky = 30 + 20 * random.normal(size=(ROWS, channels, 1, 2)) @ [1, 1j]
    gains = [{"XX": 1.1, "RR": 1.1, "YY": 0.9, "LL": 0.9, "XY": 0.05}.get(n, 0) for n in names]
    noise = sigma * random.normal(size=(ROWS, channels, len(names), 2)) @ [1, 1j]
    with edit(build(path, (setup,), ROWS, blemished=False)) as main:
        main.putcol("DATA", (sky * gains + noise).astype(np.complex64))
        main.putcol("WEIGHT_SPECTRUM", np.full(noise.shape, WEIGHT, np.float32))
    return MeasurementSet(path)


@pytest.mark.parametrize(("hands", "channels"), [("XX XY YX YY", 4), ("RR LL", 16), ("XX YY", 300)])
def test_the_noise_is_bounded_whatever_the_sky_and_its_leakage(tmp_path, hands, channels):
    least, most = written(tmp_path / "a.ms", hands, channels).contents.noise
    assert least < SIGMA**2 / 2 * WEIGHT < most < 1.4 * SIGMA**2 / 2 * WEIGHT


@pytest.mark.parametrize(("hands", "sigma"), [("I", SIGMA), ("RR LL", 0)])
def test_data_with_no_noise_apart_from_stokes_i_give_no_bounds(tmp_path, hands, sigma):
    assert written(tmp_path / "a.ms", hands, 8, sigma).contents.noise is None


@pytest.mark.parametrize("channels", [8, 16])
def test_smoothing_does_not_hide_the_noise_of_a_file_with_only_stokes_i(tmp_path, channels):
    setup = replace(PLAIN, frequencies=1e9 + 1e6 * np.arange(channels), correlations="I")
    white = SIGMA * np.random.default_rng(1).normal(size=(ROWS, channels + 2, 1, 2)) @ [1, 1j]
    noise = (white[:, :-2] + 2 * white[:, 1:-1] + white[:, 2:]) / 4
    with edit(build(tmp_path / "a.ms", (setup,), ROWS, blemished=False)) as main:
        main.putcol("DATA", (1 + noise).astype(np.complex64))
        main.putcol("WEIGHT_SPECTRUM", np.full(noise.shape, WEIGHT, np.float32))
    found = reported_noise(MeasurementSet(tmp_path / "a.ms"))
    assert found == pytest.approx(SIGMA / np.sqrt(ROWS * channels), rel=0.1)  # or 0.26 and 0.6


def reported_noise(file: MeasurementSet) -> float:
    service = InlineService(file.pointing, file.contents, all_chunks(file))
    run = service.clean(image=ImageGeometry(32, 2e-5), cleaning=Cleaning(niter=5))
    return run.history.latest("image").statistics["thermal_noise"]


def test_a_clean_reports_the_noise_that_the_ingest_measured(tmp_path):
    found = reported_noise(written(tmp_path / "a.ms", "RR LL", 4))
    assert 1 < found / (SIGMA / np.sqrt(2 * ROWS * 4)) < 1.2
