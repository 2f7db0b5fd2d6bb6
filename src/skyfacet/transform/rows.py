"""Where the rows of one chunk lie on the grid, and which of their channels are to be gridded."""

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling, fold_signs
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.transform.layout import Layout


class ChunkRows:
    """The geometry of a chunk. Channel c of a row lies at `rates[row] * waves[c]`.

    Attributes:
        waves: [channel], wavelengths for each metre, in ascending order.
        rates: [row, 3], cells of u and v and slabs of w for each of `waves`, after mirroring.
        signs: [row], -1 where a row was mirrored through the origin, and otherwise 1.
        counts: [row], how many of the ascending channels are gridded. The rest are off the grid.
            It is 0 for a row that is skipped because it has no weight.
    """

    def __init__(self, layout: Layout, sampling: Sampling, skip_unweighted: bool) -> None:
        self.shape = sampling.shape
        ascending = bool(np.all(np.diff(sampling.frequencies) >= 0))
        self._order = None if ascending else np.argsort(sampling.frequencies)
        self.waves = np.sort(sampling.frequencies) / SPEED_OF_LIGHT
        self.signs = fold_signs(sampling.uvw)
        self.rates = sampling.uvw * layout.cells_per_wavelength
        self.rates *= self.signs[:, None]

        self._on_grid = self.counts = _channels_on_grid(sampling.uvw, self.waves, layout.image)
        self.off_grid = self.shape[0] * self.shape[1] - int(self._on_grid.sum())
        self._skipped = np.empty(0, np.intp)
        if skip_unweighted and sampling.weighted_rows is not None:
            self._skipped = np.flatnonzero(~sampling.weighted_rows)
            self.counts = self._on_grid * sampling.weighted_rows

    def in_ascending_order(self, array: np.ndarray) -> np.ndarray:
        """Return a [row, channel] or [row, 1] array with its channels in the order of `waves`."""
        if self._order is not None and array.shape[1] > 1:
            return array.take(self._order, axis=1)
        return array if array.strides[1] == array.itemsize else np.ascontiguousarray(array)

    def check_skipped(self, weights: NDArray[np.float32]) -> None:
        """Refuse to leave out a row that has weight after all, since it would still be counted."""
        if weights[self._skipped].any():
            raise ValueError("a row that the coordinates call unweighted has weight")

    def weight_on_grid(self, weights: NDArray[np.float32]) -> float:
        """Sum the weights of the samples on the grid. Their channels must be in ascending order."""
        if weights.shape[1] == 1:
            return float((weights[:, 0] * self._on_grid).sum())
        inside = np.arange(self.shape[1]) < self._on_grid[:, None]
        return float(weights.sum(dtype=np.float64, where=inside))

    def room_in_ascending_order(self, out: NDArray[np.complex64]) -> NDArray[np.complex64]:
        """Return the array to degrid into: `out` itself, unless its channels need reordering."""
        return out if self._order is None else np.empty_like(out)

    def finish(self, degridded: NDArray[np.complex64], out: NDArray[np.complex64]) -> None:
        """Set the samples that were not degridded to 0, and put the rest in the chunk's order."""
        partial = np.flatnonzero(self.counts < self.shape[1])
        inside = np.arange(self.shape[1]) < self.counts[partial, None]
        degridded[partial] = np.where(inside, degridded[partial], 0)
        if self._order is not None:
            degridded.take(np.argsort(self._order), axis=1, out=out, mode="clip")


def _channels_on_grid(
    uvw: NDArray[np.float64], waves: NDArray[np.float64], image: ImageGeometry
) -> NDArray[np.int64]:
    """Count, for each row, the ascending channels that have max(|u|, |v|) * pixel < 1/2."""
    reach = np.maximum(np.abs(uvw[:, 0]), np.abs(uvw[:, 1]))
    counts = np.full(len(uvw), len(waves))
    leaving = np.flatnonzero(reach * waves[-1] * image.pixel >= 0.5)
    counts[leaving] = np.count_nonzero(np.outer(reach[leaving], waves) * image.pixel < 0.5, axis=1)
    return counts
