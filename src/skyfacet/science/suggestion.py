"""Suggesting an image's size and scale, from the data's resolution and field of view."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from skyfacet.data.quantities import angle
from skyfacet.data.sky import SMALLEST_IMAGE, ImageGeometry
from skyfacet.errors import BadInputError

PIXELS_PER_FRINGE = 4
SIZES = (256, 65_536)  # the least and the most that are suggested
WIDEST_FIELD = 1.0  # in direction cosines, which leaves the corners above the horizon

_FIRST_NULL = 1.22  # the radius of an evenly lit dish's main lobe, in wavelengths over diameters


@dataclass(frozen=True)
class ImagingLimits:
    """The figures of an observation that limit an image's resolution and field of view."""

    reach: float  # the greatest |u| or |v| of an unflagged sample, in wavelengths
    wavelength: float  # the longest, in metres
    channel_width: float  # the greatest, as a share of its frequency; 0 if it is not known
    dish: float  # the smallest diameter, in metres; 0 if it is not known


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
    extents: Sequence[ImagingLimits], size: int | None = None, pixel: float | None = None
) -> ImageSuggestion:
    """Suggest an image's size and pixel scale, for observations that are imaged together.

    A size or a pixel that is given is kept.
    """
    reach = max(each.reach for each in extents)
    if not reach:
        raise BadInputError("No unflagged baseline has any length: give --size and --scale.")
    if pixel is not None:
        ImageGeometry(SMALLEST_IMAGE, pixel)  # refuses one that is no use at any size
    reasons = []
    if pixel is None:
        pixel = _rounded_down(1 / (PIXELS_PER_FRINGE * reach))
        reasons.append(
            f"The baselines reach {reach:,.0f} wavelengths in u or v, for a finest fringe of "
            f"{_format_angle(1 / reach)}; pixels of {_format_angle(pixel)} "
            f"put {PIXELS_PER_FRINGE} across it."
        )
    if size is None:
        field, reason = _useful_field_width(extents, reach)
        size = _round_size(field / pixel, min(SIZES[1], WIDEST_FIELD / pixel))
        reasons.append(reason)
        reasons.append(f"So {size} pixels, which are {_format_angle(size * pixel)} across.")
    return ImageSuggestion(ImageGeometry(size, pixel), tuple(reasons))


def _useful_field_width(extents: Sequence[ImagingLimits], reach: float) -> tuple[float, str]:
    """Return the widest field that is worth imaging, in radians, and a sentence that says why."""
    if all(each.dish for each in extents):
        widest = max(extents, key=lambda each: each.wavelength / each.dish)
        lobe = 2 * _FIRST_NULL * widest.wavelength / widest.dish
        dishes = f"At the lowest frequency, a dish of {widest.dish:g} m"
        return lobe, f"{dishes} has {_format_angle(lobe)} between its first nulls."
    unknown = "The dishes' size is not known"
    if width := max(each.channel_width for each in extents):
        sharp = 2 / (width * reach)  # at its edge, the finest fringe turns once across a channel
        return (
            sharp,
            f"{unknown}, and the channels smear sources beyond {_format_angle(sharp)} across.",
        )
    return WIDEST_FIELD, f"{unknown}, nor is the channels' width, so nothing limits the field."


def _round_size(wanted: float, most: float) -> int:
    """Round an image's size up to one of 256, 384, 512, 768, ..., but not beyond `most`."""
    sizes = [SIZES[0] * factor // 2 << power for power in range(9) for factor in (2, 3)]
    allowed = [size for size in sizes if size <= most] or sizes[:1]
    return next((size for size in allowed if size >= wanted), allowed[-1])


def _rounded_down(radians: float) -> float:
    """Round an angle down to two significant digits of arcseconds, as a user would type it."""
    arcseconds = radians / angle("1asec")
    power = math.floor(math.log10(arcseconds)) - 1
    return angle(f"{math.floor(arcseconds / 10**power)}e{power}asec")


def _format_angle(radians: float) -> str:
    large = (unit for unit in ("deg", "amin", "asec") if radians >= angle(f"2{unit}"))
    return angle.text(radians, next(large, "asec"), digits=3)
