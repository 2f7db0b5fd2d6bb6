"""From a stored chunk to its residual: correct it, subtract the sky, and reject outliers.

Every pass and every export does this by `Subtraction.residuals`. The gains come in as a
`Correction`, and a solver takes what it needs from the same sweep as `SolverSums`.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.neighbourhoods import Region, neighbourhoods
from skyfacet.data.rejection import OutlierRule, Rejection
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.science.calibration.gains.chain import Visibilities
from skyfacet.science.calibration.gains.correction import Correction
from skyfacet.science.calibration.gains.directions import Spared
from skyfacet.science.calibration.gains.gain_table import (
    BLOCK_SAMPLES,
    row_blocks,
    without_flagged_rows,
)
from skyfacet.science.calibration.gains.nightly import Night, NightlyGains
from skyfacet.science.calibration.residuals.outliers import (
    find_limits,
    spared_limits,
    spared_shares,
)
from skyfacet.science.calibration.residuals.sweep import Limits, Rows, Singles, Swept, blank_model
from skyfacet.science.calibration.screens.lookahead import Lookahead

_EARLIER_BLOCK_SAMPLES = 2**17
_LOSSES_AT_ONCE = 2**16  # a burst can make an outlier of every sample


class Block(NamedTuple):
    """One block of a chunk's rows, whose outliers have their limits."""

    number: int | None  # among the chunk's blocks, or None if it is of a chunk that is halved
    sampling: Sampling
    rows: Rows  # whose weights are 0 off the grid, but not for flagged gains
    limits: Limits | None = None
    medians: Singles | None = None  # [row], the `median_sizes`, if they were needed for the limits

    def sweep(self) -> Swept:
        return self.rows.sweep(self.limits)


class Losses(NamedTuple):
    """The samples of a chunk that lose something as outliers."""

    places: NDArray[np.int32]  # their flat indices
    shares: Singles  # that they keep of their weights in a solve
    are_outliers: NDArray[np.bool_]  # whether they lost `least_lost` of their residuals
    lost: Singles  # the share of its residual that each has lost in the image


class Residuals(NamedTuple):
    """A chunk's residuals, with its stored weights except where a gain is flagged."""

    chunk: Chunk
    losses: Sequence[Losses] | None = None  # if outliers were looked for
    rejected: float = 0.0  # samples, each by the share of its residual that was taken away
    neighbourhoods: Sequence[Region] = ()  # if it has found those that the present rule has

    @property
    def shares(self) -> Singles | None:
        """The share of each sample's weight that counts in a solve, as [row, channel]."""
        return self._in_full("shares", np.float32(1))

    @property
    def outliers(self) -> NDArray[np.bool_] | None:
        """Which samples lost `least_lost` of their residuals, as [row, channel]."""
        return self._in_full("are_outliers", np.False_)

    def _in_full(self, name: str, usual: np.generic) -> NDArray | None:
        if self.losses is None:
            return None
        out = np.full(self.chunk.sampling.shape, usual)
        for each in self.losses:
            out.put(each.places, getattr(each, name))
        return out


class SolverSums:
    """What a solver or a survey adds up while a unit's chunks become residuals. Here, nothing.

    For each chunk, the three methods are called in this order. They must not change its arrays.
    """

    gains: Correction | None = None
    """Those that the sweep must apply for these sums, if not just any that the residual has."""

    def begin_chunk(self) -> None:
        """Take note that the blocks which follow are of the unit's next chunk."""

    def sweep(self, block: Block) -> Swept:
        """Sweep one block, and add it. There are none without outliers or gains in the sweep."""
        return block.sweep()

    def add_chunk(self, stored: Chunk, model: Visibilities, found: Residuals | None) -> None:
        """Add a whole chunk as it was stored, given its residuals if outliers were looked for."""


_NO_GAINS, _NO_SUMS = Correction(), SolverSums()


@dataclass(frozen=True)
class Subtraction:
    """The steps that turn a pass's stored chunks into residuals."""

    image: ImageGeometry
    gains: Correction | None = None
    rejection: Rejection | None = None  # or else every sample is kept
    spared: tuple[Spared, ...] = ()  # where outliers are sky, which only solves leave out
    only_outliers: bool = False  # what would be taken away is kept, and nothing else
    least_lost: float = 0.5  # of its residual, for a sample to be listed. It changes no value
    doubles: bool = False  # whether what it changes is given in double precision
    ahead: Lookahead | None = None

    def before(self, samplings: Sequence[Sampling]) -> "Subtraction":
        """Return one for a unit's chunks, whose screens are far cheaper to apply together."""
        return replace(self, ahead=Lookahead(samplings))

    def residuals(
        self, stored: Chunk, model: Visibilities | None, sums: SolverSums = _NO_SUMS
    ) -> Residuals:
        """Return a chunk's corrected data minus the model, and add the chunk to a solver's sums.

        Args:
            stored: The chunk, whose tally the result keeps.
            model: [row, channel], Jy. It may be overwritten, unless the chunk is swept.
            sums: If they need other gains than the residual, the chunk is swept once for each.
        """
        if isinstance(self.gains, NightlyGains):
            return self._of_night(*self.gains.for_chunk(stored.sampling), stored, model, sums)
        if sums.gains and sums.gains is not self.gains:
            singles = stored.as_type(np.complex64), np.asarray(model, np.complex64)
            replace(self, gains=sums.gains, doubles=False).residuals(*singles, sums)
            return self.residuals(stored, model)

        chunk, gains = stored, self.gains or _NO_GAINS
        if self.ahead:
            gains.expect(self.ahead)
        if self.doubles and (self.gains or self.rejection or model is not None):
            chunk = stored.as_type(np.complex128)
            model = None if model is None else model.astype(complex, copy=False)
        chunk, found = gains.before_sweep(chunk), None
        sums.begin_chunk()
        if gains.ACTS_IN_SWEEP or self.rejection:
            found = self._swept(stored, chunk.with_gain_factors_applied(), model, sums)
        if model is None:
            return found or Residuals(chunk)
        sums.add_chunk(stored, model, found if self.rejection else None)
        if found:
            return found
        chunk = chunk.with_gain_factors_applied()
        difference = np.subtract(chunk.visibilities, model, out=model)
        return Residuals(replace(chunk, visibilities=difference))

    def _of_night(
        self,
        night: Night,
        table: Correction | None,
        stored: Chunk,
        model: Visibilities | None,
        sums: SolverSums,
    ) -> Residuals:
        """Find the residuals by one night's gains and outliers, and on the field's flux scale."""
        rejection, spared = night.own(self.rejection), self.spared + night.spared
        own = replace(self, gains=table, rejection=rejection, spared=spared)
        if night.scale == 1:
            return own.residuals(stored, model, sums)
        kind = np.complex128 if self.doubles else np.complex64
        if model is not None:
            model = np.multiply(model, night.scale, dtype=complex).astype(kind, copy=False)
        found = own.residuals(stored, model, sums)
        with np.errstate(invalid="ignore", over="ignore"):  # a flagged sample need not be finite
            values = np.divide(found.chunk.visibilities, night.scale, dtype=complex)
            chunk = replace(found.chunk, visibilities=values.astype(kind, copy=False))
        return found._replace(chunk=chunk)

    def taken_away(self, stored: Chunk, model: Visibilities, has_model: bool) -> Visibilities:
        """Return what the rejection takes from each residual, or NaN where it takes the whole.

        Args:
            stored: The chunk, or the part of it that a pass was given.
            model: [row, channel], Jy: all that that pass subtracted.
            has_model: Whether that included an image, without which early rules used none of it.
        """
        has_shares = self._rule >= OutlierRule.SHARES
        inverse = replace(self, only_outliers=True, least_lost=1 if has_shares else 0.5)
        lost = inverse.residuals(stored, model if has_model or has_shares else None)
        assert lost.outliers is not None
        marked = np.where(lost.outliers, np.nan, lost.chunk.visibilities if has_shares else 0)
        return np.where(lost.chunk.weights > 0, marked, 0)

    @property
    def _rule(self) -> OutlierRule:
        return self.rejection.rule if self.rejection else max(OutlierRule)

    def _swept(
        self, stored: Chunk, chunk: Chunk, model: Visibilities | None, sums: SolverSums
    ) -> Residuals:
        """Sweep each block of a chunk that has had all the correction that comes before that."""
        correction, shape, rejected = self.gains or _NO_GAINS, chunk.sampling.shape, 0.0
        sky = blank_model(shape) if model is None else model
        sky = correction.with_screens(sky, chunk.sampling, self.ahead)
        regions, good, losses = self._regions(stored), np.ones((shape[0], 2), bool), []
        blocks = list(self._blocks(stored, regions))
        out = np.empty(shape if len(blocks) > 1 else 0, complex if self.doubles else np.complex64)
        for number, rows, channels in blocks:
            own = chunk.take(rows, channels)
            gains = correction.of_rows(own.sampling)
            good[rows] = gains.good if gains else True
            values, singles = (
                own.as_type(np.complex64).visibilities,
                np.asarray(sky[rows, channels], "c8"),
            )
            ready = Rows(values, self.weights_on_grid(own), singles, gains)
            is_swept_first = self.rejection and not sums.gains  # sums would take a second sweep
            block = Block(number, own.sampling, ready.digested() if is_swept_first else ready)
            if self.rejection:
                block = self._with_limits(block, model is not None, stored, rows)
            swept = sums.sweep(block)
            if self.doubles:  # then the sweep only finds the outliers
                swept = swept._replace(
                    residuals=correction.exact_residuals(own, sky[rows, channels])
                )
            for down, along, shares, lost in self._reject(block, swept):
                counted = gains.are_good[down] if gains else True
                rejected += float(lost.sum(dtype=float, where=counted))
                down, along = np.arange(shape[0])[rows][down], channels.start + along
                places = (down * shape[1] + along).astype(np.int32)
                losses.append(Losses(places, shares, lost >= self.least_lost, lost))
            if len(blocks) > 1:
                out[rows, channels] = swept.residuals
            else:
                out = swept.residuals
        chunk = replace(without_flagged_rows(chunk, good), visibilities=out)
        usual = regions if self._rule >= OutlierRule.SHARES else ()
        return Residuals(chunk, losses if self.rejection else None, rejected, usual)

    def _with_limits(
        self, block: Block, has_model: bool, stored: Chunk, rows: NDArray[np.int64] | slice
    ) -> Block:
        assert self.rejection
        sampling, sees_chunk = block.sampling, self._rule >= OutlierRule.NEIGHBOURHOODS
        limits, medians = find_limits(
            *(block.rows, has_model, sampling.uvw, self.rejection.threshold, sampling.times),
            sampling.antennas if sees_chunk else None,
            partial(self._levels, stored, rows, sampling) if sees_chunk else None,
            self.gains.expected(sampling) if self.gains else None,
            self.rejection.levels_hold,
        )
        return block._replace(limits=limits, medians=medians)

    def _reject(self, block: Block, swept: Swept) -> Iterator[tuple[NDArray, ...]]:
        """Take from a block's residuals what images lose.

        Yields the rows and channels of some of those samples, their shares, and how much they lose.
        """
        if not (block.limits and self.rejection):
            return
        sampling, flat = block.sampling, swept.residuals.ravel()
        for first in range(0, len(swept.places), _LOSSES_AT_ONCE):
            some = slice(first, first + _LOSSES_AT_ONCE)
            places, shares = swept.places[some], swept.shares[some]
            rows, channels = np.divmod(places, sampling.shape[1])
            lost = 1 - np.minimum(shares, block.limits.images[rows])
            if min_uv := self.rejection.min_uv:
                waves = sampling.frequencies / SPEED_OF_LIGHT
                lost *= np.hypot(*sampling.uvw[:, :2].T)[rows] * waves[channels] >= min_uv
            if self.spared and sampling.times is not None:
                where = sampling.times[rows], sampling.frequencies[channels]
                lost *= 1 - spared_shares(flat[places], spared_limits(self.spared, *where))
            flat[places] *= lost if self.only_outliers else 1 - lost
            yield rows, channels, shares, lost
        if self.only_outliers:
            taken, flat[:] = flat[swept.places], 0
            flat[swept.places] = taken

    def _regions(self, chunk: Chunk) -> list[Region]:
        """List a chunk's neighbourhoods, as the rule has them."""
        if self._rule < OutlierRule.NEIGHBOURHOODS:
            return [(slice(None), slice(0, chunk.sampling.shape[1]))]
        return list(neighbourhoods(chunk.sampling, self.image, self._rule >= OutlierRule.SHARES))

    def _blocks(self, chunk: Chunk, regions: list[Region]) -> Iterator[tuple[int | None, *Region]]:
        """Yield the blocks of rows of each neighbourhood, which no plan can change."""
        most = BLOCK_SAMPLES if self._rule >= OutlierRule.SHARES else _EARLIER_BLOCK_SAMPLES
        is_whole = len(regions) == 1 and (chunk.whole is None or chunk.whole.chunks > 0)
        for rows, channels in regions:
            count = len(chunk.sampling.uvw if isinstance(rows, slice) else rows)
            blocks = row_blocks((count, channels.stop - channels.start), most)
            for number, block in enumerate(blocks):
                own = block if isinstance(rows, slice) else rows[block]
                yield number if is_whole else None, own, channels

    def weights_on_grid(self, block: Chunk) -> NDArray[np.float32]:
        """Return [row, channel] weights that are 0 off the grid, where there is no model."""
        sampling = block.sampling
        reach = np.maximum(*np.abs(sampling.uvw.T[:2])) * (self.image.pixel / SPEED_OF_LIGHT)
        if reach.max() * sampling.frequencies.max() >= 0.5:
            return block.weights * (np.outer(reach, sampling.frequencies) < 0.5)
        return np.broadcast_to(block.weights, sampling.shape)

    def _levels(
        self, stored: Chunk, rows: NDArray[np.int64] | slice, sampling: Sampling
    ) -> NDArray[np.float32]:
        """Return the levels of a block's rows, as the median antenna's gain would correct them.

        That is rounded to a power of two, so that the gains' last digits decide nothing.
        """
        levels = stored.levels[rows].copy()
        if self._rule < OutlierRule.ROUGHNESS:
            levels[:, 2:] = 0
        elif self.gains and sampling.times is not None:
            middle = sampling.frequencies[len(sampling.frequencies) // 2]
            for time in np.unique(sampling.times):
                octaves = np.round(2 * np.log2(self.gains.median_amplitude(time, middle)))
                levels[sampling.times == time] /= 2**octaves
        return levels
