"""The scratch of a cube that waits for a seal, which has no plan yet to tell its size.

The coordinator grants it from spare room as the chunks arrive. `following_room` may take that back.
"""

from skyfacet.admission.clusters import Cluster
from skyfacet.admission.context import AdmissionContext
from skyfacet.admission.workflows.cube import FEW_SUB_BANDS
from skyfacet.api.schemas import NewInvert, NewSelfcal
from skyfacet.data.contents import Contents
from skyfacet.data.doppler import MOST_PLANES_OF_A_SAMPLE
from skyfacet.data.selection import Selection
from skyfacet.state.records import Run, decode
from skyfacet.store import read

_PIECES_PER_BYTE = 12 / 8  # a plan allows each sample a weight, which its chunk may lack
_WORK_PER_PLANE = 5  # about the most that `PlaneRecipe.work_bytes` is, for each byte of products


def foreseen_scratch(
    context: AdmissionContext, run: Run, new: NewInvert | NewSelfcal, cluster: Cluster
) -> tuple[int, float] | None:
    """Return the `foreseen_scratch` of a run that waits for a seal."""
    if isinstance(new, NewSelfcal):
        return None
    is_for_lines = new.cube or new.common_beam or new.spectral_frame or new.fit_order is not None
    most_in_passes = 1 if new.cleaning or new.intervals_out > 1 else FEW_SUB_BANDS
    if not (is_for_lines or (new.cleaning and new.subtract) or new.plane_count > most_in_passes):
        return None
    at_once = min(new.plane_count, max((each.gridders for each in cluster), default=1))
    share = max(_selected_share(context, name, new.selection) for name in new.observations)
    copies = MOST_PLANES_OF_A_SAMPLE if new.spectral_frame else 1
    work = _WORK_PER_PLANE * at_once * run.stored_bytes // new.plane_count
    return work, _PIECES_PER_BYTE * copies * share


def _selected_share(context: AdmissionContext, name: str, selection: Selection) -> float:
    """Estimate the share of an ingest that is selected. Nothing is kept on a mere guess."""
    if not selection.has_conditions:
        return 1.0
    observation = context.observations.get(name)
    if observation.contents:
        contents = decode(Contents, read(context.store, observation.contents))
    elif declared := context.observations.deliveries(observation).whole:
        contents = declared.contents
    else:
        return 0.0
    channels = sum(len(window.frequencies) for window in contents.windows)
    (start, end), (first, last) = contents.times, selection.times_of(contents)
    of_time = max(min(last, end) - max(first, start), 0) / (end - start) if end > start else 1.0
    return of_time * len(selection.channels_of(contents)) / max(channels, 1)
