"""A work unit on a gridder, with the chunks and the transform that an operation uses."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from functools import cached_property, partial
from typing import Any, Literal, TypeVar

from numpy.typing import NDArray

from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.operations.base import (
    ContributionMessage,
    Gridding,
    Job,
    Reduce,
    SubgridImages,
    Visibilities,
)
from skyfacet.planning.shards import WHOLE_FACET, Holding
from skyfacet.scheduler.messages import MissedHosts
from skyfacet.store import Store
from skyfacet.transform import Unit, Workspace, cut_contributions
from skyfacet.transform.direct import add_sources
from skyfacet.transform.sub_bands import SubBandUnit
from skyfacet.workers.model_reader import Hosts, ModelReader
from skyfacet.workers.peers import LARGEST_MESSAGE, MESSAGE_BYTES, PULLS

T = TypeVar("T")


@dataclass
class GridderUnit:
    """The gridder's implementation of `operations.base.Unit`."""

    job: Job
    chunks: Iterator[Chunk]
    samplings: list[Sampling]
    hosts: Hosts  # of the model's facets, if there is a model
    workspace: Workspace
    check: Callable[[], None]  # raises once the unit is no longer wanted
    store: Store
    cache: dict[str, Any]  # of the job
    bundles: Sequence[int] = ()
    awaiting_facets: float = 0.0  # seconds
    missed: MissedHosts = field(default_factory=dict)

    def cached(self, make: Callable[[Job, Store], T]) -> T:
        if (name := make.__qualname__) not in self.cache:
            self.cache[name] = make(self.job, self.store)
        value: T = self.cache[name]
        return value

    def with_model(self) -> Iterator[tuple[Chunk, Visibilities]]:
        whole = self._transform
        transform = whole.model if isinstance(whole, SubBandUnit) else whole
        assert transform
        model = ModelReader(self.job, self.hosts, transform.model_subgrids)
        predictions = transform.predict(model.images(), self.job.new_model_array)
        for predicted, chunk in zip(predictions, self.chunks, strict=True):
            self.awaiting_facets, self.missed = model.waited, model.missed
            sky = self.job.listed, self.job.observation.pointing, self.job.layout.image.pixel
            add_sources(predicted, chunk.sampling, *sky, self.check)
            yield chunk, predicted

    @cached_property
    def _transform(self) -> Unit | SubBandUnit:
        job, operation = self.job, self.job.operation
        assert isinstance(operation, Reduce)
        means = self.workspace, job.sample_bytes, self.check, job.terms
        if edges := operation.band_edges:
            return SubBandUnit(job.layout, self.samplings, edges, bool(self.hosts), *means)
        direction: Literal["both", "invert"] = "both" if self.hosts else "invert"
        return Unit(job.layout, self.samplings, direction, *means)

    def invert(self, chunks: Iterable[Chunk]) -> Gridding:
        images = self._transform.invert(chunks)
        layout, subgrids, tally = self.job.layout, self._transform.subgrids, self._transform.tally
        unit = SubgridImages(layout, subgrids, images, tally)
        message = max(MESSAGE_BYTES, min(self.job.facet_credit_bytes // PULLS, LARGEST_MESSAGE))
        cut = partial(extract_contributions, unit, images.__getitem__, message_bytes=message)
        size = sum(image.nbytes for image in images)
        for_a_facet = sum(map(layout.contribution_bytes, subgrids))
        return Gridding(cut, tally, size, for_a_facet, len(images), images=unit)


def extract_contributions(
    unit: SubgridImages,
    image: Callable[[int], NDArray[Any]],
    facets: Sequence[int],
    start: int,
    holding: Holding = WHOLE_FACET,
    message_bytes: int = MESSAGE_BYTES,
) -> ContributionMessage:
    """Cut about one message of contributions for these facets' shards.

    It leaves out the first `start` of the subgrids in their sub-bands. `image` gives the [y, x]
    image of the subgrid with some index.
    """
    own = [i for i, each in enumerate(unit.subgrids) if each.image_plane in holding.sub_bands]
    subgrids, contributions, size = [], [], 0
    for index in own[start:]:
        subgrids.append(unit.subgrids[index])
        contributions.append(cut_contributions(unit.layout, subgrids[-1], image(index), facets))
        if (size := size + contributions[-1].nbytes) >= message_bytes:
            break
    return ContributionMessage(
        subgrids, contributions, unit.tally, last=start + len(subgrids) == len(own)
    )
