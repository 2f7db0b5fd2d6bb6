"""A preset and a seed, as an observation that can be read in any order."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from fractions import Fraction
from functools import cached_property
from itertools import product

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import (
    SUMMARY,
    Chunk,
    Sampling,
    Tally,
    channel_blocks,
    folded_extent,
    rows_per_chunk,
    spread_over_bands,
)
from skyfacet.data.contents import Contents, Window
from skyfacet.data.sky import SPEED_OF_LIGHT, Pointing
from skyfacet.errors import BadInputError
from skyfacet.simulate import arrays, scenes
from skyfacet.simulate.gains import GainErrors
from skyfacet.simulate.grouping import BaselineGroups, Groups, RowGroups, SquareGroups
from skyfacet.simulate.presets import configure
from skyfacet.simulate.receivers import Receivers
from skyfacet.simulate.skies import Sky

# The field crosses the meridian at the middle of the observation, 2000-03-21 00:00 UT.
_TRANSIT = 51624 * 86400.0  # seconds since MJD 0
_GREENWICH_SIDEREAL_TIME = math.radians(178.82)

_MAX_ROWS_TO_SORT = 2**22
# Squares take time for each row, and memory for each square of each dump.
_MAX_ROWS_TO_COUNT = 2 * 10**8
_MAX_PIXEL_DUMPS = 100 * 65536**2
_DUMP_VISIBILITIES = 2**22
_SUMMARIES_AT_ONCE = 2**18
_OUTLINE = np.dtype([("box", float, (2, 3)), ("length", float), ("rows", int), ("dumps", int, 2)])


@dataclass(frozen=True)
class Dump:
    """Consecutive rows of the time-ordered Measurement Set: one dump, or a part of a large one."""

    time: NDArray[np.float64]  # [row], seconds since MJD 0
    antenna1: NDArray[np.int32]
    antenna2: NDArray[np.int32]
    uvw: NDArray[np.float64]  # [row, 3], metres
    visibilities: NDArray[np.complex64]  # [row, channel]
    weights: NDArray[np.float32]  # [row, channel], or [row, 1]; 0 where flagged


class Simulation:
    """An observation that exists only as a recipe. Threads may share one."""

    def __init__(self, preset: str, seed: int, /, **options: float) -> None:
        if seed < 0:
            raise BadInputError("Give a seed that is a whole number, 0 or more.")
        self.preset = figures = configure(preset, options)
        array_rng, sky_rng, receiver_rng, gain_rng = np.random.default_rng(seed).spawn(4)

        duration, bandwidth = figures.hours * 3600, figures.bandwidth * figures.frequency
        seconds = duration * _centres(figures.dumps)
        self._times = _TRANSIT + seconds
        self.interval = duration / figures.dumps
        self.frequencies = figures.frequency + bandwidth * _centres(figures.channels)
        self.pointing = Pointing(
            right_ascension=_GREENWICH_SIDEREAL_TIME + arrays.LONGITUDE,
            declination=math.radians(figures.declination),
            frequency=figures.frequency,
            bandwidth=bandwidth,
            start=float(self._times[0]),
            telescope="Karoo Ridge",
        )
        self.tracks, self.image = arrays.design(figures, self.frequencies, seconds, array_rng)
        self.antenna_positions = self.tracks.itrf()
        self.sky = Sky(self.image, scenes.populate(figures, sky_rng))
        self.visibilities = self.tracks.rows * figures.channels
        self._receivers = Receivers(figures, self.tracks, receiver_rng)
        self._gains = GainErrors(figures, _TRANSIT, gain_rng)
        self._bands = channel_blocks(self.frequencies)
        self._most_channels = max(band.stop - band.start for band in self._bands)
        self._most_rows = rows_per_chunk(self._most_channels, self.visibilities)

    @cached_property
    def contents(self) -> Contents:
        channels, dumps = len(self.frequencies), tuple(self._times.tolist())
        widths = (self.pointing.bandwidth / channels,) * channels
        return Contents(
            windows=(Window(0, tuple(self.frequencies.tolist()), widths),),
            times=(dumps[0], dumps[-1]),
            dumps=dumps,
            antennas=tuple(f"A{number:04}" for number in range(self.preset.antennas)),
            field="simulated",
        )

    @property
    def chunk_count(self) -> int:
        return len(self._groups) * len(self._bands)

    @property
    def largest_chunk_bytes(self) -> int:
        """A bound: uvw, number, time, antennas, visibilities and weights for each row."""
        each = 8 if self._receivers.unit_weights else 12
        return self._most_rows * (48 + each * self._most_channels)

    def sampling(self, index: int) -> Sampling:
        if not 0 <= index < self.chunk_count:
            raise IndexError(f"There is no chunk {index} among {self.chunk_count}.")
        group, band = divmod(int(index), len(self._bands))
        return self._sample(self._groups.rows(group), self._bands[band])

    def chunk(self, index: int) -> Chunk:
        return self.observe(self.sampling(index))

    def footprints(self) -> NDArray[np.void]:
        """Every chunk's FOOTPRINT, without generating any."""
        return self._footprints(slice(None)).ravel()

    def summaries(self) -> Iterator[NDArray[np.void]]:
        """Every chunk's SUMMARY, likewise, and some at a time."""
        step = max(1, _SUMMARIES_AT_ONCE // len(self._bands))
        for groups in (slice(first, first + step) for first in range(0, len(self._groups), step)):
            footprints = self._footprints(groups)
            out = np.zeros(footprints.shape, SUMMARY)
            out["footprint"] = footprints
            out["first_channel"] = [band.start for band in self._bands]
            out["times"] = self._times[self._outlines["dumps"][groups, None]]
            unit = self._receivers.unit_weights
            samples = footprints["rows"] * footprints["channels"]
            out["weight_sum"] = samples if unit else self._weight_sums[groups]
            yield out.ravel()

    def tally(self) -> Tally:
        """What ingest would accept."""
        sums = [self.visibilities] if self._receivers.unit_weights else self._weight_sums.flat
        return Tally(self.chunk_count, self.visibilities, sum(map(Fraction, sums), Fraction(0)))

    def describe(self) -> dict[str, float]:
        """The figures that make an observation hard, measured from its tracks."""
        longest, deepest = np.array(self.tracks.extent) * self.frequencies[-1] / SPEED_OF_LIGHT
        return {
            "visibilities": self.visibilities,
            "size": self.image.size,
            "field_degrees": math.degrees(self.image.size * self.image.pixel),
            "pixel_arcseconds": math.degrees(self.image.pixel) * 3600,
            "longest_baseline_metres": self.tracks.extent[0],
            "reach": float(2 * longest * self.image.pixel),
            "density_ratio": self.tracks.density_ratio(self.frequencies),
            "w_depth": float(deepest * self.image.depth),
        }

    def model(self, y: slice, x: slice) -> NDArray[np.float32]:
        """A region of the true sky, in Jy/pixel."""
        return self.sky.model(y, x)

    def gains(self) -> NDArray[np.complex128]:
        """The true gains, as [dump, channel, antenna]."""
        return self._gains.at(self._times, self.frequencies)

    def dumps(self) -> Iterator[Dump]:
        """The same data as the chunks, in time order."""
        count, step = self.tracks.baselines, _DUMP_VISIBILITIES // len(self.frequencies)
        for dump, start in product(range(self.tracks.dumps), range(0, count, step)):
            baselines = np.arange(start, min(start + step, count))
            rows = dump * count + baselines
            parts = [self.observe(self._sample(rows, band)) for band in self._bands]
            weights = [part.weights for part in parts]
            antenna1, antenna2 = self.tracks.pairs[:, baselines].astype(np.int32)
            yield Dump(
                time=np.full(len(rows), self._times[dump]),
                antenna1=antenna1,
                antenna2=antenna2,
                uvw=parts[0].sampling.uvw,
                visibilities=np.hstack([part.visibilities for part in parts]),
                weights=weights[0] if self._receivers.unit_weights else np.hstack(weights),
            )

    @cached_property
    def _groups(self) -> Groups:
        tracks, size = self.tracks, self.image.size
        if not self.preset.streams and tracks.rows <= _MAX_ROWS_TO_SORT:
            return RowGroups(tracks, self._most_rows)
        countable = _MAX_ROWS_TO_SORT < tracks.rows <= _MAX_ROWS_TO_COUNT
        by_squares = countable and size**2 * tracks.dumps <= _MAX_PIXEL_DUMPS
        cell = SPEED_OF_LIGHT / self.frequencies[-1] / (size * self.image.pixel)
        return (SquareGroups if by_squares else BaselineGroups)(tracks, self._most_rows, cell)

    @cached_property
    def _outlines(self) -> NDArray[np.void]:
        out = np.empty(len(self._groups), _OUTLINE)
        for group, (uvw, rows, dumps) in enumerate(self._groups.outlines()):
            out[group] = *folded_extent(uvw), rows, dumps
        return out

    @cached_property
    def _weight_sums(self) -> NDArray[np.float64]:
        """[group, band]"""
        out = np.empty((len(self._groups), len(self._bands)))
        for group, sums in enumerate(out):
            rows, weights = self._groups.rows(group), self._receivers.weights
            sums[:] = [weights(rows, band).sum(dtype=np.float64) for band in self._bands]
        return out

    def _footprints(self, groups: slice) -> NDArray[np.void]:
        """[group, band]"""
        own, bands = self._outlines[groups], [self.frequencies[band] for band in self._bands]
        return spread_over_bands(own["box"], own["length"], own["rows"], bands)

    def _sample(self, rows: NDArray[np.int64], band: slice) -> Sampling:
        dumps, baselines = np.divmod(rows, self.tracks.baselines)
        return Sampling(
            self.tracks.uvw(rows),
            self.frequencies[band].copy(),
            rows,
            band.start,
            times=self._times[dumps],
            antennas=self.tracks.pairs.take(baselines, axis=1).T,
        )

    def observe(self, sampling: Sampling) -> Chunk:
        band = slice(sampling.first_channel, sampling.first_channel + sampling.shape[1])
        visibilities = self.sky.visibilities(sampling.uvw, sampling.frequencies)
        self._gains.corrupt(visibilities, sampling)  # before the noise, which is not the sky's
        weights = self._receivers.weights(sampling.rows, band)
        self._receivers.corrupt(visibilities, weights, sampling.rows, band)
        return Chunk(sampling, visibilities, weights)


def _centres(count: int) -> NDArray[np.float64]:
    """The middles of `count` equal parts of -1/2 to 1/2."""
    return (np.arange(count) + 0.5) / count - 0.5
