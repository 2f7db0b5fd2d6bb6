"""What must hold of an H5parm's tables and directions, before any of its gains is applied."""

import math
from collections import defaultdict
from pathlib import Path

import h5py
import numpy as np

from skyfacet.data.sky import Direction, separation
from skyfacet.formats.h5parm.layout import DP3_NAME_BYTES, axes_of, refusal, texts

_ROUNDING = 1e-6  # radians, of a place in single precision
_NUMBERS = "iuf"  # NumPy's kinds


def check_table(path: Path, table: h5py.Group) -> None:
    """Raise unless a table's axes say unambiguously where each of its values holds."""
    if problem := _problem_of(table):
        raise refusal(path, f"is damaged, as {table.name} {problem}", "write the file again")


def _problem_of(table: h5py.Group) -> str | None:
    axes, values, weights = axes_of(table), table["val"], table["weight"]
    if not len(set(axes)) == len(axes) == values.ndim:
        return f"has values of {values.ndim} dimensions for the axes {', '.join(axes)}"
    if weights.shape != values.shape or values.dtype.kind not in _NUMBERS:
        return "does not have one real number and one weight for each solution"
    for name, length in zip(axes, values.shape, strict=True):
        if not length or name not in table or table[name].shape != (length,):
            return f"has {length} values along {name}, which that axis does not list"
        if length > 1 and name in ("time", "freq"):  # a lone solution holds at any
            points = table[name][()]
            if points.dtype.kind not in _NUMBERS or not np.isfinite(points).all():
                return f"has a {name} that is not a finite number"
        elif name in ("dir", "pol") and len(set(texts(table[name]))) < length:
            return f"lists a name twice along {name}"
    return None


def places_of(path: Path, solutions: h5py.Group, names: list[str]) -> dict[str, Direction]:
    """Find some directions in a set's table of sources, which may have cut their names shorter.

    Those that it lacks are left out. Raises if a place is not in radians, or is in doubt.
    """
    listed = defaultdict[bytes, list[Direction]](list)
    for each in solutions["source"][()] if "source" in solutions else ():
        ra, dec = each["dir"].tolist()
        listed[each["name"][:DP3_NAME_BYTES]].append((ra, dec))
    found = {name: listed[name.encode()[:DP3_NAME_BYTES]] for name in names}
    remedy = "correct its table of sources, or name one direction after a colon"
    for name, places in found.items():
        for ra, dec in places:
            if not (abs(ra) < 1.5 * math.tau and abs(dec) <= math.pi / 2 + _ROUNDING):
                problem = f"puts the direction {name[:40]} at {ra:g}, {dec:g}"
                raise refusal(path, f"{problem}, which is no place in radians", remedy)
        if any(separation(places[0], each) > _ROUNDING for each in places):
            raise refusal(path, f"gives the direction {name[:40]} two places", remedy)
    return {
        name: (places[0][0], min(max(places[0][1], -math.pi / 2), math.pi / 2))
        for name, places in found.items()
        if places
    }
