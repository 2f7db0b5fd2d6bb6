from pathlib import Path

import pytest

from benchmarks.capacity import RECORDS, fit, is_fitted, read_inverts, seconds_of
from skyfacet.planning import capacity

RUNS = read_inverts(Path(__file__).parents[2] / RECORDS)


def test_users_are_shown_the_factors_that_fit_the_recorded_runs():
    fitted = fit(list(filter(is_fitted, RUNS)))
    assert pytest.approx(fitted, rel=0.01, abs=0) == capacity.SECONDS_FOR_EACH


def test_only_chunks_from_a_remote_store_cost_time_on_the_network():
    run = next(run for run in RUNS if not run.generated)
    remote, local = (
        capacity.estimate(run.plan, run.nodes, run.cores, source)
        for source in ("network", "folder")
    )
    assert remote["estimated_seconds"] == pytest.approx(seconds_of(run), rel=0.3)
    assert local["estimated_seconds"] < remote["estimated_seconds"]
    assert remote["network_bytes_per_second"] > remote["store_bytes_per_second"]
    assert local["network_bytes_per_second"] < local["store_bytes_per_second"]
