"""An option states its help, its unit and its default once, beside the field that it sets.

    threshold: Annotated[float, Option("Stop at this peak.", quantities.flux)] = 0.0

The command, the settings file, the Python interface and the references are all derived from that:
see `client.options`.
"""

import inspect
from collections.abc import Callable
from dataclasses import dataclass
from functools import wraps
from typing import Any, ParamSpec, TypeVar

from skyfacet.data.quantities import Dimension
from skyfacet.errors import BadInputError

P = ParamSpec("P")
T = TypeVar("T")


@dataclass(frozen=True)
class Option:
    """An annotation that marks a field or parameter as an option that users may set."""

    help: str
    unit: Dimension | None = None  # if so, users may write a quantity, such as 2mJy
    metavar: str | None = None  # what stands for its value in the command's help

    def read(self, written: Any) -> Any:
        """Return the field's value, given what a user wrote."""
        return self.unit(written) if self.unit and written is not None else written

    def __get_pydantic_json_schema__(self, schema: Any, handler: Any) -> Any:
        """Describe the field in the HTTP API, which takes a bare number and not a quantity."""
        unit = f" Here it is a number of {self.unit.unit or 'wavelengths'}." if self.unit else ""
        return handler(schema) | {"description": self.help + unit}


def option_in(parameter: inspect.Parameter) -> Option | None:
    """Return the option that a parameter is annotated with, if any."""
    marks = getattr(parameter.annotation, "__metadata__", ())
    return next((each for each in marks if isinstance(each, Option)), None)


def options_of(source: Callable[..., object]) -> dict[str, inspect.Parameter]:
    """Return the fields of a class, or the parameters of a function, that are options."""
    parameters = inspect.signature(source).parameters
    return {name: each for name, each in parameters.items() if option_in(each)}


def refuse_empty(name: str, value: object) -> None:
    """Raise if an option's text, or any of its texts, is blank, as an unset variable leaves it.

    It would otherwise be taken for no option at all.
    """
    values = value if isinstance(value, list | tuple) else [value]
    if any(isinstance(each, str) and not each.strip() for each in values):
        raise BadInputError(f"{name} is empty: give it a value, or leave it out.")


def refusing_empty(job: Callable[P, T]) -> Callable[P, T]:
    """Make a function refuse blank text for any keyword whose default is something else."""
    parameters = inspect.signature(job).parameters

    @wraps(job)
    def run(*arguments: P.args, **given: P.kwargs) -> T:
        for name, value in given.items():
            if name in parameters and not (
                isinstance(value, str) and value == parameters[name].default
            ):
                refuse_empty(name, value)
        return job(*arguments, **given)

    return run
