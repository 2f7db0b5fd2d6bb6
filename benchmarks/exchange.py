"""A residual pass and a predict that are bound by the exchange, between namespaces with TLS.

The image has the true run's 64 facets and a model with three terms, and each facet worker serves
eight gridders. The data are sparse, so that gridding costs little beside the messages. Both answers
are checked by direct sums. It needs root or user namespaces. The last line is JSON.
"""

import argparse
import json
import time
from collections.abc import Callable, Iterator
from dataclasses import replace
from functools import partial

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import setting, site
from benchmarks.checks import SpotCheck, in_shares, require_right
from benchmarks.cycle import Cycle
from benchmarks.sparse_model import SparseModel
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client, RunOptions, RunStatus
from skyfacet.client.ingest import simulation_of
from skyfacet.client.models import upload_model
from skyfacet.simulate import Simulation
from tests.faults import sandbox

DATA = {"size": 16384, "antennas": 200, "channels": 16, "dumps": 96, "w_depth": 2}
"""Of `karoo`: 3e7 visibilities, for which a pass pulls about 36 GB of the model."""

FACETS_ACROSS = 8
TERMS = 3
FLOOR = 1e-20
"""Jy in a pixel. It changes no answer, but makes the model too dense to travel as a list."""


def point_in_each_facet(simulation: Simulation, seed: int) -> SparseModel:
    """Make a model that is about as bright as the data, and of which no facet is empty."""
    image, rng = simulation.image, np.random.default_rng(seed)
    corners = np.indices((FACETS_ACROSS,) * 2).reshape(2, -1)
    y, x = ((corners + rng.random(corners.shape)) * image.size / FACETS_ACROSS).astype(int)
    terms = rng.normal(0, 0.2, (TERMS, len(y))).astype(np.float32)
    return SparseModel(image, y, x, terms, simulation.pointing.frequency)


def residual_blocks(
    model: SparseModel, recipe: SimulationRecipe, indices: list[int]
) -> Iterator[reference.Block]:
    for chunk in map(simulation_of(recipe).chunk, indices):
        own = chunk.sampling
        yield own.uvw, own.frequencies, chunk.visibilities - model.visibilities(own), chunk.weights


def error_of_prediction(
    model: SparseModel, recipe: SimulationRecipe, run: str, indices: list[int]
) -> float:
    """Compare a sixteenth of the rows of each of those chunks with the direct sum."""
    simulation, rows = simulation_of(recipe), slice(recipe.seed % 16, None, 16)
    with Client() as client, threadpool_limits(1):
        found = [client.predicted_chunk(run, each).visibilities[rows].flatten() for each in indices]
        samplings = (simulation.sampling(each).take(rows) for each in indices)
        truth = [model.visibilities(each).ravel() for each in samplings if len(each.uvw)]
    return reference.error(np.hstack(found), np.hstack(truth))


def timed(
    cluster: site.Site, submit: Callable[[], RunStatus]
) -> tuple[RunStatus, dict[str, float]]:
    """Time a run from submit to complete, and return it with its figures."""

    def cpu_seconds(role: str) -> float:
        return sum(sum(each.cpu_times()[:2]) for each in cluster.processes(role))

    before = {role: cpu_seconds(role) for role in ("gridder", "facet_worker")}
    began = time.monotonic()
    run = cluster.client.wait(submit().id)
    seconds, found = time.monotonic() - began, run.statistics
    figures = {
        "seconds": seconds,
        "stream_seconds": found["stream_seconds"],
        "gridders_busy": found["gridder_busy_fraction"],
        "exchanged_gb": found["exchanged_bytes"] / 1e9,
    } | {f"{role}_cpu_seconds": cpu_seconds(role) - used for role, used in before.items()}
    print(run.kind, found, flush=True)
    return run, {name: round(value, 2) for name, value in figures.items()}


def measure(cluster: site.Site, recipe: SimulationRecipe, floor: float) -> dict[str, object]:
    client, options = cluster.client, RunOptions(facets=FACETS_ACROSS**2)
    cycle = Cycle(client, recipe, options)
    print(f"Seed {recipe.seed}. {cycle.ingest()}", flush=True)
    image, model = cycle.simulation.image, point_in_each_facet(cycle.simulation, recipe.seed)
    uploaded = replace(model, floor=floor).for_upload()
    stored = upload_model(client, uploaded, cycle.simulation.pointing, None)

    run, residual = timed(
        cluster, partial(client.invert, cycle.name, image, options, subtract=stored)
    )
    cycle.require_exact_counts(run, options.facets)
    tile = client.manifest(run.id).image.tile
    check = SpotCheck(recipe, tile, partial(residual_blocks, model))
    residual["error"] = require_right("the residual", check.error(cycle.image(run)))

    run, predict = timed(cluster, partial(client.predict, cycle.name, stored, options))
    cycle.require_exact_counts(run, options.facets)
    errors = in_shares(partial(error_of_prediction, model, recipe, run.id), recipe)
    predict["error"] = require_right("the prediction", max(errors))
    return {"residual": residual, "predict": predict, "cores": cycle.cores, "seed": recipe.seed}


def main(arguments: argparse.Namespace) -> None:
    sandbox.enter()
    with site.running(arguments) as cluster:
        recipe = setting.changed_recipe(arguments, "karoo", DATA)
        figures = measure(cluster, recipe, 0.0 if arguments.sparse else FLOOR)
    print(json.dumps(figures))


if __name__ == "__main__":
    parser = setting.standing_parser(__doc__, nodes=4)
    parser.add_argument("--sparse", action="store_true", help="let the model travel as a list")
    parser.set_defaults(gridder_memory="2GiB", facet_memory="14GiB")
    main(parser.parse_args())
