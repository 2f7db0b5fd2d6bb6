"""Tiles in fewer bytes than their pixels take. See journal/packed-tiles.md.

A packed tile has a small integer for each pixel, which counts steps of one size, and a list of the
pixels that those cannot hold, with their own values. A model is mostly zeros, so it needs only the
list, and loses nothing. A residual that only steers is mostly noise, which is rounded to the steps.

    float32 step | uint32 bytes of each integer | uint64 length of the list
    uint32 places in the list, ascending | float32 their values | the integers, as [y, x]
"""

import math
import struct
from dataclasses import dataclass
from typing import Any, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.store import Bytes

Singles = NDArray[np.float32]

_HEADER = struct.Struct("<fIQ")
_LISTED_BYTES = 8
_WORTH_PACKING = 0.6  # of the bare pixels' bytes
_BLOCK = 2**16  # pixels that are rounded at once, which fit a core's cache
_SAMPLED = 2**14  # pixels, by which the step and the integers are chosen
_SIGMAS_PER_DEVIATION = 1.4826


@dataclass(frozen=True, eq=False)
class PackedPixels:
    """[y, x] pixels in single precision, which NumPy unpacks when it is given them as an array."""

    shape: tuple[int, int]
    step: float
    counts: NDArray[np.integer] | None  # of steps, as [y, x]; None stands for zeros
    places: NDArray[np.uint32]  # of the listed pixels, counted row by row
    values: Singles

    @classmethod
    def decode(cls, data: Bytes, side: int) -> Self:
        """View the bytes of a tile, whose checksum has been verified."""
        step, width, listed = _HEADER.unpack_from(data)
        places = np.frombuffer(data, "<u4", listed, _HEADER.size)
        values = np.frombuffer(data, "<f4", listed, _HEADER.size + places.nbytes)
        start = _HEADER.size + _LISTED_BYTES * listed
        counts = np.frombuffer(data, f"<i{width}", -1, start).reshape(side, side) if width else None
        return cls((side, side), step, counts, places, values)

    def encode(self) -> list[Bytes]:
        arrays = [self.places, self.values, *(() if self.counts is None else [self.counts.ravel()])]
        width = 0 if self.counts is None else self.counts.itemsize
        header = _HEADER.pack(self.step, width, len(self.places))
        return [header, *(each.data.cast("B") for each in arrays if each.size)]

    def __getitem__(self, region: tuple[slice, slice]) -> "PackedPixels":
        """Cut out a region, which has no steps, without unpacking it."""
        rows, columns = (range(side)[part] for side, part in zip(self.shape, region, strict=True))
        ends = np.array([rows.start, rows.stop], np.uint32) * self.shape[1]
        near = slice(*self.places.searchsorted(ends))
        y, x = np.divmod(self.places[near], self.shape[1])
        inside = (columns.start <= x) & (x < columns.stop)
        places = (y[inside] - rows.start) * len(columns) + (x[inside] - columns.start)
        counts = None if self.counts is None else self.counts[region]
        shape = len(rows), len(columns)
        return PackedPixels(shape, self.step, counts, places, self.values[near][inside])

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> Singles:
        self.unpack_over_zeros(pixels := np.zeros(self.shape, dtype or "<f4"))
        return pixels

    def unpack_over_zeros(self, out: NDArray[np.floating]) -> None:
        if self.counts is not None:
            np.multiply(self.counts, np.float32(self.step), out=out)
        out[np.divmod(self.places, self.shape[1])] = self.values


def pack(pixels: Singles, step: float = 0.0) -> PackedPixels | None:
    """Pack a tile, unless that would save little.

    Args:
        pixels: [y, x], contiguous.
        step: A power of two. A pixel changes by half of it at most, so with 0 nothing is lost.
    """
    flat, most = pixels.ravel(), _WORTH_PACKING * pixels.nbytes
    shape = pixels.shape[0], pixels.shape[1]
    if not step:
        if _LISTED_BYTES * np.count_nonzero(flat.view(np.uint32)) + _HEADER.size > most:
            return None
        places = np.flatnonzero(flat.view(np.uint32) != 0).astype("<u4")
        return PackedPixels(shape, 0.0, None, places, flat[places])
    too_large = np.mean(np.abs(_sample_of(pixels)) > np.iinfo(np.int8).max * step)
    counts = np.empty(flat.size, "<i2" if _LISTED_BYTES * too_large > 1 else "<i1")
    limit, found = np.iinfo(counts.dtype).max, []
    for first in range(0, flat.size, _BLOCK):
        with np.errstate(over="ignore"):
            rounded = np.rint(flat[first : first + _BLOCK] / np.float32(step))
        beyond = np.flatnonzero(np.abs(rounded) > limit)
        rounded[beyond] = 0
        counts[first : first + _BLOCK] = rounded
        found.append((first + beyond).astype("<u4"))
    if _LISTED_BYTES * sum(map(len, found)) + counts.nbytes + _HEADER.size > most:
        return None
    places = np.concatenate(found)
    return PackedPixels(shape, step, counts.reshape(shape), places, flat[places])


def step_for(pixels: NDArray[np.floating], error: float, share_of_noise: float) -> float:
    """Return the largest step that errs by `error` at most, and is within a share of the noise.

    It is a power of two, so that the last digits of a pass's sums hardly ever change it.
    """
    noise = _SIGMAS_PER_DEVIATION * float(np.median(np.abs(_sample_of(pixels))))
    largest = min(2 * error, share_of_noise * noise)
    return 2.0 ** math.floor(math.log2(largest)) if largest > np.finfo(np.float32).tiny else 0.0


def _sample_of(pixels: NDArray[np.floating]) -> NDArray[np.floating]:
    apart = math.isqrt(pixels.size // _SAMPLED) | 1
    return pixels[::apart, ::apart]
