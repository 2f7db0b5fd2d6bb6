"""From a request for a self-calibration to its workflow."""

import math
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import product
from typing import TypeVar

from skyfacet.admission.inputs import ImageData, InvertInputs
from skyfacet.admission.workflows.branch import (
    Legacy,
    has_screened,
    inherited_gains,
    inherited_model,
    legacy_of,
    needed_finer,
    require_plain_solves_suit,
    steps_copied_from_parent,
)
from skyfacet.admission.workflows.builder import WorkflowBuilder, duties_of
from skyfacet.admission.workflows.clean import clean_workflow
from skyfacet.api.schemas import (
    NewSelfcal,
)
from skyfacet.data.contents import MAX_DUMPS
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Dataset
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.refine.memory import ChainSize, RefiningMemory, SearchingMemory
from skyfacet.operations.solve import SolvingMemory
from skyfacet.planning import ExtraPassWork, Plan
from skyfacet.planning.sub_bands import is_vast
from skyfacet.science.calibration import (
    MIN_SCREEN_ANTENNAS,
    GainSolveSetup,
    Refinement,
)
from skyfacet.science.calibration.selfcal import (
    ANTENNAS_TO_READ_ONCE,
    CHANNELS_WITHOUT_DIRTY,
    MAX_BASELINE_SOLVE,
    READS_WITH_DIRTY,
    SMALL_OBSERVATION,
    UNCALIBRATED,
)
from skyfacet.science.calibration.thinning import (
    MAX_THINNING,
    MIN_THINNING,
    MIN_VISIBILITIES_PER_PIXEL,
    even_thinning,
    least_reads,
    noiseless_thinning,
    safe_thinning,
    thinning_within,
)
from skyfacet.state.artifacts import StoredGains
from skyfacet.state.records import THIN_DIRTY
from skyfacet.workflows import SelfCalibrate
from skyfacet.workflows.selfcal import SelfcalStage
from skyfacet.workflows.selfcal.settings import FULL_READS

T = TypeVar("T")

NO_ROOM_FOR_SCREENS = RunWarning(
    "no_screens",
    "This run cannot look for screens, since the cluster lacks the memory. Behind an ionosphere, "
    "give the workers more.",
)
NO_ROOM_TO_START = RunWarning(
    "no_starter",
    "The cluster lacks the memory to solve for the first gains from every baseline, so they begin "
    "from 1. If the data's phases are unknown, give the workers more.",
)
MIN_MAJOR_CYCLES_TO_THIN = 4
_VERY_WIDE_FIELD = 0.35
"""Radians. In a wider field the PSF changes so much that multiscale cleaning has diverged, and
early mistakes stay in the model unless the middle cycles make it afresh."""


def selfcal_workflow(
    builder: WorkflowBuilder, new: NewSelfcal, inputs: InvertInputs
) -> SelfCalibrate:
    parent = builder.context.runs.get(new.parent.run) if new.parent else None
    first = new.parent.cycle + 1 if new.parent else 1
    legacy = legacy_of(builder, parent, str(first - 1), new) if parent else Legacy({})
    inherited = inherited_gains(builder, parent, str(first - 1)) if parent else None
    setups = (builder.solve_setup(each.calibration) for each in new.cycles)
    if inherited and inherited.chain:
        setups = (each.going_on_from(inherited.solving) for each in setups)
    solvings = [replace(each, imaging=new.weighting) for each in setups]
    visibilities = builder.longer * inputs.whole.observation.accepted.visibilities
    is_firm = bool(new.strategy.max_reads) or visibilities > SMALL_OBSERVATION
    most = MAX_THINNING
    if solvings and not is_firm:
        dumps = builder.longer * max(len(each.intervals.times) for each in solvings)
        most = safe_thinning(len(solvings[0].intervals.antennas), dumps)
    sample = _thinned_data(new, inputs, solvings, builder.longer, most)
    _require_enough_reads(new, inputs, sample)
    model = builder.find_model(new.model, new) if new.model else None
    cleanings = [new.cleaning, *(each.cleaning for each in new.cycles)]
    extended = new.strategy.extended and new.image.size * new.image.pixel < _VERY_WIDE_FIELD
    stages, (clean, plan, duties) = _with_what_fits(
        builder,
        partial(_stages, builder, new, solvings, first, inherited, bool(sample)),
        partial(
            clean_workflow,
            builder,
            new,
            inputs,
            cleanings=cleanings,
            model=model or legacy.model,
            extended=extended,
            inherited=inherited_model(builder, parent, str(first - 1)),
            first_id=legacy.model_id,
        ),
    )
    given_model = clean.model if legacy.model else None
    clean = replace(clean, model=clean.model if model else None)
    if new.image.size * new.image.pixel >= _VERY_WIDE_FIELD:
        stages[1:-1] = [
            each.with_cleaning(afresh=True, negative=False)
            if each.cycle.cleaning.afresh is None
            else each
            for each in stages[1:-1]
        ]
    if extended and clean.band_edges:  # only then is it fast, and does it fit points
        final = replace(clean.cleaning, multiscale=clean.cleaning.multiscale is not False)
        clean = replace(clean, cleaning=final)
        stages = [
            each.with_cleaning(multiscale=each.cycle.cleaning.multiscale is not False)
            for each in stages
        ]
    thinned, comparison, max_reads, has_room = None, None, new.strategy.max_reads, True
    wider = None
    if sample:
        thinned = _planned(builder, new, sample, plan, duties)
        if clean.may_steer and (wide := _wider_data(inputs, solvings, sample)):
            wider = thinned if wide is sample else _planned(builder, new, wide, plan, duties)
        channels = {c for each in builder.contents() for c in new.selection.channels_of(each)}
        has_room = not is_firm or len(channels) < CHANNELS_WITHOUT_DIRTY
        if stages[-1].cycle.thin:  # so it is repeated on all the data
            cycle, series = replace(stages[-1].cycle, thin=False), str(first + len(stages))
            stages.append(replace(stages[-1], series=series, cycle=cycle))
    if stages and all(each.calibration.cautious for each in new.cycles):
        comparison = replace(stages[-1], series=UNCALIBRATED)
    copies = (
        steps_copied_from_parent(builder, new, parent, str(first - 1), clean, thinned)
        if parent
        else {}
    )
    refines = all(each.solver.refinement for each in stages)
    if parent and not refines:
        require_plain_solves_suit(parent, inherited, new)
    surveys = bool(comparison) and refines and new.strategy.outside
    has_room = max_reads >= READS_WITH_DIRTY if max_reads else has_room
    whole_dirty = bool(thinned) and (has_room or "dirty" in copies)
    if parent and ("dirty" if whole_dirty or not thinned else THIN_DIRTY) in copies:
        clean = replace(clean, inherits_finer=needed_finer(builder, parent))
    workflow = SelfCalibrate(
        **vars(replace(clean, outliers=new.strategy.outliers if stages or parent else 0.0)),
        stages=tuple(stages),
        thinned=thinned,
        first_image=THIN_DIRTY if thinned else "dirty",
        whole_dirty=whole_dirty,
        wider=wider,
        max_reads=max_reads,
        judges_sample=is_firm and bool(thinned),
        comparison=comparison,
        surveys=surveys and not parent,
        inherits_survey=surveys and bool(parent),
        anchored=bool(model) or legacy.anchored,
        checks_misleading_model=True,
        screened=bool(parent and not stages and has_screened(parent, new.strategy.outliers)),
        branch=str(first - 1) if parent else None,
        copies=copies,
        inherited_figures=legacy.figures,
        inherited_solves=legacy.solves,
        inherits_doubt=legacy.doubted,
        inherited_noise=legacy.noise,
        inherited_sources=legacy.sources,
        inherited_lines=legacy.lines,
        unjudged=legacy.unjudged,
        given_model=given_model,
        given_model_id=legacy.model_id,
    )
    return builder.with_spares(workflow) if clean.inherits_finer else workflow


def _require_enough_reads(new: NewSelfcal, inputs: InvertInputs, sample: ImageData | None) -> None:
    """Raise unless a run can keep the user's limit on reads, if there is one."""
    if not (limit := new.strategy.max_reads):
        return
    if not sample:
        raise BadInputError(
            "This run cannot thin its data, and so cannot keep a limit on reads: "
            "leave out --max-reads."
        )
    some, every = (each.observation.accepted.visibilities for each in (sample, inputs.whole))
    if limit < (least := FULL_READS + least_reads(some / every)):
        raise BadInputError(
            f"These data can be thinned only {every / some:.0f} times, which needs more reads: "
            f"give --max-reads {math.ceil(10 * least) / 10:g} or more, or leave it out."
        )


def _planned(
    builder: WorkflowBuilder, new: NewSelfcal, sample: ImageData, plan: Plan, duties: ExtraPassWork
) -> Dataset:
    """Register a sample, given the plan and the work of the passes over all the data."""
    if builder.longer == 1:  # a short observation's sample says nothing of a long one's
        vast = is_vast(sample.chunks, new.image)
        duties = duties.with_spectrum(duties.terms, duties.band_edges, by_sub_band=vast)
        plan = _plan_like(builder, plan, sample, duties)
    return builder.imaged(new, sample, plan, duties, thin=True)


def _plan_like(
    builder: WorkflowBuilder, plan: Plan, sample: ImageData, duties: ExtraPassWork
) -> Plan:
    """Plan the passes over a sample, with the facets of the passes over all the data if it can.

    Workers then find their tiles in memory. But those facets may make a short pass mostly FFTs.
    """
    image = plan.layout.image
    try:
        return builder.planner(sample.source, image, duties, plan.layout.facet_count)[0]
    except BadInputError:
        return builder.planner(sample.source, image, duties, None)[0]


def _with_what_fits(
    builder: WorkflowBuilder,
    stages_of: Callable[[bool, bool], tuple[list[SelfcalStage], ExtraPassWork]],
    plan_for: Callable[[ExtraPassWork], T],
) -> tuple[list[SelfcalStage], T]:
    """Plan with room for screens and a large array's starter, or else for as much as fits.

    Lacking either costs less than a flat spectrum. So a sample accepts a vast run even if it cannot
    show that every chunk would fit beside screens.
    """
    stages, _ = stages_of(True, True)
    screens = any(each.solver.refinement and each.solver.refinement.screens for each in stages)
    starter = bool(stages and stages[0].starter and not stages_of(True, False)[0][0].starter)
    wishes = {NO_ROOM_FOR_SCREENS: screens, NO_ROOM_TO_START: starter}
    *ample, least = product(*([True, False] if each else [False] for each in wishes.values()))

    def planned(has_room: tuple[bool, ...]) -> tuple[list[SelfcalStage], T]:
        stages, duties = stages_of(*has_room)
        plan = plan_for(duties)
        pairs = zip(wishes, has_room, strict=True)
        builder.warnings.extend(lack for lack, fits in pairs if wishes[lack] and not fits)
        return stages, plan

    may_flatten, builder.may_flatten = builder.may_flatten, False
    try:
        for has_room in ample:
            with suppress(BadInputError):
                return planned(has_room)
    finally:
        builder.may_flatten = may_flatten
    return planned(least)


def _stages(
    builder: WorkflowBuilder,
    new: NewSelfcal,
    solvings: list[GainSolveSetup],
    first: int,
    inherited: StoredGains | None,
    thinned: bool,
    room_for_screens: bool,
    room_to_start: bool,
) -> tuple[list[SelfcalStage], ExtraPassWork]:
    """Give each cycle its solvers, and find the work that one plan for all must have room for.

    A chain of gains has one band, so once any table has several, no later cycle refines. A
    plain table has no directions, so no cycle before one searches for sources outside the image.
    """
    wanted = Refinement(True, new.strategy.directions, tuple(new.regions), new.strategy.outside)
    is_large = bool(solvings) and len(solvings[0].intervals.antennas) >= MIN_SCREEN_ANTENNAS
    wanted = replace(wanted, screens=new.strategy.screens and is_large and room_for_screens)
    one_band = not inherited or len(inherited.solving.intervals.bands) == 1
    stages, plain = list[SelfcalStage](), list[GainSolveSetup]()
    known = chain = builder.chain_size(inherited)
    for number, (cycle, solving) in enumerate(zip(new.cycles, solvings, strict=True), first):
        one_band &= len(solving.intervals.bands) == 1
        few = len(solving.intervals.antennas) <= MAX_BASELINE_SOLVE
        refines = cycle.refined and one_band
        solver = starter = refiner = None
        starts = few or (new.model and room_to_start)
        if not refines or (starts and not stages and not inherited):
            plain.append(replace(solving, centred=cycle.centred and few and not thinned))
            starter = builder.solver(plain[-1])
        if refines:
            if builder.longer > 1 and len(solving.intervals.times) * builder.longer > MAX_DUMPS:
                raise BadInputError(
                    f"So much data would be over {MAX_DUMPS:,} dumps: give fewer --terabytes, "
                    "or an observation with more antennas or channels."
                )
            times = solving.intervals.times * math.ceil(builder.longer)
            intervals = replace(solving.intervals, times=times)
            later = new.cycles[number - first :]
            stays = all(each.refined and each.calibration.bands == 1 for each in later)
            refinement = wanted if stays else replace(wanted, search=False, screens=False)
            size = ChainSize.of(intervals, [refinement], known, solving.bin_count)
            chain = max(chain or size, size, key=lambda each: each.table_bytes)
            solver = builder.solver(solving)
            refiner = replace(solver, refinement=refinement, table_bytes=size.table_bytes)
        elif not (stages or inherited):  # its first residual would have no gains
            cycle = replace(cycle, fused=False)
        solver = refiner or starter
        assert solver
        stages.append(SelfcalStage(str(number), cycle, solver, starter if refines else None))
    duties = duties_of(new).needing(CorrectingMemory(), chain)
    if chain and any(each.solver.refinement for each in stages):
        counts = any(each.calibration.min_baselines for each in new.cycles)
        duties = replace(duties, refining=True).needing(RefiningMemory(chain, counts))
    if new.strategy.outliers:
        duties = duties.needing(SearchingMemory())
    if plain:
        finest = max((each.intervals for each in plain), key=len)
        bands = max((each.intervals.bands for each in plain), key=len)
        centring = any(each.centred for each in plain)
        duties = duties.needing(SolvingMemory(replace(finest, bands=bands), centring))
    return stages, duties


def _thinned_data(
    new: NewSelfcal, inputs: InvertInputs, solvings: list[GainSolveSetup], longer: float, most: int
) -> ImageData | None:
    """Choose the thinned data for early self-calibration, or None if that saves too little."""
    chosen = [pair for pair in zip(new.cycles, solvings, strict=True) if pair[0].thin]
    visibilities = inputs.whole.observation.accepted.visibilities
    fewest = MIN_VISIBILITIES_PER_PIXEL * new.image.size**2
    factor = min(most, int(longer * visibilities / fewest))
    major_cycles = sum(cycle.cleaning.nmiter for cycle, _ in chosen)
    if factor < MIN_THINNING or major_cycles < MIN_MAJOR_CYCLES_TO_THIN:
        return None
    if len(solvings[0].intervals.antennas) >= ANTENNAS_TO_READ_ONCE:
        factor = min(factor, even_thinning(longer * inputs.whole.observation.accepted.chunks))
    if limit := new.strategy.max_reads:  # so reads are dearer than FFTs
        factor = min(most, max(factor, thinning_within(limit - FULL_READS)))
    bands = {band for _, solving in chosen for band in solving.intervals.bands}
    sample = inputs.thinned(bands, factor)
    kept = sample.observation.accepted
    worthwhile = kept.weight_sum and round(visibilities / kept.visibilities) >= MIN_THINNING
    return sample if worthwhile else None


def _wider_data(
    inputs: InvertInputs, solvings: list[GainSolveSetup], sample: ImageData
) -> ImageData | None:
    """Choose the sample for a large array's last solves. It may be that of the first cycles."""
    antennas = min(len(each.intervals.antennas) for each in solvings)
    if antennas < ANTENNAS_TO_READ_ONCE:
        return None
    factor = noiseless_thinning(antennas)
    some, every = (each.observation.accepted.visibilities for each in (sample, inputs.whole))
    if round(every / some) <= factor:
        return sample
    return inputs.thinned(solvings[-1].intervals.bands, factor)
