"""Looking up the gains of any samples in an H5parm, and checking that it covers them."""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from functools import lru_cache
from pathlib import Path
from typing import Any, ClassVar

import h5py
import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data.sky import DAYTIME, Direction
from skyfacet.data.solutions import RADIANS_PER_TEC
from skyfacet.errors import BadInputError
from skyfacet.formats.archive import ALL_CHANNELS, change_stamp
from skyfacet.formats.h5parm.choosing import Choice
from skyfacet.formats.h5parm.layout import (
    DP3_TOLERANCE,
    FITS,
    HAS_MARGINS,
    KINDS,
    KNOWN,
    SPANS,
    TRIMMED,
    UNSOLVED,
    WHOLE,
    WINDOWS,
    Floats,
    axes_of,
    edges_of,
    is_ours,
    kind_of,
    nearest_in,
    refusal,
    texts,
)
from skyfacet.science.calibration import WindowLimits
from skyfacet.science.calibration.gains.dead import SMALL, are_below
from skyfacet.science.calibration.solving.gain_sums import find_spans

_DAY = 86400.0
_OWN_REACH = _DAY / 2  # across a pause, which is short of the next night
_DP3_BLOCK = 200  # dumps, by its default for timeslotsperparmupdate
_WIDEST_BAND = 2.0  # the factor in frequency over which a solution may hold, to each side
_VALUES_AT_ONCE = 2**22
_AXES = "time", "freq", "ant", "dir", "pol"
_FEEDS = {"X": 0, "Y": 1, "R": 0, "L": 1}  # DP3 calls the two XX and YY, whichever they are


@dataclass(frozen=True, eq=False)
class _Term:
    """One table of an H5parm, in one direction. An axis that it lacks has the length 1."""

    name: str  # its path in the file
    kind: str
    times: Floats
    frequencies: Floats
    antennas: NDArray[np.intp]  # the place in the table of each antenna of the data, or -1
    feeds: tuple[int, ...]  # which of the two each place is for; empty if it holds for both
    direction: int
    band: Floats  # the frequencies near which it holds, ascending; none if it holds at any


class H5parm:
    """The gains in an H5parm, for the antennas of some data. Solutions are read as they are needed.

    Args:
        text: The file's path. It may be followed by a colon and, with commas, the names of a
            solution set, of tables and of a direction, as in `G.h5:sol001,phase000,Patch_3`.
        antennas: The names of the data's antennas.
        centre: The data's phase centre, in J2000 radians.
        dumps: Gives the data's distinct times in order. It is called only if a sample is about
            midway between solutions, or far from all.
        interval: The length of their dumps in seconds, or 0 if it is not known.
        take_nearest: If no direction is named, take the nearest to `centre`, as the ingests of
            format 5 did. Otherwise a file of several needs one to be named, unless Skyfacet wrote
            it, since its first direction then holds for the whole field.

    Attributes:
        text: The file's whole path, and the names that choose these gains again.
        label: The file's name, with the solution set, the tables and the direction that are taken.
        dead: The antennas whose small gains are taken as flagged. It is set by who has the data.
    """

    MAY_TAKE_ALL: ClassVar[bool] = False
    dead: tuple[int, ...] = ()

    def __init__(
        self,
        text: str | Path,
        antennas: Sequence[str],
        centre: Direction,
        dumps: Callable[[], Floats] = lambda: np.zeros(1),
        interval: float = 0.0,
        take_nearest: bool = False,
    ) -> None:
        self._dumps, self._interval = dumps, interval
        choice = Choice(text, self.MAY_TAKE_ALL)
        self.path, self._antennas = choice.path, antennas
        with opened(self.path) as file:
            self.stamp = change_stamp(self.path)
            self._has_margins = HAS_MARGINS in file.attrs or not is_ours(file)
            solutions, tables, direction = choice.make(file, centre, take_nearest)
            self._flags_its_gaps = is_ours(file)
            self._reach = _OWN_REACH if is_ours(file) else _DAY
            self._spans = np.reshape(solutions.get(SPANS, ()), (-1, 2))
            self._windows = np.asarray(solutions.get(WINDOWS, ()))
            self._terms = [self._term(each, direction) for each in tables]
            self.text, self.label, self._every = choice.text, choice.label, choice.every
            unsolved, trimmed, spans = (
                np.asarray(solutions.get(name, ())).tolist() for name in (UNSOLVED, TRIMMED, WHOLE)
            )
            self._limits = WindowLimits(
                [*map(tuple, unsolved)],
                [(tuple(whole), tuple(part)) for whole, part in trimmed],
                [*map(tuple, spans)],
            ).among(map(tuple, self._windows.tolist()))
            self._known = np.asarray(solutions.get(KNOWN, ()))

    def check_times(self, times: Floats) -> None:
        """Raise unless every table has solutions near each of these times, in MJD seconds."""
        if not self._are_near(np.unique(times)).all():
            raise self._refusal(
                "was solved on another day than some of these data",
                "give gains for them, or give the set to a job whose --time-range omits them",
            )

    def _are_near(self, times: Floats) -> NDArray[np.bool_]:
        """Return which times are within reach of a solution, or lie in the interval of one.

        Unless the file notes its intervals, they are as long as their usual step, but stop at the
        first and last solutions. A table of one time, such as a bandpass, holds for any. The
        reach is a day, but our own solutions go that far only within their night.
        """
        are_near = np.ones(len(times), bool)
        for axis in (np.sort(each.times) for each in self._terms if len(each.times) > 1):
            apart = np.abs(axis[nearest_in(axis, times)] - times)
            if len(self._spans):
                is_inside = find_spans(self._spans.T, times) >= 0
            else:
                is_inside = (axis[0] < times) & (times < axis[-1])
                is_inside &= apart <= 0.501 * np.median(np.diff(axis))
            is_inside |= apart <= self._reach
            if (far := ~is_inside & (apart <= _DAY)).any():
                is_inside[far] = _share_a_night(times[far], axis, self._dumps())
            are_near &= is_inside
        return are_near

    def check_coverage(
        self, window: Floats, used: NDArray[np.bool_], antennas: NDArray[np.integer]
    ) -> None:
        """Raise unless every table has solutions for some channels and antennas.

        Args:
            window: [channel], the frequencies of a whole spectral window in Hz.
            used: [channel], which of them need gains.
            antennas: The places among the data's antennas of those that need gains.
        """
        for term in self._terms:
            if len(lacking := window[used & ~self._covered(term, window)]):
                raise self._refusal(
                    f"has {term.name} for {_megahertz(term.band)}, with no solution near the "
                    f"data's channels at {_megahertz(lacking)}",
                    "give gains for this band, or leave those channels out",
                )
            if len(absent := np.unique(antennas[term.antennas[antennas] < 0])):
                names = ", ".join(self._antennas[each] for each in absent[:5])
                raise self._refusal(
                    f"lacks {len(absent)} of these data's antennas in {term.name} ({names})",
                    "give gains for these data, or flag those antennas",
                )

    def _covered(self, term: _Term, window: Floats) -> NDArray[np.bool_]:
        """Return which channels of a whole window lie within the band of one of a table's values.

        Other programs give only those bands' middles, so each is taken as wide as their spacing.
        """
        if len(self._windows):
            low, high = self._windows.T[:, :, None]
            return np.asarray(((low <= window) & (window <= high)).any(axis=0))
        band = term.band
        within = band[(window.min() <= band) & (band <= window.max())]
        if not len(band) or len(band) == len(within) == 1 or _divide(window, within):
            return np.ones(len(window), bool)
        nearest = nearest_in(band, window)
        is_near = (band[nearest] <= _WIDEST_BAND * window) & (
            window <= _WIDEST_BAND * band[nearest]
        )
        if len(band) == 1:
            return is_near
        gaps = np.r_[np.inf, np.diff(band), np.inf]
        widths = np.minimum(gaps[1:], gaps[:-1])
        widths = np.maximum(widths, np.median(widths))
        between = math.inf if self._flags_its_gaps else 0.75  # since bands may be uneven
        reaches = np.where((band[0] < window) & (window < band[-1]), between, 0.501)
        return is_near & (np.abs(window - band[nearest]) <= reaches * widths[nearest])

    def check_unchanged(self) -> None:
        if change_stamp(self.path) != self.stamp:
            raise self._refusal("was written to while it was being read", "try again")

    def gains(
        self,
        times: Floats,
        frequencies: Floats,
        antennas: NDArray[np.integer],
        feed: str,
        channels: slice = ALL_CHANNELS,
    ) -> NDArray[np.complex128]:
        """Return one feed's gain for each row's antenna as [row, channel].

        It is 0 where it is flagged, or is small and of an antenna that is `dead`.

        Args:
            times: [row], seconds since MJD 0.
            frequencies: Those of a whole spectral window, in Hz.
            antennas: [row], places among the data's antennas.
            feed: X, Y, R or L.
            channels: The part of the window that is wanted.
        """
        window, frequencies = frequencies, frequencies[channels]
        total = np.full((len(times), len(frequencies)), self._has_gains(window)[channels], complex)
        total[~self._are_near(times)] = 0
        for term in self._terms:
            values = self._look_up(_solutions, term, times, window, antennas, feed, channels)
            good = np.isfinite(values)
            total *= _as_gains(term.kind, np.where(good, values, 0), frequencies) * good
        if (own := np.isin(antennas, self.dead)).any():
            total[own] *= ~self.are_small(times[own], window, antennas[own], feed)[:, channels]
        return total

    def are_small(
        self, times: Floats, window: Floats, antennas: NDArray[np.integer], feed: str
    ) -> NDArray[np.bool_]:
        """Return which of the `gains` of a whole window have a `SMALL` amplitude in some table."""
        small = np.zeros((len(times), len(window)), bool)
        for term in self._amplitudes:
            small |= self._look_up(_small_solutions, term, times, window, antennas, feed) == 1
        return small

    def have_small_gains(self, times: Floats, antennas: NDArray[np.integer]) -> NDArray[np.bool_]:
        """Return which of the [row, end] antennas have any that `are_small` at their times."""
        small = np.zeros(antennas.shape, bool)
        for term in self._amplitudes:
            rows, places = (
                nearest_in(term.times, times, self._times_in_dp3),
                term.antennas[antennas],
            )
            table = _have_small_gains(self.path, self.stamp, term.name, term.direction)
            small |= table[rows[:, None], places] & (places >= 0)
        return small

    def _look_up(
        self,
        load: Callable[[Path, tuple[int, ...], str, int, int], NDArray[Any]],
        term: _Term,
        times: Floats,
        window: Floats,
        antennas: NDArray[np.integer],
        feed: str,
        channels: slice = ALL_CHANNELS,
    ) -> Floats:
        """Return what `load` gives for a table as [row, channel], or NaN if it lacks an antenna."""
        hand = term.feeds.index(_FEEDS[feed]) if term.feeds else 0
        rows = nearest_in(term.times, times, self._times_in_dp3)
        columns = self._columns_for(term, window)[channels]
        places, values = term.antennas[antennas], np.empty((len(times), len(columns)))
        for time in np.unique(rows).tolist():
            solutions = load(self.path, self.stamp, term.name, term.direction, time)
            values[rows == time] = solutions[hand][np.ix_(places[rows == time], columns)]
        values[places < 0] = np.nan
        return values

    def _has_gains(self, window: Floats) -> NDArray[np.bool_]:
        is_known = not len(self._known) or np.isin(window, self._known).any()
        covered = np.all([self._covered(term, window) for term in self._terms], axis=0)
        return np.asarray(covered & self._limits.allow(window.tolist()) & is_known)

    @staticmethod
    def _columns_for(term: _Term, window: Floats) -> NDArray[np.intp]:
        return nearest_in(term.frequencies, window, lambda own: (own, own == window[0]))

    def corrections(
        self,
        times: Floats,
        frequencies: Floats,
        antennas: NDArray[np.integer],
        correlation: str,
        channels: slice = ALL_CHANNELS,
    ) -> NDArray[np.complex128]:
        """Return 1 / (g_p conj(g_q)) for a correlation such as XY, or 0 where either is flagged.

        `antennas` is [row, 2]. The other arguments are those of `gains`.
        """
        p, q = (
            self.gains(times, frequencies, antennas[:, end], feed, channels)
            for end, feed in ((0, correlation[0]), (1, correlation[-1]))
        )
        product = p * q.conj()
        return np.divide(1, product, out=np.zeros_like(product), where=product != 0)

    def _times_in_dp3(self, times: Floats) -> tuple[Floats, NDArray[np.bool_]]:
        """Return where DP3 looks these times up, on its even grid, and which begin its blocks."""
        start, step = self._dumps()[0], self._interval
        if not 0 < step < math.inf:
            return times, times == start
        blocks, places = np.divmod(np.rint((times - start) / step), _DP3_BLOCK)
        even = start + blocks * _DP3_BLOCK * step + places * step  # rounded twice, as there
        is_on_grid = np.abs(even - times) <= min(DP3_TOLERANCE, step / 10)
        return np.where(is_on_grid & self._has_margins, even, times), places == 0

    @property
    def chosen(self) -> list[tuple[str, int]]:
        """The tables that are applied, each with the place of its direction."""
        return [(term.name, term.direction) for term in self._terms]

    @property
    def digest(self) -> str:
        """A hash of the whole file, as it was opened."""
        found = _digest(self.path, self.stamp)
        self.check_unchanged()
        return found

    @property
    def _amplitudes(self) -> list[_Term]:
        return [term for term in self._terms if term.kind == "amplitude"]

    @property
    def has_amplitudes(self) -> bool:
        return bool(self._amplitudes)

    @property
    def has_small_gains(self) -> bool:
        tables = ((each.name, each.direction) for each in self._amplitudes)
        return any(_have_small_gains(self.path, self.stamp, *each).any() for each in tables)

    @property
    def is_scalar(self) -> bool:
        return not any(term.feeds for term in self._terms)

    def _term(self, table: h5py.Group, direction: str | None) -> _Term:
        axes = axes_of(table)
        hands = texts(table["pol"]) if "pol" in axes else []
        is_diagonal = not hands[1:] or sorted(_FEEDS.get(e[:1], -1) for e in hands) == [0, 1]
        if kind_of(table) not in KINDS or not is_diagonal or not set(axes) <= set(_AXES):
            raise self._refusal(
                f"has {table.name}, which is not an amplitude, phase, TEC or clock for each feed",
                "apply that with DP3's applycal, or name other tables after a colon",
            )
        antennas = self._places_of_antennas(texts(table["ant"]))
        if (antennas < 0).all():
            raise self._refusal("has none of these data's antennas", "give gains for these data")
        times, frequencies = (
            np.asarray(table[axis], float) if axis in axes else np.zeros(1) for axis in _AXES[:2]
        )
        directions = texts(table["dir"]) if "dir" in axes else []
        if directions[1:] and direction not in directions:
            raise self._refusal(
                f"has no direction {direction} in {table.name}", "name the tables that have it"
            )
        place = directions.index(direction) if direction and directions[1:] else 0
        feeds = tuple(_FEEDS[each[0]] for each in hands) if hands[1:] else ()
        band = np.unique(frequencies)
        if len(band) == 1 and (kind_of(table) in FITS or not band[0] > 0):
            band = band[:0]
        return _Term(table.name, kind_of(table), times, frequencies, antennas, feeds, place, band)

    def _places_of_antennas(self, names: list[str]) -> NDArray[np.intp]:
        """Find each of the data's antennas among a table's, or give -1.

        An antenna that has moved is listed twice under one name. Such are matched in their order.
        """
        places, counts = defaultdict[str, list[int]](list), Counter(self._antennas)
        for place, name in enumerate(names):
            places[name].append(place)
        for name, count in counts.items():
            if len(places[name]) not in (0, count):
                raise self._refusal(
                    f"has {len(places[name])} antennas named {name!r} where the data have {count}",
                    "give each antenna a name of its own",
                )
        found = [places[name].pop(0) if places[name] else -1 for name in self._antennas]
        return np.array(found, np.intp)

    def _refusal(self, problem: str, remedy: str) -> BadInputError:
        return refusal(self.path, problem, remedy)


@contextmanager
def opened(path: Path) -> Iterator[h5py.File]:
    if not path.is_file():
        raise BadInputError(f"There is no file {path}: check its path.")
    try:
        with h5py.File(path, "r") as file:
            yield file
    except BadInputError:
        raise
    except (OSError, LookupError, TypeError, ValueError) as error:
        raise BadInputError(f"{path} is not an H5parm, or is damaged: give a whole one.") from error


def _share_a_night(times: Floats, solutions: Floats, dumps: Floats) -> NDArray[np.bool_]:
    """Return from which times the dumps lead to a solution without a long pause."""
    every = np.union1d(np.r_[times, solutions], dumps)
    ends = every[:-1][np.diff(every) > DAYTIME]
    return np.isin(ends.searchsorted(times), ends.searchsorted(solutions))


@lru_cache(maxsize=8)
def _digest(path: Path, stamp: tuple[int, ...]) -> str:
    with opened(path), path.open("rb") as file:
        return hashlib.file_digest(file, xxhash.xxh3_128).hexdigest()


@lru_cache(maxsize=8)
def _solutions(path: Path, stamp: tuple[int, ...], name: str, direction: int, time: int) -> Floats:
    with opened(path) as file:
        return np.asarray(read_values(file[name], direction, slice(time, time + 1))[0])


def _small_solutions(
    path: Path, stamp: tuple[int, ...], name: str, direction: int, time: int
) -> NDArray[np.bool_]:
    return are_below(SMALL, _solutions(path, stamp, name, direction, time), axis=1)


@lru_cache(maxsize=8)
def _have_small_gains(
    path: Path, stamp: tuple[int, ...], name: str, direction: int
) -> NDArray[np.bool_]:
    """Return as [time, antenna] where a table has a small amplitude in some feed and channel."""
    with opened(path) as file:
        table = file[name]
        times = len(table["time"]) if "time" in axes_of(table) else 1
        step = max(1, _VALUES_AT_ONCE * times // table["val"].size)
        blocks = (slice(first, first + step) for first in range(0, times, step))
        small = (are_below(SMALL, read_values(table, direction, e), axis=2) for e in blocks)
        return np.concatenate([each.any(axis=(1, 3)) for each in small])


def read_values(table: h5py.Group, direction: int, times: slice) -> Floats:
    """Read one direction as [time, feed, antenna, frequency], with NaN where it is flagged."""
    axes = axes_of(table)
    where = tuple({"time": times, "dir": direction}.get(axis, slice(None)) for axis in axes)
    values = np.where(np.abs(table["weight"][where]) > 0, table["val"][where], np.nan)
    left, order = [axis for axis in axes if axis != "dir"], ["time", "pol", "ant", "freq"]
    absent = [axis for axis in order if axis not in left]
    values = values.reshape(*values.shape, *[1] * len(absent))
    return values.transpose([(left + absent).index(axis) for axis in order])


def _as_gains(kind: str, values: Floats, frequencies: Floats) -> NDArray[Any]:
    if kind == "amplitude":
        return values
    radians: dict[str, Any] = {
        "phase": 1,
        "tec": RADIANS_PER_TEC / frequencies,
        "clock": math.tau * frequencies,
    }
    return np.exp(1j * values * radians[kind])


def _divide(window: Floats, middles: Floats) -> bool:
    """Return whether bands with these middles fill a window, equally but for a shorter last one."""
    if len(window) < 2 or not len(middles):
        return False
    low, high = edges_of(window)
    edges = np.minimum(low + 2 * (middles[0] - low) * np.arange(len(middles) + 1), high)
    misses = np.r_[(edges[1:] + edges[:-1]) / 2 - middles, edges[-1] - high]
    return bool(np.abs(misses).max() < (high - low) / len(window) / 4)


def _megahertz(frequencies: Floats) -> str:
    ends = dict.fromkeys(f"{end / 1e6:.6g}" for end in (frequencies.min(), frequencies.max()))
    return " to ".join(ends) + " MHz"
