"""Passing a reply's arrays through shared memory, when both workers are on one machine.

Ray copies an array several times and encrypts it, at over a CPU second a GB in each process. So a
caller offers a buffer with its request: a file in memory that has no path and a random name. A
callee that can open it, through /proc, copies the arrays there, and its reply only says where they
are. Any other callee replies as usual. Only the same user's processes can open a buffer, and they
can read the workers' keys anyway.

A buffer is used again only after its callee has answered and all its arrays have been freed. After
any other outcome it is closed, so a callee that wakes late writes to a file that nobody reads.
"""

import mmap
import os
import pickle
import secrets
import threading
import weakref
from collections import deque
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from functools import cache
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

CAPACITY = 2**28
"""The size of a shared buffer in bytes. Only the pages that have been written take memory."""

MIN_KEPT_BYTES = 32 * 2**20
MAX_BUFFERS = 128  # of one process; each takes two file descriptors
_ALIGNMENT = 64


class SharedBufferAddress(NamedTuple):
    """The address by which another process on this machine can open a shared buffer."""

    network: str
    process: int
    descriptor: int
    name: str


@dataclass(frozen=True)
class SharedMemoryReply:
    """A reply whose arrays have been written into the caller's shared memory."""

    pickled: bytes
    spans: list[tuple[int, int]]  # where each array starts and stops


def copy_reply_to_shared_buffer(reply: Any, address: SharedBufferAddress) -> Any:
    """Copy a reply's arrays into the caller's shared buffer, or return it unchanged if
    that fails.
    """
    if address.network != _network_namespace_id():
        return reply
    arrays: list[pickle.PickleBuffer] = []
    pickled, spans, end = pickle.dumps(reply, 5, buffer_callback=arrays.append), [], 0
    for array in arrays:
        start = end + -end % _ALIGNMENT
        spans.append((start, end := start + array.raw().nbytes))
    if end <= CAPACITY:
        with suppress(OSError), _open_peer_buffer(address) as file:
            copied = zip(arrays, spans, strict=True)
            if all(os.pwrite(file, each.raw(), at) == stop - at for each, (at, stop) in copied):
                return SharedMemoryReply(pickled, spans)
    return reply


class SharedReplyBuffer:
    """The shared memory for one reply. It is closed when nothing refers to it."""

    def __init__(self) -> None:
        name = f"skyfacet-{secrets.token_hex(16)}"
        descriptor = os.memfd_create(name)
        weakref.finalize(self, os.close, descriptor)
        os.ftruncate(descriptor, CAPACITY)
        self.address = SharedBufferAddress(_network_namespace_id(), os.getpid(), descriptor, name)
        self.memory = mmap.mmap(descriptor, CAPACITY)
        self.resident = 0  # bytes: the most that any reply has filled


class ReplyBufferPool:
    """A caller's pool of shared-memory buffers for replies. Threads may share them.

    Fresh pages cost more than the copy, so buffers are kept for later calls, while all together
    take less than twice the most that replies have needed at once, or `MIN_KEPT_BYTES`.
    """

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._idle: list[SharedReplyBuffer] = []
        # The garbage collector may free a reply at any moment, so it takes no lock to say so.
        self._freed = deque[tuple[SharedReplyBuffer, int]]()
        self._all = weakref.WeakSet[SharedReplyBuffer]()
        self._remote: set[str] = set()
        self._needed = self._most_needed = 0

    def take(self, peer: str) -> SharedReplyBuffer | None:
        """Return a buffer to offer to the named worker, or None if it has no use for one."""
        with self._lock, suppress(OSError):
            self._collect()
            if peer not in self._remote and (self._idle or len(self._all) < MAX_BUFFERS):
                buffer = self._idle.pop() if self._idle else SharedReplyBuffer()
                self._all.add(buffer)
                return buffer
        return None

    def stop_offering(self, peer: str) -> None:
        """Note that the named worker could not use a buffer, until the next `release`."""
        with self._lock:
            self._remote.add(peer)

    def open(self, buffer: SharedReplyBuffer, reply: SharedMemoryReply) -> Any:
        """Rebuild a reply, with arrays that are views of the buffer."""
        size = reply.spans[-1][1] if reply.spans else 0
        memory = np.frombuffer(buffer.memory, np.uint8, size)
        with self._lock:
            self._collect()
            buffer.resident = max(buffer.resident, size)
            self._needed += size
            self._most_needed = max(self._most_needed, self._needed)
        weakref.finalize(memory, self._freed.append, (buffer, size))
        return pickle.loads(reply.pickled, buffers=[memory[slice(*span)] for span in reply.spans])

    def release(self) -> None:
        """Close the buffers that are not in use."""
        with self._lock:
            self._collect()
            self._remote.clear()
            self._idle, self._most_needed = [], self._needed

    def _collect(self) -> None:
        while self._freed:
            buffer, size = self._freed.popleft()
            self._needed -= size
            resident = sum(each.resident for each in self._all)
            if resident <= max(MIN_KEPT_BYTES, 2 * self._most_needed):
                self._idle.append(buffer)
            else:
                self._all.discard(buffer)


@contextmanager
def _open_peer_buffer(address: SharedBufferAddress) -> Iterator[int]:
    """Open another process's shared buffer for writing, after checking that it is still that
    buffer. Its process and descriptor may by now be something else's.
    """
    with ExitStack() as stack:
        found = os.open(f"/proc/{address.process}/fd/{address.descriptor}", os.O_PATH)
        stack.callback(os.close, found)
        ours = Path(f"/proc/self/fd/{found}")
        if not str(ours.readlink()).startswith(f"/memfd:{address.name}"):
            raise FileNotFoundError(address.name)
        file = os.open(ours, os.O_WRONLY)
        stack.callback(os.close, file)
        yield file


@cache
def _network_namespace_id() -> str:
    """Identify this kernel and its network namespace, to tell whether two workers are on one node.

    Nodes that differ in either are apart.
    """
    with suppress(OSError):
        boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        return f"{boot} {Path('/proc/self/ns/net').readlink()}"
    return ""
