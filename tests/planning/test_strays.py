"""The planner and the gridders leave out the same rows."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.chunks import Chunk, Sampling, footprints
from skyfacet.data.sky import ImageGeometry
from skyfacet.formats.ms import MeasurementSet, write_model_column
from skyfacet.planning import PlanOptions, WorkerResources, strays
from skyfacet.planning.parts import plan_with_parts
from skyfacet.science.deconvolution import Cleaning
from skyfacet.transform.units import Unit
from tests.support.measurement_sets import all_chunks, build, edit
from tests.support.service import running_service

IMAGE = ImageGeometry(64, 1e-4)
FREQUENCIES = np.array([3e8, 3.1e8])
RESOURCES = WorkerResources(1, 1, 2**31, 2**31)


def chunk_of(seed: int, w: float | None = None, bit: bool = True) -> Chunk:
    """If `w` is given, the first row has it, and no weight."""
    uvw = np.random.default_rng(seed).uniform(-1000, 1000, (20, 3))
    weights, bits = np.ones((20, 1), np.float32), np.ones(20, bool)
    if w:
        uvw[0], weights[0], bits[0] = (4000, 4000, w), 0, bit
    sampling = Sampling(uvw, FREQUENCIES, np.arange(20), weighted_rows=bits)
    return Chunk(sampling, np.ones((20, 2), np.complex64), weights)


def plan_and_grid(chunks: list[Chunk], image: ImageGeometry = IMAGE) -> None:
    found = np.concatenate([footprints(each.sampling.uvw, [FREQUENCIES]) for each in chunks])
    readers = (lambda index: chunks[index].sampling), chunks.__getitem__
    layout = plan_with_parts(image, found, RESOURCES, PlanOptions(), *readers).layout
    unit = Unit(layout, [each.sampling for each in chunks], "invert")
    unit.invert(chunks)
    assert unit.tally.gridded_weight == sum(each.weight_sum for each in chunks)


@pytest.mark.parametrize("bit", [False, True])  # True, as after a selection or from an archive
@pytest.mark.parametrize("w", [4e3, -2e4, 4e5, 6e5, -3e7, 1e11])
def test_a_row_with_no_weight_may_have_any_w(w, bit):
    plan_and_grid([*map(chunk_of, range(7)), chunk_of(7, w, bit)])


def test_any_number_of_chunks_may_have_a_wild_row(monkeypatch):
    monkeypatch.setattr(strays, "MAX_READS", 2)
    plan_and_grid([chunk_of(seed, 1e11) for seed in range(8)])


@pytest.mark.parametrize("w", [3e7, *np.linspace(-6e5, -9e5, 12).round()])
def test_a_wild_row_with_weight_is_gridded(w):
    heavy = replace(chunk_of(7, w), weights=np.ones((20, 1), np.float32))
    plan_and_grid([*map(chunk_of, range(6)), chunk_of(6, 1e11), heavy])


@pytest.mark.parametrize("w", [6e7, 1e8, 1e9])
def test_a_row_with_no_weight_may_have_any_w_in_a_narrow_field(w):
    """A wild w may then be within the plan's only slab, while the row's u and v are beyond it."""
    stray = chunk_of(7, w)
    stray.sampling.uvw[0, :2] = 4e5
    plan_and_grid([*map(chunk_of, range(7)), stray], ImageGeometry(64, 1e-6))


def flag_row(path, uvw):
    with edit(path) as main:
        main.putcell("UVW", 3, np.array(uvw, float))
        main.putcell("FLAG_ROW", 3, True)
    return path


def test_a_run_that_cleans_is_not_refused_for_a_flagged_row(tmp_path):
    with running_service(tmp_path) as service:
        service.add_node()
        service.client.ingest(flag_row(build(tmp_path / "a.ms"), (1, 1, 1e11)), "obs", processes=1)
        service.client.invert("obs", IMAGE, cleaning=Cleaning(niter=10))


def test_a_flagged_row_of_a_file_may_have_absurd_coordinates(tmp_path):
    path = flag_row(build(tmp_path / "a.ms"), (1e20, 0, 0))
    chunks = all_chunks(MeasurementSet(path))
    assert not any(3 in each.sampling.rows for each in chunks)
    write_model_column(path, [(each.sampling, each.visibilities) for each in chunks])
