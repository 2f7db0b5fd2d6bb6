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
from skyfacet.science.calibration.directions import Spared
from skyfacet.science.calibration.gain_table import (
    ChainTable,
    CorrectedRows,
    GainTable,
    row_blocks,
    without_flagged_rows,
)
from skyfacet.science.calibration.outliers import (
    Outliers,
    find_outliers,
    spared_limits,
    spared_shares,
)


class ResidualRows(NamedTuple):
    """One block of a chunk's residuals, as a solver wants them. Arrays are [row, channel]."""

    number: int | None  # among the chunk's blocks, or None if it is of a chunk that is halved
    sampling: Sampling
    residuals: Visibilities  # all finite
    weights: NDArray[np.float32]  # 0 off the grid and for outliers, but not for flagged gains
    model: Visibilities
    corrected: CorrectedRows
    heard: NDArray[np.float32]  # the weights with those of the outliers
    medians: NDArray[np.float32] | None = None  # [row], their `median_sizes`, if those are at hand
    shares: NDArray[np.float32] | None = None  # of `heard`, that make the `weights`


class Residuals(NamedTuple):
    """A chunk's residuals, with its stored weights except where a gain is flagged."""

    chunk: Chunk
    shares: NDArray[np.float32] | None = None  # [row, channel], of their weights in a solve
    rejected: float = 0.0  # samples, each by the share of its residual that was taken away
    outliers: NDArray[np.bool_] | None = None  # [row, channel], those that lost `least_lost`


@dataclass(frozen=True)
class Subtraction:
    """The steps that turn a pass's stored chunks into residuals."""

    image: ImageGeometry
    gains: GainTable | None = None
    outliers: float = 0.0  # the threshold of `find_outliers`, or 0 to keep every sample
    spared: tuple[Spared, ...] = ()  # where outliers are sky, which only solves leave out
    only_outliers: bool = False  # what would be taken away is kept, and nothing else
    least_lost: float = 0.5  # of its residual, for a sample to be listed. It changes no value
    min_uv: float = 0.0
    """Wavelengths. A shorter sample keeps its residual, which may be sky that the model lacks."""
    levels_hold: bool = False  # as for `find_outliers`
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

        chunk, shape, rejected = chunk.with_gain_factors_applied(), chunk.sampling.shape, 0.0
        out, good = np.empty(shape, np.complex64), np.ones((shape[0], 2), bool)
        shares, outliers = (np.empty(shape if self.outliers else 0, t) for t in (np.float32, bool))
        for number, rows, channels in self._blocks(stored):
            block = chunk.take(rows, channels)
            block = replace(block, visibilities=np.ascontiguousarray(block.visibilities))
            sky = None if model is None else np.ascontiguousarray(model[rows, channels])
            corrected = CorrectedRows(block.visibilities, good[rows])
            corrected = chain.correct_rows(block) if chain else corrected
            good[rows], weights = corrected.good, self.weights_on_grid(block)
            residuals = np.empty(block.sampling.shape, np.complex64)
            np.subtract(corrected.visibilities, 0 if sky is None else sky, out=residuals)
            if not np.isfinite(residuals.view(np.float32)).all():
                residuals[weights == 0] = 0
            heard, medians, kept = weights, None, None
            if self.outliers:
                found = self._find_outliers(stored, rows, block, residuals, weights, sky)
                kept, medians = found.samples, found.medians
                shares[rows, channels], weights = kept, weights * kept
            if observe and sky is not None:
                own = residuals, weights, sky, corrected, heard, medians, kept
                observe(ResidualRows(number, block.sampling, *own))
            if self.outliers:
                lost = (1 - found.in_images) * self._may_be_lost(block.sampling, heard)
                if self.spared and (times := block.sampling.times) is not None:
                    limits = spared_limits(self.spared, times[:, None], block.sampling.frequencies)
                    lost *= 1 - spared_shares(residuals, limits)
                residuals *= lost if self.only_outliers else 1 - lost
                outliers[rows, channels] = lost >= self.least_lost
                rejected += float(lost.sum(axis=1, dtype=float) @ corrected.good.all(axis=1))
            out[rows, channels] = residuals
        chunk = replace(without_flagged_rows(chunk, good), visibilities=out)
        return Residuals(chunk, shares, rejected, outliers) if self.outliers else Residuals(chunk)

    def _find_outliers(
        self,
        stored: Chunk,
        rows: NDArray[np.int64] | slice,
        block: Chunk,
        residuals: Visibilities,
        weights: NDArray[np.float32],
        model: Visibilities | None,
    ) -> Outliers:
        sampling = block.sampling
        return find_outliers(
            *(residuals, weights, model, sampling.uvw, self.outliers, sampling.times),
            None if self.by_parts else sampling.antennas,
            None if self.by_parts else partial(self._levels, stored, rows, block),
            self.gains.expected(sampling) if isinstance(self.gains, ChainTable) else None,
            self.levels_hold,
        )

    def _may_be_lost(self, sampling: Sampling, weights: NDArray[np.float32]) -> NDArray[np.bool_]:
        if not self.min_uv:
            return weights > 0
        lengths = np.outer(np.hypot(*sampling.uvw[:, :2].T), sampling.frequencies / SPEED_OF_LIGHT)
        return (weights > 0) & (lengths >= self.min_uv)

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

    def weights_on_grid(self, block: Chunk) -> NDArray[np.float32]:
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
