"""Simulated users whose runs follow their ingests, some of which they abandon.

    python -m tests.simulation.following --seed 1 --faults 300 [--bug chunk-in-two-batches]

Chunks come slowly, out of order and sometimes twice, and the chunk table has pages of four rows.
"""

import runpy
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from skyfacet.admission import submission as admission
from skyfacet.api.schemas import NewRun, RunStatus
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.observations import TakenChunks
from skyfacet.state.runs import commits
from skyfacet.state.runs import results as run_results
from skyfacet.workflows import following
from tests.faults.data import POINTING
from tests.faults.inside.bugs import BUGS
from tests.simulation import users
from tests.simulation.data import CONTENTS, Observation
from tests.simulation.judge import require


class Follower(users.User):
    def _use_an_observation(self) -> None:
        self._data = Observation(self._random.getrandbits(32))
        self._chunks, name = self._data.chunks, self._new_id("observation")
        self._model = self._spectral_model = "unused"
        id, count = self.begin_ingest(name), len(self._chunks)
        order = self._random.sample(range(count), count)
        if self._random.random() < 0.2:
            return self._abandon(id, order[: self._random.randrange(count)])
        kinds = ["invert", *self._random.choice([[], ["invert"], ["briggs"], ["clean"]])]
        with ThreadPoolExecutor(2) as threads:
            for kind in kinds:
                run = threads.submit(self._run, kind, self._new_id(kind))
                run.add_done_callback(self._report_failure)
            self._trickle(id, order)
            self._ask(lambda api: api.observations.seal(name, count, id))
        self._scrub()
        return self._ask(lambda api: api.deletion.delete_observation(name, id, CLUSTER))

    def begin_ingest(self, name: str) -> str:
        self._observation, opening = name, (name, self._name, POINTING, name, None, CONTENTS)
        return self._ask(lambda api: api.observations.open(*opening)).id

    def send(self, id: str, indices: list[int]) -> None:
        name = self._observation
        body = b"".join(part for index in indices for part in encode_chunk(self._chunks[index]))
        self._ask(lambda api: api.observations.accept_several(name, indices, body, id))

    def _trickle(self, id: str, order: list[int]) -> None:
        pause = self._random.choice([2, 10, 30])
        for place, index in enumerate(order):
            self.send(id, sorted({index, self._random.choice(order[: place + 1])}))
            time.sleep(pause * self._random.random())

    def _abandon(self, id: str, order: list[int]) -> None:
        name, run, request = self._observation, self._new_id("invert"), self._request("invert")
        self._ask(lambda api: admission.submit(api, run, request, CLUSTER))
        self._trickle(id, order)
        self._ask(lambda api: api.observations.abandon(name, id))
        while not (status := self._status(run)).ended:
            time.sleep(1)
        is_told = status.state == "failed" and "was abandoned" in status.error
        require(is_told and not status.products, 2, f"Run {run} is {status.state}: {status.error}")
        self._counts["followed ingests abandoned"] += 1
        self._ask(lambda api: api.deletion.delete_run(run, CLUSTER))

    def _request(self, kind: str) -> NewRun:
        return super()._request(kind).model_copy(update={"follow": True})

    def _check_image(self, run: RunStatus, kind: str) -> None:
        super()._check_image(run, kind)
        names = [step.name.partition("-")[0] for step in run.steps]
        self._counts["batches checked"] += names.count("batch")
        self._counts["interim means checked"] += names.count("batches")


def take_a_chunk_twice(_: object = None) -> None:
    """Forget that the last chunk of a run's first batch has been taken."""
    adding = TakenChunks.adding
    TakenChunks.adding = lambda taken, indices, size: adding(
        taken, indices if taken.chunk_bytes else indices[:-1], size
    )


def count_a_batch_twice(_: object = None) -> None:
    """Put a batch into the mean twice, and switch off the checks of counts that would see it."""
    finish = following.JoinBatches.finish
    following.JoinBatches.finish = lambda mean, *rest: finish(
        replace(mean, images=(*mean.images, mean.images[-1])), *rest
    )
    commits.count_mismatches = run_results.count_mismatches = lambda *_: []


if __name__ == "__main__":
    BUGS.update({"chunk-in-two-batches": take_a_chunk_twice, "batch-twice": count_a_batch_twice})
    users.User, chunk_table.PAGE_ROWS, following.JOINED_AT_ONCE = Follower, 4, 3
    runpy.run_module("tests.simulation", run_name="__main__")
