"""Time the plan for the true run, 400 TB of `karoo` at 65,536 pixels, and estimate its needs."""

import argparse
import resource
import time

from skyfacet.allocator import peak_memory, reset_peak_memory, return_memory
from skyfacet.client.display import print_figures
from skyfacet.planning import Resources, capacity, make_plan
from skyfacet.simulate import Simulation

GIB = 2**30


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dumps", type=int, default=1564)
    parser.add_argument("--cores-per-node", type=int, default=8)
    parser.add_argument("--nodes", type=int, default=500)
    arguments = parser.parse_args()
    nodes = arguments.nodes

    simulation = Simulation("karoo", 1, dumps=arguments.dumps)
    footprints = simulation.footprints()  # a stored observation has these in its chunk table
    cluster = Resources(nodes * arguments.cores_per_node, nodes, 4 * GIB, 8 * GIB)
    return_memory()
    reset_peak_memory()
    began, cpu = time.monotonic(), resource.getrusage(resource.RUSAGE_SELF).ru_utime
    plan = make_plan(simulation.image, footprints, cluster)
    seconds = time.monotonic() - began
    cpu = resource.getrusage(resource.RUSAGE_SELF).ru_utime - cpu
    figures = plan.summary()
    print_figures(figures | capacity.estimate(figures, nodes, cluster.gridders, "network"))
    print(
        f"Planned in {seconds:.0f} s ({cpu:.0f} s of user time) and {peak_memory() / 1e9:.2f} GB, "
        f"of which the chunks' footprints are {footprints.nbytes / 1e9:.2f} GB."
    )


if __name__ == "__main__":
    main()
