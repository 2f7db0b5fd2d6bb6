"""A lossless, compact form of weights, for rows that have one weight apart from their flags.

Such a row is called even. Everything is little-endian:

    levels          float32 [row]               the greatest weight of each row
    uneven rows     uint32 [uneven row]         ascending
    their weights   float32 [uneven row, channel]
    unflagged       a bit for each sample, lowest bit first; each row begins a new byte

Weights are handled as their bit patterns, so each comes back exactly, -0 and subnormals too.
"""

import numpy as np
from numpy.typing import NDArray

from skyfacet.store import Bytes

_PROBED_ROWS = 16  # that are looked at first, so that irregular weights cost next to nothing
_BLOCK_SAMPLES = 2**15  # expanded at once, within the processor's cache
_MASKS = (0xFFFFFFFF * (np.arange(256)[:, None] >> np.arange(8) & 1)).astype("<u4")  # [byte, bit]


def compact_size(rows: int, channels: int, uneven_rows: int) -> int:
    """Return the bytes of the compact form."""
    return rows * (4 + (channels + 7) // 8) + 4 * uneven_rows * (1 + channels)


def compact(weights: NDArray[np.float32]) -> tuple[bytes, int] | None:
    """Return the compact form of [row, channel] weights, and how many rows are uneven.

    Returns None unless that halves their size. The answer must never change for given weights,
    since a chunk that is sent again to mend it has to come out as the same bytes.
    """
    (rows, channels), patterns = weights.shape, weights.view("<u4")
    if _split(patterns[:: max(1, rows // _PROBED_ROWS)])[2].all():
        return None
    levels, unflagged, is_uneven = _split(patterns)
    uneven = np.flatnonzero(is_uneven).astype("<u4")
    if 2 * compact_size(rows, channels, len(uneven)) > weights.nbytes:
        return None
    bits = np.packbits(unflagged, axis=1, bitorder="little")
    parts = levels, uneven, patterns[uneven], bits
    return b"".join(part.tobytes() for part in parts), len(uneven)


def expand(data: Bytes, rows: int, channels: int, uneven_rows: int) -> NDArray[np.float32]:
    """Return the [row, channel] weights of a compact form."""
    words = np.frombuffer(data, "<u4", rows + uneven_rows * (1 + channels))
    levels, uneven = words[:rows, None], words[rows : rows + uneven_rows]
    bits = np.frombuffer(data, np.uint8, rows * ((channels + 7) // 8), words.nbytes)
    bits, out = bits.reshape(rows, -1), np.empty((rows, channels), "<u4")
    step = max(1, _BLOCK_SAMPLES // channels)
    for first in range(0, rows, step):
        block = slice(first, first + step)
        masks = _MASKS.take(bits[block], axis=0, mode="wrap")  # which checks no bounds
        np.bitwise_and(masks.reshape(len(masks), -1)[:, :channels], levels[block], out=out[block])
    out[uneven] = words[rows + uneven_rows :].reshape(uneven_rows, channels)
    return out.view("<f4")


def _split(
    patterns: NDArray[np.uint32],
) -> tuple[NDArray[np.uint32], NDArray[np.bool_], NDArray[np.bool_]]:
    """Return each row's level, which samples have that, and which rows have others besides 0."""
    levels = patterns.max(axis=1)
    unflagged = patterns == levels[:, None]
    return levels, unflagged, ~(unflagged | (patterns == 0)).all(axis=1)
