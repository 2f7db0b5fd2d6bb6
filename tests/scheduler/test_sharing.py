"""Times here are simulated. A run of 4 units of a second takes about 3 s on an idle cluster."""

from dataclasses import replace

import pytest

from skyfacet.coordinator.passes.report import PassProgressReport
from skyfacet.scheduler.placement import MAX_RUNS
from skyfacet.scheduler.preemption import SLICE
from tests.support.simulated_cluster import SimulatedCluster

DAY_LONG = {"units": 6000, "unit_seconds": 60}
STEADY = {"units": 6000, "unit_seconds": 1}
SMALL = {"units": 4, "unit_seconds": 1}
WHOLE_MEMORY = 100


@pytest.fixture
def cluster():
    return SimulatedCluster()


class TestFairShare:
    def ratio(self, cluster, seconds=100):
        cluster.core_seconds.clear()
        cluster.advance(seconds)
        return cluster.core_seconds["ann"] / cluster.core_seconds["bob"]

    def test_more_runs_and_higher_priorities_win_nothing_from_another_user(self):
        cluster = SimulatedCluster(gridders=12)
        for _ in range(5):
            cluster.submit("ann", **STEADY, priority="high")
        cluster.submit("bob", **STEADY, priority="low")
        assert self.ratio(cluster) == pytest.approx(1, rel=0.15)

    def test_a_run_says_when_it_is_its_share_that_holds_it_back(self, cluster):
        def waiting_for(run):
            cluster.advance(10.5)
            report = PassProgressReport(cluster.active[run], cluster.now)
            return report.live(cluster.gridders, cluster.now).waiting_for

        run = cluster.submit("ann", **DAY_LONG)
        assert waiting_for(run) == "the gridders"
        assert waiting_for(cluster.submit("bob", **DAY_LONG)) == "its share of the gridders"
        cluster.amend(run, paused=True)
        assert waiting_for(run) == "its work to be saved"

    def test_an_admin_can_give_one_user_a_larger_share(self):
        cluster = SimulatedCluster(gridders=12)
        cluster.sharing.shares.entitled = {"ann": 3}
        cluster.submit("ann", **STEADY), cluster.submit("bob", **STEADY)
        assert self.ratio(cluster) == pytest.approx(3, rel=0.15)

    def test_recent_use_slows_a_user_under_a_new_leader_too_but_does_not_stop_her(self):
        cluster = SimulatedCluster(gridders=12)
        cluster.submit("ann", **STEADY)
        cluster.advance(200)
        cluster.change_leader()
        cluster.submit("bob", **STEADY)
        assert 0.15 < self.ratio(cluster, 20) < 0.45

    def test_a_newcomer_starts_before_another_users_backlog(self, cluster):
        backlog = [cluster.submit("ann", 40, 1) for _ in range(30)]
        cluster.advance(5)
        late = cluster.submit("bob", 40, 1)
        assert cluster.sharing.standing(cluster.active).waiting[:2] == (
            late,
            backlog[MAX_RUNS // 2],
        )

    def test_priority_orders_ones_own_runs_and_urgent_ones_go_before_all(self, cluster):
        wishes = [("ann", "low"), ("ann", "normal"), ("ann", "high"), ("bob", "urgent")]
        runs = [cluster.submit(owner, **SMALL, priority=priority) for owner, priority in wishes]
        assert cluster.sharing.standing(()).waiting == tuple(reversed(runs))

    def test_a_heavy_user_gets_a_turn_among_ever_new_light_ones(self, cluster):
        cluster.sharing.shares.use["ann"] = 1e9
        for number in range(3):
            cluster.submit(f"early{number}", 8, 5, WHOLE_MEMORY)
        heavy = cluster.jobs[cluster.submit("ann", 8, 5, WHOLE_MEMORY)]
        while heavy.seconds is None:
            assert cluster.now < 2400
            if len(cluster.tickets) < 6:
                cluster.submit(f"light{len(cluster.jobs)}", 8, 5, WHOLE_MEMORY)
            cluster.advance(5)
        assert heavy.seconds > 100

    def test_day_long_runs_that_exclude_each_other_take_turns(self, cluster):
        for owner in ("ann", "bob"):
            cluster.submit(owner, 1000, 60, WHOLE_MEMORY)
        assert self.ratio(cluster, 2 * SLICE + 300) == pytest.approx(1, rel=0.2)
        assert [job.suspensions for job in cluster.jobs.values()] == [1, 1]

    def test_a_run_of_short_steps_keeps_its_turn_between_them_but_not_for_ever(self, cluster):
        cluster.submit("ann", 12, 20, WHOLE_MEMORY, steps=1000)
        cluster.submit("bob", 1000, 60, WHOLE_MEMORY)
        assert self.ratio(cluster, 2 * SLICE + 300) == pytest.approx(1, rel=0.2)


class TestASmallRunDoesNotWait:
    @pytest.mark.parametrize("gridders", [1, 4])
    def test_for_gridders(self, gridders):
        cluster = SimulatedCluster(gridders)
        cluster.submit("ann", **DAY_LONG)
        cluster.advance(70)
        cluster.finish(cluster.submit("bob", **SMALL), within=8)

    def test_for_a_place_even_behind_its_owners_own_runs(self, cluster):
        for _ in range(MAX_RUNS + 3):
            cluster.submit("ann", **DAY_LONG)
        cluster.advance(70)
        cluster.finish(cluster.submit("ann", **SMALL), within=8)

    def test_behind_a_large_run_that_waits_for_memory(self, cluster):
        cluster.submit("ann", **DAY_LONG, memory=60), cluster.submit("bob", **DAY_LONG, memory=60)
        cluster.advance(70)
        cluster.finish(cluster.submit("bob", **SMALL), within=8)
        assert not any(job.suspensions for job in cluster.jobs.values())

    def test_for_memory_and_the_run_that_makes_way_comes_back_having_lost_nothing(self, cluster):
        large = cluster.submit("ann", 40, 60, WHOLE_MEMORY)
        cluster.advance(70)
        rival = cluster.submit("cyd", 40, 60, WHOLE_MEMORY)
        cluster.finish(cluster.submit("bob", **SMALL), within=125)
        job = cluster.finish(large, within=600)
        assert (job.suspensions, job.units_gridded) == (1, 40)
        assert cluster.jobs[rival].units_gridded == 0

    @pytest.mark.parametrize("gridders", [1, 4])
    @pytest.mark.parametrize("memory", [1, WHOLE_MEMORY])
    def test_and_a_stream_of_them_leaves_a_large_run_about_half(self, gridders, memory):
        cluster = SimulatedCluster(gridders)
        large = cluster.jobs[cluster.submit("ann", 15 * gridders, 60, memory)]
        while large.seconds is None:
            assert cluster.now < 2.5 * 15 * 60
            while len(cluster.tickets) < 12:
                cluster.submit("bob", **SMALL)
            cluster.advance(1)
        assert sum(job.seconds is not None for job in cluster.jobs.values()) > 10


def test_an_urgent_run_takes_the_memory_of_a_large_one(cluster):
    cluster.submit("ann", **DAY_LONG, memory=WHOLE_MEMORY)
    cluster.advance(70)
    cluster.finish(cluster.submit("bob", 8, 60, priority="urgent"), within=500)


@pytest.mark.parametrize(("owner", "priority"), [("bob", "normal"), ("ann", "urgent")])
def test_a_suspect_holds_up_no_run_that_ranks_before_it(cluster, monkeypatch, owner, priority):
    def classify(run, demand, gridders, plain=cluster.sharing.classify_demand):
        return replace(plain(run, demand, gridders), alone=run == suspect)

    _, suspect = (cluster.submit("ann", **DAY_LONG) for _ in range(2))
    cluster.advance(70)
    monkeypatch.setattr(cluster.sharing, "classify_demand", classify)
    cluster.jobs[suspect].schedule = None
    late = cluster.submit(owner, **DAY_LONG, priority=priority)
    cluster.advance(5)
    assert late in cluster.active and suspect not in cluster.active


def test_a_pause_frees_everything_and_loses_nothing(cluster):
    run = cluster.submit("ann", 40, 10, WHOLE_MEMORY)
    cluster.advance(25)
    cluster.amend(run, paused=True)
    cluster.finish(cluster.submit("bob", 20, 10, WHOLE_MEMORY), within=80)
    cluster.advance(100)
    job = cluster.jobs[run]
    assert not cluster.active
    assert [ledger.sum() for ledger in job.saved.values()] == [job.units_gridded] * 4
    cluster.amend(run, paused=False)
    assert cluster.finish(run, within=100).units_gridded == 40


class TestOneOwnerCannotHoldEveryPlace:
    """Endless cleaning stands for any run whose plan underestimates it."""

    def endless(self, cluster, owner, memory=1):
        run = cluster.submit(owner, **SMALL, memory=memory)
        cluster.jobs[run].cleans_for_ever = True
        return run

    def test_with_small_runs_that_never_end(self, cluster):
        for _ in range(20):
            self.endless(cluster, "mallory")
        for _ in range(5):
            cluster.advance(100)
            cluster.finish(cluster.submit("bob", **SMALL), within=8)
            cluster.finish(cluster.submit("bob", 100, 1), within=40)

    def test_nor_can_many_owners_for_long(self, cluster):
        for owner in range(MAX_RUNS):
            self.endless(cluster, f"mallory{owner}")
        cluster.advance(1)
        cluster.finish(cluster.submit("bob", **SMALL), within=130)

    def test_nor_all_the_memory(self, cluster):
        self.endless(cluster, "mallory", WHOLE_MEMORY)
        cluster.advance(1)
        cluster.finish(cluster.submit("bob", **SMALL), within=170)

    def test_and_minor_cycles_count_as_use(self, cluster):
        self.endless(cluster, "mallory")
        cluster.advance(100)
        assert cluster.sharing.shares.use["mallory"] > 300


def test_brief_pauses_do_not_keep_a_run_from_making_way():
    cluster = SimulatedCluster()
    large = cluster.submit("bob", **DAY_LONG)
    cluster.advance(5)
    held_since = dict(cluster.sharing._turns._holding)
    for paused in (True, False):
        cluster.amend(large, paused=paused)
        cluster.sharing.tick(cluster.active, cluster.gridders, cluster.now + 1)
    assert cluster.sharing._turns._holding == held_since != {}
