"""Ctrl-C ends a command as soon as it has cleaned up."""

import signal
import subprocess
import sys

import pytest

PROGRAM = """
import os, sys, threading
from skyfacet import cli

@cli.app.command()
def stick(number: int):
    threading.Thread(target=threading.Event().wait).start()  # as on a lock that was left held
    try:
        os.kill(os.getpid(), number)
        threading.Event().wait()
    finally:
        print("cleaned up")

cli.main()
"""


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGTERM])
def test_an_interrupted_command_does_not_wait_for_a_thread_that_is_stuck(number):
    ended = subprocess.run(
        [sys.executable, "-c", PROGRAM, "stick", str(number.value)],
        capture_output=True,
        text=True,
        timeout=120,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),  # ignored in a shell's job
    )
    assert (ended.returncode, ended.stdout, ended.stderr) == (130, "cleaned up\n", "")
