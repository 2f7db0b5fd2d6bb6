"""A source list predicts its model's visibilities, when codex-africanus reads and sums it."""

import numpy as np
import pytest
from africanus.coordinates import radec_to_lm
from africanus.dft import im_to_vis
from africanus.model.wsclean import load

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.data.sky import Pointing
from skyfacet.formats.sources import write_components
from tests.support.clusters import local_cluster
from tests.support.commands import Shell
from tests.support.real_observations import M87
from tests.support.samples import Samples, band, geometry, noise


def visibilities_of(path, pointing, uvw, frequencies):
    columns = dict(load(str(path)))
    assert set(columns["Type"]) == {"POINT"}
    places = np.column_stack([columns["Ra"], columns["Dec"]])
    lm = radec_to_lm(places, np.array(pointing.direction))
    fluxes = np.array(columns["I"])[:, None, None].repeat(len(frequencies), axis=1)
    return im_to_vis(fluxes, uvw, lm, frequencies, convention="casa")[..., 0]


@pytest.mark.parametrize("centre", [(0.001, -0.002), (-2.0, 1.5), (4.0, np.pi / 2)])
def test_every_pixel_is_listed_across_zero_hours_the_equator_and_the_pole(tmp_path, centre):
    samples = Samples.scattered(geometry(32, 20), 200, band(2))
    model, pointing = noise(32, 32).real.astype(np.float32), Pointing(*centre, 1.4e9, 1e8)
    model[5], model[:, 7] = 0, 0
    pieces = [(y, x, model[y : y + 16, x : x + 16]) for y in (0, 16) for x in (0, 16)]
    write_components(tmp_path / "sources.txt", samples.image, pointing, pieces)
    found = visibilities_of(tmp_path / "sources.txt", pointing, samples.uvw, samples.frequencies)
    assert reference.error(found, samples.predict(model)) < 1e-6


def test_a_model_of_stokes_q_is_not_listed_as_stokes_i(tmp_path):
    pointing, pieces = Pointing(1, 1, 1e9, 1e8, stokes="Q"), [(0, 0, np.eye(32) * 2)]
    write_components(tmp_path / "sources.txt", geometry(32, 1), pointing, pieces)
    header, first, *_ = (tmp_path / "sources.txt").read_text().splitlines()
    assert header.split(", ")[4:6] == ["I", "Q"] and first.split(",")[4:6] == ["0", "2"]


def test_the_list_of_m87s_core_and_jet_predicts_what_the_model_does(tmp_path):
    path = M87.unpack(tmp_path)
    with local_cluster(tmp_path / "home", nodes=1) as cluster, Client(home=cluster.home) as client:
        shell, pointing = Shell(cluster.home, tmp_path), client.ingest(path, "m87").pointing
        cleaning = "--weight briggs:0 --niter 50000 --auto-mask 5 --auto-threshold 1"
        shell.run(f"invert m87 {' '.join(M87.image_options)} {cleaning} -o m87.fits")
        run = shell.run("predict m87 --model m87-model.fits --detach").strip()
        assert not client.wait(run).warnings
        chunks = list(client.visibilities(run))
    listed = tmp_path / "m87-sources.txt"
    samplings = [(chunk.sampling.uvw, chunk.sampling.frequencies) for chunk in chunks]
    found = np.concatenate([visibilities_of(listed, pointing, *each).ravel() for each in samplings])
    wanted = np.concatenate([chunk.visibilities.ravel() for chunk in chunks])
    assert np.abs(found).mean() == pytest.approx(1.45, rel=0.1)  # as the data have
    # In double precision a right ascension is good to 4e-16, or 6e-7 radians of phase here.
    assert reference.error(found, wanted) < 2e-6
