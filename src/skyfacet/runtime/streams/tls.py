"""A connection's bytes under mutual TLS 1.3, which OpenSSL speaks through pyOpenSSL.

OpenSSL moves one record of 16 KiB in each call. A loop in Python would give up the GIL and wait for
it again for each, so that loop alone is native. The standard library's `ssl` hides its connections
from such a loop, and may have an older, slower cipher: see journal/streams.md.
"""

import socket
from pathlib import Path

from cryptography.hazmat.bindings.openssl.binding import Binding
from cryptography.hazmat.primitives.asymmetric import ec
from OpenSSL import SSL

from skyfacet.network.certificates import Keys
from skyfacet.runtime.streams import _native
from skyfacet.runtime.streams.channels import RECORD_BYTES, Channel

_FFI, _OPENSSL = Binding.ffi, Binding.lib
_READ, _WRITE, _DIAGNOSE = (
    int(_FFI.cast("uintptr_t", function))
    for function in (_OPENSSL.SSL_read, _OPENSSL.SSL_write, _OPENSSL.SSL_get_error)
)
_NO_AUTO_CHAIN = 8  # `SSL_MODE_NO_AUTO_CHAIN`, which the binding lacks
_WAITING = 0, _OPENSSL.SSL_ERROR_WANT_READ, _OPENSSL.SSL_ERROR_WANT_WRITE


def mutual_context(folder: Path) -> SSL.Context:
    """Return a context for either end, which trusts only the authority of the `Keys` there."""
    keys, context = Keys(folder), SSL.Context(SSL.TLS_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    context.set_tls13_ciphersuites(b"TLS_AES_128_GCM_SHA256")
    context.set_tmp_ecdh(ec.SECP256R1())  # by default, a caller makes keys for three kinds
    context.use_certificate_file(str(keys.certificate))
    context.use_privatekey_file(str(keys.key))
    context.load_verify_locations(str(keys.ca))
    context.set_verify(SSL.VERIFY_PEER | SSL.VERIFY_FAIL_IF_NO_PEER_CERT)
    context.set_options(SSL.OP_NO_TICKET)  # no session is resumed, so none need be kept
    context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    context.set_mode(
        _OPENSSL.SSL_MODE_ENABLE_PARTIAL_WRITE
        | _OPENSSL.SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER
        | _OPENSSL.SSL_MODE_RELEASE_BUFFERS  # or each idle connection would hold 34 KB
        | _NO_AUTO_CHAIN  # the peer has the authority's certificate, so it is not checked and sent
    )
    return context


class TlsChannel(Channel):
    """A `Channel` under TLS. Its first reads and writes carry out the handshake."""

    def __init__(self, connection: socket.socket, context: SSL.Context, is_caller: bool) -> None:
        super().__init__(connection)
        self._tls = tls = SSL.Connection(context, connection)
        tls.set_connect_state() if is_caller else tls.set_accept_state()
        self._address = int(_FFI.cast("uintptr_t", tls._ssl))

    def write(self, pieces: list[memoryview]) -> int:
        is_long = len(pieces) > 1 or len(pieces[0]) > RECORD_BYTES
        if is_long:  # so that records share packets
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 1)
        count = self._repeat(_WRITE, pieces)
        if is_long:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, 0)
        return count

    def read(self, space: memoryview) -> int:
        return self._repeat(_READ, [space])

    def _repeat(self, transfer: int, pieces: list[memoryview]) -> int:
        count, stop = _native.repeat(transfer, _DIAGNOSE, self._address, pieces, transfer == _READ)
        if stop not in _WAITING:
            raise ConnectionError(_take_errors() or "the peer has closed it")
        self.awaits_room = stop == _OPENSSL.SSL_ERROR_WANT_WRITE
        return count


def _take_errors() -> str:
    """Empty this thread's queue of OpenSSL's errors, which would be blamed on its next call."""
    reasons = map(_OPENSSL.ERR_reason_error_string, iter(_OPENSSL.ERR_get_error, 0))
    return "; ".join(_FFI.string(reason).decode() for reason in reasons if reason)
