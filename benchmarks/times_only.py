"""The seconds of one invert and one predict, with exact counts but no check against a reference.

It also runs in checkouts as old as 748e812, whose answers were checked at the time.
"""

from benchmarks import setting
from benchmarks.checks import dense_model
from benchmarks.cycle import Cycle
from skyfacet.client import RunOptions

if __name__ == "__main__":
    arguments = setting.parser(__doc__).parse_args()
    for recipe in setting.recipes(arguments):
        with setting.service(arguments) as client:
            cycle = Cycle(client, recipe, RunOptions())
            cycle.ingest()
            for kind in ("invert", "predict"):
                run, seconds = (
                    cycle.invert() if kind == "invert" else cycle.predict(dense_model(recipe))
                )
                cycle.require_exact_counts(run, int(cycle.plan()["facets"]))
                print(f"{kind} {seconds:.2f} s", flush=True)
