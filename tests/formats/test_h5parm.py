"""Which antennas and channels an H5parm's gains reach."""

import errno
import os
import resource
import subprocess
import sys
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import h5py
import numpy as np
import pytest

from skyfacet.client.corrected import Destination, _corrections, with_gains
from skyfacet.client.results import _times_beside, fetch_gain_table
from skyfacet.data.chunks import Sampling
from skyfacet.data.contents import Contents, Window
from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError
from skyfacet.formats.h5parm import H5parm, write_h5parm
from skyfacet.formats.ms import Correction
from skyfacet.science.calibration import Calibration, GainSolveSetup
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.calibration.gains.directions import Direction
from skyfacet.science.calibration.gains.gain_table import (
    SOLUTION,
    ChainTable,
    GainTable,
    chain_dtype,
)

CHANNELS = 1e9 + 1e6 * np.arange(4) + 2e7 * np.arange(4)[:, None]
WINDOWS = tuple(Window(n, tuple(own.tolist()), (1e6,) * 4) for n, own in enumerate(CHANNELS))
CONTENTS = Contents(WINDOWS, (5e9, 5e9), (5e9,), ("a", "b", "a"))
CENTRE = 1.0, 0.0


def row(_):
    return np.array([(gain, 9, 0) for gain in (1, 2, 4)], SOLUTION)


def read(path, antennas=CONTENTS.antennas):
    gains = H5parm(path, antennas, CENTRE)
    return gains.gains(np.full(len(antennas), 5e9), CHANNELS.ravel(), np.arange(len(antennas)), "X")


def test_antennas_of_one_name_are_matched_in_order_or_refused(tmp_path):
    table = GainTable(GainSolveSetup.of(Calibration(), [CONTENTS]).intervals, row)
    write_h5parm(tmp_path / "g.h5", table, CENTRE, CHANNELS, "run")
    np.testing.assert_allclose(read(tmp_path / "g.h5")[:, 0], [1, 2, 4])
    with pytest.raises(BadInputError, match="2 antennas named 'a'"):
        read(tmp_path / "g.h5", ("a", "b"))


@pytest.mark.parametrize("seconds", [0, 25, 1e4])
def test_dumps_that_were_left_out_of_each_observation_get_no_gains(tmp_path, seconds):
    tracks = [tuple((start + 10.0 * np.arange(8)).tolist()) for start in (5e9, 5e9 + 1e5)]
    contents = [replace(CONTENTS, times=(own[0], own[-1]), dumps=own) for own in tracks]
    solving = GainSolveSetup.of(Calibration(seconds=seconds), contents, Selection(dumps=(1, 5)))
    dumps = np.ravel(tracks)
    write_h5parm(
        tmp_path / "g.h5", GainTable(solving.intervals, row), CENTRE, CHANNELS, "run", dumps
    )
    file = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE)
    gains = file.gains(dumps, CHANNELS[0], np.ones(16, int), "X")
    np.testing.assert_allclose(gains[:, 0], [0, 2, 2, 2, 2, 0, 0, 0] * 2)


@pytest.mark.parametrize(
    ("solved", "seconds", "reached", "refused"),
    [
        ([0, 2, 4, 8], 0, [-3, 5, 12], [-16, 24, 32]),
        ([0, 1, 48, 49], 7200, [0, 49], [24]),
        ([0, 24, 48, 72, 96, 120], 2.2e5, [0, 24, 48, 72, 120], [144]),
    ],
)
def test_our_own_gains_do_not_reach_the_next_night(tmp_path, solved, seconds, reached, refused):
    def at(hours):
        return 5e9 + 3600.0 * np.array(hours)

    dumps = tuple(at(solved).tolist())
    contents = replace(CONTENTS, times=(dumps[0], dumps[-1]), dumps=dumps)
    table = GainTable(GainSolveSetup.of(Calibration(seconds=seconds), [contents]).intervals, row)
    write_h5parm(tmp_path / "g.h5", table, CENTRE, CHANNELS, "run", clock_offset=37)
    file = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE)
    times = at(reached + refused) + 37
    gains = file.gains(times, CHANNELS[0], np.ones(len(times), int), "X")
    np.testing.assert_allclose(gains[:, 0], [2] * len(reached) + [0] * len(refused))
    for hours in refused:
        with pytest.raises(BadInputError, match="another day"):
            file.check_times(at([hours]))


def test_gains_that_do_not_fit_are_refused_before_hdf5_begins(tmp_path, monkeypatch):
    def full(*_):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr("os.posix_fallocate", full)
    table = GainTable(GainSolveSetup.of(Calibration(), [CONTENTS], Selection()).intervals, row)
    with pytest.raises(BadInputError, match="No space"):
        write_h5parm(tmp_path / "g.h5", table, CENTRE, CHANNELS, "run")
    assert not list(tmp_path.iterdir())


def write_counting_gains(path, dumps, seconds):
    """Write gains that count their intervals from 1, and return each dump's."""
    contents = replace(CONTENTS, times=(dumps[0], dumps[-1]), dumps=tuple(dumps.tolist()))
    intervals = GainSolveSetup.of(Calibration(seconds=seconds), [contents]).intervals
    starts = [start for start, _ in intervals.times]
    table = GainTable(intervals, row)
    table.evaluate = lambda times, frequencies, _: np.broadcast_to(
        np.searchsorted(starts, times, "right")[:, None, None], (len(times), len(frequencies), 3)
    )
    write_h5parm(path, table, CENTRE, CHANNELS, "run", dumps)
    return np.searchsorted(starts, dumps, "right")


def gains_on_a_grid(path, times, step):
    file = H5parm(path, CONTENTS.antennas, CENTRE, lambda: times, step)
    return file.gains(times, CHANNELS[0], np.ones(len(times), int), "X")[:, 0].tolist()


def test_a_tie_is_broken_on_an_even_grid_whatever_the_rounding_of_a_time(tmp_path):
    """DP3 looks gains up at the first time plus a multiple of the interval."""
    write_counting_gains(path := tmp_path / "g.h5", 5e9 + 8.0 * np.arange(4), 0)
    for rounding in (0, 1e-6, -1e-6):
        assert gains_on_a_grid(path, 5e9 + np.array([4.0, 20 + rounding]), 16) == [2, 3]


@pytest.mark.parametrize("rounding", [2e-6, -2e-6])
def test_no_dump_is_within_rounding_of_another_intervals_gains(tmp_path, rounding):
    dumps = 5e9 + 8.0 * np.arange(4) + [0, 0, 0, rounding]
    wanted = write_counting_gains(tmp_path / "g.h5", dumps, 24).tolist()
    for moved in (-1e-3, 1e-3):
        assert gains_on_a_grid(tmp_path / "g.h5", dumps + moved, 8) == wanted == [1, 1, 1, 2]


@pytest.mark.parametrize("has_mark", [True, False])
def test_a_dump_keeps_its_own_gains_in_an_earlier_file_that_left_it_no_margin(tmp_path, has_mark):
    write_counting_gains(path := tmp_path / "g.h5", 5e9 + np.array([8, 24 - 2e-6]), 0)
    with h5py.File(path, "a") as file:
        for name in ["skyfacet_has_margins"] if has_mark else list(file.attrs):  # as 30df955
            del file.attrs[name]
    dumps = 5e9 + np.array([0, 8, 16 - 4e-6, 24 - 2e-6])
    assert gains_on_a_grid(path, dumps, 8) == [1, 1, 1, 2]


def test_times_that_a_copy_has_rounded_still_have_their_gains():
    dumps = 5e9 + 10.0 * np.arange(4)
    contents = replace(CONTENTS, times=(dumps[0], dumps[-1]), dumps=tuple(dumps.tolist()))
    solving = GainSolveSetup.of(Calibration(seconds=0), [contents], Selection(dumps=(1, 3)))
    labels = dumps + np.array([0, -2e-5, 2e-5, 0]), np.array([[0, 1]] * 4)
    sampling = Sampling(np.ones((4, 3)), CHANNELS[0], np.arange(4), 0, 0, *labels)
    found = _corrections(GainTable(solving.intervals, row), sampling)[:, 0]
    assert (found != 0).tolist() == [False, True, True, False]


@pytest.mark.parametrize("step", [10, 0.1])
def test_solved_dumps_of_a_deleted_observation_keep_their_gains_though_times_wander(tmp_path, step):
    dumps = 5e9 + step * np.arange(8)
    contents = replace(CONTENTS, times=(dumps[0], dumps[-1]), dumps=tuple(dumps.tolist()))
    solving = GainSolveSetup.of(Calibration(seconds=0), [contents], Selection(dumps=(1, 5)))
    beside = _times_beside(solving.intervals.times, False)
    write_h5parm(tmp_path / "g.h5", GainTable(solving.intervals, row), CENTRE, CHANNELS, "", beside)
    file = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE)
    for wander in (-0.01, 0.01):
        gains = file.gains(dumps + wander, CHANNELS[0], np.ones(8, int), "X")
        np.testing.assert_allclose(gains[:, 0], [0, 2, 2, 2, 2, 0, 0, 0])


@pytest.mark.parametrize("chain", [False, True])
@pytest.mark.parametrize("is_older", [False, True])
def test_a_window_between_those_that_were_solved_gets_no_gains(tmp_path, chain, is_older):
    solving = GainSolveSetup.of(Calibration(), [CONTENTS], Selection(windows=(0, 2)))
    solving = replace(solving, windows=()) if is_older else solving
    solved = [True, False, True, False]
    assert [solving.covers(CONTENTS, Selection(windows=(n,))) for n in range(4)] == solved
    table = GainTable(solving.intervals, row)
    if chain:
        table = ChainTable(solving.intervals, row, BandpassBins(solving.bins))
    table.solved_spans = solving.solved_spans
    labels = np.array([5e9]), np.array([[0, 1]])
    sampling = Sampling(np.ones((1, 3)), CHANNELS.ravel(), np.arange(1), 0, 0, *labels)
    np.testing.assert_allclose(_corrections(table, sampling)[0], np.repeat(solved, 4) / 2, 1e-6)
    write_h5parm(tmp_path / "g.h5", table, CENTRE, CHANNELS, "run")
    np.testing.assert_allclose(read(tmp_path / "g.h5")[1], 2 * np.repeat(solved, 4), 1e-6)


@pytest.mark.parametrize("chain", [False, True])
@pytest.mark.parametrize("through", ["the run", "an H5parm", "another program"])
def test_a_window_that_overlaps_a_solved_one_gets_no_gains(tmp_path, through, chain):
    wide, narrow = CHANNELS[0], CHANNELS[0, 1] + 1e4 * np.arange(4)
    windows = WINDOWS[0], Window(1, tuple(narrow.tolist()), (1e4,) * 4)
    contents = replace(CONTENTS, windows=windows)
    solving = GainSolveSetup.of(Calibration(), [contents], Selection(windows=(0,)))
    assert [solving.covers(contents, Selection(windows=(n,))) for n in range(2)] == [True, False]
    table = GainTable(solving.intervals, row)
    if chain:
        table = ChainTable(solving.intervals, row, BandpassBins(solving.bins))
    table.solved_spans, table.limits = solving.solved_spans, solving.limits
    write_h5parm(tmp_path / "g.h5", table, CENTRE, [wide, narrow], "run")
    if through == "another program":  # which can only give a frequency of both windows its gain
        narrow = narrow[1:]
        with h5py.File(tmp_path / "g.h5", "r+") as file:
            del file["sol000/skyfacet_unsolved_windows"]
    labels = np.array([5e9]), np.array([[0, 1]])
    for channels, is_solved in ((wide, True), (narrow, False)):
        gains = _corrections(
            table, Sampling(np.ones((1, 3)), channels, np.arange(1), 0, 0, *labels)
        )
        if through != "the run":
            file = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE)
            gains = file.gains(labels[0], channels, np.arange(1), "X")
        assert ((np.nan_to_num(gains) != 0) == is_solved).all()


@pytest.mark.parametrize("through", ["the run", "an H5parm"])
def test_gains_whose_windows_are_not_recorded_reach_only_those_that_they_show(tmp_path, through):
    narrow, wide = CHANNELS[0, 1] + 1e4 * np.arange(1, 5), CHANNELS[0]
    windows = Window(0, tuple(narrow.tolist()), (1e4,) * 4), replace(WINDOWS[0], number=1)
    contents, chosen = replace(CONTENTS, windows=windows), Selection(windows=(1,))
    solving = replace(
        GainSolveSetup.of(Calibration(), [contents], chosen),
        **{"windows": (), "unsolved_windows": (), "unchecked": chosen},
    )
    info = SimpleNamespace(solving=solving, product="gains", tiles=1, chain=None, direction=CENTRE)
    api = SimpleNamespace(gain_tile=lambda *_, **__: row(0).tobytes(), contents=lambda _: contents)
    api.observation = lambda _: SimpleNamespace(pointing=None)
    table, labels = fetch_gain_table(api, "run", info), (np.array([5e9]), np.array([[0, 1]]))
    write_h5parm(tmp_path / "g.h5", table, CENTRE, [wide], "run")
    target = Destination("obs", range(1), Correction("CORRECTED_DATA", None))
    for channels, is_solved in ((wide, True), (narrow, False)):
        if through == "the run":
            sampling = Sampling(np.ones((1, 3)), channels, np.arange(1), 0, 0, *labels)
            gains = with_gains(api, target, table, info, peel=False).gains(sampling)
        else:
            file = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE)
            gains = file.gains(labels[0], channels, np.arange(1), "X")
        assert ((gains != 0) == is_solved).all()


@pytest.mark.parametrize("name", ["POINTING", "\N{GREEK SMALL LETTER ALPHA} Cen", "\u661f" * 64])
def test_a_direction_may_have_any_name(tmp_path, name):
    solving = GainSolveSetup.of(Calibration(), [CONTENTS])
    directions = [Direction(name, 0.01, 0.0, ())]
    table = ChainTable(solving.intervals, row, BandpassBins(solving.bins), None, directions)
    write_h5parm(tmp_path / "g.h5", table, CENTRE, CHANNELS, "run")
    with h5py.File(tmp_path / "g.h5") as file:
        centre, own = (each.decode() for each in file["sol000/phase000/dir"])
    assert centre != own == name
    np.testing.assert_allclose(read(tmp_path / "g.h5")[1], 2, 1e-6)


@pytest.mark.parametrize("chain", [False, True])
@pytest.mark.parametrize("offset", [4, 4.5])
def test_trimmed_channels_get_no_gains_from_a_window_that_overlaps_them(tmp_path, offset, chain):
    first = 1e9 + 1e6 * np.arange(8)
    channels = first, first[::-1] + offset * 1e6
    windows = tuple(Window(n, tuple(own.tolist()), (1e6,) * 8) for n, own in enumerate(channels))
    contents, chosen = replace(CONTENTS, windows=windows), Selection(channels=(1, 6))
    solving = GainSolveSetup.of(Calibration(), [contents], chosen)
    assert solving.covers(contents, chosen)
    assert not solving.covers(contents, Selection(windows=(0,), channels=(1, 8)))
    info = SimpleNamespace(solving=solving, product="gains", tiles=1, chain=None)
    table = fetch_gain_table(SimpleNamespace(gain_tile=lambda *_, **__: row(0).tobytes()), "", info)
    if chain:
        table = ChainTable(solving.intervals, row, BandpassBins(solving.bins))
        table.solved_spans, table.limits = solving.solved_spans, solving.limits
    write_h5parm(tmp_path / "g.h5", table, CENTRE, channels, "run")
    file = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE)
    labels = np.array([5e9]), np.array([[0, 1]])
    for own in channels:
        wanted = chosen.wanted(0, 0, own)
        [written] = _corrections(table, Sampling(np.ones((1, 3)), own, np.arange(1), 0, 0, *labels))
        [read] = file.gains(labels[0], own, np.arange(1), "X", slice(1, 8))
        assert (written != 0).tolist() == wanted and (read != 0).tolist() == wanted[1:]


def test_our_own_file_gives_the_whole_fields_gains_wherever_it_was_solved(tmp_path):
    def with_direction(_):
        solutions = np.zeros(3, chain_dtype(1))
        solutions["gain"], solutions["directions"][..., 0] = 2, 1
        return solutions

    solving = GainSolveSetup.of(Calibration(), [CONTENTS])
    directions = [Direction("at the data's centre", -0.01, 0.0, ())]
    bins = BandpassBins(solving.bins)
    table = ChainTable(solving.intervals, with_direction, bins, None, directions)
    write_h5parm(tmp_path / "g.h5", table, (CENTRE[0] + 0.01, CENTRE[1]), CHANNELS, "run")
    np.testing.assert_allclose(read(tmp_path / "g.h5")[1], 2, 1e-6)


@pytest.mark.parametrize("chain", [False, True])
def test_one_nights_band_is_flagged_at_the_other_nights_times(tmp_path, chain):
    nights = np.array([5e9, 5e9 + 1e5])
    contents = [
        Contents((WINDOWS[n],), (t, t), (t,), CONTENTS.antennas) for n, t in enumerate(nights)
    ]
    solving = GainSolveSetup.of(Calibration(), contents)
    info = SimpleNamespace(solving=solving, product="gains", tiles=2, chain=None)
    table = fetch_gain_table(SimpleNamespace(gain_tile=lambda *_, **__: row(0).tobytes()), "", info)
    if chain:
        table = ChainTable(solving.intervals, row, BandpassBins(solving.bins))
        table.coverage = solving.coverage
    write_h5parm(tmp_path / "g.h5", table, CENTRE, CHANNELS[:2], "run", nights)
    file = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE)
    gains = file.gains(nights, CHANNELS[:2].ravel(), np.ones(2, int), "X")
    np.testing.assert_allclose(gains, 2 * np.eye(2).repeat(4, axis=1), 1e-6)


def test_an_averaged_copy_of_a_trimmed_window_gets_no_gains_from_one_that_overlaps_it(tmp_path):
    channels = 1e9 + 1e6 * (np.arange(16) + np.array([[0], [8]]))
    windows = tuple(Window(n, tuple(own.tolist()), (1e6,) * 16) for n, own in enumerate(channels))
    contents = replace(CONTENTS, windows=windows)
    solving = GainSolveSetup.of(Calibration(), [contents], Selection(channels=(2, 14)))
    table = GainTable(solving.intervals, row)
    table.solved_spans, table.limits = solving.solved_spans, solving.limits
    write_h5parm(tmp_path / "g.h5", table, CENTRE, channels, "run")
    file = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE)
    averaged = channels[0].reshape(8, 2).mean(axis=1)
    [gains] = file.gains(np.array([5e9]), averaged, np.arange(1), "X")
    assert (gains != 0).tolist() == [False, *[True] * 6, False]
    copy = replace(CONTENTS, windows=(Window(0, tuple(averaged.tolist()), (2e6,) * 8),))
    assert [solving.covers(copy, Selection(channels=(1, stop))) for stop in (7, 8)] == [True, False]


@pytest.mark.parametrize(
    ("chosen", "wanted"),
    [
        (Selection(channels=(2, 14)), [[False, *[True] * 6, False]] * 2),
        (Selection(windows=(1,)), [[False] * 8, [True] * 8]),
    ],
)
def test_111f88ecs_gains_do_not_reach_an_averaged_copy_from_a_window_that_overlaps_it(
    tmp_path, chosen, wanted
):
    channels = 1e9 + 1e6 * (np.arange(16) + np.array([[0], [3]]))
    windows = tuple(Window(n, tuple(own.tolist()), (1e6,) * 16) for n, own in enumerate(channels))
    solving = GainSolveSetup.of(Calibration(), [replace(CONTENTS, windows=windows)], chosen)
    table = GainTable(solving.intervals, row)
    table.solved_spans, table.limits = solving.solved_spans, solving.limits
    write_h5parm(tmp_path / "g.h5", table, CENTRE, channels, "run")
    with h5py.File(tmp_path / "g.h5", "a") as written:
        del written["sol000/skyfacet_whole_windows"]
    file = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE)
    for averaged, own in zip(channels.reshape(2, 8, 2).mean(axis=2), wanted, strict=True):
        [gains] = file.gains(np.array([5e9]), averaged, np.arange(1), "X")
        assert (gains != 0).tolist() == own
        assert replace(solving, whole_windows=()).limits.allow(averaged.tolist()) == own


def test_our_own_lone_solution_is_refused_for_a_neighbouring_band(tmp_path):
    solving = GainSolveSetup.of(Calibration(), [replace(CONTENTS, windows=WINDOWS[:1])])
    write_h5parm(tmp_path / "g.h5", GainTable(solving.intervals, row), CENTRE, CHANNELS[:1], "run")
    file, used = H5parm(tmp_path / "g.h5", CONTENTS.antennas, CENTRE), np.ones(4, bool)
    file.check_coverage(CHANNELS[0] + 4e5, used, np.arange(3))
    with pytest.raises(BadInputError, match="1020 to 1023 MHz"):
        file.check_coverage(CHANNELS[1], used, np.arange(3))


def write_as_the_disk_fills(folder):
    """The room is there when it is sought, and gone when HDF5 needs it."""
    table = GainTable(GainSolveSetup.of(Calibration(), [CONTENTS], Selection()).intervals, row)
    write_h5parm(whole := Path(folder, "g.h5"), table, CENTRE, CHANNELS, "run")
    size, os.posix_fallocate = whole.stat().st_size, lambda *_: None
    whole.unlink()
    for free in range(100, size, 1500):
        resource.setrlimit(resource.RLIMIT_FSIZE, (free, resource.RLIM_INFINITY))
        with pytest.raises(BadInputError, match="free space"):
            write_h5parm(whole, table, CENTRE, CHANNELS, "run")


def test_a_disk_that_fills_under_hdf5_is_an_ordinary_error(tmp_path):
    code = f"import {__name__} as t; t.write_as_the_disk_fills('{tmp_path}')"
    ended = subprocess.run(
        [sys.executable, "-c", code], cwd=Path(__file__).parents[2], capture_output=True, text=True
    )
    assert (ended.returncode, ended.stderr) == (0, "")
    assert not list(tmp_path.iterdir())
