"""What each observation, model and run is charged for in the store, counted from the records.

Quotas add these up by owner. The account of the room does so for a store that cannot tell its use.
"""

from collections.abc import Iterator
from typing import NamedTuple

from skyfacet.state.artifacts import StoredImage
from skyfacet.state.images.models import Models
from skyfacet.state.observations import Observations
from skyfacet.state.records import Observation, Run
from skyfacet.state.runs import Runs


class Charge(NamedTuple):
    """The bytes that one thing's owner is charged. A queued run counts for all that it may make."""

    owner: str
    record: Observation | StoredImage | Run | None  # none for a model that is being uploaded
    size: int


def charges(runs: Runs, only: str | None = None, stored: bool = True) -> Iterator[Charge]:
    """Yield the charges of every owner, or of `only` one.

    Without `stored` it is quicker, but only the records are right, and not the sizes.
    """
    observations, models = Observations(runs.catalog, runs.store), Models(runs.catalog, runs.store)
    for each in observations.all():
        if only in (None, each.owner):
            yield Charge(each.owner, each, observations.stored_bytes(each) if stored else 0)
    images, uploads = models.all(), models.uploads()
    for model, claim in models.claims().items():
        if only in (None, claim.owner):
            _, image = images.get(model, (claim, None))
            size = sum(tile.size for tile in set(image.tiles) if tile) if image else 0
            if stored and model in uploads:
                size = max(size, models.uploaded_bytes(model))
            yield Charge(claim.owner, image, size)
    kept = runs.kept_bytes() if stored else {}
    for run in runs.without_earlier_steps():
        if only in (None, run.owner):
            yield Charge(run.owner, run, max(run.stored_bytes, kept.get(run.id, 0)))
