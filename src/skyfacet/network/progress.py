"""Whether a connection's bytes are moving, which tells a slow peer from one that has stopped."""

import socket
import sys

_BYTES_ACKED, _BYTES_RECEIVED = slice(120, 128), slice(128, 136)  # in Linux's `struct tcp_info`


def acknowledged_bytes(connection: socket.socket) -> int:
    """Return how many bytes the peer's machine has received, or 0 unless it is open and TCP.

    Our own writes cannot tell. The kernel takes megabytes at once, and then none for a long time.
    """
    return _counter(connection, _BYTES_ACKED)


def received_bytes(connection: socket.socket) -> int:
    """Return how many bytes have arrived, read or not, or 0 unless it is open and TCP."""
    return _counter(connection, _BYTES_RECEIVED)


def _counter(connection: socket.socket, place: slice) -> int:
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, place.stop)
    except OSError:
        return 0
    return int.from_bytes(info[place], sys.byteorder)
