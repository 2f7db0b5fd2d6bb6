"""A primary beam as a FITS cube."""

import re
import warnings
from pathlib import Path

import numpy as np
from astropy import units
from astropy.io import fits
from astropy.utils.exceptions import AstropyWarning

from skyfacet.errors import BadInputError
from skyfacet.formats.fits_axes import Axes
from skyfacet.science.primary_beam import SampledBeam

_SQUARE = 1e-6  # radians by which axes may be turned, as rounding leaves them
_ON_THE_SKY = re.compile("RA|DEC|.LON|.LAT|..LN|..LT")  # by paper II of the FITS WCS standard


def read_beam_cube(path: str | Path) -> SampledBeam:
    """Read the power of a beam, with axes east, north and FREQ. Of other axes the first is taken.

    The reference pixel is where the antennas point if the axes are celestial, and otherwise they
    are offsets from there. The cube must be as the sky sees it, averaged over any turning.
    """
    try:
        with warnings.catch_warnings(action="ignore", category=AstropyWarning):
            data, header = fits.getdata(path, header=True)
        axes = Axes.read(header)
        along = [name.upper().startswith("FREQ") for name in axes.types].index(True)
        data = data.reshape((1,) * (len(axes.types) - data.ndim) + data.shape)
        planes = np.moveaxis(data, -1 - along, -3)
        planes = planes.reshape(-1, *planes.shape[-3:])[0].astype(np.float64)
        unit = str(header.get(f"CUNIT{along + 1}") or "Hz").strip()
        hertz = units.Unit(unit.upper().replace("HZ", "Hz").replace("K", "k")).to(units.Hz)
    except (OSError, IndexError, KeyError, TypeError, ValueError, AttributeError):
        raise BadInputError(
            f"{path} is not a beam: give a FITS cube of power, with two axes on the sky and a FREQ "
            "axis in Hz."
        ) from None
    first, second = (name.upper().split("-")[0] for name in axes.types[:2])
    celestial = (first, second) == ("RA", "DEC")
    steps = np.diag(axes.matrix)
    crossed = np.abs(axes.matrix - np.diag(steps)).max(axis=1) > _SQUARE * np.abs(steps)
    other_axes = (
        along < 2 or any(map(_ON_THE_SKY.fullmatch, (first, second))) or first in ("M", "Y")
    )
    turned = crossed[[0, 1, along]].any() or (celestial and (axes.slanted or not axes.north_up))
    if turned or (other_axes and not celestial) or axes.types[along].upper().endswith("-LOG"):
        raise BadInputError(
            f"The axes of {path} are turned, exchanged or not equatorial: regrid it so that its "
            "first axis runs east or west, its second north or south, and FREQ in even steps."
        )

    def offsets(axis: int, count: int) -> np.ndarray:
        return (np.arange(count) + 1 - axes.pixels[axis]) * steps[axis]

    origin = np.zeros(2) if celestial else axes.values[:2]
    ls, ms = (np.radians(origin[k] + offsets(k, planes.shape[2 - k])) for k in (0, 1))
    frequencies = (axes.values[along] + offsets(along, len(planes))) * hertz
    unspaced = len(planes) > 1 and abs(steps[along] * hertz) <= 1  # the header gives no step
    if frequencies.min() < 1e6 or unspaced or min(np.ptp(ls), np.ptp(ms)) <= 0:
        raise BadInputError(f"Give {path} frequencies in Hz, and more than one pixel each way.")
    order, (east, north) = np.argsort(frequencies), np.radians(axes.values[:2]).tolist()
    powers = np.where(np.isfinite(planes), planes, np.nan)[order]
    return SampledBeam(powers, frequencies[order], ls, ms, (east, north) if celestial else None)
