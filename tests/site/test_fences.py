"""Every fence of an OSD ends: when its time is up, or as soon as objects may have to wait."""

from types import SimpleNamespace

import pytest

from skyfacet.site import ceph_watch

FENCED, KEY = 2, "skyfacet/fence/2"


class Cluster:
    """The monitors' answers about three OSDs, of which one is fenced, and the watcher's clock."""

    def __init__(self) -> None:
        self.now, self.keys, self.is_fenced = 0, {KEY: "540"}, True
        self.state, self.has_manager = "active+undersized+degraded", True
        self.pools, self.racks = list[dict](), list[dict]()

    def monitor_command(self, command: str, key: str = "", val: str = "", **_):
        self.is_fenced &= command != "osd unset-group"
        self.keys |= {key: val} if command == "config-key set" else {}
        osds = [{"osd": i, "up": 1, "in": 1, "up_from": 1, "state": []} for i in range(3)]
        osds[FENCED] |= {"up": 0, "state": ["noup"] * self.is_fenced}
        return {
            "osd dump": {"osds": osds, "pools": self.pools},
            "osd tree": {"nodes": self.racks},
            "config-key dump": dict(self.keys),
            "status": {
                "pgmap": {"pgs_by_state": [{"state_name": self.state}]},
                "mgrmap": {"available": self.has_manager},
            },
        }.get(command)

    def seconds_until_lifted(self) -> int | None:
        fences = ceph_watch.Fences(self)
        for self.now in range(1000):
            fences.review()
            if not self.is_fenced:
                return self.now
        return None


@pytest.fixture
def cluster(monkeypatch) -> Cluster:
    made = Cluster()
    clock = SimpleNamespace(monotonic=lambda: made.now, strftime=str)
    monkeypatch.setattr(ceph_watch, "time", clock)
    return made


def test_a_fence_lasts_its_length_while_all_objects_are_served(cluster):
    assert (cluster.seconds_until_lifted(), cluster.keys) == (540, {KEY: "1620"})


def test_a_fence_whose_length_was_forgotten_lasts_as_long_as_a_first_one(cluster):
    cluster.keys.clear()
    assert cluster.seconds_until_lifted() == ceph_watch.FIRST_FENCE_SECONDS


@pytest.mark.parametrize("state", ["undersized+peered", "down", "active+recovery_unfound"])
def test_a_fence_ends_at_once_if_a_group_has_too_few_osds(cluster, state):
    cluster.state = state
    assert cluster.seconds_until_lifted() == 0


@pytest.mark.parametrize("state", ["active+laggy", "peering", "stale+active+clean", "unknown"])
def test_a_fence_ends_if_a_group_stops_for_longer_than_fencing_explains(cluster, state):
    cluster.state = state
    assert cluster.seconds_until_lifted() == ceph_watch.SETTLE_SECONDS


@pytest.mark.parametrize(
    ("copies", "rack", "seconds"), [(2, [0, FENCED], 540), (2, [0, 1], 0), (3, [], 0)]
)
def test_a_fence_ends_at_once_if_writes_need_its_machine_or_rack(cluster, copies, rack, seconds):
    cluster.pools = [{"pool_name": "a", "size": copies}, {"pool_name": "a-index", "size": 3}]
    cluster.racks = [{"id": -1, "type": "rack", "children": rack}]
    assert cluster.seconds_until_lifted() == seconds


def test_a_fence_ends_if_no_manager_can_say_that_objects_are_served(cluster):
    cluster.has_manager = False
    assert cluster.seconds_until_lifted() == ceph_watch.SETTLE_SECONDS


@pytest.mark.parametrize("silent", [1, FENCED])
def test_a_fence_ends_if_another_osd_is_silent_although_ceph_calls_it_up(cluster, silent):
    prober = ceph_watch.Prober(cluster, "a", 1)
    prober._measure = lambda: {0: 0.01, silent: ceph_watch.STUCK_SECONDS}
    prober.round()
    assert cluster.is_fenced == (silent == FENCED)
