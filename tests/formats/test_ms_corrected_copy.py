"""A corrected copy has the weights and flags that suit it, and its original is only read."""

import fcntl
import shutil

import numpy as np
import pytest
from casacore.tables import makescacoldesc, msconcat, table

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import MeasurementSet, check_copy, corrected_copy, write_corrected_copy
from tests.formats.test_ms_corrected import MIXED, WIDE, cells, correction, expected
from tests.formats.test_ms_model import predictions
from tests.formats.test_ms_ownership import add_column
from tests.formats.test_ms_swap import files, held_open, in_one_file, joined, with_virtual_flags
from tests.support.measurement_sets import PLAIN, Setup, build, edit
from tests.support.wsclean import column


def without_nan(data, weights, flags):
    """CASA multiplies a flagged value by 0, so a NaN there would spread."""
    numbers = (np.where(np.isfinite(each), each, 0) for each in (data, weights))
    return *numbers, flags | ~np.isfinite(data)


@pytest.mark.parametrize("scale_weights", [True, False])
@pytest.mark.parametrize(
    ("setups", "manager"),
    [([PLAIN], "StandardStMan"), (MIXED, "TiledShapeStMan"), ([WIDE], "TiledColumnStMan")],
)
def test_the_copy_has_the_corrected_fields_alone(tmp_path, setups, manager, scale_weights):
    path, levels = build(tmp_path / "a.ms", setups, fields=3, manager=manager), [2, 0, 3]
    before, new = files(path), tmp_path / "new.ms"
    both = [correction(path, levels[field], field) for field in (0, 2)]
    write_corrected_copy(path, new, both, scale_weights=scale_weights)
    assert files(path) == before and sorted(tmp_path.iterdir()) == [path, new]
    rows, old = np.flatnonzero(column(path, "FIELD_ID") != 1), cells(path)
    wanted = list(expected(path, setups, old, levels))
    np.testing.assert_array_equal(column(new, "UVW"), column(path, "UVW")[rows])
    for row, (data, weights, flags) in zip(rows, cells(new), strict=True):
        right, scale, lacking = wanted[row]
        scaled = old[row][1] / abs(scale) ** (2 * scale_weights)
        wanted_cells = without_nan(right, scaled, old[row][2] | lacking)
        for found, own in zip((data, weights, flags), wanted_cells, strict=True):
            np.testing.assert_allclose(found, own, rtol=1e-6, equal_nan=False)
    MeasurementSet(new, field=2)


def test_it_has_no_column_that_its_weights_do_not_suit_and_all_the_others(tmp_path):
    path, new = build(tmp_path / "a.ms", blemished=False), tmp_path / "new.ms"
    add_column(path, "CORRECTED_DATA", 3 * column(path, "DATA"))
    with edit(path) as main:
        main.addcols(makescacoldesc("MY NOTE-1", 0))
        names = set(main.colnames())
    write_corrected_copy(path, new, correction(path, 20, source="CORRECTED_DATA"))
    with table(str(new), ack=False) as main, table(str(path), ack=False) as old:
        assert set(main.colnames()) == names - {"CORRECTED_DATA"}
        assert main.info()["type"] == old.info()["type"]
    weights = column(new, "WEIGHT")
    np.testing.assert_allclose(weights, column(new, "WEIGHT_SPECTRUM").mean(axis=1), 1e-6)
    np.testing.assert_allclose(weights, column(new, "SIGMA") ** -2, 1e-6)


@pytest.mark.parametrize("make", [joined, with_virtual_flags, in_one_file])
def test_a_set_that_cannot_be_written_can_be_copied(tmp_path, make):
    make(path := tmp_path / "a.ms")
    write_corrected_copy(path, new := tmp_path / "new.ms", correction(path, 0))
    np.testing.assert_equal(cells(new), [without_nan(*row) for row in cells(path)])


def test_a_set_may_be_open_elsewhere_while_it_is_copied(tmp_path):
    wanted = correction(path := build(tmp_path / "a.ms"), 0)
    with held_open(path):
        write_corrected_copy(path, new := tmp_path / "new.ms", wanted)
    np.testing.assert_equal(cells(new), [without_nan(*row) for row in cells(path)])


def test_a_copy_replaces_nothing_and_one_that_fails_leaves_nothing(tmp_path):
    wanted, new = correction(path := build(tmp_path / "a.ms"), 2), tmp_path / "new.ms"
    for place, reason in ((path, "already exists"), (path / "new.ms", "inside")):
        with pytest.raises(BadInputError, match=reason):
            check_copy(path, place, wanted)
    with pytest.raises(BadInputError, match="more samples"):
        write_corrected_copy(path, new, wanted, [])
    assert list(tmp_path.iterdir()) == [path]

    def overtaken(predicted):
        new.mkdir()
        yield from predicted

    with pytest.raises(BadInputError, match="already exists"):
        write_corrected_copy(path, new, wanted, overtaken(predictions(path)))
    assert not list(new.iterdir())


def test_two_exports_do_not_share_a_draft(tmp_path):
    wanted = correction(path := build(tmp_path / "a.ms"), 2)
    (draft := tmp_path / "new.ms.skyfacet.partial" / "draft").mkdir(parents=True)
    with draft.with_name("lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        with pytest.raises(BadInputError, match="Another export"):
            write_corrected_copy(path, tmp_path / "new.ms", wanted)
    assert draft.exists()


def test_a_copy_whose_draft_was_deleted_does_not_publish_or_delete_the_next_ones(tmp_path):
    second = corrected_copy._beside(new := tmp_path / "new.ms")
    with pytest.raises(BadInputError, match="was deleted"), corrected_copy._beside(new) as draft:
        draft.mkdir()
        shutil.rmtree(draft.parent)
        (theirs := second.__enter__()).mkdir()
        draft.rename(new)
    assert theirs.exists() and not new.exists()
    second.__exit__(None, None, None)


def test_the_copy_of_a_joined_set_does_not_say_that_it_has_parts(tmp_path):
    path, new = tmp_path / "a.ms", tmp_path / "new.ms"
    joined(path)
    (path / "table.info").write_text(  # as CASA's partition leaves it
        "Type = Measurement Set\nSubType = CONCATENATED\n\nAxisType = spw\n"
    )
    write_corrected_copy(path, new, correction(path, 2))
    with table(str(new), ack=False) as main:
        assert main.info()["type"] == "Measurement Set"
        assert not (main.info()["subType"] + main.info()["readme"]).strip()


@pytest.mark.parametrize("in_time", [False, True])
def test_the_copy_of_a_joined_set_stands_alone_and_leaves_its_parts_unchanged(tmp_path, in_time):
    (old := tmp_path / "old").mkdir()
    bands = [Setup(PLAIN.frequencies + n * 1e9 * (not in_time)) for n in (0, 1)]
    parts = [build(old / f"{n}.ms", [bands[n]], fields=2) for n in (0, 1)]
    msconcat(list(map(str, parts)), str(path := old / "joined.ms"), in_time)
    before, new = list(map(files, parts)), tmp_path / "new.ms"
    rows, names = column(path, "FIELD_ID") == 1, ("UVW", "TIME", "ANTENNA1", "FIELD_ID")
    wanted = [column(path, each)[rows] for each in names]
    write_corrected_copy(path, new, correction(path, 2, 1))
    assert list(map(files, parts)) == before
    shutil.rmtree(old)
    for name, values in zip(names, wanted, strict=True):
        np.testing.assert_array_equal(column(new, name), values)
    msconcat([str(new)], str(again := tmp_path / "again.ms"))
    assert MeasurementSet(again).visibilities == MeasurementSet(new).visibilities
