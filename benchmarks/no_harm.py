"""Self-calibrate random observations, and hold each against cleaning alone and the true gains.

    python -m benchmarks.no_harm 1000 1100 --jobs 4
    python -m benchmarks.no_harm 1000 1040 --crowded --jobs 4 --save new.jsonl
    python -m benchmarks.no_harm 1000 1100 --large --jobs 4
    python -m benchmarks.no_harm --compare old.jsonl new.jsonl

The arguments are the first seed and the one after the last. Each case runs in one process, with no
cluster. Its line gives the errors of cleaning alone > self-calibration (and the true gains), and
the empty sky's noise over the thermal noise. The last lines give the rates, which the journal
defines. It exits with 1 if any case diverged, or came to more harm than the true gains do.

To try an older checkout, copy this file and tests/support/random_skies.py into it.
"""

import argparse
import json
import os
import statistics
import sys
import time
from collections.abc import Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import NamedTuple

from skyfacet.api.verdict import finding_of
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.safeguards import MAX_THERMAL_RATIO
from skyfacet.science.calibration.selfcal import Strategy
from tests.support.inline_runs import Finished
from tests.support.random_skies import EXTRAS, Case, Errors, Trial, harms, has_diverged

_FIGURES = (
    *("rms", "peak", "model_flux", "thermal_noise", "sidelobe", "flux_lost", "flux_invented"),
    *("flux_regained", "snr"),
    *("phase_rms", "phase_significance", "amplitude_rms", "change", "shift", "possible_shift"),
    *("moved_sky", "directions", "outside_sources", "varying_sources", "transients"),
    *("rejected_fraction", "outliers_sky", "outliers_noise", "peaks_lost"),
    *("screens", "screen_signal", "screen_unknowns", "screen_change", "screen_phase_rms"),
    *("screen_amplitude_rms", "change_significance"),
)


class Outcome(NamedTuple):
    """What one case gave. A line of `--save` is one of these."""

    case: str
    trial: Trial
    noise: float  # of the empty sky, over the thermal noise
    diverged: bool
    warnings: list[str]
    seconds: float  # of one core, with the two cleans
    doubted: bool = False  # a warning keeps its verdict from being good

    def __str__(self) -> str:
        marks = ", doubted" * self.doubted + " DIVERGES" * self.diverged
        return f"{self.trial}, noise {self.noise:.2f}{marks}"

    def to_json(self) -> str:
        return json.dumps(self._asdict() | {"trial": self.trial._asdict()})

    @classmethod
    def from_json(cls, line: str) -> "Outcome":
        saved = json.loads(line)
        errors = {k: Errors(*v) for k, v in saved["trial"].items() if isinstance(v, list)}
        return cls(**saved | {"trial": Trial(**saved["trial"] | errors)})


def run_case(case: Case, steps: bool) -> tuple[str, Outcome]:
    name, began = str(case) + f" draw {case.draw}" * bool(case.draw), time.process_time()
    try:
        run = case.service.selfcal(**case.request, strategy=Strategy(max_reads=case.max_reads))
    except BadInputError:
        if not case.max_reads:
            raise
        name, run = f"{name} (too small for its limit)", case.service.selfcal(**case.request)
    found = case.trial(run), case.noise_over_thermal(run), has_diverged(run)
    doubted = any(finding_of(each).verdict != "good" for each in run.history.warnings)
    outcome = Outcome(name, *found, [*run.history.warnings], time.process_time() - began, doubted)
    return "\n".join([f"{name} | {outcome}", *(lines_of_steps(run) if steps else ())]), outcome


def lines_of_steps(run: Finished) -> list[str]:
    lines = []
    for step in run.history.outcomes:
        found = (f"{k} {step.statistics[k]:.3g}" for k in _FIGURES if step.statistics.get(k))
        lines.append(f"  {'-' if step.discarded else '+'} {step.name}: {', '.join(found)}")
    return lines + [f"  ! {each}" for each in run.history.warnings]


def rates(outcomes: Sequence[Outcome]) -> str:
    def share(flags: list[bool]) -> str:
        return f"{sum(flags)} of {len(flags)} ({sum(flags) / (len(flags) or 1):.1%})"

    trials, noises = [each.trial for each in outcomes], [each.noise for each in outcomes]
    given_up = [not each.has_gains for each in trials if each.needs_gains]
    scaled = [abs(e.scale - 1) < 0.03 for e in trials if abs(e.ideal_scale - 1) < 0.03]
    silent = [abs(each.trial.scale - 1) > 0.05 and not each.doubted for each in outcomes]
    return (
        f"Harm: {share([bool(each.harms) for each in trials])}, and beyond what the true gains "
        f"do: {share([bool(each.own_harms) for each in trials])}.\n"
        f"Good gains given up: {share(given_up)}.\n"
        f"Within 1.5 times the true gains' error: {share([each.is_near for each in trials])}.\n"
        f"Fluxes within 3%, where the true gains' are: {share(scaled)}.\n"
        f"Fluxes that miss by 5%, with no warning: {share(silent)}.\n"
        f"Diverged: {share([each.diverged for each in outcomes])}.\n"
        f"Within {MAX_THERMAL_RATIO} times the thermal noise: "
        f"{share([each <= MAX_THERMAL_RATIO for each in noises])}, "
        f"with a median of {statistics.median(noises or [0]):.2f}."
    )


def regressions(old: Outcome, new: Outcome) -> list[str]:
    """Name the ways in which a case has become worse, beyond the allowances of `harms`."""
    worse = harms(new.trial.calibrated, old.trial.calibrated)
    worse += ["diverges"] * (new.diverged and not old.diverged)
    return worse + ["gives up"] * (
        new.trial.needs_gains and new.trial.has_gains < old.trial.has_gains
    )


def compare(old_file: Path, new_file: Path) -> int:
    """Print each case that two saved trials share and that is worse, and then the rates of both."""
    old, new = (
        {each.case: each for each in map(Outcome.from_json, path.read_text().splitlines())}
        for path in (old_file, new_file)
    )
    cases = [each for each in new if each in old]
    worse = {each: ways for each in cases if (ways := regressions(old[each], new[each]))}
    for case, ways in worse.items():
        print(f"{case} is worse in: {', '.join(ways)}\n  old {old[case]}\n  new {new[case]}")
    better = sum(bool(regressions(new[each], old[each])) for each in cases)
    print(f"Of {len(cases)} cases, {len(worse)} are worse in some way, and {better} better.")
    for path, outcomes in (old_file, old), (new_file, new):
        print(f"\n{path}\n{rates([outcomes[each] for each in cases])}")
    return int(bool(worse))


def hide_radlers_progress() -> None:
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)


def main(arguments: argparse.Namespace) -> int:
    seeds, outcomes = range(arguments.first, arguments.stop), []
    cases = [
        replace(case, draw=draw, missing=arguments.missing)
        for case in map(arguments.kind or Case.random, seeds)
        for draw in range(arguments.draws)
        if not arguments.only or set(arguments.only) & set(case.extras)
    ]
    with (
        Path(arguments.save).open("w") as saved,
        ProcessPoolExecutor(arguments.jobs, initializer=hide_radlers_progress) as pool,
    ):
        for text, outcome in pool.map(partial(run_case, steps=arguments.steps), cases):
            print(text, flush=True)
            print(outcome.to_json(), file=saved, flush=True)
            outcomes.append(outcome)
    print(rates(outcomes))
    return int(any(each.trial.own_harms or each.diverged for each in outcomes))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("first", type=int, nargs="?")
    parser.add_argument("stop", type=int, nargs="?")
    for kind, skies in (
        (Case.crowded, "many bright points on 128 to 520 antennas"),
        (Case.large, "faint to bright skies on 260 to 2,000 antennas"),
    ):
        option = f"--{kind.__name__}"
        parser.add_argument(option, dest="kind", action="store_const", const=kind, help=skies)
    parser.add_argument("--save", default=os.devnull, help="write a line of JSON for each case")
    parser.add_argument(
        "--compare", type=Path, nargs=2, metavar=("OLD", "NEW"), help="two such files"
    )
    parser.add_argument("--jobs", type=int, default=1)
    parser.add_argument("--draws", type=int, default=1, help="of each case's noise")
    parser.add_argument("--missing", type=float, default=0, help="leave out this share of the rows")
    parser.add_argument("--only", nargs="+", choices=EXTRAS, help="the cases with any of these")
    parser.add_argument("--steps", action="store_true", help="print each step's figures too")
    arguments = parser.parse_args()
    if arguments.stop is None and not arguments.compare:
        parser.error("give two seeds, or --compare and two files")
    sys.exit(compare(*arguments.compare) if arguments.compare else main(arguments))
