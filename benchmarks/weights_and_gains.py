"""An invert of stored data with Briggs weights and gains, in turn with a plain one.

The gains are solved beforehand, for every antenna. The pass that finds the density of the
samples is reported apart. Seconds are the coordinator's, from a pass's loading to its finishing.
Both images are checked by direct sums, with weights and gains worked out again in double precision.
"""

import argparse
import sys
from collections.abc import Iterator
from functools import partial

import numpy as np
import xarray

from benchmarks import setting
from benchmarks.checks import RepeatedCheck, SpotCheck
from benchmarks.cycle import Cycle
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Calibration, RunOptions, RunStatus, Weighting
from skyfacet.client.ingest import simulation_of
from skyfacet.client.models import Model
from skyfacet.client.parallel import in_processes
from skyfacet.system.machine import usable_cores

ROBUST = 0.0
ERRORS = {"gain_phase": 30, "gain_amplitude": 0.1, "gain_seconds": 36000}


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        recipe = SimulationRecipe(
            preset=recipe.preset, seed=recipe.seed, options=recipe.options | ERRORS
        )
        with setting.service(arguments) as client:
            measure(Cycle(client, recipe, RunOptions()), arguments.rounds, arguments.solve_seconds)


def measure(cycle: Cycle, rounds: int, solve_seconds: float) -> None:
    client, image, briggs = cycle.client, cycle.simulation.image, Weighting("briggs", ROBUST)
    print(cycle.ingest(), flush=True)
    sky, calibration = (
        Model(image, cycle.simulation.model),
        Calibration("amplitude", solve_seconds, min_snr=0),
    )
    solved = client.wait(client.solve(cycle.name, sky, calibration).id)
    gains = client.gains(solved.id).load()
    flagged = float((gains.flag > 0).mean())
    print(f"NOTE solving took {solved.seconds:.1f} s and flagged {flagged:.0%}", flush=True)

    runs: dict[str, list[RunStatus]] = {"plain": [], "weighted": []}
    for _ in range(rounds):
        runs["plain"].append(cycle.invert()[0])
        run = client.invert(cycle.name, image, weighting=briggs, gains=solved.id)
        runs["weighted"].append(client.wait(run.id))
    for name, each in runs.items():
        print(f"NOTE {name}, from submit to complete:", *(f"{run.seconds:.2f}" for run in each))

    facet_pixels = int(cycle.plan()["facet_pixels"])
    plain = SpotCheck(cycle.recipe, facet_pixels)
    factors = briggs_factors(cycle.recipe, gains)
    weighted = SpotCheck(cycle.recipe, facet_pixels, partial(weighted_blocks, gains, factors))
    for name, spots in (("weighted", weighted), ("plain", plain)):
        check = RepeatedCheck(spots, image.size)
        for run in runs[name]:
            error = check.error(cycle.image(run))
            for step in run.steps:
                seconds = sum(step.statistics[f"{s}_seconds"] for s in ("load", "stream", "finish"))
                print(timing := cycle.timing(f"{name} {step.name}", seconds, error), flush=True)
            if not timing.right or client.verify(run.id):
                sys.exit("An answer is wrong, so these times do not count.")


def corrected_blocks(
    gains: xarray.Dataset, recipe: SimulationRecipe, indices: range
) -> Iterator[reference.Block]:
    """Those chunks, divided by gains that have one band. Flagged gains give weights of 0."""
    simulation = simulation_of(recipe)
    starts = (gains.first_time.values - np.datetime64("1858-11-17")) / np.timedelta64(1, "s")
    good = gains.flag.values[:, 0] == 0
    values = np.where(good, gains.gain.values[:, 0].astype(complex), 1)
    for chunk in map(simulation.chunk, indices):
        sampling = chunk.sampling
        assert sampling.times is not None and sampling.antennas is not None
        interval = np.digitize(sampling.times + 1e-3, starts) - 1
        first, second = ((interval, antennas) for antennas in sampling.antennas.T)
        visibilities = chunk.visibilities * (1 / (values[first] * values[second].conj()))[:, None]
        weights = chunk.weights * (good[first] & good[second])[:, None]
        yield sampling.uvw, sampling.frequencies, visibilities, weights


def weighted_blocks(
    gains: xarray.Dataset, factors: np.ndarray, recipe: SimulationRecipe, indices: range
) -> Iterator[reference.Block]:
    for block in corrected_blocks(gains, recipe, indices):
        yield *block[:3], block[3] * factors[cells(recipe, block)]


def cells_across(size: int) -> int:
    return -(-size * 6 // 20) * 4


def cells(recipe: SimulationRecipe, block: reference.Block) -> np.ndarray:
    """Each sample's flat index in the grid of `reference.weighted`, which must hold them all."""
    (uvw, frequencies, *_), image = block, simulation_of(recipe).image
    across = cells_across(image.size)
    scale = frequencies * (across * image.pixel / reference.SPEED_OF_LIGHT)
    u, v = (uvw[:, :2] * np.where(uvw[:, 1:2] < 0, -1, 1)).T
    return np.outer(v, scale).astype(int) * across + (np.outer(u, scale) + across // 2).astype(int)


def density_of(gains: xarray.Dataset, recipe: SimulationRecipe, indices: range) -> np.ndarray:
    density = np.zeros(cells_across(simulation_of(recipe).image.size) ** 2 // 2)
    for block in corrected_blocks(gains, recipe, indices):
        weights = np.broadcast_to(block[3], block[2].shape).astype(float)
        np.add.at(density, cells(recipe, block).ravel(), weights.ravel())
    return density


def briggs_factors(recipe: SimulationRecipe, gains: xarray.Dataset) -> np.ndarray:
    """For each cell, as in `reference.weighted`, but with every core and a chunk at a time."""
    count, cores = simulation_of(recipe).chunk_count, usable_cores()
    shares = [range(first, count, cores) for first in range(min(cores, count))]
    density = np.sum(list(in_processes(partial(density_of, gains, recipe), shares, cores)), axis=0)
    return 1 / (1 + density * 25 / 100**ROBUST * density.sum() / (density**2).sum())


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    parser.add_argument("--rounds", type=int, default=3, help="of both in turn, on the same data")
    parser.add_argument("--solve-seconds", type=float, default=0, help="of each gain; 0 is a dump")
    main(parser.parse_args())
