"""A site uses only what the installed etcd and Ceph have, and refuses releases that it cannot run.

Scripts stand for the releases that this machine lacks. They note their arguments.
"""

from pathlib import Path
from unittest.mock import Mock

import pytest

from skyfacet.errors import BadInputError
from skyfacet.network.certificates import Keys
from skyfacet.site import etcd_backup
from skyfacet.site.ceph_site import CephSite
from skyfacet.site.description import Site
from skyfacet.site.etcd import Member
from skyfacet.store import rados
from tests.support.servers import HOST, reserve_port


@pytest.fixture
def install(tmp_path, monkeypatch):
    def install(name: str, says: str = "") -> Path:
        notes = tmp_path / f"{name}.calls"
        saves = 'case "$*" in *" save "*) for last; do :; done; : > "$last";; esac'
        script = f'#!/bin/sh\necho "$*" >> {notes}\necho "{says}"\n{saves}\n'
        (tmp_path / name).write_text(script)
        (tmp_path / name).chmod(0o700)
        return notes

    monkeypatch.setenv("PATH", str(tmp_path))
    return install


@pytest.mark.parametrize(
    ("etcd", "ceph", "refusal"),
    [
        ("3.3.25", "20.2.4", "cannot run etcd 3.3.25: install etcd-server 3.4 to 3.7."),
        ("3.8.0", "20.2.4", "cannot run etcd 3.8.0"),
        ("3.7.5", "21.2.0", "cannot run ceph-osd 21.2.0: install ceph-osd 16 to 20."),
        ("3.4.23", None, "has no `ceph-osd`"),
        ("", None, "`etcd --version` names no version"),
    ],
)
def test_serve_refuses_an_unknown_release_before_it_touches_the_disk(
    tmp_path, install, etcd, ceph, refusal
):
    install("etcd", f"etcd Version: {etcd}")
    if ceph:
        install("ceph-osd", f"ceph version {ceph} (stable)")
    site = Site([HOST], ceph=CephSite(["b"], [HOST, "b", "c"], 2))
    with pytest.raises(BadInputError, match=refusal):
        site.serve(HOST, tmp_path / "disk", bootstrap=False, trust_disk=False)
    assert not (tmp_path / "disk").exists()


@pytest.mark.parametrize(("release", "prefix"), [("3.5.30", "--experimental-"), ("3.6.0", "--")])
def test_etcd_is_given_the_flag_that_its_release_has(tmp_path, install, release, prefix):
    calls = install("etcd", f"etcd Version: {release}")
    member = Member(HOST, 1, 2, 3, Keys(tmp_path))
    member.start(tmp_path, [member.peer_url]).wait()
    flags = [word for word in calls.read_text().split() if word.endswith("san-verification")]
    assert flags == [f"{prefix}peer-skip-client-san-verification"]


def test_a_later_etcds_backup_is_checked_by_etcdutl(tmp_path, install):
    client, member = install("etcdctl", "etcdctl version: 3.6.0"), Mock(keys=Keys(tmp_path))
    with pytest.raises(BadInputError, match="has no `etcdutl`"):
        etcd_backup.back_up([member], tmp_path / "backup")
    utility = install("etcdutl")
    etcd_backup.back_up([member], tmp_path / "backup")
    assert "snapshot status" in utility.read_text() and "snapshot status" not in client.read_text()


def test_a_connection_passes_over_only_the_settings_that_ceph_has_retired(tmp_path, monkeypatch):
    settings = {"mon_host": f"v2:{HOST}:{reserve_port()}", "retired": "1", "misspelt": "1"}
    monkeypatch.setattr(rados, "_RETIRED_SETTINGS", {"retired"})
    with pytest.raises(OSError, match="misspelt"):
        rados.Connection("nobody", 1, settings)
