import sys
import threading
import weakref
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.chunks import Tally
from skyfacet.errors import ConflictError
from skyfacet.planning import PlanOptions
from skyfacet.transform import FacetAccumulator, Unit, Workspace, _native
from tests.support.samples import Samples, band, geometry, inverted, noise

SAMPLES = Samples.scattered(geometry(128, 10), 300, band(40, 0.05), reach=0.5)


@pytest.fixture(scope="module")
def layout():
    return SAMPLES.plan().layout


def predicting(layout, chunk, workspace=None):
    return Unit(layout, [chunk.sampling], "predict", workspace)


def test_tallies_count_what_is_off_the_grid():
    samples = Samples.scattered(geometry(64, 5), 200, band(300), reach=1.5)
    on_grid = np.count_nonzero(samples.visibilities_of(([0], [0]), [1.0]))
    layout, chunk = samples.plan().layout, samples.chunk()
    off_grid = 60000 - on_grid
    assert 0 < off_grid < 60000
    assert inverted(layout, [chunk] * 2)[0].tally == Tally(
        2, 120000, 120000, 2 * off_grid, 2 * on_grid
    )
    assert predicting(layout, chunk).tally == Tally(1, 60000, off_grid=off_grid)


def test_flagged_rows_and_empty_space_get_no_subgrids():
    samples = Samples.scattered(geometry(1024, 1), 500, band(1), w_depth=0)
    layout, chunk = samples.plan(PlanOptions(subgrids=256)).layout, samples.chunk()
    for rows in (0, 1):
        weights = (np.arange(500) < rows).astype(np.float32)[:, None]
        unit, _ = inverted(layout, [replace(chunk, weights=weights)])
        assert len(unit.subgrids) == rows
        assert unit.tally.visibilities == 500


def test_a_unit_keeps_no_chunk(layout):
    chunk = SAMPLES.chunk()
    visibilities = weakref.ref(chunk.visibilities)
    unit = Unit(layout, [chunk.sampling], "invert")
    images = unit.invert(iter([chunk]))
    del chunk
    assert visibilities() is None
    assert images[0].any()


def test_gridding_and_degridding_may_be_repeated(layout):
    chunk = SAMPLES.chunk()
    (invert, images), predict = inverted(layout, [chunk]), predicting(layout, chunk)
    for again, image in zip(invert.invert([chunk]), images, strict=True):
        np.testing.assert_array_equal(again, image)
    np.testing.assert_array_equal(*predict.predict(images), *predict.predict(images))


def test_no_visibilities_come_before_every_subgrid_is_degridded(layout):
    with pytest.raises(RuntimeError):
        next(predicting(layout, SAMPLES.chunk()).predict([]))


def test_a_row_that_is_said_to_have_no_weight_must_have_none(layout):
    chunk = SAMPLES.chunk()
    unit = Unit(layout, [replace(chunk.sampling, weighted_rows=np.arange(300) > 0)], "invert")
    with pytest.raises(ValueError, match="unweighted"):
        unit.invert([chunk])


@pytest.mark.parametrize("stretch", [(1.9, 1, 1), (1, 1.9, 1), (1, 1, 1.9), (1, 1, 1e30)], ids=str)
def test_samples_that_the_plan_did_not_foresee_are_refused(layout, stretch):
    with pytest.raises(ValueError, match="out"):
        inverted(layout, [replace(SAMPLES, uvw=SAMPLES.uvw * stretch).chunk()])


@pytest.mark.parametrize("shape", [(1, 1), (0, 0), (5000,), (3000, 2)])
def test_an_image_of_the_wrong_shape_never_reaches_the_native_loops(layout, shape):
    with pytest.raises(ValueError):
        next(predicting(layout, SAMPLES.chunk()).predict([noise(*shape)]))


def test_an_unknown_instruction_set_is_refused():
    assert _native.instruction_sets()[0] == "portable"
    with pytest.raises(ValueError, match="instruction set"):
        _native.use_instruction_set("abacus")


@pytest.mark.parametrize("step", ["grid", "degrid"])
def test_the_native_loops_release_the_gil(step, monkeypatch):
    """Another thread gets to run while a native call is under way."""
    samples = Samples.scattered(geometry(64, 1), 500_000, band(1), reach=0.1, w_depth=0)
    layout, chunk = samples.plan().layout, samples.chunk()
    (invert, images), predict = inverted(layout, [chunk]), predicting(layout, chunk)
    native, inside, seen = getattr(_native.Tracks, step), threading.Event(), threading.Event()

    def marked(*arguments):
        inside.set()
        merged = native(*arguments)
        inside.clear()
        return merged

    monkeypatch.setattr(_native.Tracks, step, marked)

    def work():
        for _ in range(50):
            if not seen.is_set():
                invert.invert([chunk]) if step == "grid" else next(predict.predict(images))

    interval = sys.getswitchinterval()
    sys.setswitchinterval(1000)  # so that the worker gives up the GIL only by its own choice
    try:
        worker = threading.Thread(target=work)
        worker.start()
        while worker.is_alive():
            if inside.is_set():
                seen.set()
            worker.join(0.001)
    finally:
        sys.setswitchinterval(interval)
    assert seen.is_set()


@pytest.mark.parametrize(("rows", "channels"), [(300, 4), (300, 100), (20_000, 24)])
def test_a_workspace_carries_nothing_from_one_unit_to_the_next(rows, channels):
    samples = Samples.scattered(geometry(128, 10), rows, band(channels), 300 / rows, 300 / rows)
    layout, chunk = samples.plan().layout, samples.chunk()
    workspace = Workspace()

    def spoilt():
        workspace.scratch(2**26)[:] = workspace.store(2**26)[:] = 0xFF  # every float is a NaN
        return workspace

    _, images = inverted(layout, [chunk])
    for fresh, reused in zip(images, inverted(layout, [chunk], workspace=spoilt())[1], strict=True):
        assert np.array_equal(fresh, reused)
    units = predicting(layout, chunk), predicting(layout, chunk, spoilt())
    assert np.array_equal(*(next(unit.predict(images)) for unit in units))


def test_a_layout_from_another_edition_is_refused():
    samples = Samples.scattered(geometry(64, 1), 10, band(1))
    layout = replace(samples.plan().layout, format_version=0)
    with pytest.raises(ConflictError, match="another version"):
        inverted(layout, [samples.chunk()])
    with pytest.raises(ConflictError, match="another version"):
        FacetAccumulator(layout, 0, 1)
