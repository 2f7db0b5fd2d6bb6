"""The simulation's faults, with tables of gains that no gridder can keep."""

import subprocess
import sys
from pathlib import Path

from tests.simulation.test_wide_chunks import ONLY_REFINEMENTS

SCRIPT = """
import os, runpy
from skyfacet.operations.refine import facet_sums
from skyfacet.state import gains
from skyfacet.workers.shared_reads import _SharingStore

def announced(self, ref, read=_SharingStore._by_way_of_disk):
    os.write(2, b"expected")
    return read(self, ref)

_SharingStore._by_way_of_disk, facet_sums.TILE_BYTES, gains.CHAIN_CACHE_BYTES = announced, 1, 1
runpy.run_module("tests.simulation", run_name="__main__")
"""


def test_tiles_that_are_read_ahead_and_kept_on_disk_give_the_right_gains() -> None:
    flags = ["--seed", "1", "--faults", "60", "--packed"]
    command = [sys.executable, "-c", ONLY_REFINEMENTS + SCRIPT, *flags]
    outcome = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "expected" in outcome.stderr and "new bandpasses checked" in outcome.stdout
