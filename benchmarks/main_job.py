"""Ingest, invert and predict a preset; check the answers; print visibilities/s last.

Runs on the cluster at SKYFACET_URL, or else starts one here. Exits with 1 if an answer is wrong.
"""

import argparse
import statistics
import sys
import time
from collections.abc import Iterator
from functools import partial

from benchmarks import setting
from benchmarks.checks import PredictCheck, SpotCheck, WholeCheck, dense_model
from benchmarks.cycle import Cycle, Timing
from skyfacet.api.schemas import CHECKPOINT_SECONDS, SimulationRecipe
from skyfacet.client import Client, RunOptions
from skyfacet.errors import BadInputError, SkyfacetError


def parse() -> argparse.Namespace:
    parser = setting.parser(__doc__, shapes=True)
    add = parser.add_argument
    add("--observation", metavar="NAME", help="one that `skyfacet simulate PRESET` has sent")
    add("--only", choices=["invert", "predict"])
    add("--senders", type=int, help="processes that generate and ingest")
    add("--facets", type=int, help="overrule the planner")
    add("--checkpoint-seconds", type=float, default=CHECKPOINT_SECONDS)
    add("--full-check", action="store_true", help="every pixel, and rows of every chunk, by ducc0")
    return parser.parse_args()


def main(arguments: argparse.Namespace) -> None:
    timings = []
    for recipe in setting.recipes(arguments):
        with setting.service(arguments) as client:
            for timing in major_cycle(client, recipe, arguments):
                print(timing, flush=True)
                timings.append(timing)
    if not all(timing.right for timing in timings):
        sys.exit("An answer is wrong, so these times do not count.")
    summarise(timings)


def major_cycle(
    client: Client, recipe: SimulationRecipe, arguments: argparse.Namespace
) -> Iterator[Timing]:
    if arguments.observation:
        recipe = recipe_of(client, arguments.observation, recipe.preset)
    options = RunOptions(facets=arguments.facets, checkpoint_seconds=arguments.checkpoint_seconds)
    cycle = Cycle(client, recipe, options, arguments.observation)
    print(f"{cycle.name}, seed {recipe.seed}, on {len(cycle.nodes)} nodes")
    print(figures(cycle.simulation.describe()), flush=True)
    if not arguments.observation:
        yield cycle.ingest(arguments.senders)
    plan = cycle.plan()
    print(figures(plan), flush=True)

    for kind in [arguments.only] if arguments.only else ["invert", "predict"]:
        model = dense_model(recipe) if kind == "predict" else None
        run, seconds = cycle.invert() if model is None else cycle.predict(model)
        print(f"{kind} {run.id}\n{cycle.anatomy(run, seconds, plan)}", flush=True)
        began = time.monotonic()
        cycle.require_exact_counts(run, int(plan["facets"]))
        if model is not None:
            check = PredictCheck(recipe, model, every_chunk=arguments.full_check)
            error = check.error(partial(cycle.predicted, run))
        elif arguments.full_check:
            error = WholeCheck(recipe).error(cycle.image(run))
        else:
            error = SpotCheck(recipe, int(plan["facet_pixels"])).error(cycle.image(run))
        print(f"  counts are exact; checking took {time.monotonic() - began:.0f} s")
        yield cycle.timing(kind, seconds, error)


def recipe_of(client: Client, name: str, preset: str) -> SimulationRecipe:
    recipe = client.observation(name).recipe
    if recipe is None or recipe.preset != preset:
        raise BadInputError(f"{name} was not simulated from {preset}, so it cannot be checked.")
    return recipe


def figures(values: dict[str, float]) -> str:
    return "  " + ", ".join(f"{name} {value:.4g}" for name, value in values.items())


def summarise(timings: list[Timing]) -> None:
    """Each step's median and range, with invert last."""
    for step in sorted({timing.step for timing in timings}, key=lambda s: (s == "invert", s)):
        rates = [timing.rate for timing in timings if timing.step == step]
        spread = f" (median of {len(rates)}, {min(rates):,.0f} to {max(rates):,.0f})"
        print(f"{step}{spread * (len(rates) > 1)}: {statistics.median(rates):.0f} visibilities/s")


if __name__ == "__main__":
    try:
        main(parse())
    except SkyfacetError as error:
        sys.exit(str(error))
