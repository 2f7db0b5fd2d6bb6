"""Run one of the daemons of a site's Ceph cluster, first setting up its disk if that is empty.

    python -m skyfacet.site.ceph monitor|manager|osd|watch --help

`skyfacet site serve` runs these. SETTINGS is the site's `[ceph]` table, as JSON. A monitor or an
OSD starts only from a disk that is proved to be current, as `disks` describes, and its launcher
stays beside it to keep the proof up. Every port of a daemon demands cephx.
"""

import ctypes.util
import itertools
import json
import logging
import os
import shutil
import signal
import socket
import statistics
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from skyfacet.errors import BadInputError, DamagedError
from skyfacet.network.certificates import Keys, write_private
from skyfacet.site import ceph_keys, ceph_rekeying, ceph_rotation, ceph_watch, positions
from skyfacet.site.ceph_admission import Admission
from skyfacet.site.ceph_losses import give_up, is_drained
from skyfacet.site.ceph_site import VOTING_STATES, CephSite, ask_daemon, bucket_name
from skyfacet.site.disks import UNCOUNTED, Disk, DiskReplacedError, Verdict
from skyfacet.site.witness import COUNT_SECONDS, RETRY_SECONDS, Witness
from skyfacet.store.ceph import CLIENT_SETTINGS, mon_host
from skyfacet.store.rados import Connection
from skyfacet.system.polling import is_running
from skyfacet.system.tether import command_that_dies_with_parent, signal_when_parent_dies

KeysFolder = Annotated[Path, typer.Option(help="Made by `skyfacet site keys`.")]
# `serve` passes this on. cli/site.py says what it gains, why it is off and when to give it. See
# journal/bugs/old-osd-disk-loses-data.md.
TrustDisk = Annotated[bool, typer.Option(help="Only as the runbook says.")]

log = logging.getLogger("launcher")

SLACK_GB = 2.0

_MONITORS_FREE_SHARE = 0.01
"""With less of its disk free, a monitor refuses to run: see `mon_data_avail_crit`."""

_KERNEL = Path("/proc/sys/fs")

_COUNTS = "skyfacet/count/"
"""In the monitors' own keys: the count on each OSD's disk, by the OSD's UUID."""

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)

_SETTINGS = {
    # Nobody gets in without a key.
    "auth_supported": "cephx",  # where Ceph has it, it overrides the next three
    "auth_cluster_required": "cephx",
    "auth_service_required": "cephx",
    "auth_client_required": "cephx",
    "auth_allow_insecure_global_id_reclaim": "false",
    "ms_bind_msgr1": "false",
    "mon_warn_on_msgr2_not_enabled": "false",
    # Tickets outlast a clock that is wrong by hours.
    "auth_service_ticket_ttl": 86400,
    # A silent OSD is marked down in 5 s, however often it has happened before.
    "osd_heartbeat_interval": 1,
    "osd_heartbeat_grace": 4,
    "osd_mon_report_interval": 1,
    "osd_max_markdown_count": 1000,
    "mon_osd_adjust_heartbeat_grace": "false",
    "mon_tick_interval": 1,
    "paxos_propose_interval": 0.2,
    # A silent monitor is replaced about as quickly, and so is a manager.
    "mon_lease": 2,
    "mon_lease_ack_timeout_factor": 1.5,
    "mon_election_timeout": 2,
    "mon_mgr_beacon_grace": 10,
    "mgr_tick_period": 1,
    "mgr_stats_period": 2,
    **{name: value for name, value in CLIENT_SETTINGS.items() if name.startswith("mon_client")},
    "ms_max_backoff": 1,
    # Copies are rebuilt without pauses, even after a whole rack, or two machines of five, are lost.
    "mon_osd_down_out_subtree_limit": "root",
    "mon_osd_adjust_down_out_interval": "false",
    "mon_osd_min_in_ratio": 0.5,
    "osd_max_backfills": 4,
    "osd_recovery_sleep_hdd": 0,
    "osd_delete_sleep_hdd": 0,
    "osd_scrub_auto_repair": "true",
    # Monitors share a disk that is meant to be nearly filled by the OSD's file.
    "mon_data_avail_warn": 5,
    "mon_data_avail_crit": 0,  # it is in whole percent, and 1% of such a disk is ample
    "osd_pool_default_pg_autoscale_mode": "off",
    "mon_max_pg_per_osd": 1000,
    "mgr_initial_modules": "",
    "bluestore_block_create": "true",
    "bluestore_max_blob_size": 2**20,  # each blob, by default of 64 KiB, is a write of its own
    "osd_crush_update_on_start": "false",
    "osd_class_update_on_start": "false",
    # Log only errors, to stderr. The watcher logs each change in the cluster's health.
    "log_file": "",
    "log_to_stderr": "false",
    "err_to_stderr": "true",
    "mon_cluster_log_to_file": "false",
    # A thief could set these in the monitors, and be sent the new keys in a debugging log.
    **{f"{kind}_to_graylog": "false" for kind in ("log", "err", "clog", "mon_cluster_log")},
    "clog_to_monitors": "false",  # or the monitors would vote on a note of every question asked
    "admin_socket": "admin.sock",
    "run_dir": ".",
    "crash_dir": "crashes",
}


@app.command()
def monitor(
    directory: Path,
    host: str,
    settings: str,
    keys: KeysFolder,
    # `serve` passes this on. cli/site.py says what it gains, why it is off and when to give it. See
    # journal/bugs/old-osd-disk-loses-data.md.
    bootstrap: Annotated[bool, typer.Option(help="Only at a new cluster's first start.")] = False,
    trust_disk: TrustDisk = False,
) -> None:
    """Vote on the cluster's maps. With an old or empty disk, it first copies them from a quorum."""
    launcher = MonitorLauncher(_enter(directory, host, settings, keys), host, Keys(keys))
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with suppress(KeyboardInterrupt):
        if trust_disk:
            launcher.witness.trust_disk()
        if bootstrap:
            launcher.bootstrap()
        while True:
            try:
                launcher.run_once()
            except DiskReplacedError as error:
                sys.exit(str(error))
            except (OSError, subprocess.CalledProcessError) as error:
                launcher.witness.wait(f"Trying again after: {error}")
            time.sleep(RETRY_SECONDS)
    launcher.witness.announce()


@app.command()
def manager(directory: Path, host: str, settings: str, keys: KeysFolder) -> None:
    """Gather the figures on space and copies. It keeps nothing, and no data wait for it."""
    site, name = _enter(directory, host, settings, keys), bucket_name(host)
    grants = {"mon": "allow profile mgr", "osd": "allow *"}
    _fetch_key(_admin(site, keys), f"mgr.{name}", Path("keyring"), **grants)
    Path("modules").mkdir(exist_ok=True)  # none of them is needed, and some open ports
    options = "--mgr-data=.", "--keyring=keyring", "--mgr-module-path=modules"
    # A manager that is deposed starts afresh from another of its threads, and then no longer dies
    # with its parent. So this process stays, and kills it.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    signal_when_parent_dies(signal.SIGTERM)
    with suppress(KeyboardInterrupt), _daemon("ceph-mgr", name, *options) as daemon:
        daemon.wait()


@app.command()
def osd(
    directory: Path, host: str, settings: str, keys: KeysFolder, trust_disk: TrustDisk = False
) -> None:
    """Keep objects. With an old or empty disk, it joins as a new OSD, and Ceph fills it."""
    site = _enter(directory, host, settings, keys)
    launcher = OsdLauncher(site, host, _admin(site, keys))
    if host not in site.osds:
        launcher.leave(trust_disk)
        return
    launcher.prove_or_replace_disk(trust_disk)
    while launcher.run():
        launcher.prove_or_replace_disk(trust_disk=False)


@app.command()
def watch(directory: Path, host: str, settings: str, keys: KeysFolder) -> None:
    """Fence a slow machine, and do the cluster's housekeeping."""
    ceph_watch.run(_enter(directory, host, settings, keys), host, Keys(keys))


class MonitorLauncher:
    """Keeps the monitor of the current folder running, on a disk that may be trusted."""

    def __init__(self, site: CephSite, host: str, keys: Keys) -> None:
        self._site, self._name, self._keys = site, bucket_name(host), keys
        self._host, self._disk = host, Disk.of_ceph(Path.cwd())
        addresses = [(each, site.witness_port) for each in site.monitors]
        index = site.monitors.index(host)
        position = positions.of_monitor(self._disk.folder) if self._disk.has_data() else ()
        if self._disk.has_data() and not position and (lack := self._disk.lack_of_room()):
            sys.exit(lack)  # reading its log takes room, and it must not pass for an empty one
        self.witness = Witness(
            "monitor", index, addresses, keys, self._disk, position, free_share=_MONITORS_FREE_SHARE
        )

    def bootstrap(self) -> None:
        """Help to form a new cluster, unless this monitor has run before."""
        if self.witness.may_found():
            _write_first_map(self._site, self._keys)
            self._make_disk()

    def run_once(self) -> None:
        """Run the monitor until it ends, or return if it must wait."""
        verdict, say = self.witness.verdict(self._has_quorum), self.witness.say
        if verdict is Verdict.CURRENT and not (self.witness.is_unusable and self._find_quorum()):
            say("The disk is current, so this monitor starts from it.")
            self._run()
            if (
                self.witness.is_proved
                and (admin := self._find_quorum())
                and self._was_dropped(admin)
            ):
                say("This monitor was dropped, so it joins again with the maps of the others.")
                self._copy_maps(admin)
        elif verdict is Verdict.UNPROVEN:
            # In an upgrade, one machine at a time, the others have no witnesses yet.
            if self._disk.record.count == UNCOUNTED and self._find_quorum():
                self.witness.trust_disk()
        elif admin := self._find_quorum():
            if not self.witness.has_room():
                return
            say("The disk is old, empty or unusable: this monitor copies the maps from the others.")
            if self._correct_address(admin):
                return  # the monitors answer that before they have changed their map
            self._copy_maps(admin)
        else:
            self.witness.wait(
                f"The disk is {verdict.value}, and the other monitors have no quorum, so this one "
                "waits for them. If they are lost for good, see `--trust-disk` in docs/runbook.md."
            )

    @property
    def _here(self) -> str:
        return f"{socket.gethostbyname(self._host)}:{self._site.port}"

    def _correct_address(self, admin: Connection) -> bool:
        """Put this machine's address in the map, and return whether it had another there."""
        here = self._here
        for known in admin.monitor_command("mon dump")["mons"]:
            if known["name"] == self._name and known["public_addrs"]["addrvec"][0]["addr"] != here:
                admin.monitor_command("mon set-addrs", name=self._name, addrs=f"[v2:{here}]")
                return True
        return False

    def _was_dropped(self, admin: Connection) -> bool:
        """Whether the quorum's map lacks this monitor, although its disk is not a new one."""
        names = {known["name"] for known in admin.monitor_command("mon dump")["mons"]}
        return self._name not in names and bool(positions.of_monitor(self._disk.folder))

    def _copy_maps(self, admin: Connection) -> None:
        # Never from the site's file, or two empty disks could found a new cluster.
        Path("map").write_bytes(admin.monitor_command("mon getmap"))
        self._make_disk()

    def _make_disk(self) -> None:
        ceph_keys.monitor_keyring(self._keys)  # which refuses a file that is not whole
        shutil.rmtree("new", ignore_errors=True)
        options = (
            "--mon-data=new",
            "--monmap=map",
            f"--keyring={ceph_keys.admin_keyring(self._keys)}",
        )
        _run("ceph-mon", "--conf=ceph.conf", f"--id={self._name}", "--mkfs", *options)
        self.witness.set_disk_aside()
        _publish(Path("new"), self._disk.folder)
        self.witness.adopt_new_disk()

    def _run(self) -> None:
        keyring = ceph_keys.monitor_keyring(self._keys)
        try:
            ceph_rekeying.take_keyring(self._disk.folder, keyring)
        except ValueError as error:
            sys.exit(f"This monitor cannot replace its secrets, so it does not start: {error}.")
        except (DamagedError, subprocess.CalledProcessError) as error:
            self.witness.wait(f"The disk cannot be read: {error}")
            self.witness.note_failed_start(1)
            return
        # A monitor that is not in the map yet would otherwise join it on Ceph's usual ports.
        options = "--mon-data=data", "--keyring=data/keyring", f"--public-addrv=[v2:{self._here}]"
        socket.create_server((self._host, self._site.port)).close()  # a busy port is no bad disk
        voting = False
        with _daemon("ceph-mon", self._name, *options) as daemon:
            while is_running(daemon) and self.witness.is_proved:
                if not voting and (voting := self._votes()):
                    self.witness.note_voting()
                time.sleep(RETRY_SECONDS)
        self.witness.say("The daemon has ended.")
        if not voting:
            self.witness.note_failed_start(daemon.returncode)

    def _votes(self) -> bool:
        with suppress(OSError, ValueError, KeyError):
            return ask_daemon("mon_status")["state"] in VOTING_STATES
        return False

    def _has_quorum(self) -> bool:
        """Whether the others have one, even if it does not accept a new administrator yet."""
        with suppress(OSError):
            return bool(
                self._find_quorum()
                or ceph_rotation.is_needed(self._site.monitor_addresses, self._keys)
            )
        return False

    def _find_quorum(self) -> Connection | None:
        try:
            admin = self._site.connect(self._keys, 3)
        except OSError:
            return None
        admin.close_when_unused()
        return admin


class OsdLauncher:
    """Runs the OSD of the current folder, with the monitors as the witness of its disk."""

    def __init__(self, site: CephSite, host: str, admin: Connection) -> None:
        self._site, self._host, self._admin = site, host, admin
        self._disk = Disk.of_ceph(Path.cwd())
        self._is_held = not self._disk.record.is_at_rest  # see `ceph_admission`
        self._is_summoned = False
        self._witnessed = self._disk.record.witnessed

    def prove_or_replace_disk(self, trust_disk: bool) -> None:
        """Return once the disk is known to be current, or is a new one."""
        if self._disk.has_data() and self._verdict(trust_disk) is Verdict.OLD:
            log.warning(
                "osd: The disk is old, or is a copy. It will be set aside for a new one once the "
                "other OSDs have every placement group. If they never will, see `--trust-disk` in "
                "docs/runbook.md."
            )
            self._give_up()
            while not self._can_be_spared():
                time.sleep(1)
            self._disk.set_aside()
        if not self._disk.folder.exists():
            _make_osd(self._admin, self._disk.folder, self._site)
            self._disk.adopt(0)
            self._is_held, self._witnessed = False, UNCOUNTED
        Path("identity.json").unlink(
            missing_ok=True
        )  # or a later, empty disk would claim to be this

    def leave(self, trust_disk: bool) -> None:
        """Run an OSD that the site's file no longer names, if Ceph may still need its disk."""
        if self._is_needed() and self._verdict(trust_disk) is not Verdict.OLD:
            log.warning("osd: The site's file does not name it, but it still holds data.")
            self.run()
            return
        self._give_up()
        log.warning("osd: The site's file does not name it, and its disk is no longer used.")
        signal.pause()

    def _is_needed(self) -> bool:
        if not (self._disk.has_data() and self._is_known(self._read("fsid"))):
            return False
        with suppress(OSError):
            return not is_drained(self._admin, self._number)
        return True

    def _give_up(self) -> None:
        if self._disk.has_data() and self._is_known(self._read("fsid")):
            self._admin.monitor_command("osd down", ids=[str(self._number)])  # Ceph may not know
            give_up(self._admin, self._number)

    def run(self) -> bool:
        """Run the OSD until it ends or must stop, and return whether to start it again at once.

        That is if it was held and found old, or was summoned.
        """
        data, ended, again = self._disk.folder, threading.Event(), False
        grants = {"mgr": "allow profile osd", "mon": "allow profile osd", "osd": "allow *"}
        _fetch_key(self._admin, f"osd.{self._number}", data / "keyring", **grants)
        if self._host in self._site.osds:
            _await_own_name(self._host)
            _take_place(self._admin, self._number, self._host, self._site)
        admission = Admission(self._site, self._host, self._admin, self._number, self._disk)
        admission.begin(self._is_held)
        admission.answer_summons()
        self._is_summoned = False
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        options = f"--osd-data={data}", f"--keyring={data / 'keyring'}"
        counter = threading.Thread(target=self._keep_count, args=[admission, ended], daemon=True)
        try:
            with suppress(KeyboardInterrupt):
                self._count(is_at_rest=False, witnessed=self._witnessed)
                counter.start()
                with _daemon("ceph-osd", self._number, *options) as daemon:
                    while is_running(daemon) and counter.is_alive():
                        time.sleep(RETRY_SECONDS / 3)
                again = self._is_summoned or (self._is_held and self._disk.record.condemned)
        finally:
            ended.set()
            self._disk.count_up(is_at_rest=not self._is_held)
        if counter.is_alive():
            counter.join(2 * COUNT_SECONDS)  # the monitors may be stopping too
        return again

    @property
    def _number(self) -> int:
        return int(self._read("whoami"))

    def _read(self, name: str) -> str:
        return (self._disk.folder / name).read_text().strip()

    def _verdict(self, trust_disk: bool) -> Verdict:
        cluster = self._admin.monitor_command("osd dump")
        if cluster["fsid"] != self._read("ceph_fsid"):
            sys.exit(f"The OSD in {Path.cwd()} belongs to another Ceph cluster than the monitors.")
        is_known = self._is_known(self._read("fsid"))
        if not is_known and self._heard() == UNCOUNTED:  # the count of a removed OSD is kept
            sys.exit(
                "The monitors have never heard of this OSD, so their disks may be older than this "
                "OSD's, and it does not start: see 'Old disks' in docs/ceph.md."
            )
        if not (trust_disk and is_known) and self._monitor_has_forgotten():
            sys.exit(
                "The monitor's disk is older than this OSD's, which therefore does not start: see "
                "'Old disks' in docs/ceph.md."
            )
        if not is_known:  # it has been replaced and removed
            return Verdict.OLD
        if trust_disk:  # which may be meant for another server, so the monitors' count still holds
            self._disk.adopt(self._disk.record.count)
            self._is_held, self._witnessed = False, UNCOUNTED
        return self._disk.judge([self._heard()], is_complete=True)

    def _heard(self) -> int:
        key = _COUNTS + self._read("fsid")
        return int(self._admin.monitor_command("config-key dump", key=key).get(key, UNCOUNTED))

    def _monitor_has_forgotten(self) -> bool:
        """Whether the monitors lack a count that they confirmed, as if all were rolled back.

        It is kept under three keys, and the middle value counts, since a request that was under
        way can change any one. Sent again, that would hide a rollback. Passed on late, it would
        feign one.
        """
        counts = self._admin.monitor_command("config-key dump", key=_COUNTS + self._read("fsid"))
        return statistics.median_high(map(int, counts.values() or [UNCOUNTED])) < self._witnessed

    def _is_known(self, identity: str) -> bool:
        osds = self._admin.monitor_command("osd dump")["osds"]
        return any(each["uuid"] == identity for each in osds)

    def _can_be_spared(self) -> bool:
        """Whether other OSDs have agreed on the contents of every placement group."""
        if not self._is_known(self._read("fsid")):
            return True
        with suppress(OSError):
            return all(
                states & {"active", "peered"} and "stale" not in states and self._number not in osds
                for states, osds in self._groups()
            )
        return False

    def _groups(self) -> list[tuple[set[str], list[int]]]:
        found = self._admin.manager_command("pg dump", dumpcontents=["pgs_brief"])
        if not found.get("pg_ready"):
            raise OSError("The manager has not heard from the OSDs yet")
        return [
            (set(each["state"].split("+")), each["acting"]) for each in found.get("pg_stats", [])
        ]

    def _count(self, **changes: object) -> None:
        count, key = self._disk.count_up(**changes), _COUNTS + self._read("fsid")
        for name in (key, f"{key}/again", f"{key}/third"):
            self._admin.monitor_command("config-key set", key=name, val=str(count))
            if self._monitor_has_forgotten():
                return
        self._witnessed = count

    def _keep_count(self, admission: Admission, ended: threading.Event) -> None:
        """Count until the OSD has ended, or return as soon as it must be stopped."""
        epoch, is_last = self._disk.record.epoch, False
        while not (is_last or self._disk.record.condemned):
            is_last = ended.wait(self._site.period)
            with suppress(OSError):
                if self._monitor_has_forgotten():
                    return
                if not self._is_held:
                    epoch = self._admin.monitor_command("osd stat")["epoch"]
                self._count(epoch=epoch, witnessed=self._witnessed)
                if is_last:
                    return
                if self._is_held:
                    self._is_held = not admission.review(epoch)
                elif admission.is_summoned():
                    self._is_summoned = True
                    return
                elif self._disk.predecessors() and self._has_caught_up():
                    self._disk.delete_predecessors()

    def _has_caught_up(self) -> bool:
        """Whether Ceph has removed this OSD's predecessors, and every object has all its copies."""
        earlier = (folder / "fsid" for folder in self._disk.predecessors())
        if any(file.exists() and self._is_known(file.read_text().strip()) for file in earlier):
            return False
        groups = self._admin.monitor_command("status")["pgmap"].get("pgs_by_state", [])
        return {each["state_name"] for each in groups} == {"active+clean"}


def _enter(directory: Path, host: str, settings: str, keys: Path) -> CephSite:
    """Change to the daemon's folder, and write there a ceph.conf that `ceph -c` can use too."""
    site = msgspec.json.decode(settings, type=CephSite)
    directory.mkdir(parents=True, exist_ok=True)
    os.chdir(directory)
    mode = "secure" if site.encrypt else "crc secure"
    # Writes go on for a few seconds after a disk is called full, and at 100% an OSD cannot start.
    full = max(0.5, min(0.9, 1 - SLACK_GB / site.disk_gb))
    values = _SETTINGS | {
        "mon_osd_nearfull_ratio": full - 0.1,
        "mon_osd_backfillfull_ratio": full - 0.01,
        "mon_osd_full_ratio": full,
        # Past this, an OSD drops writes by itself. No lower, since it aborts if sent a lost copy.
        "osd_failsafe_full_ratio": (1 + full) / 2,
        "mon_host": mon_host(site.monitor_addresses),
        "public_addr": socket.gethostbyname(host),
        "cluster_addr": socket.gethostbyname(host),
        "ms_bind_port_min": site.port + 1,
        "ms_bind_port_max": site.witness_port - 1,
        "ms_cluster_mode": mode,
        "ms_service_mode": mode,
        "mon_osd_down_out_interval": site.rebuild_after_seconds,
        "osd_memory_target": int(site.osd_memory_gb * 1e9),
        "bluestore_block_size": int(site.disk_gb * 1e9) // 2**20 * 2**20,
        "bluestore_block_preallocate_file": str(site.reserve_disk).lower(),
        "bdev_aio_max_queue_depth": _queue_depth(),
    }
    lines = ["[global]", *(f"{name} = {value}" for name, value in values.items())]
    lines += ["[client]", f"keyring = {ceph_keys.admin_keyring(Keys(keys))}"]
    lines += ["admin_socket =", "public_addr =", "cluster_addr ="]
    Path("ceph.conf").write_text("\n".join(lines) + "\n")
    return site


def _queue_depth() -> int:
    """Return Ceph's usual depth, or less if the machine's slots for asynchronous I/O are scarce.

    An OSD reserves two queues, and cannot start without them. All programs share the slots.
    """
    with suppress(OSError):
        most, taken = (int((_KERNEL / name).read_text()) for name in ("aio-max-nr", "aio-nr"))
        return max(128, min(1024, (most - taken) // 64))
    return 1024


def _fetch_key(admin: Connection, entity: str, keyring: Path, **grants: str) -> None:
    """Write down a daemon's key. The monitors make one if it has none, or it has been revoked."""
    caps = [word for grant in grants.items() for word in grant]
    [made] = admin.monitor_command("auth get-or-create", entity=entity, caps=caps)
    write_private(keyring, ceph_keys.section(entity, made["key"]).encode())


def _write_first_map(site: CephSite, keys: Keys) -> None:
    members = zip(site.monitors, site.monitor_addresses, strict=True)
    words = [("--addv", bucket_name(host), f"[{mon_host([at])}]") for host, at in members]
    options = "--create", "--clobber", f"--fsid={ceph_keys.first_cluster_id(keys)}"
    ciphers = ceph_keys.CIPHERS.items() if ceph_keys.has_sound_kind() else ()
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in ciphers]
    _run("monmaptool", *options, *flags, *(word for member in words for word in member), "map")


def _make_osd(admin: Connection, data: Path, site: CephSite) -> None:
    """Format a disk as a new OSD. If this is cut short, the next start makes the same OSD."""
    new, identity = data.with_name("new"), data.with_name("identity.json")
    no_room = (
        f"Cannot make an OSD in {data.parent}: check that it has room for `disk_gb`. If an old "
        "disk that was set aside there takes the room, see 'Old disks' in docs/ceph.md."
    )
    shutil.rmtree(new, ignore_errors=True)
    if site.reserve_disk and shutil.disk_usage(data.parent).free < site.disk_gb * 1e9:
        sys.exit(no_room)  # trying could fill the disk under etcd and the monitor
    if not identity.exists():
        drawn = json.dumps([str(uuid.uuid4()), ceph_keys.new_secret()])
        write_private(identity.with_suffix(".new"), drawn.encode())
        _publish(identity.with_suffix(".new"), identity)
    name, secret = json.loads(identity.read_text())
    secrets = json.dumps({"cephx_secret": secret}).encode()
    number = admin.monitor_command("osd new", secrets, uuid=name)["osdid"]
    # It is marked in when it first boots. Ceph 16's monitors crash if several new ones are in.
    admin.monitor_command("osd out", ids=[str(number)])
    new.mkdir()
    write_private(new / "keyring", ceph_keys.section(f"osd.{number}", secret).encode())
    options = f"--osd-data={new}", f"--keyring={new / 'keyring'}", f"--osd-uuid={name}"
    try:
        _run("ceph-osd", "--conf=ceph.conf", f"--id={number}", "--mkfs", *options)
    except subprocess.CalledProcessError:
        shutil.rmtree(new)
        sys.exit(f"{no_room} If it has room, Ceph's own errors above give the cause.")
    _publish(new, data)


def _await_own_name(host: str) -> None:
    """Wait while a machine's name leads to another, which has replaced it and has its share."""
    for tries in itertools.count():
        with suppress(OSError), socket.create_server((host, 0)):
            return
        if not tries:
            log.warning("osd: %s is no longer an address of this machine, so it waits.", host)
        time.sleep(RETRY_SECONDS)


def _take_place(admin: Connection, number: int, host: str, site: CephSite) -> None:
    """Give this OSD its machine's share of the data, which an earlier disk of the machine had.

    The earlier OSD is not removed until Ceph has rebuilt all that it held, because an empty folder
    may be only a disk that is not mounted.
    """
    bucket, weight = bucket_name(host), site.disk_gb / 1000
    nodes = admin.monitor_command("osd tree")["nodes"]
    weightless = {node["id"] for node in nodes if node.get("crush_weight") == 0}
    if number in weightless:
        here = {each for node in nodes if node["name"] == bucket for each in node["children"]}
        if number in here and here <= weightless:
            return  # no other disk took its share, so an operator is removing it
        admin.monitor_command("osd in", ids=[str(number)])  # an earlier disk has come back
    rack = [f"rack={site.rack_buckets[bucket]}"] if site.racks else []
    place = ["root=default", *rack, f"host={bucket}"]  # a known machine stays where it is
    admin.monitor_command("osd crush add", id=number, weight=weight, args=place)
    [node] = (node for node in admin.monitor_command("osd tree")["nodes"] if node["name"] == bucket)
    for earlier in set(node["children"]) - {number}:
        admin.monitor_command("osd crush reweight", name=f"osd.{earlier}", weight=0.0)
        admin.monitor_command("osd out", ids=[str(earlier)])
        give_up(admin, earlier)


def _admin(site: CephSite, keys: Path) -> Connection:
    """Wait for a quorum of monitors."""
    while True:
        try:
            return site.connect(Keys(keys), 10)
        except PermissionError:
            log.warning(
                "Ceph refuses the site's keys. If they are new, run `skyfacet site prepare`."
            )
        except OSError as error:
            print(f"Waiting for a quorum of Ceph's monitors: {error.strerror}", file=sys.stderr)
        time.sleep(1)


def _publish(new: Path, final: Path) -> None:
    """Rename a finished file or folder, so that a power cut leaves all of it or none."""
    for path in (*new.rglob("*"), new):
        _sync(path)
    new.rename(final)
    _sync(final.parent)


def _sync(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _run(*command: str) -> None:
    subprocess.run(command, check=True, stdout=sys.stderr)


def _command(program: str, name: object, *options: str) -> list[str]:
    path = shutil.which(program) or program
    return [path, "--foreground", "--conf=ceph.conf", f"--id={name}", *options]


def _environment_of(program: str) -> dict[str, str]:
    """Give an OSD the allocator of Ceph's own builds, which Debian's lacks, if it is installed.

    That saves a tenth of its processor time. Any `LD_PRELOAD` of the operator's stands instead.
    """
    allocator = program == "ceph-osd" and ctypes.util.find_library("tcmalloc_minimal")
    return ({"LD_PRELOAD": allocator} if allocator else {}) | dict(os.environ)


@contextmanager
def _daemon(program: str, name: object, *options: str) -> Iterator[subprocess.Popen[bytes]]:
    """Start a daemon, which is killed on leaving, or when this process dies."""
    command = command_that_dies_with_parent(_command(program, name, *options))
    with subprocess.Popen(command, env=_environment_of(program)) as daemon:
        try:
            yield daemon
        finally:
            daemon.kill()
            daemon.wait()


if __name__ == "__main__":
    os.umask(0o077)
    logging.basicConfig(format="%(asctime)s %(name)s: %(message)s")
    try:
        app()
    except (OSError, BadInputError) as error:
        sys.exit(f"Ceph cannot start yet: {error}")
