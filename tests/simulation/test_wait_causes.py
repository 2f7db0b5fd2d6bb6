"""A run that is not at work gives the one reason for that."""

import asyncio
import time
from dataclasses import replace

from skyfacet.client import display
from skyfacet.coordinator import steps
from skyfacet.coordinator.passes.report import Pace
from skyfacet.coordinator.steps import StepRunner
from skyfacet.planning.memory import PROCESS_BYTES
from skyfacet.state.records import Drain, encode
from tests.simulation.scenarios import Desk, play


def code_of(desk: Desk, id: str) -> str | None:
    status = desk.status(id)
    assert status.seconds_left is None or not status.waiting
    return status.waiting and status.waiting.code


def never_finish() -> None:
    """Make every run that is admitted keep its place."""
    steps.new_pass = lambda *_: asyncio.sleep(3600)


def take_memory(share: float, desk: Desk) -> None:
    """Make each run need this share of the one facet worker's memory."""
    needs = StepRunner._memory_needs_of
    [node] = desk.cluster.nodes.values()
    size = round(share * (node.settings.facet_memory - PROCESS_BYTES))

    def inflated(*each):
        demand, gridder_bytes = needs(*each)
        return replace(demand, facet_bytes=1, overhead_bytes=size), gridder_bytes

    StepRunner._memory_needs_of = inflated


def an_owner_has_their_share(desk: Desk) -> None:
    never_finish()
    ids = [desk.submit("invert", f"run{number}") for number in range(5)]
    time.sleep(4)
    assert (codes := [code_of(desk, id) for id in ids]) == [None] * 4 + ["owner_limit"], codes
    assert desk.status(ids[-1]).waiting.reason.startswith("It waits for one of its owner's")


def test_a_run_beyond_its_owners_share_of_the_places_says_so():
    play(an_owner_has_their_share, 1)


def memory_is_short(desk: Desk) -> None:
    never_finish()
    take_memory(0.6, desk)
    ids = [desk.submit("invert", f"run{number}") for number in range(3)]
    time.sleep(4)
    take_memory(2, desk)
    vast = desk.submit("invert", "vast")
    time.sleep(4)
    assert [code_of(desk, id) for id in ids] == [None, "memory", "turn"]
    for id in ids:
        desk.judge.runs.cancel(id)
    time.sleep(4)
    assert (code_of(desk, vast), code_of(desk, ids[0])) == ("nodes", None)


def test_only_the_run_that_is_next_waits_for_memory_and_one_that_never_fits_for_nodes():
    play(memory_is_short, 1)


def a_resumed_run_waits(desk: Desk) -> None:
    runs, id = desk.judge.runs, desk.submit("selfcal", "run")
    desk.wait(lambda: desk.status(id).state == "running")
    runs.amend(id, paused=True)
    assert code_of(desk, id) == "pausing"
    desk.wait(lambda: code_of(desk, id) == "paused")
    drains = {f"drains/{name}": encode(Drain()) for name in desk.cluster.nodes}
    runs.catalog.commit({}, drains)
    time.sleep(5)
    runs.amend(id, paused=False)
    assert (display.state(desk.status(id)), desk.status(id).state) == ("waiting", "running")
    time.sleep(5)
    assert (display.state(desk.status(id)), code_of(desk, id)) == ("waiting", "nodes")
    runs.catalog.commit({}, {}, list(drains))
    desk.wait(lambda: display.state(desk.status(id)) == "running")
    assert desk.completed(id).waiting is None


def test_a_resumed_run_is_shown_as_waiting_until_it_starts_again():
    play(a_resumed_run_waits, 1)


def test_the_time_left_is_given_only_while_the_pace_is_known():
    def estimates(*shares: float) -> list[float | None]:
        pace = Pace()
        return [pace.seconds_left(share, second) for second, share in enumerate(shares)]

    assert estimates(0.25, 0.375, 0.5, 0.25) == [None, None, 4, None]
    assert estimates(0.5, 0.5, 0.5, 0.5 + 1e-16, 0.5 + 1e-9) == [None] * 5
