"""A pass does not end as if it were whole, if the store has lost what an earlier unit wrote."""

import time

import pytest

from skyfacet.admission import submission as admission
from skyfacet.api.schemas import NewRegroup
from skyfacet.coordinator.passes import map as map_pass
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.upkeep import copying
from skyfacet.state.upkeep.scrub import scrub
from skyfacet.store.memory import MemoryStore
from tests.simulation.scenarios import Desk, play


def lose_after_the_last_receipts(desk: Desk, part: str, then=lambda key: None) -> list[str]:
    """Have the store lose one new object with `part` in its key, once a receipt leads to it."""
    store, real, lost = desk.cluster.store, FencedRun.name_receipts, list[str]()
    desk.cluster.catalog.on_effect.clear(), store.on_effect.clear()  # the judge allows no loss
    old = set(store.contents.objects)

    def name_receipts(fenced: FencedRun, receipts: dict, *shares: float) -> None:
        real(fenced, receipts, *shares)
        keys = [key for key in sorted(store.contents.objects) if part in key and key not in old]
        if keys and shares[0] > 0.999 and not lost:
            lost.append(keys[0])
            del store.contents.objects[keys[0]], store.synced.objects[keys[0]]
            then(keys[0])

    FencedRun.name_receipts = name_receipts
    return lost


def ended(desk: Desk, id: str):
    desk.wait(lambda: desk.judge.runs.get(id).finished)
    return desk.status(id)


def a_predict_loses(desk: Desk, part: str) -> None:
    lost = lose_after_the_last_receipts(desk, part)
    status = ended(desk, desk.submit("predict", "run"))
    assert status.state == "failed" and lost[0] in status.error


@pytest.mark.parametrize("part", ["/indices/", "/predicted/"])
def test_a_predict_that_has_lost_a_result_fails_and_names_it(part: str) -> None:
    play(a_predict_loses, 2, part)


def regroup(desk: Desk, shuffle: bool) -> str:
    request = NewRegroup(owner="ann", observation="obs", name="copy", shuffle=shuffle)
    desk._ask(lambda api: admission.submit(api, "run", request, CLUSTER))
    return "run"


def a_regrouping_loses(desk: Desk, part: str, shuffle: bool) -> None:
    catalog, store = desk.judge.runs.catalog, desk.judge.runs.store
    copying.share_identity = lambda *_: None  # a simulated store has none
    scrubbed, copied = list[str](), list[str]()

    def look(key: str) -> None:
        scrub(catalog, store, False, scrubbed.append)
        copying.copy_store(catalog, store, MemoryStore(), copied.append)

    lost = lose_after_the_last_receipts(desk, part, look)
    status = ended(desk, regroup(desk, shuffle))
    assert (status.state, status.progress) == ("complete", 1)
    assert all(lost[0] in "".join(said) for said in (scrubbed, copied, status.warnings))
    assert desk.judge.runs.verify(desk.judge.runs.get("run")) == []


@pytest.mark.parametrize("shuffle", [False, True])
@pytest.mark.parametrize("part", ["/chunks/", "/sorted/"])
def test_a_regrouping_makes_again_what_it_has_lost(part: str, shuffle: bool) -> None:
    play(a_regrouping_loses, 2, part, shuffle)


def a_copy_loses_its_contents(desk: Desk) -> None:
    desk.cluster.catalog.on_effect.clear(), (store := desk.cluster.store).on_effect.clear()
    old, id = set(store.contents.objects), regroup(desk, False)
    [key] = (each for each in set(store.contents.objects) - old if each.endswith("/contents"))
    del store.contents.objects[key], store.synced.objects[key]
    assert ended(desk, id).state == "complete"
    assert desk.judge.runs.verify(desk.judge.runs.get(id)) == []


def test_a_regrouping_writes_its_copys_contents_again_if_they_are_lost() -> None:
    play(a_copy_loses_its_contents, 2)


def the_leader_misses_results(desk: Desk) -> None:
    map_pass.exists = lambda *_: False
    id = desk.submit("predict", "run")
    time.sleep(120)
    assert desk.status(id).state != "failed"
    map_pass.exists = lambda *_: True
    desk.completed(id)


def test_no_result_is_called_lost_on_the_leaders_word() -> None:
    play(the_leader_misses_results, 2)
