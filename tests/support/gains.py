"""Small cases of calibration, and the plain arithmetic that judges them."""

from dataclasses import replace

import numpy as np

from skyfacet.science.calibration import Solving
from skyfacet.science.gain_sums import GainShard, UnitSums

ERRORS = {"gain_phase": 30, "gain_amplitude": 0.1}


def chunks_and_models(simulation):
    for index in range(simulation.chunk_count):
        chunk = simulation.chunk(index)
        yield chunk, simulation.sky.visibilities(chunk.sampling.uvw, chunk.sampling.frequencies)


def sums_of(pairs, solving: Solving, shards=3):
    """Each interval's sums, by way of the shards."""
    unit, intervals = UnitSums(solving, shards), solving.intervals
    for chunk, model in pairs:
        unit.add(chunk, model)
    sums = []
    for index, own in enumerate(intervals.dealt(shards)):
        shard = GainShard(solving, len(own))
        shard.add(unit.cut(index))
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

    dumps, count = list(simulation.dumps()), simulation.preset.antennas
    uvw, first, second, data, weights = (
        np.concatenate([getattr(dump, name) for dump in dumps])
        for name in ("uvw", "antenna1", "antenna2", "visibilities", "weights")
    )
    model = simulation.sky.visibilities(uvw, simulation.frequencies).astype(complex)
    rows = np.array([len(dump.uvw) for dump in dumps])
    gains, _, _, iterations = gauss_newton(
        rows.cumsum() - rows,
        rows,
        first,
        second,
        np.ones((len(dumps), count, 1, 1, 1), complex),
        data[..., None].astype(complex),
        weights[..., None] == 0,
        model[..., None, None],
        weights[..., None].astype(float),
        tol=1e-10,
        maxiter=1000,
    )
    assert iterations < 1000
    return gains[:, :, 0, 0, 0]
