"""The last cycle of a large array, which reads all the data once, and then cleans by deltas.

Its gains are those of the thinned cycles. The read does not solve, since its model is still
shallow. Once the model is deep, a solve on the sample shows whether those gains have absorbed what
they could not see. Only then are all the data read again. See journal/deltas.md.
"""

import math
from dataclasses import replace

from skyfacet.operations.solve import Solver
from skyfacet.science.calibration.safeguards import AT_THE_NOISE, STILL_CHANGING
from skyfacet.workflows.selfcal import solving
from skyfacet.workflows.selfcal.attempt import Attempt, MajorCycle
from skyfacet.workflows.selfcal.imaging import SHALLOW_GAIN, Imager
from skyfacet.workflows.selfcal.settings import DELTAS_BEFORE_CHECK, SelfcalStage

_MOST_REPAIRS = 3
_READS_TO_REPAIR = 2  # one solves, and one applies those gains
_BEYOND_NOISE = 1.0
"""The significance of a change of the gains that is as large as the sample's noise has made their
errors. Such a solve has the same noise as the last, so all its change is due to the model."""


def is_due(imager: Imager, attempt: Attempt) -> bool:
    """Return whether the next cycle is the one on all the data, and can do with one read."""
    stage, *later = attempt.stages
    follows_sample = attempt.residual.data.thin and attempt.solves and not attempt.afresh
    is_usual = stage.solver.refinement and stage.cycle.fused and not (stage.cycle.thin or later)
    return bool(follows_sample and is_usual and imager.reads_once(attempt) and imager.may_read(1))


def deep_cycle(imager: Imager, attempt: Attempt) -> Attempt:
    """Clean all the data deeply, and solve on them only if the gains prove to need that."""
    [stage], data = attempt.stages, imager.settings.data
    attempt = replace(attempt, stages=(), in_cycle=True)
    attempt = _cleaned(imager, attempt, stage, 1 + DELTAS_BEFORE_CHECK)
    reads = _READS_TO_REPAIR + imager.settings.share(attempt.sample or data)
    if imager.may_read(reads) and not attempt.residual.data.thin:
        attempt = _repaired(imager, _checked(imager, attempt, stage), stage)
    if attempt.in_cycle and not attempt.is_steady:  # so every pass must solve
        attempt = replace(attempt, stages=(replace(stage, series=str(int(stage.series) + 1)),))
    return replace(attempt, in_cycle=False)


def _repaired(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Solve on all the data and clean again, while the gains follow the model or leave it noisy.

    Gains and shares that a shallow model has spoilt can hold each other in place, and then only the
    residual shows it. That asks again only if the last repair has lowered it.
    """
    follows_model = attempt.last.statistics["change_significance"] > _BEYOND_NOISE
    is_unsettled, before = follows_model or solving.has_found_outside_source(attempt), math.inf
    for _ in range(_MOST_REPAIRS):
        rms, thermal = attempt.rounds[-1].statistics["rms"], imager.thermal_noise(attempt) or 0
        is_wanted = is_unsettled or AT_THE_NOISE * thermal < rms < SHALLOW_GAIN * before
        if not (is_wanted and attempt.is_steady and imager.may_read(_READS_TO_REPAIR)):
            break
        attempt, before = _solved(imager, attempt, stage), rms
        if not attempt.in_cycle:
            break
        is_unsettled &= attempt.last.statistics["change_significance"] > STILL_CHANGING
        name = f"residual-{_latest(imager, stage).label}-again"
        attempt = imager.make_residual(attempt, name, imager.settings.data, stage.series)
        attempt = _cleaned(imager, attempt, stage, DELTAS_BEFORE_CHECK)
    return attempt


def _cleaned(imager: Imager, attempt: Attempt, stage: SelfcalStage, most: int) -> Attempt:
    """Add at most so many major cycles with the present gains."""
    first = _latest(imager, stage).place + 1
    places = range(first, first + min(most, stage.cycle.cleaning.nmiter))
    data, cleaning = imager.settings.data, stage.cycle.cleaning
    return imager.major_cycles(attempt, stage.series, data, cleaning, places)


def _latest(imager: Imager, stage: SelfcalStage) -> MajorCycle:
    rounds = sum((e.kind, e.series) == ("model", stage.series) for e in imager.history.outcomes)
    return MajorCycle(stage, rounds - 1)


def _checked(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Solve on the sample against the deep model, but do not apply those gains."""
    on_sample = _latest(imager, replace(stage, cycle=replace(stage.cycle, thin=True)))
    name = f"gains-{on_sample.label}-check"
    return solving.solve(imager, attempt, on_sample, _solver(imager, attempt, on_sample), name)


def _solved(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    major_cycle = _latest(imager, stage)
    solved = solving.solve(imager, attempt, major_cycle, _solver(imager, attempt, major_cycle))
    return solving.accept(imager, solved, major_cycle)


def _solver(imager: Imager, attempt: Attempt, major_cycle: MajorCycle) -> Solver:
    """No round cleans the residual that such a solve sees, so it takes its whole step.

    It also searches, since the residual is lower than any search has seen.
    """
    solver = solving.solver_for(imager, attempt, major_cycle)
    usual = major_cycle.stage.solver.refinement
    assert solver.refinement and usual
    return replace(solver, refinement=replace(solver.refinement, step=1, search=usual.search))
