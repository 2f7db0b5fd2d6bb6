"""Fair share: whose turn it is, by what each owner has used of late.

Shares are proportions and not a strict order, so a heavy user is slowed and never stopped.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from typing import NamedTuple

from skyfacet.state.records import Priority, QueueEntry

HALF_LIFE = 6 * 3600.0
"""Seconds in which past use loses half its weight."""

LEAST_FAVOUR = 1 / 16
AGEING_SECONDS = 120.0
"""An owner with no run active moves up by one turn in this time."""

_FORGOTTEN = 1e-3  # core-seconds
_WEIGHTS: dict[Priority, float] = {"low": 1, "normal": 4, "high": 16, "urgent": 64}


class RunShare(NamedTuple):
    """A run's fair share of the gridders: its owner's weight, and its own among that
    owner's runs.
    """

    owner: str | None = None  # urgent runs count as one owner of their own
    of_owner: float = 1.0  # the weight against other owners
    of_run: float = 1.0  # against that owner's other runs


class FairShareAccounts:
    """The fair-share accounts: each user's entitlement, and their recent use of the cluster."""

    def __init__(self, use: Mapping[str, float]) -> None:
        self.use = defaultdict(float, use)
        """Each owner's recent use of the cluster, in core-seconds."""
        self.entitled: Mapping[str, float] = {}
        """The shares that admins have set. Any other owner has 1."""
        self._unserved: dict[str, float] = {}  # for how long each has had no run active

    def charge_core_usage(
        self, tickets: Mapping[str, QueueEntry], cores: Mapping[str, float], seconds: float
    ) -> None:
        """Charge each owner for the cores that their runs held for `seconds`, and let older use
        decay.
        """
        fading = 0.5 ** (seconds / HALF_LIFE)
        faded = {owner: used * fading for owner, used in self.use.items() if used > _FORGOTTEN}
        self.use = defaultdict(float, faded)
        for run, held in cores.items():
            self.use[tickets[run].owner] += held * seconds
        idle = _owners(tickets) - {tickets[run].owner for run in cores}
        self._unserved = {owner: self._unserved.get(owner, 0.0) + seconds for owner in idle}

    def ranking(self, tickets: Mapping[str, QueueEntry], active: Collection[str]) -> list[str]:
        """Rank the runs that are not paused, most deserving first.

        Owners take turns, and one with twice the weight gets two turns for another's one.
        An owner's own runs go by priority, and then in the order of the queue.
        """
        weights, taken = self._owner_weights(tickets), Counter[str]()
        turns: dict[str, tuple[bool, float, int]] = {}
        for run in sorted(tickets, key=lambda r: (r not in active, -_WEIGHTS[tickets[r].priority])):
            if not (ticket := tickets[run]).paused:
                taken[ticket.owner] += 1
                turn = taken[ticket.owner] / weights[ticket.owner]
                turn -= self._unserved.get(ticket.owner, 0.0) / AGEING_SECONDS
                turns[run] = ticket.priority != "urgent", turn, ticket.accepted
        return sorted(turns, key=turns.__getitem__)

    def gridder_shares(
        self, tickets: Mapping[str, QueueEntry], runs: Collection[str]
    ) -> dict[str, RunShare]:
        """Return each run's share of the gridders.

        More runs or higher priorities win nothing from other owners, except for urgent ones.
        """
        weights = self._owner_weights(tickets)
        urgent = RunShare(None, _WEIGHTS["urgent"] * max(weights.values(), default=1.0))

        def portion(ticket: QueueEntry) -> RunShare:
            if ticket.priority == "urgent":
                return urgent
            return RunShare(ticket.owner, weights.get(ticket.owner, 1.0), _WEIGHTS[ticket.priority])

        return {run: portion(tickets[run]) for run in runs}

    def _owner_weights(self, tickets: Mapping[str, QueueEntry]) -> dict[str, float]:
        """Return each owner's weight: their share, halved for each time they have used it, as in
        Slurm.
        """
        shares = {owner: self.entitled.get(owner, 1.0) for owner in _owners(tickets)}
        used = max(sum(self.use[owner] for owner in shares), _FORGOTTEN)
        per_share = used / (sum(shares.values()) or 1)
        return {
            owner: share * max(0.5 ** (self.use[owner] / (share * per_share)), LEAST_FAVOUR)
            for owner, share in shares.items()
        }


def _owners(tickets: Mapping[str, QueueEntry]) -> set[str]:
    return {ticket.owner for ticket in tickets.values() if not ticket.paused}
