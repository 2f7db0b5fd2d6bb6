"""How a gridder reads the model from the facet workers, in a predict or a residual pass."""

import random
import time
from collections import deque
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import cache, partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.operations.base import Job
from skyfacet.operations.contributions import Stack
from skyfacet.planning.shards import Shards
from skyfacet.scheduler.messages import (
    FacetIncarnation,
    PeerUnreachableError,
    WorkAbandonedError,
    Worker,
)
from skyfacet.transform import Subgrid, join_contributions
from skyfacet.transform.components import ComponentSummer
from skyfacet.workers.packing import share_sent
from skyfacet.workers.peers import (
    MESSAGE_BYTES,
    FacetWorkerPeerMethods,
    ListedTerms,
    ModelMessage,
    PeerCall,
)

Hosts = Mapping[Worker, Sequence[FacetIncarnation]]
_Servers = dict[Worker, list[FacetIncarnation]]
_Pulled = dict[int, tuple[Stack, int]]  # one subgrid's contributions by facet, with their places


class _Request(NamedTuple):
    call: PeerCall[ModelMessage]
    shards: list[FacetIncarnation]
    batch: list[Subgrid]


class ModelReader:
    """A reader of the model's subgrids from the facet workers, which fetches one batch ahead.

    Where the hosts have several copies of a term, it reads any one, and another if that fails.
    A sparse facet answers with its components. They are added to `listed`, which the job's units
    should share, and that facet's contributions are made here from then on.
    """

    def __init__(self, job: Job, hosts: Hosts, listed: ListedTerms) -> None:
        self.pulls: dict[Worker, tuple[float, int]] = {}
        """The seconds and bytes of all reads so far, by facet worker."""
        self.waited = 0.0
        self.missed: list[Worker] = []
        """See `MissedHosts`."""
        self._job, self._shards, self._listed = job, job.shards, listed
        self._usable = [each for own in hosts.values() for each in own]
        if self._shards.copies > 1:
            random.shuffle(self._usable)
        self._servers = cache(partial(_servers_of, self._shards, self._usable))
        self._batches: Iterator[list[Subgrid]] = iter(())
        self._batch: list[Subgrid] = []  # of the requests
        self._requests: deque[_Request] = deque()
        self._ready: deque[tuple[Subgrid, _Pulled]] = deque()

    def images(self, subgrids: list[Subgrid]) -> Iterator[NDArray[np.complex128]]:
        """Ask for the first of these subgrids at once, and yield the [y, x] image of each."""
        self._batches = self._cut_batches(subgrids)
        self._request_next_batch()
        return (join_contributions(self._job.layout, each, self.next()) for each in subgrids)

    def next(self) -> Iterator[NDArray[np.complex128]]:
        """Return the next subgrid's [ky, kx] contribution from every facet, in order of facet."""
        if not self._ready:
            start = time.monotonic()
            self._ready.extend(zip(self._batch, self._await_batch(), strict=True))
            self.waited += time.monotonic() - start
            self._request_next_batch()
        return self._contributions(*self._ready.popleft())

    def _contributions(self, subgrid: Subgrid, pulled: _Pulled) -> Iterator[NDArray[np.complex128]]:
        summer = cache(partial(ComponentSummer, self._job.layout, subgrid))
        for facet in range(self._job.layout.facet_count):
            if facet in pulled:
                stack, place = pulled[facet]
                yield stack[place]
            else:
                yield summer().contribution(facet, self._listed[facet, subgrid.image_plane])

    def _await_batch(self) -> list[_Pulled]:
        pulled: list[_Pulled] = [{} for _ in self._batch]
        while self._requests:
            call, shards, batch = request = self._requests.popleft()
            try:
                stacks, listed = call.result()
            except (PeerUnreachableError, WorkAbandonedError) as error:
                if not self._turn_to_other_copies(request, error):
                    raise
                continue
            self._listed |= {key: each.copy() for key, each in listed.items()}  # without the rest
            for place, shard in enumerate(self._unlisted(shards, batch[0].image_plane)):
                for own, stack in zip(pulled, stacks, strict=True):
                    own[self._shards.facet_of(shard.facet)] = stack, place
            if stacks:  # or its size says nothing of the host's pace
                seconds, size = self.pulls.get(call.peer, (0.0, 0))
                self.pulls[call.peer] = seconds + call.seconds, size + call.size
        return pulled

    def _request_next_batch(self) -> None:
        self._batch, self._requests = next(self._batches, []), deque()
        if batch := self._batch:
            term = batch[0].image_plane
            wanted = {host: self._unlisted(own, term) for host, own in self._servers(term).items()}
            self._requests.extend(self._request(batch, {k: v for k, v in wanted.items() if v}))

    def _unlisted(self, shards: list[FacetIncarnation], term: int) -> list[FacetIncarnation]:
        return [e for e in shards if (self._shards.facet_of(e.facet), term) not in self._listed]

    def _request(self, batch: list[Subgrid], servers: _Servers) -> Iterator[_Request]:
        size = sum(map(self._job.layout.contribution_bytes, batch))
        extract = FacetWorkerPeerMethods.extract
        for host, shards in servers.items():
            call = PeerCall(host, size * len(shards), extract, self._job.id, shards, batch)
            yield _Request(call, shards, batch)

    def _turn_to_other_copies(self, failed: _Request, error: Exception) -> bool:
        """Stop using the shards of a request, and ask others. Return False if there are none."""
        self._usable[:] = (each for each in self._usable if each not in failed.shards)
        self._servers.cache_clear()
        wanted = {copy for each in failed.shards for copy in self._shards.copies_of(each.facet)}
        copies = (each for each in self._usable if each.facet in wanted)
        servers = _servers_of(self._shards, copies, failed.batch[0].image_plane)
        if sum(map(len, servers.values())) < len(failed.shards):
            return False
        if isinstance(error, PeerUnreachableError) and error.peer not in self.missed:
            self.missed.append(error.peer)
        self._requests.extend(self._request(failed.batch, servers))
        return True

    def _cut_batches(self, subgrids: list[Subgrid]) -> Iterator[list[Subgrid]]:
        """Yield the subgrids in batches, each of which comes from the same shards."""
        layout, by_plane = self._job.layout, self._job.by_plane
        batch: list[Subgrid] = []
        size, share = 0.0, share_sent(self._job)
        for subgrid in subgrids:
            more = share * layout.contribution_bytes(subgrid) * layout.facet_count
            hosts = len(self._servers(subgrid.image_plane))
            if batch and (
                size + more > batch_bytes(self._job.credit_bytes, hosts)
                or (by_plane and subgrid.image_plane != batch[0].image_plane)
            ):
                yield batch
                batch, size = [], 0.0
            batch.append(subgrid)
            size += more
        if batch:
            yield batch


def batch_bytes(credit: int, hosts: int) -> int:
    """Return the most that a gridder asks of all the hosts at once, unless one subgrid has more."""
    return min(credit, MESSAGE_BYTES * hosts)  # the plan has room for three: see `MESSAGE_COPIES`


def _servers_of(shards: Shards, usable: Iterable[FacetIncarnation], term: int) -> _Servers:
    """Return each facet's first shard that serves this term, by their hosts."""
    first: dict[int, FacetIncarnation] = {}
    for each in usable:
        if term in shards.holding(each.facet).terms:
            first.setdefault(shards.facet_of(each.facet), each)
    servers: _Servers = {}
    for each in first.values():
        servers.setdefault(each.host, []).append(each)
    return servers
