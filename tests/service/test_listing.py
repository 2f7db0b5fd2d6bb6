from dataclasses import replace
from functools import partial

from skyfacet.api.schemas import NewInvert
from skyfacet.catalog import MAX_KEYS
from skyfacet.state.records import QueueState, encode
from skyfacet.state.runs import Runs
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
