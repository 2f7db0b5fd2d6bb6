"""A supervisor tells another program's kill of a worker from a crash, and from its own."""

import resource
import signal
import subprocess
import sys
import time

import psutil
import pytest

from skyfacet.node import crashes
from skyfacet.node.crashes import CrashWatch
from skyfacet.system import exit_status

WORKER = """
import sys
from skyfacet.system import exit_status
if sys.argv[1] == "old":
    exit_status._descriptors_tell = lambda: False
exit_status.offer_exit_status()
while True:
    print(input(), flush=True)
"""


@pytest.mark.parametrize("kernel", ["old", "this"])
@pytest.mark.parametrize(
    ("number", "killer"),
    [
        (signal.SIGKILL, "another"),
        (signal.SIGKILL, "supervisor"),
        (signal.SIGKILL, "kernel"),
        (signal.SIGKILL, "cap"),
        (signal.SIGTERM, "another"),
        (signal.SIGABRT, "itself"),
        (signal.SIGABRT, "supervisor"),  # which was told to kill it as it was going
    ],
)
def test_only_a_crash_or_a_lack_of_memory_is_reported(monkeypatch, number, killer, kernel):
    if kernel == "old":
        monkeypatch.setattr(exit_status, "_descriptors_tell", lambda: False)
    monkeypatch.setattr(crashes, "kills_for_memory", lambda: "0")
    watch, command = CrashWatch(), [sys.executable, "-c", WORKER, kernel]
    with subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        resource.prlimit(worker.pid, resource.RLIMIT_CORE, (0, 0))
        for _ in range(3):  # it must go on after a pause, although it is watched
            worker.stdin.write(b"well\n")
            assert worker.stdout.readline() == b"well\n"
            watch.update([worker.pid], [], [])
            worker.send_signal(signal.SIGSTOP)
            while psutil.Process(worker.pid).status() != psutil.STATUS_STOPPED:
                time.sleep(0.001)
            worker.send_signal(signal.SIGCONT)
        worker.send_signal(number)
    monkeypatch.setattr(crashes, "kills_for_memory", lambda: str(int(killer == "kernel")))

    while watch._watched:
        watch.update([], [worker.pid] * (killer == "supervisor"), [worker.pid] * (killer == "cap"))

    has_crashed = number == signal.SIGABRT or killer in ("kernel", "cap")
    assert watch.crashed == (worker.pid,) * has_crashed


@pytest.mark.parametrize("is_dismissed", [False, True])
def test_an_end_that_the_kernel_will_not_explain_is_a_crash(monkeypatch, is_dismissed):
    monkeypatch.setattr(crashes, "watch_exit", lambda _: None)
    watch = CrashWatch()
    watch.update([7], [7] * is_dismissed, [])
    assert not watch.crashed
    watch.update([], [], [])
    assert watch.crashed == (7,) * (not is_dismissed)
