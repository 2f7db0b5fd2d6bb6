"""Whether each observation's own gains suit a job, and what its passes must do for them."""

from collections import defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from itertools import combinations

from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.admission.workflows.subtracted_sources import heed_subtracted_sources, watching
from skyfacet.api.schemas import NewInvert
from skyfacet.data.chunks import Tally
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Input
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.refine.memory import ChainSize
from skyfacet.planning import ExtraPassWork
from skyfacet.planning.request import LargestChunk, OperationMemory
from skyfacet.reporting.description import describe
from skyfacet.science.calibration.gains.nightly import Night
from skyfacet.science.calibration.sources.outside import on_pixels
from skyfacet.state.artifacts import Manifest, StoredGains, StoredNights
from skyfacet.state.records import Observation, encode

_OPEN_BYTES = 2**28  # of tables, within which a gridder keeps more of them open
_FEWEST_OPEN, _MOST_OPEN = 2, 8
_SKY_AS_OUTLIERS = frozenset(["transient", "flare_unplaced", "sky_among_outliers", "burst_kept"])


@dataclass(frozen=True)
class _NightsMemory(OperationMemory):
    """The memory for keeping some of these tables open at once."""

    sizes: tuple[ChainSize, ...]
    kept: int

    def gridder_bytes(self, image: ImageGeometry, chunk: LargestChunk) -> int:
        return sum(sorted(each.gridder_bytes(image, chunk) for each in self.sizes)[-self.kept :])


def with_nightly_gains(
    builder: WorkflowBuilder, new: NewInvert, duties: ExtraPassWork
) -> tuple[Input, ExtraPassWork]:
    """Register the gains of each observation, and return them all with the passes' work."""
    imaged, sharing = {new.observation, *new.combined}, defaultdict(list)
    members = [each for each in builder.observation.originals if each.name in imaged]
    for each in members:
        if id := new.nightly_gains.get(each.name):
            sharing[id].append(each)
    numbers = {each.name: n for n, own in enumerate(sharing.values()) for each in own}
    nights = {each.name: _night_of(builder, each, numbers.get(each.name)) for each in members}
    for (name, one), (other_name, other) in combinations(nights.items(), 2):
        if one.table != other.table and one.overlaps(other):
            raise BadInputError(
                f"{name} and {other_name} overlap in both time and frequency, so their gains "
                "cannot be told apart: apply those as H5parms, with `ingest --gains`."
            )
    tables = [_gains_for(builder, new, id, own) for id, own in sharing.items()]
    sizes = tuple(builder.chain_size(e) or ChainSize(e.solving.intervals, 0) for e in tables)
    kept = min(max(_OPEN_BYTES // max(e.table_bytes for e in sizes), _FEWEST_OPEN), _MOST_OPEN)
    refs = tuple(builder.documents.gains(each).manifest for each in tables)
    stored = StoredNights(tuple(nights.values()), refs, kept)
    whole = builder.documents.add("gains", encode(Manifest(Tally(), (), nights=stored)))
    return Input(None, whole), duties.needing(CorrectingMemory(), _NightsMemory(sizes, kept))


def outliers_of_nights(builder: WorkflowBuilder, new: NewInvert) -> float:
    """Return the threshold of outliers for a clean that goes on from a model of several nights.

    It is the most lenient of the nights' own. There is none if any has shown sky among them.
    """
    if not (new.nightly_gains and new.continue_from):
        return 0.0
    runs = [builder.context.runs.get(id) for id in set(new.nightly_gains.values())]
    if any(each.code in _SKY_AS_OUTLIERS for run in runs for each in run.warnings):
        return 0.0
    return max(describe(run).outliers for run in runs)


def _night_of(builder: WorkflowBuilder, observation: Observation, table: int | None) -> Night:
    contents = builder.context.source(observation).contents
    windows = tuple((min(each.frequencies), max(each.frequencies)) for each in contents.windows)
    return Night(contents.times, windows, table)


def _gains_for(
    builder: WorkflowBuilder, new: NewInvert, id: str, members: list[Observation]
) -> StoredGains:
    """Find one run's gains, and check them as a job on only these observations would."""
    if builder.uploaded_gains(id):
        raise BadInputError(
            "An upload's gains serve all of a job's observations: for an H5parm of each, give "
            "them to `ingest --gains`."
        )
    alone = new.model_copy(update={"gains": id})
    with _reading_only(builder, members):
        found = builder.find_gains(id, splits_times=new.intervals_out > 1)
        found = watching(builder, found, alone)
        assert found
        outside = found.chain.outside_for(builder.observation.pointing) if found.chain else ()
        if not new.subtract and any(on_pixels(new.image, each.l, each.m) for each in outside):
            raise BadInputError(
                f"The gains of run {id} subtract a source within this image, which only some "
                "nights would then have: calibrate that night with this --size and with --model."
            )
        heed_subtracted_sources(builder, found, alone)
    builder.fingerprints[f"gains {id}"] = builder.fingerprints.pop("gains")
    return found


@contextmanager
def _reading_only(builder: WorkflowBuilder, members: list[Observation]) -> Iterator[None]:
    whole, name = builder.observation, ", ".join(each.name for each in members)
    builder.observation = replace(whole, name=name, members=tuple(members))
    try:
        yield
    finally:
        builder.observation = whole
