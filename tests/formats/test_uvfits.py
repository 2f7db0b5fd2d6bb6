"""UVFITS files give the samples of the Measurement Sets that they were made from."""

import numpy as np
import pytest
from astropy.coordinates import EarthLocation
from astropy.io import fits
from astropy.utils import data, iers

from skyfacet.errors import BadInputError
from skyfacet.formats.recordings import open_chunked_file
from tests.support.measurement_sets import all_chunks
from tests.support.real_observations import M87

C = 299_792_458.0
AXES = [("COMPLEX", 1, 1), ("STOKES", -1, -1), ("FREQ", 1.4e9, 1e6), ("IF", 1, 1)]
NUMBERS = np.array([2, 3, 7, 9])


def write_by_hand(path, equinox=2000.0):
    """A file as AIPS Memo 117 describes it, with two IFs and antennas that are not 1, 2, 3."""
    rng = np.random.default_rng(0)
    first, second = (np.tile(NUMBERS[each], 3) for each in np.triu_indices(4, 1))
    cells = rng.normal(size=(18, 1, 1, 2, 5, 2, 3)).astype(np.float32)
    cells[..., 2] += 1  # so that some weights are negative, which is a flag
    seconds, days = (rng.normal(size=(3, 18)) * 1e-6).astype(np.float32), np.arange(18) // 6 / 128
    names = ["UU", "VV", "WW", "BASELINE", "DATE", "DATE", "INTTIM"]
    values = [*seconds, 256 * first + second, np.full(18, 2445000.5), days, np.full(18, 10)]
    groups = fits.GroupsHDU(fits.GroupData(cells, parnames=names, pardata=values, bitpix=-32))
    for axis, (kind, value, step) in enumerate([*AXES, ("RA", 80.0, 1), ("DEC", 30.0, 1)], 2):
        for key, each in (("CTYPE", kind), ("CRVAL", value), ("CDELT", step), ("CRPIX", 1)):
            groups.header[f"{key}{axis}"] = each
    groups.header.update(OBJECT="patch", TELESCOP="VLA", INSTRUME="VLA", EPOCH=equinox, BUNIT="JY")
    antennas = fits.BinTableHDU.from_columns(
        [
            fits.Column("ANNAME", "8A", array=[f"VA{number:02}" for number in NUMBERS]),
            fits.Column("STABXYZ", "3D", array=rng.normal(size=(4, 3)) * 300),
            fits.Column("NOSTA", "1J", array=NUMBERS),
            fits.Column("MNTSTA", "1J", array=np.zeros(4)),
        ],
        name="AIPS AN",
    )
    antennas.header.update(ARRAYX=-1601185.4, ARRAYY=-5041977.5, ARRAYZ=3554875.9, FRAME="ITRF")
    antennas.header.update(ARRNAM="VLA", TIMSYS="UTC")
    columns = {"IF FREQ": [0, 5e7], "CH WIDTH": [1e6] * 2, "TOTAL BANDWIDTH": [5e6] * 2}
    bands = fits.BinTableHDU.from_columns(
        [
            fits.Column("FRQSEL", "1J", array=[1]),
            *(fits.Column(name, "2D", array=[each]) for name, each in columns.items()),
            fits.Column("SIDEBAND", "2J", array=[[1, 1]]),
        ],
        name="AIPS FQ",
    )
    bands.header["NO_IF"] = 2
    fits.HDUList([groups, antennas, bands]).writeto(path)
    return cells[:, 0, 0], seconds.T.astype(float) * C, np.column_stack([first, second]), days


def test_every_sample_of_a_file_written_by_hand_is_read(tmp_path):
    cells, uvw, pairs, days = write_by_hand(tmp_path / "a.uvfits")
    source = open_chunked_file(tmp_path / "a.uvfits")
    assert source.contents.field == "patch" and source.visibilities == 18 * 10
    assert source.contents.site == (-1601185, -5041978, 3554876)
    assert source.pointing.direction == pytest.approx(np.radians([80, 30]))
    for chunk in all_chunks(source):
        where = chunk.sampling
        records, channels = where.rows % 18, where.first_channel + np.arange(where.shape[1])
        own = cells[records, where.window][:, channels]
        weights = own[..., 2].min(axis=-1).clip(0)
        values = (own[..., 0] + 1j * own[..., 1]).mean(axis=-1) * (weights > 0)
        np.testing.assert_array_equal(np.broadcast_to(chunk.weights, where.shape), weights)
        np.testing.assert_allclose(chunk.visibilities, values, rtol=1e-6)
        np.testing.assert_allclose(where.uvw, uvw[records], rtol=2e-7)
        np.testing.assert_array_equal(
            where.frequencies, 1.4e9 + 5e7 * where.window + 1e6 * channels
        )
        np.testing.assert_allclose(where.times, (45000 + days[records]) * 86400, rtol=0, atol=1e-3)
        names = np.array(source.contents.antennas)[where.antennas]
        np.testing.assert_array_equal(names, np.char.mod("VA%02d", pairs[records]))


def test_a_b1950_file_is_converted_to_j2000(tmp_path):
    _, uvw, *_ = write_by_hand(tmp_path / "a.uvfits", equinox=1950.0)
    source = open_chunked_file(tmp_path / "a.uvfits")
    # By the textbook's rates of precession, m = 46.1 and n = 20.04 arcseconds a year.
    assert np.degrees(source.pointing.direction) == pytest.approx([80.799, 30.046], abs=2e-3)
    where = all_chunks(source)[0].sampling
    turn = np.angle((where.uvw[:, :2] @ [1j, 1]) / (uvw[where.rows % 18, :2] @ [1j, 1]), deg=True)
    np.testing.assert_allclose(turn, 50 * 20.04 / 3600 * np.sin(1.4) / np.cos(0.524), rtol=0.01)


@pytest.mark.filterwarnings("ignore")
def test_m87_as_pyuvdata_writes_it_has_the_samples_of_its_measurement_set(tmp_path, monkeypatch):
    from pyuvdata import UVData

    path = M87.unpack(tmp_path)
    with (
        monkeypatch.context() as patches,
        data.conf.set_temp("allow_internet", False),
        iers.conf.set_temp("auto_download", False),
        iers.conf.set_temp("auto_max_age", None),
    ):
        patches.setattr(EarthLocation, "get_site_names", list)  # which are only online
        # It pads the parameters' names with spaces, which astropy no longer takes.
        patches.setattr(
            fits,
            "GroupData",
            lambda *cells, parnames, make=fits.GroupData, **others: make(
                *cells, parnames=[name.strip() for name in parnames], **others
            ),
        )
        converted = UVData.from_file(str(path), run_check=False, ignore_single_chan=False)
        converted.write_uvfits(str(tmp_path / "m87.uvfits"), run_check=False)

    def response(source):
        """The dirty image at a few places near the jet, which a wrong sign would mirror."""
        places = np.random.default_rng(0).normal(size=(2, 20)) * 1e-8
        total = 0
        for chunk in all_chunks(source):
            turns = chunk.sampling.uvw[:, :2] @ places * chunk.sampling.frequencies[0] / C
            total += ((chunk.weights * chunk.visibilities)[:, 0] @ np.exp(-2j * np.pi * turns)).real
        return total

    ours, theirs = (open_chunked_file(each) for each in (tmp_path / "m87.uvfits", path))
    assert ours.contents.windows == theirs.contents.windows
    np.testing.assert_allclose(response(ours), response(theirs), atol=1e-5 * response(theirs).max())


def test_an_image_and_a_file_that_is_cut_short_are_refused(tmp_path):
    fits.writeto(tmp_path / "image.fits", np.zeros((4, 4)))
    with pytest.raises(BadInputError, match="holds no visibilities"):
        open_chunked_file(tmp_path / "image.fits")
    write_by_hand(path := tmp_path / "a.uvfits")
    path.write_bytes(path.read_bytes()[:7000])
    with pytest.raises(BadInputError, match="truncated"):
        open_chunked_file(path)


def test_a_rotated_uv_plane_is_refused(tmp_path):
    write_by_hand(path := tmp_path / "a.uvfits")
    [key] = (key for key, value in fits.getheader(path).items() if value == "DEC")
    fits.setval(path, key.replace("CTYPE", "CROTA"), value=30.0)
    with pytest.raises(BadInputError, match="rotated"):
        open_chunked_file(path)


@pytest.mark.parametrize("rows", [0, 1])
def test_a_table_of_flags_is_refused_unless_it_is_empty(tmp_path, rows):
    write_by_hand(path := tmp_path / "a.uvfits")
    column = fits.Column("ANTS", "2J", array=np.full((rows, 2), 2))
    with fits.open(path, mode="append") as hdus:
        hdus.append(fits.BinTableHDU.from_columns([column], name="AIPS FG"))
    if rows:
        with pytest.raises(BadInputError, match="table of flags"):
            open_chunked_file(path)
    else:
        assert open_chunked_file(path).visibilities


def test_rows_that_averaging_has_moved_in_time_stay_in_their_dumps(tmp_path):
    write_by_hand(path := tmp_path / "a.uvfits")
    even = open_chunked_file(path).contents
    with fits.open(path, mode="update") as hdus:
        hdus[0].data.field(5)[::6] -= 3 / 86400
    moved = open_chunked_file(path).contents
    assert len(moved.dumps) == 6 and moved.middles == even.dumps


def with_sidebands(path, step, widths, sidebands):
    write_by_hand(path)
    with fits.open(path, mode="update") as hdus:
        hdus[0].header["CDELT4"] = step
        hdus["AIPS FQ"].data["CH WIDTH"][0] = widths
        hdus["AIPS FQ"].data["SIDEBAND"][0] = sidebands
    return open_chunked_file(path)


@pytest.mark.parametrize(
    ("widths", "sidebands"),
    [((1e6, 1e6), (-1, -1)), ((-1e6, -1e6), (-1, -1)), ((-1e6, 1e6), (-1, 1))],
)
def test_a_lower_sideband_descends_whether_or_not_its_width_has_a_sign(tmp_path, widths, sidebands):
    windows = with_sidebands(tmp_path / "a.uvfits", -1e6, widths, sidebands).contents.windows
    assert tuple(np.diff(each.frequencies).mean() / 1e6 for each in windows) == sidebands


@pytest.mark.parametrize(("step", "sidebands"), [(-1e6, (1, 1)), (1e6, (1, -1))])
def test_channels_whose_order_is_in_doubt_are_refused(tmp_path, step, sidebands):
    with pytest.raises(BadInputError, match="sideband"):
        with_sidebands(tmp_path / "a.uvfits", step, (1e6, 1e6), sidebands)


@pytest.mark.parametrize(("step", "sidebands"), [(1e6, (2, 1)), (-1e6, (1, 2)), (-1e6, (-1, 1))])
def test_so_are_two_sidebands_whose_widths_casa_has_given_one_sign(tmp_path, step, sidebands):
    with pytest.raises(BadInputError, match="sideband"):
        with_sidebands(tmp_path / "a.uvfits", step, (step, step), sidebands)
    with_sidebands(tmp_path / "b.uvfits", step, (step, step), sidebands[:1] * 2)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/uvfits-lower-sideband.md"
)
def test_a_second_window_descends_although_casa_has_left_no_sign_of_that(tmp_path):
    windows = with_sidebands(tmp_path / "a.uvfits", 1e6, (1e6, 1e6), (0, 0)).contents.windows
    assert np.diff(windows[1].frequencies).max() < 0


def test_an_axis_needs_a_name_only_if_it_has_several_places(tmp_path):
    write_by_hand(path := tmp_path / "a.uvfits")
    fits.delval(path, "CTYPE5")
    with pytest.raises(BadInputError, match="CTYPE5"):
        open_chunked_file(path)
    with fits.open(path) as hdus:
        old = hdus[0].data
        values = [old.field(n) for n in range(len(old.parnames))]
        first_if = fits.GroupData(old.data[:, :, :, :1], -32, values, old.parnames)
        fits.HDUList([fits.GroupsHDU(first_if, hdus[0].header), hdus[1]]).writeto(tmp_path / "b")
    assert open_chunked_file(tmp_path / "b").visibilities == 18 * 5


def test_atomic_times_are_converted_to_utc(tmp_path):
    write_by_hand(path := tmp_path / "a.uvfits")
    stated = open_chunked_file(path).contents.dumps
    fits.setval(path, "TIMSYS", value="IAT", extname="AIPS AN")
    assert open_chunked_file(path).contents.dumps == tuple(each - 20 for each in stated)  # in 1982


def test_the_frame_is_that_which_radesys_names(tmp_path):
    write_by_hand(path := tmp_path / "a.uvfits", equinox=2016.0)
    fits.setval(path, "RADESYS", value="icrs")
    assert open_chunked_file(path).pointing.frame == "ICRS"
    fits.setval(path, "EPOCH", value=2000.0)
    fits.setval(path, "RADESYS", value="galactic")
    with pytest.raises(BadInputError, match="in the GALACTIC frame"):
        open_chunked_file(path)
