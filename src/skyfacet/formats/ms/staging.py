"""Scratch files between the processes that read rows and those that send chunks.

A Measurement Set is quick to read only in order, and chunks are compact only if very many rows are
sorted at once. So rows are first put in groups by their uvw. Each run of rows is then read once,
reduced, and set down group by group, so that neighbouring groups are one stretch of each file.
"""

import os
import tempfile
import weakref
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import Chunk, Sampling
from skyfacet.errors import SkyfacetError

HEAD = np.dtype([("row", np.int64), ("uvw", np.float64, 3), ("group", np.int64)])
"""What is known of a row before its samples are read."""

_PIECE_SAMPLES = 2**17  # stays in the cache between being gathered and being written


class ScratchFile:
    """It has no name, so no crash can leave it behind, and it lasts as long as this object.

    A pickled copy reaches it through the descriptor of the process that made it.
    """

    def __init__(self) -> None:
        file = tempfile.TemporaryFile()  # noqa: SIM115 (closed with this object)
        weakref.finalize(self, file.close)
        self._path = f"/proc/{os.getpid()}/fd/{file.fileno()}"
        self._identity = _identity(file)

    @contextmanager
    def open(self) -> Iterator[BinaryIO]:
        try:
            with Path(self._path).open("r+b") as file:
                if _identity(file) != self._identity:
                    raise FileNotFoundError("its owner has closed it")
                yield file
        except OSError as error:
            raise SkyfacetError(
                f"Scratch space in {tempfile.gettempdir()} failed ({error.strerror or error}): "
                "set TMPDIR to a folder with 10 GB free, and run the command again to resume."
            ) from error


def _identity(file: BinaryIO) -> tuple[int, int]:
    status = os.fstat(file.fileno())
    return status.st_dev, status.st_ino


def set_down(
    scratch: ScratchFile,
    heads: NDArray[np.void],
    visibilities: NDArray[np.complex64],
    weights: NDArray[np.float32],
) -> int:
    """Write these rows in the order of their groups. Returns how many weights a row has."""
    weights = _narrow(weights)
    order = np.argsort(heads["group"], kind="stable")
    step = max(1, _PIECE_SAMPLES // visibilities.shape[1])
    with scratch.open() as file:
        for column in (heads, visibilities, weights):
            for start in range(0, len(order), step):
                file.write(column.take(order[start : start + step], axis=0).data)
    return weights.shape[1]


class Stretch(NamedTuple):
    """Some of the rows that were set down in one file."""

    scratch: ScratchFile
    file_rows: int
    weight_columns: int
    start: int
    rows: int

    def read_into(self, *columns: NDArray) -> None:
        """Heads, visibilities and weights."""
        offset = 0
        with self.scratch.open() as file:
            for column in columns:
                row_bytes = column.nbytes // self.rows
                file.seek(offset + self.start * row_bytes)
                if file.readinto(column.data) != column.nbytes:  # type: ignore[attr-defined]
                    raise OSError("a file is cut short")
                offset += self.file_rows * row_bytes


@dataclass(frozen=True)
class Bundle:
    """Neighbouring groups, waiting in scratch files. Any process on this machine may read them."""

    indices: range  # of its chunks: one for each group and band
    groups: range
    bands: Sequence[slice]  # adjacent, within the spectral window
    frequencies: NDArray[np.float64]  # of the whole window
    stretches: Sequence[Stretch]  # in row order, and none empty

    def read(self) -> Iterator[tuple[int, Chunk]]:
        heads, visibilities, weights = self._load()
        first = self.bands[0].start
        members = [np.flatnonzero(heads["group"] == group) for group in self.groups]
        for index, (rows, band) in zip(self.indices, product(members, self.bands), strict=True):
            uvw, numbers = heads["uvw"][rows], heads["row"][rows]
            sampling = Sampling(uvw, self.frequencies[band], numbers, band.start)
            channels = slice(band.start - first, band.stop - first)
            own = weights[rows, channels] if weights.shape[1] > 1 else weights[rows]
            yield index, Chunk(sampling, visibilities[rows, channels], _narrow(own))

    def _load(self) -> tuple[NDArray[np.void], NDArray[np.complex64], NDArray[np.float32]]:
        rows = sum(stretch.rows for stretch in self.stretches)
        columns = max(stretch.weight_columns for stretch in self.stretches)
        heads = np.empty(rows, HEAD)
        visibilities = np.empty((rows, self.bands[-1].stop - self.bands[0].start), np.complex64)
        weights = np.empty((rows, columns), np.float32)
        start = 0
        for stretch in self.stretches:
            here = slice(start, start := start + stretch.rows)
            if stretch.weight_columns == columns:
                stretch.read_into(heads[here], visibilities[here], weights[here])
            else:
                narrow = np.empty((stretch.rows, 1), np.float32)
                stretch.read_into(heads[here], visibilities[here], narrow)
                weights[here] = narrow
        return heads, visibilities, weights


def _narrow(weights: NDArray[np.float32]) -> NDArray[np.float32]:
    """[row, 1] if that loses nothing. A few rows are usually enough to tell that it would."""
    first = weights[:, :1]
    alike = (weights[::16] == first[::16]).all() and (weights == first).all()
    return np.ascontiguousarray(first) if alike else weights
