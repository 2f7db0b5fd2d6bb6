"""Listing a model's largest pixels, as the sky that screens act on. See `screens.sky`.

A solve lists the model that it was made against, for whatever uses its gains. A round of cleaning
may list its new model too, so that the next solve need not work through the one before.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import replace
from typing import NamedTuple

from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.data.spectra import TaylorTerms
from skyfacet.operations.shapes import Facet
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.directions import Screen
from skyfacet.science.calibration.screens import sky
from skyfacet.science.calibration.screens.taps import pieces_of
from skyfacet.state.artifacts import ListedSky, StoredGains
from skyfacet.store import Ref

_PIXELS_IN_TILE = 2**13
_PIXELS_AT_ONCE = 2**20


class FacetList(NamedTuple):
    """One facet's largest pixels."""

    tiles: list[tuple[int, Ref]]  # each with the rank of its largest pixel
    ranks: dict[int, int]  # how many of the facet's pixels have each
    terms: int  # in each one's spectrum
    band: Span  # across which those are polynomials


def list_pixels(
    facet: Facet, read: Callable[[slice], NDArray], terms: TaylorTerms | None, band: Span
) -> FacetList:
    """Write a facet's part of the list.

    Args:
        facet: Whose pixels they are.
        read: Returns the [term, y, x] pixels in Jy, for some of its rows as the image counts them.
        terms: Those of the model.
        band: That of the gains, in Hz.
    """
    rows, columns = facet.job.layout.facet_region(facet.index)
    step = max(_PIXELS_AT_ONCE // (columns.stop - columns.start), 1)
    strips = (
        (read(slice(top, min(top + step, rows.stop))), (top, columns.start))
        for top in range(rows.start, rows.stop, step)
    )
    conversion = sky.spectra_from_terms(terms, band)
    pixels, ranks = sky.largest_pixels(strips, conversion)
    parts = (pixels[i : i + _PIXELS_IN_TILE] for i in range(0, len(pixels), _PIXELS_IN_TILE))
    tiles = [
        (int(sky.ranks_of(each[:1])[0]), facet.write("gains", each.astype("<f4").tobytes()))
        for each in parts
    ]
    return FacetList(tiles, dict(ranks), conversion.shape[1], band)


def whole_list(parts: Sequence[FacetList]) -> ListedSky:
    """Keep as much of every facet's list as is among the largest pixels of the whole image."""
    lowest = sky.lowest_rank(sum((Counter(each.ranks) for each in parts), Counter[int]()))
    tiles = (tile for each in parts for rank, tile in each.tiles if rank >= lowest)
    return ListedSky(tuple(tiles), lowest, parts[0].terms, parts[0].band)


def with_listed_sky(
    gains: StoredGains,
    listed: ListedSky,
    field: ImageGeometry,
    solved: Sequence[Ref],
    scale: float | None,
) -> StoredGains:
    """Return a chain whose screens act on this sky.

    Args:
        gains: The chain.
        listed: The sky, in the chain's band.
        field: The pixels of its model.
        solved: The tiles of the screens' coefficients. With none, it only has a sky to try them on.
        scale: By which the sky is multiplied, if by anything.
    """
    assert gains.chain
    pieces = pieces_of(gains.solving.channels, listed.band)
    counts = len(listed.tiles), len(solved)
    screen = Screen(field, pieces, listed.terms, listed.lowest_rank, scale or 1.0, *counts)
    chain = replace(gains.chain, screen=replace(screen, squares_together=True))
    return replace(gains, chain=chain, screen_tiles=(*listed.tiles, *solved))
