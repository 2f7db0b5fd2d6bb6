"""Measure the bias of the catalogue's spectral indices, on flawless data behind a primary beam.

    python -m benchmarks.spectral_indices FIRST_SEED COUNT [--natural] [--set antennas=200 ...]

Each sky has hundreds of points, of 10 to 300 times the noise. The command fails if those of over
30 inside half power are biased by over 0.05 and by over twice their standard error.
"""

import argparse
import sys

import numpy as np

from skyfacet.science.weighting import NATURAL, Weighting
from tests.support.index_skies import index_errors

WANTED = 0.05


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--natural", action="store_true", help="in place of Briggs 0")
    parser.add_argument("--set", nargs="*", default=[], help="options of the simulator")
    given = parser.parse_args()
    options = {name: float(value) for name, value in (each.split("=") for each in given.set)}
    weighting = NATURAL if given.natural else Weighting("briggs", 0)
    seeds = range(given.first, given.first + given.count)
    errors, sigmas, powers = np.hstack([index_errors(e, weighting, **options) for e in seeds])
    is_biased = False
    for least, most in (0.5, 1), (0.25, 0.5):
        for faintest, brightest in (12, 30), (30, 100), (100, 300):
            is_chosen = (least < powers) & (powers <= most)
            own = errors[is_chosen & (faintest < sigmas) & (sigmas <= brightest)]
            doubt = own.std() / np.sqrt(len(own))
            is_judged = least >= 0.5 and faintest >= 30
            is_biased |= is_judged and abs(own.mean()) > max(WANTED, 2 * doubt)
            print(
                f"beam {least} to {most}, {faintest} to {brightest} sigmas: {len(own)} points, "
                f"bias {own.mean():+.3f} ± {doubt:.3f}, scatter {own.std():.2f}"
            )
    sys.exit(int(is_biased))


if __name__ == "__main__":
    main()
