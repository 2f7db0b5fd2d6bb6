"""The few calls of Ceph's client library, librados, that Skyfacet needs.

They go through ctypes. Ceph's own Python binding is built for the system's interpreter alone, and
cannot read into an array or write from one. Every call blocks without holding the interpreter's
lock, and raises `OSError` on failure, with `ETIMEDOUT` once the connection's deadline has passed.

Every read goes to the primary copy. Ceph 16 mends a primary that fails its checksum, but any other
copy that does so aborts its OSD.
"""

import atexit
import ctypes
import errno
import json
import os
import threading
import weakref
from collections.abc import Collection, Iterator, Mapping
from contextlib import contextmanager
from ctypes import POINTER, byref, c_char_p, c_int, c_size_t, c_uint8, c_uint64, c_void_p
from functools import cache
from typing import Any

import numpy as np

from skyfacet.errors import BadInputError

_FULL_TRY = 64  # lets a change through to a full pool, and also past the OSD's own last guard
_DO_NOT_CACHE = 0x20
_EQUAL = 1
_PAGE = 1000  # entries of an object's map in one reply
_RETIRED_SETTINGS = {"auth_supported"}  # which only the older releases of Ceph have
_NAME_HASH = "_Z22ceph_str_hash_rjenkinsPKcj"

_HANDLE, _TEXT, _SIZE = c_void_p, c_char_p, c_size_t
_TEXTS, _SIZES, _OUT = POINTER(c_char_p), POINTER(c_size_t), c_void_p
_COMMAND = [_TEXTS, _SIZE, _TEXT, _SIZE, _OUT, _OUT, _OUT, _OUT]
_SIGNATURES: dict[str, tuple[Any, list[Any]]] = {
    "create": (c_int, [_OUT, _TEXT]),
    "conf_set": (c_int, [_HANDLE, _TEXT, _TEXT]),
    "connect": (c_int, [_HANDLE]),
    "shutdown": (None, [_HANDLE]),
    "wait_for_latest_osdmap": (c_int, [_HANDLE]),
    "mon_command": (c_int, [_HANDLE, *_COMMAND]),
    "mon_command_target": (c_int, [_HANDLE, _TEXT, *_COMMAND]),
    "osd_command": (c_int, [_HANDLE, c_int, *_COMMAND]),
    "buffer_free": (None, [_HANDLE]),
    "ioctx_create": (c_int, [_HANDLE, _TEXT, _OUT]),
    "ioctx_destroy": (None, [_HANDLE]),
    "create_read_op": (_HANDLE, []),
    "release_read_op": (None, [_HANDLE]),
    "read_op_operate": (c_int, [_HANDLE, _HANDLE, _TEXT, c_int]),
    "read_op_read": (None, [_HANDLE, c_uint64, _SIZE, _OUT, _OUT, _OUT]),
    "read_op_omap_get_vals2": (None, [_HANDLE, _TEXT, _TEXT, c_uint64, _OUT, _OUT, _OUT]),
    "read_op_omap_get_vals_by_keys": (None, [_HANDLE, _TEXTS, _SIZE, _OUT, _OUT]),
    "omap_get_next": (c_int, [_HANDLE, _OUT, _OUT, _OUT]),
    "omap_get_end": (None, [_HANDLE]),
    "create_write_op": (_HANDLE, []),
    "release_write_op": (None, [_HANDLE]),
    "write_op_operate": (c_int, [_HANDLE, _HANDLE, _TEXT, _OUT, c_int]),
    "write_op_set_flags": (None, [_HANDLE, c_int]),
    "write_op_write_full": (None, [_HANDLE, c_void_p, _SIZE]),
    "write_op_create": (None, [_HANDLE, c_int, _TEXT]),
    "write_op_assert_exists": (None, [_HANDLE]),
    "write_op_setxattr": (None, [_HANDLE, _TEXT, _TEXT, _SIZE]),
    "write_op_remove": (None, [_HANDLE]),
    "write_op_omap_cmp": (None, [_HANDLE, _TEXT, c_uint8, _TEXT, _SIZE, _OUT]),
    "write_op_omap_set": (None, [_HANDLE, _TEXTS, _TEXTS, _SIZES, _SIZE]),
    "write_op_omap_rm_keys": (None, [_HANDLE, _TEXTS, _SIZE]),
}


class Connection:
    """A session with a Ceph cluster, which threads may share.

    It lasts as long as the process, unless it is told to `close_when_unused`.
    """

    def __init__(self, user: str, seconds: float, settings: Mapping[str, str]) -> None:
        """Connect as `client.USER`. No call takes longer than `seconds`.

        `settings` are Ceph's options, and must include `mon_host` and a `keyring`.
        """
        self._handle, self._pools, self._closing = c_void_p(), list[c_void_p](), threading.Lock()
        self._seconds = seconds
        _check(_library().rados_create(byref(self._handle), user.encode()))
        deadlines = "client_mount_timeout", "rados_mon_op_timeout", "rados_osd_op_timeout"
        try:
            for name, value in {**dict.fromkeys(deadlines, f"{seconds:.0f}"), **settings}.items():
                code = _library().rados_conf_set(self._handle, name.encode(), value.encode())
                if code != -errno.ENOENT or name not in _RETIRED_SETTINGS:
                    _check(code, name)
            _check(_library().rados_connect(self._handle))
        except OSError:
            _library().rados_shutdown(self._handle)
            raise

    def close_when_unused(self) -> None:
        """End the session once nothing refers to it, or to any of its pools."""
        if self._closing.acquire(blocking=False):
            weakref.finalize(self, _close, os.getpid(), self._handle, self._pools).atexit = False

    def pool(self, name: str) -> "Pool":
        handle = c_void_p()
        _check(_library().rados_ioctx_create(self._handle, name.encode(), byref(handle)), name)
        self._pools.append(handle)
        return Pool(handle, self)

    def fetch_latest_map(self) -> None:
        """Make later requests carry the monitors' present map, which an OSD must then have too."""
        codes = [-errno.ETIMEDOUT]

        def fetch() -> None:
            codes.append(_library().rados_wait_for_latest_osdmap(self._handle))

        thread = threading.Thread(target=fetch, daemon=True)  # since this call has no deadline
        thread.start()
        thread.join(self._seconds)
        _check(codes[-1])

    def monitor_command(self, prefix: str, data: bytes = b"", **arguments: object) -> Any:
        """Send a command to Ceph's monitors. Return its decoded JSON, or else its bytes."""
        return self._command(_library().rados_mon_command, (), prefix, data, arguments)

    def manager_command(self, prefix: str, **arguments: object) -> Any:
        """Send a command to Ceph's active manager, and return its decoded JSON.

        A monitor passes it on. The library's own `rados_mgr_command` does not forget a command that
        has timed out, and writes a late answer over whatever is then on the caller's stack.
        """
        answer = self.monitor_command(prefix, b"", **arguments)
        if isinstance(answer, bytes):  # as has been seen while machines were failing
            raise OSError(errno.EAGAIN, f"The manager's answer to {prefix} is not JSON")
        return answer

    def monitor(self, name: str, prefix: str) -> Any:
        """Send a command to one monitor, whether or not it is in a quorum."""
        return self._command(_library().rados_mon_command_target, (name.encode(),), prefix, b"", {})

    def osd(self, number: int, prefix: str, data: bytes = b"", **arguments: object) -> Any:
        """Send a command to one object storage daemon (OSD)."""
        return self._command(_library().rados_osd_command, (number,), prefix, data, arguments)

    def _command(
        self, call: Any, target: tuple[object, ...], prefix: str, data: bytes, arguments: Any
    ) -> Any:
        request = _texts([json.dumps({"prefix": prefix, "format": "json", **arguments})])
        output, status, sizes = c_void_p(), c_void_p(), (c_size_t(), c_size_t())
        replies = byref(output), byref(sizes[0]), byref(status), byref(sizes[1])
        code = call(self._handle, *target, request, 1, data, len(data), *replies)
        answer, message = (
            _copy_and_free_buffer(output, sizes[0]),
            _copy_and_free_buffer(status, sizes[1]),
        )
        _check(code, f"{prefix}: {message.decode(errors='replace')}")
        try:
            return json.loads(answer)
        except ValueError:
            return answer


class Pool:
    """A Ceph pool of named objects.

    Each has bytes, and in a replicated pool also a sorted map (its omap).
    """

    def __init__(self, handle: c_void_p, connection: Connection) -> None:
        self._handle, self._connection = handle, connection  # which must outlive the handle

    def write(self, name: str, data: memoryview) -> None:
        """Replace the object's bytes atomically. On return they are on each copy that is up.

        Unlike the other changes, this waits while the pool or the primary's disk is full.
        """
        with self._write_operation(name, flags=0) as operation:
            _library().rados_write_op_write_full(operation, _address(data), len(data))
            _library().rados_write_op_set_flags(operation, _DO_NOT_CACHE)

    def touch(self, name: str) -> None:
        """Write one byte beside an object, which must exist.

        Ceph first brings the object to each OSD that serves its group. With a code, those then note
        that the earlier writes are final, and Ceph can no longer take them for unfinished.
        """
        with self._write_operation(name) as operation:
            _library().rados_write_op_assert_exists(operation)
            _library().rados_write_op_setxattr(operation, b"touched", b"1", 1)

    def remove(self, name: str) -> None:
        """Remove the object, if it is there."""
        try:
            with self._write_operation(name) as operation:
                _library().rados_write_op_remove(operation)
        except FileNotFoundError:
            pass

    def read_into(self, name: str, start: int, out: memoryview) -> int:
        """Fill `out` from byte `start` on, and return how many bytes the object had for it."""
        size, code = c_size_t(), c_int()
        with self._read_operation(name) as operation:
            arguments = start, len(out), _address(out), byref(size), byref(code)
            _library().rados_read_op_read(operation, *arguments)
        _check(code.value)
        return size.value

    def update(
        self,
        name: str,
        put: Mapping[str, bytes],
        delete: Collection[str] = (),
        expect: Mapping[str, bytes] | None = None,
    ) -> None:
        """Change the object's map atomically. Fails with `ECANCELED` unless it holds `expect`.

        An empty value in `expect` stands for an absent entry.
        """
        library = _library()
        with self._write_operation(name) as operation:
            if expect:
                library.rados_write_op_create(operation, 0, None)  # unless it exists
            for key, value in (expect or {}).items():
                library.rados_write_op_omap_cmp(
                    operation, key.encode(), _EQUAL, value, len(value), None
                )
            if put:
                values = (c_char_p * len(put))(*put.values())
                sizes = (c_size_t * len(put))(*map(len, put.values()))
                library.rados_write_op_omap_set(operation, _texts(put), values, sizes, len(put))
            if delete:
                library.rados_write_op_omap_rm_keys(operation, _texts(delete), len(delete))

    def entry(self, name: str, key: str) -> bytes | None:
        """Return one value of the object's map, or None if it or the object is absent."""
        request = _library().rados_read_op_omap_get_vals_by_keys
        found = self._read_map(name, lambda op, out: request(op, _texts([key]), 1, out, None))
        return found.get(key)

    def entries(self, name: str, prefix: str) -> dict[str, bytes]:
        """Return the entries of the object's map whose keys start with `prefix`."""
        found: dict[str, bytes] = {}
        more = c_uint8()

        def request(operation: int, out: Any) -> None:
            after = next(reversed(found), "").encode()
            _library().rados_read_op_omap_get_vals2(
                operation, after, prefix.encode(), _PAGE, out, byref(more), None
            )

        while True:
            more.value = 0
            found |= self._read_map(name, request)
            if not more.value:
                return found

    def _read_map(self, name: str, request: Any) -> dict[str, bytes]:
        found: dict[str, bytes] = {}
        iterator, key, value, size = c_void_p(), c_char_p(), c_void_p(), c_size_t()
        try:
            with self._read_operation(name) as operation:
                request(operation, byref(iterator))
            while True:
                _library().rados_omap_get_next(iterator, byref(key), byref(value), byref(size))
                if key.value is None:
                    return found
                found[key.value.decode()] = ctypes.string_at(value, size.value)
        except FileNotFoundError:
            return {}
        finally:
            _library().rados_omap_get_end(iterator)

    @contextmanager
    def _read_operation(self, name: str) -> Iterator[int]:
        """Yield an operation to be filled with steps, and carry it out on leaving."""
        library = _library()
        operation = library.rados_create_read_op()
        try:
            yield operation
            _check(library.rados_read_op_operate(operation, self._handle, name.encode(), 0))
        finally:
            library.rados_release_read_op(operation)

    @contextmanager
    def _write_operation(self, name: str, flags: int = _FULL_TRY) -> Iterator[int]:
        library = _library()
        operation = library.rados_create_write_op()
        try:
            yield operation
            target = self._handle, name.encode()
            _check(library.rados_write_op_operate(operation, *target, None, flags))
        finally:
            library.rados_release_write_op(operation)


def _close(pid: int, connection: c_void_p, pools: list[c_void_p]) -> None:
    if pid == os.getpid():  # a forked child has none of the library's threads
        for pool in pools:
            _library().rados_ioctx_destroy(pool)
        _library().rados_shutdown(connection)


def name_hash(name: str) -> int:
    """Return the hash by which Ceph gives an object its placement group.

    The function is not part of the library's public interface. Where it is missing, every name
    hashes to 0, so that names are in effect chosen at random, which costs only speed.
    """
    function, encoded = _hash_function(), name.encode()
    return function(encoded, len(encoded)) if function else 0


@cache
def _hash_function() -> Any:
    # PyDLL keeps the interpreter's lock, which is too dear to give up for so short a call.
    if function := getattr(ctypes.PyDLL(_library()._name), _NAME_HASH, None):
        function.restype, function.argtypes = ctypes.c_uint, [c_char_p, ctypes.c_uint]
    return function


@cache
def _library() -> ctypes.CDLL:
    try:
        library = ctypes.CDLL("librados.so.2")
    except OSError:
        raise BadInputError("A Ceph store needs its client library: install librados2.") from None
    for name, (result, arguments) in _SIGNATURES.items():
        function = getattr(library, f"rados_{name}")
        function.restype, function.argtypes = result, arguments
    atexit.register(_skip_native_destructors)
    return library


def _skip_native_destructors() -> None:
    """Make the process end, with its own status, as soon as Python has finished its clean-up.

    Ceph's threads outlive Python, and abort if C++ destroys the library's globals under them.
    Closing the sessions first would wait for every request that is still under way.
    """
    libc = ctypes.CDLL(None)
    if hasattr(libc, "on_exit"):
        libc.on_exit(libc._exit, None)  # the last handler to be registered is the first to run


def _check(code: int, context: str = "") -> None:
    if code < 0:
        reason = "No such object or pool" if code == -errno.ENOENT else os.strerror(-code)
        raise OSError(-code, f"{reason} ({context})" if context else reason)


def _address(data: memoryview) -> int:
    return np.frombuffer(data, np.uint8).ctypes.data


def _texts(values: Collection[str]) -> Any:
    return (c_char_p * len(values))(*(value.encode() for value in values))


def _copy_and_free_buffer(buffer: c_void_p, size: c_size_t) -> bytes:
    """Copy a buffer that the library allocated, and free it."""
    data = ctypes.string_at(buffer, size.value) if buffer else b""
    _library().rados_buffer_free(buffer)
    return data
