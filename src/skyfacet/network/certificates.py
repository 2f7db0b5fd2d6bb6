"""A small certificate authority, and the files with which a process takes part in mutual TLS."""

import ipaddress
import os
import ssl
import tempfile
from collections.abc import Iterable
from contextlib import suppress
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from pathlib import Path

from cryptography import x509
from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from skyfacet.errors import BadInputError

_PEM = serialization.Encoding.PEM
_AUTHORITY = "Skyfacet authority"
_LONG_AGO = datetime(2000, 1, 1, tzinfo=UTC)  # so that a slow clock does not lock a machine out
_NEVER = datetime(9999, 12, 31, tzinfo=UTC)
_CURVE_BITS = 255  # any number of this many bits is below the order of P-256


@dataclass(frozen=True)
class Keys:
    """A folder with a TLS certificate, its private key and the authority's certificate.

    Whoever can read it may act as a client or as a server.
    """

    folder: Path

    @property
    def ca(self) -> Path:
        """The authority's certificate, which is public."""
        return self.folder / "ca.pem"

    @property
    def certificate(self) -> Path:
        return self.folder / "service.pem"

    @property
    def key(self) -> Path:
        return self.folder / "service.key"

    def client_context(self) -> ssl.SSLContext:
        """Return a context that presents the certificate, and trusts the authority alone."""
        context = ssl.create_default_context(cafile=self.ca)
        context.load_cert_chain(self.certificate, self.key)
        return context

    def server_context(self) -> ssl.SSLContext:
        """Return a context that refuses a client without a certificate from the authority."""
        context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=self.ca)
        context.load_cert_chain(self.certificate, self.key)
        context.verify_mode = ssl.CERT_REQUIRED
        return context


class Authority:
    """A certificate authority, which is wholly determined by its private key."""

    def __init__(self, key: ec.EllipticCurvePrivateKey) -> None:
        self._key = key

    @classmethod
    def from_secret(cls, secret: bytes) -> "Authority":
        """Derive a certificate authority from 32 secret bytes, so all who hold them get the same
        one.
        """
        number = int.from_bytes(secret) % 2**_CURVE_BITS + 1
        return cls(ec.derive_private_key(number, ec.SECP256R1()))

    @classmethod
    def load_or_create(cls, path: Path) -> "Authority":
        """Read the authority's key from a PEM file, which is made first if it is missing."""
        if not path.exists():
            write_private(path, _private_pem(ec.generate_private_key(ec.SECP256R1())))
        with suppress(ValueError, TypeError, UnsupportedAlgorithm):  # TypeError: it is encrypted
            key = serialization.load_pem_private_key(path.read_bytes(), None)
            if isinstance(key, ec.EllipticCurvePrivateKey):
                return cls(key)
        raise BadInputError(
            f"{path} is not an authority's key, or is damaged or encrypted: bring the right one "
            "back, or remove it and replace all the keys as SECURITY.md says."
        )

    def is_trusted_by(self, keys: Keys) -> bool:
        """Whether this is the authority whose certificate is among these keys."""
        try:
            trusted = x509.load_pem_x509_certificate(keys.ca.read_bytes())
        except ValueError:
            return False
        return trusted.public_key() == self._key.public_key()

    def issue(self, folder: Path, hosts: Iterable[str], lifetime: timedelta | None = None) -> Keys:
        """Make a new key and its certificate, for use by both clients and servers.

        Args:
            folder: Where to write them, beside the authority's certificate.
            hosts: The names and IP addresses at which the holder may serve.
            lifetime: How long the certificate is valid from now. By default it never expires.
        """
        key, keys = ec.generate_private_key(ec.SECP256R1()), Keys(folder)
        names = x509.SubjectAlternativeName([_alternative_name(host) for host in sorted({*hosts})])
        uses = [ExtendedKeyUsageOID.SERVER_AUTH, ExtendedKeyUsageOID.CLIENT_AUTH]
        expiry = datetime.now(UTC) + lifetime if lifetime else _NEVER
        certificate = self._sign("skyfacet", key, expiry, names, x509.ExtendedKeyUsage(uses))
        write_private(keys.ca, self._sign(_AUTHORITY, self._key, _NEVER))
        write_private(keys.key, _private_pem(key))
        write_private(keys.certificate, certificate)
        return keys

    def _sign(
        self,
        subject: str,
        key: ec.EllipticCurvePrivateKey,
        expiry: datetime,
        *extensions: x509.ExtensionType,
    ) -> bytes:
        is_authority = key is self._key
        usage = x509.KeyUsage(
            digital_signature=True,
            key_cert_sign=is_authority,
            crl_sign=is_authority,
            content_commitment=False,
            key_encipherment=False,
            data_encipherment=False,
            key_agreement=False,
            encipher_only=False,
            decipher_only=False,
        )
        builder = (
            x509.CertificateBuilder()
            .subject_name(_name(subject))
            .issuer_name(_name(_AUTHORITY))
            .public_key(key.public_key())
            .serial_number(x509.random_serial_number())
            .not_valid_before(_LONG_AGO)
            .not_valid_after(expiry)
            .add_extension(x509.BasicConstraints(is_authority, None), critical=True)
            .add_extension(usage, critical=True)
        )
        for extension in (
            x509.SubjectKeyIdentifier.from_public_key(key.public_key()),
            x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key()),
            *extensions,
        ):
            builder = builder.add_extension(extension, critical=False)
        return builder.sign(self._key, hashes.SHA256()).public_bytes(_PEM)


def write_private(path: Path, data: bytes) -> None:
    """Write a file that appears whole, survives a power cut, and only its owner can read."""
    path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
    descriptor, draft = tempfile.mkstemp(".draft", f"{path.name}.", path.parent)
    try:
        with os.fdopen(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        Path(draft).replace(path)
    finally:
        Path(draft).unlink(missing_ok=True)
    sync(path.parent)


def sync(path: Path) -> None:
    """Make a file, or a folder's list of names, survive a power cut."""
    handle = os.open(path, os.O_RDONLY)
    try:
        os.fsync(handle)
    finally:
        os.close(handle)


def _private_pem(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(_PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def _name(text: str) -> x509.Name:
    """Build an X.509 name that has only an organisation.

    It has no common name, because etcd logs a warning for each request that has one.
    """
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATION_NAME, text)])


def _alternative_name(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host))
    except ValueError:
        return x509.DNSName(host)
