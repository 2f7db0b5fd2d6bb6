"""Which of two catalogs gives way, without any server."""

import pytest

from skyfacet.site.disks import Record
from skyfacet.site.restores import Standing, successors

MEMBERS = A, B, C, D, E = [2**32 + index for index in range(5)]
EARLY, LATE = 10**12, 2 * 10**12  # by the clocks, whichever restore was really made first


def restored(member: int, origin: int, follows: int = 0) -> Standing:
    """The disk that a restore has made, whose record calls every other one old."""
    heard = dict.fromkeys(MEMBERS, origin)
    record = Record(count=origin, heard=heard, is_restored=True, origin=origin, follows=follows)
    return Standing.of(record, member, MEMBERS)


def holder(member: int, origin: int, *others: int) -> Standing:
    """The disk of a member that has held a catalog together with the others."""
    count = origin + 1000
    record = Record(count=count, heard=dict.fromkeys(others, count), origin=origin)
    return Standing.of(record, member, MEMBERS)


CASES = {
    "a founded catalog and a restore": (holder(B, 0, A, C), restored(A, EARLY)),
    "a founded catalog and a restored one in use": (holder(E, 0, A, B), holder(B, EARLY, C, D)),
    "two restores that nobody has copied": (restored(A, EARLY), restored(B, LATE)),
    "a copy on a minority and a restore": (holder(C, EARLY, A), restored(B, LATE)),
    "a restore by a stranger to the catalog in use": (restored(A, LATE), holder(B, EARLY, C, D)),
    "a restore after another catalog": (restored(A, LATE, EARLY + 1), holder(B, EARLY, C, D)),
    "a restore by a machine that may have joined since": (
        restored(A, LATE),
        holder(B, EARLY, A, C),
    ),
    "a catalog in use and a restore over its copy": (
        holder(B, EARLY, A, C),
        restored(A, LATE, EARLY),
    ),
    "a catalog in use and a restore that had met it": (
        holder(B, EARLY, C, D),
        restored(A, LATE, EARLY),
    ),
    "a restore on a slow clock": (restored(A, EARLY, LATE), holder(B, LATE, A, C)),
}


@pytest.mark.parametrize("case", CASES)
def test_only_the_first_gives_way(case):
    first, second = CASES[case]
    assert first.gives_way_to(second) and not second.gives_way_to(first)


@pytest.mark.parametrize(
    ("one", "other"),
    [
        (holder(A, EARLY, B, C), holder(C, LATE, D, E)),
        (holder(A, EARLY, B, C), holder(C, LATE, D)),
        (holder(A, 0, B, C), holder(E, LATE, D)),
    ],
    ids=["both in use", "a restore that is being copied", "a restore that was given up"],
)
def test_a_copy_alone_cannot_replace_a_catalog_in_use(one, other):
    assert not one.gives_way_to(other) and not other.gives_way_to(one)


def test_an_old_copy_of_a_restorers_disk_cannot_replace_a_catalog_that_it_has_joined_since():
    heard = dict.fromkeys(MEMBERS, LATE + 1000)
    old = Standing.of(Record(count=LATE + 9, heard=heard, origin=LATE, follows=0), A, MEMBERS)
    assert not successors(holder(B, EARLY, A, C), [old], [old], 5)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/old-disk-of-an-earlier-restore-wins.md"
)
def test_a_second_restore_on_an_empty_disk_need_not_be_repeated():
    """These are also the records of "a restore by a machine that may have joined since".

    So a fix must record something new, which tells the two apart, and give it to this test.
    """
    second, in_use = restored(A, LATE), holder(B, EARLY, A, C)
    assert not successors(second, [in_use], [], 5)
    assert successors(in_use, [second], [], 5) == {LATE}


@pytest.mark.parametrize(("mine", "theirs"), [(EARLY, LATE), (LATE, EARLY)])
def test_a_catalog_in_use_gives_way_once_most_members_run_another_restore(mine, theirs):
    others = [holder(each, theirs, A, B, C) for each in (A, B, C)]
    assert not successors(holder(E, mine, C, D), others, others[:2], 5)
    assert successors(holder(E, mine, C, D), others, others, 5) == {theirs}


@pytest.mark.parametrize("origin", [0, EARLY])
def test_no_catalog_gives_way_to_one_that_was_founded_by_mistake(origin):
    others = [holder(each, 0, A, B, C, D) for each in (A, B, C, D)]
    assert not successors(holder(E, origin), others, others, 5)


@pytest.mark.parametrize("origin", [0, EARLY])
def test_no_catalog_gives_way_to_a_trial_restore_on_a_machine_that_is_added_later(origin):
    trial = Standing.of(Record(count=LATE + 9, origin=LATE, follows=origin), E, MEMBERS)
    assert not holder(A, origin, B, C, E).gives_way_to(trial)


def test_a_copy_that_an_earlier_version_made_of_the_restored_catalog_is_kept():
    copy = Standing.of(Record(count=EARLY + 1000), E, MEMBERS)
    others = [restored(A, EARLY), holder(B, EARLY, A, C), holder(C, EARLY, A, B)]
    assert not successors(copy, others, others, 5)
