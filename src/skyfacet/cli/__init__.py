"""The `skyfacet` command. Each of its commands loads only the libraries that it uses."""

import gc
import os
import signal
import sys
from typing import Any

from skyfacet.cli.table import COMMANDS
from skyfacet.system import imports

_INTERRUPTED = 128 + signal.SIGINT  # the exit code that Typer gives after Ctrl-C


def __getattr__(name: str) -> Any:
    """Give `app`, which is Typer's application with every command."""
    if name != "app":
        raise AttributeError(name)
    from skyfacet.cli.application import application

    return application(None)


def main() -> None:
    """Run the command that this process's arguments name, and exit."""
    _open_closed_streams()
    # Unwind on SIGTERM as on Ctrl-C, so that the command cleans up.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # commands work in processes instead
    try:
        code = _run(sys.argv[1:] or ["--help"])
    except KeyboardInterrupt:  # before or after the command itself
        code = _INTERRUPTED
    if code == _INTERRUPTED:
        _leave_after_interruption()
    gc.freeze()  # or collecting astropy's modules delays the exit by a third of a second
    sys.exit(code)


def _open_closed_streams() -> None:
    """Give /dev/null to each standard stream that is closed, or the next file would take its place.

    What a library then printed would be written into that file.
    """
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
        name = ("stdin", "stdout", "stderr")[descriptor]
        setattr(sys, name, os.fdopen(descriptor, "w" if descriptor else "r", closefd=False))
    os.close(descriptor)


def _run(arguments: list[str]) -> int | None:
    from skyfacet.cli.service import ending_own_service, start_own_service_early

    listed = COMMANDS.get(arguments[0])
    with ending_own_service():
        if listed and listed.needs and "--help" not in arguments:
            start_own_service_early(listed.needs == "workers", listed.libraries(arguments))
        imports.skip_unused_imports()
        imports.defers_schemas = True
        with imports.uncollected():
            from skyfacet.cli.application import application, run

            app = application(listed.name if listed else None)
        return run(app, arguments)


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
