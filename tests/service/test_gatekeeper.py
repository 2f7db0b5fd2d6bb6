import re

import httpx
import pytest

from tests.support.service import TOKEN


@pytest.mark.parametrize(
    "authorization", [b"", b"Bearer", b"Bearer the-toke", b"Bearer \xe9", f"Basic {TOKEN}".encode()]
)
def test_every_route_needs_the_token(service, authorization):
    paths = service.http.get("/openapi.json").json()["paths"]
    routes = [(method, path) for path in paths for method in paths[path]]
    assert len(routes) > 20
    headers = {"Authorization": authorization} if authorization else {}
    with httpx.Client(base_url=service.url, headers=headers, trust_env=False) as stranger:
        for method, path in [*routes, ("get", "/openapi.json"), ("get", "/nowhere")]:
            answer = stranger.request(method, re.sub(r"{\w+}", "0", path))
            assert (answer.status_code, answer.json()["error"]) == (401, "unauthorised")


def test_openapi_has_real_schemas(service):
    document = service.http.get("/openapi.json").json()
    assert document["security"] == [{"token": []}]
    answers = document["paths"]["/runs/{id}"]["get"]["responses"]
    assert answers["200"]["content"]["application/json"]["schema"]["$ref"].endswith("/RunStatus")
    assert answers["4XX"]["content"]["application/json"]["schema"]["$ref"].endswith("/Problem")
    assert {"state", "progress"} <= set(document["components"]["schemas"]["RunStatus"]["required"])


@pytest.mark.parametrize(
    ("line", "header", "status"),
    [
        ("PUT /observations/a/chunks/0", f"Content-Length: {2**30}", b"413"),
        ("PUT /runs/a", f"Content-Length: {2**21}", b"413"),
        ("PUT /runs/a", "Transfer-Encoding: chunked", b"411"),
    ],
)
def test_a_body_is_refused_before_it_is_sent(service, line, header, status):
    with service.begin_request(line, header) as peer:
        assert peer.recv(100).split()[1] == status


@pytest.mark.parametrize("body", [b"", b"{", b"[]", b'{"kind": "dance"}', b"\x80\x04K\x01."])
def test_nonsense_gets_a_sentence(service, body):
    answer = service.http.put("/runs/a", content=body, headers={"Content-Type": "application/json"})
    assert (answer.status_code, answer.json()["error"]) == (400, "bad_input")
