"""A peer whose replies are still arriving is slow, and not out of reach."""

from concurrent.futures import Future
from itertools import chain, count, repeat
from types import SimpleNamespace

import pytest

from skyfacet import runtime
from skyfacet.scheduler.messages import PeerUnreachableError, Worker
from skyfacet.workers import peers


@pytest.mark.parametrize("keeps_sending", [True, False])
def test_a_ping_may_wait_behind_replies_for_as_long_as_they_flow(monkeypatch, keeps_sending):
    def send(*_: object) -> Future[int]:
        replies.append(Future())
        return replies[-1]

    def wait(reply: Future[int], _: int) -> bool:
        if next(waits) == 100:
            for each in replies:
                each.set_result(7)
        return reply.done()

    replies, waits = [], count()
    received = count() if keeps_sending else chain(range(5), repeat(4))
    calls = SimpleNamespace(send=send, bytes_from=lambda _: next(received))
    monkeypatch.setattr(runtime, "_current", calls)
    monkeypatch.setattr(peers, "_reply_arrives_within", wait)
    call = peers.PeerCall(Worker("peer", "node", 0), 1, peers.FacetWorkerPeerMethods.ping)
    if keeps_sending:
        assert call.result() == 7
    else:
        with pytest.raises(PeerUnreachableError):
            call.result()
