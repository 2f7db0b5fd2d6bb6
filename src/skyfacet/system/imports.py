"""Sparing a short-lived process the imports that it has no use for."""

import sys

_UNUSED = ("httpx._main",)
"""Modules that libraries import if they can. That one is a command, and takes 70 ms."""


def skip_unused_imports() -> None:
    """Make those imports fail. Call it only in Skyfacet's own processes, and not in a user's."""
    for name in _UNUSED:
        sys.modules.setdefault(name, None)  # type: ignore[arg-type]
