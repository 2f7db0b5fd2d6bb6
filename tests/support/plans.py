"""Real plans, cut into more units than so small an observation would get."""

from dataclasses import replace

import numpy as np

from skyfacet.catalog import Catalog
from skyfacet.planning import Options, Plan, Resources, make_plan
from skyfacet.simulate import Simulation
from skyfacet.state.observations import Observations
from skyfacet.state.records import Observation, Recipe, StoredImage
from skyfacet.state.steps import Draft
from skyfacet.store import Store

GIB = 2**30
TINY = Recipe("standin", 1, {"antennas": 20, "channels": 32, "dumps": 4, "size": 64, "field": 2})


def simulation_of(recipe: Recipe) -> Simulation:
    return Simulation(recipe.preset, recipe.seed, **recipe.options)


def plan_of(recipe: Recipe = TINY, units: int | None = None, facets: int = 4) -> Plan:
    """With this many units of equal cost, or else one for each chunk."""
    simulation = simulation_of(recipe)
    resources = Resources(2, 2, GIB, GIB)
    plan = make_plan(simulation.image, simulation.footprints(), resources, Options(facets=facets))
    units = units or simulation.chunk_count
    edges = np.linspace(0, simulation.chunk_count, units + 1).astype(np.int64)
    return replace(plan, edges=edges, costs=np.ones(units), sizes=np.ones(units, np.int64))


def observe(catalog: Catalog, store: Store, recipe: Recipe = TINY) -> Observation:
    return Observations(catalog, store).add_streamed(f"seed-{recipe.seed}", "tester", recipe)


def one_pass(observation: Observation, plan: Plan, model: StoredImage | None = None) -> list[Draft]:
    """The only step of a plain invert, or with a model that of a predict."""
    kind = "predict" if model else "image"
    return [Draft(kind, kind, observation, plan, model)]


def new_epoch(catalog: Catalog) -> int:
    """Depose any coordinator, and return the fence of the next."""
    fence = catalog.commit({}, {"leader": b""})
    assert fence is not None
    return fence
