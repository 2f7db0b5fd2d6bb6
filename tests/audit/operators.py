"""Users of the command line while faults go on: one exports corrected data, and one scrubs."""

import itertools
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from random import Random
from typing import TypeVar

import numpy as np
from xxhash import xxh3_128_hexdigest as digest

from skyfacet.errors import UnavailableError
from skyfacet.store import Ref, Store, damage_to
from tests.audit import files, sky
from tests.audit.team import Astronomer, Team
from tests.audit.team_judge import SOLUTION
from tests.audit.users import Line

T = TypeVar("T")

SIZE, ROWS, PIXEL = 300, 3000, np.radians(350 / 3600)


def start_operators(team: Team, seed: int, store: Store, backends: Sequence[str]) -> None:
    """`backends` are the flags that name the catalog and the store."""
    token = team.enrol("user-operator", {})
    team.employ(partial(_export, team, token), itertools.count(seed * 10**6 + 400_000))
    scrubber = Scrubber(team, token, store, backends)
    team.employ(scrubber.find_damage, itertools.count(seed * 10**6 + 450_000))
    team.last_looks.append(partial(scrubber.scrub, read_all=True, planted=""))


def command(team: Team, token: str, *arguments: object) -> Line:
    """Run one command, and record how it ended."""
    start, words = time.monotonic(), list(map(str, arguments))
    environment = os.environ | {"SKYFACET_URL": ",".join(team.urls), "SKYFACET_TOKEN": token}
    done = subprocess.run(
        [sys.executable, "-m", "skyfacet", *words], env=environment, capture_output=True, text=True
    )
    ending = {"code": done.returncode, "out": done.stdout, "error": done.stderr[-3000:]}
    return team.record.note("command", start=start, verb=words[0], **ending)


def _export(team: Team, token: str, seed: int) -> None:
    Exporter(team, token, seed).work()


class Exporter:
    """A Measurement Set's life: two solves, and in turn their corrected and residual data."""

    def __init__(self, team: Team, token: str, seed: int) -> None:
        self._team, self._name = team, f"x{seed}"
        self._command, self._folder = partial(command, team, token), team.record.folder / self._name
        self._folder.mkdir()
        y, x, fluxes = sources = sky.sources(seed, SIZE)
        pixels = np.zeros((SIZE, SIZE), "f4")
        pixels[y, x] = fluxes
        files.write_model(self._folder / "model.fits", pixels, PIXEL)
        self._set = files.SpoiltSet(self._folder / "spoilt.ms", seed, ROWS, SIZE, PIXEL, sources)

    def work(self) -> None:
        self._insist("ingest", self._set.path, "--name", self._name)
        solve = "solve", self._name, "--model", self._folder / "model.fits", "--detach"
        held = None
        for mode, residual in (("phase", False), ("amplitude", True)):
            if not self._team.stopping:
                run = self._insist(*solve, "--mode", mode, "--checkpoint-seconds", 0.2).strip()
                self._insist("wait", run)
                held = self._export(run, residual, held)
        shutil.rmtree(self._folder)

    def _insist(self, *arguments: object) -> str:
        while (line := self._command(*arguments))["code"]:
            time.sleep(1)
        return line["out"]

    def _export(self, run: str, residual: bool, held: tuple | None) -> tuple:
        """An export that gives up may leave the set as it was, and is then repeated."""
        count = self._team.insist("GET", f"/runs/{run}/gains")["answer"]["tiles"]
        reads = (self._team.insist("GET", f"/runs/{run}/gains/{i}") for i in range(count))
        tiles = (self._team.record.folder.joinpath("bodies", read["answer"]) for read in reads)
        gains = np.frombuffer(b"".join(tile.read_bytes() for tile in tiles), SOLUTION)["gain"]
        flags, code = ["--residual"] * residual, 1
        while code:
            code = self._command("export", run, "--to-ms", self._set.path, *flags)["code"]
            errors = {"new": self._set.error(gains, residual), "old": self._set.error(*held or ())}
            self._team.record.note("exported", run=run, code=code, residual=residual, **errors)
        return gains, residual


class Scrubber:
    def __init__(self, team: Team, token: str, store: Store, backends: Sequence[str]) -> None:
        self._team, self._token, self._store, self._backends = team, token, store, backends

    def find_damage(self, seed: int) -> None:
        """Ingest an observation, lose or spoil one of its objects, scrub, and delete it.

        An upload that got no answer may store its object late, and so mend it. A miss is excused
        once for each such upload, if the object is whole again, and the damage is then done anew.
        """
        dice, read_all, store = Random(seed), bool(seed % 2), self._store
        in_doubt = Astronomer(self._team, self._token, seed).uploads_in_doubt
        id = self._team.insist("GET", f"/observations/n{seed}")["answer"]["id"]
        keys = _persist(lambda: sorted(store.keys(f"observations/{id}/chunks/")))
        data = bytearray(_persist(partial(store.get, key := dice.choice(keys))))
        whole = Ref(key, len(data), digest(data))
        data[dice.randrange(len(data))] ^= 0x10
        for excuses in range(in_doubt[whole.checksum], -1, -1):
            _persist(partial(store.put, key, data) if read_all else partial(store.delete, key))
            problems = self._problems(read_all)
            missed = not any(key in each for each in problems)
            if not (missed and excuses) or _persist(partial(damage_to, store, whole)):
                break
            self._note(read_all, "", problems)
        self._note(read_all, key, problems)
        self._team.insist("DELETE", f"/observations/n{seed}/sealed?id={id}")

    def scrub(self, read_all: bool, planted: str) -> None:
        self._note(read_all, planted, self._problems(read_all))

    def _problems(self, read_all: bool) -> list[str]:
        """Repeat until one scrub has looked at everything."""
        flags, line = [*self._backends, *["--read-all"] * read_all], {"code": 1, "error": ""}
        while line["code"] and "see above" not in line["error"]:
            line = command(self._team, self._token, "scrub", *flags)
        return line["out"].splitlines() if line["code"] else []

    def _note(self, read_all: bool, planted: str, problems: list[str]) -> None:
        self._team.record.note("scrubbed", read_all=read_all, planted=planted, problems=problems)


def _persist(call: Callable[[], T]) -> T:
    while True:
        with suppress(UnavailableError):
            return call()
        time.sleep(1)
