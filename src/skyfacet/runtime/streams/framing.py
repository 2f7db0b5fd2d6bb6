"""Messages on a stream of bytes. Each has the number of its call, and some parts.

    header: call, parts, bytes of the body | body: each part's size, and then the parts

Large parts are sent from where they lie, and are received as aligned views of one buffer. So
nothing but the kernel and the cipher copies an array.
"""

import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

_HEADER = struct.Struct("<QQQ")
_ALIGNMENT = 16  # as of NumPy's own arrays
_JOINED_BYTES = 1 << 14
"""Smaller parts are copied together, since each piece takes at least one record of TLS."""


class Message(NamedTuple):
    call: int
    parts: Sequence[memoryview]  # flat bytes

    def pieces(self) -> list[memoryview]:
        """Return the bytes to send, in order."""
        sizes = [len(part) for part in self.parts]
        start = bytearray(_HEADER.size) + struct.pack(f"<{len(sizes)}Q", *sizes)
        pieces: list[bytearray | memoryview] = [joined := start]
        body = 8 * len(sizes)
        for part in self.parts:
            joined += bytes(padding := -body % _ALIGNMENT)
            body += padding + len(part)
            if len(part) < _JOINED_BYTES:
                joined += part
            else:
                pieces += part, (joined := bytearray())
        _HEADER.pack_into(start, 0, self.call, len(sizes), body)
        return [memoryview(piece) for piece in pieces if piece]


class MessageReader:
    """A parser that says where the next bytes should be put, and makes messages of them."""

    def __init__(self) -> None:
        self._header = memoryview(bytearray(_HEADER.size))
        self._body: memoryview | None = None
        self.space = self._header
        """What has yet to be filled of the present header or body."""

    def filled(self, count: int) -> Message | None:
        """Note that so many bytes are now in `space`. Return the message that they end, if any."""
        self.space = self.space[count:]
        if self.space:
            return None
        call, parts, size = _HEADER.unpack(self._header)
        if self._body is None:
            self.space = self._body = np.empty(size, np.uint8).data
            return None
        body, self._body, self.space = self._body, None, self._header
        views, end = [], 8 * parts
        for size in struct.unpack_from(f"<{parts}Q", body):
            start = end + -end % _ALIGNMENT
            end = start + size
            views.append(body[start:end])
        return Message(call, views)
