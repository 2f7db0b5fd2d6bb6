"""How a gridder reads the model from the facet workers, in a predict pass."""

import time
from collections import deque
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from skyfacet.operations.base import Job
from skyfacet.scheduler.messages import FacetIncarnation, Worker
from skyfacet.transform import Subgrid, join_contributions
from skyfacet.workers.peers import COPIES, MESSAGE_BYTES, FacetWorkerPeerMethods, PeerCall

Contributions = list[NDArray[np.complex128]]


class ModelReader:
    """A reader of the model's subgrids from the facet workers, which fetches one batch ahead."""

    def __init__(
        self, job: Job, hosts: dict[Worker, list[FacetIncarnation]], subgrids: list[Subgrid]
    ) -> None:
        self.pulls = dict.fromkeys(hosts, (0.0, 0))
        """The seconds and bytes of all reads so far, by facet worker."""
        self.waited = 0.0
        self._job = job
        self._hosts, self._subgrids = hosts, subgrids
        self._batches = self._cut_batches(subgrids)
        self._ready: deque[Contributions] = deque()
        self._calls = self._request()

    def images(self) -> Iterator[NDArray[np.complex128]]:
        """Yield the model's [y, x] image in each subgrid."""
        for subgrid in self._subgrids:
            yield join_contributions(self._job.layout, subgrid, self.next())

    def next(self) -> Contributions:
        """Return the next subgrid's contribution from every facet, in order of facet."""
        if not self._ready:
            start = time.monotonic()
            by_facet: dict[int, Contributions] = {}
            for call in self._calls:
                stacks = call.result()
                for index, incarnation in enumerate(self._hosts[call.peer]):
                    by_facet[incarnation.facet] = [stack[index] for stack in stacks]
                seconds, size = self.pulls[call.peer]
                self.pulls[call.peer] = seconds + call.seconds, size + call.size
            self.waited += time.monotonic() - start
            self._calls = self._request()
            in_order = (by_facet[facet] for facet in range(self._job.layout.facet_count))
            self._ready.extend(map(list, zip(*in_order, strict=True)))
        return self._ready.popleft()

    def _request(self) -> list[PeerCall[Contributions]]:
        batch = next(self._batches, None)
        if batch is None:
            return []
        size = sum(map(self._job.layout.contribution_bytes, batch))
        return [
            PeerCall(
                host,
                size * len(facets),
                FacetWorkerPeerMethods.extract,
                self._job.id,
                facets,
                batch,
            )
            for host, facets in self._hosts.items()
        ]

    def _cut_batches(self, subgrids: list[Subgrid]) -> Iterator[list[Subgrid]]:
        layout = self._job.layout
        room = COPIES * self._job.credit_bytes  # for one batch in use and one arriving
        total = min(room // (1 + COPIES), MESSAGE_BYTES * len(self._hosts))
        batch: list[Subgrid] = []
        size = 0
        for subgrid in subgrids:
            more = layout.contribution_bytes(subgrid) * layout.facet_count
            if batch and size + more > total:
                yield batch
                batch, size = [], 0
            batch.append(subgrid)
            size += more
        if batch:
            yield batch
