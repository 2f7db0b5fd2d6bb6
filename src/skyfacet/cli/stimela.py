"""Cabs for the Stimela pipeline framework, written from the commands so that they never lag."""

import inspect
import typing
from typing import Any

import typer

_COMMANDS = ("ingest", "invert", "predict", "solve", "selfcal", "mosaic", "export")
_TYPE_NAMES = {bool: "bool", int: "int", float: "float"}


def cabs() -> None:
    """Print Stimela's definitions of the job commands, to be included in a recipe."""
    import yaml

    from skyfacet.cli import app

    commands = typer.main.get_command(app).commands  # type: ignore[attr-defined]
    found = {f"skyfacet.{name}": _cab(name, commands[name]) for name in _COMMANDS}
    print(yaml.safe_dump({"cabs": found}, sort_keys=False), end="")


def _cab(name: str, command: Any) -> dict[str, Any]:
    signature = inspect.signature(command.callback, eval_str=True)
    inputs, outputs = {}, {}
    for parameter in command.params:
        key, schema = _parameter(parameter, signature.parameters[parameter.name].annotation)
        if key == "output":
            outputs[key] = schema | {"dtype": "File"}
        else:
            inputs[key] = schema
            if parameter.default is None and parameter.secondary_opts:  # it may be on by itself
                inputs[key] = schema | {"choices": [True]}
                inputs[parameter.secondary_opts[0].removeprefix("--")] = inputs[key]
    return {
        "command": f"skyfacet {name}",
        "info": inspect.cleandoc(command.help).splitlines()[0],
        "inputs": inputs,
        "outputs": outputs,
    }


def _parameter(parameter: Any, annotation: Any) -> tuple[str, dict[str, Any]]:
    """Return a parameter's name and schema. Defaults are left out, so the command's own hold."""
    positional = parameter.param_type_name == "argument"
    # Stimela passes a flag only when it is true, so one that is on by default becomes `no-...`.
    flags = parameter.secondary_opts if parameter.default is True else parameter.opts
    dtype = _TYPE_NAMES.get(_innermost_type(annotation), "str")
    policies: dict[str, Any] = {"positional": True} if positional else {}
    if parameter.multiple or parameter.nargs != 1:
        is_often_one = "--gains" in parameter.opts
        dtype = f"Union[{dtype}, List[{dtype}]]" if is_often_one else f"List[{dtype}]"
        policies["repeat"] = "repeat" if parameter.multiple else "list"
    schema = {"info": parameter.help or "", "dtype": dtype, "required": parameter.required}
    return flags[0].removeprefix("--"), schema | ({"policies": policies} if policies else {})


def _innermost_type(annotation: Any) -> Any:
    """Return `int` for `Annotated[list[int] | None, ...]`, and so on."""
    while arguments := typing.get_args(annotation):
        annotation = arguments[0]
    return annotation
