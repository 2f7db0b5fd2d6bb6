"""Reporting a whole ingest's progress, whoever is sending the rest of it."""

from __future__ import annotations

import threading
import time
from contextlib import suppress
from itertools import chain, starmap

from skyfacet.api.schemas import (
    IngestProgress,
    ObservationInfo,
)
from skyfacet.client.api import Api
from skyfacet.client.ingest.destinations import (
    Destination,
    ReceivedChunks,
)
from skyfacet.client.ingest.sources import (
    Source,
    shifted,
)
from skyfacet.client.parallel import (
    Progress,
)
from skyfacet.errors import (
    SkyfacetError,
)

_POLL_SECONDS = 5.0  # at least, between two questions about the other senders' progress
_POLL_REST = 20  # times as long as the last such question took, for each sender
_PROBED_GAPS = 32
_PROGRESS_STEPS = 10**6


class ProgressReporter:
    """A reporter of a whole ingest's progress.

    While it is entered, a thread asks the service about other senders' chunks. An answer can take
    seconds, for which the sending must not wait.
    """

    def __init__(
        self, api: Api, destinations: list[Destination], source: Source, progress: Progress | None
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
            known = ((each, each.received.progress) for each in self._destinations)
            self._others = sum(starmap(self._sent_by_others, known))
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
            try:
                self._poll()
            except RuntimeError:  # the client may be closed once the ingest has ended
                if not self._ended.is_set():
                    raise
            took = time.monotonic() - began

    def _poll(self) -> None:
        with suppress(SkyfacetError):  # the sending will meet it too, if it matters
            self._others = sum(
                self._sent_by_others(each, self._api.ingest_progress(each.observation))
                for each in self._destinations
            )

    def add(self, count: int) -> None:
        self._ours += count
        source, observations = self._source, len(self._destinations)
        if not self._progress:
            return None
        if source.is_whole:
            return self._progress(self._ours, source.chunk_count * observations)
        share = (self._ours / source.chunk_count + self._others) / source.sender.of / observations
        return self._progress(round(share * _PROGRESS_STEPS), _PROGRESS_STEPS)

    def _sent_by_others(self, destination: Destination, found: IngestProgress) -> float:
        """Return the fraction of the observation that other senders have delivered.

        Each sender weighs the same, since the size of one that has not begun is unknown.
        """
        source = self._source
        self._latest[destination.observation.id], received = found, ReceivedChunks(found)
        deliveries = [each.indices for each in found.deliveries] or [range(source.chunk_count)]
        ours = received.count(shifted(source.indices, destination.numbering.first_chunk))
        everyone = sum(received.count(each) / len(each) for each in deliveries)
        return everyone - ours / source.chunk_count
