"""The service and ducc0's wgridder in turn, on the same data and the same number of cores.

The service goes from stored chunks to a durable result, and ducc0 from memory to memory.
Both answers are checked alike. Give several tunings to search for ducc0's fastest within 1e-6.
"""

import argparse
import sys
from collections.abc import Iterator
from functools import partial

import ducc0

from benchmarks import setting
from benchmarks.checks import PredictCheck, SpotCheck, WholeCheck, dense_model
from benchmarks.cycle import Cycle, Timing
from benchmarks.wgridder import Tuning, Wgridder
from skyfacet.client import RunOptions


def parse() -> argparse.Namespace:
    parser = setting.parser(__doc__)
    tunings = {"type": Tuning.parse, "nargs": "*", "metavar": "TUNING", "help": Tuning.__doc__}
    parser.add_argument("--invert", default=[Tuning("mixed", 4e-6)], **tunings)
    parser.add_argument("--predict", default=[Tuning("single", 4e-6)], **tunings)
    parser.add_argument("--first-right", action="store_true", help="stop at a tuning within 1e-6")
    parser.add_argument("--full-check", action="store_true", help="as for the main job")
    return parser.parse_args()


def main(arguments: argparse.Namespace) -> None:
    ducc0.misc.print_diagnostics()  # simdlen<double> is 2 for SSE2, 4 for AVX2 and 8 for AVX-512
    right = True
    for recipe in setting.recipes(arguments):
        print(f"{recipe.preset}, seed {recipe.seed}", flush=True)
        with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
            cycle = Cycle(client, recipe, RunOptions())
            print(cycle.ingest(), flush=True)
            for contest in (invert, predict):
                timings = contest(cycle, arguments)
                print(ours := next(timings), flush=True)
                for each in timings:
                    print(f"{each}; {each.seconds / ours.seconds:.2f} times ours", flush=True)
                    if each.right and arguments.first_right:
                        break
                right &= ours.right
    if not right:
        sys.exit("An answer of ours is wrong, so these times do not count.")


def invert(cycle: Cycle, arguments: argparse.Namespace) -> Iterator[Timing]:
    plan, (run, seconds) = cycle.plan(), cycle.invert()
    print(cycle.anatomy(run, seconds, plan), flush=True)
    cycle.require_exact_counts(run, int(plan["facets"]))
    if arguments.full_check:
        check = WholeCheck(cycle.recipe)
    else:
        check = SpotCheck(cycle.recipe, int(plan["facet_pixels"]))
    yield cycle.timing("invert", seconds, check.error(cycle.image(run)))
    for tuning in arguments.invert:
        image, seconds = Wgridder(cycle.simulation, cycle.cores).invert(tuning)
        yield cycle.timing(f"ducc0 {tuning}", seconds, check.error([(0, 0, image)]))


def predict(cycle: Cycle, arguments: argparse.Namespace) -> Iterator[Timing]:
    model = dense_model(cycle.recipe)
    plan, (run, seconds) = cycle.plan(), cycle.predict(model)
    print(cycle.anatomy(run, seconds, plan), flush=True)
    cycle.require_exact_counts(run, int(plan["facets"]))
    check = PredictCheck(cycle.recipe, model, every_chunk=arguments.full_check)
    yield cycle.timing("predict", seconds, check.error(partial(cycle.predicted, run)))

    def attempt(tuning: Tuning) -> Timing:
        wgridder = Wgridder(cycle.simulation, cycle.cores)
        visibilities, seconds = wgridder.predict(tuning, model)
        error = check.error(lambda index: visibilities[wgridder.place(index)])
        return cycle.timing(f"ducc0 {tuning}", seconds, error)

    yield from map(attempt, arguments.predict)


if __name__ == "__main__":
    main(parse())
