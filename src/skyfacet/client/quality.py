"""Comparing a run's sources with a reference catalogue, for its flux scale and its positions."""

import math

import numpy as np
from astropy.coordinates import SkyCoord
from astropy.table import QTable
from numpy.typing import NDArray
from scipy.spatial import KDTree

from skyfacet.api.schemas.quality import Comparison
from skyfacet.data.sky import Beam
from skyfacet.formats.references import Reference

_BRIGHT_SIGMAS = 10.0  # fainter sources are listed more often if noise has raised them
_LOWEST_BEAM = 0.3  # of the primary beam's peak, below which its errors would pass for the image's
_SOUGHT, _ALIKE, _APART = 5.0, 0.5, 1.5  # beams: see `compare`
_ARCSECOND = math.radians(1 / 3600)


def compare(sources: QTable, noise: float, beam: Beam, reference: Reference) -> Comparison:
    """Match an image's bright sources with the nearest listed ones, and take the median of each.

    A pair counts if it is within five beams, if its offset is within half a beam of the median,
    and if no other listed source would blend with it.

    Args:
        sources: The run's catalogue, with `flux_pb` if the primary beam is known.
        noise: The image's, in Jy/beam.
        beam: The restoring beam.
        reference: What to compare with. It may cover the whole sky.
    """
    is_corrected, width = "flux_pb" in sources.colnames, math.sqrt(beam.major * beam.minor)
    is_bright = sources["peak"].value > _BRIGHT_SIGMAS * noise
    is_bright &= np.asarray(sources["beam"]) > _LOWEST_BEAM if is_corrected else True
    fluxes = sources["flux_pb" if is_corrected else "flux"].value[is_bright]
    ours = _unit_vectors(sources["position"][is_bright])
    known = reference.fluxes_at(sources.meta["frequency"])
    theirs = _unit_vectors(reference.positions)
    is_near = _are_among(theirs, ours, _SOUGHT * width) & (known > 0)
    theirs, known = theirs[is_near], known[is_near]
    possible = min(len(ours), len(theirs))
    found = Comparison(
        catalogue=reference.name, possible=possible, matched=0, is_beam_corrected=is_corrected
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
