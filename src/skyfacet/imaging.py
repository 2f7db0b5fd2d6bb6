"""Invert and predict in one process: the cluster's steps, with function calls for its messages."""

import math
import warnings
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import ArrayLike, NDArray

from skyfacet.data import chunks, ordering
from skyfacet.data.amplitudes import Amplitudes
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.planning import Plan, PlanOptions, WorkerResources, make_plan
from skyfacet.planning.cancelling import KernelChoice, Probes
from skyfacet.planning.faceting import FINE_KERNELS, accuracy_on_offer
from skyfacet.planning.strays import trim_outlier_rows
from skyfacet.science.amplitudes import (
    amplitudes_of,
    image_error,
    peak_and_squares,
    size_of_image,
    sums_of_prediction,
)
from skyfacet.transform import (
    FacetAccumulator,
    FacetModel,
    Unit,
    Workspace,
    cut_contributions,
    join_contributions,
)

DEFAULT_MEMORY = 8 * 2**30

_DEFAULTS = PlanOptions()
_SORTED_PIXELS = 1024  # a smaller image is done in one or two units, whatever the rows' order


def invert(
    uvw: ArrayLike,
    frequencies: ArrayLike,
    visibilities: ArrayLike,
    weights: ArrayLike | None,
    image: ImageGeometry,
    options: PlanOptions = _DEFAULTS,
    memory: int = DEFAULT_MEMORY,
    bounded: bool = True,
) -> NDArray[np.float32]:
    """Make a dirty image from visibilities, in this process.

    I[y, x] = sum W Re(V exp(-2 pi i (u l + v m + w (n - 1)))) / sum W, in Jy/beam.

    uvw is [row, 3] in metres, frequencies [channel] in Hz, visibilities [row, channel] in Jy, and
    weights [row, channel], [row, 1] or None. Samples off the grid are left out. `memory` bounds
    the bytes used, beside the arguments and the result.

    An image that is far fainter than its data is made again with a finer kernel, unless it need not
    be `bounded`. There is a warning if even the finest may miss the accuracy.
    """
    whole = _sampling(uvw, frequencies)
    weights = np.ones((whole.shape[0], 1)) if weights is None else weights
    data = Chunk(whole, np.asarray(visibilities, np.complex64), np.asarray(weights, np.float32))
    data.check()
    whole = replace(whole, weighted_rows=data.weighted_rows)
    pieces, footprints = _cut(whole, image, data)
    options = replace(options, duties=replace(options.duties, antialiasing=bounded))
    kernel = accuracy_on_offer(options.kernel_accuracy)
    plan = _plan(footprints, image, options, memory, kernel)
    out, weight = _invert(data, whole, pieces, plan)
    if not bounded:
        return out
    found = (amplitudes_of(each.chunk(data), image, data.visibilities.size) for each in pieces)
    amplitudes = sum(filter(None, found), Amplitudes())

    def error_of(pixels: NDArray[np.floating], plan: Plan, kernel: float) -> float:
        size = size_of_image([peak_and_squares(pixels[image.window])], image)
        return image_error(amplitudes, weight, plan.layout.kernel, kernel).relative_to(*size)

    if (error := error_of(out, plan, kernel)) <= options.accuracy:
        return out
    del out
    kernel = KernelChoice.of(options.accuracy, error / kernel).planned
    plan = _plan(footprints, image, options, memory, kernel)
    out, _ = _invert(data, whole, pieces, plan)
    _warn_if_missed(error_of(out, plan, kernel), options)
    return out


def _invert(
    data: Chunk, whole: Sampling, pieces: list["_ChunkSlices"], plan: Plan
) -> tuple[NDArray[np.float32], float]:
    """Return the image by one plan, and its sum of weights."""
    image = plan.layout.image
    layout, everyone = plan.layout, range(plan.layout.facet_count)
    facets = [FacetAccumulator(layout, facet, plan.slots) for facet in everyone]
    workspace = Workspace()

    def invert_unit(members: NDArray[np.uint32]) -> float:
        samplings = (pieces[i].sampling(whole) for i in members)
        unit = Unit(layout, samplings, "invert", workspace, plan.sample_bytes)
        images = unit.invert(pieces[i].chunk(data) for i in members)
        for subgrid, subgrid_image in zip(unit.subgrids, images, strict=True):
            contributions = cut_contributions(layout, subgrid, subgrid_image, everyone)
            for facet, contribution in zip(facets, contributions, strict=True):
                facet.add([subgrid], [contribution])
        return float(unit.tally.gridded_weight)

    weight = sum(invert_unit(plan.unit(index)) for index in range(plan.unit_count))
    if not weight:
        raise BadInputError("No sample with weight lies on the grid: use a finer pixel scale.")
    out = np.empty((image.size, image.size), np.float32)
    for facet in reversed(everyone):
        out[layout.facet_region(facet)] = facets.pop().finish(weight)
    return out, weight


def _warn_if_missed(error: float | None, options: PlanOptions) -> None:
    if error and error > options.accuracy:
        message = f"The result all but cancels, so its relative error may be {error:.0e}."
        warnings.warn(message, RuntimeWarning, stacklevel=3)


def predict(
    uvw: ArrayLike,
    frequencies: ArrayLike,
    model: NDArray[np.floating],
    pixel: float,
    options: PlanOptions = _DEFAULTS,
    memory: int = DEFAULT_MEMORY,
    bounded: bool = True,
) -> NDArray[np.complex64]:
    """Predict visibilities from a model image, in this process.

    V[row, channel] = sum I exp(2 pi i (u l + v m + w (n - 1))), for the model I[y, x] in Jy/pixel.
    uvw is [row, 3] in metres, frequencies are [channel] in Hz, and `pixel` is in radians.

    Samples off the grid are 0. A model that the baselines resolve out takes a finer kernel, unless
    it need not be `bounded`. If neither is, this is the adjoint of `invert` to within rounding.
    """
    if model.ndim != 2 or model.shape[0] != model.shape[1] or not np.isfinite(model).all():
        raise BadInputError("Give the model as a square array of finite pixels.")
    whole = _sampling(uvw, frequencies)
    whole.check()
    image = ImageGeometry(len(model), pixel)
    pieces, footprints = _cut(whole, image)
    probes = Probes.choose(
        image,
        [footprints],
        math.prod(whole.shape),
        lambda own: (pieces[i].sampling(whole) for i in own),
    )

    def by_kernel(accuracy: float) -> NDArray[np.complex64]:
        return _predict(model, whole, pieces, _plan(footprints, image, options, memory, accuracy))

    if not bounded:
        return by_kernel(options.accuracy)
    choice = probes.kernel_for(probes.sums(model, 0, 0), options.accuracy)
    assert choice.error
    for kernel in dict.fromkeys([min(choice.planned, options.kernel_accuracy), min(FINE_KERNELS)]):
        out = by_kernel(kernel)
        error = choice.error.times(kernel)
        reached = error.relative_to(sums_of_prediction(out), int(np.count_nonzero(out)))
        if reached <= options.accuracy:
            break
    _warn_if_missed(reached, options)
    return out


def _predict(
    model: NDArray[np.floating], whole: Sampling, pieces: list["_ChunkSlices"], plan: Plan
) -> NDArray[np.complex64]:
    layout = plan.layout
    facets = [
        FacetModel(layout, facet, model[layout.facet_region(facet)], plan.slots)
        for facet in range(layout.facet_count)
    ]
    out = np.empty(whole.shape, np.complex64)
    workspace = Workspace()

    def predict_unit(members: NDArray[np.uint32]) -> None:
        samplings = (pieces[i].sampling(whole) for i in members)
        unit = Unit(layout, samplings, "predict", workspace, plan.sample_bytes)
        images = (
            join_contributions(layout, subgrid, [facet.extract([subgrid])[0] for facet in facets])
            for subgrid in unit.subgrids
        )
        for member, visibilities in zip(members, unit.predict(images), strict=True):
            out[pieces[member].rows, pieces[member].channels] = visibilities

    for index in range(plan.unit_count):
        predict_unit(plan.unit(index))
    return out


@dataclass(frozen=True)
class _ChunkSlices:
    """The rows and channels of the caller's arrays that make up one chunk."""

    rows: NDArray[np.int64] | slice
    channels: slice

    def sampling(self, whole: Sampling) -> Sampling:
        return Sampling(
            whole.uvw[self.rows],
            whole.frequencies[self.channels],
            whole.rows[self.rows],
            weighted_rows=None if whole.weighted_rows is None else whole.weighted_rows[self.rows],
        )

    def chunk(self, data: Chunk) -> Chunk:
        weighted = self.channels if data.weights.shape[1] > 1 else slice(None)
        return Chunk(
            self.sampling(data.sampling),
            data.visibilities[self.rows, self.channels],
            data.weights[self.rows, weighted],
        )


def compact_chunks(whole: Chunk, image: ImageGeometry) -> tuple[list[Chunk], NDArray[np.void]]:
    """Cut samples into chunks that a pass over this image can take, each with its footprint."""
    pieces, footprints = _cut(whole.sampling, image, whole)
    return [each.chunk(whole) for each in pieces], footprints


def _sampling(uvw: ArrayLike, frequencies: ArrayLike) -> Sampling:
    uvw = np.atleast_1d(np.asarray(uvw, np.float64))
    return Sampling(uvw, np.atleast_1d(np.asarray(frequencies, np.float64)), np.arange(len(uvw)))


def _cut(
    whole: Sampling, image: ImageGeometry, data: Chunk | None = None
) -> tuple[list[_ChunkSlices], NDArray[np.void]]:
    """Cut the samples into chunks, and find their footprints."""
    blocks = ordering.channel_blocks(whole.frequencies)
    bands = [whole.frequencies[block] for block in blocks]
    sorts = image.size > _SORTED_PIXELS
    groups = list(_row_groups(whole, sorts, max(len(band) for band in bands)))
    footprints = np.concatenate([chunks.footprints(whole.uvw[rows], bands) for rows in groups])
    pieces = [_ChunkSlices(rows, block) for rows in groups for block in blocks]
    chunk = (lambda index: pieces[index].chunk(data)) if data else None
    return pieces, trim_outlier_rows(image, footprints, lambda i: pieces[i].sampling(whole), chunk)


def _plan(
    footprints: NDArray[np.void],
    image: ImageGeometry,
    options: PlanOptions,
    memory: int,
    accuracy: float,
) -> Plan:
    duties = replace(options.duties, finer_accuracy=min(accuracy, options.duties.finer_accuracy))
    resources = WorkerResources(1, 1, memory // 2, memory // 2)
    return make_plan(image, footprints, resources, replace(options, duties=duties))


def _row_groups(whole: Sampling, sorts: bool, channels: int) -> Iterator[NDArray[np.int64] | slice]:
    if sorts:
        return iter(ordering.group_rows(whole.uvw, whole.frequencies))
    return row_slices(len(whole.uvw), channels)


def row_slices(rows: int, channels: int) -> Iterator[slice]:
    """Cut rows, in the order that they have, into slices that are small enough to be chunks."""
    most = min(max(2**20 // channels, 1), ordering.MAX_CHUNK_ROWS)
    return (slice(first, first + most) for first in range(0, rows, most))
