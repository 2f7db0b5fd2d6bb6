"""What several machines each work out must not depend on their processors."""

import math
from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.chunks import footprints
from skyfacet.data.directions import PhaseShift, uvw_axes
from skyfacet.data.neighbourhoods import neighbourhoods
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import ConflictError
from skyfacet.planning import task_plan
from skyfacet.planning.parts import SplitChunks
from skyfacet.science.weighting import Weighting, _native
from skyfacet.science.weighting.density import DensityUnit
from skyfacet.science.weighting.factors import Density, WeightFactors
from skyfacet.science.weighting.weight_grid import WeightGrid
from skyfacet.simulate import Simulation
from skyfacet.state.artifacts import ChunkIndex, ChunkRange
from skyfacet.state.predictions import PredictedChunks
from skyfacet.store import write
from skyfacet.store.memory import MemoryStore
from skyfacet.transform.rows import channels_on_grid
from tests.support.encoded_chunks import noise_chunk
from tests.support.processors import on_old_processor

CENTRES = np.random.default_rng(0).uniform([0, -1.5], [6.28, 1.5], (300, 2)).tolist()
SHIFTS = [PhaseShift((east, north), (east + 0.003, north - 0.002)) for east, north in CENTRES]


def memberships() -> dict[str, object]:
    """Return what decides, for a streamed simulation that is shifted, where each sample counts."""
    made = Simulation("cored", 1, antennas=40, dumps=3, channels=70, size=2048)
    east, north = made.pointing.direction
    shift, image = PhaseShift((east, north), (east + 0.003, north - 0.002)), made.image
    chunks = [shift.chunk(made.chunk(index)) for index in range(made.chunk_count)]
    samplings = [each.sampling for each in chunks]
    waves = [np.sort(each.frequencies) / 1e8 for each in samplings]
    return {
        "rotations": [each.uvw(np.eye(3)) for each in SHIFTS],
        "summaries": [each.tobytes() for each in made.summaries()],
        "tallies": [each.tally for each in chunks],
        "baselines": [each.uvw for each in samplings],
        "lots": [each.lot for each in samplings],
        "on the grid": [
            channels_on_grid(each.uvw, own, image.pixel)
            for each, own in zip(samplings, waves, strict=True)
        ],
        "neighbourhoods": [repr(list(neighbourhoods(each, image))) for each in samplings],
        "density": tuple(
            DensityUnit(WeightGrid(image, 1), Weighting("uniform"), chunks).by_shard[0]
        ),
    }


def test_an_old_processor_puts_every_sample_in_the_same_places():
    np.testing.assert_equal(on_old_processor(memberships), memberships())


@pytest.mark.parametrize("name", _native.instruction_sets())
def test_samples_at_the_edges_of_cells_are_summed_and_weighted_alike_by_any_instructions(name):
    grid, uniform = WeightGrid(ImageGeometry(256, 1e-5), 1), Weighting("uniform")
    chunk, dice = noise_chunk(0, rows=4000, channels=19), np.random.default_rng(0)
    _, cells_per_metre = grid.scaled(chunk.sampling)
    edges = dice.integers(-100, 100, (4000, 3)) / dice.choice(cells_per_metre, (4000, 1))
    chunk.sampling.uvw[:] = edges * (1 + 2.0**-52 * dice.integers(-2, 3, edges.shape))

    def found():
        numbered = Density(1.0, lambda _: np.arange(1.0, grid.tile_cells + 1))
        weights = WeightFactors(uniform, grid, numbered).imaging_weights(chunk)
        return weights, *DensityUnit(grid, uniform, [chunk]).by_shard[0]

    expected = found()
    _native.use_instruction_set(name)
    try:
        np.testing.assert_equal(found(), expected)
    finally:
        _native.use_instruction_set(_native.instruction_sets()[-1])


@pytest.mark.parametrize("east", [0.0, 1e-9, -2.5, math.pi, math.tau, 40.0])
def test_the_axes_have_the_usual_sines_and_cosines(east):
    expected = [-math.sin(east), math.cos(east), 0]
    np.testing.assert_allclose(
        uvw_axes((east, 0.3))[0], expected, rtol=2e-15 if east > 7 else 3e-16
    )


def predicted(chunk, spoil=lambda parts: parts):
    """Store a chunk's visibilities in parts, as a predict would. Returns a reader of them."""
    sampling, store = chunk.sampling, MemoryStore()
    whole = footprints(sampling.uvw, [sampling.frequencies])
    split = SplitChunks.cut(whole, lambda _: sampling, lambda some: some["rows"] > 9)
    parts = spoil([split[number] for number in range(len(split.parts))])
    values = [part.cut(chunk, compared=False).visibilities.tobytes() for part in parts]
    refs = tuple(write(store, f"runs/a/{n}", each) for n, each in enumerate(values))
    index = ChunkIndex(
        refs, tuple(ChunkRange(n, 0, r.size, r.checksum) for n, r in enumerate(refs))
    )
    table = np.array([tuple(vars(each).values()) for each in parts], split.parts.dtype)
    plan = replace(
        task_plan(np.ones(1, np.int64), np.ones(1), 0),
        chunks=np.zeros(len(parts), np.uint32),
        edges=np.array([0, len(parts)]),
        parts=table,
        part_places=np.arange(len(parts)),
    )
    return lambda seen: bytes(PredictedChunks(plan).read(store, 0, {0: index}, lambda: seen))


@pytest.mark.parametrize("shift", SHIFTS[:5])
def test_an_earlier_plan_is_read_although_its_rotation_had_other_last_digits(shift):
    chunk = noise_chunk(0, rows=200)
    last_digits = np.random.default_rng(0).choice([-2e-16, 0, 2e-16], (3, 3))
    earlier = chunk.sampling.uvw @ (shift.uvw(np.eye(3)) + last_digits)
    read = predicted(replace(chunk, sampling=replace(chunk.sampling, uvw=earlier)))
    assert read(shift.sampling(chunk.sampling)) == chunk.visibilities.tobytes()


@pytest.mark.parametrize("spoil", [lambda parts: parts[1:], lambda parts: [*parts, parts[0]]])
def test_no_chunk_is_served_unless_its_parts_hold_each_sample_once(spoil):
    chunk = noise_chunk(0, rows=60)
    with pytest.raises(ConflictError, match="run the predict again"):
        predicted(chunk, spoil)(chunk.sampling)


def test_no_chunk_is_served_whose_part_was_written_with_other_rows():
    chunk = noise_chunk(0, rows=60)
    moved = chunk.sampling.uvw.copy()
    moved[30] = moved[31]
    with pytest.raises(ConflictError, match="run the predict again"):
        predicted(chunk)(replace(chunk.sampling, uvw=moved))
