"""Beam-corrected fluxes, spectral indices and catalogues, against the true sky."""

import numpy as np
import pytest
from astropy.io import fits
from astropy.table import QTable
from katbeam import JimBeam

from skyfacet.client import Client
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.formats.beam_cube import read_beam_cube
from skyfacet.science.primary_beam import AiryBeam, BeamCorrection, MeerkatBeam
from skyfacet.science.weighting import NATURAL
from skyfacet.simulate import Simulation
from tests.support.clusters import local_cluster
from tests.support.commands import Shell
from tests.support.true_sky import TrueSky

SKY = {"antennas": 40, "dumps": 12, "channels": 32, "size": 256, "density_ratio": 3, "flagged": 0}
SKY |= {"sources": 0, "extended": 0, "diffuse": 0, "bright": 4, "dynamic_range": 1e4}


def test_corrected_fluxes_indices_and_the_catalogue_are_those_of_the_true_sky(tmp_path):
    simulation = Simulation("faint", 4, **SKY)
    with local_cluster(tmp_path / "home", nodes=1), Client(home=tmp_path / "home") as client:
        client.simulate("faint", "sky", seed=4, options=SKY)
        shell = Shell(tmp_path / "home", tmp_path)
        flags = "--size 256 --scale 28.125asec --niter 100000 --auto-mask 5 --auto-threshold 1"
        assert "primary beam airy:13.5m" in shell.run(f"invert sky {flags} -o sky.fits")
        [run] = client.runs()
        beam = client.manifest(run.id).image.beam
        with pytest.raises(BadInputError, match="There is no beam"):
            client.sources(run.id, "gaussian")

    truth, sources = TrueSky(simulation, NATURAL), simulation.field.sources
    apparent = truth.fluxes
    truth.fluxes = simulation.field.spectra(simulation.frequencies, beam=False).mean(axis=0)
    assert (apparent / truth.fluxes).min() < 0.6
    places = np.rint(sources["y"]).astype(int), np.rint(sources["x"]).astype(int)
    image, indices, seen = (
        fits.getdata(tmp_path / f"sky-{name}.fits")[0, 0] for name in ("pb", "alpha-pb", "alpha")
    )
    assert image[places] == pytest.approx(truth.image(beam)[places], rel=0.02)
    assert indices[places] == pytest.approx(sources["index"], abs=0.06)
    assert np.abs(seen[places] - sources["index"]).max() > 1
    assert np.isnan(image[0, 0])

    catalogue = QTable.read(tmp_path / "sky-catalogue.ecsv")
    assert np.count_nonzero(catalogue["flux"].value > 20 * truth.thermal) == len(sources)
    for name, true, tolerance in (
        ("x", sources["x"], {"abs": 0.1}),
        ("y", sources["y"], {"abs": 0.1}),
        ("flux", apparent, {"rel": 0.02}),
        ("flux_pb", truth.fluxes, {"rel": 0.02}),
        ("spectral_index_pb", sources["index"], {"abs": 0.06}),
    ):
        assert np.asarray(catalogue[name][:4]) == pytest.approx(true, **tolerance), name


def test_a_cube_is_interpolated_in_frequency_and_keeps_east_to_the_left(tmp_path):
    degrees, airy = 0.02 * (np.arange(201) - 100), AiryBeam(13.5)
    l, m = np.radians(np.meshgrid(-degrees, degrees))
    planes = np.array([[airy(l - 1e-5, m, hertz) * (1 + 20 * l)] for hertz in (1e9, 1.4e9)])
    header = {"CTYPE1": "RA---SIN", "CRPIX1": 101, "CDELT1": -0.02, "CRVAL1": 80.0}
    header |= {"CTYPE2": "DEC--SIN", "CRPIX2": 101, "CDELT2": 0.02, "CRVAL2": -30.0}
    header |= {"CTYPE3": "STOKES", "CTYPE4": "FREQ", "CRPIX4": 1, "CRVAL4": 1e9, "CDELT4": 4e8}
    fits.writeto(tmp_path / "beam.fits", planes, fits.Header(header))
    l, m = np.array([[0.006, -0.006], [0.002, 0.002]])
    found = read_beam_cube(tmp_path / "beam.fits")(l, m, 1.2e9)
    assert found == pytest.approx(airy(l, m, 1.2e9) * (1 + 20 * l), rel=0.01)
    fits.writeto(tmp_path / "flat.fits", planes[0, 0])
    with pytest.raises(BadInputError, match="FREQ"):
        read_beam_cube(tmp_path / "flat.fits")


def test_meerkat_has_the_beam_of_katbeam():
    found = MeerkatBeam(1.28e9)(np.radians([0, 0.5]), np.zeros(2), 1.28e9)
    assert found == pytest.approx(JimBeam().I(np.array([0, 0.35]), np.array([0, 0.35]), 1280), 0.03)
    with pytest.raises(BadInputError, match="UHF and L"):
        MeerkatBeam(5e9)


def test_the_beam_stays_with_the_pointing_when_the_image_is_centred_elsewhere():
    image, hertz = ImageGeometry(128, 1e-4), SPEED_OF_LIGHT / 0.2
    pointing = (1.0 + 2e-3 / np.cos(-0.5), -0.5 + 1e-3)  # 20 pixels east and 10 north
    arguments = np.array([hertz]), np.ones(1), hertz
    correction = BeamCorrection(AiryBeam(13.5), image, (1.0, -0.5), pointing, *arguments)
    power, _ = correction.of_region(0, 0, np.full((128, 128), np.nan))
    assert np.unravel_index(np.nanargmax(power), power.shape) == (74, 44)
