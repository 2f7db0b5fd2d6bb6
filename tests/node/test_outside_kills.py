"""A supervisor tells another program's kill of a worker from a crash, and from its own."""

import os
import resource
import signal
import subprocess

import pytest

from skyfacet.node import outside_kills
from skyfacet.node.outside_kills import OutsideKills

KERNEL = tuple(map(int, os.uname().release.split(".")[:2]))


@pytest.mark.parametrize(
    ("number", "killer", "counts"),
    [
        (signal.SIGKILL, "another", KERNEL >= (6, 15)),
        (signal.SIGKILL, "supervisor", False),
        (signal.SIGKILL, "kernel", False),
        (signal.SIGABRT, "itself", False),
    ],
)
def test_only_another_programs_kill_is_counted(monkeypatch, number, killer, counts):
    monkeypatch.setattr(outside_kills, "kills_for_memory", lambda: "0")
    kills = OutsideKills()
    with subprocess.Popen(["sleep", "1000"]) as worker:
        resource.prlimit(worker.pid, resource.RLIMIT_CORE, (0, 0))
        kills.update([worker.pid], [])
        worker.send_signal(number)
    monkeypatch.setattr(outside_kills, "kills_for_memory", lambda: str(int(killer == "kernel")))

    kills.update([], [worker.pid] * (killer == "supervisor"))
    kills.update([], [])

    assert kills.count == counts
