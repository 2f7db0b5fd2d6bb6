"""A supervisor tells another program's kill of a worker from a crash, and from its own."""

import resource
import signal
import subprocess
import sys
import time

import psutil
import pytest

from skyfacet.node import outside_kills
from skyfacet.node.outside_kills import OutsideKills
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
        (signal.SIGABRT, "itself"),
    ],
)
def test_only_another_programs_kill_is_counted(monkeypatch, number, killer, kernel):
    if kernel == "old":
        monkeypatch.setattr(exit_status, "_descriptors_tell", lambda: False)
    monkeypatch.setattr(outside_kills, "kills_for_memory", lambda: "0")
    kills, command = OutsideKills(), [sys.executable, "-c", WORKER, kernel]
    with subprocess.Popen(command, 0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as worker:
        resource.prlimit(worker.pid, resource.RLIMIT_CORE, (0, 0))
        for _ in range(3):  # it must go on after a pause, although it is watched
            worker.stdin.write(b"well\n")
            assert worker.stdout.readline() == b"well\n"
            kills.update([worker.pid], [])
            worker.send_signal(signal.SIGSTOP)
            while psutil.Process(worker.pid).status() != psutil.STATUS_STOPPED:
                time.sleep(0.001)
            worker.send_signal(signal.SIGCONT)
        worker.send_signal(number)
    monkeypatch.setattr(outside_kills, "kills_for_memory", lambda: str(int(killer == "kernel")))

    while kills._watched:
        kills.update([], [worker.pid] * (killer == "supervisor"))

    assert kills.count == (killer == "another")
