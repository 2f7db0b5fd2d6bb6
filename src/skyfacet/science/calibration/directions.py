"""The description of a chain's directions. The API's schemas hold it, so it loads no NumPy."""

from __future__ import annotations

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import count
from typing import TYPE_CHECKING

from skyfacet.science.calibration import BRIGHT_PREFIX, Span

if TYPE_CHECKING:
    from skyfacet.science.calibration.chain import Floats


@dataclass(frozen=True)
class PointSource:
    """A point source, whose flux in Jy is a polynomial in `chain.band_position`."""

    l: float
    m: float
    spectrum: tuple[float, ...]  # lowest power first


@dataclass(frozen=True)
class Direction:
    """A bright source, or a group of them, that has gains of its own."""

    name: str
    l: float
    m: float
    points: tuple[PointSource, ...]
    patches: tuple[tuple[int, int], ...] = ()
    """The (y, x) of the patches of the model image that the points stand for. A source outside the
    image has none."""

    @property
    def inside(self) -> bool:
        return bool(self.patches)

    @property
    def is_automatic(self) -> bool:
        """Whether it was chosen for its brightness in the model, and not by a user's region."""
        return self.name.startswith(BRIGHT_PREFIX)

    def flux(self, band: Span, frequencies: Floats) -> Floats:
        """Return the apparent flux in Jy at some frequencies in Hz, within the gains' `band`."""
        from skyfacet.science.calibration.chain import spectra_of

        return spectra_of(self.points, band, frequencies).sum(axis=0)


@dataclass(frozen=True)
class Chain:
    """What a table with a whole chain of gains holds besides its tiles."""

    directions: tuple[Direction, ...] = ()
    columns: tuple[int, ...] = ()
    """Where the first directions' gains are among the tiles' terms, of which G is number 0. The
    other directions are new, and their gains are 1."""
    offsets: tuple[tuple[float, ...], ...] = ()
    """[column, term], the mean log amplitudes of G and each E, which reading takes out. So the
    sky keeps its flux scale and its spectrum."""
    typical_power: float = 0.0  # the geometric mean of |M|^2 over the rows, in Jy^2

    @property
    def solved(self) -> int:
        return len(self.columns)


def unused_name(prefix: str, names: Iterable[str]) -> str:
    """Return the prefix with the lowest number that makes a new name."""
    taken = set(names)
    return next(name for number in count(1) if (name := f"{prefix}{number}") not in taken)
