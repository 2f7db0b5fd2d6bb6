"""A campaign: a cluster, a workload, and faults dealt from a seeded deck."""

import logging
import random
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from fnmatch import fnmatch
from pathlib import Path

from tests.faults.checker import Verdict, check
from tests.faults.clusters import Cluster, Setup, make_cluster
from tests.faults.data import Shape
from tests.faults.faults import FAULTS, MissedError, Scene
from tests.faults.history import Fault, History
from tests.faults.workload import Workload

log = logging.getLogger(__name__)

CHUNK_DELAY = 0.25
"""Stretches a small run over several seconds, so that faults land in the middle of it."""


@dataclass(frozen=True)
class Campaign:
    """The seed fixes the jobs and the order of the faults, but not how processes interleave."""

    seed: int
    setup: Setup
    shape: Shape
    faults: int
    kinds: Sequence[str] = ("*",)  # patterns of names in `FAULTS`
    users: int = 3
    overlap: int = 2  # faults at once
    rest: float = 8.0  # mean seconds between one fault's end and its successor
    settle: float = 300.0

    def deck(self) -> list[str]:
        """No kind comes twice until all have come once."""
        dealer = random.Random(self.seed)
        names = [
            name
            for name, kind in FAULTS.items()
            if self.setup.kind in kind.clusters and any(fnmatch(name, p) for p in self.kinds)
        ]
        rounds = range(-(-self.faults // len(names)))
        return [name for _ in rounds for name in dealer.sample(names, len(names))][: self.faults]

    def run(self, folder: Path) -> Verdict:
        history = History(folder)
        with make_cluster(folder / "cluster", self.setup) as cluster:
            workload = Workload(
                cluster.locate, cluster.store, history, self.shape, self.users, self.seed
            )
            workload.start()
            try:
                self._apply_faults(cluster, workload)
                log.info("The faults have stopped")
                cluster.start_nodes()
                workload.settle(self.settle)
            finally:
                history.close()
        return check(history)

    def _apply_faults(self, cluster: Cluster, workload: Workload) -> None:
        locks = {thing: threading.Lock() for kind in FAULTS.values() for thing in kind.holds}

        def apply(number: int, name: str) -> None:
            scene = Scene(cluster, workload, random.Random(f"{self.seed}/{number}"))
            time.sleep(scene.random.uniform(0, 2 * self.rest))
            with workload.reporting(name), ExitStack() as held:
                for thing in sorted(FAULTS[name].holds):
                    held.enter_context(locks[thing])
                with suppress(MissedError):
                    scene.find(lambda: list(workload.awaited))
                start, runs = time.monotonic(), len(workload.awaited)
                log.info("%d %s begins", number, name)
                try:
                    target = FAULTS[name].strike(scene)
                except MissedError:
                    log.info("%d %s found nothing to strike", number, name)
                else:
                    log.info("%d %s has ended: %s", number, name, target)
                    workload.history.add(Fault(start, time.monotonic(), name, target, runs))

        deck = self.deck()
        with ThreadPoolExecutor(self.overlap) as lanes:
            list(lanes.map(apply, range(len(deck)), deck))
