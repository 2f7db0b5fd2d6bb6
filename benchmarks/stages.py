"""CPU nanoseconds for each visibility in each stage of the transform, outside the service.

    python -m benchmarks.stages standin --cores 8 --every 4

The units of a real plan are gridded side by side, one process to a core, so that they compete for
memory as they do in a pass. Coordinates are the preset's. Visibilities and weights are noise from
a buffer larger than any cache, since their values do not change the time. A third column
inverts again with Briggs weights and with a gain for each row, as if that had been looked up.
"""

import argparse
import math
import multiprocessing
import time
from collections import Counter
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import cache, wraps

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.setting import SHAPES
from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.planning import Plan, WorkerResources, make_plan
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting.factors import Density, WeightFactors
from skyfacet.science.weighting.weight_grid import WeightGrid
from skyfacet.simulate import Simulation
from skyfacet.transform import Unit, Workspace, _native, cut_contributions, join_contributions
from skyfacet.transform.lattices import RayLattice
from skyfacet.transform.points import PointRows
from skyfacet.transform.towers import SortedBatch, scratch_bytes

STAGES = {
    "imaging weights": [(WeightFactors, "imaging_weights")],
    "geometry": [(Unit, "__init__")],
    "rows and rays": [(_native.RowResampler, "to_rays"), (_native.RowResampler, "from_rays")],
    "copying points": [(PointRows, "load"), (PointRows, "copy_degridded_to_chunk")],
    "merging": [(_native.LatticeValues, "add"), (_native.LatticeValues, "take")],
    "lattice filter": [(_native.LatticeValues, "filter"), (RayLattice, "zero_values")],
    "sorting": [(SortedBatch, "__init__")],
    "spreading and towers": [(SortedBatch, "grid"), (SortedBatch, "degrid")],
}
NOISE_SAMPLES = 2**25

spent: Counter[str] = Counter()
workspace = Workspace()
simulation: Simulation
plan: Plan


def timed(stage: str, function: Callable) -> Callable:
    @wraps(function)
    def wrapper(*arguments: object) -> object:
        start = time.thread_time()
        try:
            return function(*arguments)
        finally:
            spent[stage] += time.thread_time() - start

    return wrapper


def time_stages() -> None:
    """Make every stage add its seconds to `spent`."""
    for stage, methods in STAGES.items():
        for owner, name in methods:
            setattr(owner, name, timed(stage, getattr(owner, name)))


@cache
def noise() -> np.ndarray:
    return np.random.default_rng(0).random(3 * NOISE_SAMPLES, np.float32)


def filled(sampling: Sampling, index: int) -> Chunk:
    size = math.prod(sampling.shape)
    values = noise()[index % (NOISE_SAMPLES // size) * 3 * size :]
    visibilities = values[: 2 * size].view(np.complex64).reshape(sampling.shape)
    weights = values[2 * size : 3 * size].reshape(sampling.shape)
    weights = weights if simulation.preset.flagged else weights[:, :1].copy()
    chunk = Chunk(sampling, visibilities, weights)
    chunk.weight_sum  # noqa: B018 (a stored chunk comes with it)
    return chunk


@cache
def briggs_factors() -> WeightFactors:
    grid = WeightGrid(simulation.image, plan.layout.facets_per_axis)
    density = Density(1.0, lambda _: noise()[: grid.tile_cells])
    return WeightFactors(Weighting("briggs", 0.0), grid, density)


def weighted(chunk: Chunk) -> Chunk:
    gains = noise().view(np.complex64)[: len(chunk.weights)]
    weights = briggs_factors().imaging_weights(chunk)
    return replace(chunk, weights=weights, factors=gains, whole=chunk.tally)


def run_unit(index: int) -> tuple[Counter[str], ...]:
    """Return the seconds of a unit's invert, predict and weighted invert, and its work."""
    layout, facets = plan.layout, range(plan.layout.facet_count)
    samplings = [simulation.sampling(chunk) for chunk in plan.unit(index)]
    chunks = [filled(sampling, place) for place, sampling in enumerate(samplings)]
    out = np.ones(max(chunk.visibilities.size for chunk in chunks), np.complex64)

    def invert(chunks: Iterable[Chunk]) -> tuple[Unit, list[np.ndarray]]:
        unit = Unit(layout, samplings, "invert", workspace, plan.sample_bytes)
        cut = timed("contributions", cut_contributions)
        pairs = zip(unit.subgrids, unit.invert(chunks), strict=True)
        return unit, [cut(layout, subgrid, image, facets) for subgrid, image in pairs]

    def predict() -> None:
        unit = Unit(layout, samplings, "predict", workspace, plan.sample_bytes)
        join = timed("contributions", join_contributions)
        images = (join(layout, *each) for each in zip(unit.subgrids, contributions, strict=True))
        for _ in unit.predict(images, lambda shape: out[: math.prod(shape)].reshape(shape)):
            pass

    spent.clear()
    unit, contributions = timed("all", invert)(chunks)
    inverting = spent.copy()
    spent.clear()
    timed("all", predict)()
    predicting = spent.copy()
    spent.clear()
    timed("all", invert)(map(weighted, chunks))
    return inverting, predicting, spent.copy(), work_of(unit, unit.tally)


def warm_up() -> None:
    """Fault the workspace in, as the first unit of a pass does for all the rest."""
    workspace.store(plan.sample_bytes).fill(0)
    workspace.scratch(scratch_bytes(plan.layout)).fill(0)


def work_of(unit: Unit, tally: Tally) -> Counter[str]:
    methods, merged = unit._methods, unit._merged
    steps = methods.rays["stop"] - methods.rays["first"]
    boxes = [tower.box for side in unit._towers for tower in side.whole]
    return Counter(
        {
            "visibilities": tally.visibilities,
            "points": sum(rows.size // 2 for own in methods.points for rows in own),
            "steps gridded": int(steps[~merged].sum()),
            "steps merged": int(steps[merged].sum()),
            "lattice points": sum(each.lattice.size // 2 for each in unit._mergings),
            "cells of layers": sum(len(u) * len(v) * 256 * (len(w) + 7) for u, v, w in boxes),
            "exchanged bins": sum(s.x.bins * s.y.bins for s in unit.subgrids)
            * plan.layout.facet_count,
        }
    )


def main() -> None:
    global simulation, plan
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("preset")
    parser.add_argument("--set", action="append", default=[], metavar="OPTION=VALUE")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--gridders", type=int, help="to plan for; by default --cores")
    parser.add_argument("--every", type=int, default=1, help="take only every so-manieth unit")
    parser.add_argument("--instructions", choices=_native.instruction_sets())
    arguments = parser.parse_args()
    threadpool_limits(1)
    if arguments.instructions:
        _native.use_instruction_set(arguments.instructions)

    options = {name: float(value) for name, value in (each.split("=") for each in arguments.set)}
    preset = "standin" if arguments.preset in SHAPES else arguments.preset
    simulation = Simulation(preset, arguments.seed, **SHAPES.get(arguments.preset, {}) | options)
    gridders = arguments.gridders or arguments.cores
    resources = WorkerResources(gridders, max(1, gridders // 8), 3 * 2**30, 8 * 2**30)
    plan = make_plan(simulation.image, simulation.footprints(), resources)
    print(plan.summary())
    time_stages()
    noise()
    with multiprocessing.get_context("fork").Pool(arguments.cores, warm_up) as pool:
        results = pool.map(run_unit, range(0, plan.unit_count, arguments.every), chunksize=1)

    *passes, work = (sum(each, Counter()) for each in zip(*results, strict=True))
    visibilities = work.pop("visibilities")
    print(f"{len(results)} units, {visibilities:.2e} visibilities, and for each of those:")
    print(", ".join(f"{count / visibilities:.3f} {name}" for name, count in work.items()))
    print(f"{'ns':22} invert predict weighted")
    for stage in (*STAGES, "contributions", "all"):
        each = (1e9 * seconds[stage] / visibilities for seconds in passes)
        print("{:22} {:6.2f} {:7.2f} {:8.2f}".format(stage, *each))


if __name__ == "__main__":
    main()
