"""Whole self-calibrations behind an ionosphere. See "Screens" in docs/selfcal.md."""

from dataclasses import replace

from skyfacet.science.calibration.safeguards import PEAKS_ARE_LOW
from skyfacet.science.calibration.selfcal import Strategy
from tests.support.screened_skies import Field

FIELD = Field(21, 15, sources=150, extended=1, antennas=100, dumps=4, channels=4, size=256)
FIELD = replace(FIELD, dynamic_range=3e3, bandwidth=0.15)


def figures_named(run, name):
    return [each.statistics[name] for each in run.history.outcomes if name in each.statistics]


def rounds_of(run):
    return [each.operation for each in run.history.outcomes if each.kind == "model"]


def test_screens_bring_a_field_to_the_noise():
    run = FIELD.service.selfcal(**FIELD.request)
    found = FIELD.quality(run)
    assert figures_named(run, "screens")[-1] and not run.history.warnings
    assert found.noise < 1.2 and found.peaks < 0.03 and found.false_sources <= 3
    [place] = [place for place, each in enumerate(rounds_of(run)) if each.forgets]
    usual, _, *later = (each.cleaning.auto_mask for each in rounds_of(run)[place - 1 :])
    assert min(later[:3]) > usual == later[-1], "the halos were not spared, or were for ever"


def test_screens_can_be_turned_off_and_the_run_then_says_what_it_has_lost():
    run = FIELD.service.selfcal(**FIELD.request, strategy=Strategy(screens=False))
    assert not figures_named(run, "screens") and FIELD.quality(run).noise > 1.5
    assert any(each.startswith(PEAKS_ARE_LOW) for each in run.history.warnings)


def test_a_field_without_any_is_not_even_searched_for_them():
    field = replace(FIELD, degrees=0, pointing=0)
    run = field.service.selfcal(**field.request)
    assert not figures_named(run, "screens") and not any(each.forgets for each in rounds_of(run))


def test_a_run_that_cannot_follow_its_screens_says_so():
    field = replace(FIELD, degrees=10, finest=0.03, dynamic_range=3e4)
    run = field.service.selfcal(**field.request)
    assert field.quality(run).noise > 1.2, "the screens followed it: make it rougher"
    assert any("screens have not followed" in each for each in run.history.warnings)
