"""Self-calibrate skies that change, and skies with transmitters: see journal/changing-skies.md.

    python -m benchmarks.changing_skies 0 12 --jobs 6

The arguments are the first seed and the one after the last. Each line gives the noise of the empty
sky in sigmas, the error of the sources' peaks, and the share of its change that a source keeps
after `--gains` and `--subtract`. Brackets give the first two without a transmitter that is beside a
line or a flare.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

from benchmarks.no_harm import hide_radlers_progress, lines_of_steps
from tests.support.changing_skies import KINDS, ChangingCase


def run_case(case: ChangingCase, steps: bool) -> str:
    run = case.selfcal()
    line = "{} | noise {:.2f}, flux {:.1%}".format(case, *case.noise_and_flux(run))
    if "beside" in case.extras:
        quiet = replace(case, transmitters=())
        line += " ({:.2f}, {:.1%})".format(*quiet.noise_and_flux(quiet.selfcal()))
    if case.change:
        line += f", keeps {case.share_kept(run):.3f}"
    line += f", {run.reads:.1f} reads" + ", no gains" * (not run.has_gains)
    return "\n".join([line, *(lines_of_steps(run) if steps else ())])


def main(arguments: argparse.Namespace) -> None:
    seeds = range(arguments.first, arguments.stop)
    cases = [ChangingCase.of(kind, seed) for kind in arguments.only for seed in seeds]
    if antennas := arguments.cores:
        shape = {"antennas": antennas, "channels": 8 if antennas < 128 else 4}
        cases = [replace(ChangingCase.cored(seed), **shape) for seed in seeds]
    with ProcessPoolExecutor(arguments.jobs, initializer=hide_radlers_progress) as pool:
        for text in pool.map(partial(run_case, steps=arguments.steps), cases):
            print(text, flush=True)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--only", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--cores", type=int, metavar="ANTENNAS", help="variable cores in halos")
    parser.add_argument("--steps", action="store_true", help="print each step's figures too")
    main(parser.parse_args())
