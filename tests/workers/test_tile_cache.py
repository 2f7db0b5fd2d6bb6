"""A facet worker's own code, in this process, on a real store."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.operations import Invert
from skyfacet.operations.base import Job
from skyfacet.scheduler.messages import FacetIncarnation, PeerUnreachableError, Worker
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workers.facet_worker import FacetWorker
from tests.support.plans import observe, plan_of

WHOLE = slice(None), slice(None)
FIRST = FacetIncarnation(0, 0, Worker("worker", "node", 0))


class Scene:
    """A worker that has loaded the first facet of a model, for a run that will clean again."""

    def __init__(self, folder) -> None:
        self.store, layout = open_store(str(folder / "store")), plan_of().layout
        observation = observe(open_catalog(f"sqlite:///{folder}/catalog"), self.store)
        self.job = Job("run/1", "run", observation, layout, 1, 8, 0, 0, Invert(), caches_tiles=True)
        self.worker = FacetWorker(self.store, 0)
        self.tile = self.load(self.job, 1.0)

    def load(self, job: Job, level: float):
        layout = job.layout
        tile = WorkerFacet(self.store, job, 0).write_tile(np.full((layout.facet_size,) * 2, level))
        tiles = (tile,) + (None,) * (layout.facet_count - 1)
        self.model = StoredImage(
            layout.image, job.observation.pointing, layout.facet_size, "float32", tiles
        )
        self.worker.load(job, FIRST, self.model)
        return tile

    @property
    def kept(self) -> bool:
        return self.worker.margin(self.tile, WHOLE) is not None


@pytest.fixture
def scene(tmp_path) -> Scene:
    return Scene(tmp_path)


def test_a_tile_outlasts_its_step_but_not_its_run(scene):
    scene.worker.end(scene.job.id)
    scene.worker.make_room("run", [0, 1])
    scene.worker.forget("another")
    assert (scene.worker.margin(scene.tile, WHOLE) == 1).all()
    assert scene.worker.margin(replace(scene.tile, checksum="0"), WHOLE) is None
    scene.worker.forget("run")
    assert not scene.kept
    late = scene.load(replace(scene.job, id="run/2"), 2.0)
    assert scene.worker.margin(late, WHOLE) is None


@pytest.mark.parametrize(("run", "facets"), [("another", [0]), ("run", [1])])
def test_a_tile_makes_room_unless_its_facet_is_resident(scene, run, facets):
    scene.worker.make_room(run, facets)
    assert scene.kept
    scene.worker.drop(scene.job.id, FIRST)
    scene.worker.make_room(run, facets)
    assert not scene.kept


def test_a_tile_that_was_given_up_is_read_from_the_store_once(scene):
    reader = WorkerFacet(scene.store, scene.job, 0)
    for _ in range(2):
        assert (reader.read(scene.model, scene.job.layout.facet_region(0), "model") == 1).all()
    assert reader.tiles_read == 1


def test_the_store_stands_in_for_a_neighbour_that_does_not_answer(scene, monkeypatch):
    asked = []

    def unreachable(peer, *_):
        asked.append(peer)
        raise PeerUnreachableError(peer)

    monkeypatch.setattr("skyfacet.workers.facet.PeerCall", unreachable)
    reader = WorkerFacet(scene.store, scene.job, 1, peers={0: FIRST.host})
    for _ in range(2):
        assert (reader.read(scene.model, scene.job.layout.facet_region(0), "model") == 1).all()
    assert (asked, reader.tiles_read) == ([FIRST.host], 2)


def test_a_facet_keeps_one_model_and_none_for_a_run_that_does_not_clean(scene):
    newer = scene.load(replace(scene.job, id="run/2"), 2.0)  # each step has a job of its own
    assert not scene.kept and (scene.worker.margin(newer, WHOLE) == 2).all()
    plain = scene.load(replace(scene.job, id="plain/1", run="plain", caches_tiles=False), 3.0)
    assert scene.worker.margin(plain, WHOLE) is None
