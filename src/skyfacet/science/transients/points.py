"""Lines and flares: points that shine only in some channels or at some times.

No model image holds one, so gains that were solved without it would absorb it. Each shows as a run
of times or channels in which most of a sample is louder than usual, and which one point explains.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import replace
from functools import partial

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import Floats, Visibilities, lie_in_a_line
from skyfacet.science.calibration.gains.directions import Axis, PointSource, Transient
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES, Pursuit
from skyfacet.science.transients.beats import Origin, origin_of
from skyfacet.science.transients.closure import has_few_gains, placed_by_closure
from skyfacet.science.transients.strips import strip_of
from skyfacet.science.transients.transmitters import (
    coherence_of,
    evidence_against_transmitter,
    is_coherent,
)

AXES: tuple[Axis, ...] = "time", "frequency"
MAX_BINS = 512
_MAX_RUNS = 3  # that are tried along each axis, in one search
_LOUDER, _LOUDER_SIGMAS = 1.1, 5.0  # times the usual median, and that median's own noise
_MEDIAN_NOISE = 0.72  # relative, of the median size of one complex Gaussian
PEAKS_TRIED = 4  # since the sidelobes of a snapshot are high
AS_HIGH = 0.8  # of the highest peak: errors can lift such a sidelobe above its source
_MAX_UNEXPLAINED = 0.7  # of a run's excess power: errors of 30 degrees alone leave 0.4
_LEAST = {False: 0.8, True: 0.3}
"""The shares of the data's usual amplitude that errors of gain may scatter into a false finding, by
whether errors of phase are ruled out. A single dump averages few of them away."""

_COHERENT = 0.5  # of the highest peak, at a flare's true place: errors of 30 degrees leave 0.75
_WORSE_PHASES = 2.5  # times the variance of the steady sky's: true lines had up to 1
_MOST_COMPARED = 2**15  # samples of the steady sky, whose phases are fitted
_MANY_ANTENNAS = 20  # whose phases alone show that a flare is no transmitter
_TELLING_SHARE = 0.1  # of its peak: a fainter bin may hold only errors, and cannot tell its place
STEADY_SHARE = 0.5  # of its flux, that samples beside a run may see: flares had 0, and jets 2
ABOVE_STEADY = 2.0  # times a steady source in the same place: less may be a jump of all the gains


def are_loud(sky: Pursuit) -> NDArray[np.bool_]:
    """Return which samples lie in a run of times or channels that may hold a line or a flare."""
    loud = np.zeros(len(sky.left), bool)
    for axis in AXES:
        for edges in _loud_runs(sky, axis):
            loud |= _within(sky, axis, edges)
    return loud


def find_transients(sky: Pursuit, is_corrected: bool) -> list[Transient]:
    """Find and subtract the lines and flares, in data whose phases may have been corrected."""
    runs = ((axis, edges) for axis in AXES for edges in _loud_runs(sky, axis))
    tried = (_fit(sky, axis, edges, is_corrected) for axis, edges in runs)
    return [each for each in tried if each]


def edges_of(distinct: Floats, count: int) -> Floats:
    """Return the edges of so many bins, which share some ascending times or frequencies evenly."""
    if len(distinct) == 1:
        return distinct + np.array([-0.5, 0.5])
    padded = np.pad(distinct, 1, "reflect", reflect_type="odd")
    return (padded[1:] + padded[:-1])[np.arange(count + 1) * len(distinct) // count] / 2


def subtract(sky: Pursuit, transient: Transient, sign: int = 1) -> None:
    fluxes = fluxes_of(transient, sky.samples[transient.axis])
    sky.left -= sign * fluxes * sky.wave(transient.l, transient.m)


def refit(sky: Pursuit, transient: Transient) -> Transient:
    """Fit the place and fluxes of a transient that has been subtracted from a sample again."""
    subtract(sky, transient, -1)
    part = part_of(sky, transient.axis, transient.edges)
    point = part and part.fit(transient.l, transient.m, sky.image.pixel)
    if part and point:
        transient = measured(part, replace(transient, l=point.l, m=point.m))
    subtract(sky, transient)
    return transient


def fluxes_of(transient: Transient, values: Floats) -> NDArray[np.float32]:
    """Return a transient's flux in Jy at some times or frequencies, whichever it varies with."""
    fluxes = np.array([0, *transient.fluxes, 0], np.float32)
    return fluxes.take(np.searchsorted(transient.edges, values))


def share_of_power(flares: Sequence[Transient], times: Floats, steady: float) -> Floats:
    """Return the share of the flares' power at some times that exceeds a `steady` one, in Jy^2.

    It is 0 for fainter flares, and until a solve has measured that power.
    """
    power = sum((fluxes_of(each, times) ** 2 for each in flares), np.zeros(len(times)))
    return np.asarray(1 - steady / power.clip(steady) if steady else 0 * power, float)


def _loud_runs(sky: Pursuit, axis: Axis) -> Iterator[tuple[float, ...]]:
    """Yield the edges of the bins of each run whose median is high, the loudest first."""
    distinct = np.unique(sky.samples[axis])
    count = min(len(distinct), MAX_BINS, len(sky.left) // FEWEST_SAMPLES)
    if count < 3:
        return
    edges = edges_of(distinct, count)
    bins = edges.searchsorted(sky.samples[axis]) - 1
    sizes, members = sky.sizes(), scipy.ndimage.value_indices(bins)
    medians = np.array([np.median(sizes[members[each]]) for each in range(count)])
    least = _LOUDER + _LOUDER_SIGMAS * _MEDIAN_NOISE / np.sqrt(np.bincount(bins))
    runs = scipy.ndimage.find_objects(scipy.ndimage.label(medians > least * np.median(medians))[0])
    for (run,) in sorted(runs, key=lambda each: -medians[each].max())[:_MAX_RUNS]:
        yield tuple(edges[run.start : run.stop + 1].tolist())


def _fit(
    sky: Pursuit, axis: Axis, edges: tuple[float, ...], is_corrected: bool
) -> Transient | None:
    """Subtract the point that best explains a loud run of bins, if it explains most of it."""
    part = part_of(sky, axis, edges)
    if not part:
        return None
    peaks = part.peaks(1, 0)[:PEAKS_TRIED]
    fitted = (part.fit(each.l, each.m, each.pixel) for each in peaks)
    others = ~_within(sky, axis, edges)
    data = sky.samples["value"][~others]
    point = min(filter(None, fitted), key=partial(_misfit, part, data), default=None)
    if not point:
        return None
    origin, place = Origin.UNKNOWN, (point.l, point.m)
    if axis == "time":
        origin, place = origin_of(part, data - part.left, place)
    # Only on parallel baselines can steady extended emission make a whole dump loud.
    if origin is not Origin.SKY or _has_fan_beam(part):
        point = point if part.is_compact(point) else None
    elif place != (point.l, point.m):
        point = part.fit(*place, sky.image.pixel)
    # A point is a poor model of a resolved flare, which many antennas keep among their outliers.
    are_many = len(np.unique(part.samples["antennas"])) >= _MANY_ANTENNAS
    if not point or (are_many and not part.is_compact(point)):
        return None
    is_open = origin is not Origin.SKY and (axis == "time" or not is_corrected)
    is_suspect = origin is Origin.TRANSMITTER or (
        is_open and _has_worse_phases(sky, axis, others, part, point)
    )
    if is_suspect and _may_be_by_chance(part, point):
        return None
    share = _LEAST[is_corrected or _shows_in_power(part, data, point)]
    least = share * float(np.median(np.abs(sky.samples["value"])))
    found = measured(part, Transient(point.l, point.m, axis, edges, ()))
    seen = (sky.samples["value"] * sky.wave(point.l, point.m).conj()).real
    usual, before = np.median(sky.sizes()[others]) ** 2, np.median(part.sizes()) ** 2
    subtract(part, found)
    is_explained = np.median(part.sizes()) ** 2 - usual < _MAX_UNEXPLAINED * (before - usual)
    is_explained |= origin is Origin.SKY  # however wrong its gains are
    least = max(least, ABOVE_STEADY * float(np.median(seen[others])))
    if not (is_explained and min(part.flux_of(point), np.median(seen[~others])) > least):
        if origin is not Origin.SKY:
            return None
        # A spell of bad phases about a flare is loud too, but has none of its flux.
        lit = np.flatnonzero(np.abs(found.fluxes) >= _TELLING_SHARE * np.abs(found.fluxes).max())
        fewer = edges[lit[0] : lit[-1] + 2]
        return _fit(sky, axis, fewer, is_corrected) if fewer != edges else None
    if len(shares := shares_beside(sky, found)) and np.median(shares) > STEADY_SHARE:
        return None
    has_rival = len(peaks) > 1 and peaks[1].height > AS_HIGH * peaks[0].height
    if axis == "time" and (has_rival or has_few_gains(part.samples)):
        subtract(part, found, -1)
        point = placed_by_closure(part, data, point, is_corrected)
        moved = measured(part, replace(found, l=point.l, m=point.m))
        found = moved if sum(moved.fluxes) > _COHERENT * sum(found.fluxes) else found
        subtract(part, found)
    subtract(sky, found)
    fluxes = fluxes_of(found, part.samples[axis])
    part.ignore(fluxes < _TELLING_SHARE * fluxes.max())
    return replace(found, is_loud=True, strip=strip_of(sky, part, found, part.flux_of(point)))


def _has_fan_beam(part: Pursuit) -> bool:
    times = part.samples["time"]
    return bool(lie_in_a_line(part.samples["uvw"][times == times[-1], :2]))


def _has_worse_phases(
    sky: Pursuit, axis: Axis, others: NDArray[np.bool_], part: Pursuit, point: PointSource
) -> bool:
    """Return whether a point's phases scatter more than those of the `others`."""
    own = coherence_of(part.samples, part.left, part.wave(point.l, point.m))
    if axis == "time":  # a flare may have worse weather than they
        some = np.flatnonzero(others)[np.argsort(sky.samples["time"][others])[:_MOST_COMPARED]]
        data = sky.samples["value"][some]
        usual = coherence_of(sky.samples[some], data, np.sign(data - sky.left[some]))
        return not is_coherent(part.samples, own, usual)
    data = sky.samples["value"][others]
    steady = max(float(np.sign(data * (data - sky.left[others]).conj()).real.mean()), 0)
    return bool(own < steady**_WORSE_PHASES)


def _may_be_by_chance(part: Pursuit, point: PointSource) -> bool:
    """Return whether the best peak of a transmitter could fit some samples as well as a point."""
    found = evidence_against_transmitter(part.samples, part.left, part.wave(point.l, point.m))
    return found < 2 * math.log(part.image.size / 2)


def _misfit(part: Pursuit, data: Visibilities, point: PointSource) -> float:
    """Return how badly a point and the steady sky fit a run's `data`, by Gaussian likelihood.

    Errors of phase can raise a snapshot's sidelobe above its source. But they leave the amplitudes,
    in which the source beats with the steady sky, so those have a variance of their own.
    The phases' misfit is on the data's scale. On the model's, any faint peak would seem to fit.
    """
    model = data - part.left + part.flux_of(point) * part.wave(point.l, point.m)
    along = np.abs(data) - np.abs(model)
    across = np.abs(data) ** 2 * (1 - np.cos(np.angle(data * model.conj())))
    along -= np.average(along, weights=part.weights)  # the errors have dimmed the model
    return float((part.weights @ along**2) * (part.weights @ across))


def _shows_in_power(part: Pursuit, data: Visibilities, point: PointSource) -> bool:
    """Return whether a run's power, which no phase changes, has a point's beats with the sky."""
    steady = data - part.left
    whole = steady + part.flux_of(point) * part.wave(point.l, point.m)
    misfits = [np.abs(data) ** 2 - np.abs(each) ** 2 for each in (steady, whole)]
    without, with_it = np.cov(misfits, aweights=part.weights).diagonal()
    return bool(with_it < without)


def shares_beside(sky: Pursuit, found: Transient) -> NDArray[np.float32]:
    """Return the share of a transient that is seen next to each of its samples in the uv plane.

    An east-west array sees a jet only while it looks along it, as if a point had flared. But steady
    sky within the image changes little in half a uv cell, whenever that is sampled.
    """
    fluxes, seen = fluxes_of(found, sky.samples[found.axis]), sky.seen_at(found.l, found.m)
    cells = sky.samples["uvw"][:, :2] * sky.image.size * sky.image.pixel
    own, others = np.flatnonzero(fluxes > fluxes.max() / 2), np.flatnonzero(fluxes == 0)
    distances, nearest = scipy.spatial.KDTree(cells[others]).query(
        cells[own], distance_upper_bound=0.5
    )
    near = np.isfinite(distances)
    return 1 - (seen[own[near]] - seen[others[nearest[near]]]) / fluxes[own[near]]


def _within(sky: Pursuit, axis: Axis, edges: tuple[float, ...]) -> NDArray[np.bool_]:
    return np.asarray((edges[0] < sky.samples[axis]) & (sky.samples[axis] <= edges[-1]))


def part_of(sky: Pursuit, axis: Axis, edges: tuple[float, ...]) -> Pursuit | None:
    own = _within(sky, axis, edges)
    part = sky.samples[own]
    part["value"] = sky.left[own]
    return Pursuit(part, sky.image, sky.band, sky.invert) if len(part) >= FEWEST_SAMPLES else None


def measured(part: Pursuit, transient: Transient) -> Transient:
    """Give a transient the flux that each of its bins has left towards it."""
    edges, seen = transient.edges, part.seen_at(transient.l, transient.m)
    bins = np.searchsorted(edges[1:-1], part.samples[transient.axis])
    sums, weights = (np.bincount(bins, part.weights * each, len(edges) - 1) for each in (seen, 1))
    return replace(transient, fluxes=tuple((sums / weights.clip(1e-300)).tolist()))
