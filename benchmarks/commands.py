"""Timing whole commands, as a user would run them."""

import os
import subprocess
import sys
import time
from pathlib import Path

from benchmarks import setting

SKYFACET = sys.executable, "-m", "skyfacet"


def timed(command: str, folder: Path, cores: int) -> float:
    """Seconds for a command in `folder`, whose subfolder `home` is that of the cluster."""
    program, *words = command.split()
    words = [*(SKYFACET if program == "skyfacet" else [program]), *words]
    environment = os.environ | {"SKYFACET_URL": "", "SKYFACET_HOME": str(folder / "home")}
    environment["OPENBLAS_NUM_THREADS"] = "1"  # WSClean refuses to start otherwise
    began = time.monotonic()
    with setting.confined(cores):
        subprocess.run(words, cwd=folder, env=environment, stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - began
