"""Carrying out a pass that solves for gains: a residual pass, whose image may be left out."""

from dataclasses import replace

from skyfacet.cluster.passes.invert import ResidualPass
from skyfacet.science.calibration import Solving
from skyfacet.science.stefcal import Fit
from skyfacet.storage.records import Manifest, StoredGains, decode
from skyfacet.storage.store import read


class SolvePass(ResidualPass):
    def _manifest(self) -> Manifest:
        assert self.job.solve
        shards, tallies = self._finished()
        gains = StoredGains(
            decode(Solving, read(self._store, self.job.solve)),
            Fit.total(shard.fit for shard in shards).summary(),
            tuple(tile for shard in shards for tile in shard.gains),
        )
        manifest = Manifest(self.job.observation.accepted, tallies, gains=gains)
        if self.job.kind == "solve":
            return manifest
        return replace(manifest, image=self._image(tuple(shard.image for shard in shards)))
