"""Fencing requests, so that none takes effect after its sender has gone on, or lost the right.

A node may stop for any time between any two instructions, and a request may arrive at any time. So
no check is enough by itself. Instead, every commit that a request makes expects the versions of
these keys, and each is read before the check that it stands for:

key                     rewritten by                      what is checked after it is read
users/NAME              any change to the user            the token and the rights still hold
fences/NAME/any         a command that is to commit.      the sender is still waiting
                        Each of the user's requests
                        deletes it before it reads
fences/NAME/SUBJECT     a sender, before each try of      it is the fence that the command carries
                        a command about that subject
fence-ages              any node, every few seconds       that fence has not expired

A command's subject is the run, observation, model, user or node that it concerns. Subjects share a
bounded set of keys, so each has several, and its fence is the oldest of their versions. Taking a
fence rewrites them all, which commands about other subjects hardly ever do between them.

If any but the third has changed, the check is made again and the commit is repeated, so a user's
concurrent commands all succeed. If the sender had gone on, the connection is closed by then. A
command that was held up says so in the second key, and the user's other requests give way to it.

The news of a close may be lost, or a proxy may keep it back. Hence the third key, which the sender
takes before it sends. Once it has changed, only the sender can say that the command is still
wanted, by sending it again with the fence that the refusal gives. That changes no fence, so
concurrent commands cannot keep on refusing each other. The fourth is for a sender who was killed.

A command that only adds something may come without a fence: see `api.commands.needs_fence`. If it
has one, that does not expire, because a plan or a seal can take longer than a fence lasts.

Such additions expect keys of their own, fences/NAME/adding-SUBJECT, since 1,000 senders may add
to one observation. An ordinary fence rewrites both kinds. A *shared* fence, which is for the first
try of an addition, rewrites only the third kind, and is the present version of these. So it voids
whatever could undo the addition, and no other sender's.

An upload expects only the first. It can add nothing but its own bytes to the ingest or model that
it was sent to, and those are the same whenever they arrive.
"""

import hashlib
import textwrap
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from contextvars import ContextVar
from dataclasses import dataclass, field

from skyfacet.api.commands import FENCE_HEADER, FENCES_PATH
from skyfacet.api.schemas import BusyError, FencedError, UnfencedError
from skyfacet.catalog import ABSENT, Catalog, CommitGuard, Entry, is_nearly_full
from skyfacet.errors import UnauthorisedError, UnavailableError
from skyfacet.service.limits.allowances import DATA_PER_BYTE, Allowances, cost_of
from skyfacet.state.cluster.fences import EXPIRY_KEY, has_expired
from skyfacet.state.cluster.users import CLUSTER, Credential, User, user_key
from skyfacet.state.records import decode

FULL_SECONDS = 10.0
"""The wait that is advised while the catalog is nearly full."""

FENCES_WHEN_FULL = 4000
"""How many fences a user may take in ten minutes while the catalog is nearly full. Deleting needs
one, so they cannot be refused. Forty users can so take a quarter of an 8 GiB etcd's reserve."""

YIELD_SECONDS = 0.1
"""A request waits this long for a command that another has held up, so that none is starved."""

_COMMITTING, _HELD_UP = b"committing", b"held up"  # what the user's key says
_SUBJECT_DIGITS = 3  # subjects share 4,096 keys for each user, so that these need never be deleted
_KEYS_PER_SUBJECT, _KEYS_FOR_ADDITIONS = 4, 2
_FENCE_BYTES = 1500  # of the catalog's history


class SenderLeftError(UnavailableError):
    """The request's connection is closed, so nobody will read this refusal."""


@dataclass
class Sender:
    """The sender of one request, and what the request's commits expect about them."""

    credential: Credential
    has_left: Callable[[], bool]
    user_fence: int | None = None  # None unless the request is a command that has begun
    own_fence: int | None = None  # the last `user_fence` that it wrote itself
    has_tried: bool = False  # to commit with a `user_fence`
    subject_fence: int | None = None  # if the command carries one
    subject_keys: list[str] = field(default_factory=list)  # the first should have that version
    expiry: int | None = None  # the version of `EXPIRY_KEY`, if that fence can expire
    uploaded: int = 0  # bytes
    admitted: bool = False  # see `FencedCatalog.admit`

    def unearned(self, cost: int) -> int:
        """Return the part of a commit's cost that the request's upload does not pay for."""
        return max(cost - self.uploaded // DATA_PER_BYTE, 0)

    def require_waiting(self) -> None:
        if self.has_left():
            raise SenderLeftError("The connection was closed: send the request again.")

    @property
    def expected(self) -> dict[str, int]:
        """The versions that a commit must expect."""
        user, expected = self.credential.user, {}
        if self.subject_fence is not None:
            expected[self.subject_keys[0]] = self.subject_fence
        if self.expiry is not None:
            expected[EXPIRY_KEY] = self.expiry
        if user is not CLUSTER:
            expected[user_key(user.name)] = self.credential.version
        if self.user_fence:
            expected[_user_fence_key(user)] = self.user_fence
        return expected

    def refresh(self, catalog: Catalog) -> bool:
        """Read the expected keys again, and return whether any has changed.

        Raises if one shows that the request must not go on.
        """
        before, user = self.expected, self.credential.user
        keys = list(dict.fromkeys([*before, *self.subject_keys]))
        entries = catalog.get_many(keys) if keys else {}
        now = {key: entries[key].version if key in entries else ABSENT for key in keys}
        if user is not CLUSTER:
            self._refresh_credential(entries.get(user_key(user.name)))
        self.subject_keys.sort(key=now.__getitem__)
        if self.subject_keys:
            self._require_fence(catalog, now[self.subject_keys[0]], entries.get(EXPIRY_KEY))
        if self.expiry is not None:
            self.expiry = now[EXPIRY_KEY]
        if self.user_fence and now[_user_fence_key(user)] != self.user_fence:
            self.user_fence = ABSENT
        return any(now[key] != version for key, version in before.items())

    def _require_fence(self, catalog: Catalog, current: int, expiry: Entry | None) -> None:
        """Raise, with a fence that is good, unless the command carries that one."""
        if self.expiry is not None and has_expired(current, expiry):
            new = catalog.commit({}, dict.fromkeys(self.subject_keys, b""))
            raise FencedError("The fence has expired: send the command again.", fence=new)
        if current != self.subject_fence:
            sentence = "Another of your commands has come between: send this one again."
            raise FencedError(sentence, fence=current)

    def _refresh_credential(self, entry: Entry | None) -> None:
        user, token, _ = self.credential
        if entry is None or not (current := decode(User, entry.value)).holds(token):
            raise UnauthorisedError("The token has been revoked: set SKYFACET_TOKEN to another.")
        if user.admin and not current.admin:  # the route has judged the request as an admin's
            raise UnavailableError("Your rights have just changed: send the request again.")
        self.credential = Credential(user, token, entry.version)


SENDER = ContextVar[Sender | None]("sender", default=None)
"""The sender of the current request, which the middleware sets so that no route can forget to."""


class FencedCatalog(CommitGuard):
    """The catalog as routes see it, in which every commit is fenced against the current sender.

    It also charges each commit to the sender's allowance, unless they are an admin.
    """

    def __init__(self, catalog: Catalog, allowances: Allowances) -> None:
        super().__init__(catalog)
        self._allowances = allowances
        self._last_fences = Allowances(catalog, FENCES_WHEN_FULL * _FENCE_BYTES)

    def commit(
        self, expect: Mapping[str, int], put: Mapping[str, bytes], delete: Iterable[str] = ()
    ) -> int | None:
        if (sender := SENDER.get()) is None:
            return self._catalog.commit(expect, put, delete)
        user, delete = sender.credential.user, list(delete)
        if user.admin or not (cost := cost_of(put)):
            return self._commit_fenced(sender, expect, put, delete)
        if not (delete or sender.admitted):  # anyone may cancel and delete
            self._require_room()
        cost = sender.unearned(cost)
        self._allowances.spend(user.name, cost, overdraw=sender.admitted)
        if (version := self._commit_fenced(sender, expect, put, delete)) is None:
            self._allowances.spend(user.name, -cost)
        return version

    def _commit_fenced(
        self, sender: Sender, expect: Mapping[str, int], put: Mapping[str, bytes], delete: list[str]
    ) -> int | None:
        if not sender.expected.keys().isdisjoint(expect):  # the user changes their own record
            sender.refresh(self._catalog)
        while True:
            while sender.user_fence == ABSENT:  # which a later request would leave as it is
                self._take_user_fence(sender)
            if sender.user_fence is not None:
                sender.require_waiting()
                sender.has_tried = True
            if any(expect.get(key, version) != version for key, version in sender.expected.items()):
                return None
            version = self._catalog.commit({**expect, **sender.expected}, put, delete)
            if version is not None or not sender.refresh(self._catalog):
                return version

    def _take_user_fence(self, sender: Sender) -> None:
        """Share the user's key if it says all that this command needs, or try to rewrite it."""
        key = _user_fence_key(sender.credential.user)
        entry, word = self._catalog.get(key), _HELD_UP if sender.has_tried else _COMMITTING
        if entry and entry.value in (word, _HELD_UP):
            sender.user_fence = entry.version
        elif version := self._catalog.commit(
            {key: entry.version if entry else ABSENT}, {key: word}
        ):
            sender.user_fence = sender.own_fence = version

    def take_fence(self, path: str, shared: bool = False) -> int:
        """Fence off the sender's earlier commands, and return the fence for one to this path.

        A `shared` fence is good only for an addition, and leaves other additions alone.
        """
        sender = current_sender()
        sender.require_waiting()
        self.begin_read()
        changing, adding = _subject_fence_keys(sender.credential.user, path)
        put = dict.fromkeys(changing if shared else changing + adding, b"")
        if not (user := sender.credential.user).admin and is_nearly_full(self._catalog):
            self._last_fences.spend(f"{user.name}/fences", _FENCE_BYTES)
        version = self._commit_fenced(sender, {}, put, [])
        assert version is not None
        if not shared:
            return version
        found = self._catalog.get_many(adding)
        return min(found[key].version if key in found else ABSENT for key in adding)

    def begin_command(self, path: str, fence: int | None, needs_fence: bool) -> None:
        """Fence off the sender's earlier commands, and fence this one against later ones.

        Call it before the command reads anything, or its answer could be out of date.
        """
        sender = current_sender()
        if fence is None and needs_fence:
            raise UnfencedError(
                f"This command needs a fence: POST {FENCES_PATH}?path= with its path, and send "
                f"the number that you get in the header {FENCE_HEADER}."
            )
        if fence is None:
            self.take_fence(path)
        else:
            changing, adding = _subject_fence_keys(sender.credential.user, path)
            sender.subject_fence, sender.subject_keys = fence, changing if needs_fence else adding
            sender.expiry = ABSENT if needs_fence else None
            self.begin_read()
            sender.refresh(self._catalog)
        sender.user_fence = ABSENT

    def end_command(self) -> None:
        """Delete the key that the command wrote, so that the user's reads need not write."""
        sender = current_sender()
        key, version = _user_fence_key(sender.credential.user), sender.own_fence
        with suppress(UnavailableError):  # the next request will do it
            if version:
                self._catalog.commit({key: version}, {}, [key])

    def begin_read(self) -> None:
        """Fence off the commands that the sender has given up, so that what it reads stays true.

        It writes only if one of the user's commands is committing, and must fail if it cannot.
        """
        key = _user_fence_key(current_sender().credential.user)
        if (entry := self._catalog.get(key)) and entry.value:
            if entry.value == _HELD_UP:
                time.sleep(YIELD_SECONDS)
            self._catalog.commit({key: entry.version}, {}, [key])  # a new version is as good

    def admit(self, cost: int = 1) -> None:
        """Raise now if a commit of about `cost` bytes would. After this, none lacks room.

        Call it before storing objects for a commit, or a user could leave orphans at will.
        """
        if (sender := SENDER.get()) is None:
            return
        if sender.user_fence is not None:
            sender.refresh(self._catalog)
        sender.require_waiting()
        if not (user := sender.credential.user).admin:
            self._require_room()
            self._allowances.spend(user.name, min(sender.unearned(cost), 1))
        sender.admitted = True

    def _require_room(self) -> None:
        if is_nearly_full(self._catalog):
            sentence = "The catalog is nearly full: delete old runs, or ask an admin to."
            raise BusyError(sentence, FULL_SECONDS)


def current_sender() -> Sender:
    sender = SENDER.get()
    assert sender is not None
    return sender


def _user_fence_key(user: User) -> str:
    return f"fences/{user.name}/any"


def _subject_fence_keys(user: User, path: str) -> tuple[list[str], list[str]]:
    """Return the keys that fence changes to a path's subject, and those that fence additions."""
    subject = "/".join(path.split("/")[:3])  # such as /runs/ID
    digest = hashlib.sha256(subject.encode(errors="replace")).hexdigest()
    pieces = textwrap.wrap(digest, _SUBJECT_DIGITS)
    return (
        [f"fences/{user.name}/{piece}" for piece in pieces[:_KEYS_PER_SUBJECT]],
        [f"fences/{user.name}/adding-{piece}" for piece in pieces[:_KEYS_FOR_ADDITIONS]],
    )
