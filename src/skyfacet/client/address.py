"""Finding the service's URLs, and the token that it wants."""

import json
import os
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from skyfacet.errors import BadInputError, UnauthorisedError, UnavailableError
from skyfacet.system.machine import default_home, require_own_folder


@dataclass(frozen=True)
class Address:
    urls: tuple[str, ...]  # of one node or more; the rest are learnt from them
    token: str = field(repr=False)
    ours: bool = False  # the service runs as this user, on this machine

    def __call__(self) -> "Address":
        """Return this address, so that a fixed address can stand where a lookup function is
        expected.
        """
        return self


Locator = Callable[[], Address]
"""A function that finds the service, or raises `UnavailableError`. It is called after each
failure."""


def parse_urls(text: str) -> tuple[str, ...]:
    """Split a list of URLs. One without a scheme is `https` if any other is, and else `http`."""
    urls = [url.strip().rstrip("/") for url in text.split(",") if url.strip()]
    if not urls:
        raise BadInputError("Give the service's URL as http://HOST:PORT.")
    split = [url.partition("://")[::2] if "://" in url else ("", url) for url in urls]
    schemes = {scheme.lower() for scheme, _ in split if scheme}
    if "https" in schemes and len(schemes) > 1:
        raise BadInputError(
            "Give https:// for every node or for none, or the token may be sent in the clear."
        )
    usual = "https" if "https" in schemes else "http"
    return tuple(f"{scheme.lower() or usual}://{rest}" for scheme, rest in split)


@dataclass(frozen=True)
class LocalCluster:
    """A function that finds a local cluster's address in its home folder.

    It reads the folder afresh each time, because a restart may change the ports.
    """

    home: Path
    token: str | None = field(default=None, repr=False)

    def __call__(self) -> Address:
        try:
            require_own_folder(self.home)
            urls = json.loads((self.home / "cluster.json").read_text())["urls"]
            token = self.token or (self.home / "token").read_text().strip()
        except FileNotFoundError:
            raise UnavailableError(
                f"No cluster is running in {self.home}: "
                "start one with `skyfacet up`, or set SKYFACET_URL."
            ) from None
        return Address(tuple(urls), token, ours=True)


def users_token() -> str | None:
    """Return SKYFACET_TOKEN if it is a user's, who must not act as a local cluster unknowingly."""
    exported = os.environ.get("SKYFACET_TOKEN", "").strip()
    return exported if "~" in exported else None


def locator(url: str | None, token: str | None, home: Path | None) -> Locator:
    """Return a function that finds the service's URLs and token.

    The arguments come first, then SKYFACET_URL, then the cluster in SKYFACET_HOME.
    """
    url = url or (None if home else os.environ.get("SKYFACET_URL"))
    if not url:
        return LocalCluster(home or default_home(), token or (None if home else users_token()))
    token = token or os.environ.get("SKYFACET_TOKEN", "").strip()
    if not token:
        raise UnauthorisedError(f"Set SKYFACET_TOKEN to the token of the cluster at {url}.")
    return Address(parse_urls(url), token)
