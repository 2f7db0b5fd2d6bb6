"""The CPU nanoseconds that each kind of process spends on a visibility, in user and system time.

The first round runs on a cluster that has just started. Answers are only counted here, and not
checked against a reference: `benchmarks.main_job` does that.
"""

import argparse
import time
from collections import Counter
from contextlib import suppress

import psutil

from benchmarks import setting
from benchmarks.checks import dense_model
from benchmarks.cycle import Cycle
from skyfacet.client import RunOptions

KINDS = {"Gridder": "gridders", "FacetWorker": "facets", "skyfacet.coordinator": "coordinator"}
"""By a word in the process's command line."""

REST_SECONDS = 2.0


def parse() -> argparse.Namespace:
    parser = setting.parser(__doc__, shapes=True)
    parser.add_argument("--rounds", type=int, default=2)
    parser.add_argument("--brief", action="store_true", help="print one line for each pass")
    return parser.parse_args()


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
            cycle = Cycle(client, recipe, RunOptions())
            cycle.ingest()
            for kind in ["invert", "predict"] * arguments.rounds:
                measure(cycle, kind, arguments)


def measure(cycle: Cycle, kind: str, arguments: argparse.Namespace) -> None:
    model = cycle.upload(dense_model(cycle.recipe)) if kind == "predict" else None
    time.sleep(REST_SECONDS)
    before = cpu_seconds()
    run, seconds = cycle.invert() if model is None else cycle.predict(model)
    used, scale = cpu_seconds() - before, 1e9 / run.visibilities
    shares = [
        f"{name} {scale * used[name, 'user']:.1f}+{scale * used[name, 'system']:.1f}"
        for name in (*KINDS.values(), "rest")
    ]
    print(
        f"{arguments.preset} {kind} {seconds:.2f} s = {scale * seconds * cycle.cores:.1f} ns;",
        f"fixed {seconds - run.statistics['stream_seconds']:.2f} s,",
        f"busy {run.statistics['gridder_busy_fraction']:.0%};",
        ", ".join(shares),
        flush=True,
    )
    plan = cycle.plan()
    if not arguments.brief:
        print(cycle.anatomy(run, seconds, plan), flush=True)
    cycle.require_exact_counts(run, int(plan["facets"]))
    cycle.client.delete_run(run.id)


def cpu_seconds() -> Counter[tuple[str, str]]:
    """Add up the user and system time of the cluster's processes, by kind."""
    seconds = Counter[tuple[str, str]]()
    for process in psutil.Process().children(recursive=True):
        with suppress(psutil.Error):
            command, times = " ".join(process.cmdline()), process.cpu_times()
            name = next((name for word, name in KINDS.items() if word in command), "rest")
            seconds[name, "user"] += times.user + times.children_user
            seconds[name, "system"] += times.system + times.children_system
    return seconds


if __name__ == "__main__":
    main(parse())
