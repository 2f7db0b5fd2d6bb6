"""Scratch files between the processes that read rows and those that send bands.

A Measurement Set is quick to read only in whole rows, and chunks are compact only if one band of
very many rows is sorted at once. So rows are read once, reduced, and set down band by band.
"""

import os
import tempfile
import weakref
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import BinaryIO

import numpy as np
import xxhash
from numpy.typing import NDArray

from skyfacet.chunks import Chunk, Sampling, partition_rows
from skyfacet.errors import SkyfacetError
from skyfacet.formats.ms.tables import Rows


class ScratchFile:
    """It has no name, so no crash can leave it behind, and it lasts as long as this object.

    A pickled copy reaches it through the descriptor of the process that made it.
    """

    def __init__(self) -> None:
        file = tempfile.TemporaryFile()  # noqa: SIM115 (closed with this object)
        weakref.finalize(self, file.close)
        self._path = Path(f"/proc/{os.getpid()}/fd/{file.fileno()}")
        self._status = os.fstat(file.fileno())

    @contextmanager
    def open(self) -> Iterator[BinaryIO]:
        try:
            with self._path.open("r+b", buffering=0) as file:
                if not os.path.samestat(os.fstat(file.fileno()), self._status):
                    raise FileNotFoundError("its owner has closed it")
                yield file
        except OSError as error:
            raise SkyfacetError(
                f"Scratch space in {tempfile.gettempdir()} failed ({error.strerror or error}): "
                "set TMPDIR to a folder with 10 GB free, and run the command again to resume."
            ) from error


def set_down(
    scratch: ScratchFile,
    rows: Rows,
    uvw: NDArray[np.float64],
    bands: Sequence[tuple[NDArray[np.complex64], NDArray[np.float32]]],
) -> list[int]:
    """Write some rows with each band's visibilities and weights. Returns where each band begins."""
    offsets = []
    with scratch.open() as file:
        np.save(file, rows)
        np.save(file, uvw)
        for visibilities, weights in bands:
            offsets.append(file.tell())
            np.save(file, np.ascontiguousarray(visibilities))
            np.save(file, np.ascontiguousarray(_narrow(weights)))
    return offsets


@dataclass(frozen=True)
class Band:
    """One band of a block, waiting in scratch files. Any process on this machine may read it."""

    indices: range  # of its chunks
    frequencies: NDArray[np.float64]
    first_channel: int
    chunk_rows: int
    sorting: str
    parts: Sequence[tuple[ScratchFile, int]]  # in row order, with the band's offset in each

    def read(self) -> Iterator[tuple[int, Chunk]]:
        rows, uvw = map(np.concatenate, zip(*self._pairs(heads=True), strict=True))
        groups, sorting = sort_rows(rows, uvw, self.chunk_rows)
        if sorting != self.sorting:
            raise SkyfacetError("The Measurement Set changed while it was being read: start again.")
        order = np.concatenate(groups)
        visibilities, weights = self._samples(places=np.argsort(order))
        edges = np.cumsum([0, *map(len, groups)])
        for index, group, (start, stop) in zip(self.indices, groups, pairwise(edges), strict=True):
            sampling = Sampling(uvw[group], self.frequencies, rows[group], self.first_channel)
            yield index, Chunk(sampling, visibilities[start:stop], _narrow(weights[start:stop]))

    def _samples(self, places: Rows) -> tuple[NDArray[np.complex64], NDArray[np.float32]]:
        """Visibilities and weights, with each row in its place."""
        visibilities = np.empty((len(places), len(self.frequencies)), np.complex64)
        weights = np.zeros((len(places), 1), np.float32)
        for part, part_weights in self._pairs(heads=False):
            here, places = np.split(places, [len(part)])
            if part_weights.shape[1] > weights.shape[1]:
                weights = weights.repeat(part_weights.shape[1], axis=1)
            visibilities[here], weights[here] = part, part_weights
        return visibilities, weights

    def _pairs(self, heads: bool) -> Iterator[tuple[NDArray, NDArray]]:
        """Each part's rows and uvw, or else its visibilities and weights."""
        for scratch, offset in self.parts:
            with scratch.open() as file:
                file.seek(0 if heads else offset)
                yield np.load(file), np.load(file)


def sort_rows(rows: Rows, uvw: NDArray[np.float64], chunk_rows: int) -> tuple[list[Rows], str]:
    """Each chunk's places among the rows, and a checksum: processors may break ties differently."""
    groups = list(partition_rows(uvw, chunk_rows))
    digest = xxhash.xxh3_64()
    for values in (rows, uvw, *groups):
        digest.update(values.data)
    return groups, digest.hexdigest()


def _narrow(weights: NDArray[np.float32]) -> NDArray[np.float32]:
    """[row, 1] if that loses nothing."""
    first = weights[:, :1]
    return first if (weights == first).all() else weights
