"""Which of a direction's sources has flared, and by how many Jy: see `transients.light_curves`."""

import math
from collections.abc import Mapping
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration.gains.chain import Floats, spectra_of, towards
from skyfacet.science.calibration.gains.directions import Direction, SurveyedSky, Transient
from skyfacet.science.calibration.gains.gain_table import ChainTable
from skyfacet.science.calibration.samples import Samples, phasors
from skyfacet.science.calibration.sources.patches import cosines_of
from skyfacet.science.transients.faint_flares import LIT
from skyfacet.science.transients.points import fluxes_of

_COMPACT = 0.8  # of a patch's flux, in its core: the misfit of a larger one turns with the Earth
_CORE_PIXELS = 2.0  # from its brightest point, which is about half a beam

Sightings = dict[str, Floats]
"""For each direction of several sources, a sample's weighted sums of each one's wave times every
other's and then times the residuals, as [source, source + 1, interval]."""


class _Member(NamedTuple):
    """One patch of a direction, at the middle of its core."""

    place: tuple[float, float]  # (l, m)
    flux: float
    is_compact: bool


class FlareHosts:
    """The directions of a solve, as sources that may flare.

    Args:
        table: The gains from which it starts.
        image: That of the model.
        times: [interval, (first, last)], of the solve.
        known: The lines and flares that its pass subtracts.
    """

    def __init__(
        self, table: ChainTable, image: ImageGeometry, times: Floats, known: SurveyedSky | None
    ) -> None:
        self._directions, self._band, self._image = table.directions, table.band, image
        self._known, self._middles = known or SurveyedSky(table.band), times.mean(axis=1)
        self._edges = np.r_[times[0, 0] - 1, (times[1:, 0] + times[:-1, 1]) / 2, times[-1, 1] + 1]
        self._ends = times @ np.array([[0.99, 0.01], [0.01, 0.99]])  # just within each interval
        self._flares = {  # by the direction's number: its name may once have been another's
            number: flare
            for flare in self._known.faint_flares
            for number, each in enumerate(self._directions)
            if not flare.strip and self._is_host(each, flare)
        }

    def subtracted(self, block: range) -> tuple[Floats, NDArray[np.bool_]]:
        """Return their known flares, as [direction, interval] in Jy, and when any other shines."""
        times = self._middles[block]
        fluxes, elsewhere = (
            np.zeros((len(self._directions), len(times))),
            np.zeros(len(times), bool),
        )
        for number, each in self._flares.items():
            fluxes[number] = fluxes_of(each, times)
        for each in self._known.transients:
            if each.axis == "time" and each not in self._flares.values():
                elsewhere |= fluxes_of(each, times) != 0
        return fluxes, elsewhere | any(map(_is_ridge, self._known.transients))

    def sightings(self, residuals: Samples) -> Sightings:
        bins, found = self._edges[1:-1].searchsorted(residuals["time"]), {}

        def sums(values: NDArray) -> NDArray:
            return np.bincount(bins, residuals["weight"] * values, len(self._middles))

        for each in self._directions:
            if len(each.patches) > 1:
                places = [towards(*e.place) for e in self._members(each)]
                waves = [phasors(residuals["uvw"] @ place) for place in places]
                factors = [*waves, residuals["value"]]
                found[each.name] = np.array(
                    [[sums((e * wave.conj()).real) for e in factors] for wave in waves]
                )
        return found

    def sky_with(
        self, shares: Floats, sightings: Sightings, measured: Mapping[Transient, Transient | None]
    ) -> SurveyedSky | None:
        """Add these [direction, interval] shares of their brightness to the known flares.

        Those without a host become what the sample has `measured`.
        It returns None if that changes nothing. A flare whose source is in doubt is left out.
        """
        found, known = {}, self.subtracted(range(len(self._middles)))[0]
        shares = shares * (not any(map(_is_ridge, measured.values())))
        for number in np.flatnonzero(shares.any(axis=1)).tolist():
            host, more = self._directions[number], shares[number]
            if member := self._flaring(number, more, sightings.get(host.name)):
                power = sum(each.flux**2 for each in self._members(host))
                curve = np.pad(known[number] + more * power / member.flux, 1)
                steps = np.flatnonzero(np.diff(curve))
                bins = tuple(self._edges[steps].tolist()), tuple(curve[steps[1:]].tolist())
                found[number] = Transient(*member.place, "time", *bins, has_host=True)
        replaced = [self._flares.get(number) for number in found]
        others = (measured.get(e, e) for e in self._known.transients if e not in replaced)
        sky = replace(self._known, transients=(*filter(None, others), *found.values()))
        return sky if found or measured else None

    def _is_host(self, host: Direction, flare: Transient) -> bool:
        """Return whether a flare lies on a compact source that is more than its own mean."""
        if np.diff(fluxes_of(flare, self._ends)).any():
            return False  # the sample measures it more finely than these intervals could
        least = 0 if flare.has_host else 2 * fluxes_of(flare, self._middles).mean()
        reach, members = _CORE_PIXELS * self._image.pixel, self._members(host)
        near = (each for each in members if math.dist(each.place, (flare.l, flare.m)) < reach)
        return any(each.flux > least and (each.is_compact or flare.has_host) for each in near)

    def _flaring(self, number: int, shares: Floats, sums: Floats | None) -> _Member | None:
        members = self._members(self._directions[number])
        if flare := self._flares.get(number):
            return min(members, key=lambda e: math.dist(e.place, (flare.l, flare.m)), default=None)
        if len(members) > 1 and sums is not None:
            misfits = _misfits(np.array([each.flux for each in members]), shares, sums)
            members = [members[n] for n in np.flatnonzero(misfits < misfits.min() + LIT**2)]
        return members[0] if len(members) == 1 and members[0].is_compact else None

    def _members(self, host: Direction) -> list[_Member]:
        if not (host.patches and host.points):
            return []
        places = np.reshape([(each.l, each.m) for each in host.points], (-1, 2))
        middles = np.array([cosines_of(self._image, *each) for each in host.patches])
        patches = np.linalg.norm(places[:, None] - middles, axis=2).argmin(axis=1)
        fluxes, found = spectra_of(host.points, self._band, np.linspace(*self._band)).mean(1), []
        for own in (fluxes * (patches == each) for each in np.unique(patches)):
            distances = np.linalg.norm(places - places[own.argmax()], axis=1)
            core, flux = own * (distances < _CORE_PIXELS * self._image.pixel), float(own.sum())
            if min(core.sum(), flux) > 0:
                l, m = np.average(places, axis=0, weights=core).tolist()
                found.append(_Member((l, m), flux, core.sum() > _COMPACT * flux))
        return found


def _is_ridge(measured: Transient | None) -> bool:
    """Return whether the sample has taken a flare over, beside which no other is looked for.

    Its ridge may cross any direction, and the model is made shallow for it.
    """
    return not measured or measured.ridge is not None


def _misfits(fluxes: Floats, shares: Floats, sums: Floats) -> Floats:
    """Return the chi squared of a direction's `Sightings`, were each of its sources to have flared.

    The gains may have taken any part of the flare, but from all the sources in proportion.
    On an east-west array the model takes most of the rest, so clear evidence may show less of it.
    """
    weights, seen, overlaps = sums[0, 0], sums[:, -1], sums[:, :-1] @ shares**2
    if not (power := fluxes @ overlaps @ fluxes) > 0:
        return np.zeros(len(fluxes))
    across = np.eye(len(fluxes)) - np.outer(overlaps @ fluxes, fluxes) / power
    expected, seen, present = fluxes @ fluxes / fluxes, across @ seen, weights > 0
    sigma = 1.4826 * np.median(np.abs(seen[:, present]) / np.sqrt(weights[present]), axis=1).max()
    powers, pulls = np.array([np.diag(across @ overlaps), seen @ shares]) / (sigma**2 or 1e-100)
    in_part = (2 * LIT) ** 2 - pulls.clip(0) ** 2 / powers.clip(1e-30)
    return np.minimum(expected**2 * powers - 2 * expected * pulls, in_part)
