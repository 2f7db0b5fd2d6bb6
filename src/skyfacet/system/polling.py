"""Watching a child from a thread that a signal may interrupt."""

import os
import subprocess


def is_running(child: subprocess.Popen[bytes]) -> bool:
    """Return whether a child has yet to end, and otherwise set its `returncode`.

    An interrupt within `Popen.poll` can leave its lock held, and `wait` then never returns.
    """
    without_reaping = os.WEXITED | os.WNOHANG | os.WNOWAIT
    if child.returncode is None and os.waitid(os.P_PID, child.pid, without_reaping):
        child.wait()
    return child.returncode is None
