import dataclasses
import multiprocessing
import signal
from pathlib import Path

import numpy as np
import pytest
from casacore.tables import default_ms_subtable, makearrcoldesc, maketabdesc, table

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import (
    MeasurementSet,
    check_model_target,
    model,
    row_sorter,
    write_model_column,
)
from tests.support.dying import die_after
from tests.support.measurement_sets import PLAIN, Setup, all_chunks, build, count_files, edit

MIXED = [Setup(np.geomspace(1.7e9, 0.9e9, 70), "YY XY XX YX"), Setup(np.array([1e9, 2e9]), "LL RR")]


def predictions(path, gain=1, field=None):
    """Each sample is predicted as gain x (row + i channel), with the chunks in reverse."""
    predicted = []
    for chunk in all_chunks(MeasurementSet(path, field=field)):
        sampling = chunk.sampling
        channels = sampling.first_channel + np.arange(sampling.shape[1])
        values = gain * (sampling.rows[:, None] + 1j * channels)
        predicted.insert(0, (sampling, values.astype(np.complex64)))
    return predicted


def assert_model(path, setups, gains, unpredicted=1):
    """A field whose gain is 0 has had no predict, and in a new column has a point of 1 Jy."""
    with table(str(path), ack=False) as main:
        for row in range(main.nrows()):
            setup = setups[main.getcell("DATA_DESC_ID", row)]
            expected = np.zeros(main.getcell("DATA", row).shape, complex)
            expected[:, setup.hands] = row + 1j * np.arange(len(expected))[:, None]
            gain = gains[main.getcell("FIELD_ID", row)]
            expected[:, setup.hands] = gain * expected[:, setup.hands] if gain else unpredicted
            np.testing.assert_array_equal(main.getcell("MODEL_DATA", row), expected)


def contents(path):
    with table(str(path), ack=False) as main:
        columns = set(main.colnames())
    return columns, sum(entry.is_dir() for entry in path.iterdir())


@pytest.mark.parametrize("slab", [1000, row_sorter.SLAB_SAMPLES])
@pytest.mark.parametrize("setups", [[PLAIN], MIXED])
def test_rows_keep_their_order_and_other_fields_their_model(tmp_path, monkeypatch, setups, slab):
    monkeypatch.setattr(row_sorter, "SLAB_SAMPLES", slab)
    path = build(tmp_path / "a.ms", setups, rows=300, fields=3)
    columns, folders = contents(path)
    for field, gain, gains in [(0, 2, [2, 0, 0]), (2, 3, [2, 0, 3]), (0, 5, [5, 0, 3])]:
        write_model_column(path, predictions(path, gain, field))
        assert_model(path, setups, gains)
        assert contents(path) == (columns | {"MODEL_DATA"}, folders)


@pytest.mark.parametrize("has_sources", [False, True])
def test_no_model_is_written_where_casa_would_prefer_its_virtual_one(tmp_path, has_sources):
    """CASA 6.7's setjy leaves these keywords, in the table of sources if there is one."""
    path = build(tmp_path / "a.ms", rows=300, fields=2)
    with edit(path) as main, default_ms_subtable("SOURCE", str(path / "SOURCE")) as sources:
        (sources if has_sources else main).putkeyword("definedmodel_field_1", "model_1")
        if has_sources:
            main.putkeyword("SOURCE", sources)
    with pytest.raises(BadInputError, match="delmod"):
        check_model_target(path, [predictions(path, field=1)[0][0]])
    with pytest.raises(BadInputError, match="delmod"):
        write_model_column(path, predictions(path, field=1))
    write_model_column(path, predictions(path, field=1), "OTHER_DATA")
    write_model_column(path, predictions(path, field=0))
    assert_model(path, [PLAIN], [1, 0])


@pytest.mark.parametrize("manager", ["StandardStMan", "TiledColumnStMan"])
def test_replaces_a_column_that_shares_its_storage(tmp_path, manager):
    path = build(tmp_path / "a.ms")
    columns = [makearrcoldesc(name, 0j, shape=[6, 4]) for name in ("MODEL_DATA", "OTHER")]
    with edit(path) as main:
        tiles = {"DEFAULTTILESHAPE": np.array([4, 6, 8], np.int32)}
        main.addcols(maketabdesc(columns), {"TYPE": manager, "NAME": "shared", "SPEC": tiles})
        main.putcol("OTHER", np.full((120, 6, 4), 7j))
    for gain in (1, 2):
        write_model_column(path, predictions(path, gain))
        assert_model(path, [PLAIN], [gain])
    with table(str(path), ack=False) as main:
        assert (main.getcol("OTHER") == 7j).all()


def test_a_row_without_coordinates_gets_zero(tmp_path):
    path = build(tmp_path / "a.ms")
    with edit(path) as main:
        main.putcell("UVW", 7, np.full(3, np.nan))
        main.putcell("FLAG_ROW", 7, True)
    write_model_column(path, predictions(path))
    with table(str(path), ack=False) as main:
        assert main.getcol("MODEL_DATA")[6:9, 0, 0].tolist() == [6, 0, 8]


@pytest.mark.parametrize("name", ["rows", "uvw", "frequencies"])
def test_another_observation_is_refused(tmp_path, name):
    path = build(tmp_path / "a.ms")
    before = contents(path)
    (sampling, values), *rest = predictions(path)
    check_model_target(path, [sampling])
    other = dataclasses.replace(sampling, **{name: getattr(sampling, name) + 1000})
    with pytest.raises(BadInputError, match=name):
        check_model_target(path, [other])
    with pytest.raises(BadInputError, match=name):
        write_model_column(path, [*rest, (other, values)])
    assert contents(path) == before


def test_a_missing_chunk_leaves_the_earlier_model(tmp_path):
    path = build(tmp_path / "a.ms", MIXED)
    write_model_column(path, predictions(path))
    before = contents(path)
    with pytest.raises(BadInputError, match="more samples"):
        write_model_column(path, predictions(path, gain=2)[1:])
    assert_model(path, MIXED, [1])
    assert contents(path) == before


def export_and_die(path, owner, method, calls):
    """Export with gain 2, and be killed just after so many calls of a method."""
    owners = {"slabs": row_sorter.RowSorter, "target": model.TargetMeasurementSet}
    owner = (owners | {"table": table, "path": Path})[owner]
    row_sorter.SLAB_SAMPLES = 1000
    predicted = predictions(path, gain=2)
    die_after(owner, method, calls)
    write_model_column(path, predicted)


def kill_an_export(*arguments):
    child = multiprocessing.get_context("spawn").Process(target=export_and_die, args=arguments)
    child.start()
    child.join()
    assert child.exitcode == -signal.SIGKILL


@pytest.mark.parametrize("earlier", [False, True])
@pytest.mark.parametrize(
    ("moment", "finished"),
    [
        (("slabs", "add", 1), False),
        (("target", "add_column", 1), False),
        (("target", "fill", 3), False),
        (("table", "flush", 1), False),
        (("table", "renamecol", 1), False),
        (("path", "replace", 4), False),  # the column's three files, and table.dat as it was
        (("path", "replace", 5), True),
    ],
)
def test_a_killed_export_is_all_or_nothing(tmp_path, earlier, moment, finished):
    path = build(tmp_path / "a.ms", MIXED)
    columns, folders = contents(path)
    fingerprint = MeasurementSet(path).fingerprint
    if earlier:
        write_model_column(path, predictions(path))
    kill_an_export(path, *moment)

    if finished or earlier:
        assert_model(path, MIXED, [2 if finished else 1])
    else:
        assert "MODEL_DATA" not in contents(path)[0]
    assert MeasurementSet(path).fingerprint == fingerprint

    write_model_column(path, predictions(path, gain=3))
    assert_model(path, MIXED, [3])
    assert contents(path) == (columns | {"MODEL_DATA"}, folders)


@pytest.mark.parametrize(
    ("moment", "gain"), [(("table", "removecols", 1), 1), (("path", "replace", 5), 2)]
)
def test_a_kill_while_the_old_column_is_removed_leaves_a_set_that_opens(tmp_path, moment, gain):
    path = build(tmp_path / "a.ms", MIXED)
    predicted = predictions(path)
    write_model_column(path, predicted)
    before = contents(path), count_files(path)
    kill_an_export(path, *moment)
    assert_model(path, MIXED, [gain])
    write_model_column(path, predicted)
    assert_model(path, MIXED, [1])
    assert (contents(path), count_files(path)) == before


def test_ctrl_c_between_the_two_renames_keeps_the_earlier_model(tmp_path, monkeypatch):
    path = build(tmp_path / "a.ms")
    write_model_column(path, predictions(path))
    rename = table.renamecol

    def interrupted(main, old, new):
        rename(main, old, new)
        if old == "MODEL_DATA":
            raise KeyboardInterrupt

    monkeypatch.setattr(table, "renamecol", interrupted)
    with pytest.raises(KeyboardInterrupt):
        write_model_column(path, predictions(path, gain=2))
    assert_model(path, [PLAIN], [1])


def test_a_reference_to_another_set_is_read_but_not_written(tmp_path):
    with table(str(build(tmp_path / "a.ms")), ack=False) as main:
        main.selectrows(np.arange(10, 60)).copy(str(tmp_path / "part.ms")).close()
    predicted = predictions(tmp_path / "part.ms")
    assert sum(values.size for _, values in predicted) == 50 * 6
    with pytest.raises(BadInputError, match="deep copy"):
        write_model_column(tmp_path / "part.ms", predicted)


def test_a_set_is_written_through_a_relative_link(tmp_path, monkeypatch):
    (tmp_path / "link.ms").symlink_to(build(tmp_path / "a.ms"))
    monkeypatch.chdir(tmp_path)
    write_model_column("link.ms/", predictions("link.ms/"))
    assert_model(tmp_path / "a.ms", [PLAIN], [1])


@pytest.mark.parametrize("earlier", ["none", "fixed", "shapeless"])
@pytest.mark.parametrize("windows", [1, 2])
def test_casacore_reads_and_changes_a_column_of_many_tiles(tmp_path, earlier, windows):
    """Its 13 MB end within a tile, and no row of 32,032 bytes ends with a page."""
    setups = [Setup(np.linspace(1e9, 2e9, 1001) + 1e9 * each) for each in range(windows)]
    path = build(tmp_path / "a.ms", setups, rows=410, fields=2, blemished=False)
    if earlier != "none":
        shape = [1001, 4] if earlier == "fixed" else []
        with edit(path) as main:
            column = makearrcoldesc("MODEL_DATA", 0j, ndim=2, shape=shape, valuetype="complex")
            main.addcols(maketabdesc(column))
            main.putcol("MODEL_DATA", np.zeros((410, 1001, 4), np.complex64))
    write_model_column(path, predictions(path, gain=2, field=1))
    assert_model(path, setups, [0, 2], unpredicted=int(earlier == "none"))
    with edit(path) as main:
        before = main.getcol("MODEL_DATA")
        main.putcell("MODEL_DATA", 409, 2 * before[409])
        main.addrows(30)
        main.putcol("MODEL_DATA", before[:30], 410, 30)
    with table(str(path), ack=False) as main:
        expected = np.concatenate([before[:409], 2 * before[409:], before[:30]])
        np.testing.assert_array_equal(main.getcol("MODEL_DATA"), expected)
