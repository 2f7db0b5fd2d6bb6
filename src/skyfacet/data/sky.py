"""The image's pixels and where they lie on the sky."""

import dataclasses
import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Literal

from skyfacet.errors import BadInputError

HALF_POWER = 4 * math.log(2)
"""A Gaussian is exp(-HALF_POWER x^2), for x in full widths at half maximum."""

SPEED_OF_LIGHT = 299_792_458.0
SAME_TIME = 1e-3  # seconds: how far the times of a copy of a set may be from its own
DAYTIME = 6 * 3600  # seconds: a longer pause ends a night
HIGHEST_DECLINATION = math.pi / 2 + 1e-5  # radians, which allows for a pole at 1.5708
SMALLEST_IMAGE = 32
LARGEST_IMAGE = 2**31  # far beyond any cluster's memory, and safe in any arithmetic
SMALLEST_PIXEL = 1e-15  # radians: far below any telescope's beam, and safe to square
SAFE_FIELD_DEGREES = 63  # size times scale, for any size; most sizes can be somewhat wider
ROUNDED_BITS = range(8, 17)
"""The choices of `ingest --bits`."""

_MOST_H5PARMS = 9
_LATEST_START = 5e10  # seconds, either side of MJD 0: further dates cannot be written in FITS
_SAME_SCALE = 1e-12  # more than a header's degrees lose of a pixel's radians

DIRECTION_ROUNDING = 4e-15
"""Radians: what writing a direction in degrees and reading it again may lose."""

NEARLY_CENTRED = 0.01
"""Pixels: enough for a header that rounds its degrees. A mask may be so far off, and data are
shifted so far to meet a model."""

_SAME_CENTRE = 5e-8  # pixels, which turns a phase by up to 2e-7

SAME_POINTING = 1e-6
"""Antennas whose directions differ by fewer radians than this have the same primary beam."""

TOPOCENTRIC = "TOPOCENT"
"""The frame of frequencies as the telescope received them, which is taken if none is stated."""

UNSTATED_FRAME = "UNSTATED"
"""That of data which call it REST or undefined. Their writer may have meant any, or set none."""

Site = tuple[float, float, float]
"""The place of a telescope, in metres from the Earth's centre (ITRF)."""

Direction = tuple[float, float]
"""A right ascension and a declination, in radians."""

Stokes = Literal["I", "Q", "U", "V"]
STOKES: tuple[Stokes, ...] = ("I", "Q", "U", "V")
"""The Stokes parameters, in the order of their codes in FITS and casacore, which count from 1."""


@dataclass(frozen=True)
class ImageGeometry:
    """A square image of `size` pixels, each `pixel` radians wide.

    Arrays are indexed [y, x], as FITS stores them, with
    l = (size/2 - x) pixel and m = (y - size/2) pixel.

    An image that is not square has a `shape`. The square around it is still what is computed and
    stored, but only its `window` is cleaned and given to the user.
    """

    size: int
    pixel: float
    shape: tuple[int, int] | None = None  # height and width, of which the greater is `size`

    def __post_init__(self) -> None:
        if abs(self.size) > LARGEST_IMAGE:
            raise BadInputError(f"Give an image size from {SMALLEST_IMAGE} to {LARGEST_IMAGE:,}.")
        if self.size < SMALLEST_IMAGE or self.size % 2:
            nearest = max(SMALLEST_IMAGE, self.size + self.size % 2)
            raise BadInputError(
                f"The image size must be even and at least {SMALLEST_IMAGE}: "
                f"use {nearest} instead of {self.size}."
            )
        if not (math.isfinite(self.pixel) and self.pixel >= SMALLEST_PIXEL):
            raise BadInputError("The pixel scale must be a positive angle, such as 2.5asec.")
        if self.size * self.pixel >= math.sqrt(2):
            raise field_too_wide(self.size)
        if self.shape and not (self.size == max(self.shape) > min(self.shape) >= 2):
            raise BadInputError("Give a width and a height that differ, and the greater as size.")
        if self.shape and min(self.shape) % 2:
            odd = min(self.shape)
            raise BadInputError(f"The image's sides must be even: use {odd + 1} instead of {odd}.")

    @classmethod
    def rectangle(cls, width: int, height: int, pixel: float) -> "ImageGeometry":
        return cls(max(width, height), pixel, None if width == height else (height, width))

    @property
    def sides(self) -> tuple[int, int]:
        """The height and the width of the image that the user sees."""
        return self.shape or (self.size, self.size)

    @property
    def window(self) -> tuple[slice, slice]:
        """The [y, x] part of the square that the user sees. Both have the same centre."""
        y, x = (slice((self.size - each) // 2, (self.size + each) // 2) for each in self.sides)
        return y, x

    def has_pixels_of(self, other: "ImageGeometry") -> bool:
        return other.size == self.size and abs(other.pixel / self.pixel - 1) <= _SAME_SCALE

    def require_pixels_of(self, model: "ImageGeometry") -> None:
        """Raise `BadInputError` unless a model or mask has this image's size and pixel scale."""
        if not self.has_pixels_of(model):
            scale = math.degrees(model.pixel) * 3600
            raise BadInputError(
                "The model or mask has other pixels than the image: "
                f"ask for {model.size_options} --scale {scale:.15g}asec, or regrid it."
            )

    @property
    def size_options(self) -> str:
        """The options of the command that ask for this many pixels."""
        height, width = self.sides
        return f"--size {width} --height {height}" if self.shape else f"--size {width}"

    @property
    def max_abs_n_minus_one(self) -> float:
        """The largest |n - 1| in the image, reached at a corner, which scales the w term."""
        radius_squared = (self.size * self.pixel) ** 2 / 2
        return radius_squared / (1 + math.sqrt(1 - radius_squared))


def field_too_wide(size: int) -> BadInputError:
    """Return the error for an image of `size` pixels whose corners or padding pass the horizon."""
    arcseconds = SAFE_FIELD_DEGREES * 3600 / size
    return BadInputError(
        "The corners of this field reach the horizon: keep size times scale below "
        f"{SAFE_FIELD_DEGREES} degrees, which is a scale of {arcseconds:.4g}asec at this size."
    )


@dataclass(frozen=True)
class Pointing:
    """The phase centre, band, start time, telescope, Stokes parameter and field of some data.

    These are what an image's header and its primary beam need.
    """

    right_ascension: float  # radians, J2000
    declination: float
    frequency: float  # the middle of the band, Hz
    bandwidth: float
    start: float = 0.0  # seconds since MJD 0, as in a Measurement Set
    telescope: str = ""
    stokes: Stokes = "I"
    field: str = ""  # its name
    # A file's fingerprint is made from the repr, so these count in it only if they are unusual.
    frame: Literal["FK5", "ICRS"] = dataclasses.field(default="FK5", repr=False)
    beam_centre: Direction | None = dataclasses.field(default=None, repr=False)
    """Where the antennas pointed, if that is not the phase centre of the data as they were read."""
    mixed_pointings: bool = dataclasses.field(default=False, repr=False)
    pointing_spread: float | None = dataclasses.field(default=None, repr=False, compare=False)
    """Radians from `aim` to the furthest place at which one of its files is known to point, if
    that was measured. No fingerprint has it."""
    mixed_dishes: bool = dataclasses.field(default=False, repr=False)
    spectral_frame: str = dataclasses.field(default=TOPOCENTRIC, repr=False)
    """That of the frequencies, as FITS names it, or "" if they differ. No fingerprint has it."""
    clock_offset: float = dataclasses.field(default=0.0, repr=False)
    """Seconds by which its files' own times are ahead of those that are stored, which are UTC."""
    h5parms: tuple[str, ...] = dataclasses.field(default=(), repr=False, compare=False)
    """The first few that corrected its files at the ingest, each with the tables and the direction
    that were taken. No fingerprint has them."""
    bits: int = dataclasses.field(default=0, repr=False, compare=False)
    """To which the ingest rounded the visibilities' real and imaginary parts, or 0 if it did not.
    Of data that are put together, it is the fewest."""

    def __post_init__(self) -> None:
        figures = (
            self.right_ascension,
            self.declination,
            self.frequency,
            self.bandwidth,
            self.pointing_spread or 0.0,
            self.clock_offset,
        )
        if not (all(map(math.isfinite, figures)) and abs(self.start) < _LATEST_START):
            raise BadInputError(
                "The phase centre, frequency, bandwidth or start time is not a usable number: "
                "repair the observation's metadata."
            )
        check_direction(self.beam_centre)
        if len(self.h5parms) > _MOST_H5PARMS:
            raise BadInputError(f"Name at most {_MOST_H5PARMS} H5parms in a pointing.")
        if self.bits and self.bits not in ROUNDED_BITS:
            raise BadInputError(f"Round to between 8 and 16 bits, not {self.bits}.")

    @property
    def aim(self) -> Direction:
        """Where the antennas pointed, if this is an observation's own pointing."""
        return self.beam_centre or self.direction

    @property
    def spread_is_unknown(self) -> bool:
        """Whether its pointings differ by an amount that nobody noted, as 111f88ec did not."""
        return self.mixed_pointings and self.pointing_spread is None

    @property
    def peculiarities(self) -> dict[str, object]:
        """The fields that a fingerprint adds to the repr, where they do not have their defaults."""
        hidden = (
            each
            for each in dataclasses.fields(self)
            if not each.repr and each.name not in ("spectral_frame", "pointing_spread", "h5parms")
        )
        return {f.name: value for f in hidden if (value := getattr(self, f.name)) != f.default}

    @property
    def direction(self) -> Direction:
        return self.right_ascension, self.declination

    def at(self, centre: Direction | None) -> "Pointing":
        """Return this pointing with its phase centre moved, unless `centre` is None."""
        return replace(self, right_ascension=centre[0], declination=centre[1]) if centre else self


def joined_h5parms(pointings: Iterable[Pointing]) -> tuple[str, ...]:
    """List the H5parms of data that are put together, as far as a header has room for them."""
    labels = dict.fromkeys(label for each in pointings for label in each.h5parms)
    return tuple(labels)[:_MOST_H5PARMS]


def fewest_bits(pointings: Iterable[Pointing]) -> int:
    """Return the `bits` of data that are put together."""
    return min((each.bits for each in pointings if each.bits), default=0)


def shared_spectral_frame(frames: Iterable[str]) -> str:
    """Return the frame that all these frequencies have, or "" if they differ."""
    first, *others = set(frames)
    return "" if others else first


def stokes_in(text: str) -> tuple[Stokes, ...]:
    """Parse text such as I, QU or iquv into Stokes parameters, in their usual order."""
    letters = text.upper().replace(",", "")
    found = tuple(each for each in STOKES if each in letters)
    if not found or len(found) != len(letters):
        raise BadInputError(f"{text[:20]!r} is not a set of Stokes parameters: write I, Q or IQUV.")
    return found


def one_stokes(text: str) -> Stokes:
    """Parse the Stokes parameter of a predict, which has only one."""
    first, *others = stokes_in(text)
    if others:
        raise BadInputError(f"A predict is of one Stokes parameter: write {first}, and not {text}.")
    return first


def stokes_name(name: str, stokes: Stokes) -> str:
    """Return the name of the observation that holds one Stokes parameter of the data `name`."""
    return name if stokes == "I" else f"{name}.{stokes}"


def partner_name(name: str) -> str | None:
    """Return NAME.U for NAME.Q and the reverse, which the feeds' turning mixes, or else None."""
    ending = {".Q": ".U", ".U": ".Q"}.get(name[-2:])
    return name[:-2] + ending if ending else None


def stokes_read(stokes: str | None, parang: bool) -> str | None:
    """Return the Stokes parameters that are read to image these, perhaps in the sky's frame."""
    if not (parang and stokes and {"Q", "U"} & {*stokes_in(stokes)}):
        return stokes
    return "".join(sorted({*stokes_in(stokes), "Q", "U"}))


def stokes_sibling_names(name: str) -> list[str]:
    """Return the observation names NAME, NAME.Q, NAME.U and NAME.V, given any one of them."""
    stem, _, ending = name.rpartition(".")
    return [stokes_name(stem if stem and ending in STOKES[1:] else name, each) for each in STOKES]


@dataclass(frozen=True)
class Beam:
    """An elliptical Gaussian beam: its full widths at half maximum, and its position angle.

    All in radians.
    """

    major: float
    minor: float
    angle: float  # of the major axis, from north through east


def check_direction(direction: Direction | None) -> None:
    if direction and not (abs(direction[0]) <= math.tau and abs(direction[1]) <= math.pi / 2):
        raise BadInputError(
            "Give a right ascension within 24 hours, and a declination from -90 to 90 degrees."
        )


def direction_text(direction: Sequence[float]) -> str:
    """Format a direction as the option --centre takes it, with every digit that it has."""
    return " ".join(f"{math.degrees(each)!r}deg" for each in direction)


def same_centre(
    one: Direction, other: Direction, image: ImageGeometry, pixels: float = _SAME_CENTRE
) -> bool:
    """Return whether an image's pixels lie in the same places about either centre.

    Near a pole, centres that are very close may still have different norths.
    """
    turn = abs(math.remainder(one[0] - other[0], math.tau) * math.sin(one[1]))
    moved = separation(one, other) + turn * image.size * image.pixel / math.sqrt(2)
    return moved <= max(pixels * image.pixel, DIRECTION_ROUNDING)


def is_rounding_of(written: Direction, exact: Direction) -> bool:
    """Return whether one direction is what a FITS header keeps of another, in 12 to 15 digits.

    AIPS writes 12, CASA 13 and WSClean 15.
    """

    def is_rounded(found: float, degrees: float) -> bool:
        degrees += 360 * round((found - degrees) / 360)
        kept = (float(f"{degrees:.{digits}g}") for digits in range(12, 16))
        return any(math.isclose(found, each, rel_tol=5e-16) for each in (degrees, *kept))

    return all(map(is_rounded, map(math.degrees, written), map(math.degrees, exact)))


def separation(one: Sequence[float], other: Sequence[float]) -> float:
    """Return the angle between two directions (right ascension, declination), in radians."""
    east, north = (math.sin((a - b) / 2) ** 2 for a, b in zip(one, other, strict=True))
    haversine = north + math.cos(one[1]) * math.cos(other[1]) * east
    return 2 * math.asin(math.sqrt(min(abs(haversine), 1)))
