"""Become one of the daemons of a site's Ceph cluster, first setting up its disk if that is empty.

    python -m skyfacet.site.ceph monitor|manager|osd|watch --help

`skyfacet site serve` runs these. SETTINGS is the site's `[ceph]` table, as JSON. The
process turns into the daemon, so signals reach the daemon itself. Every port demands cephx.
"""

import json
import os
import shutil
import socket
import subprocess
import sys
import time
import uuid
from pathlib import Path
from typing import Annotated, NoReturn

import msgspec
import typer

from skyfacet.certificates import Keys, write_private
from skyfacet.site import ceph_keys, ceph_watch
from skyfacet.site.ceph_site import CephSite, bucket_name
from skyfacet.store.ceph import CLIENT_SETTINGS, mon_host
from skyfacet.store.rados import Connection

KeysFolder = Annotated[Path, typer.Option(help="Made by `skyfacet site keys`.")]

SLACK_GB = 2.0

app = typer.Typer(add_completion=False, pretty_exceptions_enable=False)

_SETTINGS = {
    # Nobody gets in without a key.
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
    # Copies are rebuilt without pauses, even after two machines of five are lost.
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
    "osd_crush_update_on_start": "false",
    "osd_class_update_on_start": "false",
    # Log only errors, to stderr. The watcher logs each change in the cluster's health.
    "log_file": "",
    "log_to_stderr": "false",
    "err_to_stderr": "true",
    "mon_cluster_log_to_file": "false",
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
    bootstrap: Annotated[bool, typer.Option(help="Only at a new cluster's first start.")] = False,
) -> None:
    """Vote on the cluster's maps. With an empty disk, it first copies them from a quorum."""
    site, name = _enter(directory, host, settings, keys), bucket_name(host)
    if not Path("data").exists():
        if bootstrap:
            _write_first_map(site, Keys(keys))
        else:  # never from the site's file, or two empty disks could found a new cluster
            Path("map").write_bytes(_admin(site, keys).monitor_command("mon getmap"))
        shutil.rmtree("new", ignore_errors=True)
        initial = "--monmap=map", f"--keyring={ceph_keys.admin_keyring(Keys(keys))}"
        _run("ceph-mon", "--conf=ceph.conf", f"--id={name}", "--mkfs", "--mon-data=new", *initial)
        _publish(Path("new"), Path("data"))
    _become("ceph-mon", name, "--mon-data=data", "--keyring=data/keyring")


@app.command()
def manager(directory: Path, host: str, settings: str, keys: KeysFolder) -> None:
    """Gather the figures on space and copies. It keeps nothing, and no data wait for it."""
    site, name = _enter(directory, host, settings, keys), bucket_name(host)
    caps = ["mon", "allow profile mgr", "osd", "allow *"]
    [made] = _admin(site, keys).monitor_command(
        "auth get-or-create", entity=f"mgr.{name}", caps=caps
    )
    write_private(Path("keyring"), ceph_keys.section(f"mgr.{name}", made["key"]).encode())
    Path("modules").mkdir(exist_ok=True)  # none of them is needed, and some open ports
    _become("ceph-mgr", name, "--mgr-data=.", "--keyring=keyring", "--mgr-module-path=modules")


@app.command()
def osd(directory: Path, host: str, settings: str, keys: KeysFolder) -> None:
    """Keep objects. With an empty disk, it joins as a new OSD, and Ceph fills it."""
    site = _enter(directory, host, settings, keys)
    admin, data = _admin(site, keys), Path("data").absolute()
    if not data.exists():
        _make_osd(admin, data)
    Path("identity.json").unlink(missing_ok=True)  # or a later, empty disk would claim to be this
    number = int((data / "whoami").read_text())
    _take_place(admin, number, (data / "fsid").read_text().strip(), host, site)
    _become("ceph-osd", number, f"--osd-data={data}", f"--keyring={data / 'keyring'}")


@app.command()
def watch(directory: Path, host: str, settings: str, keys: KeysFolder) -> None:
    """Fence a slow machine, and do the cluster's housekeeping."""
    ceph_watch.run(_enter(directory, host, settings, keys), host, Keys(keys))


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
        "mon_host": mon_host(site.monitor_addresses),
        "public_addr": socket.gethostbyname(host),
        "cluster_addr": socket.gethostbyname(host),
        "ms_bind_port_min": site.port + 1,
        "ms_bind_port_max": site.port + 20,
        "ms_cluster_mode": mode,
        "ms_service_mode": mode,
        "mon_osd_down_out_interval": site.rebuild_after_seconds,
        "osd_memory_target": int(site.osd_memory_gb * 1e9),
        "bluestore_block_size": int(site.disk_gb * 1e9) // 2**20 * 2**20,
        "bluestore_block_preallocate_file": str(site.reserve_disk).lower(),
    }
    lines = ["[global]", *(f"{name} = {value}" for name, value in values.items())]
    lines += ["[client]", f"keyring = {ceph_keys.admin_keyring(Keys(keys))}"]
    lines += ["admin_socket =", "public_addr =", "cluster_addr ="]
    Path("ceph.conf").write_text("\n".join(lines) + "\n")
    return site


def _write_first_map(site: CephSite, keys: Keys) -> None:
    members = zip(site.monitors, site.monitor_addresses, strict=True)
    words = [("--addv", bucket_name(host), f"[{mon_host([at])}]") for host, at in members]
    options = "--create", "--clobber", f"--fsid={ceph_keys.first_cluster_id(keys)}"
    _run("monmaptool", *options, *(word for member in words for word in member), "map")


def _make_osd(admin: Connection, data: Path) -> None:
    """Format a disk as a new OSD. If this is cut short, the next start makes the same OSD."""
    new, identity = data.with_name("new"), data.with_name("identity.json")
    if not identity.exists():
        drawn = json.dumps([str(uuid.uuid4()), ceph_keys.new_secret()])
        write_private(identity.with_suffix(".new"), drawn.encode())
        _publish(identity.with_suffix(".new"), identity)
    name, secret = json.loads(identity.read_text())
    secrets = json.dumps({"cephx_secret": secret}).encode()
    number = admin.monitor_command("osd new", secrets, uuid=name)["osdid"]
    # It is marked in when it first boots. Ceph 16's monitors crash if several new ones are in.
    admin.monitor_command("osd out", ids=[str(number)])
    shutil.rmtree(new, ignore_errors=True)
    new.mkdir()
    write_private(new / "keyring", ceph_keys.section(f"osd.{number}", secret).encode())
    options = f"--osd-data={new}", f"--keyring={new / 'keyring'}", f"--osd-uuid={name}"
    try:
        _run("ceph-osd", "--conf=ceph.conf", f"--id={number}", "--mkfs", *options)
    except subprocess.CalledProcessError:
        shutil.rmtree(new)
        sys.exit(f"Cannot make an OSD in {data.parent}: check that it has room for `disk_gb`.")
    _publish(new, data)


def _take_place(admin: Connection, number: int, identity: str, host: str, site: CephSite) -> None:
    """Give this OSD its machine's share of the data, which an earlier disk of the machine had.

    The earlier OSD is not removed until Ceph has rebuilt all that it held, because an empty folder
    may be only a disk that is not mounted.
    """
    known = {each["osd"]: each["uuid"] for each in admin.monitor_command("osd dump")["osds"]}
    if known.get(number) != identity:
        sys.exit(f"The cluster has replaced the OSD in {Path.cwd()}: empty that folder.")
    bucket, weight = bucket_name(host), site.disk_gb / 1000
    nodes = admin.monitor_command("osd tree")["nodes"]
    if any(node["id"] == number and not node["crush_weight"] for node in nodes):
        admin.monitor_command(
            "osd in", ids=[str(number)]
        )  # it is an earlier disk that has come back
    admin.monitor_command(
        "osd crush add", id=number, weight=weight, args=["root=default", f"host={bucket}"]
    )
    [node] = (node for node in admin.monitor_command("osd tree")["nodes"] if node["name"] == bucket)
    for earlier in set(node["children"]) - {number}:
        admin.monitor_command("osd crush reweight", name=f"osd.{earlier}", weight=0.0)
        admin.monitor_command("osd out", ids=[str(earlier)])


def _admin(site: CephSite, keys: Path) -> Connection:
    """Wait for a quorum of monitors."""
    while True:
        try:
            return site.connect(Keys(keys), 10)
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


def _become(program: str, name: object, *options: str) -> NoReturn:
    os.execvp(program, [program, "--foreground", "--conf=ceph.conf", f"--id={name}", *options])


if __name__ == "__main__":
    os.umask(0o077)
    try:
        app()
    except OSError as error:
        sys.exit(f"Ceph cannot start yet: {error}")
