from dataclasses import asdict, replace

import pytest

from skyfacet.client.cycles import cycle_text, cycles
from skyfacet.errors import BadInputError
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, default_cycles


def test_a_cycle_s_own_settings_overrule_those_that_all_share():
    final = replace(FINAL_CLEANING, multiscale=True, nmiter=9)
    texts = ["2:bands=4, auto-mask=none,threshold=2mJy", "3:seconds=5min"]
    first, second, third = chosen = cycles(None, final, {"bands": 2, "seconds": None}, texts)
    assert [each.calibration.bands for each in chosen] == [2, 4, 2]
    assert [each.adaptive for each in chosen] == [True, True, False]
    assert first.cleaning == replace(default_cycles()[0].cleaning, multiscale=True)
    assert (second.cleaning.auto_mask, second.cleaning.threshold) == (None, 0.002)
    assert third.calibration.seconds == 300
    written = [cycle_text(number, asdict(each)) for number, each in enumerate(chosen, 1)]
    assert cycles(None, FINAL_CLEANING, {}, written) == chosen


def test_a_cycle_from_a_version_with_fewer_settings_can_be_shown():
    old = {"cleaning": {"nmiter": 2}, "calibration": {"bands": 3}, "fused": True}
    assert "nmiter=2," in cycle_text(1, old)


def test_a_branch_has_the_cycles_that_its_parent_had_still_to_do():
    assert default_cycles(done=1) == default_cycles()[1:]
    assert default_cycles(done=7) == default_cycles()[2:]


@pytest.mark.parametrize("text", ["bands=2", "4:bands=2", "1:band=2", "1:bands", "1:mgain=2"])
def test_a_wrong_cycle_is_refused(text):
    with pytest.raises(BadInputError):
        cycles(None, FINAL_CLEANING, {}, [text])
