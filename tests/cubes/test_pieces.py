"""Scratch and one plane's task, in this process."""

from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from skyfacet import reference, transform
from skyfacet.data.chunks import Chunk, Sampling, Tally, footprints
from skyfacet.data.planes import AxisCell, PlaneAxes, PlaneNames
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.operations import in_process, scatter_planes
from skyfacet.operations.base import Input, Job, Precision
from skyfacet.operations.unit import RewriteUnit
from skyfacet.planning import task_plan
from skyfacet.planning.faceting import FINE_KERNELS
from skyfacet.planning.memory import SLACK, spectrum_bytes
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from skyfacet.state.artifacts import Manifest
from skyfacet.state.cubes.pieces import PIECE, PieceReader, PieceWriter
from skyfacet.state.cubes.planes import read_plane, tiles_of_plane
from skyfacet.state.cubes.scratch import LostPieceError, Scratch, ScratchObject
from skyfacet.state.images import read_region
from skyfacet.state.records import Observation, encode
from skyfacet.state.runs import write_document
from skyfacet.state.runs.checkpoints import Ledger, read_checkpoint, write_finished_checkpoint
from skyfacet.state.upkeep import orphans
from skyfacet.store.memory import MemoryStore
from skyfacet.system.machine import memory_caps
from skyfacet.transform.one_grid.kernels import TAPERS
from skyfacet.workflows.cube.memory import FINENESSES, PlaneMemory
from skyfacet.workflows.cube.plane import PlaneRecipe, _shared_plan
from skyfacet.workflows.cube.samples import PlaneSamples
from skyfacet.workflows.cube.tasks import ImagePlanes
from tests.cubes.truth import IMAGE, SKY, blocks_of, image_of, weighted

FOLDER = "runs/a/pieces/"
AXES = PlaneAxes(tuple(AxisCell(each, each, 1.0) for each in SKY.frequencies[::4].tolist()))
RECIPE = PlaneRecipe(
    image=IMAGE,
    images=("image",),
    weighting=Weighting("uniform"),
    precision=Precision(1e-6, 1e-6),
    gridder_bytes=2**30,
    checkpoint_seconds=1e6,
)


def scatter(chunks):
    """Return a store with an object for each chunk, and the table of those."""
    writer = PieceWriter(store := MemoryStore(), FOLDER, AXES, most_waiting=1)
    for each in chunks:
        writer.add(each)
    return store, writer.finish()


@pytest.fixture
def scattered():
    """An object for each dump. Their channels are in three different orders."""
    orders = [np.arange(20), np.arange(20)[::-1], np.random.default_rng(0).permutation(20)]
    return scatter(
        Chunk(Sampling(uvw, band[order], np.arange(len(uvw))), values[:, order], weights[:, order])
        for order, (uvw, band, values, weights) in zip(orders * 2, blocks_of(), strict=True)
    )


@pytest.fixture
def by_towers(monkeypatch):
    monkeypatch.setattr(PlaneRecipe, "may_use_one_grid", False)


def objects_in(table):
    return [ScratchObject(*row) for row in table.as_array()[5:].astype(int).tolist()]


def listed(store, table):
    pages = table.write_pages(5, lambda *parts: write_document(store, "a", "list", b"".join(parts)))
    return Scratch.of(5, pages, table.sums)


def test_a_checkpoint_can_hold_a_scatters_finished_facet(scattered):
    store, table = scattered
    table.list_object(ScratchObject.new((0, 0), (4, 4)))  # which is on a page of its own
    facet = Mock(write=lambda name, *parts: write_document(store, "a", name, b"".join(parts)))
    result = scatter_planes._ScratchList(facet, 5, table).finish(Tally())

    saved, _ = write_finished_checkpoint(store, "a", 0, Ledger.empty(1), result)

    [(listing, data)] = read_checkpoint(store, saved)[1].objects.items()
    assert data == store.get(listing.key)
    run = Mock(id="a", step=Mock(kind="pieces"), checkpoints={0: Mock(copies=[saved])})
    pieces = {f"runs/a/pieces/{each.name}" for each in objects_in(table)}
    assert set(orphans._in_checkpoints(store, run)) == {listing.key, *pieces}


def make(store, table, plane, is_last_try=False, recipe=RECIPE, job_id="job"):
    def stored(value):
        return write_document(store, "a", "document", encode(value))

    listing = Input(None, stored(Manifest(Tally(), (), scattered=(stored(listed(store, table)),))))
    settings = {"scattered": (listing,), "stokes": ("I",), "is_last_try": is_last_try}
    operation = ImagePlanes(axes=stored(AXES), recipe=recipe, plane_count=5, **settings)
    observation = Observation("sky", "sky", "me", SKY.pointing, "sky")
    layout = task_plan(np.ones(5, int), np.ones(5), 0).layout
    job = Job(job_id, "a", observation, layout, 1, 5, 0, 0, operation)
    with ThreadPoolExecutor(2) as threads:
        rest = {"source": None, "threads": threads, "check": lambda: None, "cache": {}}
        return operation.rewrite(RewriteUnit(job=job, index=plane, store=store, **rest))


def pixels_of(store, receipt, product="image"):
    image = read_plane(store, receipt.index).images[product].image
    return read_region(store, image, slice(None), slice(None))


def error_of_third_plane(store, table):
    true = image_of(weighted(blocks_of(slice(8, 12)), "uniform"))
    return reference.error(pixels_of(store, make(store, table, 2)), true)


@pytest.mark.parametrize("load_bytes", [10**9, 20_000, 1])
def test_a_plane_is_right_in_however_many_loads_it_is_read(scattered, monkeypatch, load_bytes):
    monkeypatch.setattr(PlaneRecipe, "load_bytes", load_bytes)
    assert error_of_third_plane(*scattered) <= 1e-6


@pytest.mark.parametrize("has_room", [True, False])
def test_a_plane_in_memory_is_right_on_one_grid_and_by_towers(scattered, monkeypatch, has_room):
    monkeypatch.setattr(PlaneMemory, "holds_one_grid", lambda *_: has_room)
    monkeypatch.setattr(transform, "Unit", towers := Mock(wraps=transform.Unit))
    assert error_of_third_plane(*scattered) <= 1e-6 and towers.called != has_room


def test_the_error_of_a_plane_on_one_grid_is_bounded_by_that_grids_kernel():
    assert tuple(_shared_plan(RECIPE, each).layout.kernel for each in TAPERS) == TAPERS


def test_a_large_plane_of_noise_is_not_made_again_by_a_finer_kernel(monkeypatch):
    uvw, dice = blocks_of()[0][0], np.random.default_rng(0)
    uvw = uvw[dice.integers(len(uvw), size=4000)] * dice.uniform(0.5, 1, (4000, 1))
    band = SKY.frequencies[-1] * np.linspace(1, 1.05, 1000)
    noise = dice.standard_normal((4000, 2000), np.float32).view(np.complex64)
    chunk = Chunk(Sampling(uvw, band, np.arange(4000)), noise, np.ones((4000, 1), np.float32))
    monkeypatch.setattr(PlaneRecipe, "load_bytes", 2**30)
    monkeypatch.setattr("skyfacet.workflows.cube.samples._TOWERS", 1e9)  # seconds
    monkeypatch.setattr(PlaneMemory, "holds_one_grid", lambda *_: True)
    monkeypatch.setattr(transform, "Unit", towers := Mock(wraps=transform.Unit))
    receipt = make(*scatter([chunk]), 4, recipe=replace(RECIPE, weighting=Weighting()))
    assert receipt.index and not (towers.called or receipt.report)


def test_a_clean_reads_once_for_its_density_and_once_for_two_images(scattered, monkeypatch):
    monkeypatch.setattr(PlaneRecipe, "load_bytes", 20_000)
    reads, read = [], PlaneSamples._read_loads
    monkeypatch.setattr(PlaneSamples, "_read_loads", lambda own: reads.append(1) or read(own))
    store, table = scattered
    receipt = make(store, table, 2, recipe=replace(RECIPE, cleaning=Cleaning(niter=9, nmiter=1)))

    assert len(reads) == 3  # with that for its residual
    blocks = weighted(blocks_of(slice(8, 12)), "uniform")
    ones = [(uvw, band, np.ones_like(values), weights) for uvw, band, values, weights in blocks]
    for product, own in ("dirty", blocks), ("psf", ones):
        assert reference.error(pixels_of(store, receipt, product), image_of(own)) <= 1e-6
    assert read_plane(store, receipt.index).images["dirty"].image.beam


@pytest.mark.parametrize("chosen", [[0, 1, 2, 3, 4], [0, 1, 2, 3, 4, 5, 5], [0, 1, 2, 3, 4, 4]])
def test_a_dropped_or_doubled_piece_makes_no_plane(scattered, chosen):
    store, table = scattered
    objects = [objects_in(table)[each] for each in chosen]
    if len(set(chosen)) < len(chosen):  # under a key of its own, as a unit done twice would be
        first, objects[-1] = objects[-1], objects[-1]._replace(name_start=0)
        store.put(FOLDER + objects[-1].name, store.get(FOLDER + first.name))
    with pytest.raises(ConflictError, match="Plane 1 counted"):
        make(store, replace(table, objects=bytearray(np.array(objects, float).tobytes())), 1)


@pytest.mark.parametrize("place", [0, 24, 28, 600, 2800])  # in the entry, baselines and samples
def test_a_plane_whose_piece_is_damaged_is_left_for_the_next_try(scattered, place):
    store, table = scattered
    data = bytearray(store.get(key := FOLDER + objects_in(table)[3].name))
    data[place] = not data[place]
    store.put(key, data)
    assert make(store, table, 0).index is None
    with pytest.raises(LostPieceError):
        make(store, table, 0, is_last_try=True)


def test_an_object_that_is_spoilt_on_its_way_to_the_store_is_written_again(monkeypatch, request):
    put = MemoryStore.put

    def spoil_first(store, key, *parts):
        put(store, key, *(parts if key in store.objects else parts[:-1]))

    with monkeypatch.context() as patch:
        patch.setattr(MemoryStore, "put", spoil_first)
        scattered = request.getfixturevalue("scattered")
    assert error_of_third_plane(*scattered) <= 1e-6


def test_a_plane_reads_nothing_of_the_list_of_other_planes_objects():
    uvw, band, values, weights = blocks_of()[0]
    whole = Chunk(Sampling(uvw, band, np.arange(len(uvw))), values, weights)
    others = [whole.take(slice(5), slice(4, 20))] * 300
    store, table = scatter([*others, whole.take(slice(5), slice(4))])
    scratch, watched = listed(store, table), Mock(wraps=store)
    with ThreadPoolExecutor(2) as threads:
        [piece] = PieceReader(watched, FOLDER, scratch, threads).pieces_of(0)

    assert (piece["rows"], piece["channels"]) == (5, 4)
    assert sum(call.args[1] for call in watched.get.call_args_list) < 200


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


@pytest.mark.usefixtures("by_towers")
def test_a_plane_whose_chunks_need_too_much_memory_cuts_them(scattered, monkeypatch):
    plan = PlaneRecipe.plan

    def refuse_large_chunks(recipe, footprints, kernel):
        if footprints["rows"].max() > 50:
            raise TooLittleMemoryError("No room.")
        return plan(recipe, footprints, kernel)

    def too_large(memory, chunks, fineness):
        return chunks["rows"] > 50 + 1000 * fineness

    monkeypatch.setattr(PlaneRecipe, "plan", refuse_large_chunks)
    monkeypatch.setattr(PlaneMemory, "too_large", too_large)
    assert error_of_third_plane(*scattered) <= 1e-6


@pytest.mark.usefixtures("by_towers")
def test_a_plane_is_cleaned_in_strips_with_its_images_in_the_store(scattered, monkeypatch):
    image = ImageGeometry(512, IMAGE.pixel)
    recipe = replace(RECIPE, image=image, cleaning=Cleaning(niter=100, nmiter=2))
    monkeypatch.setattr(PlaneMemory, "_for_spectra", 20 * image.size**2)
    monkeypatch.setattr(PlaneMemory, "for_images", 5 * image.size**2)
    monkeypatch.setattr(in_process, "FacetModel", models := Mock(wraps=in_process.FacetModel))
    store, table = scattered
    receipt = make(store, table, 2, recipe=recipe)

    assert len({call.args[0].low for call in models.call_args_list}) > 2
    blocks = weighted(blocks_of(slice(8, 12)), "uniform", image)
    dirty, model = image_of(blocks, image), pixels_of(store, receipt, "model")
    left = image_of(reference.minus_model(blocks, model, image.pixel), image)
    assert model.any() and reference.error(pixels_of(store, receipt, "dirty"), dirty) <= 1e-6
    assert abs(pixels_of(store, receipt, "residual") - left).max() <= 1e-6 * dirty.max()
    named = {each.key for each in (receipt.index, *tiles_of_plane(store, receipt.index))}
    assert set(store.keys("runs/a/planes/")) == named


@pytest.mark.usefixtures("by_towers")
def test_long_lists_take_their_room_from_the_transform_or_else_are_refused(scattered, monkeypatch):
    setting, plan, rooms = (
        "skyfacet.workflows.cube.samples._PLANNED_CHUNK_BYTES",
        PlaneRecipe.plan,
        [],
    )

    def watched(recipe, footprints, kernel):
        rooms.append((len(footprints), recipe.memory._for_transform))
        return plan(recipe, footprints, kernel)

    monkeypatch.setattr(PlaneRecipe, "plan", watched)
    make(*scattered, 2)
    chunks, usual = rooms[-1]
    monkeypatch.setattr(setting, int(RECIPE.memory.for_lists + 2**24) // chunks)
    assert error_of_third_plane(*scattered) <= 1e-6 and rooms[-1][1] <= usual - 2**24
    monkeypatch.setattr(setting, 2**28 // chunks)
    with pytest.raises(BadInputError, match="Plane 2 has too many pieces"):
        make(*scattered, 2)


def test_a_default_gridder_of_the_true_run_has_room_to_clean_its_planes():
    image, cleaning = ImageGeometry(8192, 7e-6), Cleaning(niter=10**6, multiscale=True)
    room = int(SLACK * memory_caps(64 * 2**30, 8)[0])
    (recipe := replace(RECIPE, image=image, cleaning=cleaning, gridder_bytes=room)).require_room()
    replace(recipe, list_bytes=4_300_000 * PIECE.itemsize).require_room()  # one in every object

    uvw = np.random.default_rng(0).uniform([-7e4, 0, -5e4], [7e4, 7e4, 5e4], (2000, 1, 3))
    chunks = np.concatenate([footprints(each, [np.array([3e8])]) for each in uvw])
    layout = recipe.plan(chunks, 1e-6).layout
    assert recipe.memory.strips(layout, chunks).slots == layout.plane_count  # so none is refolded


@pytest.mark.parametrize(
    ("size", "degrees", "depth", "mebibytes"), [(1024, 30, 1, 700), (2048, 8, 3, 940)]
)
def test_a_small_gridder_that_is_accepted_has_room_for_scattered_rows(
    size, degrees, depth, mebibytes
):
    image, dice = ImageGeometry(size, np.radians(degrees) / size), np.random.default_rng(size)
    recipe = replace(RECIPE, image=image, cleaning=Cleaning(niter=1), gridder_bytes=mebibytes << 20)
    recipe.require_room()
    band, ones = SKY.frequencies[-1] * np.linspace(1, 2, 4), np.ones((3000, 4), np.float32)
    uvw = dice.uniform(-0.5, 0.5, (3000, 3)) * [1, 1, depth] * 3e8 / band[0] / image.pixel
    store, table = scatter([Chunk(Sampling(uvw, band, np.arange(3000)), ones + 0j, ones)])

    with ThreadPoolExecutor(2) as threads:
        reader = PieceReader(store, FOLDER, listed(store, table), threads)
        samples = PlaneSamples(reader, 4, recipe.memory, recipe.load_bytes, FINENESSES[-1])
    for kernel in 1e-6, min(FINE_KERNELS):
        units = list(samples.units(recipe.plan(samples.footprints, kernel), recipe.memory))
        assert sum(chunk.weights.size for each in units for chunk in each.chunks) == ones.size
        spectra = (e.slots * e.layout.facet_count * spectrum_bytes(e.layout) for e in units)
        assert 2 * max(spectra) <= 1.01 * recipe.memory._for_spectra
