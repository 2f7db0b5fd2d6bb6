import os
import pickle
import shutil
import subprocess
import sys
from dataclasses import replace

import numpy as np
import pytest
from casacore.tables import default_ms, table

from skyfacet.client.ingest import open_files
from skyfacet.data import ordering
from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats import sorting, survey
from skyfacet.formats.ms import MeasurementSet, stokes, tiles, write_model_column
from tests.support.measurement_sets import (
    PLAIN,
    Setup,
    all_chunks,
    build,
    edit,
    labels_by_row,
    plain_stokes,
)

WIDE = np.geomspace(1.7e9, 0.9e9, 130)
MIXED = [
    Setup(WIDE, "YY XY XX YX", spectrum=1),
    Setup(np.array([1.3e9, 1.1e9, 1.25e9]), "LL RR"),
    Setup(np.array([1.4e9]), "RL RR LL LR", spectrum=0.5),
]
MANAGERS = ["StandardStMan", "TiledShapeStMan", "TiledColumnStMan"]


def samples_of(source, stokes="I"):
    samples = {}
    for chunk in all_chunks(source, stokes):
        chunk.check()
        chunk.sampling.check_within(source.contents)
        sampling = chunk.sampling
        weights = np.broadcast_to(chunk.weights, sampling.shape)
        for i, j in np.ndindex(sampling.shape):
            key = sampling.rows[i], sampling.first_channel + j
            assert key not in samples
            position = tuple(sampling.uvw[i]), sampling.frequencies[j]
            samples[key] = *position, chunk.visibilities[i, j], weights[i, j]
    assert len(samples) == source.visibilities
    return samples


@pytest.mark.parametrize("small_blocks", [False, True])
@pytest.mark.parametrize(
    ("setups", "manager"),
    [
        ([PLAIN], "StandardStMan"),
        ([Setup(WIDE, spectrum=1)], "TiledColumnStMan"),
        ([Setup(np.array([1e8, 2e8]), "I")], "StandardStMan"),
        (MIXED, "StandardStMan"),
        (MIXED, "TiledShapeStMan"),
    ],
)
def test_chunks_hold_each_sample_once(tmp_path, monkeypatch, setups, manager, small_blocks):
    if small_blocks:
        monkeypatch.setattr(sorting, "STAGED_SAMPLES", 2000)
        monkeypatch.setattr(ordering, "MAX_BLOCK_SAMPLES", 6000)
        monkeypatch.setattr(tiles, "MIN_CHANNELS", 1)
        monkeypatch.setattr(sorting, "PART_SAMPLES", 100)
        monkeypatch.setattr(stokes, "_PIECE_SAMPLES", 100)
    path = build(tmp_path / "a.ms", setups, rows=300, fields=2, manager=manager)
    source = pickle.loads(pickle.dumps(MeasurementSet(path, field=1)))
    assert samples_of(source) == plain_stokes(path, setups, field=1)


def test_rows_carry_their_window_time_and_antennas(tmp_path, monkeypatch):
    monkeypatch.setattr(sorting, "PART_SAMPLES", 500)
    path = build(tmp_path / "a.ms", MIXED, fields=2)
    with edit(path) as main:
        names = "FIELD_ID", "DATA_DESC_ID", "TIME", "ANTENNA1", "ANTENNA2"
        cells = enumerate(zip(*map(main.getcol, names), strict=True))
    rows = {row: (2 - setup, *rest) for row, (field, setup, *rest) in cells if field == 1}
    source = MeasurementSet(path, field=1)
    assert labels_by_row(all_chunks(source)) == rows
    contents = source.contents
    assert [len(window.frequencies) for window in contents.windows] == [1, 3, 130]
    assert contents.dumps == tuple(time for _, time, *_ in rows.values())
    assert (len(contents.antennas), contents.field) == (9, "patch1")

    monkeypatch.setattr(survey, "MAX_DUMPS", 30)
    assert MeasurementSet(path, field=1).contents == replace(contents, dumps=())


def test_each_stokes_parameter_has_its_own_hands_flags_and_weights(tmp_path, monkeypatch):
    monkeypatch.setattr(sorting, "PART_SAMPLES", 500)
    setups = [Setup(WIDE[:40], "YX YY XY XX", spectrum=0.5), Setup(WIDE[40:43], "LR RR LL RL")]
    path = build(tmp_path / "a.ms", setups)
    source = MeasurementSet(path, stokes="iquv")
    for each in "IQUV":
        assert samples_of(source, each) == plain_stokes(path, setups, stokes=each)


def test_parameters_that_the_correlations_cannot_give(tmp_path):
    path = build(tmp_path / "a.ms", [Setup(PLAIN.frequencies, "RR LL")])
    assert MeasurementSet(path, stokes="VI").stokes == ("I", "V")
    for wanted, message in [("IQ", "hands of Stokes Q"), ("XX", "not a set"), ("", "not a set")]:
        with pytest.raises(BadInputError, match=message):
            MeasurementSet(path, stokes=wanted)


def test_a_single_row(tmp_path):
    path = build(tmp_path / "a.ms", rows=1, blemished=False)
    assert samples_of(MeasurementSet(path)) == plain_stokes(path, [PLAIN])


def test_rows_with_one_weight_store_one(tmp_path):
    source = MeasurementSet(build(tmp_path / "a.ms", blemished=False))
    assert {chunk.weights.shape[1] for chunk in all_chunks(source)} == {1}


def test_double_precision_column(tmp_path):
    path = build(tmp_path / "a.ms")
    expected = plain_stokes(path, [PLAIN])
    with edit(path) as main:
        main.addcols({"OTHER": main.getcoldesc("DATA") | {"valueType": "dcomplex"}})
        main.putcol("OTHER", main.getcol("DATA"))
        main.removecols("DATA")
    assert samples_of(MeasurementSet(path, "OTHER")) == expected


def test_fields_are_chosen_by_number_or_name(tmp_path):
    path = build(tmp_path / "a.ms", fields=3)
    for wanted in (2, "2", "patch2"):
        assert MeasurementSet(path, field=wanted).pointing.right_ascension == 3.0
    with pytest.raises(BadInputError, match=r"several fields.*1 \(patch1\)"):
        MeasurementSet(path)
    with pytest.raises(BadInputError, match="no rows for field 7"):
        MeasurementSet(path, field=7)


def test_fingerprint_survives_a_copy_and_a_model_column(tmp_path):
    source = MeasurementSet(build(tmp_path / "a.ms"))
    copy = shutil.copytree(source.path, tmp_path / "b.ms", copy_function=shutil.copy)
    write_model_column(copy, [(c.sampling, c.visibilities) for c in all_chunks(source)])
    assert MeasurementSet(copy).fingerprint == source.fingerprint


@pytest.mark.parametrize("column", ["DATA", "FLAG", "FLAG_ROW", "WEIGHT", "UVW"])
def test_fingerprint_notices_one_changed_cell(tmp_path, column):
    path = build(tmp_path / "a.ms", blemished=False)
    before = MeasurementSet(path).fingerprint
    with edit(path) as main:
        values = main.getcol(column)
        values[57] = 1
        main.putcol(column, values)
    assert MeasurementSet(path).fingerprint != before


def test_a_write_between_two_reads_is_noticed(tmp_path):
    source = MeasurementSet(build(tmp_path / "a.ms"))
    assert all_chunks(source)
    with edit(source.path) as main:
        main.putcell("DATA", 57, main.getcell("DATA", 57) + 1)
    with pytest.raises(ConflictError, match="was written to"):
        all_chunks(source)


def test_rows_without_coordinates_must_be_flagged(tmp_path):
    path = build(tmp_path / "a.ms", blemished=False)
    with edit(path) as main:
        main.putcell("UVW", 7, np.array([0, np.nan, 0]))
    with pytest.raises(BadInputError, match="UVW is not finite"):
        MeasurementSet(path)
    with edit(path) as main:
        main.putcell("FLAG", 7, np.ones((6, 4), bool))
    assert {row for row, _ in samples_of(MeasurementSet(path))} == set(range(120)) - {7}


@pytest.mark.parametrize(
    ("column", "value"), [("FLAG", 1), ("FLAG_ROW", 1), ("WEIGHT", 0), ("DATA", np.nan)]
)
def test_nothing_usable(tmp_path, column, value):
    path = build(tmp_path / "a.ms")
    with edit(path) as main:
        main.putcol(column, np.full_like(main.getcol(column), value))
    with pytest.raises(BadInputError, match="Every sample"):
        open_files([path])
    assert open_files([path], template=True)[0].visibilities == 120 * 6


def test_a_flagged_file_is_taken_beside_one_that_has_data(tmp_path):
    paths = [build(tmp_path / name) for name in ("a.ms", "b.ms")]
    with edit(paths[0]) as main:
        main.putcol("FLAG_ROW", np.ones(120, bool))
    assert [each.path for each in open_files(paths)] == paths


def test_a_window_or_a_file_need_be_usable_only_if_it_is_selected(tmp_path):
    crossed = Setup(2 * PLAIN.frequencies, "XX XY")
    paths = [build(tmp_path / "a.ms", [crossed, PLAIN]), build(tmp_path / "b.ms", [crossed])]
    [file] = open_files(paths, wanted=Selection(frequencies=(1e9, 1.5e9)))
    assert [each.frequencies for each in file.contents.windows] == [tuple(PLAIN.frequencies)]
    assert "only the selected windows" in file.remarks[0]
    assert {chunk.sampling.window for chunk in all_chunks(file)} == {0}
    for path in paths:
        with pytest.raises(BadInputError, match="lack the two hands"):
            open_files([path], wanted=Selection(frequencies=(1e9, 2.1e9)))


def test_weights_come_from_sigma_only_if_that_is_asked_for(tmp_path):
    path = build(tmp_path / "a.ms", [replace(PLAIN, spectrum=1)], blemished=False)
    with edit(path) as main:
        main.putcol("SIGMA", np.tile([0.5, 9, 9, 2], (120, 1)))
        main.putcell("SIGMA", 0, np.full(4, -1.0))  # as CASA marks a row with no data
    usual, asked = (
        np.concatenate([chunk.weights.ravel() for chunk in all_chunks(*open_files([path], **own))])
        for own in ({}, {"weights": "SIGMA"})
    )
    assert usual.min() >= 3 and set(asked.tolist()) == {0, 0.25}


def test_things_that_cannot_be_read(tmp_path):
    good = build(tmp_path / "a.ms")
    default_ms(str(tmp_path / "empty.ms")).close()
    crossed = build(tmp_path / "crossed.ms", [Setup(PLAIN.frequencies, "XX XY")])
    misdescribed = build(tmp_path / "misdescribed.ms")
    with edit(misdescribed, "SPECTRAL_WINDOW") as windows:
        windows.putcell("CHAN_FREQ", 0, PLAIN.frequencies[:4])
    for path, column, message in [
        (tmp_path / "absent.ms", "DATA", "There is no Measurement Set"),
        (tmp_path, "DATA", "not a Measurement Set"),
        (good / "FIELD", "DATA", "not a Measurement Set"),
        (tmp_path / "empty.ms", "DATA", "no rows"),
        (good, "CORRECTED_DATA", "no data column CORRECTED_DATA: choose one of DATA "),
        (crossed, "DATA", "hands of Stokes I"),
        (misdescribed, "DATA", "4 channels"),
    ]:
        with pytest.raises(BadInputError, match=message):
            MeasurementSet(path, column)


@pytest.mark.parametrize("manager", MANAGERS)
@pytest.mark.parametrize("kept", [0, 0.5, 0.9])
def test_any_truncated_file_is_refused_or_harmless(tmp_path, monkeypatch, manager, kept):
    monkeypatch.setattr(survey, "PROBE_SAMPLES", 100)
    setups = [Setup(WIDE[:32], spectrum=1)]
    whole = build(tmp_path / "a.ms", setups, manager=manager)
    expected, refused = plain_stokes(whole, setups), 0
    for file in sorted([whole / "table.dat", *whole.glob("table.f*"), whole / "FIELD/table.f0"]):
        copy = shutil.copytree(whole, tmp_path / f"{file.parent.name}-{file.name}.ms")
        os.truncate(copy / file.relative_to(whole), int(file.stat().st_size * kept))
        try:
            source = MeasurementSet(copy)
        except BadInputError as error:
            assert "truncated" in str(error) and "\n" not in str(error)
            refused += 1
        else:
            assert samples_of(source) == expected, file.name
    assert refused >= 4


@pytest.mark.parametrize("mode", ["permanent", "user"])
def test_a_locked_set_is_refused_without_waiting_for_it(tmp_path, mode):
    path = build(tmp_path / "a.ms")
    script = (
        "import sys; from casacore.tables import table;"
        f"t = table(sys.argv[1], readonly=False, lockoptions='{mode}', ack=False);"
        "t.lock(); print(flush=True); sys.stdin.read()"
    )
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", script, path], **pipes) as holder:
        holder.stdout.readline()
        with pytest.raises(BadInputError, match="locked by another process"):
            MeasurementSet(path)
    assert MeasurementSet(path).chunk_count


def test_a_set_that_is_open_for_reading_can_be_read(tmp_path):
    path = build(tmp_path / "a.ms")
    with table(str(path), ack=False):
        assert all_chunks(MeasurementSet(path))


def test_a_unit_that_casacore_does_not_know_is_no_damage(tmp_path):
    """pyuvdata's default is "uncalib"."""
    path = build(tmp_path / "a.ms", [Setup(PLAIN.frequencies, spectrum=0.5)])
    sound = all_chunks(MeasurementSet(path))
    with edit(path) as main:
        for name in ("DATA", "WEIGHT_SPECTRUM"):
            main.putcolkeyword(name, "QuantumUnits", "uncalib")
    for one, other in zip(all_chunks(MeasurementSet(path)), sound, strict=True):
        np.testing.assert_array_equal(one.visibilities, other.visibilities)
        np.testing.assert_array_equal(one.weights, other.weights)
