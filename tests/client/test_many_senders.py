"""One observation from many files and many senders."""

import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from itertools import product

import httpx
import numpy as np
import pytest
from casacore.tables import table

from skyfacet.api.schemas import NewDelivery, NewObservation, NodeInfo
from skyfacet.client import Address, Client
from skyfacet.client.connection import BULK, Connection
from skyfacet.client.ingest import nearby_urls, open_files
from skyfacet.client.results import chunks_of_files
from skyfacet.data import ordering
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.ms import MeasurementSet, write_model_column
from tests.support.measurement_sets import Setup, all_chunks, build, edit, plain_stokes
from tests.support.service import TOKEN

BANDS = [Setup(np.linspace(low, low + 0.5e8, 6)) for low in (1.0e9, 1.1e9)]
ROWS = 60


@pytest.fixture
def files(tmp_path, monkeypatch):
    """Two sub-bands, each of which calls itself window 0, in two stretches of time."""
    monkeypatch.setattr(ordering, "MAX_BLOCK_ROWS", 25)
    paths = {}
    for (band, setup), stretch in product(enumerate(BANDS), range(2)):
        path = build(tmp_path / f"band{band}-time{stretch}.ms", [setup], rows=ROWS)
        with edit(path) as main:
            main.putcol("TIME", main.getcol("TIME") + 1000 * stretch)
            main.putcol("UVW", main.getcol("UVW") + stretch)
        paths[path] = setup
    return paths


def interrupt(*_):
    raise KeyboardInterrupt


def assert_whole(client, name, files, stokes="I"):
    """Each sample is there once, under its own file's row number, in a window of its own band."""
    observation, contents = client.observation(name), client.contents(name)
    assert observation.state == "sealed"
    assert observation.accepted.visibilities == len(files) * ROWS * 6
    assert observation.pointing.frequency == pytest.approx(1.075e9)
    assert observation.pointing.start == contents.times[0] == 5e9
    assert (len(contents.windows), len(contents.dumps)) == (2, 2 * ROWS)
    ranges = chunks_of_files(client, name, list(files), observation.accepted.chunks)
    for path, indices in ranges.items():
        found = {}
        for chunk in (client.chunk(name, index) for index in indices):
            where = chunk.sampling
            where.check_within(contents)
            weights = np.broadcast_to(chunk.weights, where.shape)
            for i, j in np.ndindex(where.shape):
                place = tuple(where.uvw[i]), where.frequencies[j]
                found[where.rows[i], j] = *place, chunk.visibilities[i, j], weights[i, j]
        assert found == plain_stokes(path, [files[path]], stokes=stokes)


def test_one_sender_with_many_files(service, files):
    service.client.ingest(list(files), "obs", processes=2)
    assert_whole(service.client, "obs", files)


def test_senders_with_their_own_files_resume_in_any_order_and_share_one_progress(service, files):
    client, paths, seen = service.client, list(files), []
    own = {0: paths[:1], 1: paths[3:], 2: paths[1:3]}

    def send(sender, progress=lambda done, total: seen.append(done / total)):
        recordings = [MeasurementSet(path, stokes="IV") for path in own[sender]]
        return client.ingest(recordings, "obs", sender=(sender, 3), progress=progress).state

    with pytest.raises(KeyboardInterrupt):
        send(1, interrupt)
    assert [send(2), send(0)] == ["open", "open"]
    with pytest.raises(ConflictError, match="lacks"):
        client.seal(opened := client.observation("obs"), total_of(client, opened))
    assert 2 / 3 < seen[-1] < 1
    assert send(1) == "sealed"
    assert seen[-1] == 1
    assert send(0) == "sealed"  # it may have been stopped just after its last chunk
    assert_whole(client, "obs", files)
    assert_whole(client, "obs.V", files, "V")
    assert client.contents("obs") == client.contents("obs.V")


def total_of(client, observation):
    return client.ingest_progress(observation).deliveries[-1].indices.stop


def test_shards_of_the_same_files(service, files):
    recordings = [MeasurementSet(path) for path in files]
    states = [service.client.ingest(recordings, "obs", shard=(i, 5)).state for i in (3, 0, 4, 1, 2)]
    assert states == ["open"] * 4 + ["sealed"]
    assert_whole(service.client, "obs", files)
    with pytest.raises(ConflictError, match="new name"):
        service.client.ingest(recordings[:3], "obs", shard=(0, 5))


def test_senders_that_declare_at_once_get_chunks_of_their_own(service, files):
    description, count = MeasurementSet(next(iter(files))).description, 12
    new = NewObservation(owner="a", pointing=description.pointing, fingerprint="f", senders=count)
    opened = service.client.open("obs", new)

    def declare(sender):
        file = replace(description.files[0], identity=str(sender), chunks=sender + 1)
        own = NewDelivery(fingerprint=str(sender), description=replace(description, files=(file,)))
        return service.client.declare(opened, sender, own).indices

    with ThreadPoolExecutor(8) as threads:
        ranges = list(threads.map(declare, [*range(count)] * 2))
    assert ranges[:count] == ranges[count:]
    assert sorted(index for each in ranges[:count] for index in each) == list(range(78))


def test_one_of_a_thousand_senders_allows_for_the_others_in_its_timeouts(service, files):
    class Wire(httpx.HTTPTransport):
        def handle_request(self, request):
            if request.url.path != "/health":
                waits.append(request.extensions["timeout"]["read"])
            return super().handle_request(request)

    waits = []
    with Client(service.url, TOKEN, transport=Wire()) as client:
        client.ingest(next(iter(files)), "obs", sender=(0, 1000), processes=1)
        assert min(waits) > 30
        client.observations()
    assert min(waits) == 3


def test_a_thousand_senders_that_start_together_void_no_fence_and_all_get_a_place(service, files):
    """Each has its own client. So that this machine's load decides nothing, none times out."""

    class Wire(httpx.HTTPTransport):
        def handle_request(self, request):
            request.extensions["timeout"] = dict.fromkeys(request.extensions["timeout"], 600)
            is_fence = request.url.path == "/fences"
            voiding.extend([request] * (is_fence and "shared" not in request.url.params))
            doubtful.append(request)
            response = super().handle_request(request)
            if response.status_code in (200, 412, 429):
                doubtful.remove(request)
            return response

    description, count = MeasurementSet(next(iter(files))).description, 1000
    voiding, doubtful = [], []
    new = NewObservation(owner="a", pointing=description.pointing, fingerprint="f", senders=count)
    together = threading.Barrier(count)

    def start(sender):
        file = replace(description.files[0], identity=str(sender), chunks=1)
        own = NewDelivery(fingerprint=str(sender), description=replace(description, files=(file,)))
        with Client(service.url, TOKEN, patience=600, transport=Wire(verify=False)) as client:
            together.wait(600)
            return client.declare(client.open("obs", new), sender, own).first_chunk

    with ThreadPoolExecutor(count) as threads:
        assert sorted(threads.map(start, range(count))) == list(range(count))
    assert doubtful or not voiding  # only a try that may yet take effect has to be voided


def test_an_observation_is_not_sealed_without_a_sender_who_has_not_begun(service, files):
    client, [first, *_] = service.client, files
    opened = client.ingest(first, "obs", sender=(1, 2))
    count = total_of(client, opened)
    with pytest.raises(ConflictError, match="starting with sender 0"):
        client.seal(opened, count)
    with pytest.raises(BadInputError, match="No sender has declared"):
        client.put_chunk(opened, count, all_chunks(MeasurementSet(first))[0])


def test_files_that_do_not_belong_are_refused(service, files, tmp_path):
    client, [first, second, *_] = service.client, files
    copy = shutil.copytree(first, tmp_path / "copy.ms")
    elsewhere = shutil.copytree(second, tmp_path / "elsewhere.ms")
    with edit(elsewhere, "FIELD") as fields:
        fields.putcell("PHASE_DIR", 0, np.array([[1.0 + 1e-9, -0.5]]))
    other_array = shutil.copytree(second, tmp_path / "other.ms")
    with edit(other_array) as main:
        main.putcell("ANTENNA2", 0, 20)
    client.ingest(first, "obs", sender=(0, 2))
    before = service.contents()
    faults = {copy: "counted twice", elsewhere: "phase centres", other_array: "different antennas"}
    for path, message in faults.items():
        with pytest.raises(BadInputError, match=message):
            client.ingest([first, path], "together")
        with pytest.raises(BadInputError, match=message):
            client.ingest(path, "obs", sender=(1, 2))
    with pytest.raises(ConflictError, match="began with other data"):
        client.ingest(second, "obs", sender=(0, 2))
    with pytest.raises(ConflictError, match="opened for 2 senders"):
        client.ingest(second, "obs", sender=(1, 3))
    assert service.contents() == before
    assert client.ingest(second, "obs", sender=(1, 2)).state == "sealed"


def test_each_file_is_known_again_after_it_is_moved_flagged_and_given_a_model(
    service, files, tmp_path
):
    client, paths = service.client, list(files)
    count = client.ingest(open_files(paths[:3]), "obs").accepted.chunks
    moved = paths[2].rename(tmp_path / "moved.ms")
    with edit(moved) as main:
        main.putcol("FLAG_ROW", np.ones(ROWS, bool))
    for _ in range(2):
        [indices] = chunks_of_files(client, "obs", [moved], count).values()
        chunks = [client.chunk("obs", index) for index in indices]
        write_model_column(moved, [(each.sampling, each.visibilities) for each in chunks])
    with table(str(moved), ack=False) as main:
        assert main.getcol("MODEL_DATA").any()
    with pytest.raises(BadInputError, match="none of the 3 files"):
        chunks_of_files(client, "obs", paths[3:], count)


def test_senders_keep_to_their_own_machine_only_when_every_machine_has_one():
    hosts = "127.0.0.1", "203.0.113.201", "203.0.113.202"  # of a range kept for documentation
    nodes = [NodeInfo.model_construct(host=host, url=f"http://{host}:1", cores=1) for host in hosts]
    leader = NodeInfo.model_construct(host="203.0.113.203", url="http://leader:1", cores=0)
    assert nearby_urls([*nodes, leader], senders=3) == (nodes[0].url,)
    assert nearby_urls(nodes, senders=2) == ()
    assert nearby_urls(nodes, senders=3) == (nodes[0].url,)

    asked, down = [], set()

    def answer(request):
        asked.append(request.url.host)
        if request.url.host in down:
            raise httpx.ConnectError("refused")
        return httpx.Response(204)

    address = Address(tuple(node.url for node in nodes), "token")
    connection = Connection(lambda: address, 1, httpx.MockTransport(answer))
    connection.preferred = (nodes[0].url,)
    for count in range(6):
        if count == 3:
            down.add(hosts[0])
        connection.request("PUT", "/", BULK)
    assert asked[:4] == [hosts[0]] * 4 and set(asked[4:]) == set(hosts[1:])
