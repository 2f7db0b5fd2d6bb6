"""`skyfacet ingest` of a Measurement Set that is in the page cache, as a whole command.

The command and the cluster share the same cores. Every stored sample is read back and checked.
"""

import argparse
import os
import sys
from collections.abc import Iterator
from functools import partial

import numpy as np

from benchmarks import setting
from benchmarks.commands import timed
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
            with setting.local_service(arguments, folder / "home") as client:
                os.sync()
                seconds = timed("skyfacet ingest data.ms --name data", folder, cores)
                if sum(stored(client, "data")) % 2**64 != sum(written(simulation)) % 2**64:
                    sys.exit("The stored samples are wrong, so this time does not count.")
        print(Timing(f"ingest, seed {recipe.seed}", simulation.visibilities, seconds, cores))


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
    main(parser.parse_args())
