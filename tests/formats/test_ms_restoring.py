"""A set that 111f88ec exported to is refused until it is restored, which loses nothing."""

import multiprocessing
import signal
import subprocess
from pathlib import Path

import numpy as np
import pytest
from casacore.tables import table, taql

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import (
    MeasurementSet,
    check_model_target,
    restore_originals,
    write_corrected_column,
    write_model_column,
)
from tests.formats.test_ms_corrected import MIXED, assert_corrected, cells, correction
from tests.formats.test_ms_model import assert_model, predictions
from tests.formats.test_ms_ownership import WEIGHTED, update
from tests.support.dying import die_after
from tests.support.export_trial import contents
from tests.support.measurement_sets import PLAIN, build
from tests.support.wsclean import column


def unpack(folder, name):
    archive = Path(__file__).with_name("earlier") / "111f88ec.tar.xz"
    subprocess.run(["tar", "-xf", archive, "-C", folder, f"./{name}.ms"], check=True)
    return folder / f"{name}.ms"


@pytest.fixture
def once(tmp_path):
    """A set whose one export scaled its weights, and flagged antenna 2."""
    return unpack(tmp_path, "once")


@pytest.fixture
def raw(tmp_path):
    """That set as it was before."""
    return build(tmp_path / "raw.ms", [WEIGHTED], blemished=False)


def selection(path, kind="", columns=""):
    part = path.with_name("part.ms")
    taql(f"select {columns} from '{path}' where ANTENNA2 != 4 giving '{part}' {kind}").close()
    return part


@pytest.mark.parametrize(
    ("name", "setups", "levels"), [("mixed", MIXED, [5, 3, 0]), ("no-spectrum", [PLAIN], [3])]
)
def test_a_restored_set_is_as_if_this_version_had_exported_to_it(tmp_path, name, setups, levels):
    path, raw = unpack(tmp_path, name), build(tmp_path / "raw.ms", setups, fields=len(levels))
    before = contents(path)
    for use in (lambda: MeasurementSet(path, field=0), lambda: check_model_target(path)):
        with pytest.raises(BadInputError, match="skyfacet restore-ms"):
            use()
    assert restore_originals(path).blanked == ("CORRECTED_DATA",)
    assert set(before.values()) <= set(contents(path).values())
    np.testing.assert_equal(cells(path), cells(raw))
    assert ("WEIGHT_SPECTRUM" in contents(path)) == (name == "mixed")
    assert MeasurementSet(path, field=0).fingerprint == MeasurementSet(raw, field=0).fingerprint
    own = np.array(levels)[column(path, "FIELD_ID")]
    for row in np.flatnonzero((own == column(path, "ANTENNA2")) & (own > 0)):
        data, _, flags = cells(path, "CORRECTED_DATA")[row]
        assert np.isnan(data[~flags]).all()
    assert restore_originals(path) is None
    for field in np.flatnonzero(levels).tolist():
        assert not write_corrected_column(path, correction(path, levels[field], field)).kept
    assert_corrected(path, setups, cells(raw), levels)
    for gain in (6, 7, 8):
        write_model_column(path, predictions(path, gain, 0))
        assert_model(path, setups, [gain, 3, 0], unpredicted=0)  # as that version left it


def test_a_reference_is_refused_until_the_set_that_it_shows_is_restored(once):
    part = selection(once, columns=",".join(n for n in contents(once, "SKYFACET") if ":" not in n))
    with pytest.raises(BadInputError, match=f"restore-ms {once}"):
        MeasurementSet(part)
    restore_originals(once)
    MeasurementSet(part)


def test_weights_that_were_written_between_two_exports_are_the_originals(tmp_path):
    restore_originals(path := unpack(tmp_path, "reweighted"))
    assert (column(path, "WEIGHT_SPECTRUM") == 7).all()


def test_a_column_that_had_lost_its_flags_is_put_aside(tmp_path):
    done = restore_originals(path := unpack(tmp_path, "two-columns"))
    assert (done.blanked, done.retired) == (("OTHER",), ("CORRECTED_DATA",))
    assert "CORRECTED_DATA" not in contents(path)
    assert column(path, "SKYFACET_OLD_CORRECTED_DATA").any()


@pytest.mark.parametrize("choice", ["original", "current"])
@pytest.mark.parametrize(
    ("option", "name", "change"),
    [
        ("weights", "WEIGHT_SPECTRUM", "= 9 where ROWID() == 7"),
        ("flags", "FLAG", "= True where ANTENNA2 == 2"),  # which changes no value
    ],
)
def test_the_user_must_choose_once_another_program_has_written(
    once, raw, option, name, change, choice
):
    update(once, f"{name} {change}")
    before, wanted = contents(once), column(raw if choice == "original" else once, name)
    with pytest.raises(BadInputError, match=f"add `--{option} original`"):
        restore_originals(once)
    assert contents(once) == before
    restore_originals(once, **{option: choice})
    np.testing.assert_array_equal(column(once, name), wanted)
    MeasurementSet(once)


@pytest.mark.parametrize("name", ["FLAG", "SKYFACET_ORIGINAL_FLAG"])
def test_other_programs_flags_stay_even_if_they_were_saved_to_the_replaced_files(once, name):
    update(once, f"{name} = True where ANTENNA2 == 7")
    restore_originals(once, flags="original")
    flagged = column(once, "FLAG").any(axis=(1, 2))
    np.testing.assert_array_equal(flagged, column(once, "ANTENNA2") == 7)


@pytest.mark.parametrize("flags", [None, "original"])
def test_rows_that_were_given_the_corrected_data_keep_their_weights_and_flags(once, raw, flags):
    update(once, "DATA = 2 * CORRECTED_DATA where ROWID() < 50")
    wanted = cells(once)[:50] + cells(raw)[50:]
    assert restore_originals(once, flags=flags).rewritten == 50
    np.testing.assert_equal(cells(once), wanted)


@pytest.mark.parametrize(
    "change", ["update '{}' set {} = 3 * DATA", "alter table '{}' drop column {}"]
)
def test_data_do_not_keep_the_weights_of_a_column_that_was_calibrated_again(tmp_path, raw, change):
    path = unpack(tmp_path, "from-corrected")
    taql(change.format(path, "CORRECTED_DATA")).close()
    with pytest.raises(BadInputError, match="--weights original --flags original"):
        restore_originals(path)
    restore_originals(path, "original", "original")
    np.testing.assert_equal(cells(path), cells(raw))


def test_a_deep_copy_of_some_rows_gets_its_originals_back(once, raw):
    part = selection(once, "as plain")
    with pytest.raises(BadInputError, match="--weights original --flags original"):
        restore_originals(part)
    restore_originals(part, "original", "original")
    rows = np.flatnonzero(column(raw, "ANTENNA2") != 4)
    np.testing.assert_equal(cells(part), list(map(cells(raw).__getitem__, rows)))


def test_a_copy_that_has_lost_its_originals_can_only_keep_its_weights(once):
    names = ",".join(name for name in contents(once, "SKYFACET") if ":" not in name)
    with table(str(selection(once, columns=names)), ack=False) as view:
        view.copy(str(part := once.with_name("copy.ms")), deep=True).close()
    with pytest.raises(BadInputError, match="restore-ms"):
        MeasurementSet(part)
    for weights in (None, "original"):
        with pytest.raises(BadInputError, match="lost its original weights"):
            restore_originals(part, weights)
    before = cells(part)
    restore_originals(part, "current")
    np.testing.assert_equal(cells(part), before)
    MeasurementSet(part)


def restore_and_die(path, calls):
    die_after(Path, "replace", calls)
    restore_originals(path)


def test_a_restoration_that_is_killed_among_its_renames_changes_nothing(once, raw):
    before = contents(once)
    child = multiprocessing.get_context("spawn").Process(target=restore_and_die, args=(once, 7))
    child.start()
    child.join()
    assert child.exitcode == -signal.SIGKILL and contents(once) == before
    restore_originals(once)
    np.testing.assert_equal(cells(once), cells(raw))
