"""What a self-calibration's last residual must be the image of, in double precision.

The data are generated again. The weights, the corrections and the model's visibilities are worked
out here. The run gives only its estimates: its gains, its model, and its outliers, which are found
as an export finds them.
"""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache, partial
from itertools import tee

import numpy as np
from numpy.typing import NDArray

from benchmarks.checks import in_shares
from benchmarks.sparse_model import SparseModel, sum_of_points
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client, ImageGeometry
from skyfacet.client.address import Locator
from skyfacet.client.corrected import Destination, applied_gains, with_outliers_marked
from skyfacet.client.ingest import simulation_of
from skyfacet.data.chunks import Chunk, Sampling

_DUMPS_KEPT = 16


@dataclass(frozen=True)
class BriggsWeights:
    """As `reference.weighted` with a robustness of 0, but on every core and a chunk at a time."""

    image: ImageGeometry
    cells: NDArray[np.int64]  # those that have any weight
    factors: NDArray[np.float64]

    @classmethod
    def of(cls, recipe: SimulationRecipe) -> "BriggsWeights":
        image = simulation_of(recipe).image
        density = _empty_grid(image)
        for cells, sums in in_shares(partial(_density, recipe), recipe):
            density[cells] += sums
        density = density[cells := np.flatnonzero(density)]
        return cls(image, cells, 1 / (1 + density * 25 * density.sum() / (density**2).sum()))

    def chunks(
        self, recipe: SimulationRecipe, indices: list[int], visibilities: bool = True
    ) -> Iterator[tuple[Chunk, NDArray[np.float64]]]:
        """Generate those chunks, and yield each with its imaging weights."""
        simulation, grid = simulation_of(recipe), _empty_grid(self.image)
        grid[self.cells] = self.factors
        for sampling in map(simulation.sampling, indices):
            chunk = simulation.observe(sampling, visibilities)
            yield chunk, chunk.weights * grid[_cells(self.image, sampling)]


@dataclass(frozen=True)
class Expected:
    """Its two methods are `checks.Blocks`."""

    locate: Locator
    run: str
    model: SparseModel
    weights: BriggsWeights

    def model_alone(
        self, recipe: SimulationRecipe, indices: list[int]
    ) -> Iterator[reference.Block]:
        for chunk, weights in self.weights.chunks(recipe, indices, visibilities=False):
            own = chunk.sampling
            yield own.uvw, own.frequencies, self.model.visibilities(own), weights

    def residuals(self, recipe: SimulationRecipe, indices: list[int]) -> Iterator[reference.Block]:
        with Client(locate=self.locate) as client:
            run = client.status(self.run)
            name, gains = run.observations[0].name, _Gains(client, self.run)
            scale = client.last_pass(self.run, name).scale
            data = self.weights.chunks(recipe, indices)
            ours, theirs = tee((*each, self.model.visibilities(each[0].sampling)) for each in data)
            skies = (Chunk(e.sampling, sky.astype(np.complex64), e.weights) for e, _, sky in theirs)
            where = Destination(name, indices, None)
            marked = with_outliers_marked(client, run, where, skies, gains.table)
            for (chunk, weights, sky), judged in zip(ours, marked, strict=True):
                corrected, good = gains.correct(chunk)
                taken = judged.visibilities - sky.astype(np.complex64)  # or NaN, if all of it is
                values = np.where(np.isnan(taken), 0, corrected - scale * sky - taken)
                yield chunk.sampling.uvw, chunk.sampling.frequencies, values, weights * good


class _Gains:
    def __init__(self, client: Client, run: str) -> None:
        self.table = applied_gains(client, client.status(run), client.gains_info(run))
        self._at = lru_cache(_DUMPS_KEPT)(self._evaluate)

    def _evaluate(self, time: float, frequencies: tuple[float, ...]) -> NDArray[np.complex64]:
        """Return the common gains and then each direction's, as [term, antenna, channel]."""
        terms = None, *range(len(self.table.directions))
        return np.array([self.table.evaluate([time], frequencies, each)[0].T for each in terms])

    def correct(self, chunk: Chunk) -> tuple[NDArray[np.complex128], NDArray[np.bool_]]:
        """Return the data without the gains' effects, and which samples have gains at all."""
        out, good = np.empty(chunk.sampling.shape, complex), np.empty(chunk.sampling.shape, bool)
        (low, high), frequencies = self.table.band, chunk.sampling.frequencies
        places = (2 * frequencies - low - high) / (high - low)
        for time in np.unique(chunk.sampling.times).tolist():
            rows = np.flatnonzero(chunk.sampling.times == time)
            own = chunk.sampling.take(rows)
            p, q = own.antennas.T
            common, *others = (e[p] * e[q].conj() for e in self._at(time, tuple(frequencies)))
            values = chunk.visibilities[rows].astype(complex)
            for direction, whole in zip(self.table.directions, others, strict=True):
                l, m, terms = zip(*((e.l, e.m, e.spectrum) for e in direction.points), strict=True)
                source = sum_of_points(own, np.array(l), np.array(m), np.transpose(terms), places)
                values -= (whole - direction.inside * common) * source
            good[rows] = common != 0
            out[rows] = values / np.where(common != 0, common, 1)
        return out, good


def _cells_across(image: ImageGeometry) -> int:
    return -(-image.size * 6 // 20) * 4


def _empty_grid(image: ImageGeometry) -> NDArray[np.float64]:
    return np.zeros(_cells_across(image) ** 2 // 2)


def _cells(image: ImageGeometry, sampling: Sampling) -> NDArray[np.int64]:
    """Return each sample's flat index in the grid of weights, which must hold them all."""
    across, uvw = _cells_across(image), sampling.uvw
    scale = sampling.frequencies * (across * image.pixel / reference.SPEED_OF_LIGHT)
    u, v = (uvw[:, :2] * np.where(uvw[:, 1:2] < 0, -1, 1)).T
    return np.outer(v, scale).astype(int) * across + (np.outer(u, scale) + across // 2).astype(int)


def _density(recipe: SimulationRecipe, indices: list[int]) -> tuple[NDArray, NDArray]:
    """Return the cells in which those chunks have any weight, and its sum in each."""
    simulation = simulation_of(recipe)
    density = _empty_grid(simulation.image)
    for sampling in map(simulation.sampling, indices):
        weights = simulation.observe(sampling, visibilities=False).weights
        weights = np.broadcast_to(weights, sampling.shape).astype(float)
        np.add.at(density, _cells(simulation.image, sampling).ravel(), weights.ravel())
    return (cells := np.flatnonzero(density)), density[cells]
