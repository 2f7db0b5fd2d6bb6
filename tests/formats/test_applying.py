"""Another program's H5parm is applied only to the data that it covers."""

import pickle

import h5py
import numpy as np
import pytest

from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError
from skyfacet.formats.h5parm.sampling import has_many_directions
from skyfacet.formats.marks import RUN_ATTRIBUTE
from skyfacet.formats.recordings import open_chunked_file
from skyfacet.science.calibration.gains.dead import is_noise
from tests.support.measurement_sets import PLAIN, all_chunks, build, edit

BAND = PLAIN.frequencies


@pytest.fixture
def path(tmp_path):
    return build(tmp_path / "a.ms", rows=40, blemished=False)


def write_gains(path, band=BAND, antennas=9, directions=("[A]",), places=(), times=(5e9,), **kinds):
    """Write tables beside a set, by default of amplitudes of 2."""
    names = np.array(open_chunked_file(path).contents.antennas[:antennas], "S")
    axes = {"time": times, "freq": band, "ant": names, "dir": np.array(directions, "S")}
    shape = tuple(map(len, axes.values()))
    with h5py.File(path.with_name("g.h5"), "w") as file:
        if len(places):
            sources = [*zip(directions, places, strict=True)]  # DP3 keeps 127 bytes of these names
            file["sol000/source"] = np.array(sources, [("name", "S127"), ("dir", "f4", 2)])
        for kind, values in ({"amplitude": 2} | kinds).items():
            table = file.create_group(f"sol000/{kind}000")
            table.attrs["TITLE"] = np.bytes_(kind)
            table.update(axes, val=np.zeros(shape) + values, weight=np.ones(shape))
            table["val"].attrs["AXES"] = np.bytes_(",".join(axes))
    return str(path.with_name("g.h5"))


def factors(path, gains, **choices):
    """By how much the gains have multiplied each channel."""
    sources = open_chunked_file(path, gains=gains, **choices), open_chunked_file(path)
    new, old = (sum(abs(c.visibilities).sum(axis=0) for c in all_chunks(each)) for each in sources)
    return new / old


@pytest.mark.parametrize("band", [BAND, BAND[[1, 4]], [BAND.mean()], np.linspace(9e8, 12e8, 4)])
def test_solutions_hold_across_their_own_bands(path, band):
    assert factors(path, write_gains(path, band)) == pytest.approx(0.25)


def test_a_file_with_gains_can_be_read_by_another_process(path):
    file = pickle.loads(pickle.dumps(open_chunked_file(path, gains=write_gains(path))))
    for new, old in zip(all_chunks(file), all_chunks(open_chunked_file(path)), strict=True):
        np.testing.assert_array_equal(4 * new.visibilities, old.visibilities)


@pytest.mark.parametrize("band", [BAND / 10, BAND[:3], [1e8], BAND[[0, 1, 4, 5]]])
def test_gains_of_another_band_or_a_part_of_it_are_refused(path, band):
    with pytest.raises(BadInputError, match=r"g\.h5 has .*amplitude000 .* no solution near"):
        factors(path, write_gains(path, band))


def test_gains_need_cover_only_the_channels_that_are_selected(path):
    found = factors(path, write_gains(path, BAND[:3]), wanted=Selection(channels=(0, 3)))
    assert found == pytest.approx([0.25] * 3 + [0] * 3)


def test_a_missing_antenna_is_refused_by_name_unless_it_is_flagged(path):
    gains, name = write_gains(path, antennas=8), open_chunked_file(path).contents.antennas[8]
    with pytest.raises(BadInputError, match=rf"lacks 1 of these data's antennas .*\({name}\)"):
        factors(path, gains)
    with edit(path) as main:
        main.putcol("FLAG_ROW", main.getcol("ANTENNA2") == 8)
    assert factors(path, gains) == pytest.approx(0.25)


def test_tables_that_are_not_gains_are_passed_over_but_unknown_gains_are_not(path):
    assert factors(path, write_gains(path, error=7)) == pytest.approx(0.25)
    with pytest.raises(BadInputError, match="rotation000"):
        factors(path, write_gains(path, rotation=1))


@pytest.mark.parametrize("names", ["[A,B]", "amplitude000,[A,B],sol000"])
def test_a_direction_of_two_patches_can_be_named(path, names):
    gains = write_gains(path, directions=("[A]", "[A,B]"), amplitude=[2, 4])
    assert factors(path, f"{gains}:{names}") == pytest.approx(1 / 16)


@pytest.mark.parametrize("far", [0.0, 0.1, None])
def test_a_file_of_several_directions_needs_one_to_be_named(path, far):
    centre = np.array(open_chunked_file(path).pointing.direction)
    places = () if far is None else [centre + far, centre]
    gains = write_gains(path, directions=("[PEEL]", "[FIELD]"), places=places, amplitude=[2, 4])
    with pytest.raises(BadInputError, match=r"2 directions, (?=.*PEEL)(?=.*FIELD).*g\.h5:NAME"):
        factors(path, gains)
    assert factors(path, f"{gains}:FIELD") == pytest.approx(1 / 16)
    found = open_chunked_file(path, gains=f"{gains}:FIELD").pointing.h5parms
    assert found == ("g.h5:sol000,amplitude000,[FIELD]",)
    for names, complaint in ("FIELD,PEEL", "only one"), ("FEILD", "nothing named FEILD.*FIELD"):
        with pytest.raises(BadInputError, match=complaint):
            factors(path, f"{gains}:{names}")


def test_directions_at_one_place_cannot_all_be_applied_and_are_listed(path):
    gains = write_gains(path, directions=("[PEEL]", "[FIELD]"), places=np.zeros((2, 2)))
    with pytest.raises(BadInputError, match=r"where each .*PEEL.*FIELD.*g\.h5:NAME"):
        has_many_directions(gains)


def test_our_own_file_needs_a_name_once_it_has_lost_its_first_direction(path):
    gains = write_gains(path, directions=("s1", "s2"))
    with h5py.File(gains, "r+") as file:
        file.attrs[RUN_ATTRIBUTE] = np.bytes_("run")
    with pytest.raises(BadInputError, match="2 directions"):
        factors(path, gains)


def test_a_direction_whose_name_dp3_has_cut_is_named_whole_or_cut_or_by_a_patch(path):
    whole = [f"[{','.join(f'Patch_{n}' for n in range(k, k + 20))}]" for k in (20, 0)]
    cut = [each[:128] for each in whole]
    gains = write_gains(path, directions=cut, places=np.zeros((2, 2)), amplitude=[2, 4])
    with pytest.raises(BadInputError, match="2 directions, Patch_20, Patch_0:"):
        factors(path, gains)
    for name in whole[1], cut[1], "Patch_0", "Patch_2":
        assert factors(path, f"{gains}:amplitude000,{name}") == pytest.approx(1 / 16)


def test_the_offset_of_a_tec_is_applied_with_it_and_so_is_a_delay(path):
    gains = write_gains(path, band=[BAND.mean()], tec=0.1, phase=1, delay=1e-9, error=1)
    [label] = open_chunked_file(path, gains=gains).pointing.h5parms
    assert label == "g.h5:sol000,amplitude000,delay000,phase000,tec000,[A]"


def test_the_example_for_tables_that_may_be_fits_to_others_is_accepted(path):
    gains = write_gains(path, directions=("[A]", "[B]"), tec=0.1, phase=1, chi2=1)
    with pytest.raises(BadInputError, match=r"as in g\.h5:B,amplitude000,phase000\.$"):
        factors(path, f"{gains}:B")
    assert factors(path, f"{gains}:B,amplitude000,phase000") == pytest.approx(0.25)


@pytest.mark.parametrize("dead", [0.05, 1e-4, 1e-30])
@pytest.mark.parametrize("count", [2, 6])
def test_a_dead_antenna_is_flagged_and_the_other_weights_follow_their_gains(path, dead, count):
    """Uniform weights would restore one that was only weighted down."""
    amplitudes = np.r_[np.linspace(0.7, 2, 9 - count), [dead] * count]
    gains = write_gains(path, amplitude=amplitudes[:, None])
    choices = {}, {"gains": gains}, {"gains": gains, "scale_weights": False}
    files = (all_chunks(open_chunked_file(path, **each)) for each in choices)
    kept = 0
    for raw, scaled, unscaled in zip(*files, strict=True):
        products = amplitudes[raw.sampling.antennas].prod(axis=1, keepdims=True)
        alive = raw.weights * (raw.sampling.antennas < 9 - count).all(axis=1, keepdims=True)
        assert np.isfinite(scaled.visibilities).all()
        np.testing.assert_allclose(scaled.weights, alive * products**2, 1e-6)
        np.testing.assert_array_equal(unscaled.weights, alive)
        kept += alive.sum()
    assert 0 < kept < sum(each.weights.sum() for each in all_chunks(open_chunked_file(path)))


def test_amplified_noise_is_told_beside_a_bright_source():
    noise = np.random.default_rng(1).normal(size=(2, 100, 16, 2)) @ [1, 1j]
    assert is_noise(300 * noise[0], 500 + noise[1])


def bright_rows(seed, noise, sources, radians, channels):
    """Both hands, as [hand, row, channel], of sources that have 1,000 sigmas in all."""
    dice = np.random.default_rng(seed)
    values = noise * dice.normal(size=(2, 256, channels, 2)) @ [1, 1j]
    for start, rate in dice.uniform(-1, 1, (sources, 2, 256, 1)):
        phases = np.pi * start + radians * rate * np.arange(channels)
        values += 1e3 / sources**0.5 * np.exp(1j * phases)
    return np.where(dice.random(values.shape[1:]) < 0.1, np.nan, values)


@pytest.mark.parametrize("channels", [1, 4, 16, 100])
@pytest.mark.parametrize("sources", [1, 3, 40])
@pytest.mark.parametrize("usual_radians", [0.01, 3])
@pytest.mark.parametrize("noise", [1, 4, 25, 1e4])
def test_noise_is_told_from_any_sky_on_long_baselines(noise, usual_radians, sources, channels):
    own = bright_rows(1, noise, sources, 3, channels)
    usual = bright_rows(2, 1, sources, usual_radians, channels)
    views = (np.array([x, (x - y) / 2**0.5]) for x, y in (own, usual))
    assert is_noise(*views) == (noise > 10)
    if noise < 10 or (sources == 1 and channels > 4):  # one hand alone tells less
        assert is_noise(own[0], usual[0]) == (noise > 10)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/a-bright-source-hides-a-dead-antenna.md",
)
def test_noise_is_told_in_one_hand_beside_several_bright_sources_with_fast_fringes():
    assert is_noise(bright_rows(1, 25, 3, 3, 16)[0], bright_rows(2, 1, 3, 3, 16)[0])


def test_a_view_that_no_sound_row_has_still_shows_that_an_antenna_is_quiet():
    noise = np.random.default_rng(1).normal(size=(3, 100, 16, 2)) @ [1, 1j]
    usual = np.array([500 + noise[1], np.nan * noise[1]])
    assert not is_noise(np.array([300 * noise[0], noise[2]]), usual)


@pytest.mark.parametrize("has_scaled_noise", [False, True])
def test_an_ingest_finds_a_dead_antenna_beside_bright_sources(path, has_scaled_noise):
    amplitudes, dice = np.where(np.arange(9) == 5, 0.01, 1), np.random.default_rng(4)
    with edit(path) as main:
        both = amplitudes[main.getcol("ANTENNA1")] * amplitudes[main.getcol("ANTENNA2")]
        shape, both = main.getcol("DATA").shape, both[:, None, None]
        sky = 1e3 * dice.normal(size=(*shape[:2], 1, 2)) @ [1, 1j]
        noise = dice.normal(size=(*shape, 2)) @ [1, 1j]
        main.putcol("DATA", both * sky + noise * (both if has_scaled_noise else 1))
    file = open_chunked_file(path, gains=write_gains(path, amplitude=amplitudes[:, None]))
    assert file.description.files[0].dead_antennas == (() if has_scaled_noise else (5,))


@pytest.mark.parametrize("scale", [1 / 16, 1e-3])
@pytest.mark.parametrize("channels", [slice(None), slice(4, None)])
def test_only_the_antennas_whose_data_are_amplified_noise_are_dead(path, scale, channels):
    """Six have the same small gains, but those of five have scaled their noise too."""
    amplitudes = np.ones((len(BAND), 9))
    amplitudes[channels, 3:] = scale
    with edit(path) as main:
        ends = main.getcol("ANTENNA2")
        own = np.where(ends == 5, 1, amplitudes[:, ends]).T[..., None]
        main.putcol("DATA", main.getcol("DATA") * own)
    gains = write_gains(path, amplitude=amplitudes[..., None])
    file = open_chunked_file(path, gains=gains, scale_weights=False)
    for new, raw in zip(all_chunks(file), all_chunks(open_chunked_file(path)), strict=True):
        is_dead = (raw.sampling.antennas[:, 1:] == 5) & (amplitudes[:, 5] < 1)
        assert (new.weights == raw.weights * ~is_dead).all()
    assert file.description.files[0].dead_antennas == (5,)
    assert file.remarks[0].startswith(f"Flagged {file.contents.antennas[5]} wherever g.h5")


@pytest.mark.parametrize("axis", ["time", "freq"])
@pytest.mark.parametrize(
    "damage",
    [
        lambda own: np.r_[own[:-1], np.nan],
        lambda own: own[1:],
        lambda own: np.r_[own, own[-1] + 1],
        lambda own: own[:0],
        lambda own: own[0],
        lambda own: own[None],
    ],
)
def test_an_axis_that_does_not_fit_its_values_is_refused(path, axis, damage):
    gains = write_gains(path, times=[5e9, 5e9 + 8, 5e9 + 16])
    with h5py.File(gains, "r+") as file:
        table = file["sol000/amplitude000"]
        table[axis] = damage(table.pop(axis)[()])
    with pytest.raises(BadInputError, match=f"is damaged, as /sol000/amplitude000 has .*{axis}"):
        factors(path, gains)


@pytest.mark.parametrize(
    ("names", "places", "words"),
    [
        ("AB", [(1, 0), (np.nan, 0)], "direction B at nan, 0, which is no place"),
        ("AB", [(135, 0.5), (135.1, 0.4)], "direction A at 135, 0.5, which is no place in radians"),
        ("ABA", [(1, 0), (1.1, 0), (1.2, 0)], "direction A two places"),
    ],
)
def test_directions_must_each_have_one_place_unless_one_is_named(path, names, places, words):
    gains = write_gains(path, directions=("A", "B"))
    with h5py.File(gains, "r+") as file:
        rows = [*zip(names, places, strict=True)]
        file["sol000/source"] = np.array(rows, [("name", "S128"), ("dir", "f4", 2)])
    with pytest.raises(BadInputError, match=words):
        has_many_directions(gains)
    assert factors(path, f"{gains}:B") == pytest.approx(0.25)


def test_two_directions_of_one_name_are_refused(path):
    with pytest.raises(BadInputError, match="a name twice along dir"):
        factors(path, write_gains(path, directions=("A", "B", "A")) + ":A")


def test_a_phase_with_no_axis_of_frequency_is_the_offset_of_a_tec(path):
    gains = write_gains(path, band=[BAND.mean()], tec=0.1, phase=1)
    with h5py.File(gains, "r+") as file:
        table = file["sol000/phase000"]
        for name in "val", "weight":
            table[name] = table.pop(name)[:, 0]
        table["val"].attrs["AXES"] = np.bytes_("time,ant,dir")
        del table["freq"]
    [label] = open_chunked_file(path, gains=gains).pointing.h5parms
    assert label == "g.h5:sol000,amplitude000,phase000,tec000,[A]"


def test_samples_are_rounded_as_format_5_did_so_that_its_ingests_can_be_resumed_and_mended(path):
    """It multiplied Stokes I in double precision, and did not round each correlation first."""
    amplitudes = np.linspace(0.5, 2, 9)
    gains = write_gains(path, amplitude=amplitudes[:, None])
    choices = {}, {"gains": gains, "scale_weights": False}
    files = (all_chunks(open_chunked_file(path, **each)) for each in choices)
    for raw, corrected in zip(*files, strict=True):
        products = amplitudes[raw.sampling.antennas].prod(axis=1, keepdims=True)
        expected = (raw.visibilities * (1 / products)).astype(np.complex64)
        np.testing.assert_array_equal(corrected.visibilities, expected)


@pytest.mark.parametrize("channels", [4, 5])
def test_the_last_band_may_be_shorter_as_dp3_leaves_it(path, channels):
    band = [BAND[:channels].mean(), BAND[channels:].mean()]
    assert factors(path, write_gains(path, band)) == pytest.approx(0.25)


def test_solutions_for_two_distant_bands_do_not_hold_for_a_third(path):
    with pytest.raises(BadInputError, match="no solution near"):
        factors(path, write_gains(path, [5e9, 22e9]))


def write_gains_at(path, times):
    gains = write_gains(path)
    with h5py.File(gains, "r+") as file:
        table = file["sol000/amplitude000"]
        axes, values = table["val"].attrs["AXES"], table["val"][()].repeat(times.size, axis=0)
        del table["time"], table["val"], table["weight"]
        table.update(time=times.ravel(), val=values, weight=np.ones(values.shape))
        table["val"].attrs["AXES"] = axes
    return gains


@pytest.mark.parametrize("days", [(-42, -12), (2, 32)])
def test_sparse_gains_reach_only_a_day_beyond_their_ends(path, days):
    with pytest.raises(BadInputError, match="another day"):
        factors(path, write_gains_at(path, 5e9 + 86400 * np.array(days)))
    for near in (-30, -0.9), (-12, 18):
        gains = write_gains_at(path, 5e9 + 86400 * np.array(near))
        assert factors(path, gains) == pytest.approx(0.25)


@pytest.mark.parametrize("way", [1, -1])
def test_our_own_gains_of_a_calibrator_reach_a_long_track_but_not_across_a_day(path, way):
    gains = write_gains_at(path, 5e9 + np.array([-60, 60]))
    with h5py.File(gains, "r+") as file:
        file.attrs[RUN_ATTRIBUTE] = np.bytes_("run")
    with edit(path) as main:
        main.putcol("TIME", np.sort(5e9 + way * 3600 * np.linspace(1, 16, 40)))
    assert factors(path, gains) == pytest.approx(0.25)
    with edit(path) as main:
        main.putcol("TIME", np.sort(5e9 + way * 3600 * np.r_[1:4:20j, 14:16:20j]))
    with pytest.raises(BadInputError, match="another day"):
        factors(path, gains)


@pytest.mark.parametrize("solved_days", [[0], [0, 14]])
def test_gains_do_not_reach_another_night_of_the_same_set(path, solved_days):
    gains = write_gains_at(path, 5e9 + np.add.outer(86400 * np.array(solved_days), [0, 20, 40]))
    with edit(path) as main:
        main.putcol("TIME", main.getcol("TIME") + 7 * 86400 * (np.arange(40) >= 20))
    with pytest.raises(BadInputError, match="another day than some"):
        open_chunked_file(path, gains=gains)
    first = Selection(times=(5e9, 5e9 + 100))
    for chunk in all_chunks(open_chunked_file(path, gains=gains, wanted=first)):
        np.testing.assert_array_equal(chunk.weights.any(axis=1), chunk.sampling.rows < 20)
