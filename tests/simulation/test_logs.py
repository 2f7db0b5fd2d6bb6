"""A solver's sums are really replayed from the simulated logs, and the judge checks them."""

import subprocess
import sys
from pathlib import Path

SCRIPT = """
import runpy
from dataclasses import replace
from skyfacet.operations.refine.unit_sums import FacetTerms
from skyfacet.workers import unit_log
from tests.simulation import data, faults, users

def kill_facet_worker(self):
    node = self._random.choice(list(self._cluster.nodes.values()))
    for name, process in node.processes.items():
        if "facet" in name and process.alive:
            self._count("process crash", process.name)
            process.kill()

def doubled(stored, read=unit_log._read_sums):
    if not isinstance(terms := read(stored), FacetTerms):  # of another step of the same run
        return terms
    return terms._replace(fast=terms.fast._replace(sums=2 * terms.fast.sums))

for name in "kill_process", "kill_node", "pause_node", "isolate_node", "cut_off_backend":
    setattr(faults.Faults, name, kill_facet_worker)
users.KINDS, users.Observation = {"refine": 1}, data.RippledObservation
users.REFINING["refinements"] *= 2
users.SHAPE = replace(users.SHAPE, checkpoint_seconds=(1000.0,))
unit_log._read_sums = doubled
runpy.run_module("tests.simulation", run_name="__main__")
"""


def test_sums_that_the_log_counts_twice_are_caught() -> None:
    """The simulation stops at the first violation, which is usually in its first episode."""
    command = [sys.executable, "-c", SCRIPT, "--faults", "3000", "--by-kind", "nothing"]
    outcome = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert "Promise 1 is broken" in outcome.stdout, outcome.stdout + outcome.stderr
