"""Runs on a real cluster whose results are far smaller than their inputs."""

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.api.schemas import NewObservation
from skyfacet.client import Client
from skyfacet.client.models import Model
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import Pointing
from skyfacet.state.backends import open_store
from skyfacet.state.runs import Runs
from tests.support.clusters import local_cluster
from tests.support.samples import Samples, band, geometry

IMAGE = geometry(128, 2)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("cancelling"), 2, 1) as up:
        yield up


@pytest.fixture
def client(cluster):
    with Client(home=cluster.home) as client:
        yield client


def runs_of(cluster) -> Runs:
    return Runs(cluster.catalog, open_store(str(cluster.home / "store")))


def push(client, name, samples, values, weights, chunks=8):
    new = NewObservation(owner=client.owner, pointing=Pointing(1, 0, 1.2e9, 4e8), fingerprint=name)
    sampling = Sampling(samples.uvw, samples.frequencies, np.arange(len(samples.uvw)))
    whole = Chunk(sampling, values.astype(np.complex64), weights.astype(np.float32))
    pieces = map(whole.take, np.array_split(sampling.rows, chunks))
    client.put_chunks(observation := client.open(name, new), dict(enumerate(pieces)))
    client.seal(observation, chunks)


@pytest.mark.parametrize(("width", "fine", "reachable"), [(0.3, 0, 1), (4, 1, 1), (7, 1, 0)])
def test_a_predict_takes_the_kernel_that_its_model_needs(cluster, client, width, fine, reachable):
    near = Samples.scattered(IMAGE, 600, band(32, 0.1), reach=0.9, w_depth=0.1)
    lengths = np.hypot(*near.uvw.T[:2])
    samples = Samples(IMAGE, near.uvw[lengths > 0.3 * lengths.max()], near.frequencies)
    push(client, name := f"long-{width}", samples, np.zeros(samples.shape), np.ones(samples.shape))
    y, x = np.indices((128, 128))
    pixels = np.exp(-((y - 60.3) ** 2 + (x - 69.6) ** 2) / (2 * width**2))

    run = client.wait(client.predict(name, Model.from_array(pixels, IMAGE.pixel)).id)

    found = np.zeros(samples.shape, complex)
    for chunk in client.visibilities(run.id):
        found[chunk.sampling.rows] = chunk.visibilities
    seen = np.nonzero(pixels > 1e-17)
    error = reference.error(found, samples.visibilities_of(seen, pixels[seen]))
    runs, stated = runs_of(cluster), client.manifest(run.id).accuracy
    assert runs.plan(runs.get(run.id)).layout.fine == fine
    assert error <= stated
    assert (stated == 1e-6, not run.warnings) == (reachable, reachable)
