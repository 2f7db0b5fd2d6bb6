"""The survey that precedes self-calibration, for sky that no model image can hold.

That is bright sources outside the image, lines and flares. See docs/selfcal.md.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.science.calibration.gains.chain import Visibilities, spectra_of, towards
from skyfacet.science.calibration.gains.directions import (
    Direction,
    PointSource,
    SurveyedSky,
    Transient,
)
from skyfacet.science.calibration.samples import NEAR, phasors
from skyfacet.science.calibration.sources.outside import (
    ROUNDS,
    Search,
    is_off_the_last_pixels,
    is_outside,
)
from skyfacet.science.calibration.sources.pursuit import Pursuit
from skyfacet.science.transients import points as transients
from skyfacet.transform.sub_bands import band_sums_of

_LEAST_SOURCE = {False: 0.2, True: 0.05}
"""The shares of the sky's brightness that errors of gain may scatter into a false source, by
whether the phases have been corrected."""

_SAME_PLACE = 2.0  # pixels, which are about half a beam

_ABOVE_WHAT_IS_LEFT = 4.0
"""A finding must be this many times the highest peak that all the points leave, or it may belong to
sky that they lack. On sparse east-west arrays false ones had 2, and true ones over 9."""


def survey(
    sky: Pursuit,
    is_corrected: bool,
    earlier: Sequence[Direction] | None = (),
    is_modelled: Callable[[PointSource], bool] = lambda _: False,
) -> SurveyedSky:
    """Survey a sample of the data. The points inside are listed only beside other findings.

    Gains hide how uncertain a place is. So given the sources of an `earlier` survey, a point at the
    edge counts as outside only if it is one of them. With None, this sample decides, for any
    that the user's model lacks.
    """

    def at_edge(point: PointSource) -> bool:
        if earlier is None:
            return is_off_the_last_pixels(sky, point) and not is_modelled(point)
        places = ((e.l, e.m) for e in earlier if not is_outside(sky.image, e.l, e.m))
        return any(math.dist(each, (point.l, point.m)) < sky.image.pixel for each in places)

    search = Search(sky, _LEAST_SOURCE[is_corrected], at_edge=at_edge)
    loud = transients.are_loud(sky)
    _subtract_steady_points(sky, search, loud)
    if not loud.any() and (bared := transients.are_loud(sky)).any():  # by the brightest points
        _subtract_steady_points(sky, search, bared)
    varying = transients.find_transients(sky, is_corrected)
    if not (varying or search.outside):
        return SurveyedSky(sky.band)
    sky.ignore(False)
    search.refit()
    least = _ABOVE_WHAT_IS_LEFT * max((each.height for each in sky.peaks(NEAR, 0)), default=0)
    return SurveyedSky(
        sky.band,
        tuple(each for each in search.sources() if sky.flux_of(each.points[0]) > least),
        tuple(each for each in search.others if not is_outside(sky.image, each.l, each.m)),
        tuple(each for each in varying if max(each.fluxes) > least),
    )


def without_made_flares(sky: SurveyedSky, uncorrected: SurveyedSky, pixel: float) -> SurveyedSky:
    """Leave out any loud flare on a steady source that only the corrected data have.

    Gains can turn a transmitter's phases into those of the model's brightest source. A true flare
    that outshines its source shows without them.
    """

    def is_made(each: Transient) -> bool:
        spans = (e.edges for e in uncorrected.transients if e.axis == "time")
        was_seen = any(span[0] < each.edges[-1] and each.edges[0] < span[-1] for span in spans)
        distances = (math.dist((e.l, e.m), (each.l, each.m)) for e in uncorrected.inside)
        has_host = min(distances, default=math.inf) < _SAME_PLACE * pixel
        return each in sky.loud_flares and has_host and not was_seen

    return replace(sky, transients=tuple(each for each in sky.transients if not is_made(each)))


def _subtract_steady_points(sky: Pursuit, search: Search, loud: NDArray[np.bool_]) -> None:
    """Search without the `loud` samples. If there are any, a finding needs all the steady sky."""
    sky.ignore(loud)
    for _ in range(ROUNDS):
        if not search.go_deeper(thorough=bool(loud.any() or search.outside)):
            break
        search.refit()


def weighted_fluxes(
    sky: SurveyedSky, chunk: Chunk, edges: Sequence[float], pixel: float
) -> NDArray[np.float64]:
    """Sum a chunk's weights times each transient's flux, as [transient, sub-band].

    The other arguments are as for `band_sums_of`.
    """
    sums = np.zeros((len(sky.transients), len(edges) - 1))
    for own, each in zip(sums, sky.transients, strict=True):
        if (fluxes := _fluxes_in(chunk.sampling, each)).any():
            own += band_sums_of(replace(chunk, weights=chunk.weights * fluxes), edges, pixel)[:, 0]
    return sums


def _fluxes_in(sampling: Sampling, transient: Transient) -> NDArray[np.float32]:
    """Return a flare's fluxes as [row, 1], or a line's as [1, channel], in Jy."""
    assert sampling.times is not None
    values = sampling.times[:, None] if transient.axis == "time" else sampling.frequencies[None]
    return transients.fluxes_of(transient, values)


def visibilities_of(sky: SurveyedSky, sampling: Sampling, steady: bool) -> Visibilities:
    """Return the [row, channel] visibilities of a sky's transients, and of its `steady` points."""
    out, frequencies = np.zeros(sampling.shape, np.complex64), sampling.frequencies

    def add(source: PointSource | Transient, fluxes: np.ndarray) -> None:
        """Add a source whose fluxes are [row, 1] or [1, channel], channel by channel."""
        paths = sampling.uvw @ towards(source.l, source.m) / SPEED_OF_LIGHT
        fluxes = np.broadcast_to(fluxes, out.shape)
        for channel in np.flatnonzero(fluxes.any(axis=0)):
            out[:, channel] += fluxes[:, channel] * phasors(paths * frequencies[channel])

    for each in sky.transients:
        add(each, _fluxes_in(sampling, each))
    for point in (*sky.inside, *(each.points[0] for each in sky.outside)) * steady:
        add(point, spectra_of([point], sky.band, frequencies))
    return out
