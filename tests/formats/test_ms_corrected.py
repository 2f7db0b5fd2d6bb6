"""A column of corrected data, checked one sample at a time, beside which nothing else changes."""

import multiprocessing
import signal
from contextlib import nullcontext
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from casacore.tables import table, taql

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import (
    Correction,
    MeasurementSet,
    row_sorter,
    write_corrected_column,
)
from skyfacet.formats.ms import corrected as module
from tests.support.dying import die_after
from tests.support.export_trial import contents
from tests.support.measurement_sets import PLAIN, Setup, all_chunks, build, edit
from tests.support.wsclean import column as read

MIXED = [
    Setup(np.geomspace(1.7e9, 0.9e9, 70), "YY XY XX YX", spectrum=0.5),
    Setup(np.array([1e9, 2e9]), "LL RR"),
]
WIDE = Setup(np.linspace(1e9, 2e9, 130), spectrum=1)


def factor(level, time, frequency, second_antenna):
    """1 / (g_p conj(g_q)), which is 0 for antenna `level`."""
    return (second_antenna != level) * level * frequency / 1e9 * np.exp(1j * (time - 5e9))


def correction(path, level, field=None, column="CORRECTED_DATA", source="DATA", **others):
    def gains(where):
        rows = where.times[:, None], where.frequencies, where.antennas[:, 1:]
        return factor(level, *rows).astype(np.complex64)

    chunks = all_chunks(MeasurementSet(path, source, field))
    ingested = max(chunks, key=lambda chunk: chunk.weight_sum)
    return Correction(column, ingested, gains=gains if level else None, **others)


def cells(path, column="DATA"):
    """For each row, what another program would take as its data, weights and flags."""
    with table(str(path), ack=False) as main:
        found = []
        for row in range(main.nrows()):
            data, weights = main.getcell(column, row), main.getcell("WEIGHT", row)
            if "WEIGHT_SPECTRUM" in main.colnames() and main.iscelldefined("WEIGHT_SPECTRUM", row):
                weights = main.getcell("WEIGHT_SPECTRUM", row)
            found.append((data, np.broadcast_to(weights, data.shape), main.getcell("FLAG", row)))
        return found


def expected(path, setups, originals, levels):
    """Each row's corrected data, their factors, and whether it has no gain.

    `levels` gives the gains of each field, or 0 if it has none.
    """
    with table(str(path), ack=False) as main:
        names = "FIELD_ID", "DATA_DESC_ID", "TIME", "ANTENNA2"
        labels = zip(*map(main.getcol, names), strict=True)
    for (field, key, time, antenna), (data, *_) in zip(labels, originals, strict=True):
        frequencies, lacking = setups[key].frequencies[:, None], 0 < levels[field] == antenna
        scale = factor(levels[field], time, frequencies, antenna)
        scale = 1 if lacking or not levels[field] else scale
        with np.errstate(invalid="ignore"):
            corrected = data * (np.nan if lacking else scale)
        yield corrected, scale, lacking


def assert_corrected(path, setups, originals, levels, flagged=()):
    """The weights and flags are the originals, but that the `flagged` second antennas are."""
    wanted, found = expected(path, setups, originals, levels), cells(path, "CORRECTED_DATA")
    added = np.isin(read(path, "ANTENNA2"), flagged)
    for (data, *_), old, new, is_added in zip(wanted, originals, found, added, strict=True):
        finite = np.isfinite(data)
        np.testing.assert_allclose(new[0][finite], data[finite], rtol=1e-6)
        assert not np.isfinite(new[0][~finite]).any()
        np.testing.assert_array_equal(new[1], old[1])
        np.testing.assert_array_equal(new[2], old[2] | is_added)


@pytest.mark.parametrize(
    ("setups", "manager"),
    [([PLAIN], "StandardStMan"), (MIXED, "TiledShapeStMan"), ([WIDE], "TiledColumnStMan")],
)
def test_an_export_changes_nothing_but_its_column(tmp_path, monkeypatch, setups, manager):
    monkeypatch.setattr(row_sorter, "SLAB_SAMPLES", 4000)
    path = build(tmp_path / "a.ms", setups, fields=2, manager=manager)
    originals, before, file = cells(path), contents(path), MeasurementSet(path, field=0)
    fingerprint, version = file.fingerprint, file.version()
    for field, level, levels in [(0, 2, [2, 0]), (0, 2, [2, 0]), (1, 3, [2, 3]), (0, 5, [5, 3])]:
        report = write_corrected_column(path, correction(path, level, field))
        lacking = (read(path, "ANTENNA2") == level) & (read(path, "FIELD_ID") == field)
        rows = np.flatnonzero(lacking & ~read(path, "FLAG_ROW"))
        assert report.blanked == sum(np.count_nonzero(~originals[row][2]) for row in rows)
        assert report.source == "DATA" and 0 < report.blanked < report.usable / 4
        assert_corrected(path, setups, originals, levels)
        assert contents(path, "^CORRECTED_DATA") == before and list(tmp_path.iterdir()) == [path]
        file = MeasurementSet(path, field=0)
        assert (file.fingerprint, file.version()) == (fingerprint, version)


def flag_versions(path):
    """The flags of each row, in each version that CASA's flagmanager would list."""
    listed, found = Path(f"{path}.flagversions", "FLAG_VERSION_LIST"), {}
    for line in listed.read_text().splitlines() if listed.exists() else ():
        name = line.split(" : ")[0]
        with table(str(listed.with_name(f"flags.{name}")), ack=False) as saved:
            np.testing.assert_array_equal(saved.getcol("FLAG_ROW"), read(path, "FLAG_ROW"))
            found[name] = [saved.getcell("FLAG", row) for row in range(saved.nrows())]
    return found


@pytest.mark.parametrize("setups", [[PLAIN], MIXED])
def test_flags_are_only_ever_added_and_a_version_is_saved_first(tmp_path, setups):
    path = build(tmp_path / "a.ms", setups)
    originals, saved = cells(path), {}
    for number, level in enumerate((2, 3), start=1):
        saved[f"skyfacet_{number}"] = [flags for *_, flags in cells(path)]
        report = write_corrected_column(path, correction(path, level), write_flags=True)
        assert report.flag_version == f"skyfacet_{number}"
        np.testing.assert_equal(flag_versions(path), saved)
        taql(f"update {path} set FLAG = True where ANTENNA2 == 7").close()
    assert_corrected(path, setups, originals, [3], flagged=[2, 3, 7])


def test_no_flag_is_added_unless_a_version_can_be_saved(tmp_path):
    before = contents(path := build(tmp_path / "a.ms"))
    Path(f"{path}.flagversions").touch()
    with pytest.raises(BadInputError, match="cannot be saved"):
        write_corrected_column(path, correction(path, 2), write_flags=True)
    assert contents(path) == before


def test_a_residual_loses_the_model_in_the_parallel_hands_alone(tmp_path):
    path = build(tmp_path / "a.ms", MIXED, blemished=False)
    predicted = [
        (chunk.sampling, (chunk.sampling.rows[:, None] + 1j * chunk.sampling.frequencies / 1e9))
        for chunk in all_chunks(MeasurementSet(path))
    ]
    write_corrected_column(path, correction(path, 2))
    write_corrected_column(path, correction(path, 2, column="RESIDUAL_DATA"), predicted)
    with table(str(path), ack=False) as main:
        for row, key in enumerate(main.getcol("DATA_DESC_ID")):
            wanted = main.getcell("CORRECTED_DATA", row).astype(complex)
            wanted[:, MIXED[key].hands] -= row + 1j * MIXED[key].frequencies[:, None] / 1e9
            np.testing.assert_allclose(main.getcell("RESIDUAL_DATA", row), wanted, atol=3e-5)
    with pytest.raises(BadInputError, match="more samples"):
        write_corrected_column(path, correction(path, 3), predicted[1:])


@pytest.mark.parametrize("is_copied", [False, True])
def test_samples_that_were_left_uncorrected_are_never_read_as_corrected(tmp_path, is_copied):
    path = build(tmp_path / "a.ms", blemished=False)
    write_corrected_column(path, correction(path, 2))
    write_corrected_column(path, correction(path, 3, column="OTHER"))
    if is_copied:
        with edit(path) as main, main.query("ANTENNA2 != 4") as some:
            some.copy(str(path := tmp_path / "b.ms"), deep=True).close()
    for name, lacking in {"CORRECTED_DATA": 2, "OTHER": 3, "DATA": -1}.items():
        for chunk in all_chunks(MeasurementSet(path, name)):
            has_gains = chunk.sampling.antennas[:, 1] != lacking
            np.testing.assert_array_equal(chunk.weights.any(axis=1), has_gains)


def test_a_residual_keeps_its_weights_and_its_outliers_through_the_next_export(tmp_path):
    path = build(tmp_path / "a.ms", blemished=False)
    [chunk] = all_chunks(MeasurementSet(path))
    is_outlier = np.broadcast_to(chunk.sampling.rows[:, None] % 5 == 0, chunk.sampling.shape)
    predicted = [(chunk.sampling, np.where(is_outlier, np.nan, 1).astype(np.complex64))]
    write_corrected_column(path, correction(path, 0, column="LEFT"), predicted)
    write_corrected_column(path, correction(path, 2))
    [left] = all_chunks(MeasurementSet(path, "LEFT"))
    np.testing.assert_array_equal(*np.broadcast_arrays(left.weights, chunk.weights * ~is_outlier))


def test_a_residual_of_corrected_data_keeps_their_weights_and_flags(tmp_path):
    path = build(tmp_path / "a.ms", MIXED, blemished=False)
    write_corrected_column(path, correction(path, 2))
    corrected = cells(path, "CORRECTED_DATA")
    write_corrected_column(path, correction(path, 0, None, "RESIDUAL_DATA", "CORRECTED_DATA"))
    np.testing.assert_equal(cells(path, "RESIDUAL_DATA"), corrected)


def test_what_would_lose_data_is_refused(tmp_path):
    path = build(tmp_path / "a.ms")
    originals, stale = cells(path), correction(path, 2)
    write_corrected_column(path, stale)
    for column in (
        "DATA",
        "FLAG",
        "WEIGHT_SPECTRUM",
        "SIGMA_SPECTRUM",
        "SKYFACET_ORIGINAL_FLAG",
        "a b",
    ):
        with pytest.raises(BadInputError, match="never written"):
            write_corrected_column(path, correction(path, 3, column=column))
    with pytest.raises(BadInputError, match="would be lost"):
        write_corrected_column(path, correction(path, 3, source="CORRECTED_DATA"))
    assert_corrected(path, [PLAIN], originals, [2])
    taql(f"update {path} set DATA = 2 * DATA").close()
    with pytest.raises(BadInputError, match="No column"):
        write_corrected_column(path, stale)


def export_and_die(path, owner, method, calls):
    """Export with flags and the gains of level 3, and be killed after so many calls of a method."""
    owner = {"writer": module, "table": table, "path": Path}[owner]
    wanted = correction(path, 3)
    row_sorter.SLAB_SAMPLES = 1000
    die_after(owner, method, calls)
    write_corrected_column(path, wanted, write_flags=True)


@pytest.mark.parametrize("earlier", [0, 1, 2])  # after two, it replaces spare files
@pytest.mark.parametrize(
    ("moment", "finished"),
    [
        (("writer", "_put", 3), False),
        (("table", "flush", 1), False),  # of the saved flags
        (("table", "flush", 2), False),  # of the draft
        (("table", "renamecol", 2), False),
        (("table", "renamecol", 3), False),
        (("table", "renamecol", 4), False),
        (("path", "replace", 5), False),
        (("path", "replace", 7), False),  # the columns' files, and table.dat as it was
        (("path", "replace", 8), True),
    ],
)
def test_a_killed_export_changes_data_and_flags_together_or_not_at_all(
    tmp_path, earlier, moment, finished
):
    path = build(tmp_path / "a.ms", MIXED)
    originals, flagged = cells(path), [2] * bool(earlier) + [3] * finished
    for _ in range(earlier):
        write_corrected_column(path, correction(path, 2), write_flags=True)
    flags, names = [flags for *_, flags in cells(path)], sorted(path.iterdir())
    child = multiprocessing.get_context("spawn").Process(
        target=export_and_die, args=(path, *moment)
    )
    child.start()
    child.join()
    assert child.exitcode == -signal.SIGKILL

    if flagged:
        assert_corrected(path, MIXED, originals, flagged[-1:], flagged)
    else:
        np.testing.assert_equal(cells(path), originals)
    saved = [*flag_versions(path).values()][earlier:]
    np.testing.assert_equal(saved, [flags] if saved or finished else [])
    write_corrected_column(path, correction(path, 5), write_flags=True)
    assert_corrected(path, MIXED, originals, [5], [*flagged, 5])
    assert earlier < 2 or sorted(path.iterdir()) == names


@pytest.mark.parametrize("calls", range(1, 5))
def test_ctrl_c_among_the_renames_changes_nothing(tmp_path, monkeypatch, calls):
    path = build(tmp_path / "a.ms")
    originals, rename, countdown = cells(path), table.renamecol, iter(range(calls - 1, -99, -1))

    def interrupted(main, old, new):
        rename(main, old, new)
        if next(countdown) == 0:
            raise KeyboardInterrupt

    monkeypatch.setattr(table, "renamecol", interrupted)
    with pytest.raises(KeyboardInterrupt):
        write_corrected_column(path, correction(path, 2), write_flags=True)
    np.testing.assert_equal(cells(path), originals)
    with table(str(path), ack=False) as main:
        assert not [name for name in main.colnames() if name.startswith(("SKY", "CORR"))]


@pytest.mark.parametrize(
    ("ingested", "is_refused"),
    [
        (lambda names: names, False),
        (lambda names: [f"{each}_pad" for each in names], False),
        (lambda names: [*names, "idle"], False),
        (lambda names: [*names[:-2], *names[:-3:-1]], True),
        (lambda names: [f"{each}_pad" for each in names[1:]], True),
    ],
    ids=["same", "renamed", "one more at the end", "two swapped", "renamed and one dropped"],
)
def test_gains_are_written_only_where_antennas_have_their_numbers(tmp_path, ingested, is_refused):
    path = build(tmp_path / "a.ms")
    names = tuple(ingested(MeasurementSet(path).contents.antennas))
    with pytest.raises(BadInputError, match="numbers its") if is_refused else nullcontext():
        write_corrected_column(path, correction(path, 2, antennas=names))


@pytest.mark.parametrize(("column", "refusal"), [("ANTENNA2", "antennas"), ("TIME", "other times")])
def test_the_labels_of_every_chunk_are_compared_before_gains_are_written(tmp_path, column, refusal):
    path = build(tmp_path / "a.ms")
    chunks = all_chunks(source := MeasurementSet(path))
    wanted = correction(path, 2, antennas=source.contents.antennas, chunks=lambda: chunks)
    row, *others = wanted.ingested.sampling.rows
    kept = np.arange(1, 1 + len(others)), slice(None)
    with edit(path) as main:
        main.putcell(column, row, main.getcell(column, row) + 1)
    with pytest.raises(BadInputError, match=refusal):
        write_corrected_column(path, replace(wanted, ingested=wanted.ingested.take(*kept)))


def test_gains_are_not_written_to_rows_that_name_other_antennas(tmp_path):
    path = build(tmp_path / "a.ms")
    wanted = correction(path, 2, antennas=MeasurementSet(path).contents.antennas)
    with edit(path) as main:
        for end in ("ANTENNA1", "ANTENNA2"):
            main.putcol(end, len(wanted.antennas) - 1 - main.getcol(end))
    with pytest.raises(BadInputError, match="numbers its antennas otherwise"):
        write_corrected_column(path, wanted)
