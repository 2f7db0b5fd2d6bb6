"""Joining the gains of several observations, and what a job's passes must do for them.

Each night's gains are held against the job as if it had only that night. What is left is to make
the nights agree: on the sources that they subtract, and on their flux scale.
"""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from itertools import combinations
from typing import NamedTuple

from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.admission.workflows.field_scale import field_of, has_gains_of, scale_of_night
from skyfacet.admission.workflows.given_gains import suited_to_data
from skyfacet.admission.workflows.subtracted_sources import (
    Share,
    alike_in_all,
    mean_sources,
    without_any_twice,
)
from skyfacet.api.schemas import NewInvert
from skyfacet.data.chunks import Tally
from skyfacet.data.sky import ImageGeometry
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Input
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.refine.memory import ChainSize
from skyfacet.planning import ExtraPassWork
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.reporting.description import describe
from skyfacet.science.calibration.gains.nightly import Night
from skyfacet.state.artifacts import Manifest, StoredGains, StoredNights
from skyfacet.state.gains import FLUX_SCALE
from skyfacet.state.records import Observation, Run, encode
from skyfacet.workflows.calibrate import MAX_FLAGGED, OUTLIERS_STEP

_OPEN_BYTES = 2**28  # of tables, within which a gridder keeps more of them open
_FEWEST_OPEN, _MOST_OPEN = 2, 8
_SCALING_BYTES = 32  # for each sample: a copy of its model and of its residual, in doubles
_SKY_AS_OUTLIERS = frozenset(["transient", "flare_unplaced", "sky_among_outliers", "burst_kept"])


@dataclass(frozen=True)
class _NightsMemory(OperationMemory):
    """The memory for keeping some of these tables open at once."""

    sizes: tuple[ChainSize, ...]
    kept: int
    rescales: bool = False

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        tables = sorted(each.gridder_bytes(image, chunk) for each in self.sizes)[-self.kept :]
        return sum(tables) + self.rescales * _SCALING_BYTES * chunk.samples


class Rejecting(NamedTuple):
    """How a clean of several nights rejects outliers. Each `Night` has its own rule within that."""

    outliers: float = 0.0  # the highest of their thresholds
    tests_outliers: bool = False  # for sky, since the run of some night has not


def with_nightly_gains(
    builder: WorkflowBuilder, new: NewInvert, duties: ExtraPassWork
) -> tuple[Input, ExtraPassWork]:
    """Register the gains of each observation, and return them all with the passes' work."""
    imaged, sharing = {new.observation, *new.combined}, defaultdict(list)
    members = [each for each in builder.observation.originals if each.name in imaged]
    for each in members:
        sharing[new.nightly_gains.get(each.name)].append(each)
    shares = alike_in_all(builder, new, [_share_of(builder, new, *e) for e in sharing.items()])
    tables, nights = list[StoredGains](), dict[str, Night]()
    for share, own in zip(shares, sharing.values(), strict=True):
        if share.gains:
            tables.append(_held_against_model(builder, new, share, own))
        for each in own:
            nights[each.name] = _night_of(builder, each, share, len(tables) - 1)
    for (name, one), (other_name, other) in combinations(nights.items(), 2):
        if (one.table, one.scale) != (other.table, other.scale) and one.overlaps(other):
            raise BadInputError(
                f"{name} and {other_name} overlap in both time and frequency, so their gains "
                "cannot be told apart: apply those as H5parms, with `ingest --gains`."
            )
    builder.warnings = _one_of_a_kind(builder.warnings, "no_gains", "source_subtracted")
    sizes = tuple(builder.chain_size(e) or ChainSize(e.solving.intervals, 0) for e in tables)
    largest = max((each.table_bytes for each in sizes), default=1)
    kept = min(max(_OPEN_BYTES // largest, _FEWEST_OPEN), _MOST_OPEN)
    refs = tuple(builder.documents.gains(each).manifest for each in tables)
    in_order = tuple(nights[each.name] for each in members)
    stored = StoredNights(in_order, refs, kept, mean_sources(builder, shares))
    whole = builder.documents.add("gains", encode(Manifest(Tally(), (), nights=stored)))
    memory = _NightsMemory(sizes, kept, any(each.scale != 1 for each in shares))
    return Input(None, whole), duties.needing(CorrectingMemory(), memory)


def rejection_of_nights(builder: WorkflowBuilder, new: NewInvert) -> Rejecting:
    """Return how a clean that goes on from a model of several nights is to reject outliers.

    It rejects none if a self-calibration has shown sky among them, which it may have subtracted.
    """
    if not (new.nightly_gains and new.continue_from):
        return Rejecting()
    runs = [builder.context.runs.get(id) for id in set(new.nightly_gains.values())]
    if any(each.code in _SKY_AS_OUTLIERS for run in runs for each in run.warnings):
        return Rejecting()
    rejecting = [each for each in runs if describe(each).outliers]
    is_untested = any(e.kind == "solve" and not e.result_of(OUTLIERS_STEP) for e in rejecting)
    return Rejecting(max((describe(each).outliers for each in rejecting), default=0), is_untested)


def _share_of(
    builder: WorkflowBuilder, new: NewInvert, id: str | None, members: list[Observation]
) -> Share:
    """Find one run's gains, and check them against only these observations."""
    weight = float(sum(each.accepted.weight_sum for each in members))
    if not id:
        return Share(None, None, weight)
    if builder.uploaded_gains(id):
        raise BadInputError(
            "An upload's gains serve all of a job's observations: for an H5parm of each, give "
            "them to `ingest --gains`."
        )
    with _reading_only(builder, members):
        gains = suited_to_data(builder, id, splits_times=new.intervals_out > 1)
    run = builder.context.runs.get(id)
    if gains:
        builder.fingerprints[f"gains {id}"] = builder.fingerprints.pop("gains")
        _warn_of_lost_night(builder, new, run, gains)
    if (scale := scale_of_night(builder, new, run)) != 1:
        builder.fingerprints[FLUX_SCALE + id] = repr(scale)
    return Share(run, gains, weight, scale)


def _warn_of_lost_night(
    builder: WorkflowBuilder, new: NewInvert, run: Run, gains: StoredGains
) -> None:
    """Among many nights, one that adds next to nothing would not show in the image's figures."""
    lost, field = gains.summary.flagged / gains.summary.solutions, field_of(builder, new)
    if lost > MAX_FLAGGED and not (field and has_gains_of(field, run)):
        text = f"Run {run.id} flagged {lost:.0%} of its gains, so its night adds little."
        builder.warnings.append(RunWarning("gains_flagged", text))


def _held_against_model(
    builder: WorkflowBuilder, new: NewInvert, share: Share, members: list[Observation]
) -> StoredGains:
    assert share.run and share.gains
    with _reading_only(builder, members):
        alone = new.model_copy(update={"gains": share.run.id})
        return without_any_twice(builder, share.gains, alone, is_nightly=True)


def _night_of(builder: WorkflowBuilder, data: Observation, share: Share, table: int) -> Night:
    contents = builder.context.source(data).contents
    windows = tuple((min(each.frequencies), max(each.frequencies)) for each in contents.windows)
    night = Night(contents.times, windows, table if share.gains else None, share.scale, 0.0)
    if not (run := share.run):
        return night
    made, tested = describe(run), run.kind == "solve" and run.result_of(OUTLIERS_STEP)
    spared = builder.context.runs.manifest(run, OUTLIERS_STEP).spared if tested else ()
    return replace(night, outliers=made.outliers, min_uv=made.outliers_min_uv, spared=spared)


def _one_of_a_kind(warnings: list[RunWarning], *codes: str) -> list[RunWarning]:
    """Keep only the first with each of these codes, which every night of a field may repeat."""
    firsts = {each.code: each for each in reversed(warnings)}
    return [each for each in warnings if each.code not in codes or each is firsts[each.code]]


@contextmanager
def _reading_only(builder: WorkflowBuilder, members: list[Observation]) -> Iterator[None]:
    whole, name = builder.observation, ", ".join(each.name for each in members)
    builder.observation = replace(whole, name=name, members=tuple(members))
    try:
        yield
    finally:
        builder.observation = whole
