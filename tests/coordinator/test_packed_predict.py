"""A predict into a remote store, which packs its chunks, on a real cluster whose store is Ceph."""

from functools import partial
from pathlib import Path

from benchmarks.checks import PredictCheck, dense_model
from benchmarks.cycle import Cycle
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client, RunOptions
from skyfacet.state.backends import open_store
from skyfacet.state.chunks.format import encode_chunk
from tests.support.ceph import Ceph
from tests.support.clusters import local_cluster

OPTIONS = {"antennas": 30, "channels": 400, "dumps": 8, "size": 256}


def test_a_dense_model_is_stored_in_a_third_of_the_bytes_and_read_back_right(
    ceph: Ceph, tmp_path: Path
) -> None:
    recipe, url = SimulationRecipe(preset="standin", seed=3, options=OPTIONS), ceph.url_of("packed")
    with local_cluster(tmp_path, 1, 2, store=url) as cluster, Client(home=cluster.home) as client:
        cycle, model = Cycle(client, recipe, RunOptions()), dense_model(recipe)
        cycle.ingest(1)
        run, _ = cycle.predict(model)
        check = PredictCheck(recipe, model, every_chunk=True)
        assert check.error(partial(cycle.predicted, run)) <= 1e-6
        for index, chunk in enumerate(client.visibilities(run.id)):
            assert encode_chunk(chunk) == encode_chunk(client.predicted_chunk(run.id, index))
        assert index == cycle.simulation.chunk_count - 1
        assert len(client.predicted_parcel(run.id, range(index + 1))) < 0.5 * 8 * run.visibilities
        assert client.verify(run.id) == []
        store = open_store(url, create=False)
        stored = sum(len(store.get(key)) for key in store.keys(f"runs/{run.id}/predicted/"))
        assert 0 < stored < 0.35 * 8 * run.visibilities
