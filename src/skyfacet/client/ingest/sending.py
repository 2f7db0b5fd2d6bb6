"""Sending the chunks that an observation still lacks, in parallel and through every node."""

from __future__ import annotations

import os
import socket
from collections.abc import Generator, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from functools import lru_cache, partial
from itertools import chain
from typing import NamedTuple

import psutil
from threadpoolctl import threadpool_limits

from skyfacet.api.schemas import (
    MAX_CHUNKS_AT_ONCE,
    NodeInfo,
    ObservationInfo,
)
from skyfacet.client.address import Locator
from skyfacet.client.api import Api
from skyfacet.client.connection import Connection
from skyfacet.client.ingest.destinations import (
    Destination,
)
from skyfacet.client.ingest.sources import (
    Batch,
    Source,
    shifted,
)
from skyfacet.client.ingest.window import UploadWindow
from skyfacet.client.parallel import (
    in_order,
    in_pool,
    in_threads,
    may_fork,
    prefetched,
    process_pool,
)
from skyfacet.data.chunks import Chunk
from skyfacet.errors import (
    ConflictError,
    NotFoundError,
)
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.store import checksum

UPLOADS_PER_PROCESS = 2
MAX_PROCESSES = 32
PROCESS_BYTES = 2**29
VISIBILITIES_PER_PROCESS, VISIBILITIES_PER_FORK = 10**7, 2 * 10**6
"""The fewest visibilities that are worth another sending process, if it is spawned or forked."""

REQUEST_SAMPLES = 2**21
"""The most samples in one upload, which is 17 to 25 MB, and is stored as one object."""


class SendTask(NamedTuple):
    """A batch of chunks for one sending process, with the indices to send and those to compare."""

    observation: ObservationInfo
    batch: Batch
    missing: set[int]  # the chunks to send
    compared: set[int]  # those that were accepted before, and must be found unchanged


class BatchOutcome(NamedTuple):
    """How many chunks of a batch have been dealt with, and how many of those had to be sent."""

    done: int
    sent: int


class _Service(NamedTuple):
    """What a sending process is told of the service, so that it need not ask for the nodes."""

    locate: Locator
    patience: float
    learnt: tuple[str, ...]
    nearby: tuple[str, ...]


def suitable_processes(visibilities: int) -> int:
    """Choose how many processes should send this many visibilities from this machine.

    It may be more than there are cores, since each waits while the service stores its chunks.
    """
    by_cores = len(os.sched_getaffinity(0)) * 3 // 2
    by_memory = psutil.virtual_memory().available // 2 // PROCESS_BYTES
    by_work = visibilities // (VISIBILITIES_PER_FORK if may_fork() else VISIBILITIES_PER_PROCESS)
    return max(1, min(MAX_PROCESSES, by_cores, by_memory, by_work))


def nearby_urls(nodes: Sequence[NodeInfo], senders: int) -> tuple[str, ...]:
    """Choose the nodes on this very machine, if there are senders enough to keep all nodes busy.

    That saves each chunk one trip over the network. Fewer senders do better to use every node.
    """
    urls = {node.url: node.host for node in nodes if node.url}
    # A node with no cores is there to lead, and is not expected to have a sender.
    if senders < len({node.host for node in nodes if node.url and node.cores} or {*urls.values()}):
        return ()
    return tuple(url for url, host in urls.items() if is_this_machine(host))


def is_this_machine(host: str) -> bool:
    with suppress(OSError), socket.socket() as probe:
        probe.bind((host, 0))
        return True
    return False


def send_all(
    api: Api,
    destinations: list[Destination],
    source: Source,
    processes: int,
    nearby: tuple[str, ...],
) -> Generator[BatchOutcome, None, None]:
    """Send every missing chunk, and yield the outcome of each batch.

    Files that may have changed are first compared with all the chunks that are there. Otherwise
    another sender could seal a mixture of two versions, before this one had found the difference.
    """
    by_stokes = {each.observation.pointing.stokes: each for each in destinations}
    there = [
        each.received.count(shifted(source.indices, each.numbering.first_chunk))
        for each in destinations
    ]
    is_partly_there = 0 < sum(there) < len(there) * len(source.indices)
    compares_first = is_partly_there and not all(each.is_unchanged for each in destinations)
    readings = [(True, False), (False, True)] if compares_first else [(bool(source.files), True)]

    def jobs(lots: Iterable[list[Batch]], compares: bool, sends: bool) -> Iterator[SendTask]:
        for batch in chain.from_iterable(lots):
            to = by_stokes[batch.stokes]
            ours = {to.numbering.first_chunk + i for i in batch.indices if i in source.indices}
            accepted = {index for index in ours if index in to.received}
            missing, compared = ours - accepted if sends else set(), accepted if compares else set()
            if missing or compared:
                yield SendTask(to.observation, batch.renumbered(to.numbering), missing, compared)

    if processes == 1:
        with UploadWindow.opened() as window, _preferring(api.connection, nearby):
            for reading in readings:
                yield from map(
                    partial(_send_batch, api, window), jobs(source.batches(map), *reading)
                )
        return
    ours = api.connection
    service = _Service(ours.locate, ours.patience, ours.learnt, nearby)
    with UploadWindow.opened() as window, process_pool(processes) as pool:
        send = partial(_send_in_subprocess, service, window)
        spread = partial(in_order, pool, width=processes + 2)
        for reading in readings:
            tasks = jobs(prefetched(source.batches(spread)), *reading)
            yield from in_pool(pool, send, tasks, processes + 2)


@contextmanager
def _preferring(connection: Connection, urls: tuple[str, ...]) -> Iterator[None]:
    before, connection.preferred = connection.preferred, urls
    try:
        yield
    finally:
        connection.preferred = before


def _send_batch(api: Api, window: UploadWindow, job: SendTask) -> BatchOutcome:
    observation = job.observation
    bits = observation.pointing.bits
    evenness = (False, True) if bits else (False,)  # an earlier release may have sent a chunk

    def is_needed(index: int, chunk: Chunk) -> bool:
        if index in job.missing:
            return True
        try:
            found = api.chunk_checksum(observation, index, stored=True)
        except NotFoundError:
            return True  # the service refuses it, unless it is the chunk that was accepted
        if found not in (checksum(*encode_chunk(chunk, bits, evenly)) for evenly in evenness):
            remedy = f"run `skyfacet abandon {observation.name}` and start again"
            raise ConflictError(
                f"The data have changed since the ingest of {observation.name} began: "
                f"{remedy if observation.state == 'open' else 'choose a new name'}."
            )
        return False

    def send(chunks: dict[int, Chunk]) -> None:
        """Upload chunks. A damaged one is mended only by the bytes that were first accepted."""
        try:
            api.put_chunks(observation, chunks)
        except ConflictError:
            if not bits or chunks.keys() <= job.missing:
                raise
            for index, chunk in chunks.items():
                if len(chunks) > 1:
                    send({index: chunk})
                else:
                    api.put_encoded(observation, {index: encode_chunk(chunk, bits, evenly=True)})

    def deliver(parcel: dict[int, Chunk]) -> BatchOutcome:
        if new := {index: chunk for index, chunk in parcel.items() if is_needed(index, chunk)}:
            with window.turn(sum(chunk.visibilities.size for chunk in new.values())):
                send(new)
        return BatchOutcome(len(parcel), len(new))

    wanted = job.missing | job.compared
    chunks = (each for each in job.batch.read() if each[0] in wanted)
    parcels = list(in_threads(deliver, _group_into_requests(chunks), UPLOADS_PER_PROCESS))
    return BatchOutcome(sum(each.done for each in parcels), sum(each.sent for each in parcels))


def _group_into_requests(chunks: Iterable[tuple[int, Chunk]]) -> Iterator[dict[int, Chunk]]:
    """Group chunks into requests: small ones travel together, and large ones alone."""
    parcel: dict[int, Chunk] = {}
    samples = 0
    for index, chunk in chunks:
        samples += chunk.visibilities.size
        if parcel and (samples > REQUEST_SAMPLES or len(parcel) == MAX_CHUNKS_AT_ONCE):
            yield parcel
            parcel, samples = {}, chunk.visibilities.size
        parcel[index] = chunk
    if parcel:
        yield parcel


def _send_in_subprocess(service: _Service, window: UploadWindow, job: SendTask) -> BatchOutcome:
    return _send_batch(_api_of_this_process(service), window, job)


@lru_cache(maxsize=1)
def _api_of_this_process(service: _Service) -> Api:
    """Return this sending process's client, which keeps its connections between batches."""
    threadpool_limits(1)
    connection = Connection(service.locate, service.patience)
    connection.learnt, connection.preferred = service.learnt, service.nearby
    return Api(connection)
