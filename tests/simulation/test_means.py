"""A cube's mean may be made twice, but has only one set of pixels for its readers."""

from contextlib import suppress

from skyfacet.errors import ConflictError
from skyfacet.operations.base import Result
from skyfacet.workflows.cube.tasks import AveragePlanes
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_scratch import ask_for


def test_a_mean_that_is_to_be_made_again_is_never_served() -> None:
    play(a_mean_misses, 1)


def a_mean_misses(desk: Desk) -> None:
    mean, served, steps = AveragePlanes.result, set(), set()

    def cancelling(operation: AveragePlanes, gathered):
        look()
        manifest, statistics = mean(operation, gathered)
        return Result(manifest, statistics | {"missed_accuracy": 1e-3})

    def look() -> None:
        steps.add((now := desk.judge.latest[run]).step.name)
        with suppress(ConflictError):
            served.add(desk.judge.runs.manifest(now, "MFS-image").image.tiles)

    AveragePlanes.result = cancelling
    ask_for(desk, "invert", channels_out=8)
    desk.completed(run := desk.submit("cube", "run"))
    look()
    assert steps == {"means", "finer-means"} and len(served) == 1, (steps, served)
