"""Timeouts all over the cluster lower the units under way. One node's, or an outage's, do not."""

import math

import pytest

from skyfacet.scheduler.overload import WIDENING_SECONDS, UnitWindow

PLACES, NODES = 64, "abcdefgh"


def suffer(window: UnitWindow, failing: str, seconds: range, is_out: bool = False) -> list[float]:
    """Return each limit that the window has in that time."""
    limits = []
    for now in seconds:
        for node in failing:
            window.note_failure(node, now)
        window.tick(PLACES, len(NODES), is_out, now)
        limits.append(window.limit)
    return list(dict.fromkeys(limits))


def test_the_window_halves_while_failures_are_widespread_and_then_opens_again():
    window = UnitWindow()
    assert suffer(window, "ab", range(200)) == [32, 16, 8, 4]
    calm = range(200, 200 + round(7 * WIDENING_SECONDS))
    assert suffer(window, "", calm) == [4, 8, 16, 32, 64, math.inf]


@pytest.mark.parametrize(("failing", "is_out"), [("a", False), (NODES, True)])
def test_neither_one_node_nor_an_outage_narrows_it(failing, is_out):
    assert suffer(UnitWindow(), failing, range(200), is_out) == [math.inf]
