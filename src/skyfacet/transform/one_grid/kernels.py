"""Kernels that apply a sample's w term as they spread it (Cornwell, Golap and Bhatnagar 2008).

In a narrow field that term is almost a product of one chirp along each axis. With c the value of n
at half the image's greatest l^2 and m^2, and g(l) the change in n as l alone moves from there,

    n - 1 = (c - 1) + g(l) + g(m) - g(l) g(m) / c + ...

So a sample at p cells gets taps K_j along each axis, which are fitted by least squares to

    sum_j K_j exp(2 pi i j x) = taper(x) exp(2 pi i p x) exp(-2 pi i w g).

The product of the two g is kept to first order, by the product of the two axes' dK/dw. The taps are
polynomials in p and w, on short pieces of each. See journal/one-grid.md.
"""

import math
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.polynomial import chebyshev
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.transform.kernel import Kernel
from skyfacet.transform.one_grid._native import FRACTIONS, MARGIN, PADDING, WIDEST

TAPERS = Kernel(9, 2.0), Kernel(10, 2.0)
"""The kernels whose tapers these may share, with the finest last. At no w is the fit worse."""

_CROSS_ERROR = 1e-7  # that the first order may leave, at the corners and at the greatest w
_DEGREE, _PIECE_TURNS = 4, 0.02  # of the w term between a chirp's middle and its ends, in a piece
_RIDGE = 0.1  # of the error allowed. It keeps the taps small, which are rounded to singles
_POINTS = 64  # of the image, at which they are fitted

_Complex = NDArray[np.complex128]


@dataclass(frozen=True)
class ChirpKernels:
    """The kernels of one image.

    Attributes:
        pieces: For each piece of |w| from 0 up, its support and [fraction, term, tap, 2]. The terms
            go by rising powers of w, and falling ones of p. What rounding takes from the constant
            stands in its place, and the constant comes last.
        piece_width: In wavelengths.
        middle_drop: c - 1.
        cells: Across the grid.
        correction: [pixel], the inverse of the taper, padded with zeros.
    """

    pieces: list[tuple[int, NDArray[np.float32]]]
    piece_width: float
    middle_drop: float
    cells: int
    correction: NDArray[np.float64]


def cells_across(size: int) -> int:
    """Return the least size of grid that is twice as wide as an image, and has a fast FFT."""
    odd_parts, least = (1, 3, 5, 7, 9, 15, 21, 25, 27, 35, 45), max(2 * size, 8 * MARGIN)
    return min(each << max(4, math.ceil(math.log2(least / each))) for each in odd_parts)


@lru_cache(maxsize=4)
def kernels_for(image: ImageGeometry, taper: Kernel) -> ChirpKernels:
    """Fit the kernels as far in w as their support and accuracy allow. A wide field has none."""
    cells, edge = cells_across(image.size), image.size * image.pixel / 2
    correction = taper.correction((np.arange(image.size) - image.size // 2) / cells)
    correction = np.pad(correction, (0, -image.size % WIDEST))
    if edge > 0.25:
        return ChirpKernels([], 1.0, 0.0, cells, correction)
    x, middle = chebyshev.chebpts2(_POINTS) * image.size / 2 / cells, math.sqrt(1 - edge**2)
    changes = edge**2 / 2 - (x * cells * image.pixel) ** 2
    chirp = changes / (middle + np.sqrt(middle**2 + changes))
    highest = float(np.abs(chirp).max())
    # A cross term of f radians is left with f^2 / 2, and with 2 g f from the next term of n.
    radians = math.sqrt(4 * highest**2 + 2 * _CROSS_ERROR) - 2 * highest
    turns = min(radians / (math.tau * highest), MARGIN / 8)
    count = math.ceil(turns / _PIECE_TURNS)
    width, supports = turns / count / highest, range(taper.support, 2 * MARGIN + 1)
    allowed = taper.worst_relative_error
    fits = [_Fit(x, taper, allowed, each) for each in supports]
    at_ends = np.exp(-2j * np.pi * np.outer(chirp, width * np.arange(1, count + 1)))
    are_good = np.array([each.errors(at_ends) for each in fits]) < allowed
    chosen = are_good.argmax(axis=0)[np.logical_and.accumulate(are_good.any(axis=0))]
    in_pieces, pieces = _series(-chirp * width, np.arange(len(chosen))), []
    for piece, place in enumerate(chosen):
        pieces.append((fits[place].support, fits[place].polynomials(in_pieces[:, piece])))
    return ChirpKernels(pieces, width, -(edge**2) / (1 + middle), cells, correction)


class _Fit:
    """The fit of so many taps to their response at each x, in turns for each cell."""

    def __init__(self, x: NDArray[np.float64], taper: Kernel, allowed: float, support: int) -> None:
        self.support, self._x = support, x
        self._responses = np.exp(2j * np.pi * np.outer(x, np.arange(support) + 1 - support / 2))
        self._responses *= taper.correction(x)[:, None]
        left, sizes, right = np.linalg.svd(self._responses, full_matrices=False)
        self._modes = left.conj().T
        self._taps = right.conj().T * (sizes / (sizes**2 + (_RIDGE * allowed) ** 2))
        self._shifts = _series(x / FRACTIONS, np.arange(FRACTIONS))

    def errors(self, chirps: _Complex) -> NDArray[np.float64]:
        """Return the worst error for each [x, w] chirp, or infinity if its taps are large."""
        wanted = np.exp(2j * np.pi * np.outer([0, 0.25, 0.5], self._x))[..., None] * chirps
        taps = self._taps @ (self._modes @ wanted)
        errors = np.abs(self._responses @ taps - wanted).max(axis=(0, 1))
        return np.where(np.linalg.norm(taps, axis=1).max(axis=0) < 1, errors, math.inf)

    def polynomials(self, chirp: _Complex) -> NDArray[np.float32]:
        """Return one of `ChirpKernels.pieces`, given the chirp's series as [x, degree]."""
        of_w, of_p, to_powers = _terms()
        wanted = (self._shifts[:, :, of_p] * chirp[:, None, of_w]).reshape(len(chirp), -1)
        taps = (self._taps @ (self._modes @ wanted)).reshape(self.support, FRACTIONS, -1)
        taps = (taps @ to_powers).transpose(1, 2, 0)
        pairs = -(-2 * self.support // PADDING) * PADDING // 2
        out = np.zeros((FRACTIONS, len(of_w) + 1, pairs), np.complex64)
        out[:, -1, : self.support] = taps[:, _DEGREE]
        taps[:, _DEGREE] -= out[:, -1, : self.support]
        out[:, :-1, : self.support] = taps
        return out.view(np.float32)


def _series(rates: NDArray[np.float64], starts: NDArray[np.intp]) -> _Complex:
    """Return Chebyshev series of exp(2 pi i rate t) from each start on, as [rate, start, k]."""
    nodes = chebyshev.chebpts1(_DEGREE + 1)
    within = np.exp(1j * np.pi * np.outer(rates, nodes + 1))
    within = within @ np.linalg.inv(chebyshev.chebvander(nodes, _DEGREE)).T
    return np.exp(2j * np.pi * np.outer(rates, starts))[..., None] * within[:, None]


@lru_cache
def _terms() -> tuple[NDArray[np.intp], NDArray[np.intp], NDArray[np.float64]]:
    """Return each term's degrees in w and p, and the matrix from Chebyshev's terms to powers."""
    degrees = range(_DEGREE + 1)
    of_w, of_p = np.array([(w, p) for w in degrees for p in degrees[_DEGREE - w :: -1]]).T
    powers = np.array(
        [np.pad(chebyshev.cheb2poly([0] * k + [1]), (0, _DEGREE - k)) for k in degrees]
    )
    return of_w, of_p, powers[np.ix_(of_w, of_w)] * powers[np.ix_(of_p, of_p)]
