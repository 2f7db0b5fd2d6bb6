"""A process that is given the wrong store can neither lose data there nor call any lost."""

import shutil
from contextlib import suppress
from itertools import count

import httpx
import pytest

from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.client import Client
from skyfacet.errors import MissingObjectError, NotFoundError, UnavailableError
from skyfacet.service.app import create_app
from skyfacet.service.server import serving
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.cluster import identity
from skyfacet.state.cluster.identity import (
    OldStoreError,
    WrongStoreError,
    establish_store,
    identity_key,
    open_cluster_store,
)
from skyfacet.state.cluster.nodes import LEASE
from skyfacet.state.cluster.users import User, Users, user_key
from skyfacet.state.records import Lease, encode
from skyfacet.state.runs import Runs
from skyfacet.store import read, write
from skyfacet.store.directory import DirectoryStore
from skyfacet.store.memory import MemoryStore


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


def test_a_miss_just_before_the_right_store_comes_back_is_no_loss(tmp_path, catalog, monkeypatch):
    store = open_cluster_store(str(tmp_path / "store"), catalog)
    ref, get = write(store, "a/b", b"data"), DirectoryStore.get

    def miss_once(*_):
        monkeypatch.setattr(DirectoryStore, "get", get)
        raise NotFoundError("It is not in the old copy.")

    monkeypatch.setattr(DirectoryStore, "get", miss_once)
    assert bytes(read(store, ref)) == b"data"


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


def test_a_copy_that_was_made_since_the_last_mark_accepts_nothing(tmp_path, catalog):
    (store := open_cluster_store(str(tmp_path / "store"), catalog)).mark()
    shutil.copytree(tmp_path / "store", tmp_path / "copy")
    store.put("a/b", b"which the copy lacks")
    with pytest.raises(OldStoreError):
        open_cluster_store(str(tmp_path / "copy"), catalog).put("a/c", b"astray")


def mount(tmp_path, name):
    (tmp_path / "next").symlink_to(tmp_path / name)
    (tmp_path / "next").replace(tmp_path / "mount")


@pytest.fixture
def mounted(tmp_path, catalog):
    """A process's store, which it reaches by a mount, while the cluster has a leader."""
    establish_store(str(tmp_path / "store"), catalog)
    mount(tmp_path, "store")
    (store := open_cluster_store(str(tmp_path / "mount"), catalog)).mark(lasting=True)
    catalog.commit({}, {LEASE: encode(Lease())})
    return store


@pytest.mark.parametrize("remote", [False, True])
@pytest.mark.parametrize("is_starting", [False, True])
def test_a_whole_copy_does_not_take_the_place_of_a_store_that_is_in_use(
    tmp_path, catalog, monkeypatch, mounted, is_starting, remote
):
    monkeypatch.setattr(DirectoryStore, "remote", remote)
    other = open_cluster_store(str(tmp_path / "store"), catalog)
    shutil.copytree(tmp_path / "store", tmp_path / "copy")
    mount(tmp_path, "copy")
    astray = open_cluster_store(str(tmp_path / "copy"), catalog) if is_starting else mounted
    for call in (astray.mark, lambda: astray.put("a/b", b"astray")):
        with pytest.raises(UnavailableError, match="may be a copy"):
            call()
    for _ in range(2):
        other.mark_if_nobody_has()
    monkeypatch.setattr(identity, "ALONE_SECONDS", 0)
    with pytest.raises(OldStoreError):
        astray.put("a/b", b"astray")
    other.put("a/b", b"data")


@pytest.mark.parametrize("comes_back", [False, True])
def test_a_mark_that_lands_in_a_copy_does_not_outdate_the_store(
    tmp_path, catalog, monkeypatch, mounted, comes_back
):
    def astray(store, key):
        shutil.copytree(tmp_path / "store", tmp_path / "copy")
        mount(tmp_path, "copy")
        write(store, key)
        if comes_back:
            mount(tmp_path, "store")

    monkeypatch.setattr(identity, "write", astray)
    with pytest.raises(UnavailableError, match="may be a copy"):
        mounted.mark()
    open_cluster_store(str(tmp_path / "store"), catalog).check()


@pytest.mark.parametrize("is_alone", [False, True])
def test_a_store_that_is_mounted_anew_is_soon_used(
    tmp_path, catalog, monkeypatch, mounted, is_alone
):
    other = open_cluster_store(str(tmp_path / "store"), catalog)
    mounted.place = lambda: "otherdevice"
    with pytest.raises(UnavailableError, match="may be a copy"):
        mounted.put("a/b", b"data")
    if is_alone:
        monkeypatch.setattr(identity, "ALONE_SECONDS", 0)
    else:
        other.mark()
    mounted.put("a/b", b"data")
    other.check()


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("in_place", [False, True])
def test_whenever_a_copy_comes_the_store_that_is_accepted_has_all_that_was_acknowledged(
    tmp_path, monkeypatch, is_old, in_place
):
    """The folder is swapped or rolled back before each in turn of the calls that one put makes."""
    calls, at = [0], None

    def counted(real):
        def call(*arguments):
            calls[0] += 1
            if calls[0] == at:
                if in_place:
                    for each in (root / "store").iterdir():
                        shutil.rmtree(each)
                    shutil.copytree(root / "copy", root / "store", dirs_exist_ok=True)
                else:
                    mount(root, "copy")
            return real(*arguments)

        return call

    for name in ("put", "get", "delete", "place"):
        monkeypatch.setattr(DirectoryStore, name, counted(getattr(DirectoryStore, name)))
    for moment in count(1):
        root, catalog, at, acknowledged = tmp_path / str(moment), MemoryCatalog(), None, []
        establish_store(str(root / "store"), catalog)
        mount(root, "store")
        (store := open_cluster_store(str(root / "mount"), catalog)).mark()
        shutil.copytree(root / "store", root / "copy")
        if is_old:
            acknowledged.append(write(store, "a/first", b"data").key)
        calls[0], at = 0, moment
        with suppress(UnavailableError):
            store.put("a/second", b"data")
            acknowledged.append("a/second")
        if calls[0] < moment:
            break
        at = None
        for name in ("store", "copy"):
            with suppress(OldStoreError):
                open_cluster_store(str(root / name), catalog).check()
                assert all((root / name / key).exists() for key in acknowledged), moment
    assert moment > 5


def test_a_writer_that_is_overtaken_twice_needs_no_mark_of_its_own(
    tmp_path, catalog, monkeypatch, mounted
):
    other, commit, lost = open_cluster_store(str(tmp_path / "store"), catalog), catalog.commit, []

    def overtaken(*change):
        with monkeypatch.context() as patch:
            patch.setattr(catalog, "commit", commit)
            other.mark()
        lost.append(commit(*change))

    monkeypatch.setattr(catalog, "commit", overtaken)
    mounted.put("a/b", b"data")
    assert lost == [None, None]  # the first of the other's marks may be older than the write


def test_a_marker_that_was_held_up_does_not_take_the_catalog_for_restored(
    catalog, monkeypatch, mounted
):
    def stale(key):
        monkeypatch.setattr(catalog, "get", get)
        entry = get(key)
        for _ in range(3):
            mounted.mark()
        return entry

    mounted.mark()  # the mark before it lasts, so it would still be found
    get = catalog.get
    monkeypatch.setattr(catalog, "get", stale)
    monkeypatch.setattr(Runs, "warn_of_restore", lambda _: pytest.fail("It was not restored."))
    assert not mounted.mark()


@pytest.mark.parametrize("was_restored", [False, True])
def test_the_marks_that_rivals_leave_do_not_pass_for_a_restore(
    tmp_path, catalog, monkeypatch, was_restored
):
    def with_rivals(*arguments):
        """Each rival writes its mark while the earlier ones' commits are on their way."""
        if rivals:
            with suppress(UnavailableError):
                rivals.pop().mark()
        if next(commits) < 3:
            raise UnavailableError("The commit was lost, so its mark is never deleted.")
        return commit(*arguments)

    first, later, *rivals = (open_cluster_store(str(tmp_path / "s"), catalog) for _ in range(5))
    if was_restored:
        first.mark()
        backup = catalog.get("store/mark").value
        for _ in range(4):
            later.mark()
        catalog.commit({}, {"store/mark": backup})
    else:
        for each in first, later, *rivals:
            each.check()
        catalog.commit({}, {}, ["store/mark"])  # as when a cluster is founded
    commit, commits = catalog.commit, count()
    with monkeypatch.context() as racing:
        racing.setattr(Users, "revoke_all", lambda _: None)
        racing.setattr(catalog, "commit", with_rivals)
        assert first.mark(lasting=True)
    monkeypatch.setattr(Runs, "warn_of_restore", lambda _: pytest.fail("It was not restored."))
    assert later.mark(lasting=True)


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


def revive_a_token(
    tmp_path, catalog, *, with_store: bool, starts: bool = True
) -> tuple[Users, str]:
    """Restore the catalog from before a user's removal, and start a node. Returns her token."""
    users, root = Users(catalog), tmp_path / "store"
    users.add(User("eve", admin=True))
    _, token = users.issue("eve", "")
    store = open_cluster_store(str(root), catalog)
    for lasting in (True, False, False, True):
        store.mark(lasting=lasting)
    assert users.get("eve").holds(token)
    backup = catalog.get_many(["store/mark", user_key("eve")])
    shutil.copytree(root, tmp_path / "backup")
    users.remove("eve")
    for _ in range(3):
        store.mark()
    catalog.commit({}, {key: entry.value for key, entry in backup.items()})
    if starts:
        place = tmp_path / "backup" if with_store else root
        open_cluster_store(str(place), catalog).mark(lasting=True)
    return users, token


def test_a_revived_token_is_never_honoured_though_the_api_starts_first(tmp_path, catalog):
    users, token = revive_a_token(tmp_path, catalog, with_store=False, starts=False)
    root, away = tmp_path / "store", tmp_path / "unmounted"
    with serving(create_app(catalog, open_cluster_store(str(root), catalog), "clusters")) as url:

        def answer(token: str) -> int:
            headers = {"Authorization": f"Bearer {token}"}
            return httpx.get(f"{url}/runs", headers=headers, trust_env=False).status_code

        root.rename(away)
        assert (answer(token), answer("clusters")) == (503, 200)
        away.rename(root)
        assert answer(token) == 503
        open_cluster_store(str(root), catalog).mark(lasting=True)
        assert answer(token) == 401
        root.rename(away)
        assert answer(users.issue("eve", "")[1]) == 200


@pytest.mark.parametrize("removes_user", [True, False])
@pytest.mark.parametrize("is_folder", [True, False])
def test_a_backup_from_the_moment_before_a_revocation_revives_no_token(
    tmp_path, catalog, monkeypatch, removes_user, is_folder
):
    """The machine crashes at once, so no leader marks the store in between."""
    if not is_folder:
        remote = MemoryStore()
        monkeypatch.setattr("skyfacet.state.cluster.identity.open_store", lambda *_, **__: remote)
    users, root = Users(catalog), str(tmp_path / "store")
    users.add(User("eve"))
    token, text = users.issue("eve", "")
    open_cluster_store(root, catalog).mark(lasting=True)
    backup = catalog.get_many(["store/mark", user_key("eve")])
    app = create_app(catalog, open_cluster_store(root, catalog), "clusters")
    with serving(app) as url, Client(url, "clusters") as client:
        client.users.remove("eve") if removes_user else client.users.revoke("eve", token.id)
    catalog.commit({}, {key: entry.value for key, entry in backup.items()})
    open_cluster_store(root, catalog).mark(lasting=True)
    assert not users.get("eve").holds(text)


def test_a_catalog_that_the_store_shows_to_be_restored_loses_its_tokens_once(tmp_path, catalog):
    users, token = revive_a_token(tmp_path, catalog, with_store=False)
    assert not users.get("eve").holds(token)
    _, token = users.issue("eve", "")
    open_cluster_store(str(tmp_path / "store"), catalog).mark(lasting=True)
    assert users.get("eve").holds(token)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/restore-brings-back-admins.md"
)
def test_a_token_stays_revoked_if_sqlite_and_the_store_go_back_together(tmp_path, catalog):
    users, token = revive_a_token(tmp_path, catalog, with_store=True)
    assert not users.get("eve").holds(token)


def test_trusting_a_store_ends_the_tokens_of_a_catalog_that_went_back_with_it(tmp_path, catalog):
    users, token = revive_a_token(tmp_path, catalog, with_store=True, starts=False)
    open_cluster_store(str(tmp_path / "backup"), catalog).mark(trust=True)
    assert not users.get("eve").holds(token)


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


@pytest.fixture
def bucket(monkeypatch):
    store = MemoryStore()
    monkeypatch.setattr(identity, "open_store", lambda *_, **__: store)
    return store


def test_a_node_that_loses_every_race_at_its_start_lists_once_and_shares_a_mark(
    catalog, bucket, monkeypatch
):
    rival = open_cluster_store("bucket", catalog)
    assert rival.mark_start()
    rivals_marks, listings = iter([False, False, True, True]), []

    class Outrun(MemoryStore):
        def put(self, key, *parts):
            rival.mark(lasting=next(rivals_marks))
            super().put(key, *parts)

        def keys(self, prefix):
            listings.append(prefix)
            return super().keys(prefix)

    (outrun := Outrun()).objects = bucket.objects
    monkeypatch.setattr(identity, "open_store", lambda *_, **__: outrun)
    node = open_cluster_store("bucket", catalog)
    assert [node.mark_start() for _ in range(5)] == [False] * 4 + [True]
    assert listings == ["identity/"]


def test_a_start_finds_a_restore_though_its_first_attempt_fails(catalog, bucket, monkeypatch):
    users, store = Users(catalog), open_cluster_store("bucket", catalog)
    users.add(User("eve"))
    _, token = users.issue("eve", "")
    assert store.mark_start()
    backup = catalog.get("store/mark").value
    for _ in range(3):
        store.mark()
    catalog.commit({}, {"store/mark": backup})

    def refuse(*_):
        raise UnavailableError("The store is away.")

    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(bucket, "put", refuse)
        store.mark_start()
    assert store.mark_start()
    assert not users.get("eve").holds(token)


def test_a_node_finds_a_restore_that_came_between_two_attempts_to_start(
    catalog, bucket, monkeypatch
):
    users, leader = Users(catalog), open_cluster_store("bucket", catalog)
    users.add(User("eve"))
    _, token = users.issue("eve", "")
    assert leader.mark_start()
    backup = catalog.get("store/mark").value
    for _ in range(3):
        leader.mark()

    def refuse(*_):
        raise UnavailableError("The store is away.")

    node = open_cluster_store("bucket", catalog)
    with monkeypatch.context() as patch, pytest.raises(UnavailableError):
        patch.setattr(bucket, "put", refuse)
        node.mark_start()
    catalog.commit({}, {"store/mark": backup})
    assert node.mark_start()
    assert not users.get("eve").holds(token)
