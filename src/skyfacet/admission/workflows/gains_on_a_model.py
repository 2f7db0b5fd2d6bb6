"""Turning a chain's directions and screens from the sky of its solve to the model of a predict.

A chain keeps the sources that it was solved against, and its correction subtracts what their own
gains do to them. Another model must be given those gains in its own sources, and gain no others.
"""

from collections.abc import Iterator
from dataclasses import replace
from itertools import product

import numpy as np
from numpy.typing import NDArray

from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.admission.workflows.subtracted_sources import grid_of_solve, reach_of_beam
from skyfacet.data.directions import direction_cosines, rotation_between
from skyfacet.data.listed import fluxes_of
from skyfacet.data.warnings import RunWarning
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.chain import Floats, fitted_spectra
from skyfacet.science.calibration.gains.directions import Direction, PointSource
from skyfacet.science.calibration.screens import sky
from skyfacet.science.calibration.screens.cells import Points
from skyfacet.science.calibration.sources.outside import OWN_PIXELS
from skyfacet.science.calibration.sources.patches import REACH, cosines_of
from skyfacet.science.mosaic import SkyGrid
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.images import read_region
from skyfacet.state.records import Run
from skyfacet.store import Store

MOST_POINTS = (2 * REACH + 1) ** 2
"""So many of a model's largest components are given the gains of one direction."""

_PIXELS_AT_ONCE = 2**20
_CORE = 2  # pixels to each side of a patch that has only its middle
_ROUNDING = 1e-3  # pixels

_GAUSSIANS = RunWarning(
    "common_gains_only",
    "Directions and screens act on points, so the list's Gaussians have only the gains that the "
    "whole field shares: give the model as an image.",
)


def acting_on(
    builder: WorkflowBuilder, run: Run, gains: StoredGains, id: str, model: StoredImage
) -> StoredGains:
    """Return a run's chain as it is to spoil the model `id`, which has been fingerprinted.

    For the model of its solve that is the chain itself, which so gives the run's data back.
    """
    if not ((chain := gains.chain) and chain.adds_sky_to(builder.observation.pointing)):
        return gains
    names = [each.name for each in chain.directions if not each.inside]
    is_given = run.kind == "solve" and builder.fingerprints[f"model {id}"] in (
        run.provenance.inputs.values()
    )
    if is_given or id == run.id:
        builder.warnings += _outside(run, names, "are predicted beside its model")
        return gains

    grid, [band] = grid_of_solve(builder, run.id), gains.solving.intervals.bands
    points = _points_of(builder.context.store, model, grid, band)
    reach = max(reach_of_beam(builder), OWN_PIXELS * grid.geometry.pixel)
    owners = _owners(chain.directions, points.places, grid, reach)
    directions = [_with_points(e, points, owners == n) for n, e in enumerate(chain.directions)]
    lacking = [each.name for each in directions if each.name in names and not each.points]
    builder.warnings += _outside(run, lacking, "are not predicted, since this model lacks them")
    builder.warnings += [_GAUSSIANS] * any(not each.is_point for each in model.listed)
    gains = replace(gains, chain=replace(chain, directions=tuple(directions)))
    is_outside = np.array([not each.inside for each in chain.directions] + [False])[owners]
    return _with_screens_on(builder, gains, Points(*(each[~is_outside] for each in points)))


def _outside(run: Run, names: list[str], fate: str) -> list[RunWarning]:
    text = f"The gains of run {run.id} subtract sources outside its image, which {fate}"
    return [RunWarning("source_subtracted", f"{text}: {', '.join(names)}.")] * bool(names)


def _points_of(store: Store, model: StoredImage, grid: SkyGrid, band: Span) -> Points:
    """List a model's largest pixels and its listed points, about the centre of a solve."""
    conversion = sky.spectra_from_terms(model.terms, band)
    pixels = sky.largest_pixels(_strips(store, model), conversion)[0].astype(float)
    l, m = cosines_of(model.geometry, *pixels[:, :2].T)
    turn = rotation_between(model.pointing.direction, grid.centre)
    places = (turn @ np.array([l, m, np.sqrt((1 - l * l - m * m).clip(0))]))[:2].T
    spectra = pixels[:, 2:]
    if not (listed := [each for each in model.listed if each.is_point]):
        return Points(places, spectra)
    fitted = fitted_spectra(fluxes_of(listed, model.pointing.stokes, np.linspace(*band, 33)))
    east, north = np.transpose([each.direction for each in listed])
    cosines = direction_cosines(east, north, grid.centre)
    seen = cosines[2] > -1
    terms = max(spectra.shape[1], fitted.shape[1])
    spectra, fitted = (np.pad(e, [(0, 0), (0, terms - e.shape[1])]) for e in (spectra, fitted))
    return Points(np.vstack([places, cosines[:2].T[seen]]), np.vstack([spectra, fitted[seen]]))


def _strips(store: Store, model: StoredImage) -> Iterator[tuple[NDArray, tuple[int, int]]]:
    """Yield [term, y, x] parts of the tiles that are not empty, each with its first (y, x)."""
    size, tile = model.geometry.size, model.tile
    terms = [model.plane(each) for each in model.term_planes]
    for index, (top, left) in enumerate(product(range(0, size, tile), repeat=2)):
        if not any(each.tiles[index] for each in terms):
            continue
        rows, columns = (slice(first, min(first + tile, size)) for first in (top, left))
        pixels = np.array([read_region(store, each, rows, columns) for each in terms])
        step = max(_PIXELS_AT_ONCE // tile, 1)
        for first in range(0, pixels.shape[1], step):
            yield pixels[:, first : first + step], (top + first, left)


def _owners(
    directions: tuple[Direction, ...], places: Floats, grid: SkyGrid, reach: float
) -> NDArray[np.intp]:
    """Return the number of the direction that each of some [point, (l, m)] lies in, or else -1.

    A source in the image has its patches, and one outside has a `reach` in radians.
    """
    owners, least = np.full(len(places), -1), np.full(len(places), np.inf)
    image = grid.geometry
    for number, each in enumerate(directions):
        squares: list[tuple[tuple[float, float], float]] = [
            (cosines_of(image, *patch), _CORE if patch in each.cores else REACH)
            for patch in each.patches
        ]
        for middle, pixels in squares or [((each.l, each.m), reach / image.pixel)]:
            distances = np.abs(places - middle).max(axis=1) / image.pixel
            are_ours = (distances < pixels + _ROUNDING) & (distances < least)
            owners[are_ours], least[are_ours] = number, distances[are_ours]
    return owners


def _with_points(direction: Direction, points: Points, are_own: NDArray[np.bool_]) -> Direction:
    places, spectra = (each[are_own] for each in points)
    largest = np.argsort(-np.abs(spectra).sum(axis=1), kind="stable")[:MOST_POINTS]
    pairs = zip(places[largest].tolist(), spectra[largest].tolist(), strict=True)
    own = tuple(PointSource(l, m, tuple(spectrum)) for (l, m), spectrum in pairs)
    return replace(direction.left_in_data(), points=own)


def _with_screens_on(builder: WorkflowBuilder, gains: StoredGains, points: Points) -> StoredGains:
    """Give a chain's screens those of some points that lie in their field."""
    assert gains.chain
    if not (gains.chain.has_screens and (screen := gains.chain.screen)):
        return gains
    field = screen.field
    x, y = (field.size / 2 + points.places * [-1, 1] / field.pixel).T
    pixels = np.column_stack([y, x, points.spectra]).astype("<f4")
    pixels = pixels[np.abs(points.places).max(axis=1, initial=0) <= field.pixel * field.size / 2]
    pixels = pixels[np.argsort(-sky.ranks_of(pixels), kind="stable")[: sky.MOST_PIXELS]]
    lowest, solved = (
        int(sky.ranks_of(pixels).min(initial=0)),
        gains.screen_tiles[screen.sky_tiles :],
    )
    terms = points.spectra.shape[1]
    screen = replace(screen, terms=terms, lowest_rank=lowest, scale=1.0, sky_tiles=1)
    if not len(sky.points_of(screen, pixels, gains.chain.directions).places):
        return replace(gains, chain=replace(gains.chain, screen=None), screen_tiles=())
    tiles = builder.documents.add("sky", pixels.tobytes()), *solved
    return replace(gains, chain=replace(gains.chain, screen=screen), screen_tiles=tiles)
