"""Reading a Measurement Set's subtables: spectral windows, correlations, fields and antennas."""

from collections.abc import Iterable
from pathlib import Path

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data.contents import Window
from skyfacet.data.sky import SAME_POINTING, Direction, separation
from skyfacet.errors import BadInputError
from skyfacet.formats.archive import Field
from skyfacet.formats.correlations import SpectralSetup
from skyfacet.formats.frames import (
    J2000,
    is_on_the_sky,
    require_on_the_sky,
    spectral_frame,
    to_j2000,
    uvw_axes,
)
from skyfacet.formats.ms.feeds import askap_centre, beam_offset
from skyfacet.formats.ms.pointings import UNKNOWN_AIMS, antenna_positions, recorded_aims
from skyfacet.formats.ms.tables import Table, open_subtable, read_column, segments, select
from skyfacet.formats.pointings import site_of

CORRELATIONS = dict(
    enumerate(["I", "Q", "U", "V", "RR", "RL", "LR", "LL", "XX", "XY", "YX", "YY"], start=1)
)
"""The name of each correlation, by its code in casacore's CORR_TYPE."""

_IDENTIFYING_ROWS = 64
_TIMED_ROWS = 2**16


def read_setup(main: Table, description: int) -> SpectralSetup:
    with open_subtable(main, "DATA_DESCRIPTION") as descriptions:
        number = descriptions.getcell("SPECTRAL_WINDOW_ID", description)
        polarisation = descriptions.getcell("POLARIZATION_ID", description)
    with open_subtable(main, "POLARIZATION") as polarisations:
        types = polarisations.getcell("CORR_TYPE", polarisation).tolist()
    with open_subtable(main, "SPECTRAL_WINDOW") as windows:
        frequencies = windows.getcell("CHAN_FREQ", number)
        has_widths = windows.iscelldefined("CHAN_WIDTH", number)
        widths = windows.getcell("CHAN_WIDTH", number) if has_widths else 0.0
        has_frame = "MEAS_FREQ_REF" in windows.colnames()
        frame = spectral_frame(windows.getcell("MEAS_FREQ_REF", number) if has_frame else "")
    widths = np.resize(np.abs(widths), len(frequencies))
    window = Window(number, tuple(frequencies.tolist()), tuple(widths.tolist()))
    return SpectralSetup(window, tuple(CORRELATIONS.get(code, str(code)) for code in types), frame)


def identity(main: Table) -> str:
    """Hash a Measurement Set's size, and the coordinates and channels of a few rows, to identify
    it.
    """
    rows = np.unique(np.linspace(0, main.nrows() - 1, _IDENTIFYING_ROWS).astype(np.int64))
    view, digest = select(main, rows), xxhash.xxh3_128(seed=main.nrows())
    for name in ("TIME", "UVW", "ANTENNA1", "ANTENNA2"):
        digest.update(view.getcol(name).tobytes())
    for description in np.unique(view.getcol("DATA_DESC_ID")).tolist():
        digest.update(np.array(read_setup(main, description).window.frequencies).tobytes())
    return digest.hexdigest()


def field_names(main: Table, numbers: Iterable[int]) -> dict[int, str]:
    with open_subtable(main, "FIELD") as fields:
        return {number: _text(fields, "NAME", number) for number in numbers}


def read_field(main: Table, number: int, used: NDArray[np.intp]) -> Field:
    """Describe a field, in whose cross-correlations the `used` antennas take part."""
    with open_subtable(main, "FIELD") as fields:
        name, (direction, frame) = _text(fields, "NAME", number), _phase_centre(fields, number)
        if _moves(fields, number):
            raise BadInputError(f"The phase centre of {main.name()} moves: give one that is fixed.")
        # A shift of the phase centre leaves the pointing in one of these, or in both.
        others = [_direction(fields, each, number) for each in ("REFERENCE_DIR", "DELAY_DIR")]
    given = (each for each in others if each and any(each[0]) and is_on_the_sky(each[0]))
    aims = tuple(each for each in given if separation(each[0], direction) > SAME_POINTING)[:1]
    aims = aims or recorded_aims(main, number, to_j2000(direction, frame).direction)
    antennas = antenna_names(main), _dish_diameters(main)
    telescope = _telescope(main, number)
    is_askap = "askap" in telescope.lower()
    offset = beam_offset(main, number, is_phased=is_askap)
    if offset and is_askap:
        direction, aims = askap_centre(main, direction, offset), ()
    elif offset:  # which others give in the frame of the mount, and do not phase to
        aims = UNKNOWN_AIMS
    positions = antenna_positions(main)  # of which most may be blanks, between the numbers in use
    site = site_of(positions) or (
        site_of(positions.take(used, 0, mode="clip")) if len(used) else None
    )
    return Field(
        name, direction, frame, telescope, *antennas, aims, dump_length(main, number), site
    )


def uvw_frame(main: Table, number: int) -> J2000:
    """Return what turns a field's UVW to the axes of J2000."""
    stated = main.getcolkeywords("UVW").get("MEASINFO", {}).get("Ref", "")
    with open_subtable(main, "FIELD") as fields:
        return uvw_axes(*_phase_centre(fields, number), stated)


def dump_length(main: Table, field: int) -> float:
    """Return the median length of a field's first rows, in seconds."""
    for span in segments(main, _TIMED_ROWS) if "INTERVAL" in main.colnames() else ():
        if (own := read_column(main, "FIELD_ID", span) == field).any():
            return float(np.median(read_column(main, "INTERVAL", span)[own]))
    return 0.0


def _dish_diameters(main: Table) -> tuple[float, ...]:
    if "ANTENNA" not in main.keywordnames():
        return ()
    with open_subtable(main, "ANTENNA") as antennas:
        given = antennas.nrows() and "DISH_DIAMETER" in antennas.colnames()
        return tuple(antennas.getcol("DISH_DIAMETER").tolist()) if given else ()


def antenna_names(main: Table) -> tuple[str, ...]:
    """Return the antennas' names, or their numbers if the Measurement Set does not name them."""
    if "ANTENNA" in main.keywordnames():
        with open_subtable(main, "ANTENNA") as antennas:
            if antennas.nrows():
                return tuple(_text(antennas, "NAME", row) for row in range(antennas.nrows()))
    ends = ("ANTENNA1", "ANTENNA2")
    last = max(read_column(main, end, span).max() for span in segments(main) for end in ends)
    return tuple(map(str, range(last + 1)))


def _phase_centre(fields: Table, field: int) -> tuple[Direction, str]:
    # That shift is within the tangent plane, so the phases then have no centre on the sky.
    if any(map(fields.getkeywords().get, ("WSCLEAN_DL", "WSCLEAN_DM"))):
        raise BadInputError(
            f"The phases of {Path(fields.name()).parent} were shifted away from its phase centre: "
            "run chgcentre on it again, without -shiftback."
        )
    east, north = fields.getcell("PHASE_DIR", field).ravel()[:2].tolist()
    require_on_the_sky((east, north), Path(fields.name()).parent)
    return (east, north), _direction_frame(fields, "PHASE_DIR", field)


def _direction(fields: Table, column: str, field: int) -> tuple[Direction, str] | None:
    """Return a direction of a field, and its frame, or None if the set leaves it out."""
    if column not in fields.colnames() or not fields.iscelldefined(column, field):
        return None
    angles = fields.getcell(column, field).ravel()[:2].tolist()
    return ((angles[0], angles[1]), _direction_frame(fields, column, field)) if angles[1:] else None


def _moves(fields: Table, field: int) -> bool:
    """Return whether a phase centre is an offset from an ephemeris, or a polynomial in time."""
    follows = "EPHEMERIS_ID" in fields.colnames() and fields.getcell("EPHEMERIS_ID", field) >= 0
    if follows:  # some writers leave 0 in the column, and attach no ephemeris
        pattern = f"EPHEM{fields.getcell('EPHEMERIS_ID', field)}_*"
        follows = any(Path(fields.name()).glob(pattern)) or not any(_phase_centre(fields, field)[0])
    return follows or bool(fields.getcell("PHASE_DIR", field).ravel()[2:].any())


def _text(table: Table, column: str, row: int) -> str:
    """Read a string, as Latin-1 if it is not UTF-8."""
    try:
        return table.getcell(column, row)
    except UnicodeDecodeError as error:
        return error.object.decode("latin-1")


def _direction_frame(fields: Table, column: str, field: int) -> str:
    measure = fields.getcolkeywords(column).get("MEASINFO", {})
    if "TabRefCodes" not in measure:
        return measure.get("Ref", "J2000")
    frames = dict(zip(measure["TabRefCodes"], measure["TabRefTypes"], strict=True))
    return frames.get(fields.getcell(measure["VarRefCol"], field), "unknown")


def _telescope(main: Table, field: int) -> str:
    """Return the name of the telescope that observed a field, or nothing if several did."""
    if "OBSERVATION" not in main.keywordnames():
        return ""
    with open_subtable(main, "OBSERVATION") as observations:
        names = [_text(observations, "TELESCOPE_NAME", row) for row in range(observations.nrows())]
    if len(set(names)) > 1 and "OBSERVATION_ID" in main.colnames():
        used = set[int]()
        for span in segments(main):
            own = read_column(main, "FIELD_ID", span) == field
            used.update(np.unique(read_column(main, "OBSERVATION_ID", span)[own]).tolist())
        names = [name for row, name in enumerate(names) if row in used]
    return names[0] if len(set(names)) == 1 else ""
