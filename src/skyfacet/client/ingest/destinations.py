"""The observations that an ingest fills: opening them, and learning what they have already."""

from __future__ import annotations

from bisect import bisect_right
from collections.abc import Mapping
from contextlib import suppress
from dataclasses import dataclass, replace
from itertools import accumulate

from skyfacet.api.schemas import (
    IngestProgress,
    NewObservation,
    ObservationInfo,
)
from skyfacet.client.api import Api
from skyfacet.client.ingest.sources import (
    ChunkNumbering,
    Source,
)
from skyfacet.data.merging import FileSetDescription
from skyfacet.data.sky import Stokes
from skyfacet.errors import (
    ConflictError,
    NotFoundError,
    SkyfacetError,
)


@dataclass(frozen=True)
class Destination:
    """An observation that is being sent to, with our numbering in it and the chunks it
    already had.
    """

    observation: ObservationInfo
    numbering: ChunkNumbering
    received: ReceivedChunks
    is_unchanged: bool  # the source is known to be just as it was when those were sent


class ReceivedChunks:
    """The set of chunk indices that the service has stored durably, held as ranges."""

    def __init__(self, progress: IngestProgress) -> None:
        self.progress, self._runs = progress, progress.received
        self._before = list(accumulate((stop - start for start, stop in self._runs), initial=0))

    def __contains__(self, index: int) -> bool:
        return self.count(range(index, index + 1)) == 1

    def count(self, indices: range) -> int:
        return self._count_below(indices.stop) - self._count_below(indices.start)

    def _count_below(self, index: int) -> int:
        begun = bisect_right(self._runs, index, key=lambda run: run[0])
        return self._before[begun] - max(0, self._runs[begun - 1][1] - index) if begun else 0


def require_unused(api: Api, name: str) -> None:
    with suppress(NotFoundError):
        raise name_taken_error(api.observation(name))


def open_all(api: Api, wanted: Mapping[str, NewObservation]) -> list[ObservationInfo]:
    """Open the observation of each Stokes parameter, or none of them if any name is taken.

    An earlier try may have sealed some.

    One of several senders may find them all sealed: it was stopped after its last chunk.
    """
    for name, new in list(wanted.items())[1:]:
        with suppress(NotFoundError):
            if (found := api.observation(name)).fingerprint != new.fingerprint:
                raise name_taken_error(found)
    return [api.open(name, new) for name, new in wanted.items()]


def declare_all(api: Api, observations: list[ObservationInfo], source: Source) -> list[Destination]:
    """Declare our files to each Stokes parameter's observation, and return where their chunks go.

    Senders may reach the observations in different orders, so the first one numbers all windows.
    """
    destinations, windows = [], dict[int, int]()
    for observation in observations:
        numbering, is_unchanged = ChunkNumbering(), True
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
            is_unchanged = bool(new.version) and delivery.version == new.version
            given = delivery.window_numbers
            own = {number: given[asked] for number, asked in windows.items()} or given
            numbering, windows = ChunkNumbering(delivery.first_chunk, own), windows or own
        received = ReceivedChunks(api.ingest_progress(observation))
        destinations.append(Destination(observation, numbering, received, is_unchanged))
    return destinations


def _as_stokes(description: FileSetDescription, stokes: Stokes) -> FileSetDescription:
    return replace(description, pointing=replace(description.pointing, stokes=stokes))


def freed_if_empty(api: Api, observation: ObservationInfo) -> bool:
    """Free an observation's name if it has accepted no chunk.

    Returns whether it is known to be free.
    """
    try:
        api.abandon_if_empty(observation)
        api.observation(observation.name)
    except SkyfacetError as error:
        return isinstance(error, NotFoundError)
    return False


def name_taken_error(observation: ObservationInfo) -> ConflictError:
    return ConflictError(f"The name {observation.name} is already used: choose a new name.")
