"""Sending HTTP requests through faults: any node can answer, and every request is safe
to repeat.

Each try of a command carries a fence, which any later try or command about the same thing makes
void. So a try that got no answer cannot take effect afterwards.
"""

import itertools
import logging
import math
import os
import random
import re
import socket
import ssl
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from dataclasses import dataclass, replace
from typing import Any, NamedTuple
from urllib.parse import parse_qs, quote, unquote
from weakref import WeakSet

import httpx
from pydantic import ValidationError

from skyfacet.api.commands import FENCE_HEADER, FENCES_PATH, FORMAT_HEADER, is_command, needs_fence
from skyfacet.api.schemas import (
    CHECKSUM_HEADER,
    ERRORS,
    BusyError,
    FencedError,
    GarbledError,
    Problem,
)
from skyfacet.client.address import Address, Locator
from skyfacet.client.pace import MIN_HEDGE_SECONDS, Pace
from skyfacet.client.persistence import NoAnswerError, Persistence, RebuffedError, ServiceFaultError
from skyfacet.client.transfers import BulkTransport
from skyfacet.errors import (
    BadInputError,
    DamagedError,
    SkyfacetError,
    UnauthorisedError,
    UnavailableError,
)
from skyfacet.network.hedging import HedgedRequest
from skyfacet.state.cluster.versions import FORMAT_VERSION
from skyfacet.store import Bytes, checksum
from skyfacet.system.machine import loopback_sockets

log = logging.getLogger(__name__)

CONNECT_SECONDS = 2.0
SHUN_SECONDS = 30.0

TIMEOUT_FACTOR = 20
"""A transfer is not given up within this many times the usual time."""

QUIET_SECONDS, REMINDER_SECONDS = 10.0, 300.0
"""The user is told why a request is refused once that has lasted so long, and then so often."""

SECONDS_PER_RIVAL, PATIENCE_PER_RIVAL = 0.03, 0.04
"""What each other sender of an observation adds to a timeout, and to a `RetryPolicy.patience`."""

_PIECE = 2**20
_LOOK_SECONDS = 0.25
_QUOTED_CHARACTERS = 100
_TRANSIENT = 408, 425, 429  # below 500, as a proxy may answer
_PROBED_NODES = 16
_CONTROL = re.compile(
    rb"(\\\\)|\\u00[01][0-9a-fA-F]|\\[bfnrt]|\x7f|\xc2[\x80-\x9f]|\xe2\x80[\xa8-\xae]|\xe2\x81[\xa6-\xa9]"
)
"""In JSON: an escaped backslash, or a character that moves a terminal's cursor or reverses text."""

_MALFORMED = (httpx.InvalidURL, httpx.UnsupportedProtocol, httpx.LocalProtocolError, UnicodeError)
_CUT_OFF = httpx.ReadError, httpx.WriteError, httpx.RemoteProtocolError


@dataclass(frozen=True)
class RetryPolicy:
    """The timeout of one kind of request, how long it is retried, and whether it is spread over
    nodes.
    """

    timeout: float  # seconds with no sign of progress; it doubles each time that it runs out
    patience: float  # seconds of trying, in multiples of the connection's patience
    # Shares bulk data among the nodes' links, by a gain that was not measured alone. It is off
    # because a small request is best sent to a node that is known to answer. Turn it on for
    # requests that carry chunks or tiles. See journal/many-senders.md.
    spread: bool = False  # take the nodes in turn, instead of staying with one that answers


QUICK = RetryPolicy(timeout=3, patience=1)
LABORIOUS = RetryPolicy(timeout=3, patience=4)
SUBMIT = RetryPolicy(timeout=10, patience=4)
BULK = RetryPolicy(timeout=10, patience=120, spread=True)
_PARTING = RetryPolicy(timeout=1, patience=0.1)


class _Route(NamedTuple):
    address: Address
    url: str

    @property
    def extensions(self) -> dict[str, Any]:
        """Every request needs these, since its connection may later carry the token."""
        return {"trace": _refuse_strangers, "vet": _require_own} if self.address.ours else {}


class _OvertakenError(SkyfacetError):
    """Another attempt at the same transfer has ended it."""


class _Watch:
    """When the bytes of one attempt at a transfer last moved, and whether it is still wanted."""

    def __init__(self) -> None:
        self.is_wanted, self._moved = True, -math.inf

    def __call__(self, has_moved: bool) -> None:
        if not self.is_wanted:
            raise _OvertakenError
        if has_moved:
            self._moved = time.monotonic()

    @property
    def is_moving(self) -> bool:
        return time.monotonic() < self._moved + MIN_HEDGE_SECONDS


class Connection:
    """An HTTP connection to a cluster that retries on other nodes.

    Safe to share between threads, and to inherit in a forked process.
    """

    def __init__(
        self, locate: Locator, patience: float, transport: httpx.BaseTransport | None = None
    ) -> None:
        self.locate = locate
        self.patience = patience
        self.transport = transport
        self._clients: dict[tuple[bool, bool], httpx.Client] = {}
        """By whether they speak TLS, and whether they are for large bodies."""
        self._lock = threading.Lock()
        self._address: Address | None = None
        self.learnt: tuple[str, ...] = ()
        """The URLs of the other nodes: see `learn`."""
        self._quiet_until = 0.0
        self._rivals = 0
        self.preferred: Collection[str] = ()
        """URLs that take all transfers for as long as any of them is neither busy nor silent."""
        self._failed: dict[str, float] = {}  # URL -> when it last did
        self._live = ""  # the URL that answered first after another's silence
        self._unanswered: set[tuple[str, object]] = set()
        """The path and identity of each command that was given up. The next request fences it."""
        self._paces = {method: Pace() for method in ("GET", "PUT")}
        self._successes = Counter[tuple[str, bool]]()  # by method, and whether they were transfers
        self._turns = itertools.count(random.randrange(2**16))
        _CONNECTIONS.add(self)

    def part_from_parent(self) -> None:
        """Drop what a fork has inherited. On a shared socket, either may get the other's answer."""
        self._clients, self._lock, self._unanswered = {}, threading.Lock(), set()

    def close(self) -> None:
        if self._unanswered:  # as after Ctrl-C. The user's next process would not know of them.
            with suppress(SkyfacetError):
                self.request("GET", "/health", _PARTING)
            self._unanswered.clear()
        for client in list(self._clients.values()):
            client.close()

    def learn(self, urls: Iterable[str]) -> None:
        """Add other nodes' URLs to those that requests may go to.

        If the given URLs use TLS, so must these, so that the token is never sent in the clear.
        """
        given = self._choose(spread=False)[0].urls
        secure = all(url.startswith("https://") for url in given)
        self.learnt = tuple(url for url in urls if url.startswith("https://") or not secure)

    @contextmanager
    def among(self, senders: int) -> Iterator[None]:
        """Allow, during the block, for so many senders that may all be asking at the same moment.

        A node that has yet to read a request cannot say that it is busy, and repeats would only
        lengthen its queue.
        """
        self._rivals += senders - 1
        try:
            yield
        finally:
            self._rivals -= senders - 1

    def doubt(self, answer: httpx.Response) -> bool:
        """Avoid the node that gave this answer, and return whether there is another to ask."""
        urls = {*self._choose(spread=False).address.urls, *self.learnt}
        own = {url for url in urls if str(answer.url).startswith(f"{url}/")}
        for url in own:
            self._note_failure(url)
        return own != urls

    def request(
        self,
        method: str,
        path: str,
        manner: RetryPolicy = QUICK,
        *,
        json: Any = None,
        body: Sequence[Bytes] | None = None,
    ) -> httpx.Response:
        """Send a request, retrying on other nodes until one answers or the time allowed runs out.

        A refusal is raised as its error.
        """
        manner = replace(
            manner,
            timeout=manner.timeout + SECONDS_PER_RIVAL * self._rivals,
            patience=manner.patience + PATIENCE_PER_RIVAL * self._rivals,
        )
        parts = [memoryview(part).cast("B") for part in body or ()]
        headers, size = {}, sum(len(part) for part in parts)
        if parts:
            headers = {"Content-Length": str(size), CHECKSUM_HEADER: checksum(*parts)}
        timeout, fence, in_doubt = manner.timeout, None, False
        damage: dict[str, tuple[float, DamagedError]] = {}  # each node's first word, and when
        quoted_path, _, query = path.partition("?")
        bare_path = unquote(quoted_path)
        fenced = not manner.spread and is_command(method, bare_path)
        only_adds = not needs_fence(method, bare_path, "id" in parse_qs(query))

        def exchange(
            route: _Route,
            method: str,
            path: str,
            headers: dict[str, str],
            watch: _Watch | None = None,
            **content: Any,
        ) -> httpx.Response:
            nonlocal timeout
            address, url = route
            if not manner.spread:  # each interim answer then starts the timeout again
                headers = headers | {"Connection": "keep-alive, progress"}
            try:
                response = self._client(url, manner.spread).request(
                    method,
                    url + path,
                    headers=headers | {"Authorization": f"Bearer {address.token}"},
                    timeout=httpx.Timeout(timeout, connect=CONNECT_SECONDS, pool=None),
                    **content,
                    extensions=route.extensions | ({"watch": watch} if watch else {}),
                )
                return _checked_response(
                    _without_control_characters(response), trusted=url in address.urls
                )
            except _MALFORMED:
                raise BadInputError(f"Check SKYFACET_URL ({url}) and SKYFACET_TOKEN.") from None
            except httpx.RequestError as error:
                if "CERTIFICATE_VERIFY_FAILED" in str(error) and url in address.urls:
                    raise UnauthorisedError(
                        f"The certificate of {url} is not trusted, or not for that name: "
                        "set SKYFACET_CA_FILE to that of the authority that signed it."
                    ) from error
                if isinstance(error, httpx.ReadTimeout | httpx.WriteTimeout):
                    timeout *= 2
                self._note_failure(url)
                if isinstance(error, httpx.TimeoutException) and not manner.spread:
                    self._find_live_node(address)
                if parts and isinstance(error, _CUT_OFF) and self._is_serving(route):
                    raise RebuffedError(
                        f"The service at {url} is running, but cuts this upload off ({error}): "
                        "see its log, and the limits of any proxy."
                    ) from error
                raise NoAnswerError(
                    f"The service at {url} does not answer: check that it is running."
                ) from error
            except UnavailableError as error:
                if not isinstance(error, FencedError):
                    self._note_failure(url)
                if isinstance(error, RebuffedError) and not self._is_serving(route):
                    raise NoAnswerError(str(error)) from error  # as a proxy with no backend says
                raise
            except DamagedError as error:  # one node may misread a sound store
                waited = time.monotonic() - damage.setdefault(url, (time.monotonic(), error))[0]
                is_alone = {*address.urls, *self.learnt} == {url}
                if len(damage) > 1 or is_alone or waited > self.patience:
                    raise
                self._note_failure(url)
                raise NoAnswerError(str(error)) from error

        def send(route: _Route, watch: _Watch | None = None) -> httpx.Response:
            content = _body_pieces(parts) if parts else None
            return exchange(route, method, path, headers, watch, json=json, content=content)

        def take_fence(route: _Route, of: str, shared: bool = False) -> int:
            params = {"path": of} | ({"shared": "true"} if shared else {})
            return exchange(route, "POST", FENCES_PATH, {}, params=params).json()

        def send_command(route: _Route) -> httpx.Response:
            """Send a command with a new fence, unless the last try is known to have ended.

            A new fence makes the user's concurrent commands about the same thing start again.
            So one that only adds shares theirs, unless it has an earlier try to void.
            """
            nonlocal fence, in_doubt
            shared = only_adds and not in_doubt
            carried = take_fence(route, bare_path, shared) if fence is None else fence
            fence, in_doubt = None, True
            try:
                response = exchange(route, method, path, {FENCE_HEADER: str(carried)}, json=json)
            except (FencedError, BusyError) as error:
                fence = error.fence if isinstance(error, FencedError) else carried
                in_doubt = False
                raise
            except SkyfacetError as error:
                in_doubt = isinstance(error, UnavailableError)
                raise
            in_doubt = False
            return response

        def attempt() -> httpx.Response:
            nonlocal timeout
            for given_up in list(self._unanswered):
                take_fence(self._choose(spread=False), given_up[0])
                self._unanswered.discard(given_up)
            if fenced:
                return send_command(self._choose(spread=False))
            if manner.spread and (pace := self._paces.get(method)):
                timeout = max(timeout, TIMEOUT_FACTOR * pace.usual_seconds(size))
                return self._hedged(send, pace, size)
            return send(self._choose(manner.spread))

        try:
            return self._persist(attempt, manner, (method, manner.spread))
        except NoAnswerError:
            for _, unconfirmed in damage.values():  # silent nodes must not hide real damage
                raise unconfirmed from None
            raise
        finally:
            if in_doubt:
                self._unanswered.add((bare_path, object()))

    def _persist(
        self, attempt: Callable[[], httpx.Response], manner: RetryPolicy, kind: tuple[str, bool]
    ) -> httpx.Response:
        """Repeat an attempt, and pass on the reason for a long refusal."""
        began, patience = time.monotonic(), self.patience * manner.patience
        persistence = Persistence(patience, manner.timeout, lambda: self._successes[kind])
        while True:
            try:
                response = attempt()
            except UnavailableError as error:
                if (pause := persistence.pause_after(error)) is None:
                    raise
                is_due = time.monotonic() >= max(began + QUIET_SECONDS, self._quiet_until)
                if is_due and not isinstance(error, NoAnswerError):
                    self._quiet_until = time.monotonic() + REMINDER_SECONDS
                    log.warning("Still trying. %s", str(error))
            else:
                self._successes[kind] += 1
                return response
            time.sleep(pause)

    def _hedged(
        self, send: Callable[[_Route, _Watch], httpx.Response], pace: Pace, size: int
    ) -> httpx.Response:
        """Make a transfer, and repeat it at another node if it takes far longer than is usual.

        The slow node is then avoided, unless it answers first after all. The attempt that loses is
        ended, so that it takes no more of the link.
        """
        first, began = self._choose(spread=True), time.monotonic()
        watches = {first.url: _Watch()}
        race = HedgedRequest[_Route, tuple[str, httpx.Response]](
            lambda to: (to.url, send(to, watches[to.url]))
        )
        race.start(first)
        suspected = None
        pause = _LOOK_SECONDS
        while not (suspected or race.wait(time.monotonic() + pause)):
            verdict = pace.judge(size, began, watches[first.url].is_moving)
            is_late = verdict == "late" or (verdict == "doubtful" and not self._is_alive(first))
            pause = MIN_HEDGE_SECONDS if verdict == "doubtful" else _LOOK_SECONDS
            if not is_late or race.wait(0):
                continue
            suspected = self._failed[first.url] = time.monotonic()
            if (second := self._choose(spread=True)).url not in (first.url, *self._shunned()):
                watches[second.url] = _Watch()
                race.start(second)
        while not race.wait(time.monotonic() + 1):
            pass
        try:
            winner, response = race.result()
        finally:  # only now, or the loser's error could pass for the result
            for watch in watches.values():
                watch.is_wanted = False
        pace.note(size, began)
        with self._lock:
            if winner == first.url and suspected and self._failed.get(winner) == suspected:
                del self._failed[winner]
        return response

    def _find_live_node(self, address: Address) -> None:
        """Ask several nodes at once for a sign of life, and have the next try go to the quickest.

        Silent nodes come together, as in a lost rack, and waiting for each would use up the time.
        """
        others = list({*address.urls, *self.learnt} - self._shunned())
        if len(others) < 2:
            return

        def probe(url: str) -> str:
            if not self._is_alive(_Route(address, url)):
                raise NoAnswerError(url)
            return url

        race = HedgedRequest[str, str](probe)
        for url in random.sample(others, min(len(others), _PROBED_NODES)):
            race.start(url)
        if race.wait(time.monotonic() + CONNECT_SECONDS):
            with suppress(NoAnswerError), self._lock:
                self._live = race.result()

    def _is_alive(self, route: _Route) -> bool:
        """Return whether anything answers at a node's address."""
        return self._health(route) is not None

    def _is_serving(self, route: _Route) -> bool:
        """Return whether the node itself answers. It is sent no token, so its refusal will do."""
        return self._health(route) in (204, 401)

    def _health(self, route: _Route) -> int | None:
        with suppress(httpx.RequestError):
            answer = self._client(route.url).get(
                f"{route.url}/health", timeout=CONNECT_SECONDS, extensions=route.extensions
            )
            return answer.status_code
        return None

    def _shunned(self) -> set[str]:
        lately = time.monotonic() - SHUN_SECONDS
        return {url for url, when in list(self._failed.items()) if when > lately}

    def _client(self, url: str, bulk: bool = False) -> httpx.Client:
        """Return the HTTP client for a URL.

        Only TLS pays the 50 ms of loading trusted certificates.
        """
        secure = not url.startswith("http://")
        kind = secure, bulk and not self.transport
        with self._lock:
            if kind not in self._clients:
                tls = _tls_context() if secure else None
                transport = BulkTransport(tls) if kind[1] else self.transport
                client = httpx.Client(transport=transport, verify=tls or False, trust_env=False)
                client.headers[FORMAT_HEADER] = str(FORMAT_VERSION)
                self._clients[kind] = client
            return self._clients[kind]

    def _choose(self, spread: bool) -> _Route:
        with self._lock:
            if self._address is None:
                self._address = self.locate()
            urls = list(dict.fromkeys([*self._address.urls, *self.learnt]))
            if spread:
                shunned = self._shunned()
                sound = [url for url in urls if url not in shunned]
                if sound := [url for url in sound if url in self.preferred] or sound:
                    return _Route(self._address, sound[next(self._turns) % len(sound)])
            best = min(urls, key=lambda url: (self._failed.get(url, 0.0), url != self._live))
            return _Route(self._address, best)

    def _note_failure(self, url: str) -> None:
        with self._lock, suppress(UnavailableError):
            self._failed[url] = time.monotonic()
            self._address = self.locate()  # the cluster may have moved


_CONNECTIONS = WeakSet[Connection]()


def _part_from_parent() -> None:
    for connection in _CONNECTIONS:
        connection.part_from_parent()


os.register_at_fork(after_in_child=_part_from_parent)


def escape(name: str) -> str:
    """Quote a name for use in a URL's path.

    Slashes and bare dots are refused, because servers and proxies treat them as parts of the path.
    """
    if "/" in name or not name.strip("."):
        raise BadInputError(f"{name!r} cannot be a name: use letters and digits, and no slash.")
    return quote(name, errors="replace")


def _refuse_strangers(event: str, details: dict[str, Any]) -> None:
    """Close a new connection, before the token is sent, unless this user holds its other end.

    Anyone may listen on the port of a local cluster that has stopped, and on the same port of IPv6
    even while it runs.
    """
    if event != "connection.connect_tcp.complete":
        return
    stream = details["return_value"]
    try:
        _require_own(stream.get_extra_info("socket"))
    except OSError as error:
        stream.close()
        raise httpx.ConnectError(str(error)) from error


def _require_own(connection: socket.socket) -> None:
    """Raise `OSError` unless this user holds the other end of a connection on this machine."""
    near, far = connection.getsockname()[1], connection.getpeername()[1]
    if not _is_own_far_end(near, far):
        raise PermissionError(f"Another user listens on port {far}.")


def _is_own_far_end(near: int, far: int) -> bool:
    """Tell whether this user has accepted a connection on loopback, or else listens for it."""
    listeners, is_accepted = set(), False
    for each in (each for each in loopback_sockets() if each.port == far):
        if each.peer_port == near and each.owner == os.geteuid():
            return True  # at once, since the kernel takes 15 ms to list them all
        is_accepted |= each.peer_port == near
        if not each.peer_port:
            listeners.add(each.owner)
    return not is_accepted and os.geteuid() in listeners


def _tls_context() -> ssl.SSLContext:
    """Build a TLS context that trusts the authorities in SKYFACET_CA_FILE, or else the system's."""
    path = os.environ.get("SKYFACET_CA_FILE") or None
    try:
        return ssl.create_default_context(cafile=path)
    except OSError:
        raise BadInputError(f"Set SKYFACET_CA_FILE to a PEM certificate, not {path}.") from None


def _body_pieces(parts: list[memoryview]) -> list[memoryview]:
    """Cut a request's body into pieces, between which an early refusal is looked for."""
    return [part[at : at + _PIECE] for part in parts for at in range(0, len(part), _PIECE)]


def _without_control_characters(response: httpx.Response) -> httpx.Response:
    """Replace control characters in a JSON response by spaces, since its text may be another
    user's.
    """
    is_json = response.headers.get("Content-Type") == "application/json"
    if not (is_json and _CONTROL.search(response.content)):
        return response
    text = _CONTROL.sub(lambda match: match[1] or b" ", response.content)
    return httpx.Response(
        response.status_code, headers=response.headers, content=text, request=response.request
    )


def _checked_response(response: httpx.Response, trusted: bool) -> httpx.Response:
    if response.is_success:
        expected = response.headers.get(CHECKSUM_HEADER)
        if expected is not None and checksum(response.content) != expected:
            raise GarbledError("A download was damaged on its way: check the network.")
        return response
    url = response.url.netloc.decode()
    try:
        problem = Problem.model_validate_json(response.content)
    except ValidationError:
        status = response.status_code
        if status < 500 and status not in _TRANSIENT:
            words = re.sub(r"<[^<>]*>|[^!-~]", " ", response.text[:2000]).split()
            raise RebuffedError(
                f"{url} answered with HTTP {status} ({' '.join(words)[:_QUOTED_CHARACTERS]}), "
                "which is not Skyfacet's answer: check the address, and any proxy."
            ) from None
        failure = ServiceFaultError if status == 500 else NoAnswerError
        raise failure(f"{url} answered with HTTP {status}: see that node's log.") from None
    kind = ERRORS[problem.error][0] if problem.error in ERRORS else SkyfacetError
    if kind is UnauthorisedError and not trusted:
        raise NoAnswerError(f"{url} belongs to another cluster: check the nodes' addresses.")
    if kind is FencedError and (fence := response.headers.get(FENCE_HEADER)):
        raise FencedError(problem.message, fence=int(fence))
    if issubclass(kind, UnavailableError):
        raise kind(problem.message, float(response.headers.get("Retry-After", 1)))
    raise kind(problem.message)
