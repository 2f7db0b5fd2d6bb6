"""Which runs use a folder, by their own records. Objects are never deleted on the index's word."""

import threading
from collections.abc import Iterable, Iterator
from contextlib import suppress
from itertools import islice
from typing import Literal

from skyfacet.catalog import MAX_KEYS, Catalog
from skyfacet.errors import UnreadableError
from skyfacet.state.records import QueueEntry, Run, decode
from skyfacet.state.runs import decode_ticket, folders_in_use


def records_of(
    catalog: Catalog, ids: Iterable[str]
) -> Iterator[tuple[str, Run | None, QueueEntry | None]]:
    """Yield each id with its run's own record and its ticket, or None for what cannot be read."""
    ids = iter(ids)
    while batch := list(islice(ids, MAX_KEYS // 2)):
        found = catalog.get_many([f"{kind}/{id}" for id in batch for kind in ("runs", "queue")])
        for id in batch:
            record, ticket, run = found.get(f"runs/{id}"), found.get(f"queue/{id}"), None
            with suppress(UnreadableError):
                run = decode(Run, record.value) if record else None
            yield id, run, decode_ticket(ticket) if ticket else None


class RecordedUsers:
    """The runs that use each folder. It reads a record again only if that has changed.

    Safe to share between threads.
    """

    def __init__(self, catalog: Catalog, among: Literal["runs/", "queue/"]) -> None:
        """Look among all runs, or only the unfinished, whose tickets change if their needs do."""
        self._catalog, self._among, self._lock = catalog, among, threading.Lock()
        self._folders: dict[str, set[str]] = {}  # by the id of each run that uses any
        self._read_to = 0  # no record has been overlooked that had this version or less

    def any_of(self, place: str, deleted: int) -> str | None:
        """Return a run that uses a folder, which was put in the trash by the commit `deleted`.

        No run can begin to use it after that, so one reading serves for many deletions.
        """
        with self._lock:
            if deleted > self._read_to or self._find(place):
                self._read()
            return self._find(place)

    def _find(self, place: str) -> str | None:
        return next((id for id, folders in self._folders.items() if place in folders), None)

    def _read(self) -> None:
        trash, records = self._catalog.versions("trash/"), self._catalog.versions(self._among)
        versions = {key.removeprefix(self._among): version for key, version in records.items()}
        changed = (id for id, version in versions.items() if version > self._read_to)
        folders = {id: each for id, each in self._folders.items() if id in versions}
        for id, run, ticket in records_of(self._catalog, changed):
            folders[id] = folders_in_use(run, ticket)
        self._folders = {id: each for id, each in folders.items() if each}
        self._read_to = max([self._read_to, *trash.values(), *versions.values()])
