"""Comparing a run's sources with a reference catalogue, for its flux scale and its positions."""

import math
from collections.abc import Sequence

import numpy as np
from astropy.coordinates import SkyCoord
from astropy.table import QTable
from numpy.typing import NDArray
from scipy.spatial import KDTree

from skyfacet.api.schemas.quality import Comparison
from skyfacet.data.sky import Beam
from skyfacet.data.spectra import ImagedBand, quadrature_of
from skyfacet.formats.references import Reference

_BRIGHT_SIGMAS = 10.0  # fainter sources are listed more often if noise has raised them
_LOWEST_BEAM = 0.3  # of the primary beam's peak, below which its errors would pass for the image's
_SOUGHT, _ALIKE, _APART = 5.0, 0.5, 1.5  # beams: see `compare`
_FAINT = 0.1  # of a source's flux, below which a neighbour is counted with it and is no rival
_ARCSECOND = math.radians(1 / 3600)


def compare(
    sources: QTable,
    noise: float,
    beam: Beam,
    reference: Reference,
    bands: Sequence[ImagedBand] = (),
) -> Comparison:
    """Match an image's bright sources with the nearest listed ones, and take the median of each.

    A pair counts if it is within five beams, if its offset is within half a beam of the median,
    and if no other listed source would blend with it.

    Args:
        sources: The run's catalogue, with `flux_pb` if the primary beam is known.
        noise: The image's, in Jy/beam.
        beam: The restoring beam.
        reference: What to compare with. It may cover the whole sky.
        bands: Those of the image, over whose weights the reference's fluxes are averaged.
    """
    is_corrected, width = "flux_pb" in sources.colnames, math.sqrt(beam.major * beam.minor)
    is_bright = sources["peak"].value > _BRIGHT_SIGMAS * noise
    is_bright &= np.asarray(sources["beam"]) > _LOWEST_BEAM if is_corrected else True
    fluxes = sources["flux_pb" if is_corrected else "flux"].value[is_bright]
    ours = _unit_vectors(sources["position"][is_bright])
    hertz, bands = sources.meta["frequency"], [each for each in bands if each.weight]
    frequencies, shares = quadrature_of(bands) if bands else ([hertz], [1.0])
    known = sum(s * reference.fluxes_at(f) for f, s in zip(frequencies, shares, strict=True))
    theirs = _unit_vectors(reference.positions)
    is_near = _are_among(theirs, ours, _SOUGHT * width)
    theirs, known = theirs[is_near], np.asarray(known)[is_near]
    theirs, known = _added_up(theirs, known, width) if reference.is_list else (theirs, known)
    theirs, known = theirs[known > 0], known[known > 0]
    possible = min(len(ours), len(theirs))
    found = Comparison(
        catalogue=reference.name,
        possible=possible,
        matched=0,
        is_beam_corrected=is_corrected,
        frequency=hertz,
        catalogue_frequency=reference.frequency,
        has_spectra=reference.is_list,
    )
    if not possible:
        return found
    tree = KDTree(theirs)
    distances, nearest = tree.query(ours)
    is_alone = tree.query(theirs[nearest], [2])[0][:, 0] > _APART * width
    is_paired = is_alone & (distances < _SOUGHT * width) & (fluxes > 0)
    if not is_paired.any():
        return found
    offsets = _east_and_north(ours[is_paired], theirs[nearest[is_paired]])
    is_alike = np.hypot(*(offsets - np.median(offsets, axis=0)).T) < _ALIKE * width
    if not is_alike.any():
        return found
    east, north = np.median(offsets[is_alike], axis=0).tolist()
    ratios = (fluxes / known[nearest])[is_paired][is_alike]
    return found.model_copy(
        update={
            "matched": len(ratios),
            "flux_ratio": float(np.median(ratios)),
            "east": east / _ARCSECOND,
            "north": north / _ARCSECOND,
            "offset_beams": math.hypot(east, north) / width,
        }
    )


def _added_up(places: NDArray, fluxes: NDArray, width: float) -> tuple[NDArray, NDArray]:
    """Add up the components of each source, of which a cleaned model has many, of either sign.

    From the brightest down, each takes those within a beam, and faint ones that would blend with
    it. Returns the unit vectors and the fluxes of the sums that are positive.
    """
    tree, sizes, owners = KDTree(places), np.abs(fluxes), np.full(len(places), -1)
    for one in np.argsort(-sizes).tolist():
        if owners[one] < 0:
            near = np.array(tree.query_ball_point(places[one], _APART * width))
            is_own = np.linalg.norm(places[near] - places[one], axis=1) < width
            is_own |= sizes[near] < _FAINT * sizes[one]
            owners[near[is_own & (owners[near] < 0)]] = one
    sums, middles = np.bincount(owners, fluxes, len(places)), np.zeros(places.shape)
    np.add.at(middles, owners, places * sizes[:, None])
    middles = middles[sums > 0]
    return middles / np.linalg.norm(middles, axis=1, keepdims=True), sums[sums > 0]


def _unit_vectors(places: SkyCoord) -> NDArray[np.float64]:
    return places.icrs.cartesian.xyz.value.T


def _are_among(places: NDArray, others: NDArray, margin: float) -> NDArray[np.bool_]:
    """Return which unit vectors are within a margin of the circle that holds some others."""
    if not len(others):
        return np.zeros(len(places), bool)
    middle = others.mean(axis=0)
    radius = np.linalg.norm(others - middle, axis=1).max()
    return np.linalg.norm(places - middle, axis=1) < radius + margin


def _east_and_north(places: NDArray, origins: NDArray) -> NDArray[np.float64]:
    """Return the offsets in radians between pairs of close unit vectors, as [pair, 2]."""
    ra = np.arctan2(origins[:, 1], origins[:, 0])
    east = np.stack([-np.sin(ra), np.cos(ra), np.zeros_like(ra)], axis=1)
    return np.einsum("pk,apk->pa", places - origins, [east, np.cross(origins, east)])
