"""What a run's gains were solved on, and whether they suit the job that names them.

Every job takes a run's gains by `gains_for`, and one with several nights does so for each night.
All that the gains state is read from their run's record, so it holds for the runs of every format.
See journal/what-gains-state.md.
"""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.workflows.builder import ONLY_PLAIN_JOBS, WorkflowBuilder
from skyfacet.admission.workflows.gains_on_a_model import acting_on
from skyfacet.admission.workflows.subtracted_sources import grid_of_solve, without_any_twice
from skyfacet.api.schemas import NewInvert, NewPredict, NewSolve
from skyfacet.data.sky import Direction, ImageGeometry, same_centre, separation
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError, ConflictError
from skyfacet.science.calibration import common_antennas
from skyfacet.science.calibration.gains.directions import Chain
from skyfacet.state.artifacts import StoredGains, StoredImage
from skyfacet.state.gains import LIGHT_CURVES, NO_GAINS, covers, for_all_times, gains_of
from skyfacet.state.records import Observation, Run
from skyfacet.upgrades.migration import setup_of, shares_clock

_SAME_AIM = 1e-4  # radians, which is far less than any dish's beam


def gains_for(
    builder: WorkflowBuilder,
    new: NewInvert | NewPredict | NewSolve,
    model: StoredImage | None = None,
    places: Sequence[Direction] = (),
) -> StoredGains | None:
    """Return the gains of the run that a job names, as it must apply them, or raise if it cannot.

    Args:
        builder: With the job's data.
        new: The job.
        model: That of a predict or a solve.
        places: Those of dynamic spectra.
    """
    if isinstance(new, NewInvert):
        found = suited_to_data(builder, new.gains, bool(places) or new.intervals_out > 1)
        return found and without_any_twice(builder, found, new, places)
    if not (found := suited_to_data(builder, new.gains)) or not _has_sky(found.chain):
        return found
    assert new.gains and model and found.chain
    run = builder.context.runs.get(new.gains)
    if isinstance(new, NewPredict):
        return acting_on(builder, run, found, new.model, model)
    if new.refinements:
        _require_same_pixels(builder, run, found.chain, model.geometry)
    return found


def suited_to_data(
    builder: WorkflowBuilder, id: str | None, splits_times: bool = False
) -> StoredGains | None:
    """Return the final gains of the run `id`, or raise if they are not for the builder's data.

    They leave sources their light curves if the job `splits_times`, or has only some of theirs.
    There are none if that run is a self-calibration which found that these data need none.
    """
    if id is None:
        return None
    if builder.uploaded_gains(id):
        raise BadInputError(ONLY_PLAIN_JOBS)
    context, data = builder.context, builder.observation
    run = context.runs.complete(id)
    if run.kind == "selfcal" and "gains" not in run.agenda.aliases:
        _require_same_h5parms(context, run, data)
        _take_as_ones(builder, run)
        return None
    name, gains = gains_of(context.runs, run)
    _require_same_samples(builder, run, gains)
    _require_same_h5parms(context, run, data)
    if gains.summary.flagged == gains.summary.solutions:
        raise BadInputError(f"Every gain of run {id} is flagged: solve with longer intervals.")
    if gains.chain and _has_sky(gains.chain):
        _require_same_field(run, gains.chain, data)
    manifest = run.result_of(name)
    assert manifest
    builder.fingerprints["gains"] = manifest.checksum
    if not (gains.chain and gains.chain.leaves_changes):
        return gains
    intervals = gains.solving.intervals
    if not splits_times and intervals.all_hold_data(builder.contents(), data.selection):
        return for_all_times(gains)
    builder.fingerprints[LIGHT_CURVES] = manifest.checksum
    return gains


def _has_sky(chain: Chain | None) -> bool:
    return bool(chain and (chain.directions or chain.has_screens))


def _take_as_ones(builder: WorkflowBuilder, run: Run) -> None:
    for each in builder.observation.originals:
        solved = _counterpart(run, each)
        is_same = (solved.copy_of or solved.id) == (each.copy_of or each.id)
        if not (is_same or 0 != solved.pointing.start == each.pointing.start):
            raise BadInputError(
                f"Run {run.id} has no gains, and did not calibrate {each.name}: name a run that "
                "solved on these data."
            )
    builder.fingerprints[f"{NO_GAINS}{run.id}"] = run.workflow.checksum
    text = f"Run {run.id} kept no gains, so its data are taken as they are."
    builder.warnings.append(RunWarning("no_gains", text))


def _require_same_samples(builder: WorkflowBuilder, run: Run, gains: StoredGains) -> None:
    """Raise unless there are gains for these antennas, times and channels."""
    id, context, data = run.id, builder.context, builder.observation
    if gains.solving.intervals.antennas != common_antennas(builder.contents()):
        raise BadInputError(
            f"The gains of run {id} are not for the antennas of {data.name}: "
            "name a run that solved on these data."
        )
    if not all(shares_clock(run, each.pointing) for each in data.originals):
        raise BadInputError(
            f"The times of only one of {data.name} and run {id} were converted to UTC, "
            "which earlier versions did not do: solve again, or write the gains with "
            f"`skyfacet export {id} --gains gains.h5` and apply that file."
        )
    solving = setup_of(context.store, run, gains)
    if not all(covers(solving, context.source(e), data.selection) for e in data.originals):
        raise BadInputError(
            f"The gains of run {id} do not cover all these times and channels: select only "
            "what it solved on, or if that was an averaged copy, write them with `skyfacet "
            f"export {id} --gains gains.h5`, and give that to --gains with the set itself."
        )


@dataclass(frozen=True)
class _Beneath:
    """The H5parms that corrected an observation as it was ingested."""

    labels: tuple[str, ...]  # each file's name, and after a colon what was taken of it
    digests: frozenset[str]  # of those files, while the observation's own are known

    @classmethod
    def of(cls, context: AdmissionContext, data: Observation) -> "_Beneath":
        digests = list[str | None]()
        with suppress(ConflictError):  # it is a copy of several files, or of deleted ones
            digests += [each.gains_digest for each in context.observations.source_files(data)]
        return cls(data.pointing.h5parms, frozenset(filter(None, digests)))

    def agrees_with(self, other: "_Beneath") -> bool:
        """Either may have more files than the other, each with an H5parm of its own."""
        if not (self.labels and other.labels):
            return self.labels == other.labels
        if not (self.digests and other.digests):
            return bool({*self.labels} & {*other.labels})
        ours, theirs = ({label.partition(":")[2] for label in e.labels} for e in (self, other))
        return bool(ours & theirs and self.digests & other.digests)

    def __str__(self) -> str:
        return f"the H5parm {self.labels[0].partition(':')[0]}" if self.labels else "no H5parm"


def _require_same_h5parms(context: AdmissionContext, run: Run, data: Observation) -> None:
    """Raise unless these data were corrected as the run's were, whose gains are only the rest."""
    for each in data.originals:
        if (solved := _counterpart(run, each)).id == each.id:
            continue
        ours, theirs = (_Beneath.of(context, own) for own in (each, solved))
        if not ours.agrees_with(theirs):
            which = "another" if ours.labels and theirs.labels else ours
            raise BadInputError(
                f"Run {run.id} solved on data that were ingested with {theirs}, and {each.name} "
                f"was with {which}: name its observation {solved.name}, or ingest these data as "
                "that was."
            )


def _counterpart(run: Run, data: Observation) -> Observation:
    """Return the run's observation that these data are, or are likeliest to be a part of."""

    def distance(solved: Observation) -> tuple[bool, bool, float, float]:
        later = data.pointing.start - solved.pointing.start
        hertz = abs(data.pointing.frequency - solved.pointing.frequency)
        return solved.id != data.id, later < 0, abs(later), hertz

    return min(run.observation.originals, key=distance)


def _require_same_field(run: Run, chain: Chain, data: Observation) -> None:
    """Raise unless the directions are sources in these data too. Their fluxes are apparent ones."""
    aims = [each.pointing.aim for each in run.observation.originals]
    for each in data.originals:
        if all(separation(each.pointing.aim, aim) > _SAME_AIM for aim in aims):
            raise BadInputError(
                f"The gains of run {run.id} have directions in another field than "
                f"{each.name}'s: name gains that have none."
            )
    chain.directions_for(data.pointing)  # which refuses any that cannot be placed


def _require_same_pixels(
    builder: WorkflowBuilder, run: Run, chain: Chain, model: ImageGeometry
) -> None:
    """Raise unless a chain can be refined against a model. Its patches are pixels of the solve."""
    data, solved = builder.observation.pointing, grid_of_solve(builder, run.id)
    if not (
        chain.stokes == data.stokes
        and same_centre(solved.centre, data.direction, solved.geometry)
        and solved.geometry.has_pixels_of(model)
    ):
        raise BadInputError(
            f"The gains of run {run.id} have directions: refine them with its Stokes "
            "parameter, and a model of its centre, size and scale."
        )
