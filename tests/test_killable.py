import errno
import os
import resource
import signal
import socket
import subprocess
import sys
import time
from functools import partial

import numpy as np
import psutil
import pytest

from skyfacet.errors import UnavailableError
from skyfacet.system import killable
from skyfacet.system.killable import (
    ChildCrashedError,
    ChildDiedError,
    ChildKilledError,
    DeadlineError,
    ForkServer,
    StoppedError,
)
from tests.support.clusters import await_end

SERVER = ForkServer("numpy")
ENDLESS = partial(time.sleep, 3600)


def call(child, work, seconds=60, wanted=lambda: True):
    return child.call(work, seconds, wanted)


def test_a_child_returns_results_and_exceptions_and_can_be_used_again():
    with SERVER.fork() as child:
        assert call(child, partial(np.arange, 10**6)).sum() == 499999500000
        with pytest.raises(ValueError, match="invalid literal"):
            call(child, partial(int, "x"))
        assert child.usable and call(child, os.getpid) != os.getpid()


@pytest.mark.parametrize(
    ("limit", "error"),
    [({"seconds": 0.2}, DeadlineError), ({"wanted": lambda: False}, StoppedError)],
)
def test_a_child_is_killed_at_its_deadline_or_when_its_result_is_not_wanted(limit, error):
    with SERVER.fork() as child, SERVER.fork() as sibling:
        process = psutil.Process(call(child, os.getpid))
        with pytest.raises(error):
            call(child, ENDLESS, **limit)
        await_end([process])
        assert not child.usable and call(sibling, os.getpid)


def test_a_child_cannot_pass_its_memory_limit():
    with SERVER.fork(memory=2**28) as child, pytest.raises(MemoryError):
        call(child, partial(np.empty, 2**30, np.uint8))


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM, signal.SIGINT])
def test_the_death_of_a_child_or_of_the_fork_server_costs_one_call(number):
    for victim in (os.getpid, os.getppid):
        with SERVER.fork() as child:
            process = psutil.Process(call(child, victim))
            process.send_signal(number)
            with pytest.raises(ChildKilledError):
                call(child, ENDLESS)
            await_end([process])
    with SERVER.fork() as child:
        assert call(child, os.getpid)


@pytest.mark.parametrize("crash", [os.abort, partial(os._exit, 0), partial(sys.exit, 3)])
def test_a_crash_is_not_taken_for_an_outside_kill(crash):
    with SERVER.fork() as child, pytest.raises(ChildDiedError) as raised:
        call(child, partial(resource.setrlimit, resource.RLIMIT_CORE, (0, 0)))
        call(child, crash)
    assert raised.type is ChildCrashedError


def test_nor_is_the_kernels_kill_for_want_of_memory(monkeypatch):
    with SERVER.fork() as child, pytest.raises(ChildDiedError) as raised:
        monkeypatch.setattr(killable, "kills_for_memory", lambda: "one more")
        call(child, partial(signal.raise_signal, signal.SIGKILL))
    assert raised.type is ChildDiedError


def test_a_frozen_fork_server_is_replaced(monkeypatch):
    server = ForkServer()
    with server.fork() as child:
        frozen = psutil.Process(call(child, os.getppid))
    frozen.suspend()
    with monkeypatch.context() as patch:
        patch.setattr(server, "_birth_seconds", 0.2)
        with server.fork() as child, pytest.raises(ChildDiedError):
            call(child, partial(len, bytes(10**7)))
    await_end([frozen])
    with server.fork() as child:
        assert call(child, os.getpid)


def test_a_frozen_child_meets_its_deadline_though_the_work_is_too_large_to_send():
    with SERVER.fork() as child:
        process = psutil.Process(call(child, os.getpid))
        process.suspend()
        with pytest.raises(DeadlineError):
            call(child, partial(len, bytes(10**7)), seconds=0.2)
    await_end([process])


def test_a_caller_that_is_killed_leaves_nothing_running():
    script = (
        "import functools, os, time; from skyfacet.system.killable import ForkServer;"
        "server = ForkServer(); child = server.fork();"
        "print(child.call(os.getpid, 60, lambda: True), flush=True);"
        "child.call(functools.partial(time.sleep, 3600), 3600, lambda: True)"
    )
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE) as caller:
        child = psutil.Process(int(caller.stdout.readline()))
        family = [child, child.parent()]
        caller.send_signal(signal.SIGKILL)
    await_end(family)


def test_a_process_that_is_out_of_files_says_to_try_again(monkeypatch):
    def refuse():
        raise OSError(errno.EMFILE, "Too many open files")

    monkeypatch.setattr(socket, "socketpair", refuse)
    with pytest.raises(UnavailableError, match="Cannot start a process"):
        SERVER.fork()


def test_a_server_dies_with_its_caller_even_if_it_reads_no_end_of_file(tmp_path):
    (tmp_path / "stuck.py").write_text("import os, time\nprint(os.getpid())\ntime.sleep(600)")
    program = """
import threading, time
from skyfacet.system.killable import ForkServer
server = ForkServer("stuck")
threading.Thread(target=server.start).start()
time.sleep(600)
"""
    variables = os.environ | {"PYTHONPATH": str(tmp_path), "PYTHONUNBUFFERED": "1"}
    command = [sys.executable, "-c", program]
    with subprocess.Popen(command, env=variables, stdout=subprocess.PIPE) as caller:
        server = psutil.Process(int(caller.stdout.readline()))
        caller.kill()
    await_end([server])
