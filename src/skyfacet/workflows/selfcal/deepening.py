"""The last cycle of a large array, which reads all the data once, and then cleans by deltas.

It first solves on a wider sample, which is large enough for its gains to add no noise to the image
of all the data. If their measured variance would dim the sky, or if all the data then show that a
sample was not enough, it solves in every read, as on any other array. See journal/wider-sample.md.
"""

from dataclasses import replace

from skyfacet.science.calibration.safeguards import AT_THE_NOISE, MAX_THERMAL_RATIO, STILL_CHANGING
from skyfacet.workflows.candidate import cleaning_of
from skyfacet.workflows.forecast import label_of
from skyfacet.workflows.selfcal import cycles, screening
from skyfacet.workflows.selfcal.attempt import Attempt, MajorCycle
from skyfacet.workflows.selfcal.imaging import DEEP_GAIN, Imager
from skyfacet.workflows.selfcal.settings import FULL_READS, SelfcalStage

_READS_TO_SOLVE = 2  # one solves, and one applies those gains
_SURE_DELTAS, _MOST_DELTAS = 2, 4  # those between need a residual that is still falling
_MISSED = 8.0  # times the wider sample's noise: the read is then noisier than that sample
_MISSED_READS = 2.0  # that ratio times the sample's share
_AS_DEEP = 3.0  # times the depth of the old model. The next rounds on more data go on from there
_ABOVE_NOISE = 1.04  # times the thermal noise: with good gains, a deep clean leaves up to 1.02


def is_due(imager: Imager, attempt: Attempt) -> bool:
    """Return whether the next cycle is the one on all the data, and can do with one read."""
    stage, *later = attempt.stages
    follows_sample = attempt.residual.data.thin and attempt.solves and not attempt.afresh
    is_usual = stage.solver.refinement and stage.cycle.fused and not (stage.cycle.thin or later)
    return bool(follows_sample and is_usual and imager.may_widen(attempt) and imager.may_read(1))


def deep_cycle(imager: Imager, attempt: Attempt) -> Attempt:
    """Clean all the data deeply, and solve on them only if the gains prove to need that."""
    [stage] = attempt.stages
    attempt = replace(attempt, stages=(), in_cycle=True, is_deepening=True)
    attempt = _on_wider_sample(imager, replace(attempt, sample=imager.settings.wider), stage)
    if not attempt.in_cycle:
        return attempt
    if attempt.sample not in (None, imager.settings.wider):  # the first had holes
        attempt = _with_new_model_of_all_data(imager, attempt, stage)
    is_ready = imager.reads_once(attempt) and _has_settled(imager, attempt)
    is_ready = is_ready and not imager.needs_more_data(attempt)
    if imager.may_read(_READS_TO_SOLVE) and not is_ready:
        return _solving_in_every_read(imager, attempt, stage)
    sample_noise = attempt.rounds[-1].statistics["rms"]
    attempt = _with_delta_or_read(imager, attempt, stage)
    # A deep clean would put what such gains leave into the model, where no solve could see it.
    if imager.may_read(_READS_TO_SOLVE) and attempt.rounds[-1].statistics["rms"] > sample_noise:
        return _solving_in_every_read(imager, attempt, stage)
    attempt = _deepened(imager, attempt, stage)
    is_noisy = _noise_left(imager, attempt) > _ABOVE_NOISE and not imager.is_finishing(attempt)
    if imager.may_read(_READS_TO_SOLVE) and is_noisy:
        return _solving_in_every_read(imager, attempt, stage)
    if _lags_behind_model(attempt):
        attempt = _with_residual(imager, attempt, stage)
    return replace(attempt, in_cycle=False)


def has_left_nothing(imager: Imager, attempt: Attempt) -> bool:
    """Return whether that cycle's last round has found what the final clean's first one would."""
    if not (imager.reads_once(attempt) and attempt.rounds):
        return False
    round = attempt.rounds[-1]
    is_alike = cleaning_of(round) == imager.settings.cleaning
    is_latest = round.operation.inputs["residual"] == attempt.residual.name
    return bool(is_alike and is_latest and round.statistics.get("nothing_to_gain"))


def _with_new_model_of_all_data(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Clean them from their dirty image, as deeply as the first sample, and end with a round.

    What the old model has in that sample's holes fades only slowly, and the gains take a part of
    it. A new one is both quicker and nearer the truth: see journal/fewer-passes.md.
    """
    settings, cleaning = imager.settings, stage.cycle.cleaning
    if settings.anchored or settings.branch or settings.max_reads:
        return attempt
    depth, attempt = _AS_DEEP * attempt.rounds[-1].statistics["noise"], replace(attempt, model=None)
    for _ in range(cleaning.nmiter):
        attempt = _with_residual(imager, attempt, stage)
        label = label_of(stage.series, _latest(imager, stage).place + 1)
        attempt = imager.minor_cycle(attempt, label, cleaning, stage.series)
        found = attempt.last.statistics
        if found["threshold"] <= depth or not found["iterations"]:
            break
    return attempt


def _on_wider_sample(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Clean and solve in turn, and end with a round that has yet to be subtracted."""
    assert attempt.sample
    share = imager.settings.share(attempt.sample)
    stage = replace(stage, cycle=replace(stage.cycle, thin=True))
    for place in range(stage.cycle.cleaning.nmiter):
        major_cycle = MajorCycle(stage, place)
        attempt = cycles.cleaned(imager, attempt, major_cycle)
        if not place:
            first = attempt
        elif place == 1 and attempt.in_cycle and _has_holes(imager, attempt, share):
            # That round has put errors into this sample's own holes, so it is left out.
            return replace(first, sample=imager.settings.thinned)
        goes_on = attempt.in_cycle and attempt.sample and imager.may_read(share + FULL_READS)
        is_last = place + 1 == stage.cycle.cleaning.nmiter
        if not goes_on or attempt.survey or is_last or _has_settled(imager, attempt):
            break
        attempt = cycles.solved_and_subtracted(imager, attempt, major_cycle)
        if not attempt.in_cycle:
            break
    return attempt


def _has_holes(imager: Imager, attempt: Attempt, share: float) -> bool:
    """Return whether the first sample has missed so much that all the data will show more still.

    A wider one that has only a small `share` of them is worth trying for longer.
    """
    return _noise_left(imager, attempt) > max(_MISSED, _MISSED_READS / share)


def _has_settled(imager: Imager, attempt: Attempt) -> bool:
    """Return whether a solve has seen the wider sample at its noise, or as near as it comes."""
    solve = attempt.solves[-1].statistics
    passes = sum(each.series == attempt.rounds[-1].series for each in attempt.solves)
    if passes < (1 if _needs_one_pass(imager, attempt) else 2):
        return False
    if solve["change_significance"] > STILL_CHANGING or attempt.has_found_outside_source:
        return False
    if solve.get("moved_sky") or screening.are_unsettled(imager.settings, attempt):
        return False
    if screening.has_screens(attempt) and _noise_left(imager, attempt) <= MAX_THERMAL_RATIO:
        return True  # what is left is the model's, which needs no solve
    *before, last = (each.statistics["rms"] for each in attempt.rounds_like(attempt.rounds[-1]))
    has_stalled = bool(before) and last > DEEP_GAIN * before[-1]
    return has_stalled or _noise_left(imager, attempt) <= AT_THE_NOISE


def _needs_one_pass(imager: Imager, attempt: Attempt) -> bool:
    """Return whether the first solve on the wider sample has searched it, and found only noise."""
    is_quiet = _noise_left(imager, attempt) <= AT_THE_NOISE and attempt.is_steady
    return imager.settings.samples_evenly and is_quiet


def _deepened(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Add deltas, and give a residual that is still falling a little longer to reach the noise."""
    for done in range(min(_MOST_DELTAS, stage.cycle.cleaning.nmiter)):
        before, last = (each.statistics["rms"] for each in attempt.rounds[-2:])
        is_gaining = last < DEEP_GAIN * before and _noise_left(imager, attempt) > _ABOVE_NOISE
        if not (_lags_behind_model(attempt) and (is_gaining or done < _SURE_DELTAS)):
            break
        attempt = _with_delta_or_read(imager, attempt, stage)
        is_skipped = attempt.rounds[-1].statistics.get("nothing_to_gain")
        if is_skipped and not done and _noise_left(imager, attempt) > _ABOVE_NOISE:
            attempt = _with_round(imager, attempt, stage)  # for diffuse flux, which has no peak
    return attempt


def _solving_in_every_read(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Begin the cycle again, on all the data and with the last round's model."""
    first = MajorCycle(stage, 0, skipped=_latest(imager, stage).place)
    return cycles.rest_of_cycle(imager, attempt, first)


def _noise_left(imager: Imager, attempt: Attempt) -> float:
    """Return the rms that the last round measured, over the thermal noise if that is known."""
    thermal = imager.thermal_noise(attempt)
    return attempt.rounds[-1].statistics["rms"] / thermal if thermal else 2 * _ABOVE_NOISE


def _with_delta_or_read(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    """Subtract the model from all the data, and add a round, which measures what is left."""
    return _with_round(imager, _with_residual(imager, attempt, stage), stage)


def _with_round(imager: Imager, attempt: Attempt, stage: SelfcalStage) -> Attempt:
    data, cleaning = imager.settings.data, stage.cycle.cleaning
    place = _latest(imager, stage).place + 1
    if attempt.rounds[-1].data.thin:
        cleaning = screening.in_one_round(cleaning)
    return imager.major_cycles(attempt, stage.series, data, cleaning, range(place, place + 1))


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
