"""The transform's errors against the reference, which docs/transform.md sums up.

    python -m benchmarks.accuracy [--processes 4] [--seed S] [--taps 10 9]

These are the tests' cases with far more samples. Above 2,048 pixels, the reference is the direct
sum on the four corners of every facet. Each case is run as planned, and then with each way of
gridding forced wherever it can be used. The exit status is 1 if any error exceeds 5e-7.
"""

import argparse
import secrets
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from threadpoolctl import threadpool_limits

from skyfacet.planning import PlanOptions
from skyfacet.transform import Unit
from tests.support.methods import METHODS, forced, methods_used
from tests.support.samples import BOUND, Samples, band, geometry

COLUMNS = ("invert noise", "invert corner", "predict dense", "predict corner")
COLUMNS += tuple(f"worst by {method}" for method in METHODS)


@dataclass(frozen=True)
class Case:
    name: str
    size: int
    degrees: float
    rows: int
    channels: int = 4
    bandwidth: float = 0.3
    reach: float = 1.0
    w_depth: float = 4.0
    facets: int | None = None
    subgrids: int | None = None
    patch: float = 1.0  # the share of its reach that the rows fill, towards the far corner


CASES = [
    Case("8,192 pixels", 8192, 5, 2000, w_depth=1),
    Case("8,192 pixels, 64 facets x 1,024 subgrids", 8192, 5, 3000, 1, 0, 1, 1, 64, 1024),
    Case("8,192 pixels, a patch at the rim", 8192, 5, 2000, 40, 0.05, w_depth=8, patch=0.02),
    Case("1,500 pixels", 1500, 5, 20_000, w_depth=1),
    Case("32 pixels", 32, 5, 50_000),
    Case("0.01 degrees", 256, 0.01, 50_000),
    Case("30 degrees, w depth 30", 256, 30, 50_000, w_depth=30),
    Case("60 degrees, w depth 30", 256, 60, 50_000, w_depth=30),
    Case("1 facet", 256, 10, 50_000, facets=1),
    Case("64 facets", 256, 10, 50_000, facets=64),
    Case("1e7 samples in a few cells", 64, 2, 10**5, 100, reach=0.03, w_depth=0.1),
    Case("rows that leave the grid", 256, 10, 5000, 64, reach=1.5),
    Case("1 channel", 256, 10, 500_000, 1),
    Case("short baselines", 96, 10, 20_000, 256, reach=0.03, w_depth=0.1, facets=16),
    Case("256 channels", 256, 10, 20_000, 256, 0.08),
    Case("16,000 channels", 256, 10, 300, 16_000),
]


def measure(case: Case, seed: int, supports: tuple[int, int] | None) -> dict[str, float]:
    threadpool_limits(1)
    image, frequencies = geometry(case.size, case.degrees), band(case.channels, case.bandwidth)
    samples = Samples.scattered(image, case.rows, frequencies, case.reach, case.w_depth, seed)
    corner = np.abs(samples.uvw).max(axis=0)
    samples = replace(samples, uvw=case.patch * samples.uvw + (1 - case.patch) * corner)
    options = PlanOptions(facets=case.facets, subgrids=case.subgrids, supports=supports)
    errors_of = samples.errors if case.size <= 2048 else samples.seam_errors
    errors = errors_of(options)
    for method in METHODS:
        with forced(method):
            unit = Unit(samples.plan(options).layout, [samples.chunk().sampling], "predict")
            if method in methods_used(unit):  # a lattice may be too large for any memory
                errors[f"worst by {method}"] = max(errors_of(options).values())
    return errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=secrets.randbelow(10**6))
    parser.add_argument("--taps", type=int, nargs=2, help="along u and v, and along w")
    arguments = parser.parse_args()
    print(f"| case | samples | {' | '.join(COLUMNS)} |\n{'|---' * (len(COLUMNS) + 2)}|")
    worst = 0.0
    with ProcessPoolExecutor(arguments.processes) as pool:
        supports = arguments.taps and tuple(arguments.taps)
        results = pool.map(partial(measure, seed=arguments.seed, supports=supports), CASES)
        for case, errors in zip(CASES, results, strict=True):
            cells = " | ".join(f"{errors[key]:.1e}" if key in errors else "" for key in COLUMNS)
            print(f"| {case.name} | {case.rows * case.channels:.0e} | {cells} |", flush=True)
            worst = max(worst, *errors.values())
    print(f"\nSeed {arguments.seed}. The worst error is {worst:.1e}.")
    raise SystemExit(int(worst > BOUND))


if __name__ == "__main__":
    main()
