"""A process that is given the wrong store can neither lose data there nor call any lost."""

import pytest

from skyfacet.errors import MissingObjectError, UnavailableError
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.identity import (
    WrongStoreError,
    establish_store,
    identity_key,
    open_cluster_store,
)
from skyfacet.store import read, write


@pytest.fixture
def catalog(tmp_path):
    return open_catalog(f"sqlite://{tmp_path}/catalog")


def test_a_catalog_creates_its_store_only_once(tmp_path, catalog):
    root = tmp_path / "store"
    open_cluster_store(str(root), catalog).put("a/b", b"data")
    root.rename(tmp_path / "unmounted")
    root.mkdir()

    store = open_cluster_store(str(root), catalog)  # as a node does when it restarts
    for call in (store.get, store.put):
        with pytest.raises(UnavailableError, match="mount"):
            call("a/b")

    (tmp_path / "unmounted").replace(root)  # fails if anything was written to the mount point
    assert store.get("a/b") == b"data"


def test_another_clusters_store_is_neither_believed_nor_changed(tmp_path, catalog, store_url):
    ref = write(open_cluster_store(str(tmp_path / "right"), catalog), "a/b", b"data")
    theirs = open_cluster_store(store_url, open_catalog(f"sqlite://{tmp_path}/other"))
    theirs.put("a/c", b"theirs")
    wrong = open_cluster_store(store_url, catalog)
    for call in (
        lambda: read(wrong, ref),
        lambda: wrong.put("a/d", b"astray"),
        lambda: wrong.delete("a/c"),
        lambda: wrong.keys("a/"),
    ):
        with pytest.raises(WrongStoreError, match="--store"):
            call()
    assert list(theirs.keys("a/")) == ["a/c"]


def test_an_object_is_called_lost_only_if_the_store_is_still_the_right_one(catalog, store_url):
    store, bare = open_cluster_store(store_url, catalog), open_store(store_url)
    ref = write(store, "a/b", b"data")
    bare.delete(ref.key)
    with pytest.raises(MissingObjectError, match="a/b"):
        read(store, ref)
    bare.delete(identity_key(establish_store(store_url, catalog)))  # the store is swapped
    for call in (lambda: read(store, ref), lambda: store.put("a/c", b"astray")):
        with pytest.raises(WrongStoreError):
            call()


def test_of_two_stores_that_are_created_at_once_only_one_counts(tmp_path, catalog, monkeypatch):
    def overtaken(*change):
        monkeypatch.undo()
        establish_store(str(tmp_path / "first"), catalog)
        return catalog.commit(*change)

    monkeypatch.setattr(catalog, "commit", overtaken)
    with pytest.raises(WrongStoreError):
        open_cluster_store(str(tmp_path / "second"), catalog).check()
    open_cluster_store(str(tmp_path / "first"), catalog).check()
