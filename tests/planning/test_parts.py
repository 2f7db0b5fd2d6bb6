import re
from dataclasses import replace
from functools import partial

import numpy as np
import pytest

from skyfacet.data.chunks import Chunk, Sampling, Tally, footprints
from skyfacet.data.parts import ChunkPart, HeldBytes, chunk_index
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.operations.cleaning_memory import for_cleaning
from skyfacet.operations.density import WeighingMemory
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.planning import ExtraPassWork, Plan, PlanOptions, WorkerResources, parts
from skyfacet.planning.memory import IO_BYTES, MIB, PROCESS_BYTES
from skyfacet.planning.parts import SplitChunks, plan_with_parts
from skyfacet.simulate import Simulation
from tests.support.encoded_chunks import labelled, noise_chunk

GIB = 2**30


def footprints_of(samplings: list[Sampling]) -> np.ndarray:
    return np.concatenate([footprints(each.uvw, [each.frequencies]) for each in samplings])


def awkward_chunk(kind: str, seed: int) -> Chunk:
    chunk = labelled(noise_chunk(seed, rows=60, channels=17, row_weights=seed % 2 == 0))
    uvw, frequencies = chunk.sampling.uvw, chunk.sampling.frequencies
    if kind == "one place":
        uvw[:] = uvw[0]
    if kind == "ties and mirrors":
        uvw[:] = np.round(uvw / 900) * 900
    if kind == "neighbouring floats":
        uvw[:], uvw[::2] = uvw[0], np.nextafter(uvw[0], np.inf)
    if kind == "shuffled channels":
        np.random.default_rng(seed).shuffle(frequencies)
    return chunk


@pytest.mark.parametrize("max_samples", [0, 7, 300])
@pytest.mark.parametrize(
    "kind",
    ["scattered", "one place", "ties and mirrors", "neighbouring floats", "shuffled channels"],
)
def test_every_sample_is_in_exactly_one_part_and_the_tallies_add_up(kind, max_samples):
    chunks = [awkward_chunk(kind, 0), noise_chunk(5, rows=2), awkward_chunk(kind, 1)]
    samplings = [chunk.sampling for chunk in chunks]
    split = SplitChunks.cut(
        footprints_of(samplings),
        samplings.__getitem__,
        lambda some: some["rows"] * some["channels"] > max_samples,
    )
    counts, tally = [np.zeros(each.shape, int) for each in samplings], Tally()
    for number, footprint in enumerate(split.footprints):
        if isinstance(member := split[number], ChunkPart):
            counts[member.chunk][member.select(samplings[member.chunk])] += 1
            chunk = member.cut(chunks[member.chunk])
            assert chunk.visibilities.size <= max(1, max_samples)
        else:
            counts[member] += 1
            chunk = chunks[member]
        assert footprint == footprints_of([chunk.sampling])[0]
        tally += chunk.tally
    assert all((each == 1).all() for each in counts)
    assert tally == sum((chunk.tally for chunk in chunks), Tally())


def test_the_parts_of_a_chunk_of_a_view_count_what_ingest_accepted():
    chunk = replace(noise_chunk(0, rows=8), whole=noise_chunk(0, rows=8, channels=9).tally)
    split = SplitChunks.cut(
        footprints_of([chunk.sampling]), lambda _: chunk.sampling, lambda some: some["rows"] > 2
    )
    cut = [split[number].cut(chunk) for number in range(len(split.footprints))]
    assert sum((each.tally for each in cut), Tally()) == chunk.tally


def pushed(rows: int, channels: int, count: int) -> tuple[ImageGeometry, list[Sampling]]:
    """Rows in no order, which reach to the edge of the users' grid."""
    image, random = ImageGeometry(65536, 2e-7), np.random.default_rng(0)
    frequencies = np.linspace(1.0e9, 1.4e9, channels)
    edge = 0.5 / image.pixel * SPEED_OF_LIGHT / frequencies[-1]
    uvw = random.uniform(-1, 1, (count, rows, 3)) * [edge, edge, edge / 10]
    return image, [Sampling(each, frequencies, np.arange(rows)) for each in uvw]


def plan_for(
    image: ImageGeometry, samplings: list[Sampling], gridder_memory: int = 4 * GIB, **duties: bool
) -> Plan:
    def sampling(member):
        if isinstance(member, ChunkPart):
            return member.sampling(samplings[member.chunk])
        return samplings[member]

    resources = WorkerResources(64, 64, gridder_memory, 24 * GIB)
    options = PlanOptions(duties=ExtraPassWork(**duties))
    return plan_with_parts(image, footprints_of(samplings), resources, options, sampling)


@pytest.mark.parametrize(("rows", "channels"), [(262, 16_000), (2**14, 4), (1, 2**16)])
def test_chunks_that_span_the_users_whole_grid_are_planned_on_small_gridders(rows, channels):
    image, samplings = pushed(rows, channels, count=2)
    plan = Plan.decode(plan_for(image, samplings).encode())
    counts = [np.zeros(each.shape, np.uint8) for each in samplings]
    for unit in range(plan.unit_count):
        for chunk, member in zip(plan.unit(unit), plan.unit_chunks_and_parts(unit), strict=True):
            whole = not isinstance(member, ChunkPart)
            counts[chunk][... if whole else member.select(samplings[chunk])] += 1
    assert all((each == 1).all() for each in counts)
    assert plan.gridder_bytes <= 4 * GIB
    assert (plan.visibilities, plan.summary()["chunks"]) == (2 * rows * channels, 2)


@pytest.mark.parametrize("size", [1536, 3072])
def test_the_memory_that_a_refusal_asks_for_is_enough(size):
    simulation = Simulation("demo", 6, antennas=24, dumps=7, channels=40, size=size)
    samplings = [simulation.sampling(each) for each in range(len(simulation.footprints()))]
    needs = (CorrectingMemory(),)
    plan = partial(plan_for, simulation.image, samplings, subtracting=True, needs=needs)
    with pytest.raises(BadInputError, match="each gridder at least") as refusal:
        plan(400 * MIB)
    [asked] = re.findall(r"at least (\d+) MiB", str(refusal.value))
    for mebibytes in range(int(asked), int(asked) + 200, 40):
        assert plan(mebibytes * MIB).gridder_bytes < mebibytes * MIB


def test_an_observation_with_too_many_parts_is_told_to_regroup(monkeypatch):
    monkeypatch.setattr(parts, "MAX_PARTS", 50)
    with pytest.raises(BadInputError, match="skyfacet regroup"):
        plan_for(*pushed(262, 1000, count=3))


def test_a_spectrum_at_the_true_size_fits_500_nodes_by_way_of_shards() -> None:
    simulation = Simulation("karoo", 1, dumps=1)
    middle, width = simulation.pointing.frequency, simulation.pointing.bandwidth
    edges = middle + width * np.linspace(-0.5, 0.5, 9)
    duties = ExtraPassWork((WeighingMemory(),), subtracting=True, keeping=True)
    duties = duties.with_spectrum(4, edges)
    nodes = WorkerResources(4000, 500, gridder_memory=8 * GIB, facet_memory=16 * GIB)

    def sampling(member):
        whole = simulation.sampling(chunk_index(member))
        return member.sampling(whole) if isinstance(member, ChunkPart) else whole

    options = PlanOptions(duties=duties)
    plan = plan_with_parts(simulation.image, simulation.footprints(), nodes, options, sampling)
    assert plan.layout.facet_count <= 500 < plan.shard_count and plan.slots >= 2
    assert plan.refold_seconds < plan.pass_seconds / 2
    assert plan.gridder_bytes < nodes.gridder_memory
    assert for_cleaning(plan, nodes, True, 0, (8, 4)).facet_worker_bytes < nodes.facet_memory


def test_a_plan_leaves_room_for_the_whole_of_a_chunk_that_is_cut():
    image, rows = ImageGeometry(128, 1e-4), 2**20
    uvw = np.random.default_rng(0).uniform(-500, 500, (rows, 3)) * [1, 1, 0.01]
    whole, resources = (
        Sampling(uvw, np.array([1e9]), np.arange(rows)),
        WorkerResources(1, 1, GIB, GIB),
    )

    def sampling(member):
        return member.sampling(whole) if isinstance(member, ChunkPart) else whole

    def plan(row_bytes: int) -> Plan:
        options = PlanOptions(held_bytes=HeldBytes(row_bytes, 0))
        return plan_with_parts(image, footprints_of([whole]), resources, options, sampling)

    assert PROCESS_BYTES + IO_BYTES + 400 * MIB < plan(400).gridder_bytes <= GIB
    with pytest.raises(BadInputError, match="give each gridder at least"):
        plan(700)
