"""The format's number must change whenever a stored record or a request does.

A node drops the fields that it does not know, and only the number keeps it from such records.
List a format that is not yet released with `python -m tests.state.test_format`.
"""

import ast
import importlib
import typing
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, fields, is_dataclass
from enum import Enum
from pathlib import Path
from types import UnionType

import pydantic

import skyfacet
from skyfacet.api.schemas.requests import NewRun
from skyfacet.operations import OPERATIONS
from skyfacet.state import records
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.workflows import WORKFLOWS

LISTED = Path(__file__).with_name("formats") / f"{FORMAT_VERSION}.txt"
LAST_RELEASED = 6


def decoded_types() -> Iterator[object]:
    """Yield what the source gives to `records.decode`, and each class that decodes itself."""
    source = Path(skyfacet.__file__).parent
    for file in source.rglob("*.py"):
        if "decode(" not in (text := file.read_text()) or file.stem == "__main__":
            continue
        name = ".".join(file.relative_to(source.parent).with_suffix("").parts)
        names = vars(importlib.import_module(name.removesuffix(".__init__")))
        for node in ast.walk(ast.parse(text)):
            match node:
                case ast.Call(ast.Name("decode"), [kind, _]) if names["decode"] is records.decode:
                    yield from (names.get(getattr(each, "id", "")) for each in ast.walk(kind))
                case ast.ClassDef() if "decode(cls" in ast.unparse(node):
                    yield names[node.name]


def fields_of(kind: type) -> dict[str, object]:
    if issubclass(kind, pydantic.BaseModel):
        kind.model_rebuild()
        return {name: field.annotation for name, field in kind.model_fields.items()}
    hints = typing.get_type_hints(kind)
    return {each.name: hints[each.name] for each in fields(kind)} if is_dataclass(kind) else hints


def listing(roots: Iterable[object]) -> list[str]:
    """Return a line for each field of these types, and of all the types that they hold."""
    lines, seen = set(), set()

    def named(kind: object) -> str:
        origin, parts = typing.get_origin(kind), typing.get_args(kind)
        if origin is typing.Annotated:
            return named(parts[0])
        if origin in (typing.Union, UnionType, typing.Literal):
            return " | ".join(sorted(map(repr if origin is typing.Literal else named, parts)))
        if origin and origin.__module__.split(".")[0] != "numpy":
            return f"{named(origin)}[{', '.join(map(named, parts))}]"
        if origin:
            return "array"
        if not isinstance(kind, type):
            return "..."
        if issubclass(kind, Enum):
            return " | ".join(sorted(repr(each.value) for each in kind))
        if kind.__module__.startswith(("skyfacet", __name__)) and kind not in seen:
            seen.add(kind)
            for name, held in fields_of(kind).items():
                lines.add(f"{kind.__name__}.{name}: {named(held)}")
        return kind.__name__

    for root in roots:
        named(root)
    return sorted(lines)


def present_format() -> list[str]:
    return listing([*decoded_types(), *OPERATIONS, *WORKFLOWS, NewRun])


def test_the_records_are_those_of_the_formats_number():
    assert present_format() == LISTED.read_text().splitlines()


@dataclass
class Inner:
    frame: typing.Literal["sky", "feed"] | None


@dataclass
class Outer:
    parts: dict[str, tuple[Inner, ...]]


def test_a_field_is_listed_however_deep_it_lies():
    assert listing([Outer]) == [
        "Inner.frame: 'feed' | 'sky' | NoneType",
        "Outer.parts: dict[str, tuple[Inner, ...]]",
    ]


if __name__ == "__main__":
    if FORMAT_VERSION <= LAST_RELEASED:
        raise SystemExit("This format has been released: raise FORMAT_VERSION first.")
    LISTED.write_text("".join(f"{line}\n" for line in present_format()))
