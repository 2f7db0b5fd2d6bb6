"""Tracking which worker holds each facet of a run."""

from collections import Counter
from itertools import count

from skyfacet.scheduler.messages import FacetIncarnation, Worker


class FacetLocations:
    """The worker and state of each of a run's facets.

    A facet goes from homeless to loading, serving and finished, and back to homeless at any fault.
    """

    def __init__(self, facet_count: int) -> None:
        self.homeless = set(range(facet_count))
        self.away = set(range(facet_count))
        """The facets that are not serving and not finished: unplaced, loading, or about to be
        moved."""
        self.current: dict[int, FacetIncarnation] = {}
        self._on: dict[Worker, dict[int, FacetIncarnation]] = {}  # the same, by host
        self.most_on_one_host = 0
        """The most facets that any worker has held at once, which grows when facets move."""
        self._numbers = count()

    def start_numbering_from(self, first: int) -> None:
        self._numbers = count(first)

    def adopt(self, incarnation: FacetIncarnation) -> None:
        self.homeless.remove(incarnation.facet)
        self.current[incarnation.facet] = incarnation
        self._on.setdefault(incarnation.host, {})[incarnation.facet] = incarnation
        self.most_on_one_host = max(self.most_on_one_host, self.count_on(incarnation.host))

    def place(self, facet: int, host: Worker) -> FacetIncarnation:
        self.adopt(FacetIncarnation(facet, next(self._numbers), host))
        return self.current[facet]

    def is_current(self, incarnation: FacetIncarnation) -> bool:
        return self.current.get(incarnation.facet) == incarnation

    def is_serving(self, incarnation: FacetIncarnation) -> bool:
        return self.is_current(incarnation) and incarnation.facet not in self.away

    def lose(self, facet: int) -> None:
        self._remove(facet)
        self.homeless.add(facet)
        self.away.add(facet)

    def finish(self, facet: int) -> None:
        self._remove(facet)
        self.away.discard(facet)

    def by_host(self) -> dict[Worker, list[FacetIncarnation]]:
        hosts: dict[Worker, list[FacetIncarnation]] = {}
        for incarnation in sorted(self.current.values()):
            hosts.setdefault(incarnation.host, []).append(incarnation)
        return hosts

    def on(self, host: Worker) -> list[FacetIncarnation]:
        held = self._on.get(host, {})
        return [held[facet] for facet in sorted(held)]

    def count_on(self, host: Worker) -> int:
        return len(self._on.get(host, ()))

    def counts(self) -> Counter[Worker]:
        return Counter(incarnation.host for incarnation in self.current.values())

    def _remove(self, facet: int) -> None:
        host = self.current.pop(facet).host
        del self._on[host][facet]
        if not self._on[host]:
            del self._on[host]
