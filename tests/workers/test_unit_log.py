"""A gridder's log gives back exactly what was gridded, or says that it is gone."""

import mmap
import os
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import count
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import pytest

from skyfacet.data.sparse import SparseFloats
from skyfacet.operations import Density, ResidualAndSolve
from skyfacet.operations.contributions import Gridding
from skyfacet.planning.shards import WHOLE_FACET, Shards
from skyfacet.scheduler.messages import WorkAbandonedError
from skyfacet.science.calibration import Calibration, Refinement
from skyfacet.science.weighting import Weighting
from skyfacet.state.artifacts import refs_in
from skyfacet.state.records import SimulationSpec
from skyfacet.system.machine import UNIT_LOG
from skyfacet.transform import Unit, Workspace
from skyfacet.workers import unit_log
from skyfacet.workers.peers import MESSAGE_BYTES
from skyfacet.workers.unit_log import UnitLog
from tests.support.clusters import wait_for
from tests.support.inline import WHOLE, InlineCluster
from tests.support.plans import TINY, plan_of, simulation_of


@pytest.fixture(scope="module")
def unit() -> Gridding:
    plan, chunk = plan_of(TINY), simulation_of(TINY).chunk(0)
    transform = Unit(plan.layout, [chunk.sampling], "invert", Workspace(), plan.sample_bytes)
    images = transform.invert([chunk])
    return Gridding(plan.layout, transform.tally, transform.subgrids, images)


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
        unit.cut([1, 2], 0, WHOLE_FACET, MESSAGE_BYTES),
    )
    assert (logged.subgrids, logged.tally, logged.last) == (fresh.subgrids, fresh.tally, fresh.last)
    assert all(map(np.array_equal, logged.contributions, fresh.contributions))

    assert files_in(tmp_path) and not list(tmp_path.iterdir())
    log.remove(5)
    wait_for(lambda: not files_in(tmp_path), "the file to be closed")
    with pytest.raises(WorkAbandonedError):
        log.cut(5, [1], 0)


@pytest.mark.parametrize("has_images", [True, False])
def test_each_facet_gets_its_own_sums_from_the_log_once(log, writer, unit, has_images):
    records = np.ones(3, [("place", "<u4"), ("value", "<c8")])
    sums = [None, SparseFloats.of(np.arange(9.0)), (records, np.empty((0, 2))), np.eye(4)[::2]]
    unit = replace(unit, sums=sums) if has_images else Gridding(unit.layout, unit.tally, sums=sums)
    assert log.add(5, unit, 1.0)
    settle(writer)
    message = log.cut(5, [3, 1, 0, 2], 0)
    assert message.last and message.subgrids == list(unit.subgrids)
    np.testing.assert_equal(message.sums, [sums[3], sums[1], None, sums[2]])
    assert isinstance(message.sums[1], SparseFloats)
    shards = Shards(facets=4, sub_bands=1)
    assert not log.cut(5, [1], 0, shards.holding(5)).sums


@pytest.mark.parametrize("kind", ["solve", "refine", "density"])
def test_a_pass_that_is_replayed_from_the_log_stores_the_same_bytes(log, writer, kind, monkeypatch):
    options = {"antennas": 8, "dumps": 2, "channels": 8, "size": 120, "gain_phase": 20}
    cluster, attempts = InlineCluster(SimulationSpec("standin", 2, options), 4, 2), count()
    solver = cluster.solver(Calibration(), refinement=Refinement() if kind == "refine" else None)
    solve = ResidualAndSolve(model=cluster.model(cluster.simulation.model(*WHOLE)), solver=solver)
    operation = Density(weighting=Weighting("uniform")) if kind == "density" else solve
    grid = type(operation).grid

    def by_way_of_log(self, unit):
        attempt, made = next(attempts), grid(self, unit)
        assert log.add(attempt, made, 1e6)
        settle(writer)
        return SimpleNamespace(tally=made.tally, cut=lambda *asked: log.cut(attempt, *asked[:3]))

    def checksums() -> list[str]:
        return [ref.checksum for ref in refs_in(cluster.run(operation).read(cluster.store))]

    fresh = checksums()
    monkeypatch.setattr(type(operation), "grid", by_way_of_log)
    assert fresh and checksums() == fresh and next(attempts) == 2


def test_a_unit_whose_sums_are_damaged_is_gone(log, writer, unit, tmp_path):
    log.add(5, Gridding(unit.layout, unit.tally, sums=[np.ones(1000)]), 1.0)
    settle(writer)
    with files_in(tmp_path)[0].open("r+b") as file:
        file.seek(4000)
        file.write(b"other sums")
    with pytest.raises(WorkAbandonedError):
        log.cut(5, [0], 0)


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
    fresh = unit.cut([0], 0, WHOLE_FACET, MESSAGE_BYTES)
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
        fresh = unit.cut(facets, 0, WHOLE_FACET, MESSAGE_BYTES)
        assert all(map(np.array_equal, log.cut(5, facets, 0).contributions, fresh.contributions))
        whole = sum(image.nbytes for image in unit.images[: len(fresh.subgrids)])
        assert sum(sizes) == whole if len(facets) > 1 else sum(sizes) < 0.8 * whole
