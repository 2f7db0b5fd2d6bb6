"""Scratch and one plane's task, in this process."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.data import ordering
from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.planes import AxisCell, PlaneAxes, PlaneNames
from skyfacet.errors import ConflictError
from skyfacet.operations.base import Input, Job, Precision, RewriteUnit
from skyfacet.planning import task_plan
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.science.weighting import Weighting
from skyfacet.state import pieces
from skyfacet.state.artifacts import Manifest
from skyfacet.state.images import read_region
from skyfacet.state.planes import read_plane
from skyfacet.state.records import Observation, encode
from skyfacet.state.runs import write_document
from skyfacet.store.memory import MemoryStore
from skyfacet.workflows.cube.plane import PlaneRecipe
from skyfacet.workflows.cube.tasks import ImagePlanes
from tests.cubes.truth import IMAGE, SKY, blocks_of, image_of, weighted

AXES = PlaneAxes(tuple(AxisCell(each, each, 1.0) for each in SKY.frequencies[::4].tolist()))
RECIPE = PlaneRecipe(
    image=IMAGE,
    images=("image",),
    weighting=Weighting("uniform"),
    precision=Precision(1e-6, 1e-6),
    gridder_bytes=2**30,
)


@pytest.fixture
def scattered(monkeypatch):
    """A store with an object for each dump. Their channels are in three different orders."""
    monkeypatch.setattr(pieces, "OBJECT_BYTES", 1)
    writer = pieces.PieceWriter(store := MemoryStore(), "runs/a/pieces/", AXES)
    orders = [np.arange(20), np.arange(20)[::-1], np.random.default_rng(0).permutation(20)]
    for order, (uvw, band, values, weights) in zip(orders * 2, blocks_of(), strict=True):
        sampling = Sampling(uvw, band[order], np.arange(len(uvw)))
        writer.add(Chunk(sampling, values[:, order], weights[:, order]))
    return store, writer.finish()


def make(store, scratch, plane, is_last_try=False):
    def stored(value):
        return write_document(store, "a", "document", encode(value))

    listing = Input(None, stored(Manifest(Tally(), (), scattered=(stored(scratch),))))
    settings = {"scattered": (listing,), "stokes": ("I",), "is_last_try": is_last_try}
    operation = ImagePlanes(axes=stored(AXES), recipe=RECIPE, plane_count=5, **settings)
    observation = Observation("sky", "sky", "me", SKY.pointing, "sky")
    layout = task_plan(np.ones(5, int), np.ones(5), 0).layout
    job = Job("job", "a", observation, layout, 1, 5, 0, 0, operation)
    with ThreadPoolExecutor(2) as threads:
        return operation.rewrite(RewriteUnit(job, plane, store, None, threads, lambda: None, {}))


@pytest.mark.parametrize("load_bytes", [10**9, 20_000, 1])
def test_a_plane_is_right_in_however_many_loads_it_is_read(scattered, monkeypatch, load_bytes):
    monkeypatch.setattr(PlaneRecipe, "load_bytes", load_bytes)
    store, scratch = scattered
    image = read_plane(store, make(store, scratch, 2).index).images["image"].image
    true = image_of(weighted(blocks_of(slice(8, 12)), "uniform"))
    assert reference.error(read_region(store, image, slice(None), slice(None)), true) <= 1e-6


@pytest.mark.parametrize("chosen", [[0, 1, 2, 3, 4], [0, 1, 2, 3, 4, 5, 5], [0, 1, 2, 3, 4, 4]])
def test_a_dropped_or_doubled_piece_makes_no_plane(scattered, chosen):
    store, scratch = scattered
    objects = [scratch.objects[each] for each in chosen]
    if len(set(chosen)) < len(chosen):  # under a key of its own, as a unit done twice would be
        directory = objects[-1].directory
        store.put("runs/a/pieces/again", store.get(directory.key))
        objects[-1] = objects[-1]._replace(directory=replace(directory, key="runs/a/pieces/again"))
    with pytest.raises(ConflictError, match="Plane 1 counted"):
        make(store, replace(scratch, objects=objects), 1)


def test_a_plane_whose_piece_is_damaged_is_left_for_the_next_try(scattered):
    store, scratch = scattered
    key = scratch.objects[3].directory.key
    store.put(key, b"x", store.get(key, None, 1))
    assert make(store, scratch, 0).index is None
    with pytest.raises(pieces.LostPieceError):
        make(store, scratch, 0, is_last_try=True)


@pytest.mark.parametrize("shape", [(1, 12_000), (3, 1), (2, 3), (1, 1)])
def test_every_name_leads_back_to_its_image_and_no_other_does(shape):
    names = PlaneNames(*shape, ("psf", "Q-image"), has_means=shape[1] > 1)
    images = list(names.images())
    assert [names.find(names.name(each)) for each in images] == images
    for wrong in (
        "image",
        "12000-psf",
        "t0003-psf",
        "t0000-0003-psf",
        "00001-psf",
        "t0002-MFS-psf",
    ):
        assert names.find(wrong) is None


def test_a_plane_whose_unsorted_rows_need_too_much_memory_sorts_them(scattered, monkeypatch):
    plan, sort = PlaneRecipe.plan, Mock(wraps=ordering.group_rows)
    monkeypatch.setattr(ordering, "group_rows", sort)

    def refuse_unsorted(recipe, footprints, kernel):
        if not sort.called:
            raise TooLittleMemoryError("No room.")
        return plan(recipe, footprints, kernel)

    monkeypatch.setattr(PlaneRecipe, "plan", refuse_unsorted)
    store, scratch = scattered
    image = read_plane(store, make(store, scratch, 2).index).images["image"].image
    true = image_of(weighted(blocks_of(slice(8, 12)), "uniform"))
    assert reference.error(read_region(store, image, slice(None), slice(None)), true) <= 1e-6
