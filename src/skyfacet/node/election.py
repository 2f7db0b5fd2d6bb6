"""Who leads: a state machine over two catalog keys, with no I/O and no clock of its own.

The leader rewrites `lease` every second. A follower that has watched the lease stand still for
long enough claims `leader` by compare-and-swap, with the next epoch. Timing only decides how soon
that happens. Safety rests on the version of `leader`, which every commit of a coordinator expects.

A node learns that it leads only by reading back the record that it proposed, so it never needs
to know whether a commit succeeded, failed, or is still on its way.
"""

from collections.abc import Sequence
from dataclasses import dataclass

from skyfacet.catalog import ABSENT
from skyfacet.state.records import Leader, Lease, Node

BEAT_SECONDS = 1.0
LEASE_SECONDS = 10.0
"""How long a follower watches the lease stand still before it takes over."""

RELUCTANT_SECONDS = 30.0
"""The same, for a node that has reason to think that any other would lead better."""

GIVE_WAY_SECONDS = 20.0
"""How long a leader stays on while it is unfit. A new epoch's nodes must join within this."""

_LONGEST_STEP = 1.5 * BEAT_SECONDS


@dataclass(frozen=True)
class View:
    """The two keys, as of one moment."""

    leader: Leader | None = None
    fence: int = ABSENT  # the version of `leader`
    lease: Lease | None = None
    lease_version: int = ABSENT


@dataclass(frozen=True)
class Health:
    """What a node knows about its own ability to lead."""

    spent_epoch: int | None = None  # its head has ended, and a head is never started twice
    spent_fence: int | None = None  # its coordinator has ended, and may have commits in flight
    unfit: bool = False
    relieved_fence: int | None = None  # its coordinator has saved all, because it is being drained


@dataclass(frozen=True)
class Proposal:
    """A commit, to be made only if neither key has changed since `seen`."""

    seen: View
    lease: Lease
    leader: Leader | None = None  # None leaves the record, and so the fence, as it is


class Election:
    """One node's part. Call `step` once a beat, and try to commit what it returns."""

    def __init__(self, name: str, engine: str, may_lead: bool = True) -> None:
        self._name = name
        self._engine = engine
        self._may_lead = may_lead
        self._claim: Leader | None = None
        self._last: tuple[View, float] | None = None
        self._silence = 0.0
        self._unfit_for = 0.0
        self._tolerance = GIVE_WAY_SECONDS
        self._gave_way_in: int | None = None

    def leads(self, view: View) -> bool:
        return self._claim is not None and view.leader == self._claim

    def step(self, view: View, now: float, health: Health) -> Proposal | None:
        """`now` is the node's own monotonic time."""
        previous, then = self._last or (None, now)
        self._last = (view, now)
        # A long gap means that this node or the catalog stood still, and perhaps the leader too.
        elapsed = min(now - then, _LONGEST_STEP)
        self._silence = self._silence + elapsed if view == previous else 0.0
        if self.leads(view):
            return self._lead(view, elapsed, health)
        self._unfit_for = 0.0
        if self._may_lead and self._is_vacant(view, health, just_started=previous is None):
            return self._open_epoch(view)
        return None

    def lost_contact(self) -> None:
        """The catalog did not answer, so the leader may not have been able to renew either."""
        self._silence = 0.0

    def resign(self, view: View) -> Proposal | None:
        if not self.leads(view):
            return None
        self._claim = None
        return Proposal(view, Lease(_next_beat(view), released=True))

    def _lead(self, view: View, elapsed: float, health: Health) -> Proposal | None:
        assert view.leader is not None
        if health.unfit:
            self._unfit_for += elapsed
        else:
            self._unfit_for, self._tolerance = 0.0, GIVE_WAY_SECONDS
        if self._unfit_for >= self._tolerance or health.relieved_fence == view.fence:
            # If no node is fit, terms must grow until one is long enough to get work done.
            self._tolerance *= 2
            self._gave_way_in = view.leader.epoch
            return self.resign(view)
        if health.spent_epoch == view.leader.epoch:
            return self._open_epoch(view)
        refenced = view.leader if health.spent_fence == view.fence else None
        return Proposal(view, Lease(_next_beat(view)), refenced)

    def _is_vacant(self, view: View, health: Health, just_started: bool) -> bool:
        if view.leader is None or view.lease is None:
            return True
        if view.leader.node == self._name and self._gave_way_in != view.leader.epoch:
            # This node's earlier self, or its own last epoch. A namesake that is still
            # running is deposed only once, because only a first look counts.
            replacing = self._claim is not None and self._claim.epoch == view.leader.epoch + 1
            if just_started or replacing:
                return True
        if health.unfit or self._gave_way_in == view.leader.epoch:
            return self._silence >= RELUCTANT_SECONDS
        return view.lease.released or self._silence >= LEASE_SECONDS

    def _open_epoch(self, view: View) -> Proposal:
        epoch = view.leader.epoch + 1 if view.leader else 1
        self._claim = Leader(epoch, self._name, self._engine)
        return Proposal(view, Lease(_next_beat(view)), self._claim)


def should_give_way(leader: Node, epoch: int, live: Sequence[Node], failing: bool) -> bool:
    """Whether another node would lead better. `failing`: the coordinator keeps dying here."""
    rivals = [n for n in live if n.name != leader.name and n.may_lead and n.reaches_store]
    joined = sum(node.epoch == epoch for node in live)
    absent = sum(node.epoch != epoch and node.reaches_store for node in live)
    cut_off = joined < absent  # a node without the store stays away under any leader
    return bool(rivals) and (cut_off or failing or not leader.reaches_store)


def _next_beat(view: View) -> int:
    return view.lease.beat + 1 if view.lease else 1
