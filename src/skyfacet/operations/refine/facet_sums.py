"""A facet's part in a refinement: its running sums, and the fits that it makes of them."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Tally
from skyfacet.operations.contributions import FacetShare
from skyfacet.operations.fitting import turn_to_fit
from skyfacet.operations.refine.bright_patches import BrightPatches
from skyfacet.operations.refine.chain import ChainRefinement
from skyfacet.operations.refine.dealing import times_of
from skyfacet.operations.refine.memory import searches_side_by_side
from skyfacet.operations.refine.screen_sums import FacetScreens, FacetScreenSums
from skyfacet.operations.refine.unit_sums import FacetTerms
from skyfacet.operations.shapes import Facet
from skyfacet.science.calibration import (
    OUTSIDE_PREFIX,
    Span,
)
from skyfacet.science.calibration.gains.chain import Floats, flux_of
from skyfacet.science.calibration.gains.directions import (
    Direction,
    Transient,
)
from skyfacet.science.calibration.refinement import (
    RefinementStatistics,
    flag_digest,
    refine_bandpass,
    refine_fast_terms,
    refine_spectrum,
)
from skyfacet.science.calibration.refinement.flux_scale import sums_of_parts
from skyfacet.science.calibration.refinement.pooled_track import Pools, pooled
from skyfacet.science.calibration.refinement.sky_parts import SteadySky
from skyfacet.science.calibration.refinement.statistics import VARIABLE
from skyfacet.science.calibration.samples import (
    Reservoir,
    Samples,
    averaged,
    lacks_most_of,
)
from skyfacet.science.calibration.solving.antenna_sums import (
    SlowSums,
    columns_for,
    has_fan_beam,
    time_blocks,
)
from skyfacet.science.calibration.solving.connections import Connections
from skyfacet.science.calibration.solving.gain_sums import find_spans
from skyfacet.science.calibration.sources import outside, scattering
from skyfacet.science.calibration.sources.coarse_images import coarse_image
from skyfacet.science.calibration.sources.patches import (
    Candidates,
    Patch,
    cosines_of,
    sharing_gains,
)
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES, Pursuit
from skyfacet.science.transients.changing_sky import ChangingSky
from skyfacet.science.transients.faint_flares import may_hold_a_flare, measured_again
from skyfacet.science.transients.faint_lines import find_faint_lines, find_suspects
from skyfacet.science.transients.flare_hosts import Sightings
from skyfacet.science.transients.light_curves import without_flares
from skyfacet.science.transients.points import share_of_power
from skyfacet.science.transients.variables import clear_changes, sampled_loss
from skyfacet.state.gains import TILE_BYTES
from skyfacet.store import Ref
from skyfacet.system.threads import at_once

_EDGE_REACH = 8  # pixels, which are two or three beams
_MAX_REMNANT = 0.25  # of a source's model: what the first round of cleaning leaves, by its `mgain`


class RefinedShard(NamedTuple):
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
    handed_over: tuple[Floats, ...] = ()  # by a helper: slow sums, or fast ones and screens'
    pools: Sequence[tuple[int, Floats]] = ()  # see `pooled_track`
    flares: Sequence[Floats] = ()  # of each of its blocks: see `without_flares`
    sightings: Sightings | None = None  # from the last facet's sample
    measured: Mapping[Transient, Transient | None] = {}  # likewise: what each faint flare is now
    variables: Sequence[Patch] = ()  # likewise: the runners-up that vary, by falling change
    losses: Sequence[scattering.Losses] = ()  # by the directions, in each of its blocks
    sampled_loss: float | None = None  # by the runners-up, in the last facet's sample
    has_fan_beam: bool = False  # in which neighbours overlap, so that their curves would swing
    screens: FacetScreens | None = None
    brightness: Sequence[Floats] = ()  # of the parts of the sky, in each block: see `sums_of_parts`


class ChainFacetSums:
    """One facet's running sums. A checkpoint holds them all, and then the sample."""

    def __init__(self, refinement: ChainRefinement, facet: Facet, sums: Floats | None) -> None:
        self._refinement, self._facet, self._table = refinement, facet, refinement.table
        self._patches = BrightPatches(refinement, facet)
        deal, antennas = refinement.deal, len(refinement.solving.intervals.antennas)
        self._blocks, self._helpers = deal.blocks[facet.index], deal.helpers.get(facet.index, [])
        self._is_last = facet.index == facet.job.layout.facet_count - 1
        directions = len(self._table.directions)
        self._fast = np.zeros((len(deal.held(facet.index, antennas)), columns_for(directions)))
        self._slow_shape = antennas, len(refinement.solved_bins), directions
        share = deal.slow_shares(SlowSums(*self._slow_shape).flat.size)[facet.index]
        self._share = np.zeros(share.stop - share.start)
        self._fewest = refinement.solving.calibration.min_baselines
        self._connections = Connections(times_of(self._blocks if self._fewest else []), antennas)
        self._screens = FacetScreenSums(refinement, facet)
        sample = None
        if sums is not None:
            sizes = self._fast.size, self._share.size, self._connections.saved_size
            parts = np.split(sums.ravel(), np.cumsum([*sizes, self._screens.flat.size]))
            fast, self._share[:], connections, self._screens.flat[:], sample = parts
            self._connections.load(connections)
            self._fast[:] = fast.reshape(self._fast.shape)
        self._reservoir = Reservoir(facet.job.layout.image, sample)

    def add(self, share: FacetShare) -> None:
        terms: FacetTerms = share.sums
        self._fast[terms.fast.solutions] += terms.fast.in_full()
        terms.slow.add_to(self._share)
        self._connections.add(terms.marks)
        if terms.screens:
            self._screens.add(terms.screens)
        if terms.sample is not None:
            self._reservoir.add(terms.sample)

    def snapshot(self) -> Floats:
        parts = self._fast.ravel(), self._share, self._connections.saved(), self._screens.flat
        return np.concatenate([*parts, self._reservoir.saved()])[None]

    def finish(self, tally: Tally) -> RefinedShard:
        return self.begin_finishing(tally)()

    @property
    def awaits_others(self) -> bool:
        return bool(self._facet.job.shards.sub_bands or self._helpers)

    def begin_finishing(self, tally: Tally) -> Callable[[], RefinedShard]:
        """Fit the facet's own blocks and patches, and let the last search its sample too.

        Only what it makes of its helpers' sums has to wait for other facets.
        """
        shard = RefinedShard([], [], *self._patches.for_directions())
        shard = shard._replace(screens=self._screens.list_sky())
        if self._helpers and not self._is_last:
            return partial(self._with_helped_fits, shard)
        shard = self._with_fits_of_blocks(shard)
        if not self._is_last:
            return lambda: shard._replace(handed_over=self._to_hand_over())
        sample = self._reservoir.kept()
        searches: list[Callable[[], Any]] = [
            partial(self._new_outside_sources, sample),
            partial(self._with_changes, shard, sample),
            partial(self._lines, sample),
        ]
        with turn_to_fit(self._facet):
            has_room = searches_side_by_side(self._refinement.solving.intervals)
            results = at_once(*searches) if has_room else [search() for search in searches]
        sources, searched, lines = results
        return partial(self._with_slow_fits, searched._replace(lines=lines), sources)

    def _to_hand_over(self) -> tuple[Floats, ...]:
        if self._blocks or self._facet.index in self._refinement.deal.slow_holders:
            return (self._share,)
        return self._fast, self._screens.sums

    def _from_helpers(self) -> list[tuple[Floats, ...]]:
        """Return what each has handed over. Its result may have an image's part first."""
        results = (self._facet.awaited[facet] for facet in self._helpers)
        return [
            (each if isinstance(each, RefinedShard) else each[-1]).handed_over for each in results
        ]

    def _with_helped_fits(self, shard: RefinedShard) -> RefinedShard:
        """Fill in the helpers' sums, to which no unit has added here, so this may be repeated."""
        solutions = self._refinement.deal.solutions
        for helper, (fast, screens) in zip(self._helpers, self._from_helpers(), strict=True):
            first = solutions[helper].start - solutions[self._facet.index].start
            self._fast[first:][: len(fast)] = fast
            self._screens.sums[first:][: len(screens)] = screens
        return self._with_fits_of_blocks(shard)

    def _with_fits_of_blocks(self, shard: RefinedShard) -> RefinedShard:
        if not self._blocks:
            return shard
        tiles, statistics, flares, brightness, pools = [], [], [], [], Pools()
        times = self._refinement.solving.intervals.times
        for block in self._blocks:
            solutions, found, shares = self._refine_block(block)
            flares.append(shares)
            if self._refinement.ties:
                old = self._old_solutions(block)
                brightness.append(sums_of_parts(self._sums_of(block), old, self._table.band))
            step = max(TILE_BYTES // solutions[0].nbytes, 1)
            for first in range(0, len(block), step):
                tiles.append(self._facet.write("gains", solutions[first : first + step].tobytes()))
            if self._refinement.pools_track:
                pools += pooled(solutions, self._sums_of(block), block, len(times))
            spans = np.array(times[block.start : block.stop])
            statistics.append(found._replace(flag_digest=flag_digest(spans, solutions["flag"])))
        return shard._replace(
            tiles=tiles,
            statistics=statistics,
            pools=pools,
            flares=flares,
            has_fan_beam=has_fan_beam(self._sums_of(times_of(self._blocks))),
            losses=self._losses(),
            screens=shard.screens and self._screens.with_fits(shard.screens),
            brightness=brightness,
        )

    def _with_slow_fits(self, shard: RefinedShard, new_sources: list[Direction]) -> RefinedShard:
        """Add the bandpass, and better spectra for the known sources outside the image."""
        slow = self._whole_slow_sums()
        with turn_to_fit(self._facet):
            bandpasses = self._bandpasses(slow)
        pairs = zip(self._table.directions, slow.spectra, strict=True)
        known = [refine_spectrum(e, sums, slow.levels) for e, sums in pairs if not e.inside]
        shard = shard._replace(outside=(*known, *new_sources), suspects=self._suspects(slow))
        tiles = [each.astype("<c8").tobytes() for each in bandpasses]
        written = self._facet.each_plane(partial(self._facet.write, "gains"), tiles)
        changes = (bandpasses[-1] - bandpasses[0]).real
        change = changes.sum(axis=0, dtype=float) / np.count_nonzero(changes, axis=0).clip(1)
        shard = shard._replace(bandpasses=tuple(written), bandpass_change=change)
        return shard._replace(levels=slow.levels)

    def _with_changes(self, shard: RefinedShard, sample: Samples) -> RefinedShard:
        """Add what the sample tells of flares, variable sources and scattering."""
        shard = self._with_flares(shard, sample := averaged(sample))
        variables = self._variables(sample, shard.may_flare)
        return shard._replace(variables=variables, sampled_loss=self._sampled_loss(sample))

    def _with_flares(self, shard: RefinedShard, sample: Samples) -> RefinedShard:
        refinement, image = self._refinement, self._facet.job.layout.image
        if len(sample) < FEWEST_SAMPLES:
            return shard
        if flares := refinement.faint_flares:
            sky = Pursuit(sample, image, self._table.band, coarse_image)
            shard = shard._replace(measured={each: measured_again(sky, each) for each in flares})
        may_flare = not refinement.faint_flares and may_hold_a_flare(sample, image)
        return shard._replace(may_flare=may_flare, sightings=refinement.hosts.sightings(sample))

    def _suspects(self, slow: SlowSums) -> Sequence[Span]:
        if not lacks_most_of(self._facet.job.observation.accepted.visibilities):
            return ()
        return find_suspects(self._refinement.solved_bins.middles, *slow.misfits)

    def _lines(self, sample: Samples) -> list[Span] | None:
        return find_faint_lines(sample, self._facet.job.layout.image) if len(sample) else None

    def _variables(self, sample: Samples, may_flare: bool) -> list[Patch]:
        """Fit the runners-up that vary in the sample."""
        refinement, image = self._refinement, self._refinement.model.geometry
        places = [each for each in refinement.chain.runners_up if max(each) < image.size]
        if not (places and refinement.settings.search and refinement.seeks_variables):
            return []
        pixels = np.transpose([*places, *self._patches.known])
        cosines = np.transpose(cosines_of(image, *pixels))
        has_flare = may_flare or bool(refinement.faint_flares or refinement.flares)
        changes = clear_changes(sample, cosines, has_flare)[: len(places)]
        clear = np.argsort(-changes, kind="stable")[: np.count_nonzero(changes)]
        patches = {each: self._patches.fitter().point_at(places[each]) for each in clear.tolist()}
        return [e for n, e in patches.items() if e and 0 < VARIABLE * e.flux < changes[n] < e.flux]

    def _losses(self) -> list[scattering.Losses]:
        inside = [each.inside for each in self._table.directions]
        return [
            scattering.losses_of_directions(self._sums_of(each), self._old_solutions(each), inside)
            for each in self._blocks
        ]

    def _sampled_loss(self, sample: Samples) -> float | None:
        image = self._refinement.model.geometry
        places = [each for each in self._refinement.chain.runners_up if max(each) < image.size]
        if not places or len(sample) < FEWEST_SAMPLES:
            return None
        cosines = np.transpose(cosines_of(image, *np.transpose(places)))
        return sampled_loss(sample, cosines)

    def _whole_slow_sums(self) -> SlowSums:
        shares = (share for [share] in self._from_helpers())
        return SlowSums(*self._slow_shape, np.concatenate([*shares, self._share]))

    def _sums_of(self, block: range) -> Floats:
        """Return [interval, antenna, column] sums."""
        by_interval = self._fast.reshape(len(times_of(self._blocks)), -1, self._fast.shape[-1])
        return by_interval[block.start - self._blocks[0].start :][: len(block)]

    def _old_solutions(self, block: range) -> NDArray[np.void]:
        times = np.array(self._refinement.solving.intervals.times[block.start : block.stop])
        places = find_spans(np.transpose(self._table.intervals.times), times.mean(axis=1))
        return np.stack([self._table.row(place) for place in places.clip(0).tolist()])

    def _refine_block(self, block: range) -> tuple[NDArray[np.void], RefinementStatistics, Floats]:
        table, settings = self._table, self._refinement.settings
        times = np.array(self._refinement.solving.intervals.times[block.start : block.stop])
        old = self._old_solutions(block)
        inside, sums = [each.inside for each in table.directions], self._sums_of(block)
        freedoms = self._refinement.amplitudes, self._refinement.imaging
        holds_sky = settings.holds_sky and not self._refinement.pools_track
        calibration = self._refinement.solving.calibration
        has_neighbours = (
            calibration.normalise and len(time_blocks(self._refinement.solving.intervals)) > 1
        )
        changing = partial(ChangingSky, has_neighbours=has_neighbours)
        power = self._refinement.chain.typical_power
        with turn_to_fit(self._facet):
            known, elsewhere = self._refinement.hosts.subtracted(block)
            flares = np.zeros_like(known)
            if calibration.cautious:
                sums, flares = without_flares(sums, old, inside, known, elsewhere)
            refined = refine_fast_terms(
                sums,
                old,
                table.band,
                inside,
                *freedoms,
                sky=changing if calibration.cautious else SteadySky,
                share=settings.step,
                holds_sky=holds_sky,
                centred=settings.sky_has_moved,
                sky_offset=self._refinement.sky_offset,
                flaring=share_of_power(self._refinement.flares, times.mean(axis=1), power),
                first_model=settings.first_model,
                is_late=settings.is_late,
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
        keeps_spectrum = calibration.normalise or bool(refinement.solving.tied_band)
        freedoms = refinement.amplitudes, keeps_spectrum, calibration.cautious
        new = refine_bandpass(slow, old, refinement.bins, table.band, *freedoms)
        return [old, old + np.float32(refinement.settings.step) * (new - old)]

    def _new_outside_sources(self, sample: Samples) -> list[Direction]:
        refinement, image, table = self._refinement, self._facet.job.layout.image, self._table
        if not refinement.searches:
            return []
        wanted = table.directions, refinement.chain.solved, refinement.new_regions
        new = outside.find_outside_sources(sample, image, table.band, *wanted, coarse_image)
        return [each for each in new if not self._is_remnant(each)]

    def _is_remnant(self, source: Direction) -> bool:
        """Return whether a new source may only be what cleaning has left of one on the edge.

        It would take flux from that one, since the data can hardly tell the two apart. A source
        that the beam does tell apart gets little of the other's flux, and so is no remnant.
        Beside a finished model, from which cleaning has taken all that it can, only a faint one is.
        An ionosphere can move a source off the last pixels, and screens then bring it back.
        """
        image, band = self._facet.job.layout.image, self._table.band
        y, x = (round(image.size // 2 + each / image.pixel) for each in (source.m, -source.l))
        is_near = all(-_EDGE_REACH <= each < image.size + _EDGE_REACH for each in (y, x))
        if not (is_near and source.name.startswith(OUTSIDE_PREFIX)):
            return False
        pixels = self._patches.read_model((y, x), _EDGE_REACH)[0]
        rows, columns = np.nonzero(pixels)
        places = cosines_of(image, rows + y - _EDGE_REACH, columns + x - _EDGE_REACH)
        points = np.column_stack([*places, pixels[rows, columns]])
        beside = outside.apparent_flux(self._reservoir.kept(), image, points, source.l, source.m)
        most = _MAX_REMNANT * beside * self._refinement.settings.model_moves
        if self._refinement.settings.may_refract:
            most = max(most, pixels.sum())
        most = max(most, outside.MAX_ARTEFACT * pixels.sum())
        # The artefact of a wrong spectrum is far brighter at the band's edges than in its mean.
        return bool(flux_of(source, band, np.linspace(*band)).mean() < most)
