"""The interface through which ingest reads a file of visibilities, whatever its format."""

import math
import os
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import AbstractContextManager, nullcontext
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Site, Stokes
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.correlations import Samples, SpectralSetup

Rows = NDArray[np.int64]
"""An array of a file's row numbers, in ascending order."""

LABEL = np.dtype([("time", np.float64), ("antennas", np.int32, 2), ("excluded", np.bool_)])
"""The record of a row's time, its antennas, and whether it is flagged or an autocorrelation."""

ALL_CHANNELS = slice(None)

ROWS_AT_ONCE = 2**17
"""The rows whose small columns one process reads at a time. Casacore takes 60 ns for each cell."""

Spread = Callable[[Callable[[Any], Any], Iterable[Any]], Iterable[Any]]
"""A function like `map`, which may share its work among other processes."""

Aim = tuple[tuple[float, float], str]
"""A direction in which a file says that the antennas pointed, and its frame."""


class Field(NamedTuple):
    """The name, phase centre, telescope and antennas of the field that is read from a file."""

    name: str
    direction: tuple[float, float]  # of the phase centre
    frame: str
    telescope: str
    antennas: tuple[str, ...]
    diameters: tuple[float, ...]  # in metres, of each antenna or of none
    aims: tuple[Aim, ...] = ()
    interval: float = 0.0  # the usual length of a dump in seconds, or 0 if it is not given
    site: Site | None = None
    feed_angle: float | None = None  # as in `Contents`


class ScatteredReads(NamedTuple):
    """The cost in bytes of reading one row of a file that can be read in any order."""

    row_bytes: int
    contiguous_bytes: int  # the longest stretch of them on the disk


class VisibilityReader(ABC):
    """A reader of one field and one data column of a visibility file, in any format.

    Its rows are numbered, and each has a `SpectralSetup`: a spectral window and its correlations.

    It is small and holds nothing open, so it can be sent to other processes.
    """

    path: Path
    column: str
    setups: dict[int, SpectralSetup]
    row_counts: dict[int, int]  # by setup

    has_corrected_data: bool = False
    from_sigma: bool = False  # whether weights are read as 1 / SIGMA^2
    left_out: tuple[int, ...] = ()  # the windows that the field has, but `setups` do not
    gains: str | None = None  # the H5parm that corrects what is read
    gains_digest: str | None = None  # of that file
    gains_label: str = ""  # which of its solutions are taken, for images' headers
    scaled_weights: bool = False  # whether the weights follow its amplitudes
    dead_antennas: tuple[int, ...] = ()  # whose small gains in it are taken as flagged
    clock_offset: float = 0.0  # seconds that are taken from the file's times, to give UTC

    remarks: tuple[str, ...] = ()
    """What a user should know about how the file is read."""

    probe_runs: int
    """How many scattered places in the file are cheap enough to read for its fingerprint."""

    @abstractmethod
    def field(self) -> Field: ...

    @abstractmethod
    def segments(self, setup: int) -> list[range]:
        """Split the file into ranges of rows, each so short that its coordinates fit in memory."""

    @abstractmethod
    def rows(self, setup: int, span: range) -> Rows:
        """Return the rows within `span` that have this spectral setup and belong to the field."""

    @abstractmethod
    def uvw(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        """Return the rows' baselines in metres, as [row, 3], with v towards the north of J2000."""

    @abstractmethod
    def times(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        """Return each row's time, in seconds of UTC since MJD 0."""

    def lengths(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        """Return the seconds that each row spans, or 0 where the file does not say."""
        return np.zeros(len(rows))

    @abstractmethod
    def labels(self, setup: int, rows: Rows) -> NDArray[np.void]:
        """Return each row's time, antennas and whether it is excluded, as `LABEL` records."""

    @abstractmethod
    def samples(
        self,
        setup: int,
        rows: Rows,
        excluded: NDArray[np.bool_],
        stokes: Sequence[str],
        channels: slice,
    ) -> list[Samples]:
        """Read the visibilities and weights of some rows and channels, for each Stokes parameter.

        A correlation such as XY may stand for a parameter. The `excluded` rows get no weight.
        """

    def read(
        self, setup: int, rows: Rows, stokes: Sequence[Stokes], channels: slice = ALL_CHANNELS
    ) -> tuple[NDArray[np.void], list[Samples]]:
        """Read the rows' times and antennas (`labels`), and their visibilities and weights."""
        labels = self.labels(setup, rows)
        return labels, self.samples(setup, rows, labels["excluded"], stokes, channels)

    def identity(self) -> str | None:
        """Return a digest that identifies the file when a prediction is later written to it."""
        return None

    def stamps(self) -> Sequence[object] | None:
        """Return values that any write to what is read would change, or None if there are none."""
        files = paths_within(self.path) if self.path.is_dir() else [self.path]
        return list(map(change_stamp, files))

    def scattered_reads(self, setup: int) -> ScatteredReads | None:
        """Return the cost of reading rows that lie far apart, or None if that is too slow."""
        return None

    def any_order(self, keep: bool = False) -> AbstractContextManager[None]:
        """Prepare for reading samples in any order, which may take scratch space until the end.

        With `keep`, that stays for the next call, unless another file needs such space first.
        """
        return nullcontext()

    def prefetch(self, setup: int, span: range) -> None:  # noqa: B027
        """Have the operating system read these rows into its cache, in the order of the disk."""

    def channels_read_together(self, setup: int) -> int:
        """Return how many of a row's channels must be read from the disk to get any one of them."""
        return self.setups[setup].cell_shape[0]

    def check_cells(self, setup: int, rows: Rows) -> None:  # noqa: B027 (need not be overridden)
        """Raise if any of these rows has the wrong numbers of channels or correlations.

        Only what is quick to check is checked.
        """

    def check_unchanged(self, setup: int | None = None) -> None:  # noqa: B027
        """Raise `ConflictError` if the file has been written to since it was opened.

        Given a setup, only what it is read from need be checked. Nothing need be where every read
        checks that, as it must in a reader that offers `scattered_reads`.
        """

    def least_read(self, setup: int) -> int:
        """Return the size in samples of the smallest read, below which a read gets no cheaper."""
        return 1

    def usable(self, setup: int, rows: Rows) -> Iterator[Rows]:
        """Yield the rows in batches, perhaps without some that are known to be wholly flagged."""
        yield rows

    def modified_error(self) -> ConflictError:
        return ConflictError(
            f"{self.path} was written to while it was being read: run the command again, "
            "which resumes only if what was sent is unchanged."
        )


def paths_within(folder: Path) -> list[Path]:
    """List all that a folder holds, in order. Unlike `rglob`, follow links to folders, once."""
    found, seen = list[Path](), set[Path]()
    for parent, folders, files in os.walk(folder, followlinks=True):
        if (real := Path(parent).resolve()) in seen:
            folders.clear()
            continue
        seen.add(real)
        folders.sort()
        found += [Path(parent, name) for name in (*folders, *files)]
    return sorted(found)


def change_stamp(path: Path) -> tuple[int, int, int]:
    """Return a file's size and times. A program can put back the first time, but not the second."""
    status = path.stat()
    return status.st_size, status.st_mtime_ns, status.st_ctime_ns


def choose_field(path: Path | str, names: Mapping[int, str], wanted: int | str | None) -> int:
    """Return the number of the field that `wanted` names, or of the only field that has rows."""
    matches = [field for field in names if wanted is None or str(wanted) == str(field)]
    matches = matches or [field for field, name in names.items() if name == wanted]
    if len(matches) == 1:
        return matches[0]
    listing = ", ".join(f"{field} ({name})" for field, name in sorted(names.items()))
    problem = "several fields" if matches else f"no rows for field {wanted}"
    raise BadInputError(f"{path} has {problem}: choose one of {listing} with --field.")


def pieces_of(rows: Rows) -> list[Rows]:
    """Cut some rows into those that one process reads at a time."""
    return np.array_split(rows, math.ceil(len(rows) / ROWS_AT_ONCE))


def split(whole: range, count: int) -> list[range]:
    """Split a range into at most `count` nearly equal ranges, none of them empty."""
    total, count = len(whole), min(count, len(whole))
    return [whole[total * i // count : total * (i + 1) // count] for i in range(count)]
