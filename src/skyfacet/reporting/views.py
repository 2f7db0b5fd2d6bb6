"""Converting the catalog's records to the API's responses, without keys or other private fields."""

from skyfacet.api.schemas import (
    Counts,
    ImageInfo,
    ManifestInfo,
    ObservationInfo,
    RunStatus,
    StepInfo,
    WaitInfo,
)
from skyfacet.data.chunks import Tally
from skyfacet.reporting.cycles import cycle_infos
from skyfacet.reporting.description import describe
from skyfacet.reporting.quality import quality_of
from skyfacet.state.artifacts import Manifest, StoredImage
from skyfacet.state.images import pixel_checksum
from skyfacet.state.records import LivePassProgress, Observation, Run
from skyfacet.state.runs import ACTIVE


def counts(tally: Tally) -> Counts:
    return Counts(
        chunks=tally.chunks,
        visibilities=tally.visibilities,
        weight_sum=float(tally.weight_sum),
        exact_weight_sum=str(tally.weight_sum),
        off_grid=tally.off_grid,
    )


def observation_info(observation: Observation) -> ObservationInfo:
    fields = vars(observation) | {"accepted": counts(observation.accepted)}
    return ObservationInfo.model_validate(fields)


def image_info(image: StoredImage) -> ImageInfo:
    checksums = [ref and pixel_checksum(ref) for ref in image.plane(0).tiles]
    return ImageInfo.model_validate(vars(image) | {"tiles": checksums})


def manifest_info(product: str, manifest: Manifest) -> ManifestInfo:
    return ManifestInfo(
        product=product,
        accepted=counts(manifest.accepted),
        counted=[counts(tally) for tally in manifest.counted],
        image=image_info(manifest.image) if manifest.image else None,
        accuracy=manifest.accuracy,
        surveyed=manifest.surveyed,
        spared=manifest.spared,
    )


def step_infos(run: Run) -> list[StepInfo]:
    agenda, progress = run.agenda, [*[1.0] * (len(run.steps) - 1), run.step_progress]
    begun = [
        vars(step)
        | {"progress": own, "psf": step.inputs.get("psf")}
        | {"discarded": step.name in agenda.discarded, "expired": step.name in agenda.expired}
        for step, own in zip(run.steps, progress, strict=True)
    ]
    later = [each._asdict() | {"progress": 0.0, "statistics": {}} for each in agenda.forecast]
    return list(map(StepInfo.model_validate, begun + later))


def wait_info(run: Run, live: LivePassProgress | None) -> WaitInfo | None:
    """Say why a run is not at work, or return None if it is, or has ended."""
    is_at_work = run.is_at_work(live)
    if run.state not in ACTIVE:
        return None
    if is_at_work and not run.paused:
        if not (live and live.stalled_seconds):
            return None
        reason = (
            f"It waits for {live.waiting_for}, and has stood still for {live.stalled_seconds} s."
        )
        return WaitInfo(code="stalled", reason=reason)
    if run.paused and is_at_work:
        return WaitInfo(code="pausing", reason="It is saving its work, and will then be paused.")
    if run.paused:
        return WaitInfo(code="paused", reason="It waits for its owner to resume it.")
    cause, wanted = (live.cause, live.waiting_for) if live else ("turn", "its turn")
    return WaitInfo(code=cause, reason=f"It waits for {wanted}.")


def queue_position(run: Run, live: LivePassProgress | None, turn: int | None) -> int | None:
    """Return the place that the coordinator last gave a run, unless it has stopped waiting."""
    has_workers = live and live.placement
    waits = run.state in ACTIVE and not (run.paused or has_workers)
    return turn if waits else None


def run_status(
    run: Run, live: LivePassProgress | None = None, place: int | None = None
) -> RunStatus:
    accepted, waiting = run.observation.accepted, wait_info(run, live)
    is_at_work = run.state in ACTIVE and not waiting
    fields = vars(run) | {
        "observation": run.observation.name,
        "observations": [
            vars(each) | {"dish": run.dishes.get(each.id)} for each in run.observation.originals
        ],
        "chunks": accepted.chunks,
        "visibilities": accepted.visibilities,
        "live": live and live.of(run),
        "progress": run.reported_progress,
        "lost_progress": run.progress_to_regain,
        "place": place,
        "waiting": waiting,
        "seconds_left": live.seconds_left if live and is_at_work else None,
        "steps": step_infos(run),
        "cycles": cycle_infos(run),
        "description": describe(run),
        "warning_codes": [each.code for each in run.warnings],
        "quality": quality_of(run),
        "products": run.products,
        "planes": run.agenda.planes,
        "gain_tables": [step.name for step in run.finished_with("gains")],
        "chief_gains": run.agenda.aliases.get("gains"),
        "state": "queued" if run.paused else run.state,
    }
    # The two times come from two nodes' clocks, which may disagree.
    if run.state == "complete" and run.finished is not None and run.finished > run.submitted:
        seconds = run.finished - run.submitted
        fields |= {"seconds": seconds, "visibilities_per_second": accepted.visibilities / seconds}
    return RunStatus.model_validate(fields)
