"""The planes of a cube: which samples each one holds, and what its images are called."""

import math
import re
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import pairwise
from typing import Literal, NamedTuple, Self

from skyfacet.data.contents import Contents, band_centre_and_width
from skyfacet.data.dumps import dumps_of
from skyfacet.data.selection import Selection
from skyfacet.data.sky import Direction, Pointing, Site
from skyfacet.errors import BadInputError

MAX_PLANES = 16_384

SpectralFrame = Literal["barycentric", "lsrk"]

SPECTRAL_FRAMES: dict[SpectralFrame, str] = {"barycentric": "BARYCENT", "lsrk": "LSRK"}
"""The frames in which a cube can be made, and their names in FITS."""

_SAME_SITE = 20e3  # metres, over which the Earth's turning differs by 1.5 m/s
_NAME = re.compile(r"(?:t(\d{4,5})-)?(?:(\d{4,5}|MFS)-)?(.+)", re.ASCII)


class PlaneProduct(NamedTuple):
    """One image of one plane. The means over sub-bands are numbered apart, by their intervals."""

    plane: int
    product: str  # such as `image` or `Q-image`
    is_mean: bool = False


@dataclass(frozen=True)
class PlaneNames:
    """The names of a cube's images, which are WSClean's, such as `t0002-0010-Q-image`.

    Planes are numbered by interval, and within that by sub-band.
    """

    intervals: int
    channels: int
    products: tuple[str, ...]  # that each plane has
    has_means: bool = False  # each interval has those too for the whole band, named MFS

    @property
    def count(self) -> int:
        return self.intervals * self.channels

    @property
    def has_one_image(self) -> bool:
        """Whether a single image stands for all the planes: the only one, or their mean."""
        return self.intervals == 1 and (self.channels == 1 or self.has_means)

    def called(self, kind: str) -> list[str]:
        """List the products of a kind, such as `image`, which has one for each Stokes parameter."""
        return [each for each in self.products if kind in (each, each.partition("-")[2])]

    def name(self, image: PlaneProduct) -> str:
        interval, band = (image.plane, 0) if image.is_mean else divmod(image.plane, self.channels)
        time = f"t{interval:04}-" * (self.intervals > 1)
        frequency = "MFS-" if image.is_mean else f"{band:04}-" * (self.channels > 1)
        return time + frequency + image.product

    def find(self, name: str) -> PlaneProduct | None:
        """Return the image that has this name, if any has."""
        if not (match := _NAME.fullmatch(name)):
            return None
        interval, band, product = int(match[1] or 0), match[2] or "0", match[3]
        is_mean = band == "MFS"
        plane = interval if is_mean else interval * self.channels + int(band)
        found = PlaneProduct(plane, product, is_mean)
        exists = plane < (self.intervals * self.has_means if is_mean else self.count)
        return found if exists and product in self.products and self.name(found) == name else None

    def images(self) -> Iterator[PlaneProduct]:
        """Yield every image: those of each plane in turn, and then the means."""
        for is_mean, count in (False, self.count), (True, self.intervals * self.has_means):
            for plane in range(count):
                yield from (PlaneProduct(plane, each, is_mean) for each in self.products)


class AxisCell(NamedTuple):
    """One sub-band in Hz, or one interval in seconds since MJD 0."""

    first: float  # the centre of its lowest channel, or the time of its earliest row
    middle: float
    width: float


@dataclass(frozen=True)
class Track:
    """The times of one observation, in seconds since MJD 0, and the frame of its frequencies."""

    first: float
    last: float
    frame: str  # as FITS names it
    site: Site | None = None  # if that is the telescope's own

    def overlaps(self, other: "Track") -> bool:
        return max(self.first, other.first) <= min(self.last, other.last)

    def moves_with(self, other: "Track") -> bool:
        apart = math.dist(self.site, other.site) if self.site and other.site else 0
        return self.frame == other.frame and apart < _SAME_SITE


@dataclass(frozen=True)
class Alignment:
    """The frame of a cube or a model, and what `data.doppler` needs to shift the data to it."""

    frame: str  # as FITS names it
    direction: Direction  # in which the shift is right
    tracks: tuple[Track, ...]
    spacing: float  # of the channels, in Hz as they are stored
    factor: float  # at a typical time, by which a cube's sub-bands themselves were shifted
    windows: tuple[tuple[float, float, float], ...] = ()
    """For a model, each window's lowest channel, its highest and its own spacing, in Hz."""


@dataclass(frozen=True)
class PlaneAxes:
    """A cube's sub-bands and intervals, both ascending.

    A sample belongs to the last of each that begins at or before it. An axis that is not divided
    has no cells. With an `alignment`, it is shared among the sub-bands that its channel overlaps.
    """

    bands: tuple[AxisCell, ...] = ()
    intervals: tuple[AxisCell, ...] = ()
    alignment: Alignment | None = None  # if the sub-bands are not in the data's own frame

    @classmethod
    def cut(
        cls, contents: Sequence[Contents], selection: Selection, bands: int, intervals: int
    ) -> Self:
        """Divide the selected channels and dumps nearly equally, where WSClean would."""
        return cls(
            _bands(contents, selection, bands) if bands > 1 else (),
            _intervals(contents, selection, intervals) if intervals > 1 else (),
        )

    @classmethod
    def finest(cls, contents: Sequence[Contents], selection: Selection) -> Self:
        """Give each selected channel and each selected dump a cell of its own."""
        intervals = _intervals(contents, selection, None)
        if len(intervals) > MAX_PLANES:
            raise BadInputError(
                f"A run may have {MAX_PLANES:,} dumps, not {len(intervals):,}: give an --interval."
            )
        return cls(_bands(contents, selection, None), intervals)

    @property
    def band_count(self) -> int:
        return len(self.bands) or 1

    @property
    def count(self) -> int:
        return self.band_count * (len(self.intervals) or 1)

    def require_one_file(self) -> None:
        """Raise unless the planes can be one FITS cube, whose readers want even frequencies."""
        if bool(self.bands) == bool(self.intervals):
            raise BadInputError(
                "A cube has one axis: give --cube with either --channels-out or --intervals-out."
            )
        if self.bands and not even_step(self.bands):
            raise BadInputError(
                f"These {len(self.bands)} sub-bands are not evenly spaced, as a cube's must be: "
                "select one window, and a number of channels that they divide, or leave out --cube."
            )

    def times_of(self, plane: int) -> tuple[float, float] | None:
        """Return the span of a plane's rows, in seconds since MJD 0, if there are intervals."""
        if not self.intervals:
            return None
        own = self.intervals[plane // self.band_count]
        return own.first, max(own.middle + own.width / 2, own.first)

    def pointing_of(self, plane: int, whole: Pointing, is_mean: bool = False) -> Pointing:
        """Narrow the band and the start of all the data to those of one plane, or of one mean."""
        interval, band = (plane, None) if is_mean else divmod(plane, self.band_count)
        if self.alignment:
            whole = replace(whole, spectral_frame=self.alignment.frame)
        if self.bands and band is not None:
            own = self.bands[band]
            whole = replace(whole, frequency=own.middle, bandwidth=own.width)
        return replace(whole, start=self.intervals[interval].first) if self.intervals else whole


def even_step(cells: Sequence[AxisCell]) -> float | None:
    """Return the distance from each cell to the next, if that holds to a hundredth of itself."""
    first, step = cells[0].middle, (cells[-1].middle - cells[0].middle) / (len(cells) - 1)
    misses = (abs(each.middle - first - place * step) for place, each in enumerate(cells))
    return step if max(misses) <= step / 100 else None


def _bands(
    contents: Sequence[Contents], selection: Selection, count: int | None
) -> tuple[AxisCell, ...]:
    widths = dict(sorted(channel for each in contents for channel in selection.channels_of(each)))
    channels = list(widths.items())
    count = count or len(channels)
    if count > len(channels):
        raise BadInputError(
            f"{len(channels)} channels cannot fill {count} sub-bands: ask for fewer."
        )
    return tuple(
        AxisCell(channels[own.start][0], *band_centre_and_width(channels[own]))
        for own in _equal_parts(len(channels), count)
    )


def _intervals(
    contents: Sequence[Contents], selection: Selection, count: int | None
) -> tuple[AxisCell, ...]:
    if not (everything := dumps_of(contents)):
        raise BadInputError(
            "These data have too many distinct times to count: give each --time-range a run."
        )
    spans = [
        (max(first, each.times[0]), min(last, each.times[1]))
        for each, (first, last) in zip(contents, map(selection.times_of, contents), strict=True)
    ]
    dumps = [d for d in everything if any(max(a, d.first) <= min(b, d.last) for a, b in spans)]
    count = count or len(dumps)
    if count > len(dumps):
        raise BadInputError(f"{len(dumps)} dumps cannot fill {count} intervals: ask for fewer.")
    steps = (late.middle - early.middle for early, late in pairwise(dumps))
    length = min(filter(None, (each.interval for each in contents)), default=0.0) or min(
        steps, default=0.0
    )
    return tuple(
        AxisCell(
            dumps[own.start].first, *band_centre_and_width((d.middle, length) for d in dumps[own])
        )
        for own in _equal_parts(len(dumps), count)
    )


def _equal_parts(total: int, count: int) -> list[slice]:
    return [slice(*ends) for ends in pairwise(total * each // count for each in range(count + 1))]
