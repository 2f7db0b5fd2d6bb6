"""A gridder's log gives back exactly what was gridded, or says that it is gone."""

import mmap
import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

from skyfacet.operations.base import SubgridImages
from skyfacet.scheduler.messages import WorkAbandonedError
from skyfacet.system.machine import UNIT_LOG
from skyfacet.transform import Unit, Workspace
from skyfacet.workers import unit_log
from skyfacet.workers.unit import extract_contributions
from skyfacet.workers.unit_log import UnitLog
from tests.support.clusters import wait_for
from tests.support.plans import TINY, plan_of, simulation_of


@pytest.fixture(scope="module")
def unit() -> SubgridImages:
    plan, chunk = plan_of(TINY), simulation_of(TINY).chunk(0)
    transform = Unit(plan.layout, [chunk.sampling], "invert", Workspace(), plan.sample_bytes)
    images = transform.invert([chunk])
    return SubgridImages(plan.layout, transform.subgrids, images, transform.tally)


@pytest.fixture
def writer() -> Iterator[ThreadPoolExecutor]:
    with ThreadPoolExecutor(1) as pool:
        yield pool


@pytest.fixture
def log(writer, tmp_path, monkeypatch) -> UnitLog:
    monkeypatch.setenv(UNIT_LOG, str(tmp_path))
    monkeypatch.setattr(unit_log, "_is_in_memory", lambda _: False)
    monkeypatch.setattr(unit_log, "has_room", lambda *_: True)
    return UnitLog(writer)


def settle(writer: ThreadPoolExecutor) -> None:
    writer.submit(int).result()


def files_in(folder: Path) -> list[Path]:
    links = [Path(f"/proc/self/fd/{n}") for n in range(psutil.Process().num_fds() + 100)]
    return [link for link in links if os.path.realpath(link).startswith(f"{folder}/")]


def test_a_logged_unit_is_cut_as_it_was_in_memory_until_it_is_removed(log, writer, unit, tmp_path):
    assert log.add(5, unit, 1.0)
    settle(writer)
    log.free_memory(5)
    logged, fresh = (
        log.cut(5, [1, 2], 0),
        extract_contributions(unit, unit.images.__getitem__, [1, 2], 0),
    )
    assert (logged.subgrids, logged.tally, logged.last) == (fresh.subgrids, fresh.tally, fresh.last)
    assert all(map(np.array_equal, logged.contributions, fresh.contributions))

    assert files_in(tmp_path) and not list(tmp_path.iterdir())
    log.remove(5)
    wait_for(lambda: not files_in(tmp_path), "the file to be closed")
    with pytest.raises(WorkAbandonedError):
        log.cut(5, [1], 0)


@pytest.mark.parametrize("damage", ["overwritten", "truncated"])
def test_a_damaged_unit_is_gone(log, writer, unit, tmp_path, damage):
    log.add(5, unit, 1.0)
    settle(writer)
    with files_in(tmp_path)[0].open("r+b") as file:
        file.write(b"not an image") if damage == "overwritten" else file.truncate(12)
    with pytest.raises(WorkAbandonedError):
        log.cut(5, [1], 0)


def test_a_slow_disk_holds_neither_the_gridder_nor_its_memory(log, writer, unit):
    writer.submit((stalled := threading.Event()).wait)
    assert log.add(5, unit, 1.0)
    log.free_memory(5)
    assert not log.holds(5)
    stalled.set()


def test_a_full_disk_only_leaves_the_unit_out(log, writer, unit, monkeypatch):
    monkeypatch.setattr(os, "pwrite", lambda *_: 1)
    log.add(5, unit, 1.0)
    settle(writer)
    assert not log.holds(5)


def test_logging_takes_only_its_share_of_the_time(log, writer, unit, monkeypatch):
    monkeypatch.setattr(unit_log.time, "thread_time", count().__next__)  # a second for each unit
    assert log.add(1, unit, 1.0)
    settle(writer)
    assert not log.add(2, unit, 1.0)
    assert log.add(3, unit, 1 / unit_log.MAX_SHARE)


def test_blocks_that_the_disk_reserves_do_not_count_against_the_log(monkeypatch):
    disk = SimpleNamespace(total=250e9, used=30e9, free=23e9)
    monkeypatch.setattr(unit_log.shutil, "disk_usage", lambda _: disk)
    assert unit_log.has_room("folder", 10**9)
    assert not unit_log.has_room("folder", 20 * 10**9)


def test_images_that_straddle_the_staging_buffer_come_back_whole(log, writer, unit, monkeypatch):
    monkeypatch.setattr(unit_log, "STAGING_BYTES", 3 * mmap.PAGESIZE)
    fresh = extract_contributions(unit, unit.images.__getitem__, [0], 0)
    for attempt in range(3):
        assert log.add(attempt, unit, 100.0)
        settle(writer)
        assert all(map(np.array_equal, log.cut(attempt, [0], 0).contributions, fresh.contributions))


def test_only_the_rows_under_the_facets_are_read(log, writer, unit, monkeypatch):
    monkeypatch.setattr(unit_log, "BLOCK_BYTES", 1000)
    read, sizes = unit_log.LogSegment.read_into, []

    def counted(segment, buffer, offset):
        sizes.append(len(buffer))
        read(segment, buffer, offset)

    monkeypatch.setattr(unit_log.LogSegment, "read_into", counted)
    log.add(5, unit, 1.0)
    settle(writer)
    last = unit.layout.facet_count - 1
    for facets in [last, 0], *([facet] for facet in range(last + 1)):
        sizes.clear()
        fresh = extract_contributions(unit, unit.images.__getitem__, facets, 0)
        assert all(map(np.array_equal, log.cut(5, facets, 0).contributions, fresh.contributions))
        whole = sum(image.nbytes for image in unit.images[: len(fresh.subgrids)])
        assert sum(sizes) == whole if len(facets) > 1 else sum(sizes) < 0.8 * whole
