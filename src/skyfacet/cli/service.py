"""Finding the service for a command, or running one of its own when there is none.

With no cluster to be found, the command has its own API, of the catalog and store in
SKYFACET_HOME; any number of commands can do that at once. A command that also needs workers
starts them, unless another command has: then it shares those, and takes over when that one stops.
A cluster that `up` started is never replaced, only waited for.
"""

from __future__ import annotations

import os
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from importlib import import_module
from typing import TYPE_CHECKING

from skyfacet.embedded.messages import TEMPORARY
from skyfacet.embedded.service import EmbeddedService
from skyfacet.errors import SkyfacetError
from skyfacet.node.processes import in_use
from skyfacet.system.machine import default_home, usable_cores

if TYPE_CHECKING:
    from skyfacet.client import Address, Client

_own: EmbeddedService | None = None
"""The present command's own service, from when it is first wanted until the command ends."""

_api_processes = 1
_MAX_API_PROCESSES = 16


def cluster_exists() -> bool:
    return bool(os.environ.get("SKYFACET_URL")) or in_use(default_home())


def service_exists() -> bool:
    """Return whether a cluster is running that will outlast this command."""
    home = default_home()
    if os.environ.get("SKYFACET_URL"):
        return True
    # Asked twice, in case another command's workers stop between the questions.
    return in_use(home) and not in_use(home / TEMPORARY) and in_use(home)


def start_own_service_early(will_work: bool, libraries: Sequence[str] = ()) -> None:
    """If there is no service, have this command's own do its imports while the command does."""
    with suppress(OSError, RuntimeError, SkyfacetError):  # whatever is wrong will be met again
        if not service_exists():
            _own_service(will_work, libraries)


def expect_transfers(at_once: int) -> None:
    """Give this command's own API, if it has one, enough processes for so many transfers.

    Call it before connecting.
    """
    global _api_processes
    wanted = min((at_once + 1) // 2, usable_cores() // 2, _MAX_API_PROCESSES)
    _api_processes = max(_api_processes, wanted)


@contextmanager
def ending_own_service() -> Iterator[None]:
    """Stop this command's own service, if it has one, when the block ends."""
    global _own, _api_processes
    has_succeeded = False
    try:
        yield
        has_succeeded = True
    finally:
        _api_processes = 1
        if _own:
            ending, _own = _own, None
            ending.close(tidy=has_succeeded)


@contextmanager
def connect() -> Iterator[Client]:
    """Yield a client for a command that needs no workers."""
    from skyfacet.client import Client

    with Client(locate=None if service_exists() else _address_of(_own_service(False))) as client:
        yield client


@contextmanager
def connect_with_workers() -> Iterator[tuple[Client, Callable[[], None]]]:
    """Yield a client, and a function that starts the command's own workers if there are no others.

    Call it before a submit, and in a wait.
    """
    from skyfacet.client import Client

    if service_exists():
        with Client() as client:
            yield client, lambda: None
        return
    locate = _OwnAddress(_own_service(True))
    with Client(locate=locate) as client:
        yield client, locate.ensure_workers


class _OwnAddress:
    """Finds a command's own service. Other processes of the command are given only its address."""

    def __init__(self, service: EmbeddedService) -> None:
        self._service, self._address, self._wants_workers = service, _address_of(service), False

    def ensure_workers(self) -> None:
        self._wants_workers = True
        self._service.ensure_workers()

    def __call__(self) -> Address:
        if self._wants_workers:  # a request may have failed because shared workers stopped
            self._service.ensure_workers()
        return self._address

    def __reduce__(self) -> tuple[Callable[[], Address], tuple[()]]:
        return self._address, ()


def _own_service(will_work: bool, libraries: Sequence[str] = ()) -> EmbeddedService:
    global _own
    _own = _own or EmbeddedService(default_home(), will_work, libraries)
    return _own


def _address_of(service: EmbeddedService) -> Address:
    from skyfacet.client.address import Address, users_token

    import_module("httpcore")  # which the first request needs, while the service is starting
    service.serve(_api_processes)
    return Address(service.urls, users_token() or service.token)
