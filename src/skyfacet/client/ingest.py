"""Sending the chunks that an observation still lacks, in parallel and through every node."""

from __future__ import annotations

import os
import socket
import sys
import threading
import time
from bisect import bisect_right
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field, replace
from functools import lru_cache, partial
from itertools import accumulate, chain
from pathlib import Path
from typing import TYPE_CHECKING, Any, NamedTuple
from urllib.parse import urlsplit

import psutil
from threadpoolctl import threadpool_limits

from skyfacet.api.schemas import (
    MAX_CHUNKS_AT_ONCE,
    IngestProgress,
    NewDelivery,
    NewObservation,
    NodeInfo,
    ObservationInfo,
    SimulationRecipe,
)
from skyfacet.client.address import Locator
from skyfacet.client.api import Api
from skyfacet.client.connection import Connection
from skyfacet.client.parallel import (
    Progress,
    in_pool,
    in_threads,
    may_fork,
    prefetched,
    process_pool,
)
from skyfacet.data.chunks import Chunk
from skyfacet.data.merging import FileSetDescription
from skyfacet.data.selection import EVERYTHING, Selection
from skyfacet.data.sky import Direction, Stokes, stokes_name
from skyfacet.errors import (
    AlreadyIngestedError,
    BadInputError,
    ConflictError,
    NotFoundError,
    SkyfacetError,
    UnavailableError,
)
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.store import checksum

if TYPE_CHECKING:  # each sending process would pay for importing both
    from skyfacet.formats.sorting import ChunkedFile, Spread
    from skyfacet.simulate import Simulation

UPLOADS_PER_PROCESS = 2
MAX_PROCESSES = 32
PROCESS_BYTES = 2**29
VISIBILITIES_PER_PROCESS, VISIBILITIES_PER_FORK = 10**7, 4 * 10**6
"""The fewest visibilities that are worth another sending process, if it is spawned or forked."""

REQUEST_SAMPLES = 2**21
"""The most samples in one upload, which is 17 to 25 MB, and is stored as one object."""

SEVERAL_SENDERS = "files-of-several-senders"
"""The fingerprint of an observation whose files no one sender knows. Each declares its own."""

_CHUNKS_PER_BATCH = 32
_MIN_FILES_FOR_POOL = 4
_POLL_SECONDS = 5.0  # at least, between two questions about the other senders' progress
_POLL_REST = 20  # times as long as the last such question took, for each sender
_PROBED_GAPS = 32
_PROGRESS_STEPS = 10**6


class SenderShare(NamedTuple):
    """One sender's place among several, as number i of n, counted from 0."""

    number: int = 0
    of: int = 1

    def check(self, word: str) -> None:
        if not 0 <= self.number < self.of:
            last = f"{self.of - 1}/{self.of}"
            raise BadInputError(f"Number {self.of} {word} from 0/{self.of} to {last}.")

    def take(self, count: int) -> range:
        """Return this sender's range of chunk indices, out of `count` chunks.

        Only runs let pages of the chunk table leave the catalog.
        """
        return range(count * self.number // self.of, count * (self.number + 1) // self.of)


@dataclass(frozen=True)
class ChunkNumbering:
    """A mapping from a file's own chunk and window numbers to those of the whole observation."""

    first_chunk: int = 0
    windows: Mapping[int, int] = field(default_factory=dict)  # those not listed stay as they are

    def apply(self, index: int, chunk: Chunk) -> tuple[int, Chunk]:
        window = self.windows.get(chunk.sampling.window, chunk.sampling.window)
        sampling = replace(chunk.sampling, window=window)
        return self.first_chunk + index, replace(chunk, sampling=sampling)


@dataclass(frozen=True)
class Batch:
    """Some chunks that are read together. Picklable, so that any process may send them."""

    indices: Sequence[int]
    read: Callable[[], Iterable[tuple[int, Chunk]]]
    stokes: Stokes = "I"

    def renumbered(self, numbering: ChunkNumbering) -> Batch:
        indices = [numbering.first_chunk + index for index in self.indices]
        return Batch(indices, partial(_read_renumbered, self.read, numbering), self.stokes)


def _read_renumbered(
    read: Callable[[], Iterable[tuple[int, Chunk]]], numbering: ChunkNumbering
) -> Iterator[tuple[int, Chunk]]:
    return (numbering.apply(*each) for each in read())


class SendTask(NamedTuple):
    """A batch of chunks for one sending process, with the indices to send and those to compare."""

    observation: ObservationInfo
    batch: Batch
    missing: set[int]  # the chunks to send
    compared: set[int]  # those that were accepted before, and must be found unchanged


class _BatchOutcome(NamedTuple):
    """How many chunks of a batch have been dealt with, and how many of those had to be sent."""

    done: int
    sent: int


@dataclass(frozen=True)
class Source:
    """The chunks that one ingest sends, from files or from a simulation.

    `batches` prepares them a few at a time, using the `map` function that it is given.

    Its chunks are numbered from 0. If it is of files, the service says where they belong.
    """

    chunk_count: int  # in all of it, or in each observation if there is one for each parameter
    indices: range  # those that are ours to send
    batches: Callable[[Spread], Iterable[list[Batch]]]
    files: NewDelivery | None = None  # which may have been edited since a first try
    sender: SenderShare = field(default_factory=SenderShare)

    @classmethod
    def from_recordings(
        cls,
        recordings: Sequence[ChunkedFile],
        sender: SenderShare,
        shard: SenderShare,
        independent: bool = False,
    ) -> Source:
        """Put files together, or raise `BadInputError` if they are not of one observation."""
        # A file that is described as if it were alone lists no samples for others to overlap.
        version, count = version_of(recordings), 1 if independent else len(recordings) * sender.of
        if shard.of > 1 and version is None:
            raise BadInputError(
                "Shards could not notice a change to a set whose columns are kept in other tables: "
                "give the sets that it joins, or leave out --shard."
            )
        whole, numberings = recordings[0].description_among(count), [ChunkNumbering()]
        for recording in recordings[1:]:
            first_chunk = whole.chunks
            whole, windows = whole.merged(recording.description_among(count))
            numberings.append(ChunkNumbering(first_chunk, windows))
        ours = shard.take(whole.chunks)

        def batches(spread: Spread) -> Iterator[list[Batch]]:
            for recording, numbering in zip(recordings, numberings, strict=True):
                wanted = _shifted(ours, -numbering.first_chunk)
                for lot in recording.stage(spread, wanted):
                    yield [
                        Batch(bundle.indices, bundle.read, stokes).renumbered(numbering)
                        for stokes in lot
                        for bundle in lot[stokes]
                    ]

        files = NewDelivery(
            fingerprint=fingerprint_of(recordings), description=whole, version=version or ""
        )
        return cls(whole.chunks, ours, batches, files, sender)

    @classmethod
    def from_recipe(cls, recipe: SimulationRecipe, shard: SenderShare) -> Source:
        count = simulation_of(recipe).chunk_count
        indices = shard.take(count)
        starts = range(0, len(indices), _CHUNKS_PER_BATCH)
        parts = [indices[start : start + _CHUNKS_PER_BATCH] for start in starts]
        return cls(
            count,
            indices,
            lambda _: ([Batch(p, partial(_generate_chunks, recipe, p))] for p in parts),
        )

    def rounded(self, bits: int) -> Source:
        """Describe these files as rounded to so many bits, unless that is 0."""
        if not (bits and self.files):
            return self
        whole = self.files.description
        whole = replace(whole, pointing=replace(whole.pointing, bits=bits))
        changes = {"description": whole, "fingerprint": _with_bits(self.files.fingerprint, bits)}
        return replace(self, files=self.files.model_copy(update=changes))

    @property
    def machines(self) -> int:
        """The approximate number of machines that send to this observation, senders and shards
        alike.
        """
        return self.sender.of * round(self.chunk_count / max(1, len(self.indices)))

    @property
    def is_whole(self) -> bool:
        """Whether this source holds the whole observation, so that no other sender is needed."""
        return self.sender.of == 1 and len(self.indices) == self.chunk_count


def fingerprint_of(recordings: Sequence[ChunkedFile]) -> str:
    return f"files-{checksum(*(each.fingerprint.encode() for each in recordings))}"


def _with_bits(fingerprint: str, bits: int) -> str:
    """Mark a fingerprint, so that rounded data are never resumed or reused as any others."""
    return f"{fingerprint}-rounded-to-{bits}-bits" if bits else fingerprint


def version_of(recordings: Sequence[ChunkedFile]) -> str | None:
    """Return a digest that any write to these files' data changes, or None if there is none."""
    versions = [each.version() for each in recordings]
    return None if None in versions else checksum(repr(versions).encode())


def _generate_chunks(recipe: SimulationRecipe, indices: range) -> Iterator[tuple[int, Chunk]]:
    simulation = simulation_of(recipe)
    return ((index, simulation.chunk(index)) for index in indices)


def simulation_of(recipe: SimulationRecipe) -> Simulation:
    """Return the simulation for a recipe. The last is cached, because setting it up is slow."""
    return _simulation(recipe.preset, recipe.seed, tuple(sorted(recipe.options.items())))


@lru_cache(maxsize=1)
def _simulation(preset: str, seed: int, options: tuple[tuple[str, float], ...]) -> Simulation:
    from skyfacet.simulate import Simulation

    return Simulation(preset, seed, **dict(options))


def suitable_processes(visibilities: int) -> int:
    """Choose how many processes should send this many visibilities from this machine.

    It may be more than there are cores, since each waits while the service stores its chunks.
    """
    by_cores = len(os.sched_getaffinity(0)) * 3 // 2
    by_memory = psutil.virtual_memory().available // 2 // PROCESS_BYTES
    by_work = visibilities // (VISIBILITIES_PER_FORK if may_fork() else VISIBILITIES_PER_PROCESS)
    return max(1, min(MAX_PROCESSES, by_cores, by_memory, by_work))


def require_unused(api: Api, name: str) -> None:
    with suppress(NotFoundError):
        raise _name_taken_error(api.observation(name))


def open_files(
    sources: Sequence[str | Path | ChunkedFile],
    column: str = "DATA",
    field: int | str | None = None,
    stokes: str = "I",
    processes: int | None = None,
    gains: str | Path | None = None,
    *,
    weights: str = "WEIGHT",
    pointing: Direction | None = None,
    wanted: Selection = EVERYTHING,
    template: bool = False,
    scale_weights: bool = True,
) -> list[ChunkedFile]:
    """Check files and decide their chunks, several files at once if they are many.

    Args:
        sources: Measurement Sets or MSv4s. Any that is open already is left as it is.
        column: that holds the visibilities.
        field: its number or name; needed if a file has several.
        stokes: the parameters to make, such as "IQUV".
        processes: at most. By default, as many as suit the machine.
        gains: an H5parm, by which the data are corrected as they are read. Its direction is named
            after a colon if it has several, as in "G.h5:FIELD".
        weights: WEIGHT, or SIGMA for 1 / sigma^2. Each yields to its own _SPECTRUM.
        pointing: where the antennas pointed, in J2000 radians, in place of what the files say.
        wanted: what must be usable. Other windows and files are left out if they are not.
            If it is `independent`, a file may repeat rows.
        template: accept files in which every sample is flagged, as a predict may.
        scale_weights: False if the weights are not to follow the H5parm's amplitudes.
    """
    if not sources:
        raise BadInputError("Give at least one Measurement Set.")
    paths = [each for each in sources if isinstance(each, str | Path)]
    open_one = partial(_open_if_wanted, column=column, field=field, stokes=stokes, gains=gains)
    open_one = partial(open_one, weights=weights, pointing=pointing, wanted=wanted)
    open_one = partial(open_one, scale_weights=scale_weights)
    if len(paths) < _MIN_FILES_FOR_POOL:
        opened = iter(list(map(open_one, paths)))
    else:
        width = min(len(paths), processes or suitable_processes(sys.maxsize))
        with process_pool(width) as pool:
            opened = iter(list(pool.map(open_one, paths)))
    found = [next(opened) if isinstance(each, str | Path) else each for each in sources]
    recordings = [each for each in found if not isinstance(each, str)]
    if not recordings:
        raise BadInputError(str(found[0]))
    if len({each.stokes for each in recordings}) > 1:
        raise BadInputError("Open every file with the same Stokes parameters.")
    for parameter in recordings[0].stokes if paths and not template else ():
        if all(parameter in each.weightless for each in recordings):
            which = f"{recordings[0].path}" + " and the other files" * (len(recordings) > 1)
            raise BadInputError(
                f"Every sample of Stokes {parameter} in {column} of {which} is flagged, not "
                "finite, without weight or an autocorrelation: check its flags and weights."
            )
    return recordings


def _open_if_wanted(path: str | Path, wanted: Selection, **choices: Any) -> ChunkedFile | str:
    """Open a file. If it is neither usable nor wanted, return why it is not usable."""
    from skyfacet.formats.recordings import UnwantedFileError, open_chunked_file

    try:
        file = open_chunked_file(path, wanted=wanted, **choices)
    except UnwantedFileError as error:
        return str(error)
    if file.repeated_row is not None and not wanted.independent:
        raise BadInputError(
            f"{path} repeats rows, such as row {file.repeated_row}, so they would be counted "
            "twice: flag the repeats, or if they were measured separately, `ingest --independent`."
        )
    return file


def observations_of(
    source: Source, parameters: Sequence[Stokes], name: str, owner: str
) -> dict[str, NewObservation]:
    """Make one observation of a source's files for each Stokes parameter, by name."""
    assert source.files
    senders = source.sender.of
    of_several = _with_bits(SEVERAL_SENDERS, source.files.description.pointing.bits)
    return {
        stokes_name(name, stokes): NewObservation(
            owner=owner,
            pointing=replace(source.files.description.pointing, stokes=stokes),
            fingerprint=source.files.fingerprint if senders == 1 else of_several,
            senders=senders,
        )
        for stokes in parameters
    }


@dataclass(frozen=True)
class _Destination:
    """An observation that is being sent to, with our numbering in it and the chunks it
    already had.
    """

    observation: ObservationInfo
    numbering: ChunkNumbering
    received: _ReceivedChunks


class _ReceivedChunks:
    """The set of chunk indices that the service has stored durably, held as ranges."""

    def __init__(self, progress: IngestProgress) -> None:
        self._runs = progress.received
        self._before = list(accumulate((stop - start for start, stop in self._runs), initial=0))

    def __contains__(self, index: int) -> bool:
        return self.count(range(index, index + 1)) == 1

    def count(self, indices: range) -> int:
        return self._count_below(indices.stop) - self._count_below(indices.start)

    def _count_below(self, index: int) -> int:
        begun = bisect_right(self._runs, index, key=lambda run: run[0])
        return self._before[begun] - max(0, self._runs[begun - 1][1] - index) if begun else 0


def ingest(
    api: Api,
    wanted: Mapping[str, NewObservation],
    source: Source,
    processes: int,
    progress: Progress | None,
) -> list[ObservationInfo]:
    """Send the source's chunks, and seal the observations if they then have all.

    Whatever goes wrong, the chunks that were acknowledged stay, so that it can be resumed.
    Chunks of files that the store has lost or damaged are sent again, even after sealing.
    `progress` is of the whole observation, whoever is sending the rest of it.
    """
    observations, sent = _open_all(api, wanted), 0
    is_repeat = source.is_whole and all(each.state == "sealed" for each in observations)
    if is_repeat and not source.files:
        raise _name_taken_error(observations[0])
    if nearby := nearby_urls(api.nodes(), source.machines):
        with suppress(UnavailableError):  # uploads are more patient
            given = api.connection.locate().urls  # which no node need have reported as its own
            nearby += tuple(url for url in given if _is_this_machine(urlsplit(url).hostname or url))
    try:
        destinations = _declare_all(api, observations, source)
        report = _IngestProgressReporter(api, destinations, source, progress)
        with report, closing(_send_all(api, destinations, source, processes, nearby)) as counts:
            for count in counts:
                report.add(count.done)
                sent += count.sent
    except BadInputError as error:
        # Another sender may be about to send its first chunk.
        alone = source.sender.of == 1
        kept = [each.name for each in observations if not (alone and _freed_if_empty(api, each))]
        if is_repeat or not kept:
            raise
        commands = " and ".join(f"`skyfacet abandon {name}`" for name in kept)
        raise BadInputError(
            f"{str(error).rstrip('.')}; the chunks already sent are kept, so repeat the command "
            f"to resume, or discard them with {commands}."
        ) from error
    if is_repeat and not sent:
        _require_same_description(api, observations[0], source)
        raise AlreadyIngestedError(
            f"The name {observations[0].name} is already used for these files, and their chunks "
            "are all sound: use it as it is, or choose a new name."
        )
    ended = [_seal_if_complete(api, each, source, report.gap_ends(each)) for each in observations]
    if not is_repeat and sent < source.chunk_count * len(ended) and ended[0].state == "sealed":
        _require_same_description(api, ended[0], source)  # as the first try or shard declared
    return ended


def _require_same_description(api: Api, observation: ObservationInfo, source: Source) -> None:
    """Raise if a sealed observation's files have since been edited in more than their chunks."""
    if not source.files or source.sender.of > 1:
        return
    stored = api.contents(observation.name)
    if stored.site and not source.files.description.is_stored_as(observation.pointing, stored):
        raise AlreadyIngestedError(
            "The dumps' lengths, the frequencies' frame, the antennas or the feeds have changed "
            f"since the ingest of {observation.name} began: choose a new name."
        )


def nearby_urls(nodes: Sequence[NodeInfo], senders: int) -> tuple[str, ...]:
    """Choose the nodes on this very machine, if there are senders enough to keep all nodes busy.

    That saves each chunk one trip over the network. Fewer senders do better to use every node.
    """
    urls = {node.url: node.host for node in nodes if node.url}
    # A node with no cores is there to lead, and is not expected to have a sender.
    if senders < len({node.host for node in nodes if node.url and node.cores} or {*urls.values()}):
        return ()
    return tuple(url for url, host in urls.items() if _is_this_machine(host))


def _is_this_machine(host: str) -> bool:
    with suppress(OSError), socket.socket() as probe:
        probe.bind((host, 0))
        return True
    return False


def _seal_if_complete(
    api: Api, observation: ObservationInfo, source: Source, doubtful: Iterable[int]
) -> ObservationInfo:
    """Seal the observation if every sender's chunks have arrived, and return it either way.

    The `doubtful` chunks are asked for first, since that costs far less than a list of all.
    """
    if source.is_whole:
        return api.seal(observation, source.chunk_count)
    try:
        for index in doubtful:
            api.chunk_checksum(observation, index)
    except NotFoundError:
        return observation  # whoever sends that chunk will come here afterwards
    found = api.ingest_progress(observation)
    count = found.deliveries[-1].indices.stop if found.deliveries else source.chunk_count
    if len(found.deliveries) < observation.senders or found.received != [(0, count)]:
        return observation
    return api.seal(observation, count)


class _IngestProgressReporter:
    """A reporter of a whole ingest's progress.

    While it is entered, a thread asks the service about other senders' chunks. An answer can take
    seconds, for which the sending must not wait.
    """

    def __init__(
        self, api: Api, destinations: list[_Destination], source: Source, progress: Progress | None
    ) -> None:
        self._api, self._destinations, self._source = api, destinations, source
        self._progress = progress
        # Chunks of files count only once they have been compared.
        there = (each.received.count(source.indices) for each in destinations)
        self._ours = 0 if source.files else sum(there)
        self._others = 0.0  # in units of one sender's whole delivery to one observation
        self._latest: dict[str, IngestProgress] = {}  # by the observation's id
        self._ended = threading.Event()

    def __enter__(self) -> None:
        if not self._source.is_whole:
            self._poll()
            threading.Thread(target=self._keep_polling, name="progress", daemon=True).start()

    def __exit__(self, *_: object) -> None:
        self._ended.set()

    def gap_ends(self, observation: ObservationInfo) -> list[int]:
        """Return the last chunks of the longest runs that were missing at the latest look."""
        if (found := self._latest.get(observation.id)) is None:
            return []
        count = found.deliveries[-1].indices.stop if found.deliveries else self._source.chunk_count
        edges = [0, *chain.from_iterable(found.received), count]
        gaps = sorted(map(range, edges[::2], edges[1::2]), key=len, reverse=True)
        return [gap[-1] for gap in gaps[:_PROBED_GAPS] if gap]

    def _keep_polling(self) -> None:
        """Ask less often the more senders there are, so that together they cost little."""
        senders, took = self._source.machines, 0.0
        while not self._ended.wait(max(_POLL_SECONDS, _POLL_REST * senders * took)):
            began = time.monotonic()
            self._poll()
            took = time.monotonic() - began

    def _poll(self) -> None:
        with suppress(SkyfacetError):  # the sending will meet it too, if it matters
            self._others = sum(map(self._sent_by_others, self._destinations))

    def add(self, count: int) -> None:
        self._ours += count
        source, observations = self._source, len(self._destinations)
        if not self._progress:
            return None
        if source.is_whole:
            return self._progress(self._ours, source.chunk_count * observations)
        share = (self._ours / source.chunk_count + self._others) / source.sender.of / observations
        return self._progress(round(share * _PROGRESS_STEPS), _PROGRESS_STEPS)

    def _sent_by_others(self, destination: _Destination) -> float:
        """Return the fraction of the observation that other senders have delivered.

        Each sender weighs the same, since the size of one that has not begun is unknown.
        """
        found, source = self._api.ingest_progress(destination.observation), self._source
        self._latest[destination.observation.id], received = found, _ReceivedChunks(found)
        deliveries = [each.indices for each in found.deliveries] or [range(source.chunk_count)]
        ours = received.count(_shifted(source.indices, destination.numbering.first_chunk))
        everyone = sum(received.count(each) / len(each) for each in deliveries)
        return everyone - ours / source.chunk_count


def _shifted(indices: range, by: int) -> range:
    return range(indices.start + by, indices.stop + by)


def _freed_if_empty(api: Api, observation: ObservationInfo) -> bool:
    """Free an observation's name if it has accepted no chunk.

    Returns whether it is known to be free.
    """
    try:
        api.abandon_if_empty(observation)
        api.observation(observation.name)
    except SkyfacetError as error:
        return isinstance(error, NotFoundError)
    return False


def _open_all(api: Api, wanted: Mapping[str, NewObservation]) -> list[ObservationInfo]:
    """Open the observation of each Stokes parameter, or none of them if any name is taken.

    An earlier try may have sealed some.

    One of several senders may find them all sealed: it was stopped after its last chunk.
    """
    for name, new in list(wanted.items())[1:]:
        with suppress(NotFoundError):
            if (found := api.observation(name)).fingerprint != new.fingerprint:
                raise _name_taken_error(found)
    return [api.open(name, new) for name, new in wanted.items()]


def _declare_all(
    api: Api, observations: list[ObservationInfo], source: Source
) -> list[_Destination]:
    """Declare our files to each Stokes parameter's observation, and return where their chunks go.

    Senders may reach the observations in different orders, so the first one numbers all windows.
    """
    destinations, windows = [], dict[int, int]()
    for observation in observations:
        numbering = ChunkNumbering()
        if source.files:
            description = _as_stokes(source.files.description, observation.pointing.stokes)
            description = description.renumbered(windows) if windows else description
            new = source.files.model_copy(update={"description": description})
            delivery = api.declare(observation, source.sender.number, new)
            # Only a sender of all the files' chunks compares them with those that are there.
            if len(source.indices) < source.chunk_count and delivery.version != new.version:
                raise ConflictError(
                    f"These files may have been changed or copied since the ingest of "
                    f"{observation.name} began: repeat it without --shard, which compares every "
                    f"chunk, or run `skyfacet abandon {observation.name}` and start again."
                )
            given = delivery.window_numbers
            own = {number: given[asked] for number, asked in windows.items()} or given
            numbering, windows = ChunkNumbering(delivery.first_chunk, own), windows or own
        received = _ReceivedChunks(api.ingest_progress(observation))
        destinations.append(_Destination(observation, numbering, received))
    return destinations


def _as_stokes(description: FileSetDescription, stokes: Stokes) -> FileSetDescription:
    return replace(description, pointing=replace(description.pointing, stokes=stokes))


def _send_all(
    api: Api,
    destinations: list[_Destination],
    source: Source,
    processes: int,
    nearby: tuple[str, ...],
) -> Generator[_BatchOutcome, None, None]:
    """Send every missing chunk, and yield the outcome of each batch."""
    by_stokes = {each.observation.pointing.stokes: each for each in destinations}

    def jobs(lots: Iterable[list[Batch]]) -> Iterator[SendTask]:
        for batch in chain.from_iterable(lots):
            to = by_stokes[batch.stokes]
            ours = {to.numbering.first_chunk + i for i in batch.indices if i in source.indices}
            missing = {index for index in ours if index not in to.received}
            compared = ours - missing if source.files else set()
            if missing or compared:
                yield SendTask(to.observation, batch.renumbered(to.numbering), missing, compared)

    if processes == 1:
        with _preferring(api.connection, nearby):
            yield from map(partial(_send_batch, api), jobs(source.batches(map)))
        return
    send = partial(_send_in_subprocess, api.connection.locate, api.connection.patience, nearby)
    with process_pool(processes) as pool:

        def spread(work: Callable[[Any], Any], items: Iterable[Any]) -> Iterator[Any]:
            return in_threads(lambda item: pool.submit(work, item).result(), items, processes + 2)

        yield from in_pool(pool, send, jobs(prefetched(source.batches(spread))), processes + 2)


@contextmanager
def _preferring(connection: Connection, urls: tuple[str, ...]) -> Iterator[None]:
    before, connection.preferred = connection.preferred, urls
    try:
        yield
    finally:
        connection.preferred = before


def _send_batch(api: Api, job: SendTask) -> _BatchOutcome:
    observation = job.observation

    def is_needed(index: int, chunk: Chunk) -> bool:
        if index in job.missing:
            return True
        try:
            found = api.chunk_checksum(observation, index, stored=True)
        except NotFoundError:
            return True  # the service refuses it, unless it is the chunk that was accepted
        if found != checksum(*encode_chunk(chunk, observation.pointing.bits)):
            remedy = f"run `skyfacet abandon {observation.name}` and start again"
            raise ConflictError(
                f"The data have changed since the ingest of {observation.name} began: "
                f"{remedy if observation.state == 'open' else 'choose a new name'}."
            )
        return False

    def deliver(parcel: dict[int, Chunk]) -> _BatchOutcome:
        if new := {index: chunk for index, chunk in parcel.items() if is_needed(index, chunk)}:
            api.put_chunks(observation, new)
        return _BatchOutcome(len(parcel), len(new))

    wanted = job.missing | job.compared
    chunks = (each for each in job.batch.read() if each[0] in wanted)
    parcels = list(in_threads(deliver, _group_into_requests(chunks), UPLOADS_PER_PROCESS))
    return _BatchOutcome(sum(each.done for each in parcels), sum(each.sent for each in parcels))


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


def _send_in_subprocess(
    locate: Locator, patience: float, nearby: tuple[str, ...], job: SendTask
) -> _BatchOutcome:
    with threadpool_limits(1):
        return _send_batch(_api_of_this_process(locate, patience, nearby), job)


@lru_cache(maxsize=1)
def _api_of_this_process(locate: Locator, patience: float, nearby: tuple[str, ...]) -> Api:
    """Return this sending process's client, cached so that it keeps its connections between
    batches.
    """
    api = Api(Connection(locate, patience))
    api.connection.preferred = nearby
    with suppress(UnavailableError):  # uploads are more patient
        api.nodes()
    return api


def _name_taken_error(observation: ObservationInfo) -> ConflictError:
    return ConflictError(f"The name {observation.name} is already used: choose a new name.")
