"""From a stored chunk to its residual: correct it, subtract the sky, and reject outliers."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.neighbourhoods import Region, neighbourhoods
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.science.calibration.chain import Visibilities
from skyfacet.science.calibration.gain_table import (
    ChainTable,
    CorrectedRows,
    GainTable,
    row_blocks,
    without_flagged_rows,
)
from skyfacet.science.calibration.outliers import find_outliers


class ResidualRows(NamedTuple):
    """One block of a chunk's residuals, as a solver wants them. Arrays are [row, channel]."""

    number: int | None  # among the chunk's blocks, or None if it is of a chunk that is halved
    sampling: Sampling
    residuals: Visibilities  # all finite
    weights: NDArray[np.float32]  # 0 off the grid and for outliers, but not for flagged gains
    model: Visibilities
    corrected: CorrectedRows
    heard: NDArray[np.float32]  # the weights with those of the outliers


class Residuals(NamedTuple):
    """A chunk's residuals, with its stored weights except where a gain is flagged."""

    chunk: Chunk
    outliers: NDArray[np.bool_] | None = None  # [row, channel], which a solver must leave out
    rejected: int = 0  # samples whose residual was set to 0


@dataclass(frozen=True)
class Subtraction:
    """The steps that turn a pass's stored chunks into residuals."""

    image: ImageGeometry
    gains: GainTable | None = None
    outliers: float = 0.0  # the threshold of `find_outliers`, or 0 to keep every sample
    only_outliers: bool = False  # it is the other residuals that are set to 0
    min_uv: float = 0.0
    """Wavelengths. A shorter sample keeps its residual, which may be sky that the model lacks."""
    by_parts: bool = False
    """Whether to use the rule of earlier versions, so as to find again what their runs rejected.

    It compared all the samples that it was given with each other, and kept long bursts."""
    by_sizes: bool = False
    """Likewise for the rule that came next. It judged a row that has few neighbours by its stored
    size alone, and took their gains to be 1."""

    def residuals(
        self,
        stored: Chunk,
        model: Visibilities | None,
        observe: Callable[[ResidualRows], None] | None = None,
    ) -> Residuals:
        """Return the corrected data minus the model.

        Args:
            stored: The chunk, whose tally the result keeps.
            model: [row, channel], Jy. It is overwritten, unless there are outliers to look for.
            observe: Is given each block of rows, if the gains are a chain.
        """
        chain = self.gains if isinstance(self.gains, ChainTable) else None
        chunk = self.gains.correct(stored) if self.gains and not chain else stored
        if not (chain or self.outliers):
            if model is None:
                return Residuals(chunk)
            chunk = chunk.with_gain_factors_applied()
            difference = np.subtract(chunk.visibilities, model, out=model)
            return Residuals(replace(chunk, visibilities=difference))

        chunk, shape, rejected = chunk.with_gain_factors_applied(), chunk.sampling.shape, 0
        out, good = np.empty(shape, np.complex64), np.ones((shape[0], 2), bool)
        outliers = np.zeros(shape, bool) if self.outliers else None
        for number, rows, channels in self._blocks(stored):
            block = chunk.take(rows, channels)
            block = replace(block, visibilities=np.ascontiguousarray(block.visibilities))
            sky = None if model is None else np.ascontiguousarray(model[rows, channels])
            corrected = CorrectedRows(block.visibilities, good[rows])
            corrected = chain.correct_rows(block) if chain else corrected
            good[rows], weights = corrected.good, self._weights_on_grid(block)
            residuals = np.empty(block.sampling.shape, np.complex64)
            np.subtract(corrected.visibilities, 0 if sky is None else sky, out=residuals)
            if not np.isfinite(residuals.view(np.float32)).all():
                residuals[weights == 0] = 0
            found, heard = None, weights
            if outliers is not None:
                uvw, antennas = block.sampling.uvw, block.sampling.antennas
                labels = block.sampling.times, None if self.by_parts else antennas
                levels = None if self.by_parts else partial(self._levels, stored, rows, block)
                found = find_outliers(residuals, weights, sky, uvw, self.outliers, *labels, levels)
                outliers[rows, channels], weights = found.samples, weights * ~found.samples
            if observe and sky is not None:
                own = residuals, weights, sky, corrected, heard
                observe(ResidualRows(number, block.sampling, *own))
            if found:
                if self.min_uv:
                    samples = found.samples | (found.rows[:, None] & (weights > 0))
                    metres = np.hypot(*block.sampling.uvw[:, :2].T)
                    lengths = np.outer(metres, block.sampling.frequencies / SPEED_OF_LIGHT)
                    samples &= lengths >= self.min_uv
                    found = found._replace(samples=samples, rows=np.zeros_like(found.rows))
                residuals[(found.samples | found.rows[:, None]) != self.only_outliers] = 0
                counts = found.samples.sum(axis=1)
                counts[found.rows] += np.count_nonzero(weights[found.rows], axis=1)
                rejected += int(counts @ corrected.good.all(axis=1))
            out[rows, channels] = residuals
        chunk = replace(without_flagged_rows(chunk, good), visibilities=out)
        return Residuals(chunk, outliers, rejected)

    def _blocks(self, chunk: Chunk) -> Iterator[tuple[int | None, *Region]]:
        """Yield the blocks of rows of each neighbourhood, which no plan can change."""
        whole: Region = slice(None), slice(0, chunk.sampling.shape[1])
        regions = [whole] if self.by_parts else list(neighbourhoods(chunk.sampling, self.image))
        is_whole = len(regions) == 1 and (chunk.whole is None or chunk.whole.chunks > 0)
        for rows, channels in regions:
            count = len(chunk.sampling.uvw if isinstance(rows, slice) else rows)
            for number, block in enumerate(row_blocks((count, channels.stop - channels.start))):
                own = block if isinstance(rows, slice) else rows[block]
                yield number if is_whole else None, own, channels

    def _weights_on_grid(self, block: Chunk) -> NDArray[np.float32]:
        """Return [row, channel] weights that are 0 off the grid, where there is no model."""
        sampling = block.sampling
        reach = np.abs(sampling.uvw[:, :2]).max(axis=1) * (self.image.pixel / SPEED_OF_LIGHT)
        if reach.max() * sampling.frequencies.max() >= 0.5:
            return block.weights * (np.outer(reach, sampling.frequencies) < 0.5)
        return np.ascontiguousarray(np.broadcast_to(block.weights, sampling.shape))

    def _levels(
        self, stored: Chunk, rows: NDArray[np.int64] | slice, block: Chunk
    ) -> NDArray[np.float32]:
        """Return the levels of a block's rows, as the median antenna's gain would correct them.

        That is rounded to a power of two, so that the gains' last digits decide nothing.
        """
        levels, sampling = stored.levels[rows].copy(), block.sampling
        if self.by_sizes:
            levels[:, 2:] = 0
        elif self.gains and sampling.times is not None:
            middle = sampling.frequencies[[len(sampling.frequencies) // 2]]
            for time in np.unique(sampling.times):
                gains = np.abs(self.gains.evaluate(np.array([time]), middle))
                if gains.any():
                    octaves = np.round(2 * np.log2(np.median(gains[gains > 0])))
                    levels[sampling.times == time] /= 2**octaves
        return levels
