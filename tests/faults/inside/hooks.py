"""Faults that must strike inside a node's processes. The product has no hooks: we wrap its calls.

Every call to a store or a catalog is described by a line of text. A trap is a file in the control
folder, named after a step. The first process to reach that step claims the file and stops itself,
and the harness then decides what becomes of it.
"""

import importlib
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from pathlib import Path
from typing import Any

from skyfacet.errors import UnavailableError

CONTROL = "SKYFACET_FAULTS_CONTROL"
NODE = "SKYFACET_FAULTS_NODE"
BUG = "SKYFACET_FAULTS_BUG"
BACKENDS = "SKYFACET_FAULTS_BACKENDS"
OVERFLOWS = "overflows"
"""The file in the control folder that lists the puts which found the store full."""

STEPS = {
    "ingest-put": r"put observations/.*/chunks/",
    "ingest-commit": r"commit .*\+chunks/",
    "seal-put": r"put observations/.*/table/",
    "seal-commit": r"commit \+observations/\S+:sealed",
    "seal-clear": r"commit -chunks/",
    "submit-put": r"put runs/.*/plan-",
    "submit-commit": r"commit .*\+queue/",
    "cancel-commit": r"commit \+runs/\S+:cancelled",
    "checkpoint-put": r"put runs/.*/checkpoints/",
    "checkpoint-commit": r"commit \+runs/\S+:checkpointed$",
    "checkpoint-delete": r"delete runs/.*/checkpoints/",
    "predicted-put": r"put runs/.*/predicted/",
    "receipt-commit": r"commit .*\+predicted/",
    "tile-put": r"put runs/.*/tiles/",
    "manifest-put": r"put runs/.*/manifest-",
    "complete-commit": r"commit \+runs/\S+:complete",
    "sweep-commit": r"commit -sweep/",
}
"""The steps of every commit. A trap is set just before one, or just after."""

_MARKS = {
    "cancelled": b'"state":"cancelled"',
    "complete": b'"state":"complete"',
    "checkpointed": b'"checkpoints":{"',
    "sealed": b'"state":"sealed"',
}


def install() -> None:
    control = Path(os.environ[CONTROL])
    store, catalog = map(_backend, os.environ[BACKENDS].split())
    for verb in ("put", "get", "delete"):
        _wrap(store, verb, control, lambda key, *_, verb=verb, **__: f"{verb} {key}")
    _wrap(catalog, "commit", control, describe_commit)
    if _setting(control / "chunk-delay"):
        plan_as_if_large()
    if _setting(control / "vast"):
        work_as_if_vast()
    if _setting(control / "vast-planes"):
        make_planes_as_if_vast()
    if node := os.environ.get(NODE):
        true_time = time.time
        time.time = lambda: true_time() + _setting(control / f"clock-{node}")
    if "FAKETIME" in os.environ:  # libfaketime 0.9.10 makes Python's own sleep fail with EINVAL
        time.sleep = lambda seconds: threading.Event().wait(seconds)
    if bug := os.environ.get(BUG):
        from tests.faults.inside.bugs import BUGS

        BUGS[bug](store)


def plan_as_if_large() -> None:
    """Give a small run many units or loads, and several facets to clean, as a large run has."""
    from skyfacet.operations import cleaning_memory
    from skyfacet.planning import regrouping, units

    units.SHORTEST_UNIT, units.UNITS_PER_GRIDDER = 0.001, 5
    cleaning_memory.MIN_FACET = 16
    regrouping._MIN_LOAD_BYTES = 2**19


def work_as_if_vast() -> None:
    """Shard every pass that has planes, accept runs by a sample, and check results on workers."""
    from skyfacet.admission import sampling
    from skyfacet.coordinator.passes import map as map_pass
    from skyfacet.operations.refine import dealing
    from skyfacet.planning import memory

    memory.is_worth_sharding = lambda _, duties, nodes: min(duties.planes, nodes.facet_workers) > 1
    memory.term_copies = lambda _, duties, *rest: 1 + (duties.by_plane and duties.subtracting)
    dealing.FEW_GAINS = 0
    sampling.MANY_CHUNKS, sampling.SAMPLE_CHUNKS = 20, 12
    map_pass.UNITS_CHECKED_AT_ONCE, map_pass.UNITS_IN_AN_ERRAND = 2, 3


def make_planes_as_if_vast() -> None:
    """Read planes in several loads, transform them in strips, and put their images in the store."""
    from skyfacet.workflows.cube.memory import PlaneMemory

    PlaneMemory.for_images, PlaneMemory.for_load = 2**13, 2**14
    PlaneMemory._tallest_chunk, PlaneMemory._strip_cells = 0.2, lambda *_: 0
    PlaneMemory.require_strips = lambda *_: None


def _backend(name: str) -> type:
    module = importlib.import_module(f"skyfacet.{name.rpartition('.')[0]}")
    return getattr(module, name.rpartition(".")[2])


def _wrap(backend: type, method: str, control: Path, describe: Callable[..., str]) -> None:
    original = getattr(backend, method)

    def wrapped(self: object, *arguments: Any, **keywords: Any) -> Any:
        line = describe(*arguments, **keywords)
        steps = [step for step, pattern in STEPS.items() if re.match(pattern, line)]
        if method != "commit":
            time.sleep(_setting(control / "store-delay"))
        if line.startswith("get observations/") and "/chunks/" in line and _is_worker():
            time.sleep(_setting(control / "chunk-delay"))
        _spring(control, "before", steps)
        try:
            outcome = original(self, *arguments, **keywords)
        except UnavailableError as error:
            if "The store is full" in str(error):
                with (control / OVERFLOWS).open("a") as overflows:
                    print(line, file=overflows)
                if root := getattr(self, "_root", None):
                    _list_files(root, control / f"{OVERFLOWS}-listing")
            raise
        _spring(control, "after", steps)
        return outcome

    setattr(backend, method, wrapped)


def _list_files(store: Path, listing: Path) -> None:
    """Keep what the store held when it was first full, with each file's size and time."""
    with suppress(FileExistsError), listing.open("x") as file:
        subprocess.run(["find", store, "-type", "f", "-printf", "%s %T+ %P\n"], stdout=file)


def describe_commit(expect: object, put: Mapping[str, bytes], delete: Iterable[str] = ()) -> str:
    def mark(value: bytes) -> str:
        return next((name for name, text in _MARKS.items() if text in value), "")

    changes = [f"+{key}:{mark(value)}" for key, value in put.items()]
    changes += [f"-{key}" for key in delete]
    # The index's keys ride along with many commits, and would hide which step each one is.
    return " ".join(["commit", *(each for each in changes if not each.startswith("index/", 1))])


def _spring(control: Path, moment: str, steps: list[str]) -> None:
    for step in steps:
        with suppress(FileNotFoundError):
            trap = control / f"{moment}-{step}"
            trap.rename(f"{trap}.{os.getpid()}")
            signal.raise_signal(signal.SIGSTOP)


def _is_worker() -> bool:
    return Path("/proc/self/cmdline").read_bytes().startswith(b"ray::")


def _setting(path: Path) -> float:
    try:
        return float(path.read_text())
    except (FileNotFoundError, ValueError):
        return 0.0
