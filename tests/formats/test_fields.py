"""What ingest learns of a field: where its antennas pointed, its dishes, its frame and its name."""

import shutil
from dataclasses import replace

import numpy as np
import pytest
from astropy.coordinates import AltAz, EarthLocation, SkyCoord
from astropy.io import fits
from astropy.time import Time
from astropy.utils import iers
from astropy.wcs import WCS
from casacore.tables import makescacoldesc, maketabdesc

from skyfacet.data.merging import FileSetDescription, SourceFile
from skyfacet.data.sky import Beam, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.formats.fits import image_header
from skyfacet.formats.ms.description import uvw_frame
from skyfacet.formats.output import UNLABELLED
from skyfacet.formats.recordings import open_chunked_file
from skyfacet.formats.sources import source_table
from skyfacet.science.deconvolution.sources import SOURCE
from tests.formats.test_uvfits import write_by_hand
from tests.support.measurement_sets import build, edit

CENTRE, AIM = (1.0, -0.5), (1.002, -0.501)


@pytest.fixture
def path(tmp_path):
    return build(tmp_path / "a.ms", rows=40)


def put(path, **directions):
    with edit(path, "FIELD") as fields:
        for column, direction in directions.items():
            fields.putcell(column, 0, np.atleast_2d(direction))


@pytest.mark.parametrize(
    ("reference", "delay", "aim"),
    [
        (AIM, CENTRE, AIM),
        (CENTRE, AIM, AIM),
        ((1.0 + 1e-9, -0.5), AIM, AIM),
        ((np.inf, np.nan), CENTRE, CENTRE),
        (CENTRE, CENTRE, CENTRE),
        ((0.0, 0.0), CENTRE, CENTRE),
    ],
)
def test_a_shifted_set_keeps_its_pointing(path, reference, delay, aim):
    before = open_chunked_file(path).fingerprint
    put(path, REFERENCE_DIR=reference, DELAY_DIR=delay)
    source = open_chunked_file(path)
    assert (source.pointing.direction, source.pointing.aim) == (CENTRE, aim)
    assert (source.fingerprint == before) == (aim == CENTRE)


def test_a_shifted_set_whose_field_has_lost_its_pointing_gets_it_from_its_antennas(path):
    put(path, REFERENCE_DIR=CENTRE, DELAY_DIR=CENTRE)
    with edit(path, "POINTING") as pointings:
        pointings.addrows(1)
        pointings.putcell("DIRECTION", 0, np.atleast_2d(AIM))
    assert open_chunked_file(path).pointing.aim == AIM


def record_pointings(path, frame, directions, start=5e9, **others):
    """Fill POINTING with one direction for each second."""
    with edit(path, "POINTING") as pointings:
        first, count = pointings.nrows(), len(directions)
        pointings.addrows(count)
        pointings.putcolkeyword("DIRECTION", "MEASINFO", {"type": "direction", "Ref": frame})
        cells = {"TIME": start + np.arange(count), "INTERVAL": np.ones(count)} | others
        for name, values in (cells | {"DIRECTION": np.array(directions)[:, None]}).items():
            pointings.putcol(name, values, first, count)


def put_antennas_at(path, latitude):
    site = EarthLocation.from_geodetic(-67.8, latitude, 5000)
    with edit(path, "ANTENNA") as antennas:
        antennas.addrows(9)
        antennas.putcol("POSITION", np.tile([each.value for each in site.geocentric], (9, 1)))
    return site


@pytest.mark.parametrize("aim", [CENTRE, AIM])
@pytest.mark.parametrize("kind", ["exact", "measured", "AZELGEO", "AZEL"])
def test_the_antennas_directions_give_the_pointing_or_show_that_it_is_not_known(path, kind, aim):
    directions = np.tile(aim, (40, 1))
    if kind == "measured":
        directions += np.random.default_rng(0).normal(0, 1e-5, (40, 2))
    if kind.startswith("AZEL"):
        site = put_antennas_at(path, -23.0)
        if kind == "AZEL":  # whose zenith, in casacore, is straight away from the Earth's centre
            site = EarthLocation.from_geodetic(
                site.lon, np.arctan2(site.z, np.hypot(site.x, site.y))
            )
        with edit(path) as main:
            main.putcol("TIME", times := main.getcol("TIME") - 48000)
        with iers.conf.set_temp("auto_download", False):
            frame = AltAz(obstime=Time(times / 86400, format="mjd"), location=site)
            seen = SkyCoord(*aim, unit="rad").transform_to(frame)
        assert (seen.alt.rad > 0).all()
        record_pointings(path, kind, np.c_[seen.az.rad, seen.alt.rad], times[0])
    else:
        record_pointings(path, "J2000", directions)
        record_pointings(path, "J2000", np.full((100, 2), 0.3), 5e9 + 40)  # at another field
    pointing = open_chunked_file(path).pointing
    assert pointing.mixed_pointings == (aim == AIM and kind != "exact")
    assert pointing.mixed_pointings or pointing.aim == aim
    assert not pointing.spread_is_unknown


def test_a_table_of_pointings_that_is_cut_short_or_deleted_is_passed_over(path):
    record_pointings(path, "J2000", [AIM] * 40)
    for file in (path / "POINTING").glob("table.f*"):
        file.write_bytes(b"")
    assert open_chunked_file(path).pointing.aim == CENTRE
    shutil.rmtree(path / "POINTING")
    assert open_chunked_file(path).pointing.aim == CENTRE


def test_a_zenith_that_is_called_j2000_is_not_taken_for_the_pole(path):
    record_pointings(path, "J2000", [(0, np.pi / 2)] * 40)
    assert open_chunked_file(path).pointing.aim == CENTRE


@pytest.mark.parametrize("degrees", [3, 40])
def test_the_zenith_that_pyuvdata_always_writes_is_believed_only_near_the_phase_centre(
    path, degrees
):
    site = put_antennas_at(path, -23.0)
    with iers.conf.set_temp("auto_download", False):
        frame = AltAz(obstime=Time(5e9 / 86400, format="mjd"), location=site)
        centre = SkyCoord(0, 90 - degrees, unit="deg", frame=frame).icrs
    put(
        path,
        **dict.fromkeys(
            ("PHASE_DIR", "REFERENCE_DIR", "DELAY_DIR"), (centre.ra.rad, centre.dec.rad)
        ),
    )
    record_pointings(path, "J2000", [(0, np.pi / 2)] * 40, TRACKING=np.zeros(40, bool))
    assert open_chunked_file(path).pointing.mixed_pointings == (degrees == 3)


@pytest.mark.parametrize("reference", [CENTRE, AIM])
def test_a_set_that_casa_has_shifted_gets_no_beam_unless_it_keeps_its_pointing(path, reference):
    put(path, REFERENCE_DIR=reference)
    with edit(path, "HISTORY") as history:
        history.addrows(1)
        history.putcell("MESSAGE", 0, "taskname=phaseshift")
    assert open_chunked_file(path).pointing.mixed_pointings == (reference == CENTRE)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/beam-at-phase-centre.md"
)
def test_a_shifted_set_with_no_record_of_its_pointing_gets_no_beam(path):
    put(path, PHASE_DIR=AIM, REFERENCE_DIR=AIM, DELAY_DIR=AIM)
    assert open_chunked_file(path).pointing.mixed_pointings


def test_a_pointing_that_is_fixed_to_the_ground_is_no_one_place(path):
    put(path, REFERENCE_DIR=(0.0, 1.5))
    with edit(path, "FIELD") as fields:
        fields.putcolkeyword("REFERENCE_DIR", "MEASINFO", {"type": "direction", "Ref": "AZEL"})
    assert open_chunked_file(path).pointing.mixed_pointings


def test_shifted_uvfits_keeps_its_pointing(tmp_path):
    write_by_hand(tmp_path / "a.uvfits")
    assert open_chunked_file(tmp_path / "a.uvfits").pointing.beam_centre is None
    with fits.open(tmp_path / "a.uvfits", "update") as hdus:
        hdus[0].header.update(OBSRA=80.1, OBSDEC=30.2)
    aim = open_chunked_file(tmp_path / "a.uvfits").pointing.aim
    assert aim == pytest.approx(np.radians([80.1, 30.2]))


def test_files_with_other_pointings_or_dishes_make_a_mixed_observation(path):
    source = open_chunked_file(path)

    def file(name, aim=None, dish=12.0):
        pointing = replace(source.pointing, beam_centre=aim)
        contents = replace(source.contents, dish=dish)
        return FileSetDescription(pointing, contents, (SourceFile(name, name, 1),))

    assert not file("a").merged(file("b"))[0].pointing.peculiarities
    assert file("a").merged(file("b", AIM))[0].merged(file("c"))[0].pointing.mixed_pointings
    assert file("a").merged(file("b", dish=7.0))[0].pointing.mixed_dishes
    joined = file("a").merged(file("b", AIM))[0]
    earlier = replace(joined, pointing=replace(joined.pointing, pointing_spread=None))
    assert not joined.merged(file("c"))[0].pointing.spread_is_unknown
    assert earlier.merged(file("c"))[0].pointing.spread_is_unknown
    assert file("c").merged(earlier)[0].pointing.spread_is_unknown


def spectral_frame_of(pointing):
    return image_header(ImageGeometry(32, 1e-4), pointing, "float32", UNLABELLED).get("SPECSYS")


def state_frames(path, codes):
    with edit(path, "SPECTRAL_WINDOW") as windows:
        windows.putcol("MEAS_FREQ_REF", np.resize(codes, windows.nrows()))
    return open_chunked_file(path)


@pytest.mark.parametrize(
    ("code", "name"), [(1, "LSRK"), (3, "BARYCENT"), (5, "TOPOCENT"), (0, None), (64, None)]
)
def test_an_image_names_the_frame_of_its_frequencies(path, code, name):
    earlier, source = state_frames(path, 5), state_frames(path, code)
    assert spectral_frame_of(source.pointing) == name
    assert source.fingerprint == earlier.fingerprint


def test_uvfits_keeps_the_frame_of_its_frequencies(tmp_path):
    write_by_hand(path := tmp_path / "a.uvfits")
    fits.setval(path, "SPECSYS", value="BARYCENT")
    assert spectral_frame_of(open_chunked_file(path).pointing) == "BARYCENT"


def test_frequencies_in_several_frames_are_said_to_be_in_none(path):
    first, second = (
        FileSetDescription(each.pointing, each.contents, (SourceFile(name, name, 1),))
        for name, each in zip("ab", [state_frames(path, 1), state_frames(path, 5)], strict=True)
    )
    assert spectral_frame_of(first.merged(second)[0].pointing) is None


@pytest.mark.parametrize(("small", "dish", "mixed"), [(9, 12, False), (3, 7, True)])
def test_only_dishes_with_data_count(path, small, dish, mixed):
    with edit(path, "ANTENNA") as antennas:
        antennas.addrows(10)
        antennas.putcol("NAME", list("abcdefghij"))
        antennas.putcol("DISH_DIAMETER", np.where(np.arange(10) == small, 7.0, 12.0))
    source = open_chunked_file(path)
    assert (source.contents.dish, source.pointing.mixed_dishes) == (dish, mixed)


@pytest.mark.parametrize(("stated", "frame"), [("ICRS", "icrs"), ("J2000", "fk5")])
def test_icrs_data_give_images_and_catalogues_in_icrs(path, stated, frame):
    with edit(path, "FIELD") as fields:
        fields.putcolkeyword("PHASE_DIR", "MEASINFO", {"type": "direction", "Ref": stated})
    pointing, image = open_chunked_file(path).pointing, ImageGeometry(64, 1e-6)
    header = image_header(image, pointing, "float32", UNLABELLED)
    assert WCS(header, fix=False).celestial.pixel_to_world(32, 32).frame.name == frame
    table = source_table(np.ones(1, SOURCE), image, pointing, Beam(3e-6, 3e-6, 0))
    assert table["position"].frame.name == frame


@pytest.mark.parametrize("by", ["ephemeris", "polynomial"])
def test_a_phase_centre_that_moves_is_refused(path, by):
    with edit(path, "FIELD") as fields:
        fields.addcols(maketabdesc(makescacoldesc("EPHEMERIS_ID", 0)))
        fields.putcell("EPHEMERIS_ID", 0, -1)
    open_chunked_file(path)
    if by == "polynomial":
        put(path, PHASE_DIR=[CENTRE, (1e-7, 0)])
    else:
        (path / "FIELD" / "EPHEM0_Comet_57868.tab").mkdir()
        with edit(path, "FIELD") as fields:
            fields.putcell("EPHEMERIS_ID", 0, 0)
    with pytest.raises(BadInputError, match="moves"):
        open_chunked_file(path)


@pytest.mark.parametrize("keyword", ["WSCLEAN_DL", "WSCLEAN_DM"])
def test_phases_that_chgcentre_shifted_back_are_refused(path, keyword):
    with edit(path, "FIELD") as fields:
        fields.putkeywords({"WSCLEAN_DL": 0.0, "WSCLEAN_DM": 0.0})
    open_chunked_file(path)
    with edit(path, "FIELD") as fields:
        fields.putkeyword(keyword, -1e-3)
    with pytest.raises(BadInputError, match="without -shiftback"):
        open_chunked_file(path)
    with pytest.raises(BadInputError, match="without -shiftback"), edit(path) as main:
        uvw_frame(main, 0)  # as an export does


def test_names_that_are_not_utf8_are_read_as_latin1(path):
    for file in (path / "FIELD").glob("table.f*"):
        file.write_bytes(file.read_bytes().replace(b"patch0", b"p\xe2tch0"))
    assert open_chunked_file(path).contents.field == "p\xe2tch0"


@pytest.mark.parametrize(("used", "name"), [([0], "MeerKAT"), ([1], "EVLA"), ([0, 1], "")])
def test_the_telescope_is_the_one_that_the_rows_name(path, used, name):
    with edit(path, "OBSERVATION") as observations:
        observations.addrows(2 - observations.nrows())
        observations.putcol("TELESCOPE_NAME", ["MeerKAT", "EVLA"])
    with edit(path) as main:
        main.putcol("OBSERVATION_ID", np.resize(used, main.nrows()))
    assert open_chunked_file(path).pointing.telescope == name


def offset_feeds(path, telescope, *offsets):
    with edit(path, "OBSERVATION") as observations:
        observations.addrows(1)
        observations.putcell("TELESCOPE_NAME", 0, telescope)
    with edit(path, "FEED") as feeds:
        feeds.addrows(len(offsets))
        feeds.putcol("FEED_ID", np.arange(len(offsets)))
        feeds.putcol("BEAM_OFFSET", np.array([[each, each] for each in offsets]))


def test_one_of_askaps_beams_is_centred_where_its_own_feed_looked(path):
    offset_feeds(path, "ASKAP", (0.01, 0.0), (0.0, 0.02))
    west = 1.0 - 0.01 / np.cos(0.5), -0.5
    assert open_chunked_file(path).pointing.direction == pytest.approx(west, abs=1e-4)
    with edit(path) as main:
        main.putcol("FEED1", np.ones(40, int))
    pointing = open_chunked_file(path).pointing
    assert pointing.aim == pointing.direction == pytest.approx((1.0, -0.48))
    with edit(path) as main:
        main.putcell("FEED1", 0, 0)
    with pytest.raises(BadInputError, match="one set for each beam"):
        open_chunked_file(path)


def test_another_telescopes_offset_feed_has_no_beam_until_its_pointing_is_given(path):
    offset_feeds(path, "VLA", (0.0, 0.02))
    found, told = (open_chunked_file(path, pointing=aim).pointing for aim in (None, AIM))
    assert (found.direction, found.mixed_pointings) == (CENTRE, True)
    assert (told.direction, told.aim, told.mixed_pointings) == (CENTRE, AIM, False)


def test_a_declination_may_be_rounded_past_the_pole(path):
    put(path, PHASE_DIR=(0.0, -1.5708))
    assert open_chunked_file(path).pointing.declination == -np.pi / 2
    put(path, PHASE_DIR=(0.0, 1.6))
    with pytest.raises(BadInputError, match="beyond a pole"):
        open_chunked_file(path)
