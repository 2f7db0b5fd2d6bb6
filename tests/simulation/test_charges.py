"""Whatever a run leaves in the store is charged to its owner, however the run has ended."""

import time
from copy import copy

import pytest

from skyfacet.admission import submission as admission
from skyfacet.api.schemas import NewRegroup
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.runs.commits import FencedRun, RunEndedError
from skyfacet.state.space.quotas import StorageUsage
from tests.simulation.every_kind import KINDS, VersatileUser
from tests.simulation.regrouping import RegroupingUser
from tests.simulation.scenarios import Desk, play
from tests.simulation.users import User


def every_kind_of_run_ends(desk: Desk, state: str) -> None:
    runs, commit, checked = desk.judge.runs, FencedRun._commit, list[str]()

    def end_half_way(fenced: FencedRun, change, *arguments, **keywords) -> None:
        run = fenced.run
        if run.id in KINDS and state != "complete" and run.started and change(run).progress > 0.6:
            FencedRun._commit = commit
            fenced._runs.cancel(run.id) if state == "cancelled" else fenced.fail("It is made to.")
            raise RunEndedError
        commit(fenced, change, *arguments, **keywords)

    def uncharged() -> int:
        desk.wait(lambda: not (runs.unswept() or runs.catalog.scan("trash/")))
        time.sleep(15)
        objects = desk.cluster.store.contents.objects.items()
        stored = sum(len(data) for key, data in objects if not key.startswith("probes/"))
        return stored - StorageUsage(runs.catalog, runs.store, 0).count()["ann"].store

    def run(user: User, kind: str, id: str) -> None:
        regroup = NewRegroup(owner="ann", observation="obs", name="copy")
        new = regroup if kind == "regroup" else user._request(kind)
        FencedRun._commit = end_half_way
        user._ask(lambda api: admission.submit(api, id, new, CLUSTER))
        assert desk.ended(id).state == state, id
        desk.wait(
            lambda: all(e.state == "sealed" for e in user._ask(lambda api: api.observations.all()))
        )
        with_it = uncharged()
        user._ask(lambda api: api.deletion.delete_run(id, CLUSTER))
        assert with_it <= uncharged(), id
        checked.append(id)

    User._run = RegroupingUser._run = run
    user, at_first = copy(desk), uncharged()
    user.__class__ = VersatileUser
    for kind in KINDS:
        user._run(kind, kind)
    # No observation's chunk table is charged in full, and a complete regrouping adds one.
    assert checked == list(KINDS) and uncharged() <= at_first * (1 + (state == "complete"))


@pytest.mark.parametrize("state", ["complete", "cancelled", "failed"])
def test_all_that_any_run_keeps_is_charged(state: str) -> None:
    play(every_kind_of_run_ends, 2, state)
