"""Keep a site at work for an hour, while machines fail and all of them are upgraded.

    python -m tests.faults.uptime EARLIER_CHECKOUT --seed 1

Nine storage machines with five voters, and four nodes, stand in four racks. One sender ingests
steadily, one user follows their own ingests, and forty make small runs at uneven rates. The site
begins with the other checkout's code, which must have our stored format. Their history is judged as
in any campaign, and their waits are printed.
"""

import logging
import os
import random
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import typer

from tests.faults import sandbox
from tests.faults.__main__ import Out, conclude, new_folder
from tests.faults.clusters import Setup
from tests.faults.data import Shape
from tests.faults.disks import cut_power
from tests.faults.history import Exchange, Fault, History
from tests.faults.load import AuditUsers, Load, Users, judge
from tests.faults.racked_cluster import HEALING_SECONDS, Layout, RackedCluster
from tests.faults.racks import skyfacet
from tests.faults.servers import Server, empty, stop
from tests.faults.workload import User, Workload
from tests.faults.writers import Writers

log = logging.getLogger("tests.faults.uptime")

SMALL = Shape(pixels=256, chunks=20, rows=40, facets=(4,), checkpoint_seconds=(30.0,))
USERS, BUSIEST_REST = 40, 30.0  # the nth user rests n times as many seconds, on average
INGEST_SECONDS, AWAY_SECONDS = 20.0, 60.0
SENDER = "sender"


class Sender(User):
    def _round(self) -> None:
        self._ingest(INGEST_SECONDS)


class Visitor(User):
    """Images one observation now and then, and notes how long that takes, download included."""

    def __init__(self, workload: Workload, rank: int, seed: int) -> None:
        super().__init__(workload, f"visitor{rank}", np.random.default_rng([seed, 100 + rank]))
        self._rest, self._observation = BUSIEST_REST * rank, None
        self.spans: list[tuple[float, float]] = []

    def _round(self) -> None:
        if self._workload.stopping.wait(self._random.exponential(self._rest)):
            return
        self._observation = self._observation or self._ingest()
        start = time.monotonic()
        self._run(self._request(self._observation))
        self.spans.append((start, time.monotonic()))


class Mishaps:
    """Each public method applies one, and returns its target once the site is healthy again."""

    def __init__(self, cluster: RackedCluster, load: Load, writers: Writers, seed: int) -> None:
        self._cluster, self._load, self._writers = cluster, load, writers
        self._draw = random.Random(seed)

    def deck(self, failures: int) -> list[Callable[[], str]]:
        single = [self.lose_storage, self.lose_node, self.lose_leader] * failures
        deck = [*single[:failures], self.lose_rack, self.lose_power, self.upgrade]
        return self._draw.sample(deck, len(deck))

    def lose_storage(self) -> str:
        return self._lose(self._draw.choice(self._cluster.ceph))

    def lose_node(self) -> str:
        return self._lose(self._draw.choice(self._leader_last()[:-1]))

    def lose_leader(self) -> str:
        return self._lose(self._leader_last()[-1])

    def lose_rack(self) -> str:
        self._cluster.destroy(rack := self._draw.choice(sorted(self._cluster.racks)))
        self._cluster.await_rebuilding(rack)
        self._cluster.replace(rack)
        self._cluster.await_store()
        return rack

    def lose_power(self) -> str:
        """One machine with both votes stays away until the rest have served for a while."""
        cluster, start = self._cluster, time.monotonic()
        voters = {*cluster.site.members} & {*cluster.site.ceph.monitors}
        away = self._draw.choice([each for each in cluster.ceph if each.host.address in voters])
        cut_power(everything := cluster.ceph + cluster.launchers)
        self._load.note_blackout(start)
        with self._silent(away):
            for server in everything:
                if server is not away:
                    server.start()
            self._writers.advance()
            time.sleep(AWAY_SECONDS)
        return away.name

    def upgrade(self) -> str:
        """Follow "Within one stored format" in docs/runbook.md."""
        cluster = self._cluster
        for server in cluster.ceph + cluster.launchers:
            ours = server.environment["PYTHONPATH"].partition(os.pathsep)[2]
            server.environment = {**server.environment, "PYTHONPATH": ours}
        for node in self._leader_last():
            skyfacet(cluster, f"drain {node.name} --force --wait")
            stop([node])
            node.start()
            skyfacet(cluster, f"undrain {node.name}")
        cluster.upgrade()
        return "every machine"

    def _leader_last(self) -> list[Server]:
        leader = self._cluster.leader()
        return sorted(self._cluster.launchers, key=lambda node: node.name == leader)

    def _lose(self, server: Server) -> str:
        with self._silent(server):
            time.sleep(AWAY_SECONDS)
        return server.name

    @contextmanager
    def _silent(self, server: Server) -> Iterator[None]:
        sandbox.run("ip", "link", "set", "dev", server.host.name, "down")
        server.kill()
        yield
        sandbox.run("ip", "link", "set", "dev", server.host.name, "up")
        server.start()
        self._cluster.await_store()


def report_waits(history: History, runs: list[tuple[float, float]]) -> None:
    """An upload's wait runs from the acknowledgement before it, so it includes a second's rest."""
    events = history.events()
    acknowledged = [
        each.end
        for each in events
        if isinstance(each, Exchange) and (each.user, each.method) == (SENDER, "PUT")
        if "/chunks/" in each.path and (each.status or 500) < 300
    ]
    faults = [each for each in events if isinstance(each, Fault)]
    uploads = np.column_stack([acknowledged[:-1], acknowledged[1:]])
    for name, (starts, ends) in (("uploads", uploads.T), ("small runs", np.array(runs).T)):
        waits = ends - starts
        median, slow, worst = np.percentile(waits, [50, 99, 100])
        print(f"{len(waits)} {name}: median {median:.1f} s, 99% {slow:.1f}, worst {worst:.1f}")
        for fault in faults:
            worst = waits[(ends > fault.start) & (starts < fault.end)].max(initial=0)
            print(f"    {fault.kind} ({fault.target}): {worst:.1f}")


def main(
    earlier: Path, seed: int = 1, minutes: float = 60, failures: int = 12, out: Out = None
) -> None:
    """Exit 0 only if no operator was needed, nothing was lost and every promise was kept."""
    sandbox.enter()
    folder = new_folder(out).absolute()
    cluster = RackedCluster(folder / "cluster", Setup("ceph", 4), Layout(4, 9, "3", voters=5))
    for server in cluster.ceph + cluster.launchers:
        path = [str(earlier.absolute() / "src"), server.environment.get("PYTHONPATH", "")]
        server.environment = {**server.environment, "PYTHONPATH": os.pathsep.join(path)}
    cluster.found()
    with cluster:
        users = Users(0, SMALL, AuditUsers(0, 0, 0, 0, 0, operators=False, followers=1))
        load = Load(folder, users, seed, cluster.locate, cluster.store_url, cluster.catalog_url)
        visitors = [Visitor(load.workload, rank + 1, seed) for rank in range(USERS)]
        load.workload.add(Sender(load.workload, SENDER, np.random.default_rng(seed)), *visitors)
        writers = Writers(cluster.site, "writers")
        load.start()
        deck, began = Mishaps(cluster, load, writers, seed).deck(failures), time.monotonic()
        for number, mishap in enumerate(deck, 1):
            start, runs = time.monotonic(), load.awaited_runs()
            log.info("%s begins", mishap.__name__)
            load.note_fault(start, mishap.__name__, target := mishap(), runs)
            log.info("%s has ended: %s", mishap.__name__, target)
            time.sleep(max(began + 60 * minutes * number / len(deck) - time.monotonic(), 0))
        load.settle(HEALING_SECONDS)
        writers.check(cluster.site.etcd)
        log.info(writers.summary())
    for server in cluster.ceph:
        empty(server.disk)
    report_waits(History(folder), [span for visitor in visitors for span in visitor.spans])
    conclude(folder, judge(folder))


if __name__ == "__main__":
    logging.basicConfig(format="%(asctime)s %(message)s", datefmt="%H:%M:%S")
    log.setLevel(logging.INFO)
    typer.run(main)
