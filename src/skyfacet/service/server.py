"""Serving the application, as a process's whole work or on a thread beside other work."""

import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager

import uvicorn
from fastapi import FastAPI

MOST_CONNECTIONS = 2000
"""Each may buffer some hundred kilobytes before any budget has seen it."""


def make_server(app: FastAPI, host: str = "127.0.0.1", port: int = 0) -> uvicorn.Server:
    return uvicorn.Server(
        uvicorn.Config(
            app,
            host,
            port,
            ws="none",
            lifespan="off",
            log_config=None,
            access_log=False,
            limit_concurrency=MOST_CONNECTIONS,
            timeout_keep_alive=30,  # longer than a client keeps an idle connection
            timeout_graceful_shutdown=2,
        )
    )


@contextmanager
def serving(app: FastAPI) -> Iterator[str]:
    """Serve on a free loopback port while the block lasts, and give the URL."""
    server = make_server(app)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        thread = threading.Thread(target=server.run, args=([listener],), daemon=True)
        thread.start()
        try:
            yield url
        finally:
            server.should_exit = True
            thread.join()
