"""How a repair reads SeaweedFS's reports. Real repairs are in `test_s3_store` and the campaigns."""

from itertools import cycle
from pathlib import Path

import pytest

from skyfacet.site import seaweed


def report(*volumes: int) -> str:
    line = "volume {} b:8080: not resurrecting 1 needle(s) absent on c:8080\n"
    return "Pass #1 (writable volumes)\n" + "".join(map(line.format, volumes))


def repair_seeing(monkeypatch: pytest.MonkeyPatch, *reports: str) -> None:
    answers = cycle(reports)
    monkeypatch.setattr(seaweed, "_shell", lambda *_: next(answers))
    monkeypatch.setattr(seaweed.time, "sleep", lambda _: None)
    seaweed.repair("a:9333", Path("keys"))


def test_puts_under_way_are_not_taken_for_lost_copies(monkeypatch):
    repair_seeing(monkeypatch, report(1), report(4))


def test_a_volume_that_is_always_behind_fails_the_repair(monkeypatch):
    with pytest.raises(RuntimeError, match=r"Volumes \[7\]"):
        repair_seeing(monkeypatch, report(1, 7), report(7, 4))
