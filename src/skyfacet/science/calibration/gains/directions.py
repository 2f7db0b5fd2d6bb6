"""The description of a chain's directions. The API's schemas hold it, so it loads no NumPy."""

from __future__ import annotations

from collections.abc import Collection, Iterable
from dataclasses import dataclass, replace
from itertools import compress, count
from typing import Any, Literal

from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import BRIGHT_PREFIX, VARIABLE_PREFIX, Span

Axis = Literal["time", "frequency"]

_FAR_FROM_ANY_IMAGE = -(2**20), -(2**20)  # the patch of a source that stands for no pixels


@dataclass(frozen=True)
class PointSource:
    """A point source, whose flux in Jy is a polynomial in `chain.band_position`."""

    l: float
    m: float
    spectrum: tuple[float, ...]  # lowest power first

    def scaled(self, factor: float) -> PointSource:
        return replace(self, spectrum=tuple(factor * each for each in self.spectrum))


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
    cores: tuple[tuple[int, int], ...] = ()
    """Those of the patches that have only their middles, since the emission around is steady."""
    displacement: tuple[float, float] = (0.0, 0.0)
    """How far the steady phases of a source outside move it from (l, m). One in the image needs
    none, since its points follow the model."""

    @property
    def inside(self) -> bool:
        return bool(self.patches)

    def scaled(self, factor: float) -> Direction:
        return replace(self, points=tuple(each.scaled(factor) for each in self.points))

    def left_in_data(self) -> Direction:
        """Return it as a source that a correction leaves, less the effect of its own gains."""
        return replace(self, patches=self.patches or (_FAR_FROM_ANY_IMAGE,))

    @property
    def true_place(self) -> tuple[float, float]:
        return self.l + self.displacement[0], self.m + self.displacement[1]

    @property
    def is_automatic(self) -> bool:
        """Whether it was chosen among the model's sources, and not by a user's region."""
        return self.name.startswith(BRIGHT_PREFIX)

    @property
    def is_variable(self) -> bool:
        """Whether it was so chosen for its changes, and not for its brightness."""
        return self.name.startswith(VARIABLE_PREFIX)

    @property
    def is_from_search(self) -> bool:
        """Whether it counts towards `MAX_OUTSIDE`."""
        return self.is_variable or not self.inside


@dataclass(frozen=True)
class UsualLevels:
    """The two levels of the residuals from which a chain was solved: see `loudness`."""

    overall: tuple[float, ...]  # as the tiles give them for each antenna and interval
    metres: tuple[float, ...]  # some lengths of baseline, ascending
    by_length: tuple[tuple[float, ...], ...]  # [level, length], as this chain corrects the data
    inflation: float  # of those means by bursts: the overall one, over the antennas' median


@dataclass(frozen=True)
class Piece:
    """Some neighbouring channels, across which a screen's effect is interpolated. In Hz."""

    highest: float
    middle: float
    spread: float  # their standard deviation
    channels: int


@dataclass(frozen=True)
class Screen:
    """What a chain's screens hold besides their tiles: see `science.calibration.screens`."""

    field: ImageGeometry  # the model's
    pieces: tuple[Piece, ...]  # ascending
    terms: int  # in each pixel's spectrum
    lowest_rank: int  # of the pixels that count
    scale: float  # by which those are multiplied
    sky_tiles: int  # that list them, and come first
    solved_tiles: int = 0  # of float32 [interval, antenna, mode] coefficients
    squares_together: bool = False
    """Whether its squares are made several at once, which is far quicker but rounds otherwise.
    Formats up to 6 did not, and what their screens take from the data must not change."""

    @property
    def is_solved(self) -> bool:
        """Whether it changes the data. If not, it only has the sky for the next solve to try."""
        return self.solved_tiles > 0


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
    centre: tuple[float, float] | None = None
    """The phase centre that the directions are about, in radians. Like `stokes`, it is given only
    to a chain that leaves its run, whose own steps all have the same."""
    stokes: str | None = None  # the parameter that the directions' fluxes are of
    levels: UsualLevels | None = None  # formats 1 to 3 have none, here or in their tiles
    sky_offset: tuple[float, float] | None = None
    """The shift of the sky that the phases still hold, in radians for each metre of u and v. It is
    None until a table of several blocks has shown one: see `pooled_track`."""

    has_light_curves: bool = False
    """Whether the amplitude that all the antennas share towards a source in the image is that
    source's own. In format 4, and in a plain solve, it may only undo what G took of another."""
    rest_varies: bool = False
    """Whether the sky beyond the directions seems to change, so that the next solve looks in it
    for the core of a larger source. A steady one is better left without gains of its own."""
    runners_up: tuple[tuple[int, int], ...] = ()
    """The (y, x) of the model's highest peaks beyond the directions, which a search tests for
    changes: see `variables`."""
    leaves_changes: bool = False
    """Whether reading takes those curves out. An image of all the times is better with them."""
    watched: tuple[str, ...] = ()
    """The sources outside whose curves it then takes out too, since a job looks right at them."""
    screen: Screen | None = None
    """The gains that vary smoothly across the field, for the sky beyond the directions."""

    @property
    def solved(self) -> int:
        return len(self.columns)

    @property
    def has_screens(self) -> bool:
        return bool(self.screen and self.screen.is_solved)

    def adds_sky_to(self, pointing: Pointing) -> bool:
        """Return whether it subtracts anything from data that have this centre and parameter."""
        has_screens = self.has_screens and self.stokes in (None, pointing.stokes)
        return has_screens or bool(self.directions_for(pointing))

    def directions_for(self, pointing: Pointing) -> tuple[Direction, ...]:
        """Return the directions as they lie in data that have this phase centre and parameter.

        Nothing is known of the sources' flux in any other Stokes parameter, which so has none.
        """
        from skyfacet.data.directions import direction_at, direction_cosines

        if self.stokes not in (None, pointing.stokes):
            return ()
        if (old := self.centre) is None or old == pointing.direction:
            return self.directions

        def place(source: PointSource | Direction) -> dict[str, Any]:
            on_sky = direction_at(source.l, source.m, old)
            l, m, depth = direction_cosines(*on_sky, pointing.direction).tolist()
            if depth <= -1:
                raise BadInputError(
                    "These gains have a direction that is over 90 degrees from the image's "
                    "centre: name gains that have no directions."
                )
            return {"l": l, "m": m}

        return tuple(
            replace(each, points=tuple(replace(p, **place(p)) for p in each.points), **place(each))
            for each in self.directions
        )

    def outside_for(self, pointing: Pointing) -> tuple[Direction, ...]:
        """Return the sources that correcting takes out of such data altogether, where they lie.

        They were outside the image of the solve, so no model has them. Another image may.
        """
        return tuple(each for each in self.directions_for(pointing) if not each.inside)

    def without(self, names: Collection[str]) -> Chain:
        """Return this chain less some directions, whose gains stay unread in its tiles."""
        kept = [each.name not in names for each in self.directions]
        directions, columns = compress(self.directions, kept), compress(self.columns, kept)
        return replace(self, directions=tuple(directions), columns=tuple(columns))


@dataclass(frozen=True)
class Strip:
    """The places that a flare may have, if all the baselines that saw it were parallel."""

    baseline: tuple[float, ...]  # their direction, as a unit (u, v, w)
    ends: tuple[float, float]  # radians along the strip, from the place at which it is subtracted
    fluxes: tuple[float, ...]
    """Of the steady strip that best fits each Jy of the flare's mean, at even steps of length."""
    longest: float  # of those lengths of baseline, in wavelengths


@dataclass(frozen=True)
class Transient:
    """A point that shines only in some bins of time or of frequency: a flare or a line."""

    l: float
    m: float
    axis: Axis
    edges: tuple[float, ...]  # of the bins, ascending, in seconds since MJD 0 or in Hz
    fluxes: tuple[float, ...]  # [bin], Jy
    strip: Strip | None = None  # through (l, m), if the data do not tell its place
    is_loud: bool = False  # it stood out in the data themselves, before any model took its mean
    is_settled: bool = False  # the survey fitted it with the gains, better than a residual could
    has_host: bool = False  # it is a direction's flare, which the solves measure
    ridge: float | None = None
    """For a faint flare on parallel baselines, the mean Jy by which its last measurement changed
    it. The residual of that time has a ridge so high, which cleaning would take for steady sky."""


@dataclass(frozen=True)
class SubtractedTransient:
    """A line or a flare that a residual lacks, although its model does not hold it."""

    source: Transient
    means: tuple[float, ...]  # [plane] of that image, in Jy, by its weights


@dataclass(frozen=True)
class Spared:
    """Bins of time or of frequency whose outliers are sky, and stay in images, up to some size."""

    axis: Axis
    edges: tuple[float, ...]  # as for a `Transient`
    limits: tuple[float, ...]  # [bin], Jy of a residual, or 0 where there is no such sky


@dataclass(frozen=True)
class SurveyedSky:
    """What the survey before a self-calibration has found."""

    band: Span  # of the points' spectra, in Hz
    outside: tuple[Direction, ...] = ()
    inside: tuple[PointSource, ...] = ()  # the brightest, which serve only for the first solve
    transients: tuple[Transient, ...] = ()

    @property
    def counts(self) -> dict[str, float]:
        """The statistics of the step that found these lines and flares."""
        unplaced = sum(bool(each.strip) for each in self.transients)
        ridge = max((each.ridge or 0 for each in self.transients), default=0)
        more = {"ridge": ridge} if ridge else {}
        if flares := self.faint_flares:
            more["flare_peaks"] = sum(max(each.fluxes) for each in flares)
        return {"transients": len(self.transients), "unplaced_transients": unplaced, **more}

    @property
    def lines(self) -> list[Span]:
        """The frequencies that hold a spectral line, in Hz."""
        return [(e.edges[0], e.edges[-1]) for e in self.transients if e.axis == "frequency"]

    @property
    def faint_flares(self) -> list[Transient]:
        """Those that every solve measures again."""
        return [each for each in self.transients if not (each.is_loud or each.is_settled)]

    @property
    def loud_flares(self) -> list[Transient]:
        return [each for each in self.transients if each.axis == "time" and each.is_loud]


def unused_name(prefix: str, names: Iterable[str]) -> str:
    """Return the prefix with the lowest number that makes a new name."""
    taken = set(names)
    return next(name for number in count(1) if (name := f"{prefix}{number}") not in taken)
