"""Contributions: the part of a subgrid's image that one facet needs, or the reverse.

Along each axis, a contribution is the spectrum of the subgrid's image under the facet's window.
Both are smooth, so the few bins around the subgrid hold all of it.
"""

from collections.abc import Iterable, Sequence
from functools import lru_cache, partial
from itertools import groupby, zip_longest

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform._native import PrunedTransform, phasors
from skyfacet.transform.layout import (
    FACET_QUANTA,
    Faceting,
    FourierBinRange,
    Subgrid,
    kaiser_bessel_window,
)

Array = NDArray[np.complex128]


def cut_contributions(
    faceting: Faceting, subgrid: Subgrid, image: Array, facets: Sequence[int]
) -> Array:
    """Cut a subgrid's [y, x] image into its contributions to some facets, as [facet, y bin, x bin].

    Facets that are next to each other in the list and in one row share half the work.
    """
    along_y, along_x = (partial(_windowed_transform, faceting, e) for e in (subgrid.y, subgrid.x))
    out = np.empty((len(facets), subgrid.y.bins, subgrid.x.bins), np.complex128)
    strip = np.empty((subgrid.y.bins, image.shape[1]), np.complex128)
    done = 0
    for row, in_row in groupby(facets, lambda facet: facet // faceting.facets_per_axis):
        own = [facet % faceting.facets_per_axis for facet in in_row]
        cuts = [_points_under_facet(column, subgrid.x) for column in own]
        columns = slice(min(cut.start for cut in cuts), max(cut.stop for cut in cuts))
        rows = _points_under_facet(row, subgrid.y)
        along_y(row).to_grid(image[rows, columns].T, strip[:, columns].T)
        for column, cut in zip(own, cuts, strict=True):
            along_x(column).to_grid(strip[:, cut], out[done])
            done += 1
    return out


def rows_under_facets(faceting: Faceting, subgrid: Subgrid, facets: Sequence[int]) -> slice:
    """Return the rows of a subgrid's image outside which `cut_contributions` reads nothing."""
    first, last = (each // faceting.facets_per_axis for each in (min(facets), max(facets)))
    return slice(
        _points_under_facet(first, subgrid.y).start, _points_under_facet(last, subgrid.y).stop
    )


def join_contributions(
    faceting: Faceting, subgrid: Subgrid, contributions: Iterable[Array]
) -> Array:
    """Build a subgrid's image from every facet's contribution: the adjoint of
    `cut_contributions`.
    """
    along_y, along_x = (partial(_windowed_transform, faceting, e) for e in (subgrid.y, subgrid.x))
    height, width = (faceting.covered_quanta * band.order for band in (subgrid.y, subgrid.x))
    image = np.zeros((height, width), np.complex128)
    strip = np.zeros((subgrid.y.bins, width), np.complex128)
    for facet, contribution in zip_longest(range(faceting.facet_count), contributions):
        if facet is None or contribution is None:
            raise ValueError("a subgrid needs one contribution from every facet")
        row, column = divmod(facet, faceting.facets_per_axis)
        own = strip[:, _points_under_facet(column, subgrid.x)]
        along_x(column).to_image(contribution, own, add=True)
        if column == faceting.facets_per_axis - 1:
            along_y(row).to_image(strip.T, image[_points_under_facet(row, subgrid.y)].T, add=True)
            strip.fill(0)
    return image


def _points_under_facet(position: int, band: FourierBinRange) -> slice:
    """Return the points of a subgrid's image that lie under one padded facet, along one axis."""
    first = position * FACET_QUANTA * band.order
    return slice(first, first + band.bins)


def _windowed_transform(
    faceting: Faceting, band: FourierBinRange, position: int
) -> PrunedTransform:
    """Return the windowed FFT from a subgrid's image under one facet to its bins, in order."""
    return _transform_from(faceting.window_bins, band.bins, band.first_bins[position] % band.bins)


@lru_cache(maxsize=512)  # each facet worker asks for the same subgrids
def _transform_from(window_bins: int, bins: int, first_bin: int) -> PrunedTransform:
    phases = phasors(first_bin * np.arange(bins) % bins / bins)
    return PrunedTransform(bins, 0, kaiser_bessel_window(window_bins, bins) / bins * phases)
