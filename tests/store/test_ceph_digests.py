"""Uploads to Ceph are checked by its own checksum, and whatever is in doubt is read back."""

import os

import pytest

from skyfacet.errors import UnavailableError
from skyfacet.state.backends import open_store
from skyfacet.store import Checksummed, checksum, read, write
from skyfacet.store import ceph as backend
from skyfacet.store.ceph_digests import READ_BACK_EVERY
from skyfacet.store.rados import Pool
from tests.support.ceph import Ceph, plain_store
from tests.support.stores import SpoilingStore

SIZE = 100_000


def upload(size: int = SIZE) -> Checksummed:
    data = Checksummed(os.urandom(size))
    data.checksum = checksum(data)
    return data


def flipped(data: memoryview, place: int) -> memoryview:
    spoilt = bytearray(data)
    spoilt[place] ^= 4
    return memoryview(spoilt)


@pytest.fixture
def reads(monkeypatch) -> list[str]:
    """The key of each stripe that is read, other than a trial's."""
    keys, read_into = [], Pool.read_into

    def noting(pool, name, *rest):
        keys.extend([name.partition("#")[0].partition("/")[2]] * ("probes/" not in name))
        return read_into(pool, name, *rest)

    monkeypatch.setattr(Pool, "read_into", noting)
    return keys


@pytest.fixture
def store(ceph):
    """A store that has proved the checksums, and has read its first upload back."""
    write(store := plain_store(ceph), "first", upload())
    return store


def spoil_next_write(monkeypatch, place: int) -> None:
    real, places = Pool.write, [place]
    monkeypatch.setattr(
        Pool,
        "write",
        lambda pool, name, data: real(pool, name, flipped(data, places.pop()) if places else data),
    )


def test_one_upload_in_64_is_read_back_and_so_is_every_other_object(ceph, reads):
    store = plain_store(ceph)
    refs = [write(store, f"a/{number}", upload(3000)) for number in range(READ_BACK_EVERY + 2)]
    write(store, "other", os.urandom(SIZE))
    assert set(reads) == {"a/0", f"a/{READ_BACK_EVERY}", "other"} and READ_BACK_EVERY <= 64
    assert all(read(store, ref) for ref in refs) and not list(store.keys("probes/"))


@pytest.mark.parametrize("place", [0, SIZE // 2, -1])
@pytest.mark.parametrize("size", [SIZE, 5 * backend.STRIPE_BYTES + SIZE])
def test_an_upload_that_is_spoilt_on_its_way_is_put_again(store, monkeypatch, size, place):
    spoil_next_write(monkeypatch, place)
    assert store.put("unmended", upload(size)) is None
    spoil_next_write(monkeypatch, place)
    assert read(store, write(store, "a", data := upload(size))) == data


def test_with_a_code_too(tmp_path, monkeypatch, reads):
    with Ceph(tmp_path, osds=4, redundancy="2+2") as ceph:
        store = open_store(ceph.url_of("coded"))
        for key in ("first", "sound"):
            write(store, key, upload())
        assert set(reads) == {"first"}
        spoil_next_write(monkeypatch, 7)
        assert read(store, write(store, "a", data := upload())) == data


def test_an_upload_that_changes_in_memory_is_not_acknowledged(store):
    data = upload()
    data[5] ^= 1
    with pytest.raises(UnavailableError, match="changed in memory"):
        write(store, "a", data)


def test_an_upload_that_is_spoilt_above_the_backend_is_put_again(store):
    assert read(store, write(SpoilingStore(store), "a", data := upload())) == data


def test_no_checksum_vouches_for_a_key_that_names_other_stripes(store, monkeypatch):
    store.put("a", os.urandom(SIZE))
    monkeypatch.setattr(backend, "_set_entry", lambda *_: None)
    assert store.put("a", upload()) is None and store.put("b", upload()) is None


@pytest.mark.parametrize("record", [b"", b"\xff" * 300])
def test_a_ceph_that_shows_no_checksum_has_every_upload_read_back(ceph, monkeypatch, reads, record):
    monkeypatch.setattr(Pool, "description", lambda *_: record)
    store = plain_store(ceph)
    for key in "abc":
        write(store, key, upload())
    assert set(reads) == set("abc")


def test_an_outage_only_puts_the_proof_off(ceph, monkeypatch, reads):
    def time_out(*_):
        raise TimeoutError

    store = plain_store(ceph)
    with monkeypatch.context() as patch:
        patch.setattr(Pool, "description", time_out)
        write(store, "a", upload())
    for key in "bc":
        write(store, key, upload())
    assert set(reads) == set("ab")


def test_once_a_read_back_has_failed_every_upload_is_read_back(ceph, monkeypatch, reads):
    store = plain_store(ceph)
    with monkeypatch.context() as patch:
        patch.setattr(backend, "_read", lambda *_: memoryview(bytes(SIZE)))
        assert store.put("a", upload()) is None
    for key in "bc":
        write(store, key, upload())
    assert set(reads) == set("bc")
