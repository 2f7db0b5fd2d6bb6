"""Plan a pass over an archive's whole rows after each way of regrouping them, from uvw alone.

The real planners and the real sorting are used, but no visibilities, so `karoo` can be full size.
"""

import argparse
import time
from collections.abc import Iterator
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.cli.parsing import settings
from skyfacet.data import ordering
from skyfacet.data.chunks import (
    LARGEST_CHUNK,
    SUMMARY,
    Sampling,
    group_extents,
    spread_over_bands,
)
from skyfacet.data.regrouping import bucket_key
from skyfacet.planning import WorkerResources, make_plan
from skyfacet.planning.parts import too_large
from skyfacet.planning.regrouping import RegroupPlan, load_bytes_for, plan_regrouping
from skyfacet.simulate import PRESETS, Simulation

GIB = 2**30


class Archive:
    """A simulation's rows in time order, as chunks of whole rows."""

    def __init__(self, simulation: Simulation) -> None:
        self.simulation, self.frequencies = simulation, simulation.frequencies
        self.uvw = simulation.tracks.uvw(np.arange(simulation.tracks.rows))
        per_dump, step = simulation.tracks.rows_per_dump, LARGEST_CHUNK // len(self.frequencies)
        starts = np.add.outer(np.arange(0, len(self.uvw), per_dump), np.arange(0, per_dump, step))
        self.edges = np.append(starts, len(self.uvw))
        self.summaries = np.zeros(starts.size, SUMMARY)
        extents = group_extents(self.uvw, self.edges)
        self.summaries["footprint"] = spread_over_bands(extents, [self.frequencies])[:, 0]
        self.summaries["times"] = (self.edges[:-1] // per_dump)[:, None]

    def rows(self, chunks: list[int]) -> NDArray[np.int64]:
        return np.concatenate([np.arange(*self.edges[each : each + 2]) for each in chunks])

    def sampling(self, index: int) -> Sampling:
        rows = self.rows([index])
        return Sampling(self.uvw[rows], self.frequencies, rows)

    def regrouped(self, plan: RegroupPlan) -> Iterator[NDArray[np.void]]:
        """Give the footprints of the chunks that the plan's units would write."""
        bands = [self.frequencies[block] for block in ordering.channel_blocks(self.frequencies)]
        if not plan.shuffles:
            for load in range(plan.load_count):
                yield _sorted(self.uvw[self.rows(plan.load(load))], bands, plan)
            return

        owners = plan.bands.joined().starts.searchsorted(plan.bands.starts, side="right") - 1
        joined = [[bands[i] for i in np.flatnonzero(owners == each)] for each in np.unique(owners)]

        @lru_cache(1)
        def sorted_block(loads: range) -> tuple[NDArray[np.float64], NDArray[np.int64]]:
            uvw = self.uvw[self.rows([chunk for load in loads for chunk in plan.load(load)])]
            keys = ordering.sort_keys(uvw).astype(np.int64)
            return uvw[np.argsort(keys)], np.sort(keys)

        for bucket in range(len(plan.bucket_starts)):
            loads, place = plan.loads_of_bucket(bucket)
            uvw, keys = sorted_block(loads)
            bounds = np.append(plan.buckets_of_load(loads[0]), 2**62)[place : place + 2]
            for number, own in enumerate(joined):
                start, stop = keys.searchsorted(bounds - bucket_key(number, 0))
                if start < stop:
                    yield _sorted(uvw[start:stop], own, plan)


def _sorted(
    uvw: NDArray[np.float64], bands: list[NDArray[np.float64]], plan: RegroupPlan
) -> NDArray[np.void]:
    channels = max(map(len, bands))
    max_rows = min(plan.max_chunk_visibilities // channels, ordering.MAX_CHUNK_ROWS)
    limit = ordering.RowLimit(max_rows, channels, plan.longest_baseline)
    groups = ordering.group_rows(uvw, bands[0], limit)
    return spread_over_bands(group_extents(uvw[groups.order], groups.edges), bands).ravel()


def report(
    name: str, simulation: Simulation, found: NDArray[np.void], cluster: WorkerResources
) -> None:
    image, count = simulation.image, simulation.visibilities
    sides = (found["high"] - found["low"])[:, :2].max(axis=1) * image.size * image.pixel
    sizes = found["rows"].astype(float) * found["channels"]
    text = (
        f"{name:18} {len(found):10,} chunks of {12e-6 * count / len(found):5.1f} MB, "
        f"{np.average(sides, weights=sizes):6,.0f} pixels of the grid wide: "
    )
    if (wide := too_large(found, image, cluster)).any():
        print(f"{text}{np.count_nonzero(wide):,} are too large for a gridder", flush=True)
        return
    figures = make_plan(image, found, cluster).summary()
    print(
        f"{text}{1e9 * figures['core_seconds'] / count:.1f} ns a visibility, "
        f"exchange {figures['exchange_bytes'] / (8 * count):.1%} of the input",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("preset", choices=PRESETS)
    parser.add_argument("--set", action="append", default=[], metavar="NAME=NUMBER")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--nodes", type=int, default=8, help="of 8 cores")
    arguments = parser.parse_args()
    simulation = Simulation(arguments.preset, arguments.seed, **settings(arguments.set))
    cluster = WorkerResources(8 * arguments.nodes, arguments.nodes, 4 * GIB, 96 * GIB)
    archive = Archive(simulation)
    load_bytes = load_bytes_for(cluster.gridder_memory, cluster.gridders, simulation.visibilities)

    report("ingest's own order", simulation, simulation.footprints(), cluster)
    for name, shuffle in [("load by load", False), ("shuffled", True)]:
        began = time.monotonic()
        plan = plan_regrouping(
            [archive.summaries], archive.sampling, simulation.contents, load_bytes, shuffle
        )
        seconds = time.monotonic() - began
        report(name, simulation, np.concatenate(list(archive.regrouped(plan))), cluster)
        units = f"{plan.load_count:,} loads and {len(plan.bucket_starts):,} buckets"
        print(f"{'':18} ({units}, planned in {seconds:.1f} s)")


if __name__ == "__main__":
    main()
