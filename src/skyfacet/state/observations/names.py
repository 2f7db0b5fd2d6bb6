"""An observation's name and record: finding it, and creating it."""

import uuid
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial

from skyfacet.catalog import ABSENT, Catalog, Change
from skyfacet.data.contents import Contents
from skyfacet.data.merging import FileSetDescription
from skyfacet.data.sky import Pointing, stokes_sibling_names
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.state.chunks.objects import folder
from skyfacet.state.chunks.sources import simulation_of, whole_source
from skyfacet.state.cluster.nodes import cluster_time
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.observations.keys import deleted_key, record_key
from skyfacet.state.observations.senders import DeclaredFiles, SenderFiles, Senders
from skyfacet.state.observations.source_files import SourceFiles
from skyfacet.state.records import (
    Observation,
    SimulationSpec,
    decode,
    decode_readable_entries,
    derived_id,
    encode,
)
from skyfacet.state.upkeep.intents import abandon_late_objects, intent_key
from skyfacet.store import Store, checksum, mend, write
from skyfacet.upgrades.migration import encodings


def copy_bytes(source: Observation) -> int:
    """Estimate the room that regrouping an observation takes, for the copy and for scratch."""
    plain = 12 * source.accepted.visibilities  # to which a copy widens rounded samples
    return 2 * (source.chunk_bytes + plain if source.pointing.bits else source.chunk_bytes or plain)


def copy_id(run: str, name: str, source: Observation) -> str:
    """Give the id of the observation that a run makes by regrouping. A run's id is never reused."""
    return derived_id(encode([run, name, source.id]))


def streamed_observation(name: str, owner: str, recipe: SimulationSpec) -> Observation:
    """Describe a sealed, simulated observation whose chunks are generated on demand."""
    recipe = replace(recipe, options={k: float(v) for k, v in sorted(recipe.options.items())})
    simulation = simulation_of(recipe)
    return Observation(
        name,
        uuid.uuid4().hex,
        owner,
        simulation.pointing,
        fingerprint=f"streamed-{checksum(encode(recipe))}",
        state="sealed",
        accepted=simulation.tally(),
        recipe=recipe,
        streamed=True,
    )


class Names:
    """Finds and creates the records of observations."""

    def __init__(self, catalog: Catalog, store: Store, senders: Senders) -> None:
        self._catalog = catalog
        self._store = store
        self._senders = senders
        self.files = SourceFiles(catalog, senders, self.all)

    def get(self, name: str, observation_id: str | None = None) -> Observation:
        """Return the observation of this name, which must have the id if one is given."""
        observation = self.versioned(name)[0]
        if observation_id not in (None, observation.id):
            raise NotFoundError(
                f"The observation {name} that is meant has been deleted, and other data now have "
                "its name: ingest its files again, and repeat the run."
            )
        return observation

    def all(self) -> list[Observation]:
        entries = self._catalog.scan("observations/")
        return list(decode_readable_entries(entries, partial(decode, Observation)).values())

    def versioned(
        self, name: str, observation_id: str | None = None, by: User = CLUSTER
    ) -> tuple[Observation, int]:
        """Return an observation's record and its version in the catalog.

        Raises unless it has the id `observation_id`, and the user `by` may change it.
        """
        entry = self._catalog.get(record_key(name))
        if entry is None:
            raise NotFoundError(f"There is no observation named {name}: ingest or simulate it.")
        observation = decode(Observation, entry.value)
        by.require(observation.owner, f"The observation {name}")
        if observation_id not in (None, observation.id):
            raise ConflictError(f"This ingest of {name} was abandoned: begin it again.")
        return observation, entry.version

    def is_gone(self, observation: Observation) -> bool:
        """Return whether the observation has been abandoned or deleted."""
        entry = self._catalog.get(record_key(observation.name))
        return entry is None or decode(Observation, entry.value).id != observation.id

    def open(
        self,
        name: str,
        owner: str,
        pointing: Pointing,
        fingerprint: str,
        recipe: SimulationSpec | None = None,
        contents: Contents | None = None,
        senders: int = 0,
    ) -> Observation:
        """Begin an ingest, or find one of the same source, which may already be sealed.

        With `senders`, that many must `declare` their files, and those say what it holds.
        """
        if senders and contents:
            raise BadInputError("Give either the contents or the number of senders.")
        id = uuid.uuid4().hex
        wanted = Observation(name, id, owner, pointing, fingerprint, recipe=recipe, senders=senders)
        found = self._create(replace(wanted, is_metered=True), lambda: contents)
        if contents and found.contents and found.id != id:
            for form in encodings(contents):
                mend(self._store, found.contents, form)
            if self.is_gone(found):  # its folder may have been emptied already
                self._store.delete(found.contents.key)
        return found

    def declare(
        self,
        name: str,
        sender: int,
        fingerprint: str,
        description: FileSetDescription,
        observation_id: str | None = None,
        by: User = CLUSTER,
        files_version: str = "",
    ) -> SenderFiles:
        """Give a sender's files their chunk indices. Declaring the same files again is harmless."""
        while True:
            observation, version = self.versioned(name, observation_id, by)
            observation_id, expect = observation.id, {record_key(name): version}
            if description.pointing.stokes != observation.pointing.stokes:
                raise BadInputError(
                    f"{name} holds Stokes {observation.pointing.stokes}: send that."
                )
            found = self._senders.try_to_declare(
                observation, expect, sender, fingerprint, description, files_version
            )
            if found:
                return found

    def deliveries(self, observation: Observation) -> DeclaredFiles:
        """Return the files that an observation's senders have declared so far."""
        return self._senders.deliveries(observation)

    def origin(self, observation: Observation) -> str:
        """Return a fingerprint of all of a sealed observation's source.

        That of the record says nothing if there were several senders, since none knew the rest.
        """
        if observation.senders > 1:
            return f"senders-{self._senders.digest(observation)}"
        return observation.fingerprint

    def require_own_stokes_siblings(self, name: str, owner: str) -> None:
        """Raise if another user owns a different Stokes parameter (NAME.Q, ...) of the same name.

        Two users may still pass this at the same moment, so clients compare the owners as well.
        """
        with suppress(NotFoundError):
            self.get(name)
            return  # it is being resumed
        for relative in stokes_sibling_names(name):
            with suppress(NotFoundError):
                if (other := self.get(relative).owner) != owner:
                    raise ConflictError(
                        f"The name {name} is kept for {other}, who owns {relative}: choose another."
                    )

    def reservation(self, name: str, owner: str, source: Observation, run: str) -> Change:
        """Return the change that opens the observation which a run will make by regrouping.

        No one may send to it. Until it is sealed, it counts against a quota for itself and for the
        run's scratch.
        """
        id = copy_id(run, name, source)
        fingerprint, recipe = f"regrouped-{id}", source.recipe
        wanted = Observation(name, id, owner, source.pointing, fingerprint, recipe=recipe)

        def contents() -> Contents | None:
            if any(each.id == id and each.name != name for each in self.all()):
                raise ConflictError(f"The id of {name} is taken: submit the run under a new id.")
            with suppress(ConflictError):  # the source has no contents
                return whole_source(self._store, source).contents
            return None

        wanted = replace(wanted, made_by=run, copy_of=source.copy_of or source.id)
        wanted = replace(wanted, copied_files=self.files.for_copy_of(source))
        return self._creation(replace(wanted, chunk_bytes=copy_bytes(source)), contents)[1]

    def add_streamed(self, name: str, owner: str, recipe: SimulationSpec) -> Observation:
        """Create a sealed, simulated observation whose chunks are generated on demand."""
        return self._create(streamed_observation(name, owner, recipe))

    def create(self, streamed: Observation) -> Observation:
        """Commit what `streamed_observation` has described, which may have taken long."""
        return self._create(streamed)

    def _create(
        self, wanted: Observation, contents: Callable[[], Contents | None] = lambda: None
    ) -> Observation:
        while True:
            observation, (expect, put, delete) = self._creation(wanted, contents)
            if not put or self._catalog.commit(expect, put, delete) is not None:
                return observation
            abandon_late_objects(self._catalog, delete)

    def _creation(
        self, wanted: Observation, contents: Callable[[], Contents | None]
    ) -> tuple[Observation, Change]:
        """Return the record that a name has or is to have, and the change that makes sure of it.

        The contents are asked for and stored only if the name is free.
        """
        key, wanted = record_key(wanted.name), replace(wanted, created=cluster_time(self._catalog))
        place, deleted = folder(wanted.id), deleted_key(wanted.id)
        free, intent = {key: ABSENT, deleted: ABSENT}, intent_key(place)
        while (entry := self._catalog.get(key)) is None:
            # A copy's id follows from its run's, so a late request could revive an abandoned one.
            if self._catalog.get(deleted):
                remedy = "submit the run under a new id" if wanted.made_by else "begin it again"
                raise ConflictError(f"{wanted.name} was abandoned: {remedy}.")
            if described := contents():
                if self._catalog.commit(free, {intent: b""}) is None:
                    continue
                stored = write(self._store, f"{place}contents", encode(described))
                wanted = replace(wanted, contents=stored)
            return wanted, (free, {key: encode(wanted)}, [intent] if described else [])
        found = decode(Observation, entry.value)
        if (found.fingerprint, found.owner) != (wanted.fingerprint, wanted.owner):
            raise ConflictError(f"Another observation is named {found.name}: choose a new name.")
        if found.senders != wanted.senders:
            raise ConflictError(
                f"{found.name} was opened for {found.senders} senders, not {wanted.senders}: "
                "give every sender that number, or choose a new name."
            )
        return found, ({key: entry.version}, {}, [])
