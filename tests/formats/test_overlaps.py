"""Rows that are repeated are refused, and files that only follow each other are not."""

import os
import subprocess
import sys

import numpy as np
import pytest
from casacore.tables import table

from skyfacet.client.ingest import open_files
from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError
from skyfacet.formats import repeats, sorting
from skyfacet.formats.recordings import open_chunked_file
from tests.support.measurement_sets import PLAIN, Setup, build, edit

OPEN_IN_FORKS = """
import os, sys
from skyfacet.client import ingest, parallel
from skyfacet.data.selection import Selection
from skyfacet.formats import archive
archive.ROWS_AT_ONCE, forks = 7, []
os.register_at_fork(after_in_parent=lambda: forks.append(1))
ingest.opening.usable_cores = lambda: 3
parallel.allow_forking()
[file] = ingest.open_files([sys.argv[1]], field=1, processes=3, wanted=Selection(independent=True))
print(len(forks), file.fingerprint, file.repeated_row, file.chunk_count)
"""


@pytest.mark.parametrize("kept", [2**18, 30])
def test_a_set_that_was_concatenated_from_overlapping_parts_is_refused(tmp_path, monkeypatch, kept):
    monkeypatch.setattr(repeats, "_MAX_ROWS", kept)
    with table(str(build(tmp_path / "a.ms", blemished=False)), ack=False) as main:
        main.selectrows(np.r_[:80, 50:120]).copy(str(path := tmp_path / "b.ms"), deep=True).close()
    with pytest.raises(BadInputError, match="repeats rows"):
        open_files([path])
    assert open_files([path], wanted=Selection(independent=True))
    with edit(path) as main:
        main.putcol("FLAG", np.ones((30, 6, 4), bool), 80, 30)
    assert open_files([path])


@pytest.mark.parametrize("differs", ["DATA", "WEIGHT"])
def test_combined_windows_may_leave_two_measurements_under_one_label(tmp_path, differs):
    with edit(path := build(tmp_path / "a.ms", blemished=False)) as main:
        main.copyrows(main, nrow=30)
        main.putcol(differs, 2 * main.getcol(differs, 120), 120)
    assert open_files([path])[0].visibilities == 150 * 6


@pytest.mark.parametrize("row", [0, 31, 62, 119])
def test_one_repeated_row_is_found_among_more_than_memory_holds(tmp_path, monkeypatch, row):
    monkeypatch.setattr(repeats, "_MAX_ROWS", 7)
    monkeypatch.setattr(sorting, "MAX_SORTED_ROWS", 25)
    path = build(tmp_path / "a.ms", blemished=False)
    assert open_chunked_file(path).repeated_row is None
    with edit(path) as main:
        main.copyrows(main, startrowin=row, nrow=1)
    assert open_chunked_file(path).repeated_row == 120


def test_a_repeat_is_found_among_many_other_measurements_under_the_same_labels(tmp_path):
    with edit(path := build(tmp_path / "a.ms", blemished=False)) as main:
        for copy in (1, 2):
            main.copyrows(main, nrow=120)
            main.putcol("DATA", (1 + copy) * main.getcol("DATA", 0, 120), 120 * copy)
        main.copyrows(main, startrowin=31, nrow=1)
    assert open_chunked_file(path).repeated_row == 360


def test_a_scan_whose_last_average_is_short_does_not_overlap_the_next(tmp_path):
    def scan(*edges):
        with edit(path := build(tmp_path / f"{edges[0]}.ms", rows=4, blemished=False)) as main:
            main.putcol("ANTENNA2", np.ones(4, int))
            main.putcol("TIME", 5e9 + np.add(edges[1:], edges[:-1]) / 2)
            main.putcol("INTERVAL", np.diff(edges).astype(float))
        return open_chunked_file(path).description_among(2)

    first = scan(0, 30, 60, 90, 100)
    assert len(first.merged(scan(100, 130, 160, 190, 200))[0].contents.dumps) == 8
    with pytest.raises(BadInputError, match="counted twice"):
        first.merged(scan(95, 125, 155, 185, 200))


def test_a_set_that_forks_open_in_pieces_is_cut_and_checked_as_by_one_process(tmp_path):
    setups = [Setup(PLAIN.frequencies + 1e9 * n) for n in range(2)]
    with edit(path := build(tmp_path / "a.ms", setups, fields=2, blemished=False)) as main:
        main.copyrows(main, startrowin=int(np.flatnonzero(main.getcol("FIELD_ID"))[3]), nrow=1)
    alone = open_chunked_file(path, field=1)
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}  # or it has threads, and cannot fork

    said = subprocess.check_output([sys.executable, "-c", OPEN_IN_FORKS, path], env=environment)

    assert said.decode().split() == ["3", alone.fingerprint, "120", str(alone.chunk_count)]
