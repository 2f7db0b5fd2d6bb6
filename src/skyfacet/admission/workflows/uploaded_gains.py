"""Whether uploaded gains suit a job, and what its passes must do for them."""

from dataclasses import replace

from skyfacet.admission.workflows.builder import WorkflowBuilder
from skyfacet.data.directions import direction_cosines
from skyfacet.data.solutions import UPLOADED
from skyfacet.data.warnings import RunWarning
from skyfacet.errors import BadInputError
from skyfacet.operations.base import Input
from skyfacet.operations.invert import CorrectingMemory
from skyfacet.operations.regions import RegionalMemory
from skyfacet.planning import ExtraPassWork
from skyfacet.state.artifacts import StoredImage
from skyfacet.state.records import encode
from skyfacet.store import checksum

_BEHIND = 9.0, 9.0  # the place of a direction over 90 degrees away, which no pixel is nearest to
_TWO_FEEDS = RunWarning(
    "feeds_averaged",
    "Each feed has its own gains, and Stokes I is given their mean. An image leaves out antennas "
    "whose feeds differ by over 60 degrees: apply what all directions share by `ingest --gains`.",
)
_DRAWN = RunWarning(
    "list_drawn",
    "The list was drawn as pixels, so a source near the border between two directions gets some "
    "of the gains of each.",
)


def with_uploaded_gains(
    builder: WorkflowBuilder,
    upload: StoredImage,
    duties: ExtraPassWork,
    model: str | None,
    corrects: bool,
) -> tuple[Input, ExtraPassWork]:
    """Register an upload as a run's gains, and return it with the passes' work.

    Args:
        builder: With the run's observation.
        upload: Which has `solutions`.
        duties: The passes' work without them.
        model: The id of any model that is predicted through them.
        corrects: Whether data are divided by them.
    """
    axes, data = upload.solutions, builder.observation
    assert axes
    for each in builder.contents():
        if not each or each.antennas != axes.antennas:
            raise BadInputError(
                f"These gains are not for the antennas of {data.name}: upload them for it."
            )
        channels = [hertz for window in each.windows for hertz in window.frequencies]
        for edges, own in (axes.time_edges, each.times), (axes.band_edges, channels):
            if not edges[0] <= min(own) <= max(own) < edges[-1]:
                raise BadInputError(
                    f"These gains do not span the times and channels of {data.name}: "
                    "upload them for it, with amplitudes of 0 where there are none."
                )
    is_for_ingest = corrects and len(axes.directions) == 1
    if axes.feeds == 2 and (is_for_ingest or data.pointing.stokes != "I"):
        raise BadInputError(
            f"Each feed has its own gains, but {data.name} holds Stokes {data.pointing.stokes}: "
            "apply one direction with `ingest --gains`."
        )
    if axes.feeds == 2:
        builder.warnings.append(_TWO_FEEDS)
    if axes.lacking:
        lack = f"The gains lack {axes.lacking} of the antennas, which are taken as flagged."
        builder.warnings.append(RunWarning("antennas_lacking", lack))
    if model and axes.directions[1:] and builder.stored_image(model).drawing:
        builder.warnings.append(_DRAWN)
    tiles = [each and each.checksum for each in upload.tiles]
    builder.fingerprints[f"{UPLOADED} {axes.label}".strip()] = checksum(encode((axes, tiles)))
    cosines = (
        direction_cosines(*each, data.pointing.direction).tolist() for each in axes.directions
    )
    places = tuple((l, m) if n_less_one > -1 else _BEHIND for l, m, n_less_one in cosines)
    duties = duties.needing(CorrectingMemory(), RegionalMemory(axes))
    return builder.documents.image("gains", upload), replace(duties, directions=places)
