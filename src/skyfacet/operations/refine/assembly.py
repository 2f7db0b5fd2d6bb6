"""The coordinator's part in a refinement: the new table, from what the facets have found."""

import math
from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from skyfacet.operations.refine.chain import ChainRefinement
from skyfacet.operations.refine.facet_sums import RefinedShard
from skyfacet.operations.refine.screen_sums import with_screens
from skyfacet.science.calibration import (
    BRIGHT_PREFIX,
    OUTSIDE_PREFIX,
)
from skyfacet.science.calibration.gains.chain import FAST_TERMS, Floats, fast_basis, flux_of
from skyfacet.science.calibration.gains.directions import (
    Chain,
    Direction,
    SurveyedSky,
)
from skyfacet.science.calibration.refinement import (
    RefinementStatistics,
    following_gains,
)
from skyfacet.science.calibration.refinement.flux_scale import brightened, mean_basis, steady_level
from skyfacet.science.calibration.refinement.pooled_track import pooled_offset
from skyfacet.science.calibration.residuals.loudness import median_levels, usual_levels
from skyfacet.science.calibration.sources import outside, scattering
from skyfacet.science.calibration.sources.patches import (
    brightest_of,
    runners_up,
    variable_directions,
    with_neighbours_apart,
    with_new_directions,
)
from skyfacet.science.transients.faint_lines import as_figures
from skyfacet.state.artifacts import StoredGains

MIN_DIRECTION_SNR = 3.0
"""A source is chosen as a direction only if one antenna sees it this well in one interval."""

DOMINANT_SHARE = 0.7
"""A source rules the common gains if it has this share of the model's typical amplitude."""

MIN_SOURCE_SNR = 5.0
"""A direction is dropped if all the data together see it less well: it was an artefact."""


def new_gains(
    refinement: ChainRefinement, shards: list[RefinedShard]
) -> tuple[StoredGains, dict[str, float]]:
    """Assemble the new table from what the facets have found, with some statistics."""
    total = RefinementStatistics.total(each for shard in shards for each in shard.statistics)
    good, last = total.good or 1, shards[-1]
    amplitudes, scale = refinement.amplitudes or refinement.had_amplitudes, 1.0
    # The data as the new gains correct them are `unit` times as bright as with the old ones.
    if refinement.solving.calibration.normalise:
        unit = refinement.old_amplitude**2
    else:  # which puts them on the scale of the model as it was given
        unit = 1 / refinement.scale if refinement.amplitudes else 1.0
    if refinement.finds_scale and (
        refinement.solving.calibration.normalise or not refinement.amplitudes
    ):
        scale = refinement.scale * total.scale * unit
    power = total.typical_power * (scale / refinement.scale) ** 2
    refitted = {p.place: p.scaled(scale).points for shard in shards for p in shard.refitted}
    offsets, summary = total.offsets, total.summary()
    brighter = np.zeros_like(offsets[1:])
    if not refinement.solving.calibration.normalise:
        offsets, brighter = _left_to_sky(refinement, shards, total)
        offsets[0, 0] += math.log(unit) / 2
        summary = replace(summary, mean_amplitude=summary.mean_amplitude / math.exp(offsets[0, 0]))
    common = total.amplitude_changes / (total.kept or 1) - offsets[0]
    from_outside = iter(_outside_sources(refinement, last, total, common))
    antennas = total.good / len(refinement.solving.intervals.times) or 1
    displacement = partial(total.displacement, band=refinement.table.band, antennas=antennas)
    directions = [
        replace(each, points=sum((refitted[place] for place in each.patches), ()))
        if each.inside
        else replace(next(from_outside), displacement=displacement(column))
        for column, each in enumerate(refinement.table.directions, 1)
    ]
    if brighter.any():  # a direction's gains act on its source as the corrected data have it
        directions = [
            brightened(each, refinement.table.band, own) if each.inside else each
            for each, own in zip(directions, brighter, strict=True)
        ]
    columns = [
        column
        for column, each in enumerate(directions, 1)
        if total.precisions[column] > MIN_SOURCE_SNR**2
        or not each.name.startswith((BRIGHT_PREFIX, OUTSIDE_PREFIX))
    ]
    directions = [directions[column - 1] for column in columns]
    image, wanted = refinement.job.layout.image, refinement.settings.directions
    offered = brightest_of([shard.candidates for shard in shards], refinement.lacking, image)
    offered += [patch for shard in shards for patch in shard.in_regions]
    offered, found = outside.with_one_name_each(
        [patch.scaled(scale) for patch in offered],
        [*from_outside],
        directions,
        refinement.table.band,
    )
    faintest = unit * MIN_DIRECTION_SNR * good / (total.snrs_per_jansky or 1e-300)
    may_vary = refinement.follows_any_point(antennas)
    dominant = math.inf if may_vary else DOMINANT_SHARE * power**0.5
    directions = with_new_directions(directions, offered, wanted, faintest, dominant, image)
    if may_vary and not any(shard.has_fan_beam for shard in shards):
        directions = with_neighbours_apart(directions, offered, wanted, image)
        directions += variable_directions(last.variables, [*directions, *found], image)
    directions += found
    chain = Chain(tuple(directions), tuple(columns), tuple(map(tuple, offsets.tolist())), power)
    medians = np.array([each.median_levels for shard in shards for each in shard.statistics])
    levels = usual_levels(
        last.levels,
        median_levels(medians),
        math.exp(-2 * common[0]),
        refinement.solving.weight_scale,
    )
    pools = (each for shard in shards for each in shard.pools)
    offset = (
        None
        if refinement.settings.is_late
        else pooled_offset(pools, refinement.settings.first_model)
    )
    settled = (0.0, 0.0) if refinement.sky_offset else None
    chain = replace(chain, levels=levels, sky_offset=offset or settled)
    chain = replace(chain, has_light_curves=refinement.solving.calibration.cautious)
    chain = replace(chain, rest_varies=total.rest_varies(antennas))
    if refinement.seeks_variables:
        offers = [shard.candidates for shard in shards]
        chain = replace(chain, runners_up=runners_up(offers, directions))
    faint_variables = sum(each.is_variable for each in directions)
    bandpass = last.bandpasses[0 if total.spoils_bandpass else -1]
    tiles = (*(tile for shard in shards for tile in shard.tiles), bandpass)
    least_shift, possible_shift = total.possible_shifts(antennas)
    losses = np.vstack([each for shard in shards for each in shard.losses])
    places = np.array([(each.l, each.m) for each in refinement.table.directions if each.inside])
    # A sample sees sources that are too faint to be directions, but the model hides more of theirs.
    lost = scattering.typical_loss(losses, places)
    lost = last.sampled_loss if lost is None else lost
    gains = StoredGains(refinement.solving, summary, tiles, amplitudes, chain)
    gains, of_screens = with_screens(gains, refinement, [e.screens for e in shards], scale)
    if of_screens.get("screens"):  # only a sample shows what they leave
        lost = last.sampled_loss if refinement.chain.has_screens else None
    return gains, of_screens | {
        "scale": scale,
        "brightness": refinement.scale * total.brightness,
        "change": total.change,
        "shift": total.shift,
        "least_shift": least_shift,
        "possible_shift": possible_shift,
        "antennas": antennas,
        "rest_snr": math.sqrt(2 * total.precisions[0] / good),
        "moved_sky": float(bool(total.recentred or offset)),
        "change_significance": total.change_chi_squares / good / len(offsets),
        "flag_digest": float(total.flag_digest),
        "varying_sources": total.varying,
        "variable_sources": max(total.variable_sources, faint_variables),
        "directions": len(directions),
        "new_directions": len(directions) - chain.solved,
        "own_phase_squares": total.own_phase_squares / good,
        "outside_sources": sum(not each.inside for each in directions),
        "outside_flux": sum(
            float(flux_of(each, refinement.table.band, np.linspace(*refinement.table.band)).mean())
            for each in directions
            if not each.inside
        ),
        **({} if lost is None else {"peaks_lost": lost}),
        **({"may_flare": 1.0} if last.may_flare else {}),
        **({} if last.lines is None else as_figures(last.lines)),
        **(as_figures([*last.suspects], "suspect") if last.suspects else {}),
    }


def _left_to_sky(
    refinement: ChainRefinement, shards: list[RefinedShard], total: RefinementStatistics
) -> tuple[Floats, Floats]:
    """Tie gains to the flux scale that most of a model has, in the band where that model holds.

    A step fits the whole model. So that later steps start from small residuals, the gains take all
    that the sky differs by, such as a source that has changed, until the last one gives it back.

    Returns:
        The `Chain.offsets`, and the [direction, term] log amplitudes by which each source inside
        the image is brighter in the corrected data than in the model.
    """
    offsets, band = total.offsets, refinement.table.band
    brighter = np.zeros_like(offsets[1:])
    offsets[0] = 0
    if not (refinement.ties and refinement.amplitudes and total.good):
        return offsets, brighter
    is_last = refinement.ties == "last"
    if is_last and (tied := refinement.solving.tied_band):
        offsets[0] = total.offsets[0]
        offsets[0, 0] -= (offsets[0] @ fast_basis(band, np.linspace(*tied))).mean()
        brighter += offsets[0]
    sums = np.sum([each for shard in shards for each in shard.brightness], axis=0)
    inside = [each.inside for each in refinement.table.directions]
    if not (total.kept and (found := steady_level(sums, total.precisions, inside))):
        return offsets, brighter
    level, changed = found
    if changed[0] and not is_last and sums[1, 0] > sums[1, 1:].sum():
        return offsets, brighter  # the rest rules the sky, and has no gains to take its change
    level -= float(total.amplitude_changes @ mean_basis(band)) / total.kept  # as stepped already
    steady = np.eye(FAST_TERMS)[0] * level
    offsets[0] -= steady
    if is_last:
        brighter += (offsets[1:] - steady) * changed[1:, None]
    else:
        offsets[1:][changed[1:]] = steady
    return offsets, brighter


def varying_sky(refinement: ChainRefinement, shards: list[RefinedShard]) -> SurveyedSky | None:
    """Return the lines and flares, if the facets have found or measured a faint one."""
    shares = np.hstack([each for shard in shards for each in shard.flares])
    return refinement.hosts.sky_with(shares, shards[-1].sightings or {}, shards[-1].measured)


def _outside_sources(
    refinement: ChainRefinement, last: RefinedShard, total: RefinementStatistics, fast: Floats
) -> Sequence[Direction]:
    """Return the sources outside the image, which the old gains measured, as the new ones will.

    Unless both are normalised, they differ in the flux scale and the spectrum that they leave.
    `fast` is the change that all the antennas' log amplitudes share, as [term].
    """
    if refinement.solving.calibration.normalise and not refinement.was_absolute:
        return last.outside
    slow = last.bandpass_change * (not total.spoils_bandpass)
    return [
        following_gains(e, refinement.table.band, fast, refinement.bins, slow) for e in last.outside
    ]
