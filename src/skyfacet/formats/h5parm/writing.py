"""Writing a table of gains as an H5parm."""

import io
import math
import os
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import product
from pathlib import Path
from typing import Any

import h5py
import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Direction, ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.formats import marks
from skyfacet.formats.h5parm.facets import Facets
from skyfacet.formats.h5parm.layout import (
    DP3_TOLERANCE,
    HAS_MARGINS,
    KNOWN,
    SPANS,
    TRIMMED,
    UNSOLVED,
    WHOLE,
    WINDOWS,
    Floats,
    edges_of,
    nearest_in,
)
from skyfacet.formats.output import atomic_output
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.gain_table import ChainTable, GainTable
from skyfacet.science.calibration.solving.gain_sums import find_spans

_GAIN_BYTES = 20  # an amplitude and a phase, each with its weight
_GAINS_AT_ONCE = 2**21


class TooManyGainsError(BadInputError):
    """An H5parm would be larger than its writer was allowed to make it."""


def write_h5parm(
    path: str | Path,
    table: GainTable,
    centre: Direction,
    windows: Sequence[Floats],
    run: str,
    dumps: Sequence[float] = (),
    clock_offset: float = 0.0,
    image: ImageGeometry | None = None,
    most_bytes: float = math.inf,
) -> Facets:
    """Write a table of gains as the tables amplitude000 and phase000 of an H5parm.

    The first direction holds for the whole field. Each of the others has the whole gain towards
    one source, or towards one of the places at which any screens are sampled. Antennas' positions
    are not known, and are written as 0. Returns the directions, with their facets.

    Args:
        path: The file.
        table: The gains.
        centre: The phase centre that the table's directions refer to.
        windows: The frequencies in Hz of each of the observation's spectral windows, at which
            smooth gains are sampled.
        run: The id of the run that solved for them.
        dumps: The observation's times. Those that are in no solution interval get flagged gains.
        clock_offset: Seconds to add to every time, since readers compare them with the set's own.
        image: That of the run, if it made one.
        most_bytes: Above this size, nothing is written and `TooManyGainsError` is raised.
    """
    facets = Facets(table, centre, image)
    names = _terminated(table.intervals.antennas, 16)
    antennas = np.zeros(len(names), [("name", names.dtype), ("position", "f4", 3)])
    antennas["name"] = names
    labels = _terminated([each.name for each in facets.targets], 128)
    sources = np.zeros(len(labels), [("name", labels.dtype), ("dir", "f4", 2)])
    sources["name"], sources["dir"] = labels, [each.coordinates for each in facets.targets]
    spans = _time_spans(table.intervals.times, np.unique(dumps))
    times = _samples_of(spans)
    channels = np.unique(np.hstack(windows))
    solved = np.isin(channels, np.hstack([each[table.was_solved(each)] for each in windows]))
    during, held = _coverage(table, times, channels)
    held &= solved
    frequencies = _frequencies(table, channels, held)
    held = held[:, nearest_in(channels, frequencies)]
    axes = {"time": times + clock_offset, "freq": frequencies}
    axes |= {"ant": antennas["name"], "dir": sources["name"]}
    shape = tuple(map(len, axes.values()))
    room = _GAIN_BYTES * math.prod(shape) + 4 * sum(each.nbytes for each in axes.values()) + 2**20
    if room > most_bytes:
        raise TooManyGainsError(f"The H5parm of run {run} would take {room / 1e9:,.1f} GB.")
    with atomic_output(path, replace=True) as draft, _created(draft, room) as file:
        file.attrs[marks.RUN_ATTRIBUTE] = np.bytes_(run)
        file.attrs[HAS_MARGINS] = 1
        solutions = file.create_group("sol000")
        solutions.attrs["h5parm_version"] = np.bytes_("1.0")
        notes = {UNSOLVED: table.limits.unsolved, TRIMMED: table.limits.trimmed}
        notes |= {WHOLE: table.limits.known}
        for name, note in (*notes.items(), (KNOWN, table.known_channels)):
            if note:
                solutions[name] = np.array(note)
        solutions[SPANS] = np.array(spans) + clock_offset
        if all(len(each) > 1 for each in windows):
            solutions[WINDOWS] = np.array(list(map(edges_of, windows)))
        solutions["antenna"], solutions["source"] = antennas, sources
        for kind in ("amplitude", "phase"):
            group = solutions.create_group(f"{kind}000")
            group.attrs["TITLE"] = np.bytes_(kind)
            group.update(axes)
            for name, dtype in (("val", "f8"), ("weight", "f2")):
                group.create_dataset(name, shape, dtype).attrs["AXES"] = np.bytes_(",".join(axes))
        for rows, columns in _blocks(shape):
            gains = _evaluate(table, facets, times[rows], frequencies[columns])
            good = (gains != 0) & (during[rows] @ held[:, columns])[..., None, None]
            gains = np.where(good, gains, 1).astype(np.complex128)
            for kind, values in (("amplitude", np.abs(gains)), ("phase", np.angle(gains))):
                solutions[f"{kind}000/val"][rows, columns] = values
                solutions[f"{kind}000/weight"][rows, columns] = good
    return facets


def _terminated(names: Sequence[str], least: int) -> NDArray[np.bytes_]:
    """Encode names with room for a final zero, without which WSClean drops their last byte."""
    encoded = np.char.encode(names, "utf-8")
    return encoded.astype(f"S{max(least, encoded.itemsize + 1)}")


def _blocks(shape: tuple[int, ...]) -> Iterator[tuple[slice, ...]]:
    """Cut the times and the frequencies of a table into blocks of bounded size."""
    steps = (max(1, _GAINS_AT_ONCE // math.prod(shape[axis + 1 :])) for axis in (0, 1))
    cuts = (
        [slice(first, first + step) for first in range(0, length, step)]
        for length, step in zip(shape, steps, strict=False)
    )
    return product(*cuts)


def _evaluate(table: GainTable, facets: Facets, times: Floats, frequencies: Floats) -> NDArray[Any]:
    """Return the gains as [time, frequency, antenna, direction], and 0 where there are none."""
    places = [None, *range(len(table.directions))]
    gains = np.stack([table.evaluate(times, frequencies, k) for k in places], axis=-1)
    if not table.screens:
        return gains
    sampled = [table.screens.evaluate(each, frequencies, facets.screens) for each in times]
    return np.concatenate([gains, gains[..., :1] * sampled], axis=-1)


class _FileThatHidesErrors(io.FileIO):
    """A file that keeps its first failure to itself, since HDF5 crashes on one as it closes."""

    error: OSError | None = None

    def write(self, data: Any) -> int:
        left = whole = memoryview(data).cast("B")
        try:
            while left and not self.error:
                left = left[super().write(left) :]
        except OSError as error:
            self.error = error
        return len(whole)

    def truncate(self, size: int | None = None) -> int:
        try:
            return super().truncate(size)
        except OSError as error:
            self.error = self.error or error
            return size or 0


@contextmanager
def _created(path: Path, room: int) -> Iterator[h5py.File]:
    """Yield a new file if there is so much room. If a write fails, raise once HDF5 has let go."""
    with _FileThatHidesErrors(path, "w+") as raw:
        os.posix_fallocate(raw.fileno(), 0, room)
        os.ftruncate(raw.fileno(), 0)
        try:
            with h5py.File(raw, "w") as file:
                yield file
        finally:
            if raw.error:
                raise raw.error


def _samples_of(spans: Sequence[Span]) -> Floats:
    """Choose points along an axis, such that the nearest to any value lies in that value's span.

    The middles will do if the spans are even. After a gap or a short span, both ends are needed.
    A value must be clear of the border, since DP3 looks a time up only near where it is.
    """
    ends = np.array(spans)
    middles = ends.mean(axis=1)
    borders = (middles[1:] + middles[:-1]) / 2
    margins = np.minimum(borders - ends[:-1, 1], ends[1:, 0] - borders)
    return middles if (margins > 2 * DP3_TOLERANCE).all() else np.unique(ends)


def _time_spans(intervals: Sequence[Span], dumps: Floats) -> list[Span]:
    """List the intervals in order, with a span for each run of ascending dumps that are in none."""
    spans = np.transpose(intervals)
    unsolved = dumps[find_spans(spans, dumps) < 0]
    runs = np.split(unsolved, np.flatnonzero(np.diff(spans[0].searchsorted(unsolved))) + 1)
    return sorted([*intervals, *((run[0], run[-1]) for run in runs if len(run))])


def _coverage(
    table: GainTable, times: Floats, channels: Floats
) -> tuple[NDArray[np.bool_], NDArray[np.bool_]]:
    """Return where each part of the solved data lies, as [time, part] and [part, channel]."""
    if not (parts := [each for each in table.coverage if each.windows]):
        return np.ones((len(times), 1), bool), np.ones((1, len(channels)), bool)
    intervals = np.transpose(table.intervals.times)
    first, last = intervals[:, find_spans(intervals, times)]  # any other time has no gains anyway
    during = [np.any([(a <= last) & (first <= b) for a, b in each.times], axis=0) for each in parts]
    held = [find_spans(np.transpose(each.windows), channels) >= 0 for each in parts]
    return np.transpose(during), np.array(held)


def _frequencies(table: GainTable, channels: Floats, held: NDArray[np.bool_]) -> Floats:
    """Choose the frequency axis, which has every solved channel if the gains vary smoothly.

    `held` is [part, channel]: whether each part of the data had that channel solved on.
    """
    bands, solved = table.intervals.bands, held.any(axis=0)
    if held.all() and not isinstance(table, ChainTable):
        return _samples_of(bands)
    # A reader takes the nearest solution, so channels that have none need flagged ones nearby.
    labels = np.where(solved, find_spans(np.transpose(bands), channels), -1)
    runs = np.split(channels, np.flatnonzero(np.diff([labels, *held]).any(axis=0)) + 1)
    if not isinstance(table, ChainTable):
        return _samples_of([(run[0], run[-1]) for run in runs])
    return np.union1d(channels[solved], [run[end] for run in runs for end in (0, -1)])
