"""When an OSD that did not stop in good order may come up again.

Its disk may be a snapshot from its last moments, which no count can show. Every acknowledged write
is on another OSD too, and is lost only if its placement group becomes active without that one. So
such an OSD is *held*: its daemon runs, but the flag `noup` on its machine keeps it down. It is let
in once the others have agreed on every placement group without it, or else once all that were up
with it are up again. OSDs that wait for each other, as after a power cut, are let in together.
One that stays away may be the only one to remember a write, so only an empty disk on its machine or
an operator's word ends the wait for it.

They first compare their logs (`ceph_logs`). With copies, one that is ahead of another goes first,
so that it may stall without harm. With a code, one that was rolled back is left out. Running OSDs
that cannot go on without it are *summoned*: they stop for a moment, to have their logs read too.
"""

import logging
import math
import secrets
import subprocess
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from typing import Any

import msgspec

from skyfacet.site import ceph_logs
from skyfacet.site.ceph_losses import LOST, given_up
from skyfacet.site.ceph_site import (
    WAITS,
    CephSite,
    ask_daemon,
    bucket_name,
    fresh_groups,
    is_fenced,
    osd_hosts,
    request_reports,
)
from skyfacet.site.disks import Disk
from skyfacet.store.rados import Connection

log = logging.getLogger("launcher")

_READY = "skyfacet/ready/"
"""In the monitors' own keys: the last map that each held OSD is sure of, and a sign of life."""

_LOGS = "skyfacet/logs/"
"""Likewise: the logs of each OSD, as they were when it was last held or summoned."""

_SUMMONED = "skyfacet/summoned/"
"""Likewise: the OSDs that have been summoned, and have not published their logs since."""


def starting_together(me: int, awaited: Mapping[int, Collection[int]]) -> set[int]:
    """Return the OSDs that may come up now with this one, or none if it must wait.

    `awaited` has, for each OSD that is ready, those that it waits for. One that is awaited, but
    does not wait for this one in turn, must come up first.
    """

    def reach(first: int) -> set[int]:
        found = {first}
        while more := {other for each in found for other in awaited.get(each, ())} - found:
            found |= more
        return found

    group = reach(me)
    return group if all(each in awaited and me in reach(each) for each in group) else set()


class Admission:
    """Holds one OSD down, and lets it in. Its daemon's socket is in the current folder."""

    def __init__(
        self, site: CephSite, host: str, admin: Connection, number: int, disk: Disk
    ) -> None:
        self._site, self._bucket, self._admin = site, bucket_name(host), admin
        self._number, self._disk = number, disk
        self._signs: dict[int, tuple[str, float]] = {}  # each OSD's last sign, and when it changed
        self._last_awaited: set[int] = set()
        self._summoned: set[int] = set()
        self._is_behind = False  # it has let another go first
        self._data_parts = int(site.redundancy.partition("+")[0]) if "+" in site.redundancy else 0

    def begin(self, is_held: bool) -> None:
        """Call this before the daemon starts."""
        self._admin.monitor_command("config-key rm", key=f"{LOST}{self._number}")
        self._admin.monitor_command("config-key rm", key=WAITS + self._bucket)
        if is_held:
            self._admin.monitor_command("osd set-group", flags="noup", who=[self._bucket])
            self._admin.monitor_command("osd down", ids=[str(self._number)])
            self._publish_logs()
        elif self._is_held(self._admin.monitor_command("osd dump")):
            self._let_in({self._number})

    def is_summoned(self) -> bool:
        return bool(self._data_parts) and self._number in self._read_keys(_SUMMONED)

    def answer_summons(self) -> None:
        """Call this before the daemon starts."""
        if self.is_summoned():
            self._publish_logs()
            self._admin.monitor_command("config-key rm", key=f"{_SUMMONED}{self._number}")

    def review(self, epoch: int) -> bool:
        """Let the OSD in if that is safe, and return whether it has been.

        The disk is condemned if the logs show that it was rolled back.

        Args:
            epoch: A map from before anything that the disk may have forgotten.
        """
        cluster = self._admin.monitor_command("osd dump")
        if not self._is_held(cluster):
            return True
        osds = cluster["osds"]
        fenced = [each["osd"] for each in osds if is_fenced(each)]
        if _newest_map() < cluster["epoch"] or self._number in fenced:
            return False  # it could not come up as quickly as the others
        sign = f"{epoch} {secrets.token_hex(4)}"
        self._admin.monitor_command("config-key set", key=f"{_READY}{self._number}", val=sign)
        lost = given_up(self._admin)
        osds = [each for each in osds if each["osd"] not in lost]
        reports = request_reports(self._admin, [each["osd"] for each in osds if each["up"]])
        absent = [each for each in osds if each["osd"] not in reports]
        awaited = {
            number: {each["osd"] for each in absent if each["up"] or each["down_at"] > since}
            for number, since in (self._ready() | {self._number: epoch}).items()
        }
        logs = self._read_logs(awaited.keys())
        if not self._data_parts:
            for first, second in ceph_logs.leads(logs):
                if first in awaited[second]:
                    awaited[first].discard(second)
                    self._is_behind |= second == self._number
        group = starting_together(self._number, awaited)
        # With a code, Ceph trusts the shortest log, unless the others have become active since.
        if not group or self._data_parts or self._is_behind:
            self._say(awaited[self._number] - awaited.keys())
            groups = fresh_groups(self._admin, reports)
            served = [each for each in groups if self._is_served(each, reports)]
            if not all(self._has_settled(each) for each in served):
                return False
            agreed = [each for each in served if {"active", "peered"} & _states(each)]
            if len(agreed) == sum(pool["pg_num"] for pool in cluster["pools"]):
                group = {self._number}
            if group and self._data_parts:
                held = {name for number in group for name in logs.get(number, ())}
                stuck = [e for e in served if e["pgid"] in held and "active" not in _states(e)]
                witnesses = reports.keys() & {osd for each in stuck for osd in each["acting"]}
                if not self._summon(witnesses) or self._has_forgetful(group, logs):
                    return False
        if group:
            self._let_in(group)
        return bool(group)

    def _publish_logs(self) -> None:
        logs = {}
        try:
            logs = ceph_logs.read(self._disk.folder, only_parts=bool(self._data_parts))
        except (OSError, ValueError, subprocess.CalledProcessError) as error:
            log.warning("osd: Its logs cannot be compared with the others': %s", error)
        value = msgspec.json.encode(logs)
        self._admin.monitor_command("config-key set", value, key=f"{_LOGS}{self._number}")

    def _read_logs(self, numbers: Collection[int]) -> dict[int, dict[str, ceph_logs.Log]]:
        return {
            number: msgspec.json.decode(value, type=dict[str, ceph_logs.Log])
            for number, value in self._read_keys(_LOGS).items()
            if number in numbers
        }

    def _summon(self, witnesses: set[int]) -> bool:
        """Ask each of these OSDs once for its logs, and return whether all have published them."""
        for number in sorted(witnesses - self._summoned):
            log.warning("osd: It did not stop in good order, so it needs osd.%d's logs.", number)
            self._admin.monitor_command("config-key set", key=f"{_SUMMONED}{number}", val="1")
            self._summoned.add(number)
        return witnesses.isdisjoint(self._read_keys(_SUMMONED))

    def _has_forgetful(self, group: set[int], logs: dict[int, dict[str, ceph_logs.Log]]) -> bool:
        """Return whether one of the group was rolled back, and condemn this disk if it was."""
        old = ceph_logs.forgetful(logs | self._read_logs(self._summoned), self._data_parts)
        if self._number in old:
            self._disk.condemn()
        return bool(old & group)

    def _is_served(self, group: Mapping[str, Any], running: Collection[int]) -> bool:
        """Whether a running OSD leads a group. One that did only while data moved has let it go."""
        if group["acting_primary"] in running and "stale" in _states(group):
            acting = self._admin.monitor_command("pg map", pgid=group["pgid"])["acting"]
            return any(each in running for each in acting)
        return group["acting_primary"] in running

    def _has_settled(self, group: Mapping[str, Any]) -> bool:
        is_busy = _states(group) & {"peering", "activating", "stale", "unknown"}
        return not is_busy and self._number not in group["acting"]

    def _is_held(self, cluster: Mapping[str, Any]) -> bool:
        return "noup" in cluster["crush_node_flags"].get(self._bucket, ())

    def _let_in(self, group: set[int]) -> None:
        hosts = osd_hosts(self._admin)
        self._admin.monitor_command("osd unset-group", flags="noup", who=[hosts[n] for n in group])

    def _ready(self) -> dict[int, int]:
        """Return the epoch of each OSD whose sign has just changed. A key outlives its writer."""
        now = time.monotonic()
        for number, sign in self._read_keys(_READY).items():
            if self._signs.setdefault(number, (sign, -math.inf))[0] != sign:
                self._signs[number] = sign, now
        return {
            number: int(sign.split()[0])
            for number, (sign, changed) in self._signs.items()
            if now - changed < 2 * self._site.period
        }

    def _read_keys(self, prefix: str) -> dict[int, str]:
        found = self._admin.monitor_command("config-key dump", key=prefix)
        return {int(key.removeprefix(prefix)): value for key, value in found.items()}

    def _say(self, awaited: set[int]) -> None:
        """Tell the log and `skyfacet site status` which absent OSDs this one waits for."""
        if awaited == self._last_awaited:
            return
        hosts, reason = osd_hosts(self._admin), ""
        if awaited:
            names = ", ".join(f"osd.{each} on {hosts.get(each)}" for each in sorted(awaited))
            reason = (
                f"It did not stop in good order, so it waits for those that were up with it: "
                f"{names}. If they cannot be started, even with an empty disk, see 'Vouching for a "
                "disk' in docs/runbook.md."
            )
            log.warning("osd: %s", reason)
        self._admin.monitor_command("config-key set", key=WAITS + self._bucket, val=reason)
        self._last_awaited = awaited


def _states(group: Mapping[str, Any]) -> set[str]:
    return set(group["state"].split("+"))


def _newest_map() -> int:
    """Ask the daemon itself, since Ceph passes no command to an OSD that is down."""
    with suppress(OSError, ValueError, KeyError):
        status = ask_daemon("status")
        if status["state"] != "initializing":
            return int(status["newest_map"])  # Ceph 20 gives it as a string
    return 0
