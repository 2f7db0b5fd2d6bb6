"""An ingest is never reused for changed files, and no sample is counted twice."""

import os
from contextlib import nullcontext
from dataclasses import replace
from types import SimpleNamespace

import h5py
import numpy as np
import pytest
from casacore.tables import msconcat, table
from scipy.spatial.transform import Rotation

from skyfacet.admission.inputs import repeats
from skyfacet.api.schemas import RunObservation
from skyfacet.client.primary_beam import beam_named
from skyfacet.data.merging import FileSetDescription, SourceFile
from skyfacet.data.selection import Selection
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats import coverage, sorting, survey
from skyfacet.formats.ms import MeasurementSet, write_simulation
from skyfacet.formats.recordings import open_chunked_file
from skyfacet.science.calibration import Calibration, GainSolveSetup
from skyfacet.simulate import Simulation
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.chunks.views import View
from skyfacet.state.observations import Observations, senders
from skyfacet.state.records import decode
from skyfacet.store import write
from skyfacet.store.memory import MemoryStore
from skyfacet.upgrades.migration import encodings, setup_of
from tests.support.measurement_sets import edit

SIMULATION = Simulation("demo", 1, antennas=10, channels=4, dumps=6, size=64)
DUMPS = SIMULATION.contents.dumps


@pytest.fixture
def whole(tmp_path, monkeypatch):
    monkeypatch.setattr(survey, "PROBE_SAMPLES", 1)  # as if the file were large
    write_simulation(SIMULATION, tmp_path / "whole.ms")
    return tmp_path / "whole.ms"


def still_open(page, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/{page}.md")


def flag_a_row(path):
    with edit(path) as main:
        main.putcell("FLAG", 1, ~main.getcell("FLAG", 1))


def part(whole, name, condition, order=""):
    with table(str(whole), ack=False) as main:
        main.query(condition, sortlist=order).copy(str(whole.with_name(name)), deep=True).close()
    return whole.with_name(name)


def test_a_version_changes_although_the_times_of_the_files_are_put_back(whole):
    before, times = MeasurementSet(whole), {path: path.stat() for path in whole.glob("table.*")}
    version = before.version()
    flag_a_row(whole)
    for path, status in times.items():
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert MeasurementSet(whole).fingerprint == before.fingerprint
    assert MeasurementSet(whole).version() != version


def test_a_version_changes_with_the_frame_of_the_frequencies(whole):
    version = MeasurementSet(whole).version()
    with edit(whole / "SPECTRAL_WINDOW") as windows:
        windows.putcell("MEAS_FREQ_REF", 0, 1)
    assert MeasurementSet(whole).version() != version


def test_a_set_that_forwards_its_columns_has_no_version(service, whole, tmp_path):
    halves = (part(whole, f"{n}.ms", f"ANTENNA1 % 2 == {n}") for n in range(2))
    msconcat(list(map(str, halves)), str(tmp_path / "joined.ms"))
    assert MeasurementSet(tmp_path / "joined.ms").version() is None
    with pytest.raises(BadInputError, match="leave out --shard"):
        service.client.ingest(tmp_path / "joined.ms", "obs", shard=(0, 2))


def test_the_solutions_that_are_chosen_are_part_of_the_version(whole, tmp_path):
    with h5py.File(tmp_path / "g.h5", "w") as file:
        for name in ("sol000", "sol001"):
            group, ones = file.create_group(f"{name}/amplitude000"), np.ones(10)
            group.attrs["TITLE"] = np.bytes_("amplitude")
            names = np.char.encode(SIMULATION.contents.antennas)
            group.update({"ant": names, "val": ones, "weight": ones})
            group["val"].attrs["AXES"] = np.bytes_("ant")
    one, other = (open_chunked_file(whole, gains=f"{tmp_path}/g.h5:sol00{n}") for n in range(2))
    assert one.fingerprint == other.fingerprint
    assert one.version() != other.version()


def test_shards_send_one_version_of_their_files(service, whole):
    paths = [part(whole, f"{n}.ms", f"ANTENNA1 % 2 == {n}") for n in range(2)]
    service.client.ingest(paths, "obs", shard=(1, 2))
    flag_a_row(paths[0])
    before = service.contents()
    with pytest.raises(ConflictError, match="without --shard"):
        service.client.ingest(paths, "obs", shard=(0, 2))
    assert service.contents() == before
    assert service.client.ingest(paths, "obs").state == "sealed"


def on_dumps(*numbers):
    return f"TIME in {[DUMPS[each] for each in numbers]!r}"


@pytest.mark.parametrize(
    ("first", "second", "overlap"),
    [
        ("ANTENNA1 < 3", "ANTENNA1 >= 3", False),
        ("rownr() < 100", "rownr() >= 100", False),
        ("rownr() % 7 < 3", "rownr() % 7 >= 3", False),
        (on_dumps(0, 2, 4), on_dumps(1, 3, 5), False),
        ("TRUE", "TRUE", True),
        ("TRUE", on_dumps(2), True),
        ("ANTENNA1 < 3", "ANTENNA1 >= 2", True),
        ("rownr() <= 100", "rownr() >= 100", True),
    ],
)
def test_files_and_observations_are_joined_only_if_they_share_no_sample(
    service, whole, first, second, overlap
):
    client = service.client
    service.add_node()
    paths = part(whole, "a.ms", first), part(whole, "b.ms", second, "ANTENNA2, TIME")
    for name, path in zip("ab", paths, strict=True):
        client.ingest(path, name)
    client.ingest(paths[0], "senders", sender=(0, 2))
    for join in (
        lambda: client.ingest(paths, "together"),
        lambda: client.ingest(paths[1], "senders", sender=(1, 2)),
        lambda: client.invert(["a", "b"], SIMULATION.image),
    ):
        if overlap:
            before = service.contents()
            with pytest.raises(BadInputError, match="counted twice"):
                join()
            assert service.contents() == before
        else:
            join()


def test_observations_may_share_samples_that_are_not_selected(service, whole):
    service.add_node()
    service.client.ingest(whole, "a")
    service.client.ingest(part(whole, "b.ms", on_dumps(0)), "b")
    service.client.invert(["a", "b"], SIMULATION.image, selection=Selection(times=DUMPS[1::4]))


def shifted(path, is_copy=True):
    """Move a set's phase centre, and also its pointing unless it is to be a copy."""
    own = SIMULATION.pointing.direction
    with edit(path, "FIELD") as fields:
        for column in ("PHASE_DIR", "REFERENCE_DIR", "DELAY_DIR")[: 1 if is_copy else 3]:
            fields.putcell(column, 0, np.array([[own[0], own[1] + 1e-4]]))
    with edit(path) as main:
        old = main.getcol("UVW")
        new = Rotation.from_rotvec([1e-4, 0, 0]).apply(old)
        turns = (new - old)[:, 2, None, None] * SIMULATION.frequencies[:, None] / SPEED_OF_LIGHT
        main.putcol("UVW", new)
        main.putcol("DATA", main.getcol("DATA") * np.exp(-2j * np.pi * turns))
    return path


def assert_joined_only_if_independent(service, paths, **selected):
    """Files are joined by an ingest, if they have one centre, and observations by a run."""
    client, names = service.client, [*"abc"][: len(paths)]
    service.add_node()
    sizes = [client.ingest(*pair).accepted.visibilities for pair in zip(paths, names, strict=True)]
    for order in (names, names[::-1]):
        with pytest.raises(BadInputError, match=r"counted twice.* --independent"):
            client.invert(order, SIMULATION.image, selection=Selection(**selected))
    run = client.invert(names, SIMULATION.image, selection=Selection(**selected, independent=True))
    assert run.visibilities == sum(sizes)
    if not selected:
        with pytest.raises(BadInputError, match=r"counted twice.* --independent"):
            client.ingest(paths, "together")
        assert client.ingest(paths, "together", independent=True).accepted.visibilities == sum(
            sizes
        )


@pytest.mark.parametrize("rows", ["TRUE", on_dumps(1)])
@pytest.mark.parametrize("has_its_pointing", [True, False])
def test_a_shifted_copy_is_refused_whatever_its_pointing_and_values(
    service, whole, has_its_pointing, rows
):
    copy = with_new_noise(shifted(part(whole, "b.ms", rows), has_its_pointing))
    assert_joined_only_if_independent(service, [whole, copy], centre=SIMULATION.pointing.direction)


def test_observations_with_too_many_rows_to_compare_are_refused(service, whole, monkeypatch):
    monkeypatch.setattr(repeats, "_MOST_ROWS", 1)
    paths = [part(whole, f"{n}.ms", f"ANTENNA1 % 2 == {n}") for n in range(2)]
    assert_joined_only_if_independent(service, paths, windows=(0,))


def averaged(whole, name, rows, in_time, in_frequency):
    """A part of a set, with the coordinates that averaging pairs of dumps or channels gives."""
    path = part(whole, name, f"{rows} and {on_dumps(0, 2, 4) if in_time else 'TRUE'}")
    with edit(path) as main:
        main.putcol("TIME", main.getcol("TIME") + in_time * (DUMPS[1] - DUMPS[0]) / 2)
        main.putcol("INTERVAL", (1 + in_time) * main.getcol("INTERVAL"))
    with edit(path, "SPECTRAL_WINDOW") as windows:  # the upper half is beyond the original's band
        middles, widths = (windows.getcol(each) for each in ("CHAN_FREQ", "CHAN_WIDTH"))
        steps = np.arange(middles.size) + 0.5
        windows.putcol("CHAN_FREQ", middles + in_frequency * steps * widths)
        windows.putcol("CHAN_WIDTH", (1 + in_frequency) * widths)
    return path


@pytest.mark.parametrize("overlap", [True, False])
@pytest.mark.parametrize(("in_time", "in_frequency"), [(1, 0), (0, 1), (1, 1)])
def test_an_averaged_copy_is_a_repeat_and_other_baselines_are_not(
    service, whole, in_time, in_frequency, overlap
):
    rows = "ANTENNA1 >= 2" if overlap else "ANTENNA1 >= 3"
    paths = (
        part(whole, "a.ms", "ANTENNA1 < 3"),
        averaged(whole, "b.ms", rows, in_time, in_frequency),
    )
    service.add_node()
    for name, path in zip("ab", paths, strict=True):
        service.client.ingest(path, name)
    for join in (
        lambda: service.client.ingest(paths, "together"),
        lambda: service.client.invert(["a", "b"], SIMULATION.image),
        lambda: service.client.invert(["b", "a"], SIMULATION.image),
    ):
        with pytest.raises(BadInputError, match="counted twice") if overlap else nullcontext():
            join()


def test_a_copy_that_was_averaged_in_time_is_a_repeat(service, whole):
    with pytest.raises(BadInputError, match="counted twice"):
        service.client.ingest([whole, averaged(whole, "b.ms", "TRUE", 1, 0)], "together")


def test_a_copy_whose_coordinates_were_rounded_is_a_repeat(service, whole):
    with edit(copy := part(whole, "b.ms", on_dumps(0, 1))) as main:
        main.putcol("TIME", main.getcol("TIME") + 0.003)
        main.putcol("UVW", main.getcol("UVW").astype(np.float32).astype(float))
    service.add_node()
    with pytest.raises(BadInputError, match="counted twice"):
        service.client.ingest([whole, copy], "together")
    service.client.ingest(whole, "a")
    service.client.ingest(copy, "b")
    with pytest.raises(BadInputError, match="counted twice"):
        service.client.invert(["a", "b"], SIMULATION.image)


@pytest.mark.parametrize("few", [(0, 5), (2,), (1, 4), (0, 3)])
@pytest.mark.parametrize("has_lengths", [True, False])
def test_a_few_of_some_overlapping_dumps_can_be_declared_independent_of_the_rest(
    service, whole, monkeypatch, few, has_lengths
):
    with edit(whole) as main:
        main.putcol("INTERVAL", 4 * np.full(main.nrows(), DUMPS[1] - DUMPS[0]))
    if not has_lengths:
        monkeypatch.setattr(survey, "_dump_length", lambda *_: 0.0)
    parts = part(whole, "a.ms", on_dumps(*few)), part(whole, "b.ms", f"not ({on_dumps(*few)})")
    if few == (2,) and not has_lengths:  # which merely fills a gap
        assert_joined(service, parts)
    else:
        assert_joined_only_if_independent(service, parts)


@pytest.mark.parametrize("dumps", [((0, 4), (1,)), ((0, 3), (1,)), ((0, 5), (3,)), ((0, 4), (2,))])
def test_sparse_dumps_that_an_earlier_version_ingested_can_be_declared_independent(
    service, whole, monkeypatch, dumps
):
    monkeypatch.setattr(survey, "_dump_length", lambda *_: 0.0)
    paths = [part(whole, f"{n}.ms", on_dumps(*own)) for n, own in enumerate(dumps)]
    assert_joined_only_if_independent(service, paths)


@pytest.mark.parametrize(
    "is_shifted", [False, pytest.param(True, marks=still_open("beam-at-phase-centre"))]
)
def test_a_file_that_was_ingested_without_its_pointing_gets_its_beam(
    service, whole, monkeypatch, is_shifted
):
    monkeypatch.setattr(sorting, "SourceFile", lambda *given, **_: SourceFile(*given))
    monkeypatch.setattr(survey, "_aim_of", lambda _, centre: centre)
    found = service.client.ingest(shifted(whole) if is_shifted else whole, "earlier")
    earlier = RunObservation.model_validate(found).model_copy(update={"dish": 13.5})
    assert beam_named(service.client, [earlier], "auto")
    assert earlier.pointing.aim == SIMULATION.pointing.direction


@pytest.mark.parametrize("earlier", ["a", "b", "ab"])
@pytest.mark.parametrize("rows", ["TRUE", on_dumps(2)])
def test_an_average_is_a_repeat_although_an_earlier_version_ingested_it(
    service, whole, monkeypatch, earlier, rows
):
    service.add_node()
    for name, path in zip("ab", (whole, averaged(whole, "b.ms", rows, 1, 0)), strict=True):
        with monkeypatch.context() as older:
            if name in earlier:
                older.setattr(survey, "_dump_length", lambda *_: 0.0)
            service.client.ingest(path, name)
    for names in (["a", "b"], ["b", "a"]):
        with pytest.raises(BadInputError, match="counted twice"):
            service.client.invert(names, SIMULATION.image)


def with_new_noise(path, level=1.0):
    with edit(path) as main:
        data = main.getcol("DATA")
        noise = np.random.default_rng(2).normal(size=(*data.shape, 2)) @ [level, 1j * level]
        main.putcol("DATA", data + noise)
    return path


def regridded(path, shift=0.0):
    """A copy with wider channels, which are interpolated, and then called by other frequencies."""
    with edit(copy := part(path, "b.ms", "TRUE"), "SPECTRAL_WINDOW") as windows:
        old, widths = windows.getcell("CHAN_FREQ", 0), windows.getcell("CHAN_WIDTH", 0)
        new = old + (0.37 + 0.011 * np.arange(len(old))) * widths
        windows.putcell("CHAN_FREQ", 0, new + shift * widths)
    factors = np.array([np.interp(new, old, each) for each in np.eye(len(old))])
    with edit(copy) as main:
        main.putcol("DATA", np.einsum("rop,on->rnp", main.getcol("DATA"), factors))
        main.putcol("FLAG", np.einsum("rop,on->rnp", main.getcol("FLAG"), factors) > 0)
    return copy


@pytest.mark.parametrize("how", ["relabelled", "interpolated", "in another frame", "compressed"])
def test_a_copy_with_other_channels_is_refused_whatever_its_values(service, whole, how):
    if how == "relabelled":
        copy = averaged(whole, "b.ms", "TRUE", 0, 0.3)
    else:
        write_simulation(
            Simulation("demo", 1, antennas=10, channels=96, dumps=6, size=64),
            whole := whole.with_name("wide.ms"),
        )
        copy = regridded(whole, 7.2 * (how == "in another frame"))
    if how == "compressed":
        with_new_noise(copy, 0.05)
    assert_joined_only_if_independent(service, [whole, copy])
    with pytest.raises(BadInputError, match="Windows 0 and 1 of together overlap"):
        service.client.invert("together", SIMULATION.image)
    service.client.plan("together", SIMULATION.image)  # as a predict does
    for selection in (Selection(windows=(1,)), Selection(independent=True)):
        service.client.invert("together", SIMULATION.image, selection=selection)


@pytest.mark.parametrize("layout", ["adjacent", "interleaved", "sharing half a channel"])
def test_windows_may_touch_or_interleave_but_not_overlap(service, whole, layout):
    for number, path in enumerate(paths := [whole, part(whole, "b.ms", "TRUE")]):
        step, offset = {"adjacent": (1, 4), "interleaved": (2, 1)}.get(layout, (1, 3.5))
        with edit(path, "SPECTRAL_WINDOW") as windows:
            windows.putcell("CHAN_FREQ", 0, 1e9 + 1e6 * (step * np.arange(4) + number * offset))
            windows.putcell("CHAN_WIDTH", 0, np.full(4, 1e6))
    if "sharing" in layout:
        assert_joined_only_if_independent(service, paths)
        service.client.invert("together", SIMULATION.image)  # one file's edges may
    else:
        assert_joined(service, paths)


def assert_joined(service, paths):
    service.add_node()
    for name, path in zip("ab", paths, strict=True):
        service.client.ingest(path, name)
    together = service.client.ingest(paths, "together").accepted.visibilities
    assert service.client.invert(["a", "b"], SIMULATION.image).visibilities == together


@pytest.mark.parametrize("is_deleted", [False, True])
def test_an_earlier_versions_gains_are_not_for_a_window_that_overlaps_a_solved_one(
    service, whole, is_deleted
):
    service.client.ingest([whole, averaged(whole, "b.ms", "TRUE", 0, 0.3)], "a", independent=True)
    store, first = service.store, Selection(windows=(0,))
    observation = Observations(service.catalog, store).get("a")
    source = whole_source(store, observation)
    run = SimpleNamespace(observation=View.choose([observation], [source], first).observation)
    present = GainSolveSetup.of(Calibration(), [source.contents], first)
    older = replace(present, windows=(), unsolved_windows=())  # as 30df955 stored it
    if is_deleted:
        store.delete(observation.contents.key)
    solving = setup_of(store, run, SimpleNamespace(solving=older))
    within = Selection(windows=(1,), frequencies=tuple(SIMULATION.frequencies[[0, -1]]))
    assert solving.covers(source.contents, first) and not solving.covers(source.contents, within)


@pytest.mark.parametrize("is_deleted", [False, True])
def test_an_earlier_versions_gains_are_not_for_trimmed_channels_that_a_window_overlaps(
    service, whole, is_deleted
):
    service.client.ingest([whole, averaged(whole, "b.ms", "TRUE", 0, 0.3)], "a", independent=True)
    store, trimmed = service.store, Selection(channels=(1, len(SIMULATION.frequencies)))
    observation = Observations(service.catalog, store).get("a")
    source = whole_source(store, observation)
    run = SimpleNamespace(observation=View.choose([observation], [source], trimmed).observation)
    present = GainSolveSetup.of(Calibration(), [source.contents], trimmed)
    older = replace(present, trimmed_windows=())  # as 1ba19d1 stored it
    if is_deleted:
        store.delete(observation.contents.key)
    solving, second = setup_of(store, run, SimpleNamespace(solving=older)), Selection(windows=(1,))
    assert solving.for_data(source.contents).limits == present.limits
    released = SimpleNamespace(solving=replace(present, whole_windows=()))
    assert setup_of(store, run, released) == (released.solving if is_deleted else present)
    assert solving.covers(source.contents, trimmed) and not solving.covers(source.contents, second)


def test_what_an_earlier_version_accepted_is_still_read_and_can_be_mended(whole):
    paths = whole, averaged(whole, "b.ms", "TRUE", 0, 1)
    store, declarations = MemoryStore(), []
    for sender, path in enumerate(paths):
        *_, earlier, released = encodings(MeasurementSet(path).description_among(2))
        assert b"h5parms" not in earlier and b"path" not in earlier
        assert b"interval" not in earlier and b"spectral_frame" not in earlier
        assert encodings(decode(FileSetDescription, earlier))[-2] == earlier
        assert not any(each in released for each in (b"coverage", b"column", b"frame", b"mixed"))
        assert encodings(decode(FileSetDescription, released))[-1] == released
        declarations.append(senders._Declaration(sender, "", write(store, str(sender), earlier)))
    found = senders.UnmergedDeclarations(senders.DeclaredFiles(), declarations).replay(store)
    assert len(found.whole.files) == 2


def test_a_lone_dump_that_overstates_its_length_can_be_declared_independent(service, whole):
    paths = part(whole, "a.ms", on_dumps(0, 1, 2)), part(whole, "b.ms", on_dumps(3))
    with edit(paths[1]) as main:  # as real VLBI data do
        main.putcol("INTERVAL", 5 * main.getcol("INTERVAL"))
    assert_joined_only_if_independent(service, paths)


@pytest.mark.parametrize(
    ("dumps_back", "overlap"), [(0.25, False), (0.9, False), (1, True), (1.25, True)]
)
def test_a_padded_last_average_may_reach_into_the_next_file(service, whole, dumps_back, overlap):
    step = DUMPS[1] - DUMPS[0]
    with edit(whole) as main:
        main.putcol("INTERVAL", np.full(main.nrows(), step))
    paths = part(whole, "a.ms", on_dumps(0, 1, 2)), part(whole, "b.ms", on_dumps(3, 4, 5))
    with edit(paths[1]) as main:
        main.putcol("TIME", main.getcol("TIME") - dumps_back * step)
    (assert_joined_only_if_independent if overlap else assert_joined)(service, paths)


def test_later_dumps_that_were_averaged_are_no_repeats(service, whole):
    later = averaged(whole, "later.ms", on_dumps(2, 4), 1, 1)
    assert_joined(service, [part(whole, "early.ms", on_dumps(0, 1)), later])


def test_icrs_and_fk5_are_combined_only_where_the_pixels_cannot_tell_them_apart(service, whole):
    paths = part(whole, "a.ms", on_dumps(0, 1)), part(whole, "b.ms", on_dumps(2, 3))
    with edit(paths[1], "FIELD") as fields:
        fields.putcolkeyword("PHASE_DIR", "MEASINFO", {"type": "direction", "Ref": "ICRS"})
    service.add_node()
    with pytest.raises(BadInputError, match="FK5"):
        service.client.ingest(paths, "together")
    for name, path in zip("ab", paths, strict=True):
        service.client.ingest(path, name)
    with pytest.raises(BadInputError, match="FK5"):
        service.client.invert(["a", "b"], ImageGeometry(64, 1e-7))
    service.client.invert(["a", "b"], SIMULATION.image)


def test_a_description_that_is_cut_short_claims_more_and_never_less(whole, monkeypatch):
    monkeypatch.setattr(coverage, "_MAX_PARTS", 1)
    conditions = "rownr() < 100", "rownr() >= 100", "rownr() == 150"
    early, late, one = (
        MeasurementSet(part(whole, f"{n}.ms", each)).description_among(2)
        for n, each in enumerate(conditions)
    )
    early.merged(late)
    with pytest.raises(BadInputError, match="counted twice"):
        late.merged(one)


@pytest.mark.parametrize("is_copy", [True, False])
def test_a_copy_whose_antennas_were_renamed_is_known_by_its_baselines(service, whole, is_copy):
    other = part(whole, "b.ms", "ANTENNA1 > 1")
    with edit(other, "ANTENNA") as antennas:
        antennas.putcol("NAME", [f"VA{n}" for n in range(antennas.nrows())])
    with edit(other) as main:  # as by way of UVFITS, or else it is another array
        main.putcol(
            "UVW", (main.getcol("UVW") * (1 if is_copy else 1.001)).astype("f4").astype(float)
        )
    if is_copy:
        assert_joined_only_if_independent(service, [whole, other], windows=(0,))
        return
    service.add_node()
    names = [service.client.ingest(each, each.stem).name for each in (whole, other)]
    assert service.client.invert(names, SIMULATION.image).state == "queued"


def test_a_version_changes_with_the_source_of_the_weights(whole):
    with edit(whole) as main:  # so that the two differ only in a row that is not probed
        for name in {"WEIGHT_SPECTRUM"}.intersection(main.colnames()):
            main.removecols(name)
        for name in ("WEIGHT", "SIGMA"):
            main.putcol(name, np.ones_like(main.getcol(name)))
        main.putcell("SIGMA", 1, 100 * main.getcell("SIGMA", 1))
    one, other = (open_chunked_file(whole, weights=each) for each in ("WEIGHT", "SIGMA"))
    assert one.fingerprint == other.fingerprint and one.version() != other.version()
