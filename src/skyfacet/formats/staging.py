"""Scratch files between the processes that read rows and those that send chunks.

Many archives are quick to read only in order, and chunks are compact only if very many rows are
sorted at once. So rows are first put in groups by their uvw. Each run of rows is then read once,
reduced, and set down group by group, so that neighbouring groups are one stretch of each file.
"""

import os
import tempfile
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import product
from pathlib import Path
from typing import BinaryIO, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.errors import SkyfacetError
from skyfacet.formats.archive import LABEL
from skyfacet.formats.correlations import Samples

HEAD = np.dtype([("row", np.int64), ("uvw", np.float64, 3), ("group", np.int64)])
"""The record of a row's number, uvw and group, which are known before its samples are read."""

_PIECE_SAMPLES = 2**17  # stays in the cache between being gathered and being written


class ScratchFile:
    """An unnamed temporary file that lasts as long as this object, so no crash leaves it behind.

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
                "set TMPDIR to a folder with 20 GB free for each Stokes parameter, "
                "and run the command again to resume."
            ) from error


def _identity(file: BinaryIO) -> tuple[int, int]:
    status = os.fstat(file.fileno())
    return status.st_dev, status.st_ino


class ScratchSection(NamedTuple):
    """The part of a scratch file that holds one Stokes parameter of some rows.

    It has their heads, labels, visibilities and weights, in turn.
    """

    offset: int
    rows: int
    weight_columns: int


def write_to_scratch(
    scratch: ScratchFile, heads: NDArray[np.void], labels: NDArray[np.void], samples: list[Samples]
) -> list[ScratchSection]:
    """Write rows to a scratch file in the order of their groups, and return where they are."""
    order, sections = np.argsort(heads["group"], kind="stable"), []
    with scratch.open() as file:
        for visibilities, weights in samples:
            narrow, step = (
                _collapse_weights(weights),
                max(1, _PIECE_SAMPLES // visibilities.shape[1]),
            )
            sections.append(ScratchSection(file.tell(), len(heads), narrow.shape[1]))
            for column in (heads, labels, visibilities, narrow):
                for start in range(0, len(order), step):
                    file.write(column.take(order[start : start + step], axis=0).data)
    return sections


class ScratchRows(NamedTuple):
    """A range of consecutive rows within one section of a scratch file."""

    scratch: ScratchFile
    section: ScratchSection
    start: int
    rows: int

    def read_into(self, *columns: NDArray) -> None:
        offset = self.section.offset
        with self.scratch.open() as file:
            for column in columns:
                row_bytes = column.nbytes // self.rows
                file.seek(offset + self.start * row_bytes)
                if file.readinto(column.data) != column.nbytes:  # type: ignore[attr-defined]
                    raise OSError("a file is cut short")
                offset += self.section.rows * row_bytes


class LoadedRows(NamedTuple):
    """Rows of visibilities that have been read into memory, ascending within each group.

    Those of any one group ascend.
    """

    heads: NDArray[np.void]
    labels: NDArray[np.void]
    visibilities: NDArray[np.complex64]  # [row, channel]
    weights: NDArray[np.float32]  # [row, channel] or [row, 1]


def load_stretches(stretches: Sequence[ScratchRows], channels: int) -> LoadedRows:
    """Read rows back from scratch files. The stretches are in row order, and none is empty."""
    rows = sum(stretch.rows for stretch in stretches)
    columns = max(stretch.section.weight_columns for stretch in stretches)
    heads, labels = np.empty(rows, HEAD), np.empty(rows, LABEL)
    visibilities = np.empty((rows, channels), np.complex64)
    weights = np.empty((rows, columns), np.float32)
    start = 0
    for stretch in stretches:
        here = slice(start, start := start + stretch.rows)
        if stretch.section.weight_columns == columns:
            stretch.read_into(heads[here], labels[here], visibilities[here], weights[here])
        else:
            narrow = np.empty((stretch.rows, 1), np.float32)
            stretch.read_into(heads[here], labels[here], visibilities[here], narrow)
            weights[here] = narrow
    return LoadedRows(heads, labels, visibilities, weights)


@dataclass(frozen=True)
class ChunkBundle:
    """Some neighbouring chunks that are read together: adjacent groups of rows and sub-bands.

    Any process on this machine may read them.
    """

    indices: Sequence[int]  # of its chunks: one for each group and band
    groups: range
    bands: Sequence[slice]  # within the spectral window
    window: int
    frequencies: NDArray[np.float64]  # of the whole window
    load: Callable[[], LoadedRows]  # from the archive itself, or from scratch files

    def read(self) -> Iterator[tuple[int, Chunk]]:
        heads, labels, visibilities, weights = self.load()
        first = self.bands[0].start
        order = np.argsort(heads["group"], kind="stable")
        members = np.split(order, heads["group"].take(order).searchsorted(self.groups[1:]))
        for index, (rows, band) in zip(self.indices, product(members, self.bands), strict=True):
            head, label = heads.take(rows), labels.take(rows)
            place = self.frequencies[band], head["row"], band.start, self.window
            sampling = Sampling(head["uvw"], *place, label["time"], label["antennas"])
            channels = slice(band.start - first, band.stop - first)
            own = weights[rows, channels] if weights.shape[1] > 1 else weights[rows]
            yield index, Chunk(sampling, visibilities[rows, channels], _collapse_weights(own))


def _collapse_weights(weights: NDArray[np.float32]) -> NDArray[np.float32]:
    """Reduce weights from [row, channel] to [row, 1] if they are the same in every channel.

    A few rows are usually enough to tell that it would.
    """
    first = weights[:, :1]
    alike = (weights[::16] == first[::16]).all() and (weights == first).all()
    return np.ascontiguousarray(first) if alike else weights
