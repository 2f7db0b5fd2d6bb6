"""The sums over the residuals R from which a chain of gains is refined: a few for each antenna.

For each part J of the sky that has gains of its own, and the functions b of `fast_basis`,

    cross_k = sum W R conj(J) b_k        power_kl = sum W |J|^2 b_k b_l

over the baselines and channels of one antenna in one interval. The bandpass has the same two sums
for each antenna and bin, over all times. Nothing here grows with the number of baselines.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.science.calibration import GainSolveSetup, SolutionIntervals, Span, _native
from skyfacet.science.calibration.gains.chain import (
    FAST_TERMS,
    SPECTRUM_TERMS,
    BandpassBins,
    Floats,
    band_position,
    lie_in_a_line,
)
from skyfacet.science.calibration.gains.gain_table import ChainTable, same_rows
from skyfacet.science.calibration.residuals import loudness
from skyfacet.science.calibration.residuals.loudness import LENGTHS, LEVEL_SUMS
from skyfacet.science.calibration.residuals.subtraction import Block
from skyfacet.science.calibration.residuals.sweep import (
    BinnedRows,
    Edges,
    RowGains,
    Singles,
    Summing,
    Swept,
    edges_of,
)
from skyfacet.science.calibration.solving import overlaps
from skyfacet.science.calibration.solving.connections import Marks, marks_of
from skyfacet.science.calibration.solving.gain_sums import (
    IntervalLocator,
    scaled_weights,
    tapered_weights,
)

BLOCK_SOLUTIONS = 2**14
"""The most antennas times intervals that are fitted together, on one facet."""

PAIRS = np.triu_indices(FAST_TERMS)

# The columns of one part of the sky. The last two are sums over rows of |cross_0|^2 and power_00^2,
# from which the noise is judged.
REAL, IMAGINARY, POWER, SCATTER, POWER_SQUARES, PART_COLUMNS = (
    slice(0, 3),
    slice(3, 6),
    slice(6, 12),
    12,
    13,
    14,
)
DELAY_BINS = 16
"""The equal parts of the band in which W V conj(M) is summed, to look for large delays."""

# The columns that follow those of all the parts, in which no misfit weighs a row down: the real and
# imaginary parts of those sums, and then sums over rows of W |M|^2, 1, (1, u, v), W and log |M|^2.
# A row of nothing but outliers counts in that of W alone, and one beyond the uv limits in those of
# (1, u, v) alone, which place its antennas. The `LEVEL_SUMS` come before them.
SHARED_COLUMNS = LEVEL_SUMS + 2 * DELAY_BINS + 7
LEVELS = slice(-SHARED_COLUMNS, LEVEL_SUMS - SHARED_COLUMNS)
BINNED_REAL, BINNED_IMAGINARY = slice(LEVELS.stop, -DELAY_BINS - 7), slice(-DELAY_BINS - 7, -7)
BINNED_POWER, ROWS, PLACED, PLACE, WEIGHT, LOG_POWER = -7, -6, -5, slice(-4, -2), -2, -1

_MAX_MISFIT = 12.0  # in medians: Gaussian noise passes this in one row of 4,000
_MIN_ROWS_FOR_MEDIAN = 16
_COLUMNS_AT_ONCE = 16
_BALANCE = 2.0  # a row counts for no more than one with this many times the typical power


def columns_for(directions: int) -> int:
    """Count the columns. The parts are the rest of the sky, any directions, and then their sum.

    The `overlaps` among the rest of the sky and some directions follow them.
    """
    parts, overlapping = _counts_of_parts(directions)
    return parts * PART_COLUMNS + overlapping**2 + SHARED_COLUMNS


def _counts_of_parts(directions: int) -> tuple[int, int]:
    return (2 + directions, 1 + overlaps.count_in_matrix(directions)) if directions else (1, 0)


@lru_cache
def _parts_in(columns: int) -> tuple[int, int]:
    return _counts_of_parts(next(n for n in range(columns) if columns_for(n) == columns))


def time_blocks(intervals: SolutionIntervals) -> list[range]:
    """Divide the intervals into the blocks that are fitted together, whatever the facets are."""
    times = len(intervals.times)
    count = min(math.ceil(intervals.solutions / BLOCK_SOLUTIONS), times)
    return [range(*ends) for ends in pairwise(times * each // count for each in range(count + 1))]


def blocks_of_shard(intervals: SolutionIntervals, shard: int, shards: int) -> list[range]:
    blocks = time_blocks(intervals)
    each = math.ceil(len(blocks) / shards)
    return blocks[shard * each : (shard + 1) * each]


class FastTerms(NamedTuple):
    """A unit's sums for some solutions of the fast terms."""

    solutions: NDArray[np.int64]  # interval x antennas + antenna, ascending and distinct
    sums: NDArray[np.float32]  # [solution, column]; sums of squares are held as their roots

    def in_full(self) -> Floats:
        sums = self.sums.astype(np.float64)
        parts_of(sums)[..., SCATTER:] **= 2
        return sums


class _SparseSums:
    """Running sums for only those solutions that a unit touches, in the form of `FastTerms`."""

    def __init__(self, solutions: int, columns: int) -> None:
        self._slots, self._count = np.zeros(solutions, np.int32), 0  # from 1; 0 is none yet
        self._pool = np.zeros((1, columns), np.float32)

    def add(self, solutions: NDArray[np.int64], sums: Floats) -> None:
        """Add [solution, column] sums for some distinct solutions. The array is changed."""
        new = solutions[self._slots[solutions] == 0]
        self._slots[new] = self._count + 1 + np.arange(len(new))
        self._count += len(new)
        if self._count >= len(self._pool):
            self._pool.resize((self._count * 9 // 8 + 1, sums.shape[1]), refcheck=False)
        slots = self._slots[solutions]
        sums += FastTerms(solutions, self._pool[slots]).in_full()
        parts_of(sums)[..., SCATTER:] **= 0.5
        self._pool[slots] = sums

    def terms(self) -> FastTerms:
        """Return the sums, which hold until the next `add`: a plan has no memory for a copy."""
        solutions = np.flatnonzero(self._slots)
        slots, in_order = self._slots[solutions], self._pool[1 : self._count + 1]
        for first in range(0, self._pool.shape[1], _COLUMNS_AT_ONCE):
            columns = slice(first, first + _COLUMNS_AT_ONCE)
            in_order[:, columns] = self._pool[slots, columns]
        self._slots[solutions] = 1 + np.arange(self._count)
        return FastTerms(solutions, in_order)


def parts_of(sums: NDArray) -> NDArray:
    """View [..., column] sums as [..., part of the sky, column of that part]."""
    count = _parts_in(sums.shape[-1])[0]
    return sums[..., : count * PART_COLUMNS].reshape(*sums.shape[:-1], count, PART_COLUMNS)


def overlaps_of(sums: NDArray) -> NDArray:
    """View [..., column] sums as the [..., part, part] matrices of `overlaps`."""
    parts, count = _parts_in(sums.shape[-1])
    return sums[..., parts * PART_COLUMNS : -SHARED_COLUMNS].reshape(*sums.shape[:-1], count, count)


def has_fan_beam(sums: Floats) -> bool:
    """Return whether most intervals of [interval, antenna, column] sums have antennas in a line."""
    places = sums[..., PLACE] / sums[..., PLACED, None].clip(1)
    return bool(2 * lie_in_a_line(places).sum() > places.any(axis=(1, 2)).sum())


class SlowSums:
    """The sums over all times, as views of one flat array.

    Attributes:
        cross: [antenna, bin], for the bandpass.
        power: Likewise.
        scatter: The sums over rows and bins of |cross|^2 and of power.
        misfits: [2, bin], the number of rows in each bin, and their sum of |cross|^2 / power.
        levels: [length, LEVEL_SUMS], of the rows that have gains.
        spectra: [direction, 3 SPECTRUM_TERMS - 1], for sources outside the image: the sums of
            Re(R conj(J)) / flux, and of |J|^2 / flux^2, times W and each power of `band_position`.
    """

    def __init__(self, antennas: int, bins: int, directions: int, flat: Floats | None = None):
        cells, moments = antennas * bins, 3 * SPECTRUM_TERMS - 1
        sizes = [2 * cells, cells, 2, 2 * bins, len(LENGTHS) * LEVEL_SUMS]
        self.flat = np.zeros(sum(sizes) + directions * moments) if flat is None else flat
        cross, power, self.scatter, misfits, levels, spectra = np.split(self.flat, np.cumsum(sizes))
        self.misfits, self.levels = misfits.reshape(2, bins), levels.reshape(-1, LEVEL_SUMS)
        self.cross = cross.view(complex).reshape(antennas, bins)
        self.power = power.reshape(antennas, bins)
        self.spectra = spectra.reshape(directions, moments)


@dataclass
class _OpenRows:
    """The sums along some rows, whose other channels may be in the next chunk."""

    sampling: Sampling
    good: NDArray[np.bool_]  # [row, 2]
    parts: NDArray[np.float32]  # [part, row, column], without the squares
    shared: Floats  # [row, (W, W |M|^2, W with the outliers)]
    binned: NDArray[np.float32]  # [row, (real, imaginary), delay bin]
    heard: Floats  # [row], the weight in its first chunk, with that of the outliers
    levels: Floats  # [row, LEVEL_SUMS]
    overlaps: Singles  # [row, part, part]


class _Channels(NamedTuple):
    """How the sums over some channels are gathered."""

    bin_edges: Edges  # of their runs in one bin of the bandpass
    bins: NDArray[np.intp]  # [run]
    delay_edges: Edges  # likewise for the `DELAY_BINS`
    delays: NDArray[np.intp]
    powers: Floats  # [channel, power], of their `band_position`


@lru_cache(4)
def _channels(band: Span, bandpass: BandpassBins, packed_frequencies: bytes) -> _Channels:
    frequencies = np.frombuffer(packed_frequencies)
    bins = bandpass.of(frequencies) if len(bandpass) else np.zeros(0, np.intp)
    x = band_position(band, frequencies)
    delays = ((x.astype(np.float32) + 1) * (DELAY_BINS / 2)).astype(int).clip(0, DELAY_BINS - 1)
    edges, delay_edges = edges_of(bins), edges_of(delays)
    powers = np.vander(x, 2 * SPECTRUM_TERMS - 1, True)
    return _Channels(edges, bins[edges[:-1]], delay_edges, delays[delay_edges[:-1]], powers)


def weights_beside(lines: Sequence[Span], weights: Singles, sampling: Sampling) -> Singles:
    """Return some [row, channel] weights, but with 0 at the frequencies of these lines."""
    frequencies = sampling.frequencies
    for low, high in lines:
        weights = weights * (frequencies.clip(low, high) != frequencies)
    return weights


class UnitAntennaSums:
    """One work unit's contributions to the sums of a refinement.

    Args:
        solving: The settings and intervals of the new table.
        table: The gains by which the residuals have been corrected.
        bins: Those of the bandpass to be solved, which may be none.
        typical_power: That of the model in Jy^2, to balance the rows, or 0 if it is not known.
    """

    def __init__(
        self,
        solving: GainSolveSetup,
        table: ChainTable,
        bins: BandpassBins,
        typical_power: float,
    ) -> None:
        self._solving, self._table, self._bins = solving, table, bins
        self._locator, self._antennas = (
            IntervalLocator(solving.intervals),
            len(solving.intervals.antennas),
        )
        self._max_power = _BALANCE * typical_power * solving.calibration.balanced
        self.slow = SlowSums(self._antennas, len(bins), len(table.directions))
        self._open: dict[int, _OpenRows] = {}
        self._bundle: int | None = None
        self._marks = [np.empty(0, np.int64)]
        self._fast = _SparseSums(solving.intervals.solutions, columns_for(len(table.directions)))

    def begin_chunk(self, bundle: int | None) -> None:
        """End the rows so far, unless the next chunk is in their bundle, which no plan parts."""
        if bundle is None or bundle != self._bundle:
            self._close_all_rows()
        self._bundle = bundle

    def add(
        self, block: Block, scale: float = 1.0, lines: Sequence[Span] = (), with_added: bool = True
    ) -> Swept:
        """Sweep one block of a chunk, and add it. Rows that go on from the last keep their sums.

        Those of a halved chunk do not, so that it makes no difference where a plan cuts that.

        Args:
            block: The rows, which must have their gains.
            scale: As for `Summing`.
            lines: Frequencies that have no say, in Hz.
            with_added: As for `Summing`.
        """
        number, sampling, rows, limits, medians = block
        assert rows.gains
        heard = weights_beside(lines, block.rows.weights, block.sampling)
        if medians is None or scale != 1 or lines:
            some = np.s_[:, :: loudness.median_step(heard.shape[1])]
            left = rows.glimpse.residuals + (1 - scale) * rows.model[some]
            medians = loudness.median_sizes(left, heard[some])
        heard = scaled_weights(self._solving, heard)
        medians = medians * np.float32(math.sqrt(self._solving.weight_scale))
        heard_totals = _native.total_weights(heard)
        levels = loudness.level_terms(loudness.levels_of(medians, heard_totals))

        packed = np.asarray(sampling.frequencies, float).tobytes()
        channels, used = _channels(self._table.band, self._bins, packed), rows.gains.are_good
        weights = tapered_weights(self._solving, heard, sampling)
        edges = channels.bin_edges, channels.delay_edges
        swept = rows.sweep(limits, Summing(weights, used, *edges, scale, with_added))
        assert swept.sums
        parts, totals, by_bin, by_delay, by_channel = swept.sums
        shared = np.column_stack([totals[:, 0], parts[0, :, POWER.start], totals[:, 1]])
        among = np.zeros((len(shared), 0, 0), np.float32)
        if self._table.directions:
            among = overlaps.along_rows(rows.gains, rows.model, scale, self._antennas)
            among *= totals[:, :1, None]

        place = -1 if number is None else number
        earlier = self._open.get(place)
        if earlier and (number is None or not same_rows(earlier.sampling, sampling)):
            self._close_rows(self._open.pop(place))
        if place in self._open:
            self._open[place].parts += parts
            self._open[place].shared += shared
            self._open[place].levels += levels
            self._open[place].overlaps += among
        else:
            binned = np.zeros((len(shared), 2, DELAY_BINS), np.float32)
            own = rows.gains.good, parts, shared.astype(float), binned
            self._open[place] = _OpenRows(sampling, *own, heard_totals[0], levels, among)
        by_delay[..., 0] += by_delay[..., 2]
        for run, delay in enumerate(channels.delays):
            self._open[place].binned[..., delay] += by_delay[:, run, :2]

        slow = self.slow
        slow.levels += loudness.sums_by_length(sampling.uvw, levels * used[:, None])
        if len(self._bins):
            factors = used * self._balance(shared)
            in_bins = BinnedRows(by_bin, factors, rows.gains.antennas, channels.bins)
            bandpass = slow.cross.view(float), slow.power, slow.misfits
            slow.scatter += _native.add_to_bandpass(in_bins, *bandpass)
        self._add_spectra(rows.gains, by_channel, channels.powers)
        return swept

    def fast_terms(self) -> FastTerms:
        """Return the sums of everything that has been added."""
        self._close_all_rows()
        return self._fast.terms()

    def marks(self) -> Marks:
        """Return the baselines that have had data, if the solve counts them."""
        self._close_all_rows()
        return np.unique(np.concatenate(self._marks))

    def _close_all_rows(self) -> None:
        while self._open:
            self._close_rows(self._open.popitem()[1])

    def _balance(self, shared: NDArray) -> NDArray:
        """Return each row's factor, which keeps those of an extended sky from ruling the fit.

        The cap is by the weight before outliers lost theirs. A bright flare's rows are loud too,
        and if they were weighted down for both, its gains would be lost.
        """
        _, power, weight = shared.T
        most = self._max_power * weight
        return np.divide(most, power, out=np.ones_like(most), where=(power > most) & (most > 0))

    def _add_spectra(self, gains: RowGains, by_channel: Singles, powers: Floats) -> None:
        for direction in np.flatnonzero(~gains.inside):
            points = slice(*gains.point_edges[direction : direction + 2])
            flux = gains.spectra[points].sum(axis=0, dtype=float)
            inverse = np.divide(1, flux, out=np.zeros_like(flux), where=flux != 0)
            (cross, power), sums = by_channel[direction], self.slow.spectra[direction]
            sums[:SPECTRUM_TERMS] += (cross * inverse) @ powers[:, :SPECTRUM_TERMS]
            sums[SPECTRUM_TERMS:] += (power * inverse**2) @ powers

    def _close_rows(self, each: _OpenRows) -> None:
        """Add the sums along some rows to both of their antennas."""
        sampling, (weight, power, within) = each.sampling, each.shared.T
        assert sampling.antennas is not None
        times = self._locator.times(sampling)
        heard = (times >= 0) & (weight + each.heard > 0) & np.not_equal(*sampling.antennas.T)
        wanted = heard & (weight > 0)
        if self._solving.calibration.min_baselines:
            self._marks.append(marks_of(times[wanted], sampling.antennas[wanted], self._antennas))
        sums = np.zeros((len(times), columns_for(len(self._table.directions))))
        parts = parts_of(sums)
        parts[..., :SCATTER] = each.parts.swapaxes(0, 1)
        is_sound = each.good.all(axis=1)
        factors = _robust_factors(parts, wanted & is_sound)
        factors[~is_sound] = 1  # or a dead antenna's noise would count most where it fits
        parts *= factors[..., None]
        parts[:, 0] *= self._balance(each.shared)[:, None]
        overlaps_of(sums)[:] = each.overlaps  # a step changes every row, however it is weighted
        parts[..., SCATTER] = parts[..., REAL.start] ** 2 + parts[..., IMAGINARY.start] ** 2
        parts[..., POWER_SQUARES] = parts[..., POWER.start] ** 2
        sums[:, BINNED_REAL], sums[:, BINNED_IMAGINARY] = each.binned.swapaxes(0, 1)
        sums[:, BINNED_POWER] = each.parts[-1, :, POWER.start]
        sums[:, ROWS], sums[:, WEIGHT] = 1, weight
        np.log(power / np.where(wanted, weight, 1), out=sums[:, LOG_POWER], where=power > 0)
        sums[~wanted] = 0
        sums[~wanted, WEIGHT] = each.heard[~wanted]
        placed = wanted | (within == 0)
        sums[placed, PLACED], sums[placed, PLACE] = 1, sampling.uvw[placed, :2]
        sums[:, LEVELS] = each.levels
        for side, antennas in enumerate(sampling.antennas.T):
            # A flagged antenna learns from the others, but they do not learn from it.
            used = heard & (each.good[:, 1 - side] | ~each.good[:, side])
            solutions, adding = _summing_matrix(
                times.clip(0) * np.int64(self._antennas) + antennas, used.astype(float)
            )
            totals = adding @ sums
            if side:
                parts_of(totals)[..., IMAGINARY] *= -1
                overlaps_of(totals)[:] = overlaps_of(totals).swapaxes(1, 2)
                totals[:, PLACE] *= -1
                totals[:, BINNED_IMAGINARY] *= -1
            self._fast.add(solutions, totals)


def _robust_factors(parts: Floats, usual: NDArray[np.bool_]) -> Floats:
    """Return [row, part] factors that let no row's misfit count for far more than the median.

    Such a row holds interference or sky that the model lacks. If its antenna's gain is at fault
    then the antenna's other rows are weighted down alike, and the fit is the same.
    """
    squares = parts[..., REAL.start] ** 2 + parts[..., IMAGINARY.start] ** 2
    misfits = squares / parts[..., POWER.start].clip(1e-300)
    if np.count_nonzero(usual) < _MIN_ROWS_FOR_MEDIAN:
        return np.ones_like(misfits)
    most = _MAX_MISFIT * np.median(misfits[usual], axis=0)
    return np.divide(most, misfits, out=np.ones_like(misfits), where=(misfits > most) & (most > 0))


def _summing_matrix(keys: NDArray, factors: NDArray) -> tuple[NDArray, "scipy.sparse.csc_array"]:
    """Return the distinct keys, and a matrix that sums the rows of each, times their factors."""
    distinct, places = np.unique(keys, return_inverse=True)
    shape = len(distinct), len(keys)
    return distinct, scipy.sparse.csc_array((factors, places, np.arange(len(keys) + 1)), shape)
