"""Source lists are drawn as images that have the sources' own visibilities, by direct sum."""

import math
import pickle
from dataclasses import replace

import numpy as np
import pytest
from astropy import units
from astropy.coordinates import SkyCoord

from skyfacet import reference
from skyfacet.client.models import SourceList, model_named
from skyfacet.data.chunks import Sampling
from skyfacet.data.directions import direction_at
from skyfacet.data.listed import ListedSource, SentSources
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry, Pointing
from skyfacet.errors import BadInputError
from skyfacet.formats.rendering import Baselines, DrawnSources, fineness_for, geometry_for
from skyfacet.formats.source_lists import read_source_list
from skyfacet.transform.direct import add_sources
from tests.support.samples import Samples

POINTING = Pointing(0.01, -1.2, 1.2e9, 8e8)
CENTRE = SkyCoord(*POINTING.direction, unit="rad")
FREQUENCIES = np.linspace(8e8, 1.6e9, 5)
UVW = np.random.default_rng(0).uniform(-100, 100, (300, 3))
LONGEST = np.linalg.norm(UVW, axis=1).max() * FREQUENCIES[-1] / SPEED_OF_LIGHT
HEADER = (
    "# (Name, Type, Ra, Dec, I, SpectralIndex, LogarithmicSI, ReferenceFrequency='1e9', MajorAxis, "
    "MinorAxis, Orientation, OrientationIsAbsolute) = format\n"
)


def sources_of(tmp_path, *lines):
    (tmp_path / "list.txt").write_text(HEADER + "\n".join(lines))
    return read_source_list(tmp_path / "list.txt")


def drawn_visibilities(sources):
    """Draw the model in four uneven regions, and predict it with the reference."""
    model = SourceList(sources).drawn(POINTING, None, Baselines(*[LONGEST] * 3))
    geometry, size = model.geometry, model.geometry.size
    planes = np.zeros((model.terms.count if model.terms else 1, size, size))
    for y, x in np.ndindex(2, 2):
        region = [(slice(0, 37), slice(37, size))[each] for each in (y, x)]
        if (pixels := model.read(*region)) is not None:
            planes[:, *region] = pixels
    powers = model.terms.powers(FREQUENCIES) if model.terms else [1]
    each = (reference.predict(UVW, FREQUENCIES, plane, geometry.pixel) for plane in planes)
    return sum(values * factors for values, factors in zip(each, powers, strict=True))


def visibilities_of(places, fluxes):
    """[row, channel], given a SkyCoord and [point, channel] fluxes."""
    n, l, m = places.transform_to(CENTRE.skyoffset_frame()).cartesian.xyz.value
    turns = (UVW @ [l, m, n - 1])[..., None] * FREQUENCIES / SPEED_OF_LIGHT
    return (np.exp(2j * np.pi * turns) * fluxes).sum(axis=1)


def near(flux, offset=0.0, index=-0.7, width=0.0):
    place = direction_at(0.0123 + offset, 0.004, POINTING.direction)
    return ListedSource("s", place, (flux, 0, 0, 0), 1e9, (index,), major=width, minor=width)


CANCELLING = {
    "places": [near(1, -3e-6), near(-2), near(1, 3e-6)],
    "nulls": [near(f, 3e-5 * k) for k, f in enumerate([1, -4, 6, -4, 1])],
    "spectra": [near(1, index=-0.73), near(-2), near(1, index=-0.67)],
    "shapes": [near(1, width=1e-5), near(-1)],
}


def error_of(sources):
    true = np.zeros((len(UVW), len(FREQUENCIES)), complex)
    add_sources(true, Sampling(UVW, FREQUENCIES, np.arange(len(UVW))), sources, POINTING, 0)
    return reference.error(drawn_visibilities(sources), true)


@pytest.mark.parametrize("name", CANCELLING)
def test_sources_that_cancel_are_drawn_more_finely(name):
    assert error_of(CANCELLING[name]) <= 1e-7  # and the rest of 1e-6 is the predict's


@pytest.mark.parametrize("width", [1e-3, 1e-2, 0.1])
def test_a_gaussian_that_only_long_baselines_resolve_is_drawn_as_usual(width):
    assert fineness_for([near(1, width=width)], POINTING, LONGEST) == 1


def in_the_nulls(sources, image=None):
    """Return the error of a drawing, on baselines where sources that are 0.01 apart cancel."""
    hertz, points = FREQUENCIES[2:3], np.outer([50.001, 150.001, 250.001], [1, 0, 0])
    uvw, probes = points * SPEED_OF_LIGHT / hertz, np.c_[points, [[hertz[0], 1]] * 3]
    model = SourceList(sources).drawn(POINTING, image, Baselines(*[LONGEST] * 3, probes))
    whole, true = slice(0, model.geometry.size), np.zeros((3, 1), complex)
    pixels = np.tensordot(model.terms.powers(hertz)[:, 0], model.read(whole, whole), 1)
    add_sources(true, Sampling(uvw, hertz, np.arange(3)), sources, POINTING, 0)
    found = Samples(model.geometry, uvw, hertz).visibilities_of(
        pixels.nonzero(), pixels[pixels != 0]
    )
    return reference.error(found, true)


@pytest.mark.parametrize("width", [0, 3e-4])
def test_sources_in_whose_nulls_every_baseline_lies(width):
    assert in_the_nulls([near(1, width=width), near(1, 0.01, width=width)]) <= 5e-7


def test_such_sources_are_refused_if_an_edge_leaves_no_room_to_draw_them_finely():
    image = ImageGeometry(182, 2.5e-4)
    assert in_the_nulls([near(1), near(-1, 0.01)], image) <= 5e-7
    with pytest.raises(BadInputError, match="cancel so far"):
        in_the_nulls([near(1), near(1, 0.01)], image)


def test_errors_that_many_sources_share_are_measured():
    sources = 400 * [near(1, index=-0.7), near(-1, index=-0.6)]
    probes = np.c_[UVW[:3], [[8e8, 1], [1.5e9, 1], [1.6e9, 1]]]
    image = geometry_for(sources, POINTING, LONGEST)
    drawing = DrawnSources(sources, image, POINTING, Baselines(*[LONGEST] * 3, probes))
    drawing._fluxes[0, ::2] *= 1 + 1e-7  # as the fit of their spectra may err
    assert drawing.error_on_probes() > 1e-6


def test_a_gaussian_that_the_probes_resolve_out_takes_no_more_terms():
    probes = np.c_[UVW[:50] * 4, [[1.2e9, 1]] * 50]
    bounds, listed = Baselines(*[LONGEST] * 3), SourceList([near(1, width=0.02)])
    usual, probed = (
        listed.drawn(POINTING, None, e) for e in (bounds, bounds._replace(probes=probes))
    )
    assert (probed.terms, probed.geometry) == (usual.terms, usual.geometry)


def test_points_between_pixels_keep_their_phases_and_spectra(tmp_path):
    sources = sources_of(
        tmp_path,
        "a,POINT,23:10:05.125,-66.30.15.5,2.5,[-0.7,0.2],true,,,,",
        "b,POINT,-00:20:00,-70.00.01,-1,[0.5,3],false,1.3e9",
        "c, point, 21.5deg, -1.1rad, 0.75",
    )
    ras, decs = ["23h10m05.125s", "23h40m", "21.5d"], ["-66d30m15.5s", "-70d00m01s", "-1.1rad"]
    x, offset = FREQUENCIES / 1e9, FREQUENCIES / 1.3e9 - 1
    fluxes = [2.5 * x ** (-0.7 + 0.2 * np.log10(x)), -1 + 0.5 * offset + 3 * offset**2, 0.75 * x**0]
    exact = visibilities_of(SkyCoord(ras, decs), fluxes)
    assert reference.error(drawn_visibilities(sources), exact) < 3e-7


@pytest.mark.parametrize(("major", "minor"), [(100, 30), (900, 0), (900, 700), (1500, 200)])
@pytest.mark.parametrize("ra", [6, 30])
def test_a_gaussian_of_any_width_has_the_visibilities_of_its_points(tmp_path, major, minor, ra):
    """Pixels are about 90 arcseconds. The source is so far east that its north is not ours."""
    sources = sources_of(tmp_path, f"g,GAUSSIAN,{ra}deg,-68.7deg,1,,,,{major},{minor},25,true")
    nodes, weights = np.polynomial.hermite_e.hermegauss(120)
    along, across = np.meshgrid(nodes * major, nodes * minor)
    offsets = (along + 1j * across).ravel() / math.sqrt(8 * math.log(2))
    fluxes = np.outer(weights, weights).ravel() / weights.sum() ** 2
    kept = fluxes > 1e-12
    angles = (25 + np.angle(offsets[kept], deg=True)) * units.deg
    distances = np.arcsin((np.abs(offsets[kept]) * units.arcsec).to_value("rad")) * units.rad
    places = SkyCoord(ra, -68.7, unit="deg").directional_offset_by(angles, distances)
    exact = visibilities_of(places, fluxes[kept, None])
    assert reference.error(drawn_visibilities(sources), exact) < 5e-7


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("a,SHAPELET,0deg,0deg,1", "Line 2 .* neither POINT"),
        ("a,POINT,12.5,30.1,1", "Ra and Dec"),
        ("a,POINT,0deg,-70deg,nan", "the number nan"),
        ("a,POINT,0deg,-70deg,1,[1],,0", "no ReferenceFrequency"),
        ("", "no sources"),
        ("behind,POINT,0deg,70deg,1", "behind is too far"),
    ],
)
def test_a_list_that_cannot_be_drawn_is_refused(tmp_path, line, message):
    with pytest.raises(BadInputError, match=message):
        geometry_for(sources_of(tmp_path, line), POINTING, LONGEST)


IMAGE = ImageGeometry(256, 1e-5)


def source_at(x, y=100.4, sigma=0.0, index=0.0):
    """A source of 1 Jy at a place in `IMAGE`, with its width in pixels."""
    place = direction_at((128 - x) * IMAGE.pixel, (y - 128) * IMAGE.pixel, POINTING.direction)
    width = sigma * IMAGE.pixel * math.sqrt(8 * math.log(2))
    return ListedSource("s", place, (1.0, 0, 0, 0), 1e8, (index,), True, width, width)


def drawn_on_image(source, share, pointing=POINTING):
    """Draw for baselines that reach this share of the way to the uv grid's edge."""
    reach = share / 2 / IMAGE.pixel
    return DrawnSources([source], IMAGE, pointing, Baselines(reach, 0, 2 * reach))


@pytest.mark.parametrize(
    ("x", "y", "sigma", "share"),
    [
        (10.5, 100.4, 0, 0.5),
        (3.5, 251.2, 0, 0.5),
        (0.001, 100.4, 0, 0.5),
        (70.5, 100.4, 0, 0.9),
        (9.3, 100.4, 0.7, 0.5),
        (70.5, 100.4, 1.65, 0.94),
        (0, 255, 0, 2),
    ],
)
def test_a_source_is_right_near_the_edges_of_the_image_and_of_the_grid(x, y, sigma, share):
    pixels = drawn_on_image(source_at(x, y, sigma), share).read(slice(0, 256), slice(0, 256))
    rates = np.linspace(-np.pi, np.pi, 101) * min(share, 1)
    along_y, along_x = (np.exp(1j * np.outer(rates, np.arange(256) - each)) for each in (y, x))
    envelope = np.exp(-((rates * sigma) ** 2) / 2)
    assert np.abs(along_y @ pixels @ along_x.T - np.outer(envelope, envelope)).max() < 5e-7


@pytest.mark.parametrize(
    ("x", "sigma", "share", "message"),
    [(0.5, 0, 0.8, "too near"), (20, 6, 0.5, "too near"), (70.5, 0, 2, "scale of at most")],
)
def test_a_source_that_would_be_drawn_wrongly_is_refused(x, sigma, share, message):
    with pytest.raises(BadInputError, match=message):
        drawn_on_image(source_at(x, sigma=sigma), share)


@pytest.mark.parametrize("index", [-2.5, -0.8, 2])
@pytest.mark.parametrize(("low", "high"), [(5e7, 3.5e8), (1e7, 9e7), (1e9, 12e9)])
def test_a_power_law_is_fitted_over_a_wide_band(low, high, index):
    pointing = Pointing(*POINTING.direction, (low + high) / 2, high - low)
    model = drawn_on_image(source_at(70, 100, index=index), 0.5, pointing)
    hertz = np.linspace(low, high, 999)
    found = model.read(slice(100, 101), slice(70, 71)).ravel() @ model.terms.powers(hertz)
    assert reference.error(found, (hertz / 1e8) ** index) < 1e-7


@pytest.mark.parametrize("index", [-2.5, 2.5])
def test_the_faint_end_of_a_steep_spectrum_survives_single_precision(index):
    model = drawn_on_image(source_at(70, 100, index=index), 0.5, Pointing(0.01, -1.2, 5e7, 8e7))
    hertz, terms = np.linspace(1e7, 9e7, 99), model.read(slice(100, 101), slice(70, 71)).ravel()
    found = terms.astype(np.float32) @ model.terms.powers(hertz)
    np.testing.assert_allclose(found, (hertz / 1e8) ** index, rtol=3e-7)


@pytest.mark.parametrize(
    ("index", "low", "high"),
    [(3, 1e7, 2.4e8), (4, 1e7, 9e7), (-4.5, 1e7, 2.4e8), (-2.5, 5e7, 15e9)],
)
def test_a_spectrum_is_right_where_it_is_below_a_ten_thousandth_of_its_peak(index, low, high):
    pointing = Pointing(0.01, -1.2, (low + high) / 2, high - low)
    model = drawn_on_image(source_at(70, 100, index=index), 0.5, pointing)
    hertz, terms = np.linspace(low, high, 99), model.read(slice(100, 101), slice(70, 71)).ravel()
    found = terms.astype(np.float32) @ model.terms.powers(hertz)
    np.testing.assert_allclose(found, (hertz / 1e8) ** index, rtol=1e-6)


@pytest.mark.parametrize(
    ("terms", "low", "high"),
    [((2.2, -1.5), 1e7, 2.4e8), ((-1.5, -1.4, 0.1), 1e7, 2.4e8), ((0.5, -0.6), 5e7, 15e9)],
)
def test_a_spectrum_that_peaks_sharply_is_right_at_both_its_faint_ends(terms, low, high):
    source = replace(source_at(70, 100), terms=terms)
    model = drawn_on_image(source, 0.5, Pointing(0.01, -1.2, (low + high) / 2, high - low))
    hertz, pixel = np.geomspace(low, high, 99), model.read(slice(100, 101), slice(70, 71)).ravel()
    found = pixel.astype(np.float32) @ model.terms.powers(hertz)
    np.testing.assert_allclose(found, source.flux("I", hertz), rtol=1e-6)


def test_a_long_lists_drawing_states_the_sources_that_others_outshine():
    places = np.random.default_rng(0).uniform(60, 200, (300, 2))
    sources = [source_at(x, y) for x, y in places]
    sources += [replace(source_at(90.5 + k), fluxes=(1e-4 * k, 0, 0, 0)) for k in (0, 1)]
    stated = DrawnSources(sources, IMAGE, POINTING, Baselines(1e4, 0, 1e4)).record().places
    assert [(*each.direction, 0) in stated for each in sources[-2:]] == [False, True]


def test_a_spectrum_that_cannot_be_fitted_is_refused():
    with pytest.raises(BadInputError, match="change too much"):
        drawn_on_image(source_at(70, index=-9), 0.5, Pointing(*POINTING.direction, 5e9, 9.99e9))


def read_columns(tmp_path, heads, cells):
    text = f"Format = Name, Type, Ra, Dec, {heads}\ns, POINT, 0deg, 0deg, {cells}"
    (tmp_path / "list.txt").write_text(text)
    return read_source_list(tmp_path / "list.txt")[0]


def test_the_older_form_of_a_spectrum_is_read(tmp_path):
    heads = "I, Dummy, Dummy, ReferenceFrequency, SpectralIndex:0, SpectralIndex:1='0.1'"
    assert read_columns(tmp_path, heads, "1, a, b, 1e8, -0.8").terms == (-0.8, 0.1)


@pytest.mark.parametrize(
    ("heads", "cells", "message"),
    [
        ("Flux", "1", "unknown column, Flux"),
        ("Patch", "a", "no column of fluxes"),
        ("I, I", "1, 2", "two columns I"),
        ("I", "1, [-0.8]", "more fields"),
        ("I, LogarithmicSI", "1, yes", "neither true nor false"),
    ],
)
def test_a_list_is_refused_if_any_of_it_would_be_ignored(tmp_path, heads, cells, message):
    with pytest.raises(BadInputError, match=message):
        read_columns(tmp_path, heads, cells)


def test_unusual_rows_mean_what_they_mean_to_dp3(tmp_path):
    (tmp_path / "list.txt").write_text(
        "Format = Name, Type, Patch, Ra, Dec, I, V, SpectralIndex, LogarithmicSI, "
        "ReferenceFrequency='1e9'\n"
        ", POINT, group, 00:02:00, -68.00.00, 5\n"
        "a, POINT, group, 00:02:00, -68.00.00, 0, 1, [,0.8], false\n"
    )
    [source] = read_source_list(tmp_path / "list.txt")
    assert (source.name, source.terms, source.terms_of) == ("a", (0, 0.8), "I")


def test_a_comment_that_may_be_another_format_is_refused(tmp_path):
    with pytest.raises(BadInputError, match="second format"):
        sources_of(tmp_path, "# (Name, Type, Dec, Ra, I) = format", "a, POINT, 1deg, 2deg, 1")


FORMAT, ROW = "Format = Name, Type, Ra, Dec, I\n", "a, POINT, 03:49:30.0, -34.20.01.5, 2.0\n"
FORMS = {
    "seconds with an exponent": FORMAT + ROW.replace("01.5", "0.15e1"),
    "spaces for commas": (FORMAT + ROW).replace(",", ""),
    "tabs for commas": (FORMAT + ROW).replace(", ", "\t"),
    "a comment after a row": FORMAT + ROW.replace("\n", " # bright, and near\n"),
    "the format in a comment": "# " + FORMAT.lower() + ROW,
    "a fixed column": FORMAT.replace("Type", "Type=fixed'POINT'") + ROW.replace(" POINT,", ""),
    "as Windows saves it": "\ufeff" + (FORMAT + ROW).replace("\n", "\r\n"),
    "empty rows and cells": FORMAT + ROW.replace("\n", ",,\n,,,,\n"),
}


@pytest.mark.parametrize("form", FORMS)
def test_every_form_of_a_list_gives_the_same_source(tmp_path, form):
    (tmp_path / "plain.txt").write_text(FORMAT + ROW)
    (tmp_path / "other.txt").write_text(FORMS[form], "utf-8")
    assert model_named(str(tmp_path / "other.txt")).sources == read_source_list(
        tmp_path / "plain.txt"
    )


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (FORMAT.replace("I\n", "I, Q\n") + ROW.replace("2.0", "2.0, #DIV/0!"), "Line 2 .*#DIV/0!"),
        (FORMAT + ROW.replace("2.0", ""), "Line 2 .* no flux"),
        (FORMAT + ROW.replace("2.0", "\N{MINUS SIGN}2"), "u22122' is not a number"),
        ((FORMAT + ROW).replace(",", ";"), "semicolons"),
        ("My sources\n" + FORMAT + ROW, 'first line begins "Format ="'),
    ],
)
def test_what_a_spreadsheet_has_spoilt_is_refused_by_its_cause(tmp_path, text, message):
    (tmp_path / "sky.csv").write_text(text, "utf-8")
    with pytest.raises(BadInputError, match=message):
        model_named(tmp_path / "sky.csv")


def test_a_list_that_is_sent_to_workers_arrives_whole_and_is_unpacked_once():
    sources = tuple(ListedSource(f"s{n}", (n, 0.1), (n, 0, 0, 0), 1e9, (-0.7,)) for n in range(3))
    first, again = (pickle.loads(pickle.dumps(SentSources(sources))) for _ in range(2))
    assert first == sources and hash(first) == hash(sources) and again is first
    assert pickle.loads(pickle.dumps(SentSources(sources[1:]))) == sources[1:]
