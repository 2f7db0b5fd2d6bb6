"""What goes on beside the observations: uneven users run small jobs, and the store is watched."""

import random
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from benchmarks.overload import Crowd
from benchmarks.sharing import SMALL
from skyfacet.api.schemas import SimulationRecipe
from skyfacet.client import Client
from skyfacet.client.connection import LABORIOUS
from skyfacet.client.parallel import in_daemon_thread, in_threads

USERS = 40  # of whom the nth submits 1/n as often as the first


class Onlookers:
    """The site's other users, and its operator."""

    def __init__(self, admin: Client, seed: int) -> None:
        self._admin, self._seed, self._over = admin, seed, threading.Event()
        # The small jobs' data keep one name, so on a site that stays they must be the same.
        self._crowd = Crowd(admin, SimulationRecipe(preset="standin", seed=0, options=SMALL))
        names = (admin.users.add(f"user{seed}-{number}").name for number in range(USERS))
        self._users = [Client(token=admin.users.issue(name).token, patience=600) for name in names]

    def begin(self, jobs_per_second: float) -> None:
        self._submitting = in_daemon_thread(self._submit, jobs_per_second)
        self._watching = in_daemon_thread(self._watch_store, 1.0)

    def end(self, parts: int) -> dict[str, Any]:
        """Check the small jobs, and return their figures and the store's."""
        self._over.set()
        small = [self._admin.wait(run) for run in self._submitting.result()]
        used = np.array_split(self._watching.result(), parts)
        nodes = [each.cores for each in self._admin.nodes() if each.cores]
        return {
            "store_peaks_gb": [round(float(each.max()), 2) for each in used],  # should not rise
            "small_runs": len(small),
            "small_run_p99_seconds": round(float(np.percentile([e.seconds for e in small], 99)), 1),
            "error": float(np.max(list(in_threads(self._crowd.error, small, 8)))),
            "cores": sum(nodes),
            "nodes": len(nodes),
        }

    def _submit(self, rate: float) -> list[str]:
        """Submit at random times, whatever became of earlier jobs, and return the runs."""
        draw, shares, runs = random.Random(self._seed), 1 / np.arange(1, USERS + 1), []
        with ThreadPoolExecutor(USERS) as pool:
            while not (runs and self._over.wait(draw.expovariate(rate))):
                [user] = draw.choices(self._users, shares)
                runs.append(pool.submit(self._crowd.submit, user, "common", draw.random()))
        return [each.result() for each in runs]

    def _watch_store(self, seconds: float) -> list[float]:
        """Return the GB that the store uses, as found every so often."""
        used = list[float]()
        while not self._over.wait(seconds):
            text = self._admin.connection.request("GET", "/metrics?scope=cluster", LABORIOUS).text
            found = re.findall(r"^skyfacet_store_used_bytes (\S+)", text, re.M)
            used += [float(each) / 1e9 for each in found]
        return used
