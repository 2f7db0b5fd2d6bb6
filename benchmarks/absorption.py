"""Measure how much of an absorption line a large array keeps, beside what the true gains keep.

    python -m benchmarks.absorption 0 20 --antennas 520 --jobs 3

The arguments are the first seed and the one after the last. Each line also gives what the antennas'
mean ripple adds by chance. The command fails if the mean is over 5% from that of the true gains.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace

import numpy as np

from benchmarks.no_harm import hide_radlers_progress
from tests.support.changing_skies import ChangingCase

WANTED = 0.05


def measure(case: ChangingCase) -> tuple[float, float, float]:
    true = case.share_kept_by_true_gains()
    return case.share_kept(case.selfcal()), true, case.share_of_ripple()


def main(arguments: argparse.Namespace) -> None:
    shape = {"antennas": arguments.antennas, "dumps": arguments.dumps}
    seeds = range(arguments.first, arguments.stop)
    cases, rows = [replace(ChangingCase.of("absorption", each), **shape) for each in seeds], []
    with ProcessPoolExecutor(arguments.jobs, initializer=hide_radlers_progress) as pool:
        for case, row in zip(cases, pool.map(measure, cases), strict=True):
            print(
                case, "| keeps {:.3f}, true gains {:.3f}, ripple {:+.3f}".format(*row), flush=True
            )
            rows.append(row)
    kept, true, ripples = np.transpose(rows)
    for name, excess in ("true gains", kept - true), ("those and ripple", kept - true - ripples):
        print(f"beyond {name}: mean {excess.mean():+.3f}, scatter {excess.std():.3f}")
    sys.exit(int(abs(np.mean(kept - true)) > WANTED))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int)
    parser.add_argument("--antennas", type=int, default=520)
    parser.add_argument("--dumps", type=int, default=2)
    parser.add_argument("--jobs", type=int, default=1)
    main(parser.parse_args())
