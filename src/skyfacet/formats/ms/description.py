"""What the subtables say: spectral windows, correlations, fields and the pointing."""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats.ms.tables import Table, open_subtable
from skyfacet.sky import Pointing

STOKES_I, RR, LL, XX, XY, YX, YY = 1, 5, 8, 9, 10, 11, 12  # casacore's CORR_TYPE codes


@dataclass(frozen=True)
class Window:
    """A data description: the channels and correlations of the rows that name it."""

    frequencies: NDArray[np.float64]
    edges: tuple[float, float]  # of the band, Hz
    correlation_types: tuple[int, ...]

    @property
    def cell_shape(self) -> tuple[int, int]:
        return len(self.frequencies), len(self.correlation_types)

    @property
    def hands(self) -> tuple[int, int]:
        """The two correlations whose mean is Stokes I."""
        types = self.correlation_types
        for first, second in ((XX, YY), (RR, LL), (STOKES_I, STOKES_I)):
            if first in types and second in types:
                return types.index(first), types.index(second)
        raise BadInputError(
            f"The correlations (CORR_TYPE {list(types)}) lack a pair of parallel hands: "
            "give data with XX and YY, RR and LL, or Stokes I."
        )


def read_window(main: Table, description: int) -> Window:
    with open_subtable(main, "DATA_DESCRIPTION") as descriptions:
        spectral = descriptions.getcell("SPECTRAL_WINDOW_ID", description)
        polarisation = descriptions.getcell("POLARIZATION_ID", description)
    with open_subtable(main, "POLARIZATION") as polarisations:
        types = polarisations.getcell("CORR_TYPE", polarisation)
    with open_subtable(main, "SPECTRAL_WINDOW") as windows:
        frequencies = windows.getcell("CHAN_FREQ", spectral)
        has_widths = windows.iscelldefined("CHAN_WIDTH", spectral)
        widths = np.abs(windows.getcell("CHAN_WIDTH", spectral)) if has_widths else 0
    if not (len(frequencies) and np.isfinite(frequencies).all() and frequencies.min() > 0):
        raise BadInputError(
            f"Spectral window {spectral} has frequencies that are not finite and positive: "
            "repair CHAN_FREQ."
        )
    edges = float((frequencies - widths / 2).min()), float((frequencies + widths / 2).max())
    return Window(frequencies, edges, tuple(types.tolist()))


def choose_field(main: Table, present: Collection[int], wanted: int | str | None) -> int:
    """Among the fields that have rows, the one with this number or name, or the only one."""
    with open_subtable(main, "FIELD") as fields:
        names = {field: fields.getcell("NAME", field) for field in sorted(present)}
    matches = [field for field in names if wanted is None or str(wanted) == str(field)]
    matches = matches or [field for field, name in names.items() if name == wanted]
    if len(matches) == 1:
        return matches[0]
    listing = ", ".join(f"{field} ({name})" for field, name in names.items())
    problem = "several fields" if matches else f"no rows for field {wanted}"
    raise BadInputError(f"{main.name()} has {problem}: choose one of {listing} with --field.")


def read_pointing(main: Table, field: int, windows: Collection[Window], start: float) -> Pointing:
    with open_subtable(main, "FIELD") as fields:
        right_ascension, declination = fields.getcell("PHASE_DIR", field).ravel()[:2].tolist()
        frame = _direction_frame(fields, field)
    if frame not in ("J2000", "ICRS"):
        raise BadInputError(
            f"The phase centre of {main.name()} is in the {frame} frame: convert it to J2000."
        )
    low = min(window.edges[0] for window in windows)
    high = max(window.edges[1] for window in windows)
    middle = (low + high) / 2
    return Pointing(right_ascension, declination, middle, high - low, start, _telescope(main))


def _direction_frame(fields: Table, field: int) -> str:
    measure = fields.getcolkeywords("PHASE_DIR").get("MEASINFO", {})
    if "TabRefCodes" not in measure:
        return measure.get("Ref", "J2000")
    frames = dict(zip(measure["TabRefCodes"], measure["TabRefTypes"], strict=True))
    return frames[fields.getcell(measure["VarRefCol"], field)]


def _telescope(main: Table) -> str:
    if "OBSERVATION" not in main.keywordnames():
        return ""
    with open_subtable(main, "OBSERVATION") as observations:
        return observations.getcell("TELESCOPE_NAME", 0) if observations.nrows() else ""
