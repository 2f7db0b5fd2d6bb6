"""What time order costs a pass: chunks as ingest cuts them, against all the rows sorted together.

Every unit of both plans is inverted and predicted, contributions included, with one process to a
core. The figures are CPU time. They leave out the store, the network and the facets' folds, and
generating the chunks.
"""

import argparse
import multiprocessing
import statistics
from unittest import mock

from benchmarks import unit_costs
from skyfacet.cli.parsing import settings
from skyfacet.data import ordering
from skyfacet.machine import usable_cores
from skyfacet.planning import Plan, WorkerResources, make_plan
from skyfacet.simulate import PRESETS, Simulation

GIB = 2**30

planned: dict[str, tuple[Simulation, Plan]] = {}
"""Forked processes inherit it."""


def seconds_of(task: tuple[str, int]) -> tuple[str, float]:
    simulation, plan = planned[task[0]]
    samplings = [simulation.sampling(chunk) for chunk in plan.unit(task[1])]
    return task[0], unit_costs.measure(plan, samplings, simulation.observe).seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("preset", choices=PRESETS)
    add("--seed", type=int, default=1)
    add("--set", action="append", default=[], metavar="NAME=NUMBER", help="change the preset")
    add("--gridders", type=int, default=8, help="to plan for")
    add("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    resources = WorkerResources(
        arguments.gridders, max(1, arguments.gridders // 4), 3 * GIB, 16 * GIB
    )

    def plan(name: str) -> None:
        simulation = Simulation(arguments.preset, arguments.seed, **settings(arguments.set))
        made = make_plan(simulation.image, simulation.footprints(), resources)
        planned[name] = simulation, made
        print(
            f"{name}: {simulation.block_count} blocks, {simulation.chunk_count:,} chunks, "
            f"{made.unit_count} units, {made.exchange_bytes / 1e9:.2f} GB of exchange, and "
            f"{1e9 * made.costs.sum() / made.visibilities:.1f} ns a visibility by the plan"
        )

    plan("time order")
    with mock.patch.multiple(ordering, MAX_BLOCK_ROWS=2**32, MAX_BLOCK_SAMPLES=2**60):
        plan("sorted")

    # The two plans' units take turns, so that both meet the same load on the machine.
    places = {
        (name, unit): unit / made.unit_count
        for name, (_, made) in planned.items()
        for unit in range(made.unit_count)
    }
    ratios, visibilities = [], planned["sorted"][1].visibilities
    with multiprocessing.get_context("fork").Pool(usable_cores()) as pool:
        for _ in range(arguments.rounds):
            totals = dict.fromkeys(planned, 0.0)
            for name, seconds in pool.imap_unordered(seconds_of, sorted(places, key=places.get)):
                totals[name] += seconds
            ratios.append(totals["time order"] / totals["sorted"])
            each = (f"{name} {1e9 * total / visibilities:.1f}" for name, total in totals.items())
            print(f"ns a visibility, the mean of both directions: {', '.join(each)}", flush=True)
    print(f"Time order takes {statistics.median(ratios):.3f} times as long.")


if __name__ == "__main__":
    main()
