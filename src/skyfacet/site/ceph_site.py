"""The `[ceph]` table of a site's file: which machine runs which of Ceph's daemons."""

import json
import math
import platform
import re
import socket
import time
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.network.certificates import Keys
from skyfacet.site import ceph_keys, ceph_losses, ceph_racks, ceph_rotation
from skyfacet.site.etcd import Member
from skyfacet.site.witness import ask
from skyfacet.store import ceph
from skyfacet.store.ceph_maps import SAFE_COPIES
from skyfacet.store.rados import Connection

T = TypeVar("T")

PREPARE_SECONDS = 180
REPORT_SECONDS = 10
"""How long `problems` waits for the manager to gather the OSDs' fresh reports."""

VOTING_STATES = "leader", "peon"

WAITS = "skyfacet/waits/"
"""In the monitors' own keys: what the OSD of each machine waits for, while it is held."""

_CLEAN = {"active", "clean"}
_HARMLESS = {"scrubbing", "deep", "repair", "remapped", "snaptrim", "snaptrim_wait"}
"""The other states that a placement group may be in while it has every copy."""


def bucket_name(host: str) -> str:
    """The name by which Ceph knows a machine."""
    return "host-" + re.sub(r"[^\w-]", "-", host)


def osd_hosts(admin: Connection) -> dict[int, str]:
    """Return the `bucket_name` of each OSD's machine."""
    nodes = admin.monitor_command("osd tree")["nodes"]
    machines = (node for node in nodes if node["type"] == "host")
    return {number: machine["name"] for machine in machines for number in machine["children"]}


def pool_sizes(admin: Connection) -> dict[str, int]:
    """Return the number of copies or parts that each pool keeps, by its name."""
    pools = admin.monitor_command("osd dump")["pools"]
    return {pool["pool_name"]: pool["size"] for pool in pools}


def is_fenced(osd: Mapping[str, Any]) -> bool:
    """Whether this entry of `osd dump` is forbidden to come up."""
    return "noup" in osd["state"]


def ask_daemon(command: str) -> Any:
    """Return the answer of the daemon whose socket is in the current folder. It needs no quorum."""
    with socket.socket(socket.AF_UNIX) as daemon:
        daemon.settimeout(2)
        daemon.connect("admin.sock")
        daemon.sendall(json.dumps({"prefix": command}).encode() + b"\0")
        with daemon.makefile("rb") as answer:
            return json.loads(answer.read(int.from_bytes(answer.read(4), "big")))


class CephSite(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The `[ceph]` table of a site's file. templates/site.toml explains each field."""

    monitors: list[str]
    osds: list[str]
    disk_gb: float
    redundancy: str = "3"
    pool: str = "skyfacet"
    # Encrypts data on the network. It is off for its cost: a prototype took about a quarter more
    # processor time, and this code was not timed. Turn it on if strangers can read or alter the
    # network's packets. See journal/ceph.md, and docs/ceph.md for the figure.
    encrypt: bool = False
    osd_memory_gb: float = 2.0
    rebuild_after_seconds: int = 30
    reserve_disk: bool = True
    port: int = 3300
    racks: dict[str, str] = {}
    """Each machine's rack, if there are several. `Site.read` fills this in from `[racks]`."""

    def __post_init__(self) -> None:
        if not self.monitors:
            raise ValueError("Name at least one monitor")
        if not re.fullmatch(r"[3-9]|([2-9]|1\d)\+[2-4]", self.redundancy):
            raise ValueError('Give `redundancy` as 3 or more copies ("3"), or as a code ("4+2")')
        if len(set(self.osds)) < self.width:
            raise ValueError(f"Name at least {self.width} osds for that redundancy")
        if self.disk_gb < 2:  # a smaller disk can fill completely before writes are refused
            raise ValueError("Give `disk_gb` as at least 2")

    @property
    def width(self) -> int:
        """The number of machines that hold a part of each object."""
        return sum(map(int, self.redundancy.split("+")))

    @property
    def places(self) -> int:
        """The number of racks with an OSD, or without racks, of machines. Each holds one part."""
        return len({self.racks.get(host, host) for host in self.osds})

    @property
    def rack_buckets(self) -> dict[str, str]:
        """`racks`, in the names by which Ceph knows them."""
        return {bucket_name(host): f"rack-{rack}" for host, rack in self.racks.items()}

    @property
    def index_size(self) -> int:
        """The index survives as many losses as the data, and has a spare copy if there is room.

        Writers cannot choose its objects' names, and so cannot avoid a group that lacks a copy.
        """
        return min(self.index_copies + 1, self.places)

    @property
    def index_copies(self) -> int:
        """The number of copies on which an entry of the index, or a small object, must be."""
        copies, _, parity = self.redundancy.partition("+")
        return max(int(parity) + 1 if parity else int(copies), SAFE_COPIES)

    def lack_of_a_spare(self) -> str:
        """A sentence if the site cannot write while a machine or rack is away. Otherwise empty."""
        if self.places > self.width:
            return ""
        kind = "rack" if self.racks else "machine"
        return (
            f"The store has no spare {kind}, so writes wait while one is away: add a {kind} to "
            f"`osds`, to make {self.width + 1}."
        )

    @property
    def period(self) -> float:
        """The seconds between the requests that each machine repeats, which the monitors share."""
        return max(1.0, len(self.osds) / 20)

    @property
    def monitor_addresses(self) -> list[str]:
        return [f"{host}:{self.port}" for host in self.monitors]

    @property
    def witness_port(self) -> int:
        """The port of a monitor's launcher. Those between it and `port` are for the daemons."""
        return self.port + 20

    def connect(self, keys: Keys, seconds: float) -> Connection:
        """Connect as the administrator. No call will take longer than `seconds`."""
        return ceph.connect(self.monitor_addresses, "admin", ceph_keys.admin_keyring(keys), seconds)

    def hosts(self) -> set[str]:
        return {*self.monitors, *self.osds}

    def make_keys(self, keys: Keys) -> None:
        ceph_keys.complete(keys)

    def url(self, keys: Keys, prefix: str = "") -> str:
        place = "/".join(filter(None, (",".join(self.monitor_addresses), self.pool, prefix)))
        return f"ceph://{place}?keyring={ceph_keys.node_keyring(keys)}"

    def launchers(
        self, host: str, directory: Path, keys: Keys, members: Sequence[Member]
    ) -> dict[str, list[object]]:
        has_osd = host in self.osds or (directory / "osd" / "data").exists()  # it may be leaving
        roles = ["monitor", "manager"] * (host in self.monitors) + ["osd"] * has_osd
        own_rack = {host: self.racks[host]} if host in self.racks else {}
        settings = msgspec.structs.replace(self, racks=own_rack)  # an argument's length is limited
        common = host, msgspec.json.encode(settings).decode(), f"--keys={keys.folder}"
        return {
            role: ["skyfacet.site.ceph", role, directory / role, *common]
            for role in roles + ["watch"] * bool(roles)
        }

    def give_up_osds_of(self, host: str, keys: Keys) -> None:
        """End any wait for the OSD that a machine had, now that it has neither disk nor role."""
        while True:
            with suppress(OSError):
                admin = self.connect(keys, 10)
                admin.close_when_unused()
                for number, bucket in osd_hosts(admin).items():
                    if bucket == bucket_name(host):
                        ceph_losses.give_up(admin, number)
                return
            time.sleep(self.period)

    def prepare(self, keys: Keys) -> None:
        """Make the racks, the two pools and the nodes' user, or bring them up to date."""
        admin = _wait_for(lambda: self._take_charge(keys), "Ceph's monitors have no quorum")
        _use_sound_keys(admin, keys)
        # Ceph refuses a pool with far more placement groups than the OSDs that it has can take.
        enough = max(self.width, math.ceil(len(self.osds) / 2))
        _wait_for(
            lambda: admin.monitor_command("osd stat")["num_up_osds"] >= enough,
            f"Fewer than {enough} of Ceph's OSDs are up",
        )
        index = ceph.index_pool(self.pool)
        copies, _, parity = self.redundancy.partition("+")
        groups = self._groups(100 / self.width)
        if parity:
            self._make_code(admin, int(copies), int(parity))
        self._arrange_racks(admin)
        if parity:
            code = {"pool_type": "erasure", "erasure_code_profile": self.pool}
            _make_pool(admin, self.pool, groups, self.width, int(copies) + 1, **code)
        else:
            _make_pool(admin, self.pool, groups, self.width, 2)
        # A higher `min_size` would stop reads too. Writers check if they need more copies.
        least = min(SAFE_COPIES, self.index_size - 1)
        _make_pool(admin, index, min(self._groups(8), ceph.SHARDS), self.index_size, least)
        pools = ", ".join(f"allow rw pool={pool}" for pool in (self.pool, index))
        user = ceph_keys.node_user(keys)
        user += ceph_keys.capabilities(mon="allow r", osd=pools)
        admin.monitor_command("auth import", user.encode())
        # The managers are given no modules, on purpose.
        admin.monitor_command("health mute", code="MGR_MODULE_ERROR", sticky=True)
        _wait_for(lambda: _all_active(admin), "Ceph's pools are not ready")

    def problems(self, keys: Keys) -> list[str]:
        """Ask each daemon itself, since the monitors' figures outlast what they describe."""
        try:
            admin = self.connect(keys, 5)
            admin.close_when_unused()
            cluster, hosts = admin.monitor_command("osd dump"), osd_hosts(admin)
            voters = {each["name"] for each in admin.monitor_command("mon dump")["mons"]}
            is_arranged = ceph_racks.is_arranged(admin, self.rack_buckets)
        except OSError:
            return ["Ceph's monitors have no quorum"]
        buckets = set(map(bucket_name, self.osds))
        serving = [
            osd["osd"]
            for osd in cluster["osds"]
            if osd["up"] and osd["in"] and not is_fenced(osd) and hosts.get(osd["osd"]) in buckets
        ]
        with ThreadPoolExecutor(len(self.monitors), "status") as threads:
            votes = threads.map(lambda host: _votes(admin, host), self.monitors)
            reports = request_reports(admin, serving)
        found = [
            f"Ceph still counts on the monitor {name}, which the site's file does not name"
            for name in sorted(voters - set(map(bucket_name, self.monitors)))
        ]
        if (voting := sum(votes)) < len(self.monitors):
            found.append(f"Only {voting} of Ceph's monitors vote")
        if (up := len({hosts[number] for number in reports})) < len(self.osds):
            found.append(f"Only {up} of Ceph's {len(self.osds)} OSDs are up")
        if cluster["pools"] and not is_arranged:
            found.append(
                "Ceph's racks are not those in the site's file: run `skyfacet site prepare`"
            )
        racks = self.rack_buckets
        places = {number: racks.get(hosts[number], hosts[number]) for number in reports}
        try:
            groups = fresh_groups(admin, reports)
            if lacking := _count_lacking(groups, cluster["pools"], places):
                found.append(f"{lacking} of Ceph's placement groups lack a copy, or are moving")
            if down := sum("down" in each["state"].split("+") for each in groups):
                found.append(
                    f"{down} of them wait for OSDs that are away: see 'Placement groups that are "
                    "down' in docs/runbook.md"
                )
        except OSError:
            found.append("Ceph's manager has no fresh report of the copies")
        return found

    def waits(self, keys: Keys) -> list[str]:
        """What each monitor or OSD that may not start says that it waits for."""
        tls = keys.client_context()
        found = [
            f"The monitor on {host}: {said.waits}"
            for host in self.monitors
            if (said := ask((host, self.witness_port), tls)) and said.waits
        ]
        with suppress(OSError):
            admin = self.connect(keys, 5)
            admin.close_when_unused()
            reasons = admin.monitor_command("config-key dump", key=WAITS)
            found += [
                f"The OSD on {bucket}: {reason}"
                for bucket, flags in admin.monitor_command("osd dump")["crush_node_flags"].items()
                if "noup" in flags and (reason := reasons.get(WAITS + bucket))
            ]
        return found

    def advice(self, keys: Keys) -> list[str]:
        """A sentence for each reason why writes would wait while a machine or a rack is away."""
        found = [self.lack_of_a_spare()]
        with suppress(OSError):
            admin = self.connect(keys, 5)
            admin.close_when_unused()
            if pool_sizes(admin).get(ceph.index_pool(self.pool), math.inf) < self.index_size:
                found.append("The store's index has no spare copy: run `skyfacet site prepare`.")
            cipher = _cipher_of_tickets(admin)
            if cipher and not (cipher == "aes256k" and ceph_keys.is_node_key_sound(keys)):
                found.append(
                    "This Ceph has a safer kind of key than the nodes use: replace theirs, as "
                    "'Security' in docs/ceph.md says."
                )
        return list(filter(None, found))

    def _take_charge(self, keys: Keys) -> Connection:
        """Connect as the administrator, first telling Ceph of the site's keys if they are new."""
        try:
            return self.connect(keys, 10)
        except OSError as error:
            monitors = self.monitor_addresses
            if isinstance(error, PermissionError) or ceph_rotation.is_needed(monitors, keys):
                ceph_rotation.replace_every_key(monitors, keys)
            return self.connect(keys, 10)

    def _groups(self, per_osd: float) -> int:
        return 2 ** max(4, round(math.log2(per_osd * len(self.osds))))

    def _make_code(self, admin: Connection, data: int, parity: int) -> None:
        plugin = "isa" if platform.machine() == "x86_64" else "jerasure"
        profile = [f"k={data}", f"m={parity}", f"plugin={plugin}", "stripe_unit=65536"]
        profile.append("crush-failure-domain=host")
        admin.monitor_command("osd erasure-code-profile set", name=self.pool, profile=profile)
        admin.monitor_command("osd crush rule create-erasure", name=self.pool, profile=self.pool)

    def _arrange_racks(self, admin: Connection) -> None:
        if not self.racks and "rack" in ceph_racks.separated(admin):
            raise BadInputError("Ceph keeps its copies in separate racks: list them under [racks].")
        widest = max(pool_sizes(admin).values(), default=0)
        if self.racks and self.places < widest:
            raise BadInputError(
                f"A pool has {widest} copies or parts: spread the osds over as many racks or more."
            )

        def is_done() -> bool:
            ceph_racks.arrange(admin, self.rack_buckets)
            return ceph_racks.is_arranged(admin, self.rack_buckets)

        _wait_for(is_done, "Ceph has not taken the racks")


def _cipher_of_tickets(admin: Connection) -> str:
    """Return its name, or nothing if these monitors have only one."""
    return admin.monitor_command("mon dump").get("auth_service_cipher", {}).get("name", "")


def _use_sound_keys(admin: Connection, keys: Keys) -> None:
    """Have a cluster that was founded on the older kind of key go over to the newer, if it can."""
    cipher = _cipher_of_tickets(admin)
    if cipher == "aes" and len(admin.monitor_command("versions")["overall"]) == 1:
        for name, value in ceph_keys.CIPHERS.items():
            _wait_for(partial(_set_in_map, admin, name, value), "Ceph has not taken its ciphers")
    elif cipher != "aes256k" and ceph_keys.is_node_key_sound(keys):
        raise BadInputError(
            f"Some of Ceph's daemons are too old for {ceph_keys.node_keyring(keys)}: delete it, "
            "and run `skyfacet site keys` on a machine that has their release."
        )


def _set_in_map(admin: Connection, name: str, value: str) -> bool:
    """Return whether it is set. The monitors answer before their map has changed."""
    found = admin.monitor_command("mon dump")[name]
    names = {each["name"] for each in (found if isinstance(found, list) else [found])}
    if not (is_set := names == set(value.split(","))):
        admin.monitor_command("mon set", name=name, value=value)
    return is_set


def _make_pool(
    admin: Connection, pool: str, groups: int, size: int, min_size: int, **code: Any
) -> None:
    """Make a pool of `size` copies or parts, which serves with `min_size`. Neither is lowered."""
    command = partial(admin.monitor_command, pool=pool)
    command("osd pool create", pg_num=groups, pgp_num=groups, **code or {"size": size})
    found = command("osd pool get", var="all")
    if found["size"] < size:
        command("osd pool set", var="size", val=str(size))
    command("osd pool set", var="min_size", val=str(max(min_size, found["min_size"])))
    command("osd pool application enable", app="skyfacet")


def _votes(admin: Connection, host: str) -> bool:
    with suppress(OSError):
        return admin.monitor(bucket_name(host), "mon_status")["state"] in VOTING_STATES
    return False


def request_reports(admin: Connection, numbers: Sequence[int]) -> dict[int, int]:
    """Have OSDs report on their placement groups now. Return the numbers of the reports by OSD."""

    def request(number: int) -> int | None:
        with suppress(OSError):
            return admin.osd(number, "flush_pg_stats")
        return None

    with ThreadPoolExecutor(64, "reports") as threads:
        asked = threads.map(request, numbers)
        return {osd: report for osd, report in zip(numbers, asked, strict=True) if report}


def fresh_groups(admin: Connection, reports: Mapping[int, int]) -> list[dict[str, Any]]:
    """Return the state of each placement group, once the manager has these reports."""
    deadline = time.monotonic() + REPORT_SECONDS
    for number, report in reports.items():
        while admin.monitor_command("osd last-stat-seq", id=number, format="plain") < report:
            if time.monotonic() > deadline:
                raise TimeoutError
            time.sleep(0.2)
    return admin.manager_command("pg dump", dumpcontents=["pgs_brief"]).get("pg_stats", [])


def _count_lacking(
    groups: Sequence[Mapping[str, Any]],
    pools: Sequence[Mapping[str, Any]],
    places: Mapping[int, str],
) -> int:
    """Count the placement groups that are not clean, with each copy in a place of its own.

    `places` has the rack, or else the machine, of each OSD that has just answered.
    """
    sizes = {str(pool["pool"]): pool["size"] for pool in pools}
    whole = sum(
        set(group["state"].split("+")) - _HARMLESS == _CLEAN
        and len({places[osd] for osd in group["acting"] if osd in places})
        == sizes.get(group["pgid"].partition(".")[0])
        for group in groups
    )
    return sum(pool["pg_num"] for pool in pools) - whole


def _all_active(admin: Connection) -> bool:
    expected = sum(pool["pg_num"] for pool in admin.monitor_command("osd dump")["pools"])
    states = admin.monitor_command("status")["pgmap"]["pgs_by_state"]
    active = (each["count"] for each in states if "active" in each["state_name"].split("+"))
    return sum(active) == expected


def _wait_for(attempt: Callable[[], T], complaint: str) -> T:
    deadline = time.monotonic() + PREPARE_SECONDS
    while time.monotonic() < deadline:
        with suppress(OSError):
            if result := attempt():
                return result
        time.sleep(0.5)
    raise UnavailableError(f"{complaint}: start `serve` on every machine, and see its log.")
