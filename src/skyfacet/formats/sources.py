"""A source list as an astropy table, and as the text that WSClean writes and DP3 reads."""

import math
from pathlib import Path

import numpy as np
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.table import QTable
from astropy.wcs import WCS
from numpy.typing import NDArray

from skyfacet.formats.fits import sky_keywords
from skyfacet.formats.output import atomic_output
from skyfacet.sky import Beam, ImageGeometry, Pointing

_COLUMNS = (
    "Name, Type, Ra, Dec, I, SpectralIndex, LogarithmicSI, ReferenceFrequency='{:.10g}', "
    "MajorAxis, MinorAxis, Orientation"
)


def source_table(
    sources: NDArray[np.void], geometry: ImageGeometry, pointing: Pointing, beam: Beam
) -> QTable:
    """Brightest first. A source is resolved if its components spread over more than the beam."""
    sources = sources[np.argsort(-np.abs(sources["flux"]), kind="stable")]
    axes = {k: v for k, v in sky_keywords(geometry, pointing).items() if k[-1] in "12"}
    ra, dec = WCS(axes).pixel_to_world_values(sources["x"], sources["y"])
    width = sources["width"] * geometry.pixel
    columns = {
        "position": SkyCoord(ra, dec, unit="deg", frame="fk5"),
        "flux": sources["flux"] * units.Jy,
        "peak": sources["peak"] * (units.Jy / units.beam),
        "width": (width * units.rad).to(units.arcsec),
        "resolved": width > math.sqrt(beam.major * beam.minor),
        "x": sources["x"],
        "y": sources["y"],
    }
    return QTable(columns, meta={"frequency": pointing.frequency})


def write_sources(path: str | Path, table: QTable) -> None:
    frequency, position = table.meta["frequency"], table["position"]
    ras = position.ra.to_string("hour", sep=":", precision=4, pad=True)
    decs = position.dec.to_string("deg", sep=".", precision=3, pad=True)
    with atomic_output(path, replace=True) as draft, draft.open("w") as file:
        print(f"Format = {_COLUMNS.format(frequency)}", file=file)
        for number, (ra, dec, row) in enumerate(zip(ras, decs, table, strict=True)):
            width = f"{row['width'].value:.4g}"
            kind, shape = ("GAUSSIAN", f"{width},{width},0") if row["resolved"] else ("POINT", ",,")
            flux = f"{row['flux'].value:.7g},[],false,{frequency:.10g}"
            print(f"s{number},{kind},{ra},{dec},{flux},{shape}", file=file)
