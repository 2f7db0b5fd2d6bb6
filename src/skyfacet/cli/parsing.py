"""Parsing the options of `simulate` and `ingest`."""

import re

from skyfacet.errors import BadInputError


def settings(assignments: list[str]) -> dict[str, float]:
    try:
        return {name: float(value) for name, value in (each.split("=") for each in assignments)}
    except ValueError:
        raise BadInputError("Write each --set as NAME=NUMBER, such as --set dumps=8.") from None


def shard(text: str, option: str = "--shard") -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)/(\d+)", text)
    if not match or int(match[1]) >= int(match[2]):
        raise BadInputError(f"Write {option} as I/N, with I from 0 to N - 1, such as 0/4.")
    return int(match[1]), int(match[2])
