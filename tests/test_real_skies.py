"""Default self-calibration of small realistic skies, judged against the truth."""

import pytest

from skyfacet.client import Client, Weighting
from skyfacet.simulate import Simulation
from tests.support.clusters import local_cluster
from tests.support.true_sky import TrueSky

SMALL = {"size": 384, "sources": 100, "extended": 4, "diffuse": 1, "channels": 48, "dumps": 16}
BRIGGS = Weighting("briggs", 0)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    home = tmp_path_factory.mktemp("home")
    with local_cluster(home, nodes=2), Client(home=home) as client:
        yield client


@pytest.mark.parametrize("preset", ["dishes", "stations", "faint"])
def test_the_image_is_the_true_sky_and_its_noise(client, preset):
    simulation = Simulation(preset, 11, **SMALL)
    client.simulate(preset, preset, seed=11, options=SMALL)
    run = client.wait(client.selfcal(preset, simulation.image, weighting=BRIGGS).id)
    beam = client.manifest(run.id).image.beam
    verdict = TrueSky(simulation, BRIGGS).judge(client.image(run.id), beam)
    assert not verdict.misses, verdict
    assert (run.chief_gains is None) == (preset == "faint")
