"""How far a stopped voter's log has got, read from its disk.

Of two disks of one cluster, the one with the greater position has every commit that the other has.
A disk that cannot be read has the least position, which is the empty one.
"""

import mmap
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

Position = tuple[int, ...]

_ENTRY, _SNAPSHOT = 2, 5  # kinds of record in etcd's write-ahead log


def of_etcd(folder: Path) -> Position:
    """The term and index of the last entry, by which Raft compares candidates."""
    snapshot: Position = ()
    with suppress(OSError, ValueError, IndexError):
        for file in sorted(folder.glob("wal/*.wal"), reverse=True):
            with file.open("rb") as wal, mmap.mmap(wal.fileno(), 0, prot=mmap.PROT_READ) as log:
                for record in reversed(list(_records(log))):
                    with suppress(KeyError, IndexError):  # a power cut may tear the last ones
                        outer = _fields(log[record])
                        if outer[1] == _ENTRY:
                            entry = _fields(log[record][outer[3] :])
                            return max(snapshot, (entry[2], entry[3]))
                        if outer[1] == _SNAPSHOT:  # one from the leader may follow the last entry
                            mark = _fields(log[record][outer[3] :])
                            snapshot = max(snapshot, (mark[2], mark[1]))
    return snapshot


def of_monitor(folder: Path) -> Position:
    """The last version that Paxos committed, and the last proposal that it accepted."""

    def read(key: str) -> int:
        command = ["ceph-kvstore-tool", "rocksdb", str(folder / "store.db"), "get", "paxos", key]
        dump = subprocess.run(command, capture_output=True, text=True, check=True).stdout
        return int.from_bytes(bytes.fromhex("".join(dump.splitlines()[1].split()[1:9])), "little")

    position: Position = ()
    with suppress(OSError, subprocess.CalledProcessError):
        for key in ("last_committed", "pending_v", "pending_pn"):
            position += (read(key),)
    return position


def _records(log: mmap.mmap) -> Iterator[slice]:
    """Where each record lies. Eight bytes before it give its length and that of its padding."""
    start = 8
    while frame := int.from_bytes(log[start - 8 : start], "little"):
        end = start + frame % 2**56
        yield slice(start, end)
        start = end + (frame >> 56 & 7) + 8


def _fields(message: bytes) -> dict[int, int]:
    """A protocol buffer's numbers by field, up to a string, whose offset stands for it."""
    fields, at = dict[int, int](), 0
    while at < len(message):
        tag, value, shift = message[at], 0, 0
        while True:
            at += 1
            value, shift = value | (message[at] & 127) << shift, shift + 7
            if message[at] < 128:
                break
        at += 1
        if tag & 7:
            return fields | {tag >> 3: at}
        fields[tag >> 3] = value
    return fields
