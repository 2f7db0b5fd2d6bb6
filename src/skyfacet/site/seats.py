"""Replacing members of etcd without ever lowering its quorum.

etcd's quorum is a majority of the voters that it has now, and a commit must be on a majority of the
members that the site names. Five voters and four both need three, so one seat may be empty, but
never two. etcd cannot make a removal depend on a count, and any request may arrive late. So:

- A voter is removed only from the address RETIRED, which etcd lets one seat have at a time, and
  only if enough others vote. Until then it stays as a voter that never answers.
- A learner's removal could arrive after its promotion. It is announced first, under `_EVICTED`,
  and a seat that is named there is never counted among those others.

Every launcher may take any of these steps at any time. journal/quorum-of-the-site.md has the rest.
"""

import secrets
from base64 import b64decode, b64encode
from collections.abc import Callable, Collection
from typing import Any, NamedTuple

from skyfacet.catalog import key_range
from skyfacet.catalog.etcd import RESTORE, UNCOPIED

RETIRED = "unixs://retired:0"
"""A peer URL at which nobody listens."""

_EVICTED = "site/evicted/"


class Seat(NamedTuple):
    """A place in etcd's cluster. Its id is never used again."""

    id: str
    is_learner: bool


class Seats:
    """The seats of a cluster, as one member that has a quorum sees and changes them."""

    def __init__(self, call: Callable[..., dict[str, Any]], named: Collection[str]) -> None:
        """`call` is that member's `Member.call`, and `named` has the site's peer URLs."""
        self._call, self._named = call, set(named)

    def by_url(self) -> dict[str, Seat]:
        return {
            min(each["peerURLs"]): Seat(each["ID"], bool(each.get("isLearner")))
            for each in self._call("cluster/member/list")["members"]
        }

    def vacate(self, url: str) -> bool:
        """Free the address of a member that is not running, and return whether it is free."""
        self.tidy()
        seats = self.by_url()
        if (seat := seats.get(url)) and seat.is_learner:
            self.evict(seat)
        elif seat and RETIRED not in seats:
            # A new member takes its id from any peer whose list has the same addresses. The second
            # tells this list from one that a lagging peer may have, in which this seat is `url`'s.
            addresses = [RETIRED, f"unixs://was-{seat.id}:0"]
            self._call("cluster/member/update", ID=seat.id, peerURLs=addresses)
            self.tidy()
        return url not in self.by_url()

    def evict(self, learner: Seat) -> None:
        """Remove a learner, unless it has been promoted. etcd has room for only one."""
        notice = _text(f"{_EVICTED}{learner.id}/{secrets.token_hex(8)}".encode())
        self._call("kv/put", key=notice)
        if learner in self.by_url().values():
            self._call("cluster/member/remove", ID=learner.id)  # the notice must outlast this
        else:
            self._call("kv/deleterange", key=notice)

    def add_learner(self, url: str) -> list[str]:
        """Return the peer URLs of all seats, with the new one."""
        added = self._call("cluster/member/add", peerURLs=[url], isLearner=True)
        return [url for each in added["members"] for url in each["peerURLs"]]

    def promote(self, learner_id: str) -> None:
        self.tidy()  # or a retired seat could raise the quorum
        self._call("cluster/member/promote", ID=learner_id)

    def tidy(self) -> bool:
        """Return whether the others vote in such numbers that the quorum is the site's majority.

        If so, the retired seat is removed, and a restored catalog is opened for commits.
        """
        seats = self.by_url()
        retired = seats.pop(RETIRED, None)
        voters = {seat.id for seat in seats.values() if not seat.is_learner}
        if retired:
            voters -= self._evicted()  # read second, so that a later eviction sees a voter
        # The cluster may have members that this machine's copy of the site's file lacks.
        if len(voters) < len(self._named | seats.keys()) // 2 * 2:
            return False
        if retired:
            self._call("cluster/member/remove", ID=retired.id)
        self._call("kv/deleterange", key=_text(UNCOPIED))
        return True

    def close_until_copied(self) -> None:
        """Keep clients from committing to a restored catalog, which begins with one voter.

        Those that knew the catalog before are kept from it for good.
        """
        self._call("kv/put", key=_text(RESTORE), value=_text(secrets.token_bytes(16)))
        self._call("kv/put", key=_text(UNCOPIED))

    def _evicted(self) -> set[str]:
        start, end = map(_text, key_range(_EVICTED))
        found = self._call("kv/range", key=start, range_end=end).get("kvs", [])
        return {b64decode(each["key"]).decode().split("/")[2] for each in found}


def _text(key: bytes) -> str:
    return b64encode(key).decode()
