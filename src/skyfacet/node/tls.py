"""The certificate with which a node serves its API."""

import ssl
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from skyfacet.errors import BadInputError


@dataclass(frozen=True)
class Tls:
    certificate: str  # paths of PEM files
    key: str
    name: str | None = None  # by which clients know this node, if not by its address

    @classmethod
    def checked(
        cls, certificate: Path | None, key: Path | None, name: str | None = None
    ) -> "Tls | None":
        """Check the API's TLS certificate and key, and return them, or None if neither is given.

        Bad files are refused here, and not by an API that fails to start again and again.
        """
        if certificate is None and key is None:
            return None
        if certificate is None or key is None:
            raise BadInputError("Give both --tls-cert and --tls-key, or neither.")
        try:
            ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER).load_cert_chain(certificate, key, password="")
        except OSError:
            raise BadInputError(
                f"Give a PEM certificate and its unencrypted key, not {certificate} and {key}."
            ) from None
        return cls(str(certificate.absolute()), str(key.absolute()), name)


def client_hello(protocol: str = "http/1.1") -> bytes:
    """Return a TLS ClientHello for a health check.

    Only a server whose event loop runs answers them.
    """
    outgoing = ssl.MemoryBIO()
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.set_alpn_protocols([protocol])
    with suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), outgoing, server_hostname="localhost").do_handshake()
    return outgoing.read()
