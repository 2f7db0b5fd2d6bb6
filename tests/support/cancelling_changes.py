"""Weights, gains and phase shifts, under which data cancel just as they would without them.

Each is undone before the data are rounded and stored. The truth is then made from what was stored.
"""

from dataclasses import asdict, replace

import numpy as np
from numpy.random import Generator

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.client.models import Model
from skyfacet.science.calibration import Calibration, Refinement
from skyfacet.science.calibration.gains.chain import fast_basis
from skyfacet.science.calibration.gains.gain_table import ChainTable, logarithms_of
from skyfacet.science.weighting import NATURAL, Weighting
from tests.support.cancelling import CENTRE, antennas_of, push
from tests.support.cancelling_cases import between
from tests.support.samples import Samples, geometry


def any_weighting(dice: Generator, samples: Samples) -> Weighting:
    """Draw a scheme, perhaps with a taper that the longest baseline feels."""
    longest = np.hypot(*samples.uvw.T[:2]).max() * samples.frequencies.max()
    field = samples.image.size * samples.image.pixel
    taper = between(dice, 0.03, 1.5) * min(reference.SPEED_OF_LIGHT / longest, field)
    scheme = str(dice.choice(["natural", "uniform", "briggs"]))
    robust = dice.uniform(-2, 2) * (scheme == "briggs")
    return Weighting(scheme, robust, taper if scheme == "natural" or dice.random() < 0.5 else None)


def imaging_weights(
    weighting: Weighting, samples: Samples, weights: np.ndarray, bands: list[np.ndarray]
) -> np.ndarray:
    """Weight each sub-band by itself, in double precision."""
    out, image = weights.astype(float), samples.image
    for own in bands if weighting != NATURAL else ():
        block = samples.uvw, samples.frequencies[own], out[:, own], out[:, own]
        settings = asdict(weighting)
        [(*_, out[:, own])] = reference.weighted([block], image.size, image.pixel, **settings)
    return out


def any_shift(dice: Generator, samples: Samples) -> tuple[tuple, Samples, np.ndarray]:
    """Return a new centre, the samples about the old one, and the factors that shift them."""
    turns = np.linalg.norm(samples.uvw, axis=1).max() * samples.frequencies.max()
    # Over a few hundred turns, the rounding of doubles would show in a result of 1e-5.
    farthest = min(300 * reference.SPEED_OF_LIGHT / turns, 0.3)
    east, north = farthest * between(dice, 1e-3, 1) * dice.uniform(-1, 1, 2)
    centre = CENTRE[0] + east, CENTRE[1] + north
    east = np.longdouble(centre[0]) - CENTRE[0]
    (sin_e, sin_n), (cos_e, cos_n) = np.sin([east, north]), np.cos([east, north])
    axes = [[cos_e, 0, -sin_e], [-sin_n * sin_e, cos_n, -sin_n * cos_e]]
    uvw = samples.uvw @ np.array([*axes, towards := [cos_n * sin_e, sin_n, cos_n * cos_e]])
    paths = uvw.astype(float) @ (np.array(towards) - [0, 0, 1]) / reference.SPEED_OF_LIGHT
    factors = np.exp(-2j * np.pi * (np.outer(paths, samples.frequencies) % 1).astype(float))
    return centre, replace(samples, uvw=uvw.astype(float)), factors


def any_gains(
    client: Client, name: str, dice: Generator, samples: Samples, is_chain: bool
) -> tuple[str, np.ndarray]:
    """Solve on a calibrator. Return that run, and the factors by which it corrects the samples."""
    hertz, image = samples.frequencies, geometry(32, 1)
    calibrator = Samples.scattered(image, 28, hertz, w_depth=0)
    logarithms = dice.normal(0, 0.2, (8, 1)) + 1j * dice.uniform(-3, 3, (8, 1))
    gains = np.exp(logarithms + 1j * np.outer(dice.normal(size=8), hertz / hertz.mean() - 1))
    push(client, name, calibrator, _of_rows(gains, 28), np.ones(calibrator.shape), 1)
    point = np.zeros((32, 32))
    point[16, 16] = 1
    bands = 1 if is_chain else min(int(dice.integers(1, 3)), len(hertz))
    settings = Calibration(str(dice.choice(["phase", "amplitude"])), bands=bands, min_snr=0)
    model, refinements = Model.from_array(point, image.pixel), [Refinement()] * is_chain
    run = client.wait(client.solve(name, model, settings, refinements=refinements).id).id
    table = client.gain_table(run)
    solved = table.evaluate(np.ones(1), hertz)[0].T.astype(complex)
    if isinstance(table, ChainTable):  # whose gains are not stored, but their logarithms
        total = logarithms_of(table.row(0), 0)[:, 0] @ fast_basis(table.band, hertz)
        if table.bandpass is not None:
            values, slopes = table.bins.with_slopes(table.bandpass)[:, table.bins.of(hertz)].T
            total += values.T + slopes.T * table.bins.offsets(hertz)
        assert np.allclose(np.exp(total), solved, rtol=2e-7, atol=0)
        solved = np.exp(total)
    return run, 1 / _of_rows(solved, len(samples.uvw))


def _of_rows(gains: np.ndarray, rows: int) -> np.ndarray:
    first, second = gains[antennas_of(rows).T]
    return first * second.conj()
