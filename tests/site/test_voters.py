"""No order of starts lets five voters forget a decision, and a bare majority always begins.

The search runs the launchers' own rules on every state that a few kinds of disk can reach. Any one
launcher may be silent to any other at any moment, while its server runs and votes.
"""

from collections.abc import Iterator
from enum import Enum, auto
from itertools import permutations

import pytest

from skyfacet.site import voters

HOLDER, FORGETFUL, LAGGING, EMPTY = "hfle"
"""A disk has the decision, took part and was rolled back unseen, took no part, or has no data."""


class Stage(Enum):
    WAITING = auto()
    DECIDED = auto()  # to start, which the others cannot see yet
    RUNNING = auto()
    ENDED = auto()  # it keeps its place, and may run again without asking


Stages = tuple[Stage, ...]


def rankings(disks: str) -> set[tuple[str, ...]]:
    """Each order of the disks, from the least advanced, with no forgetful one above a holder."""
    return {each for each in permutations(disks) if FORGETFUL not in each[each.index(HOLDER) :]}


def may_start(me: int, disks: tuple[str, ...], stages: Stages, silent: int) -> bool:
    """What `Witness.verdict` decides if every count agrees. With `silent == me`, all answer."""
    answers = {
        rank: voters.Testimony(
            count=1 if stage in (Stage.RUNNING, Stage.ENDED) else None,
            heard={},
            position=None if disk == EMPTY else (rank,),
        )
        for rank, (disk, stage) in enumerate(zip(disks, stages, strict=True))
        if rank not in (me, silent)
    }
    is_proved = voters.is_complete(answers.values(), len(disks))
    return disks[me] != EMPTY and is_proved and voters.goes_first(me, (me,), answers, len(disks))


def reachable(disks: tuple[str, ...], crashes: int, away: int | None = None) -> dict[Stages, bool]:
    """Return every state before there is a quorum, and whether anything can follow it."""

    def steps(me: int, stages: Stages) -> Iterator[Stage]:
        silences = range(len(disks)) if away is None else [away] * (me != away)
        if stages[me] is Stage.WAITING and any(may_start(me, disks, stages, s) for s in silences):
            yield Stage.DECIDED
        if stages[me] in (Stage.DECIDED, Stage.ENDED):
            yield Stage.RUNNING
        if stages[me] is Stage.RUNNING and stages.count(Stage.ENDED) < crashes:
            yield Stage.ENDED
        if stages[me] is Stage.RUNNING and away is None:
            yield Stage.WAITING  # its machine restarts

    found, fresh = {}, {(Stage.WAITING,) * len(disks)}
    while fresh:
        now = fresh.pop()
        after = {(*now[:i], new, *now[i + 1 :]) for i in range(len(now)) for new in steps(i, now)}
        found[now] = bool(after)
        fresh |= {each for each in after if each not in found}
    return found


def can_forget(disks: tuple[str, ...], crashes: int) -> bool:
    unaware = [rank for rank, disk in enumerate(disks) if disk != HOLDER]
    return any(
        sum(stages[rank] is Stage.RUNNING for rank in unaware) > len(disks) // 2
        for stages in reachable(disks, crashes)
    )


@pytest.mark.parametrize(
    ("disks", "crashes"), [("hhfll", 1), ("hhfle", 1), ("hffll", 1), ("hflle", 1), ("hfl", 1)]
)
def test_no_majority_runs_without_a_disk_that_remembers(disks, crashes):
    assert not any(can_forget(each, crashes) for each in rankings(disks))


def test_the_search_finds_the_loss_if_the_logs_are_not_compared(monkeypatch):
    monkeypatch.setattr(voters, "goes_first", lambda *_: True)
    assert can_forget(tuple("llfhh"), crashes=0)


def test_the_search_finds_the_loss_if_four_voters_do_without_the_fifth(monkeypatch):
    monkeypatch.setattr(voters, "is_complete", lambda answers, size: len(answers) >= size - 2)
    assert can_forget(tuple("llffh"), crashes=0)


@pytest.mark.parametrize("disks", ["hhhhh", "hhhhe", "hhhee"])
def test_a_bare_majority_starts_once_all_answer_and_none_before(disks):
    def running_at_the_end(ranking: tuple[str, ...], away: int) -> set[int]:
        ends = [stages for stages, goes_on in reachable(ranking, 0, away).items() if not goes_on]
        return {stages.count(Stage.RUNNING) for stages in ends}

    for ranking in rankings(disks):
        assert running_at_the_end(ranking, away=len(disks)) == {3}
        assert all(running_at_the_end(ranking, away) == {0} for away in range(len(disks)))
