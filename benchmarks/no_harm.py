"""Self-calibrate random observations, and hold each against cleaning alone and the true sky.

    python -m benchmarks.no_harm 1000 1100 --jobs 4

The arguments are the first seed and the one after the last. Each case runs in one process, with no
cluster. Cleaning alone has the settings of the run's own final clean. It prints a line for each
case, with cleaning's figure before each arrow, and exits with 1 if any case came to harm.
"""

import argparse
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial

from skyfacet.science.deconvolution import Cleaning
from tests.support.random_skies import Case, harms

_PLAIN = Cleaning(auto_mask=5, auto_threshold=1)
_FIGURES = "rms", "peak", "model_flux", "phase_rms", "phase_significance", "amplitude_rms"
_FIGURES += (
    "shift",
    "possible_shift",
    "outside_sources",
    "rejected_fraction",
    "flux_lost",
    "flux_invented",
    "sidelobe",
)
_FIGURES += "outliers_peak", "outliers_noise", "thermal_noise", "moved_sky", "directions"


def trial(seed: int, steps: bool, plain: bool) -> tuple[str, list[str]]:
    case = Case.random(seed)
    run = case.service.selfcal(**case.request)
    cleaning = _PLAIN if plain else run.history.outcomes[-1].operation.cleaning
    before = case.errors(case.service.clean(**case.request, cleaning=cleaning))
    after = case.errors(run)
    missed = harms(after, before)
    lines = [
        f"{case} | error {before.image:.2f} > {after.image:.2f}, "
        f"flux {before.flux:.1%} > {after.flux:.1%}, "
        f"position {before.position:.2f} > {after.position:.2f}, {run.reads:.1f} reads, "
        + ("gains" if run.has_gains else "no gains")
        + f" HARMS {' '.join(missed)}" * bool(missed)
    ]
    if steps:
        for step in run.history.outcomes:
            found = (f"{k} {step.statistics[k]:.3g}" for k in _FIGURES if k in step.statistics)
            lines.append(f"  {'-' if step.discarded else '+'} {step.name}: {', '.join(found)}")
        lines += [f"  ! {each}" for each in run.history.warnings]
    return "\n".join(lines), missed


def main(arguments: argparse.Namespace) -> int:
    seeds, harmed = range(arguments.first, arguments.stop), 0
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for text, missed in pool.map(
            partial(trial, steps=arguments.steps, plain=arguments.plain), seeds
        ):
            print(text, flush=True)
            harmed += bool(missed)
    print(f"{harmed} of {len(seeds)} cases came to harm.")
    return int(harmed > 0)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--steps", action="store_true", help="print each step's figures too")
    parser.add_argument("--plain", action="store_true", help="clean alone as `invert` does")
    sys.exit(main(parser.parse_args()))
