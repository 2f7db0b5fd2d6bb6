"""An ingest from its opening to its seal. It can be repeated after any interruption."""

from __future__ import annotations

from collections.abc import Iterable, Mapping
from contextlib import closing, suppress
from urllib.parse import urlsplit

from skyfacet.api.schemas import (
    NewObservation,
    ObservationInfo,
)
from skyfacet.client.api import Api
from skyfacet.client.ingest.destinations import (
    declare_all,
    freed_if_empty,
    name_taken_error,
    open_all,
    require_unused,
)
from skyfacet.client.ingest.opening import open_files
from skyfacet.client.ingest.progress import ProgressReporter
from skyfacet.client.ingest.sending import (
    is_this_machine,
    nearby_urls,
    send_all,
    suitable_processes,
)
from skyfacet.client.ingest.sources import (
    SEVERAL_SENDERS,
    SenderShare,
    Source,
    observations_of,
    simulation_of,
)
from skyfacet.client.parallel import (
    Progress,
)
from skyfacet.errors import (
    AlreadyIngestedError,
    BadInputError,
    NotFoundError,
    UnavailableError,
)

__all__ = [
    "SEVERAL_SENDERS",
    "SenderShare",
    "Source",
    "ingest",
    "nearby_urls",
    "observations_of",
    "open_files",
    "require_unused",
    "simulation_of",
    "suitable_processes",
]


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
    with api.connection.among(max(source.machines, 1)):
        return _ingest(api, wanted, source, processes, progress)


def _ingest(
    api: Api,
    wanted: Mapping[str, NewObservation],
    source: Source,
    processes: int,
    progress: Progress | None,
) -> list[ObservationInfo]:
    observations, sent = open_all(api, wanted), 0
    is_repeat = source.is_whole and all(each.state == "sealed" for each in observations)
    if is_repeat and not source.files:
        raise name_taken_error(observations[0])
    if nearby := nearby_urls(api.nodes(), source.machines):
        with suppress(UnavailableError):  # uploads are more patient
            given = api.connection.locate().urls  # which no node need have reported as its own
            nearby += tuple(url for url in given if is_this_machine(urlsplit(url).hostname or url))
    try:
        destinations = declare_all(api, observations, source)
        report = ProgressReporter(api, destinations, source, progress)
        with report, closing(send_all(api, destinations, source, processes, nearby)) as counts:
            for count in counts:
                report.add(count.done)
                sent += count.sent
    except BadInputError as error:
        # Another sender may be about to send its first chunk.
        alone = source.sender.of == 1
        kept = [each.name for each in observations if not (alone and freed_if_empty(api, each))]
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
