"""Users of spectra, phase shifts and chains of gains."""

import itertools
from collections.abc import Callable
from functools import partial

from tests.audit import nights, sky
from tests.audit.team import IMAGE, Astronomer, Team
from tests.audit.users import Line, upload


def start_specialists(team: Team, seed: int, count: int) -> None:
    """With every two of them comes an imager whose data have narrow channels."""
    team.start_fine_imagers(seed, -(-count // 2))
    for number in range(count):
        token = team.enrol(f"user-s{number}", {})
        seeds = itertools.count(seed * 10**6 + 700_000 + number * 1004, 2)
        team.employ(partial(_work, team, token), seeds)


def _work(team: Team, token: str, seed: int) -> None:
    Specialist(team, token, seed).work()


class Specialist(Astronomer):
    TERMS, REFINED = None, True

    def _programmes(self) -> list[Callable[[], list[Line]]]:
        return [self._shifting, self._refining, self._cleaning, self._branching]

    @property
    def _shifts(self) -> bool:
        return self._seed // 2 % len(self._programmes()) == 0

    def upload_model(self, id: str) -> Line:
        if not self._shifts:
            return super().upload_model(id)
        y, x, fluxes = nights.sources(self._seed)
        return upload(self._insist, id, IMAGE, (y, x, sky.with_spectra(fluxes)), sky.ELSEWHERE)

    def _shifting(self) -> list[Line]:
        """Subtract a model with spectra, in another direction."""
        request = self._invert() | {"subtract": self._model, "psf": self._dice.random() < 0.5}
        return [request | {"selection": request["selection"] | {"centre": sky.ELSEWHERE}}]

    def _refining(self) -> list[Line]:
        """Make the same chain twice, and then image with it."""
        dice = self._dice
        solve = {"kind": "solve", "model": self._model, "calibration": {"mode": "amplitude"}}
        solve["refinements"] = [{"directions": 3, "search": dice.random() < 0.5}] * 3
        solve["residual"] = dice.random() < 0.7
        solve["options"] = {"facets": dice.choice([4, 9]), "checkpoint_seconds": 0.2}
        subtract = dice.choice([None, self._model])
        return [solve, solve, self._invert() | {"gains": f"t{self._seed}-1", "subtract": subtract}]
