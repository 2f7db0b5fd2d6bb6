"""Telling a server's current disk from an old one, for etcd and for Ceph's monitors and OSDs.

Each of them is trusted to remember what it has voted for or acknowledged. A disk cannot prove by
its contents that it is the newest, so the evidence here comes from outside its contents:

- A copy of a folder has other inodes than the folder that was copied.
- A launcher counts up on the disk before its server starts, while it runs, and after it stops.
  Witnesses on other machines note the count, and so can tell a snapshot of the whole disk.

The witnesses of an etcd member or a monitor are its peers (`skyfacet.site.witness`), and that of an
OSD is the quorum of monitors. journal/bugs/old-osd-disk-loses-data.md has the argument.
"""

import os
import secrets
import shutil
import tempfile
import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from enum import Enum
from pathlib import Path

import msgspec

from skyfacet.network.certificates import sync, write_private

UNCOUNTED = -1
"""The count of a disk that has never been counted on, and what is heard of one."""

_LOG_BYTES = 2**27  # etcd reserves two files of its log
_SPARE_BYTES = 2**25
_RECORD_BYTES = 512  # one sector, which a power cut does not tear
_MEMORY = Path("/dev/shm")


class DiskReplacedError(OSError):
    """The launcher must end, so that `serve` starts one that knows the disk which is there now."""


class Verdict(Enum):
    CURRENT = "current"
    OLD = "old or empty"
    UNPROVEN = "neither known to be old nor known to be current"


class Record(msgspec.Struct, frozen=True):
    """What a launcher keeps beside its server's data."""

    files: tuple[int, ...] = ()  # identifies the very files that the record was written to
    count: int = 0
    heard: dict[int, int] = {}  # the highest count heard from each peer: see `heard_by_key`
    condemned: bool = False  # found to be old or unreadable
    voucher: str = ""  # see `Disk.leave_voucher`
    is_at_rest: bool = False  # an OSD's: it has acknowledged nothing since this was written
    epoch: int = 0  # an OSD's: the last map that its launcher saw while it was not held
    witnessed: int = UNCOUNTED  # an OSD's: the last count that the monitors confirmed
    founders: int = 0  # a voter's: a checksum of the list of voters, if it founded their cluster
    is_restored: bool = False  # an etcd member's: made from a backup, and not yet on a majority
    generation: str = ""  # an etcd member's: see `generations`
    origin: int = 0  # likewise, of a restore that format 3 made, which the site's file cannot name

    def heard_by_key(self, keys: Sequence[int]) -> dict[int, int]:
        """Return `heard` by the peers' keys. Earlier versions kept it by their places in `keys`."""
        return _with_counts({}, self.heard, keys)


def _with_counts(
    old: Mapping[int, int], new: Mapping[int, int], keys: Sequence[int]
) -> dict[int, int]:
    merged = dict(old)
    for peer, count in new.items():
        key = keys[peer] if peer < len(keys) else peer
        merged[key] = max(count, merged.get(key, 0))
    return merged


class Disk:
    """A server's data folder, with the launcher's record in it. Safe to share between threads."""

    def __init__(self, folder: Path, contents: str) -> None:
        """`contents` is a pattern that matches in `folder` once the server has data there."""
        self.folder, self._contents = folder, contents
        self._record_path = folder / "launcher.json"
        self._anchor = folder / "launcher.anchor"  # written once, so its ctime never changes
        self._lock = threading.RLock()
        self.record = self._read() or Record()

    @classmethod
    def of_etcd(cls, directory: Path) -> "Disk":
        return cls(directory / "member", "wal/*.wal")

    @classmethod
    def of_ceph(cls, directory: Path) -> "Disk":
        """Open a daemon's disk. One from before Ceph's disks had records is given one."""
        disk = cls(directory / "data", "kv_backend")
        if disk.has_data() and not disk._record_path.exists():
            disk.adopt(UNCOUNTED)
        return disk

    def has_data(self) -> bool:
        return any(self.folder.glob(self._contents))

    def lack_of_room(self, share: float = 0.0) -> str:
        """Return a sentence if a second copy of the folder could not be written beside it.

        Args:
            share: Of the file system, which the server also wants to be free.
        """
        place = self.folder.parent
        try:
            place.mkdir(parents=True, exist_ok=True)
            usage = shutil.disk_usage(place)
            needed = _LOG_BYTES + _SPARE_BYTES + share * usage.total
            needed += sum(file.lstat().st_size for file in self.folder.rglob("*"))
            if usage.free < needed:
                return f"The disk is full: leave {needed / 1e6 + 1:.0f} MB free for {place}."
            with tempfile.TemporaryFile(dir=place) as trial:  # no figure shows a user's quota
                os.posix_fallocate(trial.fileno(), 0, _LOG_BYTES)
        except OSError as error:
            return f"The disk is full or takes no writes ({error.strerror}): make room in {place}."
        return ""

    def judge(self, heard: Iterable[int], *, is_complete: bool) -> Verdict:
        """Decide whether the server may vote and answer with this disk.

        Args:
            heard: From each witness that answered, the highest count it has heard from this server.
            is_complete: Whether one of them must know of the last time that this server ran.
        """
        with self._lock:
            self._save()
            if self.is_old(heard):
                self.condemn()
                return Verdict.OLD
        return Verdict.CURRENT if is_complete else Verdict.UNPROVEN

    def is_old(self, heard: Iterable[int]) -> bool:
        """Whether the disk is empty, or a copy, or behind what its witnesses know."""
        return not self.has_data() or self.record.files != self._files() or self.is_behind(heard)

    def is_behind(self, heard: Iterable[int]) -> bool:
        """Whether a witness knows of a later state than this disk's, or did before."""
        return self.record.condemned or any(count > self.record.count for count in heard)

    def adopt(self, count: int) -> None:
        """Declare that what the folder holds now is current, and count on from `count`."""
        with self._lock:
            if self.record.files != self._files():
                write_private(self._anchor, b"")
                self._record_path.touch(0o600)
                sync(self._anchor)
            changes = {"files": self._files(), "count": count, "condemned": False}
            # What the monitors had confirmed was of the disk that this one replaces.
            self._write(msgspec.structs.replace(self.record, witnessed=UNCOUNTED, **changes))
            for path in (self._record_path, self.folder, *self.folder.parents[:2]):
                sync(path)

    def condemn(self) -> None:
        """Remember that the disk is old, since its witnesses may not be there next time."""
        self._save(condemned=True)

    def count_up(self, **changes: object) -> int:
        """Add one to the count, and return it once it is on the disk with the other changes."""
        with self._lock:
            self._save()
            self._save(count=self.record.count + 1, **changes)
            return self.record.count

    def note(self, heard: Mapping[int, int], keys: Sequence[int] = ()) -> None:
        """Save the counts of peers, who are given by their places, under their `keys`."""
        with self._lock:
            self._save()
            self._save(heard=_with_counts(self.record.heard_by_key(keys), heard, keys))

    def note_founders(self, founders: int) -> None:
        self._save(founders=founders)

    def note_restore(self, generation: str) -> None:
        """Mark a disk that was made from a backup."""
        self._save(is_restored=True, generation=generation)

    def note_majority(self) -> None:
        """Most members have copied the restored catalog."""
        self._save(is_restored=False)

    def note_catalog(self, generation: str, origin: int = 0) -> None:
        """Prepare an empty disk for this catalog. Counts from another cannot be compared."""
        with self.held() as record:
            if (generation, origin) != (record.generation, record.origin) and not self.has_data():
                self._save(generation=generation, origin=origin, heard={}, is_restored=False)

    @contextmanager
    def held(self) -> Iterator[Record]:
        """Yield the record of the disk that is mounted now, and keep other threads from it."""
        with self._lock:
            self._save()
            yield self.record

    @property
    def is_only_copy(self) -> bool:
        """Whether it holds a restored catalog that the other members have yet to copy."""
        return self.record.is_restored and self.has_data()

    def give_to(self, user: int, group: int) -> None:
        """Change the owner of a current disk and of its voucher, and keep it current."""
        for path in (*self.folder.rglob("*"), self.folder, self.folder.parent):
            os.lchown(path, user, group)
        if self.record.voucher:
            with suppress(FileNotFoundError):
                os.lchown(_MEMORY / self.record.voucher, user, group)
        sync(self._anchor)
        self._save(files=self._files())

    def forget_places(self, voters: int) -> None:
        """Drop the counts that an earlier version kept by place, whose list may have changed."""
        with self._lock:
            self._save(heard={key: n for key, n in self.record.heard.items() if key >= voters})

    def leave_voucher(self) -> None:
        """Let the next launcher on this machine start from this disk without its witnesses.

        The voucher is kept in memory, so that no snapshot of the disk brings back a used one.
        """
        self._save(voucher=f"skyfacet-voucher-{secrets.token_hex(16)}")
        with suppress(OSError):  # the launcher will then wait for its witnesses
            (_MEMORY / self.record.voucher).touch(0o600, exist_ok=False)

    def take_voucher(self) -> bool:
        """Use up the voucher, and return whether there was one."""
        with suppress(OSError):
            path = _MEMORY / self.record.voucher
            if self.record.voucher and path.lstat().st_uid == os.getuid():
                path.unlink()
                return True
        return False

    def set_aside(self, *, for_good: bool = False) -> None:
        """Make way for an empty folder. The old one may yet turn out to have the only copies.

        Args:
            for_good: Whether to keep it even after the server has caught up.
        """
        with self._lock:
            if self.has_data():
                kind = "replaced" if for_good else "set-aside"
                self.folder.rename(self.folder.with_name(f"{kind}-{time.time_ns()}"))
                sync(self.folder.parent)
            elif self.folder.exists():
                shutil.rmtree(self.folder)

    def predecessors(self) -> list[Path]:
        """The folders that were set aside."""
        return sorted(self.folder.parent.glob("set-aside-*"))

    def delete_predecessors(self) -> None:
        """Call this only once the server has caught up."""
        for folder in self.predecessors():
            shutil.rmtree(folder, ignore_errors=True)

    def _save(self, **changes: object) -> None:
        """Change the record, unless it is another disk's, for which a new launcher must start."""
        with self._lock:
            if (found := self._read()) and found.files != self.record.files:  # it was mounted late
                if self.record.files:
                    self.record = msgspec.structs.replace(self.record, condemned=True)
                    raise DiskReplacedError(f"Another disk has been mounted on {self.folder}")
                self.record = found
            record = msgspec.structs.replace(self.record, **changes)
            if found and found.count < self.record.count:  # rolled back under this very launcher
                record = msgspec.structs.replace(record, condemned=True)
            if record != self.record:
                self._write(record)

    def _read(self) -> Record | None:
        try:
            return msgspec.json.decode(self._record_path.read_bytes(), type=Record)
        except (OSError, msgspec.DecodeError):
            return None

    def _write(self, record: Record) -> None:
        """Overwrite the record in place. Nobody is told of a count before it is on the disk."""
        if self._record_path.exists():  # an empty disk remembers only while its launcher runs
            with self._record_path.open("r+b", buffering=0) as file:
                length = max(_RECORD_BYTES, os.fstat(file.fileno()).st_size)  # it may have shrunk
                file.write(msgspec.json.encode(record).ljust(length))
                os.fdatasync(file.fileno())
        self.record = record

    def _files(self) -> tuple[int, ...] | None:
        try:
            anchor = self._anchor.stat()
            return anchor.st_ino, anchor.st_ctime_ns, self._record_path.stat().st_ino
        except FileNotFoundError:
            return None
