"""Nothing is named that a worker wrote to a copy of a folder, however recent the copy is."""

from collections.abc import Container
from dataclasses import replace
from itertools import count
from typing import Any

import pytest

from skyfacet.admission import submission as admission
from skyfacet.api.schemas import NewRegroup
from skyfacet.operations import Invert
from skyfacet.operations.contributions import Gridding
from skyfacet.operations.unit import Unit
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.observations import Observations
from skyfacet.store.hedged import HedgedStore
from tests.simulation.runtime.world import this_thread
from tests.simulation.scenarios import Desk, play


def each_unit_writes_an_object(copy: Container[str]) -> None:
    """So gridders do with outliers' shares and a cube's scratch, which only their sums name.

    An attempt whose object has gone to the `copy` counts its chunks twice, which no run survives.
    """
    grid, numbers = Invert.grid, count()

    def writing(self: Invert, unit: Unit) -> Gridding:
        unit.store.put(key := f"runs/run/shares/{next(numbers)}", b"shares")
        made = grid(self, unit)
        return replace(made, tally=made.tally + made.tally) if key in copy else made

    Invert.grid = writing


def a_mount_drops_for_one_write_of_each_kind(desk: Desk, kind: str) -> None:
    """The workers can read those objects back, and no other process can see them."""
    HedgedStore.place = lambda _: "here"  # as a folder has
    cluster, copy, kinds = desk.cluster, dict[str, bytes](), set[str]()
    put, get = cluster.store.put, cluster.store.get

    def is_worker() -> bool:
        return "/" in this_thread().process.name

    def put_astray(key: str, *parts: bytes) -> None:
        if not is_worker() or (folder := key.rpartition("/")[0]) in kinds:
            return put(key, *parts)
        kinds.add(folder)
        copy[key] = b"".join(parts)
        return None

    def get_astray(key: str, length: int | None = None, start: int = 0) -> Any:
        if is_worker() and key in copy:
            return memoryview(copy[key])[start:][:length]
        return get(key, length, start)

    if kind == "gridded":
        each_unit_writes_an_object(copy)
    cluster.store.put, cluster.store.get = put_astray, get_astray
    cluster.nodes[desk.leader].processes["coordinator"].kill()
    if kind == "regroup":
        new = NewRegroup(owner="ann", observation="obs", name="copy")
        desk._ask(lambda api: admission.submit(api, "run", new, CLUSTER))
    else:
        desk.submit("invert" if kind == "gridded" else kind, "run", checkpoint_seconds=1)
    desk.completed("run")
    runs = desk.judge.runs
    assert copy
    assert all(
        ref.key in cluster.store.contents.objects
        for ref in runs.referenced_objects(runs.get("run"))
    )
    if kind == "regroup":
        assert not list(Observations(runs.catalog, runs.store).find_damage("copy", read_all=True))


@pytest.mark.parametrize("kind", ["invert", "predict", "clean", "regroup", "gridded"])
def test_a_write_beneath_a_dropped_mount_is_done_again(kind: str) -> None:
    play(a_mount_drops_for_one_write_of_each_kind, 2, kind)
