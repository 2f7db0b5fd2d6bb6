"""The rows of one field in one data column, and the checks that they can be imaged."""

import math
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats.ms.description import Window, choose_field, read_window
from skyfacet.formats.ms.stokes import excluded_rows, read_stokes_i
from skyfacet.formats.ms.tables import Rows, Table, filled, read_column, segments, select

PROBE_SAMPLES = 2**19
"""How many samples stand for all in a fingerprint. A resumed ingest compares all that it sent."""

_PROBE_RUNS = 64
_SEARCH_SAMPLES = 2**17
_SEARCH_ROWS = 2**14
_REQUIRED_COLUMNS = [
    *("ANTENNA1", "ANTENNA2", "DATA_DESC_ID", "FIELD_ID"),
    *("FLAG", "FLAG_ROW", "TIME", "UVW", "WEIGHT"),
]


@dataclass(frozen=True)
class Selection:
    """What is to be read. Windows and their row counts are keyed by DATA_DESC_ID."""

    column: str
    field: int
    windows: dict[int, Window]
    row_counts: dict[int, int]

    @classmethod
    def make(cls, main: Table, column: str, wanted_field: int | str | None) -> Self:
        _check_columns(main, column)
        counts = _count_rows(main)
        field = choose_field(main, {field for field, _ in counts}, wanted_field)
        rows = {key[1]: count for key, count in sorted(counts.items()) if key[0] == field}
        return cls(column, field, {key: read_window(main, key) for key in rows}, rows)

    @property
    def samples(self) -> int:
        return sum(rows * self.windows[key].cell_shape[0] for key, rows in self.row_counts.items())

    def rows(self, main: Table, span: range, description: int) -> Rows:
        chosen = read_column(main, "DATA_DESC_ID", span) == description
        chosen &= read_column(main, "FIELD_ID", span) == self.field
        return np.flatnonzero(chosen) + span.start

    def check(self, main: Table, description: int, rows: Rows, lost: Rows) -> None:
        """Refuse cells of the wrong shape, and data in the `lost` rows, which have no uvw."""
        shape = self.windows[description].cell_shape
        ends = select(main, rows[[0, -1]])
        weights = "WEIGHT_SPECTRUM" if filled(ends, "WEIGHT_SPECTRUM").all() else "WEIGHT"
        for name in (self.column, "FLAG", weights):
            wanted = shape[1:] if name == "WEIGHT" else shape
            if not filled(ends, name).all() or ends.getcol(name).shape[1:] != wanted:
                raise BadInputError(
                    f"{name} in {main.name()} is empty, or does not have its window's "
                    f"{shape[0]} channels and {shape[1]} correlations: fill or repair it."
                )
        if self.any_weight(main, description, lost):
            raise BadInputError(
                f"{main.name()} has unflagged rows whose UVW is not finite, at or after row "
                f"{lost[0]}: flag them or recompute their coordinates."
            )

    def any_weight(self, main: Table, description: int, rows: Rows) -> bool:
        """Whether any of these rows has a usable sample; it stops at the first that it finds."""
        window = self.windows[description]
        step = max(1, _SEARCH_SAMPLES // len(window.frequencies))
        for start in range(0, len(rows), _SEARCH_ROWS):
            near = rows[start : start + _SEARCH_ROWS]
            near = near[~excluded_rows(main, near)]
            pieces = (near[first : first + step] for first in range(0, len(near), step))
            if any(read_stokes_i(main, self.column, window, each)[1].any() for each in pieces):
                return True
        return False

    def probe(self, main: Table, description: int, rows: Rows) -> Iterator[NDArray]:
        """What to fingerprint: all of a small set's samples, or spread runs of a large one's.

        The last row is always read, so that a truncated file is noticed before any chunk is sent.
        """
        window = self.windows[description]
        runs = max(2, round(_PROBE_RUNS * len(rows) * len(window.frequencies) / self.samples))
        length = math.ceil(min(1, PROBE_SAMPLES / self.samples) * len(rows) / runs)
        starts = np.linspace(0, len(rows) - length, runs).astype(int)
        probed = np.zeros(len(rows), bool)
        probed[starts[:, None] + np.arange(length)] = True
        yield window.frequencies
        yield from read_stokes_i(main, self.column, window, rows[probed])


def _check_columns(main: Table, column: str) -> None:
    present = main.colnames()
    data = [name for name in present if main.coldatatype(name).endswith("complex")]
    if column not in data:
        remedy = f"choose one of {', '.join(data)} with --column" if data else "add one"
        raise BadInputError(f"{main.name()} has no data column {column}: {remedy}.")
    if missing := [name for name in _REQUIRED_COLUMNS if name not in present]:
        raise BadInputError(
            f"{main.name()} lacks the columns {', '.join(missing)}: give a whole Measurement Set."
        )


def _count_rows(main: Table) -> Counter[tuple[int, int]]:
    """How many rows each (field, data description) has."""
    counts: Counter[tuple[int, int]] = Counter()
    for segment in segments(main):
        fields = read_column(main, "FIELD_ID", segment)
        descriptions = read_column(main, "DATA_DESC_ID", segment)
        pairs = np.stack([fields, descriptions], axis=1).astype(np.int32).view(np.int64)
        keys, rows = np.unique(pairs, return_counts=True)
        for (field, key), count in zip(keys[:, None].view(np.int32), rows.tolist(), strict=True):
            counts[int(field), int(key)] += count
    return counts
