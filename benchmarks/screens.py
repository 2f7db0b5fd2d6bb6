"""Self-calibrate deep fields behind an ionosphere, and hold each image against the true sky.

    python -m benchmarks.screens 1 4 --set degrees=20 sources=5000 --jobs 3

The arguments are the first seed and the one after the last. `--set` changes any field of
`tests.support.screened_skies.Field`. Each case runs in one process, with no cluster. It exits with
1 if any image has over 1.2 times the thermal noise, a bright peak that is 3% off, or more than
three false sources.
"""

import argparse
import json
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from benchmarks.no_harm import hide_radlers_progress, lines_of_steps
from skyfacet.science.calibration.selfcal import Strategy
from tests.support.screened_skies import Field

_MOST_NOISE, _MOST_PEAK_ERROR, _MOST_FALSE = 1.2, 0.03, 3


def run_case(field: Field, steps: bool, screens: bool) -> tuple[str, bool]:
    """Return the lines that describe one run, and whether it has met every aim."""
    service, began = field.service, time.process_time()
    run = service.selfcal(**field.request, strategy=Strategy(screens=screens))
    seconds, found = time.process_time() - began, field.quality(run)
    solves = sum(each.statistics.get("screens", 0) for each in run.history.outcomes)
    line = f"{field.seed}: {found}, {run.reads:.1f} reads, {solves:.0f} screens, {seconds:.0f} s"
    details = lines_of_steps(run) if steps else [f"  ! {each}" for each in run.history.warnings]
    is_good = found.noise <= _MOST_NOISE and found.peaks <= _MOST_PEAK_ERROR
    return "\n".join([line, *details]), is_good and found.false_sources <= _MOST_FALSE


def main(arguments: argparse.Namespace) -> int:
    changes = {name: json.loads(value) for name, value in (e.split("=") for e in arguments.set)}
    fields = [Field(seed, **changes) for seed in range(arguments.first, arguments.stop)]
    run, misses = partial(run_case, steps=arguments.steps, screens=arguments.screens), 0
    with ProcessPoolExecutor(arguments.jobs, initializer=hide_radlers_progress) as pool:
        for text, is_good in pool.map(run, fields):
            print(*arguments.set, text, flush=True)
            misses += not is_good
    return int(misses > 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int)
    parser.add_argument("--set", nargs="+", default=[], metavar="NAME=VALUE")
    parser.add_argument("--screens", action=argparse.BooleanOptionalAction, default=True)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--steps", action="store_true", help="print each step's figures too")
    sys.exit(main(parser.parse_args()))
