"""Small cases of calibration, and the plain arithmetic that judges them."""

from dataclasses import replace

import numpy as np
from scipy.optimize import least_squares

from skyfacet.science.calibration import GainSolveSetup
from skyfacet.science.calibration.residuals.subtraction import SolverSums
from skyfacet.science.calibration.solving.gain_sums import GainShard, UnitGainSums

ERRORS = {"gain_phase": 30, "gain_amplitude": 0.1}


def chunks_and_models(simulation):
    for index in range(simulation.chunk_count):
        chunk = simulation.chunk(index)
        yield chunk, simulation.sky.visibilities(chunk.sampling.uvw, chunk.sampling.frequencies)


def sweeping_by(sweep) -> SolverSums:
    """Sums that only give each block of a chunk to this function."""
    sums = SolverSums()
    sums.sweep = sweep
    return sums


def sums_of(pairs, solving: GainSolveSetup, shards=3):
    """Each interval's sums, by way of the shards."""
    unit, intervals = UnitGainSums(solving, shards), solving.intervals
    for chunk, model in pairs:
        unit.add(chunk, model)
    sums = []
    for index, own in enumerate(intervals.ranges_for_shards(shards)):
        shard = GainShard(solving, len(own))
        shard.add(unit.by_shard()[index])
        sums += [shard.interval(each) for each in range(len(own))]
    return sums


def corrected(chunk, gains):
    """In double precision, by an exported table whose intervals cover the chunk."""
    sampling = chunk.sampling
    starts = (gains.first_time - np.datetime64("1858-11-17")) / np.timedelta64(1, "s")
    times = np.digitize(sampling.times + 1e-3, starts)[:, None] - 1
    bands = np.digitize(sampling.frequencies, gains.lowest_frequency) - 1
    first, second = ((times, bands, antennas[:, None]) for antennas in sampling.antennas.T)
    values, good = gains.gain.values.astype(complex), gains.flag.values == 0
    visibilities = chunk.visibilities / (values[first] * values[second].conj())
    weights = chunk.weights * good[first] * good[second]
    return replace(chunk, visibilities=visibilities, weights=weights)


def referred(gains, antenna=0):
    """[..., antenna], turned so that this antenna's phase is 0."""
    return gains * np.exp(-1j * np.angle(gains[..., antenna, None]))


def deviations(found, true, snr):
    """Errors of [..., antenna] in units of the stated noise, whatever the reference."""
    ratio = found / true
    ratio *= np.exp(-1j * np.angle((ratio * snr**2).sum(axis=-1, keepdims=True)))
    return (ratio - 1) * snr


def phases_by_africanus(simulation):
    """[dump, antenna], by Gauss-Newton steps on the visibilities. The data have one channel."""
    from africanus.calibration.phase_only import gauss_newton

    rows, data, weights, model = _for_africanus(simulation, list(simulation.dumps()))
    ones = np.ones((len(rows[0]), simulation.preset.antennas, 1, 1, 1), complex)
    gains, _, _, iterations = gauss_newton(
        *rows, ones, data, weights == 0, model, weights, tol=1e-10, maxiter=1000
    )
    assert iterations < 1000
    return gains[:, :, 0, 0, 0]


def gains_by_africanus(simulation):
    """Likewise with amplitudes. It has no solver for those, so SciPy minimises its residuals."""
    from africanus.calibration.utils import residual_vis

    def fitted(dump):
        rows, data, weights, model = _for_africanus(simulation, [dump])

        def misfit(parts):
            gains = parts.copy().view(complex).reshape(1, -1, 1, 1, 1)
            left = residual_vis(*rows, gains, data, weights == 0, model) * np.sqrt(weights)
            return left.ravel().view(float)

        ones = np.ones(simulation.preset.antennas, complex).view(float)
        return least_squares(misfit, ones, method="lm", ftol=1e-15).x.view(complex)

    return np.array([fitted(dump) for dump in simulation.dumps()])


def _for_africanus(simulation, dumps):
    """Each dump's first row and count, with the rows' antennas; then data, weights and model."""
    uvw, first, second, data, weights = (
        np.concatenate([getattr(dump, name) for dump in dumps])
        for name in ("uvw", "antenna1", "antenna2", "visibilities", "weights")
    )
    model = simulation.sky.visibilities(uvw, simulation.frequencies).astype(complex)
    counts = np.array([len(dump.uvw) for dump in dumps])
    rows = counts.cumsum() - counts, counts, first, second
    data, weights = data[..., None].astype(complex), weights[..., None].astype(float)
    return rows, data, weights, model[..., None, None]
