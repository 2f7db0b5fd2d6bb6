"""Real telescopes' data: the transform is right on them, and self-calibration does no harm."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.client import Client, Weighting
from skyfacet.client.models import Model
from skyfacet.data import quantities
from skyfacet.data.sky import ImageGeometry
from tests.support.clusters import local_cluster
from tests.support.real_observations import HD142B9, M87, REAL_OBSERVATIONS, Damage, read_windows
from tests.support.selfcal import PLAIN_CLEANING, residual_and_flux

BRIGGS = Weighting("briggs", 0)
SMALL_M87 = replace(M87, size=256)

each_observation = pytest.mark.parametrize("observation", REAL_OBSERVATIONS, ids=lambda o: o.name)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    home = tmp_path_factory.mktemp("home")
    with local_cluster(home, nodes=2), Client(home=home) as client:
        yield client


@pytest.fixture
def ingest(client, tmp_path):
    """Unpack, damage and ingest an observation. Returns its name and its Measurement Set."""

    def ingested(observation, damage=None):
        name = f"{observation.name}-{len(client.observations())}"
        path = observation.unpack(tmp_path / name)
        if damage:
            damage.apply(path)
        return client.ingest(path, name, processes=1).name, path

    return ingested


def geometry(observation):
    return ImageGeometry(observation.size, quantities.angle(observation.scale))


@each_observation
def test_invert_matches_ducc0(client, ingest, observation):
    (name, path), image = ingest(observation), geometry(observation)
    run = client.wait(client.invert(name, image).id)
    blocks = [
        (uvw, frequencies, np.where(weights > 0, values.mean(axis=2, dtype=complex), 0), weights)
        for uvw, frequencies, values, weights in read_windows(path, "DATA")
    ]
    right = reference.invert_blocks(blocks, image.size, image.pixel)
    assert reference.error(client.image(run.id), right) <= 1e-6
    assert not client.verify(run.id)


@each_observation
def test_predict_matches_ducc0_in_the_measurement_set(client, ingest, observation):
    (name, path), image = ingest(observation), geometry(observation)
    sky = np.random.default_rng(1).normal(size=(image.size, image.size)).astype(np.float32)
    run = client.wait(client.predict(name, Model.from_array(sky, image.pixel)).id)
    client.export_to_ms(run.id, path)
    for uvw, frequencies, values, _ in read_windows(path, "MODEL_DATA"):
        right = reference.predict(uvw, frequencies, sky, image.pixel)
        assert reference.error(values, np.stack([right, right], axis=2)) <= 1e-6


def cleaned(client, name, observation, weighting=BRIGGS):
    """Return the residual and the flux of plain cleaning."""
    run = client.invert(name, geometry(observation), weighting=weighting, cleaning=PLAIN_CLEANING)
    return residual_and_flux(client, client.wait(run.id).id)


def self_calibrated(client, name, observation, weighting=BRIGGS):
    """Return the residual and the flux of default self-calibration."""
    run = client.selfcal(name, geometry(observation), weighting=weighting)
    return residual_and_flux(client, client.wait(run.id).id)


@pytest.mark.parametrize(
    ("observation", "damage", "weighting"),
    [
        *(pytest.param(each, None, BRIGGS, id=each.name) for each in REAL_OBSERVATIONS),
        pytest.param(SMALL_M87, Damage(antennas=6), BRIGGS, id="few antennas"),
        pytest.param(HD142B9, Damage(noise=2), Weighting(), id="low signal to noise"),
    ],
)
def test_self_calibration_does_no_harm(client, ingest, observation, damage, weighting):
    name, _ = ingest(observation, damage)
    plain_residual, plain_flux = cleaned(client, name, observation, weighting)
    residual, flux = self_calibrated(client, name, observation, weighting)
    assert residual <= 1.03 * plain_residual
    assert flux >= 0.95 * plain_flux


@pytest.mark.parametrize(
    ("observation", "degrees"), [(M87, 30), (SMALL_M87, 4)], ids=["30 degrees", "4 degrees"]
)
def test_self_calibration_removes_phase_errors(client, ingest, observation, degrees):
    plain_residual, plain_flux = cleaned(client, ingest(observation)[0], observation)
    name, _ = ingest(observation, Damage(phase_degrees=degrees))
    assert cleaned(client, name, observation)[0] > 1.5 * plain_residual
    residual, flux = self_calibrated(client, name, observation)
    assert residual <= 1.1 * plain_residual
    assert flux >= 0.95 * plain_flux


def test_errors_of_single_baselines_are_not_taken_for_a_flare(client, ingest):
    name, _ = ingest(HD142B9)
    assert self_calibrated(client, name, HD142B9)[0] < 0.92 * cleaned(client, name, HD142B9)[0]
