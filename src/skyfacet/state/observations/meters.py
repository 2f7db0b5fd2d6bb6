"""Counting the bytes that an open observation has accepted, without reading its rows.

One shared total would make all uploads conflict. So there are several meters, and the total is
their sum. A meter belongs to one process, and serves one commit at a time. That commit writes the
meter's new reading together with its rows, so the total is exact, and cannot drift.
"""

import uuid
from collections import deque
from collections.abc import Mapping
from functools import lru_cache

from skyfacet.catalog import Catalog
from skyfacet.state.observations.keys import meters_prefix

_OBSERVATIONS = 1024  # whose meters a process keeps; for any other it begins new ones


class Meters:
    """This process's meters. Safe to share between threads."""

    def __init__(self, catalog: Catalog) -> None:
        self._catalog = catalog
        self._idle = lru_cache(_OBSERVATIONS)(lambda observation_id: deque[tuple[str, int]]())

    def commit(
        self, observation_id: str, size: int, expect: Mapping[str, int], put: Mapping[str, bytes]
    ) -> bool:
        """Try to make a commit that accepts `size` more bytes, and return whether it was made.

        If this raises, the commit may yet happen, so its meter is never used again.
        """
        idle = self._idle(observation_id)
        try:
            key, reading = idle.pop()
        except IndexError:
            key, reading = meters_prefix(observation_id) + uuid.uuid4().hex, 0
        is_made = self._catalog.commit(expect, {**put, key: b"%d" % (reading + size)}) is not None
        idle.append((key, reading + size if is_made else reading))
        return is_made

    def total(self, observation_id: str) -> int:
        """Add up the meters of all processes."""
        meters = self._catalog.scan(meters_prefix(observation_id))
        return sum(int(entry.value) for entry in meters.values())
