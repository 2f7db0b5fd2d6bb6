"""Users who go on cleaning from a model, as `--continue` does."""

import itertools
from collections.abc import Callable
from functools import partial

from tests.audit.team import Astronomer, Team
from tests.audit.users import Line


def start_continuers(team: Team, seed: int, count: int) -> None:
    for number in range(count):
        token = team.enrol(f"user-g{number}", {})
        seeds = itertools.count(seed * 10**6 + 940_000 + number * 1002, 2)
        team.employ(partial(_work, team, token), seeds)


def _work(team: Team, token: str, seed: int) -> None:
    Continuer(team, token, seed).work()


class Continuer(Astronomer):
    def _programmes(self) -> list[Callable[[], list[Line]]]:
        return [self._from_an_upload, self._from_a_run]

    def _from_an_upload(self) -> list[Line]:
        return [self._cleaning()[0] | {"continue_from": self._model}]

    def _from_a_run(self) -> list[Line]:
        [first], [second] = self._cleaning(), self._cleaning()
        first["cleaning"] |= {"nmiter": 1, "threshold": 0}
        return [first, second | {"continue_from": f"t{self._seed}-0"}]
