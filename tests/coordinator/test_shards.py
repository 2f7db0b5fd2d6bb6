"""A facet whose planes are shards on several real nodes, which are killed."""

import numpy as np

from skyfacet import reference
from skyfacet.client import Cleaning, Client, RunOptions
from skyfacet.operations import shards_of
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_store
from skyfacet.state.runs import Runs
from tests.support.clusters import kill_as_steps_begin, local_cluster
from tests.support.weighted import blocks_of

OPTIONS = {"antennas": 20, "channels": 48, "dumps": 4, "size": 512, "bandwidth": 0.5, "reach": 0.3}
SKY = Simulation("standin", 6, **OPTIONS)
CLEANING = Cleaning(niter=300, nmiter=2, mgain=0.3, spectral_terms=2, sub_bands=12)


def test_every_plane_of_a_residual_is_right_whatever_is_killed(tmp_path) -> None:
    with local_cluster(
        tmp_path, nodes=3, gridder_memory=2**30, facet_memory=1200 * 2**20
    ) as cluster:
        runs = Runs(cluster.catalog, open_store(str(tmp_path / "store")))
        with Client(home=tmp_path) as client:
            cluster.await_engine(cluster.nodes())
            client.simulate("standin", "sky", seed=6, options=OPTIONS)
            options = RunOptions(facets=1, checkpoint_seconds=0.2)
            id = client.invert("sky", SKY.image, options, cleaning=CLEANING).id
            victims = {"residual-1": "coordinator", "residual-2": "facet_worker"}
            kill_as_steps_begin(cluster, client, id, victims)
            client.wait(id, timeout=400)
            assert client.verify(id) == []
            terms = client.manifest(id, "model").image.terms
            model = np.array([client.image(id, f"model:{1 + k}") for k in range(terms.count)])
            bands = client.manifest(id, "residual").image.sub_bands
            planes = [client.image(id, f"residual:{n}") for n in range(1 + len(bands))]
        run = runs.get(id)
        [step] = (each for each in run.steps if each.name == "residual-2")
        assert shards_of(step, runs.plan(run, step), runs.store).count == 1 + 12 + 2

    blocks, (size, pixel) = blocks_of(SKY), (SKY.image.size, SKY.image.pixel)
    left = list(reference.minus_model(blocks, model, pixel, hertz=terms.reference))
    spans = [(0, np.inf), *((band.low, band.high) for band in bands)]
    for found, (low, high) in zip(planes, spans, strict=True):
        data, right = (
            reference.invert_blocks(
                [(uvw, f, v, w * ((low <= f) & (f <= high))) for uvw, f, v, w in each], size, pixel
            )
            for each in (blocks, left)
        )
        assert reference.error(data + found - right, data) <= 1e-6
