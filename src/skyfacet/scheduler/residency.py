"""Tracking which worker holds each facet of a run."""

from collections import Counter
from itertools import count

from skyfacet.scheduler.messages import Incarnation, Worker


class Residency:
    """The worker and state of each of a run's facets.

    A facet goes from homeless to loading, serving and finished, and back to homeless at any fault.
    """

    def __init__(self, facet_count: int) -> None:
        self.homeless = set(range(facet_count))
        self.away = set(range(facet_count))
        """The facets that are not serving and not finished: unplaced, loading, or about to be
        moved."""
        self.current: dict[int, Incarnation] = {}
        self._numbers = count()

    def number_from(self, first: int) -> None:
        self._numbers = count(first)

    def adopt(self, incarnation: Incarnation) -> None:
        self.homeless.remove(incarnation.facet)
        self.current[incarnation.facet] = incarnation

    def place(self, facet: int, host: Worker) -> Incarnation:
        self.homeless.remove(facet)
        self.current[facet] = Incarnation(facet, next(self._numbers), host)
        return self.current[facet]

    def is_current(self, incarnation: Incarnation) -> bool:
        return self.current.get(incarnation.facet) == incarnation

    def is_serving(self, incarnation: Incarnation) -> bool:
        return self.is_current(incarnation) and incarnation.facet not in self.away

    def lose(self, facet: int) -> None:
        del self.current[facet]
        self.homeless.add(facet)
        self.away.add(facet)

    def finish(self, facet: int) -> None:
        del self.current[facet]
        self.away.discard(facet)

    def by_host(self) -> dict[Worker, list[Incarnation]]:
        hosts: dict[Worker, list[Incarnation]] = {}
        for incarnation in sorted(self.current.values()):
            hosts.setdefault(incarnation.host, []).append(incarnation)
        return hosts

    def on(self, host: Worker) -> list[Incarnation]:
        return self.by_host().get(host, [])

    def counts(self) -> Counter[Worker]:
        return Counter(incarnation.host for incarnation in self.current.values())
