"""How soon a pass streams again after a node is killed for good, paused or cut off.

Each node has a network namespace of its own, beside three etcd members. The fault strikes while
every gridder is busy, and lasts until the run is complete. Every answer is checked. The figures:

streaming   until the node's facets have new homes, and visibilities are gridded at 80% of the
            earlier rate over the next 10 s. Those gridded again for a lost facet count.
caught up   until every facet has as much as when the fault struck, so lost work has been redone.

Use data of even density and a small image, so that all units grid at about the same rate.
"""

import os
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from itertools import product
from pathlib import Path

import numpy as np

from benchmarks import setting
from benchmarks.main_job import figures
from benchmarks.passes import KINDS, RepeatedPass
from skyfacet.api.schemas import CHECKPOINT_SECONDS, LiveInfo
from skyfacet.client import Client
from skyfacet.errors import UnavailableError
from skyfacet.state.backends import open_catalog
from tests.faults import sandbox
from tests.faults.clusters import NetworkCluster, Setup
from tests.faults.network import CLIENTS
from tests.faults.servers import paused
from tests.support.clusters import Nodes

WINDOW, ENOUGH = 10.0, 0.8
STREAMING = ("the gridders", "the facet workers")
TARGETS = {"worker": 30, "head": 90}


@contextmanager
def killed(cluster: NetworkCluster, node: str) -> Iterator[None]:
    cluster.nodes[node].kill()
    yield
    cluster.start_nodes()


def stopped(cluster: NetworkCluster, node: str) -> AbstractContextManager[None]:
    return paused(cluster.node_processes(node))


def cut_off(cluster: NetworkCluster, node: str) -> AbstractContextManager[None]:
    host = cluster.nodes[node].host
    others = [each for each in cluster.network.hosts if each != host]
    return cluster.network.parted([host], [CLIENTS, *others])


def split(cluster: NetworkCluster, node: str) -> AbstractContextManager[None]:
    """From the other nodes only: it still reaches the catalog, and can keep its lease."""
    others = [each.host for name, each in cluster.nodes.items() if name != node]
    return cluster.network.parted([cluster.nodes[node].host], others)


FAULTS = {"killed": killed, "paused": stopped, "cut-off": cut_off, "split": split}


class Trace:
    """What the coordinators published, by their clock, which is also ours."""

    def __init__(self) -> None:
        self.reports: list[LiveInfo] = []
        self.times, self._gridded = [time.time()], [0]  # over all coordinators

    def follow(self, client: Client, run: str, until: float) -> None:
        """Until so much of the pass has been streamed, or the run ends."""
        while not self.reports or self.reports[-1].streamed < until:
            time.sleep(0.25)
            with suppress(UnavailableError):
                status = client.status(run)
                if status.ended:
                    return
                if status.live and status.live.updated > self.times[-1]:
                    self._add(status.live)

    def _add(self, live: LiveInfo) -> None:
        before = self.reports[-1].gridded if self.reports else 0
        more = live.gridded - before if live.gridded >= before else live.gridded
        self.reports.append(live)
        self.times.append(live.updated)
        self._gridded.append(self._gridded[-1] + more)

    def rate(self, start: float, stop: float) -> float:
        first, last = np.interp([start, stop], self.times, self._gridded)
        return (last - first) / (stop - start)

    def streaming_again(self, node: str, rate: float) -> float:
        for live in self.reports:
            housed = node not in live.placement and live.waiting_for in STREAMING
            start, stop = live.updated, min(live.updated + WINDOW, self.times[-1])
            if housed and stop > start + WINDOW / 2 and self.rate(start, stop) >= ENOUGH * rate:
                return start
        return np.inf

    def caught_up(self, streamed: float) -> float:
        behind = max(live.updated for live in self.reports if live.streamed <= streamed)
        return min((each for each in self.times if each > behind), default=behind)


def lose_a_node(
    cluster: NetworkCluster, client: Client, run: str, role: str, fault: str, share: float
) -> str:
    trace = Trace()
    trace.follow(client, run, share)
    leader = cluster.leader()
    node = next(name for name in cluster.names if (name == leader) == (role == "head"))
    rate = trace.rate(trace.times[-1] - WINDOW, trace.times[-1])
    struck, streamed = time.time(), trace.reports[-1].streamed
    with FAULTS[fault](cluster, node):
        trace.follow(client, run, np.inf)
    again = trace.streaming_again(node, rate) - struck
    profile = (trace.rate(at, at + 5) / rate for at in np.arange(struck, trace.times[-1], 5))
    return (
        f"{role} {fault}: streaming after {again:.0f} s{' MISSED' * (again > TARGETS[role])}, "
        f"caught up after {trace.caught_up(streamed) - struck:.0f} s; "
        f"struck {struck - trace.times[0]:.0f} s in, at {rate:.2g} visibilities/s; "
        f"load {os.getloadavg()[0]:.0f}\n"
        f"  % of that rate, every 5 s: {' '.join(f'{100 * each:.0f}' for each in profile)}"
    )


@contextmanager
def network_cluster(root: Path, setup: Setup) -> Iterator[NetworkCluster]:
    """Its store is unmounted afterwards, so that the folder can be deleted."""
    cluster = NetworkCluster(root, setup)
    try:
        with cluster:
            yield cluster
    finally:
        sandbox.run("umount", "--lazy", cluster.mount_point, cluster.store_disk)


def main() -> None:
    parser = setting.parser(__doc__)
    add = parser.add_argument
    add("--kind", choices=KINDS, default="invert")
    add("--roles", nargs="+", choices=TARGETS, default=list(TARGETS))
    add("--faults", nargs="+", choices=FAULTS, default=list(FAULTS))
    add("--strike-at", type=float, default=0.4, metavar="SHARE", help="of the pass")
    add("--checkpoint-seconds", type=float, default=CHECKPOINT_SECONDS)
    parser.set_defaults(nodes=8, gridder_memory=Setup.gridder_memory)
    parser.set_defaults(facet_memory=Setup.facet_memory)
    arguments = parser.parse_args()
    sandbox.enter()
    caps = str(int(arguments.gridder_memory)), str(int(arguments.facet_memory))
    setup = Setup("directory", arguments.nodes, arguments.cores_per_node or 1, *caps)
    with (
        setting.scratch(arguments) as root,
        network_cluster(root, setup) as cluster,
        Client(locate=cluster.locate) as client,
    ):
        nodes = Nodes(open_catalog(cluster.catalog_url))
        passes = RepeatedPass(client, next(setting.recipes(arguments)), arguments.kind)
        print(figures(passes.plan), flush=True)
        for _, role, fault in product(range(arguments.repeats), arguments.roles, arguments.faults):
            time.sleep(5)  # by when a node that has woken up knows that it was given up
            nodes.await_engine(cluster.names)
            run = passes.submit(arguments.checkpoint_seconds)
            print(lose_a_node(cluster, client, run, role, fault, arguments.strike_at))
            print(f"  {passes.verdict(client.wait(run))}", flush=True)


if __name__ == "__main__":
    main()
