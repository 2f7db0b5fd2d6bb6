"""The messages between the coordinator, the gridders and the facet workers."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from skyfacet.errors import SkyfacetError


class Worker(NamedTuple):
    """A worker process: its unique name, its node, its memory limit and its node's rack.

    Its replacement has another name.
    """

    name: str
    node: str
    memory: int  # its cap, bytes
    rack: str = ""


class FacetIncarnation(NamedTuple):
    """One placement of a facet in one worker's memory, numbered so that older ones can be ignored.

    What an earlier one reports is ignored.
    """

    facet: int
    number: int
    host: Worker


class FreeResultNotice(NamedTuple):
    """A notice that a gridder may free the result of one attempt at a work unit."""

    job: str
    attempt: int
    from_log: bool = False  # from its disk too, and not only from its memory


Released = list[FreeResultNotice]


@dataclass
class UnitCoreTime:
    """The seconds for which a work unit held a gridder's core: computing, and waiting for data."""

    busy: float = 0.0
    awaiting_store: float = 0.0
    awaiting_facets: float = 0.0


MissedHosts = Sequence[Worker]
"""The facet workers that a unit could not reach, though other copies of the model served it."""


@dataclass(frozen=True)
class UnitGriddedReport:
    """A gridder's report that it has gridded a unit, and holds the subgrid images for
    the facets.
    """

    image_bytes: int
    contribution_bytes: int  # for one facet
    subgrids: int
    visibilities: int
    spent: UnitCoreTime
    logged: bool = False  # they will probably be in the gridder's log, after their release too
    read: Mapping[str, int] = field(default_factory=dict)  # bytes of chunks, by statistic
    missed: MissedHosts = ()
    written: tuple[str, ...] = ()  # the keys of the objects that its sums name
    written_bytes: int = 0


@dataclass(frozen=True)
class WorkerHoldings:
    """The facets and units that one worker holds for one job, as reported to a new coordinator."""

    job: str
    facets: tuple[FacetIncarnation, ...] = ()  # resident, or being loaded
    attempts: dict[int, int] = field(default_factory=dict)
    """The unit of each attempt that is running, or whose result has not been released."""
    logged: dict[int, tuple[int, UnitGriddedReport]] = field(default_factory=dict)
    """The unit and the result of each attempt that is only in the log."""
    results: dict[int, object] = field(default_factory=dict)
    """What those `attempts` that have ended returned, which saves a call for each."""


@dataclass(frozen=True)
class UnitOffer:
    """A message that tells a facet worker which gridder to pull a unit from, and for
    which facets.
    """

    gridding: int
    unit: int
    gridder: Worker
    contribution_bytes: int  # for one facet
    facets: tuple[FacetIncarnation, ...]
    logged: bool = False  # it has left the outbox, and is to be cut from the gridder's log


@dataclass
class DeliveryReport:
    """A facet worker's report of which facets have added an offered unit, and which failed to.

    Each offer gets exactly one.
    """

    offer: UnitOffer
    applied: list[FacetIncarnation] = field(default_factory=list)
    broken: dict[FacetIncarnation, str] = field(default_factory=dict)  # with the reason
    unreachable: bool = False

    @property
    def flawless(self) -> bool:
        return len(self.applied) == len(self.offer.facets)


MAX_WRITING = 6
"""The most predicted units of a run that a gridder may still be writing, and yet be given
another."""


@dataclass(frozen=True)
class UnitPredictedReport:
    """A gridder's report that it has predicted a unit, whose chunks are still being written.

    Its chunks are on their way to the store.
    """

    spent: UnitCoreTime
    contributions: int
    pulls: dict[Worker, tuple[float, int]]  # seconds and bytes, by facet worker
    read: Mapping[str, int] = field(default_factory=dict)  # bytes of chunks, by statistic
    missed: MissedHosts = ()


class WorkAbandonedError(Exception):
    """The job, unit or facet that a call refers to has been given up, so the call has
    no purpose.
    """


class PeerUnreachableError(Exception):
    """Another worker does not answer this one, though it may well answer others."""

    def __init__(self, peer: Worker) -> None:
        super().__init__(peer)
        self.peer = peer


def describe_error(error: BaseException) -> str:
    """Describe an error in a sentence for the user."""
    if isinstance(error, SkyfacetError):
        return str(error)
    return f"It raises {type(error).__name__}: {str(error)[:500]}"
