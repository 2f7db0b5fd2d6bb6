"""Errors of a benchmark's answers, against data that are generated again and never read back."""

import math
from collections.abc import Callable, Iterable, Iterator
from functools import cache, partial
from itertools import groupby, product
from typing import NamedTuple, TypeVar

import numpy as np
import psutil
from threadpoolctl import threadpool_limits

from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client.ingest import simulation_of
from skyfacet.client.parallel import in_processes, in_threads
from skyfacet.data.chunks import Chunk
from skyfacet.simulate import Simulation
from skyfacet.system.machine import usable_cores

PROMISED_ERROR = 1e-6

T = TypeVar("T")

Pieces = Iterable[tuple[int, int, np.ndarray]]
"""An image as (y, x, pixels), so that nobody need hold all of it."""

Blocks = Callable[[SimulationRecipe, list[int]], Iterable[reference.Block]]
"""Generates the chunks of those indices, as they are to be imaged. It must pickle."""

_RANDOM_PIXELS, _BRIGHT_PIXELS = 32, 16
_QUICK_CHUNKS = 96
_QUICK_SAMPLES, _FULL_SAMPLES = 2**22, 2**26
_REFERENCE_BYTES_PER_SAMPLE = 48  # it needs 32, and room for its grid


class Spots(NamedTuple):
    """Some pixels of an image, and the sum of the squares of all."""

    y: tuple[int, ...]
    x: tuple[int, ...]
    found: list[float]
    power: float


class SpotCheck:
    """An estimate of the error, by the direct sum over all visibilities at a few pixels.

    Some are drawn evenly from every facet, and some in proportion to the image's power, where
    most of the error lies. Weighted by their chances, they estimate the L2 error of the whole.
    With the seams, they give the worst. A wrong pixel that swells the power is sure to be drawn.

    A residual's error is a share of the dirty image of its `model`, if that is the larger.
    """

    def __init__(
        self,
        recipe: SimulationRecipe,
        facet_pixels: int,
        blocks: Blocks | None = None,
        model: Blocks | None = None,
    ) -> None:
        self._size = size = simulation_of(recipe).image.size
        spans = [(first, min(first + facet_pixels, size)) for first in range(0, size, facet_pixels)]
        facets = list(product(spans, spans))
        seams = {(0, size - 1), (size - 1, 0)}
        for (top, bottom), (left, right) in facets:
            seams |= {(top, left), (bottom - 1, right - 1)}
        rng = np.random.default_rng(recipe.seed)
        repeats = math.ceil(_RANDOM_PIXELS / len(facets))
        inside = [(rng.integers(*y), rng.integers(*x)) for y, x in facets * repeats]
        self._seams, self._seed = len(seams), recipe.seed
        self._y, self._x = np.transpose([*seams, *inside])
        self._truth = cache(partial(_direct_sum, blocks or _plain_blocks, recipe))
        self._model = model and cache(partial(_direct_sum, model, recipe))

    def error(self, pieces: Pieces) -> float:
        if not (spots := self.spots(pieces)):
            return math.inf
        return self.error_at(spots, self._truth(spots.y, spots.x))

    def spots(self, pieces: Pieces) -> Spots | None:
        """Choose the pixels to check, or return None if the image is empty or not finite."""
        found, power = np.full(len(self._y), np.nan), 0.0
        bright, rng = np.zeros((3, _BRIGHT_PIXELS)), np.random.default_rng(self._seed)
        for top, left, pixels in pieces:
            y, x = self._y - top, self._x - left
            here = (y >= 0) & (y < pixels.shape[0]) & (x >= 0) & (x < pixels.shape[1])
            found[here] = pixels[y[here], x[here]]
            running = np.square(pixels).cumsum(dtype=np.float64)
            if not math.isfinite(power := power + running[-1]):
                return None
            # Each draw falls in this piece, or else stays where it fell among the earlier ones.
            draws = rng.uniform(0, power, _BRIGHT_PIXELS)
            here = draws < running[-1]
            y, x = np.divmod(running.searchsorted(draws[here]), pixels.shape[1])
            bright[:, here] = top + y, left + x, pixels[y, x]
        y, x, found = np.hstack([(self._y, self._x, found), bright])
        if not (power and np.isfinite(found).all()):
            return None
        places = (tuple(each.astype(int).tolist()) for each in (y, x))
        return Spots(*places, found.tolist(), float(power))

    def error_at(self, spots: Spots, truth: np.ndarray) -> float:
        """Return the image's error, given the direct sum at its `spots`."""
        found, power = np.array(spots.found), spots.power
        misses, drawn = np.abs(found - truth), slice(self._seams, None)
        evenly = (len(self._y) - self._seams) / self._size**2
        chances = evenly + _BRIGHT_PIXELS * found[drawn] ** 2 / power
        model = self._model(spots.y, spots.x) if self._model else np.zeros_like(truth)
        power = max(power, (model[drawn] ** 2 / chances).sum())
        typical = math.sqrt((misses[drawn] ** 2 / chances).sum() / power)
        return max(typical, misses.max() / np.abs([truth, model]).max())


class WholeCheck:
    """Every pixel, by ducc0 at 1e-10."""

    def __init__(self, recipe: SimulationRecipe) -> None:
        simulation, cores = simulation_of(recipe), usable_cores()
        image = simulation.image
        batch = psutil.virtual_memory().available // _REFERENCE_BYTES_PER_SAMPLE
        blocks = whole_rows(generated(simulation))
        self._truth = reference.invert_blocks(blocks, image.size, image.pixel, cores, batch)

    def error(self, pieces: Pieces) -> float:
        found = np.full_like(self._truth, np.nan)
        for top, left, pixels in pieces:
            found[top : top + pixels.shape[0], left : left + pixels.shape[1]] = pixels
        return reference.error(found, self._truth)


class RepeatedCheck:
    """Many images of the same data, at the price of one direct sum.

    The first image gets the check that is given. Each later one is compared with the first on
    every pixel, and its error is taken to be that difference, or the first's error if larger.
    """

    def __init__(self, check: SpotCheck | WholeCheck, size: int) -> None:
        self._check, self._size = check, size
        self._first: tuple[np.ndarray, float] | None = None

    def error(self, pieces: Pieces) -> float:
        image = np.full((self._size, self._size), np.nan)
        for top, left, pixels in pieces:
            image[top : top + pixels.shape[0], left : left + pixels.shape[1]] = pixels
        if self._first is None:
            self._first = image, self._check.error([(0, 0, image)])
        first, first_error = self._first
        return max(first_error, reference.error(image, first))


class PredictCheck:
    """Rows of a dense model's visibilities, by ducc0 at 1e-10: from some chunks, or from all."""

    def __init__(self, recipe: SimulationRecipe, model: np.ndarray, every_chunk: bool) -> None:
        simulation = simulation_of(recipe)
        count, rng = simulation.chunk_count, np.random.default_rng(recipe.seed)
        chosen = range(count) if every_chunk else {0, count - 1, *rng.choice(count, _QUICK_CHUNKS)}
        samples = simulation.visibilities * len(chosen) / count
        stride = math.ceil(samples / (_FULL_SAMPLES if every_chunk else _QUICK_SAMPLES))
        self._rows, where = {}, []
        for index in map(int, chosen):
            sampling = simulation.sampling(index)
            self._rows[index] = slice(rng.integers(min(stride, len(sampling.uvw))), None, stride)
            where.append((sampling.uvw[self._rows[index]], sampling.frequencies))
        pixel, batch = simulation.image.pixel, 2 * _FULL_SAMPLES
        blocks = reference.predict_blocks(where, model, pixel, usable_cores(), batch)
        self._truth = np.concatenate([block.ravel() for block in blocks])

    def error(self, predicted: Callable[[int], np.ndarray]) -> float:
        """`predicted` gives the [row, channel] visibilities of a chunk."""
        rows = self._rows
        found = in_threads(lambda index: predicted(index)[rows[index]].flatten(), rows, 8)
        return reference.error(np.concatenate(list(found)), self._truth)


def dense_model(recipe: SimulationRecipe) -> np.ndarray:
    """White noise: no tile is empty, and the longest baselines weigh as much as the shortest."""
    size = simulation_of(recipe).image.size
    return np.random.default_rng(recipe.seed).standard_normal((size, size), np.float32)


def generated(simulation: Simulation) -> Iterator[Chunk]:
    with threadpool_limits(1):
        yield from in_threads(simulation.chunk, range(simulation.chunk_count), usable_cores())


def require_right(what: str, error: float) -> float:
    """Return an error that keeps the promise. Any other ends the program."""
    if not error <= PROMISED_ERROR:
        raise SystemExit(f"WRONG: {what} has an error of {error:.1e}, so no time counts.")
    return float(f"{error:.2g}")


def in_shares(
    work: Callable[[list[int]], T], recipe: SimulationRecipe, chunks: range | None = None
) -> Iterator[T]:
    """Share these chunks' indices, or all, among the cores, each with few blocks of channels."""
    simulation = simulation_of(recipe)
    indices = np.array(range(simulation.chunk_count) if chunks is None else chunks)
    order = indices[np.argsort(indices % simulation.band_count, kind="stable")]
    shares = np.array_split(order, min(usable_cores(), len(order)))
    return in_processes(work, [each.tolist() for each in shares], len(shares))


def partial_sums(recipe: SimulationRecipe, spots: Spots, chunks: range) -> list[float]:
    """Return the direct sums over some chunks at these pixels, and last the sum of the weights."""
    if not chunks:
        return [0.0] * (len(spots.y) + 1)
    work = partial(_sums, _plain_blocks, recipe, np.array(spots.y), np.array(spots.x))
    return sum(np.append(*each) for each in in_shares(work, recipe, chunks)).tolist()


def _direct_sum(
    blocks: Blocks, recipe: SimulationRecipe, y: tuple[int, ...], x: tuple[int, ...]
) -> np.ndarray:
    work = partial(_sums, blocks, recipe, np.array(y), np.array(x))
    sums, weights = zip(*in_shares(work, recipe), strict=True)
    return sum(sums) / sum(weights)


def _sums(
    blocks: Blocks, recipe: SimulationRecipe, y: np.ndarray, x: np.ndarray, indices: list[int]
) -> tuple[np.ndarray, float]:
    image = simulation_of(recipe).image
    with threadpool_limits(1):
        return reference.even_channel_sums(blocks(recipe, indices), image.size, image.pixel, y, x)


def _plain_blocks(recipe: SimulationRecipe, indices: list[int]) -> Iterator[reference.Block]:
    return map(_block, map(simulation_of(recipe).chunk, indices))


def _block(chunk: Chunk) -> reference.Block:
    return chunk.sampling.uvw, chunk.sampling.frequencies, chunk.visibilities, chunk.weights


def whole_rows(chunks: Iterable[Chunk]) -> Iterator[reference.Block]:
    """Join the bands of each set of rows, or ducc0 would repeat all its FFTs for every band."""
    for _, bands in groupby(chunks, lambda chunk: chunk.sampling.rows[0]):
        uvw, frequencies, visibilities, weights = zip(*map(_block, bands), strict=True)
        weights = [np.broadcast_to(w, v.shape) for w, v in zip(weights, visibilities, strict=True)]
        yield uvw[0], np.hstack(frequencies), np.hstack(visibilities), np.hstack(weights)
