from skyfacet.scheduler.links import FIRST_HOLD, LONGEST_SECONDS, SAMPLES, Links

QUICK, SLOW = 0.01, LONGEST_SECONDS


def links_of(nodes: str, seconds: float = QUICK) -> Links:
    links = Links()
    for node in nodes * SAMPLES:
        assert not links.record(node, seconds, 0.0)
    return links


def test_a_node_is_slow_only_when_every_recent_exchange_is():
    links = links_of("abc")
    for seconds in ([SLOW] * (SAMPLES - 1) + [QUICK]) * 5 + [SLOW] * (SAMPLES - 1):
        assert not links.record("a", seconds, 0.0)
    assert links.in_doubt("a") and links.record("a", SLOW, 0.0)
    assert list(links.slow) == ["a"]


def test_when_all_links_are_slow_none_is_singled_out():
    assert not links_of("abcd", SLOW).slow


def test_few_nodes_are_slow_at_once():
    links = links_of("abcde")
    for node in "ab" * SAMPLES:
        links.record(node, SLOW, 0.0)
    assert list(links.slow) == ["a"]


def test_a_slow_node_is_cleared_when_it_is_quick_again_but_later_each_time():
    links, now = links_of("abc"), 0.0
    for hold in (FIRST_HOLD, 2 * FIRST_HOLD):
        for _ in range(SAMPLES):
            links.record("a", SLOW, now)
        links.record("a", QUICK, now + hold - 1)
        assert links.slow
        links.record("a", QUICK, now := now + hold)
        assert not links.slow
