"""Reading the catalogue of another survey, with which an image's sources are compared."""

import csv
import re
import warnings
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import numpy as np
from astropy import units
from astropy.coordinates import SkyCoord
from astropy.io.registry import identify_format
from astropy.table import Table
from astropy.utils.data import get_readable_fileobj
from numpy.typing import NDArray

from skyfacet.data.listed import fluxes_of
from skyfacet.data.spectra import USUAL_INDEX
from skyfacet.errors import BadInputError
from skyfacet.formats.source_lists import is_source_list, read_source_list

Floats = NDArray[np.float64]

_RA, _DEC = ("ra", "raj2000", "ra_deg"), ("dec", "dej2000", "decj2000", "dec_deg")
_FLUX = "flux_pb", "total_flux", "int_flux", "flux"
_FREQUENCY = "frequency", "freq", "freq0", "reffreq", "ref_freq", "restfrq", "restfreq"
_IN_COMMENT = re.compile(
    rf"^\W*(?:(?:reference|observing|central|centre|center) )?(?:{'|'.join(_FREQUENCY)})"
    r"(?: of the (?:detection image|fluxes))?\s*[:=]\s*([\d.]+(?:e[-+]?\d+)?\s*[kMG]?Hz)",
    re.IGNORECASE | re.MULTILINE,
)
_RADIO = 5e6, 2e12  # Hz, between which the atmosphere lets a survey be made
_DELIMITERS = "\t;,| "  # a name may hold those that come after its own


class Reference(NamedTuple):
    """The sources of a catalogue."""

    name: str
    positions: SkyCoord
    fluxes_at: Callable[[float], Floats]  # Jy in Stokes I, given a frequency in Hz
    frequency: float | None = None  # Hz, if it is a table that states one for its fluxes
    is_list: bool = False  # of components, each with its own spectrum


def read_reference(path: str | Path) -> Reference:
    """Read a source list, or a table with positions and total fluxes, as docs/quality.md says."""
    path = Path(path)
    if not path.is_file():
        raise BadInputError(f"There is no file {path}: name a catalogue or a source list.")
    if is_source_list(path):
        listed = read_source_list(path)
        return Reference(
            path.name,
            SkyCoord(np.reshape([each.direction for each in listed], (-1, 2)), unit="rad"),
            lambda hertz: fluxes_of(listed, "I", np.array([hertz]))[:, 0],
            is_list=True,
        )
    try:
        with warnings.catch_warnings(action="ignore"):  # such as of units that we do not need
            return _from_table(path.name, _read_table(path))
    except BadInputError:
        raise
    except Exception as error:  # each of astropy's readers has errors of its own
        reason = (str(error).strip() or type(error).__name__).splitlines()[0][:200].rstrip(".")
        raise BadInputError(
            f"{path} cannot be read as a catalogue ({reason}): give a source list, or a table in "
            "FITS, ECSV, CSV or VOTable, with positions in degrees and fluxes in Jy."
        ) from None


def _read_table(path: Path) -> Table:
    """Read any table that astropy knows, or else text from the line that names its columns on."""
    with get_readable_fileobj(str(path), encoding="binary") as file:  # which decompresses it
        if set(identify_format("read", Table, str(path), file, [], {})) - {"ascii.csv"}:
            return Table.read(path)
        file.seek(0)
        lines = file.read().decode("utf-8-sig", "replace").splitlines()
    if lines and lines[0].startswith("# %ECSV"):
        return Table.read(lines, format="ascii.ecsv")
    for number, line in enumerate(lines):
        header = line.lstrip("# ")
        for delimiter in _DELIMITERS:
            names = {each.strip(" \"'").lower() for each in header.split(delimiter)}
            if names & set(_RA) and names & set(_DEC):
                rows = [each for each in lines[number + 1 :] if each.strip(_DELIMITERS)]
                table = _from_text(header, rows, delimiter)
                table.meta["comments"] = lines[:number]
                return table
    raise BadInputError(
        f"{path} has no line that names the columns RA and DEC: add one, or give a source list, "
        "or a table in FITS, ECSV or VOTable."
    )


def _from_text(header: str, rows: list[str], delimiter: str) -> Table:
    """As in any CSV, a row may leave out its last cells, or begin with a name such as #1."""
    if delimiter in "\t ":
        kind = "ascii.tab" if delimiter == "\t" else "ascii.basic"
        return Table.read([header, *rows], format=kind, delimiter=delimiter, guess=False)
    names = [each.strip().lower() for each in next(csv.reader([header], delimiter=delimiter))]
    place = next(n for n, name in enumerate(names) if name.strip(" \"'") in _RA)

    def is_comment(row: str) -> bool:
        cells = next(csv.reader([row], delimiter=delimiter))
        with suppress(ValueError, IndexError):
            float(cells[place])
            return False
        return row.lstrip().startswith("#")

    rows = [each for each in rows if not is_comment(each)]
    return Table.read([header, *rows], format="ascii.csv", delimiter=delimiter, guess=False)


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
    own = _frequency_of(table)
    return Reference(
        name,
        SkyCoord(ra[is_known], dec[is_known], unit="deg"),
        lambda hertz: fluxes[is_known] * ((hertz / own) ** USUAL_INDEX if own else 1),
        own,
    )


def _frequency_of(table: Table) -> float | None:
    """Find the frequency of a table's fluxes in Hz: in a keyword, a column or a comment.

    A column needs its unit, since surveys give theirs in MHz as often as in Hz. A keyword without
    one is in Hz, or else in MHz. Whatever is then no radio frequency is passed over.
    """
    keywords = {key.lower(): value for key, value in table.meta.items()}
    stated = [keywords[each] for each in _FREQUENCY if each in keywords]
    columns = (table[each] for each in table.colnames if each.lower() in _FREQUENCY)
    with suppress(TypeError, ValueError):  # it may hold words
        stated += [np.nanmedian(each.quantity) for each in columns if each.unit]
    stated += _IN_COMMENT.findall("\n".join(map(str, keywords.get("comments", ()))))
    hertz = list[float]()
    for each in stated:
        with suppress(TypeError, ValueError):  # such as a unit that is unknown
            given = units.Quantity(each)
            in_units = [given] if given.unit != units.one else [given * units.Hz, given * units.MHz]
            hertz += (float(one.to_value(units.Hz)) for one in in_units)
    return next((each for each in hertz if _RADIO[0] <= each <= _RADIO[1]), None)
