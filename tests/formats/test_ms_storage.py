"""Columns that casacore gives only in order, or a cell at a time, serve as plain ones do."""

import pickle
import shutil

import numpy as np
import pytest
from casacore.tables import makearrcoldesc, maketabdesc

from skyfacet.errors import BadInputError
from skyfacet.formats import sorting
from skyfacet.formats.ms import (
    MeasurementSet,
    reading,
    tables,
    write_corrected_column,
    write_corrected_copy,
    write_model_column,
)
from skyfacet.formats.ms.ownership import checksum
from tests.formats.test_ms_corrected import correction
from tests.formats.test_ms_model import predictions
from tests.support.measurement_sets import PLAIN, Setup, all_chunks, build, edit, store_cells

SETUPS = Setup(PLAIN.frequencies, spectrum=0.5), Setup(np.linspace(2e9, 2.1e9, 9), "RR LL", 1)
MANAGERS = {
    "SiscoStMan": ["DATA"],
    "TiledCellStMan": ["DATA", "FLAG", "WEIGHT_SPECTRUM", "WEIGHT"],
}


@pytest.fixture(params=MANAGERS)
def twins(request, tmp_path):
    """A plain set of two fields and two windows, and a copy whose columns have another manager."""
    plain = build(tmp_path / "plain.ms", SETUPS, fields=2)
    for name in "MODEL_DATA", "CORRECTED_DATA":
        store_cells(plain, name, "StandardStMan")
    other = shutil.copytree(plain, tmp_path / "other.ms")
    for name in "MODEL_DATA", "CORRECTED_DATA", *MANAGERS[request.param]:
        store_cells(other, name, request.param, source=name)
    return plain, other


def assert_same_chunks(one, other):
    for ours, theirs in zip(all_chunks(one), all_chunks(other), strict=True):
        np.testing.assert_array_equal(ours.visibilities, theirs.visibilities)
        np.testing.assert_array_equal(ours.weights, theirs.weights)


def checksums(path, names):
    with edit(path) as main:
        return [checksum(main, name) for name in names]


@pytest.mark.parametrize("has_room", [True, False])
def test_they_are_ingested(twins, monkeypatch, has_room):
    monkeypatch.setattr(reading, "has_room_for", lambda _: has_room)
    plain, other = (MeasurementSet(each, field=1) for each in twins)
    assert plain.fingerprint == other.fingerprint
    assert_same_chunks(plain, pickle.loads(pickle.dumps(other)))
    parts = []
    for archive in (reading.MainTable(each, "DATA", 1) for each in twins):
        with archive.any_order():
            parts.append(archive.read(1, archive.rows(1, range(120)), "V", slice(2, 7))[1])
    np.testing.assert_array_equal(*parts)


def test_they_are_replaced_and_another_programs_values_are_kept(twins):
    [data] = checksums(twins[0], ["DATA"])
    for path in twins:
        write_model_column(path, predictions(path, field=1))
        write_corrected_copy(path, path.with_suffix(".copy"), correction(path, 2, field=1))
        write_corrected_column(path, correction(path, 2, field=1), write_flags=True)
        assert checksums(path, ["DATA", "SKYFACET_ORIGINAL_CORRECTED_DATA"]) == [data, data]
    written = ["MODEL_DATA", "CORRECTED_DATA", "FLAG"]
    assert checksums(twins[0], written) == checksums(twins[1], written)
    copied = (checksums(e.with_suffix(".copy"), ["DATA", "FLAG", "WEIGHT_SPECTRUM"]) for e in twins)
    assert next(copied) == next(copied)


@pytest.mark.parametrize("rows", [0, 30])
def test_a_sisco_column_that_was_not_filled_is_replaced_but_not_ingested(tmp_path, rows):
    with edit(path := build(tmp_path / "a.ms")) as main:
        described = makearrcoldesc("CORRECTED_DATA", 0j, ndim=2, valuetype="complex")
        main.addcols(maketabdesc(described), {"TYPE": "SiscoStMan", "NAME": "s", "SPEC": {}})
        data = main.getcol("DATA")
        for row in range(rows):
            main.putcell("CORRECTED_DATA", row, data[row])
    with pytest.raises(BadInputError, match="is empty in some rows"):
        MeasurementSet(path, "CORRECTED_DATA")
    kept = write_corrected_column(path, correction(path, 2)).kept
    with edit(path) as main:
        np.testing.assert_array_equal(main.getcol(kept)[:rows], data[:rows])


def test_an_ingest_goes_through_a_sisco_column_only_once(tmp_path, monkeypatch):
    store_cells(path := build(tmp_path / "a.ms", SETUPS), "DATA", "SiscoStMan")
    monkeypatch.setattr(sorting, "PART_SAMPLES", 100)
    reads = []

    def count_calls_of(name):
        def counted(table, column, *others):
            reads.extend([(name, others[:1])] * (column == "DATA"))
            return read(table, column, *others)

        read = getattr(tables.Table, name)
        monkeypatch.setattr(tables.Table, name, counted)

    for name in "getcell", "getcol", "getcolnp", "getcolslicenp":
        count_calls_of(name)
    assert list(all_chunks(MeasurementSet(path)))
    assert reads == [("getcell", (row,)) for row in range(120)]


def test_the_rows_of_all_windows_are_found_in_one_reading(tmp_path, monkeypatch):
    setups = [Setup(PLAIN.frequencies + 1e9 * n) for n in range(8)]
    with edit(path := build(tmp_path / "a.ms", setups, fields=2)) as main:
        keys, fields = main.getcol("DATA_DESC_ID"), main.getcol("FIELD_ID")
    monkeypatch.setattr(reading, "segments", lambda main: tables.segments(main, 7))
    archive, counts = reading.MainTable(path, "DATA", 1), []

    def counted(main, name, rows):
        counts.append(len(rows) * (name == "DATA_DESC_ID"))
        return tables.read_column(main, name, rows)

    monkeypatch.setattr(reading, "read_column", counted)
    for key in archive.setups:
        for span in range(120), range(10, 45), range(3, 4):
            wanted = [row for row in span if (keys[row], fields[row]) == (key, 1)]
            assert archive.rows(key, span).tolist() == wanted
    assert sum(counts) == 120
