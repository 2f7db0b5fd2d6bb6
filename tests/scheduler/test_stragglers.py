from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.stragglers import CutOffDetector, LaggingWorkerDetector

WORKERS = [Worker(name, name, 1) for name in "abcd"]
LAST = WORKERS[-1]


def test_only_a_few_nodes_without_the_store_are_stranded_and_only_after_a_while():
    stranding, fine = CutOffDetector(), dict.fromkeys("abcd", True)
    assert not stranding.update(fine | {"a": False}, 0)  # the first to notice an outage
    for now in (5, 100):
        assert not stranding.update(dict.fromkeys(fine, False), now)
    assert not stranding.update(fine | {"a": False}, 101)  # the last to notice its end
    assert stranding.update(fine | {"a": False}, 120) == {"a"}
    assert stranding.update(dict.fromkeys(fine, False), 130) == {"a"}
    assert not stranding.update(fine, 140)


def test_a_node_is_not_stranded_while_the_store_is_slow_for_most():
    stranding, flags = CutOffDetector(), dict.fromkeys("abcd", True) | {"a": False}
    assert not any(stranding.update(flags, now, slow="bc") for now in range(100))
    assert [stranding.update(flags, now, slow="b") for now in (100, 120)] == [set(), {"a"}]


def test_no_worker_lags_until_the_others_have_had_the_time_for_several_units() -> None:
    """Each unit takes 30 s, and the last worker's happen to end just after the others'."""
    pace = LaggingWorkerDetector(window=4.0, now=0.0)
    for now in range(1, 600):
        pace.starve(4)
        for worker in WORKERS:
            units = 4 * (now % 30 == (5 if worker == LAST else 0))
            pace.record(worker, 1.0, size=units << 20, waiting=4)
            pace.note_answers(worker, units)
        assert pace.lagging_worker(WORKERS, 4, now) is None
