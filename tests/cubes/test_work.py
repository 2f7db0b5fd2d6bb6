"""A plane goes on from its saved steps, whatever becomes of them or of its rivals."""

from contextlib import suppress
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.coordinator.inheritance import new_job_id
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import StoreFullError
from skyfacet.scheduler.messages import WorkAbandonedError
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.cubes.planes import read_plane, tiles_of_plane
from skyfacet.workflows.cube.memory import PlaneMemory
from skyfacet.workflows.cube.plane import PlaneRecipe, _PlaneSteps
from tests.cubes.test_pieces import RECIPE, make, pixels_of, scatter
from tests.cubes.truth import blocks_of

SAVING = replace(RECIPE, checkpoint_seconds=0.0)
CLEANING = replace(SAVING, cleaning=Cleaning(niter=10_000, nmiter=6, mgain=0.2))


class Plane:
    """The third plane. `before` is called with the name of each step that is taken."""

    def __init__(self):
        self.store, self._table = scatter(
            Chunk(Sampling(uvw, band, np.arange(len(uvw))), *rest)
            for uvw, band, *rest in blocks_of()
        )
        self.taken, self.before = [], lambda name: None

    def make(self, recipe=CLEANING, job_id="job"):
        return make(self.store, self._table, 2, recipe=recipe, job_id=job_id)

    def pixels(self, receipt):
        products = read_plane(self.store, receipt.index).images
        return {each: pixels_of(self.store, receipt, each).tobytes() for each in products}

    def calmly(self, recipe=CLEANING):
        """Return the pixels and the steps of a plane that is neither saved nor disturbed."""
        pixels = self.pixels(self.make(replace(recipe, checkpoint_seconds=1e6)))
        assert not self.work()
        steps, self.taken = self.taken, []
        return pixels, steps

    def work(self):
        return list(self.store.keys("runs/a/unfinished/"))

    def lose_images(self):
        for key in self.work():
            if len(self.store.get(key)) >= 4096 and "=" not in key:
                self.store.delete(key)


@pytest.fixture(params=["on one grid", "by towers"])
def transform(request, monkeypatch):
    monkeypatch.setattr(PlaneRecipe, "may_use_one_grid", request.param == "on one grid")


@pytest.fixture(params=["in memory", "in the store"])
def plane(request, monkeypatch, transform):
    made, carry_out = Plane(), _PlaneSteps._carry_out

    def watched(history, step, operation):
        made.before(step.name)
        done = carry_out(history, step, operation)
        made.taken.append(step.name)
        return done

    monkeypatch.setattr(_PlaneSteps, "_carry_out", watched)
    if request.param == "in the store":
        monkeypatch.setattr(PlaneMemory, "for_images", 0)
    return made


@pytest.mark.parametrize("keeps_remainder", [False, True])
def test_a_plane_that_is_stopped_at_every_step_repeats_none(plane, keeps_remainder):
    finer = replace(SAVING, psf=True, precision=replace(SAVING.precision, keeps_remainder=True))
    recipe = finer if keeps_remainder else CLEANING
    (right, steps), stopped, receipt, sizes = plane.calmly(recipe), set(), None, []

    def stop_once(name):
        sizes.append(sum(len(plane.store.get(each)) for each in plane.work()))
        if name not in stopped:
            stopped.add(name)
            raise WorkAbandonedError

    plane.before = stop_once
    while not receipt:
        with suppress(WorkAbandonedError):
            receipt = plane.make(recipe)

    assert plane.taken == steps and plane.pixels(receipt) == right
    assert keeps_remainder or "residual-6" in steps
    assert max(sizes) <= recipe.work_bytes
    assert sum(len(plane.store.get(each)) for each in plane.work()) < 1000


@pytest.mark.parametrize(
    ("plane", "stops"), [("in memory", True), ("in the store", False)], indirect=["plane"]
)
def test_a_plane_whose_images_are_lost_begins_again_from_the_same_pieces(plane, stops):
    def lose(name):
        if name == "residual-2":
            plane.before = lambda name: None
            plane.lose_images()
            if stops:
                raise WorkAbandonedError

    (right, _), plane.before = plane.calmly(), lose
    if stops:
        with pytest.raises(WorkAbandonedError):
            plane.make()

    assert plane.pixels(plane.make()) == right and plane.taken.count("dirty") == 2


def test_a_plane_whose_images_are_always_lost_is_left_for_the_next_try(plane, monkeypatch):
    monkeypatch.setattr(PlaneMemory, "for_images", 0)
    plane.before = lambda _: plane.lose_images()

    assert plane.make().index is None


def test_a_zombie_and_the_rival_that_took_up_its_work_spoil_nothing_of_each_others(plane):
    (right, _), receipts = plane.calmly(), []

    def pause(name):
        if name == "residual-2":
            plane.before = lambda name: None
            receipts.append(plane.make())

    plane.before = pause
    receipts.append(plane.make())

    assert [plane.pixels(each) for each in receipts] == [right, right]
    assert plane.taken.count("dirty") == 1


def test_a_finished_plane_is_made_again_only_if_it_has_lost_a_tile(plane):
    first, steps = plane.make(SAVING), list(plane.taken)
    right = plane.pixels(first)
    assert plane.pixels(plane.make(SAVING)) == right and plane.taken == steps

    plane.store.put(tiles_of_plane(plane.store, first.index)[0].key, b"damaged")
    assert plane.pixels(plane.make(SAVING)) == right and plane.taken == 2 * steps


def test_a_finished_plane_is_not_taken_up_once_its_tiles_may_be_freed_as_orphans(plane):
    def tiles(clearings: int) -> set:
        job_id = new_job_id(SimpleNamespace(id="a", step=0, submitted=0, clearings=clearings))
        return set(tiles_of_plane(plane.store, plane.make(SAVING, job_id).index))

    first = tiles(0)
    assert first == tiles(0) and first.isdisjoint(tiles(1))


def test_a_plane_does_without_the_saves_that_the_store_refuses(plane, monkeypatch):
    monkeypatch.setattr(PlaneMemory, "for_images", 2**20)
    (right, _), put = plane.calmly(SAVING), plane.store.put

    def refuse_work(key, *parts):
        if "/unfinished/" in key:
            raise StoreFullError("The store is full.")
        put(key, *parts)

    plane.store.put = refuse_work
    assert plane.pixels(plane.make(SAVING)) == right


@pytest.mark.parametrize("mebibytes", range(1000, 3000, 200))
def test_more_memory_never_refuses_a_plane_for_its_finest_kernel(mebibytes):
    image = ImageGeometry(3072, 1e-5)
    replace(SAVING, image=image, gridder_bytes=mebibytes * 2**20).require_room()
