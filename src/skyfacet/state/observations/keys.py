"""The keys under which the catalog holds an observation and its rows."""

import re

from skyfacet.errors import BadInputError
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.objects import folder

_NAME = re.compile(r"\w[\w.+-]{0,99}", re.ASCII)


def check_name(name: str) -> None:
    if not _NAME.fullmatch(name):
        raise BadInputError(
            f"{name[:120]!r} cannot name an observation: use up to 100 letters, digits and _ . + -,"
            " starting with a letter or digit."
        )


def record_key(name: str) -> str:
    check_name(name)
    return f"observations/{name}"


def deleted_key(observation_id: str) -> str:
    return f"deleted/{folder(observation_id)}"


def rows_prefix(observation_id: str) -> str:
    """Return the prefix of all that the catalog holds about an open observation's chunks."""
    return f"chunks/{observation_id}/"


def meters_prefix(observation_id: str) -> str:
    return f"chunks/{observation_id}/bytes/"


def page_prefix(observation_id: str, page: int) -> str:
    return f"chunks/{observation_id}/{page:09d}/"


def row_key(observation_id: str, index: int) -> str:
    return f"{page_prefix(observation_id, index // chunk_table.PAGE_ROWS)}{index:09d}"


def stored_prefix(observation_id: str) -> str:
    return f"chunks/{observation_id}/stored/"


def stored_key(observation_id: str, page: int) -> str:
    return f"{stored_prefix(observation_id)}{page:09d}"


def keys_naming(observation_id: str, index: int) -> tuple[str, str]:
    """Return the two catalog keys, either of which shows that a chunk has been accepted."""
    page = index // chunk_table.PAGE_ROWS
    return row_key(observation_id, index), stored_key(observation_id, page)


def marks_prefix(observation_id: str) -> str:
    return f"chunks/{observation_id}/pages/"


def mark_key(observation_id: str, index: int) -> str:
    return f"{marks_prefix(observation_id)}{index // chunk_table.PAGE_ROWS:09d}"


def latest_key(observation_id: str) -> str:
    return f"chunks/{observation_id}/latest"


def last_number(key: str) -> int:
    return int(key.rpartition("/")[2])
