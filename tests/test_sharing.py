"""A small version of the benchmark in which forty users share a cluster."""

from pathlib import Path

from benchmarks.sharing import Load, share
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client
from tests.support.clusters import local_cluster

LARGE = {"antennas": 30, "channels": 320, "dumps": 24, "size": 512}


def test_forty_users_with_uneven_demand_all_get_right_answers(tmp_path: Path) -> None:
    large = SimulationRecipe(preset="standin", seed=1, options=LARGE)
    with local_cluster(tmp_path) as cluster:
        cluster.await_engine(cluster.nodes())
        load = Load(users=40, seconds=2, old_runs=300)
        assert list(share(Client(home=cluster.home), cluster.catalog, large, load)) == []
