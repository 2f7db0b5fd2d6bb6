"""An id that was noted earlier never brings a signal to a process that has since been given it."""

import os
import subprocess
import time
from collections.abc import Iterator

import psutil
import pytest

from skyfacet.node.processes import kill_child_of
from tests.support.clusters import family_of, process_born_by


@pytest.fixture
def child() -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(["sleep", "600"]) as process:
        yield process
        process.kill()


def test_only_the_named_parents_child_is_killed(child):
    kill_child_of(os.getppid(), child.pid)
    with pytest.raises(subprocess.TimeoutExpired):
        child.wait(0.1)
    kill_child_of(os.getpid(), child.pid)
    assert child.wait() == -9


def test_a_process_that_is_younger_than_a_report_is_not_its_author(child):
    assert process_born_by(child.pid, time.time()).pid == child.pid
    with pytest.raises(psutil.NoSuchProcess):
        process_born_by(child.pid, time.time() - 60)


def test_a_child_that_was_waited_for_has_no_family(child):
    assert [each.pid for each in family_of(child)] == [child.pid]
    child.kill()
    child.wait()
    child.pid = os.getpid()  # as if the id had come round
    assert family_of(child) == []
