"""Another program's gains for several directions, as a user uploads them. See docs/formats.md."""

import math
from dataclasses import dataclass
from itertools import chain, combinations, pairwise

from skyfacet.data.contents import MAX_DUMPS
from skyfacet.data.sky import Direction, separation
from skyfacet.errors import BadInputError

MAX_DIRECTIONS = 256
MAX_EDGES = MAX_DUMPS + 1  # so that every dump may have its own gains
RADIANS_PER_TEC = -8.44797245e9  # at 1 Hz

UPLOADED = "uploaded gains"
"""Begins the name of that input in a run's provenance."""

_SAME_PLACE = 1e-7  # radians, which is about the rounding of an H5parm's


@dataclass(frozen=True)
class SolutionAxes:
    """The axes of uploaded gains, whose values are [direction, time, band, antenna, feed, part].

    The parts are an amplitude a, which is 0 if the gain is flagged, and a phase in radians. With
    `has_slopes`, a TEC and a clock in seconds follow. At a frequency f in Hz, the gain is

        a exp(i (phase - 8.44797245e9 TEC / f + 2 pi clock f))

    Each direction's gains hold for the part of the image that is nearer to it than to any other.
    """

    directions: tuple[Direction, ...]  # J2000
    time_edges: tuple[float, ...]  # seconds since MJD 0, around each time's samples
    band_edges: tuple[float, ...]  # Hz, likewise
    antennas: tuple[str, ...]  # all those of the observation, in its order
    feeds: int = 1  # or 2, if each has its own gains
    has_slopes: bool = False
    label: str = ""  # for a run's provenance, such as the file's name
    lacking: int = 0  # antennas that the file did not have, of which a run warns
    small: tuple[tuple[int, ...], ...] = ()  # by direction, those with small amplitudes, likewise
    dead: tuple[tuple[int, ...], ...] = ()  # those of them that an image takes as flagged
    noisy: tuple[int, ...] = ()  # antennas whose data are amplified noise where all gains are weak

    def __post_init__(self) -> None:
        if not 1 <= len(self.directions) <= MAX_DIRECTIONS:
            raise BadInputError(f"Give gains for 1 to {MAX_DIRECTIONS} directions.")
        if not all(math.isfinite(ra) and abs(dec) <= math.pi / 2 for ra, dec in self.directions):
            raise BadInputError("Give each direction of the gains a place on the sky, in radians.")
        if not all(2 <= len(each) <= MAX_EDGES for each in (self.time_edges, self.band_edges)):
            raise BadInputError(f"Give the gains 1 to {MAX_EDGES - 1:,} times and bands.")
        if not (self.antennas and self.feeds in (1, 2) and len(self.label) <= 1024):
            raise BadInputError("Give the gains some antennas, 1 or 2 feeds, and a short label.")

    def check_distinct(self) -> None:
        """Raise unless the directions differ and the edges ascend.

        It is too slow for each reading of a record, so it is done once, as gains are committed.
        """
        if any(separation(*pair) < _SAME_PLACE for pair in combinations(self.directions, 2)):
            raise BadInputError(
                "Two directions of the gains have the same place, as DP3 gives those that it "
                "solved on model columns: give each its own, or name one direction."
            )
        if not set(chain(*self.small, *self.dead, self.noisy)) <= set(range(len(self.antennas))):
            raise BadInputError("List the gains' small and dead antennas by their places.")
        for edges in self.time_edges, self.band_edges:
            if not all(a < b for a, b in pairwise((-math.inf, *edges, math.inf))):
                raise BadInputError("Give the gains' times and bands finite edges that ascend.")

    @property
    def shape(self) -> tuple[int, int, int, int, int]:
        """That of one direction's values."""
        times, bands = len(self.time_edges) - 1, len(self.band_edges) - 1
        return times, bands, len(self.antennas), self.feeds, 2 + 2 * self.has_slopes

    @property
    def size(self) -> int:
        """How many values all the directions have."""
        return len(self.directions) * math.prod(self.shape)
