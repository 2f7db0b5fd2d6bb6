"""CPU nanoseconds for each visibility, by stage, of each kind of pass in the true self-calibration.

The real planner and workflow give the passes, and their real operations run on whole units of the
plan for 500 nodes. Coordinates are the true run's. Visibilities, weights and the model are noise,
so only the counts of chunks are checked: `benchmarks.calibrated_pass` checks the same code's image.
Reading and sending are left out. The last line is JSON.
"""

import argparse
import json
from collections import Counter
from functools import cache, partial
from pathlib import Path

from threadpoolctl import threadpool_limits

from benchmarks import stages
from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.keeping import kept
from benchmarks.rehearsal.observation import SimulatedTable, admit
from benchmarks.rehearsal.workload import stage_of
from benchmarks.true_pass.steps import DrawnUnit, draw_units, passes_of
from benchmarks.true_pass.units import PassCost, cost_of_pass
from skyfacet.cli.parsing import settings
from skyfacet.planning import Plan
from skyfacet.simulate.presets import TRUE_DUMPS
from skyfacet.state.records import SimulationSpec, Step
from skyfacet.store import write
from skyfacet.store.memory import MemoryStore
from skyfacet.system.machine import usable_cores
from skyfacet.transform import _native

TRUE_CLUSTER = Hardware(500, 8, 64)


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.true_pass", description=__doc__)
    add = parser.add_argument
    add("--units", type=int, default=12, help="to draw from each plan")
    add("--cores", type=int, default=usable_cores(), help="each may take several GiB")
    add("--only", action="append", metavar="KIND", help="such as `thin ResidualAndSolve`")
    add("--screens", action="store_true", help="behind an ionosphere")
    add("--suspects", action="store_true", help="count the read that looks for a suspected line")
    add("--set", action="append", default=[], metavar="NAME=NUMBER", help="change `karoo`")
    add("--seed", type=int, default=1)
    add("--keep", type=Path, metavar="FOLDER", help="for the plans and units, to be used again")
    return parser.parse_args()


def print_cost(kind: str, steps: int, reads: float, cost: PassCost) -> None:
    print(f"\n{kind}: {steps} in the run, over {reads:.2f} times the data")
    print(f"  {'':22}{'ns':>7}{'roofline':>10}")
    for stage, spent in cost.spent.most_common():
        least = f"{cost.roofline[stage]:10.1f}" if cost.roofline[stage] else ""
        print(f"  {stage:22}{spent:7.1f}{least}")
    print(f"  {'all':22}{cost.spent.total():7.1f}{cost.roofline.total():10.1f}", flush=True)


def main(arguments: argparse.Namespace) -> None:
    options = {"dumps": TRUE_DUMPS} | settings(arguments.set)
    recipe, cluster = SimulationSpec("karoo", arguments.seed, options), TRUE_CLUSTER
    table, keep = cache(partial(SimulatedTable, recipe)), partial(kept, arguments.keep)
    request = recipe, cluster.nodes, cluster.cores, cluster.caps
    submission = keep("selfcal", request, lambda: admit("selfcal", table(), cluster)).submission
    store, rate = MemoryStore(), stages.peak_rate(_native.instruction_sets()[-1])
    for ref, document in submission.documents.items():
        write(store, ref.key, document)

    last, steps, reads = {}, Counter[str](), Counter[str]()
    for step, plan in passes_of(submission.run, store, arguments.suspects, arguments.screens):
        kind = stage_of(step)
        if step.thin and last.get("thin Psf", (step,))[0].plan != step.plan:
            kind = kind.replace("thin", "wider")
        last[kind] = step, plan  # which has all its gains and directions
        steps[kind] += 1
        reads[kind] += plan.visibilities / submission.run.observation.accepted.visibilities
    if unknown := set(arguments.only or ()) - last.keys():
        raise SystemExit(f"The run has no pass {min(unknown)}: choose from {', '.join(last)}.")

    def draw(step: Step, plan: Plan) -> list[DrawnUnit]:
        return draw_units(step, plan, table(), store, arguments.units, arguments.cores)

    drawn, costs = {}, dict[str, PassCost]()
    for kind in arguments.only or last:
        step, plan = last[kind]
        if step.plan not in drawn:
            inputs = arguments.units, step.plan.checksum
            drawn[step.plan] = keep("units", inputs, partial(draw, step, plan))
        costs[kind] = cost_of_pass(step, plan, store, drawn[step.plan], arguments.cores, rate)
        print_cost(kind, steps[kind], reads[kind], costs[kind])
    whole = sum(reads[kind] * cost.spent.total() for kind, cost in costs.items())
    figures = {
        "ns": {kind: round(cost.spent.total(), 1) for kind, cost in costs.items()},
        "roofline_ns": {kind: round(cost.roofline.total(), 1) for kind, cost in costs.items()},
        "reads": {kind: round(each, 3) for kind, each in reads.items()},
        "whole_run_ns": None if arguments.only else round(whole, 1),
    }
    print(json.dumps(figures))


if __name__ == "__main__":
    threadpool_limits(1)
    main(parse())
