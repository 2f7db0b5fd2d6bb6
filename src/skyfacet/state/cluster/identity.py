"""The store's identity, which ties one store to one catalog, and its mark, which dates it.

The catalog holds a random identity under `store`, and the store holds an object `identity/ID`.
A store without that object is treated as unavailable. A process that was given the wrong store
therefore neither calls an object lost nor acknowledges a write that nobody else can read.

A copy of the store has that object too. So each node as it starts, and the leader every few
seconds, writes a mark `identity/ID.NUMBER.TOKEN` and names it in the catalog. A store is current if
it has the mark that is named. Only the last few marks are kept, so a catalog that was restored from
a backup names one that has gone. A store is therefore also current if it has a mark at least two
numbers on, which it can only have gained after a later mark of its own had been named.

A store that was replaced by its backup has such later marks too. So the mark of a node's start is
never deleted, the catalog names the last of those as well, and a store that is ahead must have it.
Nodes that start together share such a mark, unless the store is a folder.

A folder needs more, since its path may lead to a copy at any moment, as when a mount drops:

- Nothing that is written to it counts until a later mark has been named, and it has then been seen
  beside that mark: see `confirm`. So a copy that has the latest mark lacks nothing that counts.
- Such a copy must still not take the store's place while others use the store. So a mark says from
  which place it was made, and the first from a new place waits until another node's has arrived
  there, or until it is clear that no other node is making any.
"""

import re
import secrets
import threading
import time
import uuid
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import Future
from contextlib import suppress
from functools import cache, partial

from skyfacet.catalog import ABSENT, Catalog, Change, Entry
from skyfacet.errors import BadInputError, NotFoundError, SkyfacetError, UnavailableError
from skyfacet.state.backends import open_store
from skyfacet.state.cluster.nodes import is_led
from skyfacet.state.cluster.users import Users
from skyfacet.state.cluster.versions import record_format, require_known_format
from skyfacet.state.runs import Runs
from skyfacet.store import Bytes, Health, Store, delete_many, exists, is_in_memory, write
from skyfacet.store.hints import avoid_machines
from skyfacet.upgrades.earlier_nodes import UNREACHABLE_MARKS, shutting_out_earlier_nodes

RECHECK_SECONDS = 30.0
"""How long a check of the store's identity is trusted. A missing object always causes a new
check."""

MARK_SECONDS = 5.0
"""The time between the leader's marks. A copy that is older than this is known for one."""

ALONE_SECONDS = 4 * MARK_SECONDS
"""If no mark is named for this long, no node is taken to be using a folder."""

_OUTDATING_SECONDS = 1.0
_MARK, _FOUNDER = "store/mark", "store/founder"  # in the catalog
_LASTING = "_lasting"  # ends the token of a mark that is never deleted
_BRIEF = "_brief"  # ends that of a mark which follows a write, and is deleted after two more
_CLAIM_KEY = "identity/founder"
_NEWLY_MOUNTED = "The store was mounted only just now, and may be a copy: try again in a moment."
_MARK_KEY = re.compile(r"identity/[\w-]+\.(\d+)\.\w+", re.ASCII)


class WrongStoreError(UnavailableError):
    """The store answers, but does not belong to this cluster's catalog."""


class OldStoreError(WrongStoreError):
    """The store is a copy of the cluster's, and lacks what has been written since."""


def identity_key(identity: str) -> str:
    return f"identity/{identity}"


def establish_store(url: str, catalog: Catalog) -> str:
    """Return the identity of the catalog's store, first creating one at `url` if it has none.

    A store is created only once. From then on an empty folder is a file system that is not
    mounted, and what was accepted there would vanish under the next mount.

    Raises:
        WrongStoreError: if the catalog has no store yet, and this one belongs to another catalog.
    """
    require_known_format(catalog)
    while (entry := catalog.get("store")) is None or not entry.value:
        store = open_store(url, create=entry is None)
        if (founder := catalog.get(_FOUNDER)) is None:
            catalog.commit({_FOUNDER: ABSENT}, {_FOUNDER: uuid.uuid4().hex.encode()})
            continue
        identity = _claim(store, founder.value.decode())
        catalog.commit({"store": entry.version if entry else ABSENT}, {"store": identity.encode()})
    upgrade_catalog(catalog)
    return entry.value.decode()


def upgrade_catalog(catalog: Catalog) -> None:
    """Give a catalog the present format. Whatever writes a record must have called this.

    Raises:
        BadInputError: if this version cannot read it.
    """
    require_known_format(catalog)
    record_format(catalog, partial(_upgrading, catalog))


def _upgrading(catalog: Catalog) -> Change:
    """Return what shuts earlier versions out of the catalog and the store: see `earlier_nodes`."""
    expect, put, delete = shutting_out_earlier_nodes(catalog)
    if marks := catalog.get(_MARK):
        put[_MARK] = _naming(_marks_in(marks))
    return expect | {_MARK: _version_of(marks)}, put, delete


def _claim(store: Store, founder: str) -> str:
    """Write a new identity to a store that no other catalog has claimed, and return it.

    Each of one catalog's attempts begins with `founder`, so they do not shut each other out.
    """
    identity = f"{founder}-{secrets.token_hex(8)}"
    if not _is_anothers(store, founder):
        write(store, identity_key(identity), identity.encode())
        # Of two catalogs that come at once, at least one sees the other.
        if not _is_anothers(store, founder):
            write(store, _CLAIM_KEY, founder.encode())
            return identity
        store.delete(identity_key(identity))
    raise WrongStoreError(
        "This store belongs to another catalog: give that catalog, or a --store that is empty.", 5.0
    )


def _is_anothers(store: Store, founder: str) -> bool:
    with suppress(NotFoundError):  # a listing may omit objects
        if store.get(_CLAIM_KEY) != founder.encode():
            return True
    keys = set(store.keys("identity/")) - {_CLAIM_KEY}
    return not all(key.startswith(identity_key(founder)) for key in keys)


def share_identity(catalog: Catalog, source: Store, target: Store) -> None:
    """Give `target` the identity of the catalog's store, which `source` must have, but no mark.

    Raises:
        BadInputError: if the source is not this catalog's, or the target is another's.
    """
    require_known_format(catalog)
    identity = entry.value.decode() if (entry := catalog.get("store")) else ""
    if not (identity and exists(source, key := identity_key(identity))):
        raise BadInputError("The store to copy from is not this catalog's: check both URLs.")
    if not exists(target, key):
        if _is_anothers(target, founder := identity.partition("-")[0]):
            raise BadInputError("The store to copy to is another catalog's: give an empty one.")
        write(target, _CLAIM_KEY, founder.encode())
        write(target, key, identity.encode())


def open_cluster_store(url: str, catalog: Catalog, local_writes: bool = False) -> "IdentifiedStore":
    """Open the object store at `url`, which must be the one that this catalog describes.

    Neither the store nor the catalog is contacted until the first call.
    """
    identity = cache(partial(establish_store, url, catalog))
    store = open_store(url, create=False, local_writes=local_writes)
    return IdentifiedStore(store, identity, catalog)


def open_store_to_read(url: str, catalog: Catalog) -> "IdentifiedStore":
    """Open and check the store of a catalog that has one, and leave both in the format they have.

    Nothing may be written through it, since that would name a mark.
    """
    require_known_format(catalog)
    identity = entry.value.decode() if (entry := catalog.get("store")) else ""
    store = IdentifiedStore(open_store(url, create=False), lambda: identity, catalog)
    store.check()
    return store


class IdentifiedStore:
    """A store that raises `WrongStoreError` unless it has the identity that `identity` returns.

    Given a catalog, it must also have the latest mark. Workers have none, so the coordinator
    confirms what they write.
    """

    def __init__(
        self, store: Store, identity: Callable[[], str], catalog: Catalog | None = None
    ) -> None:
        self._catalog = catalog
        self._marks: list[str] | None = None  # as the catalog last gave them, the latest first
        self._store = store
        self._identity = identity
        self._trusted_until = 0.0
        self._has_ruled_out_restore = False
        self.place = getattr(store, "place", None)
        self._known_place = ""  # from which it may mark the folder
        self._new_place: tuple[str, int, float] | None = None  # with the marks' version then
        self._version_seen = ABSENT  # of the marks, by `mark_if_nobody_has`
        self._seen_at_start: list[Entry | None] = []  # the marks, at each attempt of `mark_start`
        self._marking = threading.Lock()
        self._next_mark = Future[None]()  # for all who ask before it is begun

    @property
    def remote(self) -> bool:
        return self._store.remote

    def check(self) -> None:
        """Raise, unless the store answers now and is the right one."""
        self._require_identity()
        self._require_current()
        self._trusted_until = time.monotonic() + RECHECK_SECONDS

    def require_tokens_current(self) -> None:
        """Raise until the marks have shown that the catalog holds no token that a restore revived.

        A restore needs every node stopped, so once is enough, and a later outage shuts nobody out.
        """
        if self._catalog is None or self._has_ruled_out_restore:
            return
        self.check()
        marks = _marks_in(entry := self._catalog.get(_MARK))
        if marks and self._is_ahead_of(marks) and self._catalog.get(_MARK) == entry:
            raise UnavailableError(
                "The catalog has been restored from a backup, so no user's token counts until a "
                "node has written to the store: ask an admin for a new one."
            )
        self._has_ruled_out_restore = True

    def mark(self, trust: bool = False, lasting: bool = False) -> bool:
        """Write a new mark and name it, so that every earlier copy of the store is out of date.

        Returns False if another process's mark comes first, or if there is no catalog to name it.

        Args:
            trust: Whether to take this store for the cluster's, even if it is an old copy. The
                catalog may have gone back with it, unseen, so this revokes every user's tokens.
            lasting: Whether to keep the mark for good, as a node does when it starts.
        """
        if self._catalog is None:
            return False
        self._identity()  # which may rewrite the marks
        if trust:
            self._require_identity()
            Runs(self._catalog, self).warn_of_restore("store")
        return self._mark_after(self._catalog.get(_MARK), _LASTING * (lasting or trust), trust)

    def mark_start(self) -> bool:
        """Try to leave the lasting mark of a node's start. Call it again until it returns True.

        Only one of the nodes that try together can succeed, and looking for a restore lists the
        store. So once another mark is named, whose maker has looked, this does not look again.
        And the second lasting mark that others name will do, since its maker had read the first.
        """
        if self._catalog is None or self.place:  # a folder's mark also records this node's place
            return self.mark(lasting=True)
        self._identity()  # which may rewrite the marks
        seen = self._seen_at_start
        if [entry := self._catalog.get(_MARK)] != seen[-1:]:
            if seen and _latest_number(entry) <= _latest_number(seen[-1]):
                seen.clear()  # the catalog has gone back, so nobody has looked at this one
            seen.append(entry)
        is_shared = len({tuple(_lasting(_marks_in(each))[:1]) for each in seen}) >= 3
        if is_done := is_shared or self._mark_after(entry, _LASTING, is_recent=len(seen) > 1):
            seen.clear()
        return is_done

    def mark_if_nobody_has(self) -> None:
        """Mark a folder if no mark has been named since the last call, to show that it is used."""
        if self._catalog and self.place:
            entry = self._catalog.get(_MARK)
            before, self._version_seen = self._version_seen, _version_of(entry)
            if before == self._version_seen:
                self._mark_after(entry, "")

    def confirm(self, keys: Iterable[str]) -> bool:
        """Outdate all earlier copies of a folder, and tell whether it has these new objects.

        Raises:
            OldStoreError: if this is such a copy.
        """
        if self._catalog is None or not self.place:
            return True
        shared = self._next_mark
        with self._marking:
            if not shared.done():
                self._next_mark = Future()
                try:
                    self._outdate_copies(self._catalog)
                    shared.set_result(None)
                except Exception as error:
                    shared.set_exception(error)
        shared.result()
        has_all = all(exists(self._store, key) for key in keys)
        self._require_current(needs_catalog=True)
        return has_all

    def outdate_catalog_backups(self) -> None:
        """Put the store two marks ahead of every backup of the catalog, so that a restore shows.

        It never fails, and waits only briefly, since the store may be full or may hang.
        """
        if (catalog := self._catalog) is None:
            return

        def mark_twice() -> None:
            with suppress(SkyfacetError):
                for _ in range(2):
                    with self._marking:
                        self._outdate_copies(catalog)

        marking = threading.Thread(target=mark_twice, daemon=True)
        marking.start()
        marking.join(_OUTDATING_SECONDS)

    def _outdate_copies(self, catalog: Catalog) -> None:
        """Return once a mark has been named that was written after this call began.

        If others come first twice, the second is such a mark, since its maker had read the first.
        """
        versions = {_version_of(entry := catalog.get(_MARK))}
        while len(versions) < 3 and not self._mark_after(entry, _BRIEF):
            versions.add(_version_of(entry := catalog.get(_MARK)))

    def _mark_after(
        self, entry: Entry | None, kind: str, trust: bool = False, is_recent: bool = False
    ) -> bool:
        """Write the mark that follows those of `entry`, and return whether it could be named.

        `is_recent` says that `entry` was written while this process ran, and so is no backup's.
        """
        assert self._catalog is not None
        self._require_identity()
        marks = _marks_in(entry)
        number = _number_of(marks[0]) if marks else 0
        has_latest = bool(marks) and exists(self._store, marks[0])
        # It draws level with a higher mark. If rivals outbid each other, a loser's mark that is
        # not deleted would later pass for a sign that the catalog had been restored.
        is_restored = False
        is_ruled_out = is_recent or (self._has_ruled_out_restore and kind != _LASTING)
        if not (has_latest and is_ruled_out):
            if marks and self._is_ahead_of(marks):
                if self._catalog.get(_MARK) != entry:
                    return False
                Runs(self._catalog, self).warn_of_restore()
                number, is_restored = self._highest_mark() - 1, True
            elif marks and not (has_latest or trust):
                self._require_current(needs_catalog=True)
                return False
            elif not has_latest:
                number = max(number, self._highest_mark() - 1)
        place = self.place() if self.place else ""
        if place != self._known_place and marks and not trust:
            self._require_same_folder(self._catalog, place, _version_of(entry))
        key = f"{identity_key(self._identity())}.{number + 1}.{secrets.token_hex(8)}{place}{kind}"
        write(self._store, key)
        if self.place and not trust:  # or a mount that has just dropped would make a copy current
            self._require_current(needs_catalog=True)
            if self.place() != place or not exists(self._store, key):
                raise UnavailableError(_NEWLY_MOUNTED)
        if is_restored or trust:  # only now, or a full store would end new tokens at every attempt
            Users(self._catalog).revoke_all()
        kept = _worth_keeping([key, *marks])
        named = {_MARK: _naming(kept)}
        is_named = self._catalog.commit({_MARK: _version_of(entry)}, named) is not None
        self._has_ruled_out_restore |= is_named
        spent = [each for each in marks if each not in kept and not each.endswith(_LASTING)]
        delete_many(self._store, spent if is_named else [key])
        return is_named

    def _require_same_folder(self, catalog: Catalog, place: str, version: int) -> None:
        """Raise while a folder that has the latest mark may be a copy of one that others use."""
        if self._new_place is None or self._new_place[0] != place:
            self._new_place = place, version, time.monotonic()
        _, first_version, since = self._new_place
        if not (
            version > first_version
            or time.monotonic() - since >= ALONE_SECONDS
            or any(place in key for key in self._store.keys("identity/"))
            or not is_led(catalog)
        ):
            raise UnavailableError(_NEWLY_MOUNTED)
        self._known_place = place

    def _is_ahead_of(self, marks: list[str]) -> bool:
        """Tell whether the store has gone on from these marks, as after a catalog's restore."""
        has_start = all(exists(self._store, key) for key in _lasting(marks)[:1])
        return has_start and self._highest_mark() >= _number_of(marks[0]) + 2

    def _require_current(self, needs_catalog: bool = False) -> None:
        """Raise `OldStoreError` unless the store has the latest mark, or has gone beyond it."""
        while (marks := self._read_marks(needs_catalog)) and not exists(self._store, marks[0]):
            if self._is_ahead_of(marks):
                return
            if marks == self._read_marks(needs_catalog):
                self._trusted_until = 0.0
                raise OldStoreError(
                    f"This store is an old copy of the cluster's, because it lacks {marks[0]}: "
                    "mount the right one, or if that is lost, run `skyfacet scrub --trust-store`.",
                    5.0,
                )

    def _read_marks(self, needs_catalog: bool) -> list[str]:
        """Read the named marks, or give the last that were read if the catalog is away."""
        try:
            self._marks = _marks_in(self._catalog.get(_MARK)) if self._catalog else []
        except UnavailableError:
            if needs_catalog or self._marks is None:
                raise
        return self._marks

    def _highest_mark(self) -> int:
        own = f"{identity_key(self._identity())}."
        keys = (key for key in self._store.keys("identity/") if key.startswith(own))
        return max(map(_number_of, keys), default=0)

    def _require_identity(self) -> None:
        key = identity_key(self._identity())
        if not exists(self._store, key):
            self._trusted_until = 0.0
            raise WrongStoreError(
                f"This store is not the cluster's, because it lacks the object {key}: give every "
                "node the same --store, or restore that object.",
                5.0,
            )

    def put(self, key: str, *parts: Bytes) -> str | None:
        found = self._checked().put(key, *parts)
        if not self.place:
            self._require_current()
        elif not self.confirm([key]):
            raise UnavailableError(f"The store has lost {key} at once: check its mount.", 5.0)
        return found

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        try:
            return self._store.get(key, length, start)  # what is found has its own checksum
        except NotFoundError:
            self.check()
        try:  # again, since the right store may have been mounted between the miss and the check
            return self._store.get(key, length, start)
        except NotFoundError:
            self.check()
            raise

    def is_in_memory(self, key: str, offset: int) -> bool:
        return is_in_memory(self._store, key, offset)

    def avoid_machines(self, slow: Collection[str]) -> None:
        avoid_machines(self._store, slow)

    def keys(self, prefix: str) -> Iterator[str]:
        return self._checked().keys(prefix)

    def delete(self, key: str) -> None:
        self._checked().delete(key)

    def health(self) -> Health:
        return self._store.health()

    def _checked(self) -> Store:
        if time.monotonic() >= self._trusted_until:
            self.check()
        return self._store


def _marks_in(entry: Entry | None) -> list[str]:
    keys = entry.value.decode("latin-1").split() if entry else []
    return [key for key in keys if _number_of(key) and key not in UNREACHABLE_MARKS]


def _latest_number(entry: Entry | None) -> int:
    return max(map(_number_of, _marks_in(entry)), default=0)


def _naming(marks: list[str]) -> bytes:
    return " ".join([UNREACHABLE_MARKS[0], *marks]).encode()


def _version_of(entry: Entry | None) -> int:
    return entry.version if entry else ABSENT


def _worth_keeping(marks: list[str]) -> list[str]:
    """Choose the last two marks, the last two that a backup has time to copy, and a lasting one."""
    periodic = [key for key in marks if not key.endswith(_BRIEF)]
    kept = {*marks[:2], *periodic[:2], *_lasting(marks)[:1]}
    return [key for key in marks if key in kept]


def _lasting(marks: list[str]) -> list[str]:
    return [key for key in marks if key.endswith(_LASTING)]


def _number_of(mark: str) -> int:
    return int(match[1]) if (match := _MARK_KEY.fullmatch(mark)) else 0
