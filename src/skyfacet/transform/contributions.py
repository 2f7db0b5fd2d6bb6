"""Contributions: what one subgrid and one facet have to say to each other.

Along each axis, a contribution is the spectrum of the subgrid's image under the facet's window.
Both are smooth, so the few bins around the subgrid hold all of it.
"""

from collections.abc import Sequence
from itertools import groupby

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform.layout import FACET_QUANTA, Band, Lattice, Subgrid

Array = NDArray[np.complex128]


def cut_contributions(
    lattice: Lattice, subgrid: Subgrid, image: Array, facets: Sequence[int]
) -> Array:
    """[facet, y bin, x bin]. Neighbours in the list that share a row share half the work."""
    along_y, along_x = _window(lattice, subgrid.y), _window(lattice, subgrid.x)
    out = np.empty((len(facets), subgrid.y.bins, subgrid.x.bins), np.complex128)
    done = 0
    for row, in_row in groupby(facets, lambda facet: facet // lattice.facets_per_axis):
        cuts = [_under(facet % lattice.facets_per_axis, subgrid.x) for facet in in_row]
        left, right = min(cut.start for cut in cuts), max(cut.stop for cut in cuts)
        strip = image[_under(row, subgrid.y), left:right] * along_y[:, None]
        np.fft.fft(strip, axis=0, out=strip)
        for cut in cuts:
            np.multiply(strip[:, cut.start - left : cut.stop - left], along_x, out=out[done])
            np.fft.fft(out[done], axis=1, out=out[done])
            done += 1
    return out


def join_contributions(lattice: Lattice, subgrid: Subgrid, contributions: Sequence[Array]) -> Array:
    """The subgrid's image from every facet's contribution: the adjoint of `cut_contributions`."""
    if len(contributions) != lattice.facet_count:
        raise ValueError("a subgrid needs one contribution from every facet")
    along_y, along_x = _window(lattice, subgrid.y).conj(), _window(lattice, subgrid.x).conj()
    height, width = (lattice.covered_quanta * band.order for band in (subgrid.y, subgrid.x))
    image = np.zeros((height, width), np.complex128)
    for row in range(lattice.facets_per_axis):
        strip = np.zeros((subgrid.y.bins, width), np.complex128)
        for column in range(lattice.facets_per_axis):
            contribution = contributions[row * lattice.facets_per_axis + column]
            piece = np.fft.ifft(contribution, axis=1, norm="forward")
            piece *= along_x
            strip[:, _under(column, subgrid.x)] += piece
        np.fft.ifft(strip, axis=0, norm="forward", out=strip)
        strip *= along_y[:, None]
        image[_under(row, subgrid.y)] += strip
    return image


def _under(position: int, band: Band) -> slice:
    """The points of a subgrid's image that lie under a padded facet."""
    first = position * FACET_QUANTA * band.order
    return slice(first, first + band.bins)


def _window(lattice: Lattice, band: Band) -> Array:
    """The window, scaled and turned so that an FFT gives the band's bins in order."""
    turns = band.first_bin * np.arange(band.bins) % band.bins / band.bins
    return lattice.window(band.bins) / band.bins * np.exp(-2j * np.pi * turns)
