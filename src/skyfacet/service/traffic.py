"""Counting and logging the requests that a node's API answers.

An API is several processes, and a scrape reaches any one of them. So each keeps its counts in a
file in the folder that PROMETHEUS_MULTIPROC_DIR names, and whichever is asked adds them all up.
"""

import logging
import os
import shutil
import time
from contextlib import suppress
from pathlib import Path

from prometheus_client import CollectorRegistry, Counter, Histogram
from prometheus_client.multiprocess import MultiProcessCollector
from prometheus_client.registry import Collector
from starlette.routing import Route
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from skyfacet.api.commands import FENCES_PATH

log = logging.getLogger(__name__)

_MIN_FREE_BYTES = 2**20
_SHARED_FOLDER = "PROMETHEUS_MULTIPROC_DIR"
_BUCKETS = (0.005, 0.02, 0.05, 0.1, 0.2, 0.5, 2.0, 10.0, 60.0)
_INGEST_ROUTES = "/observations/{name}/chunks"
_NO_ROUTE = "other"  # a stranger's paths and methods must not each become a time series
_BUSY = 429
_LOGGED_PATH = 200  # characters, which is more than any valid path has


def reset_shared_counts() -> None:
    """Clear the request counts that the API's processes share, before they are forked.

    Prometheus expects counters to fall to zero at a restart.
    """
    if folder := os.environ.get(_SHARED_FOLDER):
        shutil.rmtree(folder, ignore_errors=True)
        with suppress(OSError):
            Path(folder).mkdir()


def _can_count() -> bool:
    """Return whether there is disk space for the request counters.

    Their files are mapped, so writing to one on a full disk would kill the process.
    """
    try:
        folder = os.environ.get(_SHARED_FOLDER)
        return not folder or shutil.disk_usage(folder).free >= _MIN_FREE_BYTES
    except OSError:
        return False


class RequestCounters:
    """Prometheus's counters of the requests that this node's API has answered."""

    def __init__(self) -> None:
        own = CollectorRegistry()
        shared = (folder := os.environ.get(_SHARED_FOLDER)) and Path(folder).is_dir()
        self.collector: Collector = MultiProcessCollector(None) if shared else own
        self._requests = Counter(
            "skyfacet_api_requests", "Requests answered.", ["route", "status"], registry=own
        )
        self._seconds = Histogram(
            "skyfacet_api_request_seconds",
            "From a request's head to the end of its answer.",
            ["route"],
            buckets=_BUCKETS,
            registry=own,
        )
        self._ingested = Counter(
            "skyfacet_ingest_bytes", "Of chunks that were acknowledged.", ["route"], registry=own
        )

    def record(self, scope: Scope, status: int, seconds: float, received: int) -> None:
        method, found = scope["method"], scope.get("route")
        path = found.path if isinstance(found, Route) and method in (found.methods or ()) else ""
        route = f"{method} {path}" if path else _NO_ROUTE
        ingested = method == "PUT" and path.startswith(_INGEST_ROUTES) and status < 300
        if _can_count():
            self._requests.labels(route, status).inc()
            self._seconds.labels(route).observe(seconds)
            if ingested:
                self._ingested.labels(route).inc(received)
        routine = method == "GET" or status == _BUSY or ingested or path == FENCES_PATH
        if status >= 500 or (path and not routine):
            about = {"route": route, "status": status, "seconds": round(seconds, 3)}
            if user := scope.get("user"):
                about["user"] = user.name
            if path.startswith("/runs/"):
                about["run"] = scope["path_params"]["id"][:_LOGGED_PATH]
            level = logging.WARNING if status >= 500 else logging.INFO
            asked, who = scope["path"][:_LOGGED_PATH], about.get("user", "a stranger")
            log.log(level, "%s %a by %s answered %d", method, asked, who, status, extra=about)


class RequestMeter:
    """Middleware that counts and logs every request, including those that are refused."""

    def __init__(self, app: ASGIApp, traffic: RequestCounters) -> None:
        self._app = app
        self._traffic = traffic

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        began, status, received = time.monotonic(), 500, 0

        async def counting() -> Message:
            nonlocal received
            message = await receive()
            received += len(message.get("body", b""))
            return message

        async def watching(message: Message) -> None:
            nonlocal status
            status = message.get("status", status)
            await send(message)

        try:
            await self._app(scope, counting, watching)
        finally:
            self._traffic.record(scope, status, time.monotonic() - began, received)
