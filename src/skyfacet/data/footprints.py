"""The footprints of stored chunks, whose frequencies come from their observation's contents."""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import FOOTPRINT, STORED_FOOTPRINT, rounded_outwards
from skyfacet.data.contents import Contents

_AS_BYTES = np.dtype([("stored", f"V{STORED_FOOTPRINT.itemsize}"), ("hertz", "<f4", 2)])


class ChannelBlocks:
    """The runs of channels that an observation's chunks have, which are few.

    Without `contents`, a chunk may have any frequencies.
    """

    def __init__(self, contents: Contents | None) -> None:
        self._contents = contents
        self._numbers = np.sort([each.number for each in contents.windows] if contents else [])
        self._bounds = cache(self._find_bounds)

    def of(self, summaries: NDArray[np.void]) -> tuple[list[tuple[int, ...]], NDArray[np.int64]]:
        """Return each distinct (window, first channel, count), and which of them each chunk has."""
        windows = self._numbers.searchsorted(summaries["window"])
        columns = windows, summaries["first_channel"], summaries["footprint"]["channels"]
        shape = [int(each.max(initial=0)) + 1 for each in columns]
        keys = np.ravel_multi_index(columns, shape)
        distinct = np.sort(keys)  # which is several times as fast as `np.unique`
        distinct = distinct[np.diff(distinct, prepend=-1) != 0]
        windows, firsts, counts = np.unravel_index(distinct, shape)
        blocks = np.column_stack([self._numbers[windows], firsts, counts])
        return list(map(tuple, blocks.tolist())), distinct.searchsorted(keys)

    @property
    def has_frequencies(self) -> bool:
        return self._contents is not None

    def frequencies(self, number: int, first: int, count: int) -> tuple[float, ...]:
        window = self._contents and self._contents.window(number)
        assert window, "ingest checks every chunk against the contents"
        return window.frequencies[first : first + count]

    def footprints(self, summaries: NDArray[np.void]) -> NDArray[np.void]:
        """Return the `FOOTPRINT` of each chunk, given its `SUMMARY`."""
        out = np.empty(len(summaries), _AS_BYTES)  # NumPy is slow to copy field by field
        out["stored"], out["hertz"] = summaries["footprint"].view(_AS_BYTES["stored"]), (0, np.inf)
        if self._contents and len(out):
            blocks, places = self.of(summaries)
            out["hertz"] = rounded_outwards(list(map(self._bounds, blocks))).take(places, axis=0)
        return out.view(FOOTPRINT)

    def _find_bounds(self, block: tuple[int, ...]) -> tuple[float, float]:
        frequencies = self.frequencies(*block)
        return min(frequencies), max(frequencies)
