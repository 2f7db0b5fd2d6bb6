"""Measurement Sets built by hand, and their Stokes parameters worked out one sample at a time."""

import json
import math
import pickle
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from casacore.tables import default_ms, makearrcoldesc, maketabdesc, table

from skyfacet.formats.ms import superseded
from skyfacet.formats.ms.swap import manager_files

CODES = {"I": 1, "RR": 5, "RL": 6, "LR": 7, "LL": 8, "XX": 9, "XY": 10, "YX": 11, "YY": 12}
# From XX, YY = I +- Q and XY, YX = U +- iV; or RR, LL = I +- V and RL, LR = Q +- iU.
TERMS = {
    "I": {"XX": 0.5, "YY": 0.5, "RR": 0.5, "LL": 0.5, "I": 1},
    "Q": {"XX": 0.5, "YY": -0.5, "RL": 0.5, "LR": 0.5},
    "U": {"XY": 0.5, "YX": 0.5, "RL": -0.5j, "LR": 0.5j},
    "V": {"XY": -0.5j, "YX": 0.5j, "RR": 0.5, "LL": -0.5},
}


@dataclass(frozen=True)
class Setup:
    frequencies: np.ndarray
    correlations: str = "XX XY YX YY"
    spectrum: float = 0.0  # the share of rows that have a WEIGHT_SPECTRUM

    @property
    def hands(self):
        return list(self.terms("I"))

    def terms(self, stokes):
        """The factor of each correlation in a Stokes parameter, by its place."""
        names = self.correlations.split()
        return {i: TERMS[stokes][name] for i, name in enumerate(names) if name in TERMS[stokes]}


PLAIN = Setup(np.linspace(1e9, 1.1e9, 6))


def edit(path, subtable=""):
    return table(str(Path(path, subtable)), readonly=False, ack=False)


def count_files(path):
    """How many files a set has, but for those that are kept for programs which have it open."""
    listed = path / superseded.LIST
    kept = json.loads(listed.read_text()) if listed.exists() else {}
    with table(str(path), ack=False) as main:
        own = {file.name for name in main.colnames() for file in manager_files(main, name)}
    return sum(each.name in own or each.name not in kept for each in path.iterdir())


def build(path, setups=(PLAIN,), rows=120, fields=1, manager="StandardStMan", blemished=True):
    """Random data, with windows and fields interleaved at random."""
    rng = np.random.default_rng(1)
    cells = {"DATA": "complex", "FLAG": "boolean", "WEIGHT_SPECTRUM": "float"}
    fixed = [len(setups[0].frequencies), 4] if manager == "TiledColumnStMan" else []
    columns = [makearrcoldesc(n, 0, ndim=2, shape=fixed, valuetype=t) for n, t in cells.items()]
    tiles = {"DEFAULTTILESHAPE": np.array([4, 16, 8], np.int32)} if "Tiled" in manager else {}
    managers = {
        f"*{i}": {"TYPE": manager, "NAME": name, "SPEC": tiles, "COLUMNS": [name]}
        for i, name in enumerate(cells, start=1)
    }
    with default_ms(str(path), maketabdesc(columns), managers) as main:
        main.addrows(rows)
        main.putcol("TIME", 5e9 + np.arange(rows, dtype=float))
        main.putcol("UVW", rng.normal(size=(rows, 3)) * [300, 300, 30])
        main.putcol("FIELD_ID", rng.integers(fields, size=rows))
        main.putcol("DATA_DESC_ID", rng.integers(len(setups), size=rows))
        main.putcol("ANTENNA2", rng.integers(0 if blemished else 1, 9, size=rows))
        main.putcol("FLAG_ROW", rng.random(rows) < 0.1 * blemished)
        for row, description in enumerate(main.getcol("DATA_DESC_ID")):
            for name, value in _random_cells(rng, setups[description], blemished).items():
                main.putcell(name, row, value)
    _describe(path, setups, fields)
    return path


def store_cells(path, name, manager, source="DATA"):
    """Make or replace a column with a copy of another, in a manager that takes a cell at a time."""
    with edit(path) as main:
        rows = [row for row in range(main.nrows()) if main.iscelldefined(source, row)]
        cells, kind = [main.getcell(source, row) for row in rows], main.coldatatype(source)
        if name in main.colnames():
            main.removecols(name)
        tiles = {"DEFAULTTILESHAPE": np.full(cells[0].ndim, 4, np.int32)}
        settings = {"deflate_level": 1} if manager == "SiscoStMan" else tiles
        described = maketabdesc(makearrcoldesc(name, 0, ndim=cells[0].ndim, valuetype=kind))
        main.addcols(described, {"TYPE": manager, "NAME": f"{name}_cells", "SPEC": settings})
        for row, cell in zip(rows, cells, strict=True):
            main.putcell(name, row, cell)


def _random_cells(rng, setup, blemished):
    shape = len(setup.frequencies), len(setup.correlations.split())

    def spoil(values, bad):
        return np.where(rng.random(values.shape) < 0.04 * blemished, rng.choice(bad), values)

    data = rng.normal(size=shape) + 1j * rng.normal(size=shape)
    bad_weights = [np.nan, np.inf, -1, 0]
    cells = {
        "DATA": spoil(data, [complex(np.nan, 0), complex(0, np.inf), -np.inf]).astype(np.complex64),
        "FLAG": rng.random(shape) < 0.1 * blemished,
        "WEIGHT": spoil(rng.uniform(1, 2, shape[1]), bad_weights).astype(np.float32),
    }
    if rng.random() < setup.spectrum:
        cells["WEIGHT_SPECTRUM"] = spoil(rng.uniform(3, 4, shape), bad_weights).astype(np.float32)
    return cells


def _describe(path, setups, fields):
    def fill(name, rows):
        with edit(path, name) as subtable:
            subtable.addrows(len(rows))
            for row, cells in enumerate(rows):
                for column, value in cells.items():
                    subtable.putcell(column, row, value)

    # Windows are stored in reverse, so that a window's number is not its description's.
    fill("SPECTRAL_WINDOW", [{"CHAN_FREQ": setup.frequencies} for setup in reversed(setups)])
    fill(
        "POLARIZATION",
        [{"CORR_TYPE": np.array([CODES[c] for c in s.correlations.split()])} for s in setups],
    )
    fill(
        "DATA_DESCRIPTION",
        [
            {"SPECTRAL_WINDOW_ID": len(setups) - 1 - i, "POLARIZATION_ID": i}
            for i in range(len(setups))
        ],
    )
    fill(
        "FIELD",
        [{"NAME": f"patch{i}", "PHASE_DIR": np.array([[1.0 + i, -0.5]])} for i in range(fields)],
    )


def plain_stokes(path, setups, field=0, stokes="I"):
    """{(row, channel): (uvw, frequency, visibility, weight)}"""
    samples = {}
    with table(str(path), ack=False) as main:
        for row in range(main.nrows()):
            cells = {name: main.getcell(name, row) for name in _COLUMNS}
            if cells["FIELD_ID"] != field:
                continue
            setup = setups[cells["DATA_DESC_ID"]]
            hands, factors = zip(*setup.terms(stokes).items(), strict=True)
            dead = cells["FLAG_ROW"] or cells["ANTENNA1"] == cells["ANTENNA2"]
            spectrum = [cells["WEIGHT"]] * len(setup.frequencies)
            if main.iscelldefined("WEIGHT_SPECTRUM", row):
                spectrum = main.getcell("WEIGHT_SPECTRUM", row)
            for channel, frequency in enumerate(setup.frequencies):
                data = [complex(cells["DATA"][channel, hand]) for hand in hands]
                weights = [float(spectrum[channel][hand]) for hand in hands]
                usable = (
                    not dead
                    and not any(cells["FLAG"][channel, hand] for hand in hands)
                    and all(math.isfinite(abs(value)) for value in data + weights)
                    and min(weights) > 0
                )
                value, weight = (np.dot(data, factors), min(weights)) if usable else (0, 0)
                samples[row, channel] = tuple(cells["UVW"]), frequency, np.complex64(value), weight
    return samples


_COLUMNS = [
    *("ANTENNA1", "ANTENNA2", "DATA", "DATA_DESC_ID", "FIELD_ID"),
    *("FLAG", "FLAG_ROW", "UVW", "WEIGHT"),
]


def all_chunks(source, stokes="I"):
    """Of a `ChunkedFile`, by way of pickled bundles, as another process would have them."""
    bundles = [bundle for block in source.stage() for bundle in block[stokes]]
    numbered = [pair for bundle in bundles for pair in pickle.loads(pickle.dumps(bundle)).read()]
    numbered.sort(key=lambda pair: pair[0])
    assert [index for index, _ in numbered] == list(range(source.chunk_count))
    return [chunk for _, chunk in numbered]


def labels_by_row(chunks):
    """{row: (window, time, antenna1, antenna2)}"""
    return {
        int(row): (each.window, float(time), *antennas.tolist())
        for each in (chunk.sampling for chunk in chunks)
        for row, time, antennas in zip(each.rows, each.times, each.antennas, strict=True)
    }
