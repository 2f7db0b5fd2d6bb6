"""Suggesting an image's size and scale, from the data's resolution and field of view."""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

from skyfacet.data.quantities import angle
from skyfacet.data.sky import SMALLEST_IMAGE, ImageGeometry
from skyfacet.errors import BadInputError

PIXELS_PER_FRINGE = 4
SIZES = (256, 65_536)  # the least and the most that are suggested
WIDEST_FIELD = 1.0  # in direction cosines, which leaves the corners above the horizon
ALL_SKY_SIZE = 64  # the least that is suggested when the horizon bounds the field

FRINGES_PER_VISIBILITY = 8
"""The most squares of the finest fringe that an image has for each visibility. Skies are mostly
empty, so it may be more than 1."""

BYTES_PER_PIXEL = 500
"""A generous figure for the facet workers' memory, when sub-bands are cleaned together."""

_FIRST_NULL = 1.22  # the radius of an evenly lit dish's main lobe, in wavelengths over diameters


@dataclass(frozen=True)
class ImagingLimits:
    """The figures of an observation that limit an image's resolution and field of view."""

    reach: float  # the greatest |u| or |v| of an unflagged sample, in wavelengths
    wavelength: float  # the longest, in metres
    channel_width: float  # the greatest, as a share of its frequency; 0 if it is not known
    dish: float  # the smallest diameter, in metres; 0 if it is not known
    visibilities: int = 0
    longest: float = 0.0  # a bound on |(u, v, w)| of the unflagged samples, or of all if asked
    depth: float = 0.0  # a bound on |w| of the unflagged samples
    band: tuple[float, float] | None = None  # the lowest and highest channels in Hz, if known
    probes: tuple[tuple[float, float, float, float, float], ...] = ()
    """If asked for: some samples' u, v and w in wavelengths, Hz, and how many each stands for."""


@dataclass(frozen=True)
class ImageSuggestion:
    """A suggested size and scale for an image, with the reasons for them."""

    image: ImageGeometry
    reasons: tuple[str, ...]

    @property
    def options(self) -> str:
        return f"{self.image.size_options} --scale {angle.text(self.image.pixel, 'asec')}"

    def __repr__(self) -> str:
        return "\n".join([*self.reasons, self.options])


def suggest(
    extents: Sequence[ImagingLimits],
    size: int | None = None,
    pixel: float | None = None,
    memory: float = math.inf,
) -> ImageSuggestion:
    """Suggest an image's size and pixel scale, for observations that are imaged together.

    Args:
        extents: of each observation.
        size: pixels along a side, which is kept if it is given.
        pixel: a pixel's width in radians, which is kept if it is given.
        memory: the bytes that all facet workers have together.
    """
    reach = max(each.reach for each in extents)
    if not reach:
        raise BadInputError("No unflagged baseline has any length: give --size and --scale.")
    if pixel is not None:
        ImageGeometry(SMALLEST_IMAGE, pixel)  # refuses one that is no use at any size
    reasons = []
    if pixel is None:
        coarsest = WIDEST_FIELD / max(SMALLEST_IMAGE, size or ALL_SKY_SIZE)
        pixel = _rounded_down(min(1 / (PIXELS_PER_FRINGE * reach), coarsest))
        reasons.append(
            f"The baselines reach {reach:,.0f} wavelengths in u or v, for a finest fringe of "
            f"{_format_angle(1 / reach)}; pixels of {_format_angle(pixel)} "
            f"put {1 / (reach * pixel):.0f} across it."
        )
    if size is None:
        field, reason = min(_useful_field_widths(extents, reach, pixel))
        size = _round_size(field / pixel, min(SIZES[1], WIDEST_FIELD / pixel))
        reasons.append(reason)
        if size > (most := max(SIZES[0], math.sqrt(memory / BYTES_PER_PIXEL))):
            size = _round_size(size, most)
            reasons.append("But the workers' memory may be too small to clean all of that.")
        reasons.append(f"So {size} pixels, which are {_format_angle(size * pixel)} across.")
    return ImageSuggestion(ImageGeometry(size, pixel), tuple(reasons))


def _useful_field_widths(
    extents: Sequence[ImagingLimits], reach: float, pixel: float
) -> Iterator[tuple[float, str]]:
    """Yield each limit on the field that is worth imaging, in radians, with a sentence for it."""
    yield WIDEST_FIELD, "Only the horizon is known to limit the field."
    if all(each.dish for each in extents):
        widest = max(extents, key=lambda each: each.wavelength / each.dish)
        lobe = 2 * _FIRST_NULL * widest.wavelength / widest.dish
        dishes = f"At the lowest frequency, a dish of {widest.dish:g} m"
        yield lobe, f"{dishes} has {_format_angle(lobe)} between its first nulls."
    elif width := max(each.channel_width for each in extents):
        sharp = 2 / (width * reach)  # at its edge, the finest fringe turns once across a channel
        yield sharp, f"The channels smear sources beyond {_format_angle(sharp)} across."
    if count := sum(each.visibilities for each in extents):
        filled = math.sqrt(count * FRINGES_PER_VISIBILITY) * max(1 / reach, pixel)
        yield filled, f"{count:,} visibilities can map a field of about {_format_angle(filled)}."


def _round_size(wanted: float, most: float) -> int:
    """Round an image's size up to one of 256, 384, 512, 768, ..., but not beyond `most`."""
    sizes = [SMALLEST_IMAGE * factor // 2 << power for power in range(12) for factor in (2, 3)]
    allowed = [size for size in sizes if size <= most] or sizes[:1]
    return next((size for size in allowed if size >= max(wanted, SIZES[0])), allowed[-1])


def _rounded_down(radians: float) -> float:
    """Round an angle down to two significant digits of arcseconds, as a user would type it."""
    arcseconds = radians / angle("1asec")
    power = math.floor(math.log10(arcseconds)) - 1
    return angle(f"{math.floor(arcseconds / 10**power)}e{power}asec")


def _format_angle(radians: float) -> str:
    large = (unit for unit in ("deg", "amin", "asec") if radians >= angle(f"2{unit}"))
    return angle.text(radians, next(large, "asec"), digits=3)
