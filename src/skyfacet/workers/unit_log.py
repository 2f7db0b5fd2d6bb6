"""A gridder's log: the results of its units, on its own disk, until checkpoints cover them.

A lost facet goes back to its last checkpoint, and must be sent every unit since then. Cutting its
share from the log is far quicker than reading and gridding those units again.

The log is only a cache. It is written in the background and never synced, so a slow or full disk
holds nothing up. An entry that is missing or damaged is reported as gone, and its unit is gridded
again. Its files have no names, so they vanish with the process.
"""

import _thread
import logging
import mmap
import os
import pickle
import shutil
import tempfile
import time
import weakref
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field, replace
from functools import cache, cached_property, partial
from pathlib import Path
from typing import IO, Any, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.operations.contributions import ContributionMessage, Gridding, Pack, as_doubles
from skyfacet.planning.shards import WHOLE_FACET, Holding
from skyfacet.scheduler.messages import WorkAbandonedError
from skyfacet.store import checksum
from skyfacet.system.machine import UNIT_LOG, file_system_of
from skyfacet.transform.contributions import rows_under_facets
from skyfacet.workers.peers import MESSAGE_BYTES

log = logging.getLogger(__name__)

MAX_BYTES = 4 << 30
"""The most bytes in one gridder's log for one pass."""

MAX_SHARE = 0.02
"""The most processor time for logging, as a fraction of that for gridding. Sparse data, whose
images are large and quick to make, are therefore logged only in part."""

FIRST_SECONDS = 0.02
"""The seconds of logging that a pass may do before `MAX_SHARE` applies."""

BLOCK_BYTES = 256 << 10
"""The bytes under one checksum. One facet of 64 needs under a fifth of each image's rows, and only
their blocks are read."""

SEGMENT_BYTES, STAGING_BYTES = 256 << 20, 2 << 20
MIN_FREE_BYTES, MIN_FREE_SHARE = 2 << 30, 0.1
"""Nothing is logged unless so much of the disk stays free, since the store may be on it too."""


class LogSegment:
    """An append-only file of a gridder's log, which is deleted once nothing refers to it.

    It is written straight to the disk where the file system allows that. Going through the page
    cache took 3 to 30 times the processor time, and pushed out the cached chunks.
    """

    def __init__(self, folder: str, staging: memoryview) -> None:
        """Make the file. Writes pass through `staging`, which must consist of whole pages."""
        file = tempfile.TemporaryFile(buffering=0, dir=folder)  # noqa: SIM115
        self.size, self._staging, self._staged = 0, staging, 0
        self._descriptor = file.fileno()
        try:
            self._direct = os.open(f"/proc/self/fd/{file.fileno()}", os.O_WRONLY | os.O_DIRECT)
        except OSError:
            self._direct = os.dup(file.fileno())
        # Closing takes a while if the file is large or its disk is slow, so a thread does it.
        # This way of starting one takes no lock, which the garbage collector might be inside.
        close = partial(_close, self._direct, file)
        weakref.finalize(self, _thread.start_new_thread, close, ()).atexit = False

    def append(self, data: memoryview) -> int:
        """Add the data, and return their offset. They can be read after `flush`.

        Raises `OSError`.
        """
        offset = self.size + self._staged
        while data:
            part = data[: len(self._staging) - self._staged]
            self._staging[self._staged : self._staged + len(part)] = part
            data, self._staged = data[len(part) :], self._staged + len(part)
            if self._staged == len(self._staging):
                self.flush()
        return offset

    def flush(self) -> None:
        """Write what has been added, padded to a whole page. Raises `OSError`."""
        pages = self._staging[: -(-self._staged // mmap.PAGESIZE) * mmap.PAGESIZE]
        offset, self.size, self._staged = self.size, self.size + len(pages), 0
        if os.pwrite(self._direct, pages, offset) != len(pages):
            raise OSError("The disk is full.")

    def read_into(self, buffer: memoryview, offset: int) -> None:
        os.preadv(self._descriptor, [buffer], offset)


@dataclass(frozen=True)
class _StoredArray:
    segment: LogSegment
    offset: int
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    checksums: list[str]  # of each block

    @classmethod
    def write(cls, segment: LogSegment, array: NDArray[Any]) -> Self:
        data = _bytes_of(np.ascontiguousarray(array))
        return cls(segment, segment.append(data), array.shape, array.dtype, _checksums(data))

    def read(self, rows: slice | None = None) -> NDArray[Any]:
        """Return the array. If `rows` are given, only those are certain to have been filled in."""
        array, rows = np.empty(self.shape, self.dtype), rows or slice(0, self.shape[0])
        first = rows.start * array.strides[0] // BLOCK_BYTES
        stop = -(-rows.stop * array.strides[0] // BLOCK_BYTES)
        blocks = _bytes_of(array)[first * BLOCK_BYTES : stop * BLOCK_BYTES]
        self.segment.read_into(blocks, self.offset + first * BLOCK_BYTES)
        if _checksums(blocks) != self.checksums[first:stop]:
            raise OSError("Its checksum is wrong.")
        return array


def _write_sums(segment: LogSegment, sums: Any) -> list[_StoredArray]:
    """Write one facet's sums as a pickle and then its arrays, which are not copied."""
    arrays: list[pickle.PickleBuffer] = []
    outline = pickle.dumps(sums, protocol=5, buffer_callback=arrays.append)
    parts = memoryview(outline), *(each.raw() for each in arrays)
    return [_StoredArray.write(segment, np.frombuffer(each, np.uint8)) for each in parts]


def _read_sums(stored: list[_StoredArray]) -> Any:
    outline, *arrays = (each.read().data for each in stored)
    return pickle.loads(outline, buffers=arrays)


@dataclass(frozen=True)
class _ReadOnDemand(Sequence[Any]):
    """A sequence that reads each item when it is asked for, and keeps none."""

    length: int
    read: Callable[[int], Any]

    def __len__(self) -> int:
        return self.length

    def __getitem__(self, index: Any) -> Any:
        return self.read(index)


@dataclass
class _Entry:
    outline: Gridding  # with no images or sums
    size: int
    count: int  # of its values: the images, and then each facet's sums
    unwritten: list[Any]
    written: list[Any] = field(default_factory=list)

    @property
    def is_whole(self) -> bool:
        return len(self.written) == self.count


class UnitLog:
    """A gridder's cache on disk of the results of one pass, for rebuilding a lost facet.

    Safe to share between threads.
    """

    def __init__(self, writer: Executor) -> None:
        """Take the executor that writes the log, which must have just one thread."""
        self._writer, self._folder = writer, log_folder()
        self._allowed, self._spent = FIRST_SECONDS, 0.0  # processor seconds
        self._entries: dict[int, _Entry] = {}
        self._segment: Callable[[], LogSegment | None] = lambda: (
            None
        )  # a weak reference to the last

    def add(self, attempt: int, unit: Gridding, seconds: float) -> bool:
        """Begin to write a unit's result, which took `seconds` to make.

        Returns False if there is no room for it, or if logging has had its share of the time.
        """
        self._allowed += MAX_SHARE * seconds
        size = unit.nbytes
        held = sum(entry.size for entry in list(self._entries.values()))
        if self._folder is None or held + size > MAX_BYTES or self._spent > self._allowed:
            return False
        outline, values = replace(unit, images=(), sums=()), [*unit.images, *unit.sums]
        self._entries[attempt] = _Entry(outline, size, len(values), values)
        self._writer.submit(self._write, attempt, self._folder)
        return True

    def holds(self, attempt: int) -> bool:
        """Return whether an attempt is in the log, or is waiting to be written to it."""
        return attempt in self._entries

    def free_memory(self, attempt: int) -> None:
        """Drop an attempt from the log if it is not written yet, since its memory is needed."""
        if (entry := self._entries.get(attempt)) and not entry.is_whole:
            self.remove(attempt)

    def remove(self, attempt: int) -> None:
        if entry := self._entries.pop(attempt, None):
            entry.unwritten = []

    def cut(
        self,
        attempt: int,
        facets: list[int],
        start: int,
        holding: Holding = WHOLE_FACET,
        pack: Pack = as_doubles,
    ) -> ContributionMessage:
        """Cut a message of contributions from a logged unit, holding only one image at a time."""
        entry = self._entries.get(attempt)
        if entry is None or not entry.is_whole:
            raise WorkAbandonedError
        unit, written, count = entry.outline, entry.written, len(entry.outline.subgrids)

        def image(index: int) -> NDArray[Any]:
            stored: _StoredArray = written[index]
            return stored.read(rows_under_facets(unit.layout, unit.subgrids[index], facets))

        sums = _ReadOnDemand(len(written) - count, lambda facet: _read_sums(written[count + facet]))
        try:
            logged = replace(unit, images=_ReadOnDemand(count, image), sums=sums)
            return logged.cut(facets, start, holding, MESSAGE_BYTES, pack)
        except OSError as error:
            log.warning("A unit cannot be read from the log, and will be gridded again: %s", error)
            self.remove(attempt)
            raise WorkAbandonedError from None

    @cached_property
    def _staging(self) -> memoryview:
        return memoryview(mmap.mmap(-1, STAGING_BYTES))

    def _write(self, attempt: int, folder: str) -> None:
        if (entry := self._entries.get(attempt)) is None:
            return None
        began = time.thread_time()
        try:
            if not has_room(folder, entry.size):
                return self.remove(attempt)
            segment = self._segment()
            if segment is None or segment.size >= SEGMENT_BYTES:
                self._segment = weakref.ref(segment := LogSegment(folder, self._staging))
            written: list[Any] = []
            while unwritten := entry.unwritten:
                value = unwritten.pop(0)
                del unwritten  # so that a write which hangs holds on to one value only
                is_image = len(written) < len(entry.outline.subgrids)
                written.append((_StoredArray.write if is_image else _write_sums)(segment, value))
            segment.flush()
            entry.written = written
        except OSError:
            self.remove(attempt)
        except Exception:  # which the executor would hide
            log.exception("A unit cannot be written to the log")
            self.remove(attempt)
        finally:
            self._spent += time.thread_time() - began


def log_folder() -> str | None:
    """Return the folder for gridders' logs of units, or None if there is to be no log."""
    folder = os.environ.get(UNIT_LOG, "off")
    return None if folder == "off" or _is_in_memory(folder) else folder


def has_room(folder: str, size: int) -> bool:
    disk = shutil.disk_usage(folder)  # its total includes blocks that we may never use
    return disk.free - size > max(MIN_FREE_BYTES, MIN_FREE_SHARE * (disk.used + disk.free))


@cache
def _is_in_memory(folder: str) -> bool:
    """Return whether a folder is on a file system in RAM, where files would take
    workers' memory.
    """
    return file_system_of(Path(folder)) in ("tmpfs", "ramfs")


def _close(descriptor: int, file: IO[bytes]) -> None:
    os.close(descriptor)
    file.close()


def _checksums(data: memoryview) -> list[str]:
    return [checksum(data[at : at + BLOCK_BYTES]) for at in range(0, len(data), BLOCK_BYTES)]


def _bytes_of(array: NDArray[Any]) -> memoryview:
    return array.reshape(-1).view(np.uint8).data
