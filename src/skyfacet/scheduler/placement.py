"""Which facet worker holds which facets, and which runs may start."""

import heapq
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from statistics import median_low

from skyfacet.planning.memory import PROCESS_BYTES, can_spare_leader
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.racks import places_across_racks
from skyfacet.state.records import WaitCause

MAX_RUNS = 8
"""The most large runs, and small ones, active at once. More would only share the gridders
thinly."""

SMALL_SECONDS = 20.0
"""A run is small if all the gridders together would do it in this time."""

LARGE_WORKER = 4
"""A facet worker with this many times the usual memory is taken to be on a larger machine."""

Homes = dict[Worker, Sequence[int]]


@dataclass(frozen=True)
class FacetMemoryDemand:
    """The memory that one run needs on facet workers, and where it already holds some."""

    facet_bytes: int
    overhead_bytes: int  # once on each worker that holds any of its facets
    homeless: Sequence[int]  # facets that need a place, in order
    held: Mapping[Worker, int]  # how many of its facets each worker has already
    shunned: Collection[Worker] = ()  # found slow or cut off
    barred: Collection[Worker] = ()  # it fails on these, and would rather wait than use them
    alone: bool = False  # it is suspected of using more memory than it states
    small: bool = False
    owner: str = ""
    by_plane: bool = False  # its facets are shards, of which the last are the busiest
    model_hosts: Collection[Worker] = ()  # these serve terms already, and so are the busiest
    copy_racks: Collection[str] = ()  # these have copies of the terms that need a place
    spare: Sequence[int] = ()  # those of `homeless` that are only further copies of a term
    last_homes: Mapping[int, Worker] = field(default_factory=dict)  # which may have their tiles

    def housed(self, homes: Homes) -> "FacetMemoryDemand":
        placed = Counter({worker: len(facets) for worker, facets in homes.items()})
        return replace(self, homeless=(), spare=(), held=Counter(self.held) + placed)

    def bytes_on(self, worker: Worker) -> int:
        count = self.held.get(worker, 0)
        return count * self.facet_bytes + self.overhead_bytes if count else 0


def is_small(core_seconds: float, gridders: int) -> bool:
    return core_seconds <= SMALL_SECONDS * gridders


def leader_worker_to_spare(
    demand: FacetMemoryDemand, workers: Collection[Worker], leader: str
) -> set[Worker]:
    """Return the leading node's facet worker, unless the run would crowd the others without it.

    The loss of a leader that holds no facets costs only an election.
    """
    facets = len(demand.homeless) + sum(demand.held.values())
    cap = min((worker.memory for worker in workers), default=0)
    if can_spare_leader(facets, len(workers), cap, demand.facet_bytes, demand.overhead_bytes):
        return {worker for worker in workers if worker.node == leader}
    return set()


def fits_alone(demand: FacetMemoryDemand, workers: Iterable[Worker]) -> bool:
    """Return whether all of a run's facets would fit on these workers, if no other run did."""
    free = (max(0, each.memory - PROCESS_BYTES - demand.overhead_bytes) for each in workers)
    places = sum(each // max(1, demand.facet_bytes) for each in free)
    return places >= len(demand.homeless) - len(demand.spare) + sum(demand.held.values())


def avoiding(
    demand: FacetMemoryDemand,
    workers: Collection[Worker],
    suspects: Sequence[Collection[str]],
) -> FacetMemoryDemand:
    """Return the demand with the first of these sets of nodes barred that the run can do without.

    If it needs some of each, the last set that has any nodes is only shunned.
    """
    avoided = set[Worker]()
    for nodes in filter(None, suspects):
        avoided = {worker for worker in workers if worker.node in nodes}
        if fits_alone(demand, (worker for worker in workers if worker not in avoided)):
            return replace(demand, barred=avoided)
    return replace(demand, shunned={*demand.shunned, *avoided}) if avoided else demand


def assign_facets_to_workers(
    demand: FacetMemoryDemand, others: Iterable[FacetMemoryDemand], workers: Collection[Worker]
) -> Homes | None:
    """Assign a worker to each of a run's unplaced facets, or return None if they do not all fit.

    Spare copies are left out if there is no room for them.

    Workers end up with counts as equal as their memory allows, and each gets a block of
    consecutive facets, which share rows. A large worker counts as several. A shunned worker is
    used only when the rest are full. Shards are dealt out in rounds instead, from the last, so
    that the busiest do not share a worker. Among equal workers, the racks take turns.
    """
    free = {worker: worker.memory - PROCESS_BYTES - demand.overhead_bytes for worker in workers}
    for other in others:
        for worker in other.held.keys() & free.keys():
            free[worker] -= other.bytes_on(worker)
    sizes, counts = _relative_sizes(workers), Counter[Worker]()
    places = places_across_racks(frozenset(workers))

    def with_one_more(worker: Worker) -> int:
        return demand.held.get(worker, 0) + counts[worker] + 1

    def rank(worker: Worker) -> tuple[bool, float, bool, bool, int, int, Worker]:
        crowding = with_one_more(worker) / sizes[worker]
        drawbacks = worker.rack in demand.copy_racks, worker in demand.model_hosts
        return worker in demand.shunned, crowding, *drawbacks, -free[worker], places[worker], worker

    emptiest = [rank(worker) for worker in workers if worker not in demand.barred]
    heapq.heapify(emptiest)
    unplaced = len(demand.homeless)
    while unplaced and emptiest:
        *_, worker = heapq.heappop(emptiest)
        if with_one_more(worker) * demand.facet_bytes <= free[worker]:
            counts[worker] += 1
            unplaced -= 1
            heapq.heappush(emptiest, rank(worker))
    if unplaced > len(demand.spare):
        return None
    left_out = set(demand.spare[len(demand.spare) - unplaced :])
    placed = [e for e in demand.homeless if e not in left_out] if left_out else demand.homeless
    if demand.by_plane:
        return _dealt(placed, counts, places)
    return _in_blocks(placed, counts, demand.last_homes)


def _in_blocks(facets: Sequence[int], counts: Counter[Worker], last: Mapping[int, Worker]) -> Homes:
    """Leave facets where they last were, if that has a place, and give out the rest in order.

    Otherwise one worker more or fewer would move them all, and every tile would be read again.
    """
    staying, moving = defaultdict[Worker, list[int]](list), list[int]()
    for facet in facets if last else ():
        stays = facet in last and len(staying[last[facet]]) < counts[last[facet]]
        (staying[last[facet]] if stays else moving).append(facet)
    homes, rest = {}, moving if last else facets
    for worker, count in sorted(counts.items()):
        own, lacking = staying[worker], count - len(staying[worker])
        homes[worker] = [*own, *rest[:lacking]] if own else rest[:lacking]
        rest = rest[lacking:]
    return homes


def _dealt(shards: Sequence[int], counts: Counter[Worker], order: Mapping[Worker, int]) -> Homes:
    """Give the busiest shards to the workers that another run would choose last."""
    places = [
        (-turn, count, order[each], each) for each, count in counts.items() for turn in range(count)
    ]
    homes: dict[Worker, list[int]] = {}
    for (*_, worker), shard in zip(sorted(places), shards, strict=True):
        homes.setdefault(worker, []).append(shard)
    return dict(homes)


def _relative_sizes(workers: Collection[Worker]) -> dict[Worker, int]:
    """Return how many ordinary workers each worker counts as.

    A facet's host talks to every gridder, which a small machine among hundreds cannot keep up.
    So machines that are far larger than most take facets in proportion to their memory.
    """
    usual = max(1, median_low([worker.memory for worker in workers] or [1]))
    ratios = {worker: worker.memory // usual for worker in workers}
    return {worker: ratio if ratio >= LARGE_WORKER else 1 for worker, ratio in ratios.items()}


def can_start_run(
    demand: FacetMemoryDemand, active: Collection[FacetMemoryDemand], workers: Collection[Worker]
) -> bool:
    """Return whether a new run can start beside the active ones, within the limits and
    the memory.
    """
    return (
        owner_may_start_run(demand, active) and _homes_beside(demand, active, workers) is not None
    )


def _homes_beside(
    demand: FacetMemoryDemand, others: Collection[FacetMemoryDemand], workers: Collection[Worker]
) -> Homes | None:
    """Place a run's facets. A suspect that has yet to start has no room beside any other run."""
    if demand.alone and others and not demand.held:
        return None
    return assign_facets_to_workers(demand, others, workers)


def owner_may_start_run(demand: FacetMemoryDemand, active: Collection[FacetMemoryDemand]) -> bool:
    """Return whether the run's owner may start another run of this kind, large or small.

    They may if they hold fewer places than are free.

    One owner thus gets at most half of the places, and the next at most half of the rest.
    """
    return _places_held(demand, active) < _places_free(demand, active)


def _places_held(demand: FacetMemoryDemand, active: Collection[FacetMemoryDemand]) -> int:
    return sum((each.small, each.owner) == (demand.small, demand.owner) for each in active)


def _places_free(demand: FacetMemoryDemand, active: Collection[FacetMemoryDemand]) -> int:
    return MAX_RUNS - sum(each.small == demand.small for each in active)


@dataclass(frozen=True)
class Admission:
    homes: dict[str, Homes]  # by run
    suspend: str | None = None  # a run that must give up its memory, and queue again
    blocked: Sequence[str] = ()  # runs that are next, and wait for others to end
    causes: Mapping[str, WaitCause] = field(default_factory=dict)  # other than a run's turn


def admit_runs(
    queue: Mapping[str, FacetMemoryDemand],
    workers: Collection[Worker],
    overdue: Collection[str] = (),
) -> Admission:
    """Place the facets of runs that have lost a worker, and then of new runs, each in queue order.

    No new run overtakes a run that waits for others to end, except that small runs overtake a
    large one which would have to wait without them too. A run that would not fit even alone waits
    for more nodes, and nothing waits behind it. Nor does anything wait behind a run whose owner
    has their share of the places.
    """
    demands, homes = dict(queue), {}
    blocked: list[str] = []
    causes: dict[str, WaitCause] = {}
    barred: set[bool] = set()  # values of `small`
    for run in sorted(queue, key=lambda name: not queue[name].held):
        demand = queue[run]
        if not demand.homeless or (not demand.held and demand.small in barred):
            continue
        others = [other for name, other in demands.items() if name != run and other.held]
        if not demand.held and any(other.alone for other in others):
            break
        if not demand.held and not owner_may_start_run(demand, others):
            if _places_free(demand, others) <= 0:
                blocked.append(run)
                barred.add(demand.small)
            else:
                causes[run] = "owner_limit"
        elif (found := _homes_beside(demand, others, workers)) is not None:
            homes[run] = found
            demands[run] = demand.housed(found)
        elif assign_facets_to_workers(demand, (), workers):
            blocked.append(run)
            causes[run] = "quarantine" if demand.alone else "memory"
            large = [other for other in others if not other.small]
            waits_for_large = not (
                demand.held or demand.small or _homes_beside(demand, large, workers)
            )
            barred |= {False} if waits_for_large else {False, True}
        else:
            causes[run] = "nodes"
    return Admission(homes, _choose_run_to_suspend(demands, workers, overdue), blocked, causes)


def _choose_run_to_suspend(
    queue: Mapping[str, FacetMemoryDemand], workers: Collection[Worker], overdue: Collection[str]
) -> str | None:
    """Choose a run to suspend, if an active run has waited too long for room for its facets.

    Others may need either before they can end and make room for it. So once it is overdue, it
    takes the memory of the last run behind it, or else gives up its own.
    """
    names = list(queue)
    for position, run in enumerate(names):
        if run in overdue and queue[run].homeless and len(queue) > 1:
            later = [name for name in names[position + 1 :] if queue[name].held]
            return later[-1] if later and assign_facets_to_workers(queue[run], (), workers) else run
    return None
