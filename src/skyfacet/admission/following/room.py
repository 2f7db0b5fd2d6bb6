"""When a following run gives its room back to an upload.

Such a run cannot end before its ingest is sealed, so it must not hold room that the seal waits for.
That is known of an upload to the ingest itself, or to another Stokes parameter of it. But a sender
may send any of its ingests in step. That seems so when the followed one stands still for as long as
the other is refused. It may only be resting, so the run then keeps the room for its results.
See journal/bugs/follower-stops-an-ingest-in-step.md.
"""

import math
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from dataclasses import replace
from functools import partial

from skyfacet.admission.context import AdmissionContext
from skyfacet.data.sky import stokes_sibling_names
from skyfacet.errors import ConflictError, ForbiddenError, NotFoundError, StoreFullError
from skyfacet.operations.base import PIXEL_BYTES
from skyfacet.state.cluster.users import CLUSTER, User
from skyfacet.state.records import Run
from skyfacet.state.runs import is_following
from skyfacet.state.space.grants import grant_after_giving, granted_bytes
from skyfacet.state.space.quotas import Usage
from skyfacet.state.space.room import RETRY_SECONDS

STILL_SECONDS = 20.0
"""An ingest that takes nothing for so long, while another is refused, is held up by that one.
It is longer than the loss of a node delays a sender."""

STILL_SECONDS_IF_ANOTHERS = 1800.0
"""The same if their owners differ, since even an admin seldom sends those in step. It is within the
hour for which the client repeats an upload."""

_QUOTA_IS_KEPT = (
    "The rest of your quota is kept for the scratch of a cube that follows another ingest: "
    "wait for it, cancel it, or ask an admin for more."
)


def take_room_for_upload(
    context: AdmissionContext, name: str, size: int, user: User, writing: ExitStack
) -> None:
    """Hold room for an upload that has been refused, by taking it from runs that it holds up.

    They ask for all that they need again at the seal.

    Raises:
        ForbiddenError: The upload passes the user's quota in any case.
        StoreFullError: It has no room, or none yet.
    """
    taker = user
    while True:
        try:
            return context.require_room(taker, Usage(size), writing, afresh=False)
        except ForbiddenError:
            followers = [run for run in _followers(context) if run.owner == user.name]
            if not _frees_quota(context, size, user, followers):
                raise
            if not _shrink(context, _held_up(context, followers, name, user), _without_scratch):
                raise StoreFullError(_QUOTA_IS_KEPT, RETRY_SECONDS) from None
        except StoreFullError as refusal:
            if not _free_room(context, name, size, user):
                advice = _advice(context, name, size)
                raise StoreFullError(f"{refusal}{advice}", RETRY_SECONDS) from None
            taker = replace(user, admin=True)  # who need leave none spare, having taken none


def _free_room(context: AdmissionContext, name: str, size: int, user: User) -> bool:
    """Free just what the upload lacks, since anybody could take any more.

    A run that can do without the room gives first, as one that drops its batches can. None is freed
    unless it is enough, as on a disk that others filled.
    """

    def is_enough(runs: list[Run]) -> bool:
        return bool(runs) and context.room.left(size, CLUSTER, *(run.id for run in runs)) >= 0

    def reduced(size: int, run: Run) -> Run:
        results = 0 if _follows(run, name) else run.agenda.needed_bytes
        return _with_room(max(size, results), run)

    def can_give(run: Run) -> bool:
        return reduced(0, _without_batches(run)) != run

    if not is_enough(followers := list(filter(can_give, _followers(context)))):
        return False
    if not is_enough(held_up := list(_held_up(context, followers, name, user))):
        return False
    if not any(map(_surplus, held_up)) and _shrink(context, held_up, _without_batches):
        held_up = list(filter(can_give, map(_without_batches, held_up)))
    if giver := max(held_up, key=lambda run: (_surplus(run), granted_bytes(run)), default=None):
        grant = grant_after_giving(giver, max(size, -context.room.left(size)))
        _shrink(context, [giver], partial(reduced, grant))
    return True


def _follows(run: Run, name: str) -> bool:
    """Tell whether a run follows this ingest, or another Stokes parameter of it."""
    return any(each.name in stokes_sibling_names(name) for each in run.observation.originals)


def _advice(context: AdmissionContext, name: str, size: int) -> str:
    """Name a run whose room a refused upload lacks, if the two may be waiting for each other."""
    for run in _followers(context):
        is_alike = run.observation.owner == context.observations.get(name).owner
        if is_alike and not _follows(run, name) and context.room.left(size, CLUSTER, run.id) >= 0:
            return (
                f" Run {run.id} keeps room until {run.observation.name} is sealed, so cancel it "
                "if that waits for this upload."
            )
    return ""


def _frees_quota(context: AdmissionContext, size: int, user: User, runs: list[Run]) -> bool:
    freed = sum(run.stored_bytes - _without_scratch(run).stored_bytes for run in runs)
    if not freed or user.max_bytes is None:
        return False
    held = context.holdings.count(user.name).get(user.name, Usage())
    return held.total - freed + size <= user.max_bytes


def _followers(context: AdmissionContext) -> list[Run]:
    queue = context.index.view(of_queue=True).queue()
    followers = context.runs.readable(id for id, row in queue.items() if row.is_following)
    return list(filter(is_following, followers))


def _held_up(
    context: AdmissionContext, followers: list[Run], name: str, user: User
) -> Iterator[Run]:
    """Yield the runs whose seal waits for this user's refused upload to the ingest `name`."""
    observations, siblings = context.observations, stokes_sibling_names(name)
    owner = observations.get(name).owner
    for run in followers:
        with suppress(NotFoundError, ConflictError):  # it is about to fail
            found = [observations.get(each.name, each.id) for each in run.observation.originals]
            awaited = {each.name: each.owner for each in found if each.state == "open"}
            is_own = owner in awaited.values()
            if awaited.keys() & siblings or (awaited and owner in run.in_step_with):
                yield run
            elif is_own or (awaited and user.admin):
                still = _seconds_still(context, run, sum(map(observations.accepted_bytes, found)))
                if still >= (STILL_SECONDS if is_own else STILL_SECONDS_IF_ANOTHERS):
                    context.runs.change_follower(run.id, partial(_in_step_with, owner))
                    yield run


def _in_step_with(owner: str, run: Run) -> Run:
    return replace(run, in_step_with=tuple(sorted({owner, *run.in_step_with})))


def _seconds_still(context: AdmissionContext, run: Run, ingested: int) -> float:
    """Return for how long since a refusal a run's ingests are known not to have grown.

    That is noted in its record, since each try of an upload may go to another process.
    """
    now, (before, then) = time.time(), run.ingested_at_refusal or (None, -math.inf)
    age = abs(now - then)  # another node's clock may be far ahead
    if ingested != before and age >= STILL_SECONDS:
        note = ingested, now
        context.runs.change_follower(run.id, lambda run: replace(run, ingested_at_refusal=note))
    return age if ingested == before else 0.0


def _shrink(context: AdmissionContext, runs: Iterable[Run], change: Callable[[Run], Run]) -> bool:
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


def _is_in_batches(run: Run) -> bool:
    return bool(run.has_batches or run.agenda.awaited_bytes)


def _without_batches(run: Run) -> Run:
    """Have a run delete its batches. It keeps their room, to give out as its ingest needs it."""
    return replace(run, drops_batches=True) if _is_in_batches(run) else run


def _surplus(run: Run) -> int:
    """Return what is left of the room that a run had for the batches which it has given up."""
    needed = max(_least_grant(run), 0 if run.drops_batches else run.stored_bytes)
    return max(granted_bytes(run) - needed, 0)


def _least_grant(run: Run) -> int:
    """Return the room that a follower cannot give now: one image's, and that of any batches.

    While they are being deleted, the account counts them twice, so an upload seems to lack more.
    """
    is_deleting = run.steps_done and not run.agenda.held_bytes
    if _is_in_batches(run) and (is_deleting or not run.drops_batches):
        return granted_bytes(run)
    return run.agenda.held_bytes + PIXEL_BYTES * run.provenance.settings["image"]["size"] ** 2


def _with_room(size: int, run: Run) -> Run:
    """Reduce a follower's grant towards this size."""
    size = max(size, _least_grant(run))
    return replace(run, room_bytes=size) if size < granted_bytes(run) else run
