"""How a gridder's memory is shared out: what limits a work unit, and what each one is left with.

A gridder holds the unit that it works on, and the results of earlier ones until they are pulled. A
unit holds its rows, its subgrid images, those of the model, its sums for gains, and samples that
wait for the towers. A broad unit has large images and few rows, and a dense one the reverse. So
the limit is on their total, and each unit's samples take what the rest leaves.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.neighbourhoods import VAST_IMAGE
from skyfacet.planning import costs, memory
from skyfacet.planning.boxes import SLAB, Floats, UvBoundingBoxes
from skyfacet.planning.costs import CostModel
from skyfacet.planning.estimates import trial_image_bytes
from skyfacet.planning.groups import ChunkGroups
from skyfacet.planning.memory import MIB
from skyfacet.planning.request import PlanOptions, WorkerResources
from skyfacet.transform.layout import Faceting, Layout

# Shares of what a gridder has to work in.
_IMAGE_SHARE, _VAST_IMAGE_SHARE = 0.12, 0.4
_SAMPLE_SHARE = 0.25  # that neither rows and their sums nor a second unit's result may take

_MIN_SAMPLE_BYTES = 8 * MIB
# Memory for samples must be faulted in anew in each pass. A short one gets this much, and a long
# one as much as takes this share of its time.
_SHORT_PASS_SAMPLE_BYTES = 256 * MIB
_FAULTING_SHARE = 0.04
_LARGEST = 256  # chunks by each measure, which a layout is tried on
_USUAL_LAYOUT = 48, 73  # tiles across a subgrid, and slabs in a plane


class UnitNeeds(NamedTuple):
    """Upper bounds on what each of some units holds, in bytes."""

    images: Floats  # of all its sub-bands
    terms: Floats  # for gains
    rows: Floats
    model: Floats  # images, which are kept from one batch of samples to the next
    samples: Floats  # the least. Room for all of them may be less than for the model's images
    more_samples: Floats  # what that takes beyond the least of any unit

    def total(self, least_result: float) -> Floats:
        """Add them up, where the outbox keeps `least_result` for a unit even if it needs less."""
        result = np.maximum(self.images + self.terms, least_result)
        return result + self.model + self.more_samples + self.rows


@dataclass(frozen=True)
class UnitLimits:
    """The most that one unit may take on some layout, in bytes.

    Attributes:
        needs: Gives what some units take on it.
        costs: What units cost on it, with as much memory for samples as they will usually have.
        images: For its subgrid images.
        terms: For its sums for gains.
        rows: For its rows' coordinates.
        waiting: What is kept besides, for results that wait to be pulled.
        total: For all but its samples.
        excess: The least that a gridder needs, over what it has.
    """

    needs: Callable[[UvBoundingBoxes], UnitNeeds]
    costs: CostModel
    images: float
    terms: float
    rows: float
    waiting: float
    total: float
    excess: float

    def overrun(self, units: UvBoundingBoxes) -> Floats:
        """Return how many times too large each unit is, by the limit that it comes nearest to."""
        needs = self.needs(units)
        parts = needs.images / self.images, needs.terms / self.terms, needs.rows / self.rows
        return np.max([*parts, needs.total(self.waiting) / self.total], axis=0)


class GridderFigures(NamedTuple):
    """A plan's figures for its gridders, under the names that `Plan` has for them."""

    sample_bytes: int
    more_sample_bytes: NDArray[np.int64]
    model_bytes: NDArray[np.int64]
    unit_image_bytes: int
    outbox_bytes: int
    credit_bytes: int
    gridder_bytes: int


class GridderMemory:
    """The memory of a pass's gridders, for one choice of facets and kernel.

    Args:
        chunks: The boxes of `groups`.
        undivided: Those of the groups or bundles that no unit may part.
    """

    def __init__(
        self,
        faceting: Faceting,
        groups: ChunkGroups,
        chunks: UvBoundingBoxes,
        undivided: UvBoundingBoxes,
        resources: WorkerResources,
        options: PlanOptions,
    ) -> None:
        duties, largest = options.duties, groups.largest
        self._refining = duties.refining
        # A pass that images too is taken to cost twice its plan, but sums the list only once.
        self._summing = duties.summed * costs.SUMMED_VISIBILITY / (1 + duties.imaging)
        self._hosts = min(faceting.facet_count, resources.facet_workers)
        self.planes = planes = duties.unit_planes(groups.footprints)
        self._model_terms = duties.subtracting * duties.terms
        self._largest = _largest_of(faceting, undivided)
        self._fixed = memory.PROCESS_BYTES + memory.IO_BYTES + options.source_bytes
        self._fixed += memory.duty_bytes(faceting, largest, duties)
        self.room = max(memory.SLACK * resources.gridder_memory - self._fixed, 16 * MIB)

        self._row_terms = max((each.term_bytes(largest) for each in duties.needs), default=0)
        with_terms = [each for each in duties.needs if each.term_bytes(largest)]
        self._most_terms, self._facets_terms = (
            max((each.term_bytes_for_one_facet(facets) for each in with_terms), default=0)
            for facets in (1, faceting.facet_count)
        )
        # With few channels, a row's coordinates take more memory than its samples.
        self._row_copies = 1 + memory.GEOMETRY_SHARE * (planes.geometries - 1)
        self._held = memory.HELD_BYTES * bool(duties.directions)
        self._image_sets = duties.regions if duties.imaging else 1
        rows = self._row_bytes(chunks).sum()
        samples = costs.STEP_BYTES * chunks.steps.sum() + costs.POINT_BYTES * chunks.points.sum()
        self._row_share = float(np.clip(1.5 * rows / (rows + planes.stores * samples), 0.25, 0.9))
        of_chunk = float(memory.chunk_sample_bytes(chunks, largest.samples).max())
        of_chunk = min(of_chunk, groups.sample_bytes)
        self._min_samples = planes.stores * max(_MIN_SAMPLE_BYTES, of_chunk)
        self._max_samples = max(
            _SHORT_PASS_SAMPLE_BYTES * planes.stores,
            self._min_samples,
            _FAULTING_SHARE * costs.least_seconds(chunks) / resources.gridders / costs.FRESH_BYTE,
        )
        self._least_samples = float(self._with_joined(self._min_samples))

    def needs(self, layout: Layout, units: UvBoundingBoxes) -> UnitNeeds:
        each = memory.image_bytes(layout, units)
        batch = self.planes.stores * memory.batch_bytes(units) * (units.chunks > 1)
        more = (self._with_joined(batch) - self._least_samples).clip(0)
        is_one_batch = more <= self._model_terms * each
        return UnitNeeds(
            images=each * units.sub_bands * self._image_sets,
            terms=np.minimum(units.rows * float(self._row_terms), self._most_terms),
            rows=self._row_bytes(units),
            model=self._model_terms * each * ~is_one_batch,
            samples=np.maximum(batch * is_one_batch, self._min_samples),
            more_samples=more * is_one_batch,
        )

    def limits(self, layout: Layout) -> UnitLimits:
        """Find the limits of a unit, which leave room for any group or bundle by itself."""
        lone, waiting = self.needs(layout, self._largest), self._waiting_bytes
        images, least_rows = max(waiting, lone.images.max()), max(lone.rows.max(), self.room / 32)
        least = max(lone.total(waiting).max(), waiting + least_rows)
        free = self.room - waiting - self._least_samples
        terms = max(lone.terms.max(), waiting)
        unused = free - self._scratch(layout, images, terms) - least
        if layout.image.size >= VAST_IMAGE and self._model_terms:
            # Its outer chunks are so broad that each would otherwise be a unit by itself.
            in_messages = (
                memory.MESSAGE_COPIES * (layout.padded_quanta / layout.covered_quanta) ** 2
            )
            affordable = images + unused / 2 / (1 + in_messages)  # as `lone` is only a sample
            images = max(images, min(_VAST_IMAGE_SHARE * self.room, affordable))
        free = max(free - self._scratch(layout, images, terms), least)

        # What a unit with the largest images would leave, or half of all if that is more.
        usual = images * (1 + self._model_terms / self.planes.of_chunk)
        rest = max(free - min(usual, free / 2) - least_rows, 0)
        rest -= float(self._with_joined(rest)) - rest
        samples = min((1 - self._row_share) * rest, self._max_samples - self._min_samples)
        if self._facets_terms <= terms:  # so messages do not grow with them
            share = self._row_terms / (self._row_terms + self._row_copies * memory.ROW_BYTES)
            terms = max(terms, (1 - _SAMPLE_SHARE) * share * free)
        return UnitLimits(
            partial(self.needs, layout),
            self.cost_model(layout, self._min_samples + samples),
            images,
            terms,
            rows=least_rows + rest - samples,
            waiting=waiting,
            total=free,
            excess=1 - unused / self.room,
        )

    def figures(self, layout: Layout, units: UvBoundingBoxes) -> GridderFigures:
        """Share out the memory for these units, which may be more than a gridder has."""
        needs = self.needs(layout, units)
        result = math.ceil((needs.images + needs.terms).max())
        credit = self._credit(layout, needs.images.max(), needs.terms.max())
        free = self.room - self._scratch(layout, needs.images.max(), needs.terms.max())

        # A gridder is given its next unit in good time only if two results can wait.
        enough = max(min(_SAMPLE_SHARE * free, self._max_samples), self._least_samples)
        left = free - needs.total(result).max() - enough
        waiting = int(np.clip(left, min(self._waiting_bytes, result), result))

        passes = needs._replace(terms=0 * needs.terms), needs  # that only image, and that solve
        held = np.array([each.total(waiting) for each in passes]) - needs.more_samples
        spare = (free - waiting - held).clip(0)
        spare = (2 * spare - self._with_joined(spare)).clip(self._min_samples, self._max_samples)
        wanted = self.planes.stores * self.cost_model(layout, spare.max()).wanted_bytes(units).max()
        samples = np.maximum(spare.clip(max=1.5 * wanted + self._min_samples), needs.samples)
        working, outbox = (held + self._with_joined(samples)).max() - result, result + waiting
        if waiting == result:
            outbox = int(np.clip(free - working, outbox, 4 * result))
        more = (samples - samples.min()).T.astype(np.int64)
        return GridderFigures(
            sample_bytes=int(samples.min()),
            more_sample_bytes=more if more.any() else more[:0],
            model_bytes=needs.model.astype(np.int64)[: len(units) * bool(self._model_terms)],
            unit_image_bytes=result,
            outbox_bytes=outbox,
            credit_bytes=credit,
            gridder_bytes=int(self._fixed + self.room - free + working + outbox),
        )

    def cost_model(self, layout: Layout, sample_bytes: Floats | float) -> CostModel:
        planes, gains = self.planes, self._refining * costs.CHAIN_VISIBILITY
        means = sample_bytes / planes.stores, self._hosts
        return CostModel(layout, *means, gains / planes.sets + self._summing, planes.sets)

    @property
    def _waiting_bytes(self) -> float:
        return min(_IMAGE_SHARE * self.room, 512 * MIB)

    def _row_bytes(self, units: UvBoundingBoxes) -> Floats:
        return self._row_copies * memory.row_bytes(units) + float(self._held) * units.visibilities

    def _with_joined(self, samples: Floats | float) -> Floats:
        """Add the chunks that wait for their rows' other channels to some bytes of samples."""
        planes = self.planes
        return samples + memory.joined_bytes(samples / (planes.terms if planes.of_unit == 1 else 1))

    def _credit(self, layout: Layout, images: float, terms: float) -> int:
        return memory.credit_bytes(layout, images, min(terms, self._facets_terms))

    def _scratch(self, layout: Layout, images: float, terms: float) -> int:
        """Return the bytes for towers, and for the messages of a unit with such a result."""
        credit = self._credit(layout, images, terms)
        return memory.tower_bytes(layout) + memory.overhead_bytes(credit)


def _largest_of(faceting: Faceting, boxes: UvBoundingBoxes) -> UvBoundingBoxes:
    """Pick the boxes that are likely to need the most memory, whatever the layout is."""
    area, images = boxes.chunk_area, trial_image_bytes(faceting, boxes, *_USUAL_LAYOUT)
    with_model = np.minimum(images, memory.batch_bytes(boxes)) * (boxes.chunks > 1)
    sizes = area, area * (boxes.spans[SLAB] + 8), images, images + 3 * with_model, boxes.rows
    chosen = [np.flatnonzero(each >= _least_of_largest(each))[:_LARGEST] for each in sizes]
    return boxes.take(np.unique(np.concatenate([*chosen, [each.argmax() for each in sizes]])))


def _least_of_largest(sizes: NDArray[np.floating]) -> float:
    return float(np.partition(sizes, place := max(len(sizes) - _LARGEST, 0))[place])
