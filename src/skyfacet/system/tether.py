"""`python tether.py PARENT COMMAND...` becomes COMMAND, which the kernel kills when PARENT dies.

It works even if the parent is killed outright or the child is paused. This is a script, and not a
`preexec_fn`, because the parents have threads and one of them is Ray's raylet.
"""

import ctypes
import os
import sys

_PR_SET_PDEATHSIG = 1
_SIGKILL = 9


def command_that_dies_with_parent(command: list[str]) -> list[str]:
    """Wrap a command so that its process dies with the thread of this process that starts it."""
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), *command]


def signal_when_parent_dies(number: int) -> None:
    """Choose the signal that this process gets, in place of any earlier choice."""
    ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, number)


if __name__ == "__main__":
    signal_when_parent_dies(_SIGKILL)
    if os.getppid() == int(sys.argv[1]):  # or else the parent died before the line above
        os.execv(sys.argv[2], sys.argv[2:])
