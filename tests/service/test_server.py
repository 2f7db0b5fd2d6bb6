"""An API of several processes."""

import os
import signal
import socket
import subprocess
from contextlib import suppress
from threading import Event

import psutil
import pytest
from fastapi import FastAPI

from skyfacet.client import Client
from skyfacet.node.processes import python_module
from skyfacet.node.settings import reserve_private_port
from skyfacet.service import server
from skyfacet.state.backends import open_store
from tests.support.clusters import signal_all, tree, wait_for
from tests.support.metrics import samples
from tests.support.service import SMALL, TOKEN


@pytest.fixture
def api(tmp_path):
    """Its URL, and its three processes with the parent first."""
    open_store(tmp_path / "store")
    with reserve_private_port("127.0.0.1") as holder:
        port = holder.getsockname()[1]
        places = f"--catalog=sqlite://{tmp_path}/catalog", f"--store={tmp_path}/store"
        command = python_module("skyfacet.service", *places, f"--port={port}", "--processes=3")
        variables = {"SKYFACET_TOKEN": TOKEN, "PROMETHEUS_MULTIPROC_DIR": f"{tmp_path}/metrics"}
        with subprocess.Popen(command, env=os.environ | variables) as parent:
            processes = [psutil.Process(parent.pid)]
            try:
                wait_for(lambda: len(_servers(processes[0])) == 3, "all to serve")
                processes = _servers(processes[0])
                yield f"http://127.0.0.1:{port}", processes
            finally:
                signal_all(processes, signal.SIGKILL)


def _servers(parent):
    """Without the fork servers, from which their planning processes come."""
    found = []
    for process in tree(parent):
        with suppress(psutil.Error):
            # A child that is about to become a fork server looks like its parent, but has no loop.
            if process.cmdline() == parent.cmdline() and _polls(process):
                found.append(process)
    return found


def _polls(process):
    """Its event loop has started, so it will not be paused while it opens the catalog."""
    folder = f"/proc/{process.pid}/fd"
    return (
        "eventpoll" in subprocess.run(["ls", "-l", folder], capture_output=True, text=True).stdout
    )


def _ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_each_serves_while_the_others_hang(api):
    url, processes = api
    for number, process in enumerate(processes):
        signal_all(set(processes) - {process}, signal.SIGSTOP)
        with Client(url, TOKEN) as client:
            client.simulate("standin", f"obs{number}", options=SMALL)
            assert [each.state for each in client.observations()] == ["sealed"] * (number + 1)
        signal_all(processes, signal.SIGCONT)


@pytest.mark.parametrize("victim", [0, 2])
def test_all_end_if_one_does_even_those_that_hang(api, victim):
    _, processes = api
    signal_all(processes[1:], signal.SIGSTOP)
    processes[victim].kill()
    wait_for(lambda: all(map(_ended, processes)), "the others to end", seconds=30)


def test_each_reports_the_requests_that_all_have_answered(api):
    url, processes = api
    for number, process in enumerate(processes):
        signal_all(set(processes) - {process}, signal.SIGSTOP)
        with Client(url, TOKEN) as client:
            client.runs(recent=True)
            found = samples(client.connection.request("GET", "/metrics?scope=api").text)
        assert found["api_requests_total", "GET /runs", "200"] == number + 1
        signal_all(processes, signal.SIGCONT)


def test_ctrl_c_ends_a_command_though_its_servers_thread_is_stuck(monkeypatch):
    """As it is when Ctrl-C has left the import lock held."""

    async def stick():
        stuck.set()
        may_go_on.wait(60)
        has_gone_on.set()

    monkeypatch.setattr(server, "STOP_SECONDS", 0.1, raising=False)
    app, stuck, may_go_on, has_gone_on = FastAPI(), Event(), Event(), Event()
    app.get("/")(stick)
    with pytest.raises(KeyboardInterrupt), socket.socket() as client, server.serving(app) as url:
        client.connect(("127.0.0.1", int(url.rpartition(":")[2])))
        client.sendall(b"GET / HTTP/1.1\r\nHost: here\r\n\r\n")
        assert stuck.wait(60)
        raise KeyboardInterrupt
    assert not has_gone_on.is_set()
    may_go_on.set()
