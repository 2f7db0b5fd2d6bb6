"""Serving the application, as the whole work of some processes or on a thread beside other work."""

import asyncio
import ctypes
import gc
import multiprocessing
import os
import signal
import socket
import ssl
import sys
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from multiprocessing.connection import wait

import uvloop
from fastapi import FastAPI

from skyfacet.service.limits.connections import MAX_CONNECTIONS, Server

SWITCH_SECONDS = 0.0005
"""How long a thread that plans may keep the GIL from a status call, each time that it asks."""

STOP_SECONDS = 5.0
"""How long a server's thread is waited for after Ctrl-C. It may never end, because an interrupted
import can leave one of Python's import locks held."""

_PR_SET_PDEATHSIG = 1


def _run(server: Server) -> None:
    with asyncio.Runner(loop_factory=uvloop.new_event_loop) as runner:
        runner.run(server.serve())


def _listen(host: str, port: int) -> socket.socket:
    """Listen on any free port, or on one that a process of this user may have reserved."""
    return socket.create_server((host, port), backlog=MAX_CONNECTIONS, reuse_port=bool(port))


def serve_on(
    app: FastAPI, listener: socket.socket, certificate: str | None = None, key: str | None = None
) -> None:
    """Serve the API as the whole work of this process, until a signal stops it."""
    tls = None
    if certificate:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(certificate, key)
    server = Server(app, listener, tls)
    for number in signal.SIGINT, signal.SIGTERM:
        signal.signal(number, lambda *_: server.stop())
    gc.freeze()  # or each full collection would stop every request, to walk the modules
    sys.setswitchinterval(SWITCH_SECONDS)
    _run(server)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    signal.raise_signal(signal.SIGTERM)  # so that no thread of a request is waited for


def serve_in_processes(
    make_app: Callable[[], FastAPI],
    host: str,
    port: int,
    count: int,
    certificate: str | None,
    key: str | None,
) -> None:
    """Serve the API from this process and forks of it, since one process cannot take in enough
    bytes.

    They accept from one socket, so one that hangs takes no new connection. If any ends, all do,
    and whoever started them has only one process to watch.
    """
    parent = os.getpid()

    def serve() -> None:
        serve_on(make_app(), listener, certificate, key)

    def serve_in_fork() -> None:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)  # works even if it is paused
        if os.getppid() == parent:
            serve()

    def end_with_any_fork() -> None:
        wait([fork.sentinel for fork in forks])
        os._exit(1)

    context = multiprocessing.get_context("fork")
    with _listen(host, port) as listener:
        forks = [context.Process(target=serve_in_fork, daemon=True) for _ in range(count - 1)]
        for fork in forks:
            fork.start()
        threading.Thread(target=end_with_any_fork, daemon=True).start()
        serve()


@contextmanager
def serving(app: FastAPI) -> Iterator[str]:
    """Serve the API on a free loopback port during the `with` block, and yield its URL."""
    with ExitStack() as stack:
        listener = stack.enter_context(_listen("127.0.0.1", 0))
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        server = Server(app, listener)
        thread = threading.Thread(target=_run, args=(server,), daemon=True)
        thread.start()
        patience = None
        try:
            yield url
        except KeyboardInterrupt:
            patience = STOP_SECONDS
            raise
        finally:
            server.stop()
            thread.join(patience)
            if thread.is_alive():
                stack.pop_all()  # it may yet use the listener
