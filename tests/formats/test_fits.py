import math
import os
import shutil
import tracemalloc

import numpy as np
import pytest
from astropy import units
from astropy.io import fits
from astropy.wcs import WCS

from skyfacet.client.models import Model, model_named
from skyfacet.data.directions import direction_cosines
from skyfacet.data.sky import ImageGeometry, Pointing
from skyfacet.errors import BadInputError
from skyfacet.formats.fits import FitsModel, write_image
from skyfacet.formats.fits_axes import Axes
from skyfacet.formats.output import MODEL

GEOMETRY = ImageGeometry(50, 3.1e-3)
POINTING = Pointing(-0.3, -0.5, 1.4e9, 2e8, 5e9, "Karoo")
PIXELS = np.random.default_rng(0).normal(size=(50, 50))


def tiles(pixels=PIXELS):
    padded = np.pad(pixels, (0, 14))
    return [
        (y, x, padded[y : y + 16, x : x + 16]) for x in (48, 0, 32, 16) for y in range(0, 50, 16)
    ]


@pytest.fixture
def path(tmp_path):
    write_image(tmp_path / "image.fits", GEOMETRY, POINTING, tiles(), label=MODEL)
    return tmp_path / "image.fits"


def rewrite(path, pixels=None, **keywords):
    data, header = fits.getdata(path, header=True, memmap=False)
    header.update(keywords)
    fits.writeto(path, data if pixels is None else pixels, header, overwrite=True)
    return path


def test_astropy_finds_each_pixel_at_its_direction_cosines(path):
    with fits.open(path) as hdus:
        hdus.verify("exception")
        np.testing.assert_array_equal(hdus[0].data, PIXELS.astype(np.float32)[None, None])
        wcs = WCS(hdus[0].header)
    y, x = np.indices(PIXELS.shape)
    ra, dec, frequency, stokes = wcs.wcs_pix2world(x, y, 0, 0, 0)
    turn, dec, dec0 = np.radians(ra) + 0.3, np.radians(dec), -0.5
    l = np.cos(dec) * np.sin(turn)
    m = np.sin(dec) * np.cos(dec0) - np.cos(dec) * np.sin(dec0) * np.cos(turn)
    np.testing.assert_allclose([l, m], np.array([25 - x, y - 25]) * GEOMETRY.pixel, atol=1e-13)
    assert (frequency == 1.4e9).all() and (stokes == 1).all()


def test_an_unfinished_image_leaves_the_earlier_one(path):
    before = path.read_bytes()
    with pytest.raises(ValueError, match="pieces hold"):
        write_image(path, GEOMETRY, POINTING, tiles(2 * PIXELS)[1:])
    assert path.read_bytes() == before
    assert list(path.parent.iterdir()) == [path]


def test_a_missing_folder_is_refused(tmp_path):
    with pytest.raises(BadInputError, match="folder that exists"):
        write_image(tmp_path / "absent/image.fits", GEOMETRY, POINTING, tiles())


def test_neither_direction_holds_the_image(tmp_path):
    size, tile = 8192, np.ones((1024, 1024), np.float32)
    pieces = ((y, x, tile * y) for y in range(0, size, 1024) for x in range(0, size, 1024))
    tracemalloc.start()
    try:
        write_image(
            tmp_path / "large.fits", ImageGeometry(size, 1e-5), POINTING, pieces, label=MODEL
        )
        corner = FitsModel(tmp_path / "large.fits").read(slice(7000, 9000), slice(8000, 9000))
        peak = tracemalloc.get_traced_memory()[1]
    finally:
        tracemalloc.stop()
    (tmp_path / "large.fits").unlink()
    assert corner.shape == (1192, 192) and corner[[0, -1], 0].tolist() == [6144, 7168]
    assert peak < size**2 * 4 / 3


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("planes", [(), (1,), (1, 1)])
def test_models_are_read_in_their_own_precision(path, dtype, planes):
    model = FitsModel(rewrite(path, PIXELS.astype(dtype).reshape(*planes, 50, 50)))
    model.check_pointing(POINTING)
    assert (model.geometry.size, model.dtype) == (50, dtype)
    assert model.geometry.pixel == pytest.approx(GEOMETRY.pixel, rel=1e-14)
    region = model.read(slice(3, 20), slice(40, 64))
    np.testing.assert_array_equal(region, PIXELS.astype(dtype)[3:20, 40:], strict=True)


@pytest.mark.parametrize(
    ("change", "message"),
    [
        ({"pixels": np.where(np.eye(50, k=3), np.nan, 0)}, "NaN.*x = 3, y = 0"),
        ({"pixels": PIXELS[:48]}, "CRPIX1 = 26 and CRPIX2 = 25"),
        ({"pixels": PIXELS[:47, :47]}, "CRPIX1 = 24 and CRPIX2 = 24"),
        ({"pixels": np.zeros((3, 1, 50, 50))}, "3 planes"),
        ({"pixels": np.zeros(50)}, "no image"),
        ({"CTYPE1": "RA---TAN", "CTYPE2": "DEC--TAN"}, "RA---TAN"),
        ({"CTYPE1": "", "CTYPE2": ""}, "has the axes"),
        ({"PV2_2": 0.3}, "slant"),
        ({"CRPIX2": 25.5}, "CRPIX2 = 26"),
        ({"CDELT2": 0.1}, "pixel scales"),
        ({"CDELT1": math.degrees(GEOMETRY.pixel)}, "pixel scales"),
        ({"CROTA2": 10.0}, "rotated"),
        ({"PC1_2": 0.01}, "rotated"),
        ({"PC01_02": 0.01}, "rotated"),
        ({"LONPOLE": 170.0}, "rotated"),
        ({"BUNIT": "JY/BEAM"}, "is in JY/BEAM"),
        ({"BUNIT": "mJy/beam"}, "is in mJy/beam"),
        ({"BUNIT": "MJy/sr"}, "is in MJy/sr"),
        ({"BUNIT": "MJY/PIXEL"}, "is in MJY/PIXEL"),  # milli or mega
        ({"BUNIT": "K"}, "is in K"),
        ({"RADESYS": "FK4", "EQUINOX": 1950.0}, "B1950"),
        ({"RADESYS": "", "EQUINOX": 1950.0}, "B1950"),
        ({"EQUINOX": 2015.5}, "equinox 2015.5"),
        ({"RADESYS": "GAPPT"}, "regrid it to J2000"),
        ({"CRVAL4": 4.0}, "Stokes I"),
        ({"CRVAL1": -17.0}, "phase centre"),
    ],
)
def test_unusable_models_are_refused(path, change, message):
    with pytest.raises(BadInputError, match=message):
        FitsModel(rewrite(path, **change)).check_pointing(POINTING)


@pytest.mark.parametrize(
    ("unit", "janskys"),
    [("", 1), ("Jy", 1), ("Jy/pix", 1), ("Jy pixel-1", 1), ("mJy/pixel", 1e-3), ("uJy", 1e-6)],
)
def test_a_model_is_read_in_janskys(path, unit, janskys):
    pixels = FitsModel(rewrite(path, BUNIT=unit, RADESYS="ICRS")).read(slice(None), slice(None))
    np.testing.assert_allclose(pixels, PIXELS * janskys, rtol=1e-7)


def test_a_mask_may_have_any_unit_but_not_another_frame(path):
    FitsModel(rewrite(path, BUNIT="JY/BEAM"), "mask")
    with pytest.raises(BadInputError, match=r"The mask .* J2000"):
        FitsModel(rewrite(path, RADESYS="FK4"), "mask")


def test_a_mask_may_be_of_another_stokes_parameter_but_not_of_another_place(path):
    FitsModel(rewrite(path, CRVAL4=4.0), "mask").check_pointing(POINTING)
    with pytest.raises(BadInputError, match=r"The mask .* phase centre"):
        FitsModel(rewrite(path, CRVAL1=-17.0), "mask").check_pointing(POINTING)


@pytest.mark.filterwarnings("ignore::astropy.wcs.FITSFixedWarning")
@pytest.mark.parametrize(
    "keywords",
    [
        {},
        {"CROTA2": 10.0, "CDELT2": 0.3},
        {"PC1_1": 2.0, "PC1_2": 0.01, "CD1_1": 5.0, "CROTA2": 10.0},
        {"PC001001": 2.0, "PC002001": 0.01},
        {"CD1_1": -0.1, "CD2_2": 0.2, "CD2_1": 0.01},
        {"CUNIT1": "arcsec", "CUNIT2": "rad", "CRVAL2": 0.5},
        {"CUNIT1": "DEGREES", "CUNIT2": ""},
        {"CRPIX4": 3.0, "CDELT4": -1.0},
    ],
)
def test_axes_are_read_as_astropy_reads_them(path, keywords):
    header = fits.getheader(path)
    header.update(keywords)
    ours, theirs = Axes.read(header), WCS(header)
    np.testing.assert_allclose(ours.matrix[:2, :2], theirs.celestial.pixel_scale_matrix, 1e-14)
    np.testing.assert_allclose(ours.values, theirs.wcs.crval, 1e-14)
    assert ours.first_pixel[3] == theirs.sub([4]).wcs_pix2world([0], 0)[0]


def test_right_ascension_wraps(path):
    FitsModel(rewrite(path, CRVAL1=360 + math.degrees(-0.3))).check_pointing(POINTING)


@pytest.mark.parametrize("length", [0, 100, 9000])
def test_a_truncated_file_is_refused(path, length):
    os.truncate(path, length)
    with pytest.raises(BadInputError, match="truncated"):
        FitsModel(path)


def spectrum_of(model, frequencies):
    return model.read(slice(7, 8), slice(9, 10)).ravel() @ model.terms.powers(frequencies)


@pytest.mark.parametrize(
    ("first", "step", "spectrum"),
    [
        (230e9, 1e6, [1.0, 1.3, 0.9, 1.1]),
        (1.42e9, 3.3e3, [1.0, 1.3, 0.9, 1.1]),
        (150e6, 195e3, 1 + 0.3 * np.linspace(-1, 1, 10) ** 6),
        (1.42e9, 10.0, 1 + 0.3 * np.linspace(-1, 1, 10) ** 8),
    ],
)
def test_planes_that_are_close_in_frequency_are_matched(path, first, step, spectrum):
    planes = np.multiply.outer(spectrum, PIXELS)[None]
    model = Model.from_fits(rewrite(path, planes, CRVAL3=first, CDELT3=step))
    found = spectrum_of(model, first + step * np.arange(len(spectrum)))
    np.testing.assert_allclose(found, planes[0, :, 7, 9], rtol=1e-9)


@pytest.mark.parametrize("blank", [np.nan, 0.0])
def test_a_sub_band_that_had_no_data_is_left_out(path, blank):
    paths = [shutil.copy(path, path.with_name(f"{number}.fits")) for number in range(4)]
    for number, each in enumerate(paths):
        plane = np.full_like(PIXELS, blank) if number == 2 else PIXELS
        rewrite(each, plane[None, None], CRVAL3=1e9 + 1e8 * number, WSCIMGWG=float(number != 2))
    found = spectrum_of(Model.from_sub_bands(paths), np.linspace(1e9, 1.3e9, 7))
    np.testing.assert_allclose(found, PIXELS[7, 9])


def test_a_model_that_is_all_nan_is_refused(path):
    with pytest.raises(BadInputError, match="NaN"):
        Model.from_fits(rewrite(path, PIXELS * np.nan))
    with pytest.raises(BadInputError, match="No plane"):
        Model.from_fits(rewrite(path, np.full((1, 2, 50, 50), np.nan)))


@pytest.mark.parametrize("role", ["model", "mask"])
@pytest.mark.parametrize("pole", [90.0, -90.0])
@pytest.mark.parametrize("keywords", [{"CRVAL1": 70.0}, {"CRVAL1": 0.0, "LONPOLE": 30.0}])
def test_an_image_that_is_turned_about_a_pole_suits_only_data_that_are_too(
    path, role, pole, keywords
):
    model = FitsModel(rewrite(path, CRVAL2=pole, **keywords), role)
    pointing = POINTING.at((0.0, math.radians(pole)))
    with pytest.raises(BadInputError, match="--centre"):
        model.check_pointing(pointing)
    model.check_pointing(pointing.at(model.centre))
    place = np.radians(WCS(fits.getheader(path)).celestial.pixel_to_world_values(20, 32))
    l, m, _ = direction_cosines(*place, model.centre)
    np.testing.assert_allclose([l, m], np.array([5, 7]) * GEOMETRY.pixel)


def test_planes_that_lie_on_no_polynomial_each_hold_throughout_their_sub_band(path):
    planes = np.random.default_rng(0).normal(size=(1, 9, 50, 50))
    axis = {"CRVAL3": POINTING.frequency / 1e6, "CRPIX3": 5.0, "CDELT3": 50.0, "CUNIT3": "MHz"}
    model = Model.from_fits(rewrite(path, planes, **axis))
    for within in (-0.49, 0, 0.49):
        found = spectrum_of(model, POINTING.frequency + 5e7 * (np.arange(-4, 5) + within))
        np.testing.assert_allclose(found, planes[0, :, 7, 9])
    with pytest.raises(BadInputError, match="a frequency of their own"):
        Model.from_sub_bands([path, path])
    with pytest.raises(BadInputError, match="give at most 64"):
        Model.from_fits(rewrite(path, np.random.default_rng(0).normal(size=(1, 65, 50, 50))))


def by_wsclean(path, middles, widths, command="wsclean"):
    """Write sub-bands that lie on no polynomial, under the prefix `sky`."""
    for number, (middle, width) in enumerate(zip(middles, widths, strict=True)):
        own = shutil.copy(path, path.with_name(f"sky-{number:04}-model.fits"))
        keywords = {"CRVAL3": middle, "CDELT3": width, "WSCIMGWG": 1.0, "HISTORY": command}
        rewrite(own, PIXELS[None, None] * (1 + number**2 % 5), **keywords)
    return str(path.with_name("sky"))


@pytest.mark.parametrize("width", [3e8, 0], ids=["ascending", "descending"])
@pytest.mark.parametrize(("before", "count"), [(12, 6), (7, 6), (3, 2)])
def test_sub_bands_that_an_earlier_run_of_wsclean_left_are_refused(path, before, count, width):
    for each in (before, count):
        middles = 1e9 + 3e8 * (np.arange(each) + 0.5) / each
        prefix = by_wsclean(path, middles, [width / each] * each, f"wsclean -channels-out {each}")
    with pytest.raises(BadInputError, match="different runs of WSClean"):
        model_named(prefix)


def test_a_missing_sub_band_is_refused(path):
    prefix = by_wsclean(path, [1e9, 1.1e9, 1.2e9], [1e8] * 3)
    path.with_name("sky-0001-model.fits").unlink()
    with pytest.raises(BadInputError, match=r"0001-model\.fits is missing"):
        model_named(prefix)


def test_a_number_at_the_end_of_a_card_is_not_joined_to_the_next(path):
    command = "wsclean".ljust(56) + "-channels-out 2 1061316296.ms"
    assert model_named(by_wsclean(path, [1e9, 1.1e9], [1e8] * 2, command))


def test_a_series_without_its_last_sub_band_is_refused(path):
    prefix = by_wsclean(path, [1e9, 1.1e9], [1e8] * 2, "wsclean -channels-out 3 obs.ms")
    with pytest.raises(BadInputError, match=r"0002-model\.fits is missing"):
        model_named(prefix)


def test_each_channel_of_a_descending_window_gets_its_own_sub_band(path):
    counts, channels = np.array([1, 2, 1, 2, 2, 1]), 1e9 + 1e7 * np.arange(9)
    middles = [each.mean() for each in np.split(channels, counts.cumsum()[:-1])]
    model = model_named(by_wsclean(path, middles, 1e7 * (counts - 2)))
    wanted = np.repeat(1 + np.arange(6) ** 2 % 5, counts) * PIXELS[7, 9]
    for offset in (-4e6, 0, 4e6):
        np.testing.assert_allclose(spectrum_of(model, channels + offset), wanted, rtol=1e-6)


@pytest.mark.parametrize(
    ("height", "width", "y", "x"),
    [(49, 49, 24, 24), (49, 49, 25, 25), (35, 50, 17, 25), (5, 5, 2, 2)],
)
def test_a_model_of_odd_or_small_sides_keeps_its_reference_pixel(path, height, width, y, x):
    model = FitsModel(rewrite(path, PIXELS[:height, :width], CRPIX1=x + 1, CRPIX2=y + 1))
    size = model.geometry.size
    wanted, (top, left) = np.zeros((size, size)), (size // 2 - y, size // 2 - x)
    wanted[top : top + height, left : left + width] = PIXELS[:height, :width]
    parts = slice(0, 7), slice(7, size)
    np.testing.assert_array_equal(
        np.block([[model.read(a, b) for b in parts] for a in parts]), wanted
    )


@pytest.mark.parametrize(
    "keywords",
    [
        {"CTYPE3": "FREQ-LSR"},
        {"CTYPE3": "FREQ-HEL"},
        {"CTYPE3": "FREQ-OBS"},
        {"CTYPE3": "FREQ-LSR", "VELREF": 258},
        {"CTYPE3": "FREQ-HEL", "SPECSYS": "LSRK"},
        {"SPECSYS": "GEOCENTR"},
    ],
)
@pytest.mark.filterwarnings("ignore:.spcfix")
def test_a_cube_has_the_frame_of_frequencies_that_astropy_finds(path, keywords):
    fits.delval(path, "SPECSYS")
    planes = np.random.default_rng(0).normal(size=(1, 6, 50, 50))
    model = Model.from_fits(rewrite(path, planes, **keywords))

    assert model.terms.planes.frame == WCS(fits.getheader(path)).wcs.specsys
    np.testing.assert_allclose(spectrum_of(model, 1.4e9 + 2e8 * np.arange(6)), planes[0, :, 7, 9])


def test_sub_bands_have_one_frame_and_those_of_wsclean_have_that_of_the_data(path):
    prefix = by_wsclean(path, [1e9, 1.1e9], [1e8] * 2)
    assert model_named(prefix).terms.planes.frame == ""
    for each, frame in zip(sorted(path.parent.glob("sky-*")), ("LSRK", "BARYCENT"), strict=True):
        fits.delval(rewrite(each, SPECSYS=frame), "WSCIMGWG")
    with pytest.raises(BadInputError, match="in LSRK, and those of"):
        model_named(prefix)


def test_an_array_is_a_model_by_its_unit_and_its_mask():
    hidden, everything = PIXELS < 0, (slice(None),) * 2
    masked = np.ma.array(np.where(hidden, 7, PIXELS), mask=hidden)
    for given in masked, 1e3 * PIXELS.clip(0) * units.mJy, PIXELS.clip(0) * units.Jy / units.pix:
        found = Model.from_array(given, 1e-4).read(*everything)
        assert type(found) is np.ndarray and found == pytest.approx(PIXELS.clip(0))
    with pytest.raises(BadInputError, match="is in Jy / beam"):
        Model.from_array(PIXELS * units.Jy / units.beam, 1e-4)
