"""SkySurvey: a pass that looks for sky which no model image can hold, in a sample of the data.

Gridders draw the sample, and the last facet searches it. See `calibration.sky_survey`.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import Any

import numpy as np

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.operations.base import Dataset, Input, Job, PassResults, Result, Visibilities
from skyfacet.operations.contributions import FacetShare, Gridding
from skyfacet.operations.fitting import turn_to_fit
from skyfacet.operations.invert import ImageAndOtherSums, Invert
from skyfacet.operations.refine.chain import as_chain
from skyfacet.operations.refine.unit_sums import sample_of
from skyfacet.operations.shapes import Accumulator, Facet, PerFacet, Reduce
from skyfacet.operations.solve import Solver
from skyfacet.operations.surveyed import surveyed_sky, with_whole_model
from skyfacet.operations.unit import Unit
from skyfacet.science.calibration import GainSummary
from skyfacet.science.calibration.gains.chain import FAST_TERMS, BandpassBins, Floats
from skyfacet.science.calibration.gains.directions import Chain, PointSource, SurveyedSky
from skyfacet.science.calibration.gains.gain_table import SOLUTION, chain_dtype
from skyfacet.science.calibration.residuals.subtraction import Block, SolverSums, Subtraction
from skyfacet.science.calibration.residuals.sweep import Swept
from skyfacet.science.calibration.samples import SAMPLE, Reservoir, Samples, averaged
from skyfacet.science.calibration.sources.coarse_images import coarse_image
from skyfacet.science.calibration.sources.outside import MAX_ARTEFACT, pixels_about
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES, Pursuit
from skyfacet.science.calibration.sources.sky_survey import survey, without_made_flares
from skyfacet.science.transients import points as transients
from skyfacet.science.transients.faint_flares import find_flares
from skyfacet.science.transients.sparse_flares import with_sparse_flares
from skyfacet.state.artifacts import StoredGains
from skyfacet.state.gains import TILE_BYTES
from skyfacet.state.images import read_region
from skyfacet.store import Ref, Store


@dataclass(frozen=True, kw_only=True)
class SkySurvey(Reduce):
    """Find bright sources outside the image, lines and flares.

    Given a `model`, it measures any earlier `survey`'s lines and loud flares again, and looks for
    faint flares in the residuals. The solves measure those again.
    """

    KIND = "survey"
    MAKES = ()

    solver: Solver  # whose band and limits on uv hold for the sample
    gains: Input | None = None  # by which the data are corrected
    uncorrected: Input | None = None  # the survey of the same data without those gains
    judges_edge: bool = False  # it decides which points at the image's edge count as outside
    given_model: Input | None = None  # the user's, which may have such a point already
    survey: Input | None = None

    def result_bytes(self, data: Dataset) -> int:
        return 0

    def grid(self, unit: Unit) -> Gridding:
        sample, tally = _UnitSample(self, unit), Tally()
        for chunk, model in with_whole_model(unit, self.model, self.survey):
            tally += sample.add(chunk, model).tally
        return Gridding(unit.job.layout, tally, sums=sample.by_facet())

    def accumulator(self, facet: Facet, sums: Floats | None) -> Accumulator:
        return FacetSample(facet, sums, self._search)

    def result(self, gathered: PassResults) -> Result:
        sky: SurveyedSky = gathered.parts[-1]
        found = {"outside_sources": float(len(sky.outside)), **sky.counts}
        return Result(gathered.manifest(surveyed=sky), found)

    def subtraction(self, job: Job, store: Store) -> Subtraction:
        stored = self.gains.read(store).gains if self.gains else None
        return Subtraction(job.layout.image, as_chain(store, stored, self.solver.read(job, store)))

    def _search(self, facet: Facet, samples: Samples) -> SurveyedSky:
        job, store = facet.job, facet.store
        [band] = self.solver.read(job, store).intervals.bands
        known = surveyed_sky(self.survey, store) if self.survey else SurveyedSky(band)
        if len(samples) < FEWEST_SAMPLES:
            return known
        with turn_to_fit(facet):
            sky = Pursuit(samples, job.layout.image, band, coarse_image)
            if not (self.model or self.survey):
                first = surveyed_sky(self.uncorrected, store) if self.uncorrected else known
                earlier = None if self.judges_edge else first.outside
                seen = survey(sky, bool(self.gains), earlier, partial(self._is_given, store, sky))
                return without_made_flares(with_sparse_flares(sky, seen), first, sky.image.pixel)
            found = [transients.refit(sky, e) if e.is_loud else e for e in known.transients]
            if self.model:
                del sky  # a plan has memory for one
                sky = Pursuit(averaged(samples), job.layout.image, band, coarse_image)
                found += find_flares(sky, found)
        return replace(known, transients=tuple(found))

    def _is_given(self, store: Store, sky: Pursuit, point: PointSource) -> bool:
        """Return whether the user's model may have some of a point."""
        if not self.given_model:
            return False
        model = self.given_model.image(store)
        pixels = read_region(store, model, *pixels_about(model.geometry, point.l, point.m))
        return bool(model.listed or abs(pixels.sum()) > MAX_ARTEFACT * abs(sky.flux_of(point)))


@dataclass(frozen=True, kw_only=True)
class InvertAndSurvey(Invert):
    """Make the dirty image and survey the sky, in one read of the data."""

    solver: Solver  # as for `SkySurvey`
    judges_edge: bool = False  # likewise
    given_model: Input | None = None

    def grid(self, unit: Unit) -> Gridding:
        sample, prepare = _UnitSample(self._survey, unit), unit.cached(self.chunk_preparer)
        chunks = (sample.add(*each) for each in with_whole_model(unit, None, None))
        return replace(unit.invert(map(prepare, chunks)), sums=sample.by_facet())

    def accumulator(self, facet: Facet, sums: Floats | None) -> Accumulator:
        pixels, sample = ImageAndOtherSums.split(facet, sums, self.sub_band_count)
        image = super().accumulator(facet, pixels)
        return ImageAndOtherSums(facet, image, self._survey.accumulator(facet, sample))

    def result(self, gathered: PassResults) -> Result:
        tiles, skies = map(list, zip(*gathered.parts, strict=True))
        manifest, statistics = super().result(replace(gathered, parts=tiles))
        found = self._survey.result(replace(gathered, parts=skies)).statistics
        return Result(replace(manifest, surveyed=skies[-1]), statistics | found)

    @property
    def _survey(self) -> SkySurvey:
        return SkySurvey(
            solver=self.solver, judges_edge=self.judges_edge, given_model=self.given_model
        )


class _UnitSample(SolverSums):
    """One work unit's share of the sample. It keeps the outliers, since lines and flares are."""

    def __init__(self, operation: SkySurvey, unit: Unit) -> None:
        self._job = unit.job
        self._subtraction = unit.cached(operation.subtraction).before(unit.samplings)
        self._solving, self._drawn = unit.cached(operation.solver.read), [np.empty(0, SAMPLE)]
        self._has_model = bool(operation.model)

    def add(self, stored: Chunk, model: Visibilities) -> Chunk:
        self._subtraction.residuals(stored, model, self)
        return stored

    def by_facet(self) -> list[Samples]:
        return for_last_facet(self._drawn, self._job)

    def sweep(self, block: Block) -> Swept:
        swept = block.sweep()
        self._drawn.append(sample_of(block, swept, self._solving, self._job, self._has_model))
        return swept


def for_last_facet(drawn: Sequence[Samples], job: Job) -> list[Samples]:
    """Return `Gridding.sums` that send a unit's samples to the last facet, and none to the rest."""
    return [np.empty(0, SAMPLE)] * (job.layout.facet_count - 1) + [np.concatenate(drawn)]


class FacetSample:
    """Gathers what `for_last_facet` sends, and in the end gives it to `search`."""

    def __init__(
        self, facet: Facet, sums: Floats | None, search: Callable[[Facet, Samples], Any]
    ) -> None:
        saved = None if sums is None else sums.ravel()[1:]
        self._facet, self._search = facet, search
        self._reservoir = Reservoir(facet.job.layout.image, saved)

    def add(self, share: FacetShare) -> None:
        self._reservoir.add(share.sums)

    def snapshot(self) -> Floats:
        return np.concatenate([[0.0], self._reservoir.saved()])[None]  # which is never empty

    def finish(self, tally: Tally) -> Any:
        return self._search(self._facet, self._reservoir.kept())


@dataclass(frozen=True, kw_only=True)
class AddSources(PerFacet):
    """Write a chain of gains that subtracts the sources which a survey found outside the image."""

    KIND = "survey"
    MAKES = ("gains",)

    found: Input  # by a `SkySurvey`
    solver: Solver  # whose intervals the chain has
    gains: Input | None = None  # of a plain solve, or None for gains of 1

    def result_bytes(self, data: Dataset) -> int:
        return self.solver.table_bytes

    def finish(self, facet: Facet, state: None, orders: None) -> list[Ref]:
        if facet.index:
            return []
        solving = self.solver.read(facet.job, facet.store)
        table = as_chain(facet.store, self._plain(facet.store), solving)
        dtype = chain_dtype(0, levels=False)
        times, antennas = range(len(solving.intervals)), len(solving.intervals.antennas)
        step, tiles = max(TILE_BYTES // (antennas * dtype.itemsize), 1), []
        for first in times[::step]:
            plain = np.stack([table.row(each) for each in times[first : first + step]])
            solutions = np.zeros(plain.shape, dtype)
            solutions[list(SOLUTION.names or ())] = plain
            tiles.append(facet.write("gains", solutions.tobytes()))
        bandpass = np.zeros((antennas, len(BandpassBins(solving.bins))), "<c8")
        return [*tiles, facet.write("gains", bandpass.tobytes())]

    def result(self, gathered: PassResults) -> Result:
        solving, plain = self.solver.read(gathered.job, gathered.store), self._plain(gathered.store)
        ones = GainSummary(solving.intervals.solutions, 0, 0.0, 0.0, 0.0, 0.0, 1.0)
        summary = replace(plain.summary, shift=ones.shift) if plain else ones
        chain = Chain(surveyed_sky(self.found, gathered.store).outside, (), ((0.0,) * FAST_TERMS,))
        amplitudes = bool(plain and plain.amplitudes_applied)
        gains = StoredGains(solving, summary, tuple(gathered.parts[0]), amplitudes, chain)
        flagged = {"flagged_fraction": summary.flagged / summary.solutions}
        return Result(gathered.manifest_like(self.found, gains=gains), flagged)

    def _plain(self, store: Store) -> StoredGains | None:
        return self.gains.read(store).gains if self.gains else None
