"""An empty, stale, damaged or full cache, or a slow disk under it, costs only time."""

import multiprocessing
import os
import shutil
import threading
from pathlib import Path

import numpy as np
import pytest

from skyfacet.errors import DamagedError
from skyfacet.store import cache, checksum
from skyfacet.store.cache import CacheFolder, ChunkCache, CountingReader
from skyfacet.store.memory import MemoryStore

SIZES = 100, 5000, 1_100_000
CHUNK = sum(SIZES)
ON_DISK = sum(size + -size % 4096 for size in SIZES)


@pytest.fixture(autouse=True)
def roomy_and_patient(monkeypatch: pytest.MonkeyPatch) -> None:
    """The outcome must not depend on how full or how busy this machine's disk is."""
    settings = {"MIN_FREE_BYTES": 0, "MIN_FREE_SHARE": 0, "PATIENCE_SECONDS": 60, "REST_SECONDS": 0}
    for name, value in settings.items():
        monkeypatch.setattr(cache, name, value)


def hits(
    disk: cache.CacheDisk | ChunkCache, chunks: int = 3, name: str = "a", seed: int = 0
) -> float:
    """Read an observation, check every byte, and return how many chunks came from the cache."""
    store = MemoryStore()
    reader = CountingReader(disk if isinstance(disk, ChunkCache) else ChunkCache(disk, 2))
    for index in range(chunks):
        generator, key = np.random.default_rng([seed, index]), f"observations/{name}/chunks/{index}"
        sections = [generator.bytes(size) for size in SIZES]
        store.put(key, b"before", *sections)
        ranges = [(len(section), checksum(section)) for section in sections]
        assert list(map(bytes, reader(store, key, 6, ranges))) == sections
    counts = reader.take_counts()
    assert counts["cache_read_bytes"] + counts["store_read_bytes"] == chunks * CHUNK
    return counts["cache_read_bytes"] / CHUNK


def entries(root: Path) -> list[Path]:
    return sorted(root.glob("*/*"))


def held(root: Path) -> int:
    return sum(path.stat().st_size for path in entries(root))


def test_it_is_filled_by_the_first_read_and_is_private(tmp_path: Path) -> None:
    root = tmp_path / "cache"
    root.mkdir(0o755)
    assert [hits(CacheFolder(root, None)) for _ in range(2)] == [0, 3]
    assert not any(path.stat().st_mode & 0o077 for path in (root, *root.rglob("*")))


def test_a_folder_that_is_a_link_is_not_written_to(tmp_path: Path) -> None:
    (tmp_path / "elsewhere").mkdir()
    (tmp_path / "cache").symlink_to(tmp_path / "elsewhere")
    assert [hits(CacheFolder(tmp_path / "cache", None)) for _ in range(2)] == [0, 0]
    assert not list((tmp_path / "elsewhere").iterdir())


def test_it_may_be_emptied_while_it_is_in_use(tmp_path: Path) -> None:
    disk = CacheFolder(tmp_path / "cache", 3 * ON_DISK)
    hits(disk)
    shutil.rmtree(tmp_path / "cache")
    assert [hits(disk), hits(disk)] == [0, 3]


def test_entries_for_other_bytes_under_the_same_keys_are_not_used(tmp_path: Path) -> None:
    disk = CacheFolder(tmp_path, None)
    assert [hits(disk, seed=seed) for seed in (1, 2)] == [0, 0]


@pytest.mark.parametrize("damage", ["flipped", "cut", "empty", "swapped"])
def test_damaged_entries_are_replaced(tmp_path: Path, damage: str) -> None:
    disk = CacheFolder(tmp_path, 3 * ON_DISK)
    hits(disk)
    paths = sorted(entries(tmp_path), key=lambda path: path.stat().st_size)
    contents = [path.read_bytes() for path in paths]
    for place, (path, data) in enumerate(zip(paths, contents, strict=True)):
        flipped, other = bytes([data[0] ^ 1]) + data[1:], contents[place // 3 * 3 + (place + 1) % 3]
        path.write_bytes(
            {"flipped": flipped, "cut": data[:50], "empty": b"", "swapped": other}[damage]
        )
    (tmp_path / ".ledger").write_bytes(b"rot")
    assert [hits(disk), hits(disk)] == [0, 3]


def test_damage_in_the_store_is_reported_and_not_kept(tmp_path: Path) -> None:
    store, reader = MemoryStore(), CountingReader(ChunkCache(CacheFolder(tmp_path, None), 1))
    store.put("observations/a/0", b"rot")
    with pytest.raises(DamagedError):
        reader(store, "observations/a/0", 0, [(3, checksum(b"abc"))])
    assert not entries(tmp_path)


def test_an_observation_that_is_too_large_keeps_the_part_that_fits(tmp_path: Path) -> None:
    disk = CacheFolder(tmp_path, 2 * ON_DISK)
    assert [hits(disk, 5) for _ in range(3)] == [0, 2, 2]
    assert held(tmp_path) == 2 * ON_DISK


def test_only_an_unused_observation_makes_way_for_another(tmp_path: Path) -> None:
    disk = CacheFolder(tmp_path, 6 * ON_DISK)
    assert [hits(disk, name=name) for name in "abcc"] == [0, 0, 0, 0]
    for name in "ab":
        os.utime(tmp_path / f"observations-{name}", (0, 0))
    assert [hits(disk, name=name) for name in "accab"] == [3, 0, 3, 3, 0]
    assert held(tmp_path) == 6 * ON_DISK


def test_a_users_own_files_are_never_evicted(tmp_path: Path) -> None:
    (own := tmp_path / "night-1" / "part.ms").parent.mkdir()
    own.write_bytes(bytes(3 * ON_DISK))
    os.utime(own.parent, (0, 0))
    assert [hits(CacheFolder(tmp_path, 3 * ON_DISK)) for _ in range(2)] == [0, 3]
    assert own.exists()


def test_it_leaves_room_on_its_disk(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(cache, "MIN_FREE_SHARE", 1)
    assert [hits(CacheFolder(tmp_path, None)) for _ in range(2)] == [0, 0]
    assert not entries(tmp_path)


def test_a_disk_that_fills_up_leaks_no_room(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    disk = CacheFolder(tmp_path, 3 * ON_DISK)
    with monkeypatch.context() as full:
        full.setattr(os, "write", lambda *_: 0)
        assert [hits(disk), hits(disk)] == [0, 0]
    assert not entries(tmp_path)
    assert [hits(disk), hits(disk)] == [0, 3]


def _fill(root: Path, name: str) -> None:
    cache.MIN_FREE_BYTES = cache.MIN_FREE_SHARE = 0
    hits(CacheFolder(root, 10 * ON_DISK), 12, name)


def test_the_bound_holds_for_several_processes(tmp_path: Path) -> None:
    with multiprocessing.get_context("spawn").Pool(4) as processes:
        processes.starmap(_fill, [(tmp_path, name) for name in "abcd"])
    assert 9 * ON_DISK <= held(tmp_path) <= 10 * ON_DISK


@pytest.mark.parametrize("method", ["read", "write"])
def test_a_disk_that_hangs_is_waited_for_once(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    disk, mended, calls = CacheFolder(tmp_path, None), threading.Event(), []
    shared = ChunkCache(disk, 2)
    with monkeypatch.context() as hanging:
        hanging.setattr(cache, "PATIENCE_SECONDS", 0.05)
        hanging.setattr(disk, method, lambda *_: calls.append(mended.wait(60)))
        assert [hits(shared), hits(shared)] == [0, 0]
        assert not calls
        mended.set()
    assert any(hits(shared) == 3 for _ in range(100))
    assert len(calls) == 1


def test_a_reader_says_how_much_it_could_not_keep(tmp_path: Path) -> None:
    store, data = MemoryStore(), bytes(4096)
    reader = CountingReader(ChunkCache(CacheFolder(tmp_path, len(data)), 2))
    for name, uncached in (("fits", 0), ("too-many", len(data)), ("fits", 0)):
        store.put(key := f"observations/a/chunks/{name}", data)
        reader(store, key, 0, [(len(data), checksum(data))])
        assert reader.take_counts()["uncached_bytes"] == uncached


def test_a_reader_that_fills_no_cache_still_takes_what_is_there(tmp_path: Path) -> None:
    store, key = MemoryStore(), "observations/a/chunks/0"
    sections, shared = [b"weights", b"visibilities"], ChunkCache(CacheFolder(tmp_path, None), 2)
    store.put(key, *sections)
    ranges = [(len(each), checksum(each)) for each in sections]
    CountingReader(shared)(store, key, 0, ranges[:1])
    reader = CountingReader(shared, fills=False)
    assert list(map(bytes, reader(store, key, 0, ranges))) == sections
    counts = {"cache_read_bytes": 7, "store_read_bytes": 12, "uncached_bytes": 12}
    assert reader.take_counts() == counts
    assert len(entries(tmp_path)) == 1


def test_room_is_taken_in_lots_and_what_is_left_is_given_back(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def ledger() -> int:
        with disk._locked_size_ledger() as sizes:
            return sum(sizes.values())

    timers, disk = [], CacheFolder(tmp_path, 2**33)
    monkeypatch.setattr(threading.Timer, "start", lambda timer: timers.append(timer))
    assert [hits(disk, 10), hits(disk, 10)] == [0, 10]
    [timer] = timers
    assert ledger() > held(tmp_path) == 10 * ON_DISK
    timer.function(*timer.args)
    assert ledger() == held(tmp_path)
