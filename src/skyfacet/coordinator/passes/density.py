"""Carrying out a density pass: an invert whose facets are shards of the weight grid."""

from skyfacet.coordinator.passes.invert import SummingPass
from skyfacet.errors import BadInputError
from skyfacet.state.records import Manifest, StoredDensity
from skyfacet.workers.resident import NOTHING_TO_IMAGE


class DensityPass(SummingPass):
    def _manifest(self) -> Manifest:
        shards, tallies = self._finished()
        total, squares = sum(each.total for each in shards), sum(each.squares for each in shards)
        if not (total or self.job.may_be_empty):
            raise BadInputError(NOTHING_TO_IMAGE)
        tiles = tuple(tile for shard in shards for tile in shard.tiles)
        density = StoredDensity(
            self.job.layout.facets_per_axis, squares / total if total else 1, tiles
        )
        return Manifest(self.job.observation.accepted, tallies, density=density)
