"""Sealing an observation of very many chunks: the time, and how much memory it adds.

Accepting them would take hours, so full pages of one real chunk's row are stored directly, with an
empty object for every three chunks. The store is in memory, so this is the seal's own work.
"""

import argparse
import time
import uuid

import numpy as np
import psutil

from skyfacet.catalog import Catalog
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.data.chunks import tally_of
from skyfacet.simulate import Simulation
from skyfacet.state.backends import open_catalog
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.chunks.objects import locate, object_keys
from skyfacet.state.chunks.table import PAGE_ROWS, ROW, summarise, write_page
from skyfacet.state.observations import Observations
from skyfacet.state.observations.keys import mark_key, stored_key
from skyfacet.state.observations.rows import size_of
from skyfacet.state.records import StoredPage, encode
from skyfacet.store import Store
from skyfacet.store.memory import MemoryStore
from skyfacet.system import allocator

CHUNKS_PER_OBJECT = 3


def main(arguments: argparse.Namespace) -> None:
    simulation, pages = Simulation("demo", 0), round(arguments.chunks / PAGE_ROWS)
    chunk, count = simulation.chunk(0), pages * PAGE_ROWS
    catalog = open_catalog(arguments.catalog) if arguments.catalog else MemoryCatalog()
    observations = Observations(catalog, store := MemoryStore())
    opened = observations.open(uuid.uuid4().hex, "benchmark", simulation.pointing, "copies")
    row = np.array([(summarise(chunk), locate({0: b"".join(encode_chunk(chunk))})[0])], ROW)
    for page in range(pages):
        add_page(catalog, store, opened.id, page, row.repeat(PAGE_ROWS))
    allocator.reset_peak_memory()
    before, began = psutil.Process().memory_info().rss, time.process_time()
    accepted = observations.seal(opened.name, count).accepted
    seconds, added = time.process_time() - began, allocator.peak_memory() - before
    if accepted.visibilities != count * chunk.visibilities.size:
        raise SystemExit(f"WRONG: the seal counted {accepted}.")
    print(f"{count:,} chunks: {seconds:.2f} s of CPU, {added / 2**20:.0f} MiB more memory")


def add_page(catalog: Catalog, store: Store, id: str, page: int, rows: np.ndarray) -> None:
    indices = page * PAGE_ROWS + np.arange(PAGE_ROWS)
    numbers = indices - indices % CHUNKS_PER_OBJECT
    rows["location"]["object_number"] = numbers
    rows["location"]["object_digest"] = numbers.repeat(2).view("V16")
    for key in object_keys(id, rows["location"]):
        store.put(key, b"")
    ref = write_page(store, id, page, rows)
    stored = encode(StoredPage(ref, tally_of(rows["summary"]), size_of(rows), has_spare=True))
    catalog.commit({}, {stored_key(id, page): stored, mark_key(id, page * PAGE_ROWS): b""})


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunks", type=float, default=1e6)
    parser.add_argument("--catalog", help="the URL of one to use (default: one in memory)")
    main(parser.parse_args())
