"""Copy: one artifact of another run, so that a branch outlives the run that it began from."""

from dataclasses import dataclass, replace
from typing import Any

from skyfacet.operations.base import Dataset, Facet, Input, Job, PassResults, PerFacet, Result
from skyfacet.state.artifacts import ArtifactKind, Manifest
from skyfacet.store import Ref, Store, read


@dataclass(frozen=True, kw_only=True)
class Copy(PerFacet):
    """The operation that copies another run's image, density or gains into this run.

    They are dealt out among the facets in turn.
    """

    original: Input
    artifact: ArtifactKind
    original_kind: str
    size: int  # bytes

    @property
    def kind(self) -> str:
        return self.original_kind

    @property
    def makes(self) -> tuple[ArtifactKind, ...]:
        return (self.artifact,)

    def result_bytes(self, data: Dataset) -> int:
        return self.size

    def prepare(self, job: Job, store: Store) -> Any:
        return getattr(self.original.read(store), self.artifact)

    def finish(self, facet: Facet, state: Any, orders: None) -> list[Ref | None]:
        own = state.tiles[facet.index :: facet.job.layout.facet_count]
        return [tile and facet.write("copies", read(facet.store, tile)) for tile in own]

    def result(self, gathered: PassResults) -> Result:
        tiles, original = list(gathered.materials.tiles), self.original.read(gathered.store)
        for facet, copies in enumerate(gathered.parts):
            tiles[facet :: len(gathered.parts)] = copies
        copy: dict[str, Any] = {self.artifact: replace(gathered.materials, tiles=tuple(tiles))}
        manifest = Manifest(original.accepted, original.counted, accuracy=original.accuracy, **copy)
        return Result(manifest, {})
