"""Faint flares on arrays whose dumps hardly overlap in the uv plane.

Cleaning can fit nearly anything that such an array sees, and takes a flare into the model before
any residual shows it. But a sky of few sources cannot. So the survey fits one to the data
themselves, with the gains. See journal/flares-on-few-antennas.md.
"""

import math
from copy import copy
from dataclasses import replace
from functools import partial

import numpy as np
import scipy

from skyfacet.data import linear
from skyfacet.science.calibration.gains.chain import SPECTRUM_TERMS, Floats
from skyfacet.science.calibration.gains.directions import PointSource, SurveyedSky, Transient
from skyfacet.science.calibration.samples import NEAR, Samples
from skyfacet.science.calibration.sources.outside import is_outside
from skyfacet.science.calibration.sources.pursuit import Peak, Pursuit
from skyfacet.science.transients import points as transients
from skyfacet.science.transients import ridges
from skyfacet.science.transients.faint_flares import CLEAR, FEWEST_BINS, LIT
from skyfacet.science.transients.joint_fit import JointFit, Source

_FEWEST_ANTENNAS = 6  # with fewer, some point fits whatever the gains leave of a dump
_MOST_ANTENNAS = {False: 20, True: 40}  # by whether they lie on a line: more need no such fit
_FIRST_SAMPLES, _FIRST_DUMPS = 2**13, 32  # in which the steady sources are first looked for
_MOST_SAMPLES, _MOST_IN_BIN = 2**17, 2**12
_LEAST_FOR_ANTENNA = 3  # samples in a dump
_MOST_ROUNDS, _MOST_SOURCES = 12, 32
_LEARNING_ROUNDS = 3
_PEAKS = 16  # of an image, that are tried
_LIKELY = 5.0  # sigmas, that a source needs to be fitted
_CLEAR_GAIN = 0.1  # of the misfit: no sidelobe that a round's other sources leave removes as much
_LEAST_GAIN = 0.005  # of the misfit: a sky whose best source removes less is not one of few
_ELSEWHERE = 14.0  # the chi squared that a free place gains by chance, once in a thousand times
_MOST_UNEXPLAINED = 0.1  # of the power that a flare adds to its bins


def with_sparse_flares(sky: Pursuit, found: SurveyedSky) -> SurveyedSky:
    """Add any faint flares to what a survey has `found`, in place of its own at those times.

    It is not done beside a line, or a flare that outshines the sky, which no model could take.
    """
    brightest = max(map(sky.flux_of, found.inside), default=0)
    is_faint = all(e.axis == "time" and max(e.fluxes) < brightest for e in found.transients)
    flares, points = find_sparse_flares(sky) if is_faint else ([], [])
    if not flares:
        return found

    def is_inside(point: PointSource) -> bool:
        distances = (math.dist((e.l, e.m), (point.l, point.m)) for e in found.outside)
        is_known = min(distances, default=math.inf) < 2 * sky.image.pixel
        return not (is_known or is_outside(sky.image, point.l, point.m))

    def is_apart(loud: Transient) -> bool:
        return all(e.edges[-1] <= loud.edges[0] or loud.edges[-1] <= e.edges[0] for e in flares)

    varying = *filter(is_apart, found.transients), *flares
    return replace(found, inside=tuple(filter(is_inside, points)), transients=varying)


def find_sparse_flares(sky: Pursuit) -> tuple[list[Transient], list[PointSource]]:
    """Return the flares in a sample of the data and, if there are any, the steady sources."""
    if not _is_sparse(sky.samples):
        return [], []
    times = np.unique(sky.samples["time"])
    some = np.isin(sky.samples["time"], times[:: math.ceil(len(times) / _FIRST_DUMPS)])
    fit = _fit_to(sky, sky.samples.compress(some), _FIRST_SAMPLES, [])
    _grow(fit)
    steady = [each for each in fit.sources if not each.bins]
    sees_more = len(sky.left) > 2 * len(fit.sky.left) or len(times) > len(fit.misfits)
    if not (0 < len(steady) <= _MOST_SOURCES and (sees_more or len(steady) < len(fit.sources))):
        return [], []
    fit = _fit_to(sky, sky.samples, _MOST_SAMPLES, steady)
    fit.improve(20, 1e-2)
    _grow(fit)  # which finds any flare afresh, beside all the steady sky
    if not any(each.bins for each in fit.sources):
        return [], []
    fit.sources = [_with_lit_bins(fit, each) if each.bins else each for each in fit.sources]
    for _ in range(_LEARNING_ROUNDS):
        fit.learn_gain_sizes()
        fit.improve(3, 1e-4)
    for number in [n for n, each in enumerate(fit.sources) if each.bins]:
        _try_on_host(fit, number)
    return _flares_of(fit), [_as_point(fit, e) for e in fit.sources if not e.bins]


def _is_sparse(samples: Samples) -> bool:
    """Return whether the array needs the fit, and the sample has enough of each dump for it."""
    antennas, times = (np.unique(samples[each]) for each in ("antennas", "time"))
    if not FEWEST_BINS <= len(times) <= len(samples) / (_LEAST_FOR_ANTENNA * len(antennas)):
        return False
    on_a_line = ridges.are_parallel(samples[samples["time"] == times[len(times) // 2]])
    return _FEWEST_ANTENNAS <= len(antennas) <= _MOST_ANTENNAS[on_a_line]


def _fit_to(sky: Pursuit, samples: Samples, most: int, sources: list[Source]) -> JointFit:
    """Begin a fit to at most so many of these samples, which its bins of time share evenly."""
    times, order = np.unique(samples["time"]), np.argsort(samples["rank"])
    edges = transients.edges_of(times, count := min(len(times), transients.MAX_BINS))
    bins = scipy.ndimage.value_indices(edges.searchsorted(samples["time"][order]))
    kept = [order[own[: min(most // count, _MOST_IN_BIN)]] for [own] in bins.values()]
    part = Pursuit(samples.take(np.concatenate(kept)), sky.image, sky.band, sky.invert)
    return JointFit(part, edges, sources)


def _grow(fit: JointFit) -> None:
    """Add the source that explains most, while there is one, and drop those that others replace."""
    for _ in range(_MOST_ROUNDS):
        if not (sources := _next_sources(fit)) or len(fit.sources) > _MOST_SOURCES:
            break
        fit.sources += sources
        fit.improve(5, 0.1)
    while any(each.bins for each in fit.sources):
        fit.improve(10, 1e-3)
        pairs = zip(fit.sources, fit.errors(), strict=True)
        sigmas = [np.abs(each.fluxes / error.fluxes).max() for each, error in pairs]
        if min(sigmas) > LIT:
            break
        del fit.sources[np.argmin(sigmas)]


def _next_sources(fit: JointFit) -> list[Source]:
    """Return the flare that would remove most of the misfit, unless steady points remove more."""
    worst, sky = int(fit.misfits.argmax()), fit.sky
    if not (peaks := sky.peaks(NEAR, 0)[:_PEAKS]):
        return []
    gained, steady = _steady_among(fit, _places_of(fit, peaks))
    excess = 2 * len(sky.left) / len(fit.misfits) * (fit.misfits[worst] / fit.variance - 1)
    if steady and (excess < gained or _stands_out(fit.misfits)[worst] < LIT):
        return steady
    for first, stop in (worst, worst + 1), (max(worst - 1, 0), min(worst + 2, len(fit.misfits))):
        if part := transients.part_of(sky, "time", tuple(fit.edges[[first, stop]])):
            peaks += part.peaks(1, 0)[:_PEAKS]
    places = np.vstack([_places_of(fit, peaks), *(each.place for each in fit.sources)])
    fluxes, sigmas = _light_curves(fit, places)
    powers = scipy.ndimage.convolve1d(sigmas.clip(0) ** 2, np.ones(3), mode="constant").max(axis=1)
    peak = int((clear := _stands_out(sigmas[best := powers.argmax()])).argmax())
    is_taken = any(peak in each.bins for each in fit.sources if each.bins)
    if is_taken or powers[best] < gained or min(sigmas[best, peak], clear[peak]) < _LIKELY:
        return steady
    bins = _lit_about(peak, clear)
    return [Source.at(places[best], bins, fluxes[best, bins])]


def _steady_among(fit: JointFit, places: Floats) -> tuple[float, list[Source]]:
    """Return the chi squared that the best place removes, and those that clearly hold a source."""
    whole, chosen, gains = fit.products(places).sum(axis=0), list[int](), [0.0]
    left, floors = whole.copy(), 1e-3 * whole.diagonal()[:-1] + 1e-100
    least = max(_LIKELY**2, _LEAST_GAIN * whole[-1, -1])
    while (powers := left[-1, :-1].clip(0) ** 2 / left.diagonal()[:-1].clip(floors)).max() > least:
        chosen.append(best := int(powers.argmax()))
        gains.append(powers[best])
        left -= np.outer(left[best], left[best]) / max(left[best, best], floors[best])
        least = max(_LIKELY**2, min(gains[1] / 2, _CLEAR_GAIN * left[-1, -1]))
    fluxes = linear.lstsq(whole[np.ix_(chosen, chosen)], whole[-1, chosen])
    return max(gains), [Source.at(places[n], flux=e) for n, e in zip(chosen, fluxes, strict=True)]


def _places_of(fit: JointFit, peaks: list[Peak]) -> Floats:
    return np.array([each[:2] for each in peaks]) / fit.sky.image.pixel


def _light_curves(fit: JointFit, places: Floats) -> tuple[Floats, Floats]:
    """Return what is left at some places, in Jy and in sigmas, as [place, bin]."""
    products = fit.products(places)
    powers, pulls = products.diagonal(0, 1, 2).T[:-1].clip(1e-100), products[:, -1, :-1].T
    return pulls / powers, pulls / np.sqrt(powers)


def _stands_out(values: Floats) -> Floats:
    """Return by how many sigmas of their own scatter some values exceed their median."""
    rises = values - np.median(values)
    return np.asarray(rises / (1.4826 * np.median(np.abs(rises)) or np.inf))


def _lit_about(peak: int, sigmas: Floats) -> range:
    """Return the run of lit bins that has this one, with one more on each side."""
    runs = scipy.ndimage.label((sigmas > LIT) | (np.arange(len(sigmas)) == peak))[0]
    own = np.flatnonzero(runs == runs[peak])
    return range(max(own[0] - 1, 0), min(own[-1] + 2, len(sigmas)))


def _curve_of(fit: JointFit, flare: Source) -> tuple[Floats, Floats, Floats]:
    """Return a fitted flare's Jy in every bin, and in sigmas of the noise and of its scatter."""
    assert flare.bins
    (precisions, pulls), _ = fit.products(flare.place[None]).T
    fluxes = pulls / precisions.clip(1e-100)
    fluxes[flare.bins] += flare.fluxes
    sigmas = fluxes * np.sqrt(precisions.clip(0))
    others = np.delete(sigmas, [each for each in flare.bins if sigmas[each] > LIT])
    scatter = np.sqrt(np.mean(others**2)) if 2 * len(others) >= len(sigmas) else np.inf
    return fluxes, sigmas, sigmas / max(scatter, 1)


def _with_lit_bins(fit: JointFit, flare: Source) -> Source:
    fluxes, _, sigmas = _curve_of(fit, flare)
    bins = _lit_about(int(sigmas.argmax()), sigmas)
    return Source.at(flare.place, bins, fluxes[bins])


def _try_on_host(fit: JointFit, number: int) -> None:
    """Put a flare on the nearest steady source, unless the data refuse that."""
    sources, flare, before = fit.sources.copy(), fit.sources[number], fit.cost()
    places = (each.place for each in sources if not each.bins)
    place = min(places, key=partial(math.dist, flare.place), default=flare.place)
    fit.sources[number] = Source.at(place, flare.bins, flare.fluxes)._replace(is_pinned=True)
    fit.improve(4, 1e-4)
    if fit.cost() > before + _ELSEWHERE * fit.variance:
        fit.sources = sources
        fit.improve(6, 1e-4)


def _flares_of(fit: JointFit) -> list[Transient]:
    """Return the fitted flares that are clear, and explain their bins."""
    found, counts = [], np.histogram(fit.sky.samples["time"], fit.edges)[0]
    excess = 2 * counts * (fit.misfits / fit.variance - 1)
    for each in fit.sources:
        if not (bins := each.bins):
            continue
        _, formal, sigmas = _curve_of(fit, each)
        peak = bins[sigmas[bins].argmax()]
        is_usual = _stands_out(fit.misfits)[peak] < LIT
        is_explained = is_usual or excess[peak] < _MOST_UNEXPLAINED * formal[peak] ** 2
        edges = tuple(fit.edges[bins.start : bins.stop + 1].tolist())
        flare = Transient(*_cosines(fit, each), "time", edges, tuple(each.fluxes.tolist()))
        if not (sigmas[peak] > CLEAR and is_explained):
            continue
        if not ridges.are_parallel(ridges.at_peak(fit.sky, flare)):
            found.append(flare)
        elif _is_no_jet(fit.sky, flare, sigmas[bins]):
            found.append(flare if each.is_pinned else ridges.with_strip(fit.sky, flare))
    return [replace(each, is_settled=True) for each in found]


def _is_no_jet(sky: Pursuit, flare: Transient, sigmas: Floats) -> bool:
    """Return whether a subtracted flare on parallel baselines can be no steady sky.

    As they turn away from a jet, the long ones lose it first. A flare fades on all of them alike.
    """
    sky = copy(sky)
    sky.left = sky.left.copy()
    transients.subtract(sky, flare, -1)

    def is_compact(number: int) -> bool:
        part = transients.part_of(sky, "time", flare.edges[number : number + 2])
        spectrum = flare.fluxes[number] * np.eye(SPECTRUM_TERMS)[0]
        return bool(part and part.is_compact(PointSource(flare.l, flare.m, tuple(spectrum))))

    lit = np.flatnonzero(sigmas > _LIKELY).tolist()
    fades = any(2 * flare.fluxes[each] < max(flare.fluxes) for each in lit)
    return ridges.must_be_a_flare(sky, flare) or (fades and all(map(is_compact, lit)))


def _as_point(fit: JointFit, source: Source) -> PointSource:
    spectrum = np.pad(source.fluxes, (0, SPECTRUM_TERMS - len(source.fluxes)))
    return PointSource(*_cosines(fit, source), tuple(spectrum.tolist()))


def _cosines(fit: JointFit, source: Source) -> tuple[float, float]:
    l, m = (source.place * fit.sky.image.pixel).tolist()
    return l, m
