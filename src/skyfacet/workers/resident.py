"""A facet in memory while a pass sums into it: an accumulator, and the ledger of what is in it.

An invert sums the pixels of an image. A density pass sums a shard of the weight grid.
"""

import secrets
import threading
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.errors import BadInputError
from skyfacet.scheduler.messages import Job
from skyfacet.science.weighting.density import DensityShard
from skyfacet.state.checkpoints import (
    Ledger,
    read_checkpoint,
    require_a_sound_copy,
    write_checkpoint,
)
from skyfacet.state.images import Tile, read_tile, write_tile
from skyfacet.state.runs import folder
from skyfacet.store import Ref, Store, read, write
from skyfacet.transform import FacetAccumulator, Subgrid
from skyfacet.transform.facets import Spread

A = TypeVar("A", FacetAccumulator, DensityShard)

TILE_WRITERS = 8
NOTHING_TO_IMAGE = (
    "No unflagged sample lies on the grid: use a smaller pixel scale, or wider uv limits."
)


@dataclass(frozen=True, eq=False)
class Snapshot:
    """Apart from its facet, which can take units, or be dropped and freed, while this is saved."""

    store: Store
    run: str
    facet: int
    ledger: Ledger
    sums: NDArray[np.float64]

    def save(self) -> tuple[tuple[Ref, ...], NDArray[np.bool_]]:
        """Write it as a checkpoint. Returns the copies, and the units that are in them."""
        copies = write_checkpoint(self.store, self.run, self.facet, self.ledger, self.sums)
        require_a_sound_copy(self.store, copies)
        return copies, self.ledger.units


class Resident(ABC, Generic[A]):
    """Whenever its lock is free, the sums hold exactly the ledger's units, or it is poisoned."""

    def __init__(
        self, store: Store, job: Job, facet: int, checkpoint: Ref | None, spread: Spread = map
    ) -> None:
        self._store, self._job, self._facet, self._spread = store, job, facet, spread
        self.ledger, sums = Ledger.empty(job.unit_count), None
        if checkpoint:
            self.ledger, sums = read_checkpoint(store, checkpoint)
        self._accumulator: A = self._new_accumulator(sums)
        self._lock = threading.Lock()
        self._poisoned = False
        self.tile: Tile | None = None
        """The finished image, if it makes one."""

    @abstractmethod
    def _new_accumulator(self, sums: NDArray[np.float64] | None) -> A: ...

    @abstractmethod
    def finish(self) -> tuple[Any, Tally]:
        """Write the result, and return it only once it has been read back intact."""

    def apply(
        self,
        unit: int,
        tally: Tally,
        subgrids: Sequence[Subgrid],
        contributions: Sequence[Any],
    ) -> None:
        """Add a whole unit, unless it is here already."""
        with self._changing():
            if unit not in self.ledger:
                self._add(subgrids, contributions)
                self.ledger.add(unit, tally)

    def snapshot(self) -> Snapshot:
        with self._changing():
            ledger, sums = self.ledger.copy(), self._copy_sums()
        return Snapshot(self._store, self._job.run, self._facet, ledger, sums)

    def _add(self, subgrids: Sequence[Subgrid], contributions: Sequence[Any]) -> None:
        self._accumulator.add(subgrids, contributions)

    def _copy_sums(self) -> NDArray[np.float64]:
        """A copy of the sums, from which `_new_accumulator` can go on."""
        return self._accumulator.fold().copy()

    @contextmanager
    def _changing(self) -> Iterator[None]:
        """An exception in here may leave half a unit behind, so the facet is never used again."""
        with self._lock:
            if self._poisoned:
                raise RuntimeError("An earlier error left the facet half changed.")
            self._poisoned = True
            yield
            self._poisoned = False


class ResidentFacet(Resident[FacetAccumulator]):
    def _new_accumulator(self, sums: NDArray[np.float64] | None) -> FacetAccumulator:
        return FacetAccumulator(self._job.layout, self._facet, self._job.slots, sums, self._spread)

    def finish(self) -> tuple[Any, Tally]:
        tally = self.ledger.tally
        if not (tally.gridded_weight or self._job.may_be_empty):
            raise BadInputError(NOTHING_TO_IMAGE)
        with self._changing():
            pixels = self._accumulator.finish(float(tally.gridded_weight or 1))
        ref = write_facet_tile(self._store, self._job, pixels)
        del pixels
        self.tile = read_facet_tile(self._store, self._job, ref)
        return ref, tally


def write_facet_tile(store: Store, job: Job, pixels: NDArray[np.floating]) -> Ref:
    """Store a facet of any image that a run makes: dirty, residual, model, restored or mean."""
    largest = np.finfo(np.float32).max
    if not -largest <= pixels.min() <= pixels.max() <= largest:  # which NaN fails too
        raise BadInputError("The image overflows: flag or rescale the largest visibilities.")
    return write_tile(store, f"{folder(job.run)}tiles", pixels, job.layout.facet_size, "float32")


def read_facet_tile(store: Store, job: Job, ref: Ref) -> Tile:
    return read_tile(store, ref, job.layout.facet_size, "float32")


class StoredShard(NamedTuple):
    tiles: list[Ref | None]
    total: float  # sum D
    squares: float  # sum D^2


class ResidentShard(Resident[DensityShard]):
    def _new_accumulator(self, sums: NDArray[np.float64] | None) -> DensityShard:
        return DensityShard(self._job.weight_grid, sums)

    def finish(self) -> tuple[StoredShard, Tally]:
        with self._changing():
            sums = self._accumulator.fold()  # it has every unit, so it changes no more
        if sums.max() > np.finfo(np.float32).max:
            raise BadInputError("The sums of the weights overflow: rescale the weights.")
        with ThreadPoolExecutor(TILE_WRITERS, "tiles") as writers:
            tiles = list(writers.map(self._write, sums))
        return StoredShard(tiles, float(sums.sum()), float(np.vdot(sums, sums))), self.ledger.tally

    def _write(self, sums: NDArray[np.float64]) -> Ref | None:
        if not sums.any():
            return None
        key = f"{folder(self._job.run)}density/{self._facet}/{secrets.token_hex(12)}"
        tile = write(self._store, key, sums.astype("<f4").data.cast("B"))
        read(self._store, tile)
        return tile
