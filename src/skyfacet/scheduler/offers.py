"""Offers of gridded units to a facet worker, in batches.

Every unit is offered to up to hundreds of workers. So the coordinator describes it once, and makes
no object for each of them. A worker answers with a batch too, of the offers that it has taken.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import msgspec

from skyfacet.scheduler.messages import DeliveryReport, FacetIncarnation, UnitOffer, Worker

Takers = tuple[FacetIncarnation, ...]


class OfferedUnit(NamedTuple):
    """The fields of a `UnitOffer` that are the same for every facet worker."""

    gridding: int
    unit: int
    gridder: Worker
    contribution_bytes: int
    logged: bool


@dataclass
class Offers:
    """Some offers to one facet worker, by the facets that are to take them."""

    units: defaultdict[Takers, list[OfferedUnit]] = field(default_factory=lambda: defaultdict(list))

    def add(self, offer: UnitOffer) -> None:
        self.units[offer.facets].append(offered_unit(offer))

    def __len__(self) -> int:
        return sum(map(len, self.units.values()))

    def __iter__(self) -> Iterator[UnitOffer]:
        for takers, units in self.units.items():
            for gridding, unit, gridder, size, logged in units:
                yield UnitOffer(gridding, unit, gridder, size, takers, logged)

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickle would take ten times as long over the named tuples."""
        return _decoded, (msgspec.msgpack.encode(list(self.units.items())),)


@dataclass
class Deliveries:
    """A facet worker's answers to some offers. Each offer gets exactly one."""

    taken: Offers = field(default_factory=Offers)  # by all of their facets
    flawed: list[DeliveryReport] = field(default_factory=list)

    def add(self, delivery: DeliveryReport) -> None:
        if delivery.flawless:
            self.taken.add(delivery.offer)
        else:
            self.flawed.append(delivery)


def offered_unit(offer: UnitOffer) -> OfferedUnit:
    size = offer.contribution_bytes
    return OfferedUnit(offer.gridding, offer.unit, offer.gridder, size, offer.logged)


_DECODER = msgspec.msgpack.Decoder(list[tuple[Takers, list[OfferedUnit]]])


def _decoded(data: bytes) -> Offers:
    return Offers(defaultdict(list, _DECODER.decode(data)))
