"""A launcher that is told to stop can always wait for its server."""

import subprocess
import sys
from collections.abc import Callable
from itertools import count

from skyfacet.system.polling import is_running
from tests.support.servers import wait_until


def is_interrupted_at(line: int, call: Callable[[], object]) -> bool:
    """Raise what SIGTERM raises in a launcher, after so many lines of the call."""
    lines, earlier = count(), sys.gettrace()

    def trace(_frame, event, _argument):
        if event == "line" and next(lines) == line:
            raise KeyboardInterrupt
        return trace

    sys.settrace(trace)
    try:
        call()
    except KeyboardInterrupt:
        return True
    finally:
        sys.settrace(earlier)
    return False


def test_no_interrupt_keeps_a_child_from_being_waited_for():
    child, line = subprocess.Popen(["sleep", "600"]), 0
    while is_interrupted_at(line, lambda: is_running(child)):
        line += 1
    was_running = is_running(child)
    child.kill()
    assert child.wait(30) == -9
    assert line and was_running and not is_running(child)


def test_a_child_that_has_ended_has_its_status():
    child = subprocess.Popen(["sh", "-c", "exit 3"])
    wait_until(lambda: not is_running(child))
    assert child.returncode == 3
