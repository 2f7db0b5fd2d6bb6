"""The noise of a file, from a Stokes parameter that holds hardly any sky: V, or else Q.

It is the scale s in variance = s / w, for the real part of a sample of weight w, as an image sees
it. Leakage is a multiple of Stokes I, so that is fitted and taken out of each run of channels. The
rest gives the variogram g(k), half the mean square of the differences between channels k apart.
Independent channels have s = g(1). Hanning smoothing joins those that are under three apart, and
the sum of their covariances is then s = 5 g(3) - 2 g(2) - 2 g(1). The fringes of a polarised
source can give the same variogram. But its amplitude is steady, and that of smoothed noise wanders.

A file with no such parameter is measured in Stokes I itself. That bounds s only if its variogram
is just that of smoothed noise, which a pass over a few channels would take for far less.
"""

import math
from contextlib import suppress

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.noise import NoiseBounds, widest
from skyfacet.data.sky import Stokes
from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Rows, VisibilityReader
from skyfacet.formats.correlations import Samples, SpectralSetup

_SAMPLES = 2**14  # of each spectral setup
_RUN = 16  # channels, over which the leakage is taken to be constant
_LAGS, _AMPLITUDE_LAGS = (1, 2, 3, 5), (1, 3)
_QUANTITIES = 2 + len(_LAGS) + len(_AMPLITUDE_LAGS)
_MIN_RUNS = 100
_TOO_LOUD = 10.0  # times the median run's power: interference
_ROUNDING = 1e-10  # of the power in Stokes I: with less, the hands are copies of each other
_MARGIN = 1.25  # by which the noise of Stokes I may exceed that of V
_HANNING, _NEARLY = (1 / 3, 5 / 6, 1), 0.03  # g(1), g(2) and g(5) over g(3), and their tolerance
_WANTED: tuple[Stokes, ...] = "I", "V", "Q"

Floats = NDArray[np.float64]


class NoiseProbe:
    """A measurement of a file's noise, from a few rows of each block."""

    def __init__(self, archive: VisibilityReader) -> None:
        self._archive = archive
        self._sums = {setup: [np.empty((0, _QUANTITIES, 2))] for setup in archive.setups}

    def add(self, setup: int, rows: Rows, block_rows: int) -> None:
        """Measure some of these rows, which stand for a block of `block_rows`."""
        archive, own = self._archive, self._archive.setups[setup]
        if parameters := _parameters(own):
            wanted = (
                _SAMPLES / min(own.cell_shape[0], 8 * _RUN) * block_rows / archive.row_counts[setup]
            )
            _, samples = archive.read(setup, rows[:: math.ceil(len(rows) / wanted)], parameters)
            sums = run_sums(*samples)
            self._sums[setup].append(sums[:: math.ceil(own.cell_shape[0] / (8 * _RUN)) | 1].copy())

    def bounds(self) -> NoiseBounds | None:
        setups = self._archive.setups
        return widest(
            noise_bounds(np.concatenate(sums), holds_sky=_parameters(setups[setup]) == ["I"])
            for setup, sums in self._sums.items()
        )


def _parameters(setup: SpectralSetup) -> list[Stokes]:
    """Return Stokes I and the quietest other parameter, as far as the file has their hands."""
    found = list[Stokes]()
    for each in _WANTED:
        with suppress(BadInputError):
            setup.hands(each)
            found.append(each)
    return found[:2] if "I" in found else []


def run_sums(total: Samples, quiet: Samples | None = None) -> Floats:
    """Cut rows into runs of channels, and sum the weighted squares in each that has data.

    Args:
        total: Stokes I, whose weights are used.
        quiet: Stokes V or Q. Without it, I takes its place, and no leakage is fitted.

    Returns:
        [run, quantity, (sum, count)], for I, for V without its leakage, for each of `_LAGS`, and
        for its amplitudes at each of `_AMPLITUDE_LAGS`.
    """
    channels = total[0].shape[1]
    width = min(channels, _RUN)
    fitted = int(width > 2 and quiet is not None)  # the degrees of freedom that the leakage takes
    quiet = quiet or total
    roots = np.sqrt(total[1], dtype=float) * (quiet[1] > 0)
    sky, values, roots = (
        each[:, : channels // width * width].reshape(-1, width)
        for each in (total[0] * roots, quiet[0] * roots, roots)
    )
    wanted = np.count_nonzero(roots, axis=1) > 2 * fitted
    sky, values, used = sky[wanted], values[wanted], roots[wanted] > 0
    leakage = fitted * np.vecdot(sky, values) / np.vecdot(sky, sky).real.clip(1e-300)
    values = (values - leakage[:, None] * sky) / np.sqrt(1 - fitted / used.sum(axis=1))[:, None]
    pairs = [(sky, used), (values, used)]
    pairs += [
        ((each[:, k:] - each[:, :-k]) / 2**0.5, used[:, k:] & used[:, :-k])
        for each, lags in ((values, _LAGS), (np.abs(values), _AMPLITUDE_LAGS))
        for k in lags
    ]
    sums = [[(np.abs(each) ** 2 * both).sum(axis=1) / 2, both.sum(axis=1)] for each, both in pairs]
    return np.transpose(sums, (2, 0, 1))


def noise_bounds(sums: Floats, holds_sky: bool = False) -> NoiseBounds | None:
    """Return the least and the most that s can be, or None if these `run_sums` cannot tell."""
    if len(sums) < _MIN_RUNS:
        return None
    totals, powers = (sums[:, :2, 0] / sums[:, :2, 1]).T
    if not np.median(powers) > _ROUNDING * np.median(totals):
        return None
    squares, counts = sums[powers < _TOO_LOUD * np.median(powers)].sum(axis=0).T
    _, power, one, two, three, five, near, far = (squares / counts.clip(1)).tolist()
    # Smoothing gives 0.33, 0.83, 1 and 1 of the variance. A polarised sky's variogram goes on up.
    is_smoothed = five and one < 0.7 * three < two and five < 1.15 * three
    # Its amplitudes give 0.12 and 0.21 of the variance.
    is_smoothed = is_smoothed and near < 0.7 * far and far > 0.19 * three
    misses = np.abs(np.multiply(_HANNING, three) - (one, two, five))
    if holds_sky and not (is_smoothed and misses.max() < _NEARLY * three):
        return None
    least = max(5 * three - 2 * two - 2 * one, 0) if is_smoothed else 0  # V may still hold some sky
    return float(f"{least:.2e}"), float(f"{_MARGIN * max(least, power):.2e}")
