"""The last cycle of a large array, which reads all the data once, and then cleans by deltas.

Its gains are those of the thinned cycles. The read does not solve, since its model is still
shallow. Once the model is deep, the residual and a solve on the sample show whether those gains
have absorbed what they could not see. Only then are all the data read again: see journal/deltas.md.
"""

import math
from dataclasses import replace

from skyfacet.science.calibration.safeguards import STILL_CHANGING
from skyfacet.workflows.candidate import cleaning_of
from skyfacet.workflows.selfcal import solving
from skyfacet.workflows.selfcal.attempt import Attempt, MajorCycle
from skyfacet.workflows.selfcal.imaging import DEEP_GAIN, SHALLOW_GAIN, Imager
from skyfacet.workflows.selfcal.settings import LEAST_DELTAS, SelfcalStage
from skyfacet.workflows.selfcal.solving import has_found_outside_source

_MOST_REPAIRS = 3
_READS_TO_REPAIR = 2  # one solves, and one applies those gains
_ABOVE_NOISE = 1.04  # times the thermal noise: with good gains, a deep clean leaves up to 1.02
_BEYOND_NOISE = 1.0
"""The significance of a change of the gains that is as large as a solve's own noise. The check has
the same noise as the last thinned solve, so all its change is due to the model."""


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
    attempt = _cleaned(imager, attempt, stage, passes=1 + LEAST_DELTAS)
    reads = _READS_TO_REPAIR + imager.settings.share(attempt.sample or data)
    if imager.may_read(reads) and not attempt.residual.data.thin:
        attempt = _repaired(imager, _checked(imager, attempt, stage), stage)
    if _lags_behind_model(attempt):
        attempt = _with_residual(imager, attempt, stage)
    if attempt.in_cycle and not attempt.is_steady:  # so every pass must solve
        attempt = replace(attempt, stages=(replace(stage, series=str(int(stage.series) + 1)),))
    return replace(attempt, in_cycle=False)


def has_left_nothing(imager: Imager, attempt: Attempt) -> bool:
    """Return whether that cycle's last round has found what the final clean's first one would."""
    if not (imager.reads_once(attempt) and attempt.rounds):
        return False
    round = attempt.rounds[-1]
    is_alike = cleaning_of(round) == imager.settings.cleaning
    is_latest = round.operation.inputs["residual"] == attempt.residual.name
    return bool(is_alike and is_latest and round.statistics.get("nothing_to_gain"))


def _repaired(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Solve on all the data and clean again, while the gains follow the model or leave it noisy.

    Gains and shares that a shallow model has spoilt can hold each other in place, and then only the
    residual shows it. That asks again only if the last repair has lowered it.

    Neither shows the noise that the sample has given the gains, which can add 8% to a deep image's.
    So a run whose reads are not dear solves on all the data once in any case.
    """
    follows_model = attempt.last.statistics["change_significance"] > _BEYOND_NOISE
    is_unsettled, before = follows_model or has_found_outside_source(attempt), math.inf
    for repairs in range(_MOST_REPAIRS):
        if not is_unsettled:
            attempt = _while_deltas_gain(imager, attempt, stage)
        is_noisy = _ABOVE_NOISE < (noise := _noise_left(imager, attempt)) < SHALLOW_GAIN * before
        is_sure = repairs or imager.settings.judges_sample
        may_repair = attempt.is_steady and imager.may_read(_READS_TO_REPAIR)
        if not (may_repair and (is_unsettled or is_noisy or not is_sure)):
            break
        attempt, before = _solved(imager, attempt, _latest(imager, stage)), noise
        change = attempt.last.statistics["change_significance"]
        is_worth_a_read = change > (STILL_CHANGING if repairs else _BEYOND_NOISE)
        if not (
            attempt.is_steady and (is_worth_a_read or is_noisy or has_found_outside_source(attempt))
        ):
            break
        is_unsettled &= change > STILL_CHANGING
        attempt = solving.accept(imager, attempt, _latest(imager, stage))
        if not attempt.in_cycle:
            break
        attempt = _cleaned(imager, _with_residual(imager, attempt, stage), stage, LEAST_DELTAS)
    return attempt


def _while_deltas_gain(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Give a residual that is still falling a little longer to reach the noise."""
    for _ in range(LEAST_DELTAS):
        before, last = (each.statistics["rms"] for each in attempt.rounds[-2:])
        is_gaining = last < DEEP_GAIN * before and _noise_left(imager, attempt) > _ABOVE_NOISE
        if not (is_gaining and _lags_behind_model(attempt)):
            break
        attempt = _cleaned(imager, _with_residual(imager, attempt, stage), stage, passes=0)
    return attempt


def _noise_left(imager: Imager, attempt: Attempt) -> float:
    """Return the rms that the last round measured, over the thermal noise if that is known."""
    thermal = imager.thermal_noise(attempt)
    return attempt.rounds[-1].statistics["rms"] / thermal if thermal else 2 * _ABOVE_NOISE


def _cleaned(imager: Imager, attempt: Attempt, stage: SelfcalStage, passes: int) -> Attempt:
    """Add up to so many major cycles with the present gains, and a round to measure the last."""
    first = _latest(imager, stage).place + 1
    places = range(first, first + 1 + min(passes, stage.cycle.cleaning.nmiter))
    data, cleaning = imager.settings.data, stage.cycle.cleaning
    return imager.major_cycles(attempt, stage.series, data, cleaning, places)


def _lags_behind_model(attempt: Attempt) -> bool:
    """Return whether a round has changed the model since the last residual."""
    round = attempt.rounds[-1]
    has_cleaned = round.statistics["iterations"] and not round.statistics.get("nothing_to_gain")
    return bool(has_cleaned) and round.operation.inputs["residual"] == attempt.residual.name


def _with_residual(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    name = imager.history.unused(f"residual-{_latest(imager, stage).label}")
    return imager.make_residual(attempt, name, imager.settings.data, stage.series)


def _latest(imager: Imager, stage: SelfcalStage) -> MajorCycle:
    rounds = sum((e.kind, e.series) == ("model", stage.series) for e in imager.history.outcomes)
    return MajorCycle(stage, rounds - 1)


def _checked(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Solve on the sample against the deep model, but do not apply those gains."""
    on_sample = _latest(imager, replace(stage, cycle=replace(stage.cycle, thin=True)))
    return _solved(imager, attempt, on_sample, "-check")


def _solved(imager: Imager, attempt: Attempt, major_cycle: MajorCycle, ending: str = "") -> Attempt:
    """No round cleans the residual that such a solve sees, so it takes its whole step.

    It also searches, since that residual is lower than any search has seen. It leaves the sky where
    it is: a whole step towards the place that the delays show overshoots, and swings to and fro.
    """
    solver = solving.solver_for(imager, attempt, major_cycle)
    usual = major_cycle.stage.solver.refinement
    assert solver.refinement and usual
    refinement = replace(solver.refinement, step=1, search=usual.search, is_late=True)
    solver = replace(solver, refinement=refinement)
    name = imager.history.unused(f"gains-{major_cycle.label}{ending}")
    return solving.solve(imager, attempt, major_cycle, solver, name)
