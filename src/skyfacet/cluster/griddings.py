"""What a gridder makes of a unit, and keeps in its outbox until every facet has pulled its part."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import Chunk, Tally
from skyfacet.cluster.messages import Gridded, Job, Piece, Spent
from skyfacet.cluster.peers import MESSAGE_BYTES
from skyfacet.science.density import DensityUnit
from skyfacet.science.factors import Density, Factors
from skyfacet.science.weight_grid import WeightGrid
from skyfacet.science.weighting import NATURAL
from skyfacet.storage.records import Manifest, decode
from skyfacet.storage.store import Store, read
from skyfacet.transform import Layout, Subgrid, cut_contributions


@dataclass(frozen=True)
class SubgridImages:
    layout: Layout
    subgrids: list[Subgrid]
    images: list[NDArray[np.complex128]]
    tally: Tally

    def report(self, spent: Spent) -> Gridded:
        size = sum(image.nbytes for image in self.images)
        for_a_facet = sum(map(self.layout.contribution_bytes, self.subgrids))
        return Gridded(size, for_a_facet, len(self.images), self.tally.visibilities, spent)

    def cut(self, facets: Sequence[int], start: int) -> Piece:
        """About one message's worth of these facets' contributions, from subgrid `start` on."""
        contributions, size, stop = [], 0, start
        while stop < len(self.subgrids) and size < MESSAGE_BYTES:
            subgrid, image = self.subgrids[stop], self.images[stop]
            contributions.append(cut_contributions(self.layout, subgrid, image, facets))
            size += contributions[-1].nbytes
            stop += 1
        last = stop == len(self.subgrids)
        return Piece(self.subgrids[start:stop], contributions, self.tally, last)


@dataclass(frozen=True)
class DensityPatches:
    unit: DensityUnit

    def report(self, spent: Spent) -> Gridded:
        unit = self.unit
        return Gridded(unit.nbytes, unit.largest_cut_bytes, 1, unit.tally.visibilities, spent)

    def cut(self, facets: Sequence[int], start: int) -> Piece:
        """All at once: the facet worker's credit bounds what it asks for."""
        return Piece([], [[self.unit.cut(shard) for shard in facets]], self.unit.tally, last=True)


Gridding = SubgridImages | DensityPatches


class Preparation:
    """Turns a stored chunk into the one that a step images. It still counts as the stored one."""

    def __init__(self, store: Store, job: Job) -> None:
        self._store, self._job = store, job

    def __call__(self, chunk: Chunk) -> Chunk:
        if self._job.kind == "psf":
            ones = np.ones(chunk.sampling.shape[1], np.complex64)
            chunk = replace(chunk, visibilities=np.broadcast_to(ones, chunk.sampling.shape))
        if self._job.weighting == NATURAL:
            return chunk
        return replace(chunk, weights=self._factors.weigh(chunk), whole=chunk.tally)

    def release(self) -> None:
        """Give up the tiles that are kept."""
        vars(self).pop("_factors", None)

    @cached_property
    def _factors(self) -> Factors:
        job, store = self._job, self._store
        stored = job.density and decode(Manifest, read(store, job.density)).density
        if not stored:
            return Factors(job.weighting, job.weight_grid, None)
        grid, tiles = WeightGrid(job.layout.image, stored.shards_per_axis), stored.tiles

        def tile(index: int) -> NDArray[np.float32]:
            ref = tiles[index]
            return np.frombuffer(read(store, ref), "<f4") if ref else np.zeros(1, np.float32)

        return Factors(job.weighting, grid, Density(stored.mean, tile))
