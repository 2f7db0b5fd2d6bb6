"""Corrected data, weights and flags, checked one sample at a time."""

import json
import multiprocessing
import signal
from contextlib import nullcontext, suppress
from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from casacore.tables import table, taql

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import (
    Correction,
    MeasurementSet,
    model,
    superseded,
    write_corrected_column,
)
from skyfacet.formats.ms import corrected as module
from tests.support.dying import die_after
from tests.support.measurement_sets import PLAIN, Setup, all_chunks, build, edit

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


def assert_corrected(path, setups, originals, levels):
    """`levels` gives the gains of each field, or 0 if it has none."""
    with table(str(path), ack=False) as main:
        names = "FIELD_ID", "DATA_DESC_ID", "TIME", "ANTENNA2"
        labels = zip(*map(main.getcol, names), strict=True)
    found = cells(path, "CORRECTED_DATA")
    for (field, key, time, antenna), old, new in zip(labels, originals, found, strict=True):
        frequencies, lacking = setups[key].frequencies[:, None], 0 < levels[field] == antenna
        scale = factor(levels[field], time, frequencies, antenna)
        scale = 1 if lacking or not levels[field] else scale
        finite = np.isfinite(old[0])
        with np.errstate(invalid="ignore"):
            np.testing.assert_allclose(new[0][finite], (old[0] * scale)[finite], rtol=1e-6)
        assert not np.isfinite(new[0][~finite]).any()
        np.testing.assert_allclose(new[1], old[1] / np.abs(scale) ** 2, rtol=1e-6)
        np.testing.assert_array_equal(new[2], old[2] | lacking)


@pytest.mark.parametrize(
    ("setups", "manager"),
    [([PLAIN], "StandardStMan"), (MIXED, "TiledShapeStMan"), ([WIDE], "TiledColumnStMan")],
)
def test_every_export_starts_from_the_originals(tmp_path, monkeypatch, setups, manager):
    monkeypatch.setattr(model, "SLAB_SAMPLES", 4000)
    path = build(tmp_path / "a.ms", setups, fields=2, manager=manager)
    originals, fingerprint = cells(path), MeasurementSet(path, field=0).fingerprint
    for field, level, levels in [(0, 2, [2, 0]), (0, 2, [2, 0]), (1, 3, [2, 3]), (0, 5, [5, 3])]:
        report = write_corrected_column(path, correction(path, level, field))
        assert report.source == "DATA" and 0 < report.flagged < report.usable / 4
        assert_corrected(path, setups, originals, levels)
        assert MeasurementSet(path, field=0).fingerprint == fingerprint


def test_a_set_with_no_spectrum_of_weights_is_given_one_and_can_be_put_back(tmp_path):
    path = build(tmp_path / "a.ms")
    with edit(path) as main:
        main.removecols("WEIGHT_SPECTRUM")
    originals, fingerprint = cells(path), MeasurementSet(path).fingerprint
    for level in (2, 3):
        write_corrected_column(path, correction(path, level))
        assert_corrected(path, [PLAIN], originals, [level])
        assert MeasurementSet(path).fingerprint == fingerprint
    with table(str(path), ack=False) as main:
        kept = main.getcol("SKYFACET_ORIGINAL_FLAG")
    np.testing.assert_array_equal(kept, [flags for *_, flags in originals])


def test_flags_that_another_program_adds_later_are_kept(tmp_path):
    path = build(tmp_path / "a.ms")
    originals = cells(path)
    write_corrected_column(path, correction(path, 2))
    taql(f"update {path} set FLAG = True where ANTENNA2 == 7").close()
    with table(str(path), ack=False) as main:
        # The export's own flags can no longer be told from the other program's, so they stay too.
        for row in np.flatnonzero(np.isin(main.getcol("ANTENNA2"), [2, 7])):
            originals[row][2][:] = True
    write_corrected_column(path, correction(path, 3))
    assert_corrected(path, [PLAIN], originals, [3])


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


@pytest.mark.parametrize("column", ["CORRECTED_DATA", "RESIDUAL_DATA"])
def test_an_export_without_gains_takes_back_the_weights_and_flags_of_one_with(tmp_path, column):
    path = build(tmp_path / "a.ms", MIXED, blemished=False)
    originals = cells(path)
    write_corrected_column(path, correction(path, 2))
    report = write_corrected_column(path, correction(path, 0, column=column))
    np.testing.assert_equal(cells(path, column), originals)
    assert report.outdated == (() if column == "CORRECTED_DATA" else ("CORRECTED_DATA",))
    write_corrected_column(path, correction(path, 3))
    assert_corrected(path, MIXED, originals, [3])


@pytest.mark.parametrize("level", [0, 3])
def test_a_column_is_refused_while_another_export_has_taken_its_flags_back(tmp_path, level):
    path = build(tmp_path / "a.ms", fields=2, blemished=False)
    write_corrected_column(path, [correction(path, 2, field) for field in (0, 1)])
    for _ in range(2):
        write_corrected_column(path, correction(path, level, 0, "OTHER"))
        with pytest.raises(BadInputError, match="took back flags that CORRECTED_DATA needs"):
            MeasurementSet(path, "CORRECTED_DATA", 0)
    MeasurementSet(path, "CORRECTED_DATA", 1)
    MeasurementSet(path, "OTHER", 0)
    write_corrected_column(path, correction(path, 2, 0))
    MeasurementSet(path, "CORRECTED_DATA", 0)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/second-column-unflags-the-first.md"
)
@pytest.mark.parametrize("case", ["a copy of some rows", "an earlier version"])
def test_samples_that_were_left_uncorrected_are_never_read_as_corrected(tmp_path, case):
    path = build(tmp_path / "a.ms", blemished=False)
    write_corrected_column(path, correction(path, 2))
    write_corrected_column(path, correction(path, 3, column="OTHER"))
    with edit(path) as main:
        if case == "an earlier version":
            record = json.loads(main.getcolkeyword("SKYFACET_GAIN_FLAG", "SKYFACET_EXPORT"))
            del record["sources"]["0"]["outdated"]
            main.putcolkeyword("SKYFACET_GAIN_FLAG", "SKYFACET_EXPORT", json.dumps(record))
        else:
            with main.query("ANTENNA2 != 4") as some:
                some.copy(str(path := tmp_path / "b.ms"), deep=True).close()
    with suppress(BadInputError):
        for chunk in all_chunks(MeasurementSet(path, "CORRECTED_DATA")):
            assert not chunk.weights[chunk.sampling.antennas[:, 1] == 2].any()


@pytest.mark.parametrize(("first", "outdated"), [(2, ()), (20, ("CORRECTED_DATA",))])
def test_a_column_that_keeps_its_flags_is_read_and_named_if_its_weights_change(
    tmp_path, first, outdated
):
    path = build(tmp_path / "a.ms", blemished=False)
    write_corrected_column(path, correction(path, first))
    assert write_corrected_column(path, correction(path, 2, column="OTHER")).outdated == outdated
    MeasurementSet(path, "CORRECTED_DATA")


def test_a_column_whose_export_added_no_flags_loses_none(tmp_path):
    path = build(tmp_path / "a.ms", blemished=False)
    write_corrected_column(path, correction(path, 20))
    for level in (2, 20):
        write_corrected_column(path, correction(path, level, column="OTHER"))
    MeasurementSet(path, "CORRECTED_DATA")


def test_the_guides_commands_restore_weights_that_had_no_spectrum(tmp_path, monkeypatch):
    originals = cells(path := build(tmp_path / "obs.ms", MIXED, blemished=False))
    write_corrected_column(path, correction(path, 2))
    guide = (Path(__file__).parents[2] / "docs/exports.md").read_text()
    [commands] = [each for each in guide.split("```") if "!SKYFACET_GAIN_FLAG" in each]
    monkeypatch.chdir(tmp_path)
    exec(commands.removeprefix("python"), {})
    np.testing.assert_equal(cells(path), originals)


def test_a_residual_of_corrected_data_keeps_their_weights_and_flags(tmp_path):
    path = build(tmp_path / "a.ms", MIXED, blemished=False)
    write_corrected_column(path, correction(path, 2))
    corrected = cells(path, "CORRECTED_DATA")
    write_corrected_column(path, correction(path, 0, None, "RESIDUAL_DATA", "CORRECTED_DATA"))
    np.testing.assert_equal(cells(path, "RESIDUAL_DATA"), corrected)


def test_what_would_lose_data_or_scale_twice_is_refused(tmp_path):
    path = build(tmp_path / "a.ms")
    originals, stale = cells(path), correction(path, 2)
    write_corrected_column(path, stale)
    for column in ("DATA", "FLAG", "WEIGHT_SPECTRUM", "SKYFACET_ORIGINAL_FLAG", "a b"):
        with pytest.raises(BadInputError, match="never written"):
            write_corrected_column(path, correction(path, 3, column=column))
    with pytest.raises(BadInputError, match="would be lost"):
        write_corrected_column(path, correction(path, 3, source="CORRECTED_DATA"))
    with pytest.raises(BadInputError, match="scaled twice: calibrate DATA"):
        write_corrected_column(path, correction(path, 3, column="AGAIN", source="CORRECTED_DATA"))
    assert_corrected(path, [PLAIN], originals, [2])
    taql(f"update {path} set DATA = 2 * DATA").close()
    with pytest.raises(BadInputError, match="No column"):
        write_corrected_column(path, stale)


def export_and_die(path, owner, method, calls):
    """Export with the gains of level 3, and be killed just after so many calls of a method."""
    owner = {"writer": module._Writer, "table": table, "path": Path}[owner]
    wanted = correction(path, 3)
    if method == "replace" and not (path / superseded.LIST).exists():
        calls += 3  # a first export also adds the files of SKYFACET_PREVIOUS_FLAG
    model.SLAB_SAMPLES = 1000
    die_after(owner, method, calls)
    write_corrected_column(path, wanted)


@pytest.mark.parametrize("earlier", [False, True])
@pytest.mark.parametrize(
    ("moment", "finished"),
    [
        (("writer", "fill", 3), False),
        (("table", "flush", 1), False),
        (("table", "renamecol", 2), False),
        (("table", "renamecol", 5), False),
        (("path", "replace", 13), False),
        (("path", "replace", 15), False),  # the columns' files, and table.dat as it was
        (("path", "replace", 16), True),
    ],
)
def test_a_killed_export_changes_data_weights_and_flags_together_or_not_at_all(
    tmp_path, earlier, moment, finished
):
    path = build(tmp_path / "a.ms", MIXED)
    originals, fingerprint = cells(path), MeasurementSet(path).fingerprint
    if earlier:
        write_corrected_column(path, correction(path, 2))
    child = multiprocessing.get_context("spawn").Process(
        target=export_and_die, args=(path, *moment)
    )
    child.start()
    child.join()
    assert child.exitcode == -signal.SIGKILL

    if finished or earlier:
        assert_corrected(path, MIXED, originals, [3 if finished else 2])
    else:
        np.testing.assert_equal(cells(path), originals)
    assert MeasurementSet(path).fingerprint == fingerprint
    write_corrected_column(path, correction(path, 5))
    assert_corrected(path, MIXED, originals, [5])


@pytest.mark.parametrize("calls", range(1, 7))
def test_ctrl_c_among_the_renames_changes_nothing(tmp_path, monkeypatch, calls):
    path = build(tmp_path / "a.ms")
    originals, rename, countdown = cells(path), table.renamecol, iter(range(calls - 1, -99, -1))

    def interrupted(main, old, new):
        rename(main, old, new)
        if next(countdown) == 0:
            raise KeyboardInterrupt

    monkeypatch.setattr(table, "renamecol", interrupted)
    with pytest.raises(KeyboardInterrupt):
        write_corrected_column(path, correction(path, 2))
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
