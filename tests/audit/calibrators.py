"""Users of the default self-calibration, whose cycles are thinned and whose images expire."""

import itertools
import time
from dataclasses import asdict
from functools import partial

from skyfacet.science.calibration.selfcal import default_cycles
from tests.audit import long_nights, nights
from tests.audit.team import WEIGHTINGS, Astronomer, Team
from tests.audit.users import Line

IMAGE = {"size": long_nights.SIZE, "pixel": nights.PIXEL}


def start_calibrators(team: Team, seed: int, count: int) -> None:
    for number in range(count):
        token = team.enrol(f"user-c{number}", {})
        seeds = itertools.count(seed * 10**6 + 800_000 + number * 1001)
        team.employ(partial(_calibrate, team, token), seeds)


def _calibrate(team: Team, token: str, seed: int) -> None:
    Calibrator(team, token, seed).work()


class Calibrator(Astronomer):
    """One observation's life: a run, a branch from it while it goes on, and deletion."""

    NIGHTS = long_nights

    def work(self) -> None:
        trunk, branch = runs = [f"c{self._seed}-{number}" for number in (0, 1)]
        request = self._invert() | {"kind": "selfcal"}
        if self._seed % 3 == 2:
            request["strategy"] = {"outliers": 0}
        self.submit(trunk, request | self._cycles())
        followers = [self._team.spawn(self._follow, trunk, [])]
        while not _has_passed_cycle_2(self._insist("GET", f"/runs/{trunk}")["answer"]):
            time.sleep(0.3)
        request |= {"parent": {"run": trunk, "cycle": 2}}
        request |= {"cycles": list(map(asdict, default_cycles(done=2)))}
        if self.submit(branch, request, intent="race"):
            followers.append(self._team.spawn(self._follow, branch, [self._observation]))
        for follower in followers:
            follower.join()
        kept = runs[len(followers) - 1]
        self._tidy([run for run in runs if run != kept])
        self._team.kept.append(kept)

    def _invert(self) -> Line:
        return {"kind": "invert", "image": IMAGE, "weighting": self._dice.choice(WEIGHTINGS)}

    def _cycles(self) -> Line:
        """The defaults; or slow cycles, one of them on all the data; or plain ones that go back."""
        cycles = list(map(asdict, default_cycles()))
        if self._seed % 3 == 1:
            cycles[1]["cleaning"]["mgain"] = 0.5
            cycles[self._dice.randrange(3)]["thin"] = False
        if self._seed % 3 == 2:
            cycles = [cycle | {"refined": False} for cycle in cycles]
            cycles[2]["calibration"]["min_snr"], cycles[2]["adaptive"] = 1e9, False
        return {"cycles": cycles} if self._seed % 3 else {}

    def _peek(self, run: str, status: Line) -> None:
        """At the images that are the most likely to expire meanwhile, and at any other."""
        super()._peek(run, status)
        for product in status["products"][-8:-4]:
            self._insist("GET", f"/runs/{run}/manifest?product={product}", intent="early")
            self._insist("GET", f"/runs/{run}/tiles/0?product={product}", intent="early")


def _has_passed_cycle_2(status: Line) -> bool:
    begun = [cycle["name"] for cycle in status["cycles"] if cycle["passes"]]
    return bool(status["finished"] or {"3", "final"} & set(begun))
