"""Carrying out a pass that solves for gains: a residual pass, whose image may be left out."""

from dataclasses import replace

from skyfacet.coordinator.passes.base import Context
from skyfacet.coordinator.passes.invert import ResidualPass
from skyfacet.planning import Plan
from skyfacet.science.calibration import Solving
from skyfacet.science.calibration.stefcal import Fit
from skyfacet.state.commits import FencedRun
from skyfacet.state.records import Manifest, StoredGains, StoredImage, decode
from skyfacet.state.sequels import applies_amplitudes
from skyfacet.store import Ref, read


class SolvePass(ResidualPass):
    def __init__(
        self, context: Context, fenced: FencedRun, plan: Plan, model: StoredImage, solve: Ref
    ) -> None:
        super().__init__(context, fenced, plan, model)
        self.job = replace(self.job, solve=solve)

    def _findings(self) -> dict[str, float]:
        summary = self._gains.summary
        return super()._findings() | {
            "times": len(self._gains.solving.intervals.times),
            "flagged_fraction": summary.flagged / summary.solutions if summary.solutions else 1.0,
            "snr": summary.snr,
            "phase_rms": summary.phase_rms,
            "amplitude_rms": summary.amplitude_rms,
            "phase_significance": summary.phase_significance,
            "amplitude_significance": summary.amplitude_significance,
            "amplitude_share": summary.amplitude_share,
            "amplitudes_applied": float(self._gains.amplitudes_applied),
        }

    def _manifest(self) -> Manifest:
        assert self.job.solve
        shards, tallies = self._finished()
        solving = decode(Solving, read(self._store, self.job.solve))
        summary = Fit.total(shard.fit for shard in shards).summary()
        tiles = tuple(tile for shard in shards for tile in shard.gains)
        amplitudes = applies_amplitudes(self._fenced.run, solving.calibration, summary)
        self._gains = StoredGains(solving, summary, tiles, amplitudes)
        manifest = Manifest(self.job.observation.accepted, tallies, gains=self._gains)
        if self.job.kind == "solve":
            return manifest
        return replace(manifest, image=self._image(tuple(shard.image for shard in shards)))
