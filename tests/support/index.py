"""Doing the leader's work on the index, and counting what it should hold without it."""

from collections import defaultdict
from functools import partial

from skyfacet.state.changes import changed_records
from skyfacet.state.images.models import Models
from skyfacet.state.index.keeping import BATCH, IndexKeeper
from skyfacet.state.observations import Observations
from skyfacet.state.observations.senders import RECORD_BYTES
from skyfacet.state.records import Run, decode, decode_readable_entries
from skyfacet.state.runs import Runs
from skyfacet.state.space.charges import RECORD_OVERHEAD, receipt_bytes, record_bytes, steps_bytes
from skyfacet.state.space.quotas import Usage


def recount(runs: Runs) -> dict[str, Usage]:
    """Count each owner's usage from all the records, as the last release did for each request."""
    catalog, usage = runs.catalog, defaultdict[str, Usage](Usage)
    observations, models = Observations(catalog, runs.store), Models(catalog, runs.store)
    for each in observations.all():
        records = record_bytes(each) + each.senders * RECORD_BYTES
        usage[each.owner] += Usage(observations.stored_bytes(each), records)
    images, uploads = models.all(), models.uploads()
    for model, claim in models.claims().items():
        _, image = images.get(model, (claim, None))
        size = sum(tile.size for tile in set(image.tiles) if tile) if image else 0
        uploaded = models.uploaded_bytes(model) if model in uploads else 0
        usage[claim.owner] += Usage(max(size, uploaded), record_bytes(image))
    entries = catalog.scan("runs/")
    for key, run in decode_readable_entries(entries, partial(decode, Run)).items():
        record = len(entries[key].value) + RECORD_OVERHEAD
        kept, earlier = (
            catalog.get(f"kept/{run.id}"),
            run.agenda.step_number - bool(run.step.manifest),
        )
        size = max(run.stored_bytes, int(kept.value) if kept else 0)
        usage[run.owner] += Usage(size, record + steps_bytes(run, earlier), receipt_bytes(run))
    return dict(usage)


def bring_index_up_to_date(runs: Runs) -> None:
    keeper = IndexKeeper(runs, {})

    def take_in(marks: dict) -> None:
        items = list(marks.items())
        for first in range(0, len(items), BATCH):
            assert keeper.take_in(dict(items[first : first + BATCH]))

    if (records := keeper.records_to_build_from()) is not None:
        take_in(dict.fromkeys(records))
        keeper.end_building()
    take_in(changed_records(runs.catalog))
