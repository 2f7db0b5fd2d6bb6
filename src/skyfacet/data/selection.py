"""The selection of spectral windows, channels and times that a run reads."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import compress, pairwise
from typing import Self

from skyfacet.data.contents import Contents
from skyfacet.data.dumps import dumps_of
from skyfacet.data.lines import LineRange, line_ranges
from skyfacet.data.sky import Direction, check_direction
from skyfacet.errors import BadInputError

ALL_TIMES = -math.inf, math.inf


@dataclass(frozen=True)
class Selection:
    """A selection of spectral windows, channels and times, and the direction that they face.

    A sample must meet every condition that is given. Each observation is judged by itself.

    Ranges of numbers count from 0 and leave out their end, as in WSClean and Python.
    Ranges of hertz and seconds include both ends.
    """

    windows: tuple[int, ...] | None = None
    channels: tuple[int, int] | None = None  # within each window
    frequencies: tuple[float, float] | None = None  # of the channels' centres, Hz
    dumps: tuple[int, int] | None = None  # as `data.dumps` finds them, or else distinct times
    times: tuple[float, float] | None = None  # seconds since MJD 0
    centre: Direction | None = None  # J2000: the phase centre, if not the observation's own
    independent: bool = field(default=False, repr=False, compare=False)
    """Whether observations that overlap in time, baseline and band were measured separately."""
    line_channels: str | None = None
    """In CASA's syntax. They get no weight, but stay selected, so that gains span them."""

    def __post_init__(self) -> None:
        check_direction(self.centre)
        if self.line_channels is not None:
            line_ranges(self.line_channels)
        for name, span in (("channels", self.channels), ("dumps", self.dumps)):
            if span and not 0 <= span[0] < span[1]:
                raise BadInputError(
                    f"Give the first of the {name} and the one after the last, counting from 0."
                )
        for name, ends in (("frequencies", self.frequencies), ("times", self.times)):
            if ends and not -math.inf < ends[0] <= ends[1] < math.inf:
                raise BadInputError(f"Give two finite {name}, the lesser first.")

    def __bool__(self) -> bool:
        """Return whether the selection changes the data in any way."""
        return self != EVERYTHING

    @property
    def has_conditions(self) -> bool:
        """Whether the selection may leave data out."""
        return bool(replace(self, centre=None))

    @property
    def lines(self) -> tuple[LineRange, ...]:
        return line_ranges(self.line_channels) if self.line_channels else ()

    def continuum(self, window: int, first: int, frequencies: Sequence[float]) -> list[bool]:
        """Return whether each channel is `wanted` and free of lines, and so keeps its weight."""
        kept, lines = self.wanted(window, first, frequencies), self.lines
        for at in compress(range(len(kept)), kept.copy()) if lines else ():
            kept[at] = not any(line.holds(window, first + at, frequencies[at]) for line in lines)
        return kept

    def has_continuum(self, contents: Iterable[Contents]) -> bool:
        windows = (window for each in contents for window in each.windows)
        return any(any(self.continuum(each.number, 0, each.frequencies)) for each in windows)

    def wanted(self, window: int, first: int, frequencies: Sequence[float]) -> list[bool]:
        """Return whether each channel is selected, for channels from `first` of the window on."""
        start, stop = self.channels or (0, math.inf)
        low, high = self.frequencies or (0, math.inf)
        chosen = self.windows is None or window in self.windows
        return [
            chosen and start <= channel < stop and low <= frequency <= high
            for channel, frequency in enumerate(frequencies, first)
        ]

    def channels_of(self, contents: Contents) -> list[tuple[float, float]]:
        """Return the frequency and width, in Hz, of each channel that is selected."""
        return [
            channel
            for window in contents.windows
            for channel, wanted in zip(
                window.channels, self.wanted(window.number, 0, window.frequencies), strict=True
            )
            if wanted
        ]

    def times_of(self, contents: Contents) -> tuple[float, float]:
        """Return the earliest and latest selected times. If none is, they are in reverse."""
        first, last = self.times or ALL_TIMES
        if not self.dumps:
            return first, last
        if contents.middles:
            own = dumps_of([contents])[slice(*self.dumps)]
            return (max(first, own[0].first), min(last, own[-1].last)) if own else ALL_TIMES[::-1]
        if not contents.dumps:
            raise BadInputError("These data have too many distinct times to count: select by time.")
        dumps = contents.dumps[slice(*self.dumps)] or ALL_TIMES[::-1]
        return max(first, dumps[0]), min(last, dumps[-1])

    def split(self, contents: Iterable[Contents], count: int) -> list[Self]:
        """Split the selection into `count` sub-bands of nearly equal numbers of channels.

        The cuts fall where WSClean puts them.
        """
        channels = sorted({middle for each in contents for middle, _ in self.channels_of(each)})
        if count > len(channels):
            raise BadInputError(
                f"{len(channels)} channels cannot fill {count} sub-bands: ask for fewer."
            )
        cuts = (len(channels) * index // count for index in range(count + 1))
        return [
            replace(self, frequencies=(channels[start], channels[stop - 1]))
            for start, stop in pairwise(cuts)
        ]


EVERYTHING = Selection()
