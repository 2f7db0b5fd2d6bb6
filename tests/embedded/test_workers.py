"""The keeper tells why a worker ended, since only its own failures count against its work."""

import subprocess
import sys

import pytest

PROGRAM = """
import os, signal, socket, sys, time
from skyfacet.embedded import workers
from skyfacet.embedded.leader import StartWorker
from skyfacet.runtime.embedded import WorkerToStart
from skyfacet.workers.facet_worker import FacetWorker

ending = sys.argv[1]
workers._work = lambda *_: time.sleep(600)
node = workers.NodeWorkers(2**40, 1 if ending == "overflow" else 2**40)
request = StartWorker(WorkerToStart(FacetWorker, "a", "n", 1), None, "")
node.start(request, b"", socket.socket(), socket.socket())
[process] = node.processes
if ending in ("SIGTERM", "SIGSEGV"):
    process.send_signal(signal.Signals[ending])
    while not process.is_dying():
        pass
if ending != "overflow":
    node.dismiss("a")  # as the coordinator does once its call fails
while node.processes:
    status = node.tend()
print(process.pid in status.crashed, status.memory_kills, status.overflowed == process.pid)
"""


@pytest.mark.parametrize(
    ("ending", "expected"),
    [
        ("SIGTERM", "False 0 False"),
        ("SIGSEGV", "True 0 False"),
        ("dismissal", "False 0 False"),
        ("overflow", "True 1 True"),
    ],
)
def test_only_a_crash_or_an_overflow_is_reported(tmp_path, ending, expected):
    command = [sys.executable, "-c", PROGRAM, ending]
    ended = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True, timeout=120)
    assert ended.stdout.strip() == expected, ended.stderr
