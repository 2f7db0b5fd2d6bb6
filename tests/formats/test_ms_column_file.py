"""The threads that write a new column, which a trial under strace does not see."""

import errno
import fcntl
import multiprocessing
import os
import signal
import threading
from itertools import count

import numpy as np
import pytest

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import column_file, row_sorter, write_model_column
from tests.formats.test_ms_model import assert_model, predictions
from tests.formats.test_ms_swap import files
from tests.support.measurement_sets import Setup, build, store_cells

SETUPS = [Setup(np.linspace(1e9, 2e9, 101) + 1e9 * each) for each in range(2)]


def make_small(patch):
    patch.setattr(column_file, "_BLOCK_BYTES", 2**13)  # so that most rows lie across two
    patch.setattr(row_sorter, "SLAB_SAMPLES", 3000)


@pytest.fixture
def path(tmp_path, monkeypatch):
    make_small(monkeypatch)
    path = build(tmp_path / "a.ms", SETUPS)
    write_model_column(path, predictions(path))
    return path


def at_write(patch, number, fault):
    """Call `fault` in place of one write, counted from 0. Return the counter of all writes."""
    write, counter = os.pwrite, count()

    def writing(*arguments):
        is_ours = threading.current_thread() is not threading.main_thread()
        return fault(*arguments) if is_ours and next(counter) == number else write(*arguments)

    patch.setattr(os, "pwrite", writing)
    return counter


def no_room(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def test_a_full_disk_in_any_thread_leaves_the_set_as_it_was(path):
    predicted = predictions(path, gain=2)
    with pytest.MonkeyPatch.context() as patch:
        counter = at_write(patch, None, None)
        write_model_column(path, predictions(path))
    before, writes, threads = files(path), next(counter), threading.active_count()
    assert writes > 60
    for number in range(writes)[::-9]:
        with pytest.MonkeyPatch.context() as patch, pytest.raises(BadInputError, match="space"):
            at_write(patch, number, no_room)
            write_model_column(path, predicted)
        assert files(path) == before and not (path / "skyfacet.partial").exists()
        assert threading.active_count() <= threads


def export_and_die(path, number):
    make_small(patch := pytest.MonkeyPatch())
    at_write(patch, number, lambda *_: os.kill(os.getpid(), signal.SIGKILL))
    write_model_column(path, predictions(path, gain=2))


@pytest.mark.parametrize("number", [3, 60])
def test_a_kill_in_a_writing_thread_leaves_the_earlier_model(path, number):
    child = multiprocessing.get_context("spawn").Process(target=export_and_die, args=(path, number))
    child.start()
    child.join()
    assert child.exitcode == -signal.SIGKILL
    assert_model(path, SETUPS, [1])
    write_model_column(path, predictions(path, gain=3))
    assert_model(path, SETUPS, [3])


def test_writes_may_be_short_and_need_not_be_direct(path, monkeypatch):
    write = os.pwrite

    def writing(descriptor, data, offset):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            raise OSError(errno.EINVAL, os.strerror(errno.EINVAL))
        is_ours = threading.current_thread() is not threading.main_thread()
        return write(descriptor, data[:1001] if is_ours else data, offset)

    monkeypatch.setattr(os, "pwrite", writing)
    write_model_column(path, predictions(path, gain=2))
    assert_model(path, SETUPS, [2])


def test_a_column_that_casacore_would_misread_is_not_committed(path, monkeypatch):
    class Misplaced(column_file.SharedFile):
        def write(self, data: memoryview, offset: int) -> None:
            super().write(data, offset + 4096)

    before = files(path)
    monkeypatch.setattr(column_file, "SharedFile", Misplaced)
    with pytest.raises(BadInputError, match="not read as it was written"):
        write_model_column(path, predictions(path, gain=2))
    assert files(path) == before


def export(path):
    write_model_column(path, predictions(path))


@pytest.mark.parametrize("option", ["mmap", "buffer"])
def test_a_users_casarc_may_choose_how_tiles_are_written(tmp_path, monkeypatch, option):
    """A column with no fixed shape, as CASA makes it, grows as it is written."""
    path = build(tmp_path / "a.ms", SETUPS, rows=1100)
    store_cells(path, "MODEL_DATA", "TiledShapeStMan")
    (tmp_path / "casarc").write_text(f"table.tsm.option: {option}\n")
    monkeypatch.setenv("CASARCFILES", str(tmp_path / "casarc"))
    child = multiprocessing.get_context("spawn").Process(target=export, args=[path])
    child.start()
    child.join()
    assert child.exitcode == 0
    assert_model(path, SETUPS, [1])
