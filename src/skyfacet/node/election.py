"""Who leads: a state machine over two catalog keys, with no I/O and no clock of its own.

The leader rewrites `lease` twice a second. A follower that has watched the lease stand still for
long enough claims `leader` by compare-and-swap, with the next epoch. Timing only decides how soon
that happens. Safety rests on the version of `leader`, which every commit of a coordinator expects.

A node learns that it leads only by reading back the record that it proposed, so it never needs
to know whether a commit succeeded, failed, or is still on its way.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass

from skyfacet.catalog import ABSENT
from skyfacet.state.records import Leader, Lease, Node

STEP_SECONDS = 0.5
"""The seconds between a node's reads of the leader and lease, and so between renewals of the
lease."""

BEAT_SECONDS = 1.0
LEASE_SECONDS = 3.0
"""How long the leader's lease must go unrenewed before another node takes over."""

HEAD_START_SECONDS = 2.0
"""A node that would have to restart every worker waits this much longer, if a standby need not."""

STANDBYS = 2

RELUCTANT_SECONDS = 30.0
"""The extra seconds that a node waits before taking over, if any other would lead better."""

GIVE_WAY_SECONDS = 20.0
"""How long a leader stays on while it is unfit. A new epoch's nodes must join within this."""

SLOW_LATENESS, PROMPT_LATENESS = 0.02, 0.005
"""A node whose threads usually wake so many seconds late is slow. The second is prompt."""

SLOW_SECONDS, SLOW_SECONDS_PER_NODE = 3.0, 0.02
"""How long a slow leader stays on, which grows as an election's cost does.

See journal/slow-leader.md."""

RECOVERED_SECONDS = 600.0
"""That time doubles whenever the node has been too slow, until it has led so long without."""

_LONGEST_STEP = 2 * STEP_SECONDS


@dataclass(frozen=True)
class LeaderRecords:
    """The catalog's records of the leader and its lease, as of one moment.

    A record that cannot be read is None, but has a version.
    """

    leader: Leader | None = None
    fence: int = ABSENT  # the version of `leader`
    lease: Lease | None = None
    lease_version: int = ABSENT


@dataclass(frozen=True)
class LeadershipFitness:
    """What a node knows about its own ability to lead."""

    spent_epoch: int | None = None  # its head has ended, and a head is never started twice
    spent_fence: int | None = None  # its coordinator has ended, and may have commits in flight
    unfit: bool = False
    slow_among: int = 0  # the number of nodes, if it leads, is slow, and has a standby that is not
    relieved_fence: int | None = None  # its coordinator has saved all, because it is being drained
    holds_epoch: int | None = None  # its Redis has the state of that epoch's head
    standbys: tuple[str, ...] = ()  # whom it has chosen, if it leads
    next_build: str | None = None  # that it wants to lead next, if it leads
    defers: bool = False  # a live node has the build that the lease wants, and this one has not


@dataclass(frozen=True)
class LeadershipProposal:
    """A change to the leader or its lease, to commit only if neither has changed since `seen`."""

    seen: LeaderRecords
    lease: Lease
    leader: Leader | None = None  # None leaves the record, and so the fence, as it is


class Election:
    """One node's part in electing a leader.

    Call `step` every `STEP_SECONDS`, and try to commit what it returns.
    """

    def __init__(
        self,
        name: str,
        engine: str,
        may_lead: bool = True,
        redis: str | None = None,
        build: str = "",
    ) -> None:
        """Take the node's name, and the addresses of its Ray head and Redis for when it leads."""
        self._name, self._build = name, build
        self._next_build = build
        self._engine, self._redis = engine, redis
        self._beat, self._since_beat = 0, 0.0
        self._may_lead = may_lead
        self._claim: Leader | None = None
        self._last: tuple[LeaderRecords, float] | None = None
        self._silence = 0.0
        self._unfit_for = self._fit_for = self._slow_for = 0.0
        self._slow_terms, self._prompt_for = 0, 0.0
        self._tolerance = GIVE_WAY_SECONDS
        self._gave_way_in: int | None = None

    def leads(self, view: LeaderRecords) -> bool:
        return self._claim is not None and view.leader == self._claim

    def may_open(self, view: LeaderRecords) -> bool:
        """Tell whether the next `step` of a follower might claim the lead."""
        is_released = view.lease is not None and view.lease.released
        return not self._last or is_released or self._silence + _LONGEST_STEP >= LEASE_SECONDS

    def step(
        self, view: LeaderRecords, now: float, health: LeadershipFitness
    ) -> LeadershipProposal | None:
        """Return the change to the leader or the lease that this node should try to commit now, if
        any.

        `now` is the node's own monotonic time.
        """
        previous, then = self._last or (None, now)
        self._last = (view, now)
        # A long gap means that this node or the catalog stood still, and perhaps the leader too.
        elapsed = min(now - then, _LONGEST_STEP)
        self._silence = self._silence + elapsed if view == previous else 0.0
        self._beat = view.lease.beat if view.lease else self._beat
        self._next_build = health.next_build or self._build
        if self.leads(view):
            return self._lead(view, elapsed, health)
        self._unfit_for = self._slow_for = 0.0
        if not self._may_lead:
            return None
        if self._is_own_remnant(view, just_started=previous is None and not health.defers):
            return self._propose_epoch_after_head_failure(view, health)
        return self._open_epoch(view, health) if self._is_vacant(view, health) else None

    def on_catalog_failure(self) -> None:
        """Restart the leader's timeout after the catalog failed, since it could not renew its lease
        either.
        """
        self._silence = 0.0

    def resign(self, view: LeaderRecords) -> LeadershipProposal | None:
        if not self.leads(view):
            return None
        self._claim = None
        return self._release(view)

    def _lead(
        self, view: LeaderRecords, elapsed: float, health: LeadershipFitness
    ) -> LeadershipProposal | None:
        assert view.leader is not None
        self._unfit_for = self._unfit_for + elapsed if health.unfit else 0.0
        self._fit_for = 0.0 if health.unfit else self._fit_for + elapsed
        if self._fit_for >= self._tolerance:  # any sooner, and it may not have found out yet
            self._tolerance = GIVE_WAY_SECONDS
        is_slow = self._has_been_slow_too_long(elapsed, health.slow_among)
        if self._unfit_for >= self._tolerance or is_slow or health.relieved_fence == view.fence:
            # If no node is fit, terms must grow until one is long enough to get work done.
            self._tolerance *= 2
            self._gave_way_in = view.leader.epoch
            return self.resign(view)
        if health.spent_epoch == view.leader.epoch:
            return self._propose_epoch_after_head_failure(view, health)
        self._since_beat += elapsed
        beats, self._since_beat = divmod(self._since_beat, BEAT_SECONDS)
        lease = Lease(self._beat + int(beats), standbys=health.standbys, build=self._next_build)
        return LeadershipProposal(
            view, lease, view.leader if health.spent_fence == view.fence else None
        )

    def _has_been_slow_too_long(self, elapsed: float, nodes: int) -> bool:
        """It may be leading that makes any node slow, and then terms must grow."""
        self._slow_for = self._slow_for + elapsed if nodes else 0.0
        self._prompt_for = 0.0 if nodes else self._prompt_for + elapsed
        if self._prompt_for >= RECOVERED_SECONDS:
            self._slow_terms = 0
        patience = (SLOW_SECONDS + SLOW_SECONDS_PER_NODE * nodes) * 2**self._slow_terms
        is_over = self._slow_for >= patience
        self._slow_terms += is_over
        return is_over

    def _is_own_remnant(self, view: LeaderRecords, just_started: bool) -> bool:
        """Return whether the recorded leader is this node before a restart, or in its last epoch.

        A namesake that is still running is deposed only once, because only a first look counts.
        """
        if not view.leader or view.leader.node != self._name:
            return False
        replacing = self._claim is not None and self._claim.epoch == view.leader.epoch + 1
        return (just_started or replacing) and self._gave_way_in != view.leader.epoch

    def _is_vacant(self, view: LeaderRecords, health: LeadershipFitness) -> bool:
        if view.fence == ABSENT:
            return True
        has_given_way = view.leader and self._gave_way_in == view.leader.epoch
        if health.unfit or health.defers or has_given_way:
            return self._silence >= RELUCTANT_SECONDS
        wait = 0.0 if view.lease and view.lease.released else LEASE_SECONDS
        return self._silence >= wait + HEAD_START_SECONDS * self._defers_to_standby(view, health)

    def _defers_to_standby(self, view: LeaderRecords, health: LeadershipFitness) -> bool:
        """Return whether to leave the lead to a standby, which unlike this node could keep the
        workers.
        """
        standbys = set(view.lease.standbys if view.lease else ()) - {self._name}
        return bool(standbys) and not _is_warm(view, health)

    def _propose_epoch_after_head_failure(
        self, view: LeaderRecords, health: LeadershipFitness
    ) -> LeadershipProposal:
        """Propose a new epoch for this node's failed Ray head, or stand down if a standby has its
        state.
        """
        if not self._defers_to_standby(view, health):
            return self._open_epoch(view, health)
        self._claim = None
        return self._release(view)

    def _release(self, view: LeaderRecords) -> LeadershipProposal:
        standbys = view.lease.standbys if view.lease else ()
        return LeadershipProposal(
            view, Lease(self._beat + 1, released=True, standbys=standbys, build=self._next_build)
        )

    def _open_epoch(self, view: LeaderRecords, health: LeadershipFitness) -> LeadershipProposal:
        last = view.leader
        # Every epoch took a commit, so the catalog's versions are a bound if the record is lost.
        epoch = 1 + (last.epoch if last else max(view.fence, view.lease_version))
        session = last.session if last and _is_warm(view, health) else epoch
        fell_silent = last and last.node != self._name and self._silence >= LEASE_SECONDS
        deposed = last.node if last and fell_silent else None
        self._claim = Leader(
            epoch, self._name, self._engine, session, self._redis, deposed, self._build
        )
        return LeadershipProposal(view, Lease(self._beat + 1, build=self._build), self._claim)


def _is_warm(view: LeaderRecords, health: LeadershipFitness) -> bool:
    return view.leader is not None and health.holds_epoch == view.leader.epoch


def choose_standbys(
    present: Sequence[str], heirs: Iterable[Node], leader: Leader
) -> tuple[str, ...]:
    """Return the nodes that are to replicate the head's state, keeping the `present` ones.

    Nodes outside the leader's rack come first, then those with no workers, and then the last by
    name, which are the last to get facets.

    A node that has just come back fills a spare place at once. It needs several seconds to join
    Ray and to reach the store again, and can copy the state meanwhile.
    """
    rack = next((node.rack for node in heirs if node.name == leader.node), None)

    def rank(node: Node) -> tuple[bool, bool, bool, bool, str]:
        is_ready = node.epoch == leader.epoch and node.reaches_store
        return is_ready, node.rack != rack, node.name in present, not node.cores, node.name

    alike = (n for n in heirs if n.build == leader.build)
    others = (n for n in alike if n.may_lead and n.has_redis and n.name != leader.node)
    able = sorted((n for n in others if n.epoch in (0, leader.epoch)), key=rank, reverse=True)
    return tuple(sorted(node.name for node in able[:STANDBYS]))


def should_give_way(leader: Node, epoch: int, live: Sequence[Node], failing: bool) -> bool:
    """Return whether the leader should stand down, because another node would lead better.

    `failing` says that the coordinator keeps dying on the leader.
    """
    rivals = [n for n in live if n.name != leader.name and n.may_lead and n.reaches_store]
    joined = sum(node.epoch == epoch for node in live)
    absent = sum(n.epoch != epoch and n.reaches_store and n.build == leader.build for n in live)
    cut_off = joined < absent  # a node without the store stays away under any leader
    return bool(rivals) and (cut_off or failing or not leader.reaches_store)
