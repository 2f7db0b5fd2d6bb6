"""Forty users offer a local cluster ten times what it can do. Exits with 1 if it does not cope.

Capacity is first measured with a short queue of runs. Then all users ingest an observation at
once, each with several uploads under way, while they submit runs at ten times that capacity in
all. A refused upload is sent again when the service says; a refused run is given up. Every run
that was accepted must complete with the right answer, and no process may pass its budget.
"""

import argparse
import hashlib
import itertools
import math
import os
import random
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial

import httpx
import psutil

from benchmarks import setting
from benchmarks.checks import PROMISED_ERROR, PredictCheck, WholeCheck, dense_model, generated
from benchmarks.cycle import MIB, Cycle
from skyfacet.api.commands import FENCE_HEADER, FENCES_PATH
from skyfacet.api.schemas import NewObservation, SimulationRecipe
from skyfacet.client import Client, RunOptions, RunStatus
from skyfacet.client.models import Model, upload_model
from skyfacet.client.parallel import in_threads
from skyfacet.errors import UnavailableError
from skyfacet.service.limits import Limits
from tests.support.clusters import ROLES, LocalCluster

UPLOADS = 8  # of each user, at once
PREDICT_SHARE = 0.2
CALIBRATION_RUNS = 16
LIGHT_BYTES = 300 * MIB
"""For a process that holds no data, and for an API process before it holds any."""


@dataclass
class Fence:
    keys: set[str]
    version: float = math.inf  # one that was not answered may be taken at any later time


def fence_keys(path: str) -> set[str]:
    """Return a subject's four keys out of 4,096. They are stated here, so that fewer would fail."""
    digest = hashlib.sha256("/".join(path.split("/")[:3]).encode()).hexdigest()
    return {digest[start : start + 3] for start in (0, 3, 6, 9)}


class Answers(httpx.HTTPTransport):
    """Notes every refusal and every fence, below the client's retries."""

    def __init__(self) -> None:
        super().__init__(limits=httpx.Limits(max_connections=None))
        self._refusals: list[tuple[httpx.Request, httpx.Response, list[Fence]]] = []
        self._fences: list[Fence] = []

    def handle_request(self, request: httpx.Request) -> httpx.Response:
        fence = None
        if request.url.path == FENCES_PATH:
            self._fences.append(fence := Fence(fence_keys(request.url.params["path"])))
        response = super().handle_request(request)
        if response.status_code >= 400:
            earlier = self._fences.copy() if response.status_code == 412 else []
            self._refusals.append((request, response, earlier))
        if fence and response.status_code < 500:
            fence.version = int(response.read()) if response.is_success else 0
        return response

    @property
    def seen(self) -> list[str]:
        return [self._describe(*each) for each in self._refusals]

    def _describe(
        self, request: httpx.Request, response: httpx.Response, earlier: list[Fence]
    ) -> str:
        what = request.url.path.split("/")[1]
        if response.status_code == 412 and self._had_to_be_fenced(request, response, earlier):
            return f"412 with cause for {what}"
        advice = "with" if "Retry-After" in response.headers else "WITHOUT"
        return f"{response.status_code} {advice} Retry-After for {what}"

    def _had_to_be_fenced(
        self, request: httpx.Request, response: httpx.Response, earlier: list[Fence]
    ) -> bool:
        """Tell whether fences that were asked for before a refusal came rewrote all four keys.

        The refusal gives the oldest version of those keys, so it must name one of these fences.
        """
        carried, given = (int(each.headers.get(FENCE_HEADER, 0)) for each in (request, response))
        own = fence_keys(request.url.path)
        causes = [fence for fence in earlier if fence.version >= given and fence.keys & own]
        is_named = any(fence.version in (given, math.inf) for fence in causes)
        return 0 < carried < given and is_named and own <= set().union(*(f.keys for f in causes))


class Crowd:
    """All users send the same data under their own names, so one reference checks every run."""

    def __init__(self, client: Client, recipe: SimulationRecipe) -> None:
        self.answers = Answers()
        self.offered = itertools.count()
        self._client = client
        self._cycle = cycle = Cycle(client, recipe, RunOptions())
        self._chunks = list(generated(cycle.simulation))
        pixels, self._image = dense_model(recipe), cycle.simulation.image
        model = Model.from_array(pixels, self._image.pixel)
        self._model = upload_model(client, model, cycle.simulation.pointing, None)
        self._image_check = WholeCheck(recipe)
        self._predict_check = PredictCheck(recipe, pixels, every_chunk=True)
        self._ingest(client, "common")

    def capacity(self) -> float:
        """Runs/s, with enough under way to keep every core busy."""

        def run(number: int) -> None:
            self._client.wait(self.submit(self._client, "common", number / CALIBRATION_RUNS))

        run(CALIBRATION_RUNS)
        began = time.monotonic()
        list(in_threads(run, range(CALIBRATION_RUNS), 8))
        return CALIBRATION_RUNS / (time.monotonic() - began)

    def user(self, rate: float, seconds: float, name: str) -> list[str]:
        """Returns the runs that were acknowledged. The last reads what this user ingested."""
        locate = self._client.connection.locate
        connect = partial(Client, locate=locate, owner=name, transport=self.answers)
        patient, hasty, runs = connect(patience=600), connect(patience=0), []
        with ThreadPoolExecutor(1) as background:
            ingest = background.submit(self._ingest, patient, name)
            due = began = time.monotonic()
            while (due := due + random.expovariate(rate)) < began + seconds:
                time.sleep(max(due - time.monotonic(), 0))
                next(self.offered)
                with suppress(UnavailableError):
                    runs.append(self.submit(hasty, "common", random.random()))
            ingest.result()
        return [*runs, self.submit(patient, name, 1)]

    def error(self, run: RunStatus) -> float:
        cycle = self._cycle
        if run.kind == "predict":
            return self._predict_check.error(partial(cycle.predicted, run))
        return self._image_check.error(cycle.image(run))

    def _ingest(self, client: Client, name: str) -> None:
        pointing = self._cycle.simulation.pointing
        opened = client.open(name, NewObservation(owner=name, pointing=pointing, fingerprint=name))
        numbered = enumerate(self._chunks)
        list(in_threads(lambda each: client.put_chunk(opened, *each), numbered, UPLOADS))
        client.seal(opened, len(self._chunks))

    def submit(self, client: Client, name: str, draw: float) -> str:
        if draw < PREDICT_SHARE:
            return client.predict(name, self._model).id
        return client.invert(name, self._image).id


@contextmanager
def peak_memory(cluster: LocalCluster) -> Iterator[Counter[str]]:
    """The most that any process of each role held. Raises if one of them ends."""
    watched = [("supervisor", cluster.supervisor(node)) for node in cluster.nodes()]
    for node, role in itertools.product(cluster.nodes(), ROLES):
        watched += [(role, process) for process in cluster.processes(node, role)]
    peaks, over = Counter[str](), threading.Event()

    def watch() -> None:
        while not over.wait(0.1):
            for role, process in watched:
                try:
                    peaks[role] = max(peaks[role], process.memory_info().rss)
                except psutil.NoSuchProcess:
                    raise SystemExit(f"A process was lost under the load: {role}.") from None

    with ThreadPoolExecutor(1) as pool:
        watching = pool.submit(watch)
        try:
            yield peaks
        finally:
            over.set()
    watching.result()


def budgets(cluster: LocalCluster) -> dict[str, int]:
    node, limits = next(iter(cluster.nodes().values())), Limits()
    return dict.fromkeys([*ROLES, "supervisor"], LIGHT_BYTES) | {
        "api": LIGHT_BYTES + limits.upload_bytes + limits.download_bytes,
        "gridder": node.gridder_memory,
        "facet_worker": node.facet_memory,
    }


def overload(
    cluster: LocalCluster, recipe: SimulationRecipe, users: int, times: float, seconds: float
) -> Iterator[str]:
    """Prints the figures, and yields what went wrong."""
    cluster.await_engine(cluster.nodes())
    with Client(home=cluster.home) as client, peak_memory(cluster) as peaks:
        crowd = Crowd(client, recipe)
        capacity, began = crowd.capacity(), time.monotonic()
        user = partial(crowd.user, times * capacity / users, seconds)
        accepted = list(in_threads(user, (f"user{number}" for number in range(users)), users))
        acknowledged = set(itertools.chain(*accepted))
        # A submission that timed out may have been accepted too, so the service is asked.
        runs = [client.wait(run.id) for run in client.runs()]
        drained = time.monotonic() - began
        error = max(in_threads(crowd.error, runs, 8))
    print(f"capacity {capacity:.2g} runs/s; {next(crowd.offered)} offered in {seconds:g} s")
    print(f"{len(acknowledged)} accepted, all complete after {drained:.0f} s, error {error:.0e}")
    for answer, count in Counter(crowd.answers.seen).items():
        print(f"{count} answers of {answer}")
        if not answer.startswith(("429 with ", "503 with ", "412 with cause ")):
            yield f"Users were answered {answer}."
    for role, budget in budgets(cluster).items():
        print(f"{role}: peak {peaks[role] / MIB:.0f} MiB of {budget / MIB:.0f}")
        if peaks[role] > budget:
            yield f"The {role} passed its budget."
    if dropped := acknowledged - {run.id for run in runs}:
        yield f"Accepted runs were dropped: {dropped}."
    if not error <= PROMISED_ERROR:
        yield "An answer is wrong."


def main(arguments: argparse.Namespace) -> None:
    for recipe in setting.recipes(arguments):
        with setting.scratch(arguments) as home, setting.local_service(arguments, home):
            load = arguments.users, arguments.times, arguments.seconds
            problems = list(overload(LocalCluster(home), recipe, *load))
        print(f"load average {os.getloadavg()[0]:.0f}", flush=True)
        if problems:
            sys.exit("\n".join(problems))


if __name__ == "__main__":
    parser = setting.parser(__doc__)
    parser.add_argument("--users", type=int, default=40)
    parser.add_argument("--times", type=float, default=10, help="the capacity")
    parser.add_argument("--seconds", type=float, default=60)
    main(parser.parse_args())
