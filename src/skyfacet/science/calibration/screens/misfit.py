"""What the taps leave of a screen, and the smoothing that keeps that within the promise.

The taps follow E_p conj(E_q) only while its phases are small and smooth. Beyond that the data
would be corrected by other gains than the table states, and a solve, which sees only the taps,
could not tell. So the misfit is measured where the sky's power lies, and if an interval has too
much, its roughest screens are smoothed. See journal/bugs/screen-errs-by-over-2-percent.md.
"""

import math
from collections.abc import Iterator

import numpy as np

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.screens import kernels, modes
from skyfacet.science.calibration.screens._native import NODES, TAPS
from skyfacet.science.calibration.screens.cells import Points
from skyfacet.system.threads import side_by_side

MOST_MISFIT = 0.015
"""Of the effect, where 2% is promised. The kernels between cells add 0.5% in quadrature."""

_EDGES = np.sin(np.linspace(-np.pi / 2, np.pi / 2, 25)[1:-1]) / 2
"""Of the cells in which points count as one. The misfit changes fastest at the field's edges."""

_FEWEST_BASELINES = 400  # that are measured
_AT_ONCE = 128  # antennas, whose gains stay in a core's cache. Idle threads take such batches
_ROUNDS = 6  # since the baselines' misfit falls more slowly than the antennas' own


class Misfit:
    """Measures screens over one sky.

    Args:
        points: That sky.
        field: The image that it lies in.
        band: The ends of the screens' band, in Hz.
    """

    def __init__(self, points: Points, field: ImageGeometry, band: Span) -> None:
        places, self._powers = _merged(points, field.size * field.pixel)
        nodes, fit = kernels.tap_fit(TAPS, NODES)
        shifts = (np.arange(TAPS) - TAPS // 2) / kernels.OVERSAMPLING
        along_l, along_m = np.exp(2j * np.pi * places.T[..., None] * shifts) @ fit
        from_nodes = np.einsum("pi,pj->ijp", along_l, along_m).reshape(NODES**2, len(places))
        self._from_nodes = from_nodes.astype(np.complex64)
        grid = nodes[np.indices((NODES, NODES)).reshape(2, -1).T]
        self._modes = modes.modes_at(np.vstack([grid, places])).astype(np.float32)
        reach = (band[1] - band[0]) / sum(band) / math.sqrt(3)  # of Gauss's rule for two points
        self._factors = modes.frequency_factors(np.array([1 - reach, 1 + reach])).tolist()

    def of_baselines(self, coefficients: Floats) -> float:
        """Return the misfit of one interval's [antenna, mode] screens, as a share of their effect.

        Each antenna has one or more partners, which seem random but are always the same.
        """
        order = np.random.default_rng(0).permutation(len(coefficients))
        partners = min(math.ceil(_FEWEST_BASELINES / len(order)), len(order) - 1)

        def of_some(first: int) -> Floats:
            places = np.arange(first - partners, min(first + _AT_ONCE, len(order)))
            each = [
                self._squares(gains[partners:] * gains[partners - n : -n].conj()).sum(1)
                for gains in self._gains(coefficients[order[places]])
                for n in range(1, partners + 1)
            ]
            return np.asarray(np.sum(each, axis=0))

        misfit, effect = np.sum(side_by_side(of_some, range(0, len(order), _AT_ONCE)), axis=0)
        return math.sqrt(misfit / effect) if effect else 0.0

    def bounded(self, coefficients: Floats, smoothings: Floats) -> Floats:
        """Return one interval's screens, with the roughest smoothed if they misfit by too much.

        The result is continuous in the screens, so that no rounding changes it by much.

        Args:
            coefficients: [antenna, mode].
            smoothings: [strength, mode, mode], which multiply those. The last leaves nothing.
        """
        coefficients = coefficients.copy()
        for _ in range(_ROUNDS if len(coefficients) > 1 else 0):
            if (share := self.of_baselines(coefficients)) <= MOST_MISFIT:
                break
            own = self._of_antennas(coefficients)
            most = math.sqrt(_highest_level(own**2, float(own @ own) * (MOST_MISFIT / share) ** 2))
            coefficients = self._smoothed(coefficients, own - most, most, smoothings)
        return coefficients

    def _smoothed(self, old: Floats, excess: Floats, most: float, smoothings: Floats) -> Floats:
        """Smooth each screen whose own misfit has an `excess`, until that has fallen to `most`."""
        new = old.copy()
        for smoothing in smoothings:
            if not len(rough := np.flatnonzero(excess > 0)):
                break
            tried = old[rough] @ smoothing
            left = self._of_antennas(tried) - most
            shares = excess[rough] / (excess[rough] - left.clip(max=0))
            new[rough] += shares[:, None] * (tried - new[rough])
            excess[rough] = left
        return new

    def _of_antennas(self, coefficients: Floats) -> Floats:
        """Return the [antenna] misfits, in Jy, of baselines to others that are as rough."""

        def of_some(first: int) -> Floats:
            own = math.sqrt(2) * coefficients[first : first + _AT_ONCE]
            return np.asarray(np.sqrt(sum(self._squares(gains)[0] for gains in self._gains(own))))

        return np.concatenate(side_by_side(of_some, range(0, len(coefficients), _AT_ONCE)))

    def _gains(self, coefficients: Floats) -> Iterator[Visibilities]:
        """Yield E at each of two frequencies, as [antenna, the nodes and then the sky's places]."""
        singles = coefficients.astype(np.float32)
        sizes, phases = (singles[:, e] @ self._modes[e] for e in (~modes.IS_PHASE, modes.IS_PHASE))
        for of_size, of_phase in self._factors:
            turns = np.cos(of_phase * phases) + 1j * np.sin(of_phase * phases)
            yield np.exp(of_size * sizes) * turns

    def _squares(self, gains: Visibilities) -> Floats:
        """Return the powers in Jy^2 of such gains, as [(misfit, effect), baseline]."""
        at_nodes, effect = np.hsplit(gains - 1, [NODES**2])
        return np.asarray(
            np.abs([at_nodes @ self._from_nodes - effect, effect]) ** 2 @ self._powers
        )


def _merged(points: Points, width: float) -> tuple[Floats, Floats]:
    """Return the [place, (l, m)] centres of the cells that have power, in widths, and that."""
    places, powers = points.places / width, points.spectra[:, 0] ** 2
    rows, columns = _EDGES.searchsorted(places.T)
    cells = rows * (len(_EDGES) + 1) + columns
    sums = np.array([np.bincount(cells, powers * each) for each in (1, *places.T)])
    total, *moments = sums[:, sums[0] > 0]
    return np.transpose(moments / total), total


def _highest_level(values: Floats, total: float) -> float:
    """Return the level at which some values must be cut off, to sum to a smaller total."""
    rising = np.sort(values)
    return float(((total - rising.cumsum() + rising) / np.arange(len(rising), 0, -1)).max())
