"""Reading tiled columns past casacore, and gathering a dump that is too large to stage."""

import os
import tracemalloc
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import psutil
import pytest
from casacore.tables import makearrcoldesc, maketabdesc, table

from skyfacet.data import ordering
from skyfacet.errors import BadInputError
from skyfacet.formats import sorting, staging
from skyfacet.formats.archive import LABEL, Field, ScatteredReads, VisibilityReader
from skyfacet.formats.correlations import SpectralSetup
from skyfacet.formats.ms import MeasurementSet, tiles, write_simulation
from skyfacet.simulate import Simulation
from tests.support.encoded_chunks import encoded
from tests.support.measurement_sets import all_chunks

KINDS = {"complex": np.complex64, "float": np.float32, "boolean": bool}
ROWS, CHANNELS = 23, 37


def tiled_table(path, correlations, tile, manager="TiledShapeStMan", order=range(ROWS), **options):
    rng, shape = np.random.default_rng(2), (CHANNELS, correlations)
    fixed = shape if manager == "TiledColumnStMan" else []
    columns = [makearrcoldesc(kind, 0, ndim=2, shape=fixed, valuetype=kind) for kind in KINDS]
    spec = {"DEFAULTTILESHAPE": np.array(tile, np.int32)}
    managers = {
        f"*{number}": {"TYPE": manager, "NAME": kind, "SPEC": spec, "COLUMNS": [kind]}
        for number, kind in enumerate(KINDS, start=1)
    }
    made = table(str(path), maketabdesc(columns), ROWS, dminfo=managers, ack=False, **options)
    for kind, dtype in KINDS.items():
        for row in order:
            made.putcell(
                kind, row, (rng.normal(size=shape) * (rng.random(shape) < 0.5)).astype(dtype)
            )
    made.flush()
    return made


@pytest.mark.parametrize("manager", ["TiledShapeStMan", "TiledColumnStMan"])
@pytest.mark.parametrize("tile", [(4, 37, 5), (2, 37, 1), (1, 10, 7), (4, 64, 100), (3, 9, 3)])
def test_any_rows_and_channels_are_as_casacore_gives_them(tmp_path, manager, tile):
    with tiled_table(tmp_path / "t", tile[0], tile, manager) as main:
        found = tiles.find_tiled_columns(main, KINDS)
        assert list(found) == list(KINDS)
        for name, column in found.items():
            for rows in (np.arange(ROWS), np.array([1, 8, 22])):
                for channels in (range(CHANNELS), range(3, 31), range(36, 37)):
                    expected = main.getcol(name)[rows][:, channels]
                    np.testing.assert_array_equal(column.read(rows, channels), expected)


@pytest.mark.parametrize(
    "oddity",
    [
        {"order": [0, 2, 1, *range(3, ROWS)]},  # in rows that are not compared with casacore's
        {"order": range(ROWS - 1)},
        {"tile": (2, 37, 5)},
        {"endian": "big"},
    ],
)
def test_other_layouts_are_left_to_casacore(tmp_path, oddity):
    with tiled_table(tmp_path / "t", 4, **({"tile": (4, 37, 5)} | oddity)) as main:
        assert not tiles.find_tiled_columns(main, KINDS)


def test_a_selection_of_rows_is_left_to_casacore(tmp_path):
    with tiled_table(tmp_path / "t", 4, (4, 37, 5)) as main:
        assert not tiles.find_tiled_columns(main.selectrows([0, 2, 1, *range(3, ROWS)]), KINDS)


def test_a_file_that_is_cut_short_later_is_refused(tmp_path):
    with tiled_table(tmp_path / "t", 4, (4, 37, 5)) as main:
        column = tiles.find_tiled_columns(main, KINDS)["complex"]
    os.truncate(column.path, column.bytes_before(20) + 100)
    with pytest.raises(BadInputError, match="truncated"):
        column.read(np.array([20]), range(CHANNELS))


@pytest.mark.parametrize("way", ["gathered", "gathered from disk", "staged", "staged by band"])
def test_dumps_of_any_size_are_cut_as_the_simulator_cuts_them(tmp_path, monkeypatch, way):
    """A dump is here 20 times what may be staged, and 50 times what a process may hold."""
    dump, staged, held = 1770 * 1200, [], []
    monkeypatch.setattr(ordering, "MAX_BLOCK_SAMPLES", dump // 20)
    monkeypatch.setattr(ordering, "max_group_rows", lambda *_: 100)
    monkeypatch.setattr(sorting, "STAGED_SAMPLES", dump // 20)
    monkeypatch.setattr(sorting, "PART_SAMPLES", dump // 100)
    monkeypatch.setattr(sorting, "BUNDLE_SAMPLES", dump // 50)
    monkeypatch.setattr(sorting, "_EFFICIENT_READ_BYTES", 1 if "disk" in way else 2**30)
    if way != "gathered":
        monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=0))
    simulation = Simulation("cored", 1, antennas=60, dumps=2, channels=1200, size=256)
    write_simulation(simulation, tmp_path / "a.ms")
    source = MeasurementSet(tmp_path / "a.ms")
    if way == "staged by band":
        monkeypatch.setattr(type(source._archive), "channels_read_together", lambda *_: 16)
    for lot in source.stage():
        sizes = [bundle.load().visibilities.size for bundle in lot["I"]]
        held += sizes
        staged += [sum(sizes)] * (lot["I"][0].load.func is staging.load_stretches)
    assert bool(staged) == way.startswith("staged")
    assert max(staged, default=0) <= dump // 20 and max(held) <= dump // 25
    assert source.chunk_count == simulation.chunk_count
    for index, chunk in enumerate(all_chunks(source)):
        made = simulation.chunk(index)
        made.visibilities[np.broadcast_to(made.weights == 0, made.sampling.shape)] = 0
        weights = np.broadcast_to(chunk.weights, made.weights.shape)  # ingest narrows equal ones
        assert encoded(replace(chunk, weights=weights)) == encoded(made)


class TrueDump(VisibilityReader):
    """One dump of the users' run, 1.5 TB as a Measurement Set, whose samples are made on demand."""

    path, column, probe_runs = Path("true.ms"), "DATA", 2

    def __init__(self, simulation):
        self._simulation, self._rows = simulation, simulation.tracks.rows
        self.setups = {0: SpectralSetup(simulation.contents.windows[0], ("XX", "YY"))}
        self.row_counts = {0: self._rows}

    def field(self):
        return Field("true", (0, 0), "J2000", "", self._simulation.contents.antennas, ())

    def segments(self, setup):
        return [range(self._rows)]

    def rows(self, setup, span):
        return np.arange(span.start, span.stop)

    def uvw(self, setup, rows):
        return self._simulation.tracks.uvw(rows)

    def times(self, setup, rows):
        return np.zeros(len(rows))

    def labels(self, setup, rows):
        return np.zeros(len(rows), LABEL)

    def samples(self, setup, rows, excluded, stokes, channels):
        shape = len(rows), len(self._simulation.frequencies[channels])
        return [(np.zeros(shape, np.complex64), np.ones(shape, np.float32)) for _ in stokes]

    def scattered_reads(self, setup):
        return ScatteredReads(row_bytes=776_000, contiguous_bytes=512_000)


def test_a_true_dump_is_ordered_whole_in_little_memory():
    simulation = Simulation("karoo", 1, dumps=1)
    tracemalloc.start()
    try:
        [lot] = sorting.ChunkedFile(TrueDump(simulation)).stage()
        first, chunk = next(max(lot["I"], key=lambda each: len(each.load.args[2])).read())
        _, peak = tracemalloc.get_traced_memory()
    finally:
        tracemalloc.stop()
    assert peak < 250 * simulation.tracks.rows
    indices = sorted(index for bundle in lot["I"] for index in bundle.indices)
    assert indices == list(range(simulation.chunk_count))
    assert np.array_equal(chunk.sampling.rows, simulation.sampling(first).rows)
