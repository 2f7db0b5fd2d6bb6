"""Sending the chunks that an observation still lacks, in parallel and through every node."""

import os
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import lru_cache, partial

import psutil
from threadpoolctl import threadpool_limits

from skyfacet.chunks import Chunk
from skyfacet.client.address import Locator
from skyfacet.client.api import Api
from skyfacet.client.connection import Connection
from skyfacet.client.parallel import Progress, in_processes, in_threads
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    NotFoundError,
    SkyfacetError,
    UnavailableError,
)
from skyfacet.schemas import NewObservation, ObservationInfo, SimulationRecipe
from skyfacet.simulate import Simulation

UPLOADS_PER_PROCESS = 3
MOST_PROCESSES = 8
PROCESS_BYTES = 2**30
VISIBILITIES_PER_PROCESS = 2 * 10**7
"""Fewer are sent sooner than a new process starts."""

_CHUNKS_PER_BATCH = 16


@dataclass(frozen=True)
class Batch:
    """Some chunks that are read together. Picklable, so that any process may send them."""

    indices: range
    read: Callable[[], Iterable[tuple[int, Chunk]]]


def simulated_batches(recipe: SimulationRecipe, indices: range) -> list[Batch]:
    starts = range(0, len(indices), _CHUNKS_PER_BATCH)
    parts = (indices[start : start + _CHUNKS_PER_BATCH] for start in starts)
    return [Batch(part, partial(_generate, recipe, part)) for part in parts]


def _generate(recipe: SimulationRecipe, indices: range) -> Iterator[tuple[int, Chunk]]:
    simulation = simulation_of(recipe)
    return ((index, simulation.chunk(index)) for index in indices)


def simulation_of(recipe: SimulationRecipe) -> Simulation:
    """The last is kept, because laying out its chunks takes longer than making a batch of them."""
    return _simulation(recipe.preset, recipe.seed, tuple(sorted(recipe.options.items())))


@lru_cache(maxsize=1)
def _simulation(preset: str, seed: int, options: tuple[tuple[str, float], ...]) -> Simulation:
    return Simulation(preset, seed, **dict(options))


def suitable_processes(visibilities: int) -> int:
    by_memory = psutil.virtual_memory().available // 2 // PROCESS_BYTES
    by_work = visibilities // VISIBILITIES_PER_PROCESS
    return max(1, min(MOST_PROCESSES, len(os.sched_getaffinity(0)), by_memory, by_work))


def require_unused(api: Api, name: str) -> None:
    with suppress(NotFoundError):
        raise _reused(api.observation(name))


def ingest(
    api: Api,
    name: str,
    new: NewObservation,
    batches: Sequence[Batch],
    chunk_count: int,
    processes: int,
    progress: Progress | None,
) -> ObservationInfo:
    """Send the batches, and seal the observation if it then has all of its `chunk_count` chunks.

    An interrupted ingest is left to be resumed. One whose input proves bad is abandoned.
    """
    observation = api.open(name, new)
    if observation.state == "sealed":
        raise _reused(observation)
    api.nodes()
    received = set(api.received(name))
    jobs = [(batch, set(batch.indices) - received) for batch in batches]
    jobs = [(batch, wanted) for batch, wanted in jobs if wanted]
    total = sum(len(batch.indices) for batch in batches)
    done = total - sum(len(wanted) for _, wanted in jobs)
    if min(processes, len(jobs)) > 1:
        connection = api.connection
        send = partial(_send_apart, connection.locate, connection.patience, observation)
        counts = in_processes(send, jobs, processes)
    else:
        counts = (_send(api, observation, job) for job in jobs)
    try:
        for count in counts:
            done += count
            if progress:
                progress(done, total)
    except BadInputError:
        with suppress(SkyfacetError):
            api.abandon(name)
        raise
    if total < chunk_count and len(api.received(name)) < chunk_count:
        return observation  # another shard will be the last
    return api.seal(observation, chunk_count)


def _send(api: Api, observation: ObservationInfo, job: tuple[Batch, set[int]]) -> int:
    batch, wanted = job
    chunks = ((index, chunk) for index, chunk in batch.read() if index in wanted)
    sent = in_threads(lambda each: api.put_chunk(observation, *each), chunks, UPLOADS_PER_PROCESS)
    return len(list(sent))


def _send_apart(
    locate: Locator, patience: float, observation: ObservationInfo, job: tuple[Batch, set[int]]
) -> int:
    with threadpool_limits(1):
        return _send(_api_of_this_process(locate, patience), observation, job)


@lru_cache(maxsize=1)
def _api_of_this_process(locate: Locator, patience: float) -> Api:
    """Kept from batch to batch, with its connections and its knowledge of which nodes ail."""
    api = Api(Connection(locate, patience))
    with suppress(UnavailableError):  # uploads are more patient
        api.nodes()
    return api


def _reused(observation: ObservationInfo) -> ConflictError:
    return ConflictError(f"The name {observation.name} is already used: choose a new name.")
