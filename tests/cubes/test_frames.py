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
from skyfacet.data import doppler
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents, Window
from skyfacet.data.planes import Track
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.errors import BadInputError
from skyfacet.formats.ms.simulated import write_simulation
from skyfacet.science.weighting import Weighting
from tests.cubes.truth import IMAGE, SKY, blocks_of, image_of, weighted
from tests.support.commands import Shell

SITE = 5109224.0, 2006790.0, -3239101.0
CENTRE = 1.0, -0.1
STEP = 4e3  # Hz, or 0.85 km/s: a night moves a line by most of a channel
BAND = 1.42e9 + STEP * np.arange(40)
HOURS = 3600.0 * np.arange(0, 12, 2)
JULY, SEPTEMBER = (86400 * day + HOURS for day in (58300.1, 58380.9))


def by_casacore(time, frame, own="TOPO", centre=CENTRE):
    """The frequency in one of casacore's frames over that in another."""
    tool = measures()
    tool.do_frame(tool.epoch("utc", f"{float(time)!r}s"))
    tool.do_frame(tool.position("itrf", *(f"{each}m" for each in SITE)))
    tool.do_frame(tool.direction("j2000", *(f"{each}rad" for each in centre)))
    return tool.measure(tool.frequency(own, "1Hz"), frame)["m0"]["value"]


def push(client, name, times, blocks, frame="TOPOCENT", site=SITE, width=STEP):
    band, pairs = blocks[0][1], np.transpose(np.triu_indices(14, 1))
    window = Window(0, tuple(band.tolist()), (width,) * len(band))
    where = replace(SKY.pointing.at(CENTRE), frequency=band.mean(), spectral_frame=frame)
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


@pytest.mark.parametrize(("count", "scheme"), [(40, "natural"), (3, "uniform")])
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
                shares, used = (high - low) / (factor * STEP), high > low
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
