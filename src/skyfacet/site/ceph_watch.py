"""What a Ceph cluster needs beside its own daemons, so that it looks after itself.

Ceph marks a silent OSD down, but never a slow one, and one slow link or disk holds up nearly every
client. So each storage machine times a few of the others, and *fences* one that is far slower than
the rest: it marks the OSD down, and forbids it to come up. Every client then routes around it.

The monitors' machines lift those fences again, publish the table by which writers place their
stripes and the list of stripes that are lost, lead reads around bad copies, and end the waits for
OSDs whose disks have been replaced, which they then remove. All of them do so, and may repeat each
other. Nothing here is needed for the safety of data, and nothing reads the wall clock.
"""

import statistics
import sys
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import suppress
from typing import Any
from urllib.parse import unquote

import msgspec
import psutil

from skyfacet.network.certificates import Keys
from skyfacet.site import ceph_losses
from skyfacet.site.ceph_site import (
    CephSite,
    bucket_name,
    fresh_groups,
    is_fenced,
    osd_hosts,
    pool_sizes,
    request_reports,
)
from skyfacet.store.ceph import LOST_OBJECT, index_pool
from skyfacet.store.ceph_placement import TABLE_ENTRY, TABLE_OBJECT, Osd, Table
from skyfacet.store.rados import Connection

PROBE_BYTES, LEAST_PROBE_BYTES, CROWDED_SECONDS = 2**19, 2**12, 0.125
"""Probes are halved in each round in which even the quickest takes so long, and doubled when it
takes half of that. At their full size they alone would fill a link of 17 Mbit/s."""

PEERS = 4
MIN_SLOW_SECONDS = 0.25
SLOW_RATIO = 8.0
SLOW_ROUNDS = 4
"""An OSD is slow if, in this many rounds running, its probe takes at least `MIN_SLOW_SECONDS`, and
`SLOW_RATIO` times as long as the next slowest. A round is one second."""

BUSY_RATE, BUSY_SECONDS, BUSY_SLOW_ROUNDS = 40e6, 5, 30
"""A machine is busy if its link has carried so many bytes in one of the last few seconds. A probe
then queues behind the machine's own traffic, so its OSD must be slow for many more rounds."""

STUCK_SECONDS = 3.0
"""No queue on a busy link explains a probe that takes this long. A slow disk does."""

CATCH_UP_SECONDS = 15
"""An OSD may be slow for this long after it starts, unless it has been fenced lately."""

FIRST_FENCE_SECONDS, MAX_FENCE_SECONDS, FORGET_SECONDS = 20, 3600, 600
"""Each fence of an OSD lasts three times as long as its last, unless that is long past."""

SETTLE_SECONDS = 15
"""Placement groups stop for a few seconds whenever an OSD is fenced. Any longer is a fault."""

CROWDED_MARGIN = 0.08
"""An OSD is crowded if it has used this much more of its disk than the median one."""

_SHORT_OF_OSDS = {"down", "incomplete", "peered", "recovery_unfound", "backfill_unfound"}
_HELD_UP = {"laggy", "wait", "stale"}
"""States in which a placement group does not serve, although it may be called active."""

_FENCES = "skyfacet/fence/"
"""In the monitors' own keys: the length of each OSD's present or next fence."""

_BUSY = "skyfacet/busy/"
"""Likewise: whether each machine is busy, as it last said itself."""


def run(site: CephSite, host: str, keys: Keys) -> None:
    """Do this machine's duties for ever."""
    admin = site.connect(keys, 10)
    period = site.period
    duties: list[tuple[Callable[[], None], float]] = []
    if host in site.osds:
        duties.append((Prober(admin, host, period).round, 1.0))
        duties.append((Traffic(admin, host).report, 1.0))
    if host in site.monitors:
        duties.append((Fences(admin).review, 1.0))
        duties.append((Publisher(admin, site.pool).publish, 2 * period))
        duties.append((LostStripes(admin, site.pool).publish, 2 * period))
        duties.append((lambda: read_around_bad_copies(admin), 2 * period))
        duties.append((HealthLog(admin).report, 2.0))
        duties.append((NeedlessWaits(admin, site.pool).end, 5 * period))
        duties.append((lambda: remove_replaced(admin), 10 * period))
    threads = [threading.Thread(target=_repeat, args=duty, daemon=True) for duty in duties]
    for thread in threads:
        thread.start()
    while all(thread.is_alive() for thread in threads):
        time.sleep(1)
    sys.exit(1)


def outlier(seconds: Mapping[int, float]) -> int | None:
    """Return the one OSD whose probe took far longer than every other's, if there is one.

    A fixed threshold would blame a busy cluster. A prober whose own link is slow sees several slow
    peers, and so blames none.
    """
    if len(seconds) < 3:
        return None
    *_, second, slowest = sorted(seconds, key=seconds.__getitem__)
    limit = max(MIN_SLOW_SECONDS, SLOW_RATIO * seconds[second])
    return slowest if seconds[slowest] >= limit else None


class Prober:
    """Times the OSDs that follow this machine's own, in a ring."""

    def __init__(self, admin: Connection, host: str, refresh_seconds: float) -> None:
        self._admin, self._bucket, self._refresh_seconds = admin, bucket_name(host), refresh_seconds
        self._threads = ThreadPoolExecutor(4 * PEERS, "probe")
        self._probes: dict[int, tuple[float, Future[float]]] = {}
        self._peers: list[int] = []
        self._hosts: dict[int, str] = {}
        self._starts: dict[int, tuple[int, float]] = {}  # each OSD's first map, and when we saw it
        self._next_refresh = 0.0
        self._suspect: int | None = None
        self._rounds, self._probe_bytes = 0, PROBE_BYTES

    def round(self) -> None:
        if time.monotonic() >= self._next_refresh:
            self._peers = self._find_peers()
            self._next_refresh = time.monotonic() + self._refresh_seconds
        seconds = self._measure()
        self._resize_probes(min(seconds.values(), default=0.0))
        if silent := {peer for peer in seconds if seconds[peer] >= STUCK_SECONDS}:
            _lift_fences_beside(self._admin, silent)
        suspect = outlier(seconds)
        self._rounds = self._rounds + 1 if suspect == self._suspect else 1
        self._suspect = suspect
        if suspect is not None and self._rounds >= SLOW_ROUNDS:
            has_caught_up = time.monotonic() - self._starts[suspect][1] >= CATCH_UP_SECONDS
            if not (has_caught_up or suspect in _fence_lengths(self._admin)):
                return
            is_certain = self._rounds >= BUSY_SLOW_ROUNDS or seconds[suspect] >= STUCK_SECONDS
            if is_certain or not _is_busy(self._admin, self._hosts.get(suspect)):
                fence(self._admin, suspect)

    def _resize_probes(self, quickest: float) -> None:
        if quickest >= CROWDED_SECONDS:
            self._probe_bytes = max(self._probe_bytes // 2, LEAST_PROBE_BYTES)
        elif quickest < CROWDED_SECONDS / 2:
            self._probe_bytes = min(self._probe_bytes * 2, PROBE_BYTES)

    def _find_peers(self) -> list[int]:
        hosts = self._hosts = osd_hosts(self._admin)
        osds = [osd for osd in self._admin.monitor_command("osd dump")["osds"] if osd["up"]]
        for osd in osds:
            if self._starts.get(osd["osd"], (None,))[0] != osd["up_from"]:
                self._starts[osd["osd"]] = osd["up_from"], time.monotonic()
        up = sorted(osd["osd"] for osd in osds)
        own = [place for place, number in enumerate(up) if hosts.get(number) == self._bucket]
        return (up[own[0] + 1 :] + up[: own[0] + 1])[:PEERS] if own else []

    def _measure(self) -> dict[int, float]:
        """Return each peer's seconds. A probe that is unanswered counts for its age so far."""
        for peer in self._peers:
            if peer not in self._probes or self._probes[peer][1].done():
                self._probes[peer] = time.monotonic(), self._threads.submit(self._probe, peer)
        wait([self._probes[peer][1] for peer in self._peers], timeout=0.9)
        seconds = {}
        for peer in self._peers:
            started, probe = self._probes[peer]
            seconds[peer] = probe.result() if probe.done() else time.monotonic() - started
        return seconds

    def _probe(self, peer: int) -> float:
        """Send bytes over the OSD's link, and have it write a block to its disk and sync it."""
        started = time.monotonic()
        with suppress(OSError):  # a refusal is quick, and a timeout is slow
            self._admin.osd(peer, "bench", bytes(self._probe_bytes), count=4096, size=4096)
        return time.monotonic() - started


class Traffic:
    """Tells the other machines whether this one is busy. It writes only when that changes."""

    def __init__(self, admin: Connection, host: str) -> None:
        self._admin, self._key = admin, f"{_BUSY}{bucket_name(host)}"
        self._last = time.monotonic(), _bytes_carried()
        self._busy_until = 0.0
        self._reported: bool | None = None

    def report(self) -> None:
        (then, before), self._last = self._last, (time.monotonic(), _bytes_carried())
        now, carried = self._last
        if carried - before > BUSY_RATE * (now - then):
            self._busy_until = now + BUSY_SECONDS
        if (busy := now < self._busy_until) != self._reported:
            self._reported = None  # a call that fails may still have taken effect
            self._admin.monitor_command("config-key set", key=self._key, val=str(int(busy)))
            self._reported = busy


def _bytes_carried() -> int:
    """Count both ways on the busiest interface, since a tunnel's bytes count on two."""
    interfaces = psutil.net_io_counters(pernic=True).items()
    carried = (each.bytes_sent + each.bytes_recv for name, each in interfaces if name != "lo")
    return max(carried, default=0)


def _is_busy(admin: Connection, bucket: str | None) -> bool:
    key = f"{_BUSY}{bucket}"
    return admin.monitor_command("config-key dump", key=key).get(key) == "1"


def fence(admin: Connection, number: int) -> None:
    """Keep an OSD down, if every object can be read and written without it."""
    if not _may_fence(admin) or not _can_write_without(admin, {number}):
        return
    admin.manager_command("osd ok-to-stop", ids=[str(number)])  # raises if it is not
    seconds = _fence_lengths(admin).get(number, FIRST_FENCE_SECONDS)
    if not _may_fence(admin):  # another prober was quicker
        return
    admin.monitor_command("config-key set", key=f"{_FENCES}{number}", val=str(seconds))
    admin.monitor_command("osd set-group", flags="noup", who=[f"osd.{number}"])
    admin.monitor_command("osd down", ids=[str(number)])
    _say(f"Fenced osd.{number} for {seconds} s, because it is far slower than the others")


def _may_fence(admin: Connection) -> bool:
    """Not while Ceph still counts on an OSD that is missing, and never for more than a few."""
    osds = admin.monitor_command("osd dump")["osds"]
    missing = any(osd["in"] and (is_fenced(osd) or not osd["up"]) for osd in osds)
    return not missing and sum(map(is_fenced, osds)) < max(2, len(osds) // 10)


def _can_write_without(admin: Connection, numbers: Collection[int]) -> bool:
    """Whether the other OSDs that are up lie in enough racks, or machines, to hold every copy."""
    cluster, nodes = admin.monitor_command("osd dump"), admin.monitor_command("osd tree")["nodes"]
    parents = {
        child: node["id"]
        for node in nodes
        if node["type"] in ("host", "rack")
        for child in node["children"]
    }
    places = {osd["osd"] for osd in cluster["osds"] if osd["up"] and osd["osd"] not in numbers}
    for _ in ("machines", "racks"):
        places = {parents.get(each, each) for each in places}
    sizes = pool_sizes(admin)
    return all(len(places) >= size for pool, size in sizes.items() if index_pool(pool) in sizes)


class Fences:
    """Lifts a fence once its time is up, or at once if the slow OSD may be needed.

    A fence is the flag on the OSD. Its key only says how long it lasts, and may be missing.
    """

    def __init__(self, admin: Connection) -> None:
        self._admin = admin
        self._since: dict[tuple[int, bool], float] = {}  # by OSD, and whether it is fenced
        self._last_served = time.monotonic()

    def review(self) -> None:
        lengths, now = _fence_lengths(self._admin), time.monotonic()
        osds = self._admin.monitor_command("osd dump")["osds"]
        fenced = [osd["osd"] for osd in osds if is_fenced(osd)]
        missing = [osd["osd"] for osd in osds if osd["in"] and (not osd["up"] or is_fenced(osd))]
        # Of two that were fenced at the same moment, the first stays so.
        needed = missing[1:] if set(missing) <= set(fenced) else missing
        if not fenced:
            self._last_served = now
        elif self._some_objects_wait(now) or not _can_write_without(self._admin, fenced):
            needed = fenced
        states = [(number, number in fenced) for number in {*lengths, *fenced}]
        self._since = {state: self._since.get(state, now) for state in states}
        for (number, stands), since in self._since.items():
            length, key = lengths.get(number, FIRST_FENCE_SECONDS), f"{_FENCES}{number}"
            if stands and (number in needed or now - since >= length):
                _lift(self._admin, number)
                # Set here, and only now, so that several watchers at once triple it only once.
                longer = min(3 * length, MAX_FENCE_SECONDS)
                self._admin.monitor_command("config-key set", key=key, val=str(longer))
            elif not stands and now - since >= FORGET_SECONDS:
                self._admin.monitor_command("config-key rm", key=key)

    def _some_objects_wait(self, now: float) -> bool:
        """Whether a placement group has too few OSDs, or has not lately been seen to serve."""
        status = self._admin.monitor_command("status")
        groups = [set(each["state_name"].split("+")) for each in status["pgmap"]["pgs_by_state"]]
        found = set[str]().union(*groups)
        all_serve = all("active" in each for each in groups) and not found & _HELD_UP
        if all_serve and status["mgrmap"]["available"]:  # without which the states are old
            self._last_served = now
        return bool(found & _SHORT_OF_OSDS) or now - self._last_served >= SETTLE_SECONDS


def _lift_fences_beside(admin: Connection, silent: set[int]) -> None:
    """Lift every fence if Ceph still counts on one of these OSDs, which do not answer.

    Ceph marks an OSD down only when two others report it, and fences may have left only one.
    """
    osds = admin.monitor_command("osd dump")["osds"]
    if any(osd["osd"] in silent and osd["up"] and not is_fenced(osd) for osd in osds):
        for osd in filter(is_fenced, osds):
            _lift(admin, osd["osd"])


def _lift(admin: Connection, number: int) -> None:
    admin.monitor_command("osd unset-group", flags="noup", who=[f"osd.{number}"])
    _say(f"Lifted the fence of osd.{number}")


class Publisher:
    """Keeps the table of `skyfacet.store.ceph_placement` up to date."""

    def __init__(self, admin: Connection, pool: str) -> None:
        self._admin, self._pool = admin, pool
        self._index: Any = None

    def publish(self) -> None:
        self._index = self._index or self._admin.pool(index_pool(self._pool))
        table = msgspec.msgpack.encode(Table(self._osds(), self._groups()))
        if self._index.entry(TABLE_OBJECT, TABLE_ENTRY) != table:
            self._index.update(TABLE_OBJECT, {TABLE_ENTRY: table})

    def _osds(self) -> dict[int, Osd]:
        hosts, nodes = osd_hosts(self._admin), self._admin.manager_command("osd df")["nodes"]
        used = {node["id"]: node["utilization"] / 100 for node in nodes if node["kb"]}
        crowded = statistics.median(used.values() or [0]) + CROWDED_MARGIN
        return {
            number: Osd(hosts[number], _address(osd), used.get(number, 0) > crowded)
            for osd in self._admin.monitor_command("osd dump")["osds"]
            if osd["up"] and (number := osd["osd"]) in hosts
        }

    def _groups(self) -> list[list[int]]:
        pools = self._admin.monitor_command("osd dump")["pools"]
        pool = next((pool for pool in pools if pool["pool_name"] == self._pool), None)
        if pool is None:
            return []
        listed = self._admin.manager_command("pg dump", dumpcontents=["pgs_brief"]).get(
            "pg_stats", []
        )
        acting = {group["pgid"]: group["acting"] for group in listed}
        return [acting.get(f"{pool['pool']}.{number:x}", []) for number in range(pool["pg_num"])]


class LostStripes:
    """Lists the stripes that have no sound copy, which only an administrator may ask Ceph for."""

    def __init__(self, admin: Connection, pool: str) -> None:
        self._admin, self._pool = admin, pool
        self._index: Any = None

    def publish(self) -> None:
        self._index = self._index or self._admin.pool(index_pool(self._pool))
        lost, listed = set(self._find()), self._index.entries(LOST_OBJECT, "").keys()
        if lost != listed:
            self._index.update(LOST_OBJECT, dict.fromkeys(lost, b"1"), listed - lost)
        for stripe in lost - listed:
            _say(f"Every copy of {stripe} is bad")

    def _find(self) -> Iterator[str]:
        """Leave out any stripe of which an OSD that is away may have a sound copy."""
        if not self._admin.monitor_command("status")["pgmap"].get("unfound_objects"):
            return
        groups = self._admin.manager_command("pg dump", dumpcontents=["pgs_brief"])
        for group in groups.get("pg_stats", []):
            states = set(group["state"].split("+"))
            if states & {"recovery_unfound", "backfill_unfound"} and "undersized" not in states:
                primary, name = group["acting_primary"], group["pgid"]
                found = self._admin.osd(primary, "pg", pgid=name, cmd="list_unfound")
                if found["available_might_have_unfound"] and all(
                    each["status"] == "already probed" for each in found["might_have_unfound"]
                ):
                    yield from (each["oid"]["oid"] for each in found["objects"])


def read_around_bad_copies(admin: Connection) -> None:
    """Take the lead from an OSD that waits to mend a bad copy beside an object that is unfound.

    Only a group's primary serves reads, and it mends a copy only once the group is clean, which
    it then never is. The OSD may lead again when every group is clean.
    """
    summary = admin.monitor_command("status")["pgmap"]
    if summary.get("unfound_objects"):
        groups = admin.manager_command("pg dump", dumpcontents=["pgs_brief"]).get("pg_stats", [])
        for group in (each for each in groups if "unfound" in each["state"]):
            if _waits_for_a_sound_object(admin, number := group["acting_primary"], group["pgid"]):
                admin.monitor_command("osd primary-affinity", id=number, weight=0.0)
                _say(f"osd.{number} cannot mend a bad copy yet, so others serve its reads")
    elif all("clean" in each["state_name"] for each in summary["pgs_by_state"]):
        for osd in admin.monitor_command("osd dump")["osds"]:
            if not osd["primary_affinity"]:
                admin.monitor_command("osd primary-affinity", id=osd["osd"], weight=1.0)


def _waits_for_a_sound_object(admin: Connection, primary: int, group: str) -> bool:
    """A read of an unfound object would wait likewise at any OSD, and take the lead from all."""
    requests = admin.osd(primary, "dump_ops_in_flight")["ops"]
    waiting = [
        unquote(each["description"])
        for each in requests
        if each["type_data"]["flag_point"] == "waiting for clean to repair"
    ]
    if not (waiting := [each for each in waiting if f" {group} " in each]):
        return False
    unfound = admin.osd(primary, "pg", pgid=group, cmd="list_unfound")["objects"]
    names = [f":{each['oid']['oid']}:" for each in unfound]
    return bool(names) and any(all(name not in each for name in names) for each in waiting)


class HealthLog:
    """Logs each of Ceph's health checks when it fails, and when it passes again."""

    def __init__(self, admin: Connection) -> None:
        self._admin = admin
        self._failing: set[str] = set()

    def report(self) -> None:
        checks = self._admin.monitor_command("health")["checks"]
        failing = {name for name, check in checks.items() if not check["muted"]}
        for name in failing - self._failing:
            _say(f"{name}: {checks[name]['summary']['message']}")
        for name in self._failing - failing:
            _say(f"{name} is over")
        self._failing = failing


class NeedlessWaits:
    """Tells Ceph not to wait for OSDs that have been given up, if others have all that counts."""

    def __init__(self, admin: Connection, pool: str) -> None:
        self._admin, self._pool = admin, pool
        self._index: Any = None

    def end(self) -> None:
        admin = self._admin
        summary = admin.monitor_command("status")["pgmap"]
        states = (each["state_name"].split("+") for each in summary.get("pgs_by_state", []))
        if not (summary.get("unfound_objects") or any("down" in each for each in states)):
            return
        cluster, lost = admin.monitor_command("osd dump"), frozenset(ceph_losses.given_up(admin))
        up = [osd["osd"] for osd in cluster["osds"] if osd["up"]]
        if not lost or len(reports := request_reports(admin, up)) < len(up):
            return
        groups = [(each, set(each["state"].split("+"))) for each in fresh_groups(admin, reports)]
        if any(found & {"peering", "stale", "unknown"} for _, found in groups):
            return  # nobody can say what such a group misses
        stuck = (group for group, found in groups if found & {"down", "incomplete"})
        waits = [ceph_losses.wait_of(admin, group, lost) for group in stuck]
        # While any group is down, the index may be out of reach.
        unfound = [group for group, _ in groups if "unfound" in group["state"] and not waits]
        torn = [(each, own) for each in unfound if (own := self._wait_if_torn(each, lost))]
        if admin.monitor_command("osd stat")["epoch"] != cluster["epoch"]:
            return
        needless = ceph_losses.needless(waits + [own for _, own in torn])
        awaited = {osd["osd"] for osd in cluster["osds"] if osd["lost_at"] < osd["down_at"]}
        for number in needless & awaited:
            admin.monitor_command("osd lost", id=number, yes_i_really_mean_it=True)
            _say(f"No placement group waits for osd.{number} now, since others have its writes")
        for group, _ in torn if needless.isdisjoint(awaited) else ():
            primary, name = group["acting_primary"], group["pgid"]
            admin.osd(primary, "pg", pgid=name, cmd="mark_unfound_lost", mulcmd="delete")
            _say(f"Deleted the remains of unfinished writes in placement group {name}")

    def _wait_if_torn(
        self, group: Mapping[str, Any], lost: Collection[int]
    ) -> ceph_losses.Wait | None:
        self._index = self._index or self._admin.pool(index_pool(self._pool))
        return ceph_losses.wait_for_torn_writes(self._admin, self._index, group, lost)


def remove_replaced(admin: Connection) -> None:
    """Remove each OSD whose machine has a new one, once no object depends on it."""
    for node in admin.monitor_command("osd tree")["nodes"]:
        if node["type"] != "osd" or node["status"] != "down" or node["crush_weight"]:
            continue
        if ceph_losses.is_drained(admin, node["id"]):
            admin.monitor_command("osd purge-actual", id=node["id"], yes_i_really_mean_it=True)
            _say(f"Removed {node['name']}, whose disk was replaced")


def _fence_lengths(admin: Connection) -> dict[int, int]:
    found = admin.monitor_command("config-key dump", key=_FENCES)
    return {int(key.removeprefix(_FENCES)): int(seconds) for key, seconds in found.items()}


def _address(osd: Mapping[str, Any]) -> str:
    return osd["public_addrs"]["addrvec"][0]["addr"].rpartition(":")[0]


def _repeat(duty: Callable[[], None], seconds: float) -> None:
    complaint = ""
    while True:
        started = time.monotonic()
        try:
            duty()
        except OSError as error:
            if complaint != (complaint := str(error)):
                _say(f"Will try again: {complaint}")
        time.sleep(max(0.0, started + seconds - time.monotonic()))


def _say(message: str) -> None:
    print(time.strftime("%Y-%m-%dT%H:%M:%S"), message, file=sys.stderr, flush=True)
