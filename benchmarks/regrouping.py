"""Push a preset as an archive would, regroup it in each way, and time passes over each form.

Every image is checked against a direct sum. Exits with 1 if one is wrong. The disk needs room for
four times the preset.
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
from skyfacet.coordinator.housekeeping import SWEEP_SECONDS
from skyfacet.simulate import Simulation
from tests.support.pushes import SHAPES, pushed_chunks

PASSES = 5
FORMS = "ingested", "pushed", "sorted", "shuffled"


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


def regroup(client: Client, home: Path, name: str, visibilities: int) -> None:
    run = client.wait(client.regroup("pushed", name, shuffle=name == "shuffled").id)
    scratch = home / "store" / "runs" / run.id / "regrouping"
    size, busy = bytes_in(scratch), sum(s.statistics["gridder_busy_seconds"] for s in run.steps)
    print(
        f"{name}: {run.seconds:.1f} s, {1e9 * busy / visibilities:.0f} ns a visibility on the "
        f"gridders, and {size / visibilities:.2f} B a visibility of scratch"
    )
    time.sleep(3 * SWEEP_SECONDS)  # or deleting the scratch would slow what is timed next


def compare(client: Client, home: Path, recipe: SimulationRecipe, shape: str) -> bool:
    """Print each form's size and its time to invert. Returns whether all the images are right."""
    simulation = Simulation(recipe.preset, recipe.seed, **recipe.options)
    count, image = simulation.visibilities, simulation.image
    print(f"{count:.3g} visibilities, seed {recipe.seed}, pushed as {shape}")
    push(client, simulation, shape)
    for name in ("shuffled", "sorted"):
        regroup(client, home, name, count)
    client.simulate(recipe.preset, "ingested", seed=recipe.seed, options=recipe.options)

    # The forms take turns. The first round only brings them all into the page cache.
    rounds = [
        [client.wait(client.invert(name, image).id) for name in FORMS] for _ in range(1 + PASSES)
    ]
    errors = []
    for name, runs in zip(FORMS, zip(*rounds[1:], strict=True), strict=True):
        observation, plan = client.observation(name), client.plan(name, image)
        check = SpotCheck(recipe, int(plan["facet_pixels"]))
        errors.append(check.error(RemoteImage(client, runs[-1].id).pieces()))
        seconds = [run.seconds or 0.0 for run in runs]
        busy = statistics.median(run.statistics["gridder_busy_seconds"] for run in runs)
        stored = bytes_in(home / "store" / "observations" / observation.id) / count
        print(
            f"{name:9} {observation.accepted.chunks:6,} chunks, {plan['chunk_parts']:6,.0f} parts, "
            f"{stored:5.2f} B a visibility; invert {statistics.median(seconds):.2f} s "
            f"({min(seconds):.2f} to {max(seconds):.2f}), {busy:.1f} s on the gridders, exchange "
            f"{runs[-1].statistics['exchanged_bytes'] / 1e6:,.0f} MB, error {errors[-1]:.1e}",
            flush=True,
        )
    return max(errors) <= 1e-6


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
