"""Sealing an observation of very many chunks: the time, and how much memory it adds.

Accepting them would take hours, so one real chunk's row is copied straight into the catalog.
"""

import argparse
import time
from pathlib import Path

import numpy as np
import psutil

from benchmarks import setting
from skyfacet.catalog import MAX_KEYS, Catalog
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.state.chunk_format import encode_chunk
from skyfacet.state.chunk_objects import locate
from skyfacet.state.chunk_table import ROW, summarise
from skyfacet.state.observations import Observations, entries_for
from skyfacet.system import allocator


def main(arguments: argparse.Namespace) -> None:
    simulation, count = Simulation("demo", 0), round(arguments.chunks)
    chunk = simulation.chunk(0)
    with setting.scratch(arguments) as folder:
        catalog = open_catalog(arguments.catalog or f"sqlite://{folder}/catalog.sqlite")
        observations = Observations(catalog, open_store(str(folder / "store")))
        opened = observations.open(folder.name, "benchmark", simulation.pointing, "copies")
        row = np.array([(summarise(chunk), locate({0: b"".join(encode_chunk(chunk))})[0])], ROW)
        fill(catalog, opened.id, row.tobytes(), count)
        allocator.reset_peak_memory()
        before, began = psutil.Process().memory_info().rss, time.monotonic()
        accepted = observations.seal(opened.name, count).accepted
        seconds, added = time.monotonic() - began, allocator.peak_memory() - before
    if accepted.visibilities != count * chunk.visibilities.size:
        raise SystemExit(f"WRONG: the seal counted {accepted}.")
    print(f"{count:,} chunks: {seconds:.1f} s, {added / 2**20:.0f} MiB more memory")


def fill(catalog: Catalog, observation_id: str, row: bytes, count: int) -> None:
    step = MAX_KEYS - 3  # room for the marks of two pages, and the key that sealing watches
    for start in range(0, count, step):
        put = {}
        for index in range(start, min(start + step, count)):
            put |= entries_for(observation_id, index, row)
        catalog.commit({}, put)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunks", type=float, default=1e6)
    parser.add_argument("--catalog", help="the URL of one to use (default: a new SQLite file)")
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to use")
    main(parser.parse_args())
