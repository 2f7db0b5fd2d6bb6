import errno
import mmap
import os
import resource
import shutil
from contextlib import suppress
from itertools import count
from pathlib import Path

import pytest

from skyfacet.errors import UnavailableError
from skyfacet.store import directory as directory_store
from skyfacet.store import find_damage, holds, read, write
from skyfacet.store.directory import ABANDONED_SECONDS, DirectoryStore


def files_in(root: Path) -> list[str]:
    return [path.name for path in root.rglob("*") if path.is_file()]


def test_data_is_synced_before_it_is_named_and_every_folder_after(tmp_path, monkeypatch):
    store, target = DirectoryStore(tmp_path), tmp_path / "a/b/c"
    target.parent.mkdir(parents=True)  # by a writer that has not synced them yet
    synced, fsync = [], os.fsync

    def record(descriptor: int) -> None:
        synced.append((os.fstat(descriptor), target.exists()))
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", record)
    store.put("a/b/c", b"data")
    (data, named_then), *_, (folder, named_last) = synced
    assert (data.st_ino, data.st_size, named_then) == (target.stat().st_ino, 4, False)
    assert (folder.st_ino, named_last) == (target.parent.stat().st_ino, True)
    assert {path.stat().st_ino for path in target.parents[:3]} <= {s.st_ino for s, _ in synced}


@pytest.mark.parametrize("start", [0, 1])
@pytest.mark.parametrize("size", [0, 5, 2**20, 2**20 + 5])
def test_what_is_put_past_the_cache_is_whole_wherever_it_starts_and_ends(tmp_path, start, size):
    store, pages = DirectoryStore(tmp_path, cache_puts=False), mmap.mmap(-1, 2**21)
    pages.write(os.urandom(len(pages)))
    store.put("a/b", memoryview(pages)[start : start + size])
    assert store.get("a/b") == pages[start : start + size]


def test_a_write_that_fails_midway_leaves_nothing(tmp_path):
    store = DirectoryStore(tmp_path)
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with pytest.raises(UnavailableError):
        try:
            resource.setrlimit(resource.RLIMIT_FSIZE, (1000, limits[1]))
            store.put("a/b", bytes(100_000))
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert files_in(tmp_path) == []


def test_a_failed_sync_is_not_acknowledged(tmp_path, monkeypatch):
    def fail(descriptor: int) -> None:
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    store = DirectoryStore(tmp_path)
    monkeypatch.setattr(os, "fsync", fail)
    with pytest.raises(UnavailableError, match="Input/output"):
        store.put("a/b", b"data")
    assert files_in(tmp_path) == []


def test_a_nearly_full_disk_refuses_puts_but_still_reads_and_deletes(tmp_path, monkeypatch):
    store = DirectoryStore(tmp_path)
    store.put("old", b"data")
    disk = shutil.disk_usage(tmp_path)._replace(total=2**40, free=directory_store.SLACK_BYTES + 10)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: disk)
    with pytest.raises(UnavailableError, match="full"):
        store.put("new", bytes(11))
    assert store.get("old") == b"data"
    store.delete("old")
    assert files_in(tmp_path) == []


def test_only_old_temporary_files_are_swept(tmp_path):
    store = DirectoryStore(tmp_path)
    old, recent = tmp_path / ".incoming/old", tmp_path / ".incoming/recent"
    old.touch()
    recent.touch()
    os.utime(old, (0, old.stat().st_mtime - ABANDONED_SECONDS - 60))
    store.put("object", b"")
    assert sorted(files_in(tmp_path)) == ["object", "recent"]
    assert list(store.keys("")) == ["object"]


def test_a_full_store_soon_deletes_the_files_of_killed_writers(tmp_path, monkeypatch):
    store = DirectoryStore(tmp_path)
    old, recent = tmp_path / ".incoming/old", tmp_path / ".incoming/recent"
    for path, age in (old, 60), (recent, -600):
        path.touch()
        os.utime(path, (0, path.stat().st_mtime - age))
    store.put("object", b"data")
    assert old.exists()
    disk = shutil.disk_usage(tmp_path)._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda path: disk)
    with pytest.raises(UnavailableError, match="full"):
        store.put("new", b"data")
    assert sorted(files_in(tmp_path)) == ["object", "recent"]


def test_a_put_succeeds_if_only_such_a_file_held_its_room(tmp_path, monkeypatch):
    store, old, disk = DirectoryStore(tmp_path), tmp_path / ".incoming/old", shutil.disk_usage("/")
    old.touch()
    os.utime(old, (0, old.stat().st_mtime - 60))
    monkeypatch.setattr(
        shutil, "disk_usage", lambda _: disk._replace(free=2**40 * (not old.exists()))
    )
    store.put("new", b"data")
    assert files_in(tmp_path) == ["new"]


def test_an_unmounted_store_is_unavailable_rather_than_empty(tmp_path):
    root = tmp_path / "store"
    store = DirectoryStore(root)
    store.put("a/b", b"data")
    root.rename(tmp_path / "away")
    root.mkdir()
    for call in (store.get, store.put, store.delete, lambda _: list(store.keys("a/"))):
        with pytest.raises(UnavailableError):
            call("a/b")


def test_only_bytes_in_the_page_cache_are_said_to_be_in_memory(tmp_path, monkeypatch):
    store, read, outcomes = DirectoryStore(tmp_path), os.preadv, [errno.EAGAIN, 0, errno.EOPNOTSUPP]
    store.put("key", b"data")

    def without_waiting(descriptor, buffers, offset, flags):
        assert flags == os.RWF_NOWAIT
        if code := outcomes.pop(0):
            raise OSError(code, os.strerror(code))
        return read(descriptor, buffers, offset)

    monkeypatch.setattr(os, "preadv", without_waiting)
    assert not store.is_in_memory("absent", 0)
    assert [store.is_in_memory("key", 2) for _ in range(4)] == [False, True, False, False]


def test_a_repeated_put_leaves_a_sound_object_alone_and_replaces_a_damaged_one(tmp_path):
    store, path = DirectoryStore(tmp_path), tmp_path / "a/b"
    store.put("a/b", b"da", b"ta")
    os.link(path, tmp_path / "first")
    store.put("a/b", b"data")
    assert path.samefile(tmp_path / "first")
    for damaged in (b"dada", b"dat", b"datas"):
        path.write_bytes(damaged)
        store.put("a/b", b"data")
        assert store.get("a/b") == b"data"


def test_a_new_store_syncs_the_folders_that_were_made_just_before_it(tmp_path, monkeypatch):
    home, synced = tmp_path / "new" / "home", set()
    home.mkdir(parents=True)
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.add(os.fstat(descriptor).st_ino))
    DirectoryStore(home / "store")
    assert {path.stat().st_ino for path in (home, home.parent, tmp_path)} <= synced


@pytest.mark.parametrize("fault", ["one file", "every file", "a moment"])
def test_only_a_lasting_error_in_one_file_is_damage(tmp_path, monkeypatch, fault):
    store, read, calls = DirectoryStore(tmp_path), os.preadv, count()
    ref = write(store, "a/b", b"data")
    os.link(tmp_path / "a/b", bad := tmp_path / "bad")

    def read_or_fail(descriptor, *rest):
        is_bad, is_first = os.path.samestat(os.fstat(descriptor), bad.stat()), not next(calls)
        if {"one file": is_bad, "every file": True, "a moment": is_first}[fault]:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return read(descriptor, *rest)

    monkeypatch.setattr(os, "preadv", read_or_fail)
    if fault == "every file":
        with pytest.raises(UnavailableError):
            store.get("a/b")
        return
    if fault == "one file":
        [problem] = find_damage(store, [ref], read_all=False)
        assert "a/b" in problem
        write(store, "a/b", b"data")
    assert store.get("a/b") == b"data"


def test_a_slow_spoilt_put_does_not_replace_what_another_writer_has_stored(tmp_path, monkeypatch):
    sick, sound, fsync, named = DirectoryStore(tmp_path), DirectoryStore(tmp_path), os.fsync, []

    def slow_and_spoilt(descriptor):
        if ".incoming/" in str(Path(f"/proc/self/fd/{descriptor}").readlink()):
            with monkeypatch.context() as patched:
                patched.setattr(os, "fsync", fsync)
                named.append(write(sound, "a/b", b"right"))
            with suppress(OSError):  # it is open only for reading
                os.pwrite(descriptor, b"wrong", 0)
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", slow_and_spoilt)
    with suppress(UnavailableError):
        sick.put("a/b", b"right")  # and its writer dies
    assert read(sound, named[0]) == b"right" and files_in(tmp_path) == ["b"]


def test_an_outage_does_not_pass_for_an_object_that_needs_replacing(tmp_path):
    ref = write(store := DirectoryStore(tmp_path / "store"), "a/b", b"right")
    (tmp_path / "store").rename(tmp_path / "away")
    with pytest.raises(UnavailableError):
        holds(store, ref)


@pytest.mark.skipif(os.geteuid() != 0, reason="Only root can give a file away.")
def test_what_root_puts_in_a_users_store_belongs_to_that_user(tmp_path):
    """An operator mends a store with `sudo`, and the nodes must be able to read what she wrote."""
    store, owner = DirectoryStore(tmp_path), (65534, 65533)
    os.chown(tmp_path / ".incoming", *owner)
    (tmp_path / "a").mkdir()
    store.put("a/b/c/d", b"data")
    found = [(tmp_path / name).stat() for name in ("a", "a/b", "a/b/c", "a/b/c/d")]
    assert [(each.st_uid, each.st_gid) for each in found] == [(0, 0), owner, owner, owner]


def test_root_of_a_namespace_writes_though_it_cannot_give_files_away(tmp_path, monkeypatch):
    def unmapped(*_, **__):
        raise OSError(errno.EINVAL, "Invalid argument")

    store = DirectoryStore(tmp_path)
    if os.geteuid() == 0:
        os.chown(tmp_path / ".incoming", 65534, 65534)
    monkeypatch.setattr(os, "chown", unmapped)
    store.put("a/b", b"data")
    assert bytes(store.get("a/b")) == b"data"
