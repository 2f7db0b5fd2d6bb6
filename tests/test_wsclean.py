"""The whole product beside WSClean, from a Measurement Set to FITS and back to MODEL_DATA."""

import json
import math
import shutil

import numpy as np
import pytest
from astropy.io import fits
from scipy.optimize import least_squares

from skyfacet import __version__, reference
from skyfacet.data.sky import Beam
from skyfacet.formats.fits import write_image
from skyfacet.formats.ms import write_simulation
from skyfacet.formats.output import MODEL
from skyfacet.simulate import Simulation
from tests.support.clusters import embedded_engine
from tests.support.commands import Shell
from tests.support.weighted import gaussian
from tests.support.wsclean import WSCLEAN_ERROR, assert_same_sky, column, wsclean

SIZE = 256


@pytest.mark.filterwarnings("ignore::astropy.wcs.FITSFixedWarning")
def test_images_and_predictions_agree_with_wsclean(tmp_path):
    simulation = Simulation("demo", 1, antennas=24, dumps=6, channels=16, size=SIZE, flagged=0.2)
    pixel, frequencies = simulation.image.pixel, simulation.frequencies
    model = simulation.model(slice(0, SIZE), slice(0, SIZE))
    write_image(
        tmp_path / "theirs-model.fits",
        simulation.image,
        simulation.pointing,
        [(0, 0, model)],
        label=MODEL,
    )
    write_simulation(simulation, tmp_path / "ours.ms")
    source = shutil.copytree(tmp_path / "ours.ms", tmp_path / "theirs.ms")

    wsclean(tmp_path, SIZE, pixel, "-weight natural theirs.ms")
    wsclean(tmp_path, SIZE, pixel, "-predict theirs.ms")
    with embedded_engine(tmp_path / "home"):
        shell = Shell(tmp_path / "home", tmp_path)
        shell.run("ingest ours.ms --name sky")
        shell.run(f"invert sky --size {SIZE} --scale {pixel!r}rad -o ours.fits")
        shell.run("predict sky --model theirs-model.fits --to-ms ours.ms")

    uvw = column(source, "UVW")
    data, weights = (column(source, name)[..., 0] for name in ("DATA", "WEIGHT_SPECTRUM"))
    exact = reference.invert(uvw, frequencies, data, weights, SIZE, pixel)
    ours, our_header = fits.getdata(tmp_path / "ours.fits", header=True)
    theirs, their_header = fits.getdata(tmp_path / "theirs-dirty.fits", header=True)
    assert reference.error(theirs[0, 0], exact) < WSCLEAN_ERROR
    assert reference.error(ours, theirs) < WSCLEAN_ERROR
    assert_same_sky(our_header, their_header)

    exact = reference.predict(uvw, frequencies, model, pixel)
    ours, theirs = (column(tmp_path / name, "MODEL_DATA") for name in ("ours.ms", "theirs.ms"))
    assert reference.error(theirs[..., 0], exact) < WSCLEAN_ERROR
    assert reference.error(ours, theirs) < WSCLEAN_ERROR


def beam_of(path, pixel):
    """In pixels."""
    major, minor, angle = np.radians([fits.getval(path, key) for key in ("BMAJ", "BMIN", "BPA")])
    return Beam(major / pixel, minor / pixel, angle)


def best_gaussian(psf, part):
    def misfit(shape):
        return (gaussian(Beam(*shape), SIZE) - psf)[part, part].ravel()

    return gaussian(Beam(*least_squares(misfit, [5, 4, 1]).x), SIZE)


@pytest.fixture(scope="module")
def observed(tmp_path_factory):
    """A shell whose cluster has ingested `sky.ms`, and the pixel to image that with."""
    folder = tmp_path_factory.mktemp("weights")
    simulation = Simulation("demo", 2, antennas=32, dumps=12, channels=16, size=SIZE, flagged=0.2)
    write_simulation(simulation, folder / "sky.ms")
    with embedded_engine(folder / "home"):
        shell = Shell(folder / "home", folder)
        shell.run("ingest sky.ms --name sky")
        yield shell, folder, simulation.image.pixel * 0.6


@pytest.mark.parametrize(
    ("ours", "theirs"),
    [
        ("--weight uniform", "-weight uniform"),
        ("--weight briggs:0.3", "-weight briggs 0.3"),
        (
            "--taper {beam}deg --min-uv {least}lambda",
            "-weight natural -taper-gaussian {beam}deg -minuv-l {least}",
        ),
        (
            "--weight briggs:-0.5 --min-uv 40m --max-uv {most} --taper {beam}deg",
            "-weight briggs -0.5 -minuvw-m 40 -maxuv-l {most} -taper-gaussian {beam}deg",
        ),
    ],
)
def test_weighted_images_and_beams_agree_with_wsclean(observed, ours, theirs):
    """Without WSClean's rank filter, which clips outlying weights: see docs/imaging.md."""
    shell, folder, pixel = observed
    sizes = {"beam": math.degrees(5 * pixel), "least": 0.031 / pixel, "most": 0.203 / pixel}
    wsclean(
        folder, SIZE, pixel, f"-make-psf -weighting-rank-filter 0 {theirs.format(**sizes)} sky.ms"
    )
    shell.run(
        f"invert sky --size {SIZE} --scale {pixel!r}rad {ours.format(**sizes)} "
        "-o ours-dirty.fits --psf ours-psf.fits"
    )
    for product in ("dirty", "psf"):
        here, there = (folder / f"{whose}-{product}.fits" for whose in ("ours", "theirs"))
        assert reference.error(fits.getdata(here), fits.getdata(there)) < WSCLEAN_ERROR

    # WSClean 3.1 fits only the quadrant from the peak on, in both x and y. We fit all four.
    psf = fits.getdata(there)[0, 0]
    for whose, start in (("ours", 0), ("theirs", SIZE // 2)):
        for product in ("dirty", "psf") if whose == "ours" else ("psf",):
            beam = gaussian(beam_of(folder / f"{whose}-{product}.fits", pixel), SIZE)
            assert np.abs(beam - best_gaussian(psf, slice(start, None))).max() < 1e-4

    history = "".join(fits.getheader(folder / "ours-psf.fits")["HISTORY"])
    run = json.loads(shell.run("runs --json"))[-1]
    assert f'run = "{run["id"]}"' in history
    assert f'version = "{__version__}"' in history
    assert f'scheme = "{run["provenance"]["settings"]["weighting"]["scheme"]}"' in history
