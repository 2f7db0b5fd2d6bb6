"""A facet in memory during an invert: an accumulator, and the ledger of what is in it."""

import threading
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import Tally
from skyfacet.cluster.messages import Job
from skyfacet.errors import BadInputError
from skyfacet.storage.checkpoints import (
    Ledger,
    read_checkpoint,
    require_a_sound_copy,
    write_checkpoint,
)
from skyfacet.storage.images import write_tile
from skyfacet.storage.runs import folder
from skyfacet.storage.store import Ref, Store, read
from skyfacet.transform import FacetAccumulator, Subgrid
from skyfacet.transform.facets import Spread


class ResidentFacet:
    """Whenever its lock is free, the pixels hold exactly the ledger's units, or it is poisoned."""

    def __init__(
        self, store: Store, job: Job, facet: int, checkpoint: Ref | None, spread: Spread = map
    ) -> None:
        self._store, self._job, self._facet = store, job, facet
        self.ledger, pixels = Ledger.empty(job.unit_count), None
        if checkpoint:
            self.ledger, pixels = read_checkpoint(store, checkpoint)
        self._accumulator = FacetAccumulator(job.layout, facet, job.slots, pixels, spread)
        self._lock = threading.Lock()
        self._poisoned = False

    def apply(
        self,
        unit: int,
        tally: Tally,
        subgrids: Sequence[Subgrid],
        contributions: Sequence[NDArray[np.complex128]],
    ) -> None:
        """Add a whole unit, unless it is here already."""
        with self._changing():
            if unit not in self.ledger:
                self._accumulator.add(subgrids, contributions)
                self.ledger.add(unit, tally)

    def save(self) -> tuple[tuple[Ref, ...], NDArray[np.bool_]]:
        """Write a checkpoint. Units can be applied again while the store is at work."""
        with self._changing():
            ledger, pixels = self.ledger.copy(), self._accumulator.fold().copy()
        copies = write_checkpoint(self._store, self._job.run, self._facet, ledger, pixels)
        del pixels
        require_a_sound_copy(self._store, copies)
        return copies, ledger.units

    def finish(self) -> tuple[Ref, Tally]:
        """Write the finished tile, and return it only once it has been read back intact."""
        tally = self.ledger.tally
        if not tally.gridded_weight:
            raise BadInputError("No unflagged sample lies on the grid: use a smaller pixel scale.")
        with self._changing():
            pixels = self._accumulator.finish(float(tally.gridded_weight))
        if not np.isfinite(pixels).all():
            raise BadInputError("The image overflows: flag or rescale the largest visibilities.")
        prefix, size = f"{folder(self._job.run)}tiles", self._job.layout.facet_size
        tile = write_tile(self._store, prefix, pixels, size, "float32")
        del pixels
        read(self._store, tile)
        return tile, tally

    @contextmanager
    def _changing(self) -> Iterator[None]:
        """An exception in here may leave half a unit behind, so the facet is never used again."""
        with self._lock:
            if self._poisoned:
                raise RuntimeError("An earlier error left the facet half changed.")
            self._poisoned = True
            yield
            self._poisoned = False
