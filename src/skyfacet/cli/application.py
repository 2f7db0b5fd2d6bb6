"""Making Typer's application from the commands' functions."""

import inspect
import sys
from collections import Counter
from collections.abc import Callable
from functools import cache
from importlib import import_module
from typing import Annotated, Any

import typer
from pydantic import ValidationError
from typer.core import TyperCommand

from skyfacet import __version__
from skyfacet.api.schemas import explain
from skyfacet.cli import files
from skyfacet.cli.service import ending_own_service
from skyfacet.cli.table import PANELS
from skyfacet.client.options import with_options
from skyfacet.data.options import option_in, refuse_empty
from skyfacet.errors import BadInputError, SkyfacetError


class _Command(TyperCommand):
    """A command whose help is plain text.

    A table would cut examples short, and take brackets for markup.
    """

    def __init__(self, *arguments: Any, **settings: Any) -> None:
        super().__init__(*arguments, **settings)
        self.rich_markup_mode = None

    def parse_args(self, ctx: Any, args: list[str]) -> list[str]:
        """Refuse an option that takes one value and is given two: the last would win silently.

        Where a node is started the last does win, so that launchers can append an operator's own.
        """
        if self.name in ("up", "node"):
            return super().parse_args(ctx, args)
        values, _, given = self.make_parser(ctx).parse_args(args=list(args))
        for option, count in Counter(given).items():
            if count > 1 and not (option.multiple or getattr(option, "is_flag", False)):
                raise BadInputError(f"{option.opts[0]} takes one value: give it only once.")
            refuse_empty(option.opts[0], values.get(option.name))
        return super().parse_args(ctx, args)

    def invoke(self, ctx: Any) -> Any:
        with ending_own_service():
            return super().invoke(ctx)


def _for_typer(command: Callable[..., None]) -> Callable[..., None]:
    """Return the command with a flag for each option of its groups."""

    def flag(parameter: inspect.Parameter) -> inspect.Parameter:
        if (option := option_in(parameter)) is None:
            return parameter

        def quantity(text: str) -> str:
            option.read(text)  # here, so that a refusal names the flag
            return text

        described = typer.Option(
            help=option.help, metavar=option.metavar, parser=option.unit and quantity
        )
        return parameter.replace(annotation=Annotated[parameter.annotation.__origin__, described])

    run = files.mending(with_options(command))
    flags = list(map(flag, inspect.signature(run).parameters.values()))
    run.__signature__ = inspect.Signature(flags)  # type: ignore[attr-defined]
    run.__annotations__ = {each.name: each.annotation for each in flags}
    return run


@cache
def application(only: str | None) -> typer.Typer:
    """Return the application with every command, or with `only` the one of that name."""
    app = typer.Typer(
        help="Turn interferometer recordings into wide-field images, and models into visibilities.",
        add_completion=False,
        pretty_exceptions_enable=False,
    )
    app.callback()(_before_any_command)
    for panel, commands in PANELS.items():
        for each in commands:
            if only in (None, each.name):
                command = getattr(import_module(f"skyfacet.cli.{each.module}"), each.function)
                app.command(cls=_Command, rich_help_panel=panel)(_for_typer(command))
    if only is None:
        from skyfacet.cli import site, users

        for group in (users.users, users.tokens, site.commands):
            for registered in group.registered_commands:
                registered.cls = _Command
        app.add_typer(site.commands, name="site", rich_help_panel="Cluster")
        app.add_typer(users.users, name="users", rich_help_panel="Users")
        app.add_typer(users.tokens, name="tokens", rich_help_panel="Users")
    return app


def _print_version(wanted: bool) -> None:
    if wanted:
        print(__version__)
        raise typer.Exit


def _before_any_command(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version.")
    ] = False,
) -> None:
    pass


def run(app: typer.Typer, arguments: list[str]) -> int | None:
    """Run a command, and return its exit code. A refusal is one sentence, with no traceback."""
    try:
        return app(arguments, prog_name="skyfacet", standalone_mode=False)
    except typer.TyperException as error:
        complaint = error.format_message().replace("Value error, ", "")
        return _fail(f"{complaint.rstrip('.')} (see --help).", 2)
    except SkyfacetError as error:
        return _fail(str(error), 1)
    except ValidationError as error:
        return _fail(str(explain(error.errors())), 1)
    except OSError as error:
        return _fail(f"Could not use {error.filename or 'a file'}: {error.strerror or error}.", 1)


def _fail(sentence: str, code: int) -> int:
    print(sentence, file=sys.stderr)
    return code
