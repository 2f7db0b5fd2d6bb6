"""The dumps of files whose rows differ in time, as averaging leaves them."""

import numpy as np
import pytest

from skyfacet.data.selection import Selection
from skyfacet.formats import dumps, survey
from skyfacet.formats.ms import MeasurementSet
from skyfacet.science.calibration import Calibration, GainSolveSetup
from skyfacet.science.calibration.solving.gain_sums import find_spans
from tests.support.measurement_sets import build, edit

START, LENGTH, DUMPS, PAIRS = 5e9, 40.0, 12, np.transpose(np.triu_indices(9, 1))
DUMP, BASELINE = np.divmod(np.arange(DUMPS * len(PAIRS)), len(PAIRS))


def written(path, times, lengths, baselines=BASELINE):
    build(path, rows=len(times), blemished=False)
    with edit(path) as main:
        main.putcol("TIME", START + times)
        main.putcol("INTERVAL", lengths + 0 * times)
        main.putcol("ANTENNA1", PAIRS[baselines, 0])
        main.putcol("ANTENNA2", PAIRS[baselines, 1])
    return MeasurementSet(path)


def intervals_of(contents, times, seconds=0.0):
    spans = GainSolveSetup.of(Calibration(seconds=seconds), contents).intervals.times
    return find_spans(np.transpose(spans), START + times)


def averaged(kind, seed=1):
    """Return the rows' times and lengths."""
    random = np.random.default_rng(seed)
    lost = 4.0 * random.integers(10, size=len(DUMP)) * (random.random(len(DUMP)) < 0.4)
    ends = random.choice([-1, 1], len(DUMP)) * lost / 2
    offsets, lengths = {
        "cut short": (-lost / 2, LENGTH - lost),
        "cut at either end": (ends, LENGTH - lost),
        "whole lengths": (ends, LENGTH),
        "no lengths": (ends, 0),
        "overstated lengths": (ends, 3 * LENGTH),
        "understated lengths": (random.uniform(-0.05, 0.05, len(DUMP)), 0.01),
        "centroids": (random.uniform(-10, 10, len(DUMP)), LENGTH),
        "staggered baselines": (12.0 * (BASELINE % 3 == 0), LENGTH),
    }[kind]
    return LENGTH * DUMP + offsets, lengths


@pytest.mark.parametrize(
    "kind",
    [
        *("cut short", "cut at either end", "whole lengths", "no lengths"),
        *("overstated lengths", "understated lengths", "centroids", "staggered baselines"),
    ],
)
def test_every_row_is_solved_and_selected_with_its_own_dump(tmp_path, kind):
    times, lengths = averaged(kind)
    contents = written(tmp_path / "a.ms", times, lengths).contents
    np.testing.assert_array_equal(intervals_of([contents], times), DUMP)
    np.testing.assert_array_equal(intervals_of([contents], times, 3 * LENGTH), DUMP // 3)
    first, last = Selection(dumps=(2, 5)).times_of(contents)
    selected = (first <= START + times) & (START + times <= last)
    np.testing.assert_array_equal(selected, np.isin(DUMP, [2, 3, 4]))
    assert contents.interval == pytest.approx(min(LENGTH, np.max(lengths)), rel=0.05)


def test_a_file_with_too_many_times_and_rows_to_list_still_has_dumps(tmp_path, monkeypatch):
    monkeypatch.setattr(survey, "MAX_DUMPS", 50)
    monkeypatch.setattr(dumps, "_MAX_ROWS", 100)
    times, lengths = averaged("centroids")
    contents = written(tmp_path / "a.ms", times, lengths).contents
    assert not contents.dumps
    np.testing.assert_array_equal(intervals_of([contents], times), DUMP)


@pytest.mark.parametrize("kind", ["cut at either end", "centroids"])
def test_files_that_were_averaged_apart_share_their_dumps(tmp_path, kind):
    rows = averaged(kind, 1), averaged(kind, 2), (LENGTH * DUMP, LENGTH)
    files = [written(tmp_path / f"{n}.ms", *each).description for n, each in enumerate(rows)]
    whole = files[0].merged(files[1], True)[0].merged(files[2], True)[0]
    for times, _ in rows:
        np.testing.assert_array_equal(intervals_of([whole.contents], times), DUMP)
        np.testing.assert_array_equal(intervals_of([each.contents for each in files], times), DUMP)


@pytest.mark.parametrize("factors", [(1, 2, 4, 4, 4, 12), (1, 1, 1, 2, 3, 6), (1, 2, 3, 3, 3, 4)])
def test_baseline_dependent_averaging_gives_dumps_of_the_commonest_length(tmp_path, factors):
    factor = np.take(factors, BASELINE, mode="wrap")
    kept = DUMP % factor == 0
    times, lengths = (LENGTH * (DUMP + factor / 2))[kept], LENGTH * factor[kept]
    contents = written(tmp_path / "a.ms", times, lengths, BASELINE[kept]).contents
    found, fits = intervals_of([contents], times), factors[2] % factor[kept] == 0
    np.testing.assert_array_equal(found[fits], DUMP[kept][fits] // factors[2])
    assert set(found) == set(found[fits])


@pytest.mark.parametrize("stated", [0, 1, 5])
def test_a_scan_of_short_dumps_keeps_them_beside_one_of_long_dumps(tmp_path, stated):
    times = np.where(DUMP < 8, LENGTH * DUMP, 1000 + 2.0 * DUMP)
    contents = written(tmp_path / "a.ms", times, stated * np.where(DUMP < 8, LENGTH, 2)).contents
    np.testing.assert_array_equal(intervals_of([contents], times), DUMP)
