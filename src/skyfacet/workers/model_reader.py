"""How a gridder reads the model from the facet workers, in a predict pass."""

import time
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from functools import cache, partial

import numpy as np
from numpy.typing import NDArray

from skyfacet.operations.base import Job
from skyfacet.planning.shards import Shards
from skyfacet.scheduler.messages import FacetIncarnation, Worker
from skyfacet.transform import Subgrid, join_contributions
from skyfacet.workers.peers import COPIES, MESSAGE_BYTES, FacetWorkerPeerMethods, PeerCall

Contributions = list[NDArray[np.complex128]]
Hosts = Mapping[Worker, Sequence[FacetIncarnation]]


class ModelReader:
    """A reader of the model's subgrids from the facet workers, which fetches one batch ahead."""

    def __init__(self, job: Job, hosts: Hosts, subgrids: list[Subgrid]) -> None:
        self.pulls = dict.fromkeys(hosts, (0.0, 0))
        """The seconds and bytes of all reads so far, by facet worker."""
        self.waited = 0.0
        self._job, self._subgrids = job, subgrids
        self._servers = cache(partial(_servers_of, job.shards, hosts))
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
            for call, shards in self._calls:
                stacks = call.result()
                for index, shard in enumerate(shards):
                    by_facet[self._job.shards.facet_of(shard.facet)] = [s[index] for s in stacks]
                seconds, size = self.pulls[call.peer]
                self.pulls[call.peer] = seconds + call.seconds, size + call.size
            self.waited += time.monotonic() - start
            self._calls = self._request()
            in_order = (by_facet[facet] for facet in range(self._job.layout.facet_count))
            self._ready.extend(map(list, zip(*in_order, strict=True)))
        return self._ready.popleft()

    def _request(self) -> list[tuple[PeerCall[Contributions], list[FacetIncarnation]]]:
        batch = next(self._batches, None)
        if batch is None:
            return []
        size = sum(map(self._job.layout.contribution_bytes, batch))
        extract = FacetWorkerPeerMethods.extract
        return [
            (PeerCall(host, size * len(shards), extract, self._job.id, shards, batch), shards)
            for host, shards in self._servers(batch[0].image_plane).items()
        ]

    def _cut_batches(self, subgrids: list[Subgrid]) -> Iterator[list[Subgrid]]:
        """Yield the subgrids in batches, each of which comes from the same shards."""
        layout, by_plane = self._job.layout, self._job.by_plane
        batch: list[Subgrid] = []
        size = 0
        for subgrid in subgrids:
            more = layout.contribution_bytes(subgrid) * layout.facet_count
            hosts = len(self._servers(subgrid.image_plane))
            if batch and (
                size + more > batch_bytes(self._job.credit_bytes, hosts)
                or (by_plane and subgrid.image_plane != batch[0].image_plane)
            ):
                yield batch
                batch, size = [], 0
            batch.append(subgrid)
            size += more
        if batch:
            yield batch


def batch_bytes(credit: int, hosts: int) -> int:
    """Return the most that a gridder asks of all the hosts at once, unless one subgrid has more."""
    room = COPIES * credit  # for one batch in use and one arriving
    return min(room // (1 + COPIES), MESSAGE_BYTES * hosts)


def _servers_of(shards: Shards, hosts: Hosts, term: int) -> dict[Worker, list[FacetIncarnation]]:
    """Return the shards that serve this term, by their hosts."""
    found = {
        host: [each for each in own if term in shards.holding(each.facet).terms]
        for host, own in hosts.items()
    }
    return {host: own for host, own in found.items() if own}
