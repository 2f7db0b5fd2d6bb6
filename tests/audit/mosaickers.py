"""Users who image two pointings, and join them twice over."""

import itertools
from functools import partial

from tests.audit import nights, sky
from tests.audit.team import IMAGE, Astronomer, Team
from tests.audit.users import Line

DISH = 14.0
"""In metres. Its beam falls to 5% just inside each image."""


def start_mosaickers(team: Team, seed: int, count: int) -> None:
    for number in range(count):
        token = team.enrol(f"user-j{number}", {})
        seeds = itertools.count(seed * 10**6 + 980_000 + number * 1002, 2)
        team.employ(partial(_work, team, token), seeds)


def _work(team: Team, token: str, seed: int) -> None:
    Mosaicker(team, token, seed).work()


class Mosaicker(Astronomer):
    """It deletes its observations before the mosaics begin, and all but one mosaic afterwards."""

    def work(self) -> None:
        seed, dice = self._seed, self._dice
        other = f"/observations/n{seed + 1}/sealed?id={self._ingest(seed + 1)}"
        runs = [self._image(seed, sky.DIRECTION, 3), self._image(seed + 1, sky.ELSEWHERE, 4)]
        for run in runs:
            self._follow(run, [])
        self._insist("DELETE", other)
        self._tidy([])
        request = {"kind": "mosaic", "runs": runs, "primary_beam": f"airy:{DISH}m"}
        request["options"] = {"facets": dice.choice([36, 64, 100])}
        twins = [f"j{seed}-{number}" for number in range(2)]
        for twin, needs in zip(twins, ([], [f"/runs/{each}" for each in runs]), strict=True):
            self.submit(twin, request)
            self._follow(twin, needs)
        for run in (twins[1], *runs):
            self._insist("DELETE", f"/runs/{run}")
            self._insist("GET", f"/runs/{run}", intent="deleted")
            self._team.deleted.append(f"runs/{run}/")
        self._team.kept.append(twins[0])

    def _image(self, seed: int, centre: tuple[float, float], taper: float) -> str:
        """Queue the dirty image of a pointing, with a `taper` in pixels, and return its run."""
        request = {"kind": "invert", "observation": f"n{seed}", "image": IMAGE, "psf": True}
        request |= {"weighting": {"taper": taper * nights.PIXEL}, "selection": {"centre": centre}}
        self.submit(run := f"t{seed}-0", request | {"pointing": centre})
        return run

    def _peek(self, run: str, status: Line) -> None:
        if status["kind"] != "mosaic":
            return super()._peek(run, status)
        product = self._dice.choice(["image", "weight"])
        self._insist("GET", f"/runs/{run}/manifest?product={product}", intent="early")
        return None
