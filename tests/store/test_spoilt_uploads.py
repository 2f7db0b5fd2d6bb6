"""An upload comes with its checksum, and is acknowledged only if the store gives its bytes back."""

import os

import pytest

from skyfacet.errors import UnavailableError
from skyfacet.state.backends import open_store
from skyfacet.store import Checksummed, checksum, read, write
from skyfacet.store.ceph import STRIPE_BYTES
from skyfacet.store.rados import Pool
from tests.support.ceph import plain_store
from tests.support.stores import SpoilingStore

SIZE = 100_000


def upload(size: int = SIZE) -> Checksummed:
    data = Checksummed(os.urandom(size))
    data.checksum = checksum(data)
    return data


@pytest.mark.parametrize("place", [0, -1])
@pytest.mark.parametrize("size", [SIZE, 5 * STRIPE_BYTES + SIZE])
def test_an_upload_that_is_spoilt_on_its_way_to_ceph_is_put_again(ceph, monkeypatch, size, place):
    real, places = Pool.write, [place]

    def spoiling(pool: Pool, name: str, stripe: memoryview) -> None:
        sent = bytearray(stripe)
        if places:
            sent[places.pop()] ^= 4
        real(pool, name, memoryview(sent))

    monkeypatch.setattr(Pool, "write", spoiling)
    store = plain_store(ceph)
    assert read(store, write(store, "a", data := upload(size))) == data and not places


def test_every_upload_to_ceph_is_read_back(ceph, monkeypatch):
    """Nothing less shows that a primary has spoilt it after taking its own checksum."""
    store, real, stripes = plain_store(ceph), Pool.read_into, set[str]()

    def noting(pool: Pool, name: str, *rest):
        stripes.add(name)
        return real(pool, name, *rest)

    monkeypatch.setattr(Pool, "read_into", noting)
    for key in "abc":
        write(store, key, upload())
    assert len(stripes) == 3


def test_an_upload_that_is_spoilt_above_the_backend_is_put_again(store_url):
    store = open_store(store_url)
    assert read(store, write(SpoilingStore(store), "a", data := upload())) == data


def test_an_upload_that_changes_in_memory_is_not_acknowledged(store_url):
    data = upload()
    data[5] ^= 1
    with pytest.raises(UnavailableError, match="changed in memory"):
        write(open_store(store_url), "a", data)
