"""A small version of the overload benchmark."""

from pathlib import Path

from benchmarks.overload import overload
from skyfacet.api.schemas import SimulationRecipe
from tests.support.clusters import local_cluster

OPTIONS = {"antennas": 20, "channels": 256, "dumps": 8, "size": 128, "field": 2}


def test_forty_users_get_right_answers_or_advice_and_every_process_fits(tmp_path: Path) -> None:
    recipe = SimulationRecipe(preset="standin", seed=1, options=OPTIONS)
    with local_cluster(tmp_path, gridder_memory=640 << 20, facet_memory=640 << 20) as cluster:
        assert list(overload(cluster, recipe, users=40, times=10, seconds=1)) == []
