"""What one plane of a vast cube costs, from making a real plane of a few of its dumps.

That plane has the true size, a gridder's memory and every step. Each of its passes is repeated on a
few patches of the uv plane that have the rows of all the dumps, which gives the cost of a row.
"""

import math
import tempfile
import time
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from typing import Any
from unittest.mock import patch

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling, Tally
from skyfacet.data.parts import mirror_to_positive_v
from skyfacet.data.planes import PlaneAxes
from skyfacet.data.sky import SPEED_OF_LIGHT
from skyfacet.operations import minor_cycle
from skyfacet.operations.base import Input, Job
from skyfacet.operations.in_process import InProcess, OverlayStore, UnitInStrip
from skyfacet.operations.minor_cycle import in_child
from skyfacet.operations.scatter_planes import pieces_folder
from skyfacet.operations.unit import RewriteUnit
from skyfacet.simulate import Simulation
from skyfacet.state.artifacts import Manifest
from skyfacet.state.backends import open_store
from skyfacet.state.cubes.pieces import PieceReader, PieceWriter
from skyfacet.state.cubes.scratch import Scratch
from skyfacet.state.records import encode
from skyfacet.state.runs import write_document
from skyfacet.store import Bytes, Ref
from skyfacet.store.recording import RecordingStore
from skyfacet.system import allocator
from skyfacet.transform import Workspace
from skyfacet.workers.gridder import READ_THREADS
from skyfacet.workers.reserve import HEAP_BYTES
from skyfacet.workflows.cube.plane import PlaneRecipe, early_density
from skyfacet.workflows.cube.samples import PlaneSamples

THIN_DUMPS = 8
PATCHES, PATCH_ROWS = 3, 1_000_000
DISTINCT_DUMPS = 100  # in a patch. Each stands for its neighbours too.
SOURCES, FAINTEST, BRIGHTEST = 24, 5.0, 100.0  # in sigmas of the plane, at natural weights


@dataclass(frozen=True)
class PlaneCosts:
    """What a plane takes, apart from the store."""

    fixed_seconds: float
    row_seconds: float  # of all its passes together
    reads: int  # of all its samples
    written_bytes: int
    peak_bytes: int  # of the process that made the sample, with its patches
    rows: NDArray[np.float64]  # [plane], on the grid


class _CountingStore(RecordingStore):
    size = 0

    def put(self, key: str, *parts: Bytes) -> None:
        super().put(key, *parts)
        self.size += sum(map(len, parts))


class PlaneSampler:
    """The measurement of the middle plane of a cube's step `planes`, given that step's job."""

    def __init__(self, job: Job, axes: PlaneAxes, simulation: Simulation) -> None:
        self._job, self._axes, self._tracks = job, axes, simulation.tracks
        self._recipe, self._dice = job.operation.recipe, np.random.default_rng(0)
        self._band = np.array_split(simulation.frequencies, axes.count)[axes.count // 2]
        self._threads = ThreadPoolExecutor(READ_THREADS)
        self._patches: list[tuple[PlaneSamples, int]] = []  # each with its rows
        self._row_seconds = self._patch_seconds = self._child_seconds = 0.0
        self._reads = 1

    def measure(self) -> PlaneCosts:
        allocator.reuse_buffers(HEAP_BYTES)
        with tempfile.TemporaryDirectory() as folder:
            self._store = open_store(folder, create=True)
            thin, rows = self._write_samples()
            listing = Manifest(Tally(), (), scattered=(self._stored(encode(thin)),))
            operation = replace(
                self._job.operation,
                axes=self._stored(encode(PlaneAxes())),
                scattered=(Input(None, self._stored(encode(listing))),),
            )
            store, reduce = _CountingStore(self._store), InProcess.reduce

            def reduce_patches_too(means: InProcess, jobs: list[Job], units: Iterable) -> list:
                self._time_patches(lambda own: reduce(self._unstored(means), jobs, own))
                return reduce(means, jobs, units)

            allocator.return_memory()
            allocator.reset_peak_memory()
            began = time.process_time()
            with (
                patch.object(InProcess, "reduce", reduce_patches_too),
                patch.object(minor_cycle, "in_child", self._time_child),
                patch.object(PlaneRecipe, "may_use_one_grid", False),  # as the whole plane cannot
            ):
                rest = {"source": None, "threads": self._threads, "check": bool, "cache": {}}
                operation.rewrite(RewriteUnit(job=self._job, index=0, store=store, **rest))
        fixed = time.process_time() - began - self._patch_seconds + self._child_seconds
        peak = allocator.peak_memory()
        return PlaneCosts(fixed, self._row_seconds, self._reads, store.size, peak, rows)

    def _time_child(self, *arguments: Any) -> object:
        began, result = time.monotonic(), in_child(*arguments)
        self._child_seconds += time.monotonic() - began
        return result

    def _unstored(self, means: InProcess) -> InProcess:
        """Return means whose results neither take the plane's memory nor count as its own."""
        store = OverlayStore(means.store)
        store.keep = self._stored
        return replace(means, store=store)

    def _time_patches(self, reduce: Callable[[Iterable[UnitInStrip]], object]) -> None:
        began, self._reads = time.process_time(), self._reads + 1
        for samples, rows in self._patches:
            plan = self._recipe.plan(samples.footprints, self._recipe.precision.kernel)
            reduce(self._timed(samples.units(plan, self._recipe.memory), rows))
        self._patch_seconds += time.process_time() - began

    def _timed(self, units: Iterator[UnitInStrip], rows: int) -> Iterator[UnitInStrip]:
        began = time.process_time()
        first = next(units)
        reading = time.process_time() - began
        yield first._replace(chunks=first.chunks[:1])  # so that the facets are ready
        began = time.process_time() - reading
        yield first
        yield from units
        self._row_seconds += (time.process_time() - began) / rows / PATCHES

    def _write_samples(self) -> tuple[Scratch, NDArray[np.float64]]:
        """Store the patches, and return the thin plane's scratch and every plane's rows."""
        uvw, pixel = np.concatenate(list(self._dumps(THIN_DUMPS))), self._recipe.image.pixel
        stands_for = self._tracks.dumps * self._tracks.rows_per_dump / len(uvw)
        reach = np.abs(uvw[:, :2]).max(axis=1) * pixel / SPEED_OF_LIGHT
        lowest = np.array([each.first for each in self._axes.bands])
        rows, uvw = np.sort(reach).searchsorted(0.5 / lowest), uvw[reach < 0.5 / self._band[0]]
        # Each patch stands for an equal share of the rows, by their length.
        places = mirror_to_positive_v(uvw)[:, :2]
        by_length = np.argsort(np.hypot(*places.T))
        centres = places[by_length[((np.arange(PATCHES) + 0.5) * len(uvw) / PATCHES).astype(int)]]
        nearest = min(int(PATCH_ROWS / stands_for), len(uvw) // PATCHES)
        radii = [np.sort(np.abs(places - each).max(axis=1))[nearest] for each in centres]
        found = [[] for _ in centres]
        for dump in map(mirror_to_positive_v, self._dumps(DISTINCT_DUMPS)):
            for own, (u, v), radius in zip(found, centres, radii, strict=True):
                own.append(dump[(abs(dump[:, 0] - u) <= radius) & (abs(dump[:, 1] - v) <= radius)])
        for own in found:
            self._add_patch(np.concatenate(own * math.ceil(self._tracks.dumps / DISTINCT_DUMPS)))
        return self._scatter(uvw, self._sky(uvw)), stands_for * rows

    def _add_patch(self, uvw: NDArray[np.float64]) -> None:
        scratch, memory = self._scatter(uvw, 0.0), self._recipe.memory
        reader = PieceReader(self._store, pieces_folder(self._job.run), scratch, self._threads)
        means = InProcess(OverlayStore(self._store), Workspace(), bool)
        if density := early_density(self._recipe, self._job, means):
            density.add_whole([])  # so that its grid is ready
        began = time.process_time()
        samples = PlaneSamples(reader, 0, memory, 1, 1.0, density=density)
        self._row_seconds += (time.process_time() - began) / len(uvw) / PATCHES
        samples.density = None
        self._patches.append((samples, len(uvw)))

    def _dumps(self, most: int) -> Iterator[NDArray[np.float64]]:
        tracks, count = self._tracks, min(most, self._tracks.dumps)
        for dump in ((np.arange(count) + 0.5) * tracks.dumps / count).astype(int):
            yield tracks.uvw(dump * tracks.rows_per_dump + np.arange(tracks.rows_per_dump))

    def _sky(self, uvw: NDArray[np.float64]) -> NDArray[np.complex64]:
        image, sky = self._recipe.image, np.zeros((len(uvw), len(self._band)), np.complex64)
        for flux in np.geomspace(FAINTEST, BRIGHTEST, SOURCES) / math.sqrt(sky.size):
            l, m = self._dice.uniform(-0.45, 0.45, 2) * image.size * image.pixel
            metres = uvw @ [l, m, math.sqrt(1 - l**2 - m**2) - 1]
            turns = (np.outer(metres, self._band / SPEED_OF_LIGHT) % 1).astype(np.float32)
            sky += np.float32(flux) * (np.cos(math.tau * turns) + 1j * np.sin(math.tau * turns))
        return sky

    def _scatter(self, uvw: NDArray[np.float64], sky: NDArray[np.complex64] | float) -> Scratch:
        """Store some rows as one piece, which is then one load."""
        shape, folder = (len(uvw), len(self._band)), pieces_folder(self._job.run)
        noise = self._dice.standard_normal((*shape, 2), np.float32).view(np.complex64)[..., 0]
        writer = PieceWriter(self._store, folder, PlaneAxes(), 1)
        sampling = Sampling(uvw, self._band, np.arange(len(uvw)))
        writer.add(Chunk(sampling, noise + sky, np.ones(shape, np.float32)))
        table = writer.finish()
        return Scratch.of(1, table.write_pages(1, self._stored), table.sums)

    def _stored(self, *parts: Bytes) -> Ref:
        return write_document(self._store, self._job.run, "sample", b"".join(parts))
