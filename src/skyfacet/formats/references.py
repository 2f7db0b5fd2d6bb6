"""Reading the catalogue of another survey, with which an image's sources are compared."""

import warnings
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.table import Table
from numpy.typing import NDArray

from skyfacet.data.listed import fluxes_of
from skyfacet.errors import BadInputError
from skyfacet.formats.source_lists import is_source_list, read_source_list

Floats = NDArray[np.float64]

_USUAL_INDEX = -0.7
_RA, _DEC = ("ra", "raj2000", "ra_deg"), ("dec", "dej2000", "decj2000", "dec_deg")
_FLUX = "flux_pb", "total_flux", "int_flux", "flux"


class Reference(NamedTuple):
    """The sources of a catalogue."""

    name: str
    positions: SkyCoord
    fluxes_at: Callable[[float], Floats]  # Jy in Stokes I, given a frequency in Hz


def read_reference(path: str | Path) -> Reference:
    """Read a source list, or a table with positions and total fluxes, as docs/quality.md says."""
    path = Path(path)
    if not path.is_file():
        raise BadInputError(f"There is no file {path}: name a catalogue or a source list.")
    if is_source_list(path):
        listed = read_source_list(path)
        places = SkyCoord(np.reshape([each.direction for each in listed], (-1, 2)), unit="rad")
        return Reference(path.name, places, lambda f: fluxes_of(listed, "I", np.array([f]))[:, 0])
    try:
        with warnings.catch_warnings(action="ignore"):  # such as of units that we do not need
            return _from_table(path.name, Table.read(path))
    except BadInputError:
        raise
    except Exception:  # each of astropy's readers has errors of its own
        raise BadInputError(
            f"{path} cannot be read as a catalogue: give a source list, or a table in FITS, ECSV, "
            "CSV or VOTable, with positions in degrees and fluxes in Jy."
        ) from None


def _from_table(name: str, table: Table) -> Reference:
    named = {each.lower(): table[each] for each in table.colnames}

    def column(names: Sequence[str], unit: units.Unit) -> Floats:
        found = next((named[each] for each in names if each in named), None)
        if found is None:
            raise BadInputError(f"{name} lacks a column: call one {' or '.join(names)}.")
        given = unit if found.unit is None else found.unit
        return np.ma.filled(np.ma.asarray(found, float), np.nan) * given.to(unit)

    if isinstance(places := named.get("position"), SkyCoord):
        ra, dec = places.icrs.ra.deg, places.icrs.dec.deg
    else:
        ra, dec = column(_RA, units.deg), column(_DEC, units.deg)
    fluxes = column(_FLUX, units.Jy)
    is_known = np.isfinite([ra, dec, fluxes]).all(axis=0)
    if not is_known.any():
        raise BadInputError(f"{name} has no source with a position and a flux: name another.")
    said = {key.lower(): value for key, value in table.meta.items()}
    own = units.Quantity(said.get("frequency", said.get("freq", 0)), "Hz").value
    return Reference(
        name,
        SkyCoord(ra[is_known], dec[is_known], unit="deg"),
        lambda hertz: fluxes[is_known] * ((hertz / own) ** _USUAL_INDEX if own > 0 else 1),
    )
