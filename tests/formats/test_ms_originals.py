"""What another program writes to an exported set is read as it stands, and is never lost."""

import dataclasses
import json
import os
import shutil
from functools import partial
from itertools import product

import numpy as np
import pytest
from casacore.tables import makearrcoldesc, makescacoldesc, maketabdesc, table, taql

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import (
    MeasurementSet,
    Origin,
    check_correction,
    check_model_target,
    swap,
    write_corrected_column,
    write_model_column,
)
from tests.formats.test_ms_corrected import correction
from tests.formats.test_ms_model import predictions
from tests.support.measurement_sets import PLAIN, Setup, all_chunks, build, edit
from tests.support.wsclean import column

WEIGHTED = Setup(PLAIN.frequencies, spectrum=1)
KEPT_WEIGHTS = "SKYFACET_ORIGINAL_WEIGHT_SPECTRUM"


@pytest.fixture
def path(tmp_path):
    return build(tmp_path / "a.ms", [WEIGHTED], blemished=False)


@pytest.fixture(params=["now", "by an earlier version"])
def exported(request, path):
    """A set whose export flagged antenna 2."""
    write_corrected_column(path, correction(path, 2))
    if request.param != "now":
        forget_the_record(path)
    return path


def forget_the_record(path):
    with edit(path) as main:
        for name in ("CORRECTED_DATA", "SKYFACET_GAIN_FLAG"):
            main.removecolkeyword(name, "SKYFACET_EXPORT")
    for file in path.rglob(
        "table.*"
    ):  # so that any write is later, whatever the clock's resolution
        os.utime(file, ns=(0, file.stat().st_mtime_ns - 10**10))


def make_newer(path, name, seconds=1):
    """Move a column's files' times on, as a write or a copy does, however coarse the clock."""
    with table(str(path), ack=False) as main:
        for file in swap.manager_files(main, name):
            os.utime(file, ns=(0, file.stat().st_mtime_ns + seconds * 10**9))


def update(path, assignments):
    taql(f"update '{path}' set {assignments}").close()


def add_column(path, name, values):
    with edit(path) as main:
        described = makearrcoldesc(name, 0j, shape=values.shape[1:], valuetype="complex")
        main.addcols(maketabdesc(described), {"TYPE": "StandardStMan", "NAME": name})
        main.putcol(name, values)


def weights_read(path, name="DATA", field=None):
    """The weights that an ingest gives each row."""
    found = np.zeros(column(path, "FLAG").shape[:2], np.float32)
    for chunk in all_chunks(MeasurementSet(path, name, field)):
        found[chunk.sampling.rows] = chunk.weights
    return found


def weights_stored(path, spectrum="WEIGHT_SPECTRUM", flags="FLAG"):
    return (column(path, spectrum) * ~column(path, flags))[..., [0, 3]].min(axis=-1)


def test_an_untouched_set_is_read_with_its_originals(exported):
    wanted = weights_stored(exported, KEPT_WEIGHTS, "SKYFACET_ORIGINAL_FLAG")
    np.testing.assert_array_equal(weights_read(exported), wanted)
    write_corrected_column(exported, correction(exported, 3))
    np.testing.assert_array_equal(weights_read(exported), wanted)
    np.testing.assert_array_equal(
        weights_read(exported, "CORRECTED_DATA"), weights_stored(exported)
    )


@pytest.mark.parametrize("rows", ["ANTENNA2 == 2", "ANTENNA2 in [2, 5]"])
def test_a_sample_that_both_programs_flagged_stays_flagged(exported, rows):
    update(exported, f"FLAG = True where {rows}")
    make_newer(exported, "FLAG")
    flags, wanted = column(exported, "FLAG"), weights_stored(exported, KEPT_WEIGHTS)
    for level in (3, 4):
        np.testing.assert_array_equal(weights_read(exported), wanted)
        write_corrected_column(exported, correction(exported, level))
        assert column(exported, "FLAG")[flags].all()


def test_a_write_to_a_column_that_shares_the_datas_files_makes_no_flags_permanent(tmp_path):
    path = build(tmp_path / "a.ms", [WEIGHTED], blemished=False, manager="StandardStMan")
    wanted, flags = weights_read(path), column(path, "FLAG")
    write_corrected_column(path, correction(path, 2))
    make_newer(path, "DATA")
    np.testing.assert_array_equal(weights_read(path), wanted)
    write_corrected_column(path, correction(path, 100))  # which is no antenna
    np.testing.assert_array_equal(column(path, "FLAG"), flags)


def test_new_flags_are_noticed_although_the_files_keep_their_times(exported):
    before = {file: file.stat().st_mtime_ns for file in exported.glob("table.f*")}
    update(exported, "FLAG = True where ANTENNA2 in [2, 5]")
    for file, time in before.items():
        os.utime(file, ns=(time, time))
    np.testing.assert_array_equal(weights_read(exported), weights_stored(exported, KEPT_WEIGHTS))


def test_a_sorted_copy_does_not_get_back_the_flags_of_an_earlier_export(path, tmp_path):
    for level in (2, 3):
        write_corrected_column(path, correction(path, level))
    with table(str(path), ack=False) as main:
        main.sort("TIME desc").copy(str(copy := tmp_path / "b.ms"), deep=True).close()
    np.testing.assert_array_equal(weights_read(copy, "CORRECTED_DATA"), weights_stored(copy))


SELECTIONS = ["", "where ANTENNA2 != 3", "orderby TIME desc"]


def selection(path, clause, kind="", columns=""):
    made = path.with_name("selected.ms")
    taql(f"select {columns} from '{path}' {clause} giving '{made}' {kind}").close()
    with taql(f"select from '{path}' {clause}") as chosen:
        return made, chosen.rownumbers()


@pytest.mark.parametrize("clause", SELECTIONS)
@pytest.mark.parametrize("made", ["before", "after", "after an earlier version"])
def test_a_reference_to_an_exported_set_is_read_as_that_set_is(path, clause, made):
    raw = weights_read(path)
    if made == "before":
        reference, rows = selection(path, clause)
    write_corrected_column(path, correction(path, 2))
    if made == "after an earlier version":
        forget_the_record(path)
    if made != "before":
        reference, rows = selection(path, clause)
    np.testing.assert_array_equal(weights_read(reference), raw[rows])
    for change in ("DATA = CORRECTED_DATA", "WEIGHT_SPECTRUM = 0"):
        update(path, f"{change} where rownumber() % 9 == 4")
        np.testing.assert_array_equal(weights_read(reference), weights_read(path)[rows])


def test_a_reference_that_renames_columns_gives_each_its_own_weights(path):
    raw = weights_read(path)
    write_corrected_column(path, correction(path, 2))
    with table(str(path), ack=False) as main:
        others = [name for name in main.colnames() if not name.endswith("DATA")]
    names = ", ".join(["DATA as RAW", "CORRECTED_DATA as DATA", *others])
    reference, _ = selection(path, "", columns=names)
    np.testing.assert_array_equal(weights_read(reference), weights_stored(path))
    np.testing.assert_array_equal(weights_read(reference, "RAW"), raw)


@pytest.mark.parametrize("change", [None, "WEIGHT_SPECTRUM = 7"])
def test_exported_sets_that_are_joined_are_each_read_as_before(tmp_path, change):
    parts = [build(tmp_path / f"{name}.ms", [WEIGHTED], blemished=False) for name in "ab"]
    update(parts[1], "TIME = TIME + 1e4")
    for part, level in zip(parts, (2, 3), strict=True):
        write_corrected_column(part, correction(part, level))
    if change:
        update(parts[0], change)
    wanted = np.concatenate([weights_read(part) for part in parts])
    with table([str(part) for part in parts], ack=False) as whole:
        whole.rename(str(joined := tmp_path / "joined.ms"))
    np.testing.assert_array_equal(weights_read(joined), wanted)
    reference, rows = selection(joined, "where ANTENNA2 != 3")
    np.testing.assert_array_equal(weights_read(reference), wanted[rows])


@pytest.mark.parametrize("clause", SELECTIONS[1:])
@pytest.mark.parametrize("version", ["now", "with a record", "with none"])
def test_a_copy_of_some_rows_has_their_original_weights_and_all_their_flags(path, clause, version):
    write_corrected_column(path, correction(path, 2))
    if version != "now":
        without_checksums(path, version == "with a record")
    else:
        update(path, "DATA = CORRECTED_DATA where rownumber() % 9 == 4")
    wanted = weights_read(path) * (column(path, "ANTENNA2") != 2)[:, None]
    copy, rows = selection(path, clause, "as plain")
    make_newer(copy, "FLAG")
    for level in (3, 4):
        np.testing.assert_array_equal(weights_read(copy), wanted[rows])
        write_corrected_column(copy, correction(copy, level))


COPY_KEEPS_THE_EXPORT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/selection-of-an-exported-set.md"
)


@COPY_KEEPS_THE_EXPORT
def test_such_a_copy_is_read_without_the_exports_flags(path):
    raw = weights_read(path)
    write_corrected_column(path, correction(path, 2))
    copy, rows = selection(path, "where ANTENNA2 != 3", "as plain")
    np.testing.assert_array_equal(weights_read(copy), raw[rows])


def test_such_a_copy_does_not_show_whether_the_user_flagged_the_same_samples(path):
    """So no rule can both pass the test above, and keep a user's flags."""

    def contents(copy):
        with table(str(copy), ack=False) as main:
            names = [name for name in main.colnames() if main.iscelldefined(name, 0)]
            return {name: (main.getcol(name), main.getcolkeywords(name)) for name in names}

    write_corrected_column(path, correction(path, 2))
    untouched = contents(copy := selection(path, "where ANTENNA2 != 3", "as plain")[0])
    shutil.rmtree(copy)
    update(path, "FLAG = True where ANTENNA2 == 2")
    flagged = contents(selection(path, "where ANTENNA2 != 3", "as plain")[0])
    np.testing.assert_equal(flagged, untouched)


def without_our_columns(path):
    with table(str(path), ack=False) as main:
        names = ", ".join(name for name in main.colnames() if not name.startswith("SKYFACET"))
    return selection(path, "where ANTENNA2 != 3", "as plain", names)


@pytest.mark.parametrize("is_scaled", [True, False])
def test_a_copy_without_our_columns_is_refused_while_its_weights_are_scaled(path, is_scaled):
    raw, originals = weights_read(path), column(path, "WEIGHT_SPECTRUM")
    write_corrected_column(path, correction(path, 20, scale_weights=is_scaled))
    copy, rows = without_our_columns(path)
    np.testing.assert_array_equal(weights_read(copy, "CORRECTED_DATA"), weights_stored(copy))
    if is_scaled:
        with pytest.raises(BadInputError, match="has lost the originals that suit DATA"):
            weights_read(copy)
        with edit(copy) as main:
            main.putcol("WEIGHT_SPECTRUM", originals[rows])
    np.testing.assert_array_equal(weights_read(copy), raw[rows])


@COPY_KEEPS_THE_EXPORT
def test_a_copy_without_our_columns_is_read_without_the_exports_weights(path):
    """It has lost the keywords too, as a copy by DP3 has."""
    raw = weights_read(path)
    write_corrected_column(path, correction(path, 20))  # which flags nothing
    copy, rows = without_our_columns(path)
    with edit(copy) as main:
        for keyword in main.colkeywordnames("WEIGHT_SPECTRUM"):
            main.removecolkeyword("WEIGHT_SPECTRUM", keyword)
    np.testing.assert_array_equal(weights_read(copy), raw[rows])


def test_weights_that_were_written_to_such_a_copy_are_not_passed_over(tmp_path):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=2, blemished=False)
    update(path, "TIME = 5e9")  # so that each dump has enough baselines to show a change
    for field in (0, 1):
        write_corrected_column(path, correction(path, 20, field))
    copy, _ = selection(path, "where ANTENNA2 != 3", "as plain")
    update(copy, "WEIGHT_SPECTRUM = 0 where FIELD_ID == 1 && ANTENNA2 == 5")
    write_corrected_column(copy, correction(copy, 20, 0))
    assert not weights_read(copy, field=1)[column(copy, "ANTENNA2") == 5].any()


@pytest.mark.parametrize("how", ["TRUE", "removed"])
def test_such_a_copy_is_refused_if_nothing_shows_whose_its_weights_are(path, how):
    write_corrected_column(path, correction(path, 2))
    copy, _ = selection(path, "where ANTENNA2 != 3", "as plain")
    undo_the_calibration(copy, how)
    with pytest.raises(BadInputError, match="remove the column SKYFACET_GAIN_FLAG"):
        weights_read(copy)


def test_later_weights_are_read_and_become_the_originals(exported):
    first = column(exported, KEPT_WEIGHTS)
    update(exported, "WEIGHT_SPECTRUM = 0 * WEIGHT_SPECTRUM where ANTENNA2 == 5")
    later, others = column(exported, "WEIGHT_SPECTRUM"), column(exported, "ANTENNA2") != 2
    wanted = weights_stored(exported)[others]
    for level in (3, 4):
        np.testing.assert_array_equal(weights_read(exported)[others], wanted)
        write_corrected_column(exported, correction(exported, level))
        np.testing.assert_array_equal(column(exported, KEPT_WEIGHTS), later)
        np.testing.assert_array_equal(column(exported, f"{KEPT_WEIGHTS}_1"), first)


def test_appended_rows_keep_their_weights(exported):
    with edit(exported) as main:
        main.addrows(120)
        for name in ("UVW", "ANTENNA2", "DATA", "FLAG", "WEIGHT", "WEIGHT_SPECTRUM", "TIME"):
            main.putcol(name, main.getcol(name, 0, 120) + (name == "TIME" and 1e4), 120)
        main.putcol("WEIGHT_SPECTRUM", np.full((120, 6, 4), 9, np.float32), 120)
    wanted = weights_stored(exported)
    np.testing.assert_array_equal(weights_read(exported), wanted)
    write_corrected_column(exported, correction(exported, 3))
    np.testing.assert_array_equal(weights_read(exported), wanted)


@pytest.mark.parametrize("name", ["SUBTRACTED_DATA", "DATA"])
def test_a_copy_of_the_corrected_data_is_read_with_their_weights_and_flags(exported, name):
    if name == "DATA":
        update(exported, "DATA = CORRECTED_DATA")
    else:
        add_column(exported, name, column(exported, "CORRECTED_DATA"))
    np.testing.assert_array_equal(weights_read(exported, name), weights_stored(exported))


def without_checksums(path, has_record):
    """Make a set as 079fca2 left it, which kept a record, or as 30df955 did."""
    with edit(path) as main:
        main.removecols("SKYFACET_ROW_CHECKSUM")
    if not has_record:
        forget_the_record(path)


@pytest.mark.parametrize("share", [0.01, 0.25, 0.9])
@pytest.mark.parametrize("version", ["now", "with a record", "with none"])
def test_a_few_rows_that_were_given_the_corrected_data_are_read_with_their_weights(
    path, version, share
):
    raw = weights_read(path)
    write_corrected_column(path, correction(path, 2))
    if version != "now":
        without_checksums(path, version == "with a record")
    rows = int(share * len(raw))
    update(path, f"DATA = CORRECTED_DATA where rownumber() < {rows}")
    wanted = np.concatenate([weights_stored(path)[:rows], raw[rows:]])
    wanted[column(path, "ANTENNA2") == 2] = 0
    np.testing.assert_array_equal(weights_read(path), wanted)
    write_corrected_column(path, correction(path, 2))
    np.testing.assert_array_equal(weights_read(path), wanted)


@pytest.mark.parametrize("has_record", [True, False])
def test_rows_that_an_earlier_version_left_in_doubt_are_refused_until_the_user_says(
    path, has_record
):
    update(path, "TIME = 5e9")  # so that the gains of this test factor by antenna
    write_corrected_column(path, correction(path, 20))
    without_checksums(path, has_record)
    update(path, "DATA = 3 * CORRECTED_DATA where rownumber() < 30")
    make_newer(path, "DATA")
    with pytest.raises(BadInputError, match="remove the column SKYFACET_GAIN_FLAG"):
        weights_read(path)
    update(path, f"WEIGHT_SPECTRUM = {KEPT_WEIGHTS} where rownumber() >= 30")
    with edit(path) as main:
        main.removecols("SKYFACET_GAIN_FLAG")
    np.testing.assert_array_equal(weights_read(path), weights_stored(path))


def undo_the_calibration(path, how):
    if how == "removed":
        with edit(path) as main:
            main.removecols("CORRECTED_DATA")
    else:
        update(path, f"CORRECTED_DATA = DATA where {how}")


@pytest.mark.parametrize("how", ["TRUE", "rownumber() < 30", "removed"])
def test_data_keep_their_originals_once_the_corrected_data_are_reset(exported, how):
    wanted = weights_stored(exported, KEPT_WEIGHTS, "SKYFACET_ORIGINAL_FLAG")
    undo_the_calibration(exported, how)
    np.testing.assert_array_equal(weights_read(exported), wanted)
    write_corrected_column(exported, correction(exported, 3))
    np.testing.assert_array_equal(weights_read(exported), wanted)


@pytest.mark.parametrize("has_record", [True, False])
@pytest.mark.parametrize("how", ["TRUE", "removed"])
@pytest.mark.parametrize("written", ["DATA", "the subtables"])
def test_such_a_reset_is_refused_if_the_data_may_have_been_written(path, has_record, how, written):
    write_corrected_column(path, correction(path, 20))
    without_checksums(path, has_record)
    undo_the_calibration(path, how)
    with table(str(path), ack=False) as main:
        files = swap.manager_files(main, "DATA")
    if written != "DATA":  # as by a copy that has not kept the times
        files = [*path.glob("*/table.*"), *(files if has_record else [])]
    for file in files:
        os.utime(file, ns=(0, file.stat().st_mtime_ns + 10**11))
    with pytest.raises(BadInputError, match="remove the column SKYFACET_GAIN_FLAG"):
        weights_read(path)


@pytest.mark.parametrize("how", ["TRUE", "rownumber() < 30", "removed"])
def test_an_earlier_versions_scaled_weights_are_not_trusted_for_being_copied_last(path, how):
    write_corrected_column(path, correction(path, 20))
    forget_the_record(path)
    undo_the_calibration(path, how)
    make_newer(path, "WEIGHT_SPECTRUM", 100)
    with pytest.raises(BadInputError, match="remove the column SKYFACET_GAIN_FLAG"):
        weights_read(path)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/clearcal-after-an-earlier-export.md"
)
def test_nor_are_they_if_its_corrected_data_are_a_residual_of_one_correlation(tmp_path):
    path = build(tmp_path / "a.ms", [Setup(PLAIN.frequencies, "I", 1)], blemished=False)
    wanted = weights_read(path)
    peeling = partial(correction, peeling=lambda where: np.full(where.shape, 30j, np.complex64))
    write_corrected_column(path, peeling(path, 20))
    forget_the_record(path)
    make_newer(path, "WEIGHT_SPECTRUM", 100)
    np.testing.assert_array_equal(weights_read(path), wanted)


def test_data_that_were_given_corrected_phases_keep_the_flags_of_their_gains(path):
    write_corrected_column(path, correction(path, 2, scale_weights=False))
    forget_the_record(path)
    update(path, "DATA = CORRECTED_DATA")
    np.testing.assert_array_equal(weights_read(path), weights_stored(path))


def test_corrected_data_that_were_renamed_keep_their_weights(exported):
    with edit(exported) as main:
        main.renamecol("DATA", "RAW")
        main.renamecol("CORRECTED_DATA", "DATA")
    np.testing.assert_array_equal(weights_read(exported), weights_stored(exported))


@pytest.mark.parametrize("rows", [0, 30])
def test_a_field_that_an_earlier_version_corrected_keeps_its_weights_in_a_copy(tmp_path, rows):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=2, blemished=False)
    raw = weights_read(path, field=0)
    write_corrected_column(path, correction(path, 20, field=0))
    without_checksums(path, has_record=False)
    update(path, f"DATA = CORRECTED_DATA where rownumber() < {rows}")
    wanted = np.concatenate([weights_stored(path)[:rows] * (raw[:rows] > 0), raw[rows:]])
    write_corrected_column(path, correction(path, 20, field=1))
    copy = shutil.copytree(path, tmp_path / "b.ms", copy_function=shutil.copy)
    for each in (path, copy):
        np.testing.assert_array_equal(weights_read(each, field=0), wanted)


@pytest.mark.parametrize("spectrum", [True, False])
@pytest.mark.parametrize("condition", ["rownumber() % 9 == 4", "rownumber() % 9 != 4"])
def test_each_row_of_a_partly_rewritten_column_keeps_the_weights_that_suit_it(
    tmp_path, spectrum, condition
):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=2, blemished=False)
    with edit(path) as main:
        main.removecols([] if spectrum else ["WEIGHT_SPECTRUM"])
        new = np.asarray(main.calc(condition), bool)
    raw = weights_read(path, field=0) + weights_read(path, field=1)
    for field in (0, 1):
        write_corrected_column(path, correction(path, 2, field))
    update(path, f"DATA = CORRECTED_DATA where {condition}")
    wanted = np.where(new[:, None], weights_stored(path), raw)
    wanted[column(path, "ANTENNA2") == 2] = 0
    for field in (0, 1, 0, None):
        found = weights_read(path, field=0) + weights_read(path, field=1)
        np.testing.assert_array_equal(found, wanted)
        if field is not None:
            write_corrected_column(path, correction(path, 2, field))


HISTORIES = {
    "none": "",
    "exported": "",
    "one field rewritten": "DATA = CORRECTED_DATA where FIELD_ID == 1",
    "some rows rewritten": "DATA = CORRECTED_DATA where FIELD_ID == 0 and ANTENNA1 == 1",
    "both": "DATA = CORRECTED_DATA where FIELD_ID == 1 or ANTENNA1 == 1",
    "new weights": "WEIGHT_SPECTRUM = 7",
}


@pytest.mark.parametrize("levels", [(3, 4), (0, 0)])
@pytest.mark.parametrize("history", HISTORIES)
def test_fields_that_are_exported_together_get_what_each_would_alone(tmp_path, history, levels):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=3, blemished=False)
    fields = column(path, "FIELD_ID")
    for field in range(3 * (history != "none")):
        write_corrected_column(path, correction(path, 2, field))
    if HISTORIES[history]:
        update(path, HISTORIES[history])
    before = [weights_read(path, field=field) for field in range(3)]
    alone = [shutil.copytree(path, tmp_path / f"{field}.ms") for field in (0, 1)]
    both = [correction(path, level, field) for field, level in enumerate(levels)]
    skies = [list(predictions(path, field=field)) for field in (0, 1)]
    write_corrected_column(path, both, skies[0] + skies[1])
    for field, copy in enumerate(alone):
        write_corrected_column(copy, both[field], skies[field])
        for name in ("CORRECTED_DATA", "WEIGHT_SPECTRUM", "FLAG"):
            rows = fields != 1 - field
            np.testing.assert_array_equal(column(path, name)[rows], column(copy, name)[rows])
    for field in range(3):
        np.testing.assert_array_equal(weights_read(path, field=field), before[field])


def test_a_residual_for_one_field_leaves_another_fields_correction_known(tmp_path):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=2, blemished=False)
    write_corrected_column(path, correction(path, 2, field=0))
    write_corrected_column(path, correction(path, 0, field=1), predictions(path, field=1))
    first = column(path, "FIELD_ID") == 0
    found = weights_read(path, "CORRECTED_DATA", field=0)
    np.testing.assert_array_equal(found[first], weights_stored(path)[first])
    again = partial(correction, path, 3, column="AGAIN", source="CORRECTED_DATA")
    with pytest.raises(BadInputError, match="scaled twice"):
        check_correction(path, again(field=0), with_gains=True)
    check_correction(path, again(field=1), with_gains=True)


@pytest.mark.parametrize("spectrum", [True, False])
def test_correcting_another_column_of_one_field_leaves_the_others_their_originals(
    tmp_path, spectrum
):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=2, blemished=False)
    with edit(path) as main:
        main.removecols([] if spectrum else ["WEIGHT_SPECTRUM"])
    add_column(path, "OTHER", 2 * column(path, "DATA"))
    wanted, used = weights_read(path, field=0), column(path, "ANTENNA2") != 2
    for field, source in [(0, "DATA"), (1, "DATA"), (1, "OTHER"), (0, "DATA"), (1, "DATA")]:
        write_corrected_column(path, correction(path, 2, field, source=source))
        np.testing.assert_array_equal(weights_read(path, field=0)[used], wanted[used])
    update(path, "WEIGHT_SPECTRUM = 7")
    write_corrected_column(path, correction(path, 2, field=1))
    assert set(np.unique(weights_read(path, field=0))) == {0, 7}


@pytest.mark.parametrize("spectrum", [True, False])
@pytest.mark.parametrize("order", [("DATA", "OTHER", "DATA"), ("OTHER", "DATA", "OTHER")])
def test_exports_of_two_columns_start_from_the_same_weights_and_flags(path, spectrum, order):
    with edit(path) as main:
        main.removecols([] if spectrum else ["WEIGHT_SPECTRUM"])
    for name in ("OTHER", "CORRECTED_DATA"):
        add_column(path, name, 2 * column(path, "DATA"))
    raw, untouched = weights_read(path), shutil.copytree(path, path.with_name("untouched.ms"))
    for level, source in enumerate(order, 2):
        alone = shutil.copytree(untouched, path.with_name(f"{level}.ms"))
        for each in (path, alone):
            write_corrected_column(each, correction(each, level, source=source))
        for name in ("WEIGHT_SPECTRUM", "FLAG", "SKYFACET_ORIGINAL_FLAG"):
            np.testing.assert_array_equal(column(path, name), column(alone, name))
        for name in ("DATA", "OTHER", "SKYFACET_ORIGINAL_CORRECTED_DATA"):
            np.testing.assert_array_equal(weights_read(path, name), raw)
        np.testing.assert_array_equal(weights_read(path, "CORRECTED_DATA"), weights_stored(path))


@pytest.mark.parametrize("value", ["OTHER", "CORRECTED_DATA"])
def test_an_older_column_has_the_originals_until_its_values_change(path, value):
    add_column(path, "OTHER", 2 * column(path, "DATA"))
    raw = weights_read(path)
    write_corrected_column(path, correction(path, 2))
    update(path, f"OTHER = {value} where ROWID() == 77")  # which is not among those probed
    make_newer(path, "OTHER")
    wanted = raw if value == "OTHER" else weights_stored(path)
    np.testing.assert_array_equal(weights_read(path, "OTHER"), wanted)


@pytest.mark.parametrize("spectrum", [True, False])
def test_data_keep_their_weights_when_a_column_made_from_an_export_is_exported(tmp_path, spectrum):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=2, blemished=False)
    with edit(path) as main:
        main.removecols([] if spectrum else ["WEIGHT_SPECTRUM"])
    add_column(path, "OTHER", 2 * column(path, "DATA"))
    raw = [weights_read(path, field=field) for field in (0, 1)]
    write_corrected_column(path, [correction(path, 20, field) for field in (0, 1)])
    add_column(path, "PEELED", column(path, "CORRECTED_DATA") - 1)
    scaled = weights_read(path, "PEELED", 1)
    for level in (21, 22):
        write_corrected_column(path, correction(path, level, 1, source="PEELED"))
        np.testing.assert_array_equal(weights_read(path, "PEELED", 1), scaled)
        for name, field in product(("DATA", "OTHER"), (0, 1)):
            np.testing.assert_array_equal(weights_read(path, name, field), raw[field])


@pytest.mark.parametrize("spectrum", [True, False])
def test_a_column_that_was_exported_without_gains_keeps_the_originals(path, spectrum):
    with edit(path) as main:
        main.removecols([] if spectrum else ["WEIGHT_SPECTRUM"])
    raw = weights_read(path)
    for level in (2, 20, 3):
        write_corrected_column(path, correction(path, 0, column="RES_DATA"))
        np.testing.assert_array_equal(weights_read(path, "RES_DATA"), raw)
        write_corrected_column(path, correction(path, level))
        np.testing.assert_array_equal(weights_read(path, "RES_DATA"), raw)
    update(path, "RES_DATA = CORRECTED_DATA")
    np.testing.assert_array_equal(weights_read(path, "RES_DATA"), weights_stored(path))


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/residual-column-gets-the-next-exports-weights.md",
)
def test_so_does_a_residual_whose_outliers_were_flagged(path):
    write_corrected_column(path, correction(path, 20))
    predicted = [
        (each.sampling, np.where(each.sampling.rows[:, None] % 7, 0 * each.visibilities, np.nan))
        for each in all_chunks(MeasurementSet(path))
    ]
    write_corrected_column(path, correction(path, 0, column="RES_DATA"), predicted)
    wanted = weights_read(path, "RES_DATA")
    write_corrected_column(path, correction(path, 20))
    np.testing.assert_array_equal(weights_read(path, "RES_DATA"), wanted)


@pytest.mark.parametrize("source", ["DATA", "CORRECTED_DATA"])
@pytest.mark.parametrize("kind", ["corrected", "model"])
def test_a_field_keeps_its_originals_in_columns_that_another_fields_export_writes(
    tmp_path, source, kind
):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=2, blemished=False)
    add_column(path, "CORRECTED_DATA", 2 * column(path, "DATA"))
    raw, ours = weights_read(path, field=1), column(path, "FIELD_ID") == 1
    write_corrected_column(path, correction(path, 2, 1, "SELFCAL_DATA", source))
    if kind == "model":
        kept = write_model_column(path, predictions(path, field=0), "CORRECTED_DATA")
    else:
        kept = write_corrected_column(path, correction(path, 3, 0)).kept
    write_corrected_column(path, correction(path, 3, 0, "NEW_DATA"))
    for name in (kept, "CORRECTED_DATA", "NEW_DATA"):
        np.testing.assert_array_equal(weights_read(path, name, 1), raw)
    update(path, "NEW_DATA = SELFCAL_DATA where FIELD_ID == 1")
    found = weights_read(path, "NEW_DATA", 1)
    np.testing.assert_array_equal(found[ours], weights_stored(path)[ours])


def test_fields_that_are_exported_without_gains_in_turn_all_keep_the_originals(tmp_path):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=2, blemished=False)
    raw = weights_read(path, field=0)
    write_corrected_column(path, correction(path, 2, 0))
    for field in (0, 1):
        residual = correction(path, 0, field, "RES_DATA")
        write_corrected_column(path, residual, predictions(path, field=field))
    write_corrected_column(path, correction(path, 2, 0))
    np.testing.assert_array_equal(weights_read(path, "RES_DATA", 0), raw)


def test_a_column_of_single_complex_numbers_is_no_data_column(path):
    with edit(path) as main:
        main.addcols(makescacoldesc("GAIN", 1j))
    write_corrected_column(path, correction(path, 2))
    assert column(path, "CORRECTED_DATA").any()


NO_RECORD_OF_IT = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/export-of-another-column-scales-twice.md",
)


@pytest.mark.parametrize("has_record", [True, False])
@pytest.mark.parametrize(
    "name", ["DATA", "corrected DATA", pytest.param("THIRD", marks=NO_RECORD_OF_IT)]
)
def test_older_columns_have_the_originals_after_an_earlier_versions_export(path, has_record, name):
    for each in ("OTHER", "THIRD"):
        add_column(path, each, 2 * column(path, "DATA"))
    wanted = weights_read(path)
    write_corrected_column(path, correction(path, 2, source="OTHER"))
    with edit(path) as main:
        record = json.loads(main.getcolkeyword("SKYFACET_GAIN_FLAG", "SKYFACET_EXPORT"))
        record["sources"]["0"].pop("older", None)
        main.putcolkeyword("SKYFACET_GAIN_FLAG", "SKYFACET_EXPORT", json.dumps(record))
    if not has_record:
        forget_the_record(path)
    if name == "corrected DATA":  # in a copy that happened to write the data first
        update(path, "DATA = CORRECTED_DATA")
        name, wanted = "DATA", weights_stored(path)
        with table(str(path), ack=False) as main:
            for file in swap.manager_files(main, "DATA"):
                os.utime(file, ns=(0, 0))
    np.testing.assert_array_equal(weights_read(path, name), wanted)


@pytest.mark.parametrize("hands", ["RR LL", "XX YY XY YX"])
def test_an_earlier_versions_peeled_set_needs_no_cross_hands_to_show_its_gains(tmp_path, hands):
    path = build(tmp_path / "a.ms", [Setup(PLAIN.frequencies, hands, 1)], blemished=False)
    with edit(path) as main:
        main.putcol("DATA", main.getcol("DATA") * (np.arange(len(hands.split())) < 2))
    wanted = weights_read(path)
    peeling = partial(correction, peeling=lambda where: np.full(where.shape, 30j, np.complex64))
    write_corrected_column(path, peeling(path, 2))
    forget_the_record(path)
    np.testing.assert_array_equal(weights_read(path), wanted)
    update(path, "WEIGHT_SPECTRUM = 1.01 * WEIGHT_SPECTRUM where ROWID() == 50")
    found = weights_read(path)
    np.testing.assert_array_equal(
        found, (column(path, "WEIGHT_SPECTRUM") * ~column(path, "FLAG"))[..., :2].min(axis=-1)
    )


def test_an_earlier_versions_peeled_set_of_one_correlation_is_read_with_its_originals(tmp_path):
    path = build(tmp_path / "a.ms", [Setup(PLAIN.frequencies, "I", 1)], blemished=False)
    wanted = weights_read(path)
    peeling = partial(correction, peeling=lambda where: np.full(where.shape, 30j, np.complex64))
    write_corrected_column(path, peeling(path, 2))
    forget_the_record(path)
    np.testing.assert_array_equal(weights_read(path), wanted)


@pytest.mark.parametrize("rows", ["ROWID() == 50", "TRUE"])
def test_later_weights_of_such_a_set_show_by_their_times_or_their_antennas(tmp_path, rows):
    path = build(tmp_path / "a.ms", [Setup(PLAIN.frequencies, "I", 1)], blemished=False)
    update(path, "TIME = 5e9")
    peeling = partial(correction, peeling=lambda where: np.full(where.shape, 30j, np.complex64))
    write_corrected_column(path, peeling(path, 20))
    forget_the_record(path)
    before = {file: file.stat().st_mtime_ns for file in path.glob("table.f*")}
    update(path, f"WEIGHT_SPECTRUM = 1.01 * WEIGHT_SPECTRUM where {rows}")
    for file, time in before.items():
        is_later = rows == "TRUE" and file.stat().st_mtime_ns != time
        os.utime(file, ns=(0, time + 10**9 * is_later))
    np.testing.assert_array_equal(weights_read(path), column(path, "WEIGHT_SPECTRUM")[..., 0])


def test_a_column_that_another_program_has_rewritten_is_no_longer_ours(exported):
    update(exported, "CORRECTED_DATA = 5 * DATA where ROWID() == 77")
    theirs = column(exported, "CORRECTED_DATA")
    again = correction(exported, 3, column="AGAIN", source="CORRECTED_DATA")
    check_correction(exported, again, with_gains=True)
    report = write_corrected_column(exported, correction(exported, 3))
    np.testing.assert_array_equal(column(exported, report.kept), theirs)


@pytest.mark.parametrize("kind", ["corrected", "model"])
def test_another_programs_column_is_kept_and_our_own_is_not(path, kind):
    def export():
        if kind == "model":
            return write_model_column(path, predictions(path), "CORRECTED_DATA")
        return write_corrected_column(path, correction(path, 2)).kept

    add_column(path, "CORRECTED_DATA", theirs := 3 * column(path, "DATA"))
    kept = "SKYFACET_ORIGINAL_CORRECTED_DATA"
    assert [export(), export()] == [kept, None]
    np.testing.assert_array_equal(column(path, kept), theirs)
    update(path, "CORRECTED_DATA = DATA")
    assert export() == kept
    np.testing.assert_array_equal(column(path, kept), column(path, "DATA"))
    np.testing.assert_array_equal(column(path, f"{kept}_1"), theirs)


def of_every_chunk(path, source, recorded, target="SELFCAL_DATA"):
    """A correction whose one sample chunk is of the first of two windows."""
    file = MeasurementSet(path, source)
    chunks = all_chunks(file)
    origin = Origin(column=file.description.files[0].column if recorded else None)
    wanted = correction(path, 2, column=target, source=source)
    return dataclasses.replace(wanted, ingested=chunks[0], origin=origin, chunks=lambda: chunks)


@pytest.fixture
def two_windows(tmp_path):
    path = build(tmp_path / "a.ms", [PLAIN, Setup(2 * PLAIN.frequencies)], blemished=False)
    add_column(path, "CORRECTED_DATA", column(path, "DATA"))
    return path


@pytest.mark.parametrize("recorded", [True, False])
def test_the_ingested_column_is_found_although_one_window_equals_data(two_windows, recorded):
    update(path := two_windows, "CORRECTED_DATA = 5 * DATA where DATA_DESC_ID == 1")
    with pytest.raises(BadInputError, match="would be lost"):
        write_corrected_column(
            path, of_every_chunk(path, "CORRECTED_DATA", recorded, "CORRECTED_DATA")
        )
    report = write_corrected_column(path, of_every_chunk(path, "CORRECTED_DATA", recorded))
    assert report.source == "CORRECTED_DATA"


def test_columns_that_differ_only_in_their_cross_hands_are_told_apart_by_the_record(two_windows):
    update(path := two_windows, "CORRECTED_DATA[,1] = 0")
    with pytest.raises(BadInputError, match="not recorded which"):
        write_corrected_column(path, of_every_chunk(path, "CORRECTED_DATA", recorded=False))
    report = write_corrected_column(path, of_every_chunk(path, "CORRECTED_DATA", recorded=True))
    assert report.source == "CORRECTED_DATA"


def test_one_sample_that_has_changed_since_the_ingest_is_noticed(two_windows):
    wanted = of_every_chunk(path := two_windows, "DATA", recorded=True)
    row = np.flatnonzero(column(path, "DATA_DESC_ID") == 1)[9]
    update(path, f"DATA[2,0] = 7 where ROWID() == {row}")
    with pytest.raises(BadInputError, match=r"DATA of .* does not hold"):
        write_corrected_column(path, wanted)


def test_a_model_is_not_written_over_the_ingested_column(two_windows):
    path, origin = two_windows, Origin(column="CORRECTED_DATA")
    with pytest.raises(BadInputError, match="would be lost"):
        write_model_column(path, predictions(path), "CORRECTED_DATA", origin)


def test_another_snapshot_with_the_same_baselines_is_refused(path):
    samplings = [sampling for sampling, _ in predictions(path)]
    check_model_target(path, samplings, origin=Origin((1.0 - 2 * np.pi, -0.5)))
    with pytest.raises(BadInputError, match="another phase centre"):
        check_model_target(path, samplings, origin=Origin((1.1, -0.5)))
    update(path, "TIME = TIME + 2")
    with pytest.raises(BadInputError, match="other times"):
        check_model_target(path, samplings)


@pytest.mark.parametrize("hands", ["XX XY YX YY", "RR RL LR LL"])
@pytest.mark.parametrize("stokes", "IQUV")
def test_what_is_peeled_goes_to_its_own_stokes_parameter_alone(tmp_path, hands, stokes):
    setup = Setup(PLAIN.frequencies, hands)
    path = build(tmp_path / "a.ms", [setup], blemished=False)
    wanted = dataclasses.replace(
        correction(path, 2),
        ingested=all_chunks(MeasurementSet(path, stokes=stokes), stokes)[0],
        stokes=stokes,
        gains=lambda where: np.ones(where.shape, np.complex64),
        peeling=lambda where: np.full(where.shape, 2 + 3j, np.complex64),
    )
    write_corrected_column(path, wanted)
    change = column(path, "CORRECTED_DATA") - column(path, "DATA")
    for each in "IQUV":
        found = sum(change[..., hand] * factor for hand, factor in setup.terms(each).items())
        np.testing.assert_allclose(found, (2 + 3j) * (each == stokes), atol=1e-6)
