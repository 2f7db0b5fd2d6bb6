"""What an observation holds: its spectral windows, its times and its antennas."""

import dataclasses
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise

from skyfacet.data.noise import NoiseBounds
from skyfacet.data.sky import Site
from skyfacet.errors import BadInputError

MAX_ANTENNAS = 2**16
MAX_DUMPS = 2**17
"""The most distinct times that an observation lists. Unevenly averaged data may have one a row."""

LOWEST_FREQUENCY, HIGHEST_FREQUENCY = 1e-3, 1e18
"""The limits of a channel's frequency, in Hz. Far beyond them, powers of their ratios overflow."""

_SAME_SITE = 1.0  # metres
_SAME_FEED_ANGLE = math.radians(0.1)


@dataclass(frozen=True)
class Window:
    """A spectral window: its number, and the frequency and width of each channel in Hz."""

    number: int  # as in the source: a Measurement Set's SPECTRAL_WINDOW_ID
    frequencies: tuple[float, ...]  # [channel], Hz, in any order
    widths: tuple[float, ...]

    def __post_init__(self) -> None:
        sound = all(LOWEST_FREQUENCY <= each <= HIGHEST_FREQUENCY for each in self.frequencies)
        if not (self.frequencies and sound and 0 <= self.number < 2**31):
            raise BadInputError(
                f"Spectral window {self.number} needs a number of 0 or more, and frequencies "
                "that are finite, positive and in hertz: repair it."
            )
        sound = all(0 <= each < math.inf for each in self.widths)
        if not (sound and len(self.widths) == len(self.frequencies)):
            raise BadInputError(f"Give each channel of window {self.number} a finite width.")

    @property
    def channels(self) -> Iterable[tuple[float, float]]:
        """The frequency and width of each channel, in Hz."""
        return zip(self.frequencies, self.widths, strict=True)


@dataclass(frozen=True)
class Contents:
    """The spectral windows, times, antennas and field of an observation.

    Times are in seconds since MJD 0, as in a Measurement Set.
    """

    windows: tuple[Window, ...]
    times: tuple[float, float]  # of the first row and the last
    dumps: tuple[float, ...]  # each distinct time, ascending; none if there are too many
    antennas: tuple[str, ...]  # names, by number
    field: str = ""  # its name
    dish: float = 0.0  # the smallest antenna's diameter, in metres; 0 if it is not known
    interval: float = dataclasses.field(default=0.0, repr=False, compare=False)
    """The usual length of a dump in seconds, or 0 if it is not known. No fingerprint has it."""
    middles: tuple[float, ...] = dataclasses.field(default=(), repr=False, compare=False)
    """The middle of each dump, ascending, if a dump's rows may differ in time: see `data.dumps`."""
    noise: NoiseBounds | None = dataclasses.field(default=None, repr=False, compare=False)
    """Bounds on the variance of a sample's real part times its weight, if they were measured."""
    site: Site | None = dataclasses.field(default=None, repr=False, compare=False)
    """The middle of the array, in metres from the Earth's centre, if it lies in one known place."""
    feed_angle: float | None = dataclasses.field(default=None, repr=False, compare=False)
    """The first RECEPTOR_ANGLE in radians, if all antennas are alt-azimuth dishes that share it."""

    def __post_init__(self) -> None:
        if not 0 < len({window.number for window in self.windows}) == len(self.windows):
            raise BadInputError("Give at least one spectral window, each with its own number.")
        first, last = self.times
        ascending = all(one < other for one, other in pairwise(self.dumps))
        ends = (self.dumps[0], self.dumps[-1]) if self.dumps else (first, last)
        if not (-math.inf < first <= last < math.inf and ascending and ends == (first, last)):
            raise BadInputError("Give finite times, with dumps that ascend from first to last.")
        in_order = all(one < other for one, other in pairwise(self.middles))
        if not (in_order and all(first <= each <= last for each in self.middles)):
            raise BadInputError("Give the dumps' middles in ascending order, within the times.")
        if not 0 < len(self.antennas) <= MAX_ANTENNAS:
            raise BadInputError(f"Name from 1 to {MAX_ANTENNAS} antennas.")
        if self.noise and not 0 <= self.noise[0] <= self.noise[1] < math.inf:
            raise BadInputError("Give two finite bounds on the noise, the lesser first, or none.")
        if not 0 <= self.dish < math.inf:
            raise BadInputError("Give the dishes' diameter in metres, or 0.")
        if self.site and not is_on_earth(self.site):
            raise BadInputError("Give the telescope's site in metres from the Earth's centre.")
        if not math.isfinite(self.feed_angle or 0):
            raise BadInputError("Give the feeds' angle in radians, or leave it out.")
        if not 0 <= self.interval < math.inf:
            raise BadInputError("Give the length of a dump in seconds, or 0.")

    def window(self, number: int) -> Window | None:
        return next((window for window in self.windows if window.number == number), None)

    def is_wholly(self, other: "Contents") -> bool:
        """Compare every field, even those that no fingerprint holds.

        Only the noise is left out, since it follows from the samples, and from how it is measured.
        """
        metres = math.dist(self.site or (0, 0, 0), other.site or (0, 0, 0))
        ours, theirs = (vars(each) | {"site": None, "noise": None} for each in (self, other))
        return metres < _SAME_SITE and ours == theirs


def is_on_earth(site: Iterable[float]) -> bool:
    return 6.3e6 < math.hypot(*site) < 6.4e6


def shared_feed_angle(angles: Sequence[float | None]) -> float | None:
    """Return the first of some feeds' angles, if all are known and alike but for half turns."""
    known = [each for each in angles if each is not None and math.isfinite(each)]
    alike = all(abs(math.sin(each - known[0])) < _SAME_FEED_ANGLE for each in known)
    return known[0] if known and alike and len(known) == len(angles) else None


def dishes_differ(diameters: Iterable[float]) -> bool:
    """Return whether these diameters give different beams. One of 0 is not known."""
    known = [each for each in diameters if each]
    return bool(known) and max(known) > 1.01 * min(known)


def band_centre_and_width(channels: Iterable[tuple[float, float]]) -> tuple[float, float]:
    """Return the centre and width of the band that covers channels given as (centre, width)."""
    edges = [middle + side * width / 2 for middle, width in channels for side in (-1, 1)]
    low, high = min(edges), max(edges)
    return (low + high) / 2, high - low
