from skyfacet.scheduler.overflows import OVERFLOWS, MemoryOverflowTracker


def test_only_overflows_of_a_run_alone_convict_it() -> None:
    overflows = MemoryOverflowTracker()
    assert not any(overflows.record({"a": 0.0, "b": 0.0}) for _ in range(2 * OVERFLOWS))
    assert overflows.is_suspect("a", 0.0)
    verdicts = [overflows.record({"b": 0.0}) for _ in range(OVERFLOWS)]
    assert verdicts == [None] * (OVERFLOWS - 1) + ["b"]


def test_a_run_that_gets_further_is_acquitted() -> None:
    overflows = MemoryOverflowTracker()
    assert not any(overflows.record({"a": step / 10}) for step in range(9))
    assert not overflows.is_suspect("a", 0.9)
