"""Options that several commands share, declared once, as the parameters of what they make."""

import inspect
from collections.abc import Callable
from dataclasses import dataclass
from functools import wraps
from typing import Any


@dataclass(frozen=True)
class Group:
    """A parameter that is `Annotated[T, Group(make)]` stands for all the options of `make`."""

    make: Callable[..., object]

    @property
    def options(self) -> list[inspect.Parameter]:
        return list(inspect.signature(self.make).parameters.values())


def expanded(command: Callable[..., None]) -> Callable[..., None]:
    """The command as typer must see it, with each group's options in that group's place."""
    groups: dict[str, Group] = {}
    options: list[inspect.Parameter] = []
    for name, parameter in inspect.signature(command).parameters.items():
        match getattr(parameter.annotation, "__metadata__", ()):
            case [Group() as group]:
                groups[name] = group
                options += group.options
            case _:
                options.append(parameter)
    if not groups:
        return command

    @wraps(command)
    def run(**given: Any) -> None:
        for name, group in groups.items():
            given[name] = group.make(**{each.name: given.pop(each.name) for each in group.options})
        command(**given)

    flat = inspect.Signature([each.replace(kind=each.KEYWORD_ONLY) for each in options])
    run.__signature__ = flat  # type: ignore[attr-defined]
    run.__annotations__ = {each.name: each.annotation for each in options}
    return run
