"""Scripted stories on a simulated cluster, with no random faults, each in a process of its own."""

import gc
import inspect
import json
import logging
import os
import runpy
import subprocess
import sys
import time
import traceback
import warnings
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

from skyfacet.admission import submission as admission
from skyfacet.api.schemas import RunStatus
from skyfacet.reporting import views
from skyfacet.state.cluster.nodes import leader_of
from skyfacet.state.cluster.users import CLUSTER
from tests.simulation.cluster import Cluster
from tests.simulation.data import Observation
from tests.simulation.judge import Judge
from tests.simulation.runtime.world import Machine, World
from tests.simulation.sickness import Sickness
from tests.simulation.users import User

PATIENCE = 3000.0  # virtual seconds


class Desk(User):
    """A user whose steps a test chooses. The judge watches, as in any episode."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.judge = cluster, Judge(cluster, Counter())
        self.sickness = Sickness(cluster)
        super().__init__("ann", cluster, self.judge, Counter())

    def prepare(self) -> None:
        self._data = Observation(1)
        self._chunks = self._data.chunks
        self._observation, self._model, self._spectral_model = "obs", "model", "spectral"
        self._ingest()
        self._upload_model()
        time.sleep(20)

    def submit(self, kind: str, id: str, **options: Any) -> str:
        request = self._request(kind)
        request = request.model_copy(update={"options": request.options.model_copy(update=options)})
        self._ask(lambda api: admission.submit(api, id, request, CLUSTER))
        return id

    def status(self, id: str) -> RunStatus:
        return views.run_status(*self.judge.runs.read_run_progress_and_queue(id)[:2])

    def wait(self, condition: Callable[[], object], seconds: float = PATIENCE) -> None:
        deadline = self.cluster.world.now + seconds
        while not condition():
            assert self.cluster.world.now < deadline, "It never happened."
            time.sleep(0.25)

    def ended(self, id: str) -> RunStatus:
        self.wait(lambda: self.judge.latest[id].finished)
        return self.status(id)

    def completed(self, id: str) -> RunStatus:
        status = self.ended(id)
        assert status.state == "complete", status.error
        return status

    @property
    def leader(self) -> str:
        return leader_of(self.cluster.catalog.contents).node

    @property
    def followers(self) -> list[str]:
        return [name for name in self.cluster.nodes if name != self.leader]

    @property
    def set_aside(self) -> dict[str, str]:
        return self.judge.runs.standing().set_aside


def play(story: Callable[..., None], nodes: int | Sequence[dict[str, Any]], *more: Any) -> None:
    """Call `story(desk, *more)` on so many nodes, or on nodes with these settings."""
    settings = [{}] * nodes if isinstance(nodes, int) else nodes
    script = json.dumps([inspect.getfile(story), story.__name__, settings, more])
    fixed = {"PYTHONHASHSEED": "0", "OMP_NUM_THREADS": "1", "OPENBLAS_NUM_THREADS": "1"}
    outcome = subprocess.run(
        [sys.executable, "-m", __name__, script],
        cwd=Path(__file__).parents[2],
        env=os.environ | fixed,
        capture_output=True,
        text=True,
    )
    assert outcome.returncode == 0, outcome.stderr


def _play(path: str, name: str, nodes: Sequence[dict[str, Any]], more: Any) -> None:
    story = runpy.run_path(path)[name]
    gc.set_threshold(100_000)
    warnings.filterwarnings("ignore")
    world, lines, outcome = World("scenario"), list[str](), list[None]()

    class Keep(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            lines.append(f"{world.now:9.2f} {record.getMessage()}")

    def tell() -> None:
        desk.prepare()
        outcome.append(story(desk, *more))

    logging.basicConfig(handlers=[Keep()], level="WARNING")
    cluster = Cluster(world, len(nodes), 1, 0.5)
    for node, settings in zip(cluster.nodes.values(), nodes, strict=True):
        node.settings = replace(node.settings, **settings)
    try:
        with cluster.running():
            desk = Desk(cluster)
            world.process(Machine("desk"), "user").spawn(tell)
            while not outcome:
                world.run(1.0)
            os._exit(0)
    except BaseException:
        print(*lines[-40:], traceback.format_exc(), sep="\n", file=sys.stderr, flush=True)
    os._exit(1)


if __name__ == "__main__":
    _play(*json.loads(sys.argv[1]))
