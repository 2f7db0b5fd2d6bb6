from types import SimpleNamespace

import pytest

from skyfacet.scheduler.failures.nodes import ABSENCE_SECONDS, FIRST_HOLD
from skyfacet.scheduler.failures.rows import Outcome, Part, Row, Work
from skyfacet.scheduler.failures.table import FailureTable
from skyfacet.scheduler.failures.verdict import Quorum


def reports(names: str, pid: int = 1) -> list:
    fields = {"cores": 1, "gridder_memory": 1, "facet_memory": 1, "pid": pid, "trouble": ""}
    return [SimpleNamespace(name=name, **fields) for name in names]


def cluster(names: str = "abcd") -> FailureTable:
    table = FailureTable()
    table.report_nodes(reports(names), names, 0.0)
    return table


def unit(number: int) -> Work:
    return Work("run", Part.UNIT, "step", number=number)


def fail_then_succeed(table: FailureTable, sick: str, now: float, died: bool = False) -> None:
    table.report(Row(unit(0), sick, Outcome.DEATH if died else Outcome.ERROR, now, "It breaks."))
    table.report(Row(unit(0), "d", Outcome.SUCCESS, now + 0.5))


@pytest.mark.parametrize(("nodes", "needed"), [(1, 1), (2, 2), (3, 2), (5, 3), (500, 4)])
def test_most_nodes_must_agree_but_no_more_than_four(nodes: int, needed: int) -> None:
    names = list(map(str, range(nodes)))
    quorum = Quorum(frozenset(names))
    assert quorum.agree(names[:needed])
    assert not quorum.agree(names[: needed - 1])


def test_a_rack_of_sick_nodes_fails_no_run() -> None:
    table = cluster("abcdefghijkl")
    for number, node in enumerate("abcde"):
        table.report(Row(unit(1 + number), node, Outcome.ERROR, 1.0, "It breaks."))
    quorum = table.quorum(1.0, work=unit(0))
    assert not quorum.agree("abcde")
    assert quorum.wanted("a") == set("fghijkl")


def test_an_absent_node_is_waited_for_but_not_for_ever() -> None:
    table = cluster("ab")
    for now, agreed in ((ABSENCE_SECONDS - 1, False), (ABSENCE_SECONDS + 1, True)):
        table.report_nodes(reports("a"), "a", now)
        assert table.quorum(now).agree("a") == agreed


@pytest.mark.parametrize(("died", "rounds"), [(False, 2), (True, 3)])
def test_a_node_is_set_aside_when_its_work_keeps_succeeding_elsewhere(died, rounds) -> None:
    table = cluster()
    for now in range(rounds):
        assert not table.nodes.set_aside
        fail_then_succeed(table, "a", now, died)
    assert "It breaks." in table.nodes.set_aside["a"]


def test_one_mishap_that_fails_many_units_counts_once() -> None:
    table = cluster()
    for number in range(16):
        table.report(Row(unit(number), "a", Outcome.ERROR, 1.0, "It breaks."))
    for number in range(16):
        table.report(Row(unit(number), "b", Outcome.SUCCESS, 2.0 + number))
    assert not table.nodes.set_aside


def test_a_success_of_its_own_clears_a_node() -> None:
    table = cluster()
    for now in range(10):
        fail_then_succeed(table, "a", now)
        table.report(Row(unit(1), "a", Outcome.SUCCESS, now + 0.7))
    assert not table.nodes.set_aside


def test_no_more_than_half_of_the_nodes_are_set_aside() -> None:
    table = cluster()
    for now, node in enumerate("abc" * 3):
        fail_then_succeed(table, node, now)
    assert table.nodes.set_aside.keys() == {"a", "b"}


def test_a_node_is_tried_again_ever_later_or_once_it_has_restarted() -> None:
    table = cluster()
    for now in range(2):
        fail_then_succeed(table, "a", now)
    table.report_nodes(reports("abcd"), "abcd", FIRST_HOLD + 2)
    assert not table.nodes.set_aside
    fail_then_succeed(table, "a", FIRST_HOLD + 3)
    table.report_nodes(reports("abcd"), "abcd", 2.5 * FIRST_HOLD)
    assert table.nodes.set_aside
    table.report_nodes(reports("a", pid=2), "abcd", 2.5 * FIRST_HOLD)
    assert not table.nodes.set_aside
