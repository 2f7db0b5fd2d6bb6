"""Images away from the phase centre, images that are not square, and B1950 coordinates.

The reference rotates nothing. It asks astropy where a FITS header puts each pixel on the sky, and
sums the visibilities as they are in the Measurement Set.
"""

import json
import math
import shutil

import numpy as np
import pytest
import xarray
from astropy import units
from astropy.coordinates import FK4, FK5, SkyCoord
from astropy.io import fits
from astropy.table import QTable
from astropy.wcs import WCS

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.formats.fits import write_image
from skyfacet.formats.ms import write_simulation
from skyfacet.formats.output import MODEL
from skyfacet.simulate import Simulation
from tests.support.clusters import local_cluster
from tests.support.commands import Shell
from tests.support.measurement_sets import edit
from tests.support.wsclean import WSCLEAN_ERROR, assert_same_sky, column, dp3, wsclean

pytestmark = pytest.mark.filterwarnings("ignore::astropy.wcs.FITSFixedWarning")

SIMULATION = Simulation("demo", 3, antennas=20, dumps=6, channels=12, size=256, flagged=0.2)
CENTRE = SIMULATION.pointing.direction
PIXEL = SIMULATION.image.pixel / 2  # so that every sample is on the grid, however it is turned
SCALE = f"--scale {PIXEL!r}rad"
NEAR, FAR = ((CENTRE[0] + 1.5 * step, CENTRE[1] + step) for step in (40 * PIXEL, 0.5))


def option(centre):
    return "--centre {!r}rad {!r}rad".format(*centre)


@pytest.fixture(scope="module")
def shell(tmp_path_factory):
    folder = tmp_path_factory.mktemp("directions")
    write_simulation(SIMULATION, folder / "sky.ms")
    with local_cluster(folder / "home", nodes=1):
        shell = Shell(folder / "home", folder)
        shell.run("ingest sky.ms --name sky")
        yield shell


def phasors(path, header, y, x, frame="fk5"):
    """[row, channel, pixel]: the visibilities of 1 Jy at each of these pixels of an image."""
    places = WCS(header).celestial.pixel_to_world(x, y).transform_to(frame)
    ra, dec = column(path / "FIELD", "PHASE_DIR").ravel()
    east, north = places.ra.rad - ra, places.dec.rad
    l = np.cos(north) * np.sin(east)
    m = np.sin(north) * np.cos(dec) - np.cos(north) * np.sin(dec) * np.cos(east)
    n = np.sin(north) * np.sin(dec) + np.cos(north) * np.cos(dec) * np.cos(east)
    metres = column(path, "UVW") @ np.array([l, m, n - 1])
    waves = SIMULATION.frequencies[:, None] / SPEED_OF_LIGHT
    return np.exp(2j * np.pi * metres[:, None] * waves)


def some_pixels(height, width):
    """The corners, and 200 others."""
    y, x = np.random.default_rng(0).integers((height, width), size=(200, 2)).T
    return np.r_[y, 0, 0, height - 1, height - 1], np.r_[x, 0, width - 1, 0, width - 1]


def dirty_error(path, image, channels=slice(None), frame="fk5"):
    pixels, header = fits.getdata(image, header=True)
    y, x = some_pixels(*pixels.shape[2:])
    data, weights = (column(path, name)[:, channels, 0] for name in ("DATA", "WEIGHT_SPECTRUM"))
    terms = phasors(path, header, y, x, frame)[:, channels].conj()
    exact = np.einsum("rc,rcp->p", weights * data.astype(complex), terms).real
    return reference.error(pixels[0, 0, y, x], exact / weights.sum(dtype=float))


def write_model(path, geometry, centre):
    """Write a model of a few points, and return a function that sums its visibilities."""
    y, x = (each[-12:] for each in some_pixels(*geometry.sides))
    square, fluxes = np.zeros((geometry.size,) * 2, np.float32), np.arange(1, 13)
    square[geometry.window][y, x] = fluxes
    write_image(path, geometry, SIMULATION.pointing.at(centre), [(0, 0, square)], label=MODEL)
    return lambda ms, frame="fk5": phasors(ms, fits.getheader(path), y, x, frame) @ fluxes


@pytest.mark.parametrize("centre", [NEAR, FAR])
def test_a_shifted_invert_and_predict_match_the_direct_sum(shell, centre):
    folder, ms = shell.folder, shell.folder / "sky.ms"
    shell.run(f"invert sky --size 128 {SCALE} {option(centre)} --facets 4 -o shifted.fits")
    assert fits.getval(folder / "shifted.fits", "CRVAL2") == pytest.approx(math.degrees(centre[1]))
    assert dirty_error(ms, folder / "shifted.fits") < 1e-6

    exact = write_model(folder / "model.fits", ImageGeometry(128, PIXEL), centre)
    remedy = shell.refusal("predict sky --model model.fits").split("or give ")[1].strip(".\n")
    shell.run(f"predict sky --model model.fits {remedy} --to-ms sky.ms")
    assert reference.error(column(ms, "MODEL_DATA")[..., 0], exact(ms)) < 1e-6


def test_a_shift_goes_with_a_selection_and_is_kept_in_the_settings(shell):
    line = f"invert sky --size 64 --height 96 {SCALE} {option(NEAR)} --channel-range 3 8"
    run = shell.run(f"{line} --detach").strip()
    (shell.folder / "again.toml").write_text(shell.run(f"settings {run}"))
    shell.run("invert sky --settings again.toml -o again.fits")
    first, second = json.loads(shell.run("runs --json"))[-2:]
    assert first["provenance"]["settings"] == second["provenance"]["settings"]
    assert dirty_error(shell.folder / "sky.ms", shell.folder / "again.fits", slice(3, 8)) < 1e-6


def test_a_shifted_rectangle_is_wscleans_image_of_what_dp3_has_shifted(shell):
    folder, place = shell.folder, SkyCoord(*NEAR, unit="rad")
    written = place.to_string("hmsdms", precision=10)
    centre = "shift.phasecenter=[{!r}rad,{!r}rad]".format(*NEAR)
    dp3(folder, "msin=sky.ms", "msout=moved.ms", "steps=[shift]", "shift.type=phaseshift", centre)
    wsclean(folder, 160, PIXEL, "-weight natural moved.ms", height=96)
    shell.run(f"invert sky --size 160 --height 96 {SCALE} --centre {written} -o ours.fits")
    ours, our_header = fits.getdata(folder / "ours.fits", header=True)
    theirs, their_header = fits.getdata(folder / "theirs-dirty.fits", header=True)
    assert ours.shape == (1, 1, 96, 160)
    assert reference.error(ours, theirs) < WSCLEAN_ERROR
    assert_same_sky(our_header, their_header)

    # With one centre for both, the two sets can be imaged together.
    shell.run("ingest moved.ms --name moved")
    assert "--centre" in shell.refusal(f"invert sky moved --size 64 {SCALE}")
    assert "--independent" in shell.refusal(f"invert sky moved --size 64 {SCALE} {option(FAR)}")
    shell.run(f"invert sky moved --size 64 {SCALE} {option(FAR)} --independent -o both.fits")
    assert dirty_error(folder / "sky.ms", folder / "both.fits") < 1e-6


def test_a_rectangle_is_cleaned_only_inside_and_every_product_has_its_shape(shell):
    folder, ms = shell.folder, shell.folder / "sky.ms"
    cleaning = "--niter 2000 --nmiter 2 --facets 4 --spectral-terms 1"
    shell.run(f"invert sky --size 64 --height 400 {SCALE} {cleaning} -o tall.fits")
    run = json.loads(shell.run("runs --json"))[-1]["id"]
    for name in ("", "-model", "-residual", "-psf", "-dirty"):
        assert fits.getdata(folder / f"tall{name}.fits").shape == (1, 1, 400, 64)
    assert dirty_error(ms, folder / "tall-dirty.fits") < 1e-6

    # Had anything been cleaned outside, the model's file would not explain the residual.
    shell.run(f"invert sky --size 64 --height 400 {SCALE} --subtract tall-model.fits -o left.fits")
    left, residual = (fits.getdata(folder / f"{name}.fits") for name in ("left", "tall-residual"))
    assert np.abs(left - residual).max() < 2e-6 * fits.getdata(folder / "tall-dirty.fits").max()

    image, header = fits.getdata(folder / "tall.fits", header=True)
    source = QTable.read(folder / "tall-catalogue.ecsv")[0]
    where = WCS(header).celestial.world_to_pixel(source["position"])
    np.testing.assert_allclose(where, [source["x"], source["y"]], atol=1e-6)
    shell.run(f"export {run} --product image -o tall.zarr")
    stored = xarray.open_zarr(folder / "tall.zarr", chunks=None)["image"]
    np.testing.assert_array_equal(stored, image[0, 0])
    assert stored.l[32] == stored.m[200] == 0
    with Client(home=folder / "home") as client:
        np.testing.assert_array_equal(client.image(run), stored)
        xarray.testing.assert_equal(client.open_image(run)["image"][5:9, 7:], stored[5:9, 7:])


def test_self_calibration_away_from_the_phase_centre_finds_the_gains(shell):
    """The set's phase centre is moved off the field, and --centre brings the field back."""
    folder = shell.folder
    spoilt = Simulation("demo", 4, antennas=20, dumps=6, channels=12, size=128, gain_phase=15)
    write_simulation(spoilt, folder / "spoilt.ms")
    away = "shift.phasecenter=[{!r}rad,{!r}rad]".format(*FAR)
    dp3(folder, "msin=spoilt.ms", "msout=away.ms", "steps=[shift]", "shift.type=phaseshift", away)
    image = f"--size 128 --scale {spoilt.image.pixel!r}rad --cycles 1 --nmiter 2"
    for name, centre in (("spoilt", ""), ("away", option(spoilt.pointing.direction))):
        shell.run(f"ingest {name}.ms --name {name}")
        run = shell.run(f"selfcal {name} {image} {centre} -o {name}.fits").split()[1]
        shell.run(f"export {run} --gains {name}-gains.zarr")
        shell.run(f"solve {name} --model spoilt-model.fits {centre} -o {name}-solved.zarr")

    def phases(ending):
        """The rms in degrees of the gains at the phase centre, and of the others' difference."""
        here, there = (
            xarray.open_zarr(folder / f"{name}-{ending}.zarr", chunks=None).gain.values
            for name in ("spoilt", "away")
        )
        return np.angle(here, deg=True).std(), np.angle(there / here, deg=True).std()

    size, difference = phases("solved")
    assert size > 5 and difference < 1e-3
    # The two sets are cut into different chunks, so their outliers and their cleaning differ.
    size, difference = phases("gains")
    assert size > 5 and difference < size / 5
    images = [fits.getdata(folder / f"{name}.fits") for name in ("spoilt", "away")]
    assert reference.error(*images) < 0.05


def test_b1950_data_give_a_j2000_image_with_every_pixel_in_its_true_place(shell):
    folder, frame = shell.folder, FK4(equinox="B1950")
    ms = shutil.copytree(folder / "sky.ms", folder / "old.ms")
    with edit(ms, "FIELD") as fields:
        fields.putcolkeyword("PHASE_DIR", "MEASINFO", {"type": "direction", "Ref": "B1950"})
    shell.run("ingest old.ms --name old")
    shell.run(f"invert old --size 128 {SCALE} -o old.fits")
    header = fits.getheader(folder / "old.fits")
    centre = SkyCoord(header["CRVAL1"], header["CRVAL2"], unit="deg", frame="fk5")
    converted = SkyCoord(*CENTRE, unit="rad", frame=frame).transform_to(FK5(equinox="J2000"))
    assert centre.separation(converted) < 1e-6 * units.arcsec
    # B1950 positions include a little aberration, which stretches a field by up to 2e-6. That is
    # 1e-4 of a pixel here. Had the baselines not been turned, the error would be over 0.1.
    assert dirty_error(ms, folder / "old.fits", frame=frame) < 2e-4

    exact = write_model(
        folder / "old-model.fits", ImageGeometry(128, PIXEL), (centre.ra.rad, centre.dec.rad)
    )
    shell.run("predict old --model old-model.fits --to-ms old.ms")
    assert reference.error(column(ms, "MODEL_DATA")[..., 0], exact(ms, frame)) < 2e-4
