"""Giving a queued run more of the store's room than it was accepted with."""

from functools import partial

from skyfacet.errors import ForbiddenError, StoreFullError
from skyfacet.state.cluster.users import CLUSTER, Users
from skyfacet.state.runs import Runs
from skyfacet.state.runs.commits import FencedRun
from skyfacet.state.space.grants import granted_bytes
from skyfacet.state.space.quotas import StorageUsage, Usage
from skyfacet.state.space.room import Room


def extend_grant(runs: Runs, room: Room, fenced: FencedRun, scratch: int = 0) -> str:
    """Commit a larger grant if there is room for one. Return a refusal if the step cannot begin.

    What passes the run's charge must also fit in its owner's quota.
    """
    run, granted = fenced.run, granted_bytes(fenced.run)
    owner, needed = (
        Users(runs.catalog).find(run.owner) or CLUSTER,
        run.agenda.needed_bytes + scratch,
    )
    try:
        if (uncharged := needed - run.stored_bytes) > 0:
            StorageUsage(runs.catalog, runs.store, 0).require_quota(owner, Usage(uncharged))
        fenced.extend_grant(partial(room.grant, user=owner, least=max(needed, granted)))
    except (ForbiddenError, StoreFullError) as refusal:
        return str(refusal) if needed > granted else ""
    return ""
