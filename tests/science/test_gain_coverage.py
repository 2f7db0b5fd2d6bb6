"""Which data the gains of several observations may be applied to."""

from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.data.chunks import PLACE
from skyfacet.data.contents import Contents, Window
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.operations.refine.memory import ChainSize, RefiningMemory
from skyfacet.science.calibration import Calibration, GainSolveSetup
from skyfacet.state import gains
from skyfacet.upgrades import migration

LOW, HIGH = 1e9, 1.3e9


def observed(times: tuple[float, ...], *starts: float) -> Contents:
    windows = (Window(n, (each, each + 1e6), (1e6, 1e6)) for n, each in enumerate(starts))
    return Contents(tuple(windows), (times[0], times[-1]), times, ("a", "b"))


@pytest.mark.parametrize("bands", [1, 2])
@pytest.mark.parametrize(("early", "late"), [((0, 10), (900, 910)), ((0, 20), (10, 30))])
def test_gains_are_not_for_one_observations_band_at_the_others_times(bands, early, late):
    own = [observed(early, LOW), observed(late, HIGH)]
    solving = GainSolveSetup.of(Calibration(bands=bands), own)
    assert all(solving.covers(each, EVERYTHING) for each in own)
    others = observed(early, HIGH), observed(late, LOW), observed(early, LOW, HIGH)
    assert not any(solving.covers(each, EVERYTHING) for each in others)
    assert solving.covers(others[-1], Selection(windows=(0,)))


def test_observations_that_share_an_interval_cover_both_their_bands_in_it():
    own = [observed((0, 900), LOW), observed((10,), HIGH)]
    solving = GainSolveSetup.of(Calibration(seconds=60), own)
    both = observed((0, 900), LOW, HIGH)
    assert solving.covers(both, Selection(times=(0, 60))) and not solving.covers(both, EVERYTHING)


def test_observations_with_too_many_times_to_list_are_told_apart_too():
    own = [replace(observed(*each), dumps=()) for each in [((0, 500), LOW), ((900, 990), HIGH)]]
    solving = GainSolveSetup.of(Calibration(seconds=60), own)
    assert all(solving.covers(each, EVERYTHING) for each in (*own, observed((200,), LOW)))
    assert not solving.covers(observed((200,), HIGH), EVERYTHING)


def test_an_earlier_versions_gains_are_judged_by_their_observations(monkeypatch):
    own = [observed((0,), LOW), observed((900,), HIGH)]
    monkeypatch.setattr(migration, "whole_source", lambda _, each: SimpleNamespace(contents=each))
    run = SimpleNamespace(observation=SimpleNamespace(originals=own, selection=EVERYTHING))
    older = replace(GainSolveSetup.of(Calibration(), own), coverage=())
    solving = migration.setup_of(None, run, SimpleNamespace(solving=older))
    assert solving.covers(own[0], EVERYTHING)
    assert not solving.covers(observed((0,), HIGH), EVERYTHING)


@pytest.mark.parametrize(("late", "is_covered"), [((900, 910), True), ((10, 910), False)])
def test_an_observation_that_joins_files_is_judged_window_by_window(late, is_covered):
    solving = GainSolveSetup.of(Calibration(), [observed((0, 10), LOW), observed((900, 910), HIGH)])
    page = np.array([(0, 0, (0, 10)), (1, 0, late)], PLACE)
    source = SimpleNamespace(contents=observed((0, 10, 900, 910), LOW, HIGH), summaries=[page].copy)
    source.sampling = lambda chunk: SimpleNamespace(times=page["times"][chunk])
    assert gains.covers(solving, source, EVERYTHING) == is_covered
    assert gains.covers(solving, source, Selection(windows=(0,)))


def in_windows(count: int) -> GainSolveSetup:
    contents = observed((0, 10), *(LOW + 4e6 * np.arange(count)).tolist())
    return GainSolveSetup.of(Calibration(), [contents], EVERYTHING)


@pytest.mark.parametrize("count", [100, 128, 150, 1000])
def test_no_bin_of_a_bandpass_crosses_a_windows_edge(count):
    solving = in_windows(count)
    assert all(high - low <= 1e6 for window in solving.bins for low, high in window)
    assert [len(window) for window in solving.bins] == [2] * count


def test_a_chain_that_took_many_windows_as_one_can_still_be_refined():
    solving = in_windows(150)
    earlier = replace(solving, bins=(sum(solving.bins, ()),))
    for each in earlier, replace(earlier, windows=()):
        assert solving.going_on_from(each).bins == earlier.bins
        assert in_windows(151).going_on_from(each) == in_windows(151)


@pytest.mark.parametrize("start", [False, True])
def test_memory_is_planned_for_the_bins_of_many_windows(start):
    solving = in_windows(1000)
    usual, size = (ChainSize.of(solving.intervals, [], bins=e) for e in (0, solving.bin_count))
    size = ChainSize.of(solving.intervals, [], size) if start else size
    more = 2 * (2000 - 256)  # gains, of two antennas
    assert size.table_bytes - usual.table_bytes == 8 * more
    fitting = [RefiningMemory(each).finishing_bytes() for each in (usual, size)]
    assert fitting[1] - fitting[0] >= 24 * more
