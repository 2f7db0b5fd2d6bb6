"""Killing a process at a chosen moment of its work."""

import os
import signal


def die_after(owner: object, method: str, calls: int) -> None:
    """Have this process killed just after so many calls of a class's or a module's function."""
    original, countdown = getattr(owner, method), iter(range(calls - 1, -1, -1))

    def fatal(*arguments, **options):
        result = original(*arguments, **options)
        if next(countdown) == 0:
            os.kill(os.getpid(), signal.SIGKILL)
        return result

    setattr(owner, method, fatal)
