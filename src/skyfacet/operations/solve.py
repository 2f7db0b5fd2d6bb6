"""Solve: antenna gains that fit the data to a model, alone or in the same pass as a residual.

Gridders sum the normal equations of each solution interval. The intervals are dealt out among the
facets, each of which solves its own. `refine` has the other way to solve. See docs/calibration.md.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.data.rejection import Rejection
from skyfacet.data.sky import ImageGeometry
from skyfacet.operations.base import Dataset, Input, Job, PassResults, Result, Visibilities
from skyfacet.operations.contributions import FacetShare, Gridding
from skyfacet.operations.density import gain_table
from skyfacet.operations.fitting import turn_to_fit
from skyfacet.operations.invert import INTERVAL_AXES_BYTES, ImageAndOtherSums
from skyfacet.operations.listing import with_listed_sky
from skyfacet.operations.refine.assembly import new_gains, varying_sky
from skyfacet.operations.refine.chain import ChainRefinement, Tying
from skyfacet.operations.refine.dealing import Deal
from skyfacet.operations.refine.facet_sums import ChainFacetSums
from skyfacet.operations.refine.unit_sums import ChainUnitSums
from skyfacet.operations.residual import Residual
from skyfacet.operations.shapes import Accumulator, Facet, Reduce
from skyfacet.operations.surveyed import surveyed_sky, with_whole_model
from skyfacet.operations.unit import Unit
from skyfacet.planning.memory import MIB
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.science.calibration import (
    Calibration,
    GainSolveSetup,
    GainSummary,
    Refinement,
    SolutionIntervals,
    safeguards,
)
from skyfacet.science.calibration.gains.directions import Direction
from skyfacet.science.calibration.residuals.subtraction import Residuals, SolverSums, Subtraction
from skyfacet.science.calibration.solving.gain_sums import (
    GainShard,
    UnitGainSums,
    interval_bytes,
    term_dtype,
)
from skyfacet.science.calibration.solving.stefcal import SolveStatistics, solve
from skyfacet.state.artifacts import StoredGains
from skyfacet.state.gains import intervals_per_tile
from skyfacet.state.records import decode
from skyfacet.store import Ref, Store, read_shared


@dataclass(frozen=True)
class Solver:
    """The settings of one gain solve within a run, and the assembly of its table."""

    solving: Ref  # the encoded Solving, which may be too large for the catalog
    table_bytes: int
    pooling: int = 1  # how many of its intervals in time are joined
    model_complete: bool = False  # these two bear on whether amplitudes are applied
    amplitudes_in_use: bool = False
    refinement: Refinement | None = None
    """If given, the pass improves its `gains` by one step, and does not solve from the start."""
    scale: float | None = None
    """The factor that puts the model on the data's scale, as the pass before found for the same
    model. A refinement then works with that product. None is for a model that is still changing."""
    only_measures: bool = False
    """Whether a refinement serves only to find that factor, so that its gains are not kept."""
    outside: tuple[Direction, ...] = ()
    """Sources beside the model, and on its scale, with which a refinement begins a chain."""
    ties: Tying | None = None
    """Its place among the refinements against one fixed model, whose flux scale they may take."""

    def read(self, job: Job, store: Store) -> GainSolveSetup:
        solving = decode(GainSolveSetup, read_shared(store, self.solving))
        joins = self.pooling > 1 and not self.refinement
        return solving.with_joined_intervals(self.pooling) if joins else solving

    def method(
        self, job: Job, store: Store, model: Input | None, gains: Input | None, survey: Input | None
    ) -> "_Method":
        """Return the parts of this solve that run on gridders, on facets and on the coordinator."""
        solving = self.read(job, store)
        if not self.refinement:
            return _BaselineSolve(self, solving, job.layout.facet_count)
        assert model
        old, calibration = gains.read(store).gains if gains else None, solving.calibration
        supported = not calibration.cautious or self.model_complete or self.amplitudes_in_use
        amplitudes = calibration.mode == "amplitude" and supported
        imaging = "image" in job.operation.makes or self.refinement.model_moves
        sky, known = model.image(store), (self.scale, self.only_measures)
        surveyed = surveyed_sky(survey, store) if survey else None
        listed = model.read(store).listed_sky if self.refinement.screens_follow_model else None
        if old and old.chain and listed and (listed.band,) == tuple(old.solving.intervals.bands):
            old = with_listed_sky(old, listed, sky.geometry, old.solved_screen_tiles, self.scale)
        settings = self.refinement, solving, old, sky, amplitudes, imaging
        return _ChainSolve(
            ChainRefinement(job, store, *settings, *known, surveyed, self.outside, self.ties)
        )

    def with_awaited(
        self, awaited: dict[int, list[int]], job: Job, store: Store, gains: Input | None
    ) -> dict[int, list[int]]:
        """Add to a `Reduce.awaited_by` the helpers of each facet that fits."""
        if not self.refinement:
            return awaited
        old = gains.read(store).gains if gains else None
        helpers = Deal.of(job, self.refinement, self.read(job, store), old).helpers
        return {facet: shards + helpers.get(facet, []) for facet, shards in awaited.items()}

    def applies_amplitudes(self, calibration: Calibration, summary: GainSummary) -> bool:
        """Return whether gains with this summary correct amplitudes, and not only phases."""
        evidence = summary, self.model_complete, self.amplitudes_in_use
        supported = not calibration.cautious or safeguards.amplitudes_are_supported(*evidence)
        return calibration.mode == "amplitude" and supported


@dataclass(frozen=True, kw_only=True)
class Solve(Reduce):
    """Find the gains that best fit the data, as they are stored, to the visibilities of `model`."""

    KIND = "solve"
    MAKES = ("gains",)

    solver: Solver
    gains: Input | None = None  # those to refine, or by which outliers are recognised
    outliers: float = 0.0  # as for `Invert`
    survey: Input | None = None  # likewise. Without a model, its steady points are the model too

    @property
    def rejection(self) -> Rejection | None:
        return Rejection(self.outliers) if self.outliers else None

    def result_bytes(self, data: Dataset) -> int:
        return self.solver.table_bytes

    def awaited_by(self, job: Job, store: Store) -> dict[int, list[int]]:
        return self.solver.with_awaited(super().awaited_by(job, store), job, store, self.gains)

    def grid(self, unit: Unit) -> Gridding:
        method, tally = unit.cached(self._method), Tally()
        subtraction = method.subtraction(unit.cached(self._subtraction), for_image=False)
        subtraction = subtraction.before(unit.samplings)
        sums = method.unit_sums(unit.bundles, scale=1.0)
        for chunk, model in with_whole_model(unit, self.model, self.survey):
            if method.scale != 1:
                model *= method.scale  # first, so that outliers stand out
            subtraction.residuals(chunk, model, sums)
            tally += chunk.tally
        return Gridding(unit.job.layout, tally, sums=sums.by_facet())

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        return self._method(facet.job, facet.store).accumulator(facet, sums)

    def result(self, gathered: PassResults) -> Result:
        method = self._method(gathered.job, gathered.store)
        return _with_solved(Result(gathered.manifest(), {}), method, gathered.parts)

    def _method(self, job: Job, store: Store) -> "_Method":
        return self.solver.method(job, store, self.model, self.gains, self.survey)

    def _subtraction(self, job: Job, store: Store) -> Subtraction:
        return Subtraction(job.layout.image, gain_table(self.gains, job, store), self.rejection)


@dataclass(frozen=True, kw_only=True)
class ResidualAndSolve(Residual):
    """Make a residual image with the old gains, and solve for new ones, in one read of the data."""

    MAKES = ("image", "gains")

    solver: Solver
    min_uv: float = 0.0  # as for `Rejection`

    def result_bytes(self, data: Dataset) -> int:
        return super().result_bytes(data) + self.solver.table_bytes

    @property
    def rejection(self) -> Rejection | None:
        usual = super().rejection
        return usual and replace(usual, min_uv=self.min_uv)

    def awaited_by(self, job: Job, store: Store) -> dict[int, list[int]]:
        return self.solver.with_awaited(super().awaited_by(job, store), job, store, self.gains)

    def grid(self, unit: Unit) -> Gridding:
        method = unit.cached(self._method)
        subtraction = method.subtraction(unit.cached(self.subtraction), for_image=True)
        sums = method.unit_sums(unit.bundles, method.scale)
        return replace(self.grid_residuals(unit, subtraction, sums), sums=sums.by_facet())

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        pixels, sums = ImageAndOtherSums.split(facet, sums, self.sub_band_count)
        gains = self._method(facet.job, facet.store).accumulator(facet, sums)
        return ImageAndOtherSums(facet, super().accumulator(facet, pixels), gains)

    def result(self, gathered: PassResults) -> Result:
        imaged = super().result(replace(gathered, parts=[e[0] for e in gathered.parts]))
        method = self._method(gathered.job, gathered.store)
        return _with_solved(imaged, method, [shard for _, shard in gathered.parts])

    def _method(self, job: Job, store: Store) -> "_Method":
        return self.solver.method(job, store, self.model, self.gains, self.survey)


def _with_solved(result: Result, method: "_Method", shards: list[Any]) -> Result:
    """Add the new gains to a pass's result, and its sky if the solve has measured a flare."""
    gains, more = method.gains(shards)
    sky = varying_sky(method.refinement, shards) if isinstance(method, _ChainSolve) else None
    figures = result.statistics | _statistics(gains) | more | (sky.counts if sky else {})
    return Result(replace(result.manifest, gains=gains, surveyed=sky), figures)


@dataclass(frozen=True)
class _BaselineSolve:
    """A solve from the start, by StEFCal, from sums for each baseline."""

    solver: Solver
    solving: GainSolveSetup
    shards: int
    scale: float = 1.0  # of the model, which such a solve finds for itself

    def subtraction(self, usual: Subtraction, for_image: bool) -> Subtraction:
        """Return what its pass does to each chunk. Its own sums need gains only for outliers."""
        return usual if for_image or usual.rejection else replace(usual, gains=None)

    def unit_sums(self, bundles: Sequence[int], scale: float) -> "_BaselineUnitSums":
        return _BaselineUnitSums(UnitGainSums(self.solving, self.shards))

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        return _GainSums(facet, self.solving, sums)

    def gains(self, shards: list[Any]) -> tuple[StoredGains, dict[str, float]]:
        """Assemble the stored table of gains from the part that each facet has solved."""
        total = SolveStatistics.total(shard.fit for shard in shards)
        summary = total.summary()
        tiles = tuple(tile for shard in shards for tile in shard.tiles)
        amplitudes = self.solver.applies_amplitudes(self.solving.calibration, summary)
        scale = 1.0 if amplitudes and not self.solving.calibration.normalise else total.scale
        figures = {"scale": scale, "brightness": scale}
        return StoredGains(self.solving, summary, tiles, amplitudes), figures


@dataclass(frozen=True)
class _ChainSolve:
    """One step that improves a chain of gains, from sums for each antenna."""

    refinement: ChainRefinement

    @property
    def scale(self) -> float:
        return self.refinement.scale

    def subtraction(self, usual: Subtraction, for_image: bool) -> Subtraction:
        """Return what its pass does to each chunk, which where it can is one sweep for both uses.

        An image is corrected by the gains as they were given, even if the sums need their means.
        """
        gains = self.refinement.given if for_image else self.refinement.table
        return usual if usual.doubles else replace(usual, gains=gains)

    def unit_sums(self, bundles: Sequence[int], scale: float) -> ChainUnitSums:
        return ChainUnitSums(self.refinement, bundles, scale)

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        return ChainFacetSums(self.refinement, facet, sums)

    def gains(self, shards: list[Any]) -> tuple[StoredGains, dict[str, float]]:
        return new_gains(self.refinement, shards)


_Method = _BaselineSolve | _ChainSolve


@dataclass(frozen=True)
class SolvingMemory(OperationMemory):
    """The memory for a solve from the start, with sums for each baseline of these intervals."""

    intervals: SolutionIntervals
    centring: bool = False

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        rows = min(chunk.rows, chunk.samples)
        return rows * (2 * self.term_bytes(chunk) + 96) + INTERVAL_AXES_BYTES

    def term_bytes(self, chunk: LargestChunk) -> int:
        starts, ends = np.transpose(self.intervals.bands)
        breadth = 1.001 * chunk.span * ends[-1]
        met = starts.searchsorted(ends + breadth, side="right") - np.arange(len(ends))
        return term_dtype(self.centring).itemsize * min(int(met.max()), chunk.channels)

    def shard_bytes(self, facets: int) -> int:
        return math.ceil(len(self.intervals) / facets) * self._interval_bytes

    def finishing_bytes(self) -> int:
        tiles = 24 * MIB  # one for each facet that is finishing
        return tiles + INTERVAL_AXES_BYTES + (2 + 2 * self.centring) * self._interval_bytes

    def part_in_refusal(self) -> tuple[str, str]:
        count = len(self.intervals)
        gigabytes = count * self._interval_bytes / 1e9
        return f"{gigabytes:,.1f} GB of sums for {count:,} intervals of gains", "fewer intervals"

    @property
    def _interval_bytes(self) -> int:
        return interval_bytes(len(self.intervals.antennas), self.centring)


# On a gridder


class _BaselineUnitSums(SolverSums):
    """One work unit's sums. They are of the data as stored, so new gains replace the old."""

    def __init__(self, sums: UnitGainSums) -> None:
        self._sums = sums

    def add_chunk(self, stored: Chunk, model: Visibilities, found: Residuals | None) -> None:
        if found and (shares := found.shares) is not None:
            stored = replace(stored, weights=stored.weights * shares)
        self._sums.add(stored.as_type(np.complex64), np.asarray(model, np.complex64))

    def by_facet(self) -> Sequence[Any]:
        return self._sums.by_shard()


# On a facet worker


class _SolvedShard(NamedTuple):
    tiles: list[Ref]
    fit: SolveStatistics


class _GainSums:
    """The running sums for the solution intervals that one facet solves."""

    def __init__(
        self, facet: Facet, solving: GainSolveSetup, sums: NDArray[np.float64] | None
    ) -> None:
        self._facet, self._solving = facet, solving
        own = self._solving.intervals.ranges_for_shards(facet.job.layout.facet_count)[facet.index]
        self._shard = GainShard(self._solving, len(own), sums)

    def add(self, share: FacetShare) -> None:
        self._shard.add(share.sums)

    def snapshot(self) -> NDArray[np.float64]:
        return self._shard.current_sums()[None].copy()

    def finish(self, tally: Tally) -> _SolvedShard:
        tiles, fits, step = [], [], intervals_per_tile(self._solving)
        calibration, reference = self._solving.calibration, self._solving.reference
        for first in range(0, self._shard.intervals, step):
            with turn_to_fit(self._facet):
                solved = [
                    solve(self._shard.interval(index), calibration, reference)
                    for index in range(self._shard.intervals)[first : first + step]
                ]
            tiles.append(self._facet.write("gains", b"".join(row.tobytes() for row, _ in solved)))
            fits += [fit for _, fit in solved]
        return _SolvedShard(tiles, SolveStatistics.total(fits))


def _statistics(gains: StoredGains) -> dict[str, float]:
    summary = gains.summary
    return {
        "times": len(gains.solving.intervals.times),
        "flagged_fraction": summary.flagged / summary.solutions if summary.solutions else 1.0,
        "unsolved_fraction": 1 - summary.solutions / gains.solving.intervals.solutions,
        "snr": summary.snr,
        "moved_sky": float(any(summary.shift)),
        "phase_rms": summary.phase_rms,
        "amplitude_rms": summary.amplitude_rms,
        "phase_significance": summary.phase_significance,
        "amplitude_significance": summary.amplitude_significance,
        "amplitude_share": summary.amplitude_share,
        "amplitudes_applied": float(gains.amplitudes_applied),
    }
