"""A pause saves the facets that have finished, even while another has to be made again."""

import time

import pytest

from skyfacet.workers.facet_worker import FacetWorker
from tests.simulation.scenarios import Desk, play
from tests.simulation.test_sick_nodes import before


def every_pass_is_paused_with_one_facet_lost(desk: Desk, kind: str, tiles_rot: bool) -> None:
    """The judge checks that all reported progress is in the store, and that the result is right."""
    runs, store, struck, held = desk.judge.runs, desk.cluster.store, set[str](), set[str]()

    def lose_the_first_facet(job, incarnation, _: object):
        if incarnation.facet == 0 and (step := runs.get(id).step.name) not in struck:
            time.sleep(5)  # the others finish
            struck.add(step), held.add(job)
            raise RuntimeError("It is lost.")

    def keep_it_away(job, *rest):
        while job.id in held:
            time.sleep(0.5)

    def waiting_for() -> str:
        return runs.live(id).of(runs.get(id)).waiting_for

    said_while_saving = list[str]()
    before(FacetWorker, "save_finished", lambda *_: said_while_saving.append(waiting_for()))
    before(FacetWorker, "finish", lose_the_first_facet)
    before(FacetWorker, "restore", keep_it_away)
    id = desk.submit(kind, "run", facets=4, checkpoint_seconds=3000)
    while True:
        desk.wait(lambda: held or runs.get(id).finished)
        if not held:
            break
        desk._ask(lambda api: api.runs.amend(id, paused=True))
        time.sleep(5)
        assert runs.get(id).checkpoints.keys() == {1, 2, 3}, runs.get(id).step.name
        assert runs.get(id).step_progress == pytest.approx(0.75)
        assert "resume" in waiting_for() and not any("resume" in each for each in said_while_saving)
        for key in store.contents.keys(f"runs/{id}/tiles/") if tiles_rot else ():
            for objects in (store.contents.objects, store.synced.objects):
                objects[key] = objects[key][:-8] + b"bit rot!"
        held.clear()
        desk._ask(lambda api: api.runs.amend(id, paused=False))
    check = {"solve": desk._check_gains, "refine": desk._check_chain}.get(kind, desk._check_image)
    check(desk.completed(id), kind)
    steps = (each for each in runs.get(id).steps if each.name in struck)
    assert {each.statistics["facets_restored"] for each in steps} == {3}
    assert runs.verify(runs.get(id)) == []


@pytest.mark.parametrize("kind", ["sub-bands", "briggs", "residual", "solve", "refine", "selfcal"])
def test_a_pause_saves_the_facets_that_have_finished(kind: str) -> None:
    play(every_pass_is_paused_with_one_facet_lost, 2, kind, False)


def test_a_saved_facet_outlasts_damage_to_its_tile() -> None:
    play(every_pass_is_paused_with_one_facet_lost, 2, "invert", True)
