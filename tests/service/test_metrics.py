import subprocess
import sys

import httpx
import pytest

from skyfacet.service.app import create_app
from skyfacet.service.server import serving
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.records import Leader, Lease, LivePassProgress, encode
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun
from tests.support.metrics import samples
from tests.support.service import NEW, SIMULATION, TOKEN


def test_only_acknowledged_bytes_count_and_strangers_make_no_new_series(service):
    service.client.open("obs", NEW)
    assert service.put_chunk("obs", 0).status_code == 204
    assert service.put_chunk("obs", 1, digest="0" * 32).status_code == 400
    service.http.get("/no/such/path"), service.http.request("PATCH", "/runs", auth=None)
    httpx.get(f"{service.url}/runs", trust_env=False)
    found = samples(service.http.get("/metrics?scope=api").text)
    chunks = "PUT /observations/{name}/chunks/{index}"
    assert found["ingest_bytes_total", chunks] == len(b"".join(encode_chunk(SIMULATION.chunk(0))))
    assert found["api_request_seconds_count", chunks] == 2
    assert {key[1:]: value for key, value in found.items() if key[0] == "api_requests_total"} == {
        ("POST /fences", "200"): 1,
        ("PUT /observations/{name}", "200"): 1,
        **{(chunks, status): 1 for status in ("204", "400")},
        **{("other", status): 1 for status in ("401", "404", "405")},
    }


def test_the_queue_the_runs_and_the_nodes_are_shown(service):
    service.add_node("quiet"), service.add_node("well", beat=100)
    put = {"leader": encode(Leader(3, "well", "engine")), "lease": encode(Lease(100))}
    runs, fence = Runs(service.catalog, service.store), service.catalog.commit({}, put)
    service.simulate()
    running, paused, queued, ended = (
        service.client.invert("obs", SIMULATION.image) for _ in range(4)
    )
    service.client.pause(paused.id), service.client.cancel(ended.id)
    fenced = FencedRun(runs, runs.get(running.id), fence)
    fenced.start()
    fenced.publish(LivePassProgress(0.25, 1e6, 0, "the store", 0.0))
    text = service.http.get("/metrics").text
    found = samples(text)
    assert (
        found.items()
        >= {
            ("catalog_up",): 1,
            ("leader_epoch",): 3,
            ("node_up", "quiet"): 0,
            ("node_up", "well"): 1,
            ("node_memory_kills_total", "well"): 0,
            ("runs", "queued"): 1,
            ("runs", "paused"): 1,
            ("run_streamed", running.id): 0.25,
            ("run_progress", running.id): 0,
            ("run_visibilities_per_second", running.id): 1e6,
            ("run_waiting", "the store", running.id): 1,
        }.items()
    )
    assert abs(found["oldest_queued_timestamp_seconds",] - queued.submitted) < 1e-3
    assert ended.id not in text
    assert found["store_free_bytes",] > 0 and ("store_missing_copies",) not in found
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)


def test_an_outage_of_the_catalog_is_reported_beside_the_apis_own_counts(tmp_path):
    gone, store = open_catalog(f"unix://{tmp_path}/nobody.sock"), open_store(tmp_path / "store")
    headers = {"Authorization": f"Bearer {TOKEN}"}
    with (
        serving(create_app(gone, store, TOKEN)) as url,
        httpx.Client(base_url=url, headers=headers, timeout=60, trust_env=False) as http,
    ):
        http.get("/runs")
        found = samples(http.get("/metrics").text)
    assert (found["catalog_up",], found["api_requests_total", "GET /runs", "503"]) == (0, 1)


ON_A_FULL_DISK = """
mount -t tmpfs -o size=64k none "$1" || exit
head -c 1M /dev/zero > "$1/filler"
PROMETHEUS_MULTIPROC_DIR="$1/metrics" "$0" -c '
from skyfacet.service.traffic import RequestCounters, reset_shared_counts
reset_shared_counts()
RequestCounters().record({"method": "GET"}, 200, 0.1, 0)'
"""


def test_a_full_scratch_disk_does_not_kill_the_api(tmp_path):
    alone = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*alone, "true"]).returncode:
        pytest.skip("This user may make no namespaces.")
    subprocess.run([*alone, "sh", "-c", ON_A_FULL_DISK, sys.executable, tmp_path], check=True)
