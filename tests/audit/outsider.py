"""A local cluster as a stranger sees it: the command, `nodes --json`, and signals."""

import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from random import Random

import psutil

from skyfacet.catalog import Catalog
from skyfacet.state.backends import open_catalog, open_store
from skyfacet.store import Store
from tests.support.clusters import family_of, tree


class Outsider:
    def __init__(self, home: Path, *flags: str) -> None:
        """The flags are given to every `up`."""
        self.home, self._flags = home, flags
        self._environment = os.environ | {"SKYFACET_HOME": str(home)}

    def start(self, *arguments: object) -> subprocess.Popen[str]:
        command = [sys.executable, "-m", "skyfacet", *map(str, arguments)]
        pipe = subprocess.PIPE
        return subprocess.Popen(command, env=self._environment, stdout=pipe, stderr=pipe, text=True)

    def run(self, *arguments: object, seconds: float = 400) -> subprocess.CompletedProcess[str]:
        with self.start(*arguments) as process:
            try:
                out, err = process.communicate(timeout=seconds)
            except subprocess.TimeoutExpired:
                send(family_of(process), signal.SIGKILL)
                out, err = "", f"Still going after {seconds} s."
        return subprocess.CompletedProcess(arguments, process.returncode, out, err)

    def up(self, nodes: int = 3, *flags: str) -> None:
        self.cluster = self.start(
            "up", f"--nodes={nodes}", "--cores-per-node=1", *self._flags, *flags
        )
        if "ready" not in self.cluster.stdout.readline():
            raise RuntimeError(f"`up` did not start: {self.cluster.stderr.read()}")

    def access(self) -> tuple[list[str], str, Catalog, Store]:
        """The APIs' addresses and the token, and for the witness, the catalog and the store."""
        home = self.home
        urls = json.loads((home / "cluster.json").read_text())["urls"]
        catalog, store = open_catalog(f"sqlite://{home}/catalog.sqlite"), open_store(home / "store")
        return urls, (home / "token").read_text().strip(), catalog, store

    def node_processes(self, pid: int) -> list[psutil.Process]:
        """Those of the node that has reported this id, unless it is no longer the cluster's."""
        with suppress(psutil.NoSuchProcess):
            return next((tree(each) for each in family_of(self.cluster) if each.pid == pid), [])
        return []

    def kill_everything(self) -> None:
        send(family_of(self.cluster), signal.SIGKILL)
        self.cluster.wait()

    def survivors(self, seconds: float = 5) -> list[str]:
        return survivors(self.home, seconds)

    def lose_store_while_writing(self, run: str, dice: Random) -> bool:
        """Once the run has put some more chunks, if it does so soon. A gridder may die too."""
        store, deadline = self.home / "store", time.monotonic() + 3

        def written() -> int:
            return len(list(store.glob(f"runs/{run}/predicted/*/*")))

        enough = written() + dice.randrange(5, 30)
        while written() < enough:
            if time.monotonic() > deadline:
                return False
            time.sleep(0.005)
        (store / ".incoming").rename(store / ".away")
        if dice.random() < 0.3:
            gridders = [each for each in family_of(self.cluster) if "Gridder" in _command(each)]
            send(gridders[:1], signal.SIGKILL)
        time.sleep(dice.choice([0.02, 0.3, 3]))
        (store / ".away").rename(store / ".incoming")
        return True


def survivors(home: Path, seconds: float) -> list[str]:
    """Every process with this home in its environment, once they have had time to end."""
    deadline = time.monotonic() + seconds
    while True:
        everyone = psutil.process_iter(["environ", "cmdline", "status"])
        found = [
            " ".join(each.info["cmdline"] or ())[:80]  # None if it has just ended
            for each in everyone
            if each.info["status"] != "zombie"
            and (each.info["environ"] or {}).get("SKYFACET_HOME") == str(home)
        ]
        if not found or time.monotonic() > deadline:
            return found
        time.sleep(0.5)


def send(processes: Iterable[psutil.Process], number: int) -> None:
    for process in processes:
        with suppress(psutil.NoSuchProcess):
            process.send_signal(number)


def _command(process: psutil.Process) -> str:
    with suppress(psutil.Error):
        return " ".join(process.cmdline())
    return ""
