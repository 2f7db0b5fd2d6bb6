"""The site's shared secrets, in a file that both a shell and systemd can read."""

import secrets
from pathlib import Path

from skyfacet.network.certificates import Keys, write_private
from skyfacet.node.settings import API_TOKEN, ENGINE_SECRET

NAMES = (API_TOKEN, ENGINE_SECRET)


def path_of(keys: Keys) -> Path:
    return keys.folder / "secrets"


def read(keys: Keys) -> dict[str, str]:
    lines = path_of(keys).read_text().splitlines()
    return dict(line.split("=", 1) for line in lines if "=" in line)


def complete(keys: Keys) -> None:
    """Make whichever secrets the file lacks, and keep those that it has."""
    kept = read(keys) if path_of(keys).exists() else {}
    values = {name: secrets.token_hex(24) for name in NAMES} | kept
    write_private(path_of(keys), "".join(f"{k}={v}\n" for k, v in values.items()).encode())
