"""Beam-corrected fluxes, spectral indices and catalogues, against the true sky."""

from dataclasses import replace

import numpy as np
import pytest
from astropy.io import fits
from astropy.table import QTable
from katbeam import JimBeam

from skyfacet.api.schemas import RunObservation
from skyfacet.client import Client
from skyfacet.client.primary_beam import beam_named
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry, Pointing
from skyfacet.data.spectra import MOMENTS, ImagedBand
from skyfacet.errors import BadInputError
from skyfacet.formats.beam_cube import read_beam_cube
from skyfacet.formats.ms import write_simulation
from skyfacet.science.deconvolution.spectral_index import spectral_indices
from skyfacet.science.primary_beam import AiryBeam, BeamCorrection, MeerkatBeam, SampledBeam
from skyfacet.science.weighting import NATURAL
from skyfacet.simulate import Simulation
from tests.support.clusters import embedded_engine
from tests.support.commands import Shell
from tests.support.measurement_sets import edit
from tests.support.true_sky import TrueSky

SKY = {"antennas": 40, "dumps": 12, "channels": 32, "size": 256, "density_ratio": 3, "flagged": 0}
SKY |= {"sources": 0, "extended": 0, "diffuse": 0, "bright": 4, "dynamic_range": 1e4}
CENTRE = 1.0, -0.5


def test_corrected_fluxes_indices_and_the_catalogue_are_those_of_the_true_sky(tmp_path):
    simulation = Simulation("faint", 4, **SKY)
    with embedded_engine(tmp_path / "home"), Client(home=tmp_path / "home") as client:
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


@pytest.mark.parametrize("index", [-0.7, 0.0])
def test_a_faint_source_at_the_rim_of_a_wide_band_is_corrected_as_a_bright_one_is(index):
    hertz, shares, beam = np.linspace(0.92e9, 1.68e9, 8), np.full(8, 1 / 8), AiryBeam(13.5)
    spectrum, peaks = (hertz / 1.3e9) ** index, np.array([12, 30, 100, 1e4])
    apparent = spectrum * beam(0.0144, 0, hertz)
    found = spectral_indices(np.outer(apparent / apparent.mean(), peaks), hertz, shares, 1.3e9, 1)
    image = ImageGeometry(400, 1e-4)
    correction = BeamCorrection(beam, image, CENTRE, CENTRE, hertz, shares, 1.3e9, noise=1)

    power, true = correction.of_points(np.full(4, 200), np.full(4, 344), found, peaks)

    assert apparent.mean() / power == pytest.approx(spectrum.mean(), rel=0.04)  # or 31% too high
    assert true == pytest.approx(index, abs=0.25)


@pytest.mark.parametrize("index", [-1.5, 0.5])
def test_a_source_keeps_its_flux_out_to_where_the_image_is_blank(index):
    hertz, shares, beam = np.linspace(0.975e9, 1.625e9, 8), np.full(8, 1 / 8), AiryBeam(13.5)
    spectrum, places = (hertz[:, None] / 1.3e9) ** index, np.arange(120, 185)
    apparent = spectrum * beam(places * 1e-4, 0, hertz[:, None])
    found = spectral_indices(apparent, hertz, shares, 1.3e9, 1e-4)
    image = ImageGeometry(400, 1e-4)
    correction = BeamCorrection(beam, image, CENTRE, CENTRE, hertz, shares, 1.3e9, noise=1e-4)
    where = np.full(len(places), 200), 200 + places

    power, true = correction.of_points(*where, found, apparent.mean(axis=0))

    assert found.min() < -10 and np.isnan(power[-1]) and np.isfinite(power[:40]).all()
    assert np.nanmin(power) < 0.07
    assert np.nanmax(abs(apparent.mean(axis=0) / power / spectrum.mean() - 1)) < 0.005
    assert np.nanmax(abs(true - index)) < 0.02
    stopped, unknown = (correction.of_points(*where, 0 * found + x)[0] for x in (-8, np.nan))
    np.testing.assert_array_equal(stopped, unknown)  # as 61a1122a's fits did


@pytest.mark.parametrize("measure", [0, 3, 15, 30])
def test_a_rotating_source_is_right_or_else_blank_where_the_beam_hides_a_part_of_the_band(measure):
    hertz, beam, places = np.linspace(0.85e9, 1.55e9, 32), AiryBeam(13.5), np.arange(175)
    spectrum = np.cos(2 * measure * (SPEED_OF_LIGHT / hertz) ** 2) * (hertz / 1.2e9) ** -0.7
    apparent = spectrum[:, None] * beam(places * 1e-4, 0, hertz[:, None])
    seen, middles = apparent.reshape(8, 4, -1).mean(axis=1), hertz.reshape(8, 4).mean(axis=1)
    found = spectral_indices(seen, middles, np.full(8, 1 / 8), 1.2e9, 1e-5)
    band = hertz, np.full(32, 1 / 32), 1.2e9, np.arange(32) // 4, 1e-5
    correction = BeamCorrection(beam, ImageGeometry(400, 1e-4), CENTRE, CENTRE, *band)

    [power], true = correction.of_region(200, 200, found[None], seen.mean(axis=0))
    [fluxes] = seen.mean(axis=0) / power + correction.departures(200, 200, true, seen[:, None])

    assert np.nanmax(abs(fluxes - spectrum.mean())) < 0.03
    mean_beam = beam(places * 1e-4, 0, hertz[:, None]).mean(axis=0)
    assert np.isfinite(fluxes[mean_beam > (0.17 if measure else 0.05)]).all()
    noise = np.random.default_rng(0).normal(0, 1e-5 * 8**0.5, (8, 300, 300))
    assert not correction.departures(0, 0, np.full((300, 300), np.nan), noise).any()


def test_spectra_that_change_sign_do_not_stop_the_fit():
    spectra = np.random.default_rng(0).normal(0.3, size=(8, 20_000))
    found = spectral_indices(spectra, np.geomspace(1e8, 3e9, 8), np.full(8, 1 / 8), 1e9, 1e-6)
    assert np.isfinite(found).all()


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


def test_a_shifted_flagged_set_is_corrected_with_a_flat_model(tmp_path):
    options = {"antennas": 24, "dumps": 6, "channels": 16, "size": 128, "bandwidth": 0.6}
    simulation = Simulation("standin", 1, **options)
    write_simulation(simulation, tmp_path / "a.ms")
    pixel, hertz = simulation.image.pixel, simulation.frequencies
    airy = AiryBeam(SPEED_OF_LIGHT / hertz.mean() / (90 * pixel))
    spectrum, places = (hertz / hertz.mean()) ** -0.7, [(0, 0), (0, 25), (-40, -20)]
    with edit(tmp_path / "a.ms", "FIELD") as fields:
        fields.putcell("REFERENCE_DIR", 0, np.add(fields.getcell("PHASE_DIR", 0), [0, 25 * pixel]))
    with edit(tmp_path / "a.ms") as main:
        uvw, data, flags = (main.getcol(name) for name in ("UVW", "DATA", "FLAG"))
        data[:], flags[:, 10:] = 0, True
        for l, m in pixel * np.array(places):
            delays = uvw @ [l, m, np.sqrt(1 - l * l - m * m) - 1] / SPEED_OF_LIGHT
            seen = spectrum * airy(l, m - 25 * pixel, hertz)
            data += (seen * np.exp(2j * np.pi * np.outer(delays, hertz)))[..., None]
        main.putcol("DATA", data)
        main.putcol("FLAG", flags)
    with embedded_engine(tmp_path / "home"):
        Shell(tmp_path / "home", tmp_path).run(
            f"invert a.ms --size 128 --scale {pixel}rad --niter 5000 --threshold 1mJy "
            f"--spectral-terms 1 --primary-beam airy:{airy.diameter}m -o sky.fits"
        )
    image = fits.getdata(tmp_path / "sky-pb.fits")[0, 0]
    found = [image[64 + north, 64 - east] for east, north in places]
    assert found == pytest.approx([spectrum[:10].mean()] * 3, rel=0.02)


@pytest.mark.parametrize(
    "channels", [[1.0], [0.9, 1.7], [1.3, 1.31, 1.35], [0.9, 1, 1.05, 1.4, 1.7]]
)
def test_a_few_frequencies_stand_for_a_band(channels):
    hertz = 1e9 * np.array(channels)
    moments = np.vander(hertz / 1.3e9 - 1, MOMENTS, increasing=True).mean(axis=0)
    frequencies, shares = ImagedBand(0.9e9, 1.7e9, 1.0, tuple(moments)).quadrature()
    airy, l, m = AiryBeam(13.5), np.array(0.012), np.array(0.0)
    assert shares @ airy(l, m, frequencies) == pytest.approx(airy(l, m, hertz).mean(), rel=2e-3)


def write_cube(path, hertz, aim=0.0, **keywords):
    """Write a dish's beam on 128 pixels of 1.5e-4 radians. It points `aim` north of the middle."""
    offsets = 1.5e-4 * (np.arange(128) - 64)
    l, m = np.meshgrid(-offsets, offsets)
    planes = np.array([AiryBeam(13.5)(l, m - aim, each) for each in hertz])
    step, (east, north) = np.degrees(1.5e-4), np.degrees(CENTRE)
    header = {"CTYPE1": "RA---SIN", "CRPIX1": 65, "CDELT1": -step, "CRVAL1": east}
    header |= {"CTYPE2": "DEC--SIN", "CRPIX2": 65, "CDELT2": step, "CRVAL2": north}
    header |= {"CTYPE3": "FREQ", "CRPIX3": 1, "CRVAL3": hertz[0], "CDELT3": np.ptp(hertz) or 1}
    fits.writeto(path, planes, fits.Header(header | keywords), overwrite=True)
    return read_beam_cube(path)


def mean_power(beam, aim=CENTRE):
    band = np.linspace(0.9e9, 1.7e9, 5), np.full(5, 0.2), 1.3e9
    correction = BeamCorrection(beam, ImageGeometry(128, 1.5e-4), CENTRE, aim, *band)
    power, _ = correction.of_region(0, 0, np.full((128, 128), np.nan))
    at_points, _ = correction.of_points(*np.mgrid[:128, :128].reshape(2, -1), np.zeros(128**2))
    assert (np.isnan(at_points) == np.isnan(power).ravel()).all()
    return power


@pytest.mark.parametrize(("hertz", "known"), [([1.3e9], 0.5), ([0.9e9, 1.7e9], 0.95)])
def test_a_pixel_is_blank_or_right_where_a_cube_ends(tmp_path, hertz, known):
    ratios = mean_power(write_cube(tmp_path / "beam.fits", hertz)) / mean_power(AiryBeam(13.5))
    assert np.isfinite(ratios).mean() > known
    assert np.nanmax(np.abs(ratios - 1)) < 0.005


@pytest.mark.parametrize("peak", [0.0, 3e-3])
def test_a_cube_follows_a_shifted_pointing_whether_or_not_its_peak_does(tmp_path, peak):
    aim = CENTRE[0], CENTRE[1] + 3e-3
    cube = write_cube(tmp_path / "beam.fits", [1.7e9], peak).about(aim, [CENTRE])
    ratios = mean_power(cube, aim) / mean_power(AiryBeam(13.5), aim)
    assert np.isfinite(ratios).mean() > 0.5 and np.nanmax(np.abs(ratios - 1)) < 0.005


@pytest.mark.parametrize(("shift", "is_centred_elsewhere"), [(3e-3, True), (1.5e-4, False)])
def test_a_picture_of_the_beam_is_never_shifted_twice(tmp_path, shift, is_centred_elsewhere):
    """It may be centred on neither the data nor the image, or only a pixel from the pointing."""
    aim = CENTRE[0], CENTRE[1] + shift
    cube = write_cube(tmp_path / "beam.fits", [1.7e9], shift)
    cube = cube.about(aim, [aim if is_centred_elsewhere else CENTRE])
    ratios = mean_power(cube, aim) / mean_power(AiryBeam(13.5), aim)
    assert np.isfinite(ratios).mean() > 0.5 and np.nanmax(np.abs(ratios - 1)) < 0.005


@pytest.mark.parametrize(("declination", "pixel"), [(-1.4, 2e-4), (-0.5, 4e-3)])
def test_a_picture_of_the_beam_lies_where_its_coordinates_say(declination, pixel):
    centre, offsets = (1.0, declination), (np.arange(128) - 64) * pixel
    aim = 1.0 + 30 * pixel / np.cos(declination), declination + 10 * pixel
    picture = np.exp(-((offsets + 30 * pixel) ** 2 + 2 * offsets[:, None] ** 2) / (50 * pixel) ** 2)
    band = np.array([1e9]), np.ones(1), 1e9
    beam = SampledBeam(picture[None], band[0], -offsets, offsets, centre).about(aim, [centre])

    correction = BeamCorrection(beam, ImageGeometry(128, pixel), centre, aim, *band)

    power, _ = correction.of_region(0, 0, np.full((128, 128), np.nan))
    np.testing.assert_allclose(power[picture > 0.06], picture[picture > 0.06], rtol=1e-5)


@pytest.mark.parametrize(
    "keywords",
    [
        {"CROTA2": 30.0},
        {"PC1_2": 0.1},
        {"LONPOLE": 150.0},
        {"CTYPE1": "DEC--SIN", "CTYPE2": "RA---SIN"},
        {"CTYPE1": "GLON-SIN", "CTYPE2": "GLAT-SIN"},
    ],
)
def test_a_cube_with_other_axes_is_refused(tmp_path, keywords):
    with pytest.raises(BadInputError, match="regrid it"):
        write_cube(tmp_path / "beam.fits", [1.3e9], **keywords)


@pytest.mark.parametrize(("unit", "value"), [("kHz", 1.3e6), ("MHz", 1300), ("HZ", 1.3e9)])
def test_a_cube_may_give_its_frequencies_in_any_unit(tmp_path, unit, value):
    cube = write_cube(tmp_path / "beam.fits", [1.3e9], CUNIT3=unit, CRVAL3=value)
    assert cube.frequencies == pytest.approx([1.3e9])


def beam_name(text, *pointings):
    described = {"name": "obs", "id": "id", "owner": "", "fingerprint": "", "dish": 13.5}
    found = beam_named(None, [RunObservation(pointing=p, **described) for p in pointings], text)
    return found and found[0]


def test_meerkats_receiver_is_never_guessed():
    def band(low, high):
        return Pointing(*CENTRE, (low + high) * 5e5, (high - low) * 1e6, telescope="MeerKAT")

    assert beam_name("auto", band(856, 1712), band(856, 1200)) == "meerkat:L"
    assert beam_name("auto", band(544, 1088)) == "meerkat:UHF"
    assert beam_name("auto", band(900, 950)) is beam_name("auto", band(544, 1712)) is None
    assert beam_name("auto", band(544, 1088), band(856, 1712)) is None
    assert beam_name("meerkat:l", band(900, 950)) == "meerkat:L"
    for text, pointing in (("meerkat", band(900, 950)), ("meerkat:UHF", band(856, 1712))):
        with pytest.raises(BadInputError, match="meerkat:L"):
            beam_name(text, pointing)


def test_no_beam_is_chosen_for_unlike_dishes_or_pointings():
    plain = Pointing(*CENTRE, 1.3e9, 1e8)
    dishes, pointings = replace(plain, mixed_dishes=True), replace(plain, mixed_pointings=True)
    assert beam_name("auto", plain) == beam_name("airy:13.5m", dishes) == "airy:13.5m"
    for mixed in ([dishes], [pointings], [plain, replace(plain, beam_centre=(1.0, -0.49))]):
        assert beam_name("auto", *mixed) is None
        with pytest.raises(BadInputError):
            beam_name("airy", *mixed)
