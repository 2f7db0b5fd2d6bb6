from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.stragglers import PROBES, SlowWorkerDetector, StoreCutOffDetector

WORKERS = [Worker(name, name, 1) for name in "abcd"]
LAST = WORKERS[-1]


def probed(*rounds: tuple[float, ...]) -> SlowWorkerDetector:
    speeds = SlowWorkerDetector()
    for seconds in rounds:
        for worker, each in zip(WORKERS, seconds, strict=True):
            speeds.record(worker, each)
    return speeds


def test_a_worker_is_sluggish_only_while_it_is_slow_every_time() -> None:
    slow, sound = (1, 1, 1, 10), (1, 1, 1, 1)
    assert probed(slow).needs_retiming(LAST)
    assert probed(*[slow] * PROBES).sluggish == {LAST}
    assert not probed(*[slow] * PROBES, sound).sluggish
    assert not probed(*[slow, sound] * PROBES, slow).sluggish


def test_nobody_is_sluggish_when_all_slow_down() -> None:
    assert not probed((1, 1, 1, 1), *[(10, 10, 10, 10)] * PROBES).sluggish


def test_only_a_few_nodes_without_the_store_are_stranded_and_only_after_a_while():
    stranding, fine = StoreCutOffDetector(), dict.fromkeys("abcd", True)
    assert not stranding.update(fine | {"a": False}, 0)  # the first to notice an outage
    for now in (5, 100):
        assert not stranding.update(dict.fromkeys(fine, False), now)
    assert not stranding.update(fine | {"a": False}, 101)  # the last to notice its end
    assert stranding.update(fine | {"a": False}, 120) == {"a"}
    assert stranding.update(dict.fromkeys(fine, False), 130) == {"a"}
    assert not stranding.update(fine, 140)
