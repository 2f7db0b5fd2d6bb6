"""Applying the gains of an H5parm to a file of visibilities, as it is read for an ingest.

This is the last moment at which the two feeds can be given different gains, since the service
holds only Stokes parameters.
"""

from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.selection import ALL_TIMES, Selection
from skyfacet.data.sky import STOKES
from skyfacet.errors import BadInputError
from skyfacet.formats import frames
from skyfacet.formats.archive import Field, Rows, VisibilityReader
from skyfacet.formats.correlations import Samples, empty_samples
from skyfacet.formats.h5parm import H5parm

_PIECE_SAMPLES = 2**17


class WithGains(VisibilityReader):
    """A reader that divides each correlation of another reader by its two feeds' gains.

        data   = data / (g_p conj(g_q))
        weight = weight * |g_p g_q|^2        if it is to `scale_weights`

    A weight thus stays the inverse of its sample's variance, as with DP3's `updateweights` and
    CASA's `calwt`, and a dead antenna's amplified noise counts for nothing.

    A sample that the H5parm does not cover is refused if it is `wanted`. Otherwise it gets weight
    0, as does one with a flagged gain.
    """

    def __init__(
        self, file: VisibilityReader, gains: str | Path, wanted: Selection, scale_weights: bool
    ) -> None:
        self._file, self._wanted, field = file, wanted, file.field()
        self.path, self.column, self.probe_runs = file.path, file.column, file.probe_runs
        self.has_corrected_data, self.remarks = file.has_corrected_data, file.remarks
        self.from_sigma, self.left_out = file.from_sigma, file.left_out
        self.clock_offset = file.clock_offset  # an H5parm counts time as its set does
        self.setups, self.row_counts = file.setups, file.row_counts
        centre = frames.to_j2000(field.direction, field.frame).direction
        dumps = partial(np.asarray, self._dumps())  # found once, for all the processes that read
        self._gains = H5parm(gains, field.antennas, centre, dumps, field.interval)
        self._interval = field.interval  # which settles ties between solutions
        self.gains, self.gains_digest = self._gains.text, self._gains.digest
        self.gains_label = self._gains.label
        self.scaled_weights = scale_weights and self._gains.has_amplitudes

    def _dumps(self) -> NDArray[np.float64]:
        parts = ((key, self.rows(key, s)) for key in self.setups for s in self.segments(key))
        times = [np.unique(self._file.times(key, rows)) for key, rows in parts if len(rows)]
        return np.unique(np.concatenate(times)) + self.clock_offset

    def samples(
        self,
        setup: int,
        rows: Rows,
        excluded: NDArray[np.bool_],
        stokes: Sequence[str],
        channels: slice,
    ) -> list[Samples]:
        """Read and correct each correlation by itself, and only then form the Stokes parameters."""
        own, labels = self.setups[setup], self._file.labels(setup, rows)
        if not self._gains.is_scalar and set(own.correlations) <= set(STOKES):
            raise BadInputError(
                f"{self._gains.path} has a gain for each feed, but {self.path} holds Stokes "
                "parameters: give data with the feeds' own correlations."
            )
        pairs = [own.hands(each) for each in stokes]
        places = sorted({place for pair in pairs for place in pair[:2]})
        names = [own.correlations[place] for place in places]
        given = self._file.samples(setup, rows, excluded, names, channels)
        pairs = [
            pair._replace(first=places.index(pair.first), second=places.index(pair.second))
            for pair in pairs
        ]
        frequencies = np.array(own.window.frequencies)
        wanted = np.array(self._wanted.wanted(own.window.number, 0, own.window.frequencies))
        for pair in pairs:
            usable = (given[pair.first][1] > 0) & (given[pair.second][1] > 0)
            used = np.zeros(len(frequencies), bool)
            used[channels] = usable.any(axis=0) & wanted[channels]
            antennas = labels["antennas"][usable.any(axis=1, where=used[channels])]
            self._gains.check_coverage(frequencies, used, antennas)
        out = [empty_samples(len(rows), len(frequencies[channels])) for _ in pairs]
        step = max(1, _PIECE_SAMPLES // len(frequencies[channels]))
        for piece in (slice(first, first + step) for first in range(0, len(rows), step)):
            times, antennas = labels["time"][piece] + self.clock_offset, labels["antennas"][piece]
            factors = np.stack(
                [self._gains.corrections(times, frequencies, antennas, e, channels) for e in names],
                axis=-1,
            )
            data = np.stack([values[piece] for values, _ in given], axis=-1)
            weights = np.stack([each[piece] for _, each in given], axis=-1)
            with np.errstate(all="ignore"):  # what overflows is unusable, like a flagged gain
                data *= factors
                if self.scaled_weights:
                    weights /= factors.real**2 + factors.imag**2
            for pair, (values, own_weights) in zip(pairs, out, strict=True):
                results = values[piece], own_weights[piece]
                pair.reduce(data, weights, factors == 0, excluded[piece], results)
        return out

    def field(self) -> Field:
        return self._file.field()

    def segments(self, setup: int) -> list[range]:
        return self._file.segments(setup)

    def rows(self, setup: int, span: range) -> Rows:
        return self._file.rows(setup, span)

    def uvw(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        return self._file.uvw(setup, rows)

    def times(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        times = self._file.times(setup, rows)
        first, last = self._wanted.times or ALL_TIMES
        self._gains.check_times(times[(first <= times) & (times <= last)] + self.clock_offset)
        return times

    def lengths(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        return self._file.lengths(setup, rows)

    def labels(self, setup: int, rows: Rows) -> NDArray[np.void]:
        return self._file.labels(setup, rows)

    def identity(self) -> str | None:
        return self._file.identity()

    def stamps(self) -> Sequence[object] | None:
        stamps = self._file.stamps()
        own = self.gains, self._gains.stamp, self._gains.chosen, self._interval, self.scaled_weights
        return None if stamps is None else [*stamps, *own]

    def any_order(self, keep: bool = False) -> AbstractContextManager[None]:
        return self._file.any_order(keep)

    def channels_read_together(self, setup: int) -> int:
        return self._file.channels_read_together(setup)

    def check_cells(self, setup: int, rows: Rows) -> None:
        self._file.check_cells(setup, rows)

    def check_unchanged(self, setup: int | None = None) -> None:
        self._file.check_unchanged(setup)
        self._gains.check_unchanged()

    def least_read(self, setup: int) -> int:
        return self._file.least_read(setup)

    def usable(self, setup: int, rows: Rows) -> Iterator[Rows]:
        return self._file.usable(setup, rows)
