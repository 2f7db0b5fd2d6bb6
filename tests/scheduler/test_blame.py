from types import SimpleNamespace

import pytest

from skyfacet.scheduler.blame import ABSENCE_SECONDS, FIRST_HOLD, NodeBlame, Witnesses, Work


def reports(names: str, pid: int = 1) -> list:
    fields = {"cores": 1, "gridder_memory": 1, "facet_memory": 1, "pid": pid}
    return [SimpleNamespace(name=name, **fields) for name in names]


def cluster(names: str = "abcd") -> NodeBlame:
    blame = NodeBlame()
    blame.update(reports(names), names, 0.0)
    return blame


def unit(number: int) -> Work:
    return Work("run", "step", "unit", number)


def fail_then_succeed(blame: NodeBlame, sick: str, now: float, died: bool = False) -> None:
    blame.record_failure(sick, unit(0), "It breaks.", died, now)
    blame.record_success("d", unit(0), now + 0.5)


@pytest.mark.parametrize(("nodes", "needed"), [(1, 1), (2, 2), (3, 2), (5, 3), (500, 4)])
def test_most_nodes_must_agree_but_no_more_than_four(nodes: int, needed: int) -> None:
    names = list(map(str, range(nodes)))
    witnesses = Witnesses(frozenset(names))
    assert witnesses.agree(names[:needed])
    assert not witnesses.agree(names[: needed - 1])


def test_a_rack_of_sick_nodes_convicts_nothing() -> None:
    blame = cluster("abcdefghijkl")
    for number, node in enumerate("abcde"):
        blame.record_failure(node, unit(1 + number), "It breaks.", False, 1.0)
    witnesses = blame.witnesses(1.0, work=unit(0))
    assert not witnesses.agree("abcde")
    assert witnesses.wanted("a") == set("fghijkl")


def test_an_absent_node_is_waited_for_but_not_for_ever() -> None:
    blame = cluster("ab")
    for now, agreed in ((ABSENCE_SECONDS - 1, False), (ABSENCE_SECONDS + 1, True)):
        blame.update(reports("a"), "a", now)
        assert blame.witnesses(now).agree("a") == agreed


@pytest.mark.parametrize(("died", "rounds"), [(False, 2), (True, 3)])
def test_a_node_is_set_aside_when_its_work_keeps_succeeding_elsewhere(died, rounds) -> None:
    blame = cluster()
    for now in range(rounds):
        assert not blame.set_aside
        fail_then_succeed(blame, "a", now, died)
    assert "It breaks." in blame.set_aside["a"]


def test_one_mishap_that_fails_many_units_counts_once() -> None:
    blame = cluster()
    for number in range(16):
        blame.record_failure("a", unit(number), "It breaks.", False, 1.0)
    for number in range(16):
        blame.record_success("b", unit(number), 2.0 + number)
    assert not blame.set_aside


def test_a_success_of_its_own_clears_a_node() -> None:
    blame = cluster()
    for now in range(10):
        fail_then_succeed(blame, "a", now)
        blame.record_success("a", unit(1), now + 0.7)
    assert not blame.set_aside


def test_no_more_than_half_of_the_nodes_are_set_aside() -> None:
    blame = cluster()
    for now, node in enumerate("abc" * 3):
        fail_then_succeed(blame, node, now)
    assert blame.set_aside.keys() == {"a", "b"}


def test_a_node_is_tried_again_ever_later_or_once_it_has_restarted() -> None:
    blame = cluster()
    for now in range(2):
        fail_then_succeed(blame, "a", now)
    blame.update(reports("abcd"), "abcd", FIRST_HOLD + 2)
    assert not blame.set_aside
    fail_then_succeed(blame, "a", FIRST_HOLD + 3)
    blame.update(reports("abcd"), "abcd", 2.5 * FIRST_HOLD)
    assert blame.set_aside
    blame.update(reports("a", pid=2), "abcd", 2.5 * FIRST_HOLD)
    assert not blame.set_aside
