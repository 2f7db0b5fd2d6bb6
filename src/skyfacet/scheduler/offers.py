"""Offers of gridded units to the facet workers, in parcels.

Every unit is offered to up to hundreds of workers, and the coordinator cannot afford any Python for
each such pair. So units that go to the same facets are packed and encoded together, once. A worker
takes each unit by itself, and answers with an array of those that it has taken.
"""

from array import array
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property, partial
from typing import Any, NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from skyfacet.scheduler.messages import DeliveryReport, FacetIncarnation, UnitOffer, Worker

Takers = tuple[FacetIncarnation, ...]


class OfferedUnit(NamedTuple):
    """The fields of a `UnitOffer` that are the same for every facet worker."""

    gridding: int
    unit: int
    gridder: Worker
    contribution_bytes: int
    logged: bool


@dataclass(frozen=True)
class Parcel:
    """Some units that are offered to the same facets."""

    units: list[OfferedUnit]

    @cached_property
    def encoded(self) -> msgspec.Raw:
        return msgspec.Raw(msgspec.msgpack.encode(self.units))


@dataclass
class Offers:
    """Some offers to one facet worker, by the facets that are to take them."""

    parcels: dict[Takers, list[Parcel]] = field(default_factory=partial(defaultdict, list))

    def __len__(self) -> int:
        return sum(len(each.units) for own in self.parcels.values() for each in own)

    def __iter__(self) -> Iterator[UnitOffer]:
        for takers, parcels in self.parcels.items():
            for parcel in parcels:
                for gridding, unit, gridder, size, logged in parcel.units:
                    yield UnitOffer(gridding, unit, gridder, size, takers, logged)

    def __reduce__(self) -> tuple[Any, ...]:
        """Pickle would take ten times as long over the named tuples."""
        own = [(takers, [each.encoded for each in some]) for takers, some in self.parcels.items()]
        return _decoded, (msgspec.msgpack.encode(own),)


class AnsweredOffers:
    """The offers that a facet worker has answered, as plain numbers."""

    def __init__(self) -> None:
        self.numbers: dict[Takers, array[int]] = defaultdict(partial(array, "q"))

    def add(self, offer: UnitOffer) -> None:
        self.numbers[offer.facets].extend((offer.gridding, offer.unit, offer.contribution_bytes))

    def by_takers(self) -> Iterator[tuple[Takers, NDArray[np.int64]]]:
        """Yield each set of facets, with its offers' griddings, units and bytes as [3, offer]."""
        for takers, numbers in self.numbers.items():
            yield takers, np.frombuffer(numbers, np.int64).reshape(-1, 3).T


@dataclass
class Deliveries:
    """A facet worker's answers to some offers. Each offer gets exactly one."""

    taken: AnsweredOffers = field(default_factory=AnsweredOffers)  # by all of their facets
    flawed: list[DeliveryReport] = field(default_factory=list)

    def add(self, delivery: DeliveryReport) -> None:
        if delivery.flawless:
            self.taken.add(delivery.offer)
        else:
            self.flawed.append(delivery)


_DECODER = msgspec.msgpack.Decoder(list[tuple[Takers, list[list[OfferedUnit]]]])


def _decoded(data: bytes) -> Offers:
    return Offers({takers: list(map(Parcel, units)) for takers, units in _DECODER.decode(data)})
