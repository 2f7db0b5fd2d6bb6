"""CPU nanoseconds for each visibility in each stage of the transform, outside the service.

    python -m benchmarks.stages standin --cores 8 --every 4

The units of a real plan are gridded side by side, one process to a core, so that they compete for
memory as they do in a pass. Coordinates are the preset's. Visibilities and weights are noise from
a buffer larger than any cache, since their values do not change the time. A third column
inverts again with Briggs weights and with a gain for each row, as if that had been looked up.

A stage's roofline is the count of its multiply-adds, at the rate at which this core multiplies
matrices. The last line is the mean of invert and predict.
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
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.planning import WorkerResources, make_plan
from skyfacet.science.weighting import Weighting
from skyfacet.science.weighting.factors import Density, WeightFactors
from skyfacet.science.weighting.weight_grid import WeightGrid
from skyfacet.simulate import Simulation
from skyfacet.transform import Unit, Workspace, _native, cut_contributions, join_contributions
from skyfacet.transform.layout import Layout
from skyfacet.transform.points import PointRows
from skyfacet.transform.towers import SortedBatch, scratch_bytes

STAGES = {
    "imaging weights": [(WeightFactors, "imaging_weights")],
    "geometry": [(Unit, "__init__")],
    "rows and rays": [(_native.RowResampler, "to_rays"), (_native.RowResampler, "from_rays")],
    "copying points": [(PointRows, "load"), (PointRows, "copy_degridded_to_chunk")],
    "sorting": [(SortedBatch, "__init__")],
    "lattices and towers": [(SortedBatch, "grid"), (SortedBatch, "degrid")],
}
NOISE_SAMPLES = 2**25

spent: Counter[str] = Counter()
workspace = Workspace()
simulation: Simulation
layout: Layout
sample_bytes: int


def timed(stage: str, function: Callable) -> Callable:
    """Make a function add its seconds to a stage, less those of the stages that it calls."""

    @wraps(function)
    def wrapper(*arguments: object, **named: object) -> object:
        start, before = time.thread_time(), spent.total()
        try:
            return function(*arguments, **named)
        finally:
            spent[stage] += time.thread_time() - start - (spent.total() - before)

    return wrapper


def time_stages(stages: dict[str, list[tuple[object, str]]]) -> None:
    """Make every stage add its seconds to `spent`."""
    for stage, methods in stages.items():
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
    grid = WeightGrid(simulation.image, layout.facets_per_axis)
    density = Density(1.0, lambda _: noise()[: grid.tile_cells])
    return WeightFactors(Weighting("briggs", 0.0), grid, density)


def weighted(chunk: Chunk) -> Chunk:
    gains = noise().view(np.complex64)[: len(chunk.weights)]
    weights = briggs_factors().imaging_weights(chunk)
    return replace(chunk, weights=weights, factors=gains, whole=chunk.tally)


def run_unit(samplings: list[Sampling]) -> tuple[Counter[str], ...]:
    """Return the seconds of a unit's invert, predict and weighted invert, and its work."""
    facets = range(layout.facet_count)
    chunks = [filled(sampling, place) for place, sampling in enumerate(samplings)]
    out = np.ones(max(chunk.visibilities.size for chunk in chunks), np.complex64)

    def invert(chunks: Iterable[Chunk]) -> tuple[Unit, list[np.ndarray]]:
        unit = Unit(layout, samplings, "invert", workspace, sample_bytes)
        cut = timed("contributions", cut_contributions)
        pairs = zip(unit.subgrids, unit.invert(chunks), strict=True)
        return unit, [cut(layout, subgrid, image, facets) for subgrid, image in pairs]

    def predict() -> None:
        unit = Unit(layout, samplings, "predict", workspace, sample_bytes)
        join = timed("contributions", join_contributions)
        images = (join(layout, *each) for each in zip(unit.subgrids, contributions, strict=True))
        for _ in unit.predict(images, lambda shape: out[: math.prod(shape)].reshape(shape)):
            pass

    spent.clear()
    unit, contributions = timed("the rest", invert)(chunks)
    inverting = spent.copy()
    spent.clear()
    timed("the rest", predict)()
    predicting = spent.copy()
    spent.clear()
    timed("the rest", invert)(map(weighted, chunks))
    counted = dict.fromkeys(("visibilities", "resampled"), unit.tally.visibilities)
    return inverting, predicting, spent.copy(), work_of(unit, layout) + Counter(counted)


def warm_up() -> None:
    """Fault the workspace in, as the first unit of a pass does for all the rest."""
    workspace.store(sample_bytes).fill(0)
    workspace.scratch(scratch_bytes(layout)).fill(0)


def work_of(unit: Unit, layout: Layout) -> Counter[str]:
    methods, merged = unit._methods, sum(side.merged_steps for side in unit._towers)
    steps = methods.rays["stop"] - methods.rays["first"]
    boxes = [tower.box for side in unit._towers for tower in side.whole]
    bands = [side.bands(tower) for side in unit._towers for tower in side.whole]
    return Counter(
        {
            "points": sum(rows.size // 2 for own in methods.points for rows in own),
            "steps gridded": int(steps.sum()) - merged,
            "steps merged": merged,
            "cells of layers": sum(len(u) * len(v) * 256 * (len(w) + 7) for u, v, w in boxes),
            "points of FFTs": sum(
                (len(u) * 16 + layout.covered_quanta * along.order)
                * (len(w) + 7)
                * layout.period
                * across.order
                for (u, _, w), (along, across) in zip(boxes, bands, strict=True)
            ),
            "exchanged bins": sum(s.x.bins * s.y.bins for s in unit.subgrids) * layout.facet_count,
        }
    )


def multiply_adds(work: Counter[str], layout: Layout) -> dict[str, float]:
    """Count the multiply-adds that each stage needs. One in single precision counts as half."""
    steps = work["steps gridded"] + work["steps merged"]
    sheet = 2 * layout.support * layout.w_support
    spread = work["steps gridded"] + layout.support * work["points"]
    return {
        "rows and rays": 44 * work["resampled"] + 132 * steps,
        "lattices and towers": 64 * work["steps merged"]
        + sheet * spread
        + 20 * work["points of FFTs"],
    }


def peak_rate(instructions: str) -> float:
    """Measure this core's multiply-adds a second, and scale them to an instruction set's width."""
    matrix, best = np.ones((600, 600)), math.inf
    for _ in range(5):
        began = time.thread_time()
        matrix @ matrix
        best = min(best, time.thread_time() - began)
    sets = _native.instruction_sets()
    return len(matrix) ** 3 / best / 2 ** sets[::-1].index(instructions)


def preset_units(arguments: argparse.Namespace) -> tuple[Layout, int, list[list[Sampling]]]:
    """Return a plan's layout, its memory for samples, and every so-manieth unit's coordinates."""
    gridders = arguments.gridders or arguments.cores
    resources = WorkerResources(gridders, max(1, gridders // 8), 3 * 2**30, 8 * 2**30)
    plan = make_plan(simulation.image, simulation.footprints(), resources)
    print(plan.summary())
    members = map(plan.unit, range(0, plan.unit_count, arguments.every))
    return plan.layout, plan.sample_bytes, [list(map(simulation.sampling, own)) for own in members]


def main() -> None:
    global simulation, layout, sample_bytes
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("preset", help="a preset or a shape")
    parser.add_argument("--set", action="append", default=[], metavar="OPTION=VALUE")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cores", type=int, default=8)
    parser.add_argument("--gridders", type=int, help="to plan for; by default --cores")
    parser.add_argument("--every", type=int, default=1, help="take only every so-manieth unit")
    sets = _native.instruction_sets()
    parser.add_argument("--instructions", choices=sets, default=sets[-1])
    arguments = parser.parse_args()
    threadpool_limits(1)
    _native.use_instruction_set(arguments.instructions)

    options = {name: float(value) for name, value in (e.split("=") for e in arguments.set)}
    options = SHAPES.get(arguments.preset, {}) | options
    preset = "standin" if arguments.preset in SHAPES else arguments.preset
    simulation = Simulation(preset, arguments.seed, **options)
    layout, sample_bytes, units = preset_units(arguments)
    time_stages(STAGES)
    noise()
    with multiprocessing.get_context("fork").Pool(arguments.cores, warm_up) as pool:
        results = pool.map(run_unit, units, chunksize=1)

    *passes, work = (sum(each, Counter()) for each in zip(*results, strict=True))
    rate = peak_rate(arguments.instructions)
    roofline = Counter(
        {stage: count / rate for stage, count in multiply_adds(work, layout).items()}
    )
    for seconds in (*passes, roofline):
        seconds["all"] = seconds.total()
    visibilities = work.pop("visibilities")
    print(f"{len(results)} units, {visibilities:.2e} visibilities, and for each of those:")
    print(", ".join(f"{count / visibilities:.3f} {name}" for name, count in work.items()))
    print(f"{'ns':22} invert predict weighted roofline, at {rate:.1e} multiply-adds a second")
    for stage in (*STAGES, "contributions", "the rest", "all"):
        each = (1e9 * seconds[stage] / visibilities for seconds in (*passes, roofline))
        print("{:22} {:6.2f} {:7.2f} {:8.2f} {:8.2f}".format(stage, *each))
    print(f"{1e9 * (passes[0]['all'] + passes[1]['all']) / 2 / visibilities:.2f}")


if __name__ == "__main__":
    main()
