"""Outliers' shares are work that a run can do again, like its checkpoints."""

from collections.abc import Iterator

import pytest

from skyfacet.admission.submission import build_submission
from skyfacet.api.schemas import NewInvert
from skyfacet.client import Calibration, Refinement
from skyfacet.client.models import Model
from skyfacet.science.deconvolution import Cleaning
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.workflows import deltas
from tests.support.clusters import LocalCluster, local_cluster, wait_for

OPTIONS = {"antennas": 24, "channels": 64, "dumps": 4, "size": 64, "field": 1.0}
OPTIONS |= {"bandwidth": 0.05, "noise": 0.1, "interference": 0.01}
SKY = Simulation("standin", 3, **OPTIONS)


class RunFailedError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    with local_cluster(tmp_path_factory.mktemp("shares"), nodes=1) as up:
        yield up


@pytest.mark.xfail(
    strict=True, raises=RunFailedError, reason="journal/bugs/damaged-shares-fail-a-run.md"
)
def test_a_run_whose_shares_are_damaged_reads_those_data_again(cluster, client, runs, monkeypatch):
    client.simulate("standin", "sky", seed=3, options=OPTIONS)
    solving = client.solve(
        "sky", Model(SKY.image, SKY.model), Calibration(), refinements=[Refinement()], outliers=3.6
    )
    gains, [model] = client.wait(solving.id).id, client.models()
    inputs = {"observation": "sky", "nightly_gains": {"sky": gains}, "continue_from": model.id}
    new = NewInvert(owner="me", image=SKY.image, cleaning=Cleaning(50, 1), **inputs)
    monkeypatch.setattr(deltas, "MIN_VISIBILITIES", 0)
    folder = cluster.home / "store" / "runs" / "run" / "shares"

    def has_shares() -> bool:
        jobs = cluster.holds.at_gate("run")  # first, so that no later step is let through
        if any(folder.glob("*")):
            return True
        cluster.holds.let_through("run", jobs)
        return False

    with cluster.holds.gated("run"):
        runs.submit(build_submission(Context(runs.catalog, runs.store, Limits()), "run", new))
        wait_for(has_shares, "the first shares")
        damaged = min(folder.iterdir())
        damaged.write_bytes(bytes(damaged.stat().st_size))
    wait_for(lambda: runs.get("run").finished, "the run's end")

    if error := runs.get("run").error:
        assert damaged.name in error
        raise RunFailedError(error)
    assert client.verify("run") == []
