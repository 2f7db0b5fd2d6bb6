"""Keeping what takes minutes to make, for as long as the code that makes it stays the same."""

import pickle
from collections.abc import Callable
from functools import cache
from pathlib import Path
from typing import TypeVar

from skyfacet.state.cluster.rules import PACKAGE, own_rules, rules_of
from skyfacet.state.records import encode
from skyfacet.store import checksum

T = TypeVar("T")

_PLANNERS = "admission", "planning"


@cache
def code() -> tuple[str, ...]:
    """Return digests of the science and of the planning.

    A coordinator would never take up a run that had been admitted under other rules.
    """
    return own_rules(), *(rules_of(PACKAGE / each) for each in _PLANNERS)


def kept(folder: Path | None, name: str, inputs: object, make: Callable[[], T]) -> T:
    """Return `make()`, from the folder if it has been made of the same inputs by the same code."""
    if not folder:
        return make()
    if not (path := folder / f"{name}-{checksum(encode((inputs, code())))}.pickle").exists():
        folder.mkdir(parents=True, exist_ok=True)
        path.write_bytes(pickle.dumps(make()))
    return pickle.loads(path.read_bytes())
