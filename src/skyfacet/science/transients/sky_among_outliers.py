"""Which outliers are sky: a line or a flare, which no model image can hold.

In one channel or one dump, sky is a fringe that all baselines share, and interference is not. So
the outliers of each bin of time or frequency are tested by their phases, which no loud one can
rule. They must be unlike random ones on the baselines, and unlike those of `transmitters`. A bin
that passes is spared up to the size of its sky, and louder samples in it are still rejected.
One dump of few antennas has too few phases for that, and is judged by its `beats` as well.
See journal/sky-among-outliers.md.
"""

import math
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.science.calibration.gains.chain import Floats, Visibilities, towards
from skyfacet.science.calibration.gains.directions import Axis, PointSource, Spared, Transient
from skyfacet.science.calibration.samples import Indices, Samples, averaged, taken
from skyfacet.science.calibration.sources import _native
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES, Imager, Pursuit
from skyfacet.science.transients.beats import Origin, are_usual_in_row, origin_of
from skyfacet.science.transients.points import AXES, MAX_BINS, PEAKS_TRIED, edges_of
from skyfacet.science.transients.transmitters import (
    LEAST_SHARE,
    evidence,
    evidence_against_transmitter,
    group_numbers,
    is_coherent,
)
from skyfacet.system.threads import side_by_side

_FRUITLESS = 16  # bins of each axis that are imaged and show nothing, before the search ends
_MOST_SEARCHES = 128
_SIGNS = 1, -1  # of a source, since absorption leaves a negative residual
_PEAKS_IN_CELL = 14.0  # sqrt(2 pi) times the height in sigmas, for peaks over two dimensions
_ODDS = 5.0  # of evidence: random phases gain this much once in e^5 = 150 tries, at most
_SLACK = 0.05  # of weak evidence, which can spare no more than this for a lower limit
_HEADROOM = 1.5  # times the loudest sky that the sample shows, which need not be the loudest
_BESIDE = 3  # bins on each side, into which a transmitter's signal may go on
_AS_LOUD = 0.25  # of a bin's limit: fainter outliers beside it are of another signal
_BY_WRONG_GAINS = 0.7  # a mean cosine: even random phases leave a negative fringe of only 2 / pi
_SURVEYED_HEADROOM = 2.0  # times a mean flux, which leaves room for the noise and wrong gains


class Findings(NamedTuple):
    """What a sample of outliers holds."""

    spared: tuple[Spared, ...]
    fluxes: Floats  # [sample], Jy towards the source that it is of, or 0 if it is no sky
    is_in_doubt: bool = False  # some of what is spared may be a transmitter's
    may_lack_flare: bool = False  # a burst is left out, as it is only likelier to be a transmitter


class Circumstances(NamedTuple):
    """What is known of the data and the model from which some outliers came."""

    antennas: int = 0  # that have data, or 0 if that is not known
    coherence: float = 1.0  # of the solved gains, whose errors a burst's own dump may have kept
    dump_seconds: float = math.inf  # the usual time from one dump to the next
    model_has_them: bool = False  # it was fitted to the outliers, so beats would vouch for any
    judged: Sequence[Spared] | None = None  # with a better model, whose verdicts on bursts stand


_NOTHING_KNOWN = Circumstances()


def find_sky(
    outliers: Samples,
    image: ImageGeometry,
    invert: Imager,
    surveyed: Sequence[Transient] = (),
    given: Circumstances = _NOTHING_KNOWN,
) -> Findings:
    """Find the bins of time and frequency whose outliers are sky.

    Args:
        outliers: A sample of them, with their whole residuals in Jy, and the model in their runs.
        image: Within which sky is looked for.
        invert: Makes a rough image.
        surveyed: The lines and flares that have been subtracted. What they leave is spared anyway.
        given: What else is known.
    """
    known = [
        Spared(each.axis, each.edges, tuple(_SURVEYED_HEADROOM * abs(f) for f in each.fluxes))
        for each in surveyed
    ]
    known += [each for each in given.judged or () if each.axis == "time"]
    if len(outliers) < FEWEST_SAMPLES:
        return Findings(tuple(known), np.zeros(len(outliers)))
    search = _Search(outliers, image, invert, given)
    for each in surveyed:
        search.spare(search.wave(each.l, each.m))
    search.run(judges_bursts=given.judged is None)
    spared = *known, *search.spared
    return Findings(spared, search.fluxes, search.is_in_doubt, search.may_lack_flare)


def noise_of(outliers: Samples, rate: float) -> float:
    """Return the rms that outliers give an image near its middle, times its sum of weights.

    A burst's channels add up there, and so do a steady transmitter's dumps. So they may be far
    noisier than as many separate samples.

    Args:
        outliers: A sample of them, with their imaging weights.
        rate: The chance that each had of being in it.
    """
    if not len(outliers):
        return 0.0
    terms = outliers["weight"] * outliers["value"]
    alone = np.sum(np.abs(terms) ** 2)
    together = max(
        sum(np.sum(np.bincount(groups, part) ** 2) for part in (terms.real, terms.imag))
        for groups in (_rows(outliers), group_numbers(*outliers["antennas"].T))
    )
    return math.sqrt((alone / rate + max(together - alone, 0) / rate**2) / 2)


class _Bins:
    """The outliers along one axis. `members` lists those of each bin, the smallest first."""

    def __init__(self, outliers: Samples, rows: NDArray[np.intp], axis: Axis) -> None:
        distinct = np.unique(outliers[axis])
        self.axis: Axis = axis
        self.edges = tuple(edges_of(distinct, min(len(distinct), MAX_BINS)).tolist())
        numbers = np.searchsorted(self.edges, outliers[axis]) - 1
        order = np.lexsort((np.abs(outliers["value"]), numbers))
        self.members = np.split(order, np.flatnonzero(np.diff(numbers[order])) + 1)
        # A burst may have one phase in all its channels, so a row counts only once in a bin.
        rows = group_numbers(numbers, rows)
        redundant = np.zeros(rows.max() + 1)
        np.maximum.at(redundant, rows, _sizes(group_numbers(rows, outliers["frequency"])))
        lengths = _sizes(rows) / redundant[rows]
        usual = np.array([np.median(lengths[own]) for own in self.members])
        self.votes = 1 / np.maximum(lengths, usual[numbers])  # a stray sample is no whole row


class _Search:
    def __init__(
        self, outliers: Samples, image: ImageGeometry, invert: Imager, given: Circumstances
    ) -> None:
        self._given = given
        self.spared: list[Spared] = []
        self.fluxes, self.is_in_doubt, self.may_lack_flare = np.zeros(len(outliers)), False, False
        self._outliers, self._image, self._invert = outliers, image, invert
        self._sizes, self._phases = np.abs(outliers["value"]), np.sign(outliers["value"])
        self._uvw, rows = np.asfortranarray(outliers["uvw"]), _rows(outliers)
        self._axes = side_by_side(partial(_Bins, outliers, rows), AXES)
        self._left = np.ones(len(outliers), bool)
        self._weak_evidence = np.zeros(len(outliers))  # of a fringe that a transmitter may show
        self._ahead: dict[bytes, list[tuple[int, PointSource]]] = {}  # by the samples searched

    def run(self, judges_bursts: bool) -> None:
        """Image the bins that have the most outliers, and spare whatever sky they show."""
        for bins in self._axes:
            tries = 1
            fullest = np.argsort([-len(each) for each in bins.members], kind="stable")
            for place, number in enumerate(fullest := fullest[:_MOST_SEARCHES]):
                own, certain = bins.members[number], fullest[place : place + 1 + _FRUITLESS - tries]
                around = bins.members[max(number - _BESIDE, 0) : number + _BESIDE + 1]
                others = np.setdiff1d(np.concatenate(around), own)
                beside = self._near_in_time(own, others) if bins.axis == "time" else others
                # By chance / tries^2, all the tries together are hardly likelier than the first.
                chances = len(_SIGNS) * len(AXES) * tries**2 * self._places(own)
                for sign, point in self._points_in([bins.members[each] for each in certain]):
                    wave = sign * self.wave(point.l, point.m)
                    limit = self._limit(bins, own, wave, chances, beside)
                    if limit and (sign > 0 or self._is_absorption(own, wave, limit)):
                        self.spare(wave)
                if judges_bursts and bins.axis == "time" and self._left[own].all():
                    self._judge_burst(bins, int(number), others)
                tries += bool(self._left[own].all())
                if tries > _FRUITLESS:
                    break

    def wave(self, l: float, m: float) -> Visibilities:
        return _native.wave(self._uvw, towards(l, m))

    def spare(self, wave: Visibilities) -> None:
        """Spare every bin that shows this fringe, along the axis of which that takes the least."""
        while passed := self._passed(wave):
            bins, limits = min(passed, key=lambda each: np.mean(each[1] > 0))
            self.spared.append(Spared(bins.axis, bins.edges, tuple(limits.tolist())))
            for own, limit in zip(bins.members, limits, strict=True):
                sky = own[self._left[own] & (self._sizes[own] < limit)]
                self.fluxes[sky] = (self._outliers["value"][sky] * wave[sky].conj()).real
                self._left[sky] = False

    def _passed(self, wave: Visibilities) -> list[tuple[_Bins, Floats]]:
        """List the axes on which some bins show this fringe, with each bin's limit in Jy, or 0."""
        passed = []
        for bins in self._axes:
            count = len(bins.members)
            limits = np.array(
                [self._limit(bins, own, wave, count, own[:0]) for own in bins.members]
            )
            if limits.any():
                passed.append((bins, limits))
        return passed

    def _limit(
        self, bins: _Bins, own: Indices, wave: Visibilities, chances: float, beside: Indices
    ) -> float:
        """Return the size in Jy up to which a bin's outliers are this fringe, or 0 if none is.

        Args:
            bins: Those of one axis.
            own: The bin's outliers.
            wave: The fringe.
            chances: How often interference has had the chance to pass this test.
            beside: Outliers of the next bins. Those that are about as loud must have it too.
        """
        if not len(own := own[self._left[own]]):
            return 0.0
        cosines, votes = (self._phases[own] * wave[own].conj()).real, bins.votes[own]
        found = evidence(np.cumsum(votes * cosines), np.cumsum(votes))
        # Of equal bursts, the smallest are those that oppose some faint sky. So all must count.
        limits = _HEADROOM * self._sizes[own]
        found = np.minimum(found, found[self._sizes[own].searchsorted(limits, "right") - 1])
        # A few louder ones may agree with the sky by chance, which must not raise the limit.
        enough = np.argmax(found >= found.max() - min(_ODDS, _SLACK * abs(found.max())))
        limit, needed = float(limits[enough]), math.log(chances) + _ODDS
        if found[enough] <= needed:
            return 0.0
        own = np.r_[own, beside[self._left[beside] & (self._sizes[beside] > _AS_LOUD * limit)]]
        own = own[self._sizes[own] < limit]
        against = evidence_against_transmitter(self._outliers[own], self._phases[own], wave[own])
        if against <= needed:
            self._weak_evidence[own] = np.maximum(self._weak_evidence[own], against)
        return limit if against > needed else 0.0

    def _near_in_time(self, own: Indices, others: Indices) -> Indices:
        """Return those that may be of the same burst, since the next bin can be hours away."""
        times = self._outliers["time"]
        first, last = times[own].min(), times[own].max()
        gaps = np.maximum(first - times[others], times[others] - last)
        return others[gaps < (_BESIDE + 0.5) * (last - first + self._given.dump_seconds)]

    def _judge_burst(self, bins: _Bins, number: int, others: Indices) -> None:
        """Spare a short burst if its beats show a flare, or else if one is the likelier cause.

        The `others` are the outliers of the next bins that have any.
        """
        own = bins.members[number]
        own = own[are_usual_in_row(self._outliers[own], self._sizes[own])]
        if len(own) < FEWEST_SAMPLES:
            return
        found = self._weak_evidence[own].max()
        others = others[self._sizes[others] > _AS_LOUD * np.median(self._sizes[own])]
        most = ((_BESIDE if found else 1) - 0.5) * len(own)
        if len(self._near_in_time(own, others)) >= most:
            return
        counts = np.bincount(self._outliers["antennas"][own].ravel())
        if counts.sum() ** 2 / (counts @ counts) <= self._given.antennas / 2:
            return  # most antennas have only strays, and would have seen a flare
        part = self._pursuit(averaged(self._outliers[own]))
        peak = next(((each.l, each.m) for each in part.peaks(1, 0)), (0.0, 0.0))
        origin, _ = origin_of(part, part.samples["run"]["model"], peak)
        if origin is not Origin.SKY or self._given.model_has_them:
            cosine = (np.sign(part.left) * part.wave(*peak).conj()).real.mean()
            fits = origin in (Origin.SKY, Origin.EITHER)
            if not (fits and cosine > LEAST_SHARE):
                own = own[self._weak_evidence[own] > 0]
            if not len(own):
                return
            # The best of so many places has about this much evidence in any transmitter.
            odds = found - math.log(self._places(own))
            is_likely = odds > (0 if fits else _ODDS / 2)
            is_usual = is_coherent(part.samples, cosine, self._given.coherence)
            if origin is not Origin.TRANSMITTER:
                is_likely |= is_usual
            elif not (odds > 0 or is_usual):
                return  # it is not even like a flare under an ionosphere of its own
            if not is_likely or len(others) >= most:  # as a transmitter is likelier to recur
                self.may_lack_flare = True
                return
            self.is_in_doubt = True
        limit = _HEADROOM * float(self._sizes[own].max())
        self.spared.append(Spared("time", bins.edges[number : number + 2], (limit,)))
        self.fluxes[own], self._left[own] = self._sizes[own], False

    def _pursuit(self, part: Samples) -> Pursuit:
        band = part["frequency"].min(), 2 * part["frequency"].max()  # no spectrum is used
        return Pursuit(part, self._image, band, self._invert)

    def _is_absorption(self, own: Indices, wave: Visibilities, limit: float) -> bool:
        """Return whether a negative fringe is most of some outliers, as wrong gains' is not.

        Interference can leave a dump with no good gains, and so dim the model's sources there.
        """
        own = own[self._left[own] & (self._sizes[own] < limit)]
        return bool((self._phases[own] * wave[own].conj()).real.mean() > _BY_WRONG_GAINS)

    def _places(self, own: NDArray[np.intp]) -> float:
        """Return how many places of the image these samples tell apart. A fan beam has few.

        That is about the number of peaks of their noise near the heights that matter (Rice).
        """
        cells = self._outliers["uvw"][own, :2] * self._image.size * self._image.pixel
        least, most = np.linalg.eigvalsh(cells.T @ cells / len(cells)).clip(0) ** 0.5
        return float((1 + most) * (1 + _PEAKS_IN_CELL * least))

    def _points_in(self, bins: list[Indices]) -> list[tuple[int, PointSource]]:
        """Return the `_highest_points` of what is left in the first of some bins.

        The others are searched at the same time, and again only if some of them have been spared.
        """
        keys = [own[self._left[own]].tobytes() for own in bins]
        if keys[0] not in self._ahead:
            keys = [each for each in dict.fromkeys(keys) if each not in self._ahead]
            members = (np.frombuffer(each, bins[0].dtype) for each in keys)
            found = side_by_side(lambda own: list(self._highest_points(own)), members)
            self._ahead.update(zip(keys, found, strict=True))
        return self._ahead.pop(keys[0])

    def _highest_points(self, own: Indices) -> Iterator[tuple[int, PointSource]]:
        """Yield the signs and points of some outliers' highest peaks, one of each sign."""
        images: dict[ImageGeometry, NDArray[np.floating]] = {}  # of the positive sign

        def invert(
            uvw: Floats, left: Visibilities, weights: Floats, image: ImageGeometry
        ) -> Floats:
            if image not in images:
                images[image] = self._invert(uvw, sign * left, weights, image)
            return np.asarray(sign * images[image])

        for sign in _SIGNS * (len(own) >= FEWEST_SAMPLES):
            part = taken(self._outliers, own)
            part["value"], part["weight"] = sign * self._phases[own], 1
            sky = self._pursuit(part)
            sky.invert = invert
            points = (sky.fit(e.l, e.m, e.pixel) for e in sky.peaks(1, 0)[:PEAKS_TRIED])
            if point := max(filter(None, points), key=sky.flux_of, default=None):
                yield sign, point


def _rows(outliers: Samples) -> NDArray[np.intp]:
    """Number the samples' rows. The redundant baselines of one dump share a number."""
    metres = outliers["uvw"][:, :2] * (SPEED_OF_LIGHT / outliers["frequency"])[:, None]
    return group_numbers(outliers["time"], *np.round(metres, 3).T)


def _sizes(groups: NDArray[np.intp]) -> NDArray[np.intp]:
    return np.bincount(groups)[groups]
