"""A catalogue of sources, and a model's components in the text format of WSClean and DP3."""

import math
from collections.abc import Iterable, Sequence
from itertools import count
from pathlib import Path

import numpy as np
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.table import QTable
from astropy.wcs import WCS
from numpy.typing import NDArray

from skyfacet.data.sky import Beam, ImageGeometry, Pointing
from skyfacet.data.spectra import ImagedBand, flux_frequency, weighted_bands
from skyfacet.formats.fits import sky_keywords
from skyfacet.formats.output import Piece, atomic_output

_COLUMNS = (
    "Name, Type, Ra, Dec, {fluxes}, {terms}, LogarithmicSI, "
    "ReferenceFrequency='{frequency}', MajorAxis, MinorAxis, Orientation"
)
_ROWS_AT_ONCE = 64
_DECIMALS = 12  # of a second: baselines across the Earth need all that double precision holds


def source_table(
    sources: NDArray[np.void],
    geometry: ImageGeometry,
    pointing: Pointing,
    beam: Beam,
    bands: Sequence[ImagedBand] = (),
) -> QTable:
    """Build an astropy table of the sources, brightest first.

    A source is resolved if its components spread over more than the beam. It is blended if it
    shares its island with others, in which case only the flux of the island is sure.
    Fluxes are means by the imaging weights of the `bands`, which also give the table its frequency.
    """
    sources = sources[np.argsort(-np.abs(sources["flux"]), kind="stable")]
    ra, dec = _celestial_wcs(geometry, pointing).pixel_to_world_values(sources["x"], sources["y"])
    width = sources["width"] * geometry.pixel
    columns = {
        "position": SkyCoord(ra, dec, unit="deg", frame=pointing.frame.lower()),
        "flux": sources["flux"] * units.Jy,
        "peak": sources["peak"] * (units.Jy / units.beam),
        "width": (width * units.rad).to(units.arcsec),
        "spectral_index": sources["spectral_index"],
        "resolved": width > math.sqrt(beam.major * beam.minor),
        "x": sources["x"] - geometry.window[1].start,
        "y": sources["y"] - geometry.window[0].start,
    }
    if not np.isnan(sources["island_flux"]).any():
        columns["blended"] = sources["island_sources"] > 1
        columns["island_flux"] = sources["island_flux"] * units.Jy
    if not np.isnan(sources["noise"]).any():
        columns |= _fitted_columns(sources, geometry, pointing)
    return QTable(columns, meta={"frequency": flux_frequency(weighted_bands(bands, pointing))})


def _fitted_columns(
    sources: NDArray[np.void], geometry: ImageGeometry, pointing: Pointing
) -> dict[str, units.Quantity]:
    """Return the local noise, and each source's Gaussian with its errors along the image's axes."""
    wcs, pixel = _celestial_wcs(geometry, pointing), (geometry.pixel * units.rad).to(units.arcsec)
    ra, dec = wcs.pixel_to_world_values(sources["fit_x"], sources["fit_y"])
    columns = {
        "noise": sources["noise"] * (units.Jy / units.beam),
        "fit_ra": ra % 360 * units.deg,
        "fit_ra_error": sources["fit_x_error"] * pixel,
        "fit_dec": dec * units.deg,
        "fit_dec_error": sources["fit_y_error"] * pixel,
    }
    radian = (1 * units.rad).to(units.deg)
    for name, unit in {
        "fit_flux": units.Jy,
        "major": pixel,
        "minor": pixel,
        "angle": radian,
    }.items():
        columns |= {each: sources[each] * unit for each in (name, f"{name}_error")}
    return columns


def write_catalogue(path: str | Path, table: QTable) -> None:
    """Write a `source_table` as ECSV, which astropy and TOPCAT read."""
    with atomic_output(path, replace=True) as draft:
        table.write(draft, format="ascii.ecsv")


def write_components(
    path: str | Path,
    geometry: ImageGeometry,
    pointing: Pointing,
    pieces: Iterable[Piece],
    reference: float | None = None,
) -> None:
    """Write a point for each pixel of a model that is not 0, as WSClean's -save-source-list does.

    The list therefore predicts the same visibilities as the model.

    Args:
        path: The text file.
        geometry: The model's pixels.
        pointing: Its centre, frequency and Stokes parameter. For Q, U or V, the column I is 0.
        pieces: Parts of the model in Jy/pixel that cover it once. One is held at a time.
        reference: If the model has a spectrum, its reference frequency in Hz. The pieces are then
            [term, y, x], and the later terms are listed as an ordinary polynomial. DP3 takes
            `SpectralIndex` to be of I, so those of Q are in `SpectralIndexQ`, which it refuses.
    """
    wcs, written = _celestial_wcs(geometry, pointing), 0
    frequency = f"{reference:.17g}" if reference else f"{pointing.frequency:.10g}"
    fluxes, stokes_i = ("I", "") if pointing.stokes == "I" else (f"I, {pointing.stokes}", "0,")
    spectral = "SpectralIndex" + (pointing.stokes if reference and stokes_i else "")
    header = _COLUMNS.format(fluxes=fluxes, terms=spectral, frequency=frequency)
    ra, dec = (separator.join(["%s%02d", "%02d", f"%02d.%0{_DECIMALS}d"]) for separator in ":.")
    with atomic_output(path, replace=True) as draft, draft.open("w") as file:
        print("Format =", header, file=file)
        for top, left, pixels in pieces:
            terms = pixels if reference else pixels[None]
            slopes = ",".join(["%.9g"] * (len(terms) - 1))
            line = f"s0c%d,POINT,{ra},{dec},{stokes_i}%.9g,[{slopes}],false,{frequency},,,\n"
            for first in range(0, terms.shape[1], _ROWS_AT_ONCE):
                some = terms[:, first : first + _ROWS_AT_ONCE]
                rows, columns = np.nonzero(some.any(axis=0))
                ras, decs = wcs.pixel_to_world_values(left + columns, top + first + rows)
                places = *_sexagesimal(ras % 360, 240), *_sexagesimal(decs, 3600)
                values = (each.tolist() for each in (*places, *some[:, rows, columns]))
                file.writelines(map(line.__mod__, zip(count(written), *values)))
                written += len(rows)


def _celestial_wcs(geometry: ImageGeometry, pointing: Pointing) -> WCS:
    """Return the coordinates of the pixels of an image's whole square."""
    keywords = sky_keywords(ImageGeometry(geometry.size, geometry.pixel), pointing)
    return WCS({k: v for k, v in keywords.items() if k[-1] in "12" or k == "LONPOLE"})


def _sexagesimal(degrees: NDArray[np.float64], seconds_per_degree: int) -> list[NDArray]:
    """Split angles into signs, hours or degrees, minutes, seconds and decimals of a second.

    Whole degrees are taken apart first, so that rounding loses no digit that the angles have.
    """
    fractions, whole = np.modf(np.abs(degrees))
    unit = seconds_per_degree * 10**_DECIMALS
    ticks = whole.astype(np.int64) * unit + (fractions * unit).astype(np.int64)
    seconds, decimals = np.divmod(ticks, 10**_DECIMALS)
    signs = np.where(degrees < 0, "-", "")
    return [signs, seconds // 3600, seconds // 60 % 60, seconds % 60, decimals]
