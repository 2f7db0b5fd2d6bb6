"""Choose the cheapest layout that fits in memory, and cut the observation into units for it."""

import math
from collections.abc import Iterator
from dataclasses import fields, replace
from functools import cache, partial
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.planning import costs, memory
from skyfacet.planning.boxes import Boxes, chunk_boxes
from skyfacet.planning.lattice import SUPPORTS, candidate_lattices, with_support
from skyfacet.planning.memory import MIB
from skyfacet.planning.plan import Plan
from skyfacet.planning.request import Duties, Options, Resources
from skyfacet.planning.sheaves import Sheaves
from skyfacet.planning.units import Cutter, Partition
from skyfacet.transform._native import TILE
from skyfacet.transform.layout import Lattice, Layout

_SUBGRID_TILES = (8, 16, 24, 32, 40, 48, 64)
_PLANE_SLABS = (9, 17, 33, 49, 73, 97, 145, 257)
_TRIAL_CHUNKS = 10_000
_VAST = 200_000

# Shares of what a gridder has to work in.
_TOWER_SHARE = 0.3
_IMAGE_SHARE = 0.12


def make_plan(
    image: ImageGeometry,
    footprints: NDArray[np.void],
    resources: Resources,
    options: Options = Options(),  # noqa: B008 (frozen)
) -> Plan:
    """The plan for a pass, in either direction, over chunks with these footprints."""
    if not len(footprints):
        raise BadInputError("There are no visibilities: give at least one chunk.")
    sheaves = Sheaves.tie(footprints)
    fit = partial(_nearest_fit, image, sheaves.footprints, _visibilities(footprints), options)
    plan = fit(resources)
    if _excess(plan, resources) <= 1:
        units = sheaves.untie(Partition(plan.chunks, np.diff(plan.edges)))
        return replace(plan, chunks=units.order, edges=units.edges)
    # A plan grows with the room that it has, so find caps that the next plan really fits.
    enough = resources
    while _excess(plan, enough) > 1:
        enough = replace(
            enough,
            gridder_memory=_cap_for(plan.gridder_bytes, enough.gridder_memory),
            facet_memory=_cap_for(plan.facet_worker_bytes, enough.facet_memory),
        )
        plan = fit(enough)
    raise _too_large(image, resources, enough, options.duties)


def _nearest_fit(
    image: ImageGeometry,
    footprints: NDArray[np.void],
    visibilities: int,
    options: Options,
    resources: Resources,
) -> Plan:
    """Make the facets smaller until the plan fits, or until that stops helping."""
    best: Plan | None = None
    for lattice in candidate_lattices(image, resources, options):
        plan = _plan_on(lattice, footprints, visibilities, options, resources)
        if _excess(plan, resources) <= 1:
            return plan
        if best and _excess(plan, resources) > 0.98 * _excess(best, resources):
            break
        best = plan
    assert best
    return best


def _plan_on(
    lattice: Lattice,
    footprints: NDArray[np.void],
    visibilities: int,
    options: Options,
    resources: Resources,
) -> Plan:
    """Layout and units depend on each other, so guess one, cut the other, and choose again."""

    @cache
    def search(support: int) -> _Search:
        kind = with_support(lattice, support, options.accuracy)
        return _Search(kind, footprints, resources, options)

    whole, guess = Partition.whole(len(footprints)), search(SUPPORTS[-1]).guess()
    units = search(guess.support).cut(guess, whole)
    _, layout = min((search(support).best(units) for support in SUPPORTS), key=itemgetter(0))
    if len(footprints) > _VAST:  # cutting it afresh would take too long
        units = search(layout.support).cut(layout, units)
    elif layout != guess:
        units = search(layout.support).cut(layout, whole)
    return search(layout.support).plan(layout, units, visibilities)


class _Search:
    def __init__(
        self,
        lattice: Lattice,
        footprints: NDArray[np.void],
        resources: Resources,
        options: Options,
    ) -> None:
        self._lattice, self._resources, self._subgrids = lattice, resources, options.subgrids
        self._chunks = chunk_boxes(lattice, footprints)
        self._facets_each = math.ceil(lattice.facet_count / resources.facet_workers)
        self._duties = options.duties
        self._fixed = memory.PROCESS_BYTES + memory.IO_BYTES
        self._fixed += memory.duty_bytes(lattice.image, self._chunks, self._duties)
        self._terms = memory.term_bytes(footprints, self._duties)
        self._fixed += memory.calibration_bytes(self._chunks, self._duties, self._terms)
        self._room = max(memory.SLACK * resources.gridder_memory - self._fixed, 16 * MIB)

    def guess(self) -> Layout:
        """The layout that would be best if every chunk were a unit."""
        return self._best(self._chunks.thinned(_TRIAL_CHUNKS))[1]

    def cut(self, layout: Layout, start: Partition) -> Partition:
        return self._cutter(layout).cut(start)

    def best(self, units: Partition) -> tuple[float, Layout]:
        return self._best(units.boxes(self._chunks))

    def plan(self, layout: Layout, units: Partition, visibilities: int) -> Plan:
        boxes = units.boxes(self._chunks)
        each, terms = memory.image_bytes(layout, boxes), boxes.rows * float(self._terms)
        images = math.ceil((each + terms).max())
        credit = memory.credit_bytes(layout, each.max(), terms.max())
        facet_credit = memory.facet_credit_bytes(credit, self._resources.facet_memory)
        overhead = memory.facet_overhead_bytes(layout, facet_credit, self._resources.gridders)
        overhead += self._duties.subtracting * memory.overhead_bytes(credit)  # it serves, too
        overhead += memory.solver_bytes(self._duties)
        slots, folds = self._slots_and_folds(layout, boxes, overhead)
        working = memory.tower_bytes(layout) + memory.overhead_bytes(credit)
        sample_bytes = int(memory.track_bytes(boxes).max())
        working += sample_bytes
        outbox = int(np.clip(self._room - working, 2 * images, 4 * images))
        facet = memory.facet_bytes(layout, slots, self._duties)
        return Plan(
            layout=layout,
            slots=slots,
            visibilities=visibilities,
            fold_seconds=folds * costs.fold_seconds(layout),
            exchange_bytes=int(costs.exchange_bytes(layout, boxes)),
            sample_bytes=sample_bytes,
            unit_image_bytes=images,
            outbox_bytes=outbox,
            credit_bytes=credit,
            facet_credit_bytes=facet_credit,
            facet_bytes=facet,
            overhead_bytes=overhead,
            gridder_bytes=int(self._fixed + working + outbox),
            facet_worker_bytes=memory.PROCESS_BYTES + overhead + self._facets_each * facet,
            chunks=units.order,
            edges=units.edges,
            costs=costs.unit_seconds(layout, boxes),
            sizes=boxes.visibilities.astype(np.int64),
        )

    def _layouts(self) -> Iterator[Layout]:
        """Each width of subgrid with each thickness of plane."""
        shared = {f.name: getattr(self._lattice, f.name) for f in fields(Lattice)}
        u, v, slab = self._chunks.low.min(axis=1).tolist()
        high = tuple(self._chunks.high.max(axis=1).tolist())
        slabs = high[2] - slab + 1
        widths: tuple[int, ...] = _SUBGRID_TILES
        if self._subgrids is not None:
            side = _side_of(self._subgrids)
            widths = (math.ceil(self._lattice.cells / side / TILE),)
        for planes in sorted({math.ceil(slabs / thickness) for thickness in _PLANE_SLABS}):
            for tiles in widths:
                yield Layout(
                    **shared,
                    low=(u, v, slab),
                    high=high,
                    plane_slabs=math.ceil(slabs / planes),
                    subgrid_tiles=tiles,
                )

    def _best(self, units: Boxes) -> tuple[float, Layout]:
        """The cheapest layout for these units, with its core-seconds,
        among those that fit or come nearest to fitting."""
        widest, trial = _widest(self._chunks, 64), units.thinned(300)

        def rank(layout: Layout) -> tuple[float, float]:
            lone_chunk = memory.image_bytes(layout, widest).max() / (2 * _IMAGE_SHARE * self._room)
            seconds = costs.tower_seconds(layout, trial).mean() * len(units)
            seconds += costs.sample_seconds(layout, units).sum()
            seconds += self._slots_and_folds(layout, units)[1] * costs.fold_seconds(layout)
            gridders = min(len(units), self._resources.gridders)
            scratch = memory.tower_bytes(layout)
            seconds += gridders * scratch * costs.FRESH_BYTE
            excess = scratch / min(_TOWER_SHARE * self._room, memory.MAX_SCRATCH)
            return max(1, excess, lone_chunk), seconds

        ranked = ((rank(layout), layout) for layout in self._layouts())
        (_, seconds), best = min(ranked, key=itemgetter(0))
        return seconds, best

    def _cutter(self, layout: Layout) -> Cutter:
        # Units must leave room for the images of the largest chunk, which cannot be divided.
        lone_chunk = memory.image_bytes(layout, _widest(self._chunks, 4096)).max()
        lone_chunk += float(self._chunks.rows.max()) * self._terms
        images = max(min(_IMAGE_SHARE * self._room, 512 * MIB), lone_chunk)
        credit = memory.credit_bytes(layout, images, images if self._terms else 0)
        overhead = memory.overhead_bytes(credit)
        tracks = self._room - memory.tower_bytes(layout) - overhead - 2 * images
        tracks = max(tracks, self._room / 16)
        return Cutter(layout, self._chunks, self._resources.gridders, tracks, images, self._terms)

    def _slots_and_folds(
        self, layout: Layout, units: Boxes, overhead: int = 0
    ) -> tuple[int, float]:
        """How many spectra a facet should hold, and how many folds that comes to."""
        first, last = costs.plane_range(layout, units)
        order = np.argsort(first + last, kind="stable")
        if layout.plane_count <= 2:
            first, last = np.zeros_like(first), np.full_like(last, layout.plane_count - 1)
        in_flight = min(len(order), 2 * self._resources.gridders - 1)
        highest = np.maximum.accumulate(last[order])[in_flight - 1 :]
        lowest = np.minimum.accumulate(first[order][::-1])[::-1][: len(highest)]
        wanted = int((highest - lowest).max()) + 1 if len(order) > 1 else 1

        # Leave a quarter of the room, for other runs and for the facets of a worker that is lost.
        spare = memory.SLACK * self._resources.facet_memory - memory.PROCESS_BYTES
        bare, one = (memory.facet_bytes(layout, slots, self._duties) for slots in (0, 1))
        each = min(0.75 * spare, spare - overhead) / self._facets_each - bare
        useful = min(layout.plane_count, wanted + wanted // 2)  # units do not end in order
        slots = int(np.clip(each // (one - bare), 1, useful))
        visits = float((last - first + 1).sum())
        missed = max(0, 1 - slots / wanted)
        return slots, min(visits, layout.plane_count + missed * visits)


def _side_of(subgrids: int) -> int:
    side = math.isqrt(max(subgrids, 1))
    if side**2 != subgrids:
        raise BadInputError(
            f"The number of subgrids must be a square: use {side**2} or {(side + 1) ** 2}."
        )
    return side


def _visibilities(footprints: NDArray[np.void]) -> int:
    return int(np.multiply(footprints["rows"], footprints["channels"], dtype=np.int64).sum())


def _widest(boxes: Boxes, count: int) -> Boxes:
    area = np.prod(boxes.high[:2] - boxes.low[:2] + 1, axis=0, dtype=np.float32)
    return boxes.take(np.flatnonzero(area >= np.sort(area)[-count:][0])[: 4 * count])


def _excess(plan: Plan, resources: Resources) -> float:
    worst = max(
        plan.gridder_bytes / resources.gridder_memory,
        plan.facet_worker_bytes / resources.facet_memory,
    )
    return worst / memory.SLACK


def _cap_for(peak: int, cap: int) -> int:
    """The same cap if the peak fits it, or else whole mebibytes with some room to spare."""
    return cap if peak <= memory.SLACK * cap else math.ceil(1.05 * peak / memory.SLACK / MIB) * MIB


def _too_large(
    image: ImageGeometry, given: Resources, enough: Resources, duties: Duties
) -> BadInputError:
    raises = [
        f"each {worker} at least {needs // MIB:,} MiB instead of {has // MIB:,}"
        for worker, has, needs in (
            ("gridder", given.gridder_memory, enough.gridder_memory),
            ("facet worker", given.facet_memory, enough.facet_memory),
        )
        if needs > has
    ]
    more_nodes = "add nodes, " if enough.gridder_memory == given.gridder_memory else ""
    what, less = f"An image of {image.size:,} pixels", "a smaller image"
    if intervals := duties.solving:
        gigabytes = len(intervals) * duties.interval_bytes / 1e9
        what += f", with {gigabytes:,.1f} GB of sums for {len(intervals):,} intervals of gains,"
        less = f"fewer intervals or {less}"
    return BadInputError(
        f"{what} is too large for the memory of this cluster: "
        f"give {' and '.join(raises)}, {more_nodes}or ask for {less}."
    )
