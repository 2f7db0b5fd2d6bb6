"""A store in a folder, on a local disk or a shared file system."""

import errno
import fcntl
import mmap
import os
import shutil
import tempfile
import time
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from io import FileIO
from pathlib import Path

import numpy as np
import xxhash

from skyfacet.errors import DamagedError, NotFoundError, SpoiltWriteError, UnavailableError
from skyfacet.store import Bytes, Health, check_key, checksum, ref_to

SLACK_BYTES = 2 * 2**30
"""The bytes left free on the disk, or a tenth of a smaller one, for a catalog and logs beside
it."""

ABANDONED_SECONDS = 3600
"""The age at which a temporary file is deleted as abandoned. A writer that still lives fails
cleanly."""

ABANDONED_IF_FULL_SECONDS = 30
"""That age when a put finds no room, since a killed writer's file may be what holds it."""

SMALLEST_DIRECT = 2**18
"""The fewest bytes that are written past the page cache. For fewer, the copy is cheaper."""

_MAX_KNOWN_FOLDERS = 4096
_MEDIA_ERRORS = errno.EIO, errno.EBADMSG, errno.EUCLEAN, errno.ENODATA


class DirectoryStore:
    """A store of objects as files in a folder."""

    remote = False

    def __init__(self, root: Path, create: bool = True, cache_puts: bool = True) -> None:
        """Open a store in the folder `root`.

        Without `create`, it is unavailable for as long as the folder holds no store.

        What is put is read back from the disk or the file server before it is given its key.
        Without `cache_puts` it is written past the page cache, if it starts on a page.
        """
        self._cache_puts = cache_puts
        self._root = root.absolute()
        self._incoming = self._root / ".incoming"  # no key starts with a dot
        self._durable_folders: set[Path] = set()
        self._next_sweep = 0.0
        self._tells_what_is_cached = True
        if create:
            self._create()

    def put(self, key: str, *parts: Bytes) -> str:
        path = self._root / check_key(key)
        temporary, expected = self._incoming / uuid.uuid4().hex, ref_to(key, *parts).checksum
        with self._unavailable_on_failure():
            self._require_mounted()
            self._sweep()
            if _holds(path, expected):  # a repeat that went wrong would replace a sound object
                self._make_folder(path.parent)
                _sync_folder(path.parent)
                return expected
            self._require_room(sum(memoryview(part).nbytes for part in parts))
            try:
                with temporary.open("xb") as file:
                    self._give_to_owner(file.fileno())
                    if not self._cache_puts and len(parts) == 1:
                        data = memoryview(parts[0]).cast("B")
                        file.write(_write_with_direct_io(file.fileno(), data))
                    else:
                        file.writelines(parts)
                    file.flush()
                    _sync_and_uncache(file.fileno())
                # Another writer's sound object may have taken the key since it was looked for.
                if not _holds(temporary, expected):
                    raise SpoiltWriteError(f"The store damaged {key}: check its disks.", 5.0)
                self._make_folder(path.parent)
                temporary.replace(path)
            except BaseException:
                temporary.unlink(missing_ok=True)
                raise
            _sync_folder(path.parent)
        return expected

    def get(self, key: str, length: int | None = None, start: int = 0) -> memoryview:
        """Read an object. It is damaged if it fails twice while the rest of the store works."""
        with self._unavailable_on_failure():
            for _ in range(2):
                try:
                    return self._read(key, length, start)
                except OSError as error:
                    if error.errno not in _MEDIA_ERRORS:
                        raise
                self._require_working()
        raise DamagedError(f"The store's disk cannot read {key}: restore it or make it again.")

    def _read(self, key: str, length: int | None, start: int) -> memoryview:
        try:
            file = self._open(key)
        except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
            self._require_mounted()
            raise NotFoundError(f"The store has no object {key}.") from None
        with file:
            size = max(os.fstat(file.fileno()).st_size - start, 0)
            # NumPy neither clears the memory nor faults it in 4 KB at a time. A mapping
            # would save the copy, but would turn a disk error into SIGBUS.
            data = np.empty(size if length is None else min(size, length), np.uint8).data
            done = 0
            while done < len(data) and (
                more := os.preadv(file.fileno(), [data[done:]], start + done)
            ):
                done += more
            return data[:done]

    def _require_working(self) -> None:
        """Raise `OSError` unless a new file can be written, and read from the disk.

        A dead disk or a silent file server gives the same error as one bad sector. Reading an old
        file would not tell them apart, since the page cache may answer.
        """
        with tempfile.TemporaryFile(buffering=0, dir=self._incoming) as file:
            file.write(bytes(mmap.PAGESIZE))
            _sync_and_uncache(file.fileno())
            os.preadv(file.fileno(), [bytearray(mmap.PAGESIZE)], 0)

    def is_in_memory(self, key: str, offset: int) -> bool:
        """Tell whether the page cache holds this byte, if the file system will say."""
        try:
            if self._tells_what_is_cached:
                with self._open(key) as file:
                    return os.preadv(file.fileno(), [bytearray(1)], offset, os.RWF_NOWAIT) == 1
        except OSError as error:
            self._tells_what_is_cached = error.errno != errno.EOPNOTSUPP
        return False

    def keys(self, prefix: str) -> Iterator[str]:
        top = self._root / check_key(prefix.removesuffix("/")) if prefix else self._root
        with self._unavailable_on_failure():
            self._require_mounted()
            for path in top.rglob("*"):
                if path.parent != self._incoming and path.is_file():
                    yield path.relative_to(self._root).as_posix()

    def delete(self, key: str) -> None:
        with self._unavailable_on_failure():
            self._require_mounted()
            (self._root / check_key(key)).unlink(missing_ok=True)

    def health(self) -> Health:
        with self._unavailable_on_failure():
            self._require_mounted()
            return Health(shutil.disk_usage(self._root).used, max(self._room(), 0))

    def place(self) -> str:
        """Name the folder that the path now leads to, as this machine has it mounted."""
        with self._unavailable_on_failure():
            found = self._root.stat()
        return checksum(f"{os.uname().nodename} {found.st_dev} {found.st_ino}".encode())[:16]

    def _open(self, key: str) -> FileIO:
        return FileIO(f"{self._root}/{check_key(key)}")

    def _create(self) -> None:
        with self._unavailable_on_failure():
            self._incoming.mkdir(parents=True, exist_ok=True)
            incoming = self._incoming.resolve()
            for folder in {*self._incoming.parents, *incoming.parents}:  # any may be new
                if os.access(folder, os.R_OK | os.W_OK) and _same_disk(folder, incoming):
                    _sync_folder(folder)

    def _make_folder(self, folder: Path) -> None:
        """Create a folder and its parents durably.

        Those that exist are synced too, since their maker may not have synced them yet.
        """
        if folder == self._root or (folder in self._durable_folders and folder.is_dir()):
            return
        self._make_folder(folder.parent)
        with suppress(FileExistsError):
            folder.mkdir()
            self._give_to_owner(folder)
        _sync_folder(folder.parent)
        if len(self._durable_folders) >= _MAX_KNOWN_FOLDERS:
            self._durable_folders.clear()
        self._durable_folders.add(folder)

    def _give_to_owner(self, new: Path | int) -> None:
        """Let the nodes' user have what root makes in her store, as SQLite does in a catalog."""
        if os.geteuid() == 0 and (owner := self._incoming.stat()).st_uid:
            with suppress(OSError):  # a file server or a container may deny root that right
                os.chown(new, owner.st_uid, owner.st_gid, follow_symlinks=isinstance(new, int))

    def _room(self) -> int:
        disk = shutil.disk_usage(self._root)
        return disk.free - min(SLACK_BYTES, disk.total // 10)

    def _require_room(self, size: int) -> None:
        if size and size > self._room():  # an empty one may be needed before any can be deleted
            self._delete_temporaries(ABANDONED_IF_FULL_SECONDS)
            if size > self._room():
                raise UnavailableError("The store is full: free some space on its disk.", 5.0)

    def _require_mounted(self) -> None:
        """Raise `UnavailableError` if the store is not mounted, so its objects are not taken for
        lost.
        """
        if not self._incoming.is_dir():
            raise UnavailableError(
                f"The store at {self._root} is missing its .incoming folder: mount or restore it.",
                5.0,
            )

    def _sweep(self) -> None:
        if time.monotonic() < self._next_sweep:
            return
        self._next_sweep = time.monotonic() + ABANDONED_SECONDS / 10
        self._delete_temporaries(ABANDONED_SECONDS)

    def _delete_temporaries(self, age: float) -> None:
        for path in self._incoming.iterdir():
            with suppress(FileNotFoundError):
                if path.stat().st_mtime < time.time() - age:
                    path.unlink()

    @contextmanager
    def _unavailable_on_failure(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise UnavailableError(
                f"The store at {self._root} failed ({error.strerror}): check its disk.", 5.0
            ) from error


def _holds(path: Path, expected: str) -> bool:
    """Tell whether a file can be read from the disk, and durably holds bytes of this checksum."""
    with suppress(OSError), FileIO(path) as file:
        _sync_and_uncache(file.fileno())  # it may have been restored by hand
        digest, buffer, done = xxhash.xxh3_128(), memoryview(bytearray(2**20)), 0
        while more := os.preadv(file.fileno(), [buffer], done):
            digest.update(buffer[:more])
            done += more
        return digest.hexdigest() == expected
    return False


def _write_with_direct_io(descriptor: int, data: memoryview) -> memoryview:
    """Write as many whole pages as possible past the page cache, and return the remaining bytes.

    Returns the rest.
    """
    if len(data) < SMALLEST_DIRECT:
        return data
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL)
    try:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags | os.O_DIRECT)
        return data[os.write(descriptor, data[: len(data) - len(data) % mmap.PAGESIZE]) :]
    except OSError as error:
        if error.errno != errno.EINVAL:
            raise
        return data
    finally:
        fcntl.fcntl(descriptor, fcntl.F_SETFL, flags)


def _same_disk(one: Path, other: Path) -> bool:
    return one.stat().st_dev == other.stat().st_dev


def _sync_and_uncache(descriptor: int) -> None:
    os.fsync(descriptor)
    os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)


def _sync_folder(folder: Path) -> None:
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
