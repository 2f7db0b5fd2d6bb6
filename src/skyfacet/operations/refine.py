"""The refinement of a chain of gains, as part of a `Solve` or a `ResidualAndSolve`.

Gridders sum the residuals for each antenna. Blocks of intervals are dealt out among the facets,
from the first on, and each fits its own. The last facet fits whatever spans all times: the
bandpass, and the sources outside the image. `slow_sums` says how its sums reach it. Every facet
also fits the bright patches of its own part of the model. See docs/calibration.md.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import replace
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Tally
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.data.spectra import TaylorTerms
from skyfacet.errors import BadInputError
from skyfacet.imaging import invert
from skyfacet.operations.base import Job, Visibilities
from skyfacet.operations.contributions import FacetShare
from skyfacet.operations.fitting import turn_to_fit
from skyfacet.operations.refine_memory import SEARCH_BYTES
from skyfacet.operations.shapes import Facet
from skyfacet.operations.slow_sums import SparseFloats, shares_of, shares_slow_sums
from skyfacet.planning import PlanOptions
from skyfacet.planning.memory import IO_BYTES, PROCESS_BYTES
from skyfacet.science.calibration import (
    BRIGHT_PREFIX,
    MAX_OUTSIDE,
    OUTSIDE_PREFIX,
    Flag,
    GainSolveSetup,
    Refinement,
    SkyCircle,
    Span,
)
from skyfacet.science.calibration.gains.chain import BandpassBins, Floats, flux_of
from skyfacet.science.calibration.gains.directions import (
    Chain,
    Direction,
    SurveyedSky,
    Transient,
)
from skyfacet.science.calibration.gains.gain_table import SOLUTION, ChainTable
from skyfacet.science.calibration.refinement import (
    RefinementStatistics,
    flag_digest,
    following_gains,
    refine_bandpass,
    refine_fast_terms,
    refine_spectrum,
)
from skyfacet.science.calibration.refinement.pooled_track import Pools, pooled, pooled_offset
from skyfacet.science.calibration.refinement.statistics import VARIABLE
from skyfacet.science.calibration.residuals.loudness import median_levels, usual_levels
from skyfacet.science.calibration.residuals.subtraction import Block, Residuals, Subtraction
from skyfacet.science.calibration.residuals.sweep import Singles, Swept
from skyfacet.science.calibration.samples import (
    SAMPLE,
    Indices,
    Reservoir,
    Samples,
    averaged,
    draw_sample,
    lacks_most_of,
)
from skyfacet.science.calibration.solving.antenna_sums import (
    FastTerms,
    SlowSums,
    UnitAntennaSums,
    blocks_of_shard,
    columns_for,
    has_fan_beam,
    time_blocks,
    weights_beside,
)
from skyfacet.science.calibration.solving.connections import Connections, Marks
from skyfacet.science.calibration.solving.gain_sums import find_spans, weights_for_solving
from skyfacet.science.calibration.sources import outside
from skyfacet.science.calibration.sources.patches import (
    MARGIN,
    Candidates,
    Patch,
    PatchFitter,
    Place,
    brightest_of,
    cosines_of,
    runners_up,
    sharing_gains,
    squares_of,
    variable_directions,
    with_neighbours_apart,
    with_new_directions,
)
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES, Pursuit
from skyfacet.science.transients.faint_flares import may_hold_a_flare, measured_again
from skyfacet.science.transients.faint_lines import as_figures, find_faint_lines, find_suspects
from skyfacet.science.transients.flare_hosts import FlareHosts, Sightings
from skyfacet.science.transients.light_curves import without_flares
from skyfacet.science.transients.points import share_of_power
from skyfacet.science.transients.variables import clear_changes
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.gains import TILE_BYTES, open_gains
from skyfacet.store import Ref, Store

MIN_DIRECTION_SNR = 3.0
"""A source is chosen as a direction only if one antenna sees it this well in one interval."""

DOMINANT_SHARE = 0.7
"""A source rules the common gains if it has this share of the model's typical amplitude."""

MANY_ANTENNAS = 20
"""With so many, even such a source gets gains of its own, which keep its light curve from the rest.
Those of fewer would take over a tenth of the sky that the model lacks."""

MIN_SOURCE_SNR = 5.0
"""A direction is dropped if all the data together see it less well: it was an artefact."""

_EDGE_REACH = 8  # pixels, which are two or three beams
_MAX_REMNANT = 0.25  # of a source's model: what the first round of cleaning leaves, by its `mgain`


class _Terms(NamedTuple):
    """What one unit adds to one facet."""

    fast: FastTerms
    slow: SparseFloats  # its share of them
    sample: Samples | None = None
    marks: Marks = np.empty(0, np.int64)


class _RefinedShard(NamedTuple):
    """What one facet has found."""

    tiles: list[Ref]
    statistics: list[RefinementStatistics]
    refitted: list[Patch]  # of the directions that there were
    in_regions: list[Patch]  # these two are for new ones
    candidates: Candidates
    bandpasses: tuple[Ref, ...] = ()  # the old and the new; these five come from the last facet
    outside: tuple[Direction, ...] = ()
    bandpass_change: Floats = np.zeros(0)  # [bin], of the antennas' mean log amplitude
    levels: Floats = np.zeros(0)  # as in `SlowSums`
    may_flare: bool = False  # by the sample of a solve that searches
    lines: list[Span] | None = None  # likewise
    suspects: Sequence[Span] = ()  # that may be lines, by the sums of all the data
    slow: Floats = np.zeros(0)  # its share of the slow sums, for the last facet
    pools: Sequence[tuple[int, Floats]] = ()  # see `pooled_track`
    flares: Sequence[Floats] = ()  # of each of its blocks: see `without_flares`
    sightings: Sightings | None = None  # from the last facet's sample
    measured: Mapping[Transient, Transient | None] = {}  # likewise: what each faint flare is now
    variables: Sequence[Patch] = ()  # likewise: the runners-up that vary, by falling change
    has_fan_beam: bool = False  # in which neighbours overlap, so that their curves would swing


class ChainRefinement:
    """One refinement of a chain of gains, as a worker or the coordinator sees it.

    Args:
        settings: What to solve for.
        solving: The intervals and bins of the new table.
        old: The table to improve, if there is one.
        model: The image whose visibilities are subtracted.
        amplitudes: Whether amplitudes may change.
        imaging: Whether the pass also images its residuals.
        scale: As for `Solver`. The new directions have fluxes on the scale that this pass finds.
        only_measures: As for `Solver`.
        surveyed: Any lines and flares in the model. The frequencies of lines have no say, since
            any delay would fit one that ruled the sums.
    """

    def __init__(
        self,
        job: Job,
        store: Store,
        settings: Refinement,
        solving: GainSolveSetup,
        old: StoredGains | None,
        model: StoredImage,
        amplitudes: bool,
        imaging: bool,
        scale: float | None = None,
        only_measures: bool = False,
        surveyed: SurveyedSky | None = None,
    ) -> None:
        if any(
            len(each.intervals.bands) > 1 for each in (solving, old.solving if old else solving)
        ):
            raise BadInputError("A chain of gains has a bandpass, and no bands: solve in one band.")
        self.job, self.settings, self.solving, self.model = job, settings, solving, model
        self.amplitudes, self.chain = amplitudes, (old and old.chain) or Chain()
        self.imaging, self.scale, self._finds_scale = imaging, scale or 1.0, bool(scale)
        self.only_measures, self.lines = only_measures, surveyed.lines if surveyed else []
        self.flares = surveyed.loud_flares if surveyed else []
        self.faint_flares = surveyed.faint_flares if surveyed else []
        self._had_amplitudes = bool(old and old.amplitudes_applied)
        self._was_absolute = bool(old and _is_absolute(old))
        self._old_amplitude = old.summary.mean_amplitude if old and self._was_absolute else 1.0
        self.given = as_chain(store, old, solving)
        self.table = self.given.constant_within(solving.intervals.times)
        """The gains that the step starts from, by which its sums must therefore be corrected."""
        times = np.array(solving.intervals.times)
        self.hosts = FlareHosts(self.table, model.geometry, times, surveyed)
        self.bins = BandpassBins(solving.bins)
        self.solved_bins = self.bins if settings.bandpass else BandpassBins(())
        self.shares_sums = shares_slow_sums(settings, solving)
        self.pools_track = settings.holds_sky and len(time_blocks(solving.intervals)) > 1
        self.sky_offset = self.chain.sky_offset if self.pools_track else None
        if self.sky_offset and settings.is_late:
            self.sky_offset = 0.0, 0.0
        names = {each.name for each in self.table.directions}
        self.new_regions = [each for each in settings.regions if each.name not in names]
        chosen = sum(each.is_automatic for each in self.table.directions)
        self.lacking = max(settings.directions - chosen, 0)
        is_large = self.follows_any_point(len(solving.intervals.antennas))
        self.seeks_variables = is_large and settings.directions > 0
        room = sum(each.is_from_search for each in self.table.directions) < MAX_OUTSIDE
        self.searches = (settings.search and room) or any(map(self.is_outside, self.new_regions))

    def is_outside(self, region: SkyCircle) -> bool:
        return outside.is_outside(self.job.layout.image, region.l, region.m)

    def follows_any_point(self, antennas: float) -> bool:
        """Return whether so many antennas let each bright point have a light curve of its own."""
        return self.solving.calibration.cautious and antennas >= MANY_ANTENNAS

    def unit_sums(self, subtraction: Subtraction, bundles: Sequence[int]) -> "_UnitSums":
        return _UnitSums(self, replace(subtraction, gains=self.table), bundles)

    def accumulator(self, facet: Facet, sums: Floats | None) -> "_FacetSums":
        return _FacetSums(self, facet, sums)

    def gains(self, shards: list[Any]) -> tuple[StoredGains, dict[str, float]]:
        """Assemble the new table from what the facets have found, with some statistics."""
        total = RefinementStatistics.total(each for shard in shards for each in shard.statistics)
        good, last = total.good or 1, shards[-1]
        amplitudes, scale = self.amplitudes or self._had_amplitudes, 1.0
        # The data as the new gains correct them are `unit` times as bright as with the old ones.
        if self.solving.calibration.normalise:
            unit = self._old_amplitude**2
        else:  # which puts them on the scale of the model as it was given
            unit = 1 / self.scale if self.amplitudes else 1.0
        if self._finds_scale and (self.solving.calibration.normalise or not self.amplitudes):
            scale = self.scale * total.scale * unit
        power = total.typical_power * (scale / self.scale) ** 2
        refitted = {p.place: p.scaled(scale).points for shard in shards for p in shard.refitted}
        offsets, summary = total.offsets, total.summary()
        if not self.solving.calibration.normalise:
            offsets[0] = 0
            offsets[0, 0] += math.log(unit) / 2
            summary = replace(summary, mean_amplitude=summary.mean_amplitude / unit**0.5)
        common = total.amplitude_changes / (total.kept or 1) - offsets[0]
        from_outside = iter(self._outside_sources(last, total, common))
        directions = [
            replace(each, points=sum((refitted[place] for place in each.patches), ()))
            if each.inside
            else next(from_outside)
            for each in self.table.directions
        ]
        columns = [
            column
            for column, each in enumerate(directions, 1)
            if total.precisions[column] > MIN_SOURCE_SNR**2
            or not each.name.startswith((BRIGHT_PREFIX, OUTSIDE_PREFIX))
        ]
        directions = [directions[column - 1] for column in columns]
        image, wanted = self.job.layout.image, self.settings.directions
        offered = brightest_of([shard.candidates for shard in shards], self.lacking, image)
        offered += [patch for shard in shards for patch in shard.in_regions]
        offered, found = outside.with_one_name_each(
            [patch.scaled(scale) for patch in offered], [*from_outside], directions, self.table.band
        )
        faintest = unit * MIN_DIRECTION_SNR * good / (total.snrs_per_jansky or 1e-300)
        antennas = total.good / len(self.solving.intervals.times) or 1
        may_vary = self.follows_any_point(antennas)
        dominant = math.inf if may_vary else DOMINANT_SHARE * power**0.5
        directions = with_new_directions(directions, offered, wanted, faintest, dominant, image)
        if may_vary and not any(shard.has_fan_beam for shard in shards):
            directions = with_neighbours_apart(directions, offered, wanted, image)
            directions += variable_directions(last.variables, [*directions, *found], image)
        directions += found
        chain = Chain(tuple(directions), tuple(columns), tuple(map(tuple, offsets.tolist())), power)
        medians = np.array([each.median_levels for shard in shards for each in shard.statistics])
        levels = usual_levels(
            last.levels, median_levels(medians), math.exp(-2 * common[0]), self.solving.weight_scale
        )
        pools = (each for shard in shards for each in shard.pools)
        offset = None if self.settings.is_late else pooled_offset(pools, self.settings.first_model)
        settled = (0.0, 0.0) if self.sky_offset else None
        chain = replace(chain, levels=levels, sky_offset=offset or settled)
        chain = replace(chain, has_light_curves=self.solving.calibration.cautious)
        chain = replace(chain, rest_varies=total.rest_varies(antennas))
        if self.seeks_variables:
            offers = [shard.candidates for shard in shards]
            chain = replace(chain, runners_up=runners_up(offers, directions))
        faint_variables = sum(each.is_variable for each in directions)
        bandpass = last.bandpasses[0 if total.spoils_bandpass else -1]
        tiles = (*(tile for shard in shards for tile in shard.tiles), bandpass)
        least_shift, possible_shift = total.possible_shifts(antennas)
        return StoredGains(self.solving, summary, tiles, amplitudes, chain), {
            "scale": scale,
            "brightness": self.scale * total.brightness,
            "change": total.change,
            "shift": total.shift,
            "least_shift": least_shift,
            "possible_shift": possible_shift,
            "antennas": antennas,
            "moved_sky": float(bool(total.recentred or offset)),
            "change_significance": total.change_chi_squares / good / len(offsets),
            "flag_digest": float(total.flag_digest),
            "varying_sources": total.varying,
            "variable_sources": max(total.variable_sources, faint_variables),
            "directions": len(directions),
            "new_directions": len(directions) - chain.solved,
            "outside_sources": sum(not each.inside for each in directions),
            "outside_flux": sum(
                float(flux_of(each, self.table.band, np.linspace(*self.table.band)).mean())
                for each in directions
                if not each.inside
            ),
            **({"may_flare": 1.0} if last.may_flare else {}),
            **({} if last.lines is None else as_figures(last.lines)),
            **(as_figures([*last.suspects], "suspect") if last.suspects else {}),
        }

    def varying_sky(self, shards: list[Any]) -> SurveyedSky | None:
        """Return the lines and flares, if the facets have found or measured a faint one."""
        shares = np.hstack([each for shard in shards for each in shard.flares])
        return self.hosts.sky_with(shares, shards[-1].sightings or {}, shards[-1].measured)

    def _outside_sources(
        self, last: _RefinedShard, total: RefinementStatistics, fast: Floats
    ) -> Sequence[Direction]:
        """Return the sources outside the image, which the old gains measured, as the new ones will.

        Unless both are normalised, they differ in the flux scale and the spectrum that they leave.
        `fast` is the change that all the antennas' log amplitudes share, as [term].
        """
        if self.solving.calibration.normalise and not self._was_absolute:
            return last.outside
        slow = last.bandpass_change * (not total.spoils_bandpass)
        return [following_gains(e, self.table.band, fast, self.bins, slow) for e in last.outside]


def _is_absolute(stored: StoredGains) -> bool:
    """Return whether some gains put the data on their model's flux scale."""
    return stored.amplitudes_applied and not stored.solving.calibration.normalise


def as_chain(store: Store, stored: StoredGains | None, solving: GainSolveSetup) -> ChainTable:
    """Open any table of one band as a chain. No table at all is a chain of ones."""
    if stored is None:
        ones = np.zeros(len(solving.intervals.antennas), SOLUTION)
        ones["gain"] = 1
        return ChainTable(solving.intervals, lambda _: ones, BandpassBins(()))
    table = open_gains(store, stored)

    def row(interval: int) -> NDArray[np.void]:
        """Give flagged gains the usual amplitude, so that their data compare with the rest."""
        solutions = table.row(interval)
        if _is_absolute(stored):
            solutions = solutions.copy()
            solutions["gain"][solutions["flag"] != Flag.GOOD] *= stored.summary.mean_amplitude
        return solutions

    if not isinstance(table, ChainTable):
        intervals = replace(table.intervals, bands=solving.intervals.bands)
        return ChainTable(intervals, row, BandpassBins(()))
    if (stored.solving.bins, table.band) != (solving.bins, solving.intervals.bands[0]):
        raise BadInputError("A chain of gains can be refined only with the channels that it has.")
    return ChainTable(
        table.intervals, row, table.bins, table.bandpass, table.directions, table.levels
    )


# On a gridder


class _UnitSums:
    """The sums of one work unit, which it makes while it subtracts the model."""

    def __init__(
        self, refinement: ChainRefinement, subtraction: Subtraction, bundles: Sequence[int]
    ) -> None:
        self._refinement, self._subtraction = refinement, subtraction
        self._bundles = iter(bundles)
        power, bins = refinement.chain.typical_power, refinement.solved_bins
        self._sums = UnitAntennaSums(refinement.solving, refinement.table, bins, power)
        self._samples = [np.empty(0, SAMPLE)]

    def residuals(self, stored: Chunk, model: Visibilities) -> Residuals:
        """Add a chunk to the sums, and return its residuals against the model as it was given."""
        refinement = self._refinement
        found = self._subtract(stored, model, refinement.scale)
        if refinement.table is refinement.given:
            return found
        del found  # an image is corrected by the gains as they were given
        return replace(self._subtraction, gains=refinement.given).residuals(stored, model)

    def add(self, stored: Chunk, model: Visibilities) -> None:
        model *= self._refinement.scale  # first, so that outliers stand out
        self._subtract(stored, model, 1.0)

    def _subtract(self, stored: Chunk, model: Visibilities, scale: float) -> Residuals:
        self._sums.begin_chunk(next(self._bundles, None))
        return self._subtraction.residuals(stored, model, partial(self._add, scale))

    def _add(self, scale: float, block: Block) -> Swept:
        refinement, lines = self._refinement, self._refinement.lines
        # When it only measures, what the directions add is on the data's scale already.
        swept = self._sums.add(block, scale, lines, with_added=not refinement.only_measures)
        if refinement.searches or refinement.faint_flares:
            solving, job = refinement.solving, refinement.job
            self._samples.append(sample_of(block, swept, solving, job, True, scale, lines))
        return swept

    def by_facet(self) -> list[_Terms]:
        fast, intervals = self._sums.fast_terms(), self._refinement.solving.intervals
        count, terms, slow = self._refinement.job.layout.facet_count, [], self._sums.slow.flat
        marks = self._sums.marks()
        for facet, share in enumerate(shares_of(len(slow), count, self._refinement.shares_sums)):
            own = _times_of(blocks_of_shard(intervals, facet, count))
            first, stop = np.multiply([own.start, own.stop], len(intervals.antennas))
            part = slice(*fast.solutions.searchsorted([first, stop]))
            own_fast = FastTerms(fast.solutions[part] - first, fast.sums[part])
            own_marks = Connections.within(marks, own, len(intervals.antennas))
            terms.append(_Terms(own_fast, SparseFloats.of(slow[share]), marks=own_marks))
        terms[-1] = terms[-1]._replace(sample=np.concatenate(self._samples))
        return terms


def sample_of(
    block: Block,
    swept: Swept,
    solving: GainSolveSetup,
    job: Job,
    has_model: bool,
    scale: float = 1.0,
    lines: Sequence[Span] = (),
) -> Samples:
    """Draw a block's share of the sample, from what a solve would use."""
    sampling, model, gains = block.sampling, block.rows.model, block.rows.gains
    weights = weights_for_solving(
        solving, weights_beside(lines, block.rows.weights, sampling), sampling
    )

    def look_up(rows: Indices, channels: Indices) -> tuple[Visibilities, Singles]:
        assert gains
        shares = swept.shares_at(rows * sampling.shape[1] + channels) * gains.are_good[rows]
        residuals = swept.residuals[rows, channels] + (1 - scale) * model[rows, channels]
        return residuals, weights[rows, channels] * shares

    count = job.observation.accepted.visibilities
    return draw_sample(sampling, look_up, job.layout.image, count, model if has_model else None)


def _times_of(blocks: list[range]) -> range:
    return range(blocks[0].start, blocks[-1].stop) if blocks else range(0)


# On a facet worker


class _FacetSums:
    """One facet's running sums. A checkpoint holds them all, and then the sample."""

    def __init__(self, refinement: ChainRefinement, facet: Facet, sums: Floats | None) -> None:
        self._refinement, self._facet, self._table = refinement, facet, refinement.table
        intervals, count = refinement.solving.intervals, facet.job.layout.facet_count
        self._blocks = blocks_of_shard(intervals, facet.index, count)
        self._is_last = facet.index == count - 1
        antennas, directions = len(intervals.antennas), len(self._table.directions)
        self._fast = np.zeros((len(_times_of(self._blocks)), antennas, columns_for(directions)))
        self._slow_shape = antennas, len(refinement.solved_bins), directions
        shares = shares_of(SlowSums(*self._slow_shape).flat.size, count, refinement.shares_sums)
        self._share = np.zeros(shares[facet.index].stop - shares[facet.index].start)
        self._fewest = refinement.solving.calibration.min_baselines
        self._connections = Connections(_times_of(self._blocks if self._fewest else []), antennas)
        sample = None
        if sums is not None:
            ends = np.cumsum([self._fast.size, self._share.size, self._connections.saved_size])
            fast, self._share[:], connections, sample = np.split(sums.ravel(), ends)
            self._connections.load(connections)
            self._fast[:] = fast.reshape(self._fast.shape)
        self._reservoir = Reservoir(facet.job.layout.image, sample)

    def add(self, share: FacetShare) -> None:
        terms: _Terms = share.sums
        self._fast.reshape(-1, self._fast.shape[-1])[terms.fast.solutions] += terms.fast.in_full()
        terms.slow.add_to(self._share)
        self._connections.add(terms.marks)
        if terms.sample is not None:
            self._reservoir.add(terms.sample)

    def snapshot(self) -> Floats:
        parts = self._fast.ravel(), self._share, self._connections.saved(), self._reservoir.saved()
        return np.concatenate(parts)[None]

    def finish(self, tally: Tally) -> _RefinedShard:
        tiles, statistics, flares, pools = [], [], [], Pools()
        times = self._refinement.solving.intervals.times
        for block in self._blocks:
            solutions, found, shares = self._refine_block(block)
            flares.append(shares)
            step = max(TILE_BYTES // solutions[0].nbytes, 1)
            for first in range(0, len(block), step):
                tiles.append(self._facet.write("gains", solutions[first : first + step].tobytes()))
            if self._refinement.pools_track:
                pools += pooled(solutions, self._sums_of(block), block, len(times))
            spans = np.array(times[block.start : block.stop])
            statistics.append(found._replace(flag_digest=flag_digest(spans, solutions["flag"])))
        shard = _RefinedShard(tiles, statistics, *self._patches(), pools=pools, flares=flares)
        shard = shard._replace(has_fan_beam=has_fan_beam(self._fast))
        if not self._is_last:
            return shard._replace(slow=self._share)
        slow = self._whole_slow_sums()
        with turn_to_fit(self._facet):
            bandpasses, sources = self._bandpasses(slow), self._outside_sources(slow)
            shard = self._with_lines(self._with_flares(shard), slow)
            shard = shard._replace(variables=self._variables(shard.may_flare))
        written = (self._facet.write("gains", each.astype("<c8").tobytes()) for each in bandpasses)
        changes = (bandpasses[-1] - bandpasses[0]).real
        change = changes.sum(axis=0, dtype=float) / np.count_nonzero(changes, axis=0).clip(1)
        shard = shard._replace(bandpasses=tuple(written), bandpass_change=change)
        return shard._replace(outside=sources, levels=slow.levels)

    def _with_flares(self, shard: _RefinedShard) -> _RefinedShard:
        """Add what the sample tells of faint flares."""
        refinement, image = self._refinement, self._facet.job.layout.image
        if len(sample := averaged(self._reservoir.kept())) < FEWEST_SAMPLES:
            return shard
        if flares := refinement.faint_flares:
            sky = Pursuit(sample, image, self._table.band, coarse_image)
            shard = shard._replace(measured={each: measured_again(sky, each) for each in flares})
        may_flare = not refinement.faint_flares and may_hold_a_flare(sample, image)
        return shard._replace(may_flare=may_flare, sightings=refinement.hosts.sightings(sample))

    def _with_lines(self, shard: _RefinedShard, slow: SlowSums) -> _RefinedShard:
        if lacks_most_of(self._facet.job.observation.accepted.visibilities):
            middles = self._refinement.solved_bins.middles
            shard = shard._replace(suspects=find_suspects(middles, *slow.misfits))
        if not len(sample := self._reservoir.kept()):
            return shard
        return shard._replace(lines=find_faint_lines(sample, self._facet.job.layout.image))

    def _variables(self, may_flare: bool) -> list[Patch]:
        """Fit the runners-up that vary in the sample."""
        refinement, image = self._refinement, self._refinement.model.geometry
        places = [each for each in refinement.chain.runners_up if max(each) < image.size]
        if not (places and refinement.settings.search and refinement.seeks_variables):
            return []
        pixels = np.transpose([*places, *self._known_patches])
        cosines = np.transpose(cosines_of(image, *pixels))
        has_flare = may_flare or bool(refinement.faint_flares or refinement.flares)
        changes = clear_changes(averaged(self._reservoir.kept()), cosines, has_flare)[: len(places)]
        clear = np.argsort(-changes, kind="stable")[: np.count_nonzero(changes)]
        patches = {each: self._fitter().point_at(places[each]) for each in clear.tolist()}
        return [e for n, e in patches.items() if e and 0 < VARIABLE * e.flux < changes[n] < e.flux]

    def _whole_slow_sums(self) -> SlowSums:
        """Join the other facets' shares to our own. A result may have an image's part first."""
        facets = range(self._facet.index if self._refinement.shares_sums else 0)
        results = (self._facet.awaited[facet] for facet in facets)
        shares = ((each if isinstance(each, _RefinedShard) else each[-1]).slow for each in results)
        return SlowSums(*self._slow_shape, np.concatenate([*shares, self._share]))

    def _sums_of(self, block: range) -> Floats:
        return self._fast[block.start - self._blocks[0].start :][: len(block)]

    def _refine_block(self, block: range) -> tuple[NDArray[np.void], RefinementStatistics, Floats]:
        table, settings = self._table, self._refinement.settings
        times = np.array(self._refinement.solving.intervals.times[block.start : block.stop])
        places = find_spans(np.transpose(table.intervals.times), times.mean(axis=1))
        old = np.stack([table.row(place) for place in places.clip(0).tolist()])
        inside, sums = [each.inside for each in table.directions], self._sums_of(block)
        freedoms = self._refinement.amplitudes, self._refinement.imaging
        holds_sky = settings.holds_sky and not self._refinement.pools_track
        calibration = self._refinement.solving.calibration
        cautious = calibration.cautious
        power = self._refinement.chain.typical_power
        with turn_to_fit(self._facet):
            known, elsewhere = self._refinement.hosts.subtracted(block)
            flares = np.zeros_like(known)
            if cautious:
                sums, flares = without_flares(sums, old, inside, known, elsewhere)
            refined = refine_fast_terms(
                sums,
                old,
                table.band,
                inside,
                *freedoms,
                settings.step,
                holds_sky,
                cautious,
                settings.sky_has_moved,
                self._refinement.sky_offset,
                share_of_power(self._refinement.flares, times.mean(axis=1), power),
                settings.first_model,
                settings.is_late,
                calibration.normalise and len(time_blocks(self._refinement.solving.intervals)) > 1,
                lacking=self._connections.lacking(block, self._fewest) if self._fewest else False,
                min_snr=self._refinement.solving.calibration.min_snr_in_chain,
                groups=sharing_gains(table.directions),
            )
        return *refined, flares

    def _bandpasses(self, slow: SlowSums) -> list[NDArray[np.complex64]]:
        """Return the old bandpass, and then the new one if it is being solved."""
        refinement, table = self._refinement, self._table
        shape = len(table.intervals.antennas), len(refinement.bins)
        old = np.zeros(shape, np.complex64) if table.bandpass is None else table.bandpass
        if not refinement.settings.bandpass:
            return [old]
        calibration = refinement.solving.calibration
        freedoms = refinement.amplitudes, calibration.normalise, calibration.cautious
        new = refine_bandpass(slow, old, refinement.bins, table.band, *freedoms)
        return [old, old + np.float32(refinement.settings.step) * (new - old)]

    def _outside_sources(self, slow: SlowSums) -> tuple[Direction, ...]:
        """Return the known sources outside the image with better spectra, and then any new ones."""
        refinement, known = self._refinement, self._table.directions
        pairs = zip(known, slow.spectra, strict=True)
        sources = [refine_spectrum(e, sums, slow.levels) for e, sums in pairs if not e.inside]
        if refinement.searches:
            image, band = self._facet.job.layout.image, self._table.band
            wanted = known, refinement.chain.solved, refinement.new_regions
            new = outside.find_outside_sources(
                self._reservoir.kept(), image, band, *wanted, coarse_image
            )
            sources += [each for each in new if not self._is_remnant(each)]
        return tuple(sources)

    def _is_remnant(self, source: Direction) -> bool:
        """Return whether a new source may only be what cleaning has left of one on the edge.

        It would take flux from that one, since the data can hardly tell the two apart. A source
        that the beam does tell apart gets little of the other's flux, and so is no remnant.
        Beside a finished model, from which cleaning has taken all that it can, only a faint one is.
        """
        image, band = self._facet.job.layout.image, self._table.band
        y, x = (round(image.size // 2 + each / image.pixel) for each in (source.m, -source.l))
        is_near = all(-_EDGE_REACH <= each < image.size + _EDGE_REACH for each in (y, x))
        if not (is_near and source.name.startswith(OUTSIDE_PREFIX)):
            return False
        pixels = self._read_model((y, x), _EDGE_REACH)[0]
        rows, columns = np.nonzero(pixels)
        places = cosines_of(image, rows + y - _EDGE_REACH, columns + x - _EDGE_REACH)
        points = np.column_stack([*places, pixels[rows, columns]])
        beside = outside.apparent_flux(self._reservoir.kept(), image, points, source.l, source.m)
        most = _MAX_REMNANT * beside * self._refinement.settings.model_moves
        most = max(most, outside.MAX_ARTEFACT * pixels.sum())
        # The artefact of a wrong spectrum is far brighter at the band's edges than in its mean.
        return bool(flux_of(source, band, np.linspace(*band)).mean() < most)

    def _patches(self) -> tuple[list[Patch], list[Patch], Candidates]:
        """Fit this facet's patches of the known directions again, and offer some for new ones."""
        refinement, facet, model = self._refinement, self._facet, self._refinement.model
        rows, columns = region = facet.job.layout.facet_region(facet.index)
        known, fitter, band = self._known_patches, self._fitter(), self._table.band
        fluxes = [
            float(flux_of(each, band, np.array(band)).mean()) for each in self._table.directions
        ]
        narrow = [place for each in self._table.directions for place in each.cores]
        refitted = [
            fitter.fit((y, x), brightest=max(fluxes) / refinement.scale, is_core=(y, x) in narrow)
            for y, x in known
            if rows.start <= y < rows.stop and columns.start <= x < columns.stop
        ]
        regions, offered, layout = refinement.new_regions, [], facet.job.layout
        for each in regions[facet.index :: layout.facet_count]:
            squares = squares_of(each, model.geometry, layout.facet_size)
            parts = ((facet.read(model, (y, x), "model"), (y.start, x.start)) for y, x in squares)
            offered += fitter.in_region(parts, each)
        if not (refinement.lacking or refinement.seeks_variables):
            return refitted, offered, Candidates()
        pixels = self._read_padded(*(range(e.start - MARGIN, e.stop + MARGIN) for e in region))
        corner = rows.start, columns.start
        any_point = refinement.follows_any_point(len(self._table.intervals.antennas))
        cores = refinement.chain.rest_varies
        found = fitter.brightest(pixels, corner, refinement.lacking, regions, any_point, cores)
        return refitted, offered, found

    @property
    def _known_patches(self) -> list[Place]:
        return [place for each in self._table.directions for place in each.patches]

    def _fitter(self) -> PatchFitter:
        image, band = self._refinement.model.geometry, self._table.band
        reference = self._ordinary_form().reference
        return PatchFitter(image, self._read_model, band, reference, self._known_patches)

    def _ordinary_form(self) -> TaylorTerms:
        """Return the ordinary polynomial in which `_read_model` gives the model's spectra."""
        terms = self._refinement.model.terms or TaylorTerms(1.0, 1)
        if terms.is_ordinary:
            return terms
        return TaylorTerms(sum(self._table.band) / 2, terms.ordinary_count)

    def _read_model(self, place: Place, reach: int) -> Floats:
        model = self._refinement.model
        y, x = (range(each - reach, each + reach + 1) for each in place)
        planes = [self._read_padded(y, x, plane=each) for each in (0, *model.term_planes)]
        if model.terms and not model.terms.is_ordinary:
            conversion = model.terms.conversion_to(self._ordinary_form(), self._table.band)
            planes[1:] = np.tensordot(conversion, planes[1:], 1)
        return np.array(planes, float)

    def _read_padded(self, *sides: range, plane: int = 0) -> NDArray[np.floating]:
        """Return [y, x] pixels of the model, with zeros for those beyond its edges."""
        model, size = self._refinement.model, self._refinement.model.geometry.size
        y, x = (slice(max(each.start, 0), min(each.stop, size)) for each in sides)
        margins = [(max(-each.start, 0), max(each.stop - size, 0)) for each in sides]
        return np.pad(self._facet.read(model, (y, x), "model", plane), margins)


def coarse_image(
    uvw: Floats, values: Visibilities, weights: Floats, image: ImageGeometry
) -> NDArray[np.floating]:
    """Make a rough dirty image of samples whose uvw are in wavelengths."""
    weights, options = (weights / weights.max())[:, None], PlanOptions(accuracy=1e-2)
    memory = 2 * (PROCESS_BYTES + IO_BYTES + SEARCH_BYTES)  # it plans for two idle processes too
    return invert(
        uvw, [SPEED_OF_LIGHT], values[:, None], weights, image, options, memory, bounded=False
    )
