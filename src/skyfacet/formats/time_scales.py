"""The scales in which files count their times. The service keeps every time in UTC."""

from pathlib import Path

from skyfacet.errors import BadInputError

_MJD_ZERO = 2400000.5
_FIRST_LEAP = 36934 * 86400.0  # 1960, when UTC began
_AHEAD_OF_TAI = {"TAI": 0.0, "IAT": 0.0, "GPS": -19.0} | dict.fromkeys(
    ("TT", "TDT", "ET", "TDB"), 32.184
)
"""Seconds. TDB keeps within 2 ms of TT."""

_NO_DATES = "LAST", "LMST", "GMST", "GMST1", "GAST", "TCG", "TCB"


def seconds_ahead(scale: object, first: float, path: Path | str) -> float:
    """Return how far a file's times are ahead of UTC. UT1, or an unknown scale, is taken for UTC.

    Args:
        scale: The name that the file gives it.
        first: One of those times, in seconds since MJD 0. The answer holds for all the others, so
            a leap second during an observation does not disturb the spacing of its dumps.
        path: For a message.
    """
    name = str(scale).strip().upper()
    if name in _NO_DATES:
        raise BadInputError(f"The times of {path} are in {name}: convert them to UTC or TAI.")
    if name not in _AHEAD_OF_TAI or not first >= _FIRST_LEAP:
        return 0.0
    from erfa import ufunc

    atomic = _MJD_ZERO, (first - _AHEAD_OF_TAI[name]) / 86400
    *date, _ = ufunc.jd2cal(*ufunc.taiutc(*atomic)[:2])
    return float(ufunc.dat(*date)[0]) + _AHEAD_OF_TAI[name]
