"""One point between two pointings of an array with a dense core, whose PSF is no Gaussian."""

import math
from dataclasses import replace
from itertools import product
from types import SimpleNamespace

import numpy as np
import pytest
from astropy.io import fits
from scipy.special import j1

from skyfacet.admission.workflows import mosaic
from skyfacet.api.schemas import NewObservation
from skyfacet.client import Client
from skyfacet.client.models import Model, SourceList
from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.contents import Contents, Window, band_centre_and_width
from skyfacet.data.directions import direction_at
from skyfacet.data.listed import ListedSource
from skyfacet.data.planes import AxisCell, PlaneAxes, PlaneNames
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SPEED_OF_LIGHT, Beam, ImageGeometry, Pointing
from skyfacet.errors import BadInputError
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from skyfacet.state.artifacts import Manifest, StoredImage
from skyfacet.state.cubes.planes import PlaneRecord
from tests.support.clusters import local_cluster

IMAGE = ImageGeometry(192, math.radians(30 / 3600))
POINT, APART = (1.0, -0.8), math.asin(64 * IMAGE.pixel)  # from each pointing, on a pixel of each
BAND, PAIRS, DUMPS = 1e9 + 5e7 * np.arange(12), np.transpose(np.triu_indices(16, 1)), 8
CLEANING = Cleaning(niter=5000, auto_threshold=3)
NOTHING = Model.from_array(np.zeros((192, 192), np.float32), IMAGE.pixel)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    home = tmp_path_factory.mktemp("points")
    with local_cluster(home, 1, 2) as up, Client(home=up.home) as client:
        yield client


def push(client, name, side, flux, band=BAND, weights=1.0, stokes="I", night=None, **declared):
    """Store the pointing to the north (1) or south (-1) of the point."""
    dice, rows = np.random.default_rng(side + 1), DUMPS * len(PAIRS)
    spread = np.where(dice.random((rows, 1)) < 0.6, 25, 110) * [1, 1, 0.01]
    uvw, north = dice.normal(size=(rows, 3)) * spread, -side * math.sin(APART)
    x = np.pi * 13.5 * band / SPEED_OF_LIGHT * abs(north)
    turns = np.outer(uvw @ [0, north, math.cos(APART) - 1], band / SPEED_OF_LIGHT)
    values = flux(band) * (2 * j1(x) / x) ** 2 * np.exp(2j * np.pi * turns)
    values += dice.normal(0, 0.01, (*values.shape, 2)) @ [1, 1j]
    times = 5.2e9 + 86400 * (side if night is None else night) + 60.0 * np.arange(DUMPS)
    window = Window(0, tuple(band.tolist()), tuple(np.gradient(band).tolist()))
    names, site = tuple(map(str, range(16))), (5109224.0, 2006790.0, -3239101.0)
    contents = Contents((window,), (times[0], times[-1]), tuple(times), names, dish=13.5, site=site)
    centre = declared.pop("centre", (POINT[0], POINT[1] + side * APART))
    new = NewObservation(
        owner=client.owner,
        pointing=Pointing(*centre, *band_centre_and_width(window.channels), times[0], "", stokes),
        contents=replace(contents, feed_angle=declared.pop("feed_angle", 0.0)),
        **{"fingerprint": name.partition(".")[0]} | declared,
    )
    labels = times.repeat(len(PAIRS)), np.tile(PAIRS, (DUMPS, 1))
    sampling, weights = Sampling(uvw, band, np.arange(rows), 0, 0, *labels), weights * (x > 0)
    chunk = Chunk(sampling, values.astype("c8"), np.tile(weights, (rows, 1)).astype("f4"))
    client.put_chunks(observation := client.open(name, new), {0: chunk})
    client.seal(observation, 1)
    return name


def imaged(client, name, **how):
    return client.wait(client.invert(name, IMAGE, **how).id).id


def joined(client, runs, name="image"):
    run = client.wait(client.mosaic(runs, size=32, centre=POINT).id).id
    return client.image(run, name)[16, 16]


def usual(hertz):
    return (hertz / 1.2e9) ** -0.7


def test_a_planes_primary_beam_is_averaged_by_its_own_weights(client):
    names = [push(client, f"flagged{e}", e, usual, weights=np.arange(12) < 8) for e in (1, -1)]
    cubes = [imaged(client, each, channels_out=2, cleaning=CLEANING) for each in names]
    less = [imaged(client, each, subtract=NOTHING, cleaning=CLEANING) for each in names]

    assert joined(client, cubes, "0001-image") == pytest.approx(usual(BAND[6:8]).mean(), rel=0.01)
    assert joined(client, less) == pytest.approx(usual(BAND[:8]).mean(), rel=0.01)


def test_wide_planes_of_an_earlier_version_are_refused():
    class Earlier:
        run, names = SimpleNamespace(id="old"), PlaneNames(1, 2, ("image",))

        def record(self, which):
            where, beam = Pointing(*POINT, 1e9, 1e8), Beam(1e-4, 1e-4, 0) if which.plane else None
            image = StoredImage(IMAGE, where, 192, "float32", (None,), beam)
            return PlaneRecord({"image": Manifest(Tally(), (), image)})

    narrow, one_channel, wide = (
        PlaneAxes((AxisCell(first, 1e9, width),) * 2)
        for first, width in ((0.9999e9, 1e6), (1e9, 1e8), (0.96e9, 1e8))
    )
    for axes in narrow, one_channel:
        mosaic._require_band_weights(Earlier(), axes)
    with pytest.raises(BadInputError, match="invert again"):
        mosaic._require_band_weights(Earlier(), wide)


def test_a_negative_source_is_corrected_for_its_own_spectrum(client, tmp_path):
    name = push(client, "negative.Q", 1, lambda hertz: -((hertz / 1.2e9) ** 0.5), stokes="Q")
    run, true = imaged(client, name, cleaning=CLEANING), -np.mean((BAND / 1.2e9) ** 0.5)
    [path] = client.export(run, tmp_path / "a.fits", ["pb"])

    found = fits.getdata(path)[0, 0, 32, 96], joined(client, [run])
    assert found == pytest.approx([true] * 2, rel=0.005)
    assert min(client.sources(run, "auto")["flux_pb"].value) == pytest.approx(true, rel=0.01)


@pytest.mark.parametrize(
    ("stokes", "cleaning"),
    [("Q", CLEANING), ("U", replace(CLEANING, threshold=1.0))],
    ids=["cleaned", "left in the residual"],
)
def test_a_source_with_faraday_rotation_is_corrected_for_the_primary_beam(
    client, tmp_path, stokes, cleaning
):
    def rotating(hertz):
        return np.cos(2 * 40 * (SPEED_OF_LIGHT / hertz) ** 2)

    names = [push(client, f"rotating{e}.{stokes}", e, rotating, stokes=stokes) for e in (1, -1)]
    runs = [imaged(client, each, cleaning=cleaning) for each in names]
    [path] = client.export(runs[0], tmp_path / "a.fits", ["pb"])
    [cut] = client.export(runs[0], tmp_path / "b.fits", ["pb"], centre=POINT, size=3)

    pixels, true = fits.getdata(path)[0, 0], pytest.approx(rotating(BAND).mean(), abs=0.02)
    assert pixels[32, 96] == true and joined(client, runs) == true
    np.testing.assert_allclose(fits.getdata(cut)[0, 0], pixels[31:34, 95:98], atol=1e-6)
    if cleaning is CLEANING:
        assert client.sources(runs[0], "auto")["flux_pb"][0].value == true


def test_one_in_an_image_without_sub_bands_has_a_bounded_error(client):
    """A limit, in docs/limits.md. It is 0.15 of the polarised flux."""

    def rotating(hertz):
        return np.cos(2 * 40 * (SPEED_OF_LIGHT / hertz) ** 2)

    run = imaged(client, push(client, "dirty.Q", 1, rotating, stokes="Q"), psf=True)
    assert joined(client, [run]) == pytest.approx(rotating(BAND).mean(), abs=0.17)


SHALLOW = Cleaning(niter=5000, threshold=0.25)


@pytest.mark.parametrize("cleaning", [None, SHALLOW], ids=["dirty", "half cleaned"])
def test_a_common_beam_keeps_the_height_of_a_point_that_is_not_restored(client, cleaning):
    name = push(client, f"cored{bool(cleaning)}", 1, usual)
    own, common = (
        imaged(client, name, channels_out=4, cleaning=cleaning, common_beam=each, psf=True)
        for each in (False, True)
    )
    heights = [client.spectrum(each, 96, 32) for each in (own, common)]
    np.testing.assert_allclose(*heights, rtol=0.005)


@pytest.mark.parametrize("cleaning", [None, SHALLOW], ids=["dirty", "half cleaned"])
@pytest.mark.parametrize("planes", [{}, {"channels_out": 2, "common_beam": True}], ids=len)
def test_a_mosaic_keeps_the_height_of_a_point_that_is_not_restored(client, cleaning, planes):
    band, how = 1.2e9 + 1e6 * np.arange(12), {"cleaning": cleaning, "psf": True} | planes
    runs = [
        imaged(
            client,
            push(client, f"taper{bool(cleaning)}{len(how)}{side}", side, usual, band),
            weighting=Weighting(taper=taper),
            **how,
        )
        for side, taper in ((1, None), (-1, 8 * IMAGE.pixel))
    ]
    assert joined(client, runs) == pytest.approx(1, rel=0.01)


def point_at(y, x):
    pixels = np.zeros((192, 192), np.float32)
    pixels[y, x] = 1e-3
    return Model.from_array(pixels, IMAGE.pixel)


def test_a_source_that_only_one_run_images_may_be_subtracted_from_it_alone(client):
    north, south = (push(client, f"outlier{side}", side, usual) for side in (1, -1))
    plain = imaged(client, south, cleaning=CLEANING)
    less = imaged(client, north, cleaning=CLEANING, subtract=point_at(150, 96))
    assert joined(client, [plain, less]) == pytest.approx(usual(BAND).mean(), rel=0.01)
    client.wait(client.mosaic([less, plain]).id)
    with pytest.raises(BadInputError, match="different skies"):
        client.mosaic([imaged(client, north, psf=True, subtract=point_at(50, 20)), plain])


def test_a_point_between_pixels_counts_where_it_lies_and_not_where_its_drawing_ripples(client):
    north, south = (push(client, f"between{side}", side, usual) for side in (1, -1))
    plain = imaged(client, south, psf=True)

    def less(*rows):
        centre = POINT[0], POINT[1] + APART
        places = (direction_at(0.3 * IMAGE.pixel, (y - 96) * IMAGE.pixel, centre) for y in rows)
        points = [ListedSource("", at, (1e-3**k, 0, 0, 0)) for k, at in enumerate(places)]
        return imaged(client, north, psf=True, subtract=SourceList(points))

    assert client.wait(client.mosaic([plain, less(86.5)]).id).state == "complete"
    for rows in [55.5], [86.5, 40.5]:  # the overlap ends at row 64
        with pytest.raises(BadInputError, match="different skies"):
            client.mosaic([plain, less(*rows)])


def test_a_bright_points_ripples_hide_no_faint_source_in_the_overlap(client):
    north, south = (push(client, f"hidden{side}", side, usual) for side in (1, -1))
    centre = POINT[0], POINT[1] + APART
    places = (direction_at(0.5 * IMAGE.pixel, (y - 96) * IMAGE.pixel, centre) for y in (86.5, 63))
    points = [ListedSource("", at, (1e-4**k, 0, 0, 0)) for k, at in enumerate(places)]
    less = imaged(client, north, psf=True, subtract=SourceList(points))
    with pytest.raises(BadInputError, match="different skies"):
        client.mosaic([imaged(client, south, psf=True), less])


@pytest.mark.xfail(
    strict=True,
    raises=pytest.fail.Exception,
    reason="journal/bugs/ripples-hide-a-source-from-a-mosaic.md",
)
def test_nor_do_they_in_a_model_that_has_only_pixels(client):
    north, south = (push(client, f"pixels{side}", side, usual) for side in (1, -1))
    offsets = np.arange(192) - np.array([[86.5], [95.5]])
    pixels = np.outer(*(np.sinc(offsets) * np.exp(-((offsets / 18) ** 4))))
    pixels[63, 96] += 1e-4
    less = imaged(client, north, psf=True, subtract=Model.from_array(pixels, IMAGE.pixel))
    with pytest.raises(BadInputError, match="different skies"):
        client.mosaic([imaged(client, south, psf=True), less])


def test_a_source_beyond_one_runs_primary_beam_may_be_subtracted_from_the_other_alone(client):
    north, south = (push(client, f"rim{side}", side, usual) for side in (1, -1))
    runs = (
        imaged(client, north, psf=True, subtract=point_at(60, 96)),
        imaged(client, south, psf=True),
    )
    assert client.wait(client.mosaic(runs, primary_beam="airy:40m").id).state == "complete"
    with pytest.raises(BadInputError, match="different skies"):
        client.mosaic(runs)


def test_data_that_were_turned_elsewhere_are_joined_with_those_that_need_parang(client):
    for stokes in "QU":
        push(client, f"feeds.{stokes}", 1, usual, stokes=stokes)
        push(client, f"turned.{stokes}", -1, usual, stokes=stokes, feed_angle=None)
    ours = imaged(client, "feeds", stokes="Q", psf=True, parang=True)
    run = client.mosaic([ours, imaged(client, "turned", stokes="Q", psf=True)], size=32)
    assert any("sky's frame already" in each for each in client.wait(run.id).warnings)


@pytest.mark.parametrize("declination", [-75, -89])
def test_q_is_joined_only_where_the_pointings_norths_nearly_agree(client, declination):
    middle = 1.0, math.radians(declination)
    for side, stokes in product((1, -1), "QU"):
        centre = 1 + side * APART / math.cos(middle[1]), middle[1]
        push(client, f"p{declination}x{side}.{stokes}", side, usual, stokes=stokes, centre=centre)

    def join(**how):
        how |= {"stokes": "Q", "psf": True, "parang": True}
        runs = [imaged(client, f"p{declination}x{side}", **how) for side in (1, -1)]
        return client.wait(client.mosaic(runs, size=32).id).state

    if declination == -89:
        with pytest.raises(BadInputError, match=r"different norths.*CASA has not turned"):
            join()
        assert join(selection=Selection(centre=middle)) == "complete"
    else:
        assert join() == "complete"


def test_runs_of_different_skies_or_frames_are_not_joined(client):
    for side, stokes in product((1, -1), "QU"):
        push(client, f"pair{side}.{stokes}", side, usual, stokes=stokes)
    cube = {"channels_out": 2, "cube": True, "stokes": "Q"}
    plain = imaged(client, "pair-1", **cube)
    for words, how in [
        ("--parang", {"parang": True}),
        ("different skies", {"fit_order": 0}),
        ("different skies", {"subtract": point_at(32, 96)}),
    ]:
        run = imaged(client, "pair1", **cube | how)
        with pytest.raises(BadInputError, match=words):
            client.mosaic([plain, run])
    client.wait(client.mosaic([run, imaged(client, "pair-1", fit_order=0, **cube)], size=32).id)


def test_the_same_data_are_not_joined_under_two_names(client):
    names = [
        push(client, "first", 1, usual),
        push(client, "again", 1, usual, fingerprint="first"),
        push(client, "recalibrated", 1, lambda hertz: 1.1 * usual(hertz)),
        push(client, "next-night", 1, usual, night=2),
        push(client, "next-beam", -1, usual, night=1),
    ]
    first, again, recalibrated, *others = (imaged(client, each, psf=True) for each in names)
    with pytest.raises(BadInputError, match="counted twice"):
        client.mosaic([first, recalibrated])
    client.wait(client.mosaic([first, *others], size=32).id)
    client.delete_observation(client.observation("again"))
    with pytest.raises(BadInputError, match="the same data"):
        client.mosaic([first, again])
