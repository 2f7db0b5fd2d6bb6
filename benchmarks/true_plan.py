"""Plan the true run, 400 TB of `karoo` at 65,536 pixels, as it would be after a real ingest.

Every dump is sorted and cut by ingest's own code, on all the cores, and the chunks' footprints are
kept in scratch files, as a stored observation keeps them in its table. That is ingest's work, and
is timed apart. The last line is the exchange, as a share of the input at 8 bytes a visibility.
"""

import argparse
import tempfile
import time
from collections.abc import Iterator
from functools import cache, partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks import unit_costs
from skyfacet.client.display import print_figures
from skyfacet.client.parallel import in_processes
from skyfacet.data.chunks import Sampling
from skyfacet.data.parts import ChunkOrPart
from skyfacet.planning import Plan, PlanOptions, WorkerResources, capacity
from skyfacet.planning.parts import plan_with_parts
from skyfacet.simulate import Simulation
from skyfacet.simulate.presets import TRUE_DUMPS
from skyfacet.system.allocator import peak_memory, reset_peak_memory, return_memory
from skyfacet.system.machine import usable_cores

GIB = 2**30
STORED_BYTES = 12.2  # for a visibility, with its weight and its share of the coordinates


@cache
def karoo(seed: int, dumps: int) -> Simulation:
    return Simulation("karoo", seed, dumps=dumps)


def lay_out(seed: int, dumps: int, folder: Path, block: int) -> tuple[int, int]:
    """Save the footprints of one block's chunks. Returns the block and the number of its chunks."""
    path = folder / f"{block}.npy"
    if not path.exists():
        np.save(path, karoo(seed, dumps).block_footprints(block))
    return block, len(np.load(path, mmap_mode="r"))


def sampling(seed: int, dumps: int, firsts: NDArray[np.int64], member: ChunkOrPart) -> Sampling:
    """Return a member's coordinates, given the number of each block's first chunk."""

    def whole(chunk: int) -> Sampling:
        block = int(firsts.searchsorted(chunk, side="right")) - 1
        return karoo(seed, dumps).block_sampling(block, int(chunk - firsts[block]))

    return unit_costs.sampling_of(whole, member)


def busy_share(plan: Plan, gridders: int) -> float:
    """By the estimated costs, with each gridder taking the next unit when it is free."""
    ends = np.zeros(gridders)
    for cost in plan.costs:
        ends[ends.argmin()] += cost
    return float(ends.mean() / ends.max())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--dumps", type=int, default=TRUE_DUMPS)
    add("--seed", type=int, default=1)
    add("--cores-per-node", type=int, default=8)
    add("--nodes", type=int, default=500)
    add("--check", type=int, default=0, metavar="N", help="grid N real units of the plan")
    add("--keep", type=Path, metavar="FOLDER", help="keep the footprints here, for another time")
    arguments = parser.parse_args()
    nodes, seed, dumps = arguments.nodes, arguments.seed, arguments.dumps
    cluster = WorkerResources(nodes * arguments.cores_per_node, nodes, 4 * GIB, 8 * GIB)
    simulation = karoo(seed, dumps)

    with tempfile.TemporaryDirectory(prefix="skyfacet-") as temporary:
        folder = (arguments.keep or Path(temporary)) / f"karoo-{seed}-{dumps}"
        folder.mkdir(parents=True, exist_ok=True)
        began, blocks = time.monotonic(), range(simulation.block_count)
        counts = dict(in_processes(partial(lay_out, seed, dumps, folder), blocks, usable_cores()))
        firsts = np.cumsum([0, *(counts[block] for block in blocks)])
        print(
            f"Cut {dumps:,} dumps into {firsts[-1]:,} chunks in {time.monotonic() - began:.0f} s."
        )

        def pages() -> Iterator[NDArray[np.void]]:
            return (np.load(folder / f"{block}.npy") for block in blocks)

        return_memory()
        reset_peak_memory()
        began, cpu, read = (
            time.monotonic(),
            time.process_time(),
            partial(sampling, seed, dumps, firsts),
        )
        plan = plan_with_parts(simulation.image, pages(), cluster, PlanOptions(), read)
        seconds, cpu, peak = time.monotonic() - began, time.process_time() - cpu, peak_memory()

    figures = plan.summary()
    print_figures(
        figures | capacity.estimate(figures, nodes, cluster.gridders, "network", STORED_BYTES)
    )
    print(
        f"Planned in {seconds:.0f} s ({cpu:.0f} s of CPU) and {peak / 1e9:.2f} GB. "
        "The median unit takes "
        f"{np.median(plan.costs):.0f} s, and gridders would be busy for "
        f"{busy_share(plan, cluster.gridders):.0%} of the pass."
    )
    measured = []
    for unit in unit_costs.spread_by_cost(plan, arguments.check):
        samplings = list(map(read, plan.unit_chunks_and_parts(unit)))
        measured.append(unit_costs.measure(plan, samplings, simulation.observe))
        print(f"Unit {unit:,}: {unit_costs.comparison(measured[-1:])}", flush=True)
    if measured:
        print(f"Real over planned: {unit_costs.comparison(measured)}")
    print(f"{plan.exchange_bytes / (capacity.VISIBILITY_BYTES * plan.visibilities):.4f}")


if __name__ == "__main__":
    main()
