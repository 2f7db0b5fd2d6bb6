"""A source of a list. Every command loads this type, so NumPy is imported only where it is used."""

from __future__ import annotations

import math
import pickle
from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property, lru_cache
from typing import TYPE_CHECKING, Any

from skyfacet.data.sky import STOKES, Direction, Stokes
from skyfacet.errors import BadInputError

if TYPE_CHECKING:
    import numpy as np
    from numpy.typing import NDArray

MAX_SUMMED = 4096
"""The most sources that a model may list for a direct sum. They must fit in the model's record in
the catalog, and go with each call to a gridder."""

MOST_PLACES = 256
"""The most that a drawing names."""

_POINTS_PER_GAUSSIAN = 40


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
        for name in "direction", "fluxes", "terms":  # a script may give lists, which have no hash
            object.__setattr__(self, name, tuple(getattr(self, name)))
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

    @property
    def is_point(self) -> bool:
        return not (self.major or self.minor)

    def flux(self, stokes: Stokes, frequencies: NDArray[np.float64]) -> NDArray[np.floating]:
        """Return the flux in Jy at some frequencies in Hz."""
        return fluxes_of([self], stokes, frequencies)[0]


class SentSources(tuple[ListedSource, ...]):
    """The list that goes with every call to a worker. Each process pickles and hashes it once."""

    @cached_property
    def _pickled(self) -> bytes:
        return pickle.dumps(tuple(self))

    def __reduce__(self) -> tuple[Any, ...]:
        return _received, (self._pickled,)

    @cached_property
    def _hash(self) -> int:
        return super().__hash__()

    def __hash__(self) -> int:
        return self._hash


@lru_cache(maxsize=2)
def _received(pickled: bytes) -> SentSources:
    return SentSources(pickle.loads(pickled))


def cost_in_points(sources: Sequence[ListedSource]) -> int:
    """Return how many points take as long as these sources do in a direct sum."""
    return sum(1 if each.is_point else _POINTS_PER_GAUSSIAN for each in sources)


def fluxes_of(
    sources: Sequence[ListedSource], stokes: Stokes, frequencies: NDArray[np.float64]
) -> NDArray[np.float64]:
    """Return the fluxes in Jy at some frequencies in Hz, as [source, frequency].

    With x = frequency / reference and the terms c, a logarithmic spectrum is
    flux * x^(c0 + c1 log10 x + ...), and an ordinary one is flux + c0 (x - 1) + ...
    """
    import numpy as np
    from numpy.polynomial.polynomial import polyval

    place, alike = STOKES.index(stokes), dict[tuple[bool, int], list[int]]()
    fluxes = np.outer([each.fluxes[place] for each in sources], np.ones(len(frequencies)))
    for number, each in enumerate(sources):
        if each.terms and stokes == each.terms_of:
            alike.setdefault((each.logarithmic, len(each.terms)), []).append(number)
    for (logarithmic, _), numbers in alike.items():
        x = frequencies / np.array([[sources[each].reference] for each in numbers])
        terms = np.transpose([sources[each].terms for each in numbers])[..., None]
        if logarithmic:
            fluxes[numbers] *= x ** polyval(np.log10(x), terms, tensor=False)
        else:
            fluxes[numbers] += (x - 1) * polyval(x - 1, terms, tensor=False)
    return fluxes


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
        if not (len(self.places) <= MOST_PLACES and is_on_sky and 0 <= self.radius <= 1):
            raise BadInputError(
                f"Give a drawing a radius and at most {MOST_PLACES} places on the sky."
            )
