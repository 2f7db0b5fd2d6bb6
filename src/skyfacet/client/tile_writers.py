"""Processes that each download tiles of a large export, and write them into its file.

Python's `ssl` gives up the GIL and takes it again for every record of 16 KB, so one process cannot
fill a fast link or disk. These start afresh, and import nothing of the user's script. They die with
their parent, and none writes to a file after the call that gave it has ended.
See journal/exports.md.
"""

import os
import pickle
import socket
import subprocess
import sys
import threading
from collections.abc import Generator, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from multiprocessing import connection, reduction
from typing import Self

import numpy as np
import psutil
from numpy.typing import NDArray

from skyfacet.client.api import Api
from skyfacet.client.connection import Connection
from skyfacet.client.parallel import in_threads
from skyfacet.errors import DamagedError, SkyfacetError, UnavailableError
from skyfacet.formats.output import Place
from skyfacet.formats.pixel_file import PlaneOfFile
from skyfacet.formats.shared_file import SharedFile
from skyfacet.store import checksum
from skyfacet.system.tether import command_that_dies_with_parent

LEAST_BYTES = 2**32
"""A smaller export is written by the caller's process, since starting others takes longer."""

MAX_PROCESSES = 8
_IDLE_BYTES = 2**27  # of a process, beside its tile


@dataclass(frozen=True)
class StoredTile:
    """One tile of a run's image."""

    run: str
    product: str
    index: int
    checksum: str | None  # None stands for only zeros
    side: int
    dtype: str

    def fetch(self, api: Api) -> NDArray[np.floating]:
        """Download and check its [y, x] pixels, padded with zeros beyond the image's edge."""
        dtype, shape = np.dtype(self.dtype).newbyteorder("<"), (self.side, self.side)
        if self.checksum is None:
            return np.zeros(shape, dtype)
        data = api.tile(self.run, self.index, self.product)
        if checksum(data) != self.checksum:
            raise DamagedError(
                f"Tile {self.index} does not match the manifest: verify run {self.run}."
            )
        return np.frombuffer(data, dtype).reshape(shape)


class _Process:
    """A child that writes one tile at a time. It dies with the thread that starts it."""

    def __init__(self, settings: bytes) -> None:
        near, far = socket.socketpair()
        for end in near, far:
            end.setblocking(True)  # whatever default timeout the caller has set
        self._line = connection.Connection(near.detach())
        with far:  # In a session of its own, Ctrl-C reaches only its parent.
            command = [sys.executable, "-P", "-m", __name__, str(far.fileno())]
            self._child = subprocess.Popen(
                command_that_dies_with_parent(command),
                stdin=subprocess.DEVNULL,
                pass_fds=[far.fileno()],
                env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
                start_new_session=True,
            )
        with suppress(OSError):  # which its first tile will show
            self._line.send_bytes(settings)

    def write(self, tile: StoredTile, place: Place, writer: PlaneOfFile) -> bool | Exception:
        """Return True once it is written, or else the error, or False if the child has ended."""
        try:
            self._line.send((tile, place, writer.layout, writer.plane))
            with writer.file.descriptor() as descriptor:
                reduction.send_handle(self._line, descriptor, self._child.pid)
            os.set_blocking(self._line.fileno(), True)  # which a default timeout has just undone
            return self._line.recv()
        except (EOFError, OSError):
            self.kill()
            return False

    def kill(self) -> None:
        self._child.kill()
        self._child.wait()


class TileWriters:
    """The processes of one export, which start when they are first needed. Threads may share it."""

    def __init__(self, api: Api) -> None:
        self._settings = b""
        if not api.connection.transport:  # through which every request is promised to pass
            with suppress(pickle.PicklingError, AttributeError, TypeError):
                self._settings = pickle.dumps((api.connection.locate, api.connection.patience))
        self._parent = ThreadPoolExecutor(1, "tile-writers")
        self._changed = threading.Condition()
        self._all, self._idle = list[_Process](), list[_Process]()
        self._has_failed = False

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._changed:
            self._has_failed = True
            for each in self._all:
                each.kill()
            self._changed.notify_all()
        self._parent.shutdown()

    def count_for(self, export_bytes: int, tile_bytes: int) -> int:
        """Return how many processes should write an export, which is 0 unless it is worth some."""
        by_memory = psutil.virtual_memory().available // 4 // (tile_bytes + _IDLE_BYTES)
        count = min(MAX_PROCESSES, len(os.sched_getaffinity(0)), by_memory)
        return count if self._settings and export_bytes >= LEAST_BYTES and count > 1 else 0

    def write(
        self, tiles: Iterable[tuple[Place, StoredTile]], writer: PlaneOfFile, count: int
    ) -> Generator[Place, None, None]:
        """Have up to `count` processes write tiles, and yield their places in order.

        Once a process has died, or could not start, the rest are passed over, and left to the
        caller. When this ends or is closed, no process is writing any of them.
        """
        busy, ended = set[_Process](), threading.Event()

        def write_one(job: tuple[Place, StoredTile]) -> Place | None:
            with self._changed:
                if not (process := self._take(count, ended)):
                    return None
                busy.add(process)
            outcome = process.write(job[1], job[0], writer)
            with self._changed:
                if process in busy:  # or else it has been killed below
                    busy.remove(process)
                    self._idle.append(process)
                    self._has_failed |= outcome is False
                    self._changed.notify_all()
            if isinstance(outcome, Exception):
                raise outcome
            return job[0] if outcome else None

        try:
            # With twice as many, the processes go on while the caller waits for its disk.
            yield from filter(None, in_threads(write_one, tiles, 2 * count))
        finally:
            with self._changed:
                ended.set()
                while busy:
                    (process := busy.pop()).kill()
                    self._all.remove(process)
                self._changed.notify_all()

    def _take(self, count: int, ended: threading.Event) -> _Process | None:
        """Wait for an idle process or start one. The caller holds the lock."""
        while not (self._has_failed or ended.is_set()):
            if self._idle:
                return self._idle.pop()
            if len(self._all) >= count:
                self._changed.wait()
                continue
            try:
                self._all.append(self._parent.submit(_Process, self._settings).result())
                return self._all[-1]
            except OSError:
                self._has_failed = True
        return None


def _serve(line: connection.Connection) -> None:
    api = Api(Connection(*line.recv()))
    with suppress(UnavailableError):  # downloads are more patient
        api.nodes()  # so that all share the work
    while True:
        tile, place, layout, plane = line.recv()
        try:
            with SharedFile(os.fdopen(reduction.recv_handle(line), "r+b", buffering=0)) as file:
                PlaneOfFile(file, layout, plane).write((*place, tile.fetch(api)))
            outcome: bool | Exception = True
        except (SkyfacetError, OSError) as error:
            outcome = error
        line.send(outcome)


if __name__ == "__main__":
    with suppress(EOFError, ConnectionError):  # the caller has gone
        _serve(connection.Connection(int(sys.argv[1])))
