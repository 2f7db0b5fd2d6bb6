"""Every kind of self-calibration is held against cleaning alone, stepped through in memory."""

import math
import random
from dataclasses import replace
from typing import Any

import pytest

from skyfacet.operations.base import Input
from skyfacet.reporting.cycles import cycle_infos
from skyfacet.science.calibration.judge import Evidence, needs_no_comparison, objection
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, FLAGGED, UNCALIBRATED
from skyfacet.workflows.selfcal.surveying import HAS_STRIP, HAS_TRANSIENTS
from tests.support.workflows import REF, THIN, Stepped
from tests.workflows.test_refining import end, reads, workflow

KINDS = {
    "whole": {},
    "thinned": {"thinned": THIN},
    "firm limit": {"thinned": THIN, "max_reads": 4.3, "judges_sample": True},
    "starting model": {"model": Input(None, REF), "anchored": True},
}
GAUSSIANS = {"cleaning": replace(FINAL_CLEANING, multiscale=True)}
LINE = {"rejected_fraction": 0.01, "outliers_sky": 20, "outliers_noise": 0.1}
NO_SKY = {"outliers_sky": 0, "outliers_noise": 0.1}
COMPARED = {"flux_lost": 0, "flux_invented": 0}
each_kind = pytest.mark.parametrize("kind", KINDS)


def begun(kind: str, **changes: Any) -> Stepped:
    plain = replace(workflow(**KINDS[kind], outliers=3.6), **changes)
    return Stepped(replace(plain, comparison=replace(plain.stages[-1], series=UNCALIBRATED)))


def finished(kind: str | Stepped, alone: dict[str, float], **found: float) -> Stepped:
    """Run to the end. The steps that measure a residual without gains find `alone` instead."""
    state = begun(kind) if isinstance(kind, str) else kind
    while not state.over:
        residual = state.operation.inputs.get("residual", "")
        is_alone = UNCALIBRATED in residual or FLAGGED in residual
        state = end(state, **NO_SKY | found | (alone if is_alone else {}))
    return state


def is_cleaning_alone(state: Stepped) -> bool:
    kept = (each for each in state.history.kept_finished_steps if each.series)
    passes = [each.operation for each in kept if each.kind == "image"]
    untouched = not any(each.gains or each.outliers for each in passes)
    return bool(passes) and untouched and "gains" not in state.run.agenda.aliases


def test_a_run_ends_without_gains_if_the_first_major_cycle_of_cleaning_alone_diverges():
    state = begun("whole")
    while state.name != "model-uncalibrated-2":
        state = end(state, phase_rms=1, phase_significance=1, peak=1)
    state = end(state, peak=100)
    assert state.to_come == ["image"]
    while not state.over:
        state = end(state, peak=1, iterations=0)
    assert is_cleaning_alone(state) and state.run.resolve_product("model") == "model-0"
    assert ["diverged" in each for each in state.run.warnings] == [True, True]


@pytest.mark.parametrize(
    ("degrees", "lost", "quiet", "kept"),
    [
        (15, 0.09, True, True),
        (15, 0.09, False, False),
        (5, 0.05, True, False),
        (30, 0.11, True, False),
    ],
)
def test_reaching_the_noise_excuses_only_the_ghosts_that_phases_make(degrees, lost, quiet, kept):
    image = {"rms": 0.9, "deepest_negative": -4, "flux_lost": lost}
    solve = {"phase_rms": degrees, "phase_significance": 3}
    evidence = Evidence(
        image=COMPARED | image, solve=solve, alone=image | {"rms": 1}, is_quiet=quiet
    )
    assert (objection(evidence) is None) == kept


@pytest.mark.parametrize(
    ("as_deep", "quiet", "kept"), [(2, True, True), (1.2, True, False), (2, False, False)]
)
def test_a_rival_does_not_win_by_rounds_that_follow_the_noise(as_deep, quiet, kept):
    image, solve = {"rms": 1.15, "deepest_negative": -4}, {"phase_rms": 4, "phase_significance": 9}
    rivals = {"alone": image | {"rms": 1}, "abreast": [(image["rms"], as_deep)]}
    assert (
        objection(Evidence(image=COMPARED | image, solve=solve, is_quiet=quiet, **rivals)) is None
    ) == kept


@pytest.mark.parametrize(("beside_the_first", "kept"), [(1.03, True), (0.92, False)])
def test_cleans_that_end_at_one_floor_are_judged_by_which_came_there_first(beside_the_first, kept):
    image, solve = {"rms": 0.85, "deepest_negative": -4}, {"phase_rms": 4, "phase_significance": 9}
    rivals = {"alone": image, "abreast": [(0.9, beside_the_first), (0.85, 0.88)]}
    evidence = Evidence(image=COMPARED | image, solve=solve, is_quiet=True, **rivals)
    assert (objection(evidence) is None) == kept


@each_kind
def test_clear_errors_that_leave_the_sources_in_place_need_no_deep_clean_without_gains(kind):
    state = finished(kind, {})
    assert UNCALIBRATED not in {step.series for step in state.run.steps}
    assert "gains" in state.run.agenda.aliases


@each_kind
@pytest.mark.parametrize(("rms", "kept"), [(1, False), (1.5, True)])
def test_slight_errors_are_corrected_only_if_that_beats_cleaning_alone(kind, rms, kept):
    state = finished(kind, {"rms": rms}, phase_rms=3)
    assert is_cleaning_alone(state) != kept and not state.run.step.thin


@pytest.mark.parametrize("kind", ["whole", "thinned", "firm limit"])
@pytest.mark.parametrize(
    ("found", "reason"),
    [
        ({"shift": 0.3}, "moved the sky"),
        ({"shift": 0.8, "moved_sky": 1, "antennas": 64}, "moved the sky"),
        ({"phase_rms": 80}, "from outside the image"),
        ({"phase_rms": 50, "sidelobe": 0.4}, "from outside the image"),
        ({"phase_rms": 80, "possible_shift": 20}, "from outside the image"),
        ({"flux_lost": 0.2}, "lost 20%"),
        ({"flux_lost": 0.7, "phase_rms": 80, "possible_shift": 2, "outside_sources": 1}, "70%"),
    ],
)
def test_no_residual_is_low_enough_to_excuse_moving_or_losing_sources(kind, found, reason):
    state = finished(kind, {"rms": 100}, **found)
    assert is_cleaning_alone(state) and reason in state.run.warnings[0]


@each_kind
@pytest.mark.parametrize("lost", [0, 0.2])
def test_large_phases_are_corrected_if_the_delays_rule_out_a_far_shift(kind, lost):
    state = finished(kind, {"rms": 100}, phase_rms=80, possible_shift=0.5, flux_lost=lost)
    assert "gains" in state.run.agenda.aliases


def test_under_a_firm_limit_the_comparison_reads_only_the_thinned_data():
    state = finished("firm limit", {"rms": 1.5}, phase_rms=3)
    assert all(step.thin for step in state.run.steps if step.series == UNCALIBRATED)
    assert reads(state) <= 4.3


@each_kind
@pytest.mark.parametrize(
    ("peak", "noise", "rejects", "spares"),
    [(2, 4, True, False), (20, 0.1, False, False), (20, 4, True, True)],
    ids=["interference", "sky", "both"],
)
def test_outliers_stay_in_the_image_if_they_add_up_to_a_source(kind, peak, noise, rejects, spares):
    found = {"rejected_fraction": 0.01, "outliers_sky": peak, "outliers_noise": noise}
    state = finished(kind, {"rms": 9}, **found)
    last = state.latest("image").operation
    assert (bool(last.outliers), bool(last.spared)) == (rejects, spares)
    assert "gains" in state.run.agenda.aliases


@pytest.mark.parametrize(("rms", "phases", "kept"), [(1.5, 3, 0), (9, 3, 1), (1.5, 30, 1)])
def test_beside_a_line_or_a_flare_a_slightly_lower_residual_proves_nothing(rms, phases, kept):
    state = finished("thinned", {"rms": rms}, phase_rms=phases, **LINE)
    assert is_cleaning_alone(state) != kept


@pytest.mark.parametrize(
    ("found", "kept"),
    [
        ({"model_proportion": 0.6, "model_misfit": 9}, True),
        ({"model_proportion": 0.1, "model_misfit": 0.8, "model_support": 1}, False),
        ({"model_misfit": 0.8, "model_support": 1}, True),
        ({"model_misfit": 1.2, "model_support": 1}, False),
        ({"model_misfit": 0.8, "model_support": -1}, False),
    ],
    ids=["another scale", "sources vanish", "one source, nearer", "one source, further", "emptier"],
)
def test_a_starting_model_excuses_random_phases_only_if_the_image_bears_it_out(found, kept):
    state = finished("starting model", {"rms": 100}, phase_rms=80, rival_misfit=1, **found)
    assert is_cleaning_alone(state) != kept


@each_kind
@pytest.mark.parametrize(
    ("change", "outside", "kept"), [(0.4, 4, False), (0.1, 4, True), (0.4, 1, True)]
)
def test_gains_must_settle_if_several_sources_were_found_outside(kind, change, outside, kept):
    state = finished(kind, {"rms": 100}, change=change, outside_sources=outside)
    assert is_cleaning_alone(state) != kept


@pytest.mark.parametrize("kind", ["whole", "thinned"])
@pytest.mark.parametrize(("rms", "kept"), [(0.9, False), (1.5, True)])
def test_clear_errors_excuse_no_comparison_while_the_residual_is_above_the_noise(kind, rms, kept):
    dimmed = rms * math.exp(-(math.radians(20) ** 2) / 2)  # by what is allowed for those errors
    state = finished(kind, {"rms": dimmed}, thermal_noise=0.2, converged=1, phase_rms=20)
    assert is_cleaning_alone(state) != kept


@pytest.mark.parametrize("seen", [LINE, {"varying_sources": 1}], ids=["outliers", "solve"])
@pytest.mark.parametrize(("rms", "thermal", "kept"), [(1.5, 0.2, 0), (9, 0.2, 1), (1.5, 1, 1)])
def test_beside_a_line_or_a_flare_clear_errors_must_explain_the_residual(rms, thermal, kept, seen):
    state = finished("whole", {"rms": rms}, thermal_noise=thermal, **seen)
    assert is_cleaning_alone(state) != kept


def begins_again(state: Stepped) -> bool:
    first = next(each for each in state.history.outcomes if each.name == "model-final-1")
    return first.operation.model is None


@pytest.mark.parametrize(
    ("kind", "changes", "found", "again"),
    [
        ("whole", GAUSSIANS, {"thermal_noise": 0.2}, False),
        ("whole", {}, LINE, True),
        ("whole", {}, {"varying_sources": 1}, True),
        ("thinned", GAUSSIANS, {"phase_rms": 3}, True),
        ("whole", {}, {"phase_rms": 3}, False),
        ("thinned", {}, {"phase_rms": 3, "thermal_noise": 0.2}, True),
        ("thinned", {}, {"phase_rms": 3}, True),
        ("firm limit", GAUSSIANS, {"phase_rms": 3}, False),
        ("starting model", {}, LINE, False),
    ],
    ids=[
        "clear",
        "line",
        "flare",
        "slight",
        "points",
        "points and misfit",
        "points of a sample",
        "no reads",
        "the user's model",
    ],
)
def test_the_final_clean_begins_again_unless_the_cycles_plainly_worked(kind, changes, found, again):
    assert begins_again(finished(begun(kind, **changes), {"rms": 9}, **found)) == again


@pytest.mark.parametrize(("rms", "again"), [(0.5, True), (0.9, False)])
def test_cycles_that_end_far_above_cleaning_alone_are_not_at_the_noise(rms, again):
    state = finished("whole", {"rms": rms}, phase_rms=3, thermal_noise=2)
    assert begins_again(state) == again


@pytest.mark.parametrize("kind", ["whole", "thinned", "firm limit"])
@pytest.mark.parametrize(
    "excuse",
    [
        {},
        {"flux_lost": 0.05},
        {"flux_invented": 0.05},
        {"phase_rms": 30},
        {"possible_shift": 2},
        {"outside_sources": 0},
    ],
    ids=lambda each: next(iter(each), "none"),
)
def test_gains_that_settle_may_not_replace_the_sources_by_one_from_outside(kind, excuse):
    """The figures are those of a run of `Case.random(12089)`, whose fluxes were 87% off."""
    found = {"phase_rms": 60, "possible_shift": 17, "change": 0.14, "outside_sources": 1}
    found |= {"sidelobe": 0.1, "flux_lost": 0.22, "flux_invented": 0.47}
    found |= {"outside_flux": 300, "dynamic_range": 100}
    assert is_cleaning_alone(finished(kind, {"rms": 6}, **found | excuse)) == (not excuse)


@pytest.mark.parametrize(
    ("as_deep", "last", "kept"), [(0.97, 0.5, False), (0.85, 0.5, True), (0.97, 0.95, True)]
)
def test_a_clean_that_is_still_falling_needs_a_clear_lead_at_the_same_depth(as_deep, last, kept):
    alone, image, fair = ({"rms": each, "deepest_negative": -1} for each in (1, last, as_deep))
    slight = {"phase_rms": 1, "phase_significance": 3}
    assert (
        bool(objection(Evidence(image=COMPARED | image, solve=slight, alone=alone, as_deep=fair)))
        != kept
    )


UNPLACED = "unplaced_transients"
FINDINGS = {
    "rms": [0.3, 0.9, 1, 3],
    "noise": [1] * 20 + [0.5, 9],
    "peak": [1] * 9 + [3],
    "iterations": [10] * 5 + [0],
    "converged": [0, 0, 1],
    "model_flux": [1] * 9 + [0],
    "flagged_fraction": [0] * 20 + [1],
    "phase_rms": [30] * 5 + [3, 80],
    "flux_lost": [0, 0, 0.2],
    "rejected_fraction": [0, 0.01],
    "outliers_sky": [0, 20],
    "outliers_noise": [0.1],
    "transients": [0, 1],
    "gridded_weight": [1] * 5 + [0.9],
}


@each_kind
def test_whatever_is_found_a_run_without_gains_gives_cleaning_alone(kind):
    for seed in range(30):
        state, dice = begun(kind), random.Random(seed)
        reserved = state.workflow.max_bytes(state.history.forecast)
        while not state.over:
            held = state.history.outcomes[: len(state.finished) + 1]
            assert sum(each.stored_bytes for each in held) <= reserved, seed
            state = end(state, **{name: dice.choice(each) for name, each in FINDINGS.items()})
            expired = {each.name for each in state.history.outcomes if each.expired}
            inputs = {} if state.over else state.operation.inputs
            assert not expired & {inputs[role] for role in inputs.keys() - {"gains"}}, seed
        names = [cycle.name for cycle in cycle_infos(state.run)]
        assert len(set(names)) == len(names), seed
        assert state.name == "image" and not state.run.step.thin, seed
        assert "gains" in state.run.agenda.aliases or is_cleaning_alone(state), seed


@each_kind
def test_whatever_is_surveyed_the_final_image_has_its_lines_and_flares(kind):
    findings = FINDINGS | {"outliers_noise": [0.1, 1], "converged": [1], "rms": [1]}
    for seed in range(8):
        state, dice = begun(kind, surveys=True), random.Random(seed)
        while not state.over:
            found = {name: dice.choice(each) for name, each in findings.items()}
            if "Survey" in state.run.step.operation["type"]:
                found[UNPLACED] = found["transients"] * (seed % 3 > 0)
                found["transients"] *= 1 + seed % 2
                state = state.end(**found, outside_sources=dice.choice([0, 1]))
            else:
                state = end(state, **found)
        names = [cycle.name for cycle in cycle_infos(state.run)]
        assert len(set(names)) == len(names), seed
        assert state.name == "image" and not state.run.step.thin, seed
        subtracted = state.latest("image").operation.survey
        surveys = {e.result: e.statistics for e in state.history.outcomes if e.finished}
        strips = surveys[subtracted].get(UNPLACED, 0) if subtracted else 0
        told = {HAS_STRIP, HAS_TRANSIENTS}.intersection(state.run.warnings)
        assert bool(subtracted) == bool(told) and bool(strips) == (HAS_STRIP in told), seed
        if strips:
            assert (HAS_TRANSIENTS in told) == (surveys[subtracted]["transients"] > strips), seed
        assert reads(state) <= (state.workflow.max_reads or math.inf), seed


@pytest.mark.parametrize(
    ("kind", "degrees", "believed"), [("whole", 50, 1), ("whole", 80, 0), ("starting model", 50, 0)]
)
def test_a_survey_is_not_believed_if_only_large_phases_fit_it(kind, degrees, believed):
    state = begun(kind, surveys=True).until("survey-gains", outside_sources=1)
    state = state.end(phase_rms=degrees)
    assert ("survey-sources" in state.run.agenda.discarded) != believed


def test_gains_are_kept_where_outliers_ruled_the_image_of_cleaning_alone():
    """The cycles then begin from the dirty image, so none of them measures that residual."""
    state = finished("whole", {"rms": 9, "noise": 9, "converged": 1}, phase_rms=3)
    assert "gains" in state.run.agenda.aliases


def test_thinned_cycles_of_slight_errors_make_their_own_model():
    """The model of cleaning alone has absorbed the errors, and would keep some of them."""
    state = finished("thinned", {"rms": 1.5}, phase_rms=3)
    series = [step.series for step in state.run.steps if step.kind == "model"]
    assert "3" in series[: series.index(UNCALIBRATED)] and "gains" in state.run.agenda.aliases


def test_gains_that_bare_what_cleaning_alone_had_absorbed_have_not_diverged():
    state = finished("whole", {"rms": 9, "noise": 0.2}, phase_significance=5)
    assert "gains" in state.run.agenda.aliases and not state.run.warnings


def test_nor_do_they_end_the_cycle_that_follows_cleaning_alone():
    state = finished("whole", {"rms": 0.5}, phase_rms=3)
    assert "residual-3-3" in [step.name for step in state.run.steps]


@pytest.mark.parametrize(("doubted", "outside", "kept"), [(1, 2, 0), (0, 2, 1), (1, 1, 1)])
def test_errors_that_only_late_solves_show_are_not_clear_beside_aliases(doubted, outside, kept):
    alone, image = ({"rms": each, "deepest_negative": -1} for each in (1, 0.9))
    solve = {"phase_rms": 20, "phase_significance": 30, "outside_sources": outside}
    run = Evidence(
        image=COMPARED | image, solve=solve, alone=alone, varies=True, doubted=bool(doubted)
    )
    assert bool(objection(run)) != kept


@pytest.mark.parametrize(
    ("found", "rejects"), [({}, True), (LINE, False), ({"thermal_noise": 1}, False)]
)
def test_a_run_that_keeps_no_gains_still_leaves_out_interference(found, rejects):
    state = finished("whole", {}, **{"phase_rms": 3, "outliers_noise": 1} | found)
    assert "gains" not in state.run.agenda.aliases
    assert bool(state.latest("image").operation.outliers) == rejects


def test_gains_are_not_kept_if_their_sources_were_never_compared():
    alone, image = ({"rms": each, "deepest_negative": -1} for each in (1, 0.1))
    run = Evidence(image=image, solve={"phase_rms": 20, "phase_significance": 30}, alone=alone)
    assert objection(run) and not needs_no_comparison(run)
    assert not needs_no_comparison(replace(run, anchored=True))
    run = replace(run, image=image | COMPARED)
    assert not objection(run) and needs_no_comparison(run)


@pytest.mark.parametrize(("jy", "kept"), [(30, False), (3000, True)])
def test_a_source_outside_excuses_only_the_loss_of_its_sidelobes(jy, kept):
    alone, image = ({"rms": each, "deepest_negative": -4} for each in (6, 1))
    image |= COMPARED | {"noise": 1, "dynamic_range": 300, "flux_lost": 0.5}
    solve = {"phase_rms": 5, "phase_significance": 9, "sidelobe": 0.1}
    solve |= {"outside_sources": 1, "outside_flux": jy}
    assert (objection(Evidence(image=image, solve=solve, alone=alone)) is None) == kept


@pytest.mark.parametrize("limit", [4.3, 5])
def test_slight_gains_are_not_kept_for_rejecting_interference_under_a_limit_on_reads(limit):
    state = begun("firm limit", max_reads=limit)
    while not state.over:
        is_noisy = UNCALIBRATED in state.operation.inputs.get("residual", "")
        found = {"rejected_fraction": 0.01, "outliers_noise": 3, "rms": 3 if is_noisy else 1}
        state = end(state, phase_rms=3, **found)
    assert "gains" not in state.run.agenda.aliases and reads(state) <= limit


@pytest.mark.parametrize(("size", "sigmas", "kept"), [(0.04, 2, 0), (0.06, 2, 0), (0.06, 9, 1)])
def test_weak_amplitudes_of_any_size_are_not_kept_for_rejecting_interference(size, sigmas, kept):
    state = begun("whole")
    gains = {"amplitudes_applied": 1, "amplitude_rms": size, "amplitude_significance": sigmas}
    while not state.over:
        is_noisy = UNCALIBRATED in state.operation.inputs.get("residual", "")
        found = {"rejected_fraction": 0.01, "outliers_noise": 3, "rms": 3 if is_noisy else 1}
        state = end(state, phase_rms=3, **gains | found)
    assert ("gains" in state.run.agenda.aliases) == kept


def test_a_sample_is_not_judged_just_as_one_round_has_overshot():
    state, levels = begun("firm limit", max_reads=None), {"3-1": 9, "3-2": 3, "3-3": 4}
    while not state.over:
        state = end(state, rms=levels.get(state.name.removeprefix("model-"), 1))
    assert state.history.has("model-3-4")


def test_interference_does_not_excuse_the_loss_of_every_source():
    alone = {"rms": 6, "deepest_negative": -20}
    image = {"rms": 1, "noise": 1, "deepest_negative": -4, "dynamic_range": 4, "flux_lost": 0.6}
    run = Evidence(
        image=COMPARED | image, solve={"phase_rms": 0, "phase_significance": 2}, alone=alone
    )
    assert objection(run) == "with gains the sources lost 60% of their brightness"


@pytest.mark.parametrize("moved", [0, 1])
def test_a_cycle_goes_on_until_its_model_has_followed_a_centred_sky(moved):
    state = begun("whole")
    while state.name != "residual-3-2":
        state = end(state)
    assert end(state, moved_sky=moved).name == ("model-3-3" if moved else "model-final-1")


@pytest.mark.parametrize(("last_rms", "again"), [(1.5, False), (2, True)])
def test_cycles_keep_their_model_if_cleaning_alone_could_have_done_no_more(last_rms, again):
    state, found = begun("whole"), {"phase_rms": 3, "thermal_noise": 0.2}
    while state.name != f"gains-{UNCALIBRATED}":
        state = end(state, rms=last_rms, **found)
    assert begins_again(finished(state, {"rms": 1.5}, **found)) == again


def test_a_cycle_goes_on_while_it_cleans_what_new_gains_have_bared():
    state = begun("whole")
    while state.name != "model-3-1":
        state = end(state)
    state = end(end(state, rms=1, peak=5, noise=1))
    state = end(end(state, rms=2, peak=300, noise=0.4))
    assert state.name == "model-3-3"


@pytest.mark.parametrize(
    ("peak", "noise", "diverged"),
    [(50, 0.9, False), (50, 1.1, True), (1e6, 0.9, True)],
    ids=["bared", "noisier", "far above the dirty image"],
)
def test_new_gains_excuse_a_higher_peak_only_in_a_quieter_residual(peak, noise, diverged):
    """The noise is a median, so a round that diverges in one corner does not raise it."""
    state = end(begun("whole"))
    while state.name != "model-final-1":
        state = end(state, **NO_SKY, peak=100 if state.name == "model-1-1" else 1)
    state = end(end(state), **NO_SKY)
    assert state.name == "model-final-2"
    state = end(state, peak=peak, noise=noise)
    assert any("diverged" in each for each in state.run.warnings) == diverged


def test_a_run_without_cycles_cleans_on_from_its_starting_model():
    state = Stepped(replace(workflow(**KINDS["starting model"]), stages=()))
    while state.run.step.kind != "model":
        state = end(state)
    assert state.operation.model == KINDS["starting model"]["model"]


def test_the_restored_image_of_the_sample_expires_once_all_the_data_have_a_residual():
    state = begun("firm limit")
    while state.run.step.thin or not (state.run.step.series and state.run.step.kind == "image"):
        state = end(state)
    assert "thin-image" in state.run.products
    assert "thin-image" in end(state).run.agenda.expired
