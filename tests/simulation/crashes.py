"""Every kind of run, beside paused ones in a store with nothing to spare, while its writers crash.

    python -m tests.simulation.crashes FIRST_SEED LAST_SEED

Workers and coordinators are killed just after they have stored something. Every run must end with
the right result, and must at no moment store more than was kept for it. The campaign in `room` has
all other faults, after which a writer that was given up may still store one more result.
"""

import sys
from collections import Counter
from copy import copy

from tests.simulation.room import KINDS, CrampedUser, RoomJudge, cramp
from tests.simulation.runtime.backends import Write
from tests.simulation.scenarios import Desk, play

CRASHES_IN_A_RUN = 4
CHANCE = 0.15  # of a crash after each put


class BareJudge(RoomJudge):
    """Its store has nothing to spare from the moment that a run is accepted."""

    def _shrink(self) -> None:
        self._resize(0)
        self._cluster.world.after(1, self._shrink)


def every_kind_runs_in_its_room(desk: Desk, seed: int, most: int = CRASHES_IN_A_RUN) -> None:
    cramp()
    cluster, counts, user = desk.cluster, Counter[str](), copy(desk)
    user.__class__, user._judge, user._counts = CrampedUser, BareJudge(cluster, counts), counts
    desk._judge = user._judge
    user.leaving = True  # so that it cancels nothing
    dice, crashes = cluster.world.random, Counter[str]()
    dice.seed(seed)
    user._random.seed(seed)

    def crash(write: Write) -> None:
        kind, run, *rest = write.key.split("/") if "/" in write.key else ("", "")
        is_a_workers = write.verb == "put" and kind == "runs" and rest[1:]
        if is_a_workers and crashes[run] < most and dice.random() < CHANCE:
            crashes[run] += 1
            working = ("coordinator", "Gridder", "FacetWorker")
            others = [e for e in cluster.processes() if any(role in e.name for role in working)]
            victim = dice.choice([write.sender, dice.choice(others or [write.sender])])
            cluster.world.after(0, victim.kill)

    for number in range(3):  # without whose room, the store itself would refuse any excess
        with user._judge.lending(2**20):
            id = desk.submit("clean", f"bystander-{number}")
        desk._ask(lambda api, id=id: api.runs.amend(id, paused=True))
    cluster.store.on_effect.append(crash)
    for kind in *KINDS, "following-cramped-clean":  # which has no batches to give up
        user._run(kind, kind)
    assert counts["runs complete"] >= len(KINDS) and counts["requests refused for lack of room"]
    assert counts["runs that freed their orphans"] >= most


if __name__ == "__main__":
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        play(every_kind_runs_in_its_room, 2 + seed % 3, seed)
        print(f"Seed {seed} has passed.", flush=True)
