"""Grid real units of several plans, compare them with the planner's estimates, and refit its costs.

Each unit is inverted and predicted in one process, with no store and no network. Generating its
chunks is not timed.
"""

import argparse
import math
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial

import numpy as np
from scipy.optimize import nnls

from skyfacet.client.parallel import in_processes
from skyfacet.data.chunks import Chunk, Sampling, footprints
from skyfacet.data.parts import ChunkOrPart, ChunkPart
from skyfacet.planning import Plan, PlanOptions, WorkerResources, memory
from skyfacet.planning.boxes import chunk_boxes
from skyfacet.planning.costs import TRANSFORM_SECONDS, CostModel, WorkAmounts
from skyfacet.planning.parts import plan_with_parts
from skyfacet.simulate import Simulation
from skyfacet.system.allocator import peak_memory, reset_peak_memory, return_memory
from skyfacet.system.machine import usable_cores
from skyfacet.transform import Unit, Workspace, cut_contributions, join_contributions

GIB = 2**30


@dataclass(frozen=True)
class Case:
    preset: str
    gridders: int
    support: tuple[int, int]
    subgrid_cells: int | None
    options: tuple[tuple[str, float], ...] = ()

    def __str__(self) -> str:
        options = "".join(f" {name}={value:g}" for name, value in self.options)
        widths = f", subgrids of {self.subgrid_cells}" if self.subgrid_cells else ""
        return f"{self.preset}{options}, {self.gridders} gridders, {self.support} taps{widths}"


CASES = [
    Case(preset, gridders, support, cells, tuple(options.items()))
    for preset, options, sizes in (
        ("standin", {}, (8, 64)),
        ("cored", {}, (4, 32)),
        ("wide", {}, (8, 32)),
        ("wedge", {}, (8, 64)),
        ("standin", {"channels": 4, "size": 2048, "dumps": 200}, (8,)),
        ("standin", {"channels": 256, "size": 4096, "dumps": 1}, (8,)),
        ("karoo", {"dumps": 8}, (2000,)),
        ("karoo", {"dumps": 4, "antennas": 800}, (200,)),
    )
    for gridders in sizes
    for support, cells in (((8, 8), None), ((10, 9), None), ((10, 8), 256), ((10, 9), 512))
    if (preset, cells) != ("karoo", 256)  # its subgrids would be mostly margin, and not fit
]


@dataclass(frozen=True)
class Measured:
    """One real unit, beside what the planner would say of it."""

    work: WorkAmounts
    seconds: float  # the mean of the two directions
    exchange_bytes: int
    image_bytes: int
    image_bound: float
    other_bytes: int  # the peak beside its images, its samples and the towers' scratch
    other_bound: float

    @property
    def estimated_seconds(self) -> float:
        return float(np.dot(self.work, TRANSFORM_SECONDS))

    @property
    def estimated_exchange_bytes(self) -> float:
        return 16 * self.work.exchanged_bins


def measure(
    plan: Plan, samplings: Sequence[Sampling], observe: Callable[[Sampling], Chunk]
) -> Measured:
    """Invert and predict one unit of a plan, whose chunks `observe` generates."""
    layout, workspace, generating = plan.layout, Workspace(), 0.0
    workspace.store(plan.sample_bytes).fill(0)
    workspace.scratch(memory.scratch_bytes(layout)).fill(0)

    def chunks() -> Iterator[Chunk]:
        nonlocal generating
        for sampling in samplings:
            began = time.thread_time()
            chunk = observe(sampling)
            generating += time.thread_time() - began
            yield chunk

    return_memory()
    reset_peak_memory()
    before, began = peak_memory(), time.thread_time()
    unit = Unit(layout, samplings, "invert", workspace, plan.sample_bytes)
    images, subgrids = unit.invert(chunks()), unit.subgrids
    image_bytes, peak = sum(image.nbytes for image in images), peak_memory() - before
    del unit
    facets = range(layout.facet_count)
    model = (
        join_contributions(layout, subgrid, list(cut_contributions(layout, subgrid, image, facets)))
        for subgrid, image in zip(subgrids, images, strict=True)
    )
    for _ in Unit(layout, samplings, "predict", workspace, plan.sample_bytes).predict(
        image * 1e-30 for image in model
    ):
        pass
    seconds = (time.thread_time() - began - generating) / 2

    found = np.concatenate([footprints(each.uvw, [each.frequencies]) for each in samplings])
    box = chunk_boxes(layout, found).merged(np.arange(len(found)), np.array([0]))
    return Measured(
        work=WorkAmounts(
            *(float(each[0]) for each in CostModel(layout, plan.sample_bytes).work(box))
        ),
        seconds=seconds,
        exchange_bytes=layout.facet_count * sum(map(layout.contribution_bytes, subgrids)),
        image_bytes=image_bytes,
        image_bound=float(memory.image_bytes(layout, box)[0]),
        other_bytes=peak - image_bytes,
        other_bound=float(memory.row_bytes(box)[0])
        + memory.tower_bytes(layout)
        - memory.scratch_bytes(layout)
        + memory.IO_BYTES,
    )


def comparison(units: Sequence[Measured]) -> str:
    """Give the real figures as multiples of the planner's: of sums, or the greatest for a bound."""
    seconds = np.array([(unit.seconds, unit.estimated_seconds) for unit in units])
    ratios = seconds[:, 0] / seconds[:, 1]
    exchange = sum(unit.exchange_bytes for unit in units)
    return (
        f"{1e9 * seconds[:, 0].sum() / sum(unit.work.visibilities for unit in units):6.1f} ns; "
        f"seconds {np.divide(*seconds.sum(axis=0)):.2f} "
        f"({ratios.min():.2f} to {ratios.max():.2f}), "
        f"exchange {exchange / sum(unit.estimated_exchange_bytes for unit in units):.2f}, "
        f"images at most {max(unit.image_bytes / unit.image_bound for unit in units):.2f}, "
        f"other memory at most {max(unit.other_bytes / unit.other_bound for unit in units):.2f}"
    )


def sampling_of(whole: Callable[[int], Sampling], member: ChunkOrPart) -> Sampling:
    """Return the coordinates of a chunk or of a part of one, given a way to get whole chunks'."""
    return member.sampling(whole(member.chunk)) if isinstance(member, ChunkPart) else whole(member)


def spread_by_cost(plan: Plan, count: int) -> list[int]:
    """Pick units with chances in proportion to their estimated seconds."""
    ends = plan.costs.cumsum()
    return np.unique(ends.searchsorted((np.arange(count) + 0.5) / count * ends[-1])).tolist()


def _planned(case: Case) -> tuple[Simulation, Plan]:
    simulation = Simulation(case.preset, 1, **dict(case.options))
    resources = WorkerResources(case.gridders, max(1, case.gridders // 4), 4 * GIB, 32 * GIB)
    across = case.subgrid_cells and math.ceil(1.5 * simulation.image.size / case.subgrid_cells)
    options = PlanOptions(supports=case.support, subgrids=across and across**2)
    plan = plan_with_parts(
        simulation.image,
        simulation.footprints(),
        resources,
        options,
        partial(sampling_of, simulation.sampling),
    )
    return simulation, plan


def _measure_case(count: int, case: Case) -> tuple[Case, list[Measured]]:
    simulation, plan = _planned(case)
    units = [plan.unit_chunks_and_parts(unit) for unit in spread_by_cost(plan, count)]
    sampling = partial(sampling_of, simulation.sampling)
    return case, [measure(plan, list(map(sampling, unit)), simulation.observe) for unit in units]


def fit(units: Sequence[Measured]) -> WorkAmounts:
    """Find the seconds for each term that give the least relative error, near the present ones."""
    present = np.array(TRANSFORM_SECONDS)
    shares = np.array([np.array(unit.work) * present / unit.seconds for unit in units])
    # Some terms always occur together, and only the present values can tell those apart.
    # The last three, of images and contributions, are small and would otherwise be fitted as 0.
    prior = np.diag([0.5] * (len(present) - 3) + [3] * 3)
    factors, _ = nnls(np.vstack([shares, prior]), np.r_[np.ones(len(units)), prior.diagonal()])
    return WorkAmounts(*(factors * present))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--units", type=int, default=6, help="of each plan")
    parser.add_argument("--processes", type=int, default=min(8, usable_cores()))
    arguments = parser.parse_args()
    work, units = partial(_measure_case, arguments.units), []
    for case, found in in_processes(work, CASES, arguments.processes):
        print(f"{case!s:66} {comparison(found)}", flush=True)
        units += found
    fitted = fit(units)
    for name, seconds in fitted._asdict().items():
        print(f"    {name}={seconds:.2e},")
    errors = [np.dot(unit.work, fitted) / unit.seconds - 1 for unit in units]
    print(f"With these, the rms error of a unit is {np.sqrt(np.mean(np.square(errors))):.0%}.")


if __name__ == "__main__":
    main()
