"""A Skyfacet client that is too old for a request is told to upgrade, and plain HTTP never is."""

from dataclasses import replace

import httpx
import pytest

from skyfacet.api.commands import FENCE_HEADER, FORMAT_HEADER
from skyfacet.cli import queue
from skyfacet.client.ingest import SenderShare, Source, ingest, observations_of, open_files
from skyfacet.data.solutions import UPLOADED
from skyfacet.formats.ms.simulated import write_simulation
from skyfacet.state.records import encode
from skyfacet.state.runs import Runs
from tests.support.measurement_sets import build
from tests.support.service import NEW, SIMULATION, TOKEN

BEARER = {"Authorization": f"Bearer {TOKEN}"}


def as_earlier_client(service, method, path, **more):
    """Send the headers that 513317c5 and 6f4d27a4 do, in their order."""
    with httpx.Client(base_url=service.url, trust_env=False) as http:
        if method == "DELETE":
            fence = http.post("/fences", params={"path": path.partition("?")[0]}, headers=BEARER)
            more[FENCE_HEADER] = fence.text
        return http.request(method, path, headers=more | BEARER)


@pytest.fixture
def ended(service, tmp_path):
    """The record of a run that has read the ingested set `obs`, and has ended."""
    service.add_node()
    service.client.ingest(build(tmp_path / "a.ms"), "obs")
    id = service.client.cancel(service.client.invert("obs", SIMULATION.image).id).id
    return Runs(service.catalog, service.store).get(id)


def record(service, run, inputs=(), **settings):
    provenance = replace(run.provenance, settings=settings, inputs=dict.fromkeys(inputs, ""))
    service.catalog.commit({}, {"runs/new": encode(replace(run, id="new", provenance=provenance))})


def test_an_earlier_client_does_not_delete_gains_whose_use_it_cannot_see(service, ended):
    record(service, ended, nightly_gains={"obs": ended.id})
    answer = as_earlier_client(service, "DELETE", f"/runs/{ended.id}")
    assert answer.status_code == 409 and "upgrade" in answer.text
    assert service.http.delete(f"/runs/{ended.id}").status_code == 204


def test_nor_behind_a_proxy_that_sorts_its_headers(service, ended):
    record(service, ended, nightly_gains={"obs": ended.id})
    with httpx.Client(base_url=service.url, headers=BEARER, trust_env=False) as http:
        fence = http.post("/fences", params={"path": (path := f"/runs/{ended.id}")}).text
        request = http.build_request("DELETE", path, headers={FENCE_HEADER: fence})
        request.headers = httpx.Headers(sorted(request.headers.items()))
        assert http.send(request).status_code == 409


def test_it_still_deletes_what_it_can_judge(service, ended):
    record(service, ended, gains=ended.id)
    assert as_earlier_client(service, "DELETE", f"/runs/{ended.id}").status_code == 204


@pytest.mark.parametrize("gains", ["nightly", "uploaded", "screens"])
def test_an_earlier_client_exports_nothing_that_it_would_correct_wrongly(service, ended, gains):
    path = f"/observations/obs/files?id={ended.observation.id}"
    assert as_earlier_client(service, "GET", path).status_code == 200
    if gains == "screens":
        step = replace(ended.step, statistics={"screens": 1.0})
        record(service, replace(ended, agenda=replace(ended.agenda, steps=(step,))))
    elif gains == "nightly":
        record(service, ended, nightly_gains={"obs": "another"})
    else:
        record(service, ended, [f"{UPLOADED}g"], gains="g")
    answer = as_earlier_client(service, "GET", path)
    assert answer.status_code == 409 and "upgrade" in answer.text
    assert service.client.source_files("obs")
    assert as_earlier_client(service, "GET", "/observations/obs/files").status_code == 200
    for plain in {"User-Agent": "curl/8"}, {FORMAT_HEADER: "6"}:
        assert as_earlier_client(service, "GET", path, **plain).status_code == 200


def test_nor_a_set_whose_weights_were_scaled(service, tmp_path):
    source = Source.from_recordings(open_files([build(tmp_path / "a.ms")]), *[SenderShare()] * 2)
    whole = source.files.description
    files = tuple(replace(each, scaled_weights=True) for each in whole.files)
    told = source.files.model_copy(update={"description": replace(whole, files=files)})
    source = replace(source, files=told)
    ingest(service.client, observations_of(source, "I", "obs", "tester"), source, 1, None)
    path = f"/observations/obs/files?id={service.client.observation('obs').id}"
    assert as_earlier_client(service, "GET", path).status_code == 409
    assert service.client.source_files("obs")[0].scaled_weights


def test_an_earlier_client_rounds_no_file(service):
    rounded = NEW.model_copy(update={"pointing": replace(NEW.pointing, bits=10), "senders": 1})
    answer = httpx.put(
        f"{service.url}/observations/obs",
        content=rounded.model_dump_json(),
        headers=BEARER | {"Content-Type": "application/json"},
        trust_env=False,
    )
    assert answer.status_code == 409 and "upgrade" in answer.text
    assert service.client.open("obs", rounded).state == "open"


def test_no_client_deletes_a_stokes_parameter_that_a_remaining_run_has_read(service, tmp_path):
    client = service.client
    service.add_node()
    write_simulation(SIMULATION, path := tmp_path / "a.ms")
    client.ingest(open_files([path], stokes="QU"), "obs")
    run = client.cancel(client.invert("obs", SIMULATION.image, stokes="Q", parang=True).id)
    assert not list(queue._old_targets(client, run.finished, run.owner, True))
    path = f"/observations/obs.U/sealed?id={client.observation('obs.U').id}"
    assert as_earlier_client(service, "DELETE", path).status_code == 409
