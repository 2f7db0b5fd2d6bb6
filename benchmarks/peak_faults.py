"""What one fault costs the users of a busy cluster. Exits with 1 on a wrong answer or an error.

The nodes, three etcd members and any Ceph machines each have a network namespace. Self-calibrations
follow one another, small inverts and predicts come at random from 40 users with Zipf's demand, and
an archive uploads chunks. Arrivals do not wait for earlier answers. The figures are of what arrived
from 2 s before a fault until its end. A slow machine is stopped for 75 ms of every 100, as by a CPU
quota.
"""

import argparse
import itertools
import json
import random
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager, nullcontext
from pathlib import Path

import numpy as np

from benchmarks import setting
from benchmarks.checks import require_right
from benchmarks.overload import Crowd
from benchmarks.plain_cluster import USERS, PlainCluster, draw_users
from benchmarks.sharing import SMALL
from skyfacet.api.schemas import NewObservation, RunStatus, SimulationRecipe
from skyfacet.client import Client
from skyfacet.client.ingest import simulation_of
from tests.faults import sandbox
from tests.faults.clusters import Setup
from tests.faults.servers import Server, paused
from tests.support.servers import wait_until

LARGE = {"antennas": 64, "channels": 160, "dumps": 32, "size": 1024, "sources": 100, "w_depth": 4}
ERRORS = {"gain_phase": 20, "gain_amplitude": 0.05, "noise": 1}
LEAD_IN_SECONDS = 2.0
UPLOADS_PER_SECOND = 4.0


@contextmanager
def killed(server: Server) -> Iterator[None]:
    server.kill()
    yield
    server.start()


@contextmanager
def slowed(server: Server) -> Iterator[None]:
    over = threading.Event()

    def throttle() -> None:
        while not over.is_set():
            processes = server.processes()
            for _ in range(5):
                time.sleep(0.025)
                with paused(processes):
                    time.sleep(0.075)

    with ThreadPoolExecutor(1) as pool:
        pool.submit(throttle)
        try:
            yield
        finally:
            over.set()


HARMS: dict[str, Callable[[Server], AbstractContextManager[None]]] = {
    "killed": killed,
    "frozen": lambda server: paused(server.processes()),
    "slow": slowed,
}
FAULTS = ["none", *(f"{who}-{how}" for who in ("leader", "host", "storage") for how in HARMS)]


def arrivals(rate: float, work: Callable[[], None], over: threading.Event) -> list[float]:
    """Start `work` at random times until `over`, and return how long each took from its time."""

    def timed(due: float) -> float:
        work()
        return time.monotonic() - due

    due, started = time.monotonic(), []
    with ThreadPoolExecutor(1000) as pool:
        while not over.wait(max((due := due + random.expovariate(rate)) - time.monotonic(), 0)):
            started.append(pool.submit(timed, due))
    return [each.result() for each in started]


def completed(client: Client, run: str) -> RunStatus:
    while not (status := client.status(run)).ended:
        time.sleep(0.2)
    if status.state != "complete":
        raise SystemExit(f"Run {run} is {status.state}: {status.error}")
    return status


class Peak:
    """A cluster with its users, and a self-calibration that is always running."""

    def __init__(self, cluster: PlainCluster, seed: int) -> None:
        self._cluster, self._admin, self._trials = cluster, cluster.connect(), itertools.count()
        small = SimulationRecipe(preset="standin", seed=seed, options=SMALL)
        self._crowd, self._small = Crowd(self._admin, small), simulation_of(small)
        large = SimulationRecipe(preset="standin", seed=seed, options=LARGE | ERRORS)
        self._admin.simulate("standin", "large", seed=seed, options=large.options, processes=1)
        self._image, users = simulation_of(large).image, self._admin.users
        self._users = {n: cluster.connect(users.issue(users.add(n).name).token) for n in USERS}
        self._selfcal = self._admin.selfcal("large", self._image).id
        threading.Thread(target=self._keep_calibrating, daemon=True).start()
        for draw in (0.0, 1.0) * len(cluster.names):  # so that the workers have done their imports
            completed(self._admin, self._crowd.submit(self._admin, "common", draw))

    def trial(self, fault: str, seconds: float, runs_per_second: float) -> dict[str, list[float]]:
        """Return the seconds that each small run and each upload took, having checked them all."""
        archive, over, ended = self._cluster.connect(), threading.Event(), list[RunStatus]()
        new = NewObservation(owner="archive", pointing=self._small.pointing, fingerprint="pushed")
        opened, indices = archive.open(f"pushed{next(self._trials)}", new), itertools.count()
        chunk = self._small.chunk(0)

        def run() -> None:
            client = self._users[draw_users(random.Random(), 1)[0]]
            ended.append(completed(client, self._crowd.submit(client, "common", random.random())))

        def upload() -> None:
            archive.put_chunk(opened, next(indices), chunk)

        with ThreadPoolExecutor(2) as pool:
            runs = pool.submit(arrivals, runs_per_second, run, over)
            uploads = pool.submit(arrivals, UPLOADS_PER_SECOND, upload, over)
            time.sleep(LEAD_IN_SECONDS)
            with self._strike(fault):
                time.sleep(seconds)
                over.set()
        found = {"runs": runs.result(), "uploads": uploads.result()}
        require_right("A small run", max(map(self._crowd.error, ended), default=0.0))
        if len(archive.received(opened.name)) != next(indices):
            raise SystemExit("An upload was acknowledged, and then lost.")
        archive.abandon(opened.name)
        return found

    def await_recovery(self) -> None:
        self._cluster.await_store()
        count = len(self._cluster.names)
        wait_until(lambda: sum(n.workers > n.cores for n in self._admin.nodes()) == count, 300)
        wait_until(lambda: len(self._cluster.processes("redis")) >= min(count, 3), 300)

    def _keep_calibrating(self) -> None:
        client = self._cluster.connect()
        while completed(client, self._selfcal):
            self._selfcal = client.selfcal("large", self._image).id

    def _strike(self, fault: str) -> AbstractContextManager[None]:
        if fault == "none":
            return nullcontext()
        (who, how), cluster = fault.split("-"), self._cluster
        live, leader = self._admin.status(self._selfcal).live, cluster.leader()
        others = [name for name in cluster.names if name != leader]
        hosts = [name for name in others if live and name in live.placement] or others
        if who == "storage":
            return HARMS[how](random.choice(cluster.ceph))
        return HARMS[how](cluster.nodes[leader if who == "leader" else random.choice(hosts)])


def summary(times: dict[str, list[float]]) -> dict[str, float]:
    found: dict[str, float] = {}
    for kind, seconds in times.items():
        median, p99 = np.percentile(seconds or [0.0], [50, 99]).round(2).tolist()
        found |= {kind: len(seconds), f"{kind}_median_seconds": median, f"{kind}_p99_seconds": p99}
    return found


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("faults", nargs="*", help=f"of {', '.join(FAULTS)} (default: all)")
    sizes = {"nodes": 4, "cores-per-node": 1, "seconds": 25.0, "runs-per-second": 1.0}
    for name, default in (sizes | {"seed": random.randrange(10**9)}).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--scratch", type=Path, help="a folder on the disk to use")
    arguments = parser.parse_args()
    if not set(faults := arguments.faults or FAULTS) <= set(FAULTS):
        sys.exit(f"Choose from {', '.join(FAULTS)}.")
    sandbox.enter()
    store = "ceph" if any(each.startswith("storage") for each in faults) else "directory"
    setup = Setup(store, arguments.nodes, arguments.cores_per_node, "1GiB", "3GiB")
    times = {fault: {"runs": list[float](), "uploads": list[float]()} for fault in faults}
    with setting.scratch(arguments) as folder, PlainCluster(folder / "site", setup) as cluster:
        peak = Peak(cluster, arguments.seed)
        for fault in faults:
            peak.await_recovery()
            found = peak.trial(fault, arguments.seconds, arguments.runs_per_second)
            print(time.strftime("%X"), fault, *summary(found).values(), flush=True)
            for kind, seconds in found.items():
                times[fault][kind] += seconds
    print(json.dumps({fault: summary(each) for fault, each in times.items()}))


if __name__ == "__main__":
    main()
