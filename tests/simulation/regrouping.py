"""The simulation, with users who regroup their observations in loads of a few chunks each.

Run it as `python -m tests.simulation.regrouping`, with the options of `tests.simulation`.
"""

import runpy
import time
from contextlib import suppress

import numpy as np

from skyfacet.admission import submission as admission
from skyfacet.admission.workflows import regrouping
from skyfacet.api.schemas import NewRegroup
from skyfacet.errors import ConflictError, NotFoundError
from skyfacet.service.context import Context
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.records import Observation
from tests.simulation import users
from tests.simulation.judge import require
from tests.support.pushes import every_sample

LOAD_BYTES = 6000


class RegroupingUser(users.User):
    def _run(self, kind: str, id: str) -> None:
        shuffle = self._random.random() < 0.7
        new = NewRegroup(owner=self._name, observation=self._observation, name=id, shuffle=shuffle)
        self._ask(lambda api: admission.submit(api, id, new, CLUSTER))
        progress, cancelled = 0.0, False
        while not (status := self._status(id)).ended:
            require(status.progress >= progress, 5, f"The progress of run {id} fell.")
            progress, chance = status.progress, self._random.random()
            self._check_copy(id)
            time.sleep(self._random.uniform(0.05, 0.5))
            with suppress(ConflictError):  # it has just ended
                if chance < 0.01:
                    cancelled = True
                    self._ask(lambda api: api.runs.cancel(id))
                elif chance < 0.03 or status.paused:
                    self._ask(lambda api: api.runs.amend(id, paused=not status.paused))
        allowed = ("complete", "cancelled") if cancelled else ("complete",)
        require(status.state in allowed, 0, f"Run {id} is {status.state}: {status.error}")
        require(self._check_copy(id) or cancelled, 2, f"Run {id} is complete without its copy.")
        time.sleep(self._random.choice([0, 12]))  # sometimes long enough for it to be swept
        self._ask(lambda api: api.deletion.delete_run(id, CLUSTER))
        time.sleep(self._random.choice([0, 12]))  # and for its objects to be deleted
        while (copy := self._ask(lambda api: _found(api, id))) and copy.state == "open":
            time.sleep(1)  # the service abandons it, unless a late commit seals it first
        if copy := self._check_copy(id):
            self._counts[f"copies checked: {status.steps[0].name}"] += 1
            self._ask(lambda api: api.deletion.delete_observation(id, copy.id, CLUSTER))

    def _check_copy(self, name: str) -> Observation | None:
        """If the copy is sealed, it must hold exactly what was sent, and durably."""
        copy = self._ask(lambda api: _found(api, name))
        if copy is None or copy.state != "sealed":
            return None
        source = whole_source(self._judge.runs.store, copy)
        found = every_sample(list(map(source.chunk, range(copy.accepted.chunks))))
        require(np.array_equal(found, every_sample(self._chunks)), 4, f"The copy {name} is wrong.")
        return copy


def _found(api: Context, name: str) -> Observation | None:
    with suppress(NotFoundError):
        return api.observations.get(name)
    return None


if __name__ == "__main__":
    regrouping.load_bytes_for = lambda *_: LOAD_BYTES
    users.User = RegroupingUser
    runpy.run_module("tests.simulation", run_name="__main__")
