"""The budget allows a burst, and then a steady rate."""

import pytest

from skyfacet.scheduler.commit_budget import RECORD_BURST, RECORD_RATE, CommitBudget


def test_commits_pass_at_once_until_the_burst_is_spent_and_then_at_the_rate():
    budget, size, now, commits = CommitBudget(), 2**20, 0.0, 0
    while now < 100:
        now += budget.reserve(size, now)
        commits += 1
    assert commits * size == pytest.approx(RECORD_BURST + 100 * RECORD_RATE, abs=size)
    assert budget.reserve(RECORD_BURST, 1e6) == 0 < budget.reserve(size, 1e6)
