"""What time order costs a pass: chunks as ingest cuts them, against all the rows sorted together.

The same data are stored both ways, and whole passes over the two take turns. Every image is
compared with the first on every pixel. Predictions are counted, but not checked.
"""

import argparse
import os
import statistics
import sys
from collections.abc import Iterator
from functools import cache, partial
from unittest import mock

from benchmarks import setting
from benchmarks.checks import PROMISED_ERROR, dense_model
from benchmarks.cycle import Cycle
from skyfacet import reference
from skyfacet.api.schemas import NewObservation, SimulationRecipe
from skyfacet.client import RunOptions, ingest
from skyfacet.data import ordering
from skyfacet.data.chunks import Chunk
from skyfacet.simulate import Simulation

BATCH = 32  # chunks


@cache
def sorted_simulation(recipe_json: str) -> Simulation:
    """Return the simulation as one block, which no ingest of a large observation could sort."""
    recipe = SimulationRecipe.model_validate_json(recipe_json)
    with mock.patch.multiple(ordering, MAX_BLOCK_ROWS=2**32, MAX_BLOCK_SAMPLES=2**60):
        simulation = Simulation(recipe.preset, recipe.seed, **recipe.options)
        assert simulation.block_count == 1 and simulation.chunk_count
    return simulation


def sorted_chunks(recipe_json: str, indices: range) -> Iterator[tuple[int, Chunk]]:
    return ((index, sorted_simulation(recipe_json).chunk(index)) for index in indices)


def store_sorted(usual: Cycle) -> Cycle:
    cycle, recipe = Cycle(usual.client, usual.recipe, RunOptions()), usual.recipe.model_dump_json()
    simulation = cycle.simulation = sorted_simulation(recipe)
    indices = range(simulation.chunk_count)
    shares = [indices[first : first + BATCH] for first in indices[::BATCH]]
    batches = [[ingest.Batch(each, partial(sorted_chunks, recipe, each))] for each in shares]
    new = NewObservation(
        owner=cycle.client.owner,
        pointing=simulation.pointing,
        fingerprint="sorted",
        contents=simulation.contents,
    )
    source = ingest.Source(len(indices), indices, lambda _: batches)
    senders = ingest.suitable_processes(simulation.visibilities)
    ingest.ingest(cycle.client, {cycle.name: new}, source, senders, None)
    return cycle


def compare(cycles: dict[str, Cycle], kind: str, rounds: int) -> None:
    seconds: dict[str, list[float]] = {name: [] for name in cycles}
    first, worst = None, 0.0
    for turn in range(rounds):
        for name in sorted(cycles, reverse=bool(turn % 2)):
            cycle = cycles[name]
            run, took = (
                cycle.invert() if kind == "invert" else cycle.predict(dense_model(cycle.recipe))
            )
            cycle.require_exact_counts(run, int(cycle.plan()["facets"]))
            if kind == "invert":
                image = cycle.client.image(run.id)
                first = image if first is None else first
                if not (worst := max(reference.error(image, first), worst)) <= PROMISED_ERROR:
                    sys.exit("The images differ, so these times do not count.")
            cycle.client.delete_run(run.id)
            seconds[name].append(took)
    for name, each in seconds.items():
        print(f"NOTE {kind} {name}", *(f"{took:.2f}" for took in each))
    usual, best = (statistics.mean(each) for each in seconds.values())
    print(f"NOTE ratio of the means {usual / best:.3f}", flush=True)
    if kind == "invert":
        print(f"NOTE images differ by {worst:.0e}", flush=True)


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        with setting.service(arguments) as client:
            usual = Cycle(client, recipe, RunOptions())
            usual.ingest()
            cycles = {"time order": usual, "sorted": store_sorted(usual)}
            os.sync()
            print("NOTE chunks", *(each.simulation.chunk_count for each in cycles.values()))
            for kind in [arguments.only] if arguments.only else ["invert", "predict"]:
                compare(cycles, kind, arguments.rounds)


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    parser.add_argument("--rounds", type=int, default=4, help="of both in turn")
    parser.add_argument("--only", choices=["invert", "predict"])
    main(parser.parse_args())
