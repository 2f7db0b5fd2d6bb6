"""What every body of a request or a response is built on, and the limits that they all have."""

import re
from contextlib import suppress
from typing import Annotated, Any

from pydantic import BaseModel, ConfigDict, Field, GetCoreSchemaHandler, model_validator

from skyfacet.errors import BadInputError
from skyfacet.system import imports

CHECKSUM_HEADER = "Skyfacet-Checksum"
"""The HTTP header with a binary body's XXH3-128 checksum, in hex, which its receiver checks."""

_CONTROL = re.compile(r"[\x00-\x1f\x7f-\x9f\u2028-\u202e\u2066-\u2069]")
"""A character that moves a terminal's cursor or reverses text."""

_DEEPEST = 16  # levels of a request's body
_LARGEST = 2**63

Identifier = Annotated[str, Field(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,63}$")]
Index = Annotated[int, Field(ge=0, lt=2**31)]
Checksum = Annotated[str, Field(pattern=r"^[0-9a-f]{32}$")]
Owner = Annotated[
    str, Field(min_length=1, max_length=64, description="Heeded only with the cluster's token.")
]


class RequestBody(BaseModel):
    """The base of all request bodies, which refuses unknown fields, NaN, vast integers and
    very long text.

    The limit on text also keeps out half surrogate pairs, which JSON has and UTF-8 has not.
    """

    model_config = ConfigDict(
        extra="forbid",
        allow_inf_nan=False,
        frozen=True,
        str_max_length=4096,
        defer_build=imports.defers_schemas,
    )

    @classmethod
    def __get_pydantic_core_schema__(cls, source: Any, handler: GetCoreSchemaHandler) -> Any:
        """Stop at a list's first fault, since describing millions of them takes gigabytes."""
        seen = set[int]()

        def visit(part: Any) -> None:
            if not isinstance(part, dict | list | tuple) or id(part) in seen:
                return
            seen.add(id(part))
            if isinstance(part, dict):
                if part.get("type") in ("list", "tuple", "dict"):
                    part["fail_fast"] = True
                elif part.get("type") == "definition-ref":
                    with suppress(LookupError):  # a model's own is not yet defined
                        visit(handler.resolve_ref_schema(part))
            for each in part.values() if isinstance(part, dict) else part:
                visit(each)

        visit(schema := handler(source))
        return schema

    @model_validator(mode="before")
    @classmethod
    def _clean_text(cls, given: Any) -> Any:
        return _without_control_characters(given)


def _without_control_characters(given: Any, depth: int = 0) -> Any:
    """Replace by spaces, in all the text of some JSON, what could harm another user's terminal.

    Raises `BadInputError` for an integer that no array could hold.
    """
    if isinstance(given, str):
        return _CONTROL.sub(" ", given)
    if isinstance(given, int) and not -_LARGEST < given < _LARGEST:
        raise BadInputError("A whole number is too large: give one of 18 digits at most.")
    if depth > _DEEPEST:  # which validation will refuse
        return given
    if isinstance(given, dict):
        return {
            _without_control_characters(key): _without_control_characters(each, depth + 1)
            for key, each in given.items()
        }
    if isinstance(given, list) and given and not isinstance(given[0], int | float):
        return [_without_control_characters(each, depth + 1) for each in given]
    return given


class ResponseBody(BaseModel):
    """The base of all response bodies.

    Unknown fields are ignored, so that an old client can talk to a newer service.
    """

    model_config = ConfigDict(from_attributes=True, frozen=True, defer_build=imports.defers_schemas)
