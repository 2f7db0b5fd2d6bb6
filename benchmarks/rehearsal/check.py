"""Hold the rehearsal against real runs: an invert and a predict of stored data on a local cluster.

Each is rehearsed as the true run is, but with this cluster's cores and memory, and with a folder in
the page cache for its store. The times are from submit to complete.
"""

import argparse
import time
from dataclasses import replace

from threadpoolctl import threadpool_limits

from benchmarks import setting
from benchmarks.rehearsal.director import Director, Settings
from benchmarks.rehearsal.hardware import Hardware
from benchmarks.rehearsal.observation import SimulatedTable, admit
from skyfacet.state.records import SimulationSpec

_ALL_UNITS = Settings(units_each=10**6, small_run_seconds=0)


def main(arguments: argparse.Namespace) -> None:
    cores = setting.local_cores(arguments) // arguments.nodes
    hardware = Hardware(arguments.nodes, cores, arguments.gib, copies=1, is_remote=False)
    hardware = replace(hardware, link=1e10, write_cost=hardware.cached_cost, store_latency=1e-3)
    hardware = replace(hardware, exchange_call_seconds=2.5e-3)  # as there is no network
    arguments.gridder_memory, arguments.facet_memory = hardware.caps
    with setting.scratch(arguments) as home, setting.local_service(arguments, home) as client:
        for recipe in setting.recipes(arguments):
            table = SimulatedTable(SimulationSpec(**recipe.model_dump()))
            name = f"night-{recipe.seed}"
            client.simulate(recipe.preset, name, seed=recipe.seed, options=recipe.options)
            run = None
            for kind in ("invert", "predict"):
                began, image = time.monotonic(), table.simulation.image
                run = client.predict(name, run.id) if run else client.invert(name, image)
                client.wait(run.id)
                real, admitted = time.monotonic() - began, admit(kind, table, hardware)
                director = Director(admitted, table, hardware, _ALL_UNITS)
                estimate = director.rehearse().seconds
                print(
                    f"{arguments.preset}, seed {recipe.seed}, {kind}: {real:.1f} s, "
                    f"estimated {estimate:.1f} ({estimate / real - 1:+.0%})",
                    flush=True,
                )


if __name__ == "__main__":
    parser = setting.parser(__doc__, shapes=True)
    parser.add_argument("--gib", type=float, default=8, help="of memory for each node")
    threadpool_limits(1)
    main(parser.parse_args())
