"""The members of a site that an earlier version ran, and had restored, start from their disks."""

import json
import subprocess
import tarfile
from pathlib import Path

import pytest

from skyfacet.site.disks import Disk
from skyfacet.state.backends import open_catalog
from tests.site.earlier.make_site import command, serving


@pytest.mark.parametrize("commit", ["30df955", "111f88ec"])
def test_no_disk_is_set_aside_and_no_commit_is_lost(tmp_path, commit):
    with tarfile.open(Path(__file__).with_name("earlier") / f"{commit}.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    for record in tmp_path.glob("*/etcd/member/launcher.json"):  # or they would count as copies
        files = Disk.of_etcd(record.parents[1])._files()
        record.write_text(json.dumps(json.loads(record.read_text()) | {"files": files}))
    subprocess.check_call(command(tmp_path, "keys"))
    with serving(tmp_path) as site:
        found = open_catalog(site.catalog).scan("receipts/")
        assert list(found) == ["receipts/before", "receipts/since"]
    assert [path.name for path in tmp_path.glob("*/etcd/*")] == ["member"] * 3
