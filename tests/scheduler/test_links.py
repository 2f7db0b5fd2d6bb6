from collections import Counter

from skyfacet.scheduler.links import (
    ALARM_GAP,
    BUSY_RATE,
    DISTRUST_SECONDS,
    FIRST_HOLD,
    LONGEST_SECONDS,
    SAMPLES,
    LinkTiming,
    SlowLinkDetector,
)

QUICK, SLOW = 0.01, LONGEST_SECONDS


class Network:
    """Some nodes, each of which has made several exchanges that took `seconds`."""

    def __init__(self, nodes: str, seconds: float = QUICK) -> None:
        self.links, self.now = SlowLinkDetector(), 0.0
        self.rates, self._carried = Counter[str](), Counter[str]()
        for node in nodes * SAMPLES:
            assert not self.exchange(node, seconds)

    def exchange(self, node: str, seconds: float, peer: str = "c") -> bool:
        """It comes a second after the last."""
        self.now += 1
        self._carried += self.rates
        return self.links.record(node, peer, LinkTiming(seconds, self._carried[node]), self.now)

    def alarms(self, node: str, exchanges: int = SAMPLES, peer: str = "c") -> int:
        return sum(self.exchange(node, SLOW, peer) for _ in range(exchanges))


def test_a_node_is_slow_only_when_every_recent_exchange_is():
    network = Network("abc")
    for seconds in ([SLOW] * (SAMPLES - 1) + [QUICK]) * 5 + [SLOW] * (SAMPLES - 1):
        assert not network.exchange("a", seconds)
    assert network.links.needs_retiming("a") and network.exchange("a", SLOW)
    assert list(network.links.slow) == ["a"]


def test_when_all_links_are_slow_none_is_singled_out():
    assert not Network("abcd", SLOW).links.slow


def test_a_saturated_link_is_not_slow_and_does_not_make_its_peer_look_so():
    network = Network("abcd")
    network.rates["a"] = int(10 * BUSY_RATE)
    assert network.alarms("a", 100) == network.alarms("b", 100, peer="a") == 0


def test_few_nodes_are_slow_at_once():
    network = Network("abcde")
    assert (network.alarms("a"), network.alarms("b", 100)) == (1, 0)


def test_a_slow_node_is_cleared_when_it_is_quick_again():
    network = Network("abc")
    assert network.alarms("a", SAMPLES + int(FIRST_HOLD)) == 1
    network.exchange("a", QUICK)
    assert not network.links.slow
    assert network.alarms("a", int(ALARM_GAP)) == 1


def test_a_false_alarm_is_withdrawn_and_no_other_follows_for_long():
    network = Network("abc")
    assert network.alarms("a") == 1
    network.exchange("a", QUICK)
    assert not network.links.slow
    assert network.alarms("b", int(DISTRUST_SECONDS) - 1) == 0
    assert network.alarms("b") == 1
