"""Whether a connection's bytes are moving, which tells a slow peer from one that has stopped."""

import socket
import sys

_BYTES_ACKED = slice(120, 128)  # in Linux's `struct tcp_info`


def acknowledged_bytes(connection: socket.socket) -> int:
    """Return how many bytes the peer's machine has received, or 0 unless it is open and TCP.

    Our own writes cannot tell. The kernel takes megabytes at once, and then none for a long time.
    """
    try:
        info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _BYTES_ACKED.stop)
    except OSError:
        return 0
    return int.from_bytes(info[_BYTES_ACKED], sys.byteorder)
