"""Calls over real sockets, with peers that are slow, silent, gone, replaced or strangers."""

import os
import pickle
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future
from contextlib import ExitStack, closing, suppress
from itertools import count
from pathlib import Path
from typing import ClassVar

import numpy as np
import pytest

from skyfacet import runtime
from skyfacet.network.certificates import Authority, Keys
from skyfacet.runtime import FencedError, TransportError, served_by_thread_pool
from skyfacet.runtime.streams import calls, lobby, pools
from skyfacet.runtime.streams.addresses import DIRECT, WorkerDirectory, connect_locally
from skyfacet.runtime.streams.calls import Streams
from skyfacet.runtime.streams.framing import Message, MessageReader
from skyfacet.runtime.streams.router import Router
from skyfacet.scheduler.messages import PeerUnreachableError, Worker
from skyfacet.system.machine import LOOPBACK
from skyfacet.workers.peers import PeerCall
from tests.support.servers import wait_until

MIB, SECONDS = 1 << 20, 60


class OddError(Exception):
    def __init__(self, first: int, second: int) -> None:  # which pickle cannot call again
        super().__init__(f"{first} and {second}")


class Toy:
    THREAD_POOLS: ClassVar = {"work": 2, "control": 1}

    def __init__(self) -> None:
        self.released, self.made, self.heard = threading.Event(), 0, []

    @served_by_thread_pool("control")
    def ping(self) -> int:
        return 1

    def echo(self, value: object) -> object:
        self.heard.append(value)
        return value

    def make(self, size: int) -> np.ndarray:
        self.made += 1
        return np.zeros(size, np.uint8)

    def hang(self) -> None:
        self.released.wait()

    def fail(self, is_odd: bool) -> None:
        raise OddError(1, 2) if is_odd else KeyError("missing")


class Node:
    """A router and its workers in this process, and callers that reach them in one of the ways."""

    def __init__(self, way: str, folder: Path, stack: ExitStack) -> None:
        self.directory = WorkerDirectory(os.urandom(32), str(folder))
        self.folder, self._stack, self.way = folder, stack, way
        authority = Authority.from_secret(os.urandom(32))
        self.keys = authority.issue(folder, [LOOPBACK]).folder if way == "tls" else None
        self.router = Router(LOOPBACK, 0, folder)
        stack.callback(self.router.close)
        self.name, self.toy = f"toy@{LOOPBACK}:{self.router.port}", Toy()
        stack.callback(self.toy.released.set)
        self.worker = self.serve(self.name, self.toy)

    def serve(self, name: str, toy: Toy) -> Streams:
        streams = self.caller()
        streams.serve(self.directory.listen(name), name, toy)
        return streams

    def caller(self, **changes: object) -> Streams:
        streams = Streams(**{"directory": self.directory, "keys": self.keys} | changes)
        self._stack.callback(streams.close)
        return streams

    def connect(self, route: bytes | None = None) -> socket.socket:
        """Open a plain connection that has reached the worker, and has yet to greet it."""
        route = route or self.directory.tokens(self.name).route
        if self.way == "local" and (connection := connect_locally(self.folder, route)):
            connection.send(DIRECT)
        else:
            connection = socket.create_connection((LOOPBACK, self.router.port))
            connection.send(route)
        connection.settimeout(SECONDS)
        return self._stack.enter_context(connection)

    def greet(self) -> socket.socket:
        """Connect as a true caller, with the standard library's TLS."""
        connection, tokens = self.connect(), self.directory.tokens(self.name)
        if self.keys:
            context = Keys(self.keys).client_context()
            connection = context.wrap_socket(connection, server_hostname=LOOPBACK)
            self._stack.enter_context(connection)
        connection.sendall(tokens.caller)
        assert connection.recv(len(tokens.callee)) == tokens.callee
        return connection


@pytest.fixture(params=["local", "tcp", "tls"])
def node(request, tmp_path, monkeypatch) -> Iterator[Node]:
    if request.param != "local":
        monkeypatch.setattr(calls, "connect_locally", lambda *_: None)
    with ExitStack() as stack:
        yield Node(request.param, tmp_path, stack)


only_tls = pytest.mark.parametrize("node", ["tls"], indirect=True)


def request(method: Callable, *args: object) -> bytes:
    parts = method.__name__.encode(), pickle.dumps((None, args, {}))
    return b"".join(Message(0, [memoryview(part) for part in parts]).pieces())


def all_that_comes(connection: socket.socket) -> bytes:
    """Read until the other end closes the connection."""
    data = b""
    with suppress(ConnectionError, ssl.SSLError):
        while more := connection.recv(MIB):
            data += more
    return data


def is_lost(reply: Future) -> bool:
    return isinstance(reply.exception(SECONDS), TransportError)


@pytest.mark.parametrize("step", [1, 7, 1 << 30])
def test_a_message_is_the_same_however_its_bytes_are_cut(step):
    parts = [os.urandom(size) for size in (3, 0, 20_001, 16_384, 5)]
    data, reader = b"".join(Message(9, list(map(memoryview, parts))).pieces()) * 2, MessageReader()
    found, at = [], 0
    while at < len(data):
        count = min(step, len(reader.space))
        reader.space[:count], at = data[at : at + count], at + count
        found += filter(None, [reader.filled(count)])
    assert [(each.call, list(map(bytes, each.parts))) for each in found] == [(9, parts)] * 2


def test_many_threads_each_get_their_own_arrays_whole(node):
    caller, rng = node.caller(), np.random.default_rng(1)
    sizes = [0, 1, 1023, 1024, 4099, 70_001, 600_000] * 3
    values = [[rng.random(3).astype("f4"), rng.random(2 * n).view(complex)[::-1]] for n in sizes]
    values += [
        [np.empty((0, 3))],
        rng.random((700, 900)).T,
        [np.full(3000, each) for each in range(600)],
    ]
    replies = {}

    def call(index: int) -> None:
        replies[index] = caller.send(node.name, Toy.echo, values[index])

    threads = [threading.Thread(target=call, args=[index]) for index in range(len(values))]
    for action in (threading.Thread.start, threading.Thread.join):
        list(map(action, threads))
    for index, sent in enumerate(values):
        for found, wanted in zip(replies[index].result(SECONDS), sent, strict=True):
            assert np.array_equal(found, wanted) and found.flags.aligned
    assert len(node.worker.server.links) == 1


def test_a_workers_exception_fails_only_its_call(node):
    caller = node.caller()
    with pytest.raises(KeyError, match="missing"):
        caller.send(node.name, Toy.fail, False).result(SECONDS)
    with pytest.raises(RuntimeError, match="OddError: 1 and 2"):
        caller.send(node.name, Toy.fail, True).result(SECONDS)
    assert caller.send(node.name, Toy.ping).result(SECONDS) == 1


def test_a_worker_obeys_only_the_latest_coordinator(node):
    old, new = node.caller(fence=5), node.caller(fence=9)
    for caller in (old, new, node.caller()):
        caller.send(node.name, Toy.ping).result(SECONDS)
    assert isinstance(old.send(node.name, Toy.echo, 1).exception(SECONDS), FencedError)
    assert not node.toy.heard


def test_a_full_pool_delays_no_ping_and_its_calls_can_be_given_up(node):
    caller = node.caller()
    hanging = [caller.send(node.name, Toy.hang) for _ in range(5)]
    assert caller.send(node.name, Toy.ping).result(SECONDS) == 1
    caller.give_up([node.name])
    assert all(map(is_lost, [*hanging, caller.send(node.name, Toy.ping)]))
    wait_until(lambda: not node.worker.server.links, SECONDS)
    caller.give_up([], only=True)
    assert caller.send(node.name, Toy.ping).result(SECONDS) == 1


def test_calls_fail_when_their_worker_ends_and_reach_no_successor(node):
    caller, successor = node.caller(), Toy()
    hanging = caller.send(node.name, Toy.hang)
    caller.send(node.name, Toy.ping).result(SECONDS)
    node.worker.close()
    node.serve(f"next-{node.name}", successor)
    assert is_lost(hanging) and is_lost(caller.send(node.name, Toy.echo, 1))
    assert caller.send(f"next-{node.name}", Toy.echo, 2).result(SECONDS) == 2
    assert successor.heard == [2]


def test_a_worker_that_gets_anothers_connection_refuses_it(node):
    """It has taken the very socket of the one that is wanted, as no real worker could."""
    wanted, other, impostor = f"wanted-{node.name}", Toy(), node.caller()
    impostor.serve(node.directory.listen(wanted), "other", other)
    assert is_lost(node.caller().send(wanted, Toy.echo, 1)) and not other.heard


def test_calls_wait_for_a_worker_that_is_starting(node):
    caller, name, started, doomed = node.caller(), f"late-{node.name}", Future(), Future()
    caller.expect(name, started)
    caller.expect("doomed", doomed)
    early, hopeless = caller.send(name, Toy.ping), caller.send("doomed", Toy.ping)
    node.serve(name, Toy())
    started.set_result(None)
    doomed.set_exception(OSError("out of memory"))
    assert early.result(SECONDS) == 1
    assert is_lost(hopeless) and "out of memory" in str(hopeless.exception())


def test_a_caller_that_stops_reading_holds_little_and_delays_nobody(node):
    stalled, caller = node.greet(), node.caller()
    for _ in range(200):
        stalled.sendall(request(Toy.make, 2 * MIB))
    pool = node.worker.server.pools["work"]
    wait_until(lambda: pool.unsent_bytes > pools.LINK_BYTES, SECONDS)
    for _ in range(20):
        assert caller.send(node.name, Toy.make, 8 * MIB).result(SECONDS).nbytes == 8 * MIB
    wait_until(lambda: pool.unsent_bytes <= pools.LINK_BYTES + 5 * MIB, SECONDS)
    assert node.toy.made < 20 + 20
    left = 200 * 2 * MIB  # and it gets all its replies if it goes on
    while left > 0:
        left -= len(data := stalled.recv(MIB))
        assert data
    assert node.toy.made == 220


def test_many_callers_that_stop_reading_are_cut_off_within_the_bound(node, monkeypatch):
    monkeypatch.setattr(pools, "POOL_BYTES", 40 * MIB)
    monkeypatch.setattr(pools, "STALLED_SECONDS", 0.5)
    pool, most = node.worker.server.pools["work"], 0
    for stalled in [node.greet() for _ in range(8)]:
        stalled.sendall(request(Toy.make, 16 * MIB))
    wait_until(lambda: node.toy.made >= 3, SECONDS)
    reply = node.caller().send(node.name, Toy.make, MIB)
    while not (reply.done() and node.toy.made == 9):
        most = max(most, pool.unsent_bytes)
        time.sleep(0.002)
    assert reply.result().nbytes == MIB
    assert 40 * MIB < most <= (40 + 2 * 16 + 1) * MIB


def test_a_full_pool_cuts_off_only_the_links_that_take_nothing(monkeypatch):
    class Taker:
        def __init__(self, step: int) -> None:
            self.is_closed, self.replies, self.progress = False, [], count(0, step).__next__

        def send(self, pieces: list[memoryview], when_gone: Callable[[], None]) -> None:
            self.replies.append(when_gone)

        def close(self, reason: str) -> None:
            self.is_closed = True
            self.replies.pop()()

    monkeypatch.setattr(pools, "POOL_BYTES", 25)
    pool, links = pools.ServingPool("work", 1, count().__next__), [*map(Taker, (1, 0, 1, 1, 1))]
    for link in links:
        pool.submit(link, lambda: [memoryview(bytes(10))])
    for last_served in links[2:4]:
        wait_until(last_served.replies.copy, SECONDS)
        for _ in range(100):
            pool.close_stalled_links()
    assert [link.is_closed for link in links] == [False, True, False, False, False]


@only_tls
def test_neither_end_of_a_connection_is_ever_paced(node):
    caller, option = node.caller(), (socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
    assert caller.send(node.name, Toy.ping).result(SECONDS) == 1
    ends = [each._channel.socket for each in (caller._links[node.name], *node.worker.server.links)]
    for each in *ends, node.router._lobby._listener:  # from which the worker's end has it
        assert not each.getsockopt(*option).startswith(b"bbr")


def test_a_message_that_stops_halfway_delays_nobody(node):
    node.greet().sendall(request(Toy.echo, bytes(MIB))[:100_000])
    assert node.caller().send(node.name, Toy.echo, 1).result(SECONDS) == 1
    assert node.toy.heard == [1]


def test_a_peers_call_outlives_one_broken_connection_but_not_two(node, monkeypatch):
    monkeypatch.setattr(runtime, "_current", node.caller())

    def call_and_cut(times: int) -> None:
        cuts = list(range(times))

        def echo(value: object) -> object:
            if cuts and cuts.pop() >= 0:
                for link in list(node.worker.server.links):
                    link.close("the test cuts it")
            return value

        node.toy.echo = echo
        assert PeerCall(Worker(node.name, "node", 0), 1, Toy.echo, 7).result() == 7

    call_and_cut(1)
    with pytest.raises(PeerUnreachableError):
        call_and_cut(2)


def test_a_stranger_gets_nothing(node):
    call = request(Toy.echo, "stranger")
    for connection in (node.connect(), node.connect(route=bytes(32))):
        with suppress(ConnectionError):
            connection.sendall(os.urandom(32) + call)
        assert len(all_that_comes(connection)) <= 7  # an alert of TLS
    guessing = WorkerDirectory(b"another", node.directory.folder)
    assert is_lost(node.caller(directory=guessing).send(node.name, Toy.echo, "stranger"))
    assert not node.toy.heard


@only_tls
@pytest.mark.parametrize("certificate", ["none", "another authority's"])
def test_the_secret_is_of_no_use_without_the_certificate(node, tmp_path, certificate):
    context = ssl.create_default_context(cafile=Keys(node.keys).ca)
    if certificate != "none":
        other = Authority.from_secret(os.urandom(32)).issue(tmp_path / "other", [LOOPBACK])
        context.load_cert_chain(other.certificate, other.key)
    with context.wrap_socket(node.connect(), server_hostname=LOOPBACK) as connection:
        with suppress(OSError):
            connection.sendall(node.directory.tokens(node.name).caller + request(Toy.echo, 1))
        assert all_that_comes(connection) == b"" and not node.toy.heard


@only_tls
def test_a_caller_sends_nothing_to_a_worker_of_another_authority(node, tmp_path):
    other = Authority.from_secret(os.urandom(32)).issue(tmp_path / "other", [LOOPBACK])
    other.ca.write_bytes(Keys(node.keys).ca.read_bytes())  # so it would accept the caller
    name, toy = f"other-{node.name}", Toy()
    node.caller(keys=other.folder).serve(node.directory.listen(name), name, toy)
    reply = node.caller().send(name, Toy.echo, 1)
    assert is_lost(reply) and "certificate verify failed" in str(reply.exception())
    assert not toy.heard


def test_the_nodes_of_one_machine_find_each_others_sockets_however_long_the_path(tmp_path):
    home = tmp_path / ("a home too long for a socket " * 5)
    (home / "b" / "run").mkdir(parents=True)
    directory = WorkerDirectory(b"secret", f"{home}/{{node}}/run")
    with closing(Streams(directory)) as worker, closing(Streams(directory)) as caller:
        worker.serve(directory.listen("b/toy"), "b/toy", Toy())
        assert caller.send("b/toy", Toy.ping).result(SECONDS) == 1
        assert is_lost(caller.send("a/toy", Toy.ping))
    assert [each.is_socket() for each in (home / "b" / "run").iterdir()] == [True]


@pytest.fixture
def small_lobbies(monkeypatch) -> None:
    monkeypatch.setattr(lobby, "MOST_WAITING", 20)


def test_silent_strangers_stall_nobody_and_are_turned_away(small_lobbies, node, monkeypatch):
    caller = node.caller()
    with ExitStack() as stack:
        port = LOOPBACK, node.router.port
        mute = [stack.enter_context(socket.create_connection(port, SECONDS)) for _ in range(60)]
        halfway = [node.connect() for _ in range(60)]
        for connection in halfway:
            with suppress(ConnectionError):
                connection.send(b"\x16\x03\x01")
        assert caller.send(node.name, Toy.ping).result(SECONDS) == 1
        assert all(all_that_comes(each) == b"" for each in (*mute[:30], *halfway[:30]))
        for poller in (node.router._poller, node.worker.server.pollers.first):
            poller.seconds += 2 * lobby.PATIENCE
        assert all(all_that_comes(each) == b"" for each in (*mute, *halfway))
    assert len(node.worker.server.links) == 1
