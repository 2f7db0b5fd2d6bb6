"""A process that is given the wrong store can neither lose data there nor call any lost."""

import shutil

import pytest

from skyfacet.errors import MissingObjectError, UnavailableError
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.identity import (
    OldStoreError,
    WrongStoreError,
    establish_store,
    identity_key,
    open_cluster_store,
)
from skyfacet.store import read, write
from skyfacet.store.directory import DirectoryStore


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


@pytest.mark.parametrize("listed", [True, False])
def test_a_new_catalog_does_not_adopt_anothers_store(tmp_path, catalog, monkeypatch, listed):
    url, other = str(tmp_path / "store"), open_catalog(f"sqlite://{tmp_path}/other")
    open_cluster_store(url, catalog).put("a/b", b"data")
    if listed:  # as an earlier version left it
        (tmp_path / "store/identity/founder").unlink()
    else:
        monkeypatch.setattr(DirectoryStore, "keys", lambda *_: iter(()))
    before = set(tmp_path.glob("store/*/*"))
    with pytest.raises(WrongStoreError, match="another catalog"):
        open_cluster_store(url, other).delete("a/b")
    assert set(tmp_path.glob("store/*/*")) == before and other.get("store") is None


def test_a_start_that_was_cut_short_does_not_shut_its_own_catalog_out(
    tmp_path, catalog, monkeypatch
):
    commit = catalog.commit

    def fail_at_the_end(expect, put):
        if "store" in put:
            raise UnavailableError("The catalog is away.")
        return commit(expect, put)

    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(catalog, "commit", fail_at_the_end)
        establish_store(str(tmp_path / "store"), catalog)
    open_cluster_store(str(tmp_path / "store"), catalog).check()


@pytest.mark.parametrize("marks_before", [0, 1, 3])
def test_an_old_copy_accepts_and_deletes_nothing_until_it_is_trusted(
    tmp_path, catalog, marks_before
):
    store = open_cluster_store(str(tmp_path / "store"), catalog)
    store.put("a/b", b"data")
    for _ in range(marks_before):
        store.mark()
    shutil.copytree(tmp_path / "store", tmp_path / "copy")
    store.mark()
    copy, before = (
        open_cluster_store(str(tmp_path / "copy"), catalog),
        set(tmp_path.glob("copy/*/*")),
    )
    for call in (
        copy.mark,
        lambda: copy.put("a/c"),
        lambda: copy.delete("a/b"),
        lambda: copy.get("a/d"),
    ):
        with pytest.raises(OldStoreError):
            call()
    assert set(tmp_path.glob("copy/*/*")) == before
    copy.mark(trust=True)
    copy.put("a/c", b"data")
    with pytest.raises(OldStoreError):  # although it was found current a moment ago
        store.put("a/d", b"astray")


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/old-copy-of-the-store-takes-data.md",
)
def test_a_copy_that_was_made_since_the_last_mark_accepts_nothing(tmp_path, catalog):
    (store := open_cluster_store(str(tmp_path / "store"), catalog)).mark()
    shutil.copytree(tmp_path / "store", tmp_path / "copy")
    store.put("a/b", b"which the copy lacks")
    with pytest.raises(OldStoreError):
        open_cluster_store(str(tmp_path / "copy"), catalog).put("a/c", b"astray")


def test_of_two_copies_that_are_marked_at_once_only_one_counts(tmp_path, catalog, monkeypatch):
    def overtaken(*_):
        monkeypatch.undo()
        store.mark()
        raise UnavailableError("The answer was lost, so the copy keeps its own mark.")

    store = open_cluster_store(str(tmp_path / "store"), catalog)
    store.mark()
    shutil.copytree(tmp_path / "store", tmp_path / "copy")
    copy = open_cluster_store(str(tmp_path / "copy"), catalog)
    monkeypatch.setattr(catalog, "commit", overtaken)
    with pytest.raises(UnavailableError):
        copy.mark()
    store.check()
    with pytest.raises(OldStoreError):
        copy.check()


@pytest.mark.parametrize("marks_since", [1, 2, 5])
def test_a_restored_catalog_still_knows_its_store(catalog, store_url, marks_since):
    store = open_cluster_store(store_url, catalog)
    store.mark()
    backup = catalog.get("store/mark").value
    for _ in range(marks_since):
        store.mark()
    assert len(list(store.keys("identity/"))) == 4
    catalog.commit({}, {"store/mark": backup})
    store.check()
    store.mark()
    store.check()


def test_the_store_that_a_restored_backup_has_replaced_is_refused(tmp_path, catalog):
    """It has later marks than the backup's, and one node may still have it mounted."""
    replaced = open_cluster_store(str(tmp_path / "store"), catalog)
    replaced.mark(lasting=True)
    for _ in range(3):
        replaced.mark()
    backup = catalog.get("store/mark").value
    shutil.copytree(tmp_path / "store", tmp_path / "backup")
    for _ in range(9):
        replaced.mark()
    catalog.commit({}, {"store/mark": backup})
    replaced.check()  # so far, only the catalog may have been restored
    restored = open_cluster_store(str(tmp_path / "backup"), catalog)
    for lasting in (True, False, False, False):
        restored.mark(lasting=lasting)
        for call in (replaced.mark, lambda: replaced.put("a/b", b"astray")):
            with pytest.raises(OldStoreError):
                call()
    restored.check()
