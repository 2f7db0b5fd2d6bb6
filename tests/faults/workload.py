"""Users who ingest, invert, predict, cancel and read, and who record all of it.

They judge nothing, and know nothing of the faults. A user never repeats what was acknowledged,
so nothing that the service loses is made good by accident.
"""

import itertools
import secrets
import threading
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import partial

import numpy as np

from skyfacet.api.schemas import (
    NewInvert,
    NewObservation,
    NewPredict,
    ObservationInfo,
    RunOptions,
    RunStatus,
)
from skyfacet.client.address import Address, Locator
from skyfacet.client.api import Api
from skyfacet.client.connection import Connection
from skyfacet.client.models import Model, upload_model
from skyfacet.errors import ConflictError, DamagedError, SkyfacetError, UnavailableError
from skyfacet.state.chunks.format import encode_chunk
from tests.faults.data import POINTING, Shape, observe
from tests.faults.history import ClosedError, History, Recorder, Trouble, suspensions
from tests.faults.witness import Witness

POLL_SECONDS = 0.3
CANCELLED_SHARE = 0.15
LAST_READERS = 3
ARCHIVE_SECONDS = 8.0  # for each observation
FOR_EVER = 1e6  # seconds of patience: only the end of the history stops a user


class Workload:
    """`start`, apply faults, stop applying them, `settle`."""

    def __init__(
        self,
        locate: Locator,
        witness: Witness,
        history: History,
        shape: Shape,
        users: int,
        seed: int,
    ) -> None:
        self.locate, self.history, self.shape = locate, history, shape
        self.witness = witness
        self.awaited: set[str] = set()
        """The runs that were accepted, and that their users have not yet seen end."""
        self.in_use: set[str] = set()
        """The ids of sealed observations that still have runs to come."""
        self.withheld: set[str] = set()
        """Lost objects that the operator has promised to restore. Users wait for those."""
        self.stopping = threading.Event()
        tag = secrets.token_hex(3)  # so that a cluster can serve several workloads
        self._users: list[User] = [
            Imager(self, f"{tag}-user{index}", np.random.default_rng([seed, index]))
            for index in range(users)
        ]
        self._users.append(Archivist(self, f"{tag}-archive", np.random.default_rng([seed, users])))
        self._threads: list[threading.Thread] = []

    def add(self, *users: "User") -> None:
        self._users += users

    def start(self) -> None:
        self._threads = [self._spawn(user.name, user.work) for user in self._users]
        for node in range(len(self.locate().urls)):
            self._spawn(f"watcher{node}", partial(self._watch, node))

    def settle(self, seconds: float) -> None:
        """Let each user finish their round and read everything once more, and end the history."""
        self.stopping.set()
        deadline = time.monotonic() + seconds
        for thread in self._threads:
            thread.join(max(deadline - time.monotonic(), 0))
            if thread.is_alive():
                self._complain(thread.name, f"Still waiting {seconds:.0f} s after the last fault.")
        self.history.close()

    @contextmanager
    def reporting(self, user: str) -> Iterator[None]:
        """Record any error in the block, for the checker to count as a violation."""
        try:
            yield
        except ClosedError:
            raise
        except Exception as error:
            self._complain(user, repr(error))

    def _complain(self, user: str, problem: str) -> None:
        self.history.add(Trouble(time.monotonic(), time.monotonic(), user, problem))

    def _spawn(self, name: str, work: Callable[[], None]) -> threading.Thread:
        def guarded() -> None:
            with suppress(ClosedError), self.reporting(name):
                work()

        thread = threading.Thread(target=guarded, name=name, daemon=True)
        thread.start()
        return thread

    def _watch(self, node: int) -> None:
        """Ask one node alone about every run, so that a stale node cannot hide behind others."""

        def locate() -> Address:
            address = self.locate()
            return replace(address, urls=(address.urls[node],))

        api = Api(Connection(locate, 0, Recorder(self.history, f"watcher{node}")))
        witnessed: dict[str, float] = {}
        while not self.history.closed:
            time.sleep(POLL_SECONDS)
            for run in self.awaited.copy():
                with suppress(SkyfacetError):
                    status = api.status(run)
                    if not status.ended and (status.progress or 0) > witnessed.get(run, 0):
                        witnessed[run] = status.progress
                        self.witness.progress_reported(status)
                        api.status(run)  # shows that its checkpoints had not been swept


class User(ABC):
    def __init__(self, workload: Workload, name: str, random: np.random.Generator) -> None:
        self.name = name
        self._workload, self._random, self._shape = workload, random, workload.shape
        # Waiting takes an unknown number of draws, which must not change the jobs.
        self._whim = random.spawn(1)[0]
        self._api = Api(Connection(workload.locate, FOR_EVER, Recorder(workload.history, name)))
        self._names = (f"{name}-{number}" for number in itertools.count())
        self._observations: list[str] = []
        self._runs: list[str] = []

    @abstractmethod
    def _round(self) -> None: ...

    def work(self) -> None:
        while True:
            with self._workload.reporting(self.name):
                self._round()
            if self._workload.stopping.wait(POLL_SECONDS):
                break
        with ThreadPoolExecutor(LAST_READERS) as readers:
            list(readers.map(lambda run: self._read_results(self._api.status(run)), self._runs))
            list(readers.map(self._read_chunks, self._observations))

    def _read_chunks(self, observation: str) -> None:
        for index in range(self._shape.chunks):
            with suppress(DamagedError):
                self._api.chunk(observation, index)

    def _ingest(self, seconds: float = 0.0) -> ObservationInfo:
        name, chunks = next(self._names), observe(self._shape, self._random)
        new = NewObservation(owner=self.name, pointing=POINTING, fingerprint=name)
        observation = self._api.open(name, new)
        order, size = self._random.permutation(len(chunks)).tolist(), self._shape.parcel
        for count, index in enumerate(order):
            if size == 1:
                self._api.put_chunk(observation, index, chunks[index])
            elif count % size == 0:
                self._api.put_chunks(observation, {i: chunks[i] for i in order[count:][:size]})
            together = order[count - count % size :][:size]
            request = {i: b"".join(encode_chunk(chunks[i])) for i in together}
            self._workload.witness.chunk_accepted(observation, index, request)
            if count % 10 == 9:
                self._api.received(name)
            self._workload.stopping.wait(seconds / len(chunks))
        self._api.seal(observation, len(chunks))
        self._observations.append(name)
        return observation

    def _request(self, observation: ObservationInfo, model: str = "") -> NewInvert | NewPredict:
        options = RunOptions(
            facets=self._random.choice(self._shape.facets).item(),
            subgrids=self._shape.subgrids,
            checkpoint_seconds=self._random.choice(self._shape.checkpoint_seconds).item(),
        )
        common = {"owner": self.name, "observation": observation.name, "options": options}
        if model:
            return NewPredict(model=model, **common)
        return NewInvert(image=self._shape.image, **common)

    def _run(self, request: NewInvert | NewPredict, patience: float = np.inf) -> RunStatus:
        """Submit it, and cancel it if it takes more than `patience` seconds or can never end."""
        status = self._api.submit(next(self._names), request)
        self._runs.append(status.id)
        self._workload.awaited.add(status.id)
        cancel_at = time.monotonic() + patience
        while not (status := self._api.status(status.id)).ended:
            if time.monotonic() > cancel_at or self._is_hopeless(status):
                with suppress(ConflictError):
                    self._api.cancel(status.id)
            self._peek(status)
            time.sleep(POLL_SECONDS)
        self._workload.awaited.remove(status.id)
        self._read_results(status)
        return status

    def _is_hopeless(self, run: RunStatus) -> bool:
        coming = self._workload.withheld.copy()
        return any(all(key not in each for key in coming) for each in suspensions(run.warnings))

    def _peek(self, run: RunStatus) -> None:
        """Try to read what is not finished."""
        with suppress(ConflictError, DamagedError, UnavailableError):
            if run.kind == "invert":
                self._api.tile(run.id, 0)
                return
            listed = self._api.predicted(run.id)
            for choices in filter(None, (listed, range(run.chunks))):
                self._api.predicted_chunk(run.id, self._whim.choice(choices).item())

    def _read_results(self, run: RunStatus) -> None:
        if run.state == "complete" and run.kind == "invert":
            self._workload.witness.image_complete(run.id)
        if run.kind == "predict":
            for index in self._api.predicted(run.id):
                with suppress(DamagedError):
                    self._api.predicted_chunk(run.id, index)
        with suppress(ConflictError, DamagedError):
            if image := self._api.manifest(run.id).image:
                for index in range(len(image.tiles)):
                    self._api.tile(run.id, index)
            self._api.verify(run.id)


class Imager(User):
    """Ingests an observation, and takes it through a major cycle and a half."""

    def _round(self) -> None:
        observation, image = self._ingest(), self._shape.image
        self._workload.in_use.add(observation.id)
        inverted = self._run(self._request(observation), self._patience())
        pixels = self._random.normal(size=(image.size, image.size)).astype(np.float32)
        if self._random.random() < 0.5 and inverted.state == "complete":
            model = inverted.id
        else:
            model = upload_model(self._api, Model.from_array(pixels, image.pixel), POINTING, None)
        self._run(self._request(observation, model), self._patience())
        self._run(self._request(observation), self._patience())
        self._workload.in_use.remove(observation.id)

    def _patience(self) -> float:
        """The first round is seen through, so that every history has results to check."""
        impatient = self._random.random() < CANCELLED_SHARE and len(self._observations) > 1
        return self._random.uniform(0, 15) if impatient else np.inf


class Archivist(User):
    """Is nearly always ingesting, sealing, submitting or cancelling, so that faults meet those."""

    def _round(self) -> None:
        observation = self._ingest(ARCHIVE_SECONDS)
        self._run(self._request(observation), patience=self._random.uniform(0, 2))
