"""Finding who holds a pass back: a slow facet worker, or a worker or node that is cut off."""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from statistics import median, median_low

from skyfacet.scheduler.messages import Worker

STARVED_SHARE = 0.25
SLOWER = 3.0
FIRST_BENCH, LONGEST_BENCH = 10.0, 120.0
COMPLAINING_NODES = 8
"""A facet is moved once so many more nodes cannot reach it than cannot reach the median one."""

STRANDED_SECONDS = 15.0
"""The seconds that a node may be cut off from the store: far longer than nodes take to agree on
it."""


class CutOffDetector:
    """A detector of nodes that cannot reach the store, or their disk, while at least half can.

    Every pass would wait for them.

    When most cannot, the fault is the store's, and the work in memory is worth waiting with.
    """

    def __init__(self) -> None:
        self._since: dict[str, float] = {}
        self._stranded: set[str] = set()

    def update(
        self, reaches_store: Mapping[str, bool], now: float, slow: Collection[str] = ()
    ) -> set[str]:
        """Return the nodes that are cut off from the store.

        Each stays so until it reaches the store itself. Nodes whose checks have lately been `slow`
        are no proof that the store is well: under overload, any of them may be the next to fail.
        """
        failing = {name for name, reaches in reaches_store.items() if not reaches}
        few = failing if 2 * len(failing.union(slow)) <= len(reaches_store) else ()
        self._since = {name: self._since.get(name, now) for name in few}
        self._stranded &= failing
        self._stranded |= {name for name in few if now >= self._since[name] + STRANDED_SECONDS}
        return set(self._stranded)


class LaggingWorkerDetector:
    """A detector of a facet worker that holds a pass back, by comparing workers' seconds per byte.

    One is a laggard only if gridders stand idle and it is far slower than its peers. When all
    are slow that is back-pressure, and moving facets would only add to it. In a replay most have
    nothing to do, so one that gets work done is compared only with others that do. One that is
    offered few units gets little done too, so a laggard must also have as many waiting as most.
    Nobody is judged until most have had the time for several units, however slow their links are.
    """

    def __init__(self, window: float, now: float) -> None:
        self._window = window
        self.restart(now)

    def note_answers(self, host: Worker, units: int) -> None:
        self._answered[host] += units

    def record(self, host: Worker, seconds: float = 0.0, size: int = 0, waiting: int = 0) -> None:
        """Note a worker's seconds at work, with the units that were `waiting`, or its bytes."""
        self._seconds[host] += seconds
        self._waited[host] += seconds * waiting
        self._bytes[host] += size

    def starve(self, gridder_seconds: float) -> None:
        self._starved += gridder_seconds

    def lagging_worker(self, hosts: list[Worker], gridders: int, now: float) -> Worker | None:
        if now < self._start + self._window or now < self._start + SLOWER * self._delay(hosts):
            return None
        starved = self._starved > STARVED_SHARE * gridders * (now - self._start)
        pace = {host: self._seconds[host] / (self._bytes[host] + 1) for host in hosts}
        busy, waited = +self._bytes, self._waited
        self.restart(now)
        if not starved or len(pace) < 2:
            return None
        usual = median(waited[host] for host in hosts)
        slowest = max((host for host in hosts if waited[host] >= usual), key=pace.__getitem__)
        worst = pace.pop(slowest)
        peers = [each for host, each in pace.items() if host in busy or slowest not in busy]
        return slowest if peers and worst > SLOWER * median(peers) else None

    def _delay(self, hosts: list[Worker]) -> float:
        """Return the seconds for which a unit usually waits at a host, by Little's law."""
        delays = [self._waited[host] / max(self._answered[host], 1) for host in hosts]
        return median_low(delays or [0.0])

    def restart(self, now: float) -> None:
        self._start, self._starved = now, 0.0
        self._seconds: defaultdict[Worker, float] = defaultdict(float)
        self._waited: defaultdict[Worker, float] = defaultdict(float)
        self._bytes: Counter[Worker] = Counter()
        self._answered: Counter[Worker] = Counter()


class BrokenConnections:
    """The pairs of a gridder and a facet worker that cannot reach each other, though both are
    alive.

    Every unit must reach every facet, so one of the two has to step aside. That is the gridder,
    which holds nothing, unless half of all gridders have the same complaint, or many more nodes
    have it of this facet worker than of most, or no gridder would be left.
    """

    def __init__(self) -> None:
        self._until: dict[Worker, dict[Worker, float]] = {}  # by gridder, then facet worker
        self._repeats: Counter[Worker] = Counter()

    def report(self, gridder: Worker, host: Worker, now: float) -> None:
        if not self.excluded_gridders(gridder, now):
            self._repeats[gridder] += 1
        bench = min(FIRST_BENCH * self._repeats[gridder], LONGEST_BENCH)
        self._until.setdefault(gridder, {})[host] = now + bench

    def excluded_gridders(self, gridder: Worker, now: float) -> bool:
        return gridder in self._until and any(now < end for end in self._until[gridder].values())

    def cut_off(self, hosts: Collection[Worker], gridders: int, now: float) -> list[Worker]:
        """Return those of the `hosts` of facets that should step aside, the worst first."""
        complaints: dict[Worker, list[Worker]] = {host: [] for host in hosts}
        for gridder, ends in self._until.items():
            for host in ends.keys() & complaints.keys():
                complaints[host] += [gridder] * (now < ends[host])
        nodes = {host: len({each.node for each in own}) for host, own in complaints.items()}
        many = median(nodes.values() or [0]) + COMPLAINING_NODES
        worst = [host for host in sorted(hosts, key=lambda x: -len(complaints[x])) if nodes[host]]
        found = [x for x in worst if 2 * len(complaints[x]) >= gridders or nodes[x] >= many]
        all_sit_out = len({each for own in complaints.values() for each in own}) >= gridders
        return found or (worst[:1] if all_sit_out else [])

    def forget(self, worker: Worker) -> None:
        """Forget a worker's failed connections, because it has died or holds no facets any more."""
        self._until.pop(worker, None)
        for hosts in self._until.values():
            hosts.pop(worker, None)
