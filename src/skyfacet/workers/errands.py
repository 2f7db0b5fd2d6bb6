"""Errands: work that belongs to no pass, which any facet worker can do for the coordinator.

An errand is a value that is called with the worker's store. It changes nothing that a record
names, so it may be repeated anywhere, or be called off at any moment.
"""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pkgutil import resolve_name
from typing import Generic, Protocol, TypeVar

from skyfacet.errors import DamagedError
from skyfacet.scheduler.messages import WorkAbandonedError
from skyfacet.state.artifacts import Receipt
from skyfacet.state.records import Run
from skyfacet.state.runs import Refusal, Submission
from skyfacet.state.upkeep.probes import is_damaged
from skyfacet.store import Ref, Store, exists
from skyfacet.system.killable import DeadlineError, ForkServer, StoppedError

T = TypeVar("T", covariant=True)

ERRANDS_OF_A_KIND = 2
"""The most that one worker is given at once, so that no kind of errand waits for another."""

ERRAND_THREADS = 8
CHECKING_THREADS = 16

PLAN_SECONDS, PLAN_BYTES = 3600.0, 16 * 2**30
"""The most that planning one run may take. The true run takes a tenth and a third of these."""

_PLANNING = "skyfacet.admission.planning"  # which only a child process imports
_PLANNERS = ForkServer(_PLANNING, "skyfacet.simulate")

Wanted = Callable[[], bool]
"""A function that says whether the coordinator still waits for an errand."""

ObjectsOf = Callable[[Receipt, Store], list[Ref]]
"""A function that lists the objects that a receipt leads to."""


class Errand(Protocol, Generic[T]):
    """Some work, with all that it needs to know."""

    def __call__(self, store: Store, wanted: Wanted) -> T: ...


@dataclass(frozen=True)
class FindLosses:
    """Ask for every object of some units, and return the units that may have lost one."""

    objects_of: ObjectsOf
    receipts: dict[int, Receipt]  # by unit

    def __call__(self, store: Store, wanted: Wanted) -> list[int]:
        def is_lost(ref: Ref) -> bool:
            if not wanted():
                raise WorkAbandonedError
            return not exists(store, ref.key)

        def objects(unit: int) -> list[Ref] | None:
            try:
                return self.objects_of(self.receipts[unit], store)
            except DamagedError:
                return None

        with ThreadPoolExecutor(CHECKING_THREADS, "check") as threads:
            listed = dict(zip(self.receipts, threads.map(objects, self.receipts), strict=True))
            answers = {unit: threads.map(is_lost, refs or ()) for unit, refs in listed.items()}
            return [unit for unit, lost in answers.items() if listed[unit] is None or any(lost)]


@dataclass(frozen=True)
class ReadBack:
    """Read an object, and return whether it is damaged, or None if the store does not answer."""

    ref: Ref

    def __call__(self, store: Store, wanted: Wanted) -> bool | None:
        return is_damaged(store, self.ref)


@dataclass(frozen=True)
class MakePlans:
    """Make the plans that a run lacks, in a child process: see `admission.planning.make_plans`."""

    run: Run

    def __call__(self, store: Store, wanted: Wanted) -> Submission | Ref | Refusal:
        try:
            with _PLANNERS.fork(PLAN_BYTES) as child:
                return child.call(partial(_plan_in_child, self.run), PLAN_SECONDS, wanted)
        except StoppedError:
            raise WorkAbandonedError from None
        except (DeadlineError, MemoryError):
            limits = f"{PLAN_SECONDS:,.0f} seconds or {PLAN_BYTES >> 30} GiB"
            sentence = f"Planning took more than {limits}: ask for less data or a smaller image."
            return Refusal(sentence, may_pass=False)


def _plan_in_child(run: Run) -> Submission | Ref | Refusal:
    return resolve_name(f"{_PLANNING}:plan_on_this_node")(run)
