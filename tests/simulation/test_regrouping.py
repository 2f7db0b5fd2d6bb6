"""Regrouping under the simulation's faults."""

import subprocess
import sys
from pathlib import Path


def test_a_thousand_faults_lose_no_sample_of_a_regrouping() -> None:
    """Few copies survive so many faults, so more episodes follow until one of each kind has."""

    def play(*options: str) -> str:
        command = [sys.executable, "-m", "tests.simulation.regrouping", "--seed", "1", *options]
        root = Path(__file__).parents[2]
        outcome = subprocess.run(command, cwd=root, capture_output=True, text=True)
        assert outcome.returncode == 0, outcome.stdout + outcome.stderr
        return outcome.stdout

    said, later = play("--faults", "1000"), list(range(4, 24))
    while not all(f"copies checked: {kind}" in said for kind in ("scatter", "sort")):
        assert later, said
        said += play("--faults", "6000", "--episode", str(later.pop(0)))


def test_spoilt_writes_lose_no_sample_of_a_regrouping() -> None:
    """An episode's users may cancel every run, so others follow until one has checked a copy."""
    for episode in range(4):
        options = "--faults", "1000", "--by-kind", "writes", "--episode", str(episode)  # 250 each
        command = [sys.executable, "-m", "tests.simulation.regrouping", *options]
        root = Path(__file__).parents[2]
        outcome = subprocess.run(command, cwd=root, capture_output=True, text=True)
        assert outcome.returncode == 0, outcome.stdout + outcome.stderr
        assert "writes spoilt: runs/regrouping/sorted" in outcome.stdout
        if "copies checked" in outcome.stdout:
            break
        assert "runs cancelled" in outcome.stdout and "runs complete" not in outcome.stdout
    assert "copies checked" in outcome.stdout
