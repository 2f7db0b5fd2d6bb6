"""The suite's own scheduler runs every test once, and shares what takes long to set up."""

import os
import shutil
import subprocess
import sys
from collections import Counter

from tests.support import schedule
from tests.support.schedule import CLUSTER_CORES, batches

FAST = [f"tests/test_fast.py::test_{number}" for number in range(20)]


def cases(file: str, count: int) -> list[str]:
    return [f"{file}::test_it[{number}]" for number in range(count)]


def test_a_file_is_cut_only_where_its_fixtures_are_cheap_to_build_again():
    cheap, costly = cases("tests/science/cheap.py", 12), cases("tests/costly.py", 12)
    listed = {"tests/science/cheap.py::test_it": 1200, "tests/costly.py::test_it": 1200}
    made = batches([*cheap, *FAST, *costly], listed | {"tests/costly.py": 300}, workers=4)

    assert [each.tests[:-1] for each in made[:5]] == [
        costly,
        *(cheap[first : first + 3] for first in range(0, 12, 3)),
    ]
    assert [(each.seconds, each.cores) for each in made[:2]] == [(1500, CLUSTER_CORES), (300, 1)]
    assert all(each.tests[-1] in FAST for each in made)
    assert sorted(test for each in made for test in each.tests) == sorted([*cheap, *FAST, *costly])


SLOW_FILE = """
import os, time, pytest

def note(text):
    with open("log", "a") as log:
        log.write(text + "\\n")

@pytest.fixture(scope="module")
def shared():
    note("up " + __name__)
    yield
    note("down " + __name__)

@pytest.mark.parametrize("case", range(3))
def test_it(shared, case):
    note(f"ran {__name__} {case}")
    time.sleep(0.05)
    if (__name__, case) == ("test_0", 1):
        os._exit(1)
"""


def test_every_test_runs_once_within_the_cores_although_a_worker_dies(tmp_path):
    (support := tmp_path / "tests/support").mkdir(parents=True)
    shutil.copy(schedule.__file__, support)
    names = [f"tests/test_{number}.py" for number in range(6)]
    for name in names:
        (tmp_path / name).write_text(SLOW_FILE)
    fast = "".join(f"def test_{number}(): pass\n" for number in range(9))
    (tmp_path / "tests/test_fast.py").write_text(fast)
    seconds = (f"{name} 60\n{name}::test_it {20 + n}\n" for n, name in enumerate(names))
    (tmp_path / "tests/slow.txt").write_text("".join(seconds))
    command = [sys.executable, "-m", "pytest", "-p", "xdist.plugin", "-p", "schedule", "-n4"]
    variables = {"PYTHONPATH": str(support), "PYTEST_DISABLE_PLUGIN_AUTOLOAD": "1"}
    said = subprocess.run(
        [*command, "--dist=loadscope"],
        cwd=tmp_path,
        env=os.environ | variables,
        capture_output=True,
        text=True,
    ).stdout

    assert "1 failed, 26 passed" in said, said
    log = (tmp_path / "log").read_text().splitlines()
    assert {line for line, count in Counter(log).items() if count > 1} == {"up test_0"}
    running = set()
    for event, name, *_ in map(str.split, log):
        running = running - {name} if event == "down" else running | {name}
        assert len(running) * CLUSTER_CORES <= 4
