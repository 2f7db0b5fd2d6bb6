"""Time the plan for the true run: 400 TB of `karoo` on 500 nodes, at 65,536 pixels."""

import argparse
import resource
import time

from skyfacet.allocator import peak_memory, reset_peak_memory, return_memory
from skyfacet.planning import Resources, make_plan
from skyfacet.simulate import Simulation

GIB = 2**30


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dumps", type=int, default=1564)
    parser.add_argument("--cores-per-node", type=int, default=8)
    arguments = parser.parse_args()

    simulation = Simulation("karoo", 1, dumps=arguments.dumps)
    footprints = simulation.footprints()  # a stored observation has these in its chunk table
    cluster = Resources(500 * arguments.cores_per_node, 500, 4 * GIB, 8 * GIB)
    return_memory()
    reset_peak_memory()
    began, cpu = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF).ru_utime
    plan = make_plan(simulation.image, footprints, cluster)
    seconds = time.monotonic() - began
    cpu = resource.getrusage(resource.RUSAGE_SELF).ru_utime - cpu
    for name, value in plan.summary().items():
        print(f"{name:>22} {value:.4g}")
    print(
        f"Planned in {seconds:.0f} s ({cpu:.0f} s of user time) and {peak_memory() / 1e9:.2f} GB, "
        f"of which the chunks' footprints are {footprints.nbytes / 1e9:.2f} GB."
    )


if __name__ == "__main__":
    main()
