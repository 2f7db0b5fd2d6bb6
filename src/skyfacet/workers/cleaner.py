"""A facet's part in cleaning and restoring. It reads only finished steps, so it can be repeated."""

import math
import secrets
import tempfile
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import Executor
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple, TypeVar

import numpy as np

from skyfacet.data.sky import Beam
from skyfacet.errors import BadInputError
from skyfacet.killable import DeadlineError, ForkServer, StoppedError, call_with_scratch
from skyfacet.scheduler.messages import GoneError, Job, Worker
from skyfacet.science.deconvolution import Cleaning, Orders, Survey
from skyfacet.science.deconvolution.minor_cycles import (
    Box,
    Pixels,
    Region,
    Scene,
    boxes,
    damping,
    widest_box,
    within,
)
from skyfacet.science.deconvolution.restoring import find_sources, restore
from skyfacet.state.images import read_region
from skyfacet.state.records import StepKind, StoredImage
from skyfacet.state.runs import folder
from skyfacet.store import Ref, Store, read, write
from skyfacet.workers.resident import read_facet_tile, write_facet_tile
from skyfacet.workers.tile_cache import FacetReader, TileCache

T = TypeVar("T")

MAX_BOX_SECONDS = 1800.0
"""How long one round of minor cycles may take on one box, before the run fails."""

MINOR_CYCLE_PROCESSES = ForkServer(
    "skyfacet.science.deconvolution.minor_cycles", "radler", "astropy.io.fits"
)
"""radler cannot be interrupted, so each box is cleaned in a process that can be killed."""


@dataclass(frozen=True)
class Materials:
    cleaning: Cleaning
    residual: StoredImage
    model: StoredImage | None
    mask: StoredImage | None
    psf: Ref  # its middle, as a bare float32 square as wide as the widest box
    beam: Beam


class Surveyed(NamedTuple):
    boxes: list[Survey]
    tiles_read: int  # of the residual and model, because no worker had kept them


class Cleaned(NamedTuple):
    tile: Ref | None
    iterations: int
    reached: bool  # the threshold, in every box


class Restored(NamedTuple):
    tile: Ref
    sources: Ref


class FacetCleaner:
    def __init__(
        self,
        store: Store,
        kept: TileCache,
        job: Job,
        facet: int,
        materials: Materials,
        hosts: Mapping[int, Worker],
        threads: Executor,
        wanted: Callable[[], bool],
    ) -> None:
        """`threads` bound how many boxes are in hand. All work stops once `wanted` says no."""
        self._wanted = wanted
        self._store, self._job, self._materials, self._threads = store, job, materials, threads
        self._kept, self._index = kept, facet
        self._reader = FacetReader(store, kept, job, facet, hosts)
        layout, beam = job.layout, materials.beam
        self._facet = Box.around(layout.facet_region(facet), layout.image.size)
        width = math.sqrt(beam.major * beam.minor) / layout.image.pixel
        mask = None
        if materials.mask:
            mask = read_region(store, materials.mask, *self._facet.whole) != 0
        residual = self._read("image", materials.residual)
        model = self._read("model", materials.model)
        self._model = model[self._facet.inner]
        self._scenes = []  # views, which remember what the survey has worked out
        for box in boxes(self._facet.core, layout.image.size):
            place = within(box.whole, self._facet.whole)
            allowed = None if mask is None else mask[place]
            self._scenes.append(Scene(box, residual[place], model[place], allowed, width))

    def survey(self) -> Surveyed:
        def work(scene: Scene) -> Survey:
            pixels = restore(scene, self._materials.beam, self._job.layout.image.pixel)
            survey = scene.survey(self._materials.cleaning.negative)
            core = pixels[scene.box.inner]
            return replace(survey, brightest=float(core.max()), faintest=float(core.min()))

        return Surveyed([found for _, found in self._each_box(work)], self._reader.tiles_read)

    def clean(self, orders: Orders) -> Cleaned:
        """Write the facet's model, with what one round of minor cycles adds to it."""
        layout, cleaning = self._job.layout, self._materials.cleaning
        side = widest_box(layout.facet_size, layout.image.size)
        psf = (
            np.frombuffer(read(self._store, self._materials.psf), "<f4").reshape(side, side).copy()
        )
        if cleaning.negative:
            psf[side // 2, side // 2] += damping(layout.image)
        model, total, all_reached = self._model.copy(), 0, True
        results = self._each_box(lambda scene: self._clean_box(scene, psf, orders))
        for place, (components, iterations, reached) in results:
            model[place] += components
            total, all_reached = total + iterations, all_reached and reached
        return Cleaned(self._write(model) if model.any() else None, total, all_reached)

    def restore(self, noise: float) -> Restored:
        def work(scene: Scene) -> tuple[Pixels, bytes]:
            pixels = restore(scene, self._materials.beam, self._job.layout.image.pixel)
            found = find_sources(scene, pixels, noise)
            return pixels[scene.box.inner].copy(), found.tobytes()

        image, rows = np.empty_like(self._model), []
        for place, (pixels, found) in self._each_box(work):
            image[place] = pixels
            rows.append(found)
        sources = write(
            self._store, f"{folder(self._job.run)}sources/{secrets.token_hex(12)}", *rows
        )
        read(self._store, sources)
        return Restored(self._write(image), sources)

    def _clean_box(self, scene: Scene, psf: Pixels, orders: Orders) -> tuple[Pixels, int, bool]:
        clean = partial(scene.clean, psf, self._materials.cleaning, orders)
        if not orders.iterations:
            return clean()
        try:
            with tempfile.TemporaryDirectory() as scratch, MINOR_CYCLE_PROCESSES.fork() as child:
                work = partial(call_with_scratch, scratch, clean)
                return child.call(work, MAX_BOX_SECONDS, self._wanted)
        except StoppedError:
            raise GoneError from None
        except DeadlineError:
            raise BadInputError(
                f"A round of minor cycles took more than {MAX_BOX_SECONDS / 60:.0f} minutes on one "
                "part of the image: lower --niter or --mgain, or raise --gain or the threshold."
            ) from None

    def _each_box(self, work: Callable[[Scene], T]) -> Iterator[tuple[Region, T]]:
        """With each result, the place of the box's core in the facet."""

        def if_wanted(scene: Scene) -> T:
            if not self._wanted():
                raise GoneError
            return work(scene)

        places = (within(scene.box.core, self._facet.core) for scene in self._scenes)
        return zip(places, self._threads.map(if_wanted, self._scenes), strict=True)

    def _read(self, kind: StepKind, image: StoredImage | None) -> Pixels:
        if image is None:
            return np.zeros([side.stop - side.start for side in self._facet.whole], np.float32)
        return self._reader.read(kind, image, self._facet.whole).astype(np.float32, copy=False)

    def _write(self, pixels: Pixels) -> Ref:
        job = self._job
        tile = read_facet_tile(self._store, job, write_facet_tile(self._store, job, pixels))
        self._kept.keep(job, self._index, job.kind, tile)
        return tile.ref
