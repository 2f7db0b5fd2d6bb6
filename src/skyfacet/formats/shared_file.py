"""An open file that threads share, and that none of them can use once it has been closed.

The system gives a closed file's descriptor to the next file that the process opens. So a thread
that outlives its caller, as after Ctrl-C, must never be left holding the bare number.
"""

import errno
import os
import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import BinaryIO, Self


class SharedFile:
    """Owns an unbuffered file, and closes it when both its owner and its last user are done."""

    def __init__(self, file: BinaryIO) -> None:
        self._file, self._lock = file, threading.Lock()
        self._users, self._is_closed = 0, False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    @contextmanager
    def descriptor(self) -> Iterator[int]:
        """Lend the descriptor, which is this file's throughout the block. Raises `OSError`."""
        with self._lock:
            if self._is_closed:
                raise OSError(errno.EBADF, "it has been closed")
            self._users += 1
        try:
            yield self._file.fileno()
        finally:
            with self._lock:
                self._users -= 1
                self._close_if_unused()

    def close(self) -> None:
        with self._lock:
            self._is_closed = True
            self._close_if_unused()

    def write(self, data: memoryview, offset: int) -> None:
        """Write all of these bytes at a place, while other threads may be writing elsewhere."""
        with self.descriptor() as own:
            write_at(own, data, offset)

    def read(self, size: int, offset: int) -> bytes:
        with self.descriptor() as own:
            return os.pread(own, size, offset)

    def read_into(self, buffers: Sequence[memoryview], offset: int) -> bool:
        """Fill buffers in turn from a place, and return whether the file had enough bytes."""
        with self.descriptor() as own:
            return os.preadv(own, buffers, offset) == sum(map(len, buffers))

    def truncate(self, size: int) -> None:
        with self.descriptor() as own:
            os.ftruncate(own, size)

    def sync(self) -> None:
        with self.descriptor() as own:
            os.fsync(own)

    def is_at(self, path: Path) -> bool:
        with self.descriptor() as own:
            return is_at(own, path)

    def _close_if_unused(self) -> None:
        if self._is_closed and not self._users:
            self._file.close()


def write_at(descriptor: int, data: memoryview, offset: int) -> None:
    while data:
        done = os.pwrite(descriptor, data, offset)
        data, offset = data[done:], offset + done


def is_at(descriptor: int, path: Path) -> bool:
    """Return whether a path names the very file or folder that is open, and not its successor."""
    with suppress(FileNotFoundError, NotADirectoryError):
        return os.path.samestat(os.fstat(descriptor), path.lstat())
    return False
