"""The models and other runs that a run's request names. Every guard on deletion reads this list."""

from collections.abc import Mapping
from typing import Any

SKY_FIELDS = "model", "subtract", "continue_from", "parent"
"""The fields of a request that name a sky to begin with, or to take away."""

INPUT_FIELDS = *SKY_FIELDS, "mask", "gains", "nightly_gains", "runs"


def named_inputs(request: Mapping[str, Any]) -> set[str]:
    """Return the ids of the models and runs that a request names, given as it is stored."""
    ids = set[str]()
    for name in filter(request.get, INPUT_FIELDS):
        if isinstance(value := request[name], Mapping):
            ids.update([value["run"]] if name == "parent" else value.values())
        else:
            ids.update([value] if isinstance(value, str) else value)
    return ids
