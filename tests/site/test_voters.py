"""No order of starts lets five voters forget a decision, and four of them can always begin.

The search runs the launchers' own rules on every state that a few kinds of disk can reach. Any one
launcher may be silent to any other at any moment, while its server runs and votes.
"""

from collections.abc import Iterator
from enum import Enum, auto
from itertools import permutations, product

import pytest

from skyfacet.site import voters
from skyfacet.site.disks import UNCOUNTED

HOLDER, FORGETFUL, LAGGING, EMPTY = "hfle"
"""A disk has the decision, took part and was rolled back unseen, took no part, or has no data."""


class Stage(Enum):
    WAITING = auto()
    DECIDED = auto()  # to start, which the others cannot see yet
    RUNNING = auto()
    ENDED = auto()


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
            position=None if stage is Stage.ENDED or disk == EMPTY else (rank,),
            promise=(),
            has_ended=stage is Stage.ENDED,
        )
        for rank, (disk, stage) in enumerate(zip(disks, stages, strict=True))
        if rank not in (me, silent)
    }
    said, size = answers.values(), len(disks)
    is_proved = voters.is_complete(said, size) or voters.can_spare_one(said, size, 1, 1)
    return disks[me] != EMPTY and is_proved and voters.goes_first(me, (), (me,), answers, size)


def reachable(disks: tuple[str, ...], crashes: int, away: int | None = None) -> dict[Stages, bool]:
    """Return every state before there is a quorum, and whether anything can follow it."""

    def steps(me: int, stages: Stages) -> Iterator[Stage]:
        silences = range(len(disks)) if away is None else [away] * (me != away)
        if stages[me] is Stage.WAITING and any(may_start(me, disks, stages, s) for s in silences):
            yield Stage.DECIDED
        if stages[me] is Stage.DECIDED:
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


@pytest.mark.parametrize(("disks", "crashes"), [("hhfll", 1), ("hhfle", 1), ("hfl", 0)])
def test_no_majority_runs_without_a_disk_that_remembers(disks, crashes):
    assert not any(can_forget(each, crashes) for each in rankings(disks))


def test_the_search_finds_the_loss_if_the_logs_are_not_compared(monkeypatch):
    monkeypatch.setattr(voters, "goes_first", lambda *_: True)
    assert can_forget(tuple("llfhh"), crashes=0)


def test_two_unseen_rollbacks_are_harmful_only_if_the_last_holder_is_spared(monkeypatch):
    """No rule can mend that, since every disk is as it would be after an earlier power cut."""
    assert can_forget(tuple("llffh"), crashes=0)
    monkeypatch.setattr(voters, "can_spare_one", lambda *_: False)
    assert not any(can_forget(each, crashes=0) for each in rankings("hffll"))


@pytest.mark.parametrize("disks", ["hhhhh", "hhhhe"])
def test_a_bare_majority_starts_whichever_voter_is_away(disks):
    for ranking, away in product(rankings(disks), range(5)):
        ends = [stages for stages, goes_on in reachable(ranking, 0, away).items() if not goes_on]
        assert {stages.count(Stage.RUNNING) for stages in ends} == {3}


def test_a_member_that_forgot_a_vote_or_an_entry_ranks_below_all_that_remember_it():
    """Raft's disks are small here: a term, whether it has voted in that, and a last entry."""
    terms = range(1, 4)
    disks = [
        (max((term, voted), (last[0], 1)), last)
        for term, voted, last in product(terms, (0, 1), product(terms, terms))
        if last[0] <= term
    ]
    running = dict.fromkeys((2, 3), voters.Testimony(1, {}, (), promise=()))
    for (promise, last), (later, later_last) in product(disks, disks):
        forgot_a_vote = any(promise < (term, 1) <= later for term in terms)
        forgot_an_entry = any(
            promise[0] <= entry[0] and last < entry <= later_last for entry in product(terms, terms)
        )
        if forgot_a_vote or forgot_an_entry:
            answers = running | {0: voters.Testimony(None, {}, later_last, promise=later)}
            assert not voters.goes_first(1, promise, last, answers, 5)


@pytest.mark.parametrize(
    ("answers", "size", "heard", "witnessed", "can_spare"),
    [
        (3, 5, 7, 7, True),
        (3, 5, 6, 7, False),  # it went on with voters of which none answers
        (3, 5, 7, UNCOUNTED, False),
        (2, 5, 7, 7, False),
        (1, 3, 7, 7, False),
    ],
)
def test_when_one_voter_can_be_spared(answers, size, heard, witnessed, can_spare):
    said = [voters.Testimony(None, {}, (), promise=())] * answers
    assert voters.can_spare_one(said, size, heard, witnessed) == can_spare
    earlier_version = voters.Testimony(None, {}, ())
    assert not voters.can_spare_one([*said[1:], earlier_version], size, heard, witnessed)


def test_a_count_is_witnessed_only_by_a_majority_of_a_cluster_that_has_grown():
    assert voters.last_witnessed(UNCOUNTED, [9, 8], 5) == UNCOUNTED
    assert voters.last_witnessed(UNCOUNTED, [9, 8, 9], 5) == 8
    assert voters.last_witnessed(5, [9, 8], 5) == 8
    assert voters.last_witnessed(5, [9], 5) == voters.last_witnessed(5, [9, UNCOUNTED], 5) == 5
    assert voters.last_witnessed(5, [9, 8], 3) == UNCOUNTED
