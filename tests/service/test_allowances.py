"""No user can fill the catalog, with records or with their history, and so stop an admin."""

import itertools
from contextlib import contextmanager, suppress
from types import SimpleNamespace

import httpx
import pytest

from skyfacet.api.schemas import BusyError, NewRegroup
from skyfacet.catalog import etcd_space
from skyfacet.client import Client
from skyfacet.data.chunks import Tally
from skyfacet.errors import UnavailableError
from skyfacet.service.access import fencing
from skyfacet.service.app import create_app
from skyfacet.service.limits import MIB, Limits, allowances
from skyfacet.service.server import serving
from skyfacet.simulate import Simulation
from skyfacet.site.etcd import Member
from skyfacet.state.artifacts import Receipt
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.cluster.users import Users
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun, RunEndedError
from skyfacet.store import Ref
from tests.support.servers import HOST, etcd_url, make_keys, reserve_port, wait_until
from tests.support.service import NEW, SIMULATION, SMALL, TOKEN, Service, running_service

ALLOWANCE = 100_000
QUOTA = 16 * MIB
LARGER = SMALL | {"antennas": 40, "channels": 1024}


@pytest.fixture
def clock(monkeypatch):
    """The time by which allowances refill. It stands still unless the test sets it."""
    clock = SimpleNamespace(now=1e9, time=lambda: clock.now)
    monkeypatch.setattr(allowances, "time", clock)
    return clock


def impatient(url, client):
    return Client(url, client.connection.locate().token, patience=0)


def test_a_user_commits_no_more_than_their_allowance_through_all_nodes(tmp_path, clock):
    limits = Limits(history_bytes=ALLOWANCE)
    with (
        running_service(tmp_path, limits) as service,
        serving(create_app(service.catalog, service.store, TOKEN, limits)) as other,
    ):
        service.add_node(), service.simulate()
        bob, ann = service.user("bob"), service.user("ann")
        run = bob.invert("obs", SIMULATION.image).id
        clients = [impatient(url, bob) for url in (service.url, other)]
        size, written = len(service.catalog.get(f"runs/{run}").value), 0
        with pytest.raises(BusyError, match="written too much"):
            for client in itertools.islice(itertools.cycle(clients), 2 * ALLOWANCE // size):
                client.prioritise(run, "low")
                written += size
        assert ALLOWANCE / 3 < written < ALLOWANCE + 2**15

        assert impatient(other, ann).invert("obs", SIMULATION.image).state == "queued"
        assert service.client.pause(run).paused
        clock.now += allowances.HISTORY_SECONDS
        assert clients[0].cancel(run).state == "cancelled"


def test_a_clock_that_ran_ahead_does_not_keep_an_allowance_empty(service, clock):
    allowance = allowances.Allowances(service.catalog, ALLOWANCE)
    clock.now += 86400
    allowance.spend("ann", 2 * ALLOWANCE)
    with pytest.raises(BusyError):
        allowance.spend("ann", 1)
    clock.now -= 86400
    allowance.spend("ann", 1)


def test_chunks_of_an_ordinary_size_take_nothing_from_an_allowance(service, clock):
    ann = service.user("ann")
    ingest = ann.open("obs", NEW)
    spender = allowances.Allowances(service.catalog, Limits().history_bytes)
    spender.spend("ann", Limits().history_bytes)
    with serving(create_app(service.catalog, service.store, TOKEN)) as other:
        with pytest.raises(BusyError):
            impatient(other, ann).open("another", NEW)
        impatient(other, ann).put_chunk(ingest, 0, Simulation("standin", 1, **LARGER).chunk(0))


def test_a_request_that_is_refused_for_its_allowance_leaves_nothing_in_the_store(tmp_path, clock):
    with running_service(tmp_path, Limits(history_bytes=1)) as service:
        ann = impatient(service.url, service.user("ann"))
        new = NEW.model_copy(update={"contents": SIMULATION.contents})
        with pytest.raises(BusyError):
            for number in range(100):
                before = service.contents()
                ann.open(f"obs{number}", new)
        assert service.contents() == before


@pytest.mark.parametrize("full", ["catalog", "allowance"])
def test_a_user_who_may_write_nothing_else_can_revoke_a_token(service, clock, monkeypatch, full):
    ann, users = impatient(service.url, service.user("ann")), Users(service.catalog)
    stolen, text = users.issue("ann", "stolen")
    if full == "catalog":
        monkeypatch.setattr(fencing, "is_nearly_full", lambda _: True)
    else:
        size = Limits().history_bytes
        allowances.Allowances(service.catalog, size).spend("ann", size)
    with pytest.raises(BusyError):
        ann.open("more", NEW)
    ann.users.revoke("ann", stolen.id)
    user, version = users.find_versioned("ann")
    ann.users.revoke("ann", stolen.id)
    assert not user.holds(text) and users.find_versioned("ann")[1] == version


def test_a_flood_of_fences_cannot_use_up_a_nearly_full_catalog(tmp_path, clock, monkeypatch):
    monkeypatch.setattr(fencing, "FENCES_WHEN_FULL", 32)
    with running_service(tmp_path, Limits()) as service:
        ann, bob = (impatient(service.url, service.user(name)) for name in ("ann", "bob"))

        def take(client, count):
            for number in range(count):
                client.connection.request("POST", f"/fences?path=/runs/{number}")

        take(ann, 60)
        monkeypatch.setattr(fencing, "is_nearly_full", lambda _: True)
        with pytest.raises(BusyError, match="written too much"):
            take(ann, 60)
        take(bob, 30), take(impatient(service.url, service.client), 60)
        clock.now += 60
        take(ann, 1)


@contextmanager
def service_on_a_small_etcd(folder):
    port = reserve_port()
    member = Member(HOST, port, port + 10000, 0, make_keys(folder))
    quota = f"--quota-backend-bytes={QUOTA}"
    with (folder / "log").open("wb") as log:
        server = member.start(folder / "etcd", [member.peer_url], quota, stderr=log)
    try:
        wait_until(member.has_quorum)
        catalog, store = open_catalog(etcd_url([member])), open_store(folder / "store")
        with serving(create_app(catalog, store, TOKEN)) as url, Client(url, TOKEN) as client:
            service = Service(url, catalog, store, None, client)
            service.add_node(), service.simulate()
            yield service, member
    finally:
        server.kill()
        server.wait()


def test_an_admin_can_cancel_and_delete_when_history_has_filled_etcd(tmp_path):
    with service_on_a_small_etcd(tmp_path) as (service, member):
        run = service.client.invert("obs", SIMULATION.image).id
        before = service.catalog.get("observations/obs")

        def fill():
            with suppress(httpx.HTTPError):
                member.call("kv/put", key="anVuaw==", value="A" * MIB)
            return member.call("maintenance/alarm").get("alarms")

        wait_until(fill)
        assert service.client.cancel(run).state == "cancelled"
        service.client.delete_run(run)
        assert not member.call("maintenance/alarm").get("alarms")
        assert service.catalog.get("observations/obs") == before


def test_users_leave_room_in_etcd_for_an_admin(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd_space, "MEASURE_SECONDS", 0)
    monkeypatch.setattr(etcd_space, "RESERVE", 3 / 4)  # so that the test need not fill it closely
    with service_on_a_small_etcd(tmp_path) as (service, _):
        ann = impatient(service.url, service.user("ann"))
        runs = [ann.invert("obs", SIMULATION.image).id for _ in range(2)]
        for number in range(5):
            service.catalog.commit({}, {f"records/{number}": bytes(MIB)})
        wait_until(service.catalog.is_nearly_full)
        with pytest.raises(BusyError, match="nearly full"):
            ann.open("more", NEW)
        for client, run in zip((service.client, ann), runs, strict=True):
            assert client.cancel(run).state == "cancelled"
            client.delete_run(run)


def test_receipts_leave_room_in_etcd_for_an_admin(tmp_path, monkeypatch):
    """They are not history, so nothing could discard them once etcd took no more commits."""
    monkeypatch.setattr(etcd_space, "MEASURE_SECONDS", 0)
    monkeypatch.setattr(etcd_space, "RESERVE", 3 / 2)  # so that the test need not fill it closely
    with service_on_a_small_etcd(tmp_path) as (service, _):
        runs, id = Runs(service.catalog, service.store), "run"
        service.client.submit(id, NewRegroup(owner="ann", observation="obs", name="copy"))
        fenced = FencedRun(runs, runs.get(id), service.catalog.commit({}, {"leader": b""}))
        receipt = Receipt(Tally(), Ref("key", 1, "checksum"))
        fenced.name_receipts({0: receipt}, 0.1)
        for number in range(5):
            service.catalog.commit({}, {f"records/{number}": bytes(MIB)})
        wait_until(lambda: service.catalog.is_nearly_full(0.5))
        with pytest.raises(UnavailableError, match="nearly full"):
            fenced.name_receipts({1: receipt}, 0.2)
        assert len(service.catalog.versions("predicted/")) == 1
        assert "wait for room" in service.client.cancel(id).warnings[-1]
        with pytest.raises(RunEndedError):
            fenced.name_receipts({1: receipt}, 0.2)
