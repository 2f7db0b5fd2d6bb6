"""Residual: the image of the data minus a model, by a predict and an invert in one pass."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from itertools import compress

import numpy as np

from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.contents import Contents
from skyfacet.data.cuts import ChunkSelector
from skyfacet.data.noise import NoiseBounds, widest
from skyfacet.data.rejection import Rejection
from skyfacet.operations.base import Dataset, Input, Job, PassResults, Result
from skyfacet.operations.contributions import Gridding
from skyfacet.operations.invert import Invert
from skyfacet.operations.surveyed import with_whole_model
from skyfacet.operations.unit import Unit
from skyfacet.science.calibration.residuals.subtraction import SolverSums, Subtraction
from skyfacet.science.calibration.solving.antenna_sums import weights_beside
from skyfacet.science.thermal_noise import image_noise, noise_sums
from skyfacet.state.artifacts import StoredGains
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.records import decode
from skyfacet.store import Store, read_shared


@dataclass(frozen=True, kw_only=True)
class Residual(Invert):
    """Image the corrected data minus the visibilities of `model`, and measure their noise."""

    levels_hold: bool = False
    """Whether the model is that of the solve for `gains`, or has only been cleaned further."""

    @property
    def rejection(self) -> Rejection | None:
        usual = super().rejection
        return usual and replace(usual, levels_hold=self.levels_hold)

    def effort(self, data: Dataset) -> float:
        return 2 * data.seconds

    def needs_visibilities(self, sampling: Sampling) -> bool:
        """An image of a few channels, which `may_be_empty`, only counts the chunks without any."""
        ones = np.ones(1, np.float32)
        is_left_out = self.may_be_empty and not weights_beside(self.lines, ones, sampling).any()
        return self.READS_VISIBILITIES and not is_left_out

    def grid(self, unit: Unit) -> Gridding:
        wanted, subtraction = list(map(self.needs_visibilities, unit.samplings)), self.subtraction
        if all(wanted):
            return self.grid_residuals(unit, unit.cached(subtraction), SolverSums())
        others = list[Tally]()

        def wanted_chunks() -> Iterator[Chunk]:
            for chunk, is_wanted in zip(unit.chunks, wanted, strict=True):
                if is_wanted:
                    yield chunk
                else:
                    others.append(chunk.tally)

        gridding, chunks = Gridding(unit.job.layout, Tally()), wanted_chunks()
        if samplings := list(compress(unit.samplings, wanted)):
            some = replace(unit, chunks=chunks, samplings=samplings, bundles=())
            gridding = self.grid_residuals(some, unit.cached(subtraction), SolverSums())
        next(chunks, None)  # which counts the rest
        return replace(gridding, tally=sum(others, gridding.tally))

    def grid_residuals(self, unit: Unit, subtraction: Subtraction, solver: SolverSums) -> Gridding:
        """Grid the residuals of a unit's chunks, and add each to a solver's sums on the way."""
        weigh, total = unit.cached(self.chunk_weigher), unit.job.observation.accepted.visibilities
        image, subtraction = unit.job.layout.image, subtraction.before(unit.samplings)
        count_selected = unit.cached(_selection_counter)

        def residuals() -> Iterator[Chunk]:
            for stored, model in with_whole_model(unit, self.model, self.survey):
                found = subtraction.residuals(stored, model, solver)
                chunk = weigh(found.chunk)
                sums = noise_sums(chunk, stored.weights, image, total, found.neighbourhoods)
                selected = count_selected(stored.sampling)
                sums = replace(
                    sums,
                    samples=selected,
                    outliers=found.rejected,
                    visibilities=chunk.tally.visibilities,
                    flagged=selected - _count_weighted(found.chunk),
                )
                yield replace(chunk, whole=replace(chunk.tally, noise=sums))

        return unit.invert(residuals())

    def result(self, gathered: PassResults) -> Result:
        manifest, statistics = super().result(gathered)
        return Result(
            manifest, statistics | thermal_noise_of(gathered, self._noise_bounds(gathered))
        )

    def _noise_bounds(self, gathered: PassResults) -> NoiseBounds | None:
        """Return the bounds that the ingest put on the noise, as the gains would correct them."""
        store, refs = gathered.store, [each.contents for each in gathered.job.observation.originals]
        stored = [decode(Contents, read_shared(store, ref)).noise if ref else None for ref in refs]
        found = self.gains.read(store) if all(stored) and self.gains else None
        if not (found and found.nights):
            return _corrected(widest(stored), found.gains if found else None)
        each_own = (Input(None, ref).read(store).gains for ref in found.nights.tables)
        tables = dict[int | None, StoredGains | None](enumerate(each_own))
        nights = zip(stored, found.nights.nights, strict=False)  # partners of Q or U come last
        return widest(
            _corrected(own, tables.get(night.table), night.scale) for own, night in nights
        )


def _corrected(
    bounds: NoiseBounds | None, gains: StoredGains | None, scale: float = 1.0
) -> NoiseBounds | None:
    """Return the bounds on some data's noise, once they are divided by gains and a `scale`."""
    bounds = bounds and (bounds[0] / scale**2, bounds[1] / scale**2)
    if not (bounds and gains and gains.amplitudes_applied):
        return bounds
    mean = 1.0 if gains.solving.calibration.normalise else gains.summary.mean_amplitude
    spread = math.exp(4 * min(gains.summary.amplitude_rms, 3) ** 2)  # the mean of 1 / |g g|^2
    return bounds[0] / spread / mean**4, bounds[1] * spread / mean**4


def _selection_counter(job: Job, store: Store) -> Callable[[Sampling], int]:
    """Return a function that counts a chunk's selected samples. The others have no weight either.

    A chunk does not name its observation, but no other's selection takes more of it than its own.
    """
    data = job.observation
    if not (data.members and data.selection.has_conditions):  # a cube's plane is cut already
        return lambda sampling: math.prod(sampling.shape)
    cuts = [ChunkSelector(data.selection, whole_source(store, e).contents) for e in data.members]
    return lambda sampling: max(each.count(sampling) for each in cuts)


def _count_weighted(chunk: Chunk) -> int:
    repeats = chunk.sampling.shape[1] // chunk.weights.shape[1]
    return int(np.count_nonzero(chunk.weights > 0)) * repeats


def thermal_noise_of(gathered: PassResults, bounds: NoiseBounds | None = None) -> dict[str, float]:
    """Return the image's thermal noise and its share of outliers, as far as they are known."""
    tally = gathered.counted[0]
    weight_sum, sums = float(tally.gridded_weight), tally.noise
    if not sums or sums.visibilities != tally.visibilities:
        return {}  # the pass went on from a checkpoint of an older version, which lacks the sums
    thermal = image_noise(sums, weight_sum, bounds) if weight_sum else None
    rejected = {"rejected_fraction": sums.outliers / sums.samples} if sums.outliers else {}
    rejected |= {"flagged_samples_fraction": sums.flagged / sums.samples} if sums.flagged else {}
    scatter = image_noise(sums, weight_sum) if bounds and thermal else None  # without the bounds
    noises = {"thermal_noise": thermal, "scatter": scatter}
    return rejected | {name: each for name, each in noises.items() if each}
