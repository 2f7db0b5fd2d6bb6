"""Shards in a small cluster, and bugs in their protocol that the checks must catch."""

from dataclasses import replace
from typing import Any

import numpy as np

from skyfacet.operations import invert, refine, slow_sums
from skyfacet.planning import memory
from skyfacet.scheduler.invert import InvertSchedule
from skyfacet.scheduler.offers import Deliveries
from skyfacet.scheduler.residency import FacetLocations


def shard_as_if_large() -> None:
    """Make every plane a shard, and share out every solver's sums, however small they are."""
    memory.is_worth_sharding = lambda faceting, duties, resources: duties.planes > 1
    slow_sums.FEW_GAINS = 0


def believe_every_offer() -> None:
    """A worker's batch of answers says that it has taken even the units that it could not pull."""
    Deliveries.add = lambda self, delivery: self.taken.add(delivery.offer)


def remember_old_hosts() -> None:
    """Units go on being offered to where a shard was when it was first asked for."""
    hosts_of, known = FacetLocations._hosts_of, {}
    FacetLocations._hosts_of = lambda self, facets: known.setdefault(
        (self, facets), hosts_of(self, facets)
    )


def lose_sub_band_pixels() -> None:
    """A sub-band's shard goes on from the ledger of its checkpoint, but without the pixels."""
    begin = invert._SubBandSums.__init__
    invert._SubBandSums.__init__ = lambda self, facet, sums, *rest: begin(self, facet, None, *rest)


def lose_share_of_sums() -> None:
    """A checkpoint leaves out the solver's sums that a facet keeps for the last one."""
    begin = refine._FacetSums.__init__

    def forgetful(self: Any, *arguments: Any) -> None:
        begin(self, *arguments)
        self._share *= self._is_last

    refine._FacetSums.__init__ = forgetful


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


BUGS_OF_SHARDS = {
    bug.__name__.replace("_", "-"): bug
    for bug in (
        believe_every_offer,
        remember_old_hosts,
        lose_sub_band_pixels,
        lose_share_of_sums,
        finish_sub_band_early,
        count_shards_as_facets,
    )
}
