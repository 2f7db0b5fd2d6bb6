"""Finding rows that one file holds twice, as after sets that overlap have been concatenated.

A row is known by a hash of its window, time, antennas and uvw. A large file's hashes are set down
in sorted runs in a scratch file, and are then compared one range of values at a time.

Equal labels prove nothing, since windows that CASA has combined leave several measurements under
one. So the rows that share a hash are read, and their samples must be equal too.
"""

import math
from bisect import bisect_left
from collections.abc import Iterator
from itertools import pairwise

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.data.sky import Stokes
from skyfacet.formats.archive import Rows, VisibilityReader
from skyfacet.formats.dumps import SCRAMBLE
from skyfacet.formats.staging import ScratchFile

_MAX_ROWS = 2**20  # whose hashes are in memory, besides those of one block
_SAMPLES_AT_ONCE = 2**20
_ROW = np.dtype([("hash", np.uint64), ("setup", np.int64), ("row", np.int64)])


def hashed_rows(
    archive: VisibilityReader, setup: int, rows: Rows, uvw: NDArray[np.float64]
) -> NDArray[np.void]:
    """Return a record of each of these rows that could be a repeat, in the order of hashes."""
    if not len(rows):
        return np.empty(0, _ROW)
    labels = archive.labels(setup, rows)
    hashes = np.full(len(rows), archive.setups[setup].window.number, np.uint64)
    for column in (labels["time"], *labels["antennas"].T, *uvw.T):
        hashes = (hashes * SCRAMBLE ^ column.astype(np.float64).view(np.uint64)) * SCRAMBLE
        hashes ^= hashes >> np.uint64(32)
    chosen = ~labels["excluded"] & uvw.any(axis=1)
    found = np.empty(np.count_nonzero(chosen), _ROW)
    found["hash"], found["setup"], found["row"] = hashes[chosen], setup, rows[chosen]
    return found.take(found["hash"].argsort())


class RepeatedRows:
    """A search for repeated rows, which is shown a file a part at a time."""

    def __init__(self, archive: VisibilityReader) -> None:
        self._archive, self._held, self._held_rows = archive, [np.empty(0, _ROW)], 0
        self._scratch: ScratchFile | None = None
        self._run_edges = [0]

    def add(self, new: NDArray[np.void]) -> None:
        """Take the `hashed_rows` of a part of the file."""
        self._held.append(new)
        self._held_rows += len(new)
        if self._held_rows > _MAX_ROWS:
            self._set_down()

    def find(self, stokes: Stokes) -> int | None:
        """Return a row whose unflagged samples and their weights are another's, if there is one."""
        for some in self._ranges():
            hashes, seen = np.sort(some["hash"]), set[bytes]()
            suspects = some[np.isin(some["hash"], hashes[1:][hashes[1:] == hashes[:-1]])]
            for row, digest in self._digests(suspects[suspects["row"].argsort()], stokes):
                if digest in seen:
                    return row
                seen.add(digest)
        return None

    def _set_down(self) -> None:
        run = np.concatenate(self._held)  # of sorted parts, which a stable sort merges quickly
        self._held, self._held_rows = [np.empty(0, _ROW)], 0
        self._scratch = self._scratch or ScratchFile()
        with self._scratch.open() as file:
            file.seek(self._run_edges[-1] * _ROW.itemsize)
            file.write(run.take(run["hash"].argsort(kind="stable")).data)
        self._run_edges.append(self._run_edges[-1] + len(run))

    def _ranges(self) -> Iterator[NDArray[np.void]]:
        """Yield every row, about `_MAX_ROWS` at a time, and those of one hash together."""
        if self._scratch is None:
            yield np.concatenate(self._held)
            return
        self._set_down()
        with self._scratch.open() as file:
            stored = np.asarray(np.memmap(file, _ROW, "r"))
        runs, count = np.split(stored, self._run_edges[1:-1]), math.ceil(len(stored) / _MAX_ROWS)
        for ends in pairwise(2**64 * number // count for number in range(count + 1)):
            places = ([bisect_left(run["hash"], end, key=int) for end in ends] for run in runs)
            yield np.concatenate([run[a:b] for run, (a, b) in zip(runs, places, strict=True)])

    def _digests(self, rows: NDArray[np.void], stokes: Stokes) -> Iterator[tuple[int, bytes]]:
        """Yield each of these rows that has any data, with a digest of its labels and samples."""
        for setup in np.unique(rows["setup"]).tolist():
            own = rows[rows["setup"] == setup]
            step = max(1, _SAMPLES_AT_ONCE // self._archive.setups[setup].cell_shape[0])
            for batch in np.split(own, range(step, len(own), step)):
                _, [samples] = self._archive.read(setup, batch["row"].copy(), [stokes])
                # [row, (visibility, weight), channel]. Adding zero leaves no negative zeros.
                values = np.stack(np.broadcast_arrays(*samples), axis=1) + 0
                for place in np.flatnonzero(np.any(values.all(axis=1), axis=1)):
                    labels, _, row = batch[place].item()
                    yield row, xxhash.xxh3_128_digest(values[place].tobytes(), seed=labels)
