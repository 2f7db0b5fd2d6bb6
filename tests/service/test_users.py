import re
import shutil
import time
from contextlib import ExitStack, nullcontext
from dataclasses import replace
from functools import partial
from itertools import product
from types import SimpleNamespace

import numpy as np
import pytest

from skyfacet.admission import submission as admission
from skyfacet.admission.following import room as following_room
from skyfacet.admission.submission import submit
from skyfacet.api.schemas import BusyError, NewDelivery, NewGains, NewInvert, NewModel, NewSelfcal
from skyfacet.api.user_schemas import UserSettings
from skyfacet.client import Client, RunOptions
from skyfacet.client.models import Model, upload_model
from skyfacet.data.merging import FileSetDescription, SourceFile
from skyfacet.data.solutions import SolutionAxes
from skyfacet.errors import (
    BadInputError,
    ConflictError,
    ForbiddenError,
    UnauthorisedError,
    UnavailableError,
)
from skyfacet.formats.ms import write_simulation
from skyfacet.science.deconvolution import Cleaning
from skyfacet.service.access import callers
from skyfacet.service.app import create_app
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.service.routes.observations import _upload_check
from skyfacet.service.server import serving
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.observations import Observations
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.space.extending import extend_grant
from skyfacet.state.space.quotas import StorageUsage
from skyfacet.state.space.room import read_account
from skyfacet.store import Health, checksum, directory
from skyfacet.workflows import workflow_of
from skyfacet.workflows.least_room import least_bytes
from tests.service.test_intents import before_commit_of
from tests.support.plans import new_epoch
from tests.support.service import NEW, SIMULATION, SMALL, TOKEN, running_service

IMAGE = SIMULATION.image
DELIVERY = NewDelivery(
    fingerprint="f",
    description=FileSetDescription(
        SIMULATION.pointing, SIMULATION.contents, (SourceFile("a", "a", 1),)
    ),
)
HARMLESS = {"/plans", "/plans/cube", "/plans/selfcal", "/runs/{id}/verify", "/fences"}


def test_a_user_owns_what_they_make_whatever_name_they_give(service):
    service.add_node()
    ann = service.user("ann")
    ann.owner = "bob"
    assert ann.simulate("standin", "obs", options=SMALL).owner == "ann"
    assert ann.invert("obs", IMAGE).owner == ann.users.me().name == "ann"
    assert service.client.invert("obs", IMAGE).owner == "tester"


def test_nobody_but_an_admin_changes_what_is_anothers(service):
    service.add_node()
    ann, bob = service.user("ann"), service.user("bob")
    sealed, opened = ann.simulate("standin", "obs", options=SMALL), ann.open("open", NEW)
    ann.put_chunk(opened, 0, SIMULATION.chunk(0))
    run, ended = ann.invert("obs", IMAGE).id, ann.cancel(ann.invert("obs", IMAGE).id).id
    model = upload_model(ann, Model(IMAGE, SIMULATION.model), SIMULATION.pointing, None)
    pixels = np.ones((IMAGE.size, IMAGE.size), "<f4").data
    ann.add_tile("begun", IMAGE.size, "float32", [pixels])
    tiles = {"tile": IMAGE.size, "dtype": "float32", "tiles": [checksum(pixels)]}
    new_model = NewModel(geometry=IMAGE, pointing=SIMULATION.pointing, **tiles)
    axes = SolutionAxes(((0.0, 0.0),), (0.0, 1.0), (1.0, 2.0), ("A",))
    new_gains = NewGains(axes=axes, tile=tiles["tile"], tiles=[None])
    token = ann.users.tokens("ann")[0].id
    before = service.contents()
    attacks = {
        "POST /runs/{id}/cancel": lambda: bob.cancel(run),
        "POST /runs/{id}/pause": lambda: bob.pause(run),
        "POST /runs/{id}/resume": lambda: bob.resume(run),
        "POST /runs/{id}/prioritise": lambda: bob.prioritise(run, "low"),
        "DELETE /runs/{id}": lambda: bob.delete_run(ended),
        "PUT /runs/{id}": lambda: bob.submit(
            run, NewInvert(owner="ann", observation="obs", image=IMAGE)
        ),
        "PUT /observations/{name}": lambda: bob.open("open", NEW),
        "PUT /observations/{name}/streamed": lambda: bob.simulate(
            "standin", "open", options=SMALL, streamed=True
        ),
        "PUT /observations/{name}/chunks/{index}": lambda: bob.put_chunk(
            opened, 1, SIMULATION.chunk(1)
        ),
        "PUT /observations/{name}/chunks": lambda: bob.put_chunks(opened, {1: SIMULATION.chunk(1)}),
        "PUT /observations/{name}/senders/{sender}": lambda: bob.declare(opened, 0, DELIVERY),
        "POST /observations/{name}/seal": lambda: bob.seal(opened, 1),
        "DELETE /observations/{name}": lambda: bob.abandon("open"),
        "DELETE /observations/{name}/sealed": lambda: bob.delete_observation(sealed),
        "POST /models/{model}/tiles": lambda: bob.add_tile(
            "begun", IMAGE.size, "float32", [pixels]
        ),
        "PUT /models/{model}": lambda: bob.commit_model("begun", new_model),
        "PUT /models/{model}/gains": lambda: bob.commit_gains("begun", new_gains),
        "DELETE /models/{model}": lambda: bob.delete_model(model),
        "PUT /nodes/{name}/drain": lambda: bob.drain("node0", force=True),
        "DELETE /nodes/{name}/drain": lambda: bob.undrain("node0"),
        "PUT /users/{name}": lambda: bob.users.add("eve"),
        "PATCH /users/{name}": lambda: bob.users.change("bob", UserSettings(admin=True)),
        "DELETE /users/{name}": lambda: bob.users.remove("ann"),
        "POST /users/{name}/tokens": lambda: bob.users.issue("ann"),
        "DELETE /users/{name}/tokens/{id}": lambda: bob.users.revoke("ann", token),
    }
    paths = service.http.get("/openapi.json").json()["paths"]
    changing = {
        f"{method.upper()} {path}"
        for path in paths.keys() - HARMLESS
        for method in paths[path].keys() - {"get"}
    }
    assert changing == attacks.keys()
    others = [
        lambda: bob.add_tile(run, IMAGE.size, "float32", [pixels]),  # to pass for its image
        lambda: bob.invert("obs", IMAGE, RunOptions(priority="urgent")),
        lambda: ann.prioritise(run, "urgent"),
    ]
    for attack in [*attacks.values(), *others]:
        with pytest.raises((ForbiddenError, ConflictError), match=r"belongs|admin|new id|name"):
            attack()
    assert service.contents() == before
    assert bob.status(run).owner == "ann"
    assert service.user("root", admin=True).cancel(run).state == "cancelled"


def test_no_token_is_stored_or_listed(service):
    service.user("ann")
    secret = service.client.users.issue("ann", "laptop").token.partition("~")[2]
    assert not any(secret.encode() in entry.value for entry in service.catalog.scan("").values())
    listed = service.http.get("/users/ann/tokens").text + service.http.get("/users").text
    assert "laptop" in listed
    assert not re.search(f"{secret}|[0-9a-f]{{64}}", listed)


def test_a_revocation_reaches_every_api_within_the_bound(service, monkeypatch):
    monkeypatch.setattr(callers, "TRUST_SECONDS", 0.3)
    service.user("ann")
    lost, kept = (service.client.users.issue("ann") for _ in range(2))
    with serving(create_app(service.catalog, service.store, TOKEN)) as other:
        thief, ann = Client(other, lost.token), Client(other, kept.token)
        assert thief.users.me().name == "ann"
        service.client.users.revoke("ann", lost.id)
        with pytest.raises(UnauthorisedError):  # even in the time that is left
            thief.users.issue("ann")
        time.sleep(callers.TRUST_SECONDS)
        with pytest.raises(UnauthorisedError):
            thief.runs()
        assert ann.runs() == []
        service.client.users.remove("ann")
        time.sleep(callers.TRUST_SECONDS)
        with pytest.raises(UnauthorisedError):
            ann.runs()


def test_a_users_chunk_costs_no_more_catalog_calls_than_the_clusters(service, monkeypatch):
    monkeypatch.setattr(callers, "TRUST_SECONDS", 600)
    counts, get = [], service.catalog.get
    for name, client in {"a": service.client, "b": service.user("ann")}.items():
        opened, keys = client.open(name, NEW), []
        with monkeypatch.context() as patch:
            patch.setattr(service.catalog, "get", lambda key, to=keys: to.append(key) or get(key))
            client.put_chunk(opened, 0, SIMULATION.chunk(0))
        counts.append(len(keys))
    assert counts == [1, 1]


def test_neither_one_user_nor_a_few_can_fill_the_queue_for_the_rest(tmp_path):
    with running_service(tmp_path, Limits(queued_runs=3)) as service:
        service.add_node()
        service.simulate()
        users = service.user("ann", max_runs=2), service.user("bob"), service.user("cyd")
        for client, allowed in zip(users, (2, 1, 1), strict=True):
            client.connection.patience = 0
            for _ in range(allowed):
                client.invert("obs", IMAGE)
            with pytest.raises(BusyError):
                client.invert("obs", IMAGE)


def test_a_quota_stops_an_ingest_but_keeps_it_and_deleting_makes_room(service):
    service.add_node()
    size, image_size = 8 * SIMULATION.visibilities, 4 * IMAGE.size**2
    ann = service.user("ann", max_bytes=size // 2)
    opened = ann.open("obs", NEW)
    with pytest.raises(ForbiddenError):
        for index in range(SIMULATION.chunk_count):
            ann.put_chunk(opened, index, SIMULATION.chunk(index))
    assert 0 < ann.users.holdings()["ann"] <= size // 2
    assert ann.received("obs") == list(range(index))
    ann.abandon("obs")

    service.simulate()
    bob = service.user("bob", max_bytes=3 * image_size // 2)
    first = bob.invert("obs", IMAGE)
    with pytest.raises(ForbiddenError):
        bob.invert("obs", IMAGE)
    bob.cancel(first.id)
    bob.invert("obs", IMAGE)
    held = bob.users.holdings()
    assert image_size < held["bob"] < 3 * image_size // 2  # its records count too
    keys = service.store.keys(f"observations/{bob.observation('obs').id}/")
    stored = sum(len(service.store.get(key)) for key in keys)
    assert held["tester"] == pytest.approx(stored, rel=0.01)


@pytest.mark.parametrize(("first", "second"), [("obs", "obs.Q"), ("obs.V", "obs"), ("a.U", "a.Q")])
@pytest.mark.parametrize("streamed", [False, True])
def test_the_names_of_stokes_parameters_are_kept_for_one_owner(service, first, second, streamed):
    ann, bob = service.user("ann"), service.user("bob")
    ann.simulate("standin", first, options=SMALL)
    with pytest.raises(ConflictError, match="kept for ann"):
        bob.simulate("standin", second, options=SMALL, streamed=streamed)
    ann.simulate("standin", second, options=SMALL, streamed=streamed)


@pytest.mark.parametrize(("owner", "same_source"), [("bob", True), ("ann", False)])
def test_stokes_q_of_another_owner_or_source_is_never_taken(service, owner, same_source):
    """As after a race for the names, or after NAME was deleted and used again."""
    ann = service.user("ann")
    own = ann.simulate("standin", "obs", options=SMALL)
    pointing, source = replace(own.pointing, stokes="Q"), own.fingerprint if same_source else "old"
    Observations(service.catalog, service.store).open("obs.Q", owner, pointing, source)
    with pytest.raises(ConflictError, match="another owner or source"):
        ann.invert("obs", IMAGE, stokes="Q")


@pytest.fixture(params=["measured", "stated"])
def free_bytes(service, tmp_path, monkeypatch, request):
    """Make the store one of 4 MiB, and give a function that tells what is free.

    It tells its free space as a folder does, or else only a capacity, as S3 does.
    """
    if request.param == "stated":
        monkeypatch.setattr(service.store, "health", lambda: Health(capacity_bytes=2**22))
        files = partial((tmp_path / "store").rglob, "*")
        return lambda: 2**22 - sum(each.stat().st_size for each in files() if each.is_file())

    def small_disk(_):
        used = sum(path.stat().st_size for path in (tmp_path / "store").rglob("*"))
        return disk._replace(total=2**40, free=directory.SLACK_BYTES + 2**22 - used)

    disk = shutil.disk_usage(tmp_path)
    monkeypatch.setattr(shutil, "disk_usage", small_disk)
    return lambda: service.store.health().free_bytes


@pytest.mark.parametrize("quota", [2**20, None])
def test_one_user_cannot_fill_the_store_for_the_others(service, free_bytes, quota):
    chunk = SIMULATION.chunk(0)
    hog, ann = service.user("hog", max_bytes=quota), service.user("ann", max_bytes=2**20)
    large, small = (
        client.open(name, NEW.model_copy(update={"owner": name}))
        for name, client in (("hog", hog), ("ann", ann))
    )
    hog.connection.patience = ann.connection.patience = 0
    with pytest.raises((ForbiddenError, UnavailableError), match=r"no room|is full"):
        for index in range(1000):
            hog.put_chunk(large, index, chunk)
    ann.put_chunk(small, 0, chunk)


@pytest.mark.parametrize("kind", ["invert", "regroup"])
@pytest.mark.parametrize("admin", [False, True])
def test_an_upload_never_takes_the_room_of_an_accepted_run(service, free_bytes, kind, admin):
    service.add_node()
    source, ann, hog = service.simulate(), service.user("ann"), service.user("hog", admin=admin)
    if kind == "invert":
        run, needed = ann.invert("obs", replace(IMAGE, size=512, pixel=IMAGE.pixel / 4)), 4 * 512**2
    else:
        run, needed = ann.regroup("obs", "copy"), 2 * 8 * source.accepted.visibilities
    large, chunk, hog.connection.patience = hog.open("large", NEW), SIMULATION.chunk(0), 0
    with pytest.raises(UnavailableError, match="kept for queued runs"):
        for index in range(1000):
            hog.put_chunk(large, index, chunk)
    assert index and free_bytes() > needed
    hog.put_chunk(large, 0, chunk)  # a repeat needs no room
    ann.cancel(run.id)
    hog.put_chunk(large, index, chunk)


def following(service, size: int):
    image = replace(IMAGE, size=size, pixel=IMAGE.pixel * IMAGE.size / size)
    new = NewInvert(owner="tester", observation="obs", image=image, follow=True)
    return service.client.submit("run", new)


@pytest.fixture
def clock(monkeypatch):
    """The clock by which an ingest stands still. It moves only when a test sets `now`."""
    clock = SimpleNamespace(now=0.0, time=lambda: clock.now)
    monkeypatch.setattr(following_room, "time", clock)
    return clock


def fill(client: Client, observation) -> int:
    """Upload chunks until one is refused, and return how many there are."""
    client.connection.patience = 0
    with pytest.raises(UnavailableError, match="kept for queued runs"):
        for index in range(1000):
            client.put_chunk(observation, index, SIMULATION.chunk(0))
    return index


def test_an_ingest_is_not_held_back_by_the_room_of_a_run_that_awaits_it(service, free_bytes, clock):
    service.add_node()
    client, chunk = service.client, SIMULATION.chunk(0)
    followed, other = client.open("obs", NEW), client.open("other", NEW)
    assert not following(service, 256).warnings
    client.connection.patience = 0
    with pytest.raises(UnavailableError, match="kept for queued runs"):
        for index in range(1000):
            client.put_chunk(other, index, chunk)
    client.put_chunk(followed, 0, chunk)


@pytest.mark.parametrize(("name", "waits"), [("obs.Q", 0), ("band2", 1), ("band2", -100)])
def test_nor_is_an_ingest_that_is_sent_in_step_with_it(service, free_bytes, clock, name, waits):
    service.add_node()
    client, runs = service.client, Runs(service.catalog, service.store)
    _, sibling = client.open("obs", NEW), client.open(name, NEW)
    assert not following(service, 256).warnings
    fill(client, sibling)
    clock.now += waits * following_room.STILL_SECONDS
    fill(client, sibling)
    assert runs.get("run").drops_batches and 4 * 256**2 < free_bytes() < 3 * 4 * 256**2


@pytest.mark.parametrize("sender", ["its own", "another user", "an admin"])
def test_an_unrelated_ingest_leaves_a_follower_its_room(service, free_bytes, clock, sender):
    service.add_node()
    client, runs = service.client, Runs(service.catalog, service.store)
    followed, chunk = client.open("obs", NEW), SIMULATION.chunk(0)
    hog = client if sender == "its own" else service.user("hog", admin=sender == "an admin")
    other = hog.open("other", NEW if hog is client else NEW.model_copy(update={"owner": "hog"}))
    assert not following(service, 256).warnings
    for index in range(3):
        fill(hog, other)
        assert not runs.get("run").drops_batches
        if sender == "its own":  # whose followed ingest goes on meanwhile
            body = b"".join(encode_chunk(chunk))
            Observations(service.catalog, service.store).accept_several(
                "obs", [index], body, followed.id
            )
        clock.now += following_room.STILL_SECONDS
    clock.now += following_room.STILL_SECONDS_IF_ANOTHERS
    fill(hog, other)
    assert runs.get("run").drops_batches == (sender == "an admin")


def test_an_ingest_that_is_sent_in_step_waits_only_once(service, free_bytes, clock):
    service.add_node()
    client = service.client
    both = client.open("band2", NEW), client.open("obs", NEW)
    following(service, 256)
    first = fill(client, both[0])
    clock.now += following_room.STILL_SECONDS
    for index, each in product(range(first, first + 4), both):
        client.put_chunk(each, index, SIMULATION.chunk(0))
    assert len(client.received("obs")) == 4


def test_an_ingest_that_merely_rests_leaves_its_follower_its_room(service, free_bytes, clock):
    service.add_node()
    client, image = service.client, replace(IMAGE, size=512, pixel=IMAGE.pixel / 4)
    archive, _ = client.open("archive", NEW), client.open("obs", NEW)
    new = NewInvert(owner="x", observation="obs", image=image, psf=True, follow=True)
    client.submit("run", new)
    for rest in 60, 86400, 0:
        refused = fill(client, archive)
        clock.now += rest
    assert free_bytes() > 8 * 512**2
    with pytest.raises(UnavailableError, match="Run run keeps room until obs is sealed"):
        client.put_chunk(archive, refused, SIMULATION.chunk(0))
    client.cancel("run")
    client.put_chunk(archive, refused, SIMULATION.chunk(0))


def test_the_room_of_dropped_batches_goes_only_to_their_ingest(service, free_bytes, clock):
    service.add_node()
    client = service.client
    followed, archive = client.open("obs", NEW), client.open("archive", NEW)
    following(service, 256)
    before = fill(client, archive)
    for index in range(12):
        client.put_chunk(followed, index, SIMULATION.chunk(0))
    assert fill(client, archive) <= before + 1


def test_that_room_is_used_up_before_any_that_another_follower_needs(service, free_bytes, clock):
    service.add_node()
    client, runs = service.client, Runs(service.catalog, service.store)
    followed, archive = client.open("obs", NEW), client.open("archive", NEW)
    image = replace(IMAGE, size=448, pixel=IMAGE.pixel / 4)
    new = NewInvert(owner="x", observation="obs", image=image, psf=True, follow=True)
    client.submit("larger", new)
    assert not following(service, 160).warnings
    fill(client, archive)
    for index in range(4):
        client.put_chunk(followed, index, SIMULATION.chunk(0))
    assert runs.get("run").drops_batches and runs.get("larger").room_bytes is None


def test_a_follower_gives_its_ingest_no_more_than_that_lacks(service, free_bytes, clock):
    service.add_node()
    ann, runs = service.user("ann"), Runs(service.catalog, service.store)
    followed, archive = ann.open("obs", NEW), service.client.open("archive", NEW)
    image = replace(IMAGE, size=512, pixel=IMAGE.pixel / 4)
    ann.submit("run", NewInvert(owner="ann", observation="obs", image=image, psf=True, follow=True))
    before, ann.connection.patience = fill(service.client, archive), 0
    for index in range(3):
        ann.put_chunk(followed, index, SIMULATION.chunk(0))
        assert fill(service.client, archive) <= before + 1
    sent = 3 * len(b"".join(encode_chunk(SIMULATION.chunk(0))))
    assert 0 < 8 * 512**2 - runs.get("run").room_bytes <= 1.2 * sent


def test_a_run_makes_no_batches_that_would_take_the_room_of_its_ingest(service, free_bytes):
    service.add_node()
    empty = free_bytes()
    service.simulate(shard=(0, 2))
    half = empty - free_bytes()
    size = 2 * int(((free_bytes() - half / 2) / 36) ** 0.5 / 2)  # nine such images fit by now
    run = following(service, size)
    assert "lacks room for batches" in run.warnings[0] and run.stored_bytes == 4 * size**2


def test_a_run_is_refused_if_its_result_would_not_fit_beside_those_accepted(service, free_bytes):
    service.add_node()
    service.simulate(streamed=True)
    ann, image = service.user("ann"), replace(IMAGE, size=768, pixel=IMAGE.pixel / 6)
    ann.connection.patience = 0
    first = ann.invert("obs", image)
    before = service.contents()
    with pytest.raises(UnavailableError, match="no room"):
        ann.invert("obs", image)
    assert service.contents() == before
    ann.cancel(first.id)
    ann.invert("obs", image)


@pytest.mark.parametrize("first_fails", [False, True])
def test_uploads_at_once_do_not_pass_their_owners_quota(service, first_fails):
    context, ann = Context(service.catalog, service.store, Limits()), User("ann", max_bytes=10**6)
    service.user("ann").open("obs", NEW)
    authorise = _upload_check(context, ann, "obs", [0])
    with ExitStack() as first:
        authorise(640_000, first)
        with pytest.raises(UnavailableError, match="held for your other requests"):
            authorise(640_000, ExitStack())
        if not first_fails:
            context.models.accept("model", 400, "float32", bytes(640_000), ann)
    with nullcontext() if first_fails else pytest.raises(ForbiddenError, match="that you may"):
        authorise(640_000, ExitStack())


@pytest.mark.parametrize("error", [ForbiddenError, BadInputError, KeyboardInterrupt])
def test_a_model_that_is_refused_half_way_holds_no_quota(service, monkeypatch, error):
    monkeypatch.setattr("skyfacet.client.models.LARGEST_TILE", 128)
    monkeypatch.setattr("skyfacet.client.models._TILES_AT_ONCE", 1)
    context, pixels = Context(service.catalog, service.store, Limits()), np.ones((256, 256))
    pixels[::128, ::128] = [[2, 3], [4, np.nan]]
    ann = service.user("ann", max_bytes=150_000 if error is ForbiddenError else None)
    model = Model(replace(IMAGE, size=256), lambda y, x: pixels[y, x])

    def progress(*_: object) -> None:
        if error is KeyboardInterrupt and context.models.claims():
            raise error

    with pytest.raises(error):
        upload_model(ann, model, SIMULATION.pointing, progress)
    [id] = context.models.claims()
    assert context.deletion.list_deleted_folders() == [f"models/{id}/"]
    ann.add_tile(id, 8, "float32", [bytes(256)])  # as one that was on its way would
    assert context.holdings.count()["ann"].store == 0


def test_runs_that_are_planned_at_once_do_not_pass_their_owners_limit(service, monkeypatch):
    service.add_node()
    service.simulate(streamed=True)
    context, ann = Context(service.catalog, service.store, Limits()), User("ann", max_runs=1)
    new, plan = NewInvert(owner="ann", observation="obs", image=IMAGE), admission.quick_submission

    def overtaken(*arguments):
        monkeypatch.setattr(admission, "quick_submission", plan)
        admission.submit(context, "second", new, ann)
        return plan(*arguments)

    monkeypatch.setattr(admission, "quick_submission", overtaken)
    with pytest.raises(UnavailableError, match="may queue 1 runs"):
        admission.submit(context, "first", new, ann)


def test_a_started_run_needs_no_room_for_the_padding_that_it_has_stored(service, free_bytes):
    service.add_node()
    service.simulate(streamed=True)
    context = Context(service.catalog, service.store, Limits())
    run = context.runs.get(service.client.invert("obs", IMAGE).id)
    agenda = replace(run.agenda, held_bytes=10 * free_bytes(), step_bytes=free_bytes() // 2)
    run = replace(run, agenda=agenda, started=1.0, padding=0.2)
    assert context.room.grant(run, CLUSTER, agenda.needed_bytes)[0] == agenda.needed_bytes


def test_a_run_that_leaves_little_to_spare_is_accepted(service, free_bytes):
    service.add_node()
    service.simulate(streamed=True)
    service.client.connection.patience = 0
    run = service.client.invert("obs", replace(IMAGE, size=960, pixel=IMAGE.pixel / 8))
    assert 0.85 < run.stored_bytes / free_bytes() < 1


def test_an_admin_may_try_a_run_that_may_end_early_but_not_one_that_cannot_fit(service, free_bytes):
    service.add_node()
    service.simulate(streamed=True)
    admin, ann = service.client, service.user("ann")
    admin.connection.patience = ann.connection.patience = 0
    with pytest.raises(UnavailableError, match="no room"):
        admin.invert("obs", replace(IMAGE, size=2048, pixel=IMAGE.pixel / 16))
    with pytest.raises(UnavailableError, match="no room"):  # although either image would fit
        admin.invert("obs", replace(IMAGE, size=768, pixel=IMAGE.pixel / 6), psf=True)
    with pytest.raises(UnavailableError, match="no room"):  # for the mean of its sub-bands
        admin.invert("obs", replace(IMAGE, size=640, pixel=IMAGE.pixel / 5), channels_out=2)
    image = replace(IMAGE, size=448, pixel=IMAGE.pixel / 4)
    deep = NewInvert(
        owner="ann", observation="obs", image=image, cleaning=Cleaning(niter=1000, spectral_terms=1)
    )
    with pytest.raises(UnavailableError, match="no room"):
        ann.submit("anns", deep)
    assert admin.submit("run", deep).stored_bytes > free_bytes()
    assert read_account(Runs(service.catalog, service.store)).spare() >= 0


@pytest.mark.parametrize("size", [576, 512], ids=["no restored image", "no residual"])
def test_nor_may_an_admin_try_a_clean_that_would_not_fit_if_it_ended_at_once(
    service, free_bytes, size
):
    service.add_node()
    service.simulate(streamed=True)
    image, service.client.connection.patience = replace(IMAGE, size=size, pixel=IMAGE.pixel / 5), 0
    with pytest.raises(UnavailableError, match="no room"):
        service.client.invert("obs", image, cleaning=Cleaning(niter=1000, spectral_terms=1))


def test_nor_one_that_has_no_room_for_a_model_of_one_tile(service, free_bytes):
    service.add_node()
    service.simulate(streamed=True)
    image, service.client.connection.patience = replace(IMAGE, size=460, pixel=IMAGE.pixel / 4), 0
    cleaning = Cleaning(niter=2, spectral_terms=1)
    with pytest.raises(UnavailableError, match="no room"):
        service.client.invert("obs", image, cleaning=cleaning, options=RunOptions(facets=1))


@pytest.mark.parametrize("kind", ["cube", "selfcal"])
def test_a_step_needs_its_room_beside_the_earlier_ones_images(service, kind):
    service.add_node()
    service.simulate(streamed=True)
    common = {"owner": "ann", "observation": "obs", "image": IMAGE}
    cube = NewInvert(**common, channels_out=4, cube=True, psf=True, common_beam=True)
    service.client.submit("run", cube if kind == "cube" else NewSelfcal(**common))
    run = Runs(service.catalog, service.store).get("run")
    workflow = workflow_of(service.store, run)
    steps = workflow.replay(()).forecast
    if kind == "cube":
        assert least_bytes(workflow, steps, {}) == run.stored_bytes
    else:
        images = (each for each in steps if each.name in ("psf", "dirty", "residual-1-1", "image"))
        assert least_bytes(workflow, steps, {}) >= sum(each.stored_bytes for each in images)


def test_such_a_run_leaves_others_the_room_that_it_does_not_need_yet(service, free_bytes):
    service.add_node()
    service.simulate(streamed=True)
    ann, image = service.user("ann"), replace(IMAGE, size=200, pixel=IMAGE.pixel / 2)
    deep = service.client.invert("obs", image, cleaning=Cleaning(niter=1000, spectral_terms=1))
    context = Context(service.catalog, service.store, Limits())
    new_epoch(service.catalog)
    fence = service.catalog.get("leader").version
    fenced = FencedRun(context.runs, context.runs.get(deep.id), fence)
    extend_grant(context.runs, context.room, fenced)  # as the coordinator does before any step
    ann.connection.patience = 0
    assert ann.invert("obs", replace(IMAGE, size=256)).stored_bytes < free_bytes() / 4


def test_an_ingest_and_its_follower_together_take_no_other_runs_room(service, free_bytes):
    service.add_node()
    service.simulate("anns", streamed=True)
    service.user("ann").invert("anns", replace(IMAGE, size=256, pixel=IMAGE.pixel / 2))
    client, runs = service.client, Runs(service.catalog, service.store)
    followed, client.connection.patience = client.open("obs", NEW), 0
    assert not following(service, 192).warnings
    with pytest.raises(UnavailableError, match="kept for queued runs"):
        for index in range(1000):
            client.put_chunk(followed, index, SIMULATION.chunk(0))
    results = 4 * (256**2 + 192**2)
    assert results < free_bytes() < 3 * results and runs.get("run").drops_batches


def test_a_run_that_waits_for_the_seal_has_room_kept_for_all_its_images(service, free_bytes):
    service.add_node()
    service.client.open("obs", NEW)
    planes = {"channels_out": 8, "psf": True, "follow": True}
    service.client.submit("run", NewInvert(owner="ann", observation="obs", image=IMAGE, **planes))
    assert read_account(Runs(service.catalog, service.store)).kept["run"] > 16 * 4 * IMAGE.size**2


def test_a_run_that_waits_for_the_seal_gives_room_back_to_its_ingest(service, free_bytes):
    service.add_node()
    client, image = service.client, replace(IMAGE, size=256, pixel=IMAGE.pixel / 2)
    followed, client.connection.patience = client.open("obs", NEW), 0
    planes = {"channels_out": 8, "follow": True}
    client.submit("run", NewInvert(owner="ann", observation="obs", image=image, **planes))
    with pytest.raises(UnavailableError, match="kept for queued runs"):
        for index in range(1000):
            client.put_chunk(followed, index, SIMULATION.chunk(0))
    assert 1 < free_bytes() / (4 * 256**2) < 4


def test_of_two_runs_that_are_submitted_at_once_only_one_gets_the_last_room(service, free_bytes):
    service.add_node()
    service.simulate(streamed=True)
    ann, image = service.user("ann"), replace(IMAGE, size=768, pixel=IMAGE.pixel / 6)
    other_node, ann.connection.patience = Context(service.catalog, service.store, Limits()), 0
    rival = NewInvert(owner="bob", observation="obs", image=image)
    before_commit_of(service, "runs/", lambda: submit(other_node, "bobs", rival, User("bob")))
    with pytest.raises(UnavailableError, match="no room"):
        ann.invert("obs", image)
    assert [run.id for run in ann.runs()] == ["bobs"]


def test_a_user_whose_quota_is_full_may_repeat_an_ingest(service, tmp_path, monkeypatch):
    write_simulation(SIMULATION, path := tmp_path / "obs.ms")
    ann = service.user("ann", max_bytes=2**40)
    sealed = ann.ingest(path, "obs")
    ann.put_chunk(opened := ann.open("other", NEW), 0, SIMULATION.chunk(0))
    monkeypatch.setattr(StorageUsage, "_refusal", lambda *_: "There is no room.")
    ann.put_chunk(opened, 0, SIMULATION.chunk(0))
    with pytest.raises(ForbiddenError):
        ann.put_chunk(opened, 1, SIMULATION.chunk(1))
    for key in list(service.store.keys(f"observations/{sealed.id}/chunks/")):
        service.store.delete(key)
    ann.ingest(path, "obs")
    assert ann.chunk("obs", 0).weight_sum


@pytest.mark.parametrize("is_committed", [False, True])
def test_a_regrouping_that_is_sent_again_is_charged_once(service, monkeypatch, is_committed):
    service.add_node()
    service.simulate()
    ann, submit = service.user("ann", max_bytes=2**40), Runs.submit

    def fail_once(*arguments):
        if is_committed:
            submit(*arguments)
        # There is room for one copy, and no second.
        held = "copy" in [each.name for each in Observations(service.catalog, service.store).all()]
        assert held == is_committed
        monkeypatch.setattr(StorageUsage, "_refusal", lambda *_: "No room." if held else None)
        monkeypatch.setattr(Runs, "submit", submit)
        raise UnavailableError("The store is away.", 0.0)

    monkeypatch.setattr(Runs, "submit", fail_once)
    assert ann.regroup("obs", "copy").state == "queued"


def test_a_regrouping_that_was_never_queued_keeps_no_name(service, monkeypatch):
    def fail(*_):
        raise UnavailableError("The catalog is away.", 0.0)

    service.add_node()
    service.simulate()
    request = {"kind": "regroup", "owner": "ann", "observation": "obs", "name": "copy"}
    with monkeypatch.context() as patch:
        patch.setattr(Runs, "_submission_preconditions", fail)
        assert service.http.put("/runs/first", json=request).status_code == 503
    assert service.http.put("/runs/second", json=request).status_code == 200


def test_a_regrouping_whose_name_is_taken_meanwhile_leaves_no_object(service, monkeypatch):
    def submit(*arguments, plain=Runs.submit):
        Observations(service.catalog, service.store).open("copy", "bob", SIMULATION.pointing, "x")
        return plain(*arguments)

    service.add_node()
    service.simulate()
    monkeypatch.setattr(Runs, "submit", submit)
    with pytest.raises(ConflictError, match="Another observation"):
        service.client.regroup("obs", "copy")
    assert not list(service.store.keys("runs/"))


def test_a_regrouping_whose_first_try_commits_while_it_is_planned_is_charged_once(
    service, monkeypatch
):
    def plan(context, work):
        submission = work()
        run, observations = submission.run, Observations(service.catalog, service.store)
        also = partial(observations.reservation, "copy", "ann", run.observation, run.id)
        Runs(service.catalog, service.store).submit(submission, also)
        monkeypatch.setattr(StorageUsage, "_refusal", lambda *_: "There is no room.")
        return submission

    service.add_node()
    service.simulate()
    ann = service.user("ann", max_bytes=2**40)
    monkeypatch.setattr(Context, "run_in_child_process", plan)
    assert ann.regroup("obs", "copy").state == "queued"
