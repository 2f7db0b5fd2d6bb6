"""How one node is set up: its addresses, its share of the machine, and its secrets."""

import hmac
import os
import re
import shutil
import socket
import time
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache
from typing import TYPE_CHECKING

from skyfacet.errors import BadInputError
from skyfacet.node.health_checks import HTTP_GREETING
from skyfacet.node.tls import Tls, client_hello

if TYPE_CHECKING:
    from skyfacet.network.certificates import Authority

_LINGERING_SECONDS = 65  # Linux keeps a closed connection's port for a minute
API_TOKEN = "SKYFACET_TOKEN"
ENGINE_SECRET = "SKYFACET_ENGINE_SECRET"
START_SECRET = "SKYFACET_START_SECRET"
REDIS_SERVER = "SKYFACET_REDIS_SERVER"
ENGINE_TLS = "SKYFACET_ENGINE_TLS"

_NAME = re.compile(r"[A-Za-z0-9]([\w.-]{0,61}[A-Za-z0-9])?", re.ASCII)  # a valid Ray label
_SPARE_PORTS = 13  # for the facet worker, the coordinator, and workers being replaced


@dataclass(frozen=True)
class Ports:
    """Every port that a node listens on, apart from its API's. Ray picks any that is 0."""

    head: int
    raylet: int
    redis: int
    relay: int = 0  # on loopback only
    objects: int = 0
    router: int = 0  # for calls to its workers. With 0, only its own machine can call them.
    first_worker: int = 0
    last_worker: int = 0

    @classmethod
    def above(cls, base: int, cores: int) -> "Ports":
        """Return a node's ports, numbered from `base` + 1 to `base` + `cores` + 19."""
        ports = replace(
            cls(*range(base + 1, base + 8)), last_worker=base + 6 + cores + _SPARE_PORTS
        )
        if base < 1024 or ports.last_worker > 65535:
            raise BadInputError(
                f"Choose a port base from 1024 to {65535 - (ports.last_worker - base)}."
            )
        return ports


@dataclass(frozen=True)
class NodeSettings:
    """The settings of one node.

    Its secrets are in the environment, so that `ps` does not show them.
    """

    name: str
    catalog: str
    store: str
    scratch: str
    host: str
    api_port: int | None  # None: this node serves no API
    ports: Ports
    cores: int
    gridder_memory: int
    facet_memory: int
    may_lead: bool = True
    tls: Tls | None = None
    api_port_is_reserved: bool = False  # by whoever started the node
    rack: str | None = None

    def __post_init__(self) -> None:
        if not _NAME.fullmatch(self.name):
            raise BadInputError(
                f"Name the node with up to 63 letters, digits, dots and dashes, not {self.name!r}."
            )
        if self.rack is not None:
            check_rack_name(self.rack)

    @property
    def url(self) -> str | None:
        place = f"https://{self.tls.name or self.host}" if self.tls else f"http://{self.host}"
        return None if self.api_port is None else f"{place}:{self.api_port}"

    @property
    def health_check_request(self) -> bytes:
        """The bytes that a health check sends to the node's API, which answers them while it is
        well.
        """
        return client_hello() if self.tls else HTTP_GREETING

    @property
    def engine(self) -> str:
        """The `host:port` at which Ray's head listens when this node leads."""
        return f"{self.host}:{self.ports.head}"

    @property
    def router(self) -> str | None:
        """The `host:port` at which other machines call this node's workers, if they may."""
        return f"{self.host}:{self.ports.router}" if self.ports.router else None

    @property
    def redis(self) -> str:
        """The `host:port` at which this node's Redis listens, if it has one."""
        return f"{self.host}:{self.ports.redis}"


def check_rack_name(name: str) -> None:
    if not _NAME.fullmatch(name):
        raise BadInputError(
            f"Name the rack with up to 63 letters, digits, dots and dashes, not {name!r}."
        )


def redis_server() -> str | None:
    """Return the path of the Redis server, or None if this node is to do without one."""
    choice = os.environ.get(REDIS_SERVER)
    if choice == "off":
        return None
    if choice and not shutil.which(choice):
        raise BadInputError(f"Set {REDIS_SERVER} to the path of redis-server, or to off.")
    return shutil.which(choice) if choice else _installed()


@cache
def _installed() -> str | None:
    return shutil.which("redis-server") or shutil.which("valkey-server")


def ray_auth_token() -> str:
    """Return Ray's token, which lets its holder run any code on any node."""
    return _derived_secret(b"skyfacet engine").hex()


def redis_password() -> str:
    """Return the password of every node's Redis, which holds the state of Ray's head."""
    return _derived_secret(b"skyfacet redis").hex()


def ray_certificate_authority() -> "Authority | None":
    """Return the certificate authority of Ray's processes, or None if they do not use TLS.

    Every node derives the same one, so a node at any address can issue its own certificate.
    """
    from skyfacet.network.certificates import Authority  # which a command's own engine can spare

    choice = os.environ.get(ENGINE_TLS) or "on"
    if choice not in ("on", "off"):
        raise BadInputError(f"Set {ENGINE_TLS} to on or off, the same on every node.")
    return Authority.from_secret(_derived_secret(b"skyfacet authority")) if choice == "on" else None


def _derived_secret(purpose: bytes) -> bytes:
    if not os.environ.get(API_TOKEN):
        raise BadInputError(f"Set {API_TOKEN} to the cluster's token, the same on every node.")
    secret = os.environ.get(ENGINE_SECRET) or os.environ[API_TOKEN]
    return hmac.digest(secret.encode(), purpose, "sha256")


def reserve_port(host: str, port: int = 0) -> socket.socket:
    """Reserve a port, by returning a socket that is bound to it but does not listen.

    While it is open the kernel gives its port to nobody who asks for any port, yet a server that
    asks for it by number can come and go.
    """
    return _bind(host, port, socket.SO_REUSEADDR)


def reserve_private_port(host: str, port: int = 0) -> socket.socket:
    """Reserve a port on which no other user can listen, even while its server is down.

    Its server must set SO_REUSEPORT, by which the kernel lets only one user's sockets share a port.
    """
    with reserve_port(host, port) as probe:  # which fails even if the port's holder is this user
        port = probe.getsockname()[1]
    for _ in range(_LINGERING_SECONDS):  # only another server's closed connections can be left
        with suppress(BadInputError):
            return _bind(host, port, socket.SO_REUSEPORT)
        time.sleep(1)
    return _bind(host, port, socket.SO_REUSEPORT)


def _bind(host: str, port: int, sharing: int) -> socket.socket:
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, sharing, 1)
    try:
        holder.bind((host, port))
    except OSError as error:
        holder.close()
        raise BadInputError(
            f"Cannot listen on {host}:{port} ({error.strerror}): choose another address or port."
        ) from None
    return holder
