"""An OSD starts even where others hold most of the machine's slots for asynchronous I/O."""

from configparser import ConfigParser

import msgspec
import pytest

from skyfacet.site import ceph
from skyfacet.site.ceph_site import CephSite

SLOTS, USUAL_DEPTH = 65536, 1024  # the defaults of Linux and of Ceph


@pytest.fixture
def depth(tmp_path, monkeypatch):
    """Return a function from the slots that are taken to the depth in a launcher's ceph.conf."""
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(ceph, "_KERNEL", tmp_path, raising=False)
    hosts = ["127.0.0.1", "127.0.0.2", "127.0.0.3"]
    settings = msgspec.json.encode(CephSite(hosts, hosts, disk_gb=4)).decode()

    def configured(taken: int | None) -> int:
        if taken is not None:
            (tmp_path / "aio-max-nr").write_text(f"{SLOTS}\n")
            (tmp_path / "aio-nr").write_text(f"{taken}\n")
        ceph._enter(tmp_path, hosts[0], settings, tmp_path)
        written = ConfigParser()
        written.read("ceph.conf")
        return written.getint("global", "bdev_aio_max_queue_depth", fallback=USUAL_DEPTH)

    return configured


def test_an_osd_with_a_machine_to_itself_has_the_usual_queues(depth):
    assert depth(None) == depth(0) == USUAL_DEPTH


def test_fifteen_sites_of_six_osds_fit_on_one_machine(depth):
    taken = 0
    for _ in range(15):
        taken += 6 * 2 * depth(taken)  # they start together, and each has two queues
    assert taken <= SLOTS
