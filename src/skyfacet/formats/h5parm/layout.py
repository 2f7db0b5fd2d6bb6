"""What writing and reading an H5parm share: its names, our notes in it, and its axes."""

from collections.abc import Callable
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats import marks
from skyfacet.science.calibration import Span

CENTRE, SCREEN = "POINTING", "screen-"
HAS_MARGINS = "skyfacet_has_margins"  # no dump that was solved on is nearly midway between times
UNSOLVED = "skyfacet_unsolved_windows"  # their spans, since a solved one may share a frequency
TRIMMED = "skyfacet_trimmed_windows"  # their spans, each with that of its solved channels
WHOLE = "skyfacet_whole_windows"  # the spans of all, by which an averaged copy is recognised
KNOWN = "skyfacet_known_channels"  # if given, a window that has none of these was not solved on
WINDOWS = "skyfacet_windows"  # the edges of those of the data, which one solution may span
SPANS = "skyfacet_time_spans"  # of its intervals, and of each run of dumps that is in none
KINDS = {"amplitude", "phase", "tec", "clock"}
FITS = {"tec", "clock"}  # which may have been fitted to a table of phases
DP3_TOLERANCE = 0.01  # seconds, by its default for timetolerance
DP3_NAME_BYTES = 127  # of a direction's name in DP3's table `source`; its axes keep one more
Floats = NDArray[np.float64]


def is_ours(file: h5py.File) -> bool:
    """Tell Skyfacet's files by their mark, or those of 30df955 by their exact layout."""
    if marks.RUN_ATTRIBUTE in file.attrs:
        return True
    tables = [file.get(f"sol000/{kind}000") for kind in ("amplitude", "phase")]
    return not file.attrs and all(
        isinstance(each, h5py.Group)
        and list(each.attrs) == ["TITLE"]
        and set(each) == {"time", "freq", "ant", "dir", "val", "weight"}
        and each["weight"].dtype == "f2"
        and texts(each["dir"])[:1] == [CENTRE]
        for each in tables
    )


def kind_of(table: h5py.Group) -> str:
    kind = texts([table.attrs["TITLE"]])[0].removeprefix("common").removeprefix("scalar")
    return "clock" if kind == "delay" else kind


def axes_of(table: h5py.Group) -> list[str]:
    """Return the names of the axes of a table's values, in order."""
    return texts([table["val"].attrs["AXES"]])[0].split(",")


def texts(values: Any) -> list[str]:
    return [
        each.decode(errors="replace") if isinstance(each, bytes) else str(each) for each in values
    ]


def refusal(path: Path, problem: str, remedy: str) -> BadInputError:
    return BadInputError(f"{path} {problem}: {remedy}.")


def edges_of(window: Floats) -> Span:
    half = np.ptp(window) / (len(window) - 1) / 2
    return window.min() - half, window.max() + half


def nearest_in(
    axis: Floats,
    values: Floats,
    in_dp3: Callable[[Floats], tuple[Floats, NDArray[np.bool_]]] | None = None,
) -> NDArray[np.intp]:
    """Find the place of the nearest point of an axis to each value.

    For values that are about midway, `in_dp3` gives where DP3 looks them up, and which are the
    first of its blocks. A tie goes to the upper point for those, and otherwise to the lower.
    """
    order = np.argsort(axis)
    above = np.minimum(np.searchsorted(axis[order], values), len(axis) - 1)
    lower, upper = order[np.maximum(above - 1, 0)], order[above]
    low, high = axis[lower], axis[upper]
    excess = (values - low) - (high - values)  # exact, unlike a midpoint
    if in_dp3 and (close := np.abs(excess) < (high - low) / 10).any():
        moved, firsts = in_dp3(values[close])
        own = (moved - low[close]) - (high[close] - moved)
        excess[close] = np.where(own == 0, firsts, own)
    return np.where(excess > 0, upper, lower)
