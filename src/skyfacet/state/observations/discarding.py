"""Abandoning an open observation, and deleting the objects of one that is in the trash."""

from contextlib import suppress

from skyfacet.catalog import ABSENT, Catalog, Prefix
from skyfacet.errors import ConflictError, DamagedError
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.objects import folder, object_keys
from skyfacet.state.chunks.table import ChunkTable, rows_of
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.observations.keys import (
    deleted_key,
    last_number,
    latest_key,
    marks_prefix,
    page_prefix,
    record_key,
    rows_prefix,
    stored_key,
)
from skyfacet.state.observations.names import Names
from skyfacet.state.observations.senders import Senders
from skyfacet.state.records import Observation, StoredPage, decode, encode
from skyfacet.store import Store, delete_many


class Discarding:
    """Frees observations' names and room."""

    def __init__(self, catalog: Catalog, store: Store, names: Names, senders: Senders) -> None:
        self._catalog = catalog
        self._store = store
        self._names = names
        self._senders = senders

    def abandon(self, name: str, observation_id: str | None = None, by: User = CLUSTER) -> None:
        """Discard an unfinished ingest, and free its name.

        One commit moves it to the trash, and its objects are deleted later (see `deletion`).
        With the id, a repeated call succeeds, and cannot reach a later ingest of that name.
        """
        while not (observation_id and self._catalog.get(deleted_key(observation_id))):
            observation, version = self._names.versioned(name, observation_id, by)
            if observation.state == "sealed":
                raise ConflictError(
                    f"{name} is no longer being ingested, so it cannot be abandoned."
                )
            # The run's scratch counts against a quota only through its copy.
            if observation.made_by and self._catalog.get(f"queue/{observation.made_by}"):
                raise ConflictError(
                    f"Run {observation.made_by} is making {name}: cancel that run instead."
                )
            observation_id = observation.id
            trash = {
                deleted_key(observation.id): b"",
                f"trash/{folder(observation.id)}": encode(observation),
            }
            self._catalog.commit({record_key(name): version}, trash, [record_key(name)])

    def abandon_if_empty(
        self, name: str, observation_id: str | None = None, by: User = CLUSTER
    ) -> None:
        """Free the name of an ingest that has accepted no chunk. Any other is left as it is."""
        observation, version = self._names.versioned(name, observation_id, by)
        expect = {record_key(name): version, latest_key(observation.id): ABSENT}
        if observation.state == "sealed" or observation.made_by:  # a run names its chunks last
            return
        if self._catalog.commit(expect, {}, [record_key(name)]) is None:
            return
        if observation.contents:
            self._store.delete(observation.contents.key)
        self._senders.delete(observation)

    def delete_objects(self, observation: Observation) -> None:
        """Delete the stored objects of an observation in the trash.

        Each index is deleted after what it lists, so that an interrupted deletion can be repeated.
        """
        id = observation.id
        for mark in self._catalog.scan(marks_prefix(id)):
            number = last_number(mark)
            rows = self._catalog.scan(page_prefix(id, number))
            keys = object_keys(id, rows_of(each.value for each in rows.values())["location"])
            if entry := self._catalog.get(stored_key(id, number)):
                keys += chunk_table.keys_in_page(
                    self._store, id, decode(StoredPage, entry.value).ref, number
                )
            self._delete_with_last_after(keys)
            listing = Prefix(page_prefix(id, number)), stored_key(id, number), mark
            self._catalog.commit({}, {}, listing)
        self._catalog.commit({}, {}, [Prefix(rows_prefix(id))])
        if observation.table:
            with suppress(DamagedError, ConflictError):  # an earlier try may have deleted it
                for number, page in enumerate(ChunkTable(self._store, observation.table).pages()):
                    keys = chunk_table.keys_in_page(self._store, id, page, number)
                    self._delete_with_last_after(keys)
            self._store.delete(chunk_table.spare_key(observation.table.key))
        for ref in filter(None, (observation.table, observation.contents)):
            self._store.delete(ref.key)
        self._senders.delete(observation)

    def _delete_with_last_after(self, keys: list[str]) -> None:
        """Delete objects, and the last one only once all the others are gone.

        The last may be the page that lists the others, which a second try would need.
        """
        delete_many(self._store, keys[:-1])
        delete_many(self._store, keys[-1:])
