"""The gridding kernel along one axis. More taps allow less oversampling for the same error.

A sample at position p, in cells, is spread over the cells j near it with weights K_j(p), so that

    sum_j K_j(p) exp(2 pi i j x) = taper(x) exp(2 pi i p x)      for |x| <= 1 / (2 oversampling).

The taper is that of a Kaiser-Bessel kernel. The weights are not sampled from that kernel, but
are the ones that meet the equation best, by least squares.
"""

from dataclasses import dataclass
from functools import cache

import numpy as np
from numpy.polynomial import chebyshev, polynomial
from numpy.typing import NDArray

from skyfacet.transform._native import PIECES, TERMS


@dataclass(frozen=True)
class Kernel:
    """A gridding kernel along one axis, with its support in cells and the grid's oversampling."""

    support: int  # taps
    oversampling: float

    def correction(self, x: NDArray[np.floating]) -> NDArray[np.float64]:
        """Return the grid correction, 1 / taper(x), at image positions x in turns for each cell."""
        # Fitted to the least error.
        narrowing = min(0.96 + 0.002 * self.support, 1.018 - 0.02 * self.oversampling)
        beta = np.pi * self.support * (1 - 0.5 / self.oversampling) * narrowing
        root = np.sqrt(beta**2 - (np.pi * self.support * x) ** 2)
        return root / beta * np.exp(beta - root)

    @property
    @cache  # noqa: B019 (there are few kernels, and every facet asks)
    def correction_terms(self) -> list[float]:
        """The grid correction as a polynomial's coefficients, highest power first.

        It is good to 3e-9 or better.
        """
        x = chebyshev.chebpts1(48)
        reach, powers = 0.5 / self.oversampling, np.arange(21)
        terms = chebyshev.cheb2poly(chebyshev.chebfit(x, self.correction(reach * x), powers))
        return (terms / reach**powers)[::-1].tolist()

    @property
    def polynomial_coefficients(self) -> NDArray[np.float64]:
        """The kernel's taps as polynomials in the offset from -1 to 1, as [power, tap], highest
        first.
        """
        return self.polynomials(TERMS)

    def polynomials(self, terms: int) -> NDArray[np.float64]:
        """Return `polynomial_coefficients` with another number of terms."""
        x = chebyshev.chebpts1(48) / (2 * self.oversampling)
        offsets = chebyshev.chebpts1(32)
        taps, wanted = self._tap_responses(x, offsets)
        weights, *_ = np.linalg.lstsq(
            np.vstack([taps.real, taps.imag]), np.vstack([wanted.real, wanted.imag])
        )
        return np.ascontiguousarray(polynomial.polyfit(offsets, weights.T, terms - 1)[::-1])

    @property
    def cubic_pieces(self) -> NDArray[np.float64]:
        """The taps as cubics on equal pieces of a cell, as [piece, power, tap], highest first."""
        within = (chebyshev.chebpts1(4) + 1) / 2
        offsets = 2 * np.add.outer(np.arange(PIECES), within) / PIECES - 1
        taps = polynomial.polyval(offsets, self.polynomial_coefficients[::-1])
        return np.linalg.solve(np.vander(within), np.moveaxis(taps, 0, -1))

    @property
    def worst_relative_error(self) -> float:
        """The kernel's worst relative error along one axis, over all pixels and sample
        positions.
        """
        offsets = np.linspace(-1, 1, 65)
        taps, wanted = self._tap_responses(np.linspace(0, 0.5 / self.oversampling, 65), offsets)
        return float(
            np.abs(
                taps @ polynomial.polyval(offsets, self.polynomial_coefficients[::-1]) - wanted
            ).max()
        )

    def fit_filter(
        self, reach: int, x: NDArray[np.floating], wanted: NDArray[np.floating]
    ) -> NDArray[np.float64]:
        """Fit a symmetric filter whose response, times the kernel's taper, is `wanted` at each x.

        Args:
            reach: The filter's taps to either side of its middle.
            x: [point], rates of phase, in turns for each cell.
            wanted: [point], the response of the kernel and the filter together.

        Returns:
            [reach + 1], the taps from the middle outwards. Single precision holds them exactly.
        """
        apart = np.arange(reach + 1)
        responses = np.cos(2 * np.pi * np.outer(x, apart)) * np.where(apart, 2, 1)
        responses, taps = responses / self.correction(x)[:, None], np.zeros(reach + 1)
        for tap in apart:  # the smaller ones make up for its rounding
            missing = wanted - responses @ taps
            taps[tap] = np.float32(np.linalg.lstsq(responses[:, tap:], missing)[0][0])
        return taps

    def _tap_responses(
        self, x: NDArray[np.floating], offsets: NDArray[np.floating]
    ) -> tuple[np.ndarray, np.ndarray]:
        """Return each tap's corrected response at x, and the exact response of a sample at each
        offset.
        """
        cells = np.arange(self.support) - (self.support - 1) / 2
        taps = np.exp(2j * np.pi * np.outer(x, cells)) * self.correction(x)[:, None]
        return taps, np.exp(1j * np.pi * np.outer(x, offsets))
