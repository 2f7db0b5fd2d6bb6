"""A plugin of pytest that knows the slow tests: it leaves them out, or starts the longest first.

tests/slow.txt lists each with its own seconds, and a file with the seconds of the fixtures that its
tests share. `--record-slow` updates it for the tests that were run. A test that is not listed
counts as fast, so a stale list can cost time, but never leaves a test out of a full run.
"""

import math
import time
from collections import Counter, defaultdict
from collections.abc import Generator, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

import pytest
from xdist.scheduler import LoadScopeScheduling
from xdist.workermanage import WorkerController

ROOT = Path(__file__).parents[2]
SLOW = ROOT / "tests/slow.txt"
CASE_SECONDS = 1.0  # a test is slow if its cases take this long on average
TEST_SECONDS = 5.0  # or this long in all
FIXTURE_SECONDS = 2.0  # or if it needs a shared fixture that takes this long to set up
FAST_SECONDS = 0.2  # what any other is taken to need

BATCH_SECONDS = 300.0  # of one file's tests, which one worker takes to share their fixtures
BATCH_FIXTURES = 5  # or so many times the seconds of those fixtures, if that is more
CLUSTER_CORES = 1.3  # for a test that may run a cluster of a dozen processes: they take 0.9 to 1.5
_IN_ONE_PROCESS = "operations", "planning", "science", "simulation", "transform", "workflows"
_MOSTLY_WAITING = "node", "site"  # for leases and elections: they take 0.6 of a core
ONE_CORE = tuple(f"tests/{folder}/" for folder in (*_IN_ONE_PROCESS, *_MOSTLY_WAITING))

_fixture_seconds: dict[pytest.FixtureDef, float] = {}
_just_built: dict[str, float] = {}  # the seconds of shared fixtures, since the last report


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--fast", action="store_true", help="leave out the slow tests")
    parser.addoption("--record-slow", action="store_true", help="update the list of slow tests")


def pytest_configure(config: pytest.Config) -> None:
    if config.option.record_slow and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder())


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config: pytest.Config, items: list[pytest.Item]) -> None:
    if config.option.fast:
        listed = listed_seconds()
        config.hook.pytest_deselected(items=[e for e in items if _function(e.nodeid) in listed])
        items[:] = [each for each in items if _function(each.nodeid) not in listed]


def pytest_xdist_make_scheduler(config: pytest.Config, log: object) -> "LongestFirst | None":
    return LongestFirst(config, log) if config.option.dist == "loadscope" else None


def listed_seconds() -> dict[str, float]:
    return {name: float(took) for name, took in map(str.split, SLOW.read_text().splitlines())}


def _function(nodeid: str) -> str:
    return nodeid.partition("[")[0]


def _file(nodeid: str) -> str:
    return nodeid.partition("::")[0]


@dataclass(frozen=True)
class Batch:
    """Tests that one worker runs in turn."""

    tests: list[str]
    seconds: float
    cores: float


def batches(tests: Sequence[str], listed: Mapping[str, float], workers: int) -> list[Batch]:
    """Cut each file's tests into batches, and put the longest first.

    A worker of xdist begins a test only once it knows the next. So a batch that would end with a
    slow test borrows a fast one, which waits there until the worker has another batch.
    """
    cases, files = Counter(map(_function, tests)), defaultdict[str, dict[str, float]](dict)
    for test in tests:
        name = _function(test)
        files[_file(test)][test] = listed[name] / cases[name] if name in listed else FAST_SECONDS
    longest = min(BATCH_SECONDS, sum(sum(each.values()) for each in files.values()) / workers)
    slow_files = {_file(name) for name in cases if name in listed}
    spare, made = [each for each in tests if _file(each) not in slow_files], []
    for file in sorted(files, key=lambda each: each not in slow_files):  # the lenders come last
        own, set_up = files[file], listed.get(file, 0.0)
        for part in _cut(own, max(longest, BATCH_FIXTURES * set_up)):
            seconds = set_up + sum(own[each] for each in part)
            if spare and _function(part[-1]) in listed:
                part.append(lent := spare.pop())
                del files[_file(lent)][lent]
            made.append(Batch(part, seconds, 1 if file.startswith(ONE_CORE) else CLUSTER_CORES))
    return sorted(made, key=lambda batch: -batch.seconds)


def _cut(seconds: Mapping[str, float], longest: float) -> Iterator[list[str]]:
    """Yield runs of consecutive tests, which are about equally long, and at most about so long."""
    total = sum(seconds.values())
    length = total / math.ceil(total / longest) if total else 0
    part, taken = list[str](), 0.0
    for test, own in seconds.items():
        if part and taken + own / 2 > length:
            yield part
            part, taken = [], 0.0
        part.append(test)
        taken += own
    if part:
        yield part


class LongestFirst(LoadScopeScheduling):
    """Gives a free worker the longest batch that is left, as soon as there are cores for it.

    There is a worker for each core, so some workers rest while others run clusters.
    """

    def schedule(self) -> None:
        if self.collection is None:
            if not self._check_nodes_have_same_collection():
                return
            self.collection = next(iter(self.registered_collections.values()))
            self._batches = batches(self.collection, listed_seconds(), self.numnodes)
            self._places = {test: n for n, each in enumerate(self._batches) for test in each.tests}
            self._cores: dict[WorkerController, float] = {}  # of each worker's latest batch
            for number, batch in enumerate(self._batches):
                self.workqueue[number] = dict.fromkeys(batch.tests, False)
        self._reschedule()

    def remove_node(self, node: WorkerController) -> str | None:
        """Name the test in which a worker died, if it did, and let others do the rest."""
        left = self._left_to(node)
        if left:
            self.assigned_work[node][self._places[left[0]]][left[0]] = True  # not to run it again
        super().remove_node(node)
        self._reschedule()
        return left[0] if left else None

    def _split_scope(self, nodeid: str) -> int:
        return self._places[nodeid]

    def _left_to(self, node: WorkerController) -> list[str]:
        own = self.assigned_work[node].values()
        return [test for batch in own for test, is_done in batch.items() if not is_done]

    def _reschedule(self, _: WorkerController | None = None) -> None:
        """Look at every worker, since the cores that one frees may be enough for another."""
        if self.collection is None:
            return
        nodes = [e for e in self.nodes if e in self.registered_collections and not e.shutting_down]
        while self.workqueue and nodes:
            left = {node: len(self._left_to(node)) for node in nodes}
            free, wanted = min(left, key=left.get), self._batches[next(iter(self.workqueue))].cores
            used = sum(self._cores[node] for node in nodes if left[node] > 1)
            if left[free] > 1 or (used and used + wanted > self.numnodes):
                return
            self._cores[free] = wanted
            self._assign_work_unit(free)
        for node in nodes:
            node.shutdown()


@pytest.hookimpl(wrapper=True)
def pytest_fixture_setup(
    fixturedef: pytest.FixtureDef, request: pytest.FixtureRequest
) -> Generator[None, object, object]:
    began = time.monotonic()
    value = yield
    if fixturedef.scope != "function":
        name = f"{fixturedef.argname}[{request.param_index}]"
        _just_built[name] = _fixture_seconds[fixturedef] = time.monotonic() - began
    return value


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item: pytest.Function) -> Generator[None, object, object]:
    report = yield
    used = (each[-1] for each in item._fixtureinfo.name2fixturedefs.values())
    report.fixture_seconds = sum(_fixture_seconds.get(each, 0) for each in used)
    report.built = _just_built.copy()
    _just_built.clear()
    return report


class Recorder:
    """Updates the list of slow tests at the end of a run."""

    def __init__(self) -> None:
        self.seconds, self.cases, self.costly = Counter(), Counter(), set()
        self.fixtures = defaultdict[str, dict[str, float]](dict)  # by file, and by name

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        name, built = _function(report.nodeid), getattr(report, "built", {})
        self.seconds[name] += max(report.duration - sum(built.values()), 0)
        self.cases[name] += report.when == "setup"
        self.fixtures[_file(name)] |= built
        if max(getattr(report, "fixture_seconds", 0), sum(built.values())) > FIXTURE_SECONDS:
            self.costly.add(name)

    def pytest_sessionfinish(self) -> None:
        listed = {
            name: seconds
            for name, seconds in listed_seconds().items()
            if _exists(name) and name not in self.seconds and name not in self.fixtures
        }
        for name, seconds in self.seconds.items():
            if name in self.costly or seconds > min(CASE_SECONDS * self.cases[name], TEST_SECONDS):
                listed[name] = seconds
        for file, fixtures in self.fixtures.items():
            if (seconds := sum(fixtures.values())) > FIXTURE_SECONDS:
                listed[file] = seconds
        SLOW.write_text("".join(f"{name} {took:.0f}\n" for name, took in sorted(listed.items())))


def _exists(name: str) -> bool:
    file, *names = name.split("::")
    return (ROOT / file).exists() and all(each in (ROOT / file).read_text() for each in names[:1])
