"""Push a preset as an archive would, regroup it in each way, and time passes over each form.

Every image is checked against a direct sum. Exits with 1 if one is wrong.
"""

import statistics
import sys
import time
from itertools import islice
from pathlib import Path

from benchmarks import setting
from benchmarks.checks import SpotCheck
from skyfacet.api.schemas import NewObservation, SimulationRecipe
from skyfacet.client import Client
from skyfacet.client.results import RemoteImage
from skyfacet.simulate import Simulation
from tests.support.pushes import SHAPES, pushed_chunks

PASSES = 3


def push(client: Client, simulation: Simulation, shape: str) -> None:
    new = NewObservation(
        owner=client.owner,
        pointing=simulation.pointing,
        fingerprint=shape,
        contents=simulation.contents,
    )
    observation, count = client.open("pushed", new), 0
    chunks = enumerate(pushed_chunks(simulation, shape))
    while request := dict(islice(chunks, 2)):
        client.put_chunks(observation, request)
        count += len(request)
    client.seal(observation, count)


def bytes_in(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


def measure(client: Client, home: Path, name: str, recipe: SimulationRecipe) -> bool:
    """Print the size of an observation and the time of an invert. Returns whether it is right."""
    simulation = Simulation(recipe.preset, recipe.seed, **recipe.options)
    observation, plan = client.observation(name), client.plan(name, simulation.image)
    runs = [client.wait(client.invert(name, simulation.image).id) for _ in range(PASSES)]
    error = SpotCheck(recipe, int(plan["facet_pixels"])).error(
        RemoteImage(client, runs[-1].id, "image").pieces()
    )
    seconds = [run.seconds or 0.0 for run in runs]
    stored = bytes_in(home / "store" / "observations" / observation.id) / simulation.visibilities
    print(
        f"{name:9} {observation.accepted.chunks:6,} chunks, {plan['chunk_parts']:6,.0f} parts, "
        f"{stored:5.2f} B a visibility; invert {statistics.median(seconds):.2f} s "
        f"({min(seconds):.2f} to {max(seconds):.2f}), exchange "
        f"{runs[-1].statistics['exchanged_bytes'] / 1e6:,.0f} MB, error {error:.1e}",
        flush=True,
    )
    for run in runs:
        client.delete_run(run.id)
    return error <= 1e-6


def discard(client: Client, home: Path, name: str) -> None:
    observation = client.observation(name)
    client.delete_observation(observation)
    while bytes_in(home / "store" / "observations" / observation.id):
        time.sleep(1)


def compare(client: Client, home: Path, recipe: SimulationRecipe, shape: str) -> bool:
    simulation = Simulation(recipe.preset, recipe.seed, **recipe.options)
    print(f"{simulation.visibilities:.3g} visibilities, seed {recipe.seed}, pushed as {shape}")
    client.simulate(recipe.preset, "ingested", seed=recipe.seed, options=recipe.options)
    right = measure(client, home, "ingested", recipe)
    discard(client, home, "ingested")
    push(client, simulation, shape)
    right &= measure(client, home, "pushed", recipe)
    for name, shuffle in [("sorted", False), ("shuffled", True)]:
        run = client.wait(client.regroup("pushed", name, shuffle).id)
        scratch = bytes_in(home / "store" / "runs" / run.id) / simulation.visibilities
        busy = sum(step.statistics["gridder_busy_seconds"] for step in run.steps)
        print(
            f"regrouping took {run.seconds:.1f} s, {1e9 * busy / simulation.visibilities:.0f} ns a "
            f"visibility on the gridders, and {scratch:.2f} B a visibility of scratch"
        )
        right &= measure(client, home, name, recipe)
        discard(client, home, name)
    return right


def main() -> None:
    parser = setting.parser(__doc__)
    parser.add_argument("--shape", choices=SHAPES, default=SHAPES[0])
    arguments = parser.parse_args()
    for recipe in setting.recipes(arguments):
        with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
            if not compare(client, home, recipe, arguments.shape):
                sys.exit("An image is wrong, so these times do not count.")


if __name__ == "__main__":
    main()
