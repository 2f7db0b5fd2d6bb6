"""Real plans, cut into more units than so small an observation would get."""

from dataclasses import replace
from typing import Any

import numpy as np

from skyfacet.catalog import Catalog
from skyfacet.planning import Plan, PlanOptions, WorkerResources, make_plan
from skyfacet.planning.bundles import find_bundles
from skyfacet.planning.request import ExtraPassWork
from skyfacet.simulate import Simulation
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.observations import Observations
from skyfacet.state.records import Observation, SimulationSpec
from skyfacet.state.runs import Submission
from skyfacet.store import Store
from skyfacet.workflows import Image, Prediction, new_submission
from skyfacet.workflows.base import RunDocuments
from skyfacet.workflows.image import Band

GIB = 2**30
TINY = SimulationSpec(
    "standin", 1, {"antennas": 20, "channels": 32, "dumps": 4, "size": 64, "field": 2}
)


def simulation_of(recipe: SimulationSpec) -> Simulation:
    return Simulation(recipe.preset, recipe.seed, **recipe.options)


def plan_of(recipe: SimulationSpec = TINY, units: int | None = None, facets: int = 4) -> Plan:
    """With this many units of equal cost, or else one for each chunk."""
    simulation = simulation_of(recipe)
    resources = WorkerResources(2, 2, GIB, GIB)
    plan = make_plan(
        simulation.image, simulation.footprints(), resources, PlanOptions(facets=facets)
    )
    units = units or simulation.chunk_count
    edges = np.linspace(0, simulation.chunk_count, units + 1).astype(np.int64)
    bundles = find_bundles(simulation.image, simulation.footprints(), ExtraPassWork())
    plan = replace(plan, bundles=bundles)
    return replace(plan, edges=edges, costs=np.ones(units), sizes=np.ones(units, np.int64))


def observe(catalog: Catalog, store: Store, recipe: SimulationSpec = TINY) -> Observation:
    return Observations(catalog, store).add_streamed(f"seed-{recipe.seed}", "tester", recipe)


def one_pass(
    id: str,
    observation: Observation,
    plan: Plan,
    model: StoredImage | None = None,
    owner: str = "tester",
    checkpoint_seconds: float = 60.0,
    subtract: StoredImage | None = None,
    **imaging: Any,
) -> Submission:
    """A run with this plan: a predict if there is a model, and otherwise an `Image`."""
    documents = RunDocuments(id)
    data = documents.dataset(observation, plan)
    if model:
        workflow = Prediction(data=data, model=documents.image("model", model))
    else:
        imaging["model"] = subtract and documents.image("model", subtract)
        workflow = Image(bands=(Band({"image": data}, data),), **imaging)
    fields = {"owner": owner, "observation": observation, "checkpoint_seconds": checkpoint_seconds}
    return new_submission(workflow, documents, kind="predict" if model else "invert", **fields)


def new_epoch(catalog: Catalog) -> int:
    """Depose any coordinator, and return the fence of the next."""
    fence = catalog.commit({}, {"leader": b""})
    assert fence is not None
    return fence
