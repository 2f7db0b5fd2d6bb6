"""Simulated users. Each ingests an observation, queues runs on it, checks them, and deletes it all.

Their requests go to the API's own functions, on random nodes, and are repeated until answered.
Every answer is compared with `skyfacet.reference`.
"""

import random
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import count
from typing import TypeVar

import numpy as np

from skyfacet import reference
from skyfacet.api.schemas import NewInvert, NewPredict, NewRun, RunOptions, RunStatus
from skyfacet.errors import ConflictError, UnavailableError
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from skyfacet.service import admission, views
from skyfacet.service.context import Context
from skyfacet.state.chunk_format import encode_chunk
from skyfacet.state.images import read_region
from skyfacet.state.users import CLUSTER
from skyfacet.store import checksum
from tests.faults.data import POINTING, Shape, observe
from tests.simulation.cluster import Cluster
from tests.simulation.judge import Judge, require

T = TypeVar("T")

SHAPE = Shape(pixels=64, chunks=16, rows=6, facets=(1, 4, 4, 9), subgrids=4)
TOLERANCE = 1e-6
WHOLE = slice(None)
KINDS = ("invert", "invert", "predict", "predict", "briggs", "residual", "clean")


class User:
    def __init__(self, name: str, cluster: Cluster, judge: Judge, counts: Counter[str]) -> None:
        self.leaving = False
        """Set this, and the user leaves once the present runs have ended."""
        self.gone = False
        self._name, self._cluster, self._judge, self._counts = name, cluster, judge, counts
        self._random = random.Random(cluster.world.random.random())
        self._numbers = count()

    def work(self) -> None:
        while not self.leaving:
            self._use_an_observation()
        self.gone = True

    def _use_an_observation(self) -> None:
        arrays = np.random.default_rng(self._random.getrandbits(32))
        self._chunks = observe(SHAPE, arrays)
        self._blocks = [
            (each.sampling.uvw, each.sampling.frequencies, each.visibilities, each.weights)
            for each in self._chunks
        ]
        self._pixels = arrays.normal(size=(SHAPE.pixels,) * 2).astype(np.float32) / 100
        self._observation, self._model = self._new_id("observation"), self._new_id("model")
        id = self._ingest()
        self._upload_model()
        for _ in range(self._random.randint(1, 4)):
            kinds = self._random.choices(KINDS, k=0 if self.leaving else self._random.randint(1, 2))
            with ThreadPoolExecutor(2) as threads:
                runs = [threads.submit(self._run, kind, self._new_id(kind)) for kind in kinds]
                for each in runs:
                    each.add_done_callback(self._report_failure)
        self._check_observation()
        self._ask(lambda api: api.deletion.delete_observation(self._observation, id, CLUSTER))
        self._ask(lambda api: api.deletion.delete_model(self._model, CLUSTER))

    def _report_failure(self, future) -> None:
        self._cluster.world.after(0, future.result)

    def _ask(self, work: Callable[[Context], T]) -> T:
        while True:
            try:
                return self._cluster.request(work)
            except UnavailableError:
                time.sleep(self._random.uniform(0.1, 1))

    def _new_id(self, kind: str) -> str:
        return f"{self._name}-{kind}-{next(self._numbers)}"

    # Promise 4

    def _ingest(self) -> str:
        name = self._observation
        id = self._ask(lambda api: api.observations.open(name, self._name, POINTING, name)).id

        def send(index: int) -> None:
            data = b"".join(encode_chunk(self._chunks[index]))
            self._ask(lambda api: api.observations.accept(name, index, data, id))
            self._judge.require_stored(data)

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(send, range(len(self._chunks))))
        self._ask(lambda api: api.observations.seal(name, len(self._chunks), id))
        return id

    def _check_observation(self) -> None:
        def read_back(index: int) -> bool:
            name, sent = self._observation, self._chunks[index]
            found = self._ask(lambda api: api.source(api.observations.get(name)).chunk(index))
            return b"".join(encode_chunk(found)) == b"".join(encode_chunk(sent))

        with ThreadPoolExecutor(8) as threads:
            intact = all(threads.map(read_back, range(len(self._chunks))))
        require(intact, 4, f"A chunk of {self._observation} has changed.")

    def _upload_model(self) -> None:
        id, data, side = self._model, self._pixels.tobytes(), SHAPE.pixels
        self._ask(lambda api: api.models.accept(id, side, "float32", data))
        parts = SHAPE.image, POINTING, side, "float32", [checksum(data)]
        self._ask(lambda api: api.models.commit(id, *parts))

    # The life of a run

    def _request(self, kind: str) -> NewRun:
        options = RunOptions(
            facets=self._random.choice(SHAPE.facets),
            subgrids=SHAPE.subgrids,
            checkpoint_seconds=self._random.choice(SHAPE.checkpoint_seconds),
        )
        common = {"owner": self._name, "observation": self._observation, "options": options}
        if kind == "predict":
            return NewPredict(model=self._model, **common)
        extras = {
            "briggs": {"weighting": Weighting("briggs"), "psf": True},
            "residual": {"subtract": self._model},
            "clean": {"cleaning": Cleaning(niter=200, nmiter=2, mgain=0.2)},
        }
        return NewInvert(image=SHAPE.image, **common, **extras.get(kind, {}))

    def _run(self, kind: str, id: str) -> None:
        request, seen = self._request(kind), dict[int, bytes]()
        self._ask(lambda api: admission.submit(api, id, request, CLUSTER))
        progress, cancelled = 0.0, False
        while not (status := self._status(id)).ended:
            require(status.progress >= progress, 5, f"The progress of run {id} fell.")
            progress, chance = status.progress, self._random.random()
            time.sleep(self._random.uniform(0.2, 2))
            with suppress(ConflictError):  # it has just ended
                if chance < 0.003:
                    cancelled = True
                    self._ask(lambda api: api.runs.cancel(id))
                elif chance < 0.02 or status.paused:
                    self._ask(lambda api: api.runs.amend(id, paused=not status.paused))
            if kind == "predict":
                self._read_predicted(id, self._random.randrange(len(self._chunks)), seen)
        allowed = ("complete", "cancelled") if cancelled else ("complete",)
        require(status.state in allowed, 0, f"Run {id} is {status.state}: {status.error}")
        if kind == "predict":
            for index in range(len(self._chunks)):
                self._read_predicted(id, index, seen)
            whole = len(seen) == len(self._chunks) or status.state != "complete"
            require(whole, 3, f"Run {id} is complete, but lacks some chunks.")
        elif status.state == "complete":
            self._check_images(id, kind)
        if status.state == "complete":
            problems = self._ask(lambda api: api.runs.verify(api.runs.get(id)))
            require(not problems, 2, f"Run {id} does not verify: {problems}")
        time.sleep(self._random.choice([0, 0, 12]))  # sometimes long enough for it to be swept
        self._ask(lambda api: api.deletion.delete_run(id, CLUSTER))

    def _status(self, id: str) -> RunStatus:
        status = self._ask(lambda api: views.run_status(*api.runs.glance(id)[:2]))
        self._judge.require_saved(id, status.progress)
        return status

    # Promises 1 and 3

    def _check_images(self, id: str, kind: str) -> None:
        def image(product: str) -> np.ndarray:
            def read(api: Context) -> np.ndarray:
                stored = api.runs.manifest(api.runs.get(id), product).image
                return read_region(api.store, stored, WHOLE, WHOLE)

            return self._ask(read)

        size, pixel, blocks = SHAPE.pixels, SHAPE.image.pixel, self._blocks
        if kind == "briggs":
            blocks = reference.weighted(blocks, size, pixel, "briggs")
        elif kind in ("residual", "clean"):
            model = self._pixels if kind == "residual" else image("model")
            blocks = reference.minus_model(blocks, model, pixel)
        found = image("residual" if kind == "clean" else "image")
        error = reference.error(found, reference.invert_blocks(blocks, size, pixel))
        require(error <= TOLERANCE, 1, f"The image of run {id} is wrong by {error:.1e}.")
        self._counts["images checked"] += 1

    def _read_predicted(self, id: str, index: int, seen: dict[int, bytes]) -> None:
        data = self._ask(lambda api: api.runs.predicted_chunk(api.runs.get(id), index))
        if index in seen:
            require(data and data == seen[index], 3, f"Chunk {index} of run {id} has changed.")
        elif data:
            seen[index] = bytes(data)
            expected = self._predictions()
            miss = np.abs(np.frombuffer(data, "<c8") - expected[index].ravel()).max()
            error = miss / max(np.abs(each).max() for each in expected)
            require(error <= TOLERANCE, 3, f"Chunk {index} of run {id} is wrong by {error:.1e}.")
            self._counts["predicted chunks checked"] += 1

    def _predictions(self) -> list[np.ndarray]:
        if getattr(self, "_predicted_for", None) != self._model:
            samplings = (block[:2] for block in self._blocks)
            self._predicted = list(
                reference.predict_blocks(samplings, self._pixels, SHAPE.image.pixel)
            )
            self._predicted_for = self._model
        return self._predicted
