"""A user who leaves the store no room but what is kept for the runs that were accepted.

It works in tides. The store gets room for a while, so that every user can have a run accepted.
The hoarder then uploads until even one sample is refused. The store gets no more until all those
runs have ended, so one that lacks room stays stuck, and fails the campaign.
"""

import itertools
import logging
import shutil
import threading
import time

import numpy as np

from tests.audit import sky
from tests.audit.team import Team
from tests.audit.users import POINTING
from tests.faults import sandbox
from tests.faults.clusters import STORE_SIZE, NetworkCluster
from tests.faults.inside import hooks

log = logging.getLogger(__name__)

TIDE_BYTES = 2**30
TIDE_SECONDS = 12.0

_CHANNELS = 1024
_ROWS = 2048, 256, 32, 4, 1


class Hoarder:
    """Call `start` once the load has started, and `finish` once the faults have stopped."""

    def __init__(self, cluster: NetworkCluster, team: Team) -> None:
        self._cluster, self._team = cluster, team
        self._stopping = threading.Event()
        self._accepted: set[str] = set()

    def start(self) -> None:
        self._thread = self._team.spawn(self._make_tides)

    def finish(self, seconds: float) -> None:
        """Give the accepted runs so long to end, and only then give the store ample room."""
        self._stopping.set()
        self._thread.join(seconds)
        overflows = self._cluster.control / hooks.OVERFLOWS
        puts = overflows.read_text().splitlines() if overflows.exists() else []
        note, has_ended = self._team.record.note, not self._thread.is_alive()
        note("waited", promise="accepted runs have room", kept=has_ended, runs=[*self._accepted])
        note("waited", promise="what is stored fits what was kept", kept=not puts, puts=puts[:20])
        self._resize(STORE_SIZE)

    def _make_tides(self) -> None:
        for number in itertools.count():
            used = shutil.disk_usage(self._cluster.store_disk).used
            self._resize(used * 10 // 9 + TIDE_BYTES)  # a folder leaves a tenth of its disk free
            self._stopping.wait(TIDE_SECONDS)
            ballast = self._fill(f"/observations/ballast{number}")
            self._await_accepted_runs()
            if self._stopping.is_set():
                self._await_accepted_runs()
                return
            self._team.insist("DELETE", ballast)
            while any(self._cluster.store.keys(f"observations/{ballast.rpartition('=')[2]}/")):
                time.sleep(0.3)

    def _fill(self, path: str) -> str:
        """Upload ever smaller chunks until each size is refused. Return how to delete them."""
        new = {"owner": "x", "fingerprint": path, "pointing": POINTING}
        query = "?id=" + self._team.insist("PUT", path, new)["answer"]["id"]
        indices, frequencies = itertools.count(), np.linspace(2.7e8, 2.9e8, _CHANNELS)
        for rows in _ROWS:
            values = np.ones((rows, _CHANNELS))
            body = sky.Samples(values[:, :3], frequencies, values, values[:, :1]).encode()
            while self._team.upload_if_room(f"{path}/chunks/{next(indices)}{query}", body):
                pass
        return path + query

    def _await_accepted_runs(self) -> None:
        """A following run is left out, since its own ingest may be waiting for room."""
        self._accepted = {run for run in self._team.awaited.copy() if not run.startswith("f")}
        free = self._cluster.store.health().free_bytes
        log.info("%d bytes are free, for the runs %s", free, sorted(self._accepted))
        count = len(self._accepted)
        while self._accepted:
            time.sleep(0.3)
            self._accepted = self._accepted & self._team.awaited.copy()
        self._team.record.note("squeezed", runs=count)

    def _resize(self, size: object) -> None:
        sandbox.run("mount", "-o", f"remount,size={size}", self._cluster.store_disk)
