"""Real operations, one after another in this process: a cluster's steps without its messages."""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from graphlib import TopologicalSorter

import numpy as np

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.data.chunks import Chunk
from skyfacet.operations.base import Input, Job, Operation, PassResults
from skyfacet.operations.contributions import FacetShare
from skyfacet.operations.in_process import images_of_model
from skyfacet.operations.shapes import PerFacet, Reduce
from skyfacet.operations.solve import Solver
from skyfacet.operations.unit import Unit
from skyfacet.planning import Plan
from skyfacet.science.calibration import Calibration, GainSolveSetup
from skyfacet.science.calibration.gains.gain_table import GainTable
from skyfacet.state.artifacts import Manifest, StoredImage
from skyfacet.state.chunks.views import open_source
from skyfacet.state.gains import open_gains
from skyfacet.state.images import read_region, write_tile
from skyfacet.state.records import Observation, SimulationSpec, encode
from skyfacet.store import Store, write
from skyfacet.store.memory import MemoryStore
from skyfacet.transform import FacetModel, Workspace
from skyfacet.workers.facet import WorkerFacet
from skyfacet.workers.peers import MESSAGE_BYTES
from skyfacet.workers.resident import ResidentFacet
from skyfacet.workers.tile_cache import TileCache
from tests.support.plans import observe, plan_of, simulation_of

WHOLE = slice(None), slice(None)


class InlineWorkers:
    """Runs operations on the `observation` in its store, as the `plan` cuts it."""

    observation: Observation
    plan: Plan

    def __init__(self, store: Store) -> None:
        self.store = store
        self.statistics: dict[str, float] = {}
        """Those of the last step."""
        self._workspace, self._steps = Workspace(), 0

    def pixels(self, result: Input) -> np.ndarray:
        return read_region(self.store, result.image(self.store), *WHOLE)

    def gains(self, result: Input) -> GainTable:
        return open_gains(self.store, result.read(self.store).gains)

    def run(self, operation: Operation, restarts: bool = False) -> Input:
        """Run one step. With `restarts`, facets are loaded from a checkpoint after each unit."""
        plan = self.plan
        job = Job(
            "job",
            "run",
            self.observation,
            plan.layout,
            plan.slots,
            plan.unit_count,
            0,
            0,
            operation,
            by_plane=plan.shards_per_facet > 1,
        )
        if isinstance(operation, Reduce):
            terms = operation.model.image(self.store).terms if operation.model else None
            gathered = self._reduce(replace(job, terms=terms), restarts)
        else:
            gathered = self._per_facet(job, operation)
        manifest, self.statistics = operation.conclude(gathered)
        return Input(None, self._write(manifest))

    def _write(self, value: object):
        self._steps += 1
        return write(self.store, f"documents/{self._steps}", encode(value))

    def _facets(self, job: Job) -> list[WorkerFacet]:
        return [WorkerFacet(self.store, job, index) for index in range(job.layout.facet_count)]

    def _per_facet(self, job: Job, operation: PerFacet) -> PassResults:
        facets, materials = self._facets(job), operation.prepare(job, self.store)
        states, reports = zip(*(operation.survey(each, materials) for each in facets), strict=True)
        orders = operation.decide(job, materials, list(reports))
        parts = [operation.finish(*pair, orders) for pair in zip(facets, states, strict=True)]
        return PassResults(job, self.store, parts, list(reports), materials=materials)

    def _reduce(self, job: Job, restarts: bool) -> PassResults:
        facets, models, cache = self._facets(job), [], {}
        if job.operation.model:
            image, layout = job.operation.model.image(self.store), job.layout
            for term in range(len(image.term_planes)):
                tiles = (job.operation.model_pixels(each, image, term) for each in facets)
                models.append([FacetModel(layout, *each, job.slots) for each in enumerate(tiles)])
        shards = [
            WorkerFacet.of_shard(self.store, job, shard, TileCache())
            for shard in range(job.shards.summing)
        ]
        resident = [ResidentFacet(each, None) for each in shards]
        for index in range(job.unit_count):
            chunks = self._chunks_of(index, bool(job.operation.rejection))
            unit = Unit(
                job=job,
                store=self.store,
                check=lambda: None,
                cache=cache,
                chunks=iter(chunks),
                samplings=[each.sampling for each in chunks],
                workspace=self._workspace,
                model_images=partial(images_of_model, job.layout, models) if models else None,
                band_edges=job.operation.band_edges,
                bundles=self.plan.unit_bundles(index),
                index=index,
            )
            gridding = job.operation.grid(unit)
            for number, (shard, own) in enumerate(zip(shards, resident, strict=True)):
                pieces = []
                while not (pieces and pieces[-1].last):
                    start = sum(len(each.subgrids) for each in pieces)
                    pieces.append(gridding.cut([shard.index], start, shard.holding, MESSAGE_BYTES))
                own.apply(index, gridding.tally, FacetShare.of(pieces, 0))
                if restarts:
                    resident[number] = ResidentFacet(shard, own.snapshot().save()[0][0])
        for each in resident:
            each.begin_finishing()
        awaited, finished = job.operation.awaited_by(job, self.store), {}
        for number in TopologicalSorter(awaited).static_order():
            others = {each: finished[each][0] for each in awaited.get(number, ())}
            finished[number] = resident[number].finish(others)
        return PassResults.of_shards(job, self.store, [finished[n] for n in sorted(finished)])

    def _chunks_of(self, unit: int, compared: bool = False) -> list[Chunk]:
        source = open_source(self.store, self.observation)
        members = self.plan.unit_chunks_and_parts(unit)
        return [source.open_member(each, compared).read() for each in members]


class InlineCluster(InlineWorkers):
    """Runs operations on a simulation's chunks, which a test may replace with others."""

    def __init__(
        self, recipe: SimulationSpec, facets: int = 1, units: int = 1, chunks: Sequence[Chunk] = ()
    ) -> None:
        super().__init__(MemoryStore())
        self.simulation, self.plan = simulation_of(recipe), plan_of(recipe, units, facets)
        self.observation = observe(MemoryCatalog(), self.store, recipe)
        self.chunks = list(chunks or map(self.simulation.chunk, range(self.simulation.chunk_count)))

    def solver(self, calibration: Calibration, **fields) -> Solver:
        solving = GainSolveSetup.of(calibration, [self.simulation.contents])
        return Solver(self._write(solving), 0, **fields)

    def model(self, pixels: np.ndarray) -> Input:
        """Store [y, x] pixels as a flat model."""
        tile = write_tile(self.store, "models", pixels, len(pixels), "float32")
        parts = self.simulation.image, self.observation.pointing, len(pixels), "float32", (tile,)
        return Input(
            None, self._write(Manifest(self.observation.accepted, (), StoredImage(*parts)))
        )

    def _chunks_of(self, unit: int, compared: bool = False) -> list[Chunk]:
        return [self.chunks[member] for member in self.plan.unit(unit)]
