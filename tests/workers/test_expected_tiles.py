"""Tiles of a large table of gains come before they are needed, and once for each node."""

import fcntl
import os
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet import runtime
from skyfacet.errors import DamagedError
from skyfacet.operations import Invert, Psf, ResidualAndSolve
from skyfacet.operations.refine import facet_sums, screen_sums
from skyfacet.science.calibration import Calibration, Refinement
from skyfacet.science.calibration.screens import table
from skyfacet.state import gain_tiles, gains
from skyfacet.state.gain_tiles import TILES_AHEAD, TileOrder
from skyfacet.store import Ref, Store, cache, expect_shared, read_shared, write
from skyfacet.store.cache import CacheFolder, ChunkCache
from skyfacet.workers import shared_reads
from skyfacet.workers.shared_reads import sharing_store
from tests.operations.test_screens import behind_screens
from tests.support.inline import WHOLE
from tests.workers.test_shared_reads import DATA, NODES, Site


@pytest.fixture
def site(monkeypatch: pytest.MonkeyPatch) -> Iterator[Site]:
    settings = {"MIN_FREE_BYTES": 0, "MIN_FREE_SHARE": 0, "PATIENCE_SECONDS": 60}
    for name, value in settings.items():
        monkeypatch.setattr(cache, name, value)
    monkeypatch.setattr(shared_reads, "HEDGE_SECONDS", 60.0)
    with ThreadPoolExecutor(50) as threads:
        monkeypatch.setattr(runtime, "_current", made := Site(threads))
        yield made


def gridder(site: Site, folder: Path, job: str = "job", threads=None) -> Store:
    own = SimpleNamespace(id=job, relays=NODES, neighbour=NODES[0])
    disk = ChunkCache(CacheFolder(folder, None), 2)
    return sharing_store(site.store, own, threads=threads or ThreadPoolExecutor(2), disk=disk)


def read_expected(store: Store, ref: Ref) -> memoryview:
    expect_shared(store, [ref])
    return read_shared(store, ref)


@pytest.mark.parametrize("dead", [(), NODES])
def test_the_gridders_of_a_node_fetch_a_tile_once_in_a_job(site, tmp_path, dead):
    site.faults = dict.fromkeys(dead, "dead")
    assert read_expected(gridder(site, tmp_path), site.ref) == DATA
    site.sent.clear()
    found = read_expected(gridder(site, tmp_path), site.ref)
    assert found == DATA and found.readonly
    assert not site.sent and site.store.read_bytes == len(DATA)


def test_a_tile_that_the_disk_has_damaged_is_fetched_again(site, tmp_path):
    read_expected(store := gridder(site, tmp_path), site.ref)
    [entry] = tmp_path.glob("*/*")
    entry.write_bytes(DATA[::-1])
    assert read_expected(store, site.ref) == DATA


def test_the_next_job_finds_that_the_store_has_damaged_a_tile(site, tmp_path):
    read_expected(gridder(site, tmp_path), site.ref)
    site.store.objects["gains"] = DATA[::-1]
    with pytest.raises(DamagedError) as found:
        read_expected(gridder(site, tmp_path, "second"), site.ref)
    assert found.value.ref == site.ref


def test_an_object_that_nobody_expects_stays_off_the_disk(site, tmp_path):
    assert read_shared(gridder(site, tmp_path), site.ref) == DATA and not list(tmp_path.iterdir())


@pytest.mark.parametrize("is_running", [False, True])
def test_reads_that_nobody_takes_stay_within_their_memory(site, tmp_path, is_running):
    begun = []

    def submit(*_) -> Future:
        begun.append(future := Future())
        if is_running:
            future.set_running_or_notify_cancel()
        return future

    store = gridder(site, tmp_path, threads=SimpleNamespace(submit=submit))
    for number in range(9):
        expect_shared(store, [replace(site.ref, key=str(number))])
    live = sum(not each.cancelled() for each in begun)
    assert live == gain_tiles.AHEAD_BYTES // len(DATA) and len(begun) == (live if is_running else 9)


def test_each_of_two_readers_is_told_of_the_tiles_that_follow_its_own(site):
    named, refs = [], [write(site.store, str(each), b"12345678") for each in range(40)]
    store = SimpleNamespace(begin_shared=lambda some: named.append([int(e.key) for e in some]))
    order, tiles = TileOrder(store, refs, 4, room=8), np.r_[0:30, 0, 39:30:-1].tolist()
    order.expect(np.repeat(tiles, 2) * 2 + [0, 1] * len(tiles))
    places = [each for first in (0, 20) for each in 2 * [*range(first, first + 20)]]
    for place in places:
        order.before_reading(tiles[place])
    assert named == [tiles[place:][: 1 + TILES_AHEAD] for place in places]


class Noting:
    """A store that notes what a gridder expects of it, and what it reads."""

    def __init__(self, store: Store) -> None:
        self._store, self.ahead, self.asked = store, set[Ref](), Counter[Ref]()

    def __getattr__(self, name: str):
        return getattr(self._store, name)

    def begin_shared(self, refs: list[Ref]) -> None:
        self.ahead.update(refs[1:])

    def find_shared(self, ref: Ref) -> None:
        self.asked[ref] += 1


def test_passes_read_a_large_table_ahead_and_its_flags_once_and_are_the_same(monkeypatch):
    for module in (facet_sums, screen_sums):
        monkeypatch.setattr(module, "TILE_BYTES", 1)
    cluster, solved = behind_screens(facets=1, units=2, slope=0.5), None
    model = cluster.model(cluster.simulation.model(*WHOLE))
    solver = cluster.solver(Calibration(), refinement=Refinement(screens=True))
    for _ in range(3):
        solved = cluster.run(ResidualAndSolve(model=model, solver=solver, gains=solved))
    stored, store = solved.read(cluster.store).gains, cluster.store
    tiles, screens = stored.tiles[:-1], stored.screen_tiles[stored.chain.screen.sky_tiles :]
    again = ResidualAndSolve(model=model, solver=solver, gains=solved)
    passes = again, Invert(gains=solved), Psf(gains=solved)
    expected = [cluster.pixels(cluster.run(each)) for each in passes]
    for module in (gains, table):
        monkeypatch.setattr(module, "tile_cache_bytes", lambda _: tiles[0].size)
    for operation, pixels in zip(passes, expected, strict=True):
        cluster.store = noting = Noting(store)
        assert np.array_equal(cluster.pixels(cluster.run(operation)), pixels)
        if isinstance(operation, Psf):
            assert [noting.asked[each] for each in tiles] == [1, 1, 1]
        else:
            assert noting.ahead >= {*tiles[1:], *screens[1:]} and len(screens) == 3


def test_tiles_are_read_through_the_page_cache_and_chunks_are_not(site, tmp_path, monkeypatch):
    read_expected(store := gridder(site, tmp_path), site.ref)
    chunks, flags = ChunkCache(CacheFolder(tmp_path, None), 1), []
    chunks.add("chunk", 0, memoryview(DATA), site.ref.checksum)
    monkeypatch.setattr(fcntl, "fcntl", lambda *arguments: flags.append(arguments[-1]))
    assert read_expected(store, site.ref) == chunks.get("chunk", 0, len(DATA), site.ref.checksum)
    assert flags == [0, os.O_DIRECT]
