"""Copy: one artifact of another run, so that a branch outlives the run that it began from."""

from dataclasses import dataclass, replace
from typing import Any, Literal

from skyfacet.operations.base import Dataset, Input, Job, PassResults, Result
from skyfacet.operations.shapes import Facet, PerFacet
from skyfacet.science.calibration.gains.directions import SurveyedSky
from skyfacet.state.artifacts import ArtifactKind, Manifest, StoredGains
from skyfacet.state.images import packing_suffix
from skyfacet.store import Ref, Store, read


@dataclass(frozen=True, kw_only=True)
class Copy(PerFacet):
    """The operation that copies another run's image, density, gains or survey into this run.

    Their tiles are dealt out among the facets in turn.
    """

    original: Input
    artifact: ArtifactKind | Literal["surveyed"]
    original_kind: str
    size: int  # bytes
    without: tuple[str, ...] = ()  # the names of the directions that gains lose
    keeps_screens: bool = True

    @property
    def kind(self) -> str:
        return self.original_kind

    @property
    def makes(self) -> tuple[ArtifactKind, ...]:
        return () if self.artifact == "surveyed" else (self.artifact,)

    def result_bytes(self, data: Dataset) -> int:
        return self.size

    def prepare(self, job: Job, store: Store) -> Any:
        found = getattr(self.original.read(store), self.artifact)
        if not self.keeps_screens and found.chain:
            found = replace(found, chain=replace(found.chain, screen=None), screen_tiles=())
        return replace(found, chain=found.chain.without(self.without)) if self.without else found

    def finish(self, facet: Facet, state: Any, orders: None) -> list[Ref | None]:
        if isinstance(state, SurveyedSky):
            return []
        own = _tiles_of(state)[facet.index :: facet.job.layout.facet_count]
        return [
            tile and facet.write("copies", read(facet.store, tile), suffix=packing_suffix(tile))
            for tile in own
        ]

    def result(self, gathered: PassResults) -> Result:
        found, original = gathered.materials, self.original.read(gathered.store)
        manifest = Manifest(original.accepted, original.counted, accuracy=original.accuracy)
        if isinstance(found, SurveyedSky):
            return Result(replace(manifest, surveyed=found), found.counts)
        tiles, count = _tiles_of(found), len(found.tiles)
        for facet, copies in enumerate(gathered.parts):
            tiles[facet :: len(gathered.parts)] = copies
        screens = {"screen_tiles": tuple(tiles[count:])} if tiles[count:] else {}
        copy: dict[str, Any] = {
            self.artifact: replace(found, tiles=tuple(tiles[:count]), **screens)
        }
        return Result(replace(manifest, **copy), {})


def _tiles_of(artifact: Any) -> list[Ref | None]:
    screens = artifact.screen_tiles if isinstance(artifact, StoredGains) else ()
    return [*artifact.tiles, *screens]
