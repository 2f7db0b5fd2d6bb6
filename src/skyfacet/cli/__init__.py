"""The `skyfacet` command. NumPy, astropy and the server load only in commands that use them."""

import gc
import inspect
import os
import signal
import sys
from collections import Counter
from collections.abc import Callable
from typing import Annotated, Any

import typer
from pydantic import ValidationError
from typer.core import TyperCommand

from skyfacet import __version__
from skyfacet.api.schemas import explain
from skyfacet.cli import (
    cluster,
    drains,
    dynspec,
    files,
    jobs,
    mosaic,
    observations,
    plan,
    queue,
    restoring,
    runs,
    selecting,
    selfcal,
    settings,
    site,
    sizing,
    stimela,
    users,
)
from skyfacet.client.options import with_options
from skyfacet.data.options import option_in
from skyfacet.errors import BadInputError, SkyfacetError

_INTERRUPTED = 128 + signal.SIGINT  # the exit code that Typer gives after Ctrl-C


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
        _, _, given = self.make_parser(ctx).parse_args(args=list(args))
        for option, count in Counter(given).items():
            if count > 1 and not (option.multiple or getattr(option, "is_flag", False)):
                raise BadInputError(f"{option.opts[0]} takes one value: give it only once.")
        return super().parse_args(ctx, args)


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


app = typer.Typer(
    help="Turn interferometer recordings into wide-field images, and models into visibilities.",
    add_completion=False,
    pretty_exceptions_enable=False,
)
_PANELS: dict[str, list[Callable[..., None]]] = {
    "Cluster": [
        cluster.up,
        cluster.node,
        runs.nodes,
        cluster.page,
        drains.drain,
        drains.undrain,
        cluster.scrub,
        cluster.copy,
    ],
    "Observations": [
        observations.simulate,
        observations.ingest,
        observations.observations,
        selecting.describe,
        sizing.suggest,
        observations.abandon,
        dynspec.dynspec,
        jobs.regroup,
        restoring.restore_ms,
    ],
    "Jobs": [
        plan.plan,
        jobs.invert,
        jobs.predict,
        jobs.solve,
        selfcal.selfcal,
        mosaic.mosaic,
        stimela.cabs,
    ],
    "Runs": [
        runs.runs,
        runs.status,
        runs.wait,
        runs.cancel,
        runs.verify,
        runs.export,
        settings.settings,
    ],
    "The queue": [queue.pause, queue.resume, queue.prioritise, queue.delete],
}
for panel, commands in _PANELS.items():
    for command in commands:
        app.command(cls=_Command, rich_help_panel=panel)(_for_typer(command))
app.command(rich_help_panel="Users")(users.whoami)
for group in (users.users, users.tokens, site.commands):
    for registered in group.registered_commands:
        registered.cls = _Command
app.add_typer(site.commands, name="site", rich_help_panel="Cluster")
app.add_typer(users.users, name="users", rich_help_panel="Users")
app.add_typer(users.tokens, name="tokens", rich_help_panel="Users")


def _print_version(wanted: bool) -> None:
    if wanted:
        print(__version__)
        raise typer.Exit


@app.callback()
def _before_any_command(
    version: Annotated[
        bool, typer.Option("--version", callback=_print_version, help="Show the version.")
    ] = False,
) -> None:
    pass


def main() -> None:
    """Run a command. Whatever a user can put right ends in one sentence, with no traceback."""
    # Unwind on SIGTERM as on Ctrl-C, so that a cluster started for the command is stopped.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # commands work in processes instead
    try:
        code = app(sys.argv[1:] or ["--help"], prog_name="skyfacet", standalone_mode=False)
        if code == _INTERRUPTED:
            _leave_after_interruption()
        sys.exit(code)
    except KeyboardInterrupt:  # before or after the command itself
        _leave_after_interruption()
    except typer.TyperException as error:
        complaint = error.format_message().replace("Value error, ", "")
        _fail(f"{complaint.rstrip('.')} (see --help).", 2)
    except SkyfacetError as error:
        _fail(str(error), 1)
    except ValidationError as error:
        _fail(str(explain(error.errors())), 1)
    except OSError as error:
        _fail(f"Could not use {error.filename or 'a file'}: {error.strerror or error}.", 1)
    finally:
        gc.freeze()  # or collecting astropy's modules delays the exit by a third of a second


def _leave_after_interruption() -> None:
    """End the process at once. The command has unwound, and so has cleaned up after its own thread.

    Python's own shutdown would wait for threads that the interruption may have left stuck, and
    would unload native modules that others are still running.
    """
    try:
        if output := sys.modules.get("skyfacet.formats.output"):  # or else nothing was written
            output.discard_drafts()
        sys.stdout.flush()
        sys.stderr.flush()
    finally:
        os._exit(_INTERRUPTED)


def _fail(sentence: str, code: int) -> None:
    print(sentence, file=sys.stderr)
    sys.exit(code)
