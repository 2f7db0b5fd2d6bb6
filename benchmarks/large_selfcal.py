"""A default self-calibration of `karoo`, generated as it streams, and judged against the true sky.

It uses the cluster at SKYFACET_URL, if that is set, so faults may be brought about meanwhile. Each
step is printed as it ends. docs/scaling.md has the recipe, and the rehearsal to compare it with.
"""

import argparse
import json
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks import setting
from skyfacet.api.schemas import RunStatus, SimulationRecipe
from skyfacet.client import Client, Weighting
from skyfacet.errors import UnavailableError
from skyfacet.simulate import Simulation
from tests.support.true_sky import FlatSky

OPTIONS = {"size": 16384, "channels": 4000, "dumps": 98, "sources": 1000, "noise": 40}
OPTIONS |= {"gain_phase": 25, "gain_amplitude": 0.08}
BRIGGS = Weighting("briggs", 0.0)

_TIMED_CHUNKS = 12
_LOOK_SECONDS = 0.3
_FIGURES = (
    *("load_seconds", "stream_seconds", "finish_seconds", "gridder_busy_fraction"),
    *("units_replayed", "facets_moved", "coordinator_cpu_seconds"),
    *("rms", "peak", "phase_rms", "iterations"),
)


def generating_ns(simulation: Simulation) -> float:
    """Time the generating of a few chunks on one core, in nanoseconds for each visibility."""
    places = np.linspace(0, simulation.first_chunk(1) - 1, _TIMED_CHUNKS).astype(int)
    samplings, began = list(map(simulation.sampling, places)), time.process_time()
    count = sum(simulation.observe(each).visibilities.size for each in samplings)
    return 1e9 * (time.process_time() - began) / count


def follow(client: Client, run: str, record: Path | None) -> RunStatus:
    began, printed = time.monotonic(), set[str]()

    def note(name: str, statistics: dict[str, float]) -> None:
        if record:
            with record.open("a") as file:
                line = {"time": time.time(), "name": name, "statistics": statistics}
                print(json.dumps(line), file=file)

    def print_finished(status: RunStatus | None) -> None:
        for step in status.steps if status else ():
            if step.statistics and step.name not in printed:
                printed.add(step.name)
                note(step.name, step.statistics)
                found = (f"{k} {step.statistics[k]:.3g}" for k in _FIGURES if k in step.statistics)
                seconds = time.monotonic() - began
                print(f"{seconds:6.0f} s  {step.name}:", *found, flush=True)

    note("accepted", {})
    while record:  # `wait` would see a step's end up to 2 s late
        time.sleep(_LOOK_SECONDS)
        with suppress(UnavailableError):
            print_finished(status := client.status(run))
            if status.ended:
                break
    return client.wait(run, watch=print_finished)


def measure(client: Client, recipe: SimulationRecipe, record: Path | None = None) -> list[str]:
    """Return the aims of quality that the image misses, and any error in the run's counts."""
    name, options = f"night-{recipe.seed}", OPTIONS | recipe.options
    simulation = Simulation(recipe.preset, recipe.seed, **options)
    print(f"Generating takes {generating_ns(simulation):.0f} ns a visibility here.", flush=True)
    simulate = partial(client.simulate, recipe.preset, seed=recipe.seed, streamed=True)
    simulate(name, options=options)
    began = time.monotonic()
    run = client.selfcal(name, simulation.image, weighting=BRIGGS)
    print(f"Run {run.id} was accepted in {time.monotonic() - began:.1f} s.", flush=True)
    print(*client.status(run.id).warnings, sep="\n", flush=True)
    run = follow(client, run.id, record)
    print(f"{simulation.visibilities:.3g} visibilities took {time.monotonic() - began:.0f} s.")
    print(*run.warnings, sep="\n", flush=True)

    simulate(f"no-{name}", options=options | {"sources": 0})
    noise = client.wait(client.invert(f"no-{name}", simulation.image, weighting=BRIGGS).id)
    sky = FlatSky(simulation, float(client.image(noise.id).std(dtype=np.float64)))
    beam, refracted = client.manifest(run.id).image.beam, bool(simulation.preset.ionosphere)
    verdict = sky.judge(client.image(run.id), beam, refracted)
    print(f"The thermal noise is {sky.thermal:.3g} Jy/beam, and the image has {verdict}.")
    return verdict.misses + client.verify(run.id)


def main(arguments: argparse.Namespace) -> None:
    with setting.service(arguments) as client:
        for recipe in setting.recipes(arguments):
            if problems := measure(client, recipe, arguments.record):
                sys.exit(f"Missed: {', '.join(problems)}.")


if __name__ == "__main__":
    threadpool_limits(1)
    parser = setting.parser(__doc__)
    parser.add_argument("--record", type=Path, help="a new file, for benchmarks.time_spent")
    main(parser.parse_args())
