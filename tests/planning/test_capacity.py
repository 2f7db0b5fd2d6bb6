from pathlib import Path

import pytest

from benchmarks.capacity import HELD_OUT, RECORDS, fit, read_inverts, seconds_of
from skyfacet.planning import capacity

ROOT = Path(__file__).parents[2]


def test_users_are_shown_the_factors_that_fit_the_recorded_runs():
    fitted = fit(read_inverts(ROOT / RECORDS))
    assert pytest.approx(fitted, rel=0.01, abs=0) == capacity.SECONDS_FOR_EACH


def test_only_chunks_from_a_remote_store_cost_time_on_the_network():
    run = next(
        run for run in read_inverts(ROOT / HELD_OUT) if not run.statistics["cache_read_bytes"]
    )
    each = run.statistics["store_read_bytes"] / run.plan["visibilities"]
    remote, local = (
        capacity.estimate(run.plan, run.nodes, run.cores, source, each)
        for source in ("network", "folder")
    )
    assert remote["estimated_seconds"] == pytest.approx(seconds_of(run), rel=0.3)
    assert remote["estimated_cached_seconds"] == local["estimated_seconds"]
    assert local["estimated_seconds"] < remote["estimated_seconds"]
    assert remote["network_bytes_per_second"] > remote["store_bytes_per_second"]
    assert local["network_bytes_per_second"] < local["store_bytes_per_second"]
