"""Checks by point sources, whose cost does not grow with the image or the number of channels."""

from dataclasses import dataclass
from functools import cache, partial
from itertools import product

import numpy as np
from threadpoolctl import threadpool_limits

from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client
from skyfacet.client.ingest import simulation_of
from skyfacet.client.models import Model
from skyfacet.client.parallel import in_processes, in_threads
from skyfacet.client.results import RemoteImage
from skyfacet.errors import BadInputError
from skyfacet.simulate import Simulation
from skyfacet.simulate.skies import SOURCE, Sky
from skyfacet.system.machine import usable_cores

_INSIDE = 4  # random pixels of each facet
_ROWS_AT_ONCE = 2**13
_CHUNKS, _ROWS_OF_CHUNK = 200, 4


@dataclass(frozen=True)
class Sample:
    """One machine's share of the check of one image, at the `landmarks` of every facet."""

    run: str
    share: tuple[int, int]
    found: dict[int, list[float]]  # the image's pixels, for this share of the facets
    sums: list[float]  # at all the pixels, over this share of the rows; and last, the weights' sum


def landmarks(
    simulation: Simulation, tile: int, facet: int, rng: np.random.Generator
) -> np.ndarray:
    """[(y, x), pixel]: a facet's sources, its corners, a pixel on two seams, and some inside."""
    size = simulation.image.size
    low = tile * np.array(divmod(facet, -(-size // tile)))
    high = np.minimum(low + tile, size)
    sources = np.column_stack(simulation.sky.points[:2])
    sources = sources[((low <= sources) & (sources < high)).all(axis=1)]
    corners = list(product(*zip(low, high - 1, strict=True)))
    chosen = rng.integers(low, high, (2 + _INSIDE, 2))
    chosen[0, 0], chosen[1, 1] = low[0], high[1] - 1
    return np.concatenate([sources, corners, chosen]).T


def sample_image(client: Client, run: str, share: tuple[int, int]) -> Sample:
    """Share (i, n) fetches every n-th facet, and adds up every n-th block of rows."""
    recipe = client.observation(client.status(run).observation).recipe
    if recipe is None or (preset := simulation_of(recipe).preset).noise or preset.extended:
        raise BadInputError("The closed form needs a simulation with noise=0 and extended=0.")
    simulation, image = simulation_of(recipe), RemoteImage(client, run)
    count, tile = len(image.info.tiles), image.info.tile
    rng = np.random.default_rng(recipe.seed)
    pixels = [landmarks(simulation, tile, facet, rng) for facet in range(count)]
    sums = _sums(recipe.model_dump_json(), *map(tuple, np.hstack(pixels).tolist()), share)
    found = {}
    for facet in range(share[0], count, share[1]):
        y, x = pixels[facet] % tile
        found[facet] = image.tile(*divmod(facet, image.tiles_per_side))[y, x].tolist()
    return Sample(run, share, found, sums)


def image_errors(samples: list[Sample]) -> tuple[float, float]:
    """Over all of one run's pixels, and over the faint random ones, which sources would hide."""
    count = samples[0].share[1]
    if sorted(each.share for each in samples) != [(number, count) for number in range(count)]:
        raise BadInputError(f"Run {samples[0].run} needs one sample from each of {count} shares.")
    by_facet = sorted(facet for each in samples for facet in each.found.items())
    found = np.concatenate([pixels for _, pixels in by_facet])
    sums = np.sum([each.sums for each in samples], axis=0)
    truth = sums[:-1] / sums[-1]
    faint = np.cumsum([len(pixels) for _, pixels in by_facet])[:, None] - 1 - np.arange(_INSIDE)
    return reference.error(found, truth), reference.error(found[faint], truth[faint])


def lone_source_error(client: Client, run: str, simulation: Simulation) -> float:
    """Of the one pixel that is known whatever the weights: a lone source's, which is its flux."""
    [y], [x], [flux] = simulation.sky.points
    image = RemoteImage(client, run)
    tile = image.info.tile
    return reference.error(image.tile(y // tile, x // tile)[y % tile, x % tile], flux)


@cache
def _sums(
    recipe_json: str, y: tuple[int, ...], x: tuple[int, ...], share: tuple[int, int]
) -> list[float]:
    """Kept, because repeats of a run are checked at the same pixels."""
    recipe = SimulationRecipe.model_validate_json(recipe_json)
    starts = range(0, simulation_of(recipe).tracks.rows, _ROWS_AT_ONCE)[share[0] :: share[1]]
    work = partial(_row_sums, recipe, np.array([y, x]))
    return sum(in_processes(work, starts, usable_cores()), np.zeros(len(y) + 1)).tolist()


def _row_sums(recipe: SimulationRecipe, pixels: np.ndarray, start: int) -> np.ndarray:
    """The weighted sum at each pixel, followed by the sum of the weights."""
    simulation = simulation_of(recipe)
    tracks, image = simulation.tracks, simulation.image
    rows = np.arange(start, min(start + _ROWS_AT_ONCE, tracks.rows))
    weights, kept = simulation.periodic_weights(rows)
    weight = weights.sum(axis=0, dtype=float)[np.flatnonzero(kept) % weights.shape[1]].sum()
    where = simulation.frequencies, simulation.sky.points, image.size, image.pixel
    with threadpool_limits(1):
        means = reference.closed_form_invert(tracks.uvw(rows), *where, *pixels, weights, kept)
    return weight * np.append(means, 1)


class SparseModel:
    """Points on the corners, on the seams and in the inside of every facet."""

    def __init__(self, recipe: SimulationRecipe, facets: int, tile: int) -> None:
        self._simulation = simulation = simulation_of(recipe)
        self._rng = rng = np.random.default_rng(recipe.seed)
        everywhere = [landmarks(simulation, tile, facet, rng) for facet in range(facets)]
        y, x = np.unique(np.hstack(everywhere), axis=1)
        sources = np.zeros(len(y), SOURCE)
        sources["y"], sources["x"], sources["flux"] = y, x, rng.integers(1, 129, len(y)) / 128
        self._sky = Sky(simulation.image, sources)
        self.model = Model(simulation.image, self._sky.model)

    def noted_error(self, notes: np.ndarray) -> float:
        """Of the samples that `benchmarks.dropping` has noted, by the direct sum."""
        image, scaled = self._simulation.image, notes["uvw"] * notes["frequency"][:, None]
        truth = reference.direct_predict(
            scaled, np.ones(1), image.size, image.pixel, *self._sky.points
        )
        return reference.error(notes["value"], truth[:, 0])

    def error(self, client: Client, run: str) -> float:
        """Of a few rows of many chunks, by the direct sum."""
        simulation, image = self._simulation, self._simulation.image
        # Senders' chunks are numbered in the order in which the senders began.
        observation = client.observation(client.status(run).observation)

        def compare(index: int) -> np.ndarray:
            chunk = client.predicted_chunk(run, index)
            if chunk is None:
                raise SystemExit(f"WRONG: run {run} is complete but lacks chunk {index}.")
            sampling = chunk.sampling if observation.senders else simulation.sampling(index)
            rows = slice(None, None, 1 + len(sampling.uvw) // _ROWS_OF_CHUNK)
            where = sampling.uvw[rows], sampling.frequencies, image.size, image.pixel
            truth = reference.direct_predict(*where, *self._sky.points)
            return np.stack([chunk.visibilities[rows].ravel(), truth.ravel()])

        chosen = np.unique(self._rng.integers(observation.accepted.chunks, size=_CHUNKS)).tolist()
        with threadpool_limits(1):
            return reference.error(*np.hstack(list(in_threads(compare, chosen, usable_cores()))))
