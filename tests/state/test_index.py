"""The index gives the same answers as the records, however far the leader has come with it."""

import random
from collections import Counter
from contextlib import suppress
from dataclasses import replace
from itertools import count

import pytest

from skyfacet.catalog import CommitGuard
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import ConflictError, NotFoundError, UnavailableError
from skyfacet.state.changes import changed_records
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.state.index import HEAD, SUMMARIES, Index, name_in
from skyfacet.state.index.keeping import BATCH, IndexKeeper, discard, first_difference
from skyfacet.state.index.summaries import MOST_FOLDERS, ROWS
from skyfacet.state.records import encode
from skyfacet.state.runs import Runs
from skyfacet.state.space.quotas import StorageUsage
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.state.upkeep.scrub import scrub
from skyfacet.store.memory import MemoryStore
from tests.support.index import bring_index_up_to_date, recount
from tests.support.plans import observe, one_pass, plan_of

PLAN = plan_of()


class Interrupted(CommitGuard):
    """A catalog that lets something else happen before each read, and counts what is read."""

    def __init__(self, catalog, interruption=lambda: None):
        super().__init__(catalog)
        self.commit, self.keys_read = catalog.commit, 0
        for name in ("get_many", "scan", "page", "versions"):
            setattr(self, name, self._after(interruption, getattr(catalog, name)))

    def _after(self, interruption, read):
        def interrupted(*arguments):
            interruption()
            self.keys_read += len(found := read(*arguments))
            return found

        return interrupted


class Delaying(CommitGuard):
    """A catalog some of whose commits get no answer, and arrive whenever `arrive` is called."""

    def __init__(self, catalog, dice):
        super().__init__(catalog)
        self._dice, self._on_their_way = dice, []

    def commit(self, *change):
        if self._dice.random() < 0.7:
            return self._catalog.commit(*change)
        self._on_their_way.append(change)
        raise UnavailableError("It got no answer.")

    def arrive(self):
        if self._on_their_way:
            self._catalog.commit(*self._dice.choice(self._on_their_way))


class Site:
    def __init__(self):
        self.catalog, self.store = MemoryCatalog(), MemoryStore()
        self.runs, self.deletion = (
            Runs(self.catalog, self.store),
            Deletion(self.catalog, self.store),
        )
        self.observation = observe(self.catalog, self.store)

    def submit(self, id, owner="ann", needs=()):
        made = one_pass(id, self.observation, PLAN)
        ticket = replace(made.ticket, owner=owner, needs=(*made.ticket.needs, *needs))
        return self.runs.submit(replace(made, run=replace(made.run, owner=owner), ticket=ticket))

    def delete_observation(self):
        self.deletion.delete_observation(self.observation.name, self.observation.id, CLUSTER)


@pytest.fixture
def site():
    return Site()


@pytest.mark.parametrize("seed", range(4))
def test_readers_agree_with_the_records_while_commits_are_late_and_the_index_is_rebuilt(site, seed):
    dice, runs, ids = random.Random(seed), site.runs, []
    late = Delaying(site.catalog, dice)
    keeper = IndexKeeper(Runs(late, site.store), {})

    def keep():
        late.arrive()
        with suppress(UnavailableError):
            if dice.random() < 0.3 and (records := keeper.records_to_build_from()) is not None:
                keeper.take_in(dict.fromkeys(dice.sample(records, min(BATCH, len(records)))))
                keeper.end_building()
            elif dice.random() < 0.3:
                keeper.take_in(dict(list(changed_records(site.catalog).items())[:BATCH]))

    reading = Interrupted(site.catalog, keep)
    usage, index = StorageUsage(reading, site.store, 0), Index(Runs(reading, site.store))
    changes = [
        runs.cancel,
        runs.sweep,
        lambda id: runs.amend(id, paused=dice.random() < 0.5),
        lambda id: site.deletion.delete_run(id, CLUSTER),
    ]
    was_built = 0
    for number in range(120):
        if not ids or dice.random() < 0.3:
            ids.append(site.submit(f"run{number}", dice.choice(["ann", "bob"])).id)
        with suppress(ConflictError, NotFoundError):
            dice.choice(changes)(dice.choice(ids))
        if number == 60:
            discard(site.catalog)
        every, view = runs.all(), index.view()
        assert usage.count() == recount(runs)
        states = Counter(run.shown_state for run in every if run.owner == "ann")
        assert all(view.total("ann")[state] == count for state, count in states.items())
        assert list(view.queue()) == runs.waiting()
        ended = sorted((run for run in every if run.finished), key=lambda run: -run.finished)
        assert list(map(name_in, view.listed("cancelled", limit=3))) == [r.id for r in ended[:3]]
        assert first_difference(Runs(reading, site.store)) is None
        was_built += view._head is not None
    assert was_built > 40


def test_more_changes_than_one_read_holds_are_counted_once_while_they_are_indexed(site):
    bring_index_up_to_date(site.runs)
    for number in range(130):
        site.submit(f"run{number}")
    keeper, marks = IndexKeeper(site.runs, {}), list(changed_records(site.catalog).items())[::9]
    reading = Interrupted(site.catalog, lambda: marks and keeper.take_in(dict([marks.pop()])))
    assert StorageUsage(reading, site.store, 0).count() == recount(site.runs)


def test_what_a_user_waits_for_reads_no_more_in_a_long_history(site):
    def keys_read():
        bring_index_up_to_date(site.runs)
        catalog = Interrupted(site.catalog)
        site.runs.cancel(site.submit(id := f"new{len(site.runs.all())}").id)
        StorageUsage(catalog, site.store, 0).count("ann")
        Index(Runs(catalog, site.store)).view().listed("cancelled", limit=2)
        Deletion(catalog, site.store).delete_run(id, CLUSTER)
        return catalog.keys_read

    counts = []
    for numbers in (range(5), range(5, 100)):
        for number in numbers:
            site.runs.cancel(site.submit(f"old{number}").id)
            site.submit(f"waiting{number}")
        counts.append(keys_read())
    assert counts[0] == counts[1]


@pytest.mark.parametrize("others", [0, 200 * MOST_FOLDERS])
def test_a_run_protects_its_inputs_however_many_they_are(site, others):
    site.submit("run", needs=[f"models/{number}/" for number in range(others)])
    for _ in ("before it is indexed", "and after"):
        with pytest.raises(ConflictError, match="Run run needs"):
            site.delete_observation()
        bring_index_up_to_date(site.runs)
    site.runs.cancel("run")
    site.delete_observation()


@pytest.mark.parametrize("is_ended_predict", [False, True])
def test_no_object_that_a_run_uses_is_deleted_even_if_the_index_has_lost_it(site, is_ended_predict):
    run = site.submit("run")
    if is_ended_predict:
        run = site.runs.cancel("run")
        agenda = replace(run.agenda, steps=(replace(run.step, makes=("visibilities",)),))
        site.runs.catalog.commit({}, {"runs/run": encode(replace(run, agenda=agenda))})
    bring_index_up_to_date(site.runs)
    with pytest.raises(ConflictError, match="Run run"):
        site.delete_observation()
    site.catalog.commit({}, {}, list(site.catalog.versions(f"{ROWS}users/")))
    site.delete_observation()
    [place] = site.deletion.list_deleted_folders()
    site.store.put(key := f"{place}chunk", b"needed")
    site.deletion.empty(place)
    site.deletion.empty_if_deleted(place)
    assert key in site.store.keys(place)
    site.runs.cancel("run")
    site.deletion.delete_run("run", CLUSTER)
    site.deletion.empty(place)
    assert not list(site.store.keys(place))


def test_nor_is_a_result_that_a_queued_run_reads(site):
    site.runs.cancel(site.submit("parent").id)
    site.submit("branch", needs=["runs/parent/"])
    bring_index_up_to_date(site.runs)
    site.catalog.commit({}, {}, list(site.catalog.versions(f"{ROWS}users/")))
    site.deletion.delete_run("parent", CLUSTER)
    for is_needed in (True, False):
        site.deletion.empty("runs/parent/")
        assert bool(list(site.store.keys("runs/parent/"))) == is_needed
        site.runs.cancel("branch")


@pytest.mark.parametrize("reads_before", range(4))
def test_a_deletion_is_refused_though_the_index_is_cleared_while_it_reads(site, reads_before):
    site.submit("run")
    bring_index_up_to_date(site.runs)
    reads = count()

    def clear() -> None:
        if next(reads) == reads_before:
            discard(site.catalog)
            IndexKeeper(site.runs, {}).records_to_build_from()

    site.deletion = Deletion(Interrupted(site.catalog, clear), site.store)
    with pytest.raises(ConflictError, match="Run run needs"):
        site.delete_observation()
    assert next(reads) > reads_before


@pytest.mark.parametrize("harm", ["a row", "a summary", "junk", "the totals", "an unmarked record"])
def test_a_scrub_finds_a_wrong_index_and_has_it_built_again(site, harm):
    run = site.runs.cancel(site.submit("run").id)
    site.catalog.commit(
        {}, {"format": b"%d" % FORMAT_VERSION, "recent/run": b"as the last release kept it"}
    )
    bring_index_up_to_date(site.runs)
    assert first_difference(site.runs) is None and not site.catalog.scan("recent/")
    totals = site.catalog.get(HEAD).value
    put, delete = {
        "a row": ({}, list(site.catalog.versions(ROWS))[:1]),
        "a summary": ({}, [f"{SUMMARIES}runs/run"]),
        "junk": ({f"{SUMMARIES}runs/run": b"junk"}, []),
        "the totals": ({HEAD: totals.replace(b'"cancelled":1', b'"cancelled":2')}, []),
        "an unmarked record": ({"runs/other": encode(replace(run, id="other"))}, []),
    }[harm]
    site.catalog.commit({}, put, delete)
    scrub(site.catalog, site.store, False, (said := []).append)
    assert any("index is wrong" in each for each in said)
    for _ in ("while there is none", "and once it has been built"):
        assert StorageUsage(site.catalog, site.store, 0).count() == recount(site.runs)
        bring_index_up_to_date(site.runs)
    assert first_difference(site.runs) is None
