"""Self-calibrate skies with a faint flare, and measure what `--gains` and `--subtract` leave of it.

    python -m benchmarks.flare_fluxes 100 106 --hosts 0 1 none --antennas 14

The arguments are the first seed and the one after the last. The seeds take the hosts in turn: 0 is
the brightest source, and none is empty sky. The flare is fitted to the corrected visibilities, less
the model and the known noise. A star marks a miss of the aim, and it exits with 1 if there is any.
In brackets is the error that the same noise gives a fit which knows the sky, but not the gains.
"""

import argparse
import math
import os
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from skyfacet.science.calibration import samples
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.system.machine import usable_cores
from tests.support.line_skies import LIMITS, LineSky
from tests.support.random_skies import PIXEL


def trial(arguments: argparse.Namespace, seed: int) -> tuple[bool, str]:
    """Return whether one sky misses the aim, and a line about it."""
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)  # to which the minor cycle prints
    samples.SAMPLES, host = arguments.sample, arguments.hosts[seed % len(arguments.hosts)]
    shape = {e: getattr(arguments, e) for e in ("antennas", "dumps", "channels", "east_west")}
    sky = LineSky(seed, True, arguments.own_gains, host=host, **shape)
    run = sky.service.selfcal(image=sky.image, strategy=Strategy(arguments.directions))
    error = sky.error_of("flare", sky.service.residuals(run))
    truth, image = sky.targets["flare"], run.history.outcomes[-1].result.read(sky.service.store)
    places = [(-each.source.l / PIXEL, each.source.m / PIXEL) for each in image.transients]
    found = ", ".join(f"found {math.dist(each, truth[:2]):.1f} pixels away" for each in places)
    missed = abs(error) > LIMITS["flare"]
    figures = f"{error:+.1%}{'*' * missed} (at best {sky.error_by_unknown_gains:+.1%})"
    return missed, f"{seed} on {host}: {figures}, {run.reads:.1f} reads, {found or 'not found'}"


def main(arguments: argparse.Namespace) -> int:
    seeds, misses = range(arguments.first, arguments.stop), 0
    with ProcessPoolExecutor(usable_cores()) as pool:
        for missed, line in pool.map(partial(trial, arguments), seeds):
            misses += missed
            print(line, flush=True)
    print(f"{len(seeds) - misses} of {len(seeds)} flares are within {LIMITS['flare']:.0%}.")
    return int(misses > 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("first", type=int)
    add("stop", type=int)
    add(
        "--hosts",
        nargs="+",
        type=lambda e: None if e == "none" else int(e),
        default=[0, 1, 3, None],
    )
    add("--antennas", type=int, default=32)
    add("--dumps", type=int, default=24)
    add("--channels", type=int, default=8)
    add("--directions", type=int, default=Strategy().directions)
    add("--sample", type=int, default=samples.SAMPLES, help="a small one imitates large data")
    add("--east-west", action="store_true")
    add("--own-gains", action="store_true", help="give source 1, and one outside, their own errors")
    sys.exit(main(parser.parse_args()))
