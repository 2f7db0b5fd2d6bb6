"""A slow link is found, and a busy processor, a full link, a stall or a slow peer is not taken for
one."""

import asyncio
from collections import Counter
from collections.abc import Callable, Iterable
from itertools import chain, repeat

import pytest

from skyfacet.coordinator import link_watch
from skyfacet.scheduler.links import (
    ALARM_GAP,
    BUSY_RATE,
    DISTRUST_SECONDS,
    FIRST_HOLD,
    LONGEST_SECONDS,
    PAYLOAD_BYTES,
    PROBE_BYTES,
    SAMPLES,
    Probe,
    SlowLinkDetector,
)
from skyfacet.scheduler.messages import Worker

QUICK, SLOW = 0.01, LONGEST_SECONDS


class Network:
    """Some nodes of three workers each, which answer as the fleet's would."""

    def __init__(self, nodes: str) -> None:
        self.links, self.now, self.nodes = SlowLinkDetector(), 0.0, nodes
        self.rates = Counter[str]()
        self.seconds: Callable[[str, str], float] = lambda sender, receiver: QUICK
        """The time of an exchange between two workers, by their names."""
        self.before_report: Callable[[], object] = lambda: None
        self.reports_after = 0  # exchanges
        self.sizes: list[int] = []

    def slow_down(self, nodes: str) -> None:
        self.seconds = lambda *ends: SLOW if any(end[0] in nodes for end in ends) else QUICK

    def script(self, node: str, times: Iterable[float]) -> None:
        """Give the times of the exchanges with one node, from its two probes onwards."""
        left = iter(times)
        self.seconds = lambda _, receiver: next(left) if receiver[0] == node else QUICK

    async def call(self, worker: Worker, _: float, method, *arguments):
        await asyncio.sleep(0)
        if method.__name__ == "measure_traffic":
            while len(self.sizes) < self.reports_after:
                await asyncio.sleep(0)
            self.before_report()
            return self.rates[worker.node]
        peers, size, longest = arguments
        self.sizes.append(size)
        return [min(self.seconds(worker.name, peer), longest) for peer in peers]

    def alarms(self, node: str, checks: int = 1) -> int:
        """Check on a node once a second, and return how often it was found slow."""
        return sum(asyncio.run(self._check(node)) for _ in range(checks))

    async def _check(self, node: str) -> bool:
        self.now += 1
        workers = [Worker(f"{node}{number}", node, 0) for number in range(3)]
        peers = [Worker(f"{other}0", other, 0) for other in self.nodes if other != node]
        if await link_watch.probe(self.call, workers[0], peers) is not Probe.SLOW:
            return False
        found = await link_watch.examine(self.call, workers, peers)
        return self.links.judge(node, found, len(self.nodes), self.now)


def test_a_sound_link_costs_one_small_probe():
    network = Network("abc")
    assert not network.alarms("a")
    assert network.sizes == [PROBE_BYTES]


@pytest.mark.parametrize("slow_ones", range(2 + SAMPLES + 1))
def test_a_node_is_slow_only_when_every_exchange_is(slow_ones):
    network = Network("abc")
    network.script("a", chain([SLOW] * slow_ones, repeat(QUICK)))
    assert network.alarms("a") == (slow_ones == 2 + SAMPLES)
    assert list(network.links.slow) == ["a"] * (slow_ones == 2 + SAMPLES)


def test_one_stalled_worker_does_not_make_its_link_slow():
    network = Network("abc")
    network.seconds = lambda _, receiver: SLOW if receiver == "a0" else QUICK
    assert not network.alarms("a", 100)


@pytest.mark.parametrize("recovers", [False, True])
def test_a_late_report_holds_up_only_the_last_exchange(recovers):
    """A node that had merely stalled is quick by then."""
    network = Network("abc")
    network.slow_down("a")
    network.reports_after = 2 + SAMPLES - 1
    network.before_report = lambda: recovers and network.slow_down("")
    assert network.alarms("a") == (not recovers)


def test_when_all_links_are_slow_none_is_singled_out():
    network = Network("abcd")
    network.slow_down("abcd")
    assert not any(network.alarms(node, SAMPLES) for node in "abcd")
    assert PAYLOAD_BYTES not in network.sizes


def test_a_saturated_link_is_not_slow_and_does_not_make_its_peer_look_so():
    network = Network("abc")
    network.slow_down("ac")
    network.rates.update(dict.fromkeys("ac", int(10 * BUSY_RATE)))
    assert network.alarms("a", 100) == 0
    assert PAYLOAD_BYTES not in network.sizes
    assert network.alarms("b", 100) == 0


def test_few_nodes_are_slow_at_once():
    network = Network("abcde")
    network.slow_down("ab")
    assert (network.alarms("a"), network.alarms("b", 100)) == (1, 0)


def test_a_slow_node_is_cleared_when_it_is_quick_again():
    network = Network("abc")
    network.slow_down("a")
    assert network.alarms("a", 1 + int(FIRST_HOLD)) == 1
    network.links.clear_if_recovered("a", SLOW, network.now)
    assert network.links.slow
    network.links.clear_if_recovered("a", QUICK, network.now)
    assert not network.links.slow
    assert network.alarms("a", int(ALARM_GAP)) == 1


def test_among_many_nodes_a_slow_one_is_done_without_for_longer():
    network = Network("abcdefghijklmnopqrstuvwx")
    network.slow_down("a")
    assert network.alarms("a", 1 + int(FIRST_HOLD)) == 1
    network.links.clear_if_recovered("a", QUICK, network.now)
    assert network.links.slow
    network.links.clear_if_recovered("a", QUICK, network.now + 2 * FIRST_HOLD)
    assert not network.links.slow


def test_a_false_alarm_is_withdrawn_and_no_other_follows_for_long():
    network = Network("abc")
    network.slow_down("a")
    assert network.alarms("a") == 1
    network.links.clear_if_recovered("a", QUICK, network.now)
    assert not network.links.slow
    network.slow_down("b")
    assert network.alarms("b", int(DISTRUST_SECONDS) - 1) == 0
    assert network.alarms("b") == 1
