"""A delete may be repeated while the first attempt is still on its way."""

from collections.abc import Callable

import pytest

from skyfacet.catalog import Entry
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.errors import NotFoundError
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.runs import Runs
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.store.memory import MemoryStore
from tests.support.plans import observe, one_pass, plan_of


class OvertakenCatalog(MemoryCatalog):
    """Lets something else happen just after a reader has seen that a thing is not yet deleted."""

    meanwhile: Callable[[], None] | None = None

    def get(self, key: str) -> Entry | None:
        entry = super().get(key)
        if key.startswith("deleted/") and (act := self.meanwhile):
            self.meanwhile = None
            act()
        return entry


@pytest.mark.parametrize("thing", ["run", "observation"])
def test_a_repeat_that_the_first_attempt_overtakes_succeeds(thing: str) -> None:
    catalog, store = OvertakenCatalog(), MemoryStore()
    runs, deletion, night = Runs(catalog, store), Deletion(catalog, store), observe(catalog, store)
    runs.cancel(runs.submit(one_pass("run", night, plan_of())).id)

    def delete() -> None:
        if thing == "run":
            deletion.delete_run("run", CLUSTER)
        else:
            deletion.delete_observation(night.name, night.id, CLUSTER)

    catalog.meanwhile = delete
    delete()
    assert len(deletion.list_deleted_folders()) == 1
    with pytest.raises(NotFoundError):
        deletion.delete_run("another", CLUSTER)
