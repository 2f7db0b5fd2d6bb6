"""A work unit that is gridded into several sub-bands, each visibility into its own alone.

Chunks are cut at the sub-bands' edges, and each sub-band's pieces make a `Unit` of their own. A
model is degridded for whole chunks, by one more unit, since it is smooth across the edges. If all
the chunks lie in one sub-band, a single `Unit` does both, and needs its geometry and memory once.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import replace
from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.data.spectra import MOMENTS, TaylorTerms, band_of
from skyfacet.transform.layout import Layout, Subgrid
from skyfacet.transform.rows import channels_on_grid
from skyfacet.transform.towers import Image, Workspace
from skyfacet.transform.units import DEFAULT_MEMORY, Unit

SUB_BAND_STORES = 2
"""All the sub-bands together are given as much of a unit's memory as this many terms of a model."""

Channels = slice | NDArray[np.intp]


class SubBandUnit:
    """A work unit whose `invert` makes subgrid images for each sub-band that its chunks reach.

    Args:
        layout: The grid of the pass.
        samplings: The coordinates of every chunk.
        edges: Of the sub-bands, in Hz, ascending.
        predicts: Whether `model` will be used.
        workspace: Memory to reuse from earlier units.
        memory: The most bytes to hold in waiting samples and their cells, as for a `Unit`.
        check: Called between long steps. It may raise, to give the unit up.
        terms: The form of the model's spectrum, if it has one.
        model_memory: The bytes for keeping a model's images, as for a `Unit`.

    Attributes:
        model: The unit that degrids the model, if `predicts`.
        subgrids: The subgrids that the samples fill, each with its sub-band as `image_plane`.
        store_bytes: How much of the workspace's buffer for samples it takes.
        tally: What `invert` has counted, with each sub-band's sums of weights.
    """

    def __init__(
        self,
        layout: Layout,
        samplings: Sequence[Sampling],
        edges: Sequence[float],
        predicts: bool = False,
        workspace: Workspace | None = None,
        memory: int = DEFAULT_MEMORY,
        check: Callable[[], None] = lambda: None,
        terms: TaylorTerms | None = None,
        model_memory: int = 0,
    ) -> None:
        self._edges, self._pixel, self.tally = edges, layout.image.pixel, Tally()
        workspace, self.model = workspace or Workspace(), None
        self._cuts = [list(_channels_by_band(edges, each.frequencies)) for each in samplings]
        pieces: dict[int, list[Sampling]] = {}
        for sampling, cuts in zip(samplings, self._cuts, strict=True):
            for band, channels in cuts:
                pieces.setdefault(band, []).append(_piece_of_sampling(sampling, channels))
        self._units: dict[int, Unit] = {}
        of_model = check, terms, model_memory
        if predicts and len(pieces) == 1:
            self.model = Unit(layout, samplings, "both", workspace, memory, *of_model)
            self._units[pieces.popitem()[0]] = self.model
        elif predicts:
            count = terms.count if terms else 1
            share = memory * count // (count + SUB_BAND_STORES)
            self.model = Unit(layout, samplings, "subtract", workspace, share, *of_model)
            workspace = workspace.beyond(self.model.store_bytes)
            memory -= min(share, self.model.store_bytes)

        sizes = {band: sum(np.prod(x.shape).item() for x in own) for band, own in pieces.items()}
        for band in sorted(pieces):  # what one does not need is left for the others
            share = memory * sizes[band] // sum(sizes.values())
            means = workspace, share, check, None, 0 if predicts else model_memory // len(pieces)
            unit = self._units[band] = Unit(layout, pieces[band], "invert", *means)
            workspace = workspace.beyond(unit.store_bytes)
            memory -= min(share, unit.store_bytes)
            del sizes[band]
        self.store_bytes = sum(e.store_bytes for e in {self.model, *self._units.values()} if e)
        self.subgrids: list[Subgrid] = [
            replace(subgrid, image_plane=band)
            for band, unit in self._units.items()
            for subgrid in unit.subgrids
        ]

    def invert(self, chunks: Iterable[Chunk]) -> list[Image]:
        """Grid the chunks, which come in the order of the samplings, and are not kept.

        Returns:
            The [y, x] image of each subgrid.
        """
        sums, tally = np.zeros((len(self._edges) - 1, MOMENTS)), Tally()
        for unit in self._units.values():
            unit.begin_invert()
        for chunk, cuts in zip(chunks, self._cuts, strict=True):
            tally += chunk.tally
            sums += band_sums_of(chunk, self._edges, self._pixel)
            for band, channels in cuts:
                whole = len(cuts) == 1 and chunk.counted_as(Tally())
                self._units[band].add(whole or _piece_of_chunk(chunk, channels))
        images = [image for unit in self._units.values() for image in unit.finish_invert()]

        gridded, off_grid = Fraction(0), 0
        for band, unit in self._units.items():
            sums[band, 0] = float(unit.tally.gridded_weight)  # by which its image is divided
            gridded, off_grid = gridded + unit.tally.gridded_weight, off_grid + unit.tally.off_grid
        band_sums = tuple(sums.ravel().tolist())
        self.tally = replace(tally, off_grid=off_grid, gridded_weight=gridded, band_sums=band_sums)
        return images


def band_sums_of(chunk: Chunk, edges: Sequence[float], pixel: float) -> NDArray[np.float64]:
    """Return a chunk's share of a tally's `band_sums`, as [band, moment].

    Args:
        chunk: The samples, with their imaging weights.
        edges: Of the bands, in Hz, ascending.
        pixel: The image's scale in radians, which says what is on the grid.
    """
    frequencies, sums = chunk.sampling.frequencies, np.zeros((len(edges) - 1, MOMENTS))
    bands = band_of(edges, frequencies)
    offsets = frequencies / (np.add(edges[:-1], edges[1:]) / 2)[bands] - 1
    counts = channels_on_grid(chunk.sampling.uvw, np.sort(frequencies) / SPEED_OF_LIGHT, pixel)
    terms = chunk.channel_weights(counts)
    for moment in range(MOMENTS):
        sums[:, moment], terms = np.bincount(bands, terms, len(sums)), terms * offsets
    return sums


def _channels_by_band(
    edges: Sequence[float], frequencies: NDArray[np.float64]
) -> Iterator[tuple[int, Channels]]:
    """Yield each sub-band that a chunk reaches, with the chunk's channels that lie in it."""
    bands = band_of(edges, frequencies)
    for band in np.unique(bands).tolist():
        own = np.flatnonzero(bands == band)
        first, stop = int(own[0]), int(own[-1]) + 1
        yield band, slice(first, stop) if stop - first == len(own) else own


def _piece_of_sampling(sampling: Sampling, channels: Channels) -> Sampling:
    return replace(sampling, frequencies=sampling.frequencies[channels])


def _piece_of_chunk(chunk: Chunk, channels: Channels) -> Chunk:
    """Return some of a chunk's channels. The piece has no tally, as the chunk is counted whole."""
    weights = chunk.weights[:, channels] if chunk.weights.shape[1] > 1 else chunk.weights
    return replace(
        chunk,
        sampling=_piece_of_sampling(chunk.sampling, channels),
        visibilities=chunk.visibilities[:, channels],
        weights=weights,
        whole=Tally(),
    )
