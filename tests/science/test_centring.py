from dataclasses import replace

import numpy as np
import pytest

from skyfacet.science.calibration import Calibration, GainSolveSetup
from skyfacet.science.calibration.solving.centring import gains_for_shifted_model
from skyfacet.science.calibration.solving.stefcal import SolveStatistics, solve
from skyfacet.simulate import Simulation
from tests.support.gains import ERRORS, chunks_and_models, referred, sums_of

SMALL = {"antennas": 24, "channels": 64, "dumps": 4, "size": 128, "field": 1, "extended": 0}
SHIFT = np.array([0.12, -0.07])  # pixels


def solved(simulation, mode="amplitude", shift=SHIFT):
    """Against a model that is too faint and out of place. Odd rows name their antennas in turn."""

    def displaced(chunk, model):
        sampling, odd = chunk.sampling, chunk.sampling.rows[:, None] % 2 == 1
        metres = sampling.uvw[:, :2] @ shift * simulation.image.pixel
        model = 0.6 * model * np.exp(-2j * np.pi * np.outer(metres, sampling.frequencies) / 3e8)
        pairs = np.where(odd, sampling.antennas[:, ::-1], sampling.antennas)
        turned = replace(sampling, antennas=pairs, uvw=np.where(odd, -1, 1) * sampling.uvw)
        data, model = (np.where(odd, each.conj(), each) for each in (chunk.visibilities, model))
        return replace(chunk, sampling=turned, visibilities=data), model.astype(np.complex64)

    calibration = Calibration(mode, balanced=True)
    solving = replace(GainSolveSetup.of(calibration, [simulation.contents]), centred=True)
    pairs = (displaced(*pair) for pair in chunks_and_models(simulation))
    found = [solve(sums, calibration, reference=3) for sums in sums_of(pairs, solving)]
    solutions, fits = zip(*found, strict=True)
    return np.array(solutions), SolveStatistics.total(fits).summary().shift


@pytest.mark.parametrize("mode", ["phase", "amplitude"])
def test_a_displaced_model_still_gives_the_true_phases(mode):
    simulation = Simulation("standin", 1, **SMALL, **ERRORS, noise=0.01)
    solutions, shift = solved(simulation, mode)
    np.testing.assert_allclose(np.divide(shift, simulation.image.pixel), SHIFT, rtol=0.05)
    plain, true = solutions["gain"], referred(simulation.gains()[:, 0], 3)
    moved = gains_for_shifted_model(plain, solutions["place"], shift)
    assert np.angle(moved / true).std() < 0.005 and np.angle(plain / true).std() > 0.05
    assert not np.angle(moved[:, 3]).round(6).any()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize(
    "options", [{"bandpass_phase": 10}, {"noise": 10}, {"channels": 1}, {"sources": 0}], ids=str
)
def test_delays_noise_and_a_lack_of_slopes_move_nothing(options):
    simulation = Simulation("standin", 2, **SMALL | ERRORS | {"noise": 0.01} | options)
    assert solved(simulation, shift=0 * SHIFT)[1] == (0, 0)
