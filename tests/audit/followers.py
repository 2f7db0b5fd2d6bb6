"""Users whose runs follow their ingests, which they then seal or abandon."""

import itertools
import time
from functools import partial

from tests.audit import nights
from tests.audit.team import IMAGE, WEIGHTINGS, Astronomer, Team
from tests.audit.users import POINTING


def start_followers(team: Team, seed: int, count: int) -> None:
    for number in range(count):
        token = team.enrol(f"user-f{number}", {})
        seeds = itertools.count(seed * 10**6 + 950_000 + number * 1001)
        team.employ(partial(_work, team, token), seeds)


def _work(team: Team, token: str, seed: int) -> None:
    Follower(team, token, seed).work()


class Follower(Astronomer):
    """Of four runs, one has weights that must wait for the seal, and one loses its ingest."""

    PAUSE = 2.0  # seconds between chunks, so that a run has many batches

    def _ingest(self, seed: int) -> str:
        """Only open the observation."""
        new = {"owner": "x", "fingerprint": str(seed), "pointing": POINTING}
        new["contents"] = nights.CONTENTS
        return self._insist("PUT", f"/observations/n{seed}", new)["answer"]["id"]

    def work(self) -> None:
        run, path, dice = f"f{self._seed}-0", f"/observations/n{self._seed}", self._dice
        weighting = WEIGHTINGS[2] if self._seed % 4 == 3 else {}
        order = dice.sample(range(nights.CHUNKS), nights.CHUNKS)
        self._send(order[: (early := dice.randrange(4))])
        self.submit(run, {"kind": "invert", "image": IMAGE, "weighting": weighting, "follow": True})
        watcher = self._team.spawn(self._await, run)
        self._send(order[early:])
        if self._seed % 4 == 2:
            self._insist("DELETE", f"{path}?id={self._id}")
            self._team.deleted += [f"observations/{self._id}/", f"runs/{run}/tiles/"]
            watcher.join()
        else:
            self._insist("POST", f"{path}/seal?id={self._id}", {"chunks": nights.CHUNKS})
            watcher.join()
            self._tidy([])
        self._team.kept.append(run)

    def _send(self, indices: list[int]) -> None:
        """Slowly, and now and then with an earlier one again."""
        path, chunks = f"/observations/n{self._seed}/chunks", nights.night(self._seed)
        for place, index in enumerate(indices):
            again = self._dice.choices(indices[: place + 1], k=self._dice.random() < 0.3)
            for each in (index, *again):
                self._insist("PUT", f"{path}/{each}?id={self._id}", nights.encode(chunks[each]))
            time.sleep(self.PAUSE * (not self._team.stopping))

    def _await(self, run: str) -> None:
        self._team.awaited.add(run)
        peeks = itertools.cycle(itertools.product(["manifest", "tiles/0"], ["image", "batch-1"]))
        while self._insist("GET", f"/runs/{run}")["answer"]["state"] in ("queued", "running"):
            route, product = next(peeks)
            self._insist("GET", f"/runs/{run}/{route}?product={product}", intent="early")
            time.sleep(0.3)
        self._team.awaited.remove(run)
        self._team.read_products(run)
