"""Self-calibrate random observations, and hold each against cleaning alone and the true gains.

    python -m benchmarks.no_harm 1000 1100 --jobs 4

The arguments are the first seed and the one after the last. Each case runs in one process, with no
cluster. Its line gives the errors of cleaning alone > self-calibration (and the true gains). The
last lines give three rates, which docs/selfcal.md defines. It exits with 1 if any case came to
more harm than the true gains do.
"""

import argparse
import os
import sys
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial

from tests.support.inline_runs import Finished
from tests.support.random_skies import EXTRAS, Case, Trial

_FIGURES = (
    *("rms", "peak", "model_flux", "thermal_noise", "sidelobe", "flux_lost", "flux_invented"),
    *("phase_rms", "phase_significance", "amplitude_rms", "change", "shift", "possible_shift"),
    *("moved_sky", "directions", "outside_sources", "varying_sources", "transients"),
    *("rejected_fraction", "outliers_sky", "outliers_noise"),
)


def run_case(case: Case, steps: bool) -> tuple[str, Trial]:
    run = case.service.selfcal(**case.request)
    trial = case.trial(run)
    return "\n".join([f"{case} | {trial}", *(lines_of_steps(run) if steps else ())]), trial


def lines_of_steps(run: Finished) -> list[str]:
    lines = []
    for step in run.history.outcomes:
        found = (f"{k} {step.statistics[k]:.3g}" for k in _FIGURES if step.statistics.get(k))
        lines.append(f"  {'-' if step.discarded else '+'} {step.name}: {', '.join(found)}")
    return lines + [f"  ! {each}" for each in run.history.warnings]


def rates(trials: Sequence[Trial]) -> str:
    def share(flags: list[bool]) -> str:
        return f"{sum(flags)} of {len(flags)} ({sum(flags) / (len(flags) or 1):.1%})"

    given_up = [not each.has_gains for each in trials if each.needs_gains]
    return (
        f"Harm: {share([bool(each.harms) for each in trials])}, and beyond what the true gains "
        f"do: {share([bool(each.own_harms) for each in trials])}.\n"
        f"Good gains given up: {share(given_up)}.\n"
        f"Within 1.5 times the true gains' error: {share([each.is_near for each in trials])}."
    )


def hide_radlers_progress() -> None:
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)


def main(arguments: argparse.Namespace) -> int:
    seeds, trials = range(arguments.first, arguments.stop), []
    cases = [
        replace(case, draw=draw, missing=arguments.missing)
        for case in map(Case.random, seeds)
        for draw in range(arguments.draws)
        if not arguments.only or set(arguments.only) & set(case.extras)
    ]
    with ProcessPoolExecutor(arguments.jobs, initializer=hide_radlers_progress) as pool:
        for text, trial in pool.map(partial(run_case, steps=arguments.steps), cases):
            print(text, flush=True)
            trials.append(trial)
    print(rates(trials))
    return int(any(each.own_harms for each in trials))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("first", type=int)
    parser.add_argument("stop", type=int)
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--draws", type=int, default=1, help="of each case's noise")
    parser.add_argument("--missing", type=float, default=0, help="leave out this share of the rows")
    parser.add_argument("--only", nargs="+", choices=EXTRAS, help="the cases with any of these")
    parser.add_argument("--steps", action="store_true", help="print each step's figures too")
    sys.exit(main(parser.parse_args()))
