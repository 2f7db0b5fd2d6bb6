"""Choose the cheapest layout that fits in memory, and cut the observation into units for it."""

import math
from collections.abc import Callable, Iterable, Iterator
from dataclasses import fields, replace
from functools import cache, partial
from operator import itemgetter

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.planning import costs, folding, memory, shapes
from skyfacet.planning.boxes import AXES, SLOPE, SUB_BAND, UvBoundingBoxes, chunk_boxes
from skyfacet.planning.bundles import NO_BUNDLES, bundles_of
from skyfacet.planning.envelopes import Envelope
from skyfacet.planning.faceting import (
    FINEST_ACCURACY,
    SUPPORTS,
    candidate_facetings,
    error_against_aliases,
    supports_within,
    with_error,
    with_support,
)
from skyfacet.planning.gridder_memory import GridderMemory
from skyfacet.planning.groups import MIN_GROUPS, ChunkGroups, curve_keys
from skyfacet.planning.memory import MIB
from skyfacet.planning.plan import Plan
from skyfacet.planning.request import (
    ExtraPassWork,
    PlanOptions,
    TooLittleMemoryError,
    WorkerResources,
)
from skyfacet.planning.units import UnitPartition, WorkUnitCutter
from skyfacet.transform._native import TILE
from skyfacet.transform.layout import Faceting, Layout
from skyfacet.transform.regions import most_regions

_SUBGRID_TILES = (8, 12, 16, 24, 32, 48, 64)
PLANE_SLABS = (9, 17, 33, 49, 73, 97, 145, 257)
_TRIAL_CHUNKS = 4000
_TRIAL_UNITS, _SWEPT_UNITS = 300, 10_000  # by which a layout's gridding is judged, and its folding
_MAX_CUTS = 3
_UNITS_AT_ONCE = 2  # for each gridder
# Times the rest of the pass. The estimate is up to several times too high.
_BEARABLE_REFOLDING, _MAX_REFOLDING = 0.25, 2
_REFOLDING_RISK = 4  # what it counts for in choosing a layout, since late units add much to it
_SLOW_FOLDING = 120  # seconds
_WORTH_RECUTTING = 0.98
_NEARLY_LEAST = 1.1  # times the least memory that any facets need
_SHORT_PASS_SECONDS = 10  # in which trying every layout would take longer than it could save

_TOWER_SHARE = 0.3  # of what a gridder has to work in
_READY_SCRATCH = 128 * MIB  # about half of it is, since a pass may follow close upon another

# Of the memory that a refusal advises. The whole table has broader chunks than a sample does:
# see journal/planning-on-workers.md.
_MARGIN, _SAMPLE_MARGIN = 1.05, 1.25

_NO_ROOM_FOR_SPARE = "The cluster lacks the memory for this plan."


class GridderMemoryError(TooLittleMemoryError):
    """A plan needs larger gridders than the cluster has."""


def make_plan(
    image: ImageGeometry,
    footprints: NDArray[np.void] | Iterable[NDArray[np.void]],
    resources: WorkerResources,
    options: PlanOptions = PlanOptions(),  # noqa: B008 (frozen)
) -> Plan:
    """Plan an invert or a predict: choose its layout, and cut the chunks into work units.

    Args:
        image: The image or model.
        footprints: [chunk] of `FOOTPRINT`, or its pages in order, which are not all held at once.
        resources: The workers, and the memory of each.
        options: The accuracy, and what else the pass must do.

    Raises:
        BadInputError: If it cannot fit in that memory. The message says how much would do.
    """
    pages = [footprints] if isinstance(footprints, np.ndarray) else footprints
    groups = ChunkGroups.merge(image, pages, resources, options.duties)
    return plan_groups(image, groups, resources, options)


def plan_groups(
    image: ImageGeometry,
    groups: ChunkGroups,
    resources: WorkerResources,
    options: PlanOptions,
    bundles: NDArray[np.uint32] = NO_BUNDLES,
    within: Envelope | None = None,
    advises: bool = True,
) -> Plan:
    """Do the rest of `make_plan`.

    Args:
        bundles: Those of the first groups. Each goes into one unit.
        within: One that no group exceeds, whose facets and kernel the plan then has.
        advises: Whether a refusal must say what gridders would do, which takes several more plans.
    """
    if not len(groups.chunks):
        raise BadInputError("There are no visibilities: give at least one chunk.")
    fit = partial(_nearest_fit, image, groups, bundles, options)
    if within:
        groups = replace(groups, sample_bytes=within.sample_bytes)
        duties = replace(options.duties, by_plane=within.plan.shards_per_facet > 1)
        alike = within.plan.layout, groups, bundles, resources, replace(options, duties=duties)
        plan = _LayoutSearch(*alike).plan_within(within)
    else:
        plan = fit(resources)
    fits, refolds = _memory_overrun(plan, resources) <= 1, _mostly_refolds(plan, resources)
    if options.is_spare and (refolds or not fits):
        raise BadInputError(_NO_ROOM_FOR_SPARE)
    if fits:
        if refolds and not options.may_refold and options.stands_for == 1:
            raise _refolding_error(plan, groups, options.duties, resources)
        sizes = np.add.reduceat(groups.sizes[plan.chunks], plan.edges[:-1], dtype=np.int64)
        return replace(plan, chunks=groups.chunks_of(plan.chunks), edges=np.r_[0, sizes.cumsum()])
    cuts_help = options.is_accepted or plan.gridder_bytes > memory.SLACK * resources.gridder_memory
    if cuts_help and not advises:  # smaller units make smaller messages, for facet workers too
        raise GridderMemoryError(_NO_ROOM_FOR_SPARE)
    # A plan grows with the room that it has, so find caps that the next plan really fits.
    enough, margin = resources, _SAMPLE_MARGIN if options.stands_for > 1 else _MARGIN
    while _memory_overrun(plan, enough) > 1:
        enough = replace(
            enough,
            gridder_memory=_cap_for(plan.gridder_bytes, enough.gridder_memory, margin),
            facet_memory=_cap_for(plan.facet_worker_bytes, enough.facet_memory),
        )
        plan = fit(enough)
    raise too_little_memory_error(image, resources, enough, options.duties)


def _mostly_refolds(plan: Plan, resources: WorkerResources) -> bool:
    """Return whether facets hold so few w-planes that the pass would mostly repeat their FFTs."""
    is_long = plan.fold_seconds >= _SLOW_FOLDING * _folding_threads(plan, resources)
    rest = plan.pass_seconds - plan.refold_seconds
    return is_long and plan.refold_seconds >= _MAX_REFOLDING * rest


def _refolding_error(
    plan: Plan, groups: ChunkGroups, duties: ExtraPassWork, given: WorkerResources
) -> TooLittleMemoryError:
    """Return the refusal of a plan that mostly refolds, with facet workers that would spare it."""
    layout, duties = plan.layout, replace(duties, by_plane=plan.shards_per_facet > 1)
    boxes = chunk_boxes(layout, groups.footprints, groups.sizes).merged(
        plan.chunks, plan.edges[:-1]
    )
    visits = folding.plane_visits(layout, boxes, _UNITS_AT_ONCE * given.gridders, by_planes=True)
    bearable = _BEARABLE_REFOLDING * (plan.pass_seconds / max(plan.refold_seconds, 1) - 1)
    bearable *= folding.refolds(visits, plan.slots)
    slots = next(
        n
        for n in range(plan.slots + 1, layout.plane_count + 1)
        if folding.refolds(visits, n) <= bearable
    )
    held = memory.facet_bytes(layout, slots, duties)
    held *= math.ceil(plan.shard_count / given.facet_workers)
    peak = max(held / memory.COMFORTABLE_SHARE, held + plan.overhead_bytes) + memory.PROCESS_BYTES
    cap = _cap_for(math.ceil(peak), 0)
    minutes = plan.fold_seconds / _folding_threads(plan, given) / 60
    return TooLittleMemoryError(
        f"Facet workers can hold only {plan.slots} of this image's w-planes, and would spend "
        f"{minutes:,.0f} minutes transforming the {layout.plane_count} again and again: give each "
        f"at least {cap // MIB:,} MiB instead of {given.facet_memory // MIB:,}, add nodes, or ask "
        "for a smaller image.",
        replace(given, facet_memory=cap),
    )


def _folding_threads(plan: Plan, resources: WorkerResources) -> int:
    hosts = min(resources.facet_workers, plan.shard_count)
    return hosts * min(memory.FOLD_THREADS, math.ceil(resources.gridders / resources.facet_workers))


def _nearest_fit(
    image: ImageGeometry,
    groups: ChunkGroups,
    bundles: NDArray[np.uint32],
    options: PlanOptions,
    resources: WorkerResources,
) -> Plan:
    """Return the plan that fits, or comes nearest, with a kernel against aliases if any fits.

    Without one, an image's bound on its error counts the aliases of the kernel that it has.
    """
    fit = partial(_with_smaller_facets, image, groups, bundles, options, resources)
    error = 0.0
    if options.duties.antialiasing and options.supports is None:
        error = error_against_aliases(groups.visibilities, options.kernel_accuracy)

    def is_accepted(plan: Plan) -> bool:
        is_slow = _mostly_refolds(plan, resources) and not options.may_refold
        return _memory_overrun(plan, resources) <= 1 and not (is_slow and options.stands_for == 1)

    plan = fit(error)
    return fit(0.0) if error and not is_accepted(plan) else plan


def _with_smaller_facets(
    image: ImageGeometry,
    groups: ChunkGroups,
    bundles: NDArray[np.uint32],
    options: PlanOptions,
    resources: WorkerResources,
    error: float,
) -> Plan:
    """Make the facets smaller until the plan fits, or until that stops helping.

    While some nodes have no facet, go on if facets would spend long on folding planes again.
    `error` is the `error_against_aliases`, or 0 for the usual kernel.
    """
    best: Plan | None = None

    def rank(plan: Plan) -> tuple[float, float]:
        seconds = plan.fold_seconds / _folding_threads(plan, resources)
        return max(_memory_overrun(plan, resources), 1), seconds

    for faceting, duties in _with_room_for_planes(image, resources, options):
        own = replace(options, duties=duties)
        plan = _plan_on(faceting, groups, bundles, own, resources, error)
        overrun, seconds = rank(plan)
        if best and (rank(plan) >= rank(best) or overrun > max(0.98 * rank(best)[0], 1)):
            break
        best, has_free_nodes = plan, (faceting.facets_per_axis + 1) ** 2 < resources.facet_workers
        takes_first = options.is_spare or options.stands_for > 1
        if overrun == 1 and (takes_first or not has_free_nodes or seconds <= _SLOW_FOLDING):
            break
        if _is_hurried(groups, options) and plan.gridder_bytes > resources.gridder_memory:
            break  # smaller facets do little for gridders
    assert best
    return best


def _is_hurried(groups: ChunkGroups, options: PlanOptions) -> bool:
    """Return whether a plan will seldom be used, and its table takes up to a minute to cut."""
    return options.is_spare and len(groups.sizes) > MIN_GROUPS


def _with_room_for_planes(
    image: ImageGeometry, resources: WorkerResources, options: PlanOptions
) -> list[tuple[Faceting, ExtraPassWork]]:
    """List the ways to cut facets, from the first whose sub-bands and terms fit comfortably.

    Each comes with the duties, which say whether its planes are shards of their own.
    """
    duties = options.duties
    ways = [
        replace(each, directions=duties.directions)
        for each in candidate_facetings(image, resources, options)
    ]
    found = [
        (each, replace(duties, by_plane=memory.is_worth_sharding(each, duties, resources)))
        for each in ways
        if each.facet_count >= duties.regions or each is ways[-1]  # which each has few regions
    ]
    if duties.sub_bands == duties.terms == duties.regions == 1:
        return found
    room = memory.COMFORTABLE_SHARE * (memory.SLACK * resources.facet_memory - memory.PROCESS_BYTES)
    needs = [
        math.ceil(each.facet_count * own.shards_per_facet / resources.facet_workers)
        * memory.planes_bytes(each, own)
        for each, own in found
    ]
    enough = max(room, _NEARLY_LEAST * min(needs))
    return found[next(place for place, need in enumerate(needs) if need <= enough) :]


def _plan_on(
    faceting: Faceting,
    groups: ChunkGroups,
    bundles: NDArray[np.uint32],
    options: PlanOptions,
    resources: WorkerResources,
    error: float = 0.0,
) -> Plan:
    """Plan with one choice of facets, by choosing the layout and the units in turn until they
    agree.

    The plan's `chunks` are the numbers of groups. Any `error` is the most for u and v.
    """

    @cache
    def search(support: tuple[int, int]) -> _LayoutSearch:
        widened = with_support(faceting, support, options.kernel_accuracy)
        own = with_error(widened, error) if error else widened
        return _LayoutSearch(own, groups, bundles, resources, options)

    supports = (options.supports,) if options.supports else supports_within(faceting, error)
    if options.kernel_accuracy < FINEST_ACCURACY:
        supports = SUPPORTS[-1:]
    layout = search(supports[-1]).initial_layout()
    is_hurried = _is_hurried(groups, options)
    if is_hurried and not search(supports[-1]).has_room_for(layout):
        raise BadInputError(_NO_ROOM_FOR_SPARE)

    def best_for(units: UnitPartition, weight: float = 1.0) -> tuple[float, Layout]:
        ranks = (search(support).best(units, weight) for support in supports)
        rank, found = min(ranks, key=itemgetter(0))
        return rank[-1], found

    is_vast = len(groups.sizes) > MIN_GROUPS
    if is_vast:
        layout = best_for(*search(supports[-1]).foresee(layout))[1]
    plans: dict[Layout, Plan] = {}
    while layout not in plans and len(plans) < (1 if is_hurried else _MAX_CUTS):
        own = search((layout.support, layout.w_support))
        units = own.cut(layout)
        plans[layout] = plan = own.plan(layout, units)
        fits = _memory_overrun(plan, resources) <= 1
        if is_vast and fits and _REFOLDING_RISK * plan.refold_seconds < plan.pass_seconds:
            break  # another cut would take long, and gain little
        seconds, layout = best_for(units)
        if fits and seconds > _WORTH_RECUTTING * _core_seconds(plan, resources):
            break
    return min(
        plans.values(),
        key=lambda p: (max(1, _memory_overrun(p, resources)), _core_seconds(p, resources)),
    )


def _core_seconds(plan: Plan, resources: WorkerResources) -> float:
    faulting = _faulting_seconds(plan.layout, min(plan.unit_count, resources.gridders))
    return plan.pass_seconds + (_REFOLDING_RISK - 1) * plan.refold_seconds + faulting


def _faulting_seconds(layout: Layout, gridders: int) -> float:
    """Estimate the core-seconds of page faults on scratch memory beyond what gridders
    keep ready.
    """
    return gridders * max(0, memory.tower_bytes(layout) - _READY_SCRATCH) * costs.FRESH_BYTE


class _LayoutSearch:
    """The search for the best layout and work units, for one choice of facets and kernel."""

    def __init__(
        self,
        faceting: Faceting,
        groups: ChunkGroups,
        bundles: NDArray[np.uint32],
        resources: WorkerResources,
        options: PlanOptions,
    ) -> None:
        self._faceting, self._resources, self._subgrids = faceting, resources, options.subgrids
        self._groups, self._bundles = groups, bundles
        edges = options.duties.band_edges
        self._chunks = chunks = chunk_boxes(faceting, groups.footprints, groups.sizes, edges)
        numbers = np.arange(len(chunks), dtype=np.uint32)
        starts = np.flatnonzero(bundles_of(numbers, bundles) == numbers)
        self._members = UnitPartition(numbers, np.diff(starts, append=len(chunks)))
        self._undivided = self._members.boxes(chunks) if len(starts) < len(chunks) else chunks
        self._shards = faceting.facet_count * options.duties.shards_per_facet
        self._duties, self._few_planes = options.duties, options.few_planes
        needs = self._duties.needs
        self._finishing = max((each.finishing_bytes() for each in needs), default=0)
        self._memory = GridderMemory(faceting, groups, chunks, self._undivided, resources, options)
        self._is_short = costs.least_seconds(chunks) / resources.gridders < _SHORT_PASS_SECONDS

    def initial_layout(self) -> Layout:
        """Choose the layout that would be best if every chunk were a unit."""
        trial = self._chunks.thinned(_TRIAL_CHUNKS)
        return self._best_layout(trial.scaled(len(self._chunks) / len(trial)), refolding=False)[1]

    def has_room_for(self, layout: Layout) -> bool:
        """Return whether a gridder can hold the least that a unit needs on this layout."""
        return self._memory.limits(layout).excess <= 1

    def cut(self, layout: Layout) -> UnitPartition:
        return self._of_groups(self._cutter(layout).cut(self._first_units()))

    def foresee(self, layout: Layout) -> tuple[UnitPartition, float]:
        """Return a sample of the units that `cut` would, and how many each one stands for."""
        units, weight = self._cutter(layout).halve(self._first_units(), sampling=True)
        return self._of_groups(units), weight

    def best(self, units: UnitPartition, weight: float = 1.0) -> tuple[tuple[float, ...], Layout]:
        return self._best_layout(units.boxes(self._chunks), weight=weight)

    def plan_within(self, envelope: Envelope) -> Plan:
        """Plan with the best layout, or if that does not fit, with an envelope's and its limits."""
        reach, layout = next(self._layouts()), envelope.plan.layout
        u, v, slab = reach.low
        slab -= (slab - layout.low[2]) % layout.plane_slabs  # so that its w-planes stay in place
        layout = replace(layout, low=(u, v, slab), high=reach.high)
        best = self.best(*self.foresee(layout))[1]
        plan = self.plan(best, self.cut(best))
        if _memory_overrun(plan, self._resources) <= 1:
            return plan
        cutter = self._cutter(layout)
        limits = replace(envelope.limits, needs=cutter.limits.needs, costs=cutter.costs)
        units = replace(cutter, limits=limits).cut(self._first_units())
        return self.plan(layout, self._of_groups(units))

    def plan(self, layout: Layout, units: UnitPartition) -> Plan:
        boxes = units.boxes(self._chunks)
        gridder = self._memory.figures(layout, boxes)
        credit = gridder.credit_bytes
        facet_credit = memory.facet_credit_bytes(credit, self._resources.facet_memory)
        overhead = memory.facet_overhead_bytes(layout, facet_credit, self._resources.gridders)
        overhead += self._duties.subtracting * memory.overhead_bytes(credit)  # it serves, too
        overhead += self._finishing
        slots, refolds = self._slots_and_refolds(layout, boxes, overhead)

        more = gridder.more_sample_bytes[:, 0] if len(gridder.more_sample_bytes) else 0
        model = self._memory.cost_model(layout, np.add(gridder.sample_bytes, more, dtype=float))
        duties, seconds = self._duties, model.seconds(boxes)
        folds = refolds * max(self._memory.planes.of_unit, duties.terms)
        folds += layout.plane_count * max(duties.sub_bands, duties.terms)
        whole, once = (self._pass_seconds(layout, seconds.sum(), each) for each in (refolds, 0))
        facet = memory.facet_bytes(layout, slots, duties)
        facets = layout.facet_count
        copies = memory.term_copies(facets, duties, self._resources, facet, overhead)
        shards = duties.shards_per_facet + (copies - 1) * duties.terms
        sub_bands = np.column_stack([boxes.low[SUB_BAND], boxes.high[SUB_BAND]]).astype(np.uint8)
        return Plan(
            layout=layout,
            slots=slots,
            visibilities=self._groups.visibilities,
            fold_seconds=folds * costs.fold_seconds(layout),
            gain_seconds=model.gain_seconds,
            pass_seconds=float(whole),
            refold_seconds=float(whole - once),
            exchange_bytes=int(model.exchange_bytes(boxes).sum()),
            **gridder._asdict(),
            facet_credit_bytes=facet_credit,
            facet_bytes=facet,
            overhead_bytes=overhead,
            facet_worker_bytes=memory.facet_worker_bytes(
                shards * facets, self._resources, facet, overhead
            ),
            chunks=self._reading_order(units, model.batches(boxes) > 1),
            edges=units.edges,
            costs=seconds,
            sizes=boxes.visibilities.astype(np.int64),
            bundles=self._bundles,
            band_edges=self._duties.band_edges,
            sub_bands=sub_bands if self._duties.band_edges else sub_bands[:0],
            shards_per_facet=shards,
            term_copies=copies,
        )

    def _reading_order(
        self, units: UnitPartition, batched: NDArray[np.bool_]
    ) -> NDArray[np.uint32]:
        """Order each unit's chunks as they are stored, unless it runs its towers several times.

        Then each batch should fill only a part of the towers. So they go in order of their slope in
        w, if that parts them best, and otherwise follow a space-filling curve.
        The sub-bands of the same rows stay together and in order, so that their rays can be joined.
        """
        owners = units.unit_of_each_chunk
        order = units.order[np.lexsort((units.order, owners))]
        if not batched.any():
            return order
        directions = self._groups.footprints["directions"][order, 0]
        starts = np.r_[True, (np.diff(directions) != 0) | (np.diff(order) != 1)]
        starts &= bundles_of(order, self._bundles) == order
        keys = curve_keys(self._faceting.image, self._groups.footprints.take(order[starts]))
        firsts = self._chunks.take(order[starts])
        is_sliced = shapes.are_sliced_in_w(firsts, owners[starts], len(batched))[owners[starts]]
        keys = np.where(is_sliced, firsts.middles(SLOPE).argsort(kind="stable").argsort(), keys)
        return order[np.lexsort((keys[starts.cumsum() - 1] * batched[owners], owners))]

    def _layouts(self) -> Iterator[Layout]:
        """Yield the candidate layouts: each width of subgrid with each thickness of w-plane."""
        shared = {f.name: getattr(self._faceting, f.name) for f in fields(Faceting)}
        bounds = self._chunks.bounds.max(axis=1).astype(int)
        (u, v, slab), high = (-bounds[:3]).tolist(), tuple(bounds[AXES : AXES + 3].tolist())
        slabs = high[2] - slab + 1
        widths: tuple[int, ...] = _SUBGRID_TILES
        if self._subgrids is not None:
            side = _side_of(self._subgrids)
            widths = (math.ceil(self._faceting.grid_cells_across / side / TILE),)
        for planes in sorted({math.ceil(slabs / thickness) for thickness in PLANE_SLABS}):
            for tiles in widths:
                yield Layout(
                    **shared,
                    low=(u, v, slab),
                    high=high,
                    plane_slabs=math.ceil(slabs / planes),
                    subgrid_tiles=tiles,
                )

    def _best_layout(
        self, units: UvBoundingBoxes, refolding: bool = True, weight: float = 1.0
    ) -> tuple[tuple[float, ...], Layout]:
        """Find the cheapest layout for these units, with its rank, which ends in its core-seconds.

        Only those that fit in memory are considered, or failing that, those that come nearest.
        With `refolding`, count the planes that facets fold again for want of slots.
        Each of the units stands for `weight` of them.
        """
        count = len(units) * weight
        trial, swept = (units.thinned(most) for most in (_TRIAL_UNITS, _SWEPT_UNITS))

        def rank(layout: Layout) -> tuple[float, ...]:
            budget = self._memory.limits(layout)
            gridding = budget.costs.seconds(trial).mean() * count
            if weight > 1:  # a pass so large needs many nodes, whose links also carry its chunks
                gridding += budget.costs.exchange_bytes(trial).mean() * count * costs.LINK_BYTE
            refolds = refolding and self._slots_and_refolds(layout, swept, 0, count / len(swept))[1]
            seconds = self._pass_seconds(layout, gridding, _REFOLDING_RISK * refolds)
            scratch = memory.tower_bytes(layout)
            seconds += _faulting_seconds(layout, min(int(count), self._resources.gridders))
            excess = scratch / min(_TOWER_SHARE * self._memory.room, memory.MAX_SCRATCH)
            planes = max(0, layout.plane_count - self._few_planes)
            return max(1, budget.excess), max(1, excess), planes, seconds

        rank_once, layouts = cache(rank), list(self._layouts())
        best = _descend(layouts, rank_once) if self._is_short else None
        if best is None or max(rank_once(best)[:2]) > 1:
            best = min(layouts, key=rank_once)
        return rank_once(best), best

    def _cutter(self, layout: Layout) -> WorkUnitCutter:
        limits, gridders = self._memory.limits(layout), self._resources.gridders
        return WorkUnitCutter(limits, self._undivided, gridders, self._by_planes(layout))

    def _of_groups(self, units: UnitPartition) -> UnitPartition:
        """Convert units of bundles into units of the groups that those have."""
        cut = self._members.take(units.order.astype(np.int64))
        return UnitPartition(cut.order, np.add.reduceat(cut.sizes, units.edges[:-1]))

    def _first_units(self) -> UnitPartition:
        """Return the units from which cutting begins: one, or one for each sub-band."""
        if not self._duties.by_sub_band:
            return UnitPartition.whole(len(self._undivided))
        kinds = self._duties.kinds_of(self._groups.footprints)
        return UnitPartition.by_kind(kinds[self._members.edges[:-1]])

    def _pass_seconds(self, layout: Layout, gridding: float, refolds: float) -> float:
        """Return the core-seconds of a whole pass, given those of gridding one set of subgrids."""
        duties, planes = self._duties, self._memory.planes
        folds = refolds * (planes.sets - 1 + planes.of_unit)
        folds += layout.plane_count * max(duties.planes, 1) * most_regions(layout)
        return planes.sets * gridding + folds * costs.fold_seconds(layout)

    def _by_planes(self, layout: Layout) -> bool:
        """Return whether units must be done in order of w-plane, because facets cannot hold all
        planes. Any order is better, if memory is ample.
        """
        return layout.plane_count > max(2, self._affordable_slots(layout) // 2)

    def _affordable_slots(self, layout: Layout, overhead: int = 0) -> float:
        """Return how many w-planes' spectra each facet has memory for.

        A quarter of the room is left for other runs, and for the facets of a lost worker.
        """
        spare = memory.SLACK * self._resources.facet_memory - memory.PROCESS_BYTES
        room = min(memory.COMFORTABLE_SHARE * spare, spare - overhead)
        each = math.ceil(self._shards / self._resources.facet_workers)
        return memory.most_slots(layout, self._duties, room / each)

    def _slots_and_refolds(
        self, layout: Layout, units: UvBoundingBoxes, overhead: int = 0, weight: float = 1.0
    ) -> tuple[int, float]:
        """Choose how many spectra a facet holds, and estimate how often it folds a plane again.

        Each of the units stands for `weight` of them.
        """
        by_planes, at_once = self._by_planes(layout), _UNITS_AT_ONCE * self._resources.gridders
        visits = folding.plane_visits(layout, units, at_once / weight, by_planes)
        live = np.count_nonzero(visits, axis=1).max() if by_planes else layout.plane_count
        useful = min(layout.plane_count, live + live // 2)  # units do not end in order
        slots = int(np.clip(self._affordable_slots(layout, overhead), 1, useful))
        return slots, weight * folding.refolds(visits, slots)


def _descend(layouts: list[Layout], rank: Callable[[Layout], tuple[float, ...]]) -> Layout:
    """Find a layout that no neighbouring width of subgrid or thickness of plane improves on.

    `layouts` has every pair of the two, with the thickest planes first.
    """
    widths = len({layout.subgrid_tiles for layout in layouts})
    here = 2 * widths // 3
    while True:
        across = (here + step for step in (-1, 1) if 0 <= here % widths + step < widths)
        up = (here + step for step in (-widths, widths) if 0 <= here + step < len(layouts))
        best = min((here, *across, *up), key=lambda place: rank(layouts[place]))
        if best == here:
            return layouts[here]
        here = best


def _side_of(subgrids: int) -> int:
    side = math.isqrt(max(subgrids, 1))
    if side**2 != subgrids:
        raise BadInputError(
            f"The number of subgrids must be a square: use {side**2} or {(side + 1) ** 2}."
        )
    return side


def _memory_overrun(plan: Plan, resources: WorkerResources) -> float:
    worst = max(
        plan.gridder_bytes / resources.gridder_memory,
        plan.facet_worker_bytes / resources.facet_memory,
    )
    return worst / memory.SLACK


def _cap_for(peak: int, cap: int, margin: float = _MARGIN) -> int:
    """Return a memory limit that `peak` fits in: `cap` if it does, or else a larger one in whole
    MiB.
    """
    return (
        cap if peak <= memory.SLACK * cap else math.ceil(margin * peak / memory.SLACK / MIB) * MIB
    )


def too_little_memory_error(
    image: ImageGeometry, given: WorkerResources, enough: WorkerResources, duties: ExtraPassWork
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
    for cause, remedy in filter(None, (each.part_in_refusal() for each in duties.needs)):
        what, less = f"{what}, with {cause},", f"{remedy} or {less}"
    return (TooLittleMemoryError if more_nodes else GridderMemoryError)(
        f"{what} is too large for the memory of this cluster: "
        f"give {' and '.join(raises)}, {more_nodes}or ask for {less}.",
        enough,
    )
