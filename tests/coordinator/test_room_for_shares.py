"""The data decide how large the outliers' shares are, and the owner's quota holds all the same."""

from collections.abc import Iterator

import pytest

from skyfacet.admission.submission import build_submission
from skyfacet.api.schemas import NewInvert
from skyfacet.api.user_schemas import UserSettings
from skyfacet.client import Calibration, Refinement
from skyfacet.client.models import Model
from skyfacet.science.deconvolution import Cleaning
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.workflows import deltas
from tests.support.clusters import LocalCluster, local_cluster, wait_for

OPTIONS = {"antennas": 24, "channels": 128, "dumps": 32, "size": 64, "field": 1.0}
OPTIONS |= {"bandwidth": 0.05, "noise": 0.1, "interference": 0.1}
SKY = Simulation("standin", 5, **OPTIONS)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("shares"), nodes=1) as up:
        yield up


def test_shares_that_would_pass_the_quota_wait_for_it(cluster, client, runs, monkeypatch):
    client.simulate("standin", "sky", seed=5, options=OPTIONS)
    solving = client.solve(
        "sky", Model(SKY.image, SKY.model), Calibration(), refinements=[Refinement()], outliers=2
    )
    gains, [model] = client.wait(solving.id).id, client.models()
    inputs = {"observation": "sky", "nightly_gains": {"sky": gains}, "continue_from": model.id}
    new = NewInvert(owner="ann", image=SKY.image, cleaning=Cleaning(50, 1), **inputs)
    monkeypatch.setattr(deltas, "MIN_VISIBILITIES", 0)
    submission = build_submission(Context(runs.catalog, runs.store, Limits()), "run", new)

    def shares_bytes() -> int:
        return sum(e.stat().st_size for e in (cluster.home / "store/runs/run/shares").glob("*"))

    def is_held_up() -> bool:
        status = client.status("run")
        return status.ended or bool(status.waiting and status.waiting.code == "room")

    quota = submission.run.stored_bytes
    client.users.add("ann", UserSettings(max_bytes=quota))
    runs.submit(submission)
    wait_for(is_held_up, "the wait for room")
    assert not client.status("run").ended and shares_bytes() < quota

    client.users.change("ann", UserSettings(max_bytes=10**9))
    assert client.wait("run").state == "complete" and client.verify("run") == []
    needed = max(each.statistics.get("side_bytes", 0) for each in runs.get("run").steps)
    assert quota < needed <= runs.get("run").stored_bytes
