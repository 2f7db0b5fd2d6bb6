"""Just enough of Ceph's wire protocol, msgr2, to ask one of its ports to be let in with no key."""

import socket
import struct
from typing import BinaryIO

HELLO, AUTH_REQUEST, AUTH_REFUSED = 1, 2, 3

_BANNER = b"ceph v2\n" + struct.pack("<HQQ", 16, 0, 0)
_NO_AUTHENTICATION, _CEPHX = 1, 2
_OSD, _CLIENT = 4, 8
_TO_A_DAEMON, _TO_A_MONITOR = 1, 10


def answers_without_a_key(port: tuple[str, int]) -> set[int]:
    """Return the tag of the port's answer to each way of asking, as a client and as an OSD."""
    admin = struct.pack("<II5sQ", _CLIENT, 5, b"admin", 0)
    ways = [(_NO_AUTHENTICATION, bytes([mode]) + admin) for mode in (_TO_A_DAEMON, _TO_A_MONITOR)]
    ways += [(_NO_AUTHENTICATION, b""), (_CEPHX, b"")]
    return {_ask(port, role, *way) for role in (_CLIENT, _OSD) for way in ways}


def _ask(port: tuple[str, int], role: int, method: int, payload: bytes) -> int:
    address = struct.pack("<IIIH", 2, 0, 16, socket.AF_INET)
    address += struct.pack(">H4s8x", port[1], socket.inet_aton(port[0]))
    hello = struct.pack("<BBBBI", role, 1, 1, 1, len(address)) + address
    request = struct.pack("<IIIII", method, 2, 1, 2, len(payload)) + payload  # in either mode
    with (
        socket.create_connection(port, timeout=20) as connection,
        connection.makefile("rb") as file,
    ):
        connection.sendall(_BANNER + _frame(HELLO, hello))
        assert file.read(len(_BANNER)).startswith(b"ceph v2\n") and _next_tag(file) == HELLO
        connection.sendall(_frame(AUTH_REQUEST, request))
        return _next_tag(file)


def _frame(tag: int, body: bytes) -> bytes:
    preamble = struct.pack("<BBIH20x", tag, 1, len(body), 8)
    epilogue = struct.pack("<BI12x", 0, _crc32c(body, 0xFFFFFFFF))
    return preamble + struct.pack("<I", _crc32c(preamble, 0)) + body + epilogue


def _next_tag(file: BinaryIO) -> int:
    tag, _, size = struct.unpack_from("<BBI", file.read(32))
    file.read(size + 17)
    return tag


def _crc32c(data: bytes, crc: int) -> int:
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ 0x82F63B78 * (crc & 1)
    return crc
