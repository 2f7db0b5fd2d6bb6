"""Tracking which worker holds each facet of a run."""

import pickle
from collections import Counter
from collections.abc import Iterable, Set
from functools import cached_property, lru_cache
from itertools import count
from typing import Any

from skyfacet.scheduler.messages import FacetIncarnation, Worker

KNOWN_SETS = 64


class FacetsByHost(dict[Worker, tuple[FacetIncarnation, ...]]):
    """Some facets by their workers. It is pickled only once, since it goes with every unit."""

    def __reduce__(self) -> tuple[Any, ...]:
        return pickle.loads, (self._pickled,)

    @cached_property
    def _pickled(self) -> bytes:
        return pickle.dumps(dict(self))


class FacetLocations:
    """The worker and state of each of a run's facets.

    A facet goes from homeless to loading, serving and finished, and back to homeless at any fault.
    """

    def __init__(self, facet_count: int) -> None:
        self.homeless = set(range(facet_count))
        self.away = set(range(facet_count))
        """The facets that are not serving and not finished: unplaced, loading, or about to be
        moved."""
        self.left_out: frozenset[int] = frozenset()
        """The spare copies for which there was no room. They are neither homeless nor away."""
        self.current: dict[int, FacetIncarnation] = {}
        self._on: dict[Worker, dict[int, FacetIncarnation]] = {}  # the same, by host
        self.most_on_one_host = 0
        """The most facets that any worker has held at once, which grows when facets move."""
        self._numbers = count()
        self.hosts_of = lru_cache(KNOWN_SETS)(self._hosts_of)
        """`_hosts_of`, remembered until a facet moves, since unit after unit asks the same."""

    def start_numbering_from(self, first: int) -> None:
        self._numbers = count(first)

    def adopt(self, incarnation: FacetIncarnation) -> None:
        self.homeless.remove(incarnation.facet)
        self.hosts_of.cache_clear()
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

    def leave_out(self, facets: Iterable[int]) -> None:
        self.left_out |= set(facets)
        self.homeless -= self.left_out
        self.away -= self.left_out

    def by_host(self) -> dict[Worker, list[FacetIncarnation]]:
        hosts: dict[Worker, list[FacetIncarnation]] = {}
        for incarnation in sorted(self.current.values()):
            hosts.setdefault(incarnation.host, []).append(incarnation)
        return hosts

    def _hosts_of(self, facets: Iterable[int]) -> FacetsByHost:
        """Group these facets, which must all have a worker, by that worker."""
        hosts = FacetsByHost()
        for incarnation in (self.current[facet] for facet in sorted(facets)):
            hosts[incarnation.host] = (*hosts.get(incarnation.host, ()), incarnation)
        return hosts

    def on(self, host: Worker) -> list[FacetIncarnation]:
        held = self._on.get(host, {})
        return [held[facet] for facet in sorted(held)]

    @property
    def hosts(self) -> Set[Worker]:
        return self._on.keys()

    def count_on(self, host: Worker) -> int:
        return len(self._on.get(host, ()))

    def counts(self) -> Counter[Worker]:
        return Counter({host: len(own) for host, own in self._on.items()})

    def _remove(self, facet: int) -> None:
        host = self.current.pop(facet).host
        self.hosts_of.cache_clear()
        del self._on[host][facet]
        if not self._on[host]:
            del self._on[host]
