"""A step's expired tiles are deleted beside the next step, if room allows. Times are virtual."""

import time
from collections.abc import Iterable

import pytest

from skyfacet.coordinator.passes.base import Pass
from skyfacet.science.calibration import Calibration
from skyfacet.science.calibration.selfcal import Cycle
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.runs.keys import tiles_folder
from skyfacet.state.space.room import Room
from skyfacet.store import Ref
from skyfacet.workflows.selfcal import storage
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import before


def deleting_is_slow(desk: Desk, has_room: bool) -> None:
    def delete_slowly(self: FencedRun, superseded: Iterable[Ref]) -> None:
        refs = list(superseded)
        if has_tiles := any(each.key.startswith(tiles_folder("run")) for each in refs):
            events.append("deleting")
            time.sleep(60)
        delete(self, refs)
        events.extend(["deleted"] * has_tiles)

    events, delete, FencedRun.delete = list[str](), FencedRun.delete, delete_slowly
    before(Pass, "run", lambda: events.append("step"))
    cleaning = Cleaning(niter=1000, nmiter=6, mgain=0.1)
    desk._cycles = lambda: [Cycle(cleaning, Calibration("phase", min_snr=0), refined=False)]
    storage.SPARE_MAJOR_CYCLES = 0
    if not has_room:
        Room.left_at_end = lambda *_, **__: 0.0
    desk._check_image(desk.completed(desk.submit("selfcal", "run", facets=4)), "selfcal")
    story = " ".join(events)
    assert "deleting" in story and "deleting deleting" not in story.replace(" step", ""), story
    assert ("deleting step" in story) == has_room


@pytest.mark.parametrize("has_room", [True, False])
def test_a_step_waits_for_expired_tiles_to_go_only_if_it_needs_their_room(has_room: bool) -> None:
    play(deleting_is_slow, 2, has_room)
