"""Proving that a write to Ceph is on every copy, before it is acknowledged.

Ceph acknowledges a write once the OSDs that are up in its placement group have it, which may be
only two. If one of those is then rolled back and the other fails, the write is gone. Raising the
pool's `min_size` would prevent that, but would stop reads too whenever a machine is away.

So the writer checks. Each change to a group's OSDs makes a new *epoch* of the cluster's map. A
write that began and ended in one epoch went to the OSDs of that epoch, so it is on every copy if
its group was *whole* then. See journal/whole-writes.md.
"""

import errno
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from skyfacet.store.rados import Connection, name_hash

SAFE_COPIES = 3
"""So many copies of a write outlast the rollback of one and the failure of another."""

_NO_OSD = 2**31 - 1  # stands for a missing part in a coded group
_CODED = 3  # a pool's type
_POLL_SECONDS = 0.5


@dataclass(frozen=True)
class ClusterMap:
    """One epoch of the cluster's map. Its answers hold only if that is afterwards still current."""

    connection: Connection
    epoch: int
    pools: dict[str, dict[str, Any]]  # by name, as `ceph osd pool ls detail` gives them
    _copies: dict[tuple[str, int], int] = field(default_factory=dict)  # by pool and group

    def is_full(self, pool: str) -> bool:
        return "full" in self.pools[pool]["flags_names"].split(",")

    def is_coded(self, pool: str) -> bool:
        return self.pools[pool]["type"] == _CODED

    def copies_to_match(self, pool: str) -> int:
        """Return how many plain copies survive as many losses as this pool's objects do."""
        size, least = self.pools[pool]["size"], self.pools[pool]["min_size"]
        # A code serves with one part more than it needs.
        return max(size - least + 2 if self.is_coded(pool) else size, SAFE_COPIES)

    def is_whole(self, pool: str, name: str) -> bool:
        """Whether a write to this object goes to all the copies or parts that its pool keeps."""
        return self.copies(pool, name) >= self.pools[pool]["size"]

    def copies(self, pool: str, name: str) -> int:
        """Return the number of OSDs that a write to this object goes to."""
        hashed = name_hash(name)
        group = pool, hashed % 2 ** (self.pools[pool]["pg_num"] - 1).bit_length()
        if group in self._copies:
            return self._copies[group]
        place = _ask(self.connection, "osd map", pool=pool, object=name)
        count = len(set(place["acting"]) - {_NO_OSD})
        if place["raw_pgid"].endswith(f".{hashed:x}"):  # or Ceph hashes names in another way
            self._copies[group] = count
        return count


class ClusterMaps:
    """The latest map that a process has seen. Threads may share it."""

    def __init__(self, connection: Connection) -> None:
        self._connection = connection
        self._latest: tuple[ClusterMap | None, float] = None, 0.0  # and when it was current

    def current(self, max_age: float = 0.0) -> ClusterMap:
        """Return a map that was current at this call, or at most `max_age` seconds before it.

        No request that is sent after this returns is served under an earlier map.
        """
        (known, confirmed), now = self._latest, time.monotonic()
        if known and now - confirmed < max_age:
            return known
        epoch = _ask(self._connection, "osd stat")["epoch"]
        if not known or known.epoch != epoch:
            pools = _ask(self._connection, "osd pool ls", detail="detail")
            self._connection.fetch_latest_map()
            known = ClusterMap(self._connection, epoch, {each["pool_name"]: each for each in pools})
        self._latest = known, now
        return known

    def is_current(self, known: ClusterMap) -> bool:
        return self.current().epoch == known.epoch

    def after(self, known: ClusterMap, deadline: float) -> ClusterMap:
        """Wait for a later map than one that lacks copies, until `deadline` (monotonic seconds)."""
        while time.monotonic() < deadline:
            latest = self.current()
            if latest.epoch != known.epoch:
                return latest
            time.sleep(_POLL_SECONDS)
        raise OSError(errno.EAGAIN, "Writes wait until enough machines are up to hold every copy")

    def write_in_one_epoch(
        self, write: Callable[[], None], has_copies: Callable[[ClusterMap], bool], deadline: float
    ) -> bool:
        """Repeat a short write until it begins and ends under one map that `has_copies`.

        Return False as soon as a map does not, or once `deadline` (monotonic seconds) has passed.
        """
        known = self.current()
        while has_copies(known):
            write()
            before, known = known, self.current()
            if known.epoch == before.epoch:
                return True
            if time.monotonic() > deadline:
                break
        return False


def _ask(connection: Connection, prefix: str, **arguments: Any) -> Any:
    try:
        return connection.monitor_command(prefix, **arguments)
    except TimeoutError:  # which would end a session that may still read from the OSDs
        raise OSError(errno.EAGAIN, "Its monitors have no quorum") from None
