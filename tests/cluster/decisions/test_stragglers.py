from skyfacet.cluster.decisions.stragglers import PROBES, Speeds
from skyfacet.cluster.messages import Worker

WORKERS = [Worker(name, name, 1) for name in "abcd"]
LAST = WORKERS[-1]


def probed(*rounds: tuple[float, ...]) -> Speeds:
    speeds = Speeds()
    for seconds in rounds:
        for worker, each in zip(WORKERS, seconds, strict=True):
            speeds.record(worker, each)
    return speeds


def test_a_worker_is_sluggish_only_while_it_is_slow_every_time() -> None:
    slow, sound = (1, 1, 1, 10), (1, 1, 1, 1)
    assert probed(slow).in_doubt(LAST)
    assert probed(*[slow] * PROBES).sluggish == {LAST}
    assert not probed(*[slow] * PROBES, sound).sluggish
    assert not probed(*[slow, sound] * PROBES, slow).sluggish


def test_nobody_is_sluggish_when_all_slow_down() -> None:
    assert not probed((1, 1, 1, 1), *[(10, 10, 10, 10)] * PROBES).sluggish
