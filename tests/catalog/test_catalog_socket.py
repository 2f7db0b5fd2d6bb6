import multiprocessing
import os
import signal
import sqlite3
import stat
from contextlib import closing

import pytest

from skyfacet.catalog import ABSENT
from skyfacet.catalog import socket_client as catalog_socket
from skyfacet.catalog.socket_server import serve_catalog
from skyfacet.errors import UnavailableError
from skyfacet.state.backends import open_catalog
from tests.support.counters import increment
from tests.support.servers import wait_until


def test_a_paused_client_blocks_nobody(tmp_path):
    with serve_catalog(open_catalog(f"sqlite://{tmp_path}/db"), tmp_path / "sock") as url:
        catalog = open_catalog(url)
        busy = multiprocessing.get_context("spawn").Process(target=increment, args=(url, 10**5))
        busy.start()
        try:
            for _ in range(20):
                before = catalog.get("counter")
                wait_until(lambda before=before: catalog.get("counter") != before)
                os.kill(busy.pid, signal.SIGSTOP)
                assert catalog.commit({}, {"other": b""})
                os.kill(busy.pid, signal.SIGCONT)
        finally:
            busy.kill()
            busy.join()


def test_the_socket_is_private_and_a_client_outlives_its_server(tmp_path):
    folder = tmp_path / ("long" * 40)
    database, path = f"sqlite://{folder}/db", folder / "sock"
    with serve_catalog(open_catalog(database), path) as url:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600
        catalog = open_catalog(url)
        version = catalog.commit({}, {"a": b"1"})
    with pytest.raises(UnavailableError):
        catalog.get("a")
    path.touch()  # as a killed server leaves it
    with serve_catalog(open_catalog(database), path):
        assert catalog.commit({"a": version}, {"a": b"2"}) > version


def test_a_kept_connection_to_a_server_that_has_ended_fails_no_commit(tmp_path):
    database, path = open_catalog(f"sqlite://{tmp_path}/db"), tmp_path / "sock"
    catalog, version = open_catalog(f"unix://{path}"), ABSENT
    for _ in range(3):
        with serve_catalog(database, path):
            version = catalog.commit({"a": version}, {"a": b""})
            assert version


def test_a_stuck_commit_holds_up_no_read_and_its_late_reply_goes_to_nobody(tmp_path, monkeypatch):
    monkeypatch.setattr(catalog_socket, "TIMEOUT_SECONDS", 2.0)
    with (
        serve_catalog(open_catalog(f"sqlite://{tmp_path}/db"), tmp_path / "sock") as url,
        closing(sqlite3.connect(tmp_path / "db")) as rival,
    ):
        catalog = open_catalog(url)
        rival.execute("BEGIN IMMEDIATE")
        with pytest.raises(UnavailableError):
            catalog.commit({}, {"a": b"late"})
        assert catalog.get("a") is None
        rival.rollback()
        wait_until(lambda: catalog.get("a"))
        assert catalog.commit({"a": ABSENT}, {}) is None
