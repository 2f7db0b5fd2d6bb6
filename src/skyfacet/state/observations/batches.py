"""Batches: fixed sets of the chunks that an ingest has accepted, for a run that follows it.

A batch has a chunk table of its own, whose rows are copies of the observation's. So a pass cannot
tell it from a sealed observation. Copying is safe, because an accepted row never changes.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally, tally_of
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.table import ROW, ChunkTable
from skyfacet.state.observations.names import Names
from skyfacet.state.observations.rows import NoLongerOpenError, Rows, size_of
from skyfacet.state.records import Observation
from skyfacet.store import Ref, Store, checksum, write

_Indices = NDArray[np.int64]


@dataclass(frozen=True)
class TakenChunks:
    """The chunks that are in some batch already."""

    edges: tuple[int, ...] = ()  # the start and the stop of each range of their indices, ascending
    chunk_bytes: int = 0

    def lacks(self, indices: _Indices) -> NDArray[np.bool_]:
        return np.searchsorted(self.edges, indices, "right") % 2 == 0

    def adding(self, indices: _Indices, chunk_bytes: int) -> "TakenChunks":
        """Add chunks that it lacks. An edge that two ranges share is no longer one."""
        edges = np.setxor1d(np.array(self.edges, np.int64), np.setxor1d(indices, indices + 1))
        return TakenChunks(tuple(edges.tolist()), self.chunk_bytes + chunk_bytes)


class Batches:
    """Cuts batches from observations, whether they are open or have just been sealed."""

    def __init__(self, store: Store, names: Names, rows: Rows) -> None:
        self._store, self._names, self._rows = store, names, rows

    def cut(
        self, followed: Observation, taken: TakenChunks, folder: str
    ) -> tuple[Observation, TakenChunks]:
        """Store a table, in this folder, of all the accepted chunks that have not been taken.

        Returns:
            The batch, which may have no chunks, and what is taken once it is included.
        """
        observation, version = self._names.versioned(followed.name, followed.id)
        table, after = _TableWriter(self._store, folder), taken
        try:
            for indices, rows in self._new_rows(observation, version, taken):
                table.add(rows)
                after = after.adding(indices, size_of(rows))
        except NoLongerOpenError:
            return self.cut(followed, taken, folder)
        ref, tally = table.finish()
        return replace(observation, state="sealed", table=ref, accepted=tally, is_batch=True), after

    def _new_rows(
        self, observation: Observation, version: int, taken: TakenChunks
    ) -> Iterator[tuple[_Indices, NDArray[np.void]]]:
        for number, indices, rows in self._pages(observation, version):
            is_new = taken.lacks(indices)
            if is_new.any():
                if isinstance(rows, Ref):
                    rows = chunk_table.read_page(self._store, rows, number)
                yield indices[is_new], rows[is_new]

    def _pages(
        self, observation: Observation, version: int
    ) -> Iterator[tuple[int, _Indices, NDArray[np.void] | Ref]]:
        if observation.table:
            for number, ref in enumerate(ChunkTable(self._store, observation.table).pages()):
                first = number * chunk_table.PAGE_ROWS
                yield number, np.arange(first, first + chunk_table.rows_in(ref)), ref
        else:
            for page in self._rows.pages(observation, version):
                yield page.number, np.array(page.indices, np.int64), page.rows


class _TableWriter:
    """Stores a chunk table a page at a time, since a batch may be most of a vast observation."""

    def __init__(self, store: Store, folder: str) -> None:
        self._store, self._prefix = store, f"{folder}table/"
        self._waiting, self._pages, self._tally = np.empty(0, ROW), list[Ref](), Tally()

    def add(self, rows: NDArray[np.void]) -> None:
        self._waiting = np.concatenate([self._waiting, rows])
        self._tally += tally_of(rows["summary"])
        while len(self._waiting) >= chunk_table.PAGE_ROWS:
            self._write_page()

    def finish(self) -> tuple[Ref, Tally]:
        if len(self._waiting):
            self._write_page()
        data = chunk_table.encode_table(self._pages)
        return write(self._store, self._prefix + checksum(data), data), self._tally

    def _write_page(self) -> None:
        rows, self._waiting = np.split(self._waiting, [chunk_table.PAGE_ROWS])
        data = chunk_table.encode_page(len(self._pages), rows)
        page = chunk_table.page_ref_under(self._prefix, len(self._pages), data)
        write(self._store, page.key, data)
        self._pages.append(page)
