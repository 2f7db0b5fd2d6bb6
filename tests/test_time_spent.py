"""The table of where a run's time goes, on records whose answer is known."""

import json
import time
from itertools import islice

import numpy as np
import pytest

from benchmarks import time_spent


def write_machine(path, busy_until, stolen=0.0):
    """Four cores, all computing from second 10 of the run's 100 until `busy_until`."""
    now = np.arange(0, 200, 0.5)
    computing = 4 * np.clip(now - 10, 0, busy_until - 10)
    lost, nothing = stolen * computing, 0 * now
    totals = now, computing - lost, nothing, nothing, lost, 4 * now - computing, nothing, nothing
    header = ",".join(time_spent.COLUMNS)
    np.savetxt(path, np.transpose(totals), delimiter=",", header=header, comments="")
    return path


def test_a_starved_machine_shows_as_the_tail(tmp_path, capsys):
    records = [write_machine(tmp_path / f"{k}.csv", 40) for k in range(19)]
    records.append(write_machine(tmp_path / "slow.csv", 100, stolen=2 / 3))
    figures = {"load_seconds": 90.0}
    steps = [{"time": 10, "name": "accepted", "statistics": {}}]
    steps.append({"time": 100, "name": "model", "statistics": figures})
    (phase,) = time_spent.phases(steps)
    row = time_spent.account(phase, [time_spent.Machine(each) for each in records])
    assert row["half, s"] == row["90%, s"] == pytest.approx(30, abs=2)
    assert row["last, s"] == pytest.approx(90, abs=6)
    assert row["computing, %"] == pytest.approx(100 * (1 - 2 / 3 / 20), abs=0.1)
    assert row["stolen from the last, %"] > 0

    (tmp_path / "steps").write_text("\n".join(map(json.dumps, steps)))
    time_spent.table(tmp_path / "steps", records)
    assert "| model | 89 | 20 |" in capsys.readouterr().out


def test_this_machine_can_be_sampled():
    (sample,) = islice(time_spent.samples("lo"), 1)
    assert len(sample) == len(time_spent.COLUMNS) and sample[0] <= time.time()
