"""Successive inverts of one observation on a local Ceph, with and without the nodes' caches.

    python -m benchmarks.chunk_cache FOLDER [PRESET [OPTION=VALUE ...]]

It needs about three times the observation's size in FOLDER. CPU seconds are those of Ceph's
servers and of every node, for each GB of chunks read. Every image is compared with the first.
"""

import os
import shutil
import sys
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks.checks import PROMISED_ERROR
from benchmarks.cycle import Cycle
from skyfacet import reference
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client, RunOptions
from skyfacet.store.cache import BYTES_VARIABLE
from tests.support.ceph import Ceph
from tests.support.clusters import local_cluster, tree

NODES, CORES = 4, 2
FACETS = (None, None, None, 64, None, 64)
"""Of each pass. Another number of facets gives another plan."""


def cpu_seconds(roots: list[psutil.Process]) -> float:
    seconds = 0.0
    for process in (each for root in roots for each in tree(root)):
        with suppress(psutil.Error):
            seconds += sum(process.cpu_times()[:2])
    return seconds


def measure(folder: Path, recipe: SimulationRecipe, cache_bytes: str) -> None:
    os.environ[BYTES_VARIABLE] = cache_bytes
    with (
        Ceph(folder / "ceph", osds=3, disk_gb=8) as ceph,
        local_cluster(folder / "home", NODES, CORES, store=ceph.url_of("cache")) as cluster,
        Client(cluster.urls[0], cluster.token) as client,
    ):
        cluster.await_engine([f"node{index}" for index in range(NODES)])
        groups = [psutil.Process(each.process.pid) for each in ceph.servers.values()], [cluster.up]
        cycle, first = Cycle(client, recipe, RunOptions()), None
        cycle.ingest(4)
        for facets in FACETS[: 3 if cache_bytes == "0" else None]:
            cycle.options = RunOptions(facets=facets)
            before = list(map(cpu_seconds, groups))
            run, seconds = cycle.invert()
            servers, nodes = (cpu_seconds(x) - y for x, y in zip(groups, before, strict=True))
            image = client.image(run.id)
            first = image if first is None else first
            if not reference.error(image, first) <= PROMISED_ERROR:
                raise SystemExit(f"WRONG: run {run.id} differs from the first.")
            cached, stored = (run.statistics[f"{x}_read_bytes"] / 1e9 for x in ("cache", "store"))
            print(
                f"{cycle.plan()['units']:.0f} units, {seconds:.1f} s: {stored:.3f} GB from the "
                f"store, {cached:.3f} from caches; CPU s/GB {servers / (stored + cached):.2f} in "
                f"Ceph, {nodes / (stored + cached):.2f} in nodes",
                flush=True,
            )


def main(folder: str, preset: str = "wedge", *options: str) -> None:
    values = {name: int(value) for name, value in (each.split("=") for each in options)}
    for title, cache_bytes in ("With caches", ""), ("Without", "0"):
        print(title)
        own = Path(folder) / "chunk-cache"
        try:
            measure(own, SimulationRecipe(preset=preset, seed=1, options=values), cache_bytes)
        finally:
            shutil.rmtree(own, ignore_errors=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
