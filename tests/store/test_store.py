"""What every store must do."""

import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest
from obstore.store import S3Store as Bucket

from skyfacet.errors import BadInputError, DamagedError, NotFoundError, UnavailableError
from skyfacet.state.backends import open_store
from skyfacet.store import (
    WRITE_ATTEMPTS,
    Store,
    ceph,
    checksum,
    delete_many,
    directory,
    exists,
    find_damage,
    read,
    s3,
    write,
    write_new,
)
from skyfacet.store.memory import MemoryStore
from skyfacet.store.rados import Pool
from skyfacet.store.s3 import LARGEST_SINGLE_PUT
from tests.support.stores import SpoilingStore


@pytest.fixture
def store(store_url: str) -> Store:
    return open_store(store_url)


def test_parts_become_one_object_that_another_client_reads(store, store_url):
    numbers = np.arange(6.0).reshape(2, 3)
    store.put("a/b/c", b"one", b"", bytearray(b"two"), numbers.data)
    assert open_store(store_url).get("a/b/c") == b"onetwo" + numbers.tobytes()


@pytest.mark.parametrize("data", [b"", b"0123456789"])
def test_a_start_and_a_length_give_part_of_an_object(store, data):
    store.put("object", data)
    for length in (None, 0, 1, 10, 11):
        assert store.get("object", length) == data[:length]
        for start in (3, 9, 10, 20):
            assert store.get("object", length, start) == data[start:][:length]


def test_absent_objects_and_folders_are_not_found(store):
    store.put("a/b", b"x")
    for key in ("c", "a/c", "a", "a/b/c"):
        for length in (None, 1):
            with pytest.raises(NotFoundError):
                store.get(key, length)


def test_keys_are_listed_by_folder_and_deleted(store):
    for key in ("a/1", "a/deep/2", "ab/3"):
        store.put(key, b"x")
    assert sorted(store.keys("a/")) == ["a/1", "a/deep/2"]
    assert list(store.keys("none/")) == []
    store.delete("a/1")
    store.delete("a/1")
    assert sorted(store.keys("")) == ["a/deep/2", "ab/3"]


def test_a_listing_may_be_longer_than_a_page(store):
    keys = [f"many/{number:04d}" for number in range(1010)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(store.put, keys))
    assert sorted(store.keys("many/")) == keys
    delete_many(store, keys[1:])
    assert list(store.keys("many/")) == keys[:1]


@pytest.mark.parametrize(
    "key", ["", "/etc/passwd", "../x", "a/../../x", "a//b", "a\0", ".incoming"]
)
def test_keys_cannot_leave_the_store(store, key):
    for call in (store.put, store.get, store.delete, lambda key: list(store.keys(key + "/"))):
        with pytest.raises(BadInputError):
            call(key)


def test_a_big_object(store):
    parts = b"head", os.urandom(LARGEST_SINGLE_PUT + 12345)
    store.put("big", *parts)
    assert checksum(store.get("big")) == checksum(*parts)
    store.delete("big")


def test_readers_see_an_object_whole_or_not_at_all(store):
    data = os.urandom(6_000_000)
    for key in ("first", "second", "third"):
        with ThreadPoolExecutor(2) as pool:
            writers = [pool.submit(store.put, key, data) for _ in range(2)]
            while not all(writer.done() for writer in writers):
                try:
                    seen = checksum(store.get(key))
                except NotFoundError:
                    continue
                assert seen == checksum(data)
        assert {writer.result() for writer in writers} <= {None, checksum(data)}
        assert checksum(store.get(key)) == checksum(data)


@pytest.mark.parametrize("damage", [b"contenu", b"cont", b"", None])
def test_damage_is_reported_by_name(store, damage):
    ref = write(store, "some/object", b"content")
    assert read(store, ref) == b"content"
    store.delete(ref.key)
    if damage is not None:
        store.put(ref.key, damage)
    with pytest.raises(DamagedError, match="some/object"):
        read(store, ref)


def test_among_many_objects_just_the_damaged_are_found(store):
    large = os.urandom(9 * 2**20)
    refs = [write(store, f"many/{i}", large if i < 3 else os.urandom(69 - i)) for i in range(70)]
    assert not list(find_damage(store, refs))
    store.put("many/1", large[:-1], bytes([large[-1] ^ 1]))
    store.put("many/2", large[:-1])
    store.delete("many/69")
    found = [sentence.partition(":")[0] for sentence in find_damage(store, refs)]
    assert found == [
        f"The store has {each}" for each in ("damaged many/1", "damaged many/2", "lost many/69")
    ]


@pytest.mark.parametrize("size", [1, 3 * 2**20 + 5])
def test_a_write_returns_only_once_the_store_holds_its_bytes(store: Store, size: int) -> None:
    data = bytes(size)
    assert read(store, write(SpoilingStore(store, WRITE_ATTEMPTS - 1), "a/mended", data)) == data
    with pytest.raises(UnavailableError, match="a/shared"):
        write(SpoilingStore(store, WRITE_ATTEMPTS), "a/shared", data)
    with pytest.raises(UnavailableError, match="a/new"):
        write_new(SpoilingStore(store, WRITE_ATTEMPTS), ["a/new"], data)
    assert exists(store, "a/shared") and not exists(store, "a/new")


def spoil_writes(monkeypatch, size: int) -> None:
    """Spoil each backend's bytes on their way down."""

    def spoil(owner, name, change):
        real = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *args, **more: real(*change(*args), **more))

    def rename_spoilt(source, target):
        source.write_bytes(bytes(size))
        return source, target

    spoil(Path, "replace", rename_spoilt)
    spoil(Bucket, "put", lambda bucket, key, _: (bucket, key, bytes(size)))
    spoil(Pool, "write", lambda pool, name, _: (pool, name, memoryview(bytes(size))))
    spoil(ceph, "_encode", lambda e: [e if e.numbers else ceph._IndexEntry(size, bytes(size))])


@pytest.mark.parametrize("size", [100, 100_000])
def test_a_node_that_spoils_its_reads_too_replaces_no_sound_object(store, monkeypatch, size):
    ref = write(store, "a/b", data := os.urandom(size))
    spoil_writes(monkeypatch, size)
    for owner, name in ((s3, "_download"), (ceph, "_read")):
        real = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *args, real=real: bytes(len(real(*args))))
    monkeypatch.setattr(directory, "_holds", lambda *_: False)
    with suppress(UnavailableError):
        write(store, "a/b", data)
    monkeypatch.undo()
    assert read(store, ref) == data


@pytest.mark.parametrize("size", [100, 100_000])
def test_a_spoilt_repeat_whose_writer_dies_leaves_the_named_object_sound(store, monkeypatch, size):
    """Nobody reads the repeat back."""
    ref = write(store, "a/b", data := os.urandom(size))
    spoil_writes(monkeypatch, size)
    store.put("a/b", data)
    assert read(store, ref) == data
    store.put("a/c", data)
    assert store.get("a/c") == bytes(size) or isinstance(store, MemoryStore)  # the fault was real
    monkeypatch.undo()
    store.put("a/c", data)
    assert store.get("a/c") == data


@pytest.mark.parametrize("size", [100_000, LARGEST_SINGLE_PUT + 1])
def test_bytes_that_change_in_a_slow_writers_memory_replace_nothing(store, monkeypatch, size):
    """They change for good just as the put begins to send them, and a rival stores its own."""
    data, named = os.urandom(size), []
    memory = bytearray(data)

    def overtaken(real):
        def call(*args, **more):
            if memory[0] == data[0]:
                memory[0] ^= 1
                named.append(write(store, "a/b", data))
            return real(*args, **more)

        return call

    if isinstance(store, MemoryStore):
        pytest.skip("it is never slow")
    for owner, name in (
        (Bucket, "put"),
        (Pool, "write"),
        (Path, "open"),
    ):
        monkeypatch.setattr(owner, name, overtaken(getattr(owner, name)))
    with suppress(UnavailableError):
        write(store, "a/b", memory)
    assert read(store, named[0]) == data
