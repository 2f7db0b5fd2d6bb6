from dataclasses import replace
from unittest.mock import Mock

import numpy as np
import pytest

from skyfacet.api.schemas import NewInvert, NewModel, NewPredict
from skyfacet.client import Cleaning, ImageGeometry
from skyfacet.client.models import Model
from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.planning.groups import ChunkGroups
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.state.runs import Runs
from skyfacet.store import checksum
from tests.support.service import NEW, SIMULATION, SMALL, running_service

IMAGE = SIMULATION.image
INVERT = NewInvert(owner="tester", observation="obs", image=IMAGE)
LONG_GONE = -1000


@pytest.fixture
def client(service):
    service.add_node()
    service.simulate()
    return service.client


def test_a_repeated_submit_is_one_run(client):
    first = client.submit("a", INVERT)
    assert (first.state, first.progress, first.owner) == ("queued", 0, "tester")
    assert client.submit("a", INVERT) == first
    with pytest.raises(ConflictError):
        client.submit("a", INVERT.model_copy(update={"image": replace(IMAGE, size=64)}))
    assert client.runs() == [first]


def test_an_unfinished_run_has_no_results(client):
    client.submit("a", INVERT)
    for ask in (client.manifest, client.image, client.open_image, lambda run: client.tile(run, 0)):
        with pytest.raises(ConflictError):
            ask("a")
    with pytest.raises(ConflictError):
        client.predict("obs", "a")
    assert client.verify("a")
    assert client.cancel("a").state == client.status("a").state == "cancelled"


def test_a_full_queue_refuses_new_runs_but_not_a_repeat(tmp_path):
    with running_service(tmp_path, Limits(queued_runs=1)) as service:
        service.add_node()
        service.simulate()

        def submit(id):
            return service.http.put(f"/runs/{id}", json=INVERT.model_dump())

        assert submit("a").status_code == submit("a").status_code == 200
        refusal = submit("b")
        assert (refusal.status_code, refusal.headers["Retry-After"]) == (429, "5")
        service.client.cancel("a")
        assert submit("b").status_code == 200


def test_refused_runs_store_nothing(service, client):
    client.open("unfinished", NEW)
    before = service.contents()
    with pytest.raises(BadInputError):
        client.invert("obs", ImageGeometry(2**18, 1e-7))
    with pytest.raises(NotFoundError):
        client.invert("nothing", IMAGE)
    with pytest.raises(ConflictError):
        client.invert("unfinished", IMAGE)
    with pytest.raises(NotFoundError):
        client.predict("obs", "nothing")
    odd = INVERT.model_dump() | {"image": {"size": 101, "pixel": 1e-6}}
    assert "use 102" in service.http.put("/runs/a", json=odd).json()["message"]
    assert service.contents() == before


def test_absent_nodes_are_no_reason_to_refuse_for_good(service):
    service.simulate()
    refusal = service.http.put("/runs/a", json=INVERT.model_dump())
    assert (refusal.status_code, refusal.headers["Retry-After"]) == (503, "1")
    large = ImageGeometry(2**15, IMAGE.pixel / 256)
    service.add_node("here")
    with pytest.raises(BadInputError):
        service.client.plan("obs", large)
    for index in range(15):
        service.add_node(f"away{index}", beat=LONG_GONE)
    assert [node.name for node in service.client.nodes()] == ["here"]
    assert service.client.invert("obs", large).state == "queued"


def test_the_service_checks_models_again(client):
    def commit(digest, dtype="float32", tile=IMAGE.size, pointing=SIMULATION.pointing):
        new = NewModel(geometry=IMAGE, pointing=pointing, tile=tile, dtype=dtype, tiles=[digest])
        client.commit_model("m", new)

    pixels = np.ones((IMAGE.size, IMAGE.size), "<f4")
    predict = NewPredict(owner="tester", observation="obs", model="m")
    for bad in (pixels * np.nan, pixels[1:]):
        with pytest.raises(BadInputError):
            client.add_tile("m", IMAGE.size, "float32", [bad.data])
    client.add_tile("m", IMAGE.size, "float32", [pixels.data])
    digest = checksum(pixels.data)
    for wrong in (("0" * 32,), (digest, "float64"), (digest, "float32", IMAGE.size // 2)):
        with pytest.raises(BadInputError):
            commit(*wrong)
    with pytest.raises(NotFoundError):
        client.submit("a", predict)

    elsewhere = replace(SIMULATION.pointing, declination=0.0)
    commit(digest, pointing=elsewhere)
    commit(digest, pointing=elsewhere)
    with pytest.raises(ConflictError):
        commit(digest)
    with pytest.raises(BadInputError, match="phase centre"):
        client.submit("a", predict)


@pytest.mark.parametrize(
    ("wild", "flagged"), [((6e6, 1e3, -6e6), False), ((1e5, 0, 1e5), False), ((1, 1, 1e5), True)]
)
def test_stray_rows_are_planned_for_only_if_they_must_be_filled(service, client, wild, flagged):
    observation = client.open("strays", NEW)
    for index in range(SIMULATION.chunk_count):
        chunk = SIMULATION.chunk(index)
        uvw, weights = chunk.sampling.uvw.copy(), chunk.weights.copy()
        uvw[0], weights[0] = wild, not flagged
        sampling = replace(chunk.sampling, uvw=uvw)
        client.put_chunk(observation, index, replace(chunk, sampling=sampling, weights=weights))
    client.seal(observation, SIMULATION.chunk_count)
    runs = Runs(service.catalog, service.store)

    def depth(run):
        return runs.plan(runs.get(run.id)).summary()["w_layers"]

    usual = depth(client.invert("obs", IMAGE))
    assert depth(client.invert("strays", IMAGE)) <= usual
    model = Model(IMAGE, SIMULATION.model)
    assert (depth(client.predict("strays", model)) > usual) == flagged


def test_a_run_whose_record_could_outgrow_a_commit_is_refused(client):
    many = {"channels_out": 4, "psf": True, "selection": Selection(windows=(0,) * 128_000)}
    with pytest.raises(BadInputError, match="too many parts"):
        client.submit("a", INVERT.model_copy(update=many))
    assert not client.runs()


def test_a_default_spectrum_gives_way_to_a_lack_of_memory_but_one_that_was_asked_for_does_not(
    service,
):
    service.add_node(memory=3 * 2**30)
    service.simulate()
    large = ImageGeometry(4096, IMAGE.pixel / 32)
    assert not service.client.invert("obs", IMAGE, cleaning=Cleaning()).warnings
    (warning,) = service.client.invert("obs", large, cleaning=Cleaning()).warnings
    assert "flat spectrum" in warning
    with pytest.raises(BadInputError, match="memory"):
        service.client.invert("obs", large, cleaning=Cleaning(spectral_terms=4))


def test_a_gridders_plan_allows_for_generating_chunks(client, monkeypatch):
    def planned(working_bytes):
        monkeypatch.setattr(Simulation, "working_bytes", working_bytes)
        return client.plan("streamed", IMAGE)["gridder_bytes"]

    client.simulate("standin", "streamed", seed=1, options=SMALL, streamed=True)
    assert planned(2**27) >= planned(0) + 2**27


def test_so_does_that_of_a_regrouping(service, client, monkeypatch):
    def planned(working_bytes):
        monkeypatch.setattr(Simulation, "working_bytes", working_bytes)
        run = client.regroup("streamed", f"copy{working_bytes}")
        return runs.plan(runs.get(run.id)).gridder_bytes

    runs = Runs(service.catalog, service.store)
    client.simulate("standin", "streamed", seed=1, options=SMALL, streamed=True)
    assert planned(2**27) >= planned(0) + 2**27


@pytest.mark.parametrize("others", [2, 20])
def test_one_small_node_does_not_decide_the_plan(service, others):
    service.simulate()
    large = ImageGeometry(8192, IMAGE.pixel / 64)
    for index in range(others):
        service.add_node(f"node{index}")
    alone = service.client.plan("obs", large)
    service.add_node("small", memory=300 * 2**20)
    assert service.client.plan("obs", large) == alone


def test_a_spare_plan_does_not_read_the_table_again(service, client, monkeypatch):
    merge = Mock(wraps=ChunkGroups.merge)
    monkeypatch.setattr(ChunkGroups, "merge", merge)
    run = Runs(service.catalog, service.store).get(client.invert("obs", IMAGE).id)
    assert run.step.operation["precision"]["spare"]
    assert merge.call_count == 1
