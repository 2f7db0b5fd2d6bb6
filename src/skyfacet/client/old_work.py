"""Deleting old work. The service says what is old, and checks each thing again as it deletes it."""

from collections.abc import Callable, Collection, Iterator
from functools import partial
from urllib.parse import urlencode

from skyfacet.api.schemas.old_work import OldWork
from skyfacet.client.api import Api
from skyfacet.client.connection import LABORIOUS, escape

Target = tuple[str, Callable[[], object]]
"""Something to delete: its description, and the function that deletes it."""


def old_targets(
    api: Api, before: float, owners: Collection[str], with_observations: bool
) -> Iterator[Target]:
    """Yield these owners' work that is older than a Unix time, unless a remaining run used it."""
    query = urlencode({"before": before, "owner": sorted(owners)}, doseq=True)
    old = OldWork(**api.connection.request("GET", f"/old-work?{query}", LABORIOUS).json())

    def deleting(path: str) -> Callable[[], object]:
        return partial(api.connection.request, "DELETE", f"{path}unless_used=true", LABORIOUS)

    for id in old.runs:
        yield f"run {id}", deleting(f"/runs/{escape(id)}?")
    for id in old.models:
        yield f"model {id}", deleting(f"/models/{escape(id)}?")
    for name, id in old.observations.items() if with_observations else ():
        yield f"observation {name}", deleting(f"/observations/{escape(name)}/sealed?id={id}&")
