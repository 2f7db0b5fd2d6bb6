"""Rehearse one large invert in the simulation, and measure the coordinator's work in it.

Each chunk is a unit of its own, and takes about `--unit-seconds` to grid. The coordinator's calls
are counted exactly. Its processor time is real, but with the simulated runtime in place of Ray.

With `--bad-hosts`, a tenth of the nodes lose their links to so many of the facets' hosts for good,
as soon as the facets have been placed.
"""

import argparse
import gc
import json
import logging
import random
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import asdict, dataclass, fields
from typing import Any, TypeVar
from unittest.mock import patch

import greenlet
import numpy as np

from skyfacet import reference
from skyfacet.admission import submission as admission
from skyfacet.api.schemas import NewInvert, RunOptions
from skyfacet.errors import UnavailableError
from skyfacet.planning import units
from skyfacet.reporting import views
from skyfacet.service.context import Context
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.chunks.sources import ChunkSource
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.images import read_region
from tests.faults.data import POINTING, Shape, observe
from tests.simulation.cluster import Cluster
from tests.simulation.judge import Judge, require
from tests.simulation.runtime.world import Machine, Thread, World, this_thread

T = TypeVar("T")

CHUNKS_PER_REQUEST = 40
STATISTICS = "gridders", "units_speculated", "units_replayed", "facets_moved", "stream_seconds"
MAX_SECONDS = 3600
"""Virtual seconds in which the cluster must form and the run must end."""


@dataclass(frozen=True)
class Size:
    nodes: int = 500
    cores: int = 8  # of each node
    units: int = 8000
    facets: int = 16
    pixels: int = 128
    unit_seconds: int = 20
    bad_hosts: int = 0


class Meter:
    """Counts the coordinator's processor time and its calls to workers, while it is `on`."""

    def __init__(self, cluster: Cluster) -> None:
        self.on, self.seconds, self.calls = False, 0.0, Counter[str]()
        self._cluster, self._since = cluster, time.thread_time()
        cluster.runtime.loss_of = self._count_call

    def _count_call(self, method: str) -> None:
        if self.on and this_thread().process in self._cluster.fences:
            self.calls[method] += 1

    def switched(self, _: str, threads: tuple[Any, Any]) -> None:
        """Charge the time since the last switch to the thread that has just stopped."""
        before, self._since = self._since, time.thread_time()
        if (
            self.on
            and isinstance(threads[0], Thread)
            and threads[0].process in self._cluster.fences
        ):
            self.seconds += self._since - before


def rehearse(size: Size) -> dict[str, Any]:
    """Run the invert, check every pixel, and return the figures."""
    world, report = World("scale"), Future[dict[str, Any]]()
    cluster = Cluster(world, size.nodes, size.cores, chunk_seconds=0.0)
    meter = Meter(cluster)
    Judge(cluster, Counter())
    greenlet.settrace(meter.switched)
    gc.disable()  # a collection would be charged to whichever thread it interrupted
    halve_all = patch.object(
        units.WorkUnitCutter, "_worth_halving", lambda _, seconds, *__: seconds > 0
    )
    open_member = ChunkSource.open_member

    def open_slowly(source: ChunkSource, member: int, compared: bool = True) -> object:
        """Stand in for the time of gridding. A store this slow would miss its deadlines."""
        time.sleep(size.unit_seconds * (random.random() + random.random()))
        return open_member(source, member, compared)

    with cluster.running(), halve_all, patch.object(ChunkSource, "open_member", open_slowly):
        user = world.process(Machine("desk"), "user")
        user.spawn(lambda: report.set_result(_invert(cluster, size, meter)))
        while not report.done():
            require(world.now < MAX_SECONDS, 0, "The run never ends.")
            world.run(1.0)
            if gc.get_count()[0] > 10**6:
                gc.collect(0)
    return report.result()


def _invert(cluster: Cluster, size: Size, meter: Meter) -> dict[str, Any]:
    def ask(work: Callable[[Context], T]) -> T:
        while True:
            try:
                return cluster.request(work)
            except UnavailableError:
                time.sleep(1)

    def send(first: int) -> None:
        indices = range(len(chunks))[first : first + CHUNKS_PER_REQUEST]
        body = b"".join(part for index in indices for part in encode_chunk(chunks[index]))
        ask(lambda api: api.observations.accept_several("night", indices, body))

    shape = Shape(size.pixels, chunks=size.units, rows=3, depth=0.05)
    chunks = observe(shape, np.random.default_rng(0))
    ask(lambda api: api.observations.open("night", "user", POINTING, "night"))
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(send, range(0, len(chunks), CHUNKS_PER_REQUEST)))
    ask(lambda api: api.observations.seal("night", len(chunks)))
    while sum("Gridder" in each.name for each in cluster.processes()) < size.nodes * size.cores:
        time.sleep(1)
    time.sleep(5)
    formed = cluster.world.now

    options = RunOptions(facets=size.facets, subgrids=4)
    request = NewInvert(owner="user", observation="night", image=shape.image, options=options)
    meter.on = True  # the run may begin long before the next two answers arrive
    ask(lambda api: admission.submit(api, "run", request, CLUSTER))
    plan = ask(lambda api: api.runs.plan(api.runs.get("run")))
    began, links_to_cut = cluster.world.now, bool(size.bad_hosts)
    while not (
        status := ask(
            lambda api: views.run_status(*api.runs.read_run_progress_and_queue("run")[:2])
        )
    ).ended:
        if links_to_cut and status.live and status.live.placement:
            _cut_links(cluster, sorted(status.live.placement)[: size.bad_hosts])
            links_to_cut = False
        time.sleep(0.5)
    meter.on, seconds = False, cluster.world.now - began

    require(status.state == "complete", 0, f"The run is {status.state}: {status.error}")
    stored = ask(lambda api: api.runs.manifest(api.runs.get("run"), "image").image)
    image = ask(lambda api: read_region(api.store, stored, slice(None), slice(None)))
    blocks = [(c.sampling.uvw, c.sampling.frequencies, c.visibilities, c.weights) for c in chunks]
    error = reference.error(image, reference.invert_blocks(blocks, size.pixels, shape.image.pixel))
    require(error <= 1e-6, 1, f"The image is wrong by {error:.1e}.")
    return asdict(size) | {
        "units": plan.unit_count,
        **{name: round(status.statistics[name]) for name in STATISTICS},
        "seconds to form": round(formed),
        "seconds of the run": round(seconds),
        "coordinator's processor seconds": round(meter.seconds, 2),
        "coordinator's calls": dict(meter.calls.most_common()),
        "error": float(f"{error:.1e}"),
    }


def _cut_links(cluster: Cluster, hosts: list[str]) -> None:
    """Cut these hosts off from a tenth of the nodes, which are neither leading nor among them."""
    spared = {*hosts, *(coordinator.machine.name for coordinator in cluster.fences)}
    others = [node.machine for name, node in cluster.nodes.items() if name not in spared]
    tenth = random.sample(others, len(cluster.nodes) // 10)
    cluster.network.cut([cluster.nodes[name].machine for name in hosts], tenth, MAX_SECONDS)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(prog="python -m tests.simulation.scale", description=__doc__)
    for field in fields(Size):
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=int, default=field.default)
    logging.disable(logging.INFO)
    print(json.dumps(rehearse(Size(**vars(parser.parse_args())))))
