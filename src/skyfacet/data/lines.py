"""The channels that hold spectral lines, written as CASA writes them: `0:190~270;300,1~3:5~9`."""

import math
import re
from functools import lru_cache
from typing import NamedTuple

from skyfacet.data import quantities
from skyfacet.errors import BadInputError

_NUMBERS = re.compile(r"(\d{1,9})(?:~(\d{1,9}))?")
_HERTZ = re.compile(rf"({quantities.NUMBER})([kMG]?Hz)?~({quantities.NUMBER})([kMG]?Hz)")
_ANY = range(10**9)


class LineRange(NamedTuple):
    """Some channels of some spectral windows."""

    written: str
    windows: range = _ANY
    channels: range = _ANY  # within each window, from 0
    frequencies: tuple[float, float] = 0, math.inf  # of the channels' centres, Hz, with both ends

    def holds(self, window: int, channel: int, frequency: float) -> bool:
        low, high = self.frequencies
        return window in self.windows and channel in self.channels and low <= frequency <= high

    @property
    def names_windows(self) -> bool:
        return self.windows != _ANY


@lru_cache(64)
def line_ranges(text: str) -> tuple[LineRange, ...]:
    """Parse CASA's syntax. A window is `*`, a number or a range, and alone means all its channels.

    Its channels follow a colon, as numbers or as frequencies such as `1413~1414.5MHz`.
    """
    ranges = []
    for part in "".join(text.split()).split(","):
        window, colon, channels = part.partition(":")
        windows = _ANY if window == "*" else _numbers(window, text)
        for each in channels.split(";") if colon else ["*"]:
            line = LineRange(f"{window}:{each}", windows)
            if match := _HERTZ.fullmatch(each):
                ends = match[1] + (match[2] or match[4]), match[3] + match[4]
                low, high = sorted(map(quantities.frequency, ends))
                line = line._replace(frequencies=(low, high))
            elif each != "*":
                line = line._replace(channels=_numbers(each, text))
            ranges.append(line)
    return tuple(ranges)


def _numbers(part: str, whole: str) -> range:
    match = _NUMBERS.fullmatch(part)
    if not match or int(match[1]) > int(match[2] or match[1]):
        raise BadInputError(
            f"{whole!r} does not name channels: write windows and their channels like "
            "0:190~270, 0:5~9;20~30,2:4~8 or *:1413~1414.5MHz."
        )
    return range(int(match[1]), int(match[2] or match[1]) + 1)
