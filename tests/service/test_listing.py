from dataclasses import replace
from functools import partial

import pytest

from skyfacet.api.schemas import NewInvert
from skyfacet.catalog import MAX_KEYS
from skyfacet.state.index import HEAD
from skyfacet.state.records import QueueState, encode
from skyfacet.state.runs import Runs
from tests.support.index import bring_index_up_to_date
from tests.support.service import SIMULATION

INVERT = NewInvert(owner="tester", observation="obs", image=SIMULATION.image)


def test_a_listing_shows_each_change_at_once_whoever_made_it(service):
    service.add_node()
    service.simulate()
    client, elsewhere = service.client, Runs(service.catalog, service.store)

    def rank(*waiting):
        service.catalog.commit({}, {"standing": encode(QueueState(waiting=waiting))})

    for change, places in [
        (partial(client.submit, "a", INVERT), [None]),
        (partial(client.submit, "b", INVERT), [None, None]),
        (partial(rank, "a", "b"), [1, 2]),
        (partial(rank, "b", "a"), [2, 1]),
        (partial(elsewhere.amend, "a", priority="high"), [2, 1]),
        (partial(elsewhere.amend, "a", paused=True), [None, 1]),
        (partial(elsewhere.amend, "a", paused=False), [2, 1]),
        (partial(elsewhere.cancel, "b"), [2, None]),
        (partial(client.delete_run, "b"), [2]),
    ]:
        change()
        listed = client.runs(recent=True)
        assert listed == client.runs() == [client.status(run.id) for run in listed]
        assert [run.place for run in listed] == places


def test_a_queue_longer_than_one_read_is_listed_whole(service):
    service.add_node()
    service.simulate()
    first, runs = service.client.submit("first", INVERT), Runs(service.catalog, service.store)
    ids = [f"copy{number}" for number in range(MAX_KEYS + 1)]
    for id in ids:
        record = encode(replace(runs.get(first.id), id=id))
        service.catalog.commit({}, {f"runs/{id}": record, f"queue/{id}": b""})
    assert {run.id for run in service.client.runs(recent=True)} == {first.id, *ids}


@pytest.mark.xfail(strict=True, reason="journal/bugs/paging-gives-a-run-twice.md")
def test_a_run_that_ends_between_two_pages_comes_once(service):
    service.add_node()
    service.simulate()
    for id in "abc":
        service.client.submit(id, INVERT)
    first = service.client.page_of_runs(limit=2)
    service.client.cancel("a")
    second = service.client.page_of_runs(limit=2, after=first.next)
    assert [run.id for run in first.runs + second.runs] == ["a", "b", "c"]


@pytest.mark.xfail(strict=True, reason="journal/bugs/uploads-grow-the-index.md")
def test_unfinished_uploads_do_not_grow_the_record_that_all_users_share(service):
    sizes = []
    for some in range(1), range(1, 20):
        for number in some:
            service.client.add_tile(f"model-{number}", 1, "float32", [bytes(4)])
        bring_index_up_to_date(Runs(service.catalog, service.store))
        sizes.append(len(service.catalog.get(HEAD).value))
    assert sizes[1] < sizes[0] + 100


def every_page(read, field, **filters):
    found, after = [], None
    while True:
        page = read(limit=2, after=after, **filters)
        found += getattr(page, field)
        if (after := page.next) is None:
            return found


@pytest.mark.parametrize("is_indexed", [False, True])
def test_pages_hold_the_queue_and_then_the_latest_to_end_and_can_be_filtered(service, is_indexed):
    service.add_node()
    service.simulate()
    client = service.client
    for id in "abcdefg":
        client.submit(id, INVERT.model_copy(update={"owner": "ann" if id in "ace" else "an/n"}))
    for id in "cfa":
        if is_indexed:  # but for the last changes
            bring_index_up_to_date(Runs(service.catalog, service.store))
        client.cancel(id)
    client.pause("d")

    def ids(**filters):
        return "".join(run.id for run in every_page(client.page_of_runs, "runs", **filters))

    assert (ids(), ids(state="active"), ids(state="ended")) == ("bdegafc", "bdeg", "afc")
    assert (ids(state="queued"), ids(state="paused"), ids(state="failed")) == ("beg", "d", "")
    assert (ids(owner="ann"), ids(owner="an/n", state="cancelled"), ids(owner="an")) == (
        "eac",
        "f",
        "",
    )
    assert [run.id for run in client.runs(True, "ended", "ann")] == ["a", "c"]
    page = client.page_of_runs("paused", "an/n")
    assert page.runs == [client.status("d")] and page.runs[0].waiting.code == "paused"
    totals = {"running": 0, "queued": 2, "paused": 1, "complete": 0, "failed": 0, "cancelled": 1}
    assert page.totals == totals


def test_pages_of_observations_begin_with_the_newest(service):
    for name in "bca":
        service.simulate(name, streamed=True)
    read = service.client.page_of_observations
    assert [each.name for each in every_page(read, "observations")] == ["a", "c", "b"]
    assert (read(limit=1).total, read("nobody").total, read("nobody").observations) == (3, 0, [])
