"""Put a bright point near the last pixel of random skies, and judge each as `no_harm` does.

    python -m benchmarks.edge_points 904000 904040 --jobs 4

The seeds take the `--offsets` in turn, first on an edge and then on a corner. An offset is in
pixels beyond the middle of the last one. See journal/points-on-the-edge.md.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

import numpy as np

from benchmarks.no_harm import rates, run_case
from skyfacet.science.weighting import NATURAL
from tests.support.random_skies import Case, Source

OFFSETS = [-0.5, -0.25, -0.1, 0, 0.05, 0.1, 0.2, 0.3, 0.5, 1]


def with_edge_point(seed: int, offsets: list[float], degrees: float) -> Case:
    """Return a random case with none of its extras, and a point 3 to 30 times its brightest."""
    case, dice = Case.random(seed), np.random.default_rng([seed, 2])
    turn, place = divmod(seed, len(offsets))
    x, y = dice.choice([-1, 1], 2) * ((case.size - 1) / 2 + offsets[place]) - 0.5
    x, y = (x, y) if turn % 2 else dice.permutation([x, dice.uniform(-50, 50)])
    points = [s for s in case.sources if abs(s.x) < 55 > abs(s.y) and s[3:] == (0, None, None)]
    return replace(
        case,
        sources=(*points, Source(x, y, points[0].flux * 10 ** dice.uniform(0.5, 1.5))),
        channels=min(case.channels, 16),
        degrees=degrees,
        amplitude=0,
        interference=0,
        weighting=NATURAL if case.extras else case.weighting,
        extras=("corner" if turn % 2 else "edge", f"{offsets[place]:+}"),
    )


def main(arguments: argparse.Namespace) -> int:
    seeds, outcomes = range(arguments.first, arguments.stop), []
    cases = [with_edge_point(seed, arguments.offsets, arguments.degrees) for seed in seeds]
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for text, outcome in pool.map(partial(run_case, steps=arguments.steps), cases):
            print(text, flush=True)
            outcomes.append(outcome)
    print(rates(outcomes))
    return int(any(each.trial.own_harms for each in outcomes))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--offsets", type=float, nargs="+", default=OFFSETS)
    parser.add_argument("--degrees", type=float, default=0, help="of the errors in phase")
    parser.add_argument("--steps", action="store_true", help="print each step's figures too")
    sys.exit(main(parser.parse_args()))
