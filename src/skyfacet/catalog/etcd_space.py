"""Keeping room in etcd, and getting it back.

When its file reaches its quota, etcd raises the alarm NOSPACE and takes no more writes. That lasts
until someone discards its history, defragments each member and disarms the alarm. Whichever process
meets the alarm does so, and none of those steps changes a key or its version.
"""

import logging
import math
import random
import re
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

import httpx

log = logging.getLogger(__name__)

NO_SPACE = "database space exceeded"
"""The end of etcd's refusal while it has the alarm."""

RESERVE = 1 / 8
"""The share of the quota that is kept for the cluster's own commits, and for admins'."""

MEASURE_SECONDS = 10.0
"""How long a measurement of the space in use is trusted."""

MEASURE_SHARE = 1 / 1000
"""Nor is it trusted once this process has itself written this share of the quota."""

DEFER_SECONDS = 30.0
"""A process leaves the reclaiming to whichever began it for this long, or up to ten times that."""

_QUICK_SECONDS, _DEFRAGMENT_SECONDS = 1.5, 600.0
_QUOTA = re.compile(r"^etcd_server_quota_backend_bytes (\S+)$", re.MULTILINE)
_FAILURES = httpx.HTTPError, ValueError, LookupError


class EtcdSpace:
    """The room in one etcd cluster's database. Safe to share between threads."""

    def __init__(self, http: httpx.Client, urls: Sequence[str]) -> None:
        self._http = http
        self._urls = list(urls)
        self._quota: float | None = None
        self._free_share, self._measured = 1.0, -math.inf
        self._written = 0  # bytes, since that measurement
        self._reclaiming = threading.Lock()
        self._deferred: tuple[str, float] | None = None  # at which revision, and until when

    def note_written(self, size: int) -> None:
        self._written += size

    def is_nearly_full(self, url: str, share_of_reserve: float) -> bool:
        """Return whether this member, or the one that last answered, has only that much left."""
        has_grown = self._written > MEASURE_SHARE * (self._quota or math.inf)
        if has_grown or time.monotonic() - self._measured > MEASURE_SECONDS:
            self._measured, self._written = time.monotonic(), 0
            with suppress(*_FAILURES):
                if self._quota is None:
                    metrics = self._http.get(f"{url}/metrics", timeout=_QUICK_SECONDS).text
                    self._quota = float(_QUOTA.findall(metrics)[0])
                used = int(self._call(url, "maintenance/status")["dbSizeInUse"])
                self._free_share = 1 - used / self._quota
        return self._free_share < share_of_reserve * RESERVE

    def reclaim_in_background(self, url: str) -> None:
        """Begin to end the alarm that this member has reported, unless that is under way."""

        def reclaim() -> None:
            try:
                self._reclaim(url)
            except _FAILURES as error:
                log.warning("The catalog is full, and its space was not reclaimed: %s", error)
            finally:
                self._reclaiming.release()

        if self._reclaiming.acquire(blocking=False):
            threading.Thread(target=reclaim, name="reclaim", daemon=True).start()

    def _reclaim(self, url: str) -> None:
        answer = self._call(url, "maintenance/alarm")
        alarms = [each for each in answer.get("alarms", []) if each.get("alarm") == "NOSPACE"]
        if not alarms or not self._compact(url):
            return
        log.warning("The catalog is full, so its history is discarded and its files are rewritten.")
        for member in self._urls:  # in turn, because a member answers nothing meanwhile
            with suppress(*_FAILURES):  # if it is down, it may raise the alarm again later
                self._call(member, "maintenance/status")
                self._call(member, "maintenance/defragment", _DEFRAGMENT_SECONDS)
        for alarm in alarms:
            self._call(url, "maintenance/alarm", action="DEACTIVATE", **alarm)
        self._measured = -math.inf

    def _compact(self, url: str) -> bool:
        """Discard all history, and return whether this process is to do the rest.

        A full etcd can hold no lock. But its revision stands still, and only one call can compact
        up to a revision. The others wait, in case the process that made that call has died.
        """
        revision = self._call(url, "kv/range", key="Lw==")["header"]["revision"]
        if self._deferred and self._deferred[0] == revision:
            if time.monotonic() < self._deferred[1]:
                return False
            self._deferred = None
            return True
        self._deferred = revision, time.monotonic() + DEFER_SECONDS * random.uniform(1, 10)
        with suppress(httpx.HTTPStatusError):
            self._call(url, "kv/compaction", _DEFRAGMENT_SECONDS, revision=revision, physical=True)
            return True
        return False

    def _call(
        self, url: str, method: str, timeout: float = _QUICK_SECONDS, **request: object
    ) -> dict[str, Any]:
        response = self._http.post(f"{url}/v3/{method}", json=request, timeout=timeout)
        return response.raise_for_status().json()
