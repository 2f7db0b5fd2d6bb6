"""What a gridder makes of a unit, and keeps in its outbox until every facet has pulled its part."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.scheduler.messages import Gridded, Job, Piece, Spent
from skyfacet.science.calibration import Solving
from skyfacet.science.calibration.gain_sums import UnitSums
from skyfacet.science.calibration.gain_table import GainTable
from skyfacet.science.thermal_noise import NoiseSums
from skyfacet.science.weighting import NATURAL
from skyfacet.science.weighting.density import DensityUnit
from skyfacet.science.weighting.factors import Density, Factors
from skyfacet.science.weighting.weight_grid import WeightGrid
from skyfacet.state.gains import open_gains
from skyfacet.state.records import Manifest, decode
from skyfacet.store import Store, read
from skyfacet.transform import Layout, Subgrid, cut_contributions
from skyfacet.workers.peers import MESSAGE_BYTES


@dataclass(frozen=True)
class SubgridImages:
    layout: Layout
    subgrids: list[Subgrid]
    images: list[NDArray[np.complex128]]
    tally: Tally
    noise: NoiseSums | None = None

    def report(self, spent: Spent) -> Gridded:
        size = sum(image.nbytes for image in self.images)
        for_a_facet = sum(map(self.layout.contribution_bytes, self.subgrids))
        visibilities = self.tally.visibilities
        return Gridded(size, for_a_facet, len(self.images), visibilities, spent, self.noise)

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


@dataclass(frozen=True)
class ImagesAndTerms:
    """The terms of the sums for gains follow the last subgrid, so a facet gets both or neither."""

    images: SubgridImages
    sums: UnitSums

    def report(self, spent: Spent) -> Gridded:
        report, sizes = self.images.report(spent), self.sums.cut_bytes
        return replace(
            report,
            image_bytes=report.image_bytes + sum(sizes),
            contribution_bytes=report.contribution_bytes + max(sizes),
        )

    def cut(self, facets: Sequence[int], start: int) -> Piece:
        piece = self.images.cut(facets, start)
        if piece.last:
            piece.contributions.append([self.sums.cut(shard) for shard in facets])
        return piece


Gridding = SubgridImages | DensityPatches | ImagesAndTerms


class Preparation:
    """Turns a stored chunk into the one that a step images. It still counts as the stored one."""

    def __init__(self, store: Store, job: Job) -> None:
        self._store, self._job = store, job

    def __call__(self, chunk: Chunk) -> Chunk:
        chunk = self.corrected(chunk)
        if self._job.kind == "psf":
            ones = np.ones(chunk.sampling.shape[1], np.complex64)
            chunk = replace(chunk, visibilities=np.broadcast_to(ones, chunk.sampling.shape))
        if self._job.weighting == NATURAL:
            return chunk
        return replace(chunk, weights=self._factors.weigh(chunk), whole=chunk.tally)

    def corrected(self, chunk: Chunk) -> Chunk:
        gains = self._gains
        return gains.correct(chunk) if gains else chunk

    def new_sums(self) -> UnitSums:
        return UnitSums(self._solving, self._job.layout.facet_count)

    def release(self) -> None:
        """Give up the tiles that are kept."""
        for name in ("_factors", "_gains", "_solving"):
            vars(self).pop(name, None)

    @cached_property
    def _gains(self) -> GainTable | None:
        stored = self._job.gains and decode(Manifest, read(self._store, self._job.gains)).gains
        return open_gains(self._store, stored) if stored else None

    @cached_property
    def _solving(self) -> Solving:
        assert self._job.solve
        return decode(Solving, read(self._store, self._job.solve))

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
