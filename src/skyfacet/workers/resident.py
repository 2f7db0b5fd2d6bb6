"""A facet in memory while a pass sums into it: an accumulator, and the ledger of what is in it."""

import threading
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.errors import SkyfacetError
from skyfacet.operations.contributions import FacetShare
from skyfacet.operations.shapes import Accumulator, Reduce, TwoStageAccumulator
from skyfacet.scheduler.messages import WorkAbandonedError
from skyfacet.state.runs.checkpoints import FinishedFacet, Ledger, read_checkpoint, write_checkpoint
from skyfacet.store import Ref, Store, mend
from skyfacet.system.killable import StoppedError
from skyfacet.workers.facet import WorkerFacet


@dataclass(frozen=True, eq=False)
class FacetSnapshot:
    """A copy of a facet's sums and ledger, so that the facet can go on while the copy is saved."""

    store: Store
    run: str
    facet: int
    ledger: Ledger
    sums: NDArray[np.float64]

    def save(self) -> tuple[tuple[Ref, ...], NDArray[np.bool_]]:
        """Write the copy as a checkpoint. Return the copies, and the units that are in them."""
        copies = write_checkpoint(self.store, self.run, self.facet, self.ledger, self.sums)
        return copies, self.ledger.units


@dataclass(frozen=True)
class _FinishedSums:
    """The accumulator of a facet that had finished before it was saved. Its ledger is full."""

    result: Any

    def add(self, share: FacetShare) -> None:
        raise RuntimeError("A finished facet takes no more units.")

    def snapshot(self) -> NDArray[np.float64]:
        raise WorkAbandonedError  # it is then loaded again, from the checkpoint that it has

    def finish(self, tally: Tally) -> Any:
        return self.result


class ResidentFacet:
    """A facet's running sums in memory, with the ledger of the units that they include.

    Whenever its lock is free the two agree exactly, unless an error has made the facet unusable.
    """

    def __init__(self, facet: WorkerFacet, checkpoint: Ref | None) -> None:
        operation = facet.job.operation
        assert isinstance(operation, Reduce)
        self.ledger, sums = Ledger.empty(facet.job.unit_count), None
        if checkpoint:
            self.ledger, sums = read_checkpoint(facet.store, checkpoint)
        self._facet = facet
        self._accumulator: Accumulator
        if isinstance(sums, FinishedFacet):
            for ref, data in sums.objects.items():
                mend(facet.store, ref, data)
            self._accumulator = _FinishedSums(sums.result)
        elif facet.holding.is_main:
            self._accumulator = operation.accumulator(facet, sums)
        else:
            [band] = facet.holding.sub_bands
            self._accumulator = operation.sub_band_accumulator(facet, band, sums)
        self._lock = threading.Lock()
        self._poison = ""  # the error that has left it half changed
        self._rest: Callable[[], Any] | None = None  # of finishing, if that has begun

    def apply(self, unit: int, tally: Tally, share: FacetShare) -> None:
        """Add the facet's share of a unit, unless its ledger shows that it has that already."""
        with self._locked_for_change():
            if unit not in self.ledger:
                self._accumulator.add(share)
                self.ledger.add(unit, tally)

    def snapshot(self) -> FacetSnapshot:
        with self._locked_for_change():
            ledger, sums = self.ledger.copy(), self._accumulator.snapshot()
        return FacetSnapshot(
            self._facet.store, self._facet.job.run, self._facet.index, ledger, sums
        )

    @property
    def may_begin_finishing(self) -> bool:
        """Whether it has every unit, and would otherwise be idle until other shards finish."""
        sums = self._accumulator
        awaits = getattr(sums, "awaits_others", False)
        return awaits and not self._rest and bool(self.ledger.units.all())

    def begin_finishing(self) -> None:
        """Do the part of `finish` that awaits no other shard. If it fails, `finish` tries again."""
        with suppress(Exception), self._locked_for_change(harmless=(SkyfacetError, StoppedError)):
            if self.may_begin_finishing and isinstance(self._accumulator, TwoStageAccumulator):
                begin = partial(self._accumulator.begin_finishing, self.ledger.tally)
                self._rest = self._facet.write_all_or_none(begin)

    def finish(self, awaited: Mapping[int, Any] | None = None) -> tuple[Any, Tally]:
        """Write the facet's part of the result. This may be repeated if the store fails."""
        with self._locked_for_change(harmless=(SkyfacetError,)):
            tally, self._facet.awaited = self.ledger.tally, awaited or {}
            finish = self._rest or partial(self._accumulator.finish, tally)
            return self._facet.write_all_or_none(finish), tally

    @contextmanager
    def _locked_for_change(self, harmless: tuple[type[BaseException], ...] = ()) -> Iterator[None]:
        """Lock the facet for a change, and mark it unusable if an exception leaves that
        half done.
        """
        with self._lock:
            if self._poison:
                raise RuntimeError(f"An earlier error left the facet half changed: {self._poison}")
            try:
                yield
            except BaseException as error:
                self._poison = "" if isinstance(error, harmless) else repr(error)
                raise
