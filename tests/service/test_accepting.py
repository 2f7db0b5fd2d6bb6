"""A flood of new connections leaves the event loop time for the requests that it has."""

import asyncio
import socket
from contextlib import ExitStack
from itertools import count
from types import SimpleNamespace

import pytest
from fastapi import FastAPI

from skyfacet.service.limits import connections
from skyfacet.service.server import _listen

FLOOD = 300


@pytest.mark.parametrize(
    ("batch_seconds", "most_rest", "accepted"),
    [(1000, 2000, 127), (0, 2000, FLOOD), (1000, 0, FLOOD)],
    ids=["slow batch", "quick batch", "frozen during a batch"],
)
def test_a_server_rests_after_a_full_batch_and_then_goes_on(
    monkeypatch, batch_seconds, most_rest, accepted
):
    monkeypatch.setattr(connections, "_MAX_REST_SECONDS", most_rest, raising=False)
    clock = SimpleNamespace(monotonic=count(0, batch_seconds).__next__)
    monkeypatch.setattr(connections, "time", clock, raising=False)

    async def accepted_in_many_turns(listener: socket.socket) -> int:
        server = connections.Server(FastAPI(), listener)
        serving = asyncio.create_task(server.serve())
        for _ in range(10 * FLOOD):
            await asyncio.sleep(0)
        found = len(server.connections)
        server.stop()
        await serving
        return found

    with ExitStack() as stack:
        listener = stack.enter_context(_listen("127.0.0.1", 0))
        for _ in range(FLOOD):
            stack.enter_context(socket.create_connection(listener.getsockname()))
        assert asyncio.run(accepted_in_many_turns(listener)) == accepted
