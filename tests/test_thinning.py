"""Self-calibration of data with many channels, whose early cycles read only a part of them."""

from dataclasses import replace
from typing import NamedTuple

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.client import Client, Parent, RunOptions, Weighting
from skyfacet.errors import NotFoundError
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Strategy, default_cycles
from skyfacet.simulate import Simulation
from tests.support.clusters import kill_as_steps_begin, local_cluster, wait_for
from tests.support.selfcal import GAIN_ERRORS, quality

SKY = {"antennas": 30, "dumps": 4, "channels": 2048, "size": 256, "field": 2.0, "reach": 0.6}
SKY |= {"density_ratio": 5, "sources": 9, "extended": 0, "noise": 0.2} | GAIN_ERRORS
SIMULATION = Simulation("standin", 5, **SKY)
IMAGE = SIMULATION.image
FOUR = RunOptions(facets=4, checkpoint_seconds=0.5)


class Budget(NamedTuple):
    """A strategy, and the most that it may read, where all the data are 1."""

    strategy: Strategy
    sample: float  # in one thinned pass
    reads: float  # besides that for the dirty image
    weights: float


SEVEN_READS = Budget(Strategy(max_reads=7), 0.2, 6, 1.3)
DEFAULT = Budget(Strategy(), 0.34, 6.7, 1.34)
"""So few dumps are thinned only by 3: see journal/bugs/thinned-run-loses-diffuse-flux.md."""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with local_cluster(tmp_path_factory.mktemp("home"), nodes=2) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def client(cluster):
    with Client(home=cluster.home) as client:
        client.simulate("standin", "sky", seed=5, options=SKY)
        yield client


def stored_images(cluster, run: str) -> float:
    files = (cluster.home / "store" / "runs" / run / "tiles").rglob("*")
    return sum(file.is_file() for file in files) / FOUR.facets


@pytest.fixture(scope="module", params=[DEFAULT, SEVEN_READS], ids=["default", "seven reads"])
def budget(request):
    return request.param


@pytest.fixture(scope="module")
def run(cluster, client, budget):
    """With a worker killed among the thinned data, and the leader as it leaves them."""
    id = client.selfcal("sky", IMAGE, FOUR, strategy=budget.strategy).id
    roles = {"residual-2-2": "facet_worker", "residual-4-1": "coordinator"}
    seen = kill_as_steps_begin(cluster, client, id, roles)
    assert seen == sorted(seen)
    # Before any sweep. A killed step may leave an image, and one more is being written.
    assert stored_images(cluster, id) <= len(client.status(id).products) + 3
    return client.wait(id)


def test_it_reaches_the_noise_of_all_the_data_for_a_part_of_the_reading(client, run, budget):
    assert not client.verify(run.id) and not run.warnings
    found = quality(client, run.id, SIMULATION)
    assert found.rms < 1.2 * found.thermal and found.flux_error < 0.01
    assert all(cycle.data_read < budget.sample * cycle.passes for cycle in run.cycles[1:4])
    assert 1 < run.cycles[0].data_read < 1 + budget.sample  # for the two dirty images
    assert 2 < sum(cycle.data_read for cycle in run.cycles) - 1 <= budget.reads
    assert sum(cycle.weights_read for cycle in run.cycles) < budget.weights
    assert run.chief_gains.startswith("residual-4")


def test_what_it_publishes_is_of_all_the_data(client, run):
    for product in ("psf", "residual", "image"):
        counted = client.manifest(run.id, product).counted
        assert {each.visibilities for each in counted} == {SIMULATION.visibilities}
    chunks = map(SIMULATION.chunk, range(SIMULATION.chunk_count))
    blocks = [(c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights) for c in chunks]
    right = reference.invert_blocks(reference.point_source_blocks(blocks), IMAGE.size, IMAGE.pixel)
    assert reference.error(client.image(run.id, "psf"), right) < 1e-6


def test_its_dirty_image_is_of_all_the_data_too(client, run):
    counted = client.manifest(run.id, "dirty").counted
    assert {each.visibilities for each in counted} == {SIMULATION.visibilities}


def test_only_the_images_that_are_listed_stay_stored(cluster, client, run):
    expired = [step.name for step in run.steps if step.expired]
    assert len(expired) >= 4 and not {*expired} & {*run.products}
    assert all(cycle.residual in run.products for cycle in run.cycles if cycle.passes)
    with pytest.raises(NotFoundError, match="no longer"):
        client.image(run.id, expired[0])
    assert client.gains(run.id, next(name for name in expired if name in run.gain_tables))
    wait_for(lambda: stored_images(cluster, run.id) == len(run.products), "the sweep")
    assert not client.verify(run.id)


def test_a_weighted_branch_goes_on_from_a_thinned_cycle(client, run, budget):
    deep = default_cycles()[-1]
    cycle = replace(deep, cleaning=replace(deep.cleaning, nmiter=4), fused=True)
    settings = {"cycles": [cycle], "cleaning": replace(FINAL_CLEANING, nmiter=1)}
    settings["strategy"] = budget.strategy
    parent, briggs = Parent(run=run.id, cycle=3), Weighting("briggs", 1)
    id = client.selfcal("sky", IMAGE, parent=parent, weighting=briggs, **settings).id
    branch = client.wait(id)
    assert not client.verify(id) and not branch.warnings
    assert branch.cycles[0].noise is None  # it has not measured its dirty image
    assert 0 < branch.cycles[1].data_read < 1.5 * budget.sample
    assert np.std(client.image(id, "residual")) < 1.5 * run.cycles[-1].noise
