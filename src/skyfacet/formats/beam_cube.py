"""A primary beam as a FITS cube. What is not positively recognised as its power is refused."""

import re
import warnings
from pathlib import Path

import numpy as np
from astropy import units
from astropy.io import fits
from astropy.utils.exceptions import AstropyWarning

from skyfacet.errors import BadInputError
from skyfacet.formats.fits_axes import Axes
from skyfacet.science.primary_beam import Floats, SampledBeam

_SQUARE = 1e-6  # radians by which axes may be turned, as rounding leaves them
_FLAT_SKY = 0.1  # radians, within which the usual projections agree to half a per cent
_POWERS = -0.01, 1.2  # a measured beam has noise, and a squint puts its peak off the centre
_NEARLY_ONE = 0.05
_CELESTIAL = "RA", "DEC"
_OFFSETS = ("L", "M"), ("X", "Y")
_PART_OF_A_VOLTAGE = re.compile(r".*[-_.](re|im|real|imag)\.fits", re.IGNORECASE)


def read_beam_cube(path: str | Path) -> SampledBeam:
    """Read a beam's power in Stokes I, from a cube with axes east, north and FREQ.

    The reference pixel is where the antennas point if the axes are celestial, and otherwise they
    are offsets from there. The cube must be as the sky sees it, averaged over any turning.
    """
    try:
        with warnings.catch_warnings(action="ignore", category=AstropyWarning):
            data, header = fits.getdata(path, header=True)
        axes = Axes.read(header)
        along = [name.upper().startswith("FREQ") for name in axes.types].index(True)
        cube = data.reshape((1,) * (len(axes.types) - data.ndim) + data.shape).T
        ls, ms = _offsets(path, axes, along, cube.shape)
        planes = _stokes_i(path, axes, along, cube).T.astype(np.float64)
        frequencies = _frequencies(path, header, axes, along, len(planes))
    except BadInputError:
        raise
    except (OSError, IndexError, KeyError, TypeError, ValueError, AttributeError):
        raise BadInputError(
            f"{path} is not a beam: give a FITS cube of power, with two axes on the sky and a FREQ "
            "axis in Hz."
        ) from None
    order, (east, north) = np.argsort(frequencies), np.radians(axes.values[:2]).tolist()
    reference = (east, north) if _sky_names(axes) == _CELESTIAL else None
    powers = _powers(path, header, planes)
    order = order[(powers[order] > 0).any(axis=(1, 2))]  # an imager leaves a flagged channel blank
    beam = SampledBeam(powers[order], frequencies[order], ls, ms, reference)
    _require_unit_power(path, beam)
    return beam


def _require_unit_power(path: str | Path, beam: SampledBeam) -> None:
    """Raise unless each plane is 1 at its origin, or at its peak, which a squint may have moved.

    An imager's picture that rises towards its edge lacks the pointing, and so cannot be judged.
    """
    for plane, hertz in zip(np.nan_to_num(beam.powers), beam.frequencies, strict=True):
        peak, centre = plane.max(), beam(np.zeros(1), np.zeros(1), hertz)[0]
        has_pointing = not beam.reference or plane[1:-1, 1:-1].max(initial=0) == peak
        if has_pointing and not any(abs(each - 1) <= _NEARLY_ONE for each in (peak, centre)):
            raise BadInputError(
                f"{path} peaks at {peak:.3g} at {hertz / 1e6:.6g} MHz, as a beam's power does not: "
                "scale each plane to 1 at the centre."
            )


def _sky_names(axes: Axes) -> tuple[str, ...]:
    return tuple(name.upper().strip(" +-").split("-")[0] for name in axes.types[:2])


def _offsets(path: str | Path, axes: Axes, along: int, shape: tuple[int, ...]) -> list[Floats]:
    """Return the radians east of each column, and north of each row. An axis -L runs west."""
    celestial, steps = _sky_names(axes) == _CELESTIAL, np.diag(axes.matrix)
    crossed = np.abs(axes.matrix - np.diag(steps)).max(axis=1) > _SQUARE * np.abs(steps)
    turned = crossed[[0, 1, along]].any() or (celestial and (axes.slanted or not axes.north_up))
    if turned or not (celestial or _sky_names(axes) in _OFFSETS):
        raise BadInputError(
            f"The axes of {path} are turned, exchanged or not equatorial: regrid it so that the "
            "first two run east and north, and name them RA and DEC, L and M, or X and Y."
        )
    offsets = [
        np.radians((np.arange(shape[k]) + 1 - axes.pixels[k]) * steps[k] + origin)
        * (-1 if axes.types[k].lstrip().startswith("-") else 1)
        for k, origin in enumerate(np.zeros(2) if celestial else axes.values[:2])
    ]
    if min(map(np.ptp, offsets)) <= 0:
        raise BadInputError(f"Give {path} more than one pixel each way.")
    is_wide = max(np.abs(each).max() for each in offsets) > _FLAT_SKY
    if celestial and is_wide and not axes.types[0].upper().endswith("SIN"):
        raise BadInputError(f"{path} is too wide for its projection: regrid it to RA---SIN.")
    return offsets


def _stokes_i(path: str | Path, axes: Axes, along: int, cube: np.ndarray) -> np.ndarray:
    """Return [x, y, frequency] of a cube whose axes are in the order of FITS."""
    places: list[int | slice] = []
    for axis, (name, length) in enumerate(zip(axes.types, cube.shape, strict=True)):
        codes = (axes.first_pixel[axis] + axes.matrix[axis, axis] * np.arange(length)).tolist()
        if axis in (0, 1, along):
            places.append(slice(None))
        elif name.upper() == "STOKES" and 1 in codes:
            places.append(codes.index(1))
        elif name.upper() != "STOKES" and length == 1:
            places.append(0)
        else:
            raise BadInputError(
                f"Axis {axis + 1} of {path} ({name or 'unnamed'}) has no plane of Stokes I: give "
                "the power in I, which for Jones matrices is half the sum of their |elements|^2."
            )
    return cube[tuple(places)]


def _frequencies(
    path: str | Path, header: fits.Header, axes: Axes, along: int, count: int
) -> Floats:
    """Return each plane's frequency in Hz. Uneven ones are listed as GFREQ1, GFREQ2 and so on."""
    unit = str(header.get(f"CUNIT{along + 1}") or "Hz").strip()
    hertz = units.Unit(unit.upper().replace("HZ", "Hz").replace("K", "k")).to(units.Hz)
    if header["GFREQ*"]:
        values = np.array([header.get(f"GFREQ{n + 1}", 0) for n in range(count)], float)
    elif axes.types[along].upper().endswith(("-LOG", "-TAB", "2F")):
        raise BadInputError(
            f"The axes of {path} are not linear: regrid it with FREQ in even steps, or list the "
            "frequencies as GFREQ1, GFREQ2 and so on."
        )
    else:
        values = axes.first_pixel[along] + axes.matrix[along, along] * np.arange(count)
    frequencies = values * hertz
    if frequencies.min() < 1e6 or (np.diff(np.sort(frequencies)) <= 1).any():
        raise BadInputError(f"Give {path} frequencies in Hz, with a different one for each plane.")
    return frequencies


def _powers(path: str | Path, header: fits.Header, planes: Floats) -> Floats:
    """Return a cube's values as shares of the power at the centre, and NaN where there are none."""
    unit = str(header.get("BUNIT") or "").strip().lower()
    described = f"{unit} {header.get('BTYPE') or ''}".lower()
    if _PART_OF_A_VOLTAGE.fullmatch(str(path)) or re.search("volt|jones|ampl|^v\\b", described):
        raise BadInputError(f"{path} holds voltages, by its name or header: give the beam's power.")
    powers = np.where(np.isfinite(planes), planes, np.nan)
    if unit in ("%", "percent", "per cent"):
        powers /= 100
    elif unit == "db":
        powers = 10 ** (powers.clip(max=100) / 10)
    known = powers[np.isfinite(powers)]
    low, high = known.min(initial=0), known.max(initial=0)
    if low < _POWERS[0] or not 0 < high <= _POWERS[1]:
        raise BadInputError(
            f"The values of {path} run from {low:.3g} to {high:.3g}, as a beam's power does not: "
            "scale it to 1 at the centre, or set BUNIT to % or dB."
        )
    return powers
