"""Solve: antenna gains that fit the data to a model, alone or in the same pass as a residual.

Gridders sum the normal equations of each solution interval. The intervals are dealt out among the
facets, each of which solves its own. See docs/calibration.md.
"""

import math
import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.operations.base import (
    Accumulator,
    Dataset,
    Facet,
    Gridding,
    Job,
    PassResults,
    Reduce,
    Result,
    Unit,
    Visibilities,
)
from skyfacet.operations.residual import Residual, thermal_noise_of
from skyfacet.science.calibration import Calibration, GainSolveSetup, GainSummary, safeguards
from skyfacet.science.calibration.gain_sums import GainShard, UnitGainSums
from skyfacet.science.calibration.stefcal import SolveStatistics, solve
from skyfacet.state.artifacts import StoredGains
from skyfacet.state.gains import intervals_per_tile
from skyfacet.state.records import decode
from skyfacet.store import Ref, Store, read
from skyfacet.transform import Subgrid

_ONE_SOLVE = threading.Lock()
"""The lock that lets a worker solve one interval at a time, which is all that it has memory for."""


@dataclass(frozen=True)
class Solver:
    """The settings of one gain solve within a run, and the assembly of its table."""

    solving: Ref  # the encoded Solving, which may be too large for the catalog
    table_bytes: int
    pooling: int = 1  # how many of its intervals in time are joined
    model_complete: bool = False  # these two bear on whether amplitudes are applied
    amplitudes_in_use: bool = False

    def read(self, job: Job, store: Store) -> GainSolveSetup:
        solving = decode(GainSolveSetup, read(store, self.solving))
        return solving.with_joined_intervals(self.pooling) if self.pooling > 1 else solving

    def gains(self, gathered: PassResults, shards: list["_SolvedShard"]) -> StoredGains:
        """Assemble the stored table of gains from the part that each facet has solved."""
        solving = self.read(gathered.job, gathered.store)
        summary = SolveStatistics.total(shard.fit for shard in shards).summary()
        tiles = tuple(tile for shard in shards for tile in shard.tiles)
        amplitudes = self.applies_amplitudes(solving.calibration, summary)
        return StoredGains(solving, summary, tiles, amplitudes)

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

    def result_bytes(self, data: Dataset) -> int:
        return self.solver.table_bytes

    def grid(self, unit: Unit) -> Gridding:
        sums = _new_sums(unit, self.solver)
        tally = sum((chunk.tally for chunk, _ in _adding_to_sums(unit, sums)), Tally())
        return _with_sums(Gridding.empty(tally), sums)

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        return _GainSums(facet, self.solver, sums)

    def result(self, gathered: PassResults) -> Result:
        gains = self.solver.gains(gathered, gathered.parts)
        return Result(gathered.manifest(gains=gains), _statistics(gains))


@dataclass(frozen=True, kw_only=True)
class ResidualAndSolve(Residual):
    """Make a residual image with the old gains, and solve for new ones, in one read of the data."""

    MAKES = ("image", "gains")

    solver: Solver

    def result_bytes(self, data: Dataset) -> int:
        return super().result_bytes(data) + self.solver.table_bytes

    def grid(self, unit: Unit) -> Gridding:
        sums = _new_sums(unit, self.solver)
        return _with_sums(self.grid_data_minus_model(unit, _adding_to_sums(unit, sums)), sums)

    def accumulator(self, facet: Facet, sums: NDArray[np.float64] | None) -> Accumulator:
        pixels = None
        if sums is not None:
            shape = [each.stop - each.start for each in facet.job.layout.facet_region(facet.index)]
            shape[0] *= self.sub_band_count
            pixels, sums = np.split(sums.ravel(), [math.prod(shape)])
            pixels = pixels.reshape(shape)
        return _ImageAndGainSums(
            super().accumulator(facet, pixels), _GainSums(facet, self.solver, sums)
        )

    def result(self, gathered: PassResults) -> Result:
        image = self.image_of(gathered, (tile for tile, _ in gathered.parts))
        gains = self.solver.gains(gathered, [shard for _, shard in gathered.parts])
        statistics = thermal_noise_of(gathered) | _statistics(gains)
        return Result(gathered.manifest(image=image, gains=gains), statistics)


# On a gridder


def _new_sums(unit: Unit, solver: Solver) -> UnitGainSums:
    return UnitGainSums(unit.cached(solver.read), unit.job.layout.facet_count)


def _adding_to_sums(unit: Unit, sums: UnitGainSums) -> Iterator[tuple[Chunk, Visibilities]]:
    """Yield each chunk with its model visibilities, adding both to the solve's sums on the way.

    The sums are of the data as stored: new gains replace the old, and do not add to them.
    """
    for chunk, model in unit.with_model():
        sums.add(chunk, model)
        yield chunk, model


def _with_sums(gridding: Gridding, sums: UnitGainSums) -> Gridding:
    return gridding.with_terms(sums.cut, sum(sums.cut_bytes), max(sums.cut_bytes))


# On a facet worker


class _SolvedShard(NamedTuple):
    tiles: list[Ref]
    fit: SolveStatistics


class _GainSums:
    """The running sums for the solution intervals that one facet solves."""

    def __init__(self, facet: Facet, solver: Solver, sums: NDArray[np.float64] | None) -> None:
        self._facet, self._solving = facet, solver.read(facet.job, facet.store)
        own = self._solving.intervals.ranges_for_shards(facet.job.layout.facet_count)[facet.index]
        self._shard = GainShard(self._solving, len(own), sums)

    def add(self, subgrids: Sequence[Subgrid], contributions: Sequence[Any]) -> None:
        self._shard.add(contributions[-1])

    def snapshot(self) -> NDArray[np.float64]:
        return self._shard.current_sums()[None].copy()

    def finish(self, tally: Tally) -> _SolvedShard:
        tiles, fits, step = [], [], intervals_per_tile(self._solving)
        calibration, reference = self._solving.calibration, self._solving.reference
        for first in range(0, self._shard.intervals, step):
            with _ONE_SOLVE:
                solved = [
                    solve(self._shard.interval(index), calibration, reference)
                    for index in range(self._shard.intervals)[first : first + step]
                ]
            tiles.append(self._facet.write("gains", b"".join(row.tobytes() for row, _ in solved)))
            fits += [fit for _, fit in solved]
        return _SolvedShard(tiles, SolveStatistics.total(fits))


@dataclass(frozen=True)
class _ImageAndGainSums:
    """One facet's running sums of both pixels and gain terms.

    One ledger and one checkpoint cover the two, so they never disagree.
    """

    image: Accumulator
    gains: Accumulator

    def add(self, subgrids: Sequence[Subgrid], contributions: Sequence[Any]) -> None:
        self.image.add(subgrids, contributions[:-1])
        self.gains.add(subgrids, contributions)

    def snapshot(self) -> NDArray[np.float64]:
        return np.concatenate([self.image.snapshot().ravel(), self.gains.snapshot().ravel()])[None]

    def finish(self, tally: Tally) -> tuple[Any, _SolvedShard]:
        return self.image.finish(tally), self.gains.finish(tally)


def _statistics(gains: StoredGains) -> dict[str, float]:
    summary = gains.summary
    return {
        "times": len(gains.solving.intervals.times),
        "flagged_fraction": summary.flagged / summary.solutions if summary.solutions else 1.0,
        "snr": summary.snr,
        "phase_rms": summary.phase_rms,
        "amplitude_rms": summary.amplitude_rms,
        "phase_significance": summary.phase_significance,
        "amplitude_significance": summary.amplitude_significance,
        "amplitude_share": summary.amplitude_share,
        "amplitudes_applied": float(gains.amplitudes_applied),
    }
