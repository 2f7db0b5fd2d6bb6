"""The files that an observation's samples came from, and how each was read.

An export needs that to spare the ingested column, and to use the weights that runs have used.
"""

from collections.abc import Callable
from dataclasses import replace

from skyfacet.catalog import Catalog
from skyfacet.data.merging import SourceFile
from skyfacet.errors import ConflictError
from skyfacet.state.observations.senders import Senders
from skyfacet.state.records import CopiedFiles, Observation, Run, decode, encode

_MOST_BYTES = 4096  # of a file's description in a copy's record, which every step of a run repeats


class SourceFiles:
    """Finds an observation's files. `observations` lists all that the catalog has."""

    def __init__(
        self, catalog: Catalog, senders: Senders, observations: Callable[[], list[Observation]]
    ) -> None:
        self._catalog, self._senders, self._observations = catalog, senders, observations

    def of(self, observation: Observation) -> list[SourceFile]:
        """List a sealed observation's files in the order of its chunks, or none if it had none.

        Raises:
            ConflictError: If it is a copy whose chunks cannot be matched to one file.
        """
        if not observation.made_by:
            deliveries = self._senders.deliveries(observation).each
            return [file for each in deliveries for file in each.files]
        name, found = observation.name, self._copied(observation)
        if found is None:
            raise ConflictError(
                f"{name} is a regrouped copy whose original has been deleted, so it is not known "
                "how its file was read: ingest that again, and export a run of the new observation."
            )
        if found.count > 1:
            raise ConflictError(
                f"{name} is a regrouped copy that mixes the rows of {found.count} files, so it "
                "cannot be written to them: export a run of the observation that was ingested."
            )
        return [replace(found.only, chunks=observation.accepted.chunks)] if found.only else []

    def for_copy_of(self, source: Observation) -> CopiedFiles | None:
        """Return what the record of a new copy keeps. With None, its original is asked instead."""
        found = self._copied(source)
        return found if found and len(encode(found)) <= _MOST_BYTES else None

    def _copied(self, observation: Observation) -> CopiedFiles | None:
        if not observation.made_by:
            files = self.of(observation)
            return CopiedFiles(len(files), files[0] if len(files) == 1 else None)
        if observation.copied_files or observation.recipe:
            return observation.copied_files or CopiedFiles()
        entry = self._catalog.get(f"runs/{observation.made_by}")
        source = decode(Run, entry.value).observation if entry else None
        if source and not (source.senders or source.made_by):
            return CopiedFiles()
        ids = {observation.copy_of, source and source.id}
        earlier = (self._copied(each) for each in self._observations() if each.id in ids)
        return next(filter(None, earlier), None)
