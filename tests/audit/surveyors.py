"""Users who self-calibrate beside a source outside the image, a flare or interference."""

import itertools
from collections.abc import Callable
from functools import partial

from tests.audit import nights
from tests.audit.team import IMAGE, Astronomer, Team
from tests.audit.users import Line


def start_surveyors(team: Team, seed: int, count: int) -> None:
    for number in range(count):
        token = team.enrol(f"user-v{number}", {})
        seeds = itertools.count(seed * 10**6 + nights.TROUBLED_SEEDS + number * 1000)
        team.employ(partial(_work, team, token), seeds)


def _work(team: Team, token: str, seed: int) -> None:
    Surveyor(team, token, seed).work()


class Surveyor(Astronomer):
    """Its seeds are those for which `nights.trouble` names something."""

    def _programmes(self) -> list[Callable[[], list[Line]]]:
        return [self._surveying]

    def _surveying(self) -> list[Line]:
        cleaning = {"niter": 200, "nmiter": 2, "gain": 0.3, "mgain": 0.8, "spectral_terms": 1}
        cleaning |= {"auto_mask": 7, "auto_threshold": 1}
        cycle = {"cleaning": cleaning, "calibration": {"mode": "amplitude", "cautious": True}}
        return [{"kind": "selfcal", "image": IMAGE, "cleaning": cleaning, "cycles": [cycle] * 2}]
