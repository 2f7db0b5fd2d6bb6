"""`skyfacet invert -o` and `skyfacet predict` on stored data, timed as whole commands.

The commands and the cluster share the cluster's cores. The data are ingested beforehand, and the
answers checked afterwards, on all the cores that there are. The model is the first dirty image.
"""

import argparse
import math
import sys
from functools import partial
from pathlib import Path

from astropy.io import fits

from benchmarks import setting
from benchmarks.checks import PredictCheck, RepeatedCheck, SpotCheck
from benchmarks.commands import timed
from benchmarks.cycle import Cycle
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client, RunOptions, RunStatus
from skyfacet.system.machine import usable_cores


def main(arguments: argparse.Namespace) -> None:
    whole_machine = argparse.Namespace(**vars(arguments) | {"nodes": 1})
    whole_machine.cores_per_node = usable_cores()
    for recipe in setting.recipes(arguments):
        with setting.scratch(arguments) as folder:
            with setting.local_service(whole_machine, folder / "home") as client:
                print(Cycle(client, recipe, RunOptions(), "data").ingest(), flush=True)
            with setting.local_service(arguments, folder / "home") as client:
                measure(client, recipe, folder, arguments.rounds)


def measure(client: Client, recipe: SimulationRecipe, folder: Path, rounds: int) -> None:
    cycle = Cycle(client, recipe, RunOptions(), "data")
    plan, image = cycle.plan(), cycle.simulation.image
    pixels = RepeatedCheck(SpotCheck(recipe, int(plan["facet_pixels"])), image.size)

    def command(words: str) -> tuple[RunStatus, float]:
        earlier = {run.id for run in client.runs()}
        seconds = timed(f"skyfacet {words}", folder, cycle.cores)
        (id,) = {run.id for run in client.runs()} - earlier
        run = client.wait(id)
        print(cycle.anatomy(run, seconds, plan), flush=True)
        cycle.require_exact_counts(run, int(plan["facets"]))
        return run, seconds

    def report(step: str, seconds: float, error: float) -> None:
        print(timing := cycle.timing(step, seconds, error), flush=True)
        if not timing.right:
            sys.exit("An answer is wrong, so these times do not count.")

    scale = f"{math.degrees(image.pixel)!r}deg"
    for turn in range(rounds):
        run, seconds = command(f"invert data --size {image.size} --scale {scale} -o {turn}.fits")
        found = fits.getdata(folder / f"{turn}.fits", memmap=False)[0, 0]
        report("invert", seconds, pixels.error([(0, 0, found)]))
        if turn == 0:
            model, rows = run.id, PredictCheck(recipe, client.image(run.id), every_chunk=False)
        run, seconds = command(f"predict data --model {model}")
        report("predict", seconds, rows.error(partial(cycle.predicted, run)))
        client.delete_run(run.id)  # or the rounds would fill the disk


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    parser.add_argument("--rounds", type=int, default=1, help="of both, on the same data")
    main(parser.parse_args())
