"""Sending the chunks that an observation still lacks, in parallel and through every node."""

from __future__ import annotations

import os
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping
from contextlib import closing, suppress
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from itertools import chain
from typing import TYPE_CHECKING, Any

import psutil
from threadpoolctl import threadpool_limits

from skyfacet.api.schemas import (
    MAX_CHUNKS_AT_ONCE,
    NewObservation,
    ObservationInfo,
    SimulationRecipe,
)
from skyfacet.client.address import Locator
from skyfacet.client.api import Api
from skyfacet.client.connection import Connection
from skyfacet.client.parallel import Progress, in_pool, in_threads, one_ahead, process_pool
from skyfacet.data.chunks import Chunk
from skyfacet.data.sky import Stokes, stokes_name
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    NotFoundError,
    SkyfacetError,
    UnavailableError,
)
from skyfacet.state.chunk_format import encode_chunk
from skyfacet.store import checksum

if TYPE_CHECKING:  # each sending process would pay for importing both
    from skyfacet.formats.sorting import Recording, Spread
    from skyfacet.simulate import Simulation

UPLOADS_PER_PROCESS = 4
MAX_PROCESSES = 16
PROCESS_BYTES = 2**30
VISIBILITIES_PER_PROCESS = 10**7
"""Fewer are sent sooner than a new process starts."""

_CHUNKS_PER_BATCH = 32
_PARCEL_SAMPLES = 2**19  # a request of this many costs the service more in bytes than in overheads


@dataclass(frozen=True)
class Batch:
    """Some chunks that are read together. Picklable, so that any process may send them."""

    indices: range
    read: Callable[[], Iterable[tuple[int, Chunk]]]
    stokes: Stokes = "I"


Job = tuple[ObservationInfo, Batch, set[int]]
"""Where a batch goes, and which of its chunks are there already."""


@dataclass(frozen=True)
class Source:
    """Where chunks come from. `batches` prepares them in groups, using the `map` it is given."""

    chunk_count: int  # in the whole observation, or in each if there is one for each parameter
    indices: range  # those that are ours to send
    batches: Callable[[Spread], Iterable[list[Batch]]]
    on_disk: bool = False  # so it takes work to prepare, and may have been edited since a first try

    @classmethod
    def from_recording(cls, recording: Recording) -> Source:
        def batches(spread: Spread) -> Iterator[list[Batch]]:
            for block in recording.stage(spread):
                yield [Batch(b.indices, b.read, stokes) for stokes in block for b in block[stokes]]

        return cls(recording.chunk_count, range(recording.chunk_count), batches, on_disk=True)

    @classmethod
    def from_recipe(cls, recipe: SimulationRecipe, shard: int, shards: int) -> Source:
        count = simulation_of(recipe).chunk_count
        indices = range(shard, count, shards)
        starts = range(0, len(indices), _CHUNKS_PER_BATCH)
        parts = [indices[start : start + _CHUNKS_PER_BATCH] for start in starts]
        return cls(
            count, indices, lambda _: ([Batch(p, partial(_generate, recipe, p))] for p in parts)
        )


def _generate(recipe: SimulationRecipe, indices: range) -> Iterator[tuple[int, Chunk]]:
    simulation = simulation_of(recipe)
    return ((index, simulation.chunk(index)) for index in indices)


def simulation_of(recipe: SimulationRecipe) -> Simulation:
    """The last is kept, because laying out its chunks takes longer than making a batch of them."""
    return _simulation(recipe.preset, recipe.seed, tuple(sorted(recipe.options.items())))


@lru_cache(maxsize=1)
def _simulation(preset: str, seed: int, options: tuple[tuple[str, float], ...]) -> Simulation:
    from skyfacet.simulate import Simulation

    return Simulation(preset, seed, **dict(options))


def suitable_processes(visibilities: int) -> int:
    by_memory = psutil.virtual_memory().available // 2 // PROCESS_BYTES
    by_work = visibilities // VISIBILITIES_PER_PROCESS
    return max(1, min(MAX_PROCESSES, len(os.sched_getaffinity(0)), by_memory, by_work))


def require_unused(api: Api, name: str) -> None:
    with suppress(NotFoundError):
        raise _reused(api.observation(name))


def observations_of(recording: Recording, name: str, owner: str) -> dict[str, NewObservation]:
    """One for each Stokes parameter, by name."""
    return {
        stokes_name(name, stokes): NewObservation(
            owner=owner,
            pointing=replace(recording.pointing, stokes=stokes),
            fingerprint=recording.fingerprint,
            contents=recording.contents,
        )
        for stokes in recording.stokes
    }


def ingest(
    api: Api,
    wanted: Mapping[str, NewObservation],
    source: Source,
    processes: int,
    progress: Progress | None,
) -> list[ObservationInfo]:
    """Send the source's chunks, and seal the observations if they then have all.

    Whatever goes wrong, the chunks that were acknowledged stay, so that it can be resumed.
    """
    observations = _open_all(api, wanted)
    api.nodes()
    received = {each.name: set(api.received(each.name)) for each in observations}
    there = chain.from_iterable(received.values())
    done = 0 if source.on_disk else sum(index in source.indices for index in there)
    try:
        with closing(_send_all(api, observations, source, received, processes)) as counts:
            for count in counts:
                done += count
                if progress:
                    progress(done, len(source.indices) * len(wanted))
    except BadInputError as error:
        kept = [each.name for each in observations if not _freed_if_empty(api, each)]
        if not kept:
            raise
        commands = " and ".join(f"`skyfacet abandon {name}`" for name in kept)
        raise BadInputError(
            f"{str(error).rstrip('.')}; the chunks already sent are kept, so repeat the command "
            f"to resume, or discard them with {commands}."
        ) from error

    def seal(observation: ObservationInfo) -> ObservationInfo:
        count = source.chunk_count
        if len(source.indices) < count and len(api.received(observation.name)) < count:
            return observation  # another shard will be the last
        return api.seal(observation, count)

    return list(map(seal, observations))


def _freed_if_empty(api: Api, observation: ObservationInfo) -> bool:
    """Free the name if no chunk has been accepted. Returns whether it is known to be free."""
    try:
        api.abandon_if_empty(observation)
        api.observation(observation.name)
    except SkyfacetError as error:
        return isinstance(error, NotFoundError)
    return False


def _open_all(api: Api, wanted: Mapping[str, NewObservation]) -> list[ObservationInfo]:
    """None is opened if the name of any is taken. An earlier try may have sealed some."""
    for name, new in list(wanted.items())[1:]:
        with suppress(NotFoundError):
            if (found := api.observation(name)).fingerprint != new.fingerprint:
                raise _reused(found)
    observations = [api.open(name, new) for name, new in wanted.items()]
    if all(each.state == "sealed" for each in observations):
        raise _reused(observations[0])
    return observations


def _send_all(
    api: Api,
    observations: list[ObservationInfo],
    source: Source,
    received: dict[str, set[int]],
    processes: int,
) -> Generator[int, None, None]:
    """Yields how many more chunks have been dealt with."""
    by_stokes = {each.pointing.stokes: each for each in observations}

    def jobs(groups: Iterable[list[Batch]]) -> Iterator[Job]:
        for batch in chain.from_iterable(groups):
            observation = by_stokes[batch.stokes]
            there = received[observation.name].intersection(batch.indices)
            if source.on_disk or len(there) < len(batch.indices):
                yield observation, batch, there

    if processes == 1:
        yield from map(partial(_send, api, source.on_disk), jobs(source.batches(map)))
        return
    connection = api.connection
    send = partial(_send_apart, connection.locate, connection.patience, source.on_disk)
    with process_pool(processes) as pool:

        def spread(work: Callable[[Any], Any], items: Iterable[Any]) -> Iterator[Any]:
            return in_threads(lambda item: pool.submit(work, item).result(), items, processes + 2)

        # Senders mostly wait, so they must leave processes to read what they will send next.
        senders = processes if source.on_disk else 2 * processes
        yield from in_pool(pool, send, jobs(one_ahead(source.batches(spread))), senders)


def _send(api: Api, compare: bool, job: Job) -> int:
    observation, batch, there = job

    def deliver(parcel: dict[int, Chunk]) -> int:
        for index in there.intersection(parcel):
            if api.chunk_checksum(observation, index) != checksum(*encode_chunk(parcel[index])):
                raise ConflictError(
                    f"The data have changed since the ingest of {observation.name} began: "
                    f"run `skyfacet abandon {observation.name}` and start again."
                )
        if new := {index: chunk for index, chunk in parcel.items() if index not in there}:
            api.put_chunks(observation, new)
        return len(parcel)

    chunks = (each for each in batch.read() if compare or each[0] not in there)
    return sum(in_threads(deliver, _parcels(chunks), UPLOADS_PER_PROCESS))


def _parcels(chunks: Iterable[tuple[int, Chunk]]) -> Iterator[dict[int, Chunk]]:
    """Small chunks travel together, and large ones alone."""
    parcel: dict[int, Chunk] = {}
    samples = 0
    for index, chunk in chunks:
        samples += chunk.visibilities.size
        if parcel and (samples > _PARCEL_SAMPLES or len(parcel) == MAX_CHUNKS_AT_ONCE):
            yield parcel
            parcel, samples = {}, chunk.visibilities.size
        parcel[index] = chunk
    if parcel:
        yield parcel


def _send_apart(locate: Locator, patience: float, compare: bool, job: Job) -> int:
    with threadpool_limits(1):
        return _send(_api_of_this_process(locate, patience), compare, job)


@lru_cache(maxsize=1)
def _api_of_this_process(locate: Locator, patience: float) -> Api:
    """Kept from batch to batch, with its connections and its knowledge of which nodes ail."""
    api = Api(Connection(locate, patience))
    with suppress(UnavailableError):  # uploads are more patient
        api.nodes()
    return api


def _reused(observation: ObservationInfo) -> ConflictError:
    return ConflictError(f"The name {observation.name} is already used: choose a new name.")
