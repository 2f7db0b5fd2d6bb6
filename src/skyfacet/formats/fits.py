"""FITS images with WSClean's header, written and read a piece at a time.

Only reading needs astropy, which is slow to load.
"""

from __future__ import annotations

import json
import math
import os
import re
import warnings
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from datetime import datetime, timedelta
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.planes import PlaneAxes
from skyfacet.data.quantities import frequency
from skyfacet.data.sky import (
    NEARLY_CENTRED,
    SMALLEST_IMAGE,
    STOKES,
    UNSTATED_FRAME,
    ImageGeometry,
    Pointing,
    direction_text,
    same_centre,
)
from skyfacet.data.spectra import MAX_STEPS
from skyfacet.errors import BadInputError
from skyfacet.formats.fits_cards import Value, header_text
from skyfacet.formats.output import (
    UNLABELLED,
    ImageMetadata,
    Part,
    Piece,
    Tiles,
    read_padded,
)
from skyfacet.formats.pixel_file import RECORD_BYTES, PixelLayout, is_written, writing_pixels

if TYPE_CHECKING:
    from astropy.io import fits

    from skyfacet.formats.fits_axes import Axes

Role = Literal["model", "mask"]

_MJD_ZERO = datetime(1858, 11, 17)
_PIXELS_PER_READ = 2**22
_JUST_BELOW = 1 - 1e-13
_SCALE_TOLERANCE = 1e-9
_FLUX_UNIT = re.compile(r"(|m|u|k)(?:Jy|JY|jy)(?i:\s*/\s*pix(?:el)?|[ .]pix(?:el)?\^?-1)?")
_JANSKYS = {"": 1.0, "m": 1e-3, "u": 1e-6, "k": 1e3}
_SETTING = re.compile(r'([\w.]+) = "?([^"]*)')
_PLANE_OF_MODEL = re.compile(r"(?:t\d+-)?(?:\d+|cube)-(?:[IQUV]-)?model")
_CHANNELS_OUT = re.compile(r"-channels-?out\s*(\d+)")

NO_DATA = {"has_data": False}
"""What the provenance of a plane's model gains if the plane had no data. Its pixels are zeros."""


def borders_of(axes: PlaneAxes, bands: Sequence[int]) -> dict[str, Any]:
    """Return what the provenance of a model gains from the sub-bands that its file holds.

    That is the frequency at which each begins, and the last ends. A middle and a width do not show
    which channels a sub-band had, if those overlap or differ in width.
    """
    if axes.alignment or not axes.bands or len(bands) > MAX_STEPS:
        return {}

    def below(band: int) -> float | None:
        if not 0 < band < len(axes.bands):
            return None
        lower, upper = axes.bands[band - 1 : band + 1]
        top, bottom = lower.middle + lower.width / 2, upper.middle - upper.width / 2
        return min(max(top, (top + bottom) / 2), upper.first * _JUST_BELOW)

    return {"border": {str(n): below(band) for n, band in enumerate([*bands, bands[-1] + 1])}}


def sky_keywords(geometry: ImageGeometry, pointing: Pointing) -> dict[str, str | float]:
    """Return the FITS keywords that place an image on the sky, in frequency and in time."""
    scale, (height, width) = math.degrees(geometry.pixel), geometry.sides
    axes = [
        ("RA---SIN", width / 2 + 1, math.degrees(pointing.right_ascension), -scale, "deg"),
        ("DEC--SIN", height / 2 + 1, math.degrees(pointing.declination), scale, "deg"),
        ("FREQ", 1.0, pointing.frequency, pointing.bandwidth or 1.0, "Hz"),  # WCS forbids 0
        ("STOKES", 1.0, _stokes_code(pointing), 1.0, ""),
    ]
    start = _MJD_ZERO + timedelta(seconds=pointing.start)
    spectral_frame = _printable(pointing.spectral_frame.removeprefix(UNSTATED_FRAME))
    keywords: dict[str, str | float] = {
        "BTYPE": "Intensity",
        "ORIGIN": "Skyfacet",
        "TELESCOP": _printable(pointing.telescope),
        "OBJECT": _printable(pointing.field),
        "DATE-OBS": start.isoformat(timespec="milliseconds"),
        "MJD-OBS": pointing.start / 86400,
        "RADESYS": pointing.frame,
        **({"EQUINOX": 2000.0} if pointing.frame == "FK5" else {}),
        "LONPOLE": 180.0,
        **({"SPECSYS": spectral_frame} if spectral_frame else {}),
        **({"VISBITS": pointing.bits} if pointing.bits else {}),
        **{f"H5PARM{n}": _printable(each) for n, each in enumerate(pointing.h5parms, 1)},
    }
    for number, axis in enumerate(axes, start=1):
        for name, value in zip(("CTYPE", "CRPIX", "CRVAL", "CDELT", "CUNIT"), axis, strict=True):
            keywords[f"{name}{number}"] = value  # type: ignore[assignment]
    return keywords


def _printable(text: str) -> str:
    """Replace the characters that a FITS header cannot hold."""
    return re.sub("[^ -~]", "?", text)


def label_keywords(label: ImageMetadata) -> dict[str, str | float]:
    beam = label.beam
    angles = {"BMAJ": beam.major, "BMIN": beam.minor, "BPA": beam.angle} if beam else {}
    degrees = {name: math.degrees(angle) for name, angle in angles.items()}
    inexact = {"TOLERANC": label.tolerance} if label.tolerance else {}
    return {"BUNIT": label.unit.upper(), **degrees, **inexact}


def _history_lines(name: str, value: Any) -> Iterator[str]:
    """Yield a FITS HISTORY line for each setting, such as `settings.weighting.robust = 0.5`."""
    if isinstance(value, dict):
        for key, inner in value.items():
            yield from _history_lines(f"{name}.{key}" if name else key, inner)
    elif value is not None:
        yield f"{json.dumps(name)[1:-1]} = {json.dumps(value)}"  # so that it is all ASCII


def history_cards(label: ImageMetadata) -> list[tuple[str, str]]:
    return [("HISTORY", line) for line in _history_lines("", label.provenance)]


def provenance_in(header: fits.Header) -> dict[str, str]:
    """Read back what `history_cards` wrote, as text. Another program's file has none."""
    lines = header.get("HISTORY", ()) if header.get("ORIGIN") == "Skyfacet" else ()
    return {found[1]: found[2] for found in map(_SETTING.match, lines) if found}


def image_header(
    geometry: ImageGeometry,
    pointing: Pointing,
    dtype: str,
    label: ImageMetadata,
    part: Part | None = None,
) -> fits.Header:
    from astropy.io.fits import Header

    return Header.fromstring(image_header_text(geometry, pointing, dtype, label, part))


def image_header_text(
    geometry: ImageGeometry,
    pointing: Pointing,
    dtype: str,
    label: ImageMetadata,
    part: Part | None = None,
) -> str:
    """Return the header of an image of floats, or of a `part` of it, in whole records."""
    rows, columns = part or geometry.window
    sides = columns.stop - columns.start, rows.stop - rows.start, 1, 1
    keywords: dict[str, Value] = {"SIMPLE": True, "BITPIX": -8 * np.dtype(dtype).itemsize}
    keywords |= {"NAXIS": len(sides), **{f"NAXIS{n}": each for n, each in enumerate(sides, 1)}}
    keywords |= {"EXTEND": True, **sky_keywords(geometry, pointing), **label_keywords(label)}
    # A cut-out keeps the point at which the projection touches the sky, even if that is outside it.
    for axis, own in enumerate([columns, rows], 1):
        keywords[f"CRPIX{axis}"] = geometry.size / 2 + 1 - own.start
    return header_text(keywords, _history_lines("", label.provenance))


def write_image(
    path: str | Path,
    geometry: ImageGeometry,
    pointing: Pointing,
    pieces: Iterable[Piece],
    dtype: str = "float32",
    label: ImageMetadata = UNLABELLED,
    part: Part | None = None,
) -> None:
    """Write a FITS image from pieces that cover its square once, in any order.

    With a `part`, they need cover only that, which is all that the file has. It appears when whole.
    In a large export, `Tiles` that an earlier attempt has written are not fetched again.
    """
    head = image_header_text(geometry, pointing, dtype, label, part).encode("ascii")
    layout = PixelLayout(head, geometry, dtype, part)
    padding = bytes(-layout.pixel_bytes % RECORD_BYTES)
    if isinstance(pieces, Tiles) and is_written(path, layout, pieces, padding):
        with suppress(OSError):  # it may be another user's
            return os.utime(path)
    with writing_pixels(path, layout, isinstance(pieces, Tiles)) as file:
        file.fill(0, pieces)
        file.end_with(padding)
    return None


class Series(NamedTuple):
    """The run of an imager that wrote a file, and how many sub-bands it made, or else 0."""

    imager: str
    run: str  # its id or its command
    sub_bands: int


class FitsModel:
    """A model image whose header and pixels have all been checked. It is read in Jy/pixel.

    A cube has one plane for each of its `frequencies`, and is read as [plane, y, x].
    A plane is `blank` if its sub-band had no data: it is all NaN, or all 0 in a file that says so.

    A mask is read in the same way, but may have any unit, and serves for any Stokes parameter.

    Attributes:
        spectral_frame: That of the frequencies, or "" if they are simply the data's.
        series: If it is from WSClean, or holds planes that Skyfacet cleaned.
        borders: [plane, 2], in Hz, where each met its neighbours as it was cleaned, or NaN.
    """

    def __init__(self, path: str | Path, role: Role = "model", sub_band: bool = False) -> None:
        """A file that is one `sub_band` among others may be wholly blank."""
        from astropy.utils.exceptions import AstropyWarning

        from skyfacet.formats.fits_axes import Axes

        self.path, self._role = Path(path), role
        with warnings.catch_warnings(action="ignore", category=AstropyWarning), self._open() as hdu:
            sides, axes = self._width_and_height(hdu.shape), Axes.read(hdu.header)
            pixel, self._padding = self._pixel_scale(axes), self._padding_for(axes, sides)
            height, width = (sum(pad, n) for pad, n in zip(self._padding, sides[::-1], strict=True))
            self.geometry = ImageGeometry.rectangle(width, height, pixel)
            self._check_frame(hdu.header)
            self._janskys = self._janskys_per_unit(hdu.header) if role == "model" else 1.0
            self.dtype: Literal["float32", "float64"] = (
                "float32" if hdu.header["BITPIX"] == -32 and self._janskys == 1 else "float64"
            )
            if axes.centre is None:
                raise self._refusal(
                    "is at the north pole, and does not say which way up it is",
                    "set LONPOLE, which is 180 in most radio images",
                )
            self.centre = axes.centre
            self._stokes = dict(zip(axes.types, axes.first_pixel, strict=True)).get("STOKES")
            self._planes, self.frequencies, self.channel_width = self._find_planes(hdu, axes)
            # WSClean copies the data's frequencies, and calls them topocentric whatever they are.
            self.spectral_frame = "" if "WSCIMGWG" in hdu.header else axes.spectral_frame
            self.series, said = _series_in(hdu.header), provenance_in(hdu.header)
            edges = [float(said.get(f"border.{n}", "nan")) for n in range(len(self._planes) + 1)]
            self.borders = np.transpose([edges[:-1], edges[1:]])
            unweighted = hdu.header.get("WSCIMGWG") == 0 or said.get("has_data") == "false"
            self.blank = self._find_blank_planes(unweighted)
            if not (sub_band or self.frequencies[1:]) and self.blank[0]:
                self._require_finite([0])

    def check_pointing(self, pointing: Pointing) -> None:
        if self._role == "model" and self._stokes not in (None, _stokes_code(pointing)):
            raise self._refusal(
                f"is not Stokes {pointing.stokes}", f"give a Stokes {pointing.stokes} image"
            )
        wanted = pointing.direction
        if not same_centre(self.centre, wanted, self.geometry, NEARLY_CENTRED):
            raise self._refusal(
                f"is centred on {_format_direction(self.centre)}",
                f"regrid it to the observation's phase centre, {_format_direction(wanted)}, "
                f"or give --centre {direction_text(self.centre)}",
            )

    def read(self, y: slice, x: slice) -> NDArray[np.floating]:
        """Read the region [y, x] of the square around the model, in Jy/pixel.

        Each call opens the file afresh, so threads may share a model.
        """
        return read_padded(self.geometry, self._read_pixels, y, x)

    def _read_pixels(self, y: slice, x: slice) -> NDArray[np.floating]:
        wanted = [range(side)[own] for side, own in zip(self.geometry.sides, (y, x), strict=True)]
        planes = np.zeros((len(self._planes), *map(len, wanted)), self.dtype)
        stored, placed = [], []
        for own, side, (before, after) in zip(
            wanted, self.geometry.sides, self._padding, strict=True
        ):
            start, stop = max(own.start, before), min(own.stop, side - after)
            stored.append(slice(start - before, stop - before))
            placed.append(slice(start - own.start, stop - own.start))
        if all(each.start < each.stop for each in stored):
            with self._open() as hdu:
                for plane, index in zip(planes, self._planes, strict=True):
                    _read_section(hdu, index, stored[0], stored[1], plane[*placed])
        pixels = planes if self._planes[1:] else planes[0]
        return pixels if self._janskys == 1 else pixels * self._janskys

    @contextmanager
    def _open(self) -> Iterator[fits.PrimaryHDU]:
        from astropy.io import fits

        if not (self.path.is_file() and os.access(self.path, os.R_OK)):
            raise BadInputError(f"There is no readable file {self.path}: check its path.")
        try:
            with fits.open(self.path, memmap=False) as hdus:
                yield hdus[0]
        except BadInputError:
            raise
        except (OSError, EOFError, KeyError, TypeError, ValueError) as error:
            other = ', or a source list whose first line begins "Format ="' * (
                self._role == "model"
            )
            raise self._refusal(
                "is not a FITS image, or is truncated or damaged",
                f"give a complete FITS file{other}",
            ) from error

    def _width_and_height(self, shape: tuple[int, ...]) -> tuple[int, int]:
        if len(shape) < 2:
            raise self._refusal("has no image in its first HDU", "give a plain FITS image")
        return shape[-1], shape[-2]

    def _find_planes(
        self, hdu: fits.PrimaryHDU, axes: Axes
    ) -> tuple[list[tuple[int, ...]], list[float], float]:
        """Return the index of each plane, and any frequencies and their width, in Hz."""
        planes, axis = list(np.ndindex(hdu.shape[:-2])), axes.frequency_axis
        channels = hdu.header.get(f"NAXIS{axis + 1}", 1) if axis else 1
        if len(planes) != (channels if self._role == "model" else 1):
            wanted = "along an axis FREQ" if self._role == "model" else "at one frequency"
            raise self._refusal(f"has {len(planes)} planes", f"give one Stokes parameter {wanted}")
        if not axis:
            return planes, [], 0.0
        values = axes.first_pixel[axis] + axes.matrix[axis, axis] * np.arange(channels)
        hertz = frequency.spellings.get(str(hdu.header.get(f"CUNIT{axis + 1}", "")).strip(), 1.0)
        width = axes.matrix[axis, axis] * hertz
        # WSClean's is two channels short if they descend, so only its sign keeps differences right.
        return planes, (values * hertz).tolist(), width if "WSCIMGWG" in hdu.header else abs(width)

    def _padding_for(self, axes: Axes, sides: tuple[int, int]) -> list[tuple[int, int]]:
        """Return the zeros before and after y, and x, that give the model an image's even sides."""
        padding, least = [], SMALLEST_IMAGE // 2 if max(sides) < SMALLEST_IMAGE else 1
        for side, given in zip(sides, axes.pixels[:2].tolist(), strict=True):
            centre, half = round(given) - 1, max(math.ceil(side / 2), least)
            if abs(given - 1 - centre) > 1e-6 or abs(centre - side / 2) > 0.5:
                raise self._refusal(
                    f"has its reference pixel at {axes.pixels[:2].tolist()}",
                    f"regrid it so that CRPIX1 = {sides[0] // 2 + 1} and "
                    f"CRPIX2 = {sides[1] // 2 + 1}",
                )
            padding.append((half - centre, half + centre - side))
        return padding[::-1]

    def _pixel_scale(self, axes: Axes) -> float:
        if axes.types[:2] != ["RA---SIN", "DEC--SIN"] or axes.slanted:
            raise self._refusal(
                "has a slant projection" if axes.slanted else f"has the axes {axes.types[:2]}",
                "regrid it to the plain projection RA---SIN, DEC--SIN",
            )
        (east, skew_x), (skew_y, north) = axes.matrix[:2, :2]
        if not axes.north_up or max(abs(skew_x), abs(skew_y)) > _SCALE_TOLERANCE * abs(north):
            raise self._refusal("is rotated", "regrid it with north up")
        if not (north > 0 and math.isclose(-east, north, rel_tol=_SCALE_TOLERANCE)):
            raise self._refusal(
                f"has pixel scales of {east:.10g} and {north:.10g} degrees",
                "regrid it so that CDELT2 is positive and CDELT1 = -CDELT2",
            )
        return math.radians(north)

    def _janskys_per_unit(self, header: fits.Header) -> float:
        """Return the janskys that a pixel value of 1 stands for, from the header's BUNIT.

        Without BUNIT, it is 1.
        """
        unit = str(header.get("BUNIT") or "Jy").strip() or "Jy"
        if match := _FLUX_UNIT.fullmatch(unit):
            return _JANSKYS[match[1]]
        raise self._refusal(
            f"is in {unit}",
            "give a model in Jy/pixel, such as the -model.fits of a cleaning, or correct BUNIT",
        )

    def _check_frame(self, header: fits.Header) -> None:
        """Raise unless the FITS header's coordinates are in J2000 or ICRS, as observations are.

        The defaults are those of paper II of the WCS standard.
        """
        equinox = float(str(header.get("EQUINOX", header.get("EPOCH", 2000))).lstrip("JB"))
        default = "FK4" if equinox < 1984 else "FK5"
        frame = str(header.get("RADESYS", header.get("RADECSYS")) or default).strip().upper()
        if frame != "ICRS" and (frame, equinox) != ("FK5", 2000):
            name = f"{frame} at the equinox {equinox:g}" if frame == "FK5" else frame
            name = f"{frame} (B1950)" if frame.startswith("FK4") else name
            raise self._refusal(f"has coordinates in {name}", "regrid it to J2000")

    def _strips(self) -> Iterator[tuple[int, NDArray[np.floating]]]:
        """Yield all the pixels as [plane, y, x], in strips, each with its first y."""
        height, width = self.geometry.sides
        step = max(1, _PIXELS_PER_READ // (width * len(self._planes)))
        for top in range(0, height, step):
            yield (
                top,
                np.array(
                    self._read_pixels(slice(top, top + step), slice(None)), ndmin=3, copy=None
                ),
            )

    def _find_blank_planes(self, unweighted: bool) -> NDArray[np.bool_]:
        """Return which planes are blank, or raise if any other has a pixel that is not finite."""
        finite, nan, zero = np.ones((3, len(self._planes)), bool)
        for _, pixels in self._strips():
            finite &= np.isfinite(pixels).all(axis=(1, 2))
            nan &= np.isnan(pixels).all(axis=(1, 2))
            zero &= ~pixels.any(axis=(1, 2))
        if not (finite | nan).all():
            self._require_finite(np.flatnonzero(~nan).tolist())
        return nan | (zero & unweighted)

    def _require_finite(self, planes: list[int]) -> None:
        for top, pixels in self._strips():
            if not (finite := np.isfinite(pixels[planes])).all():
                y, x = np.unravel_index(finite.argmin(), finite.shape)[-2:]
                raise self._refusal(
                    f"has NaN or infinite pixels, the first at x = {x}, y = {top + y}",
                    "set them to 0",
                )

    def _refusal(self, problem: str, remedy: str) -> BadInputError:
        return BadInputError(f"The {self._role} {self.path} {problem}: {remedy}.")


def _series_in(header: fits.Header) -> Series | None:
    if "WSCIMGWG" in header:  # its cards have lost their last spaces
        command = "".join(card.ljust(72) for card in header.get("HISTORY", ()))
        return Series("WSClean", command, int([0, *_CHANNELS_OUT.findall(command)][-1]))
    said = provenance_in(header)
    if _PLANE_OF_MODEL.fullmatch(said.get("product", "")):
        return Series("Skyfacet", said.get("run", ""), int(said.get("settings.channels_out", 0)))
    return None


def _stokes_code(pointing: Pointing) -> float:
    """Return the FITS code of the Stokes parameter, on the STOKES axis."""
    return STOKES.index(pointing.stokes) + 1.0


def _format_direction(direction: Iterable[float]) -> str:
    right_ascension, declination = map(math.degrees, direction)
    return f"RA {right_ascension % 360:.7f}, Dec {declination:.7f} degrees"


def _read_section(
    hdu: fits.PrimaryHDU, index: Sequence[int], y: slice, x: slice, out: NDArray[np.floating]
) -> None:
    """Read a region of one plane by strips of whole rows. Astropy reads others row by row."""
    step = max(1, _PIXELS_PER_READ // hdu.shape[-1])
    for first in range(y.start, y.stop, step):
        strip = hdu.section[(*index, slice(first, min(first + step, y.stop)))]
        out[first - y.start :][: len(strip)] = strip[:, x]
