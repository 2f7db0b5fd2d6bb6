import random
from collections.abc import Iterable
from itertools import accumulate, count

import pytest

from skyfacet.scheduler.run_quarantine import STRIKES, RunProgressAtCrash, RunQuarantine
from skyfacet.scheduler.unit_quarantine import TRIALS

RESTART_SECONDS = 3.0


def is_convicted(kills: Iterable[float]) -> bool:
    """A run that never gets further, on a worker that something else kills at these times."""
    deaths, admitted = RunQuarantine(), 0.0
    for now in kills:
        resting = deaths.is_resting("run", now)
        suspects = deaths.record(
            {} if resting else {"run": RunProgressAtCrash(0.5, now - admitted)}, now
        )
        if any(map(deaths.is_guilty, suspects)):
            return True
        admitted = next(at for at in count(now) if not deaths.is_resting("run", at))
    return False


def test_a_run_that_kills_all_its_workers_whenever_it_runs_is_convicted() -> None:
    deaths, now = RunQuarantine(), 0.0
    for death in range(1, STRIKES + TRIALS + 1):
        while deaths.is_resting("run", now):
            now += 1
        now += 5
        suspects = deaths.record({"run": RunProgressAtCrash(0.5, 5)}, now)
        assert suspects == (["run"] if death >= STRIKES else [])
        assert deaths.is_guilty("run") == (death == STRIKES + TRIALS)
        assert deaths.record({}, now + 1) == []  # another of its workers, noticed later


@pytest.mark.parametrize("period", [3, 10, 60, 600, 3600])
def test_regular_kills_convict_nobody(period: int) -> None:
    assert not is_convicted(range(period, 200 * period, period))


def test_spells_of_random_kills_seldom_convict() -> None:
    def spell(seed: int) -> Iterable[float]:
        dice = random.Random(seed)
        return accumulate(RESTART_SECONDS + dice.expovariate(1 / 20) for _ in range(30))

    assert sum(is_convicted(spell(seed)) for seed in range(300)) <= 1


def test_one_long_trial_costs_no_rest_and_a_guilty_run_only_one_trial_more() -> None:
    deaths = RunQuarantine()
    for death in range(1, STRIKES + TRIALS + 2):
        deaths.record({"run": RunProgressAtCrash(0.5, 3600)}, now := 1e6 * death)
        assert deaths.is_resting("run", now + 3600) == (death > STRIKES + 1)
        assert deaths.is_guilty("run") == (death == STRIKES + TRIALS + 1)


@pytest.mark.parametrize("kills", [5, 6, 7, 9, 10, 11])
def test_a_daily_burst_of_kills_convicts_nobody(kills: int) -> None:
    assert not is_convicted(86_400 * day + 1800 * n for day in range(1, 9) for n in range(kills))


def test_deaths_in_company_make_suspects_but_no_verdict() -> None:
    deaths, both = RunQuarantine(), {"a": RunProgressAtCrash(0, 1), "b": RunProgressAtCrash(0, 1)}
    suspects = [deaths.record(both, 1000.0 * death) for death in range(20)]
    assert suspects[-1] == ["a", "b"]
    assert not any(deaths.is_guilty(run) or deaths.is_resting(run, 19_000) for run in both)


def test_a_run_that_gets_further_is_no_suspect() -> None:
    deaths = RunQuarantine()
    assert not any(
        deaths.record({"run": RunProgressAtCrash(step / 20, 1)}, 10.0 * step) for step in range(20)
    )
