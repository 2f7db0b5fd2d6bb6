"""What losing a facet worker adds to an invert, when no checkpoint has been written yet.

That is the worst case: its facets must be sent every unit so far again. Answers are checked.
"""

import argparse
import random
import threading

from benchmarks import setting
from benchmarks.passes import RepeatedPass
from benchmarks.slowdown import NEVER
from tests.support.clusters import LocalCluster


def parse() -> argparse.Namespace:
    parser = setting.parser(__doc__)
    parser.add_argument("--after", type=float, default=0.6, metavar="SHARE", help="of the pass")
    return parser.parse_args()


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
            cluster = LocalCluster(home)
            cluster.await_engine(cluster.nodes())
            passes = RepeatedPass(client, recipe, "invert")
            run, plain = passes.timed(NEVER)
            print(f"undisturbed: {plain:.1f} s, {passes.verdict(run)}", flush=True)

            victim = cluster.process(random.choice(list(cluster.nodes())), "facet_worker")
            threading.Timer(arguments.after * plain, victim.kill).start()
            run, seconds = passes.timed(NEVER)
            print(f"with the loss: {seconds:.1f} s, {passes.verdict(run)}", flush=True)


if __name__ == "__main__":
    main(parse())
