"""The weights and visibilities of a chunk that was rounded to a few bits, as `ingest --bits` does.

A weight is the largest of its row times a share, which is a float with a mantissa of 4 bits. Each
visibility is multiplied by the root of that share, so that all of a row have the same noise. Its
real and imaginary parts are then rounded to multiples of the row's step, which is the largest of
them over 2^(bits - 1) - 1. The values that are read back are the observation's data from then on.

A row has as many bits as keep its step below its noise, and at least those that were asked for.
It is kept whole, and has 0 for its bits, if that takes over 20, if it has too few samples to show
its noise, or if one of its weights is too small for any code. A bright sky can pass for noise in
one row, so the step is also held against the chunk's noise and against what the weights state.
If the chunk shows only sky, its rows have 20 bits, and err by under 1e-6 of their largest values.

    weights
        largest     float32 [row]
        codes       uint8 [row, weight column]  The share has the bits (2032 - code) << 19. 255
                                                is for 0, and for any share below about 1 / 60,000.
        bits        uint8 [row]
        whole       float32 [whole row, weight column]
    visibilities
        steps       float32 [row]
        numbers     [row, channel, (real, imaginary)], each of its row's bits, lowest bit first, and
                    then 8 bytes of zeros. Each is its count of steps plus 2^(bits - 1) - 1.
        whole       complex64 [whole row, channel]

Chunks that were rounded evenly have no field `bits`, and every row has those that were asked for.
A flagged visibility is read back as 0. See journal/rounded-chunks.md.
"""

from typing import Any, NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk
from skyfacet.data.coherence import Noise, measure_noise, pooled
from skyfacet.errors import BadInputError
from skyfacet.state.chunks import _native
from skyfacet.store import Bytes

_WHOLE = 0  # the bits of a row that is not rounded
_PAIRS = 2**19  # of samples in one row, of which about so many are measured at a time
_MOST_COHERENCE = 0.015  # of what is taken for noise. Dozens of equal sources have more
_STATED_STEP = 0.25  # the coarsest, over the noise that a weight states


class Rounding(NamedTuple):
    """How a chunk's samples are rounded. With 0 bits they are not."""

    bits: int = 0
    is_even: bool = False  # no row has more, as in the chunks of formats up to 6


class RoundedLayout(NamedTuple):
    """Where the fields of one rounded chunk lie in its last two sections."""

    shape: tuple[int, int]  # rows and channels
    weight_columns: int
    bits: NDArray[np.uint8]  # [row]
    is_even: bool

    @classmethod
    def read(
        cls, weights: Bytes, shape: tuple[int, int], weight_columns: int, rounding: Rounding
    ) -> Self:
        """Find the layout from the bytes that begin with a chunk's weights."""
        rows, start = shape[0], shape[0] * (4 + weight_columns)
        if rounding.is_even:
            return cls(shape, weight_columns, np.full(rows, rounding.bits, np.uint8), True)
        if len(weights) < start + rows:
            raise BadInputError("This chunk is cut short: send it again.")
        bits = np.frombuffer(weights, np.uint8, rows, start)
        if not ((bits == _WHOLE) | ((rounding.bits <= bits) & (bits <= _native.MOST_BITS))).all():
            raise BadInputError(
                f"Give each row from {rounding.bits} to {_native.MOST_BITS} bits, or 0."
            )
        return cls(shape, weight_columns, bits, False)

    @property
    def whole_rows(self) -> NDArray[np.intp]:
        return np.flatnonzero(self.bits == _WHOLE)

    @property
    def rounded_sizes(self) -> tuple[int, int]:
        """The bytes of the weights and of the visibilities that come before the whole rows."""
        rows, channels = self.shape
        numbers = (int(self.bits.sum()) * channels * 2 + 7) // 8 + 8
        return rows * (4 + self.weight_columns + (not self.is_even)), 4 * rows + numbers

    @property
    def section_sizes(self) -> tuple[int, int]:
        """The bytes of the weights and of the visibilities, without padding."""
        (weights, values), whole = self.rounded_sizes, len(self.whole_rows)
        return weights + 4 * whole * self.weight_columns, values + 8 * whole * self.shape[1]

    def weights(self, section: Bytes) -> NDArray[np.float32]:
        """Return the [row, weight column] weights of a section."""
        weights = np.empty((self.shape[0], self.weight_columns), np.float32)
        _native.widen_weights(self._floats(section), self._codes(section), weights)
        self._copy_whole_rows(section, self.rounded_sizes[0], weights)
        return weights

    def visibilities(self, weights: Bytes, values: Bytes) -> NDArray[np.complex64]:
        """Return the [row, channel] visibilities of the two sections."""
        visibilities = np.empty(self.shape, np.complex64)
        numbers = np.frombuffer(values, np.uint8, offset=4 * self.shape[0])
        _native.widen_values(
            self._floats(values), numbers, self._codes(weights), self.bits, visibilities
        )
        self._copy_whole_rows(values, self.rounded_sizes[1], visibilities)
        return visibilities

    def _floats(self, section: Bytes) -> NDArray[np.float32]:
        return np.require(np.frombuffer(section, "<f4", self.shape[0]), requirements="A")

    def _codes(self, weights: Bytes) -> NDArray[np.uint8]:
        rows = self.shape[0]
        codes = np.frombuffer(weights, np.uint8, rows * self.weight_columns, 4 * rows)
        return codes.reshape(rows, self.weight_columns)

    def _copy_whole_rows(self, section: Bytes, offset: int, out: NDArray[Any]) -> None:
        rows, columns = self.whole_rows, out.shape[1]
        found = np.frombuffer(section, out.dtype.newbyteorder("<"), len(rows) * columns, offset)
        out[rows] = found.reshape(-1, columns)


def round_samples(chunk: Chunk, rounding: Rounding) -> tuple[bytes, bytes]:
    """Return the sections of a chunk's weights and visibilities, without padding.

    Raises:
        BadInputError: if a sample is not fit to be stored, which rounding would hide.
    """
    chunk.check()
    weights = np.ascontiguousarray(chunk.weights, "<f4")
    values = np.ascontiguousarray(chunk.visibilities, "<c8")
    largest, codes = weights.max(axis=1), np.empty(weights.shape, np.uint8)
    _native.round_weights(weights, largest, codes)
    bits = np.full(len(values), rounding.bits, np.uint8)
    if not rounding.is_even:
        step = _coarsest_step(values, weights, largest, rounding.bits)
        roots = np.sqrt(np.where(largest > 0, largest, 1), dtype=float)
        _native.raise_bits(values, codes, step / roots, bits)
        bits[((codes == _native.FLAGGED) & (weights > 0)).any(axis=1)] = _WHOLE
    layout = RoundedLayout(chunk.sampling.shape, weights.shape[1], bits, rounding.is_even)
    steps = np.zeros(len(values), "<f4")
    numbers = np.zeros(layout.rounded_sizes[1] - steps.nbytes, np.uint8)
    _native.round_values(values, codes, bits, steps, numbers)
    whole = layout.whole_rows
    sections = (
        (largest, codes, bits[:0] if rounding.is_even else bits, weights[whole]),
        (steps, numbers, np.where(weights[whole] > 0, values[whole], np.complex64(0))),
    )
    first, second = (b"".join(each.tobytes() for each in fields) for fields in sections)
    return first, second


def _coarsest_step(
    values: NDArray[np.complex64],
    weights: NDArray[np.float32],
    largest: NDArray[np.float32],
    bits: int,
) -> float:
    """Return the coarsest step for samples that are scaled to a weight of 1.

    That is about twice the step of a row of plain noise with so many bits, or 0 if the chunk does
    not show its noise. Its rows are measured in parts, until they have shown it or no more of them
    could. `largest` has each row's largest weight.
    """
    rows = np.flatnonzero(largest)
    count = 1 + len(rows) // max(32, _PAIRS // max(values.shape[1], 16) ** 2)
    parts = list[Noise]()
    for first in range(count):
        roots = np.sqrt(weights[own := rows[first::count]], dtype=float)
        parts.append(measure_noise(np.where(roots > 0, values[own], 0) * roots))
        noise = pooled(parts)
        if noise.coherence + 2 * noise.error <= _MOST_COHERENCE:
            # Few digits are kept, so that the last, which differ among processors, decide nothing.
            return min(float(f"{noise.level:.2g}") / 2 ** (bits - 4), _STATED_STEP)
        least_error = noise.error * (len(parts) / count) ** 0.5  # once all the rows are measured
        if max(noise.coherence - 3 * noise.error, 0) + least_error > _MOST_COHERENCE:
            break
    return 0
