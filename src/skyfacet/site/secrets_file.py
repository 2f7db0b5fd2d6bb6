"""The site's shared secrets, in a file that both a shell and systemd can read."""

import re
import secrets
from contextlib import suppress
from pathlib import Path

from skyfacet.errors import BadInputError
from skyfacet.network.certificates import Keys, write_private
from skyfacet.node.settings import API_TOKEN, ENGINE_SECRET

NAMES = (API_TOKEN, ENGINE_SECRET)


def path_of(keys: Keys) -> Path:
    return keys.folder / "secrets"


def read(keys: Keys) -> dict[str, str]:
    lines = path_of(keys).read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if "=" in line)


def require_whole(keys: Keys) -> None:
    """Raise if the file ends within one of our secrets, whose stump would be easy to guess."""
    with suppress(OSError):
        if re.search(rb"=[0-9a-f]{0,31}\Z", path_of(keys).read_bytes()):
            raise BadInputError(
                f"{path_of(keys)} is cut short: copy it from another machine, or if its last "
                "secret is whole, end that line."
            )


def complete(keys: Keys) -> None:
    """Make whichever secrets the file lacks, and keep those that it has."""
    kept = read(keys) if path_of(keys).exists() else {}
    values = {name: secrets.token_hex(24) for name in NAMES} | kept
    write_private(path_of(keys), "".join(f"{k}={v}\n" for k, v in values.items()).encode())
