"""Every route, with valid and invalid requests drawn from its own schema."""

import json
import os
from dataclasses import asdict

import pytest
import schemathesis
from hypothesis import HealthCheck, Phase, given, settings
from hypothesis import strategies as st
from schemathesis import GenerationMode

from skyfacet.api.schemas import CHECKSUM_HEADER, NewInvert
from skyfacet.client.models import Model, upload_model
from skyfacet.store import checksum
from tests.support.service import NEW, SIMULATION, SMALL, TOKEN, running_service

EXAMPLES = int(os.environ.get("SKYFACET_FUZZ_EXAMPLES", "15"))
REAL = {
    "name": ["obs", "open", "ann"],
    "observation": ["obs"],
    "id": ["queued", "cancelled"],
    "index": [0],
    "image": [asdict(SIMULATION.image)],
    "recipe": [{"preset": "standin", "seed": 1, "options": SMALL}],
}
"""Names that exist, without which few requests would get past a 404."""


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with running_service(tmp_path_factory.mktemp("fuzzed")) as service:
        yield service


def furnish(service):
    client = service.client
    service.add_node()
    service.simulate()
    client.open("open", NEW)
    service.user("ann")
    for id in REAL["id"]:
        client.submit(id, NewInvert(owner="tester", observation="obs", image=SIMULATION.image))
    client.cancel("cancelled")
    return upload_model(client, Model(SIMULATION.image, SIMULATION.model), NEW.pointing, None)


def made_real(value, names, data):
    if not isinstance(value, dict):
        return value
    return {
        key: data.draw(st.sampled_from([*names[key], each]))
        if key in names
        else made_real(each, names, data)
        for key, each in value.items()
    }


def fuzz(operation, mode, names, failures):
    @given(operation.as_strategy(generation_mode=mode), st.data())
    @settings(
        max_examples=EXAMPLES,
        deadline=None,
        database=None,
        phases=[Phase.generate],
        suppress_health_check=list(HealthCheck),
    )
    def ask(case, data):
        case.path_parameters = made_real(case.path_parameters, names, data)
        if isinstance(case.body, dict):
            case.body = made_real(case.body, names, data)
        headers = {"Authorization": f"Bearer {TOKEN}"}
        if isinstance(body := getattr(case.body, "data", case.body), bytes):
            headers[CHECKSUM_HEADER] = checksum(body)
        answer = case.call(headers=headers, timeout=120)
        if answer.status_code >= 500:
            failures.append(f"{answer.status_code}: {case.as_curl_command()}")

    ask()


def test_no_request_is_answered_with_5xx(service):
    names = REAL | {"model": [furnish(service)]}
    schema = schemathesis.openapi.from_dict(service.http.get("/openapi.json").json())
    schema.config.update(base_url=service.url)
    operations = [each.ok() for each in schema.get_all_operations()]
    assert len(operations) > 30
    failures = []
    for operation in sorted(operations, key=lambda each: each.method == "delete"):
        for mode in GenerationMode:
            fuzz(operation, mode, names, failures)
    assert not failures, "\n".join(failures)


def test_text_that_cannot_be_stored_is_refused(service):
    new = NEW.model_dump() | {"pointing": asdict(NEW.pointing) | {"telescope": "\ud800"}}
    headers = {"Content-Type": "application/json"}
    answer = service.http.put("/observations/odd", content=json.dumps(new), headers=headers)
    assert answer.status_code == 400
