"""SECURITY.md's steps for leaked keys leave a store that works, and that the thief cannot use."""

import base64
import itertools
import re
import shutil
import subprocess
from pathlib import Path

import pytest

from skyfacet.network.certificates import Keys
from skyfacet.site import ceph_database, ceph_keys
from skyfacet.site.ceph_rekeying import take_keyring
from skyfacet.site.ceph_rotation import is_needed
from skyfacet.site.ceph_site import _wait_for
from skyfacet.state.backends import open_store
from skyfacet.store.ceph import mon_host
from tests.support.ceph import Ceph
from tests.support.servers import REPOSITORY, Server, wait_until


def can_log_in(ceph: Ceph, entity: str, keyring: Path, monitor: str = "") -> bool:
    login = f"--name={entity}", f"--keyring={keyring}", "--conf=/dev/null"
    monitors = mon_host([monitor] if monitor else ceph.site.monitor_addresses)
    command = ["ceph", *login, f"--mon-host={monitors}", "fsid"]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0 or "permission denied" in done.stderr.lower(), done.stderr
    return done.returncode == 0


def restart_with_new_keys(ceph: Ceph) -> None:
    for server in ceph.servers.values():
        server.kill()
    for keyring in ceph.keys.folder.glob("*.keyring"):
        keyring.unlink()
    ceph.site.make_keys(ceph.keys)
    for server in ceph.servers.values():
        server.start()


def test_no_key_that_a_thief_took_or_made_outlives_the_steps(tmp_path):
    steps = next(line for line in (REPOSITORY / "SECURITY.md").open() if "has leaked" in line)
    assert "all of `keys/` |" in steps and "site prepare" in steps
    with Ceph(tmp_path) as ceph:
        open_store(ceph.url).put("private", bytes(9000))
        stolen = Keys(shutil.copytree(ceph.keys.folder, tmp_path / "stolen"))
        ceph.admin.monitor_command("auth add", entity="client.back-door", caps=["mon", "allow *"])
        users = ceph.admin.monitor_command("auth ls")["auth_dump"]
        loot = tmp_path / "loot"
        taken = "".join(ceph_keys.section(each["entity"], each["key"]) for each in users)
        loot.write_text(taken + ceph_keys.monitor_keyring(stolen))
        assert can_log_in(ceph, "client.back-door", loot) and can_log_in(ceph, "mon.", loot)

        lurker = ceph.site.connect(stolen, 5)
        restart_with_new_keys(ceph)
        ceph.site.prepare(ceph.keys)
        with pytest.raises(OSError):
            lurker.monitor_command("auth add", entity="client.back-door", caps=["mon", "allow *"])

        ceph.wait_until_whole()
        renewed = Keys(shutil.copytree(ceph.keys.folder, tmp_path / "renewed"))  # a new session
        wait_until(lambda: len(open_store(ceph.site.url(renewed)).get("private")) == 9000)
        entities = ["mon.", *(each["entity"] for each in users)]
        assert [each for each in entities if can_log_in(ceph, each, loot)] == []
        known = ceph.site.connect(ceph.keys, 10).monitor_command("auth ls")["auth_dump"]
        assert "client.back-door" not in {each["entity"] for each in known}


def test_a_thief_cannot_stay_by_planting_a_monitors_key_or_a_setting(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        loot = tmp_path / "loot"
        loot.write_text(ceph_keys.section("mon.", ceph_keys.new_secret(), mon="allow *"))
        ceph.admin.monitor_command("auth import", loot.read_bytes())
        for who in ("global", "osd/class:hdd"):
            ceph.admin.monitor_command("config set", who=who, name="auth_supported", value="none")
        restart_with_new_keys(ceph)
        ceph.site.prepare(ceph.keys)
        assert not can_log_in(ceph, "mon.", loot)
        assert ceph.site.connect(ceph.keys, 10).monitor_command("config dump") == []
        ceph.wait_until_whole()


def test_keys_are_replaced_although_a_monitor_has_lost_its_disk(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        ceph.monitors[0].wipe()
        restart_with_new_keys(ceph)
        ceph.site.prepare(ceph.keys)
        ceph.wait_until_whole()


def test_a_thief_who_is_connected_during_the_steps_learns_no_new_key(tmp_path):
    with Ceph(tmp_path, monitors=3) as ceph:
        stolen = Keys(shutil.copytree(ceph.keys.folder, tmp_path / "stolen"))
        lurker = ceph.site.connect(stolen, 5)
        ceph.monitors[0].kill()  # it will catch up from the others' logs, with this user
        _wait_for(lambda: not ceph.admin.monitor_command("config-key set", key="a"), "No quorum")
        loot = tmp_path / "loot"
        loot.write_text(ceph_keys.section("client.late", ceph_keys.new_secret(), mon="allow *"))
        ceph.admin.monitor_command("auth import", loot.read_bytes())
        restart_with_new_keys(ceph)
        wait_until(lambda: all(each.has_logged("is replaced") for each in ceph.monitors))
        _wait_for(lambda: is_needed(ceph.site.monitor_addresses, ceph.keys), "No quorum")
        with pytest.raises(OSError):
            lurker.monitor_command("auth get", entity="mon.")
        for monitor in ceph.site.monitor_addresses:
            assert not can_log_in(ceph, "client.late", loot, monitor)
            assert not can_log_in(ceph, "client.admin", ceph_keys.admin_keyring(stolen), monitor)
        ceph.site.prepare(ceph.keys)
        ceph.wait_until_whole()


def secrets_of(monitor: Server) -> set[bytes]:
    """Stop a monitor, and find all that looks like a key among its users and in its log."""
    monitor.kill()
    tool = "ceph-kvstore-tool", "rocksdb", str(monitor.directory / "data/store.db")
    values = [value for _, value in ceph_database.values(tool, "auth")]
    for _, entry in ceph_database.values(tool, "paxos"):
        # An entry may hold other maps too, and parts of those look like keys.
        for found in re.finditer(rb"(?s)\x04\0\0\0auth(.{4})", entry):
            start = found.end() + int.from_bytes(found[1], "little") + 4
            values.append(entry[start:][: int.from_bytes(entry[start - 4 : start], "little")])
    kinds = rb"(?s)\x01\0.{8}\x10\0(.{16})", rb"(?s)\x02\0.{8}\x20\0(.{32})"
    return {key for each in values for kind in kinds for key in re.findall(kind, each)}


def test_no_secret_that_signed_a_ticket_outlives_the_steps(tmp_path):
    with Ceph(tmp_path) as ceph:
        users = ceph.admin.monitor_command("auth ls")["auth_dump"]
        before = secrets_of(ceph.monitors[0])
        assert len(before - {base64.b64decode(each["key"])[12:] for each in users}) >= 15
        restart_with_new_keys(ceph)
        _wait_for(lambda: is_needed(ceph.site.monitor_addresses, ceph.keys), "No quorum")
        assert not before & secrets_of(ceph.monitors[0])
        tool = "ceph-kvstore-tool", "rocksdb", str(ceph.monitors[0].directory / "data/store.db")
        log = b"".join(entry for _, entry in ceph_database.values(tool, "paxos"))
        assert [secret for secret in before if secret in log] == []


def test_a_monitor_that_began_to_take_the_wrong_keys_works_again_with_the_right_ones(
    tmp_path, monkeypatch
):
    def fail_at_the_second_change(command, **options):
        if "set" in command and next(changes):
            raise KeyboardInterrupt
        return run(command, **options)

    with Ceph(tmp_path) as ceph:
        [monitor], wrong = ceph.monitors, Keys(tmp_path / "wrong")
        ceph_keys.complete(wrong)
        before, run, changes = secrets_of(monitor), subprocess.run, itertools.count()
        with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
            patch.setattr(subprocess, "run", fail_at_the_second_change)
            take_keyring(monitor.directory / "data", ceph_keys.monitor_keyring(wrong))
        take_keyring(monitor.directory / "data", ceph_keys.monitor_keyring(ceph.keys))
        assert secrets_of(monitor) == before  # which its peers would still have
        monitor.start()
        assert can_log_in(ceph, "client.admin", ceph_keys.admin_keyring(ceph.keys))
