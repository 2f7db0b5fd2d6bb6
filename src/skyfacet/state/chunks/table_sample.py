"""A few thousand chunks that stand for a vast observation, which can be planned in a moment."""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.contents import Contents
from skyfacet.data.parts import HeldBytes
from skyfacet.state.chunks.sources import OpenChunk, WholeSource

_ROWS_READ = 2**18
_GOLDEN = (math.sqrt(5) - 1) / 2


class TableSample(WholeSource):
    """A reader of some of an observation's chunks, which are numbered afresh.

    They are drawn at random from pages that are spread over the table, and are the same each time.
    """

    def __init__(self, whole: WholeSource, stands_for: float, count: int) -> None:
        """Draw `count` chunks, each of which `stands_for` so many."""
        self._whole, self._stands_for = whole, stands_for
        indices, pages, rows = [], [], 0
        # In this order, the first few pages fall in with no period that the table may have.
        order = np.argsort((np.arange(whole.page_count) + 1) * _GOLDEN % 1)
        for first, page in whole.pages(order.tolist()):
            indices.append(first + np.arange(len(page)))
            pages.append(page)
            if (rows := rows + len(page)) >= max(count, _ROWS_READ):
                break
        chosen = np.random.default_rng(0).choice(rows, count, replace=False)
        found = np.concatenate(indices)
        chosen = chosen[found[chosen].argsort()]
        self._indices, self._summaries = found[chosen], np.concatenate(pages)[chosen]

    @property
    def stands_for(self) -> float:
        return self._stands_for

    @property
    def working_bytes(self) -> int:
        return self._whole.working_bytes

    @property
    def held_bytes(self) -> HeldBytes:
        return self._whole.held_bytes

    @property
    def contents(self) -> Contents:
        return self._whole.contents

    @property
    def page_count(self) -> int:
        return 1

    def page(self, number: int) -> tuple[int, NDArray[np.void]]:
        return 0, self._summaries.copy()

    def summaries(self) -> Iterator[NDArray[np.void]]:
        yield self.page(0)[1]

    def open(self, index: int) -> OpenChunk:
        return self._whole.open(int(self._indices[index]))
