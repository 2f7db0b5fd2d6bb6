"""A unit's transforms through gains that differ between the regions of the image.

Each region is one more predict or invert of the whole unit, whose samples are therefore all held.
"""

import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from skyfacet import transform
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.directions import direction_cosines
from skyfacet.data.sky import ImageGeometry
from skyfacet.data.solutions import SolutionAxes
from skyfacet.operations.base import Input, Job, Visibilities
from skyfacet.operations.contributions import Gridding
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.science.calibration.gains.regional import CACHE_BYTES, RegionalGains
from skyfacet.state.gains import open_uploaded_gains
from skyfacet.store import Store
from skyfacet.transform import Subgrid, regions
from skyfacet.transform.direct import add_sources
from skyfacet.transform.sub_bands import SubBandUnit

ModelImages = Callable[[list[Subgrid]], Iterator[NDArray[np.complex128]]]
"""A function that yields a model's [y, x] image in each of some subgrids, in their order."""

_TABLE_COPIES = 6  # of one direction's values, while they are loaded and converted
_SAMPLE_BYTES = 64  # for each feed and part, while one chunk's factors are made


@dataclass(frozen=True)
class RegionalMemory(OperationMemory):
    """The memory for `RegionalGains`. The plan itself counts the samples that a unit holds."""

    SHARE_OF_ROOM = 0.2

    axes: SolutionAxes

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        one, scratch = (
            8 * math.prod(self.axes.shape),
            _SAMPLE_BYTES * math.prod(self.axes.shape[3:]),
        )
        tables = min(CACHE_BYTES, 8 * self.axes.size) + _TABLE_COPIES * one
        return tables + scratch // 2 * chunk.samples

    def part_in_refusal(self) -> tuple[str, str]:
        return f"gains for {len(self.axes.directions)} directions", "fewer of those"


def regional_gains(gains: Input | None, job: Job, store: Store) -> RegionalGains | None:
    """Open the gains that an input names, if they were uploaded."""
    upload = gains.read(store).image if gains and job.layout.directions else None
    if not upload:
        return None
    corrects = "visibilities" not in job.operation.makes
    divisors = regions.regions_near(job.layout.image, job.layout.directions) if corrects else []
    return open_uploaded_gains(store, upload, divisors)


def gains_of_regions(job: Job, store: Store) -> RegionalGains | None:
    """Open those through which a job's units are transformed, if there are any."""
    return regional_gains(job.operation.regional, job, store)


def predict_regions(
    job: Job,
    gains: RegionalGains,
    unit: transform.Unit,
    samplings: Sequence[Sampling],
    model_images: ModelImages,
    check: Callable[[], None],
    allocate: Callable[[tuple[int, int]], Visibilities],
) -> Iterator[Visibilities]:
    """Yield each chunk's sum over the regions of F M, with the model's listed sources."""
    totals = [np.zeros(each.shape, complex) for each in samplings]
    for region in regions.regions_in_image(job.layout):
        images = model_images([replace(each, region=region) for each in unit.model_subgrids])
        predicted = unit.predict(images, job.new_model_array)
        for values, total, sampling in zip(predicted, totals, samplings, strict=True):
            total += values * gains.factors(region, sampling)

    pointing = job.observation.pointing
    east, north = np.reshape([each.direction for each in job.listed], (-1, 2)).T
    owners = regions.nearest(
        job.layout.directions, direction_cosines(east, north, pointing.direction)[:2].T
    )
    for region in np.unique(owners).tolist():
        own = [job.listed[each] for each in np.flatnonzero(owners == region)]
        for total, sampling in zip(totals, samplings, strict=True):
            values = np.zeros_like(total)
            add_sources(values, sampling, own, pointing, job.layout.image.pixel, check)
            total += values * gains.factors(region, sampling)
    while totals:
        out = allocate(totals[0].shape)
        out[:] = totals.pop(0)
        yield out


def invert_regions(
    job: Job, gains: RegionalGains, unit: transform.Unit | SubBandUnit, chunks: Iterable[Chunk]
) -> Gridding:
    """Grid the chunks once for each region, divided by its F."""
    held = [
        replace(e, visibilities=e.visibilities.copy(), weights=e.weights.copy()) for e in chunks
    ]
    subgrids, images = list[Subgrid](), list[NDArray[np.complex128]]()
    for region in regions.regions_in_image(job.layout):
        images += unit.invert(_divided(e, gains.factors(region, e.sampling)) for e in held)
        subgrids += (replace(each, region=region) for each in unit.subgrids)
    return Gridding(job.layout, unit.tally, subgrids, images)


def _divided(chunk: Chunk, factors: NDArray[np.complex128]) -> Chunk:
    inverses = (1 if chunk.factors is None else chunk.factors[:, None]) / factors
    if inverses.shape[1] == 1:
        return replace(chunk, factors=inverses[:, 0])
    with np.errstate(invalid="ignore", over="ignore"):  # a flagged sample need not be finite
        values = (chunk.visibilities * inverses).astype(chunk.visibilities.dtype)
    return replace(chunk, visibilities=values, factors=None)
