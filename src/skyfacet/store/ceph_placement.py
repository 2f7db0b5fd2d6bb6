"""Choosing a stripe's name, and with it the machines that will hold the stripe.

Ceph hashes an object's name to a placement group, and keeps each group on a few object storage
daemons (OSDs). The first of them, the primary, receives a write and sends it on to the others. A
writer that tries names until the primary is its own machine saves one trip over the network.

This is only ever a preference. With a table that is stale or missing, Ceph stores the stripe just
as safely, on other machines.
"""

import socket
from collections.abc import Callable, Collection, Iterator
from functools import cache

import msgspec
import numpy as np

from skyfacet.store.rados import name_hash

TABLE_OBJECT, TABLE_ENTRY = "placement", "table"
"""Where, in the index pool, the site's launcher publishes a `Table`."""

_LACKING_COST, _AVOIDED_COST, _CROWDED_COST, _SLOW_COST, _REMOTE_COST = 10_000, 100, 3, 2, 1
_MAX_TRIES, _MAX_REFUSALS = 4096, 256


class Osd(msgspec.Struct, frozen=True, array_like=True):
    host: str  # the name of its machine in Ceph's map
    address: str
    crowded: bool  # whether its disk is much fuller than the others


class Table(msgspec.Struct, frozen=True):
    osds: dict[int, Osd] = {}
    groups: list[list[int]] = []
    """The OSDs of each placement group of the data pool, primary first."""


class ObjectNameChooser:
    """A chooser of object names that Ceph will place well for this machine.

    Without a table of placement groups, it takes every name that it is offered.
    """

    def __init__(self, table: Table, local_writes: bool) -> None:
        """Take the table of placement groups.

        With `local_writes`, prefer those that this machine leads.
        """
        local = [number for number, osd in table.osds.items() if _is_local(osd.address)]
        self.size, self._osds = len(table.osds), table.osds
        self._groups = table.groups or [[]]
        width = max(1, *map(len, self._groups))
        self._members = np.array([[*osds, *[-1] * (width - len(osds))] for osds in self._groups])
        crowded = [number for number, osd in table.osds.items() if osd.crowded]
        self._costs = _CROWDED_COST * np.isin(self._members, crowded).sum(axis=1)
        self._costs += _LACKING_COST * ~np.isin(self._members, list(table.osds)).all(axis=1)
        if local_writes:
            self._costs += _REMOTE_COST * ~np.isin(self._members[:, 0], local)

    def osds_of(self, name: str) -> list[int]:
        return self._groups[self._group_of(name)]

    def choose(
        self,
        stem: str,
        numbers: Iterator[int],
        avoid: Collection[int] = (),
        is_whole: Callable[[str], bool] = lambda _: True,
        slow: Collection[str] = (),
    ) -> int | None:
        """Try numbers until `stem` and the number make an object's name that Ceph places well.

        The best holds fewest of the OSDs to `avoid`, then fewest that are crowded or on the `slow`
        machines, and then is local. Those are given by their addresses or names.
        Return None if no name is found whose group `is_whole`.
        """
        costs = self._costs.copy()
        if avoid:
            costs += _AVOIDED_COST * np.isin(self._members, list(avoid)).sum(axis=1)
        if slow:
            osds = [n for n, osd in self._osds.items() if osd.address in slow or osd.host in slow]
            costs += _SLOW_COST * np.isin(self._members, osds).sum(axis=1)
        for _ in range(_MAX_REFUSALS):
            number = self._find_cheap(stem, numbers, costs)
            if is_whole(f"{stem}{number}"):
                return number
            costs[self._group_of(f"{stem}{number}")] += 2 * _LACKING_COST
        return None

    def _find_cheap(self, stem: str, numbers: Iterator[int], costs: np.ndarray) -> int:
        # Several groups are always good enough, or one would take all of this machine's writes.
        enough = np.partition(costs, rank := min(3, len(costs) - 1))[rank]
        for _ in range(_MAX_TRIES):
            number = next(numbers)
            if costs[self._group_of(f"{stem}{number}")] <= enough:
                break
        return number

    def _group_of(self, name: str) -> int:
        count = len(self._groups)
        mask = (1 << (count - 1).bit_length()) - 1
        group = name_hash(name) & mask
        return group if group < count else group & (mask >> 1)


@cache
def _is_local(address: str) -> bool:
    """Return whether an IP address is this machine's, by trying to bind to it."""
    try:
        with socket.socket(type=socket.SOCK_DGRAM) as probe:
            probe.bind((address, 0))
    except OSError:
        return False
    return True
