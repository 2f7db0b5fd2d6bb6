"""A simulated observation that is generated from a preset and a seed, in any order."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from fractions import Fraction
from functools import cached_property
from itertools import pairwise, product

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import (
    SUMMARY,
    Chunk,
    Sampling,
    Tally,
    as_stored,
    group_extents,
    spread_over_bands,
)
from skyfacet.data.contents import Contents, Window
from skyfacet.data.ordering import RowGroups, channel_blocks
from skyfacet.data.sky import SPEED_OF_LIGHT, Pointing
from skyfacet.errors import BadInputError
from skyfacet.simulate import arrays, scenes
from skyfacet.simulate.blocks import Blocks
from skyfacet.simulate.deep_field import DeepField
from skyfacet.simulate.gains import GainErrors
from skyfacet.simulate.ionosphere import PhaseScreen
from skyfacet.simulate.presets import Preset, configure
from skyfacet.simulate.receivers import ReceiverEffects
from skyfacet.simulate.skies import Sky

# The field crosses the meridian at the middle of the observation, 2000-03-21 00:00 UT.
_TRANSIT = 51624 * 86400.0  # seconds since MJD 0
_GREENWICH_SIDEREAL_TIME = math.radians(178.82)

_ON_SOURCE = 0.6  # the share of the time that scans take, if there are several
_DUMP_VISIBILITIES = 2**22
_ROWS_AT_ONCE = 2**16


@dataclass(frozen=True)
class Dump:
    """Consecutive rows of the time-ordered Measurement Set: one dump, or a part of a large one."""

    time: NDArray[np.float64]  # [row], seconds since MJD 0
    antenna1: NDArray[np.int32]
    antenna2: NDArray[np.int32]
    uvw: NDArray[np.float64]  # [row, 3], metres
    visibilities: NDArray[np.complex64]  # [row, channel]
    weights: NDArray[np.float32]  # [row, channel], or [row, 1]; 0 where flagged
    scan: int = 0


class Simulation:
    """A simulated observation, whose data are generated on demand from a preset and a seed.

    Threads may share one.

    `dumps` gives it in time order, and `chunk` gives the chunks that ingest would cut from that.
    """

    def __init__(self, preset: str, seed: int, /, **options: float) -> None:
        if seed < 0:
            raise BadInputError("Give a seed that is a whole number, 0 or more.")
        self.preset = figures = configure(preset, options)
        array_rng, sky_rng, receiver_rng, gain_rng = np.random.default_rng(seed).spawn(4)

        duration, bandwidth = figures.hours * 3600, figures.bandwidth * figures.frequency
        self.scans = np.arange(figures.dumps) * figures.scans // figures.dumps
        """The number of each dump's scan."""
        on_source = _ON_SOURCE if figures.scans > 1 else 1.0
        gaps = (1 - on_source) * (self.scans / max(self.scans[-1], 1) - 0.5)
        seconds = duration * (on_source * _centres(figures.dumps) + gaps)
        self._times = _TRANSIT + seconds
        self.interval = on_source * duration / figures.dumps
        self.windows = _spectral_windows(figures)
        self.frequencies = np.concatenate([window.frequencies for window in self.windows])
        """Of all the channels, window after window, in Hz."""
        self.pointing = Pointing(
            right_ascension=_GREENWICH_SIDEREAL_TIME + arrays.LONGITUDE,
            declination=math.radians(figures.declination),
            frequency=figures.frequency,
            bandwidth=bandwidth,
            start=float(self._times[0]),
            telescope="Karoo Ridge",
            field="simulated",
            pointing_spread=0.0,
        )
        self.tracks, self.image = arrays.design_array_and_image(
            figures, np.sort(self.frequencies), seconds, array_rng
        )
        self.antenna_positions = self.tracks.itrf()
        self.field: DeepField | None = None
        """The true sky of a realistic preset, to which `sky` is only a flat approximation."""
        if figures.is_realistic:
            arguments = figures, self.image, self.tracks, self.frequencies, _TRANSIT, sky_rng
            self.field = DeepField(*arguments)
            self.sky = Sky(self.image, self.field.at_pixel_centres(self.frequencies))
        else:
            self.sky = Sky(self.image, scenes.make_sources(figures, sky_rng))
        self._ionosphere = None
        if figures.ionosphere and not self.field:
            where = self.image, self.tracks, self.sky.directions[:2].T
            self._ionosphere = PhaseScreen(figures, *where, sky_rng)
        self.visibilities = self.tracks.rows * figures.channels
        self._starts = np.cumsum([0, *(len(window.frequencies) for window in self.windows)])
        self._bands = [
            slice(start + band.start, start + band.stop)
            for start, window in zip(self._starts.tolist(), self.windows, strict=False)
            for band in channel_blocks(np.array(window.frequencies))
        ]
        self.receivers = ReceiverEffects(figures, self.tracks, self._bands, receiver_rng)
        self._gains = GainErrors(figures, _TRANSIT, gain_rng)
        self.dead_antennas = self._gains.dead
        self._blocks = Blocks(self.tracks, self.frequencies, (figures, seed))

    @cached_property
    def contents(self) -> Contents:
        dumps = tuple(self._times.tolist())
        return Contents(
            windows=self.windows,
            times=(dumps[0], dumps[-1]),
            dumps=dumps,
            antennas=tuple(f"A{number:04}" for number in range(self.preset.antennas)),
            field="simulated",
            dish=self.preset.dish,
            site=arrays.site(),
        )

    @property
    def working_bytes(self) -> int:
        """The memory that generating chunks takes, besides that of the chunks."""
        return self._blocks.working_bytes

    @property
    def band_count(self) -> int:
        """The number of consecutive chunks that share each group of rows."""
        return len(self._bands)

    @property
    def chunk_count(self) -> int:
        return self._blocks.group_count * len(self._bands)

    @property
    def block_count(self) -> int:
        """The number of blocks of dumps whose rows are sorted together."""
        return len(self._blocks)

    def first_chunk(self, block: int) -> int:
        return self._blocks.first_group(block) * len(self._bands)

    def sampling(self, index: int) -> Sampling:
        if not 0 <= index < self.chunk_count:
            raise IndexError(f"There is no chunk {index} among {self.chunk_count}.")
        group, band = divmod(int(index), len(self._bands))
        return self._sample(self._blocks.rows(group), self._bands[band])

    def block_sampling(self, block: int, index: int) -> Sampling:
        """Return the coordinates of a chunk that is numbered within its block of dumps."""
        group, band = divmod(index, len(self._bands))
        return self._sample(self._blocks.rows_in_block(block, group), self._bands[band])

    def chunk(self, index: int) -> Chunk:
        return self.observe(self.sampling(index))

    def footprints(self) -> NDArray[np.void]:
        """Return every chunk's bounds in (u, v, w), as `FOOTPRINT` records, without generating any
        data.
        """
        return np.concatenate(list(map(self.block_footprints, range(self.block_count))))

    def block_footprints(self, block: int) -> NDArray[np.void]:
        """Return the bounds in (u, v, w) of each chunk of one block of dumps, as `FOOTPRINT`
        records.
        """
        return self._footprints_of(*self._blocks.sorted_afresh(block))

    def _footprints_of(self, uvw: NDArray[np.float64], groups: RowGroups) -> NDArray[np.void]:
        bands = [self.frequencies[each] for each in self._bands]
        extents = [
            group_extents(uvw.T.take(rows, axis=1).T, edges)
            for rows, edges in _group_batches(groups)
        ]
        return spread_over_bands(np.concatenate(extents), bands).ravel()

    def summaries(self) -> Iterator[NDArray[np.void]]:
        """Yield every chunk's `SUMMARY` record, a block of dumps at a time, without generating any
        data.
        """
        return map(self.block_summaries, range(self.block_count))

    def block_summaries(self, block: int) -> NDArray[np.void]:
        """Return the footprint, times and weight of each chunk of one block, as
        `SUMMARY` records.
        """
        (uvw, groups), first_row = self._blocks.sorted_afresh(block), self._blocks.span(block).start
        out = np.zeros((len(groups), len(self._bands)), SUMMARY)
        out["footprint"] = as_stored(self._footprints_of(uvw, groups).reshape(out.shape))
        out["first_channel"], out["window"] = zip(*map(self._place_of, self._bands), strict=True)
        ends = groups.order[np.column_stack([groups.edges[:-1], groups.edges[1:] - 1])]
        dumps, _ = self.tracks.locate(first_row + ends.astype(np.int64))
        out["times"] = self._times[dumps[:, None]]
        out["weight_sum"] = np.concatenate(
            [
                self.receivers.weight_sums(first_row + rows, edges)
                for rows, edges in _group_batches(groups)
            ]
        )
        return out.ravel()

    def tally(self) -> Tally:
        """Count the chunks, visibilities and weights that ingesting this simulation
        would accept.
        """
        if self.receivers.unit_weights:
            return Tally(self.chunk_count, self.visibilities, Fraction(self.visibilities))
        weight_sum = Fraction(0)
        for first in range(0, self.tracks.rows, _ROWS_AT_ONCE):
            rows = np.arange(first, min(first + _ROWS_AT_ONCE, self.tracks.rows))
            sums = self.receivers.weight_sums(rows, np.array([0, len(rows)]))
            weight_sum += Fraction(sums.sum())
        return Tally(self.chunk_count, self.visibilities, weight_sum)

    def describe(self) -> dict[str, float]:
        """Measure the figures that make this observation hard to image, such as its field and w
        range.
        """
        longest, deepest = np.array(self.tracks.extent) * self.frequencies.max() / SPEED_OF_LIGHT
        return {
            "visibilities": self.visibilities,
            "size": self.image.size,
            "field_degrees": math.degrees(self.image.size * self.image.pixel),
            "pixel_arcseconds": math.degrees(self.image.pixel) * 3600,
            "longest_baseline_metres": self.tracks.extent[0],
            "reach": float(2 * longest * self.image.pixel),
            "density_ratio": self.tracks.density_ratio(np.sort(self.frequencies)),
            "w_depth": float(deepest * self.image.max_abs_n_minus_one),
        }

    def model(self, y: slice, x: slice) -> NDArray[np.float32]:
        """Return the region [y, x] of the true sky, in Jy/pixel."""
        return self.sky.model(y, x)

    def periodic_weights(
        self, rows: NDArray[np.int64]
    ) -> tuple[NDArray[np.float32], NDArray[np.bool_]]:
        """Return these rows' weights in the compact form that `reference.closed_form_invert` takes.

        Returns:
            One period of each row's weights, as [row, channel of the period], and the channels
            that are not flagged in every row, as [channel].
        """
        if self.receivers.unit_weights:
            return np.ones((len(rows), 1), np.float32), np.ones(len(self.frequencies), bool)
        factors, spectra = self.receivers.row_weights(rows)
        return factors[:, None] * self.receivers.periods[spectra], self.receivers.kept_channels

    def gains(self) -> NDArray[np.complex128]:
        """Return the true gains, as [dump, channel, antenna]."""
        return self._gains.at(self._times, self.frequencies)

    def dumps(self, chosen: slice | None = None) -> Iterator[Dump]:
        """Yield the simulated data in time order, for all the dumps or for the `chosen` ones."""
        count, step = self.tracks.rows_per_dump, _DUMP_VISIBILITIES // len(self.frequencies)
        for dump, start in product(
            range(self.tracks.dumps)[chosen or slice(None)], range(0, count, step)
        ):
            rows = dump * count + np.arange(start, min(start + step, count))
            _, baselines = self.tracks.locate(rows)
            parts = [self.observe(self._sample(rows, band)) for band in self._bands]
            weights = [part.weights for part in parts]
            antenna1, antenna2 = self.tracks.pairs[:, baselines].astype(np.int32)
            yield Dump(
                time=np.full(len(rows), self._times[dump]),
                antenna1=antenna1,
                antenna2=antenna2,
                uvw=parts[0].sampling.uvw,
                visibilities=np.hstack([part.visibilities for part in parts]),
                weights=weights[0] if self.receivers.unit_weights else np.hstack(weights),
                scan=int(self.scans[dump]),
            )

    def _sample(self, rows: NDArray[np.int64], band: slice) -> Sampling:
        dumps, baselines = self.tracks.locate(rows)
        return Sampling(
            self.tracks.uvw(rows),
            self.frequencies[band].copy(),
            rows,
            *self._place_of(band),
            times=self._times[dumps],
            antennas=self.tracks.pairs.take(baselines, axis=1).T,
        )

    def _place_of(self, band: slice) -> tuple[int, int]:
        """Return a sub-band's first channel within its window, and the number of that window."""
        window = int(self._starts.searchsorted(band.start, side="right")) - 1
        return band.start - int(self._starts[window]), window

    def observe(self, sampling: Sampling, visibilities: bool = True) -> Chunk:
        """Generate the visibilities and weights of any rows, in consecutive channels of one
        sub-band.

        Without `visibilities`, only the weights are generated, and the visibilities are all 0.
        """
        first = int(self._starts[sampling.window]) + sampling.first_channel
        band = slice(first, first + sampling.shape[1])
        weights = self.receivers.weights(sampling.rows, band)
        if not visibilities:
            return Chunk(sampling, np.broadcast_to(np.complex64(0), sampling.shape), weights)
        if self.field:
            values = self.field.visibilities(sampling)
        else:
            layer, middle = self._ionosphere, self.preset.frequency
            dispersions = middle * layer.turns(sampling, _TRANSIT) if layer else None
            values = self.sky.visibilities(sampling.uvw, sampling.frequencies, dispersions)
        self._gains.corrupt(values, sampling)  # before the noise, which is not the sky's
        self.receivers.corrupt(values, weights, sampling.rows, band)
        return Chunk(sampling, values, weights)


def _group_batches(groups: RowGroups) -> Iterator[tuple[NDArray[np.int64], NDArray[np.int64]]]:
    """Yield the rows and edges of a few groups at a time, which stay in the processor's cache."""
    firsts = groups.edges.searchsorted(np.arange(0, len(groups.order), _ROWS_AT_ONCE))
    for first, stop in pairwise(np.union1d(firsts, [len(groups)])):
        edges = groups.edges[first : stop + 1]
        yield groups.order[edges[0] : edges[-1]].astype(np.int64), edges - edges[0]


def _spectral_windows(preset: Preset) -> tuple[Window, ...]:
    """Divide the band into windows with gaps between them, each longer than the last.

    Their channels differ in width too, and those of every other window descend.
    """
    bandwidth, order = preset.bandwidth * preset.frequency, np.arange(preset.windows + 1)
    counts = np.diff(np.rint(preset.channels * (order / preset.windows) ** 1.25).astype(int))
    centres = preset.frequency + bandwidth * _centres(preset.windows)
    span = bandwidth / preset.windows * (0.85 if preset.windows > 1 else 1)
    return tuple(
        Window(
            number,
            tuple((centre + (-1) ** number * span * _centres(count)).tolist()),
            (span / count,) * count,
        )
        for number, (centre, count) in enumerate(zip(centres, counts.tolist(), strict=True))
    )


def _centres(count: int) -> NDArray[np.float64]:
    """Return the centres of `count` equal parts of the interval from -1/2 to 1/2."""
    return (np.arange(count) + 0.5) / count - 0.5
