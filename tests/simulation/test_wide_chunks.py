"""The simulation's faults, on gridders so small that most chunks are cut between units."""

import re
import subprocess
import sys
from pathlib import Path

SCRIPT = """
import runpy
from skyfacet.planning import parts

def too_large(found, *_):
    return found["rows"] * found["channels"] > {max_samples}

parts.too_large = too_large
{setup}
runpy.run_module("tests.simulation", run_name="__main__")
"""

ONLY_REFINEMENTS = """
from tests.simulation import data, users

users.KINDS, users.Observation = {"refine": 1}, data.RippledObservation
users.REFINING["refinements"] *= 2
"""


def simulate(max_samples: int, faults: int, setup: str = "") -> subprocess.CompletedProcess[str]:
    script = SCRIPT.format(max_samples=max_samples, setup=setup)
    command = [sys.executable, "-c", script, "--seed", "1", "--faults", str(faults)]
    return subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)


def test_faults_break_no_promise_when_chunks_are_cut() -> None:
    outcome = simulate(40, 500)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "predicted chunks checked" in outcome.stdout


def test_bandpasses_and_spectra_count_each_part_once() -> None:
    """The usual data are too noisy for a refinement to change either."""
    outcome = simulate(40, 100, ONLY_REFINEMENTS)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    for count in ("new bandpasses checked", "spectra checked"):
        assert re.search(rf"[1-9]\d* {count}", outcome.stdout), outcome.stdout


def test_a_bandpass_whose_sums_all_the_facets_share_counts_each_part_once() -> None:
    shared = "from skyfacet.operations.refine import dealing; dealing.FEW_GAINS = 0"
    outcome = simulate(40, 100, ONLY_REFINEMENTS + shared)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert re.search(r"[1-9]\d* new bandpasses checked", outcome.stdout), outcome.stdout


HELPED = """
import os
from dataclasses import replace
from skyfacet.operations.refine import dealing, facet_sums

def announced(self, shard, fit=facet_sums.ChainFacetSums._with_helped_fits):
    os.write(2, b"helped")
    return fit(self, shard)

facet_sums.ChainFacetSums._with_helped_fits = announced
dealing.FEW_GAINS, users.SHAPE = 0, replace(users.SHAPE, facets=(9,))
"""


def test_gains_whose_sums_helpers_add_up_count_each_part_once() -> None:
    outcome = simulate(40, 100, ONLY_REFINEMENTS + HELPED)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "helped" in outcome.stderr
    assert re.search(r"[1-9]\d* new bandpasses checked", outcome.stdout), outcome.stdout
