"""Telling an etcd member's current disk from an old one, without the help of a quorum.

Raft trusts a member to remember its log and its votes. A disk cannot prove by its contents that it
is the newest, so the evidence here comes from outside its contents:

- A copy of a folder has other inodes than the folder that was copied.
- While etcd runs, its launcher counts up on the disk once a second. The other launchers note the
  count on their own disks, and so are witnesses against a snapshot of the whole disk.
- A file system that has stayed mounted since etcd last ran has not been rolled back to a snapshot.

journal/etcd-restarts.md has the argument, and the designs that were not chosen.
"""

import os
import re
import shutil
import threading
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from enum import Enum
from pathlib import Path

import msgspec

from skyfacet.certificates import sync, write_private

MISSED_COUNTS = 3
"""A witness that is this close to a disk's count was listening when the disk's member stopped."""

_RECORD_BYTES = 512  # one sector, which a power cut does not tear


class Verdict(Enum):
    CURRENT = "current"
    OLD = "old or empty"
    UNPROVEN = "neither known to be old nor known to be current"


class Record(msgspec.Struct, frozen=True):
    """What a launcher keeps beside etcd's log."""

    files: tuple[int, ...] = ()  # identifies the very files that the record was written to
    mount: str = ""  # identifies the boot and the mount in which etcd last ran
    count: int = 0
    heard: dict[int, int] = {}  # the highest count heard from each other member, by its index
    condemned: bool = False  # found to be old or unreadable


class Testimony(msgspec.Struct, frozen=True):
    """What a launcher tells the others."""

    count: int | None  # None unless etcd is running, or an old disk could coach its own witness
    heard: dict[int, int]


@dataclass(frozen=True)
class Evidence:
    """What a launcher can find out by itself."""

    count: int
    intact: bool  # there is a log, in the files that etcd wrote it to, and it is not condemned
    stayed_mounted: bool


def judge(disk: Evidence, heard: Sequence[int], members: int) -> Verdict:
    """Decide whether a member may vote with the disk that it has.

    Args:
        disk: What the disk itself shows.
        heard: From each other launcher that answered, the highest count it has heard from this one.
        members: How many members the cluster has, this one included.
    """
    if not disk.intact or any(count > disk.count for count in heard):
        return Verdict.OLD
    witnessed = any(count >= disk.count - MISSED_COUNTS for count in heard)
    # Whatever this member helped to commit later, one of any such majority would have heard it.
    all_asked = len(heard) >= min(members // 2 + 1, members - 1)
    return Verdict.CURRENT if disk.stayed_mounted or witnessed or all_asked else Verdict.UNPROVEN


class Disk:
    """A member's data folder, with the launcher's record in it. Safe to share between threads."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self._state = directory / "member"
        self._record_path = self._state / "launcher.json"
        self._anchor = self._state / "launcher.anchor"  # written once, so its ctime never changes
        self._lock = threading.RLock()
        try:
            self.record = msgspec.json.decode(self._record_path.read_bytes(), type=Record)
        except (OSError, msgspec.DecodeError):
            self.record = Record()

    def has_log(self) -> bool:
        return any(self._state.glob("wal/*.wal"))

    def evidence(self) -> Evidence:
        record = self.record
        intact = self.has_log() and not record.condemned and record.files == self._files()
        return Evidence(record.count, intact, intact and record.mount == self._mount())

    def adopt(self, count: int) -> None:
        """Declare that what the folder holds now is current, and count on from `count`."""
        with self._lock:
            write_private(self._anchor, b"")
            self._record_path.touch(0o600)
            sync(self._anchor)
            self._save(files=self._files(), mount=self._mount(), count=count, condemned=False)
            for path in (self._record_path, self._state, self.directory, self.directory.parent):
                sync(path)

    def condemn(self) -> None:
        """Remember that the disk is old, since its witnesses may not be there next time."""
        if not self.record.condemned:
            self._save(condemned=True)

    def empty(self) -> None:
        with self._lock:
            if self._state.exists():
                shutil.rmtree(self._state)

    def note(self, heard: Mapping[int, int], running: bool = False) -> None:
        """Save the others' counts, and count up if this member's etcd is running."""
        with self._lock:
            old = self.record
            highest = old.heard | {i: max(n, old.heard.get(i, 0)) for i, n in heard.items()}
            if running:
                self._save(heard=highest, count=old.count + 1, mount=self._mount())
            elif highest != old.heard:
                self._save(heard=highest)

    def _save(self, **changes: object) -> None:
        """Overwrite the record in place. Nobody is told of a count before it is on the disk."""
        with self._lock:
            record = msgspec.structs.replace(self.record, **changes)
            if self._record_path.exists():  # an empty disk remembers only while its launcher runs
                with self._record_path.open("r+b", buffering=0) as file:
                    file.write(msgspec.json.encode(record).ljust(_RECORD_BYTES))
                    os.fdatasync(file.fileno())
            self.record = record

    def _files(self) -> tuple[int, ...] | None:
        try:
            anchor = self._anchor.stat()
            return anchor.st_ino, anchor.st_ctime_ns, self._record_path.stat().st_ino
        except FileNotFoundError:
            return None

    def _mount(self) -> str:
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        handle = os.open(self.directory, os.O_RDONLY)
        try:
            mount = re.findall(r"mnt_id:\s*(\d+)", Path(f"/proc/self/fdinfo/{handle}").read_text())
            return "/".join([boot, *mount, str(os.fstat(handle).st_dev)])
        finally:
            os.close(handle)
