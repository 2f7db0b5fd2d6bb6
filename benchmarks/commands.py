"""Timing whole commands, as a user would run them."""

import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil

from benchmarks import setting

SKYFACET = sys.executable, "-m", "skyfacet"
_TRACED = sys.executable, "-P", str(Path(__file__).with_name("traced.py"))
_DP3 = sys.executable, "-c", "import sys, dp3; sys.exit(dp3.entrypoint())"


def await_idle_cluster() -> None:
    """Wait up to 20 s for a new cluster to end its imports and fault in its memory, then sync."""

    def used() -> float:
        total = 0.0
        for process in psutil.Process().children(recursive=True):
            with suppress(psutil.Error):
                total += sum(process.cpu_times()[:2])
        return total

    for _ in range(20):
        before = used()
        time.sleep(1)
        if used() - before < 1:
            break
    os.sync()


def timed(command: str, folder: Path, cores: int) -> float:
    """Seconds for a command that is `run` on so many cores."""
    began = time.monotonic()
    with setting.confined(cores):
        run(command, folder)
    return time.monotonic() - began


def run(command: str, folder: Path, capture: bool = False) -> bytes:
    """Run a command in `folder`, whose subfolder `home` is that of the cluster.

    With `capture`, return what it prints.
    """
    program, *words = command.split()
    words = [
        *{"skyfacet": SKYFACET, "traced": _TRACED, "DP3": _DP3}.get(program, [program]),
        *words,
    ]
    environment = os.environ | {"SKYFACET_URL": "", "SKYFACET_HOME": str(folder / "home")}
    environment["OPENBLAS_NUM_THREADS"] = "1"  # WSClean refuses to start otherwise
    output = subprocess.PIPE if capture else subprocess.DEVNULL
    return subprocess.run(words, cwd=folder, env=environment, stdout=output, check=True).stdout
