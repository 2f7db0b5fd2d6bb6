"""A cube as one FITS file, its common beam, and its plan."""

import json
from base64 import b64decode

import numpy as np
import pytest
from astropy.io import fits
from astropy.wcs import WCS

from skyfacet import reference
from skyfacet.api.commands import is_command
from skyfacet.client.tile_writers import TileWriters
from skyfacet.data.planes import AxisCell, PlaneAxes
from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.formats.fits_cube import FitsCube
from skyfacet.formats.output import ImageMetadata
from skyfacet.science.common_beam import common_beam, smoothed
from skyfacet.science.deconvolution.restoring import beam_pixels
from tests.cubes.truth import IMAGE, SKY, blocks_of, image_of, parts, push_blocks
from tests.support.commands import Shell

SIZE = f"--size 64 --scale {IMAGE.pixel!r}rad"


def test_a_cube_has_true_frequencies_a_rest_frequency_and_each_beam(cluster, client, tmp_path):
    blocks = [(uvw, f, values, weights * (f > f[3])) for uvw, f, values, weights in blocks_of()]
    push_blocks(client, "gapped", SKY, blocks)
    shell = Shell(cluster.home, tmp_path)
    shell.run(f"invert gapped {SIZE} --channels-out 5 --cube --rest-frequency 1420MHz -o a.fits")
    run = max(client.runs(), key=lambda run: run.submitted).id

    assert sorted(each.stem for each in tmp_path.iterdir()) == ["a-cube-image", "a-cube-psf"]
    with fits.open(tmp_path / "a-cube-image.fits") as file:
        file.verify("exception")
        header, [planes], beams = file[0].header, file[0].data, file["BEAMS"].data
        hertz = WCS(header).spectral.pixel_to_world_values(np.arange(5))
        np.testing.assert_allclose(hertz, SKY.frequencies.reshape(5, 4).mean(axis=1), rtol=1e-12)
        assert (header["RESTFRQ"], header["CASAMBM"]) == (1.42e9, True)
        assert np.isnan(planes[0]).all() and beams["BMAJ"][0] == beams["BMAJ"][1]
        for number, own in list(enumerate(parts(0, 20, 5)))[1:]:
            assert reference.error(planes[number], image_of(blocks_of(own))) <= 1e-6
            beam = client.manifest(run, f"{number:04}-psf").image.beam
            assert beams["BMAJ"][number] == pytest.approx(np.degrees(beam.major) * 3600)
    frame = client._request("GET", f"/runs/{run}/cube-frame").json()
    whole = (tmp_path / "a-cube-image.fits").read_bytes()
    assert whole == frame["header"].encode() + planes.tobytes() + b64decode(frame["tables"])


@pytest.mark.parametrize("export", ["export_cube", "export_planes"])
def test_other_processes_write_the_same_planes(client, tmp_path, monkeypatch, export):
    run = client.wait(client.invert("sky", IMAGE, channels_out=5, cube=True).id).id
    alone = getattr(client, export)(run, tmp_path / "a.fits", ["image", "psf"])
    monkeypatch.setattr(TileWriters, "count_for", lambda *_: 2)
    monkeypatch.setattr(client, "tile", None)  # so that this process can fetch none
    shared = getattr(client, export)(run, tmp_path / "b.fits", ["image", "psf"])
    assert len(alone) > 1
    assert [each.read_bytes() for each in shared] == [each.read_bytes() for each in alone]


def test_cleaned_snapshots_are_five_files_and_may_have_one_beam(cluster, client, tmp_path):
    options = "--intervals-out 3 --niter 1000 --auto-threshold 2 --common-beam"
    shell = Shell(cluster.home, tmp_path)
    run = client.wait(shell.run(f"invert sky {SIZE} {options} --detach").strip()).id
    shell.run(f"export {run} --cube -o a.fits")

    assert client.verify(run) == [] and len(list(tmp_path.glob("a-cube-*.fits"))) == 5
    common, own = (fits.getdata(tmp_path / f"a-cube-{x}.fits", "BEAMS") for x in ("image", "psf"))
    assert len(set(common["BMAJ"])) == 1 < len(set(own["BMAJ"]))
    assert (common["BMAJ"] >= own["BMAJ"]).all() and (common["BMIN"] >= own["BMIN"]).all()
    header = fits.getheader(tmp_path / "a-cube-model.fits")
    times = WCS(header).sub([3]).pixel_to_world(np.arange(3)).mjd * 86400
    np.testing.assert_allclose(
        times, np.reshape(SKY.contents.dumps, (3, 2)).mean(1), atol=1e-3, rtol=0
    )
    assert "CASAMBM" not in header and header["CTYPE4"] == "FREQ"


def test_uneven_times_and_tiles_in_any_order_go_to_their_places(tmp_path):
    times, geometry = 5e9 + np.array([0, 10, 500.0]), ImageGeometry.rectangle(32, 48, 1e-4)
    axes = PlaneAxes((), tuple(AxisCell(each, each, 10) for each in times))
    pixels = np.random.default_rng(0).normal(size=(3, 48, 48)).astype(np.float32)
    cube = FitsCube(geometry, SKY.pointing, axes, ImageMetadata(None, {}, "Jy/pixel"))
    with cube.writing(tmp_path / "a.fits") as write:
        for plane in (2, 0, 1):
            tiles = [
                (y, x, pixels[plane, y : y + 24, x : x + 24]) for y in (24, 0) for x in (0, 24)
            ]
            write(plane, tiles, None)

    with fits.open(tmp_path / "a.fits") as file:
        assert np.array_equal(file[0].data[0, 0], pixels[:, *geometry.window])
        places = [[0, 0, plane, 0, 0] for plane in range(3)]
        np.testing.assert_allclose(
            WCS(file[0].header, file).all_pix2world(places, 0)[:, 2], times - 5e9
        )


def test_smoothing_turns_each_beam_into_the_common_one():
    beams = [Beam(8.0, 4.0, 0.3), Beam(7.0, 5.0, 1.4), Beam(6.0, 3.5, -0.8)]
    common = common_beam(beams)
    assert common.major * common.minor < 1.1 * 8 * 7
    assert common_beam([Beam(3.0, 2.0, 1.0), beams[0]]).angle == pytest.approx(0.3)

    def drawn(beam):
        pixels = beam_pixels(beam, 1.0)
        return np.pad(pixels, 40 - len(pixels) // 2)

    for each in beams:
        assert abs(smoothed(drawn(each), each, common, 1.0) - drawn(common)).max() < 1e-4


def test_a_cube_that_no_file_could_hold_is_refused_and_another_is_planned(
    cluster, client, tmp_path
):
    before, shell = len(client.runs()), Shell(cluster.home, tmp_path)
    with pytest.raises(BadInputError, match="not evenly spaced"):
        client.invert("sky", IMAGE, channels_out=7, cube=True)
    with pytest.raises(BadInputError, match="one axis"):
        client.invert("sky", IMAGE, channels_out=2, intervals_out=2, cube=True)
    (tmp_path / "a-cube-psf.zarr").mkdir()
    assert "exists" in shell.refusal(f"invert sky {SIZE} --channels-out 2 --cube -o a.zarr")
    figures = json.loads(shell.run(f"plan sky {SIZE} --channels-out 10 --niter 5 --json"))
    assert (figures["planes"], figures["result_bytes"]) == (10, 10 * 5 * 4 * 64**2)
    assert figures["seconds"] > 0 and len(client.runs()) == before


def test_the_plan_of_a_cube_needs_no_fence():
    assert not is_command("POST", "/plans/cube")
