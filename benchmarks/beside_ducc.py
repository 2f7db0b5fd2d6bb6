"""The service and ducc0's wgridder in turn, on the same data and the same number of cores.

The service goes from stored chunks to a durable result, and ducc0 from memory to memory.
Our first image is checked by the direct sum, and all other images against it. Every prediction is
checked alike. Give several tunings to search for ducc0's fastest within 1e-6.
The last lines say how many times as fast we were in each round as ducc0's fastest right answer.
"""

import argparse
import fcntl
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

import ducc0
import psutil

from benchmarks import setting
from benchmarks.checks import PredictCheck, RepeatedCheck, SpotCheck, WholeCheck, dense_model
from benchmarks.cycle import Cycle, Timing
from benchmarks.wgridder import Tuning, Wgridder
from skyfacet.client import RunOptions

Round = Callable[[list[Tuning]], Iterator[Timing]]
"""Yields our timing, and then ducc0's for each tuning."""


def parse() -> argparse.Namespace:
    parser = setting.parser(__doc__, shapes=True)
    tunings = {"type": Tuning.parse, "nargs": "*", "metavar": "TUNING", "help": Tuning.__doc__}
    parser.add_argument("--invert", default=[Tuning("mixed", 4e-6)], **tunings)
    parser.add_argument("--predict", default=[Tuning("single", 4e-6)], **tunings)
    parser.add_argument("--first-right", action="store_true", help="stop at a tuning within 1e-6")
    parser.add_argument("--full-check", action="store_true", help="as for the main job")
    parser.add_argument("--rounds", type=int, default=1, help="of both in turn, on the same data")
    parser.add_argument("--only", choices=["invert", "predict"])
    parser.add_argument("--disk-lock", type=Path, help="a file shared by benchmarks on one disk")
    return parser.parse_args()


def main(arguments: argparse.Namespace) -> None:
    ducc0.misc.print_diagnostics()  # simdlen<double> is 2 for SSE2, 4 for AVX2 and 8 for AVX-512
    contests = {"invert": invert, "predict": predict}
    rounds: dict[str, list[list[Timing]]] = {
        kind: [] for kind in contests if arguments.only in (None, kind)
    }
    for recipe in setting.recipes(arguments):
        print(f"{arguments.preset}, seed {recipe.seed}", flush=True)
        with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
            cycle = Cycle(client, recipe, RunOptions())
            with disk_lock(arguments, fcntl.LOCK_SH):
                print(cycle.ingest(), flush=True)
            for kind, timings in rounds.items():
                timings += play(
                    contests[kind](cycle, arguments), getattr(arguments, kind), arguments
                )
    if not all(ours.right for timings in rounds.values() for ours, *_ in timings):
        sys.exit("An answer of ours is wrong, so these times do not count.")
    for kind, timings in rounds.items():
        print(f"{arguments.preset} {kind}: {'; '.join(map(verdict, timings))}")


@contextmanager
def disk_lock(arguments: argparse.Namespace, mode: int) -> Iterator[None]:
    """Keep other benchmarks' ingests and predicts off the disk while a predict is timed."""
    if arguments.disk_lock is None:
        yield
        return
    with arguments.disk_lock.open("a") as file:
        fcntl.flock(file, mode)
        yield


@contextmanager
def reporting_reads() -> Iterator[None]:
    """Print what the cluster read from the disk itself, and so not from the page cache."""

    def bytes_read() -> int:
        total = 0
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error):
                total += process.io_counters().read_bytes
        return total

    before = bytes_read()
    yield
    print(f"  {(bytes_read() - before) / 1e9:.1f} GB read from the disk", flush=True)


def play(
    one_round: Round, tunings: list[Tuning], arguments: argparse.Namespace
) -> Iterator[list[Timing]]:
    for _ in range(arguments.rounds):
        timings = one_round(tunings)
        print(ours := next(timings), flush=True)
        theirs = []
        for each in timings:
            print(f"{each}; {each.seconds / ours.seconds:.2f} times ours", flush=True)
            theirs.append(each)
            if each.right and arguments.first_right:
                tunings = tunings[len(theirs) - 1 :]  # the looser ones would only fail again
                break
        yield [ours, *theirs]


def verdict(timings: list[Timing]) -> str:
    ours, *theirs = timings
    text = f"{ours.seconds:.2f} s = {1e9 * ours.cores / ours.rate:.1f} ns"
    if not (right := [each.seconds for each in theirs if each.right]):
        return f"{text}, with no answer of ducc0's within 1e-6"
    return f"{text}, {min(right) / ours.seconds:.1f} times ducc0's {min(right):.1f} s"


def invert(cycle: Cycle, arguments: argparse.Namespace) -> Round:
    plan, wgridder = cycle.plan(), Wgridder(cycle.simulation, cycle.cores)
    if arguments.full_check:
        check = WholeCheck(cycle.recipe)
    else:
        spots = SpotCheck(cycle.recipe, int(plan["facet_pixels"]))
        check = RepeatedCheck(spots, cycle.simulation.image.size)

    def one_round(tunings: list[Tuning]) -> Iterator[Timing]:
        with reporting_reads():
            run, seconds = cycle.invert()
        print(cycle.anatomy(run, seconds, plan), flush=True)
        cycle.require_exact_counts(run, int(plan["facets"]))
        yield cycle.timing("invert", seconds, check.error(cycle.image(run)))
        for tuning in tunings:
            image, seconds = wgridder.invert(tuning)
            yield cycle.timing(f"ducc0 {tuning}", seconds, check.error([(0, 0, image)]))

    return one_round


def predict(cycle: Cycle, arguments: argparse.Namespace) -> Round:
    plan, wgridder = cycle.plan(), Wgridder(cycle.simulation, cycle.cores)
    model = dense_model(cycle.recipe)
    check = PredictCheck(cycle.recipe, model, every_chunk=arguments.full_check)

    def attempt(tuning: Tuning) -> Timing:
        visibilities, seconds = wgridder.predict(tuning, model)
        error = check.error(lambda index: visibilities[wgridder.place(index)])
        return cycle.timing(f"ducc0 {tuning}", seconds, error)

    def one_round(tunings: list[Tuning]) -> Iterator[Timing]:
        with disk_lock(arguments, fcntl.LOCK_EX), reporting_reads():
            run, seconds = cycle.predict(model)
        print(cycle.anatomy(run, seconds, plan), flush=True)
        cycle.require_exact_counts(run, int(plan["facets"]))
        error = check.error(partial(cycle.predicted, run))
        cycle.client.delete_run(run.id)  # or the rounds would fill the disk
        yield cycle.timing("predict", seconds, error)
        yield from map(attempt, tunings)

    return one_round


if __name__ == "__main__":
    main(parse())
