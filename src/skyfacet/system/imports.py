"""Sparing a short-lived process the work of imports that it has no use for."""

import gc
import sys
from collections.abc import Iterator
from contextlib import contextmanager

_UNUSED = ("httpx._main",)
"""Modules that libraries import if they can. That one is a command, and takes 70 ms."""

defers_schemas = False
"""Whether each of the API's schemas is built only when it is first used. Set it before they load.

That saves a command 70 ms, and so `skyfacet` turns it on. It is off because a server needs them
all, and FastAPI then builds them more slowly. See journal/commands-without-a-service.md."""


def skip_unused_imports() -> None:
    """Make needless imports fail. Call it only in Skyfacet's own processes, not in a user's."""
    for name in _UNUSED:
        sys.modules.setdefault(name, None)  # type: ignore[arg-type]


@contextmanager
def uncollected() -> Iterator[None]:
    """Collect no garbage in a block of imports, which would spend a fifth of its time on that.

    What exists by its end is never collected, so use this only while there are no large buffers.
    """
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()
        gc.enable()
