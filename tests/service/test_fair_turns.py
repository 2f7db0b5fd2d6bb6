"""Strangers fill no queue, and a user who holds nothing gets a turn."""

import asyncio
import random
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack, ExitStack, suppress
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from skyfacet.api.schemas import CHECKSUM_HEADER, BusyError
from skyfacet.catalog import ABSENT
from skyfacet.errors import ForbiddenError, UnauthorisedError, UnavailableError
from skyfacet.node import relay
from skyfacet.service.access.callers import Authenticator
from skyfacet.service.context import SLOT_SHARES
from skyfacet.service.limits import MIB, REQUESTER, Budget, Limits, Requester
from skyfacet.service.listing import SharedListing
from skyfacet.state.artifacts import Receipt
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.observations import Observations
from skyfacet.state.records import encode
from skyfacet.state.runs import Runs
from skyfacet.state.space import charges
from skyfacet.state.space.quotas import StorageUsage
from skyfacet.state.upkeep.deletion import Deletion
from tests.support.clusters import wait_for
from tests.support.encoded_chunks import encoded
from tests.support.service import NEW, SIMULATION, running_service


def test_a_wrong_token_does_not_wait_once_its_connection_has_closed():
    answer, looked_up = threading.Event(), []

    def find(name):
        looked_up.append(name)
        answer.wait()
        return None, ABSENT

    async def flood():
        callers = Authenticator(SimpleNamespace(find_versioned=find), None, "token")
        closed = [asyncio.Event() for _ in range(50)]
        tasks = [asyncio.create_task(callers.identify("Bearer a~b", False, x)) for x in closed]
        for each in closed[4:]:
            each.set()
        try:
            dropped = await asyncio.wait_for(asyncio.gather(*tasks[4:], return_exceptions=True), 60)
        finally:
            answer.set()
        assert all(isinstance(each, UnavailableError) for each in dropped)
        await asyncio.gather(*tasks[:4], return_exceptions=True)
        with pytest.raises(UnauthorisedError):  # no turn was lost
            await callers.identify("Bearer a~b", False)

    asyncio.run(flood())
    assert len(looked_up) == 5


def test_the_page_needs_no_room_in_any_budget(service, monkeypatch):
    monkeypatch.setattr(Budget, "room", None)
    assert service.http.get("/").headers["Content-Type"].startswith("text/html")


def test_idle_connections_to_the_relay_are_closed_before_one_that_works(monkeypatch):
    monkeypatch.setattr(relay, "MAX_CONNECTIONS", 10)
    with ExitStack() as stack:
        head = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        stack.callback((relayed := relay.RayHeadRelay(0)).close)
        relayed.point_at(f"127.0.0.1:{head.getsockname()[1]}", 1)
        asyncio.run_coroutine_threadsafe(asyncio.sleep(0), relayed._loop).result()  # it has turned

        def connect():
            return stack.enter_context(socket.create_connection(relayed.address.split(":"), 60))

        raylet, served = connect(), stack.enter_context(head.accept()[0])
        served.sendall(b"a")
        assert raylet.recv(1) == b"a"
        idle = [connect() for _ in range(30)]
        assert [each.recv(1) for each in idle[:20]] == [b""] * 20
        served.sendall(b"b")
        assert raylet.recv(1) == b"b"


def test_two_slow_uploads_make_way_for_a_user_who_holds_nothing(tmp_path):
    limits = Limits(upload_bytes=8 * MIB, wait_seconds=0.1, stall_seconds=600)
    headers = f"Content-Length: {8 * MIB}", f"{CHECKSUM_HEADER}: {'0' * 32}", "Expect: 100-continue"
    with running_service(tmp_path, limits) as service, ExitStack() as stack:
        peers = []
        for name in ("bob", "eve"):
            user = stack.enter_context(service.user(name))
            user.open(name, NEW)
            line, token = f"PUT /observations/{name}/chunks/0", user.connection.locate().token
            peers.append(stack.enter_context(service.begin_request(line, *headers, token=token)))
            assert peers[-1].recv(100).split()[1] == b"100"
        service.client.open("obs", NEW)
        assert service.put_chunk("obs", 0).status_code == 204
        assert peers[0].recv(100).split()[1] == b"429"


def test_a_chunk_waits_for_none_of_the_requests_that_another_owner_has_queued(service, monkeypatch):
    observations, chunk = Observations(service.catalog, service.store), SIMULATION.chunk(0)
    for owner in ("ann", "bob"):
        observations.open(owner, owner, NEW.pointing, "source")
    queued, busy, summarise = [], threading.Event(), chunk_table.summarise

    class Counted:
        def __enter__(self):
            queued.append(None)

        def __exit__(self, *_):
            pass

    def slowly_for_bob(chunk):
        if threading.current_thread() is not threading.main_thread():
            busy.wait()
        return summarise(chunk)

    monkeypatch.setattr(chunk_table, "summarise", slowly_for_bob)
    observations.accept.__self__._describing = Counted()
    with ThreadPoolExecutor(8) as threads:
        try:
            for index in range(8):
                threads.submit(observations.accept, "bob", index, encoded(chunk))
            wait_for(lambda: queued, "Bob's first chunk")
            observations.accept("ann", 0, encoded(chunk))
            assert len(queued) == 2
        finally:
            busy.set()


def test_requests_that_wait_for_a_listing_share_the_next_one():
    made, may_end = [], threading.Event()

    def make():
        made.append(None)
        may_end.wait()
        return b"%d" % len(made)

    listing = SharedListing(make)
    with ThreadPoolExecutor(9) as threads:
        first = threads.submit(listing)
        wait_for(lambda: made, "the first listing to begin")
        later = [threads.submit(listing) for _ in range(8)]
        waiters = wait_for(lambda: listing._next, "the next listing")._condition._waiters
        wait_for(lambda: len(waiters) == 7, "all to wait")
        may_end.set()
    assert first.result() == b"1" and {each.result() for each in later} == {b"2"}


def with_a_receipt(service, run):
    step = service.client.status(run).steps[0].name
    key = f"predicted/{run}/{step}/{0:09d}"
    service.catalog.commit({}, {key: encode(Receipt(replace(SIMULATION.tally(), chunks=1)))})
    return key


def test_the_sweep_removes_the_receipts_of_a_regrouping(service):
    service.add_node()
    service.simulate()
    key = with_a_receipt(service, run := service.client.regroup("obs", "copy").id)
    service.client.cancel(run)
    Deletion(service.catalog, service.store).sweep_run(run)
    assert service.catalog.get(key) is None


def test_receipts_count_against_a_share_of_the_catalog(service, monkeypatch):
    monkeypatch.setattr(charges, "RECEIPT_BYTES", Limits().catalog_bytes)
    service.add_node()
    service.simulate()
    ann, usage = service.user("ann"), StorageUsage(service.catalog, service.store, 0)
    first = ann.regroup("obs", "first").id  # one run may pass the share
    runs = Runs(service.catalog, service.store)
    units = runs.plan(runs.get(first)).unit_count
    assert usage.count()["ann"].receipts >= units * charges.RECEIPT_BYTES
    with pytest.raises(ForbiddenError, match="your share of the catalog: remove an old predict"):
        ann.regroup("obs", "second")
    ann.invert("obs", SIMULATION.image)  # which makes none
    service.user("bob").regroup("obs", "bobs")
    ann.cancel(first)
    ann.regroup("obs", "second")


def test_no_run_may_fill_the_catalog_with_its_own_receipts(service, monkeypatch):
    monkeypatch.setattr(charges, "RECEIPT_BYTES", 2**31)
    service.add_node()
    service.simulate()
    with pytest.raises(ForbiddenError, match="receipts would take"):
        service.user("ann").regroup("obs", "copy")


def test_several_users_together_cannot_take_every_place_for_planning():
    async def crowd():
        budget = Budget("planning", Limits().plans, SLOT_SHARES, 0)
        async with AsyncExitStack() as held:
            for user in sorted("abcde" * Limits().plans):
                REQUESTER.set(Requester(user))
                with suppress(BusyError):
                    await held.enter_async_context(budget.room())
            REQUESTER.set(Requester("ann"))
            await held.enter_async_context(budget.room())

    asyncio.run(crowd())


@pytest.mark.parametrize(("users", "share"), [(8, 1), (2, 100)])
def test_a_full_budget_gives_turns_and_lets_its_oldest_work_finish(users, share):
    """Each user holds no more than the newcomers ask for, which may be a whole share."""

    async def crowd():
        budget, holdings = Budget("work", share, users, 0.01), []

        async def enter(user):
            REQUESTER.set(Requester(user))
            stack = await held.enter_async_context(AsyncExitStack())
            holdings.append((await stack.enter_async_context(budget.room(share)), stack))

        async with AsyncExitStack() as held:
            for number in range(users):
                await enter(f"user{number}")
            refused = "ann"  # until the others have had a turn; and then whoever has made way
            for newcomer in ("ann", "bob", "cat"):
                clock.now += 0.05
                with pytest.raises(BusyError):
                    await enter(refused)
                clock.now += 0.1
                await enter(newcomer)
                last, stack = holdings.pop(-2)
                assert last.makes_way and not any(each.makes_way for each, _ in holdings)
                await stack.aclose()
                refused = last.user

    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    with patch("skyfacet.service.limits.time", clock):
        asyncio.run(crowd())


def test_plans_that_are_retried_at_once_never_end_the_oldest():
    async def crowd():
        budget, held, ended = Budget("planning", 2, SLOT_SHARES, 1e-4), [], 0
        for user in random.Random(0).choices("abcdefghijklmnop", k=400):
            clock.now += 4e-4
            REQUESTER.set(Requester(user))
            with suppress(BusyError):
                stack = AsyncExitStack()
                held.append((await stack.enter_async_context(budget.room()), stack))
            assert not held[0][0].makes_way
            for each in [each for each in held if each[0].makes_way]:
                held.remove(each)
                await each[1].aclose()
                ended += 1
        assert ended > 10

    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    with patch("skyfacet.service.limits.time", clock):
        asyncio.run(crowd())
