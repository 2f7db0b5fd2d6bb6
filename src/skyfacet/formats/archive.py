"""What ingest needs of a file of visibilities, whatever its format."""

from abc import ABC, abstractmethod
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import Stokes
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.formats.correlations import Samples, Setup

Rows = NDArray[np.int64]
"""Row numbers, ascending."""

LABEL = np.dtype([("time", np.float64), ("antennas", np.int32, 2), ("excluded", np.bool_)])
"""A row is excluded if it is flagged as a whole, or is an autocorrelation."""

ALL_CHANNELS = slice(None)


class Field(NamedTuple):
    """What a file says of the field that was chosen."""

    name: str
    direction: tuple[float, float]  # of the phase centre
    frame: str
    telescope: str
    antennas: tuple[str, ...]
    diameters: tuple[float, ...]  # in metres, of as many as it gives


class ScatteredReads(NamedTuple):
    """The bytes that one row takes in a file that can be read in any order."""

    row_bytes: int
    contiguous_bytes: int  # the longest stretch of them on the disk


class Archive(ABC):
    """One field and one data column of a file, as numbered rows. Each row has one of the setups.

    It is small and holds nothing open, so it can be sent to other processes.
    """

    path: Path
    column: str
    setups: dict[int, Setup]
    row_counts: dict[int, int]  # by setup

    probe_runs: int
    """How many scattered places are cheap to read."""

    @abstractmethod
    def field(self) -> Field: ...

    @abstractmethod
    def segments(self, setup: int) -> list[range]:
        """Runs that cover the setup's rows, each so short that its coordinates fit in memory."""

    @abstractmethod
    def rows(self, setup: int, span: range) -> Rows:
        """Those within the span that have this setup, and belong to the field."""

    @abstractmethod
    def uvw(self, setup: int, rows: Rows) -> NDArray[np.float64]: ...

    @abstractmethod
    def times(self, setup: int, rows: Rows) -> NDArray[np.float64]:
        """Each row's time, in seconds since MJD 0."""

    @abstractmethod
    def labels(self, setup: int, rows: Rows) -> NDArray[np.void]:
        """Each row's `LABEL`."""

    @abstractmethod
    def samples(
        self,
        setup: int,
        rows: Rows,
        excluded: NDArray[np.bool_],
        stokes: Sequence[Stokes],
        channels: slice,
    ) -> list[Samples]:
        """The samples of each parameter. The `excluded` rows get no weight."""

    def read(
        self, setup: int, rows: Rows, stokes: Sequence[Stokes], channels: slice = ALL_CHANNELS
    ) -> tuple[NDArray[np.void], list[Samples]]:
        """Both the `labels` and the `samples`."""
        labels = self.labels(setup, rows)
        return labels, self.samples(setup, rows, labels["excluded"], stokes, channels)

    def identity(self) -> str | None:
        """A digest by which the file is known again when a prediction is written to it."""
        return None

    def scattered_reads(self, setup: int) -> ScatteredReads | None:
        """How `samples` fares with rows that lie far apart, or None if it is too slow for that."""
        return None

    def prefetch(self, setup: int, span: range) -> None:  # noqa: B027
        """Have the operating system read these rows into its cache, in the order of the disk."""

    def channels_read_together(self, setup: int) -> int:
        """How many of a row's channels must be read from the disk to get any one of them."""
        return self.setups[setup].cell_shape[0]

    def check_cells(self, setup: int, rows: Rows) -> None:  # noqa: B027 (need not be overridden)
        """Refuse rows that do not have their setup's shape, as far as that is quick to tell."""

    def check_unchanged(self) -> None:  # noqa: B027
        """Raise `written_to` if the file has been. Not needed where every read checks that."""

    def least_read(self, setup: int) -> int:
        """Samples that cost no more to read than fewer would."""
        return 1

    def usable(self, setup: int, rows: Rows) -> Iterator[Rows]:
        """The rows in pieces, perhaps without some that are known to have no usable sample."""
        yield rows

    def written_to(self) -> ConflictError:
        return ConflictError(
            f"{self.path} was written to while it was being read: run the command again, "
            "which resumes only if what was sent is unchanged."
        )


def choose_field(path: Path | str, names: Mapping[int, str], wanted: int | str | None) -> int:
    """Among the fields that have rows, the one with this number or name, or the only one."""
    matches = [field for field in names if wanted is None or str(wanted) == str(field)]
    matches = matches or [field for field, name in names.items() if name == wanted]
    if len(matches) == 1:
        return matches[0]
    listing = ", ".join(f"{field} ({name})" for field, name in sorted(names.items()))
    problem = "several fields" if matches else f"no rows for field {wanted}"
    raise BadInputError(f"{path} has {problem}: choose one of {listing} with --field.")


def split(whole: range, count: int) -> list[range]:
    """Near-equal runs, at most `count` of them, and none empty."""
    total, count = len(whole), min(count, len(whole))
    return [whole[total * i // count : total * (i + 1) // count] for i in range(count)]
