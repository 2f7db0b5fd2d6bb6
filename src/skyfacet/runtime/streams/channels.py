"""A connection's bytes, without TLS, and the settings of its socket. Nothing here waits."""

import socket
from contextlib import suppress

UNANSWERED_SECONDS = 10
"""The kernel ends a connection whose peer has taken none of its bytes for so long."""

_IDLE_SECONDS = 60
"""It then probes an idle one. A facet worker has thousands, and pings find dead peers sooner."""

_TCP_THIN_LINEAR_TIMEOUTS = 16
"""With this option, a lone lost packet is sent again six times before the waits begin to double.
Otherwise five losses in a row on a full link would silence a sound worker for over 6 s."""

_KERNEL_BYTES = 1 << 20
"""The most bytes that wait in the kernel for the network. The rest wait where they are counted."""

_WAKING_BYTES = 1 << 19
"""In the middle of a long message, the poller is woken only for so many bytes."""

RECORD_BYTES = 1 << 14
"""The most that TLS puts in one record, and so may have taken from the socket beforehand."""

_LOCAL_BYTES = 4 << 20
"""A Unix socket's buffer, so that a usual reply needs one write. The kernel may allow less."""


class Channel:
    """The bytes of a socket that does not block. Only one thread at a time may use it.

    Its methods raise `OSError` once the connection has ended.
    """

    def __init__(self, connection: socket.socket) -> None:
        self.socket = connection
        self.awaits_room = False
        """Whether it cannot go on until the socket is writable."""
        self._waking_bytes = 1
        connection.setblocking(False)
        if connection.family == socket.AF_UNIX:
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _LOCAL_BYTES)
            return
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        for option, value in (
            (socket.TCP_NODELAY, 1),
            (_TCP_THIN_LINEAR_TIMEOUTS, 1),
            (socket.TCP_NOTSENT_LOWAT, _KERNEL_BYTES),
            (socket.TCP_USER_TIMEOUT, 1000 * UNANSWERED_SECONDS),
            (socket.TCP_KEEPIDLE, _IDLE_SECONDS),
            (socket.TCP_KEEPINTVL, UNANSWERED_SECONDS // 2),
        ):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)

    def await_bytes(self, count: int) -> None:
        """Note that at least so many bytes are on their way, so no single packet need wake us."""
        wanted = max(min(count - 2 * RECORD_BYTES, _WAKING_BYTES), 1)
        if wanted != self._waking_bytes:
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, wanted)
            self._waking_bytes = wanted

    def write(self, pieces: list[memoryview]) -> int:
        """Send what can be sent at once, and return how many bytes that was."""
        try:
            count = self.socket.sendmsg(pieces, (), socket.MSG_NOSIGNAL)
        except BlockingIOError:
            count = 0
        self.awaits_room = count < sum(map(len, pieces))
        return count

    def read(self, space: memoryview) -> int:
        """Fill `space` with what has arrived, and return how many bytes that was."""
        try:
            count = self.socket.recv_into(space)
        except BlockingIOError:
            return 0
        if not count:
            raise ConnectionError("the peer has closed it")
        return count


def avoid_pacing(connection: socket.socket) -> None:
    """Replace BBR, which takes a connection that is mostly idle for a slow one, and paces it so.

    With it, replies of 128 KiB came at a third of the rate. Any other choice of a site's is kept.
    Do this to a listener, or before connecting. A connection that has once had BBR sets a timer
    for every packet ever after, and in a virtual machine that costs more than all its other work.
    """
    option = socket.IPPROTO_TCP, socket.TCP_CONGESTION
    for other in (b"cubic", b"reno"):  # any user may choose the last
        if connection.getsockopt(*option, 16).startswith(b"bbr"):
            with suppress(OSError):
                connection.setsockopt(*option, other)
