"""`ingest --bits`: the rounded values are the data, and everything that is made of them says so."""

from dataclasses import replace
from functools import partial

import numpy as np
import pytest
from astropy.io import fits

from skyfacet import reference
from skyfacet.cli import app
from skyfacet.client import Client, Weighting
from skyfacet.client.models import Model
from skyfacet.errors import AlreadyIngestedError, BadInputError, ConflictError
from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation
from skyfacet.state.chunks import format as chunk_format
from skyfacet.state.chunks.format import encode_chunk
from tests.support import service as alone
from tests.support.clusters import local_cluster

SIMULATION = Simulation("cored", 1, antennas=12, channels=64, dumps=6, size=64, noise=0.05)
IMAGE = SIMULATION.image


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    write_simulation(SIMULATION, path := tmp_path_factory.mktemp("sets") / "obs.ms")
    return path


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    return tmp_path_factory.mktemp("home")


@pytest.fixture(scope="module")
def client(home, path):
    with local_cluster(home, 1, 1) as cluster, Client(home=cluster.home) as connected:
        connected.ingest(path, "whole")
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("SKYFACET_HOME", str(cluster.home))
            app(["ingest", str(path), "--name", "rounded", "--bits", "10"], standalone_mode=False)
        yield connected


def true_image(client: Client, name: str) -> np.ndarray:
    chunks = [client.chunk(name, i) for i in range(client.observation(name).accepted.chunks)]
    blocks = [(c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights) for c in chunks]
    return reference.invert_blocks(blocks, IMAGE.size, IMAGE.pixel)


def test_an_image_is_exact_for_the_stored_values_and_says_that_they_were_rounded(client, tmp_path):
    for name in ("whole", "rounded"):
        client.export_image(
            client.wait(client.invert(name, IMAGE).id).id, tmp_path / f"{name}.fits"
        )
    (whole, plain), (rounded, marked) = (
        fits.getdata(tmp_path / f"{name}.fits", header=True) for name in ("whole", "rounded")
    )
    assert reference.error(rounded[0, 0], true_image(client, "rounded")) <= 1e-6
    assert 1e-6 < reference.error(rounded, whole) < 3e-3
    assert marked["VISBITS"] == 10 == client.observation("rounded").pointing.bits
    assert "VISBITS" not in plain


def test_weights_cubes_and_regrouped_copies_work_and_say_so(client):
    client.wait(client.regroup("rounded", "copy").id)
    runs = [
        client.invert("copy", IMAGE),
        client.invert("rounded", IMAGE, weighting=Weighting("uniform"), psf=True),
        client.invert("rounded", IMAGE, channels_out=2, cube=True),
    ]
    for run, product in zip(runs, ("image", "psf", "0001-image"), strict=True):
        assert client.manifest(client.wait(run.id).id, product).image.pointing.bits == 10
    assert reference.error(client.image(runs[0].id), true_image(client, "rounded")) <= 1e-6


def test_a_prediction_is_the_same_and_a_corrected_export_is_refused(client, path):
    pixels = np.random.default_rng(0).standard_normal((IMAGE.size,) * 2)
    model = Model.from_array(pixels, IMAGE.pixel)
    whole, rounded = (client.wait(client.predict(x, model).id).id for x in ("whole", "rounded"))
    for one, other in zip(client.visibilities(whole), client.visibilities(rounded), strict=True):
        assert reference.error(other.visibilities, one.visibilities) <= 1e-6
    client.export_to_ms(rounded, path)
    run = client.wait(client.invert("rounded", IMAGE, subtract=model).id).id
    with pytest.raises(BadInputError, match="rounded by --bits"):
        client.export_corrected(run, path, residual=True)


def test_an_ingest_is_repeated_only_with_the_same_bits(client, path):
    with pytest.raises(AlreadyIngestedError, match="all sound"):
        client.ingest(path, "rounded", bits=10)
    for name, bits in (("rounded", 0), ("rounded", 12), ("whole", 10)):
        with pytest.raises(ConflictError, match="Another observation"):
            client.ingest(path, name, bits=bits)
    client.ingest(path, "halves", sender=(0, 2), bits=10)
    with pytest.raises(ConflictError, match="Another observation"):
        client.ingest(path, "halves", sender=(1, 2))
    with pytest.raises(BadInputError, match="between 8 and 16"):
        client.ingest(path, "new", bits=4)


def test_chunks_that_were_rounded_evenly_are_recognised_and_mended(client, path, home, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(chunk_format, "encode_chunk", partial(encode_chunk, evenly=True))
        id = client.ingest(path, "earlier", bits=10, processes=1).id
    before = client.chunk("earlier", 0).visibilities
    with pytest.raises(AlreadyIngestedError, match="all sound"):
        client.ingest(path, "earlier", bits=10)
    objects = [each for each in home.glob(f"**/observations/{id}/chunks/*/*") if each.is_file()]
    assert objects and all(each.read_bytes()[22] == 1 for each in objects)
    for each in objects:
        each.unlink()
    client.ingest(path, "earlier", bits=10)
    np.testing.assert_array_equal(client.chunk("earlier", 0).visibilities, before)


@pytest.mark.parametrize(("stated", "status"), [(0, 400), (12, 400), (10, 204)])
def test_only_an_observation_that_says_so_takes_rounded_chunks(service, stated, status):
    pointing = replace(alone.NEW.pointing, bits=stated)
    service.client.open("obs", alone.NEW.model_copy(update={"pointing": pointing}))
    body = b"".join(encode_chunk(alone.SIMULATION.chunk(0), 10))
    assert service.put_chunk("obs", 0, body).status_code == status
