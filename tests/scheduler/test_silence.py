from skyfacet.scheduler.silence import CEILING, HALF_LIFE, NODE_FLOOR, AdaptivePingTimeout

LATE = NODE_FLOOR + 0.1
OTHERS_ANSWER = {"a": 0.0, "b": LATE, "c": LATE}


def test_a_node_that_alone_is_silent_is_soon_lost():
    assert not AdaptivePingTimeout().is_lost("a", 0.0, OTHERS_ANSWER, NODE_FLOOR - 0.1)
    assert AdaptivePingTimeout().is_lost("a", 0.0, OTHERS_ANSWER, LATE)


def test_no_node_is_lost_while_most_are_silent_or_while_one_of_its_workers_answers():
    assert not AdaptivePingTimeout().is_lost(
        "a", 0.0, {"a": 0.0, "b": 0.0, "c": 0.0, "d": LATE}, LATE
    )
    assert not AdaptivePingTimeout().is_lost("a", 0.0, {"a": 0.0}, CEILING)
    assert not AdaptivePingTimeout().is_lost("a", 0.0, OTHERS_ANSWER | {"a": 1.0}, LATE)


def test_slow_answers_raise_the_limit_for_a_while():
    silence = AdaptivePingTimeout()
    silence.record("b", 2.0, 0.0)
    silence.tick(0.0)
    assert silence.limit("a", NODE_FLOOR, 0.0) == silence.limit("b", NODE_FLOOR, 0.0) == 8.0
    silence.record("b", 14.0, 0.0)
    assert silence.limit("b", NODE_FLOOR, 0.0) == CEILING
    silence.tick(5 * HALF_LIFE)
    assert silence.limit("b", NODE_FLOOR, 5 * HALF_LIFE) == NODE_FLOOR
