"""How much a user may queue and store. Several nodes may check at once, so a quota is not exact."""

import time
from collections import Counter
from collections.abc import Collection

from skyfacet.errors import ForbiddenError
from skyfacet.schemas import BusyError
from skyfacet.storage.catalog import Catalog
from skyfacet.storage.models import Models
from skyfacet.storage.observations import Observations
from skyfacet.storage.records import VISIBILITY_BYTES, Ticket
from skyfacet.storage.runs import Runs
from skyfacet.storage.store import Store
from skyfacet.storage.users import CLUSTER, User

QUEUE_RETRY_SECONDS = 5.0
RECOUNT_SECONDS = 2.0
RECOUNT_REST = 20.0
"""Uploads wait this many times as long as the last count took before they cause another."""


def require_place(queue: Collection[Ticket], most: int, user: User) -> None:
    """A user with nothing queued is let into a full queue, or a few could shut out the rest."""
    own = sum(ticket.owner == user.name for ticket in queue)
    if user.most_runs is not None and own >= user.most_runs:
        sentence = f"You may queue {user.most_runs} runs at once: submit this one later."
        raise BusyError(sentence, QUEUE_RETRY_SECONDS)
    if len(queue) >= most and (own or user is CLUSTER):
        raise BusyError("The queue is full: submit the run again later.", QUEUE_RETRY_SECONDS)


class Holdings:
    """What each owner stores, counted from the records, so that no tally can drift from them."""

    def __init__(self, catalog: Catalog, store: Store) -> None:
        self._observations = Observations(catalog, store)
        self._models = Models(catalog, store)
        self._runs = Runs(catalog, store)
        self._counted, self._recount = Counter[str](), 0.0

    def count(self) -> Counter[str]:
        began, counted = time.monotonic(), Counter[str]()
        for observation in self._observations.all():
            if not observation.streamed:
                visibilities = self._observations.visibilities(observation)
                counted[observation.owner] += VISIBILITY_BYTES * visibilities
        for claim, image in self._models.all().values():
            counted[claim.owner] += sum(tile.size for tile in image.tiles if tile)
        for run in self._runs.all():
            counted[run.owner] += run.stored_bytes
        now = time.monotonic()
        self._counted = counted
        self._recount = now + max(RECOUNT_SECONDS, RECOUNT_REST * (now - began))
        return counted

    def require_room(self, user: User, size: int = 0) -> None:
        """For `size` more bytes. A user with no quota costs no read."""
        if (
            user.most_bytes is not None
            and (held := self.count()[user.name]) + size > user.most_bytes
        ):
            raise ForbiddenError(
                f"You store {held:,} bytes of the {user.most_bytes:,} that you may, which leaves "
                "no room for this: use `skyfacet delete`, or ask an admin for more."
            )

    def require_room_for_upload(self, user: User, size: int) -> None:
        """The same, but by a recent count and what has passed here since, until that says no."""
        if user.most_bytes is None:
            return
        if time.monotonic() > self._recount or self._counted[user.name] + size > user.most_bytes:
            self.require_room(user, size)
        self._counted[user.name] += size
