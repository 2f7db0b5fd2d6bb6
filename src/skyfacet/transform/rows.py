"""Where the rows of a unit's chunks lie on the grid, and which of their channels are gridded."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import LARGEST_CHUNK, Chunk, Sampling, fold_signs
from skyfacet.data.neighbourhoods import WILD
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.transform import _native
from skyfacet.transform.layout import Layout

MAX_JOINED_SAMPLES = LARGEST_CHUNK
"""The most samples in chunks that are gridded together. An invert holds them until the last
comes."""

_MAX_SAMPLE_BYTES = 48  # three steps of a ray
_MAX_GAP = 0.25  # between joined sub-bands, as a share of the width of the later one


def wild_rows(uvw: NDArray[np.float64], waves: float, image: ImageGeometry) -> NDArray[np.bool_]:
    """Return a mask of the rows whose w, at `waves` wavelengths a metre, is hardly credible.

    A pass that fills no flagged samples skips the rows whose bit `weighted` is 0. That bit is of a
    whole stored row, and may always be 1. So a plan may also leave out a wild row that has no
    weight, and a gridder skips the wild rows that lie beyond its plan. No other row is left out.
    """
    return np.abs(uvw[:, 2]) > WILD * 0.5 / image.pixel / waves


class SubBand:
    """The channels of one chunk, sorted by frequency for gridding.

    Attributes:
        waves: [channel], wavelengths for each metre, in ascending order.
        channels: Where they lie among those of the `RowSet` that they belong to.
        times: [row], kept only for a model whose spectrum moves among the channels.
    """

    def __init__(
        self, frequencies: NDArray[np.float64], times: NDArray[np.float64] | None = None
    ) -> None:
        self.times = times
        ascending = bool((frequencies[1:] >= frequencies[:-1]).all())
        self._order = None if ascending else np.argsort(frequencies)
        self.waves = (frequencies if ascending else frequencies[self._order]) / SPEED_OF_LIGHT
        self.channels = range(len(frequencies))

    def count(self, counts: NDArray[np.int64]) -> NDArray[np.int64]:
        """Return how many of each row's first `counts` channels are in this sub-band."""
        return np.clip(counts - self.channels.start, 0, len(self.channels))

    def in_ascending_order(self, array: np.ndarray) -> np.ndarray:
        """Return a [row, channel] or [row, 1] array with its channels in the order of `waves`."""
        if self._order is not None and array.shape[1] > 1:
            return array.take(self._order, axis=1)
        return array if array.strides[1] == array.itemsize else np.ascontiguousarray(array)

    def room_in_ascending_order(self, out: NDArray[np.complex64]) -> NDArray[np.complex64]:
        """Return the array to degrid into: `out` itself, unless its channels need reordering."""
        return out if self._order is None else np.empty_like(out)

    def restore_order(self, ascending: NDArray[np.complex64], out: NDArray[np.complex64]) -> None:
        if self._order is not None:
            ascending.take(np.argsort(self._order), axis=1, out=out, mode="clip")


class RowSet:
    """The same rows in one or more neighbouring sub-bands, which are gridded together.

    Every ray costs some steps at its ends, so a row's sub-bands are gridded as one where they can
    be. Channel c of a row lies at `rates[row] * waves[c]`.

    Attributes:
        sub_bands: In the order of their chunks.
        waves: [channel], wavelengths for each metre of all the sub-bands, in ascending order.
        rates: [row, 3], cells of u and v and slabs of w for each of `waves`, after mirroring.
        signs: [row], -1 where a row was mirrored through the origin, and otherwise 1.
        counts: [row], how many of the ascending channels are gridded. The rest are off the grid.
            It is 0 for a row that is skipped because it has no weight.
    """

    def __init__(
        self, layout: Layout, sampling: Sampling, sub_bands: Sequence[SubBand], skip: bool
    ) -> None:
        self.sub_bands = sub_bands
        ascending, first = sorted(sub_bands, key=lambda band: band.waves[0]), 0
        for band in ascending:
            band.channels = range(first, first := first + len(band.waves))
        self.waves = np.concatenate([band.waves for band in ascending])
        self.shape = len(sampling.uvw), len(self.waves)
        self.signs = fold_signs(sampling.uvw)
        self.rates = np.empty(sampling.uvw.shape)
        for axis, scale in enumerate(layout.cells_per_wavelength):  # NumPy is slow on rows of 3
            np.multiply(sampling.uvw[:, axis], scale * self.signs, out=self.rates[:, axis])

        self._on_grid = self.counts = channels_on_grid(sampling.uvw, self.waves, layout.image.pixel)
        self.off_grid = self.shape[0] * self.shape[1] - int(self._on_grid.sum())
        self._skipped = np.empty(0, np.intp)
        if skip:
            kept = ~self._are_wild(layout, sampling)
            kept &= True if sampling.weighted_rows is None else sampling.weighted_rows
            self._skipped, self.counts = np.flatnonzero(~kept), self._on_grid * kept

    def _are_wild(self, layout: Layout, sampling: Sampling) -> NDArray[np.bool_]:
        """Return a mask of the rows that the planner has left out for their w: see `wild_rows`."""
        if (wild := wild_rows(sampling.uvw, self.waves[-1], layout.image)).any():
            # The plan's limits are whole tiles across, and whole slabs, which are centred on w.
            sizes, beyond = np.array([_native.TILE, _native.TILE, 1]), np.zeros_like(wild)
            for waves in (self.waves[0], self.waves[self._on_grid - 1, None]):
                places = np.floor(self.rates * waves + [0, 0, 0.5]) // sizes
                beyond |= ((places < layout.low // sizes) | (places > layout.high // sizes)).any(1)
            wild &= (self._on_grid > 0) & beyond
        return wild

    def check_skipped(self, weights: NDArray[np.float32]) -> None:
        """Raise if a row that was skipped as unweighted has weight after all."""
        if weights[self._skipped].any():
            raise ValueError("a row that is unweighted, or outside the plan, has weight after all")

    def off_grid_in(self, band: SubBand) -> int:
        """Count the samples of one sub-band that are off the grid."""
        samples = self.shape[0] * len(band.channels)
        return self.off_grid and samples - int(band.count(self._on_grid).sum())

    def weight_on_grid(self, band: SubBand, chunk: Chunk) -> float:
        """Sum the weights that a sub-band's chunk has on the grid."""
        if self.off_grid_in(band):
            return float(chunk.channel_weights(band.count(self._on_grid)).sum())
        return float(chunk.channel_weights().sum()) if chunk.whole else chunk.weight_sum

    def clear_ungridded(self, band: SubBand, visibilities: NDArray[np.complex64]) -> None:
        """Zero those samples of a sub-band that were not degridded.

        Its channels must be ascending.
        """
        if len(partial := np.flatnonzero(self.counts < band.channels.stop)):
            inside = np.array(band.channels) < self.counts[partial, None]
            visibilities[partial] = np.where(inside, visibilities[partial], 0)


def max_joined_samples(memory: float) -> int:
    """Return how many samples may be gridded as one set of rows, so that their rays fit in
    `memory`.
    """
    return min(MAX_JOINED_SAMPLES, int(memory // _MAX_SAMPLE_BYTES))


def row_sets(
    layout: Layout, samplings: Iterable[Sampling], skip: bool, max_samples: int, timed: bool = False
) -> Iterator[RowSet]:
    """Join consecutive chunks that hold the same rows in neighbouring sub-bands.

    Args:
        layout: The grid.
        samplings: The chunks' coordinates.
        skip: Whether to leave out rows that are known to have no weight.
        max_samples: Of chunks that are joined, as `max_joined_samples` gives it.
        timed: Whether the sub-bands are to keep their rows' times.
    """
    first: Sampling | None = None
    bands: list[SubBand] = []
    for sampling in samplings:
        band = SubBand(sampling.frequencies, sampling.times if timed else None)
        if first is not None and not _continues_row_set(first, bands, sampling, band, max_samples):
            yield RowSet(layout, first, bands, skip)
            first = None
        if first is None:
            first, bands = sampling, []
        bands.append(band)
    if first is not None:
        yield RowSet(layout, first, bands, skip)


def _continues_row_set(
    first: Sampling, bands: list[SubBand], sampling: Sampling, band: SubBand, max_samples: int
) -> bool:
    """Return whether a chunk has the rows of `first`, and channels just beyond those of `bands`."""
    channels = sum(len(each.waves) for each in (*bands, band))
    low, high = min(each.waves[0] for each in bands), max(each.waves[-1] for each in bands)
    gap = max(band.waves[0] - high, low - band.waves[-1])
    return (
        len(sampling.uvw) * channels <= max_samples
        and 0 < gap <= _MAX_GAP * (band.waves[-1] - band.waves[0])
        and np.array_equal(first.uvw, sampling.uvw)
        and np.array_equal(first.weighted_rows, sampling.weighted_rows)  # type: ignore[arg-type]
    )


def channels_on_grid(
    uvw: NDArray[np.float64], waves: NDArray[np.float64], pixel: float
) -> NDArray[np.int64]:
    """Count, for each row, the ascending channels that have max(|u|, |v|) * pixel < 1/2."""
    reach = np.maximum(np.abs(uvw[:, 0]), np.abs(uvw[:, 1]))
    counts = np.full(len(uvw), len(waves))
    if len(leaving := np.flatnonzero(reach * waves[-1] * pixel >= 0.5)):
        inside = np.outer(reach[leaving], waves) * pixel < 0.5
        counts[leaving] = np.count_nonzero(inside, axis=1)
    return counts
