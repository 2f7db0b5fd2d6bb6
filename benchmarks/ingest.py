"""`skyfacet ingest` of a Measurement Set that is in the page cache, as a whole command.

The command and the cluster share the same cores. Every stored sample is read back and checked.
"""

import argparse
import os
import shutil
import sys
from collections.abc import Iterator
from functools import partial
from pathlib import Path

import numpy as np
import psutil

from benchmarks import setting
from benchmarks.commands import await_idle_cluster, timed
from benchmarks.cycle import Timing
from skyfacet.client import Client
from skyfacet.client.ingest import simulation_of
from skyfacet.client.parallel import in_threads
from skyfacet.formats.ms import write_simulation
from skyfacet.simulate import Simulation


def main(arguments: argparse.Namespace) -> None:
    cores = setting.local_cores(arguments)
    for recipe in setting.recipes(arguments):
        simulation = simulation_of(recipe)
        with setting.scratch(arguments) as folder:
            write_simulation(simulation, folder / "data.ms", tiled=not arguments.untiled)
            expected = sum(written(simulation)) % 2**64
            for _ in range(arguments.ingests):
                shutil.rmtree(folder / "home", ignore_errors=True)
                with setting.local_service(arguments, folder / "home") as client:
                    await_idle_cluster()
                    before = counters(cores)
                    seconds = timed("skyfacet ingest data.ms --name data", folder, cores)
                    busy, moved = (counters(cores) - before) / simulation.visibilities
                    if sum(stored(client, "data")) % 2**64 != expected:
                        sys.exit("The stored samples are wrong, so this time does not count.")
                read, kept = (
                    size(folder / name) / simulation.visibilities
                    for name in ("data.ms", "home/store")
                )
                print(
                    Timing(f"ingest, seed {recipe.seed}", simulation.visibilities, seconds, cores)
                )
                print(
                    f"  for each visibility: {1e9 * busy:.0f} ns of processor, {read:.1f} bytes in "
                    f"the set, {moved:.1f} sent, {kept:.1f} stored; "
                    f"load {os.getloadavg()[0]:.0f}"
                )


def counters(cores: int) -> np.ndarray:
    """The busy seconds of the cores in use and the bytes sent over loopback, by any program."""
    times = psutil.cpu_times(percpu=True)
    used = [times[core] for core in sorted(os.sched_getaffinity(0))[:cores]]
    busy = sum(each.user + each.system + each.irq + each.softirq for each in used)
    return np.array([busy, psutil.net_io_counters(pernic=True)["lo"].bytes_sent])


def size(folder: Path) -> int:
    return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())


def stored(client: Client, name: str) -> Iterator[int]:
    indices = range(client.observation(name).accepted.chunks)
    for chunk in in_threads(partial(client.chunk, name), indices, 4):
        sampling = chunk.sampling
        yield digest(sampling.rows, sampling.first_channel, chunk.visibilities, chunk.weights)


def written(simulation: Simulation) -> Iterator[int]:
    start = 0
    for dump in simulation.dumps():
        yield digest(start + np.arange(len(dump.uvw)), 0, dump.visibilities, dump.weights)
        start += len(dump.uvw)


def digest(rows: np.ndarray, first: int, visibilities: np.ndarray, weights: np.ndarray) -> int:
    """Of each weighted sample's bits and place. Digests add up, however samples are grouped."""
    places = (rows[:, None] << 17) + first + np.arange(visibilities.shape[1])
    bits = np.ascontiguousarray(visibilities * weights + 0).view(np.uint64)  # + 0 undoes -0.0
    return int((bits * (2 * places + 1).view(np.uint64)).sum())


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    parser.add_argument("--untiled", action="store_true", help="rather than tiles of whole rows")
    parser.add_argument("--ingests", type=int, default=1, help="of each set, into a new cluster")
    main(parser.parse_args())
