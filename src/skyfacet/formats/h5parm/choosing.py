"""Which of the solutions in an H5parm are to be applied."""

import math
import re
import shlex
from pathlib import Path

import h5py

from skyfacet.data.sky import Direction, separation
from skyfacet.errors import BadInputError
from skyfacet.formats import marks
from skyfacet.formats.h5parm.checking import check_table, places_of
from skyfacet.formats.h5parm.layout import (
    CENTRE,
    DP3_NAME_BYTES,
    FITS,
    KINDS,
    SCREEN,
    axes_of,
    is_ours,
    kind_of,
    refusal,
    texts,
)

_NAME = re.compile(r"\[[^\]]*\]?|[^,]+")  # DP3 joins patches as [A,B], and may cut that short
_MOST_LISTED = 8  # names in a refusal
_NO_GAINS = re.compile(r"error|weight|flag|chi_?(2|sq\w*)|snr|rms|noise|\w*resid\w*")


class Choice:
    """The solution set, the tables and the direction that a user has named, or that will do.

    Args:
        text: As for `H5parm`.
        may_take_all: Whether all the directions will do, where one would have to be named.

    Attributes:
        label: As for `H5parm`, once the choice is made.
        every: The place of each direction by its name, if all are taken.
    """

    def __init__(self, text: str | Path, may_take_all: bool = False) -> None:
        path, _, names = (text, "", "") if Path(text).exists() else str(text).rpartition(":")
        self.path, self.label = Path(path or text).absolute(), ""
        self._named = [each.strip() for each in _NAME.findall(names) if each.strip()]
        self._may_take_all, self.every = may_take_all, dict[str, Direction]()

    @property
    def text(self) -> str:
        """The file's whole path, and the names that make this choice again."""
        return ":".join(filter(None, (str(self.path), ",".join(self._named))))

    def make(
        self, file: h5py.File, centre: Direction, take_nearest: bool
    ) -> tuple[h5py.Group, list[h5py.Group], str | None]:
        """Return the set, its tables, and the direction unless the file has only one."""
        wanted = set(self._named)
        solutions = file[self._choose_set(file, wanted)]
        tables = self._choose_tables(solutions, wanted)
        for each in tables:
            check_table(self.path, each)
        directions = _directions(solutions, tables, centre)
        direction = self._named_direction(directions, wanted)
        if direction is None and directions[1:]:
            direction = self._default_direction(file, tables, directions, take_nearest)
            self._named += [direction] if direction else []
            self.every = {} if direction else self._places(solutions, tables)
        applied = [direction] if direction else [] if self.every else directions
        taken = [*map(_name, (solutions, *tables)), *applied]
        self.label = f"{self.path.name}:{','.join(taken)}"
        return solutions, tables, direction or next(iter(self.every), None)

    def _places(self, solutions: h5py.Group, tables: list[h5py.Group]) -> dict[str, Direction]:
        """Find where each direction is. DP3 gives one place to all that had a model column."""
        places = places_of(self.path, solutions, names := _direction_axis(tables))
        if len(set(places.values())) < len(names):
            raise refusal(
                self.path,
                f"does not say where each of its directions is, {_listed(names)}",
                f"name the one to apply to the whole field, as in {self._example(['NAME'])}",
            )
        return places

    def _choose_set(self, file: h5py.File, wanted: set[str]) -> str:
        """Return the name of the solution set. Like its siblings, remove it from `wanted`."""
        sets = [name for name in file if isinstance(file[name], h5py.Group)]
        chosen = sorted(wanted.intersection(sets)) or sets
        if len(chosen) != 1:
            raise self._ask_for("one solution set", sets, sets[:1])
        wanted.discard(chosen[0])
        return str(chosen[0])

    def _choose_tables(self, solutions: h5py.Group, wanted: set[str]) -> list[h5py.Group]:
        """Take the tables that are named, or else all gains, unless some may be fits to others.

        A phase that is the same at all frequencies is no rival of a TEC or a clock, but its offset.
        """
        tables = {name: each for name, each in solutions.items() if isinstance(each, h5py.Group)}
        if not (chosen := sorted(wanted.intersection(tables))):
            chosen = [name for name in tables if not _NO_GAINS.fullmatch(kind_of(tables[name]))]
            first = {kind_of(tables[name]): name for name in reversed(chosen)}
            if "phase" in first and _varies_with_frequency(tables[first["phase"]]):
                first = {kind: name for kind, name in first.items() if kind not in FITS}
            if not chosen or len(first) < len(chosen):
                example = sorted(name for kind, name in first.items() if kind in KINDS)
                raise self._ask_for("the tables to multiply together", [*tables], example)
        wanted.difference_update(chosen)
        return [tables[name] for name in chosen]

    def _named_direction(self, directions: list[str], wanted: set[str]) -> str | None:
        """Return the direction that the names which are still `wanted` mean, if there are any."""
        places = set[int]()
        for name in sorted(wanted):
            meant = [k for k, each in enumerate(directions) if name in (each, each.strip("[]"))]
            meant = meant or [k for k, each in enumerate(directions) if _is_short_for(name, each)]
            if not meant:
                others = f", but has the directions {_listed(directions)}" * bool(directions[1:])
                raise refusal(self.path, f"has nothing named {name}{others}", "check the name")
            places.update(meant)
        found = [directions[k] for k in sorted(places)]
        if found[1:]:
            raise refusal(
                self.path, f"has several such directions, {_listed(found)}", "name only one"
            )
        return found[0] if found else None

    def _default_direction(
        self, file: h5py.File, tables: list[h5py.Group], directions: list[str], take_nearest: bool
    ) -> str | None:
        """Choose among several `directions`, of which the nearest is first, or None for all.

        Their positions cannot show which is the field's. DP3 gives the phase centre for any that it
        solved on a model column, and a peeled source may be nearer than the field's centroid.
        """
        if take_nearest and marks.RUN_ATTRIBUTE not in file.attrs:
            return directions[0]
        first = _direction_axis(tables)[0]
        has_screens = any(re.fullmatch(rf"{SCREEN}\d+", each) for each in directions)
        is_common = take_nearest or (re.fullmatch(rf"{CENTRE}\d*", first) and not has_screens)
        if is_ours(file) and is_common:
            return first
        if self._may_take_all:
            return None
        raise refusal(
            self.path,
            f"has gains for {len(directions)} directions, {_listed(directions)}",
            f"name the one to apply to the whole field, as in {self._example(['NAME'])}, or give "
            "the file to `invert` or `predict` for all",
        )

    def _ask_for(self, what: str, names: list[str], example: list[str]) -> BadInputError:
        if not example:
            return refusal(self.path, "has no gains that can be applied", "give another H5parm")
        remedy = f"name {what} after a colon, as in {self._example(example)}"
        return refusal(self.path, f"has {_listed(names)}", remedy)

    def _example(self, names: list[str]) -> str:
        """Write the argument that adds these names to those that the user gave."""
        kept = (each for each in self._named if each not in names)
        return shlex.quote(f"{self.path.name}:{','.join([*kept, *names])}")


def _varies_with_frequency(table: h5py.Group) -> bool:
    return "freq" in axes_of(table) and table["freq"].size > 1


def _direction_axis(tables: list[h5py.Group]) -> list[str]:
    return max((texts(each["dir"]) for each in tables if "dir" in each), key=len, default=[])


def _directions(solutions: h5py.Group, tables: list[h5py.Group], centre: Direction) -> list[str]:
    """List the tables' directions, with the nearest to `centre` first if the file has positions."""
    names = _direction_axis(tables)
    sources = solutions["source"][()] if names[1:] and "source" in solutions else ()
    distances = {
        texts([each["name"]])[0]: separation(each["dir"].tolist(), centre) for each in sources
    }
    return sorted(names, key=lambda name: distances.get(name, math.inf))


def _is_short_for(name: str, direction: str) -> bool:
    """Tell whether a name is one of a direction's patches, or the whole of one that DP3 has cut."""
    patches = direction.removeprefix("[").removesuffix("]").split(",")
    if len(direction.encode()) < DP3_NAME_BYTES or direction.endswith("]"):
        return name in patches
    return name in patches[:-1] or name.startswith(direction)


def _listed(names: list[str]) -> str:
    """Join some names for a message. One of many patches stands for its direction."""
    short = [each.strip("[").split(",")[0] if len(each) > 40 else each for each in names]
    return ", ".join(short[:_MOST_LISTED]) + " and others" * (len(names) > _MOST_LISTED)


def _name(group: h5py.Group) -> str:
    return str(group.name.rpartition("/")[2])
