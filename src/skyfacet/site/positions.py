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

_METADATA, _ENTRY, _SNAPSHOT = 1, 2, 5  # kinds of record in etcd's write-ahead log
_CHANGE_OF_MEMBERS, _ADD_VOTER = 1, 0  # a kind of entry, and a kind of such a change


def of_etcd(folder: Path) -> Position:
    """The term and index of the last entry, by which Raft compares candidates."""
    snapshot: Position = ()
    with suppress(OSError, ValueError, IndexError):
        for kind, content in _contents(folder, backwards=True):
            with suppress(KeyError, IndexError):  # a power cut may tear the last ones
                if kind == _ENTRY:
                    entry = _numbers(content)
                    return max(snapshot, (entry[2], entry[3]))
                if kind == _SNAPSHOT:  # one from the leader may follow the last entry
                    mark = _numbers(content)
                    snapshot = max(snapshot, (mark[2], mark[1]))
    return snapshot


def is_learner(folder: Path) -> bool:
    """Whether an etcd member's log ends before it became a voter, or with that very entry.

    No commit has then depended on this disk. Nor may etcd count on its vote after a power cut,
    since it saves that a promotion is committed only together with the next entry.
    """
    with suppress(OSError, ValueError, IndexError):
        me, is_promoted = None, False
        voters = {voter for file in folder.glob("snap/*.snap") for voter in _voters_in(file)}
        for kind, content in _contents(folder):
            if kind == _METADATA:
                me = _numbers(content).get(1)
            if me in voters or (kind == _ENTRY and is_promoted):
                return False
            if kind == _ENTRY and _numbers(content).get(1) == _CHANGE_OF_MEMBERS:
                change = _numbers(_string(content, 4))
                is_promoted = (change.get(2), change.get(3)) == (_ADD_VOTER, me)
        return me is not None
    return False


def member_id(folder: Path) -> int | None:
    """The seat that an etcd member's log was begun for, once it has one."""
    with suppress(OSError, ValueError, IndexError):
        found = (content for kind, content in _contents(folder) if kind == _METADATA)
        return _numbers(next(found, b"")).get(1)
    return None


def of_monitor(folder: Path) -> Position:
    """The last version that Paxos committed, and the last proposal that it accepted."""
    position: Position = ()
    with suppress(OSError, subprocess.CalledProcessError):
        for key in ("last_committed", "pending_v", "pending_pn"):
            position += (_read_paxos(folder, key),)
    return position


def _read_paxos(folder: Path, key: str) -> int:
    command = ["ceph-kvstore-tool", "rocksdb", str(folder / "store.db"), "get", "paxos", key]
    dump = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return int.from_bytes(bytes.fromhex("".join(dump.splitlines()[1].split()[1:9])), "little")


def _records(log: mmap.mmap) -> Iterator[slice]:
    """Where each record lies. Eight bytes before it give its length and that of its padding."""
    start = 8
    while frame := int.from_bytes(log[start - 8 : start], "little"):
        end = start + frame % 2**56
        yield slice(start, end)
        start = end + (frame >> 56 & 7) + 8


def _contents(folder: Path, *, backwards: bool = False) -> Iterator[tuple[int, bytes]]:
    """The kind and content of each record in etcd's log."""
    for file in sorted(folder.glob("wal/*.wal"), reverse=backwards):
        with file.open("rb") as wal, mmap.mmap(wal.fileno(), 0, prot=mmap.PROT_READ) as log:
            for record in reversed(list(_records(log))) if backwards else _records(log):
                with suppress(KeyError, IndexError):  # a power cut may tear the last ones
                    yield _numbers(log[record])[1], _string(log[record], 3)


def _voters_in(snapshot: Path) -> list[int]:
    """The IDs of the voters in one of Raft's snapshots."""
    metadata = _string(_string(snapshot.read_bytes(), 2), 2)
    members = _fields(_string(metadata, 1))
    return [value for field, value in members if field == 1 and isinstance(value, int)]


def _numbers(message: bytes) -> dict[int, int]:
    return {field: value for field, value in _fields(message) if isinstance(value, int)}


def _string(message: bytes, field: int) -> bytes:
    found = (value for at, value in _fields(message) if at == field and isinstance(value, bytes))
    return next(found, b"")


def _fields(message: bytes) -> Iterator[tuple[int, int | bytes]]:
    """Each field of a protocol buffer that has only numbers and strings, with its value."""
    at = 0
    while at < len(message):
        tag, value, shift = message[at], 0, 0
        while True:
            at += 1
            value, shift = value | (message[at] & 127) << shift, shift + 7
            if message[at] < 128:
                break
        at += 1
        if tag & 7:
            yield tag >> 3, message[at : at + value]
            at += value
        else:
            yield tag >> 3, value
