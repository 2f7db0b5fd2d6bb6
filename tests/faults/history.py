"""A history: a folder with one JSON line for each event, and every binary body by its checksum.

Times are those of one machine's monotonic clock, which no fault touches.
"""

import os
import ssl
import threading
import time
from pathlib import Path
from typing import Any, Literal

import httpx
import msgspec

from skyfacet.state.chunks.format import split_chunks
from skyfacet.store import checksum


class Event(msgspec.Struct, tag=True, omit_defaults=True):
    start: float
    end: float


class Exchange(Event):
    """One HTTP request. A binary body is given by its checksum."""

    user: str
    node: str
    method: str
    path: str
    sent: Any = None
    status: int | None = None  # None: no answer came, so it may or may not have had its effect
    answer: Any = None
    retry_after: str | None = None


class Objects(Event):
    """What the store held just after the API had vouched for `path`."""

    path: str
    checksums: list[str]


class SavedWork(Event):
    """The share of a run that the store held, just after the API had reported its progress."""

    run: str
    reported: float
    saved: float


class Fault(Event):
    kind: str
    target: str
    runs: int  # that users were waiting for when it began


class Damage(Event):
    """The harness flipped a bit of this object, deleted it, or withheld it and then put it back."""

    key: str
    how: Literal["flipped", "deleted", "withheld"]


def suspensions(warnings: list[str]) -> list[str]:
    """Those of a run's warnings which say that it waits for an object that the store has lost."""
    return [each for each in warnings if "suspended" in each]


class Planned(Event):
    """How the service planned a run, as found in the store."""

    run: str
    planes: int
    slots: int


class Blackout(Event):
    """Every process of every node was killed in this time."""


class Trouble(Event):
    """A user met an error that no fault excuses or never finished, or a fault would not heal."""

    user: str
    problem: str


AnyEvent = Exchange | Objects | SavedWork | Fault | Planned | Damage | Blackout | Trouble


class ClosedError(Exception):
    """The history has ended, so nothing more may be sent."""


class History:
    """Safe to share between threads."""

    def __init__(self, folder: Path) -> None:
        self.closed = False
        self._events = folder / "history.jsonl"
        self._bodies = folder / "bodies"
        self._bodies.mkdir(parents=True, exist_ok=True)
        self._lock = threading.Lock()

    def add(self, event: AnyEvent) -> None:
        with self._lock, self._events.open("ab") as file:
            if not self.closed:
                file.write(msgspec.json.encode(event) + b"\n")

    def close(self) -> None:
        with self._lock:
            self.closed = True

    def events(self) -> list[AnyEvent]:
        return msgspec.json.Decoder(AnyEvent).decode_lines(self._events.read_bytes())

    def keep(self, body: bytes) -> str:
        path = self._bodies / checksum(body)
        with self._lock:
            if not path.exists():
                path.write_bytes(body)
        return path.name

    def body(self, name: str) -> bytes:
        return (self._bodies / name).read_bytes()


class Recorder(httpx.HTTPTransport):
    """Sits below the client's retries, so that it sees every attempt."""

    def __init__(self, history: History, user: str) -> None:
        trusted = ssl.create_default_context(cafile=os.environ.get("SKYFACET_CA_FILE"))
        super().__init__(verify=trusted)
        self._history, self._user = history, user

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        if self._history.closed:
            raise ClosedError
        url, sent, now = request.url, self._describe(request), time.monotonic()
        event = Exchange(now, now, self._user, url.netloc.decode(), request.method, url.path, sent)
        try:
            response = super().handle_request(request)
            event.answer, event.status = self._describe(response), response.status_code
            event.retry_after = response.headers.get("Retry-After")
            return response
        finally:
            event.end = time.monotonic()
            for each in self._by_chunk(event, request):
                self._history.add(each)

    def _by_chunk(self, event: Exchange, request: httpx.Request) -> list[Exchange]:
        """A request with several chunks is recorded as one for each, all with its answer."""
        if not (indices := request.url.params.get_list("index")):
            return [event]
        bodies = (self._history.keep(bytes(b)) for b in split_chunks(request.read(), len(indices)))
        return [
            msgspec.structs.replace(event, path=f"{event.path}/{index}", sent=body)
            for index, body in zip(indices, bodies, strict=True)
        ]

    def _describe(self, message: httpx.Request | httpx.Response) -> Any:
        body = message.read()
        if message.headers.get("Content-Type") == "application/json" and body:
            return msgspec.json.decode(body)
        return self._history.keep(body) if body else None
