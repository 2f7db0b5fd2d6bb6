"""The checker can fail: it catches a real cluster with a bug against each promise."""

import re
from pathlib import Path

import numpy as np
import pytest

from skyfacet import reference
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.state.runs import Runs
from skyfacet.store.memory import MemoryStore
from tests.faults.campaign import Campaign
from tests.faults.checker import TOLERANCE, progress_never_falls, runs_end_as_they_should
from tests.faults.clusters import Setup
from tests.faults.data import Shape, observe
from tests.faults.history import Damage, Exchange, History
from tests.faults.inside.hooks import STEPS, describe_commit
from tests.faults.load import Users
from tests.faults.record import Record

SEEDED = [
    ("no-ledger-check", "right image", "is wrong by"),
    ("publish-before-durable", "complete is durable", "was complete while the store lacked"),
    ("non-atomic-chunk", "whole chunks", "is partial or wrong"),
    ("acknowledge-before-durable", "nothing dropped", "acknowledged before the store held it"),
    ("progress-from-memory", "honest progress", "in the store"),
]


@pytest.mark.parametrize(("bug", "promise", "finding"), SEEDED, ids=[row[0] for row in SEEDED])
def test_a_seeded_bug_is_caught(tmp_path: Path, bug: str, promise: str, finding: str) -> None:
    """Only the first needs a crash. The rest are caught before they have done any harm."""
    crashes = int(bug == "no-ledger-check")
    interval = 600 if bug == "progress-from-memory" else 0.1
    lengthy = bug in ("no-ledger-check", "progress-from-memory")
    setup = Setup("up", nodes=1, cores=2, chunk_delay=0.8 * lengthy, bug=bug)
    shape = Shape(64, chunks=16, facets=(4,), subgrids=4, checkpoint_seconds=(interval,))
    kinds = ["crash-after-checkpoint-commit"]
    verdict = Campaign(1, setup, Users(1, shape), crashes, kinds, rest=0).run(tmp_path)
    assert any(finding in line for line in verdict.violations.get(promise, [])), verdict


@pytest.mark.parametrize(
    ("earlier_submitted", "earlier_state", "cached_bytes", "excused"),
    [
        (1, "running", 1, True),
        (1, "running", 0, False),
        (1, "queued", 1, False),
        (3, "running", 1, False),
    ],
)
def test_only_a_cache_that_was_filled_in_time_excuses_a_run_on_a_damaged_chunk(
    tmp_path: Path, earlier_submitted: int, earlier_state: str, cached_bytes: int, excused: bool
) -> None:
    history = History(tmp_path)

    def exchange(at: int, route: str, answer: object = None, status: int = 200) -> None:
        method, path = route.split()
        history.add(Exchange(at, at, "ann", "node", method, path, request, status, answer))

    request = {"observation": "sky"}
    ended = {"error": "", "warnings": [], "statistics": {"cache_read_bytes": cached_bytes}}
    exchange(0, "PUT /observations/sky", {"id": "id"})
    exchange(earlier_submitted, "PUT /runs/earlier", {"state": "queued"})
    history.add(Damage(2, 2, "observations/id/chunks/0", "flipped"))
    exchange(4, "GET /runs/earlier", {"state": earlier_state})
    exchange(5, "PUT /runs/later", {"state": "queued"})
    for run in ("earlier", "later"):
        exchange(6, f"GET /runs/{run}", ended | {"state": "complete"})
    exchange(7, "GET /observations/sky/chunks/0", status=500)
    problems = runs_end_as_they_should(Record(history))
    assert any(each.startswith("later completed") for each in problems) != excused


def test_the_slightest_chunk_is_far_above_the_tolerance() -> None:
    shape = Shape()
    blocks = [
        (chunk.sampling.uvw, chunk.sampling.frequencies, chunk.visibilities, chunk.weights)
        for chunk in observe(shape, np.random.default_rng(1))
    ]
    blocks.sort(key=lambda block: np.linalg.norm(block[3]))
    right, lacking = (
        reference.invert_blocks(each, shape.pixels, shape.image.pixel)
        for each in (blocks, blocks[1:])
    )
    assert reference.error(lacking, right) > 1000 * TOLERANCE


@pytest.mark.parametrize(
    ("progress", "lost", "damaged", "allowed"),
    [
        (None, 0.2, True, True),
        (None, 0.2, False, False),
        (None, 0.0, True, False),
        (0.5, 0.2, True, False),
    ],
)
def test_progress_is_withheld_exactly_while_damaged_work_is_redone(
    tmp_path: Path, progress: float | None, lost: float, damaged: bool, allowed: bool
) -> None:
    history, request = History(tmp_path), {"observation": "sky"}
    for at, method, shown, redone in ((0, "PUT", 0.5, 0.0), (2, "GET", progress, lost)):
        answer = {"state": "running", "progress": shown, "lost_progress": redone}
        history.add(Exchange(at, at, "ann", "node", method, "/runs/run", request, 200, answer))
    if damaged:
        history.add(Damage(1, 1, "runs/run/checkpoints/0", "flipped"))
    assert (not list(progress_never_falls(Record(history)))) == allowed


def test_a_trap_knows_the_commit_of_a_checkpoint_as_the_service_makes_it(monkeypatch) -> None:
    """A trap whose pattern no longer matches is never sprung, and few campaigns would notice."""
    catalog, lines = MemoryCatalog(), list[str]()
    monkeypatch.setattr(catalog, "commit", lambda *change: lines.append(describe_commit(*change)))
    Runs(catalog, MemoryStore()).catalog.commit({}, {"runs/a": b'{"checkpoints":{"0":{}}}'})
    assert re.match(STEPS["checkpoint-commit"], *lines)
