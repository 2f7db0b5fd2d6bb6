"""The simulation's faults, while users ask for cubes."""

import re
import subprocess
import sys
from pathlib import Path


def test_faults_and_lost_scratch_spoil_no_plane() -> None:
    command = [sys.executable, "-m", "tests.simulation.cubes", "--seed", "1", "--faults", "300"]
    outcome = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    for count in ("planes checked", "cubes scattered again"):
        assert re.search(rf"[1-9]\d* {count}", outcome.stdout), outcome.stdout
