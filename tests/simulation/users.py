"""Simulated users. Each ingests an observation, queues runs on it, checks them, and deletes it all.

Their requests go to the API's own functions, on random nodes, and are repeated until answered.
Chunks travel through the real client's connection.
Every answer is compared with `skyfacet.reference`.
"""

import random
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from itertools import count
from typing import TypeVar

import numpy as np

from skyfacet import reference
from skyfacet.admission import submission as admission
from skyfacet.api.schemas import (
    NewInvert,
    NewPredict,
    NewRun,
    NewSelfcal,
    NewSolve,
    RunOptions,
    RunStatus,
)
from skyfacet.data.spectra import TaylorTerms
from skyfacet.errors import ConflictError, UnavailableError
from skyfacet.reporting import views
from skyfacet.science.calibration import Calibration, GainSolveSetup, Refinement
from skyfacet.science.calibration.gains.gain_table import ChainTable
from skyfacet.science.calibration.selfcal import USUAL_THRESHOLD, Cycle, Strategy, default_cycles
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import Weighting
from skyfacet.service.context import Context
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.gains import gains_of, open_gains, read_gain_tile
from skyfacet.state.images import read_region
from skyfacet.state.upkeep.scrub import scrub
from skyfacet.store import checksum
from tests.faults.data import POINTING
from tests.simulation.chains import errors_of_pass
from tests.simulation.cluster import Cluster
from tests.simulation.data import ANTENNAS, CONTENTS, DUMPS, REFERENCE, SHAPE, Observation
from tests.simulation.judge import Judge, require
from tests.simulation.transfers import Transfers

T = TypeVar("T")

TOLERANCE = 1e-6
WHOLE = slice(None)
KINDS = {
    "invert": 4,
    "predict": 5,
    "spectral-predict": 1,
    "briggs": 2,
    "sub-bands": 1,
    "residual": 2,
    "spectral-residual": 1,
    "solve": 2,
    "refine": 1,
    "clean": 2,
    "spectral-clean": 1,
    "selfcal": 1,
}
"""The kinds of run, and how often each is asked for. The later ones have many more steps."""

REQUIRED: tuple[str, ...] = ()
"""The counts that must not be 0 after a whole campaign, which otherwise fails."""

CLEANING = Cleaning(niter=200, nmiter=2, mgain=0.2, spectral_terms=1)
SPECTRAL_CLEANING = replace(CLEANING, spectral_terms=2, sub_bands=3)
REFINING = {
    "calibration": Calibration("amplitude", min_snr=0),
    "refinements": (Refinement(directions=2, search=True),) * 2,
    "outliers": USUAL_THRESHOLD,
    "residual": True,
}
CHAIN_TOLERANCE = 1e-4
"""Sums are sent in single precision, and a fit to 5% of bandwidth magnifies their rounding."""


def require_cleaned(name: str, residual: np.ndarray, dirty: np.ndarray) -> None:
    """An empty model has a right residual too, so cleaning must also have lowered the peak."""
    left = abs(residual).max() / abs(dirty).max()
    require(left < 0.95, 1, f"Cleaning has left {left:.0%} of the peak of {name}.")


class User:
    def __init__(self, name: str, cluster: Cluster, judge: Judge, counts: Counter[str]) -> None:
        self.leaving = False
        """Set this, and the user leaves once the present runs have ended."""
        self.gone = False
        self.episode = 0  # its number
        self._name, self._cluster, self._judge, self._counts = name, cluster, judge, counts
        self._random = random.Random(cluster.world.random.random())
        self._numbers = count()
        self._has_awaited_sweep = False
        self._transfers = Transfers(cluster, counts)

    def work(self) -> None:
        while not self.leaving:
            self._use_an_observation()
        self.gone = True

    def _use_an_observation(self) -> None:
        self._data = Observation(self._random.getrandbits(32))
        self._chunks = self._data.chunks
        self._observation, self._model = self._new_id("observation"), self._new_id("model")
        self._spectral_model = self._new_id("model")
        id = self._ingest()
        self._upload_model()
        for _ in range(self._random.randint(1, 4)):
            at_once = 0 if self.leaving else self._random.randint(1, 2)
            kinds = self._choose_kinds(at_once)
            with ThreadPoolExecutor(2) as threads:
                runs = [threads.submit(self._run, kind, self._new_id(kind)) for kind in kinds]
                for each in runs:
                    each.add_done_callback(self._report_failure)
        self._check_observation()
        self._scrub()
        # A request that waits at a paused node must still name what it named when it was sent.
        name, flat, spectral = self._observation, self._model, self._spectral_model
        self._ask(lambda api: api.deletion.delete_observation(name, id, CLUSTER))
        self._ask(lambda api: api.deletion.delete_model(flat, CLUSTER))
        self._ask(lambda api: api.deletion.delete_model(spectral, CLUSTER))

    def _choose_kinds(self, count: int) -> list[str]:
        return self._random.choices(list(KINDS), list(KINDS.values()), k=count)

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
        """Send the chunks in requests of several sizes. Some chunks are in two of them.

        The first few are each sent twice at once, as a slow one is, so that the two race to commit.
        """
        name, size = self._observation, self._random.choice([1, 1, 3, 8])
        opening = name, self._name, POINTING, name, None, CONTENTS
        id = self._ask(lambda api: api.observations.open(*opening)).id
        order = self._random.sample(range(len(self._chunks)), len(self._chunks))
        requests = [
            order[start : start + size + (self._random.random() < 0.2)]
            for start in range(0, len(order), size)
        ]

        def send(indices: list[int]) -> None:
            bodies = [b"".join(encode_chunk(self._chunks[index])) for index in indices]
            self._transfers.upload(
                b"".join(bodies),
                lambda api, body: api.observations.accept_several(name, indices, body, id),
            )
            for body in bodies:
                self._judge.require_stored(body)
            self._counts["chunks acknowledged"] += len(bodies)

        with ThreadPoolExecutor(8) as threads:
            list(threads.map(send, sorted(requests[:3] + requests, key=requests.index)))
        self._ask(lambda api: api.observations.seal(name, len(self._chunks), id))
        return id

    def _check_observation(self) -> None:
        def read_back(index: int) -> bool:
            name, sent = self._observation, self._chunks[index]
            found = self._transfers.download(
                lambda api: b"".join(api.source(api.observations.get(name)).encoded(index))
            )
            return found == b"".join(encode_chunk(sent))

        with ThreadPoolExecutor(8) as threads:
            intact = all(threads.map(read_back, range(len(self._chunks))))
        require(intact, 4, f"A chunk of {self._observation} has changed.")

    def _scrub(self) -> None:
        """Scrub everybody's data, while the others go on ingesting, running and deleting."""

        def problems(api: Context) -> list[str]:
            found: list[str] = []
            scrub(api.catalog, api.store, read_all=False, report=found.append)
            return found

        with suppress(UnavailableError):
            found = self._cluster.request(problems)
            require(not found, 4, f"A scrub found damage: {found}")
            self._counts["scrubs"] += 1

    def _upload_model(self) -> None:
        id, data, side = self._model, self._data.model.tobytes(), SHAPE.pixels
        self._ask(lambda api: api.models.accept(id, side, "float32", data))
        parts = SHAPE.image, POINTING, side, "float32", [checksum(data)]
        self._ask(lambda api: api.models.commit(id, *parts))

        other, tiles = self._spectral_model, [term.tobytes() for term in self._data.terms]
        for tile in tiles:
            self._ask(lambda api, tile=tile: api.models.accept(other, side, "float32", tile))
        listed, terms = [*map(checksum, tiles)], TaylorTerms(REFERENCE, len(tiles))
        self._ask(lambda api: api.models.commit(other, *parts[:-1], listed, terms=terms))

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
        if kind == "spectral-predict":
            return NewPredict(model=self._spectral_model, **common)
        if kind == "solve":
            return NewSolve(model=self._model, calibration=Calibration(min_snr=0), **common)
        if kind == "refine":
            return NewSolve(model=self._model, **REFINING, **common)
        if kind == "selfcal":
            return NewSelfcal(
                image=SHAPE.image,
                cycles=self._cycles(),
                cleaning=CLEANING,
                strategy=Strategy(outliers=0, extended=False),
                **common,
            )
        extras = {
            "sub-bands": {"channels_out": 2},
            "briggs": {"weighting": Weighting("briggs"), "psf": True},
            "residual": {"subtract": self._model},
            "spectral-residual": {"subtract": self._spectral_model},
            "clean": {"cleaning": CLEANING},
            "spectral-clean": {"cleaning": SPECTRAL_CLEANING},
        }
        return NewInvert(image=SHAPE.image, **common, **extras.get(kind, {}))

    def _cycles(self) -> list[Cycle]:
        """Return short cycles, either with the default safeguards or without any."""
        if self._random.random() < 0.5:
            short = {"niter": 100, "nmiter": 1}
            return [replace(c, cleaning=replace(c.cleaning, **short)) for c in default_cycles(2)]
        calibration = Calibration(self._random.choice(["phase", "amplitude"]), min_snr=0)
        fused = self._random.random() < 0.5
        return [Cycle(Cleaning(niter=100, nmiter=2), calibration, fused, refined=False)]

    def _run(self, kind: str, id: str) -> None:
        request, seen = self._request(kind), dict[int, bytes]()
        self._ask(lambda api: admission.submit(api, id, request, CLUSTER))
        progress, cancelled, predicts = 0.0, False, kind.endswith("predict")
        while not (status := self._status(id)).ended:
            shown = progress if status.progress is None else status.progress
            require(shown >= progress, 5, f"The progress of run {id} fell.")
            progress, chance = shown, self._random.random()
            time.sleep(self._random.uniform(0.2, 2))
            with suppress(ConflictError):  # it has just ended
                meddles = not self.leaving  # or a run that is stuck would seldom stay so
                if meddles and chance < 0.003:
                    cancelled = True
                    self._ask(lambda api: api.runs.cancel(id))
                elif (meddles and chance < 0.02) or status.paused:
                    # A request that waits at a paused node must still say what it said when sent.
                    self._ask(lambda api, to=not status.paused: api.runs.amend(id, paused=to))
                elif chance < 0.3:  # this changes nothing, but makes a coordinator's commit fail
                    self._ask(lambda api: api.runs.amend(id, paused=False))
            if predicts:
                self._read_predicted(id, self._random.randrange(len(self._chunks)), seen)
        allowed = ("complete", "cancelled") if cancelled else ("complete",)
        require(status.state in allowed, 0, f"Run {id} is {status.state}: {status.error}")
        if predicts:
            for index in range(len(self._chunks)):
                self._read_predicted(id, index, seen)
            whole = len(seen) == len(self._chunks) or status.state != "complete"
            require(whole, 3, f"Run {id} is complete, but lacks some chunks.")
        elif status.state == "complete":
            checks = {"solve": self._check_gains, "refine": self._check_chain}
            checks.get(kind, self._check_image)(status, kind)
        if status.state == "complete":
            self._counts[f"runs checked: {kind}"] += 1
            problems = self._ask(lambda api: api.runs.verify(api.runs.get(id)))
            require(not problems, 2, f"Run {id} does not verify: {problems}")
        if not self._has_awaited_sweep and status.state == "complete" and not predicts:
            self._has_awaited_sweep = True
            while id in self._ask(lambda api: api.runs.unswept()):
                time.sleep(2)
        time.sleep(self._random.choice([0, 0, 12]))  # sometimes long enough for it to be swept
        self._ask(lambda api: api.deletion.delete_run(id, CLUSTER))

    def _status(self, id: str) -> RunStatus:
        status = self._ask(
            lambda api: views.run_status(*api.runs.read_run_progress_and_queue(id)[:2])
        )
        if status.progress is None:
            has_lost = self._judge.has_lost_scratch(id)
            require(has_lost, 5, f"Run {id} shows no progress, although it has lost nothing.")
        else:
            self._judge.require_saved(id, status.progress)
        return status

    # Promises 1 and 3

    def _check_image(self, run: RunStatus, kind: str) -> None:
        """A run that cleans is judged by its last residual, given its own model and gains.

        So is each of that residual's sub-bands.
        """
        cleans = kind in ("clean", "spectral-clean", "selfcal")
        given = {
            "residual": (self._data.model, 0),
            "spectral-residual": (self._data.terms, REFERENCE),
        }
        model, hertz = self._read_model(run.id) if cleans else given.get(kind, (None, 0))
        gains = self._read_gains_or_chain(run.id) if run.chief_gains else None
        product = "residual" if cleans else "image"
        bands = [(each.low, each.high) for each in self._stored(run.id, product).sub_bands]
        for plane, band in enumerate([(0, np.inf), *bands]):
            found = self._read_image(run.id, f"{product}:{plane}")
            right = self._data.dirty_image(kind == "briggs", model, gains, hertz, band)
            # A residual's error is relative to itself or to its model's image, whichever is larger.
            subtracted = right
            if model is not None:
                subtracted = self._data.dirty_image(gains=gains, band=band) - right
            scale = max(right, subtracted, key=np.linalg.norm)
            error = reference.error(scale + (found - right), scale)
            require(
                error <= TOLERANCE, 1, f"Plane {plane} of run {run.id} is wrong by {error:.1e}."
            )
        if cleans:
            require_cleaned(
                run.id, self._read_image(run.id, "residual"), self._data.dirty_image(gains=gains)
            )
        self._counts["images checked with gains"] += gains is not None
        self._counts["sub-bands checked"] += len(bands)

    def _check_gains(self, run: RunStatus, _: str) -> None:
        error = reference.error(self._read_gains(run.id), self._data.phases)
        require(error <= TOLERANCE, 1, f"The gains of run {run.id} are wrong by {error:.1e}.")

    def _check_chain(self, run: RunStatus, _: str) -> None:
        """Judge the last pass of a refinement, given the chain that the pass before it made."""
        before = f"gains-{len(REFINING['refinements'])}"
        (solving, old), (_, new) = (self._read_chain(run.id, p) for p in (before, "image"))
        plan, steps = self._ask(
            lambda api: (api.runs.plan(record := api.runs.get(run.id)), record.steps)
        )
        image = self._read_image(run.id, "image")
        factors = [step.statistics["scale"] for step in steps if step.name in (before, "image")]
        errors = errors_of_pass(self._data, plan, solving, old, new, image, *factors)
        for name, error in errors.items():
            limit = TOLERANCE if name == "image" else CHAIN_TOLERANCE
            require(error <= limit, 1, f"In run {run.id}, the error of the {name} is {error:.1e}.")
        self._counts["directions checked"] += len(old.directions)
        self._counts["new bandpasses checked"] += not np.array_equal(old.bandpass, new.bandpass)
        self._counts["spectra checked"] += sum(not each.inside for each in old.directions)

    def _stored(self, id: str, product: str) -> StoredImage:
        return self._ask(lambda api: api.runs.manifest(api.runs.get(id), product).image)

    def _read_model(self, id: str) -> tuple[np.ndarray, float]:
        """Return a run's flat model and 0, or its terms and their reference frequency."""
        if (terms := self._stored(id, "model").terms) is None:
            return self._read_image(id, "model"), 0
        planes = [self._read_image(id, f"model:{1 + power}") for power in range(terms.count)]
        return np.array(planes), terms.reference

    def _read_image(self, id: str, product: str) -> np.ndarray:
        def read(api: Context) -> np.ndarray:
            stored = api.runs.manifest(api.runs.get(id), product).image
            return read_region(api.store, stored, WHOLE, WHOLE)

        return self._ask(read)

    def _read_chain(self, id: str, product: str | None) -> tuple[GainSolveSetup, ChainTable]:
        def read(api: Context) -> tuple[GainSolveSetup, ChainTable]:
            stored = gains_of(api.runs, api.runs.get(id), product)[1]
            table = open_gains(api.store, stored)
            rows = [table.row(time) for time in range(len(DUMPS))]
            parts = table.bins, table.bandpass, table.directions, table.levels
            return stored.solving, ChainTable(table.intervals, rows.__getitem__, *parts)

        return self._ask(read)

    def _read_gains_or_chain(self, id: str) -> np.ndarray | ChainTable:
        is_chain = self._ask(lambda api: gains_of(api.runs, api.runs.get(id))[1].chain)
        return self._read_chain(id, None)[1] if is_chain else self._read_gains(id)

    def _read_gains(self, id: str) -> np.ndarray:
        """Return [dump, antenna] gains, which are NaN where flagged."""

        def read(api: Context) -> np.ndarray:
            _, stored = gains_of(api.runs, api.runs.get(id))
            tiles = (read_gain_tile(api.store, stored, i) for i in range(len(stored.tiles)))
            return np.concatenate(list(tiles))

        solutions = self._ask(read)
        gains = np.where(solutions["flag"], np.nan, solutions["gain"]).astype(complex)
        return np.broadcast_to(gains, (len(DUMPS), ANTENNAS))  # the dumps may have been joined

    def _read_predicted(self, id: str, index: int, seen: dict[int, bytes]) -> None:
        data = self._ask(lambda api: api.runs.predicted_chunk(api.runs.get(id), index))
        if index in seen:
            require(data and data == seen[index], 3, f"Chunk {index} of run {id} has changed.")
        elif data:
            seen[index] = bytes(data)
            spectral = "spectral" in id
            expected = self._data.predicted_with_spectrum if spectral else self._data.predicted
            miss = np.abs(np.frombuffer(data, "<c8") - expected[index].ravel()).max()
            error = miss / max(np.abs(each).max() for each in expected)
            require(error <= TOLERANCE, 3, f"Chunk {index} of run {id} is wrong by {error:.1e}.")
            self._counts["predicted chunks checked"] += 1
