"""A gridder's share of a pass: some whole chunks, sorted into the towers that they fill."""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.errors import BadInputError
from skyfacet.transform.layout import Layout, Subgrid
from skyfacet.transform.towers import Image, Towers, Workspace
from skyfacet.transform.tracks import ChunkTracks, no_tracks

Room = Callable[[tuple[int, int]], NDArray[np.complex64]]


def _fresh(shape: tuple[int, int]) -> NDArray[np.complex64]:
    return np.empty(shape, np.complex64)


class InvertUnit:
    """Takes its chunks one at a time, and keeps only their condensed samples."""

    def __init__(
        self, layout: Layout, chunks: Iterable[Chunk], workspace: Workspace | None = None
    ) -> None:
        tracks = no_tracks(layout)
        self.tally = Tally()
        for chunk in chunks:
            part = ChunkTracks(layout, tracks, chunk.sampling, chunk.weights.max(axis=1) > 0)
            self.tally += _fill(part, chunk)
        self._towers = Towers(layout, tracks, workspace)
        self.subgrids: list[Subgrid] = self._towers.subgrids

    def grid(self, index: int) -> Image:
        """The image of one subgrid."""
        return self._towers.grid(index)


class PredictUnit:
    """The adjoint of `InvertUnit`."""

    def __init__(
        self, layout: Layout, samplings: Iterable[Sampling], workspace: Workspace | None = None
    ) -> None:
        tracks = no_tracks(layout)
        self._parts = [ChunkTracks(layout, tracks, sampling) for sampling in samplings]
        self.tally = Tally()
        for part in self._parts:
            self.tally += Tally(1, math.prod(part.shape), off_grid=part.off_grid)
        self._towers = Towers(layout, tracks, workspace)
        self.subgrids: list[Subgrid] = self._towers.subgrids
        self._waiting = set(range(len(self.subgrids)))

    def degrid(self, index: int, image: Image) -> None:
        self._towers.degrid(index, image)
        self._waiting.discard(index)

    def visibilities(self, room: Room = _fresh) -> Iterator[NDArray[np.complex64]]:
        """[row, channel] for each sampling in turn, each in an array that `room` gives."""
        if self._waiting:
            raise RuntimeError(f"{len(self._waiting)} subgrids have not been degridded")
        return (_finite(part.spill(room(part.shape))) for part in self._parts)


class ResidualUnit(PredictUnit):
    """Degrid every subgrid, subtract, then grid. The same sorted tracks serve both ways."""

    def subtract(self, pairs: Iterable[tuple[Chunk, NDArray[np.complex64]]]) -> None:
        """Load each chunk minus its array from `visibilities`, in the order of the samplings."""
        self.tally = Tally()
        for part, (chunk, values) in zip(self._parts, pairs, strict=True):
            np.subtract(chunk.visibilities, values, out=values)
            self.tally += _fill(part, replace(chunk, visibilities=values))

    def grid(self, index: int) -> Image:
        return self._towers.grid(index)


def _finite(visibilities: NDArray[np.complex64]) -> NDArray[np.complex64]:
    """Finite pixels can add up to more than single precision holds."""
    if not np.isfinite(visibilities.view(np.float32)).all():
        raise BadInputError("The model's visibilities overflow: give a model in Jy/pixel.")
    return visibilities


def _fill(part: ChunkTracks, chunk: Chunk) -> Tally:
    part.fill(chunk)
    gridded = part.weight_on_grid(chunk.weights) if part.off_grid else chunk.weight_sum
    return replace(chunk.tally, off_grid=part.off_grid, gridded_weight=Fraction(gridded))
