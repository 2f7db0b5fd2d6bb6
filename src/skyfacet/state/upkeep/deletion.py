"""Deleting runs, observations and models: one commit hides a thing, and its objects go later.

Each thing is known here by its folder in the store. A submission and a deletion each look for
the other, and then commit expecting that none has come since they looked, so one of two loses:

              looks for                        expects        rewrites
submission    `deleted/FOLDER`, for its needs  `deletions`    their `use_key`s
deletion      a run that uses the folder       its `use_key`  `deletions`

The deletion also moves the thing's record to `trash/FOLDER`, where it stays until the last object
has gone. Objects are deleted by the names in that record, because a listing may omit some.

A deletion asks the index for such runs. No object goes until the runs' own records have agreed.
"""

import logging
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from skyfacet.catalog import ABSENT, Catalog, Change, delete_all
from skyfacet.errors import ConflictError, DamagedError, NotFoundError, UnreadableError
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.changes import marking
from skyfacet.state.chunks import objects as chunk_objects
from skyfacet.state.cluster.users import User
from skyfacet.state.images.models import Models
from skyfacet.state.index import Index
from skyfacet.state.observations import Observations
from skyfacet.state.records import Observation, Run, decode
from skyfacet.state.runs import ACTIVE, Runs, folder, folders_in_use, use_key
from skyfacet.state.runs.keys import kept_key
from skyfacet.state.upkeep.lineage import Lineage
from skyfacet.state.upkeep.users import RecordedUsers, records_of
from skyfacet.store import Store, delete_many

log = logging.getLogger(__name__)

SWEEP_SECONDS = 5.0
"""The delay before deleting an ended run's leftovers, by when its writes and reads are over."""


def _was_said_to_be_unused(place: str, record: bytes) -> bool:
    """Tell whether this trash was deleted on the index's word, and not abandoned."""
    with suppress(UnreadableError):
        if place.startswith("observations/"):
            return decode(Observation, record).state == "sealed"
    return bool(record)


class Deletion:
    """The deletion of runs, observations and models. Any process may repeat any step of it.

    With `unless_used`, a thing is kept for a run that has ended too.
    """

    def __init__(self, catalog: Catalog, store: Store) -> None:
        self._catalog = marking(catalog)
        self._store = store
        self._runs = Runs(catalog, store)
        self._index = Index(self._runs)
        self.lineage = Lineage(catalog)
        self._in_queue, self._ever = (
            RecordedUsers(catalog, "queue/"),
            RecordedUsers(catalog, "runs/"),
        )

    def delete_run(self, id: str, by: User, unless_used: bool = False) -> None:
        def attempt() -> Change:
            run, version = self._runs.versioned_or_placeholder(id)
            by.require(run.owner, f"Run {id}")
            if run.state in ACTIVE:
                raise ConflictError(f"Run {id} has not ended: cancel it first.")
            keys = [f"runs/{id}", f"sweep/{id}", kept_key(id)]
            return {f"runs/{id}": version}, {}, keys

        self._delete(folder(id), f"runs/{id}", f"run {id}", attempt, unless_used)

    def delete_observation(self, name: str, id: str, by: User, unless_used: bool = False) -> None:
        """Delete a sealed observation that no run needs.

        The id keeps a late repeat of the request away from a new observation of the same name.
        """
        place, key = chunk_objects.folder(id), f"observations/{name}"

        def attempt() -> Change:
            observation, version = Observations(self._catalog, self._store).versioned(name, id, by)
            if observation.state == "open":
                raise ConflictError(f"{name} is still being ingested: abandon it instead.")
            return {key: version}, {}, [key]

        self._delete(place, key, name, attempt, unless_used)

    def delete_model(self, id: str, by: User, unless_used: bool = False) -> None:
        models = Models(self._catalog, self._store)
        key = f"models/{id}"
        attempt = partial(models.deletion_change, id, by)
        self._delete(f"{key}/", key, f"the model {id}", attempt, unless_used)

    def list_deleted_folders(self) -> list[str]:
        """List the folders of deleted runs, observations and models that may still hold objects."""
        return [key.removeprefix("trash/") for key in self._catalog.scan("trash/")]

    def empty(self, place: str) -> None:
        """Delete the stored objects of a deleted run, observation or model, and any orphans beside
        them.
        """
        if entry := self._catalog.get(f"trash/{place}"):
            users = self._ever if place.startswith("observations/") else self._in_queue
            if _was_said_to_be_unused(place, entry.value) and (
                user := users.any_of(place, entry.version)
            ):
                log.error("%s is kept for run %s, which the index overlooked", place, user)
                return
            with suppress(UnreadableError):
                self._delete_named(place, entry.value)
        delete_many(self._store, self._store.keys(place))
        if place.startswith("runs/"):
            for prefix in ("predicted/", "steps/"):
                keys = self._catalog.versions(place.replace("runs/", prefix, 1))
                delete_all(self._catalog, list(keys))
        self._catalog.commit({}, {}, [f"trash/{place}"])

    def sweep_run(self, id: str) -> None:
        """Delete the objects that an ended run wrote but its record does not refer to."""
        self._discard_unfinished_copy(self._runs.get(id))
        self._runs.sweep(id)

    def free_names(self) -> None:
        """Free the names of the copies that ended regroupings have left, ahead of their sweep."""
        for _, run, _ in records_of(self._catalog, self._runs.unswept()):
            if run:
                self._discard_unfinished_copy(run)

    def _discard_unfinished_copy(self, run: Run) -> None:
        """Abandon the observation that an ended regrouping was making, unless it is complete."""
        if run.kind == "regroup" and run.state not in ACTIVE:
            name, id = (run.step.operation[each] for each in ("copy_name", "copy_id"))
            observations = Observations(self._catalog, self._store)
            with suppress(ConflictError, NotFoundError, DamagedError):
                observations.recover_copy(name, id, partial(self._needs_copy, run))
            with suppress(ConflictError, NotFoundError):
                observations.abandon(name, id)
            self.empty_if_deleted(chunk_objects.folder(id))  # gridders may have written since

    def _needs_copy(self, run: Run, is_whole: bool) -> bool:
        """Return whether to seal a copy that an ended regrouping had finished but not sealed.

        A restored catalog may have forgotten the seal, and the source may have been deleted since.
        So it is discarded only if it is cancelled or lacks chunks, and its source is still there.
        """
        source, observations = run.observation, Observations(self._catalog, self._store)
        with suppress(ConflictError, NotFoundError, DamagedError):
            harm = observations.find_damage(source.name, read_all=False, id=source.id)
            return (is_whole and run.state != "cancelled") or any(harm)
        return True

    def empty_if_deleted(self, place: str) -> None:
        """Empty a folder again if it has been deleted, to remove what a late writer has
        put there.
        """
        if self._catalog.get(f"deleted/{place}"):
            self.empty(place)

    def _delete_named(self, place: str, record: bytes) -> None:
        if place.startswith("runs/"):
            self._discard_unfinished_copy(decode(Run, record))  # it may not have been swept
            self._runs.delete_objects(record)
        elif place.startswith("observations/"):
            observation = decode(Observation, record)
            if observation.state == "open":
                self._runs.fail_followers(observation)
            Observations(self._catalog, self._store).delete_objects(observation)
        else:
            tiles = filter(None, decode(StoredImage, record).tiles)
            delete_many(self._store, (tile.key for tile in tiles))

    def _require_unused(self, place: str, what: str) -> dict[str, int]:
        """Return what the deletion must expect, since the index may be cleared while it is read."""
        view = self._index.view()
        for id, run, ticket in records_of(self._catalog, view.possible_users(place)):
            if place in folders_in_use(run, None):
                raise ConflictError(f"Run {id} predicts for {what}: delete that run first.")
            if ticket and (ticket.needs is None or place in folders_in_use(run, ticket)):
                raise ConflictError(f"Run {id} needs {what}: wait for it, or cancel it.")
        return view.basis

    def _delete(
        self, place: str, key: str, what: str, attempt: Callable[[], Change], unless_used: bool
    ) -> None:
        """Move a record to the trash in one commit, unless a queued run needs what it describes.

        `attempt` checks the record at `key`, and returns the change that hides it.
        """
        while self._catalog.get(f"deleted/{place}") is None:
            used = self._catalog.get(use_key(place))
            try:
                expect, put, delete = attempt()
            except (NotFoundError, ConflictError):
                if self._catalog.get(f"deleted/{place}"):  # an earlier attempt has just arrived
                    return
                raise
            basis = self._require_unused(place, what)
            if unless_used and (users := self.lineage.users_of(place)):
                raise ConflictError(f"Run {users[0]} has used {what}, and remains.")
            record = self._catalog.get(key)
            trash = {f"trash/{place}": record.value if record else b""}
            self._catalog.commit(
                {**expect, **basis, use_key(place): used.version if used else ABSENT},
                put | trash | dict.fromkeys([f"deleted/{place}", "deletions"], b""),
                delete,
            )
