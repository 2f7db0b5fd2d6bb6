"""The table of a stored observation that is too large to store, and the admission of its run."""

import math
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from benchmarks.rehearsal.hardware import STORED_BYTES, Hardware
from benchmarks.rehearsal.keeping import kept
from skyfacet.admission.submission import build_submission, quick_submission
from skyfacet.api.schemas import NewInvert, NewPredict, NewRun, NewSelfcal
from skyfacet.catalog import Catalog
from skyfacet.catalog.memory import MemoryCatalog
from skyfacet.client.parallel import in_processes
from skyfacet.data.chunks import Chunk, Sampling, Tally, tally_of
from skyfacet.data.contents import Contents
from skyfacet.science.weighting import Weighting
from skyfacet.service.context import Context
from skyfacet.service.limits import Limits
from skyfacet.simulate import Simulation
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.chunks.sources import OpenChunk, WholeSource, simulation_of
from skyfacet.state.cluster import nodes
from skyfacet.state.images import write_tile
from skyfacet.state.records import Node, Observation, SimulationSpec, decode, derived_id, encode
from skyfacet.state.runs import Submission
from skyfacet.store import write
from skyfacet.store.memory import MemoryStore
from skyfacet.system.machine import usable_cores

DISTINCT_BLOCKS = 200
"""Ingest's own code cuts at most so many blocks of dumps. Each stands for its neighbours too."""

BRIGGS = Weighting("briggs", 0.0)
_NAME, _OWNER = "night", "survey"
_FEW_BLOCKS = 8


@lru_cache(maxsize=1)
def _simulation(recipe: bytes) -> Simulation:
    return simulation_of(decode(SimulationSpec, recipe))


def _cut_block(recipe: bytes, block: int) -> tuple[int, NDArray[np.void]]:
    return block, _simulation(recipe).block_summaries(block)


@dataclass(frozen=True)
class _NoiseChunk(OpenChunk):
    """A chunk with the simulation's coordinates and weights, and with noise for visibilities."""

    simulation: Simulation
    sampling: Sampling

    def read(self, visibilities: bool = True) -> Chunk:
        parts = np.random.default_rng(0).random((*self.sampling.shape, 2), np.float32) - 0.5
        chunk = self.simulation.observe(self.sampling, visibilities=False)
        return replace(chunk, visibilities=parts.view(np.complex64)[..., 0])

    def max_bytes(self, visibilities: bool = True) -> int:
        return 12 * math.prod(self.sampling.shape)


class SimulatedTable(WholeSource):
    """The chunks of a simulation, as if they had been ingested and sealed."""

    def __init__(self, recipe: SimulationSpec) -> None:
        self.simulation = simulation = _simulation(encode(recipe))
        self.recipe = recipe
        self.own_seconds = 0.0
        """The CPU time spent on making up coordinates, which a store would only have read."""
        self._stride = math.ceil(simulation.block_count / DISTINCT_BLOCKS)
        cut = partial(_cut_block, encode(recipe))
        blocks = range(0, simulation.block_count, self._stride)
        is_long = len(blocks) > _FEW_BLOCKS
        self._cut = dict(in_processes(cut, blocks, usable_cores()) if is_long else map(cut, blocks))
        tallies = {block: tally_of(page) for block, page in self._cut.items()}
        each = [tallies[self._model_for(block)] for block in range(simulation.block_count)]
        self.accepted = sum(each, Tally())
        self._firsts = np.cumsum([0, *(tally.chunks for tally in each)])
        self._sampling = lru_cache(maxsize=8192)(simulation.block_sampling)
        self._lock = threading.Lock()

    @property
    def contents(self) -> Contents:
        return self.simulation.contents

    @property
    def page_count(self) -> int:
        return self.simulation.block_count

    def page(self, number: int) -> tuple[int, NDArray[np.void]]:
        page = self._cut[self._model_for(number)].copy()
        page["times"] += self._delay(number)
        return int(self._firsts[number]), page

    def summaries(self) -> Iterator[NDArray[np.void]]:
        return (self.page(block)[1] for block in range(self.page_count))

    def footprint_pages(self) -> Iterator[NDArray[np.void]]:
        for block in range(self.simulation.block_count):
            yield self.channel_blocks.footprints(self._cut[self._model_for(block)])

    def footprint(self, index: int) -> np.void:
        block, own = self._locate(index)
        return self.channel_blocks.footprints(self._cut[self._model_for(block)][own : own + 1])[0]

    def open(self, index: int) -> OpenChunk:
        block, own = self._locate(index)
        with self._lock:
            began = time.thread_time()
            found = self._sampling(self._model_for(block), own)
            self.own_seconds += time.thread_time() - began
        return _NoiseChunk(self.simulation, replace(found, times=found.times + self._delay(block)))

    def block_of(self, index: int) -> int:
        """Return the block of dumps that must be cut to open this chunk."""
        return self._model_for(self._locate(index)[0])

    def _locate(self, index: int) -> tuple[int, int]:
        block = int(self._firsts.searchsorted(index, side="right")) - 1
        return block, int(index - self._firsts[block])

    def _model_for(self, block: int) -> int:
        return block - block % self._stride

    def _delay(self, block: int) -> float:
        """Return the seconds by which a block follows the one that stands for it."""
        dumps, blocks = self.contents.dumps, self.simulation.block_count
        own, model = (dumps[e * len(dumps) // blocks] for e in (block, self._model_for(block)))
        return own - model


class Api(Context):
    """An API process, whose only observation is a `SimulatedTable`."""

    def __init__(self, table: SimulatedTable, hardware: Hardware) -> None:
        catalog, store, simulation = MemoryCatalog(), MemoryStore(), table.simulation
        super().__init__(catalog, store, Limits())
        self.table, self.common = table, {"owner": _OWNER, "observation": _NAME}
        each = STORED_BYTES - 4 * simulation.receivers.unit_weights
        observation = Observation(
            _NAME,
            derived_id(encode(table.accepted)),
            _OWNER,
            simulation.pointing,
            "rehearsal",
            state="sealed",
            accepted=table.accepted,
            chunk_bytes=int(each * table.accepted.visibilities),
            table=write(store, "stand-ins/table", b"unread"),
            contents=write(store, "stand-ins/contents", encode(table.contents)),
        )
        side = min(simulation.image.size, 1024)
        tiles = [None] * math.ceil(simulation.image.size / side) ** 2
        tiles[0] = write_tile(store, "stand-ins", np.ones((1, 1)), side, "float32")
        model = StoredImage(
            simulation.image, simulation.pointing, side, "float32", tuple(tiles), unit="Jy/pixel"
        )
        records = {f"observations/{_NAME}": encode(observation), "models/sky": encode(model)}
        catalog.commit({}, records)
        report_nodes(catalog, hardware)

    def source(self, observation: Observation) -> WholeSource:
        return self.table


def report_nodes(catalog: Catalog, hardware: Hardware) -> None:
    """Have every node join the cluster, with the memory limits that it would choose by default."""
    for name in hardware.node_names:
        node = Node(name, name, 1, hardware.cores, *hardware.caps, None, time.time())
        nodes.report(catalog, replace(node, rack=hardware.rack_of(name)))


@dataclass(frozen=True)
class AdmittedRun:
    """A run that the real API has accepted and planned."""

    submission: Submission
    planning_seconds: float  # of CPU time, in all
    answering_seconds: float = 0.0  # those of them for which the user waited


def admit(kind: str, table: SimulatedTable, hardware: Hardware) -> AdmittedRun:
    """Ask for an `invert`, a `predict` or a `selfcal` with default settings, as a user would."""
    common = (api := Api(table, hardware)).common
    requests: dict[str, NewRun] = {
        "invert": NewInvert(**common, image=table.simulation.image),
        "predict": NewPredict(**common, model="sky"),
        "selfcal": NewSelfcal(**common, image=table.simulation.image, weighting=BRIGGS),
    }
    return admit_to(api, kind, requests[kind])


def admit_or_reuse(
    kind: str,
    table: SimulatedTable,
    hardware: Hardware,
    folder: Path | None,
    afresh: Callable[[SimulatedTable, Hardware], AdmittedRun] | None = None,
) -> AdmittedRun:
    """Do `admit`, or `afresh`, which take minutes. A `folder` keeps the result for next time."""
    request = table.recipe, hardware.nodes, hardware.cores, hardware.caps
    return kept(folder, kind, request, partial(afresh or partial(admit, kind), table, hardware))


def admit_to(api: Api, kind: str, request: NewRun) -> AdmittedRun:
    """Have a request accepted. If the API leaves the planning to a worker, that is done too."""
    table = api.table
    id, began = f"{kind}-{table.accepted.visibilities}", time.process_time() - table.own_seconds

    def spent() -> float:
        return time.process_time() - table.own_seconds - began

    submission, answered = quick_submission(api, id, request), spent()
    if submission.run.provisional:
        submission = build_submission(api, id, request)
    return AdmittedRun(submission, spent(), answered)
