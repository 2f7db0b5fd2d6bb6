"""Ceph's client library, as far as it can be tried without a cluster."""

import subprocess
import sys

import pytest

from skyfacet.store.rados import Connection

ABORTING_AT_EXIT = """
import ctypes, sys
from skyfacet.store import rados
rados.name_hash("this loads the library")
libc = ctypes.CDLL(None)
libc.on_exit(libc.abort, None)
print("done")
sys.exit({})
"""


@pytest.mark.parametrize("status", [0, 3])
def test_a_command_keeps_its_status_and_output_although_native_clean_up_would_abort(status):
    command = [sys.executable, "-c", ABORTING_AT_EXIT.format(status)]
    ended = subprocess.run(command, capture_output=True, text=True, check=False)
    assert (ended.returncode, ended.stdout) == (status, "done\n")


def test_a_managers_answer_that_is_not_json_is_an_outage(monkeypatch):
    monkeypatch.setattr(Connection, "_command", lambda *_: b"")
    connection = object.__new__(Connection)
    connection._handle = None
    with pytest.raises(OSError, match="osd df is not JSON"):
        connection.manager_command("osd df")
