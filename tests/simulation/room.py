"""Users who ask for every kind of run, of a store that is barely large enough.

    python -m tests.simulation.room --seed 1 --faults 1000 [--shards]

The store has no spare room. It grows only for a request that would be refused, and only by as much
as that lacks, and it shrinks again by all that is freed. Now and then it has a little more, for
checkpoints. So whatever takes more than was kept for it leaves some accepted run unable to end.

On top of the usual checks, no run may name more than was kept for it, or store more unless a fault
made it repeat some work. It must then free its orphans, since the store never grows for them.
The campaign fails unless it has tried every kind of run, and has met each case in `REQUIRED`.
"""

import math
import runpy
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from dataclasses import replace
from itertools import cycle, islice
from typing import TypeVar

from skyfacet.admission.workflows import regrouping
from skyfacet.errors import StoreFullError, UnavailableError
from skyfacet.service.context import Context
from skyfacet.service.routes.observations import _upload_check
from skyfacet.state.chunks.format import encode_chunk
from skyfacet.state.cluster.users import CLUSTER
from skyfacet.state.records import Run
from skyfacet.state.space import grants, room
from tests.faults.inside.bugs import BUGS
from tests.simulation import every_kind, judge, users
from tests.simulation.cluster import Cluster
from tests.simulation.data import SHAPE
from tests.simulation.following import Follower
from tests.simulation.regrouping import LOAD_BYTES
from tests.simulation.runtime.backends import Write

T = TypeVar("T")

IMAGE = 4 * SHAPE.pixels**2
KINDS_IN_AN_EPISODE = 2  # at the least
UNCHECKED_UPLOADS = 2**18
"""The bytes that are lent for uploads that go past the API's check of the room, and for a seal."""

KINDS = *every_kind.KINDS, "following-cramped"
"""The last one's ingest never finds spare room, so it must take that of the batches."""

REQUIRED = (
    *(f"kinds tried: {kind}" for kind in KINDS),
    "requests refused for lack of room",
    "runs that skipped checkpoints",
    "runs that saved checkpoints",
    "runs that waited for more room",
    "runs that dropped their batches",
)


class RoomJudge(judge.Judge):
    """It also sets the store's size, and holds each run to its room."""

    def __init__(self, cluster: Cluster, counts: Counter[str]) -> None:
        super().__init__(cluster, counts)
        self._lent = 0  # bytes, to requests that are under way
        self._documents: dict[str, set[str]] = {}  # those that each run was submitted with
        self._most: dict[str, int] = {}  # bytes that have been kept for each
        self._faults_before: dict[str, int] = {}  # each was submitted
        self._seen = set[tuple[str, str]]()
        self._shrink()

    @contextmanager
    def lending(self, size: int) -> Iterator[None]:
        """Let the store have so much spare room during the block."""
        self._lent += size
        self._resize(0)
        try:
            yield
        finally:
            self._lent -= size

    def lend_until_accepted(self, run: str) -> None:
        """Give a follower the room for batches, without which it would have none to drop."""
        while run not in self._most:
            with self.lending(UNCHECKED_UPLOADS + self.overdraft()):
                time.sleep(1)

    def leave_nothing_spare(self) -> None:
        self._cluster.store.leave_room(sum(map(grants.kept_bytes, self.runs.queued())))

    def _shrink(self) -> None:
        dice = self._cluster.world.random
        self._resize(dice.choice([0, 0, round(12 * IMAGE * dice.random())]))
        self._cluster.world.after(dice.uniform(5, 30), self._shrink)

    def _resize(self, spare: int) -> None:
        """Leave so much spare. What a run has written of its slack is not given again.

        A run that was accepted with less than it might need gets the room for its next step.
        """
        active = [run for run in self.latest.values() if not run.finished]
        kept = (
            min(grants.kept_bytes(e), max(self._most[e.id] - self._stored(e), 0)) for e in active
        )
        for run in (e for e in active if e.agenda.needed_bytes > grants.granted_bytes(e)):
            wanted = grants.kept_bytes(replace(run, room_bytes=run.agenda.needed_bytes))
            spare += wanted - grants.kept_bytes(run) + self.overdraft()
            self._note(run, "waited for more room")
        self._cluster.store.leave_room(sum(kept) + self._lent + spare)

    def _note(self, run: Run, case: str) -> None:
        self._counts[f"runs that {case}"] += (run.id, case) not in self._seen
        self._seen.add((run.id, case))

    def overdraft(self) -> int:
        """Return the bytes by which the account keeps more than `_resize` leaves."""
        active = [run for run in self.latest.values() if not run.finished]
        return sum(
            max(grants.kept_bytes(e) + self._stored(e) - self._most[e.id], 0) for e in active
        )

    def _stored(self, run: Run) -> int:
        return self._stored_by_kind(run).total()

    def _stored_by_kind(self, run: Run) -> Counter[str]:
        """Count what a run stores in its own room, which is all but its checkpoints."""
        folders = f"runs/{run.id}/", f"observations/{run.step.operation.get('copy_id')}/"
        sizes, submitted = Counter[str](), self._documents[run.id]
        for key, data in self._cluster.store.contents.objects.items():
            if key.startswith(folders) and key not in submitted and "/checkpoints/" not in key:
                sizes[key.split("/")[2].partition("-")[0]] += len(data)
        return sizes

    def _check(self, run: Run) -> None:
        super()._check(run)
        id = run.id
        if id not in self._documents:
            self._documents[id] = set(self._cluster.store.contents.keys(f"runs/{id}/"))
            self._faults_before[id] = self._counts["faults"]
        self._most[id] = max(
            self._most.get(id, 0), grants.granted_bytes(run) + grants.overhead_bytes(run)
        )
        judge.require(
            self._named_bytes(run) <= self._most[id], 0, f"Run {id} has outgrown its room."
        )
        cases = {
            "skipped checkpoints": "checkpoints were skipped" in "".join(run.warnings),
            "saved checkpoints": run.checkpoints,
            "freed their orphans": run.clearings,
            "dropped their batches": run.drops_batches,
        }
        for case in filter(cases.get, cases):
            self._note(run, case)

    def _after_store_write(self, write: Write) -> None:
        super()._after_store_write(write)
        for id, run in self.latest.items() if write.verb == "put" else ():
            if not run.finished and (excess := self._stored(run) - self._most[id]) > 0:
                sizes = dict(self._stored_by_kind(run))
                is_faulty = self._counts["faults"] > self._faults_before[id]
                judge.require(is_faulty, 0, f"Run {id} has passed its room by {excess}: {sizes}")
                self._note(run, "passed their room after a fault")

    def _named_bytes(self, run: Run) -> int:
        named = {ref.key: ref.size for ref in self._named[run.id] if "/checkpoints/" not in ref.key}
        own = (key for key in named.keys() - self._documents[run.id] if f"/{run.id}/" in key)
        return sum(map(named.get, own))


class CrampedUser(every_kind.VersatileUser):
    _judge: RoomJudge
    _kinds: Iterator[str] | None = None  # which all users share, so that each kind has its turn

    def _choose_kinds(self, count: int) -> list[str]:
        if CrampedUser._kinds is None:  # each episode begins further on, so twelve meet them all
            count, first = KINDS_IN_AN_EPISODE, KINDS_IN_AN_EPISODE * self.episode
            CrampedUser._kinds = islice(cycle(KINDS), first, None)
        return [next(CrampedUser._kinds) for _ in range(count)]

    def _run(self, kind: str, id: str) -> None:
        super()._run(kind, id)
        self._counts[f"kinds tried: {kind}"] += 1

    def _ingest(self) -> str:
        with self._judge.lending(UNCHECKED_UPLOADS):
            return super()._ingest()


def ask_for_room(user: CrampedUser, work: Callable[[Context], T]) -> T:
    """Repeat a request as any user does, and add the room that its refusal says it lacks."""
    with ExitStack() as lent:
        while True:
            try:
                return user._cluster.request(work)
            except StoreFullError as refusal:
                user._counts["requests refused for lack of room"] += 1
                size = int(str(refusal).split()[6].replace(",", ""))
                lent.close()
                lent.enter_context(user._judge.lending(size + user._judge.overdraft()))
            except UnavailableError as error:
                if "is full" in str(error):
                    lent.close()
                    lent.enter_context(user._judge.lending(UNCHECKED_UPLOADS))
            time.sleep(user._random.uniform(0.1, 1))


def send_if_room(user: CrampedUser, id: str, indices: list[int]) -> None:
    """Upload chunks as the API's route does."""
    name = user._observation
    body = b"".join(part for index in indices for part in encode_chunk(user._chunks[index]))

    if "cramped" in name:
        user._judge.lend_until_accepted(name.removesuffix("-data"))
        user._judge.leave_nothing_spare()

    def upload(api: Context) -> None:
        with ExitStack() as writing:
            _upload_check(api, CLUSTER, name, indices)(len(body), writing)
            api.observations.accept_several(name, indices, body, id)

    user._ask(upload)


def let_checkpoints_take_any_room(_: object = None) -> None:
    """A checkpoint is written whatever it leaves for its own result, or for other runs."""
    holding = room.Room.holding
    room.Room.holding = lambda self, size, margin, *own: holding(
        self, size, -math.inf if own and margin else margin, *own
    )


def cramp() -> None:
    regrouping.load_bytes_for = lambda *_: LOAD_BYTES
    users.User._ask, Follower.send = ask_for_room, send_if_room


if __name__ == "__main__":
    BUGS["checkpoints-take-any-room"] = let_checkpoints_take_any_room
    cramp()
    users.User, users.REQUIRED, judge.Judge = CrampedUser, REQUIRED, RoomJudge
    runpy.run_module("tests.simulation", run_name="__main__")
