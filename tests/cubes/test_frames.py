"""Cubes in the barycentric and LSRK frames, from nights that are months apart."""

from dataclasses import replace

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import EarthLocation, SkyCoord
from astropy.io import fits
from astropy.time import Time
from astropy.utils import iers
from astropy.wcs import WCS
from casacore.measures import measures

from skyfacet import reference
from skyfacet.api.schemas import NewObservation
from skyfacet.client.models import Model
from skyfacet.data import doppler
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents, Window
from skyfacet.data.planes import Track
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SPEED_OF_LIGHT, UNSTATED_FRAME
from skyfacet.errors import BadInputError
from skyfacet.formats.fits import image_header
from skyfacet.formats.ms.simulated import write_simulation
from skyfacet.formats.output import MODEL
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from tests.cubes.truth import IMAGE, SKY, blocks_of, image_of, weighted
from tests.support.commands import Shell

SITE = 5109224.0, 2006790.0, -3239101.0
CENTRE = 1.0, -0.1
STEP = 4e3  # Hz, or 0.85 km/s: a night moves a line by most of a channel
BAND = 1.42e9 + STEP * np.arange(40)
HOURS = 3600.0 * np.arange(0, 12, 2)
JULY, SEPTEMBER = (86400 * day + HOURS for day in (58300.1, 58380.9))


def by_casacore(time, frame, own="TOPO", centre=CENTRE, site=SITE):
    """The frequency in one of casacore's frames over that in another."""
    tool = measures()
    tool.do_frame(tool.epoch("utc", f"{float(time)!r}s"))
    tool.do_frame(tool.position("itrf", *(f"{each}m" for each in site)))
    tool.do_frame(tool.direction("j2000", *(f"{each}rad" for each in centre)))
    return tool.measure(tool.frequency(own, "1Hz"), frame)["m0"]["value"]


def push(client, name, times, blocks, frame="TOPOCENT", site=SITE, width=STEP):
    band, pairs = blocks[0][1], np.transpose(np.triu_indices(14, 1))
    window = Window(0, tuple(band.tolist()), tuple(np.resize(width, len(band)).tolist()))
    where = replace(SKY.pointing.at(CENTRE), frequency=band.mean(), spectral_frame=frame)
    where = replace(where, bandwidth=np.ptp(band))
    ends = times[0], times[-1]
    contents = Contents((window,), ends, tuple(times), SKY.contents.antennas, site=site)
    new = NewObservation(owner=client.owner, pointing=where, fingerprint=name, contents=contents)
    uvw, _, values, weights = map(np.concatenate, zip(*blocks, strict=True))
    labels = times.repeat(len(pairs)), np.tile(pairs, (len(times), 1))
    sampling = Sampling(uvw, band, np.arange(len(uvw)), 0, 0, *labels)
    whole = Chunk(sampling, values.astype(np.complex64), weights.astype(np.float32))
    observation = client.open(name, new)
    for index, own in enumerate([slice(0, 17), slice(17, None)]):
        client.put_chunks(observation, {index: whole.take(slice(None), own)})
    client.seal(observation, 2)


def random_blocks(seed, band=BAND):
    dice, shape = np.random.default_rng(seed), (91, len(band))
    values = (1 + dice.normal(size=(6, *shape, 2)) @ [1, 1j]).astype(np.complex64)
    weights = dice.uniform(-0.2, 1, (6, *shape)).clip(0).astype(np.float32)
    return [(uvw, band, values[n], weights[n]) for n, (uvw, *_) in enumerate(blocks_of())]


@pytest.mark.parametrize("own", ["TOPOCENT", "GEOCENTR", "BARYCENT", "LSRK"])
def test_the_shifts_are_within_two_metres_a_second_of_casacores(own):
    dice = np.random.default_rng(1)
    codes = {"TOPOCENT": "TOPO", "GEOCENTR": "GEO", "BARYCENT": "BARY", "LSRK": "LSRK"}
    for frame in ("BARYCENT", "LSRK") * 5:
        centre = dice.uniform(0, 6.28), dice.uniform(-1.5, 1.5)
        times = 86400 * dice.uniform(51000, 58800, 4)
        found = doppler.factors(Track(0, 1e10, own, SITE), frame, centre, times)
        theirs = [by_casacore(each, codes[frame], codes[own], centre) for each in times]
        np.testing.assert_allclose(found, theirs, rtol=2 / SPEED_OF_LIGHT)


def test_the_shifts_are_astropys_but_for_its_slowing_of_clocks():
    with iers.conf.set_temp("auto_download", False):
        theirs = SkyCoord(*CENTRE, unit="rad").radial_velocity_correction(
            obstime=Time(JULY / 86400, format="mjd"), location=EarthLocation(*SITE, unit="m")
        )
    found = doppler.factors(Track(0, 1e10, "TOPOCENT", SITE), "BARYCENT", CENTRE, JULY)
    slowing = 1.55e-8 * SPEED_OF_LIGHT
    speeds = SPEED_OF_LIGHT * (1 / found - 1) + slowing
    np.testing.assert_allclose(speeds, theirs.to_value(units.m / units.s), atol=0.3)


@pytest.mark.parametrize(("frame", "code"), [("barycentric", "BARY"), ("LSRK", "LSRK")])
def test_a_line_keeps_its_place_and_flux_over_two_nights(cluster, client, tmp_path, frame, code):
    line = (BAND[12] + 0.3 * STEP) * by_casacore(JULY[0], code)
    for name, times in ("july", JULY), ("september", SEPTEMBER):
        seen = [(BAND * by_casacore(time, code) - line) / (0.7 * STEP) for time in times]
        blocks = [
            (uvw, BAND, np.exp(-(x**2) / 2) * np.ones((91, 1)), np.ones((91, 1)))
            for x, (uvw, *_) in zip(seen, blocks_of(), strict=True)
        ]
        push(client, f"{name}-{code}", times, blocks)
    assert abs(by_casacore(JULY[0], code) - by_casacore(SEPTEMBER[0], code)) * line > 2 * STEP
    names = [f"july-{code}", f"september-{code}"]
    options = f"--size 64 --scale {IMAGE.pixel!r}rad --channels-out 40 --spectral-frame {frame}"
    Shell(cluster.home, tmp_path).run(f"invert {' '.join(names)} {options} --cube -o a.fits")

    [planes], header = fits.getdata(tmp_path / "a-cube-image.fits", header=True)
    assert header["SPECSYS"] == {"BARY": "BARYCENT"}.get(code, code)
    offsets = (WCS(header).spectral.pixel_to_world_values(np.arange(40)) - line) / STEP
    spectrum = planes[:, 32, 32]
    assert spectrum.sum() == pytest.approx(0.7 * np.sqrt(2 * np.pi), rel=1e-3)
    assert abs(np.average(offsets, weights=spectrum)) < 0.01
    # Sharing a channel between two planes adds at most a quarter of a channel squared.
    assert np.average(offsets**2, weights=spectrum) < 0.7**2 + 0.25

    last = Selection(dumps=(5, 6), channels=(4, 24))
    how = {"channels_out": 20, "intervals_out": 2, "spectral_frame": frame.lower()}
    run = client.wait(client.invert(names, IMAGE, selection=last, **how).id).id
    middles = [each.middle for each in client.planes(run).axes.bands]
    for night in (0, 1):
        spectrum = [client.image(run, f"t{night:04}-{n:04}-image")[32, 32] for n in range(20)]
        assert abs(np.average(middles, weights=spectrum) - line) < 0.01 * STEP


@pytest.mark.parametrize(("count", "scheme"), [(40, "natural"), (3, "uniform"), (39, "uniform")])
def test_a_plane_is_the_sum_of_samples_weighted_by_their_overlaps(client, count, scheme):
    nights = [
        (f"up-{count}", JULY, random_blocks(count), "TOPOCENT"),
        (f"down-{count}", SEPTEMBER, random_blocks(count + 1, BAND[::-1] + 900), "GEOCENTR"),
    ]
    for night in nights:
        push(client, *night)
    how = {"channels_out": count, "spectral_frame": "lsrk", "weighting": Weighting(scheme)}
    run = client.wait(client.invert([each[0] for each in nights], IMAGE, **how).id)

    assert client.verify(run.id) == []
    assert any("left out" in each and "down" in each for each in run.warnings)
    for plane, (_, middle, width) in enumerate(client.planes(run.id).axes.bands):
        shared = []
        for _, times, blocks, own in nights:
            factors = doppler.factors(Track(0, 1e10, own, SITE), "LSRK", CENTRE, times)
            for factor, (uvw, band, values, weights) in zip(factors, blocks, strict=True):
                low = np.maximum(factor * (band - STEP / 2), middle - width / 2)
                high = np.minimum(factor * (band + STEP / 2), middle + width / 2)
                shares = (high - low) / (factor * STEP)
                used = shares > 1e-7  # or uniform weights would raise a rounding error to 1
                shared.append((uvw, band[used], values[:, used], (weights * shares)[:, used]))
        truth = image_of(weighted([each for each in shared if len(each[1])], scheme))
        assert reference.error(client.image(run.id, f"{plane:04}-image"), truth) <= 1e-6
    assert client.manifest(run.id, "0001-image").image.pointing.spectral_frame == "LSRK"


def test_data_that_are_in_the_frame_already_are_not_shifted_and_need_no_site_or_date(client):
    push(client, "regridded", HOURS, blocks := random_blocks(7), "LSRK", site=None)
    run = client.wait(client.invert("regridded", IMAGE, channels_out=4, spectral_frame="lsrk").id)

    middles = [each.middle for each in client.planes(run.id).axes.bands]
    np.testing.assert_array_equal(middles, BAND.reshape(4, 10).mean(axis=1))
    own = [(uvw, band[10:20], v[:, 10:20], w[:, 10:20]) for uvw, band, v, w in blocks]
    assert reference.error(client.image(run.id, "0001-image"), image_of(own)) <= 1e-6


def test_a_sample_off_the_grid_is_counted_once_though_two_planes_share_it(client):
    push(client, "long", JULY, random_blocks(8))
    coarse = replace(IMAGE, pixel=3 * IMAGE.pixel)
    plain = client.wait(client.invert("long", coarse).id)
    aligned = client.wait(client.invert("long", coarse, channels_out=8, spectral_frame="lsrk").id)

    assert aligned.off_grid == plain.off_grid > 0 and client.verify(aligned.id) == []


def test_a_measurement_set_gives_its_site_and_so_does_a_simulation(cluster, client, tmp_path):
    write_simulation(SKY, tmp_path / "sky.ms")
    Shell(cluster.home, tmp_path).run("ingest sky.ms --name filed")

    for name in ("filed", "sky"):
        site = EarthLocation(*client.contents(name).site, unit="m")
        assert (site.lon.deg, site.lat.deg) == pytest.approx((21.4, -30.7), abs=0.2)


def test_line_channels_stay_out_of_the_fit_wherever_each_night_puts_them(client):
    flat = [(uvw, BAND, np.ones((91, 40)), np.ones((91, 1))) for uvw, *_ in blocks_of()]
    for _, _, values, _ in flat:
        values[:, 10:30] = 2
    push(client, "lined-july", JULY, flat)
    push(client, "lined-september", SEPTEMBER, flat)
    how = {"channels_out": 20, "spectral_frame": "barycentric", "fit_order": 5}
    lines = Selection(line_channels="0:10~29")
    run = client.invert(["lined-july", "lined-september"], IMAGE, selection=lines, **how)
    client.wait(run.id)

    spectrum = np.array([client.image(run.id, f"{n:04}-image")[32, 32] for n in range(20)])
    np.testing.assert_allclose(spectrum[[0, 10, 19]], [0, 1, 0], atol=1e-3)


@pytest.mark.parametrize(
    ("times", "faults", "words"),
    [
        (JULY, {"site": None}, "needs the telescope's site"),
        (HOURS, {}, "needs true dates"),
        (JULY, {"frame": "GALACTOC"}, "in the frame GALACTOC"),
        (JULY, {"frame": ""}, "in several frames"),
        (JULY, {"frame": UNSTATED_FRAME}, "a rest frame or an undefined one"),
        (JULY, {"width": 0}, "widths of the channels"),
    ],
)
def test_data_that_cannot_be_shifted_are_refused_before_the_run(client, times, faults, words):
    push(client, name := words.split()[-1], times, random_blocks(0), **faults)
    before = len(client.runs())
    with pytest.raises(BadInputError, match=words):
        client.invert(name, IMAGE, channels_out=2, spectral_frame="lsrk")
    assert len(client.runs()) == before


def test_nights_that_no_one_shift_or_width_suits_are_refused(client):
    push(client, "here", JULY, random_blocks(10))
    push(client, "there", JULY + 60, random_blocks(11), site=SITE[::-1])
    push(client, "coarse", SEPTEMBER, random_blocks(12, 2 * BAND - BAND[0]))
    for other, words in ("there", "overlap in time"), ("coarse", "channels of one width"):
        with pytest.raises(BadInputError, match=words):
            client.invert(["here", other], IMAGE, channels_out=2, spectral_frame="lsrk")


def test_a_window_of_uneven_channels_is_refused_unless_even_ones_are_selected(client):
    widths = np.repeat([STEP, STEP / 4, STEP], [16, 8, 16])
    band, line = BAND[0] + widths.cumsum() - widths / 2, 1.0 * (np.arange(40) == 19)
    blocks = [(uvw, band, np.ones((91, 1)) * line, np.ones((91, 1))) for uvw, *_ in blocks_of()]
    push(client, "uneven", JULY, blocks, "LSRK", width=widths)
    with pytest.raises(BadInputError, match="channels of one width"):
        client.invert("uneven", IMAGE, channels_out=40, spectral_frame="lsrk")

    how = {"channels_out": 8, "spectral_frame": "lsrk", "selection": Selection(channels=(16, 24))}
    run = client.wait(client.invert("uneven", IMAGE, **how).id)
    np.testing.assert_allclose(client.spectrum(run.id, 32, 32), line[16:24], atol=1e-6)


def test_a_night_that_is_left_out_is_warned_of_though_it_shares_its_observation(client):
    how = {"channels_out": 2, "spectral_frame": "lsrk"}
    push(client, "joined", np.r_[JULY, SEPTEMBER], random_blocks(13) + random_blocks(14))
    one, both = (
        client.wait(client.invert("joined", IMAGE, selection=Selection(dumps=dumps), **how).id)
        for dumps in ((0, 6), None)
    )
    assert not one.warnings and "a later night of joined" in both.warnings[0]


def test_narrow_planes_do_not_join_frequencies_of_two_frames(client):
    for name, band in ("narrow", BAND), ("wide", 1.3e9 + 1e6 * np.arange(40)):
        push(client, f"{name}-topo", JULY, random_blocks(15, band))
        push(client, f"{name}-lsrk", SEPTEMBER, random_blocks(16, band), "LSRK")
    with pytest.raises(BadInputError, match="give --spectral-frame"):
        client.invert(["narrow-topo", "narrow-lsrk"], IMAGE, channels_out=2)
    client.wait(client.invert(["wide-topo", "wide-lsrk"], IMAGE, channels_out=2).id)


def point_model(path, spectrum, first, step, frame):
    """Write a cube that has one point, in its middle, and read it as a model."""
    where = replace(SKY.pointing.at(CENTRE), frequency=first, bandwidth=step, spectral_frame=frame)
    planes = np.zeros((1, len(spectrum), 64, 64))
    planes[0, :, 32, 32] = spectrum
    fits.writeto(path, planes, image_header(IMAGE, where, "float64", MODEL), overwrite=True)
    return Model.from_fits(path)


@pytest.mark.parametrize(("frame", "code"), [("LSRK", "LSRK"), ("BARYCENT", "BARY")])
@pytest.mark.parametrize("count", [3, 24])
def test_a_model_is_predicted_where_its_frame_puts_it_in_every_dump(
    client, tmp_path, frame, code, count
):
    times, name = np.r_[JULY, SEPTEMBER], f"seen-{code}-{count}"
    push(client, name, times, random_blocks(17) + random_blocks(18))
    step, spectrum = 48 * STEP / count, np.random.default_rng(count).uniform(0.5, 1.5, count)
    middles = BAND[0] * by_casacore(JULY[0], code) + step * (np.arange(count) + 0.5) - 4 * STEP
    model = point_model(tmp_path / "a.fits", spectrum, middles[0], step, frame)
    run = client.wait(client.predict(name, model).id).id

    found = np.hstack([client.predicted_chunk(run, each).visibilities for each in (0, 1)])
    within = BAND[:, None] + STEP * np.linspace(-0.5, 0.5, 1001)
    for rows, time in zip(np.split(found, len(times)), times, strict=True):
        places = (within * by_casacore(time, code) - middles[0]) / step
        if count == 3:  # which are joined by a polynomial
            true = np.polyval(np.polyfit(range(3), spectrum, 2), places[:, 500])
        else:
            true = spectrum[np.rint(places).astype(int).clip(0, count - 1)].mean(axis=1)
        assert abs(rows - true).max() < 4e-3  # which is 2 m/s, and a thousandth of a channel


@pytest.mark.parametrize("zoom", [BAND[-1] + 5 * STEP, BAND[20]], ids=["beside", "within"])
def test_each_windows_channels_take_shares_of_a_model_by_their_own_width(client, tmp_path, zoom):
    name, spectrum = f"zoom-{zoom:.0f}", np.random.default_rng(1).uniform(0.5, 1.5, 50)
    steps, first = (STEP, STEP / 16), BAND[0] * by_casacore(JULY[0], "LSRK") - 0.4 * STEP
    bands, pairs = (BAND, zoom + steps[1] * np.arange(24)), np.transpose(np.triu_indices(14, 1))
    windows = tuple(Window(n, tuple(e), (steps[n],) * len(e)) for n, e in enumerate(bands))
    contents = Contents(windows, (JULY[0],) * 2, (JULY[0],), SKY.contents.antennas, site=SITE)
    where = replace(SKY.pointing.at(CENTRE), frequency=BAND[25], bandwidth=50 * STEP)
    new = NewObservation(owner=client.owner, pointing=where, fingerprint=name, contents=contents)
    observation, uvw = client.open(name, new), blocks_of()[0][0]
    for n, band in enumerate(bands):
        sampling = Sampling(uvw, band, np.arange(91), 0, n, JULY[:1].repeat(91), pairs)
        ones = np.ones((91, len(band)), "f4")
        client.put_chunks(observation, {n: Chunk(sampling, ones.astype("c8"), ones)})
    client.seal(observation, 2)
    model = point_model(tmp_path / "a.fits", spectrum, first, STEP, "LSRK")

    run = client.wait(client.predict(name, model).id).id

    for n, band in enumerate(bands):
        within = band[:, None] + steps[n] * np.linspace(-0.5, 0.5, 1001)
        places = np.rint((within * by_casacore(JULY[0], "LSRK") - first) / STEP).astype(int)
        true = spectrum[places.clip(0, 49)].mean(axis=1)
        assert abs(client.predicted_chunk(run, n).visibilities - true).max() < 4e-3 * 16**n


def test_a_cubes_own_model_takes_its_line_from_the_data_as_they_are_stored(client, tmp_path):
    line = BAND[20] * by_casacore(JULY[0], "LSRK")
    seen = [(BAND * by_casacore(time, "LSRK") - line) / (3 * STEP) for time in JULY]
    blocks = [
        (uvw, BAND, np.exp(-(x**2) / 2) * np.ones((91, 1)), np.ones((91, 1)))
        for x, (uvw, *_) in zip(seen, blocks_of(), strict=True)
    ]
    push(client, "own", JULY, blocks)
    how = {"channels_out": 40, "spectral_frame": "lsrk"}
    cleaning = Cleaning(niter=200, threshold=3e-3, mgain=1)
    cube = client.invert("own", IMAGE, cleaning=cleaning, **how).id
    model = Model.from_fits(*client.export_cube(cube, tmp_path / "a.fits", ["model"]))

    left = client.wait(client.dynspec("own", [CENTRE], subtract=model).id).id
    assert abs(client.dynamic_spectra(left)).max() < 0.04
    continued = client.invert("own", IMAGE, cleaning=cleaning, continue_from=model)
    peak = client.image(client.wait(continued.id).id)[32, 32]
    assert peak == pytest.approx(np.exp(-np.square(seen) / 2).mean(), rel=0.02)


@pytest.mark.parametrize(
    ("frame", "faults", "words"),
    [
        ("TOPOCENT", {"frame": "LSRK"}, "No data can be shifted"),
        ("LSRD", {}, "No data can be shifted"),
        ("LSRK", {"site": None}, "the telescope's site"),
    ],
)
def test_a_model_whose_frame_cannot_be_reached_is_refused_unless_it_is_a_continuum(
    client, tmp_path, frame, faults, words
):
    push(client, name := f"beyond-{frame}", JULY, random_blocks(19), **faults)
    lines = point_model(tmp_path / "a.fits", [1, 2, 1, 3, 1], BAND[0], 10 * STEP, frame)
    with pytest.raises(BadInputError, match=f"are in {frame}, .*{words}"):
        client.predict(name, lines)
    continuum = point_model(tmp_path / "b.fits", [2, 1], 1.4e9, 1e8, frame)
    client.wait(client.predict(name, continuum).id)


def test_a_models_planes_must_cover_the_selected_channels_in_their_own_frame(client, tmp_path):
    push(client, "covered", SEPTEMBER, random_blocks(20))
    first, few = BAND[4] * by_casacore(SEPTEMBER[3], "LSRK"), Selection(channels=(4, 10))
    assert abs(first - BAND[4]) > 6 * STEP
    shifted, stored = (
        point_model(tmp_path / f"{n}.fits", [1, 2, 1, 3, 1, 2], hertz, STEP, "LSRK")
        for n, hertz in enumerate((first, BAND[4]))
    )
    client.wait(client.invert("covered", IMAGE, selection=few, subtract=shifted).id)
    client.wait(client.solve("covered", shifted, selection=few).id)
    for model, selection in (shifted, Selection()), (stored, few):
        with pytest.raises(BadInputError, match="too little of the data's band"):
            client.invert("covered", IMAGE, selection=selection, subtract=model)
