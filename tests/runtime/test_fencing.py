"""A deposed coordinator can neither command a worker nor have one killed."""

import os

import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.runtime import (
    FencedError,
    FencedWorker,
    PendingCalls,
    TransportError,
    name_of_process,
    name_this_process,
)
from skyfacet.state.cluster.nodes import (
    LEADER,
    all_rosters,
    is_dismissed,
    worker_name,
    write_rosters,
)
from skyfacet.state.records import Roster


def test_a_worker_obeys_the_latest_coordinator_and_its_peers():
    worker = FencedWorker(calls := [])
    for fence in (5, 9, None, 9):
        worker.call(fence, "append", fence)
    with pytest.raises(FencedError):
        worker.call(5, "clear")
    assert calls == [5, 9, None, 9]


def test_a_deposed_coordinator_writes_no_roster():
    catalog = MemoryCatalog()
    old, new = (catalog.commit({}, {LEADER: b""}) for _ in range(2))
    assert write_rosters(catalog, new, {"a": Roster(2, new, 1, {"kept": "raylet"})})
    assert not write_rosters(catalog, old, {"a": Roster(1, old, 7, {})})
    assert list(all_rosters(catalog)["a"].workers) == ["kept"]


def test_a_stale_roster_dismisses_no_worker_that_was_started_after_it():
    names = [
        worker_name("a", "Gridder", *age) for age in [(5, 1), (5, 99), (9, 2), (9, 3), (10, 1)]
    ]
    roster = Roster(1, 9, 2, {names[0]: "raylet"})
    assert [is_dismissed(name, roster) for name in names] == [False, True, True, False, False]


def test_calls_to_a_retired_worker_fail_at_once():
    calls = PendingCalls()
    waiting, other = calls.begin("lost"), calls.begin("well")
    calls.give_up(["lost"])
    calls.settle(waiting, "too late", None)
    assert isinstance(waiting.exception(0), TransportError) and not other.done()
    assert isinstance(calls.begin("lost").exception(0), TransportError)


def test_a_supervisor_can_read_a_workers_name():
    name_this_process("a/Gridder/5.1")
    assert name_of_process(os.getpid()) == "a/Gridder/5.1"
