"""The rows of one field in one data group. A row is a baseline at a time, in a partition."""

import math
from collections.abc import Sequence
from contextlib import suppress
from itertools import accumulate, chain
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import xxhash
import zarr
from numpy.typing import NDArray

from skyfacet.errors import BadInputError
from skyfacet.formats.archive import (
    LABEL,
    Field,
    Rows,
    VisibilityReader,
    choose_field,
    paths_within,
    split,
)
from skyfacet.formats.correlations import Samples, SpectralSetup, empty_samples
from skyfacet.formats.frames import spectral_frame, uvw_axes
from skyfacet.formats.msv4.partitions import (
    Named,
    Partition,
    chunk_bytes,
    numbered,
    translating_zarr_errors,
)
from skyfacet.formats.time_scales import seconds_ahead

_SEGMENT_ROWS = 2**21
_MAX_SAMPLES = 2**22  # read at once, even if a Zarr chunk must then be decompressed many times
_DECODING_BYTES = 2**27  # of Zarr chunks that are decompressed at once, if they are smaller
_PIECE_SAMPLES = 2**16


class _PartitionRows(NamedTuple):
    """The first row number of an MSv4 partition, and its numbers of dumps and baselines."""

    first_row: int
    dumps: int
    baselines: int


class ProcessingSet(VisibilityReader):
    """The reader of an MSv4 processing set, with one setup for each partition, in order of name."""

    probe_runs = 2
    remarks = (
        "An MSv4 has no FLAG_ROW: rows that its Measurement Set flagged only there are used.",
    )

    def __init__(self, path: Path, column: str, wanted_field: int | str | None) -> None:
        self.path, self.column = path, column
        with translating_zarr_errors(path):
            self._partitions = partitions = Partition.find_all(path, column)
            self.has_corrected_data = any(each.has_column("CORRECTED_DATA") for each in partitions)
            self._stamps = [self._file_stamp(each) for each in partitions]
            names = [each.values("field_name").tolist() for each in partitions]
            self._has_ids = all(each.has_ids for each in partitions)
            fields = [each.fields() for each in partitions]
            chosen, self._field_name = self._choose_field(fields, wanted_field)
            self._field = chosen.name

            shapes = [each.array("correlated_data").shape[:2] for each in partitions]
            firsts = accumulate(map(math.prod, shapes), initial=0)
            self._grids = [
                _PartitionRows(first, *shape) for shape, first in zip(shapes, firsts, strict=False)
            ]
            self.row_counts = {
                key: own.count(self._field) * self._grids[key].baselines
                for key, own in enumerate(names)
                if chosen in fields[key]
            }
            self.setups = self._read_setups()
            own = partitions[min(self.setups)]
            scale = own.attributes("time").get("scale")
            self.clock_offset = seconds_ahead(scale, own.times()[0], path)
            # A set whose visibilities are all 0 is a template for a predict.
            is_empty = not any(each.has_visibilities() for each in partitions)
            for key in self.setups:
                partitions[key].check_complete(["weight", "uvw", "correlated_data"][: 3 - is_empty])
            antennas = (each.values("antenna_xds/antenna_name").tolist() for each in partitions)
            self._antennas = tuple(dict.fromkeys(name for own in antennas for name in own))
            field, self._frames = self.field(), {}
            for key in self.setups:
                partitions[key].check_antennas()
                stated = partitions[key].array("uvw").attrs.get("frame", "")
                self._frames[key] = uvw_axes(field.direction, field.frame, str(stated))

    def _choose_field(
        self, fields: list[list[Named]], wanted: int | str | None
    ) -> tuple[Named, str]:
        """Choose among each partition's fields. Return the field, and its name without any id."""
        known = numbered(chain(*fields), self._has_ids)
        names = dict(known.values())
        # A stored name ends in the field's id, and so may be what another field is really called.
        named = [number for number, name in names.items() if name == str(wanted)]
        named = named or [number for each, (number, _) in known.items() if each.name == str(wanted)]
        if self._has_ids and str(wanted) in map(str, names):
            named = []  # a number wins over a name, as it does in a Measurement Set
        if not (self._has_ids or named) and len(set(names.values())) == len(names) > 1:
            raise BadInputError(
                f"{self.path} has several fields, and does not record their numbers: "
                f"choose one of {', '.join(map(repr, names.values()))} with --field."
            )
        number = choose_field(self.path, names, named[0] if len(named) == 1 else wanted)
        [chosen] = [each for each in known if known[each][0] == number]
        if any(chosen in own and [e.name for e in own].count(chosen.name) > 1 for own in fields):
            raise BadInputError(
                f"{self.path} has several fields named {chosen.name!r}, whose dumps it does not "
                "tell apart: convert it again with a partition for each FIELD_ID."
            )
        return chosen, names[number]

    def field(self) -> Field:
        with translating_zarr_errors(self.path):
            partitions = [self._partitions[key] for key in self.setups]
            centres = {each.phase_centre(self._field) for each in partitions}
            telescope = partitions[0].attributes("antenna_xds").get("overall_telescope_name", "")
            sizes = {name: size for each in partitions for name, size in each.diameters().items()}
            aims = tuple(each.aim(self._field) for each in partitions)
            if set(aims) == centres:
                aims = partitions[0].recorded_aims(self._field) or aims
            interval = min(each.interval() for each in partitions)
            site = partitions[0].site()
        if len(centres) > 1:
            raise BadInputError(
                f"Field {self._field} has several phase centres in {self.path}: "
                "ingest its partitions one by one."
            )
        antennas = self._antennas, tuple(sizes.get(name, 0.0) for name in self._antennas)
        return Field(self._field_name, *centres.pop(), telescope, *antennas, aims, interval, site)

    def segments(self, setup: int) -> list[range]:
        first, dumps, baselines = self._grids[setup]
        rows = range(first, first + dumps * baselines)
        return split(rows, math.ceil(len(rows) / _SEGMENT_ROWS))

    def rows(self, setup: int, span: range) -> Rows:
        """Return the rows within `span` that belong to the field and really exist.

        A baseline that is missing from a dump is padded with NaN, and is left out.
        """
        rows = np.arange(span.start, span.stop)
        with translating_zarr_errors(self.path):
            ours = self._partitions[setup].values("field_name") == self._field
        rows = rows[ours[self._dumps_and_baselines(setup, rows)[0]]]
        return rows[~np.isnan(self.uvw(setup, rows)).all(axis=1)] if len(rows) else rows

    def uvw(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        cells, places = self._read(setup, "uvw", rows)
        return self._frames[setup].uvw(np.asarray(cells[places], np.float64))

    def times(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        with translating_zarr_errors(self.path):
            times = self._partitions[setup].times() - self.clock_offset
        return times[self._dumps_and_baselines(setup, rows)[0]]

    def samples(
        self,
        setup: int,
        rows: Rows,
        excluded: NDArray[np.bool_],
        stokes: Sequence[str],
        channels: slice,
    ) -> list[Samples]:
        all_hands = [self.setups[setup].hands(each) for each in stokes]
        (data, places), (given, _), (flags, _) = (
            self._read(setup, role, rows, channels)
            for role in ("correlated_data", "weight", "flag")
        )
        out = [empty_samples(len(rows), data.shape[1]) for _ in stokes]
        step = max(1, _PIECE_SAMPLES // data.shape[1])
        for piece in (slice(first, first + step) for first in range(0, len(rows), step)):
            own = places[piece]
            cells = data[own], given[own], flags[own].astype(bool, copy=False), excluded[piece]
            for hands, (visibilities, weights) in zip(all_hands, out, strict=True):
                hands.reduce(*cells, (visibilities[piece], weights[piece]))
        return out

    def least_read(self, setup: int) -> int:
        with translating_zarr_errors(self.path):
            dumps, baselines, *_ = self._partitions[setup].array("correlated_data").chunks
        return min(dumps * baselines * self.setups[setup].cell_shape[0], _MAX_SAMPLES)

    def channels_read_together(self, setup: int) -> int:
        with translating_zarr_errors(self.path):
            return self._partitions[setup].array("correlated_data").chunks[2]

    def check_unchanged(self, setup: int | None = None) -> None:
        for key in range(len(self._partitions)) if setup is None else [setup]:
            if self._file_stamp(self._partitions[key]) != self._stamps[key]:
                raise self.modified_error()

    def _read_setups(self) -> dict[int, SpectralSetup]:
        named = [
            Named(each.window_name(), () if self._has_ids else tuple(each.values("frequency")))
            for each in self._partitions
        ]
        numbers, setups = numbered(named, self._has_ids), {}
        for key in self.row_counts:
            partition = self._partitions[key]
            partition.check_shapes()
            window = partition.window(numbers[named[key]][0])
            hands = tuple(partition.values("polarization").tolist())
            frame = spectral_frame(str(partition.attributes("frequency").get("observer")))
            setups[key] = SpectralSetup(window, hands, frame)
        windows = {setup.window for setup in setups.values()}
        if len({window.number for window in windows}) < len(windows):
            raise BadInputError(
                f"{self.path} gives one name to different spectral windows: "
                "ingest its partitions one by one."
            )
        return setups

    def _dumps_and_baselines(self, setup: int, rows: Rows) -> tuple[Rows, Rows]:
        """Return the index of each row's dump, and of its baseline."""
        return np.divmod(rows - self._grids[setup].first_row, self._grids[setup].baselines)

    def labels(self, setup: int, rows: Rows) -> NDArray[np.void]:
        partition, (dumps, baselines) = (
            self._partitions[setup],
            self._dumps_and_baselines(setup, rows),
        )
        labels = np.empty(len(rows), LABEL)
        with translating_zarr_errors(self.path):
            labels["time"] = partition.times()[dumps] - self.clock_offset
            ends = (partition.values(f"baseline_antenna{end}_name")[baselines] for end in (1, 2))
            for end, names in enumerate(ends):
                labels["antennas"][:, end] = _antenna_numbers(names, self._antennas)
        labels["excluded"] = np.equal(*labels["antennas"].T)
        return labels

    def _read(self, setup: int, role: str, rows: Rows, *rest: slice) -> tuple[NDArray[Any], Rows]:
        """Read a block of an array that includes these rows, as [cell, ...], and each row's index
        in it.
        """
        (dumps, at_dump), (baselines, at_baseline) = map(
            _covering_selection, self._dumps_and_baselines(setup, rows)
        )
        with translating_zarr_errors(self.path):
            array = self._partitions[setup].array(role)
            at_once = max(1, _DECODING_BYTES // chunk_bytes(array))
            with zarr.config.set({"async.concurrency": min(at_once, 8)}):
                cells = np.asarray(array.oindex[(dumps, baselines, *rest)])
        return cells.reshape(-1, *cells.shape[2:]), at_dump * cells.shape[1] + at_baseline

    def _file_stamp(self, partition: Partition) -> str:
        """Hash the sizes and times of a partition's files, so that a write to them is noticed."""
        digest = xxhash.xxh3_64()
        for role in ("correlated_data", "weight", "flag", "uvw"):
            for file in paths_within(partition.path / partition.variables[role]):
                with suppress(FileNotFoundError):  # a writer has just renamed or deleted it
                    status = file.stat()
                    digest.update(f"{status.st_size} {status.st_mtime_ns}".encode())
        return digest.hexdigest()


def _antenna_numbers(names: NDArray[np.str_], antennas: tuple[str, ...]) -> Rows:
    distinct, places = np.unique(names, return_inverse=True)
    numbers = {name: number for number, name in enumerate(antennas)}
    return np.array([numbers[name] for name in distinct.tolist()])[places]


def _covering_selection(indices: Rows) -> tuple[slice | Rows, Rows]:
    """Choose what to read along an axis to cover `indices`, and give their places in the result.

    A slice is far quicker.
    """
    distinct, places = np.unique(indices, return_inverse=True)
    first, stop = int(distinct[0]), int(distinct[-1]) + 1
    if stop - first <= 1.25 * len(distinct):
        return slice(first, stop), indices - first
    return distinct, places
