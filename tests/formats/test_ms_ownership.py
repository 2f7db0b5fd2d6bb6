"""An export never loses another program's column, nor the one that was ingested."""

import dataclasses
import shutil

import numpy as np
import pytest
from casacore.tables import makearrcoldesc, makescacoldesc, maketabdesc, taql

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import (
    MeasurementSet,
    Origin,
    check_model_target,
    write_corrected_column,
    write_model_column,
)
from tests.formats.test_ms_corrected import correction
from tests.formats.test_ms_model import predictions
from tests.support.measurement_sets import PLAIN, Setup, all_chunks, build, edit
from tests.support.wsclean import column

WEIGHTED = Setup(PLAIN.frequencies, spectrum=1)


@pytest.fixture
def path(tmp_path):
    return build(tmp_path / "a.ms", [WEIGHTED], blemished=False)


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


@pytest.mark.parametrize("kind", ["", "as plain"])
def test_a_selection_of_an_exported_set_is_read_as_it_was_before(path, kind):
    before = weights_read(path)[column(path, "ANTENNA2") != 4]
    write_corrected_column(path, correction(path, 2))
    part = path.with_name("part.ms")
    taql(f"select from '{path}' where ANTENNA2 != 4 giving '{part}' {kind}").close()
    np.testing.assert_array_equal(weights_read(part), before)


@pytest.mark.parametrize("levels", [(3, 4), (0, 0)])
def test_fields_that_are_exported_together_get_what_each_would_alone(tmp_path, levels):
    path = build(tmp_path / "a.ms", [WEIGHTED], fields=3, blemished=False)
    fields = column(path, "FIELD_ID")
    alone = [shutil.copytree(path, tmp_path / f"{field}.ms") for field in (0, 1)]
    both = [correction(path, level, field) for field, level in enumerate(levels)]
    skies = [list(predictions(path, field=field)) for field in (0, 1)]
    write_corrected_column(path, both, skies[0] + skies[1], write_flags=True)
    for field, copy in enumerate(alone):
        write_corrected_column(copy, both[field], skies[field], write_flags=True)
        for name in ("CORRECTED_DATA", "WEIGHT_SPECTRUM", "FLAG"):
            rows = fields != 1 - field
            np.testing.assert_array_equal(column(path, name)[rows], column(copy, name)[rows])


def test_a_column_of_single_complex_numbers_is_no_data_column(path):
    with edit(path) as main:
        main.addcols(makescacoldesc("GAIN", 1j))
    write_corrected_column(path, correction(path, 2))
    assert column(path, "CORRECTED_DATA").any()


def test_a_column_that_another_program_has_rewritten_is_no_longer_ours(path):
    write_corrected_column(path, correction(path, 2))
    update(path, "CORRECTED_DATA = 5 * DATA where ROWID() == 77")
    theirs = column(path, "CORRECTED_DATA")
    report = write_corrected_column(path, correction(path, 3))
    np.testing.assert_array_equal(column(path, report.kept), theirs)
    MeasurementSet(path, report.kept)  # which is no reason to restore the set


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
