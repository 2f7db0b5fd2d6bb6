"""Shards in a small cluster, and bugs in their protocol that the checks must catch."""

import random
from collections.abc import Iterator
from dataclasses import replace
from functools import wraps
from itertools import starmap
from typing import Any

import numpy as np

from skyfacet.data.chunks import Chunk
from skyfacet.operations import invert
from skyfacet.operations.refine import dealing
from skyfacet.planning import memory
from skyfacet.scheduler.invert import InvertSchedule
from skyfacet.scheduler.messages import DeliveryReport, UnitOffer, WorkAbandonedError
from skyfacet.scheduler.offers import Deliveries, Offers
from skyfacet.scheduler.residency import FacetLocations
from skyfacet.state.runs import saved_parts
from skyfacet.state.runs.saved_parts import SavedParts
from skyfacet.workers.facet_worker import FacetWorker
from skyfacet.workers.model_reader import ModelReader
from tests.simulation import data


def shard_as_if_large() -> None:
    """Make every plane a shard, and share out every solver's sums, however small they are.

    Chunks have only some of the channels, so that not every unit reaches every shard.
    """
    memory.is_worth_sharding = lambda faceting, duties, resources: duties.planes > 1
    memory.term_copies = lambda _, duties, *rest: 1 + (duties.by_plane and duties.subtracting)
    dealing.FEW_GAINS = 0
    observe = data.observe
    data.observe = lambda *arguments: list(starmap(_half_of, enumerate(observe(*arguments))))


def work_as_if_long() -> None:
    """Save every box of a minor cycle, and often take a copy of the model from a unit.

    A simulated unit reads its model in an instant, which other faults would almost never hit.
    """
    saved_parts.SHORT_SECONDS, extract = 0.0, FacetWorker.extract

    @wraps(extract)
    def unless_dropped(self: FacetWorker, *arguments: Any) -> Any:
        if random.random() < 0.02:
            raise WorkAbandonedError
        return extract(self, *arguments)

    FacetWorker.extract = unless_dropped


def _half_of(number: int, chunk: Chunk) -> Chunk:
    """Keep the lower, the middle or the upper half of a chunk's channels."""
    quarter = len(chunk.sampling.frequencies) // 4
    own = slice(first := number % 3 * quarter, first + 2 * quarter)
    sampling = replace(
        chunk.sampling, frequencies=chunk.sampling.frequencies[own], first_channel=first
    )
    return Chunk(sampling, chunk.visibilities[:, own].copy(), chunk.weights[:, own].copy())


def believe_every_offer() -> None:
    """A worker's batch of answers says that it has taken even the units that it could not pull."""
    Deliveries.add = lambda self, delivery: self.taken.add(delivery.offer)


def remember_old_hosts() -> None:
    """Units go on being offered to where a shard was when it was first asked for."""
    hosts_of, known = FacetLocations._hosts_of, {}
    FacetLocations._hosts_of = lambda self, facets: known.setdefault(
        (self, facets), hosts_of(self, facets)
    )


def believe_whole_parcels() -> None:
    """A worker pulls only the first unit of each parcel, and says that it has taken them all."""
    take, add = Offers.__iter__, Deliveries.add
    others: dict[tuple[int, object], list[UnitOffer]] = {}

    def firsts(self: Offers) -> Iterator[UnitOffer]:
        for takers, parcels in self.parcels.items():
            for first, *rest in (take(Offers({takers: [each]})) for each in parcels):
                others[first.gridding, takers] = rest
                yield first

    def add_all(self: Deliveries, delivery: DeliveryReport) -> None:
        offer = delivery.offer
        for each in (offer, *others.pop((offer.gridding, offer.facets), ())):
            add(self, replace(delivery, offer=each))

    Offers.__iter__, Deliveries.add = firsts, add_all


def lose_sub_band_pixels() -> None:
    """A sub-band's shard goes on from the ledger of its checkpoint, but without the pixels."""
    begin = invert._SubBandSums.__init__
    invert._SubBandSums.__init__ = lambda self, facet, sums, *rest: begin(self, facet, None, *rest)


def finish_sub_band_early() -> None:
    """A restored sub-band is taken to have the units that its facet's main shard has."""
    loaded = InvertSchedule.on_facet_loaded

    def hopeful(self: InvertSchedule, incarnation: Any, ledger: Any) -> None:
        main = self.shards.facet_of(incarnation.facet)
        is_known = main != incarnation.facet and main not in self.facets.away
        loaded(self, incarnation, np.logical_or(ledger, self._has[:, main] & is_known))

    InvertSchedule.on_facet_loaded = hopeful


def count_shards_as_facets() -> None:
    """Each sub-band's checkpoint adds as much to the progress as a whole facet's would."""
    to_commit = InvertSchedule.checkpoint_to_commit

    def inflated(self: InvertSchedule, *arguments: Any) -> Any:
        found = to_commit(self, *arguments)
        return found and replace(found, done=found.done * (1 + self.shards.sub_bands))

    InvertSchedule.checkpoint_to_commit = inflated


def misread_the_other_copy() -> None:
    """A gridder that loses a term reads the other copy of the first facet, whichever it lost."""
    turn = ModelReader._turn_to_other_copies

    def misread(self: ModelReader, failed: Any, error: Exception) -> bool:
        if has_copy := turn(self, failed, error):
            _, shards, batch = self._requests.pop()
            first = min(min(own) for own in self._servers(batch[0].image_plane).values())
            [wrong] = self._request(batch, {first.host: [first] * len(shards)})
            self._requests.append(wrong._replace(shards=shards))
        return has_copy

    ModelReader._turn_to_other_copies = misread


def reuse_boxes_of_any_round() -> None:
    """A repeated round of minor cycles takes the boxes that an earlier round has saved."""
    begin = SavedParts.__init__
    SavedParts.__init__ = lambda self, store, run, facet, _, is_repeat: begin(
        self, store, run, facet, b"", is_repeat
    )


BUGS_OF_SHARDS = {
    bug.__name__.replace("_", "-"): bug
    for bug in (
        believe_every_offer,
        believe_whole_parcels,
        remember_old_hosts,
        lose_sub_band_pixels,
        finish_sub_band_early,
        count_shards_as_facets,
        misread_the_other_copy,
    )
}
