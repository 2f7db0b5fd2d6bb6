"""Cubes as their users open them: FITS in spectral-cube, and Zarr in xarray."""

import subprocess
import sys
from dataclasses import astuple
from pathlib import Path

import numpy as np
import pytest
import xarray
from astropy import units
from astropy.io import fits
from astropy.wcs import WCS

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.data.planes import AxisCell, PlaneAxes
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.formats.fits_cube import FitsCube
from skyfacet.formats.output import MODEL
from skyfacet.formats.zarr import writing_cube
from tests.cubes.truth import IMAGE, SKY, blocks_of, image_of, parts, push_blocks
from tests.support.commands import Shell

HERTZ, REST = SKY.frequencies.reshape(5, 4).mean(axis=1), 1.42e9
PRODUCTS = "dirty", "image", "model", "psf", "residual"
PEERS_PYTHON = Path(sys.prefix, "xradio/bin/python")
READ = Path(__file__).parents[1] / "support/read_with_spectral_cube.py"


@pytest.fixture(scope="module")
def cleaned(cluster, tmp_path_factory):
    """A run of five sub-bands, the first without data, and the folder that has its cubes."""
    blocks = [(uvw, f, values, weights * (f > f[3])) for uvw, f, values, weights in blocks_of()]
    shell = Shell(cluster.home, folder := tmp_path_factory.mktemp("readers"))
    with Client(home=cluster.home) as client:
        push_blocks(client, "gapped", SKY, blocks)
        shell.run(
            f"invert gapped --size 64 --scale {IMAGE.pixel!r}rad --channels-out 5 --niter 1000 "
            "--auto-threshold 2 --cube --rest-frequency 1420MHz -o a.zarr"
        )
        run = max(client.runs(), key=lambda run: run.submitted).id
        client.export_cube(run, folder / "a.fits", PRODUCTS)
    return run, folder


def beams_in_degrees(client, run):
    beams = (client.manifest(run, f"{plane:04}-psf").image.beam for plane in range(1, 5))
    return np.degrees(list(map(astuple, beams))).T


@pytest.mark.parametrize(("product", "unit"), [("image", "Jy/beam"), ("model", "Jy/pix")])
def test_spectral_cube_finds_the_frequencies_velocities_unit_and_beams(
    client, cleaned, product, unit
):
    run, folder = cleaned
    path = folder / f"a-cube-{product}.fits"
    subprocess.run([PEERS_PYTHON, "-I", READ, path], check=True)
    cube = dict(np.load(path.with_suffix(".npz")))

    assert units.Unit(str(cube["unit"])) == units.Unit(unit) and cube["pixels"].shape == (5, 64, 64)
    np.testing.assert_allclose(cube["hertz"], HERTZ, rtol=1e-12)
    for convention, shifts in ("radio", 1 - HERTZ / REST), ("optical", REST / HERTZ - 1):
        np.testing.assert_allclose(cube[convention], SPEED_OF_LIGHT * shifts, rtol=1e-9)
    plane = client.image(run, f"0003-{product}")
    assert plane.any() and np.array_equal(cube["pixels"][3], plane)
    if product == "image":
        np.testing.assert_allclose(cube["beams"][:, 1:], beams_in_degrees(client, run), rtol=1e-6)
        assert np.isnan(cube["pixels"][0]).all()
        assert np.isfinite(cube["kelvin"][1:]).all()


def test_xarray_finds_in_zarr_all_that_the_fits_files_have(client, cleaned):
    run, folder = cleaned
    cubes = {x: xarray.open_zarr(folder / f"a-cube-{x}.zarr", chunks=None) for x in PRODUCTS}

    for product, cube in cubes.items():
        [planes], header = fits.getdata(folder / f"a-cube-{product}.fits", header=True)
        assert cube.image.dims == ("frequency", "m", "l") and cube.attrs["run"] == run
        assert np.array_equal(cube.image, planes, equal_nan=True)
        assert cube.image.units == header["BUNIT"] and cube.frequency.rest_frequency == REST
        assert cube.frequency.attrs.get("frame") == header.get("SPECSYS")
        np.testing.assert_allclose(cube.frequency, HERTZ, rtol=1e-12)
        ours, theirs = (WCS(x).all_pix2world([[3, 50, 4, 0]], 0) for x in (cube.image.wcs, header))
        np.testing.assert_allclose(ours, theirs, rtol=1e-12)
    third = cubes["dirty"].image.sel(frequency=HERTZ[2], method="nearest").values
    assert reference.error(third, image_of(blocks_of(parts(0, 20, 5)[2]))) <= 1e-6
    beams = np.array([cubes["image"].image[f"beam_{x}"] for x in ("major", "minor", "angle")])
    np.testing.assert_allclose(beams[:, 1:], beams_in_degrees(client, run))
    assert np.isnan(beams[:, 0]).all() and "beam_major" not in cubes["model"].coords
    with pytest.raises(BadInputError, match="already exists"):
        client.export_cube(run, folder / "a.zarr")


def test_a_pixels_spectrum_is_that_of_the_file_for_every_product(client, cleaned):
    run, folder = cleaned
    for product in PRODUCTS:
        planes = fits.getdata(folder / f"a-cube-{product}.fits")[0, 1:]
        _, y, x = np.unravel_index(planes.argmax(), planes.shape)
        wanted = [np.nan, *planes[:, y, x]]
        assert np.array_equal(client.spectrum(run, x, y, product), wanted, equal_nan=True)


def test_uneven_times_go_to_their_places_and_a_cube_that_lacks_a_plane_never_appears(tmp_path):
    times, geometry = 5e9 + np.array([0, 10, 500.0]), ImageGeometry.rectangle(32, 48, 1e-4)
    axes = PlaneAxes((), tuple(AxisCell(each, each, 10) for each in times))
    pixels = np.random.default_rng(0).normal(size=(3, 48, 48)).astype(np.float32)

    def write_planes(*planes):
        cube, corners = FitsCube(geometry, SKY.pointing, axes, MODEL), (24, 0)
        with writing_cube(cube, tmp_path / "a.zarr") as write:
            for at in planes:
                tiles = [(y, x, pixels[at, y:, x:][:24, :24]) for y in corners for x in corners]
                write(at, tiles, None)

    with pytest.raises(KeyError):
        write_planes(2, 0)
    assert not list(tmp_path.iterdir())
    write_planes(2, 0, 1)

    image = xarray.open_zarr(tmp_path / "a.zarr", chunks=None).image
    assert np.array_equal(image, pixels[:, *geometry.window])
    seconds = (image.time.values - np.datetime64("1858-11-17")) / np.timedelta64(1, "s")
    np.testing.assert_allclose(seconds, times, atol=1e-5, rtol=0)
