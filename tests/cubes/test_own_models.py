"""What a cube writes means the same when it is given back as a model."""

import shutil
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest
from astropy.io import fits

from skyfacet.client import Client
from skyfacet.client.models import model_named
from skyfacet.data.contents import Window
from skyfacet.errors import BadInputError
from skyfacet.science.deconvolution import Cleaning
from tests.cubes.truth import IMAGE, SKY, blocks_of, push_blocks

CLEANING = Cleaning(niter=1000, threshold=1e-3)
FLUXES = np.array([1, 1, 0, 3])  # of a point in each plane. The second is flagged.


@pytest.fixture(scope="module")
def written(cluster, tmp_path_factory):
    """Clean a cube, and return its run and the folder of its models, as one file and as four."""
    folder, flagged = tmp_path_factory.mktemp("models"), np.arange(20) // 5 == 1
    blocks = [
        (uvw, band, np.ones(values.shape) * FLUXES.repeat(5), weights * ~flagged)
        for uvw, band, values, weights in blocks_of()
    ]
    with Client(home=cluster.home) as client:
        push_blocks(client, "stepped", SKY, blocks)
        run = client.wait(client.invert("stepped", IMAGE, channels_out=4, cleaning=CLEANING).id).id
        client.export_cube(run, folder / "a.fits", ["model"])
        client.export_planes(run, folder / "b.fits", ["model"])
        client.export(run, folder / "c.fits", [f"{plane:04}-model" for plane in range(4)])
    return run, folder


@pytest.mark.parametrize("name", ["a-cube-model.fits", "b", "b-*-model.fits", "c"])
def test_a_cubes_model_leaves_its_residual_and_fills_only_a_plane_without_data(
    client, written, name
):
    run, folder = written
    model = model_named(str(folder / name))
    left = client.wait(
        client.invert("stepped", IMAGE, channels_out=4, subtract=model, cube=True).id
    )

    for plane in (0, 2, 3):
        residual = client.image(run, f"{plane:04}-residual")
        assert abs(client.image(left.id, f"{plane:04}-image") - residual).max() < 1e-5
    spectrum = model.read(slice(32, 33), slice(32, 33)).ravel() @ model.terms.powers(
        SKY.frequencies
    )
    np.testing.assert_allclose(spectrum[[0, 4, 5, 9, 10, 14, 15]], [1, 1, 1, 0, 0, 0, 3], atol=0.01)


@pytest.mark.parametrize("widths", [[8] * 10 + [1] * 10, [1] * 10 + [8] * 10])
def test_each_channel_keeps_its_plane_where_wide_ones_overlap_narrow_ones(client, tmp_path, widths):
    hertz = SKY.frequencies[0] + 1e6 * np.cumsum(np.minimum(widths, np.roll(widths, 1)))
    window = Window(0, tuple(hertz.tolist()), tuple(1e6 * each for each in widths))
    sky = SimpleNamespace(pointing=SKY.pointing, contents=replace(SKY.contents, windows=(window,)))
    blocks = [(u, hertz, np.repeat([1, 3], 10) + 0 * v, w) for u, _, v, w in blocks_of()]
    push_blocks(client, name := f"overlapping-{widths[0]}", sky, blocks)
    run = client.wait(client.invert(name, IMAGE, channels_out=2, cleaning=CLEANING).id).id
    client.export_cube(run, tmp_path / "a.fits", ["model"])
    client.export_planes(run, tmp_path / "b.fits", ["model"])
    for each in "a-cube-model.fits", "b":
        planes = model_named(str(tmp_path / each)).terms.powers(hertz).argmax(axis=0)
        assert planes.tolist() == [0] * 10 + [1] * 10


def test_only_the_plane_without_data_is_blank_in_the_cube_of_models(written):
    [planes] = fits.getdata(written[1] / "a-cube-model.fits")
    assert np.isnan(planes).any(axis=(1, 2)).tolist() == [False, True, False, False]
    assert not fits.getdata(written[1] / "b-0001-model.fits").any()


@pytest.mark.parametrize("product", ["0000-model", "0001-model"])
def test_the_api_gives_the_header_that_an_export_writes(client, written, product):
    run, folder = written
    header = client._request("GET", f"/runs/{run}/fits-header?product={product}").json()["header"]
    assert (folder / f"b-{product}.fits").read_bytes().startswith(header.encode())
    assert ("has_data = false" in header) == (product == "0001-model") and "border.1" in header


@pytest.mark.parametrize("product", ["image", "model"])
def test_the_frame_of_a_cube_lists_the_plane_without_data(client, written, product):
    frame = client._request("GET", f"/runs/{written[0]}/cube-frame?product={product}").json()
    assert frame["blank_planes"] == [1]


def test_a_series_must_be_whole_and_of_one_run(client, written, tmp_path):
    for each in written[1].glob("b-*"):
        shutil.copy(each, tmp_path)
    last = (tmp_path / "b-0003-model.fits").rename(tmp_path / "last.fits")
    with pytest.raises(BadInputError, match=r"0003-model\.fits is missing"):
        model_named(str(tmp_path / "b"))

    last.rename(tmp_path / "b-0003-model.fits")
    fewer = client.invert("stepped", IMAGE, channels_out=3, cleaning=CLEANING)
    client.export_planes(fewer.id, tmp_path / "b.fits", ["model"])
    with pytest.raises(BadInputError, match="different runs of Skyfacet"):
        model_named(str(tmp_path / "b"))


@pytest.mark.parametrize("how", [{"cube": True}, {"common_beam": True}, {"fit_order": 0}])
def test_a_dirty_cube_without_a_mean_stands_for_no_one_image(client, how):
    run = client.wait(client.invert("sky", IMAGE, channels_out=2, **how).id).id
    for role in ("subtract", "continue_from", "mask"):
        with pytest.raises(BadInputError, match="an image for each of its planes"):
            client.invert("sky", IMAGE, cleaning=CLEANING, **{role: run})
    with pytest.raises(BadInputError, match="an image for each of its planes"):
        client.predict("sky", run)
