"""The simulation finds no violation, replays exactly, and catches bugs that are planted."""

import json
import re
import subprocess
import sys
from itertools import product
from pathlib import Path

import pytest

from tests.faults.inside.bugs import BUGS

PROMISE_BROKEN_BY = {
    "no-ledger-check": 1,
    "publish-before-durable": 2,
    "non-atomic-chunk": 3,
    "acknowledge-before-durable": 4,
    "progress-from-memory": 5,
    "delete-before-commit": 5,
    "no-fence": 2,
    "delete-repeated-chunk": 4,
    "sweep-without-manifest": 2,
    "share-ledger": 5,
}


def simulate(*options: object) -> subprocess.CompletedProcess[str]:
    command = [sys.executable, "-m", "tests.simulation", *map(str, options)]
    return subprocess.run(command, cwd=Path(__file__).parents[2], capture_output=True, text=True)


@pytest.mark.parametrize(
    ("by_kind", "seed"),
    [
        *product(["requests"], range(10)),
        *product(["nothing", "replies", "leaders"], range(4)),
        *product(["writes", "room"], [0]),
    ],
)
def test_a_thousand_faults_break_no_promise(by_kind: str, seed: int) -> None:
    outcome = simulate("--seed", seed, "--faults", 1000, "--by-kind", by_kind)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert " 1,000 faults\n" in outcome.stdout
    assert "runs complete" in outcome.stdout


def test_runs_that_workers_plan_break_no_promise() -> None:
    outcome = simulate("--seed", 48, "--faults", 500, "--vast")
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "runs complete" in outcome.stdout


def test_500_nodes_break_no_promise() -> None:
    outcome = simulate("--seed", 500, "--nodes", 500, "--faults", 50)
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "runs complete" in outcome.stdout


def test_the_rehearsal_counts_every_gridder_and_unit() -> None:
    command = [sys.executable, "-m", "tests.simulation.scale", "--nodes=8", "--units=100"]
    figures = json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[2]))
    assert figures["gridders"] == 64
    assert figures["coordinator's calls"]["grid"] >= figures["units"] == 100


def test_a_pass_goes_on_when_a_tenth_of_the_nodes_cannot_reach_a_dozen_hosts() -> None:
    """Times are virtual. The run takes 107 s with no cut, and 168 s if no facet is moved."""
    size = "--nodes=100", "--cores=1", "--units=600", "--facets=64", "--pixels=256"
    command = [sys.executable, "-m", "tests.simulation.scale", *size, "--bad-hosts=12"]
    figures = json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[2]))
    assert figures["facets_moved"] >= 12
    assert figures["seconds of the run"] <= 130


def test_a_seed_replays_exactly_on_any_number_of_cores() -> None:
    first, again, other = (
        simulate("--seed", seed, "--faults", 500, "--jobs", jobs).stdout.splitlines()[-1]
        for seed, jobs in ((10, 1), (10, 2), (11, 2))
    )
    assert first == again != other


@pytest.mark.parametrize("bug", BUGS)
def test_a_planted_bug_is_caught(bug: str) -> None:
    """Only a deposed coordinator meets its fence, and other faults seldom let one commit.

    A sweep lacks its manifest in two episodes of three, so four in a row may all miss that bug.
    """
    rarer = {"no-fence": ("leaders", 4, 8), "sweep-without-manifest": ("requests", 3, 4)}
    by_kind, thousands, times = rarer.get(bug, ("requests", 1, 1))
    size = "--faults", 1000 * thousands, "--jobs", thousands
    outcome = simulate(*size, "--by-kind", by_kind, "--bug", bug, "--keep-going")
    assert outcome.stdout.count(f"Promise {PROMISE_BROKEN_BY[bug]} is broken") >= times
    assert outcome.returncode == 1


@pytest.mark.parametrize(
    "kind", ["observations/chunks", "models", "runs/plan", "runs/predicted", "runs/checkpoints"]
)
def test_an_object_that_is_named_without_being_read_back_is_caught(kind: str) -> None:
    """Most episodes end when a model that lacks a tile is refused, before any tile is named."""
    faults = (5000, "--keep-going") if kind == "models" else (250,)
    outcome = simulate("--faults", *faults, "--by-kind", "writes", "--unconfirmed", kind)
    assert re.search(r"Promise \d is broken|The store has (lost|damaged)", outcome.stdout)
    assert outcome.returncode == 1


@pytest.mark.parametrize("defence", ["fences", "closed-connections", "nothing"])
def test_only_fences_keep_late_commands_from_taking_effect(defence: str) -> None:
    """One episode in five has no late command that closed connections let through, so run eight."""
    outcome = simulate("--faults", 2000, "--late-commands", defence, "--keep-going", "--jobs", 2)
    assert "commands left on their way" in outcome.stdout, outcome.stdout + outcome.stderr
    caught = len(re.findall(r"is broken.*took effect after a later answer", outcome.stdout))
    assert caught == 0 if defence == "fences" else caught >= 4, outcome.stdout
    assert outcome.returncode == (defence != "fences"), outcome.stdout


@pytest.mark.parametrize("by_kind", ["nothing", "requests"])
def test_faults_that_never_heal_break_no_promise(by_kind: str) -> None:
    outcome = simulate("--faults", 1000, "--by-kind", by_kind, "--sick")
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "sick nodes" in outcome.stdout and "runs complete" in outcome.stdout


@pytest.mark.parametrize(
    ("bug", "sickness", "evidence"),
    [
        ("one-node-convicts", "misreads", "is failed"),
        ("one-node-convicts", "has a full temporary folder", "is failed"),
        ("one-node-discards", "misreads", "is sound, but was discarded"),
        ("writes-are-not-probed", "cannot write", "never end"),
        ("worker-errors-escape", "has workers that raise", "MemoryError"),
    ],
)
def test_a_bug_of_blame_is_caught(bug: str, sickness: str, evidence: str) -> None:
    """The simulation stops at the first violation, which is usually in an early episode."""
    outcome = simulate("--faults", 10_000, "--by-kind", "nothing", "--bug", bug, "--sick", sickness)
    assert re.search(evidence, outcome.stdout), outcome.stdout
    assert outcome.returncode == 1


@pytest.mark.parametrize("by_kind", ["nothing", "requests"])
def test_faults_among_shards_break_no_promise(by_kind: str) -> None:
    outcome = simulate("--faults", 1000, "--by-kind", by_kind, "--shards")
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "runs complete" in outcome.stdout


@pytest.mark.parametrize(
    ("bug", "evidence"),
    [
        ("believe-every-offer", "is failed"),
        ("finish-sub-band-early", "A sub-band has a weight|is failed"),
        ("count-shards-as-facets", "Promise 5 is broken"),
    ],
)
def test_a_bug_of_shards_is_caught(bug: str, evidence: str) -> None:
    """The simulation stops at the first violation, which is usually in an early episode."""
    outcome = simulate("--faults", 10_000, "--shards", "--bug", bug)
    assert re.search(evidence, outcome.stdout), outcome.stdout
    assert outcome.returncode == 1


def test_faults_among_packed_contributions_break_no_promise() -> None:
    outcome = simulate("--seed", 7352, "--faults", 1000, "--by-kind", "nothing", "--packed")
    assert outcome.returncode == 0, outcome.stdout


def test_faults_among_parcels_break_no_promise() -> None:
    outcome = simulate("--seed", 73, "--faults", 1000, "--by-kind", "nothing", "--parcels")
    assert outcome.returncode == 0, outcome.stdout + outcome.stderr
    assert "runs complete" in outcome.stdout


def test_a_parcel_that_is_only_partly_taken_is_caught() -> None:
    outcome = simulate("--faults", 10_000, "--parcels", "--bug", "believe-whole-parcels")
    assert "is failed" in outcome.stdout and outcome.returncode == 1, outcome.stdout


def test_a_misread_copy_of_the_model_is_caught() -> None:
    bug = "--bug", "misread-the-other-copy"
    outcome = simulate(
        "--seed", 5203, "--faults", 10_000, "--by-kind", "nothing", "--shards", "--vast", *bug
    )
    assert re.search("Promise [13] is broken", outcome.stdout), outcome.stdout
