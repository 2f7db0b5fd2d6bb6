from dataclasses import replace

import pytest
from hypothesis import settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, invariant, precondition, rule

from skyfacet.node.election import (
    GIVE_WAY_SECONDS,
    HEAD_START_SECONDS,
    LEASE_SECONDS,
    RECOVERED_SECONDS,
    RELUCTANT_SECONDS,
    Election,
    LeaderRecords,
    LeadershipFitness,
    LeadershipProposal,
    choose_standbys,
    should_give_way,
)
from skyfacet.state.records import Leader, Node

WELL, UNFIT = LeadershipFitness(), LeadershipFitness(unfit=True)


class World:
    """The two keys under compare-and-swap, a clock, and some nodes."""

    def __init__(self, names: str = "ab") -> None:
        self.view = LeaderRecords()
        self.now = 0.0
        self.nodes = {name: Election(name, f"{name}:1") for name in names}

    def commit(self, proposal: LeadershipProposal | None) -> None:
        if proposal is None or proposal.seen != self.view:
            return
        version = self.view.lease_version + 1
        self.view = replace(self.view, lease=proposal.lease, lease_version=version)
        if proposal.leader:
            self.view = replace(self.view, leader=proposal.leader, fence=version)

    def step(self, name: str, health: LeadershipFitness = WELL) -> LeadershipProposal | None:
        return self.nodes[name].step(self.view, self.now, health)

    def run(self, names: str, seconds: float, **health: LeadershipFitness) -> None:
        for _ in range(int(seconds)):
            self.now += 1
            for name in names:
                self.commit(self.step(name, health.get(name, WELL)))

    def restart(self, name: str) -> None:
        self.nodes[name] = Election(name, f"{name}:1")

    def leaders(self) -> list[str]:
        return [name for name, node in self.nodes.items() if node.leads(self.view)]


@pytest.fixture
def world() -> World:
    """Node a leads epoch 1, and b follows."""
    world = World()
    world.run("ab", 3)
    return world


@pytest.mark.parametrize(("nodes", "seconds"), [(4, 4), (1000, 23)])
def test_a_leader_gives_way_once_it_has_been_slow_for_as_long_as_an_election_takes(
    world, nodes, seconds
):
    slow = LeadershipFitness(slow_among=nodes)
    for _ in range(2):
        world.run("ab", 1)
        world.run("ab", seconds - 1, a=slow)
        assert world.leaders() == ["a"]
    world.run("ab", 1, a=slow)
    assert world.leaders() == ["b"]


def test_terms_grow_if_it_is_leading_that_makes_a_node_slow(world):
    slow = LeadershipFitness(slow_among=4)
    world.run("ab", 600, a=slow, b=slow)
    assert world.view.leader.epoch <= 16
    [leader] = world.leaders()
    world.run("ab", RECOVERED_SECONDS + 1)
    world.run("ab", 5, **{leader: slow})
    assert world.leaders() == ["b" if leader == "a" else "a"]


def test_a_leader_that_renews_keeps_its_fence(world):
    fence = world.view.fence
    world.run("ab", 100)
    assert (world.leaders(), world.view.fence) == (["a"], fence)


def test_a_follower_takes_over_when_the_lease_has_stood_still(world):
    world.run("b", LEASE_SECONDS - 1)
    assert world.leaders() == ["a"]
    world.run("b", 1)
    assert (world.leaders(), world.view.leader.epoch) == (["b"], 2)
    world.run("ab", 100)
    assert world.leaders() == ["b"]


def test_a_paused_follower_does_not_count_the_pause(world):
    world.now += 3600
    world.run("b", LEASE_SECONDS - 1)
    assert world.leaders() == ["a"]


def test_an_outage_of_the_catalog_starts_the_count_again(world):
    world.run("b", LEASE_SECONDS - 1)
    world.nodes["b"].on_catalog_failure()
    world.run("b", LEASE_SECONDS - 1)
    assert world.leaders() == ["a"]


def test_a_node_that_may_not_lead_never_claims():
    election = Election("a", "a:1", may_lead=False)
    assert not any(election.step(LeaderRecords(), now, WELL) for now in range(100))


def test_a_claim_that_lands_late_is_recognised(world):
    world.run("b", LEASE_SECONDS - 1)
    world.now += 1
    delayed = world.step("b")
    world.nodes["b"].on_catalog_failure()
    assert world.step("b") is None
    world.commit(delayed)
    assert world.leaders() == ["b"]


def test_a_restarted_leader_opens_an_epoch_at_once_even_if_a_commit_is_lost(world):
    world.restart("a")
    assert world.leaders() == []
    assert world.step("a") is not None
    world.run("a", 1)
    assert (world.leaders(), world.view.leader.epoch) == (["a"], 2)


def test_namesakes_do_not_depose_each_other_for_ever(world):
    world.nodes["c"] = Election("a", "elsewhere:1")
    world.run("cab", 100)
    assert (world.leaders(), world.view.leader.epoch) == (["c"], 2)


def test_a_released_lease_is_taken_at_once(world):
    world.commit(world.nodes["a"].resign(world.view))
    world.run("b", 1)
    assert world.leaders() == ["b"]


def test_a_lost_head_means_one_new_epoch(world):
    world.run("ab", 5, a=LeadershipFitness(spent_epoch=1))
    assert (world.leaders(), world.view.leader.epoch) == (["a"], 2)


def test_a_lost_coordinator_is_fenced_off_within_the_epoch(world):
    before = world.view
    world.run("ab", 1, a=LeadershipFitness(spent_fence=before.fence))
    fence = world.view.fence
    world.run("ab", 5, a=LeadershipFitness(spent_fence=before.fence))
    assert world.view.leader == before.leader
    assert world.view.fence == fence != before.fence


def test_an_unfit_leader_gives_way(world):
    world.run("ab", GIVE_WAY_SECONDS - 1, a=UNFIT)
    assert world.leaders() == ["a"]
    world.run("ab", 1, a=UNFIT)
    assert world.leaders() == ["b"]


def test_a_leader_that_gave_way_returns_for_longer_if_nobody_steps_in(world):
    world.run("a", GIVE_WAY_SECONDS + RELUCTANT_SECONDS - 1, a=UNFIT)
    assert world.leaders() == []
    world.run("a", 2 * GIVE_WAY_SECONDS - 1, a=UNFIT)
    assert world.leaders() == ["a"]


def test_terms_grow_although_a_leader_takes_a_while_to_find_that_it_is_unfit(world):
    world.run("a", GIVE_WAY_SECONDS + RELUCTANT_SECONDS + 1, a=UNFIT)
    world.run("a", 10)
    world.run("a", 2 * GIVE_WAY_SECONDS - 1, a=UNFIT)
    assert world.leaders() == ["a"]


@pytest.fixture
def with_standby() -> World:
    """Node a leads epoch 1, b is a plain follower, and c is the standby."""
    world = World("abc")
    world.run("abc", 3, a=LeadershipFitness(standbys=("c",)))
    return world


WARM = LeadershipFitness(holds_epoch=1)


def test_a_standby_wins_the_election_and_keeps_the_session(with_standby):
    with_standby.run("bc", LEASE_SECONDS, c=WARM)
    assert with_standby.view.leader == Leader(2, "c", "c:1", session=1, deposed="a")


@pytest.mark.parametrize("health", [WELL, LeadershipFitness(holds_epoch=0)])
def test_a_node_without_the_present_state_waits_and_then_starts_cold(with_standby, health):
    with_standby.run("b", LEASE_SECONDS + HEAD_START_SECONDS - 1, b=health)
    assert with_standby.leaders() == ["a"]
    with_standby.run("b", 1, b=health)
    assert with_standby.view.leader == Leader(2, "b", "b:1", session=2, deposed="a")


def test_a_restarted_leader_leaves_the_lease_to_its_standby(with_standby):
    with_standby.restart("a")
    with_standby.run("abc", 1, c=WARM)
    assert with_standby.view.leader == Leader(2, "c", "c:1", session=1)


def test_a_leader_replaces_its_own_head_only_if_it_still_has_the_state(with_standby):
    with_standby.run("abc", 1, a=LeadershipFitness(spent_epoch=1, holds_epoch=1), c=WARM)
    assert with_standby.view.leader == Leader(2, "a", "a:1", session=1)
    with_standby.run("abc", 1, a=LeadershipFitness(standbys=("c",)))
    with_standby.run(
        "abc", 1, a=LeadershipFitness(spent_epoch=2), c=LeadershipFitness(holds_epoch=2)
    )
    assert with_standby.view.leader == Leader(3, "c", "c:1", session=1)


def test_an_unreadable_leader_is_replaced_and_no_epoch_is_used_twice(world):
    world.view = replace(world.view, leader=None, fence=world.view.lease_version + 1)
    world.run("ab", LEASE_SECONDS + 1)
    assert len(world.leaders()) == 1 and world.view.leader.epoch > 1


def test_an_unreadable_lease_is_written_again_and_its_beat_goes_on(world):
    world.run("ab", 20)
    beat, world.view = world.view.lease.beat, replace(world.view, lease=None)
    world.run("ba", 1)
    assert (world.leaders(), world.view.leader.epoch) == (["a"], 1)
    assert world.view.lease.beat >= beat


def test_standbys_have_redis_and_have_joined_and_are_not_changed_needlessly():
    heirs = [node(name, 7, has_redis=True) for name in "abcd"]
    heirs += [node("y", 6, has_redis=True), node("z", 7)]
    assert choose_standbys((), heirs, Leader(7, "d", "")) == ("b", "c")
    assert choose_standbys(("a", "gone"), heirs, Leader(7, "d", "")) == ("a", "c")


def test_standbys_are_outside_the_leaders_rack():
    racks = {"a": "r2", "b": "r3", "c": "r1", "d": "r1", "e": "r1"}
    heirs = [node(name, 7, has_redis=True, rack=rack) for name, rack in racks.items()]
    assert choose_standbys(("c", "d"), heirs, Leader(7, "e", "")) == ("a", "b")


def test_a_node_that_has_just_come_back_fills_a_spare_place_and_displaces_nobody():
    leader, ready = Leader(7, "a", ""), [node(name, 7, has_redis=True) for name in "bc"]
    silent, barred = node("w", 6, has_redis=True), node("x", 7, has_redis=True, may_lead=False)
    for back in node("y", 0, has_redis=True), node("y", 7, has_redis=True, reaches_store=False):
        assert choose_standbys((), [back, silent, barred], leader) == ("y",)
        assert choose_standbys(("y",), [back, *ready], leader) == ("b", "c")


def node(name: str, epoch: int, **fields: bool | str) -> Node:
    return Node(name, "host", 1, 1, 1, 1, None, 0.0, epoch, **fields)


@pytest.mark.parametrize(
    ("live", "failing", "expected"),
    [
        ([node("a", 7), node("b", 7), node("c", 0)], False, False),
        ([node("a", 7), node("b", 0)], False, False),
        ([node("a", 7), node("b", 0), node("c", 6)], False, True),
        ([node("a", 7), node("b", 0, may_lead=False), node("c", 0, may_lead=False)], False, False),
        ([node("a", 7, reaches_store=False), node("b", 7)], False, True),
        ([node("a", 7, reaches_store=False), node("b", 7, reaches_store=False)], False, False),
        ([node("a", 7), node("b", 7)], True, True),
        ([node("a", 7)], True, False),
    ],
)
def test_a_leader_gives_way_only_to_a_better_one(live, failing, expected):
    assert should_give_way(live[0], 7, live, failing) == expected


class AnySchedule(RuleBasedStateMachine):
    """Nodes pause, restart and fail, and commits are delayed, reordered and lost."""

    names = st.sampled_from("abc")

    def __init__(self) -> None:
        super().__init__()
        self.world = World("abc")
        self.in_flight: list[LeadershipProposal] = []
        self.holders: dict[int, Election] = {}
        self.epoch = 0

    @rule(name=names, beats=st.integers(1, 35), fault=st.sampled_from(["", "head", "unfit"]))
    def look(self, name, beats, fault):
        health = LeadershipFitness(self.epoch if fault == "head" else None, unfit=fault == "unfit")
        for _ in range(beats):
            self.world.now += 1
            proposal = self.world.step(name, health)
        self.in_flight += filter(None, [proposal])

    @precondition(lambda self: self.in_flight)
    @rule(index=st.integers(0, 3))
    def land(self, index):
        self.world.commit(self.in_flight.pop(-1 - index % len(self.in_flight)))

    @rule(name=names)
    def restart(self, name):
        self.world.restart(name)

    @invariant()
    def each_epoch_has_one_leader(self):
        if leader := self.world.view.leader:
            assert leader.epoch >= self.epoch
            self.epoch = leader.epoch
        for name in self.world.leaders():
            election = self.world.nodes[name]
            assert self.holders.setdefault(self.epoch, election) is election

    def teardown(self):
        self.world.run("abc", RELUCTANT_SECONDS + 2)
        settled = self.world.view.fence
        self.world.run("abc", 2 * RELUCTANT_SECONDS)
        assert len(self.world.leaders()) == 1
        assert self.world.view.fence == settled


TestAnySchedule = AnySchedule.TestCase
TestAnySchedule.settings = settings(deadline=None)


def test_a_drained_leader_stands_down_only_for_its_present_coordinator(world):
    world.run("ab", 3, a=LeadershipFitness(relieved_fence=world.view.fence - 1))
    assert world.leaders() == ["a"]
    world.run("ab", 1, a=LeadershipFitness(relieved_fence=world.view.fence))
    assert world.leaders() == ["b"]
