"""The main job as users queue it, through a local service, on stored data of the true run's shape.

A self-calibration begins from the true sky, so that it needs few passes. The one that is timed is
its last, which has Briggs weights, a chain of gains, eight directions, outliers, sub-bands and a
model with a spectrum. Its residual is checked by a direct sum. The last line is JSON.
"""

import argparse
import json
import os
import time
from contextlib import suppress
from pathlib import Path

import numpy as np

from benchmarks import setting
from benchmarks.calibrated_pass.expected import BriggsWeights, Expected
from benchmarks.checks import SpotCheck, require_right
from benchmarks.cycle import Cycle, seconds_of_step
from benchmarks.sparse_model import SparseModel
from skyfacet import client as service
from skyfacet.api.schemas import StepInfo
from skyfacet.client import Calibration, Cleaning, RunOptions, RunStatus, Weighting
from skyfacet.client.results import RemoteImage
from skyfacet.errors import ConflictError
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.simulate import Simulation
from skyfacet.system.machine import usable_cores

DATA = {"size": 4096, "channels": 4000, "dumps": 3, "directions": 0.034, "w_depth": 32}
"""Of `karoo`: its antennas, weights, flags and spacing of channels, in 8.2e8 visibilities."""
ERRORS = {"noise": 1, "gain_phase": 10, "gain_amplitude": 0.05, "interference": 0.002}

SPECTRUM = 1, 0.01, 0.01
"""The first model's terms, as shares of each flux. Those of 0 would not be predicted."""
CLEANING = Cleaning(niter=16, nmiter=1, multiscale=False)  # so that the model keeps few pixels
CYCLES = 4  # the third chooses the directions, and the fourth solves for them


def true_model(simulation: Simulation) -> SparseModel:
    sources = simulation.sky.sources
    y, x = sources["y"].astype(int), sources["x"].astype(int)
    terms = np.outer(SPECTRUM, sources["flux"]).astype(np.float32)
    return SparseModel(simulation.image, y, x, terms, simulation.pointing.frequency)


def self_calibrate(cycle: Cycle) -> RunStatus:
    """Pause the run once it begins to restore, which a wedge's long beam makes very slow."""
    client = cycle.client
    run = client.selfcal(
        cycle.name,
        cycle.simulation.image,
        model=true_model(cycle.simulation).for_upload(),
        weighting=Weighting("briggs", 0.0),
        cycles=[service.Cycle(CLEANING, Calibration("amplitude"), thin=False)] * CYCLES,
        cleaning=CLEANING,
        strategy=Strategy(outside=False, extended=False),
    )
    while not (run.ended or [e.kind for e in run.steps if not e.statistics][:1] == ["restored"]):
        time.sleep(0.2)
        run = client.status(run.id)
    with suppress(ConflictError):  # it has ended
        return client.pause(run.id)
    return client.wait(run.id)


def last_step(run: RunStatus, kind: str) -> StepInfo:
    return [step for step in run.steps if step.kind == kind and step.statistics][-1]


def error_of_residual(cycle: Cycle, run: RunStatus) -> float:
    client, weights = cycle.client, BriggsWeights.of(cycle.recipe)
    residual = RemoteImage(client, run.id, last_step(run, "image").name)
    cycle.require_exact_counts(run, residual.tiles_per_side**2, residual.product)
    model = SparseModel.download(RemoteImage(client, run.id, last_step(run, "model").name))
    expected = Expected(client.connection.locate, run.id, model, weights)
    check = SpotCheck(cycle.recipe, residual.info.tile, expected.residuals, expected.model_alone)
    return check.error(residual.pieces())


def measure(cycle: Cycle) -> dict[str, object]:
    print(f"Seed {cycle.recipe.seed}. {cycle.ingest()}", flush=True)
    run = self_calibrate(cycle)
    steps = [step for step in run.steps if step.statistics]
    for step in steps:
        print(f"{step.name:20}{seconds_of_step(step):7.2f} s", flush=True)
    last = last_step(run, "image")
    residual = cycle.client.manifest(run.id, last.name)
    found, count = last.statistics, cycle.simulation.visibilities
    chain = cycle.client.gains_info(run.id).chain
    parts = {
        "directions": chain.solved,
        "sub_bands": len(residual.image.sub_bands),
        "rejected_fraction": round(found["rejected_fraction"], 4),
    }
    if not all(parts.values()) or found["gridded_visibilities"] < count:
        raise SystemExit(f"The last pass was not the whole job: it had {parts}.")
    began = time.monotonic()
    error = require_right("the residual", error_of_residual(cycle, run))
    print(f"Checking took {time.monotonic() - began:.0f} s.")
    return {
        "visibilities_per_second": round(count / seconds_of_step(last)),
        "gridders_busy": round(found["gridder_busy_fraction"], 3),
        "error": error,
        "seconds": round(seconds_of_step(last), 2),
        "fixed_seconds": round(seconds_of_step(last) - found["stream_seconds"], 2),
        "marginal_per_core": round(count / found["stream_seconds"] / cycle.cores),
        "all_steps_seconds": round(sum(map(seconds_of_step, steps)), 1),
        "visibilities": count,
        "cores": cycle.cores,
        "seed": cycle.recipe.seed,
    } | parts


def main(arguments: argparse.Namespace) -> None:
    inside = [str(Path(__file__).absolute().with_name("as_if_vast")), os.environ.get("PYTHONPATH")]
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, inside))
    recipe = setting.changed_recipe(arguments, "karoo", DATA | ERRORS)
    with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
        figures = measure(Cycle(client, recipe, RunOptions()))
    print(json.dumps(figures))


if __name__ == "__main__":
    main(setting.standing_parser(__doc__, nodes=min(4, usable_cores())).parse_args())
