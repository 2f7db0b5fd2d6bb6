"""A plugin of pytest that knows the slow tests: it leaves them out, or starts the longest first.

tests/slow.txt lists them with their seconds, and `--record-slow` writes it afresh. A test that is
not listed counts as fast, so a stale list can cost time, but never leaves a test out of a full run.
"""

import time
from collections import Counter
from collections.abc import Generator, Iterator
from itertools import groupby, islice
from pathlib import Path

import pytest

SLOW = Path(__file__).parents[1] / "slow.txt"
CASE_SECONDS = 1.0  # a test is slow if its cases take this long on average
TEST_SECONDS = 5.0  # or this long in all
FIXTURE_SECONDS = 2.0  # or if it needs a shared fixture that takes this long to set up
BATCH_SECONDS = 150.0  # of a module's slow tests, which one worker takes to share their fixtures

_fixture_seconds: dict[pytest.FixtureDef, float] = {}


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--fast", action="store_true", help="leave out the slow tests")
    parser.addoption("--record-slow", action="store_true", help="list the slow tests afresh")


def pytest_configure(config: pytest.Config) -> None:
    if config.option.record_slow and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder())


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    listed = {name: float(took) for name, took in map(str.split, SLOW.read_text().splitlines())}
    names = [_function(each.nodeid) for each in items]
    cases = Counter(names)
    slow = {i: listed[n] / cases[n] for i, n in zip(items, names, strict=True) if n in listed}
    fast = [each for each in items if each not in slow]
    if config.option.fast:
        config.hook.pytest_deselected(items=list(slow))
        items[:] = fast
    elif hasattr(config, "workerinput"):
        items[:] = dealt(slow, fast, config.workerinput["workercount"])


def dealt(
    slow: dict[pytest.Item, float], fast: list[pytest.Item], workers: int
) -> list[pytest.Item]:
    """Order tests for `--dist worksteal`, which gives each worker an equal stretch of them.

    The stretches take about equally long. Each begins with its longest tests, and ends with fast
    ones, from where idle workers steal.
    """
    hands: list[list[pytest.Item]] = [[] for _ in range(workers)]

    def seconds(tests: list[pytest.Item]) -> float:
        return sum(slow[each] for each in tests)

    for batch in sorted(_batches(slow), key=seconds, reverse=True):
        min(hands, key=seconds).extend(batch)
    order, filling, total = [], iter(fast), len(slow) + len(fast)
    for place, hand in enumerate(hands):
        length = (total - len(order)) // (workers - place)
        order += [*hand, *islice(filling, max(length - len(hand), 0))]
    return order


def _batches(slow: dict[pytest.Item, float]) -> Iterator[list[pytest.Item]]:
    for _, module in groupby(slow, lambda each: each.path):
        batch, seconds = [], 0.0
        for test in module:
            if batch and seconds + slow[test] > BATCH_SECONDS:
                yield batch
                batch, seconds = [], 0.0
            batch.append(test)
            seconds += slow[test]
        yield batch


def _function(nodeid: str) -> str:
    return nodeid.partition("[")[0]


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(fixturedef: pytest.FixtureDef) -> Generator[None, object, object]:
    began = time.monotonic()
    value = yield
    if fixturedef.scope != "function":
        _fixture_seconds[fixturedef] = time.monotonic() - began
    return value


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, object, object]:
    report = yield
    used = (each[-1] for each in item._fixtureinfo.name2fixturedefs.values())
    report.fixture_seconds = sum(_fixture_seconds.get(each, 0) for each in used)
    return report


class Recorder:
    """Writes the list of slow tests at the end of a run."""

    def __init__(self) -> None:
        self.seconds, self.cases, self.costly = Counter(), Counter(), set()

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        name = _function(report.nodeid)
        self.seconds[name] += report.duration
        self.cases[name] += report.when == "setup"
        if getattr(report, "fixture_seconds", 0) > FIXTURE_SECONDS:
            self.costly.add(name)

    def pytest_sessionfinish(self) -> None:
        SLOW.write_text(
            "".join(
                f"{name} {seconds:.0f}\n"
                for name, seconds in sorted(self.seconds.items())
                if name in self.costly
                or seconds > min(CASE_SECONDS * self.cases[name], TEST_SECONDS)
            )
        )
