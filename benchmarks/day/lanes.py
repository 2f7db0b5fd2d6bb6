"""The course of one observation after another, each from its ingest to its deletion.

Every sender has a stretch of each observation's dumps, in a Measurement Set of its own. One of them
directs the lane: it queues the runs, exports the images and deletes. Senders know of each other
only through the service, where a note is an empty ingest whose fingerprint is the message.
"""

import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeVar

import numpy as np
from casacore.tables import table
from threadpoolctl import threadpool_limits

from skyfacet.api.schemas import NewObservation, ObservationInfo, SimulationRecipe
from skyfacet.client import Client, Weighting
from skyfacet.client.ingest import SenderShare, simulation_of
from skyfacet.client.parallel import in_threads
from skyfacet.client.results import RemoteImage
from skyfacet.data.chunks import Chunk
from skyfacet.errors import NotFoundError
from skyfacet.formats.ms import write_simulation

T = TypeVar("T")

BRIGGS = Weighting("briggs", 0.0)
PATIENCE_SECONDS = 1800  # for the service, and for another sender
_POLL_SECONDS = 0.3
_CHECKED_ROWS = 200


@dataclass(frozen=True)
class Products:
    """What is left of one observation after it has been deleted."""

    dirty: Path | None  # which all senders have of a lane's first observation
    restored: Path | None  # which only its director has
    model: np.ndarray  # [term, y, x]
    hertz: float
    uvw: np.ndarray  # of some rows of the Measurement Set
    predicted: np.ndarray  # [row, channel] of those
    stages: dict[str, float]  # the seconds after which each had ended


@dataclass
class Lane:
    """One Measurement Set, which is sent again under a new name whenever it has been deleted."""

    recipe: SimulationRecipe
    path: Path
    sender: SenderShare
    directs: bool
    products: list[Products] = field(default_factory=list)
    upload_seconds: list[float] = field(default_factory=list)


class Sender(Client):
    """A client that times each upload until it is acknowledged, and exchanges notes."""

    def __init__(self, lane: Lane) -> None:
        super().__init__(patience=PATIENCE_SECONDS)
        self._lane = lane

    def put_chunks(self, observation: ObservationInfo, chunks: Mapping[int, Chunk]) -> None:
        began = time.monotonic()
        super().put_chunks(observation, chunks)
        self._lane.upload_seconds.append(time.monotonic() - began)

    def leave_note(self, name: str, message: str = "done") -> None:
        pointing = simulation_of(self._lane.recipe).pointing
        self.open(name, NewObservation(owner=self.owner, pointing=pointing, fingerprint=message))

    def await_note(self, name: str) -> str:
        return _awaited(lambda: self.named(name)).fingerprint

    def meet(self, name: str, directs: bool, before_parting: Callable[[], object]) -> None:
        """Wait until all senders have come here, and the one that directs has made its call."""
        number, count = self._lane.sender
        if directs:
            others = [f"{name}-{each}" for each in range(count) if each != number]
            for each in others:
                self.await_note(each)
            before_parting()
            list(in_threads(self.abandon, others, count))
        else:
            self.leave_note(own := f"{name}-{number}")
            _awaited(lambda: not self.named(own))

    def named(self, name: str) -> ObservationInfo | None:
        with suppress(NotFoundError):
            return self.observation(name)
        return None


def _awaited(find: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not (found := find()):
        if time.monotonic() > deadline:
            raise SystemExit("Another sender has not come: see its log.")
        time.sleep(_POLL_SECONDS)
    return found


def write_set(lane: Lane) -> None:
    simulation = simulation_of(lane.recipe)
    dumps = lane.sender.take(simulation.tracks.dumps)
    with threadpool_limits(1):
        own = slice(dumps.start, dumps.stop)
        write_simulation(simulation, lane.path, dumps=own, cross_hands=False)


def send_in_turn(rounds: int, lane: Lane) -> Lane:
    with Sender(lane) as client:
        for number in range(rounds):
            lane.products.append(_process(client, lane, f"{lane.path.stem}-{number}"))
            if lane.directs:
                print(lane.path.stem, lane.products[-1].stages, flush=True)
    return lane


def _process(client: Sender, lane: Lane, name: str) -> Products:
    """Take one observation from its ingest to its deletion."""
    image, began, stages = simulation_of(lane.recipe).image, time.monotonic(), {}
    dirty, restored = (lane.path.with_name(f"{name}-{each}.fits") for each in ("dirty", "image"))

    def note(stage: str) -> None:
        stages[stage] = round(time.monotonic() - began, 1)

    def delete() -> None:
        for run in (predicted, calibrated, followed):
            client.delete_run(run)
        client.delete_observation(client.observation(name))
        client.abandon(f"{name}-runs")

    with ThreadPoolExecutor(1) as background:
        ingest = background.submit(client.ingest, lane.path, name, sender=lane.sender, processes=1)
        if lane.directs:
            _awaited(lambda: client.named(name) or (ingest.done() and ingest.result()))
            followed = client.invert(name, image, follow=True).id
        ingest.result()
    if lane.directs:
        _awaited(lambda: client.observation(name).state == "sealed")
        note("ingest")
        calibrated = client.selfcal(name, image, weighting=BRIGGS).id
        client.wait(followed)
        note("first image")
        for warning in client.wait(calibrated).warnings:
            print(f"{name}: {warning}", flush=True)
        try:
            client.gains_info(calibrated)
        except NotFoundError:
            raise SystemExit(f"WRONG: {name} has no gains, and was only cleaned.") from None
        note("selfcal")
        predicted = client.wait(client.predict(name, calibrated).id).id
        note("predict")
        client.leave_note(f"{name}-runs", f"{followed} {calibrated} {predicted}")
        client.export_image(calibrated, restored)
    else:
        followed, calibrated, predicted = client.await_note(f"{name}-runs").split()
    if has_dirty := lane.directs or not lane.products:
        client.export_image(followed, dirty)
    client.export_to_ms(predicted, lane.path)
    terms = RemoteImage(client, calibrated, "model").info.terms
    model = np.array([client.image(calibrated, f"model:{1 + k}") for k in range(terms.count)])
    note("export")
    client.meet(f"{name}-exported", lane.directs, delete)
    note("delete")
    images = dirty if has_dirty else None, restored if lane.directs else None
    return Products(*images, model, terms.reference, *_take_prediction(lane.path), stages)


def _take_prediction(path: Path) -> tuple[np.ndarray, np.ndarray]:
    """Return some rows' UVW and MODEL_DATA, and remove that column, so that none is ever stale."""
    with table(str(path), readonly=False, ack=False) as rows:
        step = {"rowincr": max(rows.nrows() // _CHECKED_ROWS, 1)}
        found = rows.getcol("UVW", **step), rows.getcol("MODEL_DATA", **step)[..., 0]
        rows.removecols("MODEL_DATA")
    return found
