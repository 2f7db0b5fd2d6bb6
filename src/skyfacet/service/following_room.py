"""When a following run gives its room back to an upload.

Such a run cannot end before its ingest is sealed, so it must not hold room that the seal waits for.
That is known of an upload to the ingest itself, or to another Stokes parameter of it. But a sender
may send any of its ingests in step. That shows when the followed one stands still for as long as
the other is refused. See journal/bugs/follower-stops-an-ingest-in-step.md.
"""

import math
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import replace

from skyfacet.data.sky import stokes_sibling_names
from skyfacet.errors import ConflictError, ForbiddenError, NotFoundError, StoreFullError
from skyfacet.operations.base import PIXEL_BYTES
from skyfacet.service.context import Context
from skyfacet.state.quotas import Usage
from skyfacet.state.records import Run
from skyfacet.state.room import RETRY_SECONDS, granted_bytes
from skyfacet.state.runs import is_following
from skyfacet.state.users import User
from skyfacet.workflows.following import JOINED_AT_ONCE

STILL_SECONDS = 20.0
"""An ingest that takes nothing for so long, while another is refused, is held up by that one.
It is longer than the loss of a node delays a sender."""

_QUOTA_IS_KEPT = (
    "The rest of your quota is kept for the scratch of a cube that follows another ingest: "
    "wait for it, cancel it, or ask an admin for more."
)


def take_room_for_upload(
    context: Context, name: str, size: int, user: User, writing: ExitStack
) -> None:
    """Hold room for an upload that has been refused, by taking it from runs that it holds up.

    Each gives up a cube's scratch first. It asks for all that it needs again at the seal.

    Raises:
        ForbiddenError: The upload passes the user's quota in any case.
        StoreFullError: It has no room, or none yet.
    """
    try:
        context.require_room(user, Usage(size), writing, afresh=False)
    except ForbiddenError:
        followers = [run for run in _followers(context) if run.owner == user.name]
        if not _frees_quota(context, size, user, followers):
            raise
        held_up = list(_held_up(context, followers, name, user))
        if not _shrink(context, held_up, _without_scratch):
            raise StoreFullError(_QUOTA_IS_KEPT, RETRY_SECONDS) from None
    except StoreFullError:
        if not _free_room(context, name, size, user):
            raise
    else:
        return
    take_room_for_upload(context, name, size, user, writing)


def _free_room(context: Context, name: str, size: int, user: User) -> bool:
    """Take no room that would not be enough, as when something else has filled the disk."""

    def is_enough(runs: list[Run]) -> bool:
        return bool(runs) and context.room.left(size, user, *(run.id for run in runs)) >= 0

    if not is_enough(followers := _followers(context)):
        return False
    held_up = list(_held_up(context, followers, name, user))
    return is_enough(held_up) and (
        _shrink(context, held_up, _without_scratch) or _shrink(context, held_up, _with_one_image)
    )


def _frees_quota(context: Context, size: int, user: User, runs: list[Run]) -> bool:
    freed = sum(run.stored_bytes - _without_scratch(run).stored_bytes for run in runs)
    if not freed or user.max_bytes is None:
        return False
    held = context.holdings.count(user.name).get(user.name, Usage())
    return held.total - freed + size <= user.max_bytes


def _followers(context: Context) -> list[Run]:
    """List the following runs that have room to give."""
    following = filter(is_following, context.runs.queued())
    return [run for run in following if _with_one_image(_without_scratch(run)) != run]


def _held_up(context: Context, followers: list[Run], name: str, user: User) -> Iterator[Run]:
    """Yield the runs whose seal waits for this user's refused upload to the ingest `name`."""
    observations, siblings = context.observations, stokes_sibling_names(name)
    for run in followers:
        with suppress(NotFoundError, ConflictError):  # it is about to fail
            found = [observations.get(each.name, each.id) for each in run.observation.originals]
            awaited = [each for each in found if each.state == "open"]
            if any(each.name in siblings for each in awaited) or (
                any(user.admin or each.owner == user.name for each in awaited)
                and _stands_still(context, run, sum(map(observations.accepted_bytes, found)))
            ):
                yield run


def _stands_still(context: Context, run: Run, ingested: int) -> bool:
    """Tell whether a run's ingests have not grown since a refusal of `STILL_SECONDS` ago.

    That is noted in its record, since each try of an upload may go to another process.
    """
    now, (before, then) = time.time(), run.ingested_at_refusal or (None, -math.inf)
    if abs(now - then) < STILL_SECONDS:  # another node's clock may be far ahead
        return False
    if ingested != before:
        note = ingested, now
        context.runs.change_follower(run.id, lambda run: replace(run, ingested_at_refusal=note))
    return ingested == before


def _shrink(context: Context, runs: list[Run], change: Callable[[Run], Run]) -> bool:
    """Commit a change to these runs, and return whether it altered any."""
    ids = [run.id for run in runs if change(run) != run]
    for id in ids:
        context.runs.change_follower(id, change)
    if ids:
        context.room.refresh(math.inf)
    return bool(ids)


def _without_scratch(run: Run) -> Run:
    least = run.agenda.needed_bytes
    if run.agenda.awaited_bytes != 0 or run.stored_bytes <= least:
        return run
    room = min(run.room_bytes or least, least)
    return replace(run, foreseen_scratch=None, stored_bytes=least, room_bytes=room)


def _with_one_image(run: Run) -> Run:
    """Have a run drop any batches, and keep the room for one image."""
    if run.drops_batches:
        return run
    if not (run.has_batches or run.agenda.awaited_bytes):
        image = PIXEL_BYTES * run.provenance.settings["image"]["size"] ** 2
        return replace(run, room_bytes=image) if image < granted_bytes(run) else run
    room = run.agenda.held_bytes + run.stored_bytes // (1 + JOINED_AT_ONCE)
    return replace(run, drops_batches=True, room_bytes=room)
