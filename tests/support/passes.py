"""Passes on a real cluster, checked against the independent reference."""

import signal
from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from itertools import count

import numpy as np

from skyfacet import reference
from skyfacet.planning import Plan
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.backends import open_store
from skyfacet.state.images import read_region, write_tile
from skyfacet.state.records import Observation, Run, SimulationSpec
from skyfacet.state.runs import Runs
from tests.support.clusters import LocalCluster, signal_all, wait_for
from tests.support.plans import TINY, observe, one_pass, plan_of, simulation_of

LONG = SimulationSpec("standin", 2, {"antennas": 30, "channels": 320, "dumps": 24, "size": 512})
WHOLE = slice(None)
_ids = count()


class Service:
    """Submits straight to the catalog, so that a test can choose the plan."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster = cluster
        self.store = open_store(str(cluster.home / "store"))
        self.runs = Runs(cluster.catalog, self.store)

    def submit(
        self,
        kind: str,
        recipe: SimulationSpec = LONG,
        plan: Plan | None = None,
        observation: Observation | None = None,
        id: str | None = None,
        checkpoint_seconds: float = 0.2,
        held: bool = False,
    ) -> str:
        """A run that is `held` goes slowly until the test waits for its end."""
        observation = observation or observe(self.cluster.catalog, self.store, recipe)
        model = None
        if kind == "predict":
            pixels = model_of(recipe)
            tile = write_tile(self.store, "models", pixels, len(pixels), "float32")
            geometry = simulation_of(recipe).image
            model = StoredImage(geometry, observation.pointing, len(pixels), "float32", (tile,))
        plan = plan or plan_of(recipe)
        id = id or f"r{next(_ids)}"
        if held:
            self.cluster.holds.hold(id)
        new = one_pass(id, observation, plan, model, checkpoint_seconds=checkpoint_seconds)
        return self.runs.submit(new).id

    def under_way(self, id: str) -> Run:
        """Wait until some work is durable, in every facet if there are checkpoints."""

        def begun() -> Run | None:
            run = self.runs.get(id)
            assert not run.finished, "The run ended before the fault."
            saved = len(run.checkpoints) == 4 if run.kind == "invert" else run.progress
            return run if saved else None

        run = wait_for(begun, "durable progress")
        assert self.cluster.holds.is_holding(id), "A fault would race the end of this pass."
        return run

    def streaming(self, id: str) -> None:
        wait_for(lambda: (live := self.runs.live(id)) and live.streamed, "some units")
        assert self.cluster.holds.is_holding(id), "A fault would race the end of this pass."

    @contextmanager
    def gridders_stopped(self) -> Iterator[None]:
        gridders = [self.cluster.process(name, "gridder") for name in self.cluster.nodes()]
        signal_all(gridders, signal.SIGSTOP)
        try:
            yield
        finally:
            signal_all(gridders, signal.SIGCONT)

    def ended(self, id: str) -> Run:
        self.cluster.holds.release(id)
        seen = [0.0]

        def over() -> Run | None:
            run = self.runs.get(id)
            seen.append(run.progress)
            return run if run.finished else None

        run = wait_for(over, f"{id} to end", 400)
        assert seen == sorted(seen)
        return run

    def checked(self, id: str, recipe: SimulationSpec = LONG) -> Run:
        run = self.ended(id)
        assert (run.state, run.error, run.progress) == ("complete", None, 1)
        assert self.runs.verify(run) == []
        if run.kind == "invert":
            out = read_region(self.store, self.runs.manifest(run).image, WHOLE, WHOLE)
            assert reference.error(out, true_image(recipe.seed)) <= 1e-6
        else:
            chunks = [self.runs.predicted_chunk(run, i) for i in self.runs.predicted(run)]
            out = np.frombuffer(b"".join(chunks), "<c8")
            assert reference.error(out, true_visibilities(recipe.seed)) <= 1e-6
        return run

    def worker(self, role: str):
        """Of a node that does not lead."""
        name = next(name for name in self.cluster.nodes() if name != self.cluster.leader().node)
        return self.cluster.process(name, role)


def model_of(recipe: SimulationSpec) -> np.ndarray:
    size = simulation_of(recipe).image.size
    return np.random.default_rng(0).normal(size=(size, size)).astype(np.float32)


RECIPES = {recipe.seed: recipe for recipe in (TINY, LONG)}


@cache
def true_image(seed: int) -> np.ndarray:
    simulation = simulation_of(RECIPES[seed])
    chunks = map(simulation.chunk, range(simulation.chunk_count))
    blocks = ((c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights) for c in chunks)
    return reference.invert_blocks(blocks, simulation.image.size, simulation.image.pixel, 2)


@cache
def true_visibilities(seed: int) -> np.ndarray:
    simulation = simulation_of(RECIPES[seed])
    samplings = map(simulation.sampling, range(simulation.chunk_count))
    blocks = ((each.uvw, each.frequencies) for each in samplings)
    chunks = reference.predict_blocks(blocks, model_of(RECIPES[seed]), simulation.image.pixel, 2)
    return np.concatenate([chunk.ravel() for chunk in chunks])
