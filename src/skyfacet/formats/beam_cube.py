"""A primary beam as a FITS cube."""

import warnings
from pathlib import Path

import numpy as np
from astropy.io import fits
from astropy.utils.exceptions import AstropyWarning

from skyfacet.errors import BadInputError
from skyfacet.formats.fits_axes import Axes
from skyfacet.science.primary_beam import SampledBeam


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
    except (OSError, IndexError, KeyError, TypeError, ValueError, AttributeError):
        raise BadInputError(
            f"{path} is not a beam: give a FITS cube of power, with two axes on the sky and a FREQ "
            "axis in Hz."
        ) from None

    def offsets(axis: int, count: int) -> np.ndarray:
        return (np.arange(count) + 1 - axes.pixels[axis]) * axes.matrix[axis, axis]

    origin = np.zeros(2) if axes.types[0].startswith("RA") else axes.values[:2]
    ls, ms = (np.radians(origin[k] + offsets(k, planes.shape[2 - k])) for k in (0, 1))
    frequencies = axes.values[along] + offsets(along, len(planes))
    if frequencies.min() < 1e6 or min(np.ptp(ls), np.ptp(ms)) <= 0:
        raise BadInputError(f"Give {path} frequencies in Hz, and more than one pixel each way.")
    order = np.argsort(frequencies)
    return SampledBeam(np.nan_to_num(planes[order]), frequencies[order], ls, ms)
