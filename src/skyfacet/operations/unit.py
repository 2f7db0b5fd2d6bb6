"""A work unit: the chunks, the model and the transform that an operation is given for it.

A gridder makes one for each call, and so does a reduction that runs in one process. They differ
only in where the chunks and the model's subgrids come from.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass
from functools import cached_property
from typing import Any, Literal, TypeVar

from skyfacet import transform
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.operations.base import Job, Visibilities
from skyfacet.operations.contributions import Gridding
from skyfacet.operations.regions import (
    ModelImages,
    gains_of_regions,
    invert_regions,
    predict_regions,
)
from skyfacet.state.chunks.sources import ChunkSource
from skyfacet.store import Store
from skyfacet.system import allocator
from skyfacet.transform import Workspace
from skyfacet.transform.direct import add_sources, blanks
from skyfacet.transform.sub_bands import SubBandUnit

T = TypeVar("T")


@dataclass(frozen=True, kw_only=True)
class _AnyUnit:
    job: Job
    store: Store
    check: Callable[[], None]  # raises once the unit is no longer wanted
    cache: dict[str, Any]  # shared by the job's units in this process

    def cached(self, make: Callable[[Job, Store], T]) -> T:
        """Return `make(job, store)`, which is kept until the process works for another job."""
        if (name := make.__qualname__) not in self.cache:
            self.cache[name] = make(self.job, self.store)
        value: T = self.cache[name]
        return value


@dataclass(frozen=True, kw_only=True)
class RewriteUnit(_AnyUnit):
    """One work unit of a `Rewrite` operation."""

    index: int
    source: ChunkSource
    threads: Executor  # for reading and writing


@dataclass(frozen=True, kw_only=True)
class Unit(_AnyUnit):
    """One work unit of a `Reduce` operation. Its chunks always come in one order."""

    chunks: Iterator[Chunk]  # as they are stored. Each can be taken only once
    samplings: list[Sampling]  # their coordinates, which are known before any is read
    workspace: Workspace
    model_images: ModelImages | None = None  # if the operation has a model
    band_edges: tuple[float, ...] = ()  # Hz, of the sub-bands that are gridded apart
    bundles: Sequence[int] = ()
    """The bundle of each chunk, as in `planning.bundles`. Without any, each chunk is alone."""
    index: int = 0  # among its plan's units

    def with_model(self) -> Iterator[tuple[Chunk, Visibilities]]:
        """Yield each chunk with the model's predicted [row, channel] visibilities, in Jy."""
        job = self.job
        assert self.model_images
        if gains := self.cached(gains_of_regions):
            means = self.samplings, self.model_images, self.check, job.new_model_array
            for predicted in predict_regions(job, gains, self._degridder, *means):
                yield next(self.chunks), predicted
            return
        if job.only_listed:
            predictions = blanks([each.shape for each in self.samplings], job.new_model_array)
        else:
            images = self.model_images(self._degridder.model_subgrids)
            predictions = self._degridder.predict(images, job.new_model_array)
        for predicted, chunk in zip(predictions, self.chunks, strict=True):
            if job.listed:
                sky = job.listed, job.observation.pointing, job.layout.image.pixel
                add_sources(predicted, chunk.sampling, *sky, self.check)
            yield chunk, predicted

    def invert(self, chunks: Iterable[Chunk]) -> Gridding:
        """Grid the unit's chunks, which may have been given other values and weights."""
        if gains := self.cached(gains_of_regions):
            return invert_regions(self.job, gains, self._transform, chunks)
        images = self._transform.invert(chunks)
        layout, subgrids, tally = self.job.layout, self._transform.subgrids, self._transform.tally
        return Gridding(layout, tally, subgrids, images)

    @property
    def _degridder(self) -> transform.Unit:
        whole = self._transform
        degridder = whole.model if isinstance(whole, SubBandUnit) else whole
        assert degridder
        return degridder

    @cached_property
    def _transform(self) -> transform.Unit | SubBandUnit:
        job, has_model = self.job, self.model_images is not None
        if job.only_listed and not self.cached(gains_of_regions):
            has_model = False
        common = self.workspace, job.sample_bytes, self.check, job.terms, job.model_bytes
        direction: Literal["both", "invert"] = "both" if has_model else "invert"
        unit = (
            SubBandUnit(job.layout, self.samplings, self.band_edges, has_model, *common)
            if self.band_edges
            else transform.Unit(job.layout, self.samplings, direction, *common)
        )
        if job.model_bytes and unit.store_bytes > job.sample_bytes:
            allocator.return_memory()  # the heap may still hold an earlier unit's model
        return unit
