"""Finding the run whose facets do not fit where its plan says that they do.

A supervisor reports which facet worker it has killed for passing its cap, so no other death counts
here. If several runs shared that worker, any may be to blame. So each then has the cluster to
itself until it has saved more work, and only what happens while it is alone is held against it.
"""

from collections.abc import Mapping

OVERFLOWS = 3


class MemoryOverflowTracker:
    """The record of which runs were on facet workers that were killed for using too much memory."""

    def __init__(self) -> None:
        self._strikes: dict[str, tuple[float, int]] = {}  # by run: its progress, and how many
        self._nodes: dict[str, set[str]] = {}

    def is_suspect(self, run: str, progress: float) -> bool:
        return run in self._strikes and self._strikes[run][0] >= progress

    def suspected_hosts(self, run: str) -> set[str]:
        """Return the nodes on which a run has passed the cap alone, and not for the first time."""
        return self._nodes.get(run, set())

    def record(self, tenants: Mapping[str, float], node: str = "") -> str | None:
        """Record that a facet worker passed its memory limit, and return a run that must fail, if
        any.

        `tenants` gives the progress of each run that the worker served.
        """
        for run, progress in tenants.items():
            before = self._strikes[run][1] if self.is_suspect(run, progress) else 0
            self._strikes[run] = progress, before + (len(tenants) == 1)
            if len(tenants) == 1 and before:
                self._nodes.setdefault(run, set()).add(node)
        return next((run for run in tenants if self._strikes[run][1] >= OVERFLOWS), None)

    def forget(self, run: str) -> None:
        self._strikes.pop(run, None)
        self._nodes.pop(run, None)
