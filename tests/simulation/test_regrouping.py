"""Regrouping under the simulation's faults."""

import subprocess
import sys
from pathlib import Path


def test_a_thousand_faults_lose_no_sample_of_a_regrouping() -> None:
    command = [
        sys.executable,
        "-m",
        "tests.simulation.regrouping",
        "--seed",
        "1",
        "--faults",
        "1000",
    ]
    outcome = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "copies checked: scatter" in outcome.stdout and "copies checked: sort" in outcome.stdout


def test_spoilt_writes_lose_no_sample_of_a_regrouping() -> None:
    options = "--faults", "250", "--by-kind", "writes"
    command = [sys.executable, "-m", "tests.simulation.regrouping", *options]
    outcome = subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "writes spoilt: runs/regrouping/sorted" in outcome.stdout
    assert "copies checked" in outcome.stdout
