"""A source of a list. Every command loads this type, so NumPy is imported only where it is used."""

from __future__ import annotations

import math
from dataclasses import dataclass
from typing import TYPE_CHECKING

from skyfacet.data.sky import STOKES, Direction, Stokes
from skyfacet.errors import BadInputError

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

MAX_SUMMED = 256
"""The most sources that a model may list for a direct sum. They go with each call to a gridder."""


@dataclass(frozen=True)
class ListedSource:
    """A point or an elliptical Gaussian, with its spectrum."""

    name: str
    direction: Direction  # J2000
    fluxes: tuple[float, ...]  # I, Q, U and V in Jy, at the reference frequency
    reference: float = 0.0  # Hz
    terms: tuple[float, ...] = ()
    logarithmic: bool = True
    major: float = 0.0  # the full widths at half maximum, in radians
    minor: float = 0.0
    angle: float = 0.0  # of the major axis, from north through east
    own_north: bool = False  # whether that is the north at the source, or else at the phase centre
    terms_of: Stokes = "I"  # the other parameters are the same at every frequency

    def __post_init__(self) -> None:
        shape = self.major, self.minor, self.angle
        figures = *self.direction, *self.fluxes, self.reference, *self.terms, *shape
        is_sound = all(map(math.isfinite, figures)) and abs(self.direction[1]) <= math.pi / 2
        if not (is_sound and len(self.fluxes) == 4 and max(map(abs, shape[:2])) < math.pi):
            raise BadInputError(
                f"Give the source {self.name[:40]} a direction and widths on the sky, and finite "
                "fluxes in I, Q, U and V."
            )
        if self.terms and not self.reference > 0:
            raise BadInputError(f"Give the spectrum of {self.name[:40]} a reference frequency.")

    def flux(self, stokes: Stokes, frequencies: NDArray[np.float64]) -> NDArray[np.floating]:
        """Return the flux in Jy at some frequencies in Hz.

        With x = frequency / reference and the terms c, a logarithmic spectrum is
        flux * x^(c0 + c1 log10 x + ...), and an ordinary one is flux + c0 (x - 1) + ...
        """
        import numpy as np
        from numpy.polynomial import polynomial

        flux = self.fluxes[STOKES.index(stokes)]
        if not self.terms or stokes != self.terms_of:
            return np.full(len(frequencies), flux)
        x = frequencies / self.reference
        if self.logarithmic:
            return flux * x ** polynomial.polyval(np.log10(x), self.terms)
        return polynomial.polyval(x - 1, (flux, *self.terms))


@dataclass(frozen=True)
class ListDrawing:
    """What the pixels on which a list was drawn hold, and for which data they are right."""

    places: tuple[tuple[float, float, float], ...]
    """The direction and the width in radians of each source, or of those hardest to see in them."""
    band: tuple[float, float] | None  # Hz, in which the spectra hold, unless all are flat
    fastest: float | None  # turns a pixel, of the fringes that are kept, unless all are
    radius: float  # of the drawing about the phase centre, as a sine

    def __post_init__(self) -> None:
        is_on_sky = all(abs(dec) <= math.pi / 2 and abs(w) < math.pi for _, dec, w in self.places)
        if not (len(self.places) <= MAX_SUMMED and is_on_sky and 0 <= self.radius <= 1):
            raise BadInputError(
                f"Give a drawing a radius and at most {MAX_SUMMED} places on the sky."
            )
