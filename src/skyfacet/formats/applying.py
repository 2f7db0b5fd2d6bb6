"""Applying the gains of an H5parm to a file of visibilities, as it is read for an ingest.

This is the last moment at which the two feeds can be given different gains, since the service
holds only Stokes parameters.
"""

from collections.abc import Iterator, Sequence
from contextlib import AbstractContextManager, suppress
from functools import partial
from itertools import chain
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.selection import ALL_TIMES, Selection
from skyfacet.data.sky import STOKES
from skyfacet.errors import BadInputError
from skyfacet.formats import frames
from skyfacet.formats.archive import Field, Rows, VisibilityReader
from skyfacet.formats.correlations import Samples, SpectralSetup, corrected_stokes
from skyfacet.formats.dead_antennas import find_dead
from skyfacet.formats.h5parm import H5parm

_PIECE_SAMPLES = 2**17


class WithGains(VisibilityReader):
    """A reader that divides each correlation of another reader by its two feeds' gains.

        data   = data / (g_p conj(g_q))
        weight = weight * |g_p g_q|^2        if it is to `scale_weights`

    A weight thus stays the inverse of its sample's variance, as with DP3's `updateweights` and
    CASA's `calwt`.

    A sample that the H5parm does not cover is refused if it is `wanted`. Otherwise it gets weight
    0, as does one with a flagged or dead gain.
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
        self.dead_antennas = self._gains.dead = find_dead(file, self._gains)
        if names := ", ".join(field.antennas[each] for each in self.dead_antennas):
            self.remarks += (
                f"Flagged {names} wherever {self._gains.path.name} gives them under a tenth of the "
                "usual amplitude, since their data are then only amplified noise.",
            )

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
        """Correct each Stokes parameter by way of its partner, which has the same correlations.

        For I = (XX + YY) / 2 that is Q = (XX - YY) / 2. If XX and YY are to be multiplied by a and
        b, then I becomes I (a + b) / 2 + Q (a - b) / 2. Any other rounding of that would change
        the chunks' bytes, so that no stored ingest could be resumed or mended.
        """
        own, labels = self.setups[setup], self._file.labels(setup, rows)
        partners = [self._partner(own, each) for each in stokes]
        hands = [[own.correlations[place] for place in own.hands(each)[:2]] for each in stokes]
        weighed = chain(*hands) if self.scaled_weights else ()  # each has a weight of its own
        wanted = list(dict.fromkeys([*stokes, *partners, *weighed]))
        read = self._file.samples(setup, rows, excluded, wanted, channels)
        given, frequencies = dict(zip(wanted, read, strict=True)), np.array(own.window.frequencies)
        out = [(given[each][0].copy(), given[each][1].copy()) for each in stokes]
        for _, weights in out:
            used = np.zeros(len(frequencies), bool)
            used[channels] = weights.any(axis=0)
            used &= self._wanted.wanted(own.window.number, 0, own.window.frequencies)
            antennas = labels["antennas"][weights.any(axis=1, where=used[channels])]
            self._gains.check_coverage(frequencies, used, antennas)
        step = max(1, _PIECE_SAMPLES // len(frequencies[channels]))
        for piece in (slice(first, first + step) for first in range(0, len(rows), step)):
            times, antennas = labels["time"][piece] + self.clock_offset, labels["antennas"][piece]
            for each, partner, pair, whole in zip(stokes, partners, hands, out, strict=True):
                values, weights = whole[0][piece], whole[1][piece]
                a, b = factors = [
                    self._gains.corrections(times, frequencies, antennas, hand, channels)
                    for hand in pair
                ]
                turn = own.hands(each).factor / own.hands(partner).factor
                other, good = given[partner][0][piece] * turn, (a != 0) & (b != 0)
                with np.errstate(all="ignore"):  # what overflows is unusable, like a flagged gain
                    values[:] = corrected_stokes(values, other, a, b) * good
                    weights *= good
                    if self.scaled_weights:
                        first, second = (
                            given[hand][1][piece] / (factor.real**2 + factor.imag**2)
                            for hand, factor in zip(pair, factors, strict=True)
                        )
                        np.copyto(weights, np.minimum(first, second), where=weights > 0)
                unusable = ~(np.isfinite(values) & np.isfinite(weights))
                values[unusable] = weights[unusable] = 0
        return out

    def _partner(self, setup: SpectralSetup, stokes: str) -> str:
        if self._gains.is_scalar:
            return stokes  # a and b are equal
        for other in STOKES:
            with suppress(BadInputError):  # the file need not have every parameter's correlations
                if other != stokes and setup.hands(other)[:2] == setup.hands(stokes)[:2]:
                    return other
        raise BadInputError(
            f"{self._gains.path} has a gain for each feed, but {self.path} holds Stokes "
            "parameters: give data with the feeds' own correlations."
        )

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
        own = self.gains, self._gains.stamp, self._gains.chosen, self._interval
        ways = ["scaled"] * self.scaled_weights + [f"{n} is dead" for n in self.dead_antennas]
        return None if stamps is None else [*stamps, *own, *ways]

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
