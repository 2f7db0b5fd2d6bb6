"""What one slow facet worker adds to a pass, and what checkpoints do.

The conditions take turns on one local cluster, and each pass is compared with the undisturbed one
of its round. The slow worker is stopped for 90 ms of every 100. Every answer is checked.
"""

import argparse
import os
import random
import statistics
import threading
from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, nullcontext, suppress

import psutil

from benchmarks import setting
from benchmarks.main_job import figures
from benchmarks.passes import KINDS, RepeatedPass
from skyfacet.api.schemas import CHECKPOINT_SECONDS
from tests.support.clusters import LocalCluster

NEVER = 1e9  # seconds between checkpoints
PERIOD, SPEED = 0.1, 0.1


def parse() -> argparse.Namespace:
    parser = setting.parser(__doc__)
    add = parser.add_argument
    add("--kind", choices=KINDS, default="invert")
    add("--slow-after", type=float, nargs="*", default=[0], metavar="SHARE", help="of the pass")
    add("--checkpoint-seconds", type=float, nargs="*", default=[], help="intervals to try")
    parser.set_defaults(nodes=16)
    return parser.parse_args()


@contextmanager
def slowed(process: psutil.Process, after: float) -> Iterator[None]:
    over = threading.Event()

    def throttle() -> None:
        over.wait(after)
        with suppress(psutil.NoSuchProcess):
            while not over.wait(PERIOD * SPEED):
                process.suspend()
                over.wait(PERIOD * (1 - SPEED))
                process.resume()

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def one_round(
    passes: RepeatedPass, cluster: LocalCluster, arguments: argparse.Namespace
) -> Iterator[tuple[str, float]]:
    """Each condition, with the share that it adds to the pass."""

    def timed(name: str, interval: float = NEVER, slow_after: float | None = None) -> tuple:
        victim = cluster.process(random.choice(list(cluster.nodes())), "facet_worker")
        with nullcontext() if slow_after is None else slowed(victim, slow_after):
            run, seconds = passes.timed(interval)
        load = os.getloadavg()[0]
        print(f"{name}: {seconds:.1f} s, {passes.verdict(run)}, load {load:.0f}", flush=True)
        return seconds, run.statistics["checkpoints"]

    plain, _ = timed("undisturbed")
    for share in arguments.slow_after:
        name = f"slow from {share:.0%}"
        yield name, timed(name, slow_after=share * plain)[0] / plain - 1
    for interval in arguments.checkpoint_seconds:
        name = f"checkpoints every {interval:g} s"
        seconds, count = timed(name, interval)
        yield name, seconds / plain - 1
        if count:
            of_every_facet = (seconds - plain) / count * passes.plan["facets"]
            yield f"{name}, scaled to the default", of_every_facet / CHECKPOINT_SECONDS


def main(arguments: argparse.Namespace) -> None:
    added = defaultdict(list)
    with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
        cluster = LocalCluster(home)
        cluster.await_engine(cluster.nodes())
        passes = RepeatedPass(client, next(setting.recipes(arguments)), arguments.kind)
        print(figures(passes.plan), flush=True)
        for _ in range(arguments.repeats):
            for name, share in one_round(passes, cluster, arguments):
                added[name].append(share)
    for name, shares in added.items():
        each = ", ".join(f"{share:+.1%}" for share in shares)
        print(f"{arguments.kind}, {name}: {statistics.median(shares):+.1%} ({each})")


if __name__ == "__main__":
    main(parse())
