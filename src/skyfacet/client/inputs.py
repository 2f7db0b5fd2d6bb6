"""Keeping outputs off the files that they are made from."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from skyfacet.errors import BadInputError


def protect(inputs: Sequence[Path], written: Iterable[Path | None]) -> None:
    """Refuse, before the run, to write over a file that the command reads."""
    for path in filter(None, written):
        if found := input_holding(path, inputs):
            raise BadInputError(
                f"Writing {path} would destroy {found}, which this command reads: "
                "give the output another name."
            )


def input_holding(path: Path, inputs: Sequence[Path]) -> Path | None:
    """Return the input that an existing file is, under any name, or lies within."""
    places = [path, *path.resolve().parents] if path.exists() else []
    there = filter(Path.exists, inputs)
    return next((each for each in there if any(map(each.samefile, places))), None)
