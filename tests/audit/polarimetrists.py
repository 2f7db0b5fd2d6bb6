"""Users who image Stokes Q or U in the sky's frame, for which each pass reads both."""

import itertools
from collections.abc import Callable
from functools import partial

from tests.audit import nights, polarised_nights
from tests.audit.cubers import Cuber
from tests.audit.team import IMAGE, Team
from tests.audit.users import POINTING, Line, upload


def start_polarimetrists(team: Team, seed: int, count: int) -> None:
    for number in range(count):
        token = team.enrol(f"user-q{number}", {})
        seeds = itertools.count(seed * 10**6 + 920_000 + number * 1004, 2)
        team.employ(partial(_work, team, token), seeds)


def _work(team: Team, token: str, seed: int) -> None:
    Polarimetrist(team, token, seed).work()


class Polarimetrist(Cuber):
    """The observation that it tries to delete under its run is the one that it does not name."""

    def __init__(self, team: Team, token: str, seed: int) -> None:
        self._imaged, self._partner = "QU" if seed % 4 else "UQ"
        super().__init__(team, token, seed)
        self._imaged_id = self._ingest_stokes(self._imaged)
        self._observation = f"/observations/n{seed}.{self._partner}/sealed?id={self._id}"

    def _ingest(self, seed: int) -> str:
        return self._ingest_stokes(self._partner)

    def _ingest_stokes(self, stokes: str) -> str:
        new = {"fingerprint": str(self._seed), "pointing": POINTING | {"stokes": stokes}}
        new["contents"] = polarised_nights.CONTENTS
        chunks = polarised_nights.stored(self._seed, stokes)
        return self._send_observation(f"n{self._seed}.{stokes}", new, chunks)

    def upload_model(self, id: str) -> Line:
        return upload(self._insist, id, IMAGE, nights.sources(self._seed), stokes=self._imaged)

    def _programmes(self) -> list[Callable[[], list[Line]]]:
        return [self._snapshots, self._cleaning, self._cleaned]

    def _invert(self) -> Line:
        return super()._invert() | {"observation": f"n{self._seed}.{self._imaged}", "parang": True}

    def _tidy(self, runs: list[str]) -> None:
        super()._tidy(runs)
        path = f"/observations/n{self._seed}.{self._imaged}"
        self._insist("DELETE", f"{path}/sealed?id={self._imaged_id}")
        self._team.deleted.append(f"observations/{self._imaged_id}/")
