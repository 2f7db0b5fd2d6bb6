"""The progress and statistics of a pass, which are shown to users and decide nothing.

No decision depends on any of this.
"""

import time
from collections import deque
from collections.abc import Collection

import numpy as np

from skyfacet.planning.memory import PROCESS_BYTES
from skyfacet.scheduler.messages import Worker
from skyfacet.scheduler.schedule import OVERDUE, STORE_PAUSE, Schedule
from skyfacet.state.records import LivePassProgress
from skyfacet.system import allocator

RATE_SAMPLES = 5
FEWEST_PACE_SAMPLES, PACE_SAMPLES = 3, 60  # which are a second apart
LONGEST_ESTIMATE = 30 * 86400.0  # seconds
STILL_SECONDS, STILL_CLEANING_SECONDS = 60.0, 600.0
"""A pass has stalled if it has not advanced for so long, beyond the time of an overdue unit. A
round of minor cycles shows no advance until a facet has ended it."""

COUNTS = (
    "units_replayed",
    "units_from_logs",
    "units_adopted",
    "units_speculated",
    "units_called_off",
    "facets_moved",
    "facets_restored",
    "facets_adopted",
    "checkpoints",
    "saving_seconds",
    "contributions",
    "exchanged_bytes",
    "cache_read_bytes",
    "store_read_bytes",
)


class Pace:
    """How fast a run has lately advanced in one pass."""

    def __init__(self) -> None:
        self._history = deque[tuple[float, float]](maxlen=PACE_SAMPLES)

    def seconds_left(self, share: float, now: float) -> float | None:
        """Note the share of the run that is done, and estimate the seconds that the rest takes.

        There is no estimate for a run that has just begun, has been set back, or hardly moves.
        """
        if self._history and share < self._history[-1][1]:
            self._history.clear()
        self._history.append((now, share))
        began, before = self._history[0]
        if len(self._history) < FEWEST_PACE_SAMPLES or share <= before:
            return None
        left = (1 - share) * (now - began) / (share - before)
        return left if left <= LONGEST_ESTIMATE else None


class PassProgressReport:
    """The progress and statistics of one pass, for users."""

    def __init__(self, schedule: Schedule, now: float) -> None:
        self._schedule = schedule
        self._started = self._last = now
        self._cpu = time.process_time()
        self._gridder_seconds = 0.0
        self._history = deque([(now, 0)], RATE_SAMPLES)
        self._reached, self._advanced = 0.0, now

    def tick(self, gridders: int, now: float) -> None:
        self._gridder_seconds += gridders * (now - self._last)
        self._last = now

    def live(self, gridders: Collection[Worker], now: float) -> LivePassProgress:
        schedule = self._schedule
        gridded = schedule.counts["visibilities"]
        then, before = self._history[0]
        self._history.append((now, gridded))
        placement = {
            host.node: [each.facet for each in facets if each.facet < schedule.shards.facets]
            for host, facets in schedule.facets.by_host().items()
        }
        rate = (gridded - before) / max(now - then, 1e-3)
        _, sampled_units = schedule.plan.sample()
        return LivePassProgress(
            min(schedule.fraction_processed, 1.0),
            rate,
            gridded,
            self._waiting_for(gridders, now),
            time.time(),
            placement,
            tuple(round(share, 3) for share in schedule.fraction_added_by_facet),
            np.packbits(schedule.processed_units_mask(sampled_units)).tobytes(),
            schedule.counts["cache_read_bytes"],
            schedule.counts["store_read_bytes"],
            is_under_way=True,
            stalled_seconds=self._stalled_seconds(now),
        )

    def _stalled_seconds(self, now: float) -> int:
        """Only what reaches a facet or a receipt is an advance, however busy the gridders are."""
        schedule = self._schedule
        reached = schedule.fraction_processed + sum(schedule.fraction_added_by_facet)
        if reached > self._reached:
            self._advanced = now
        self._reached, still = reached, now - self._advanced
        usual = STILL_CLEANING_SECONDS if schedule.cleaning_cores else STILL_SECONDS
        return round(still) if still > usual + OVERDUE * schedule.longest_unit else 0

    def _waiting_for(self, gridders: Collection[Worker], now: float) -> str:
        schedule = self._schedule
        least = schedule.plan.gridder_bytes
        usable = [each for each in gridders if each.memory >= least]
        reasons = {
            "memory on the facet workers": schedule.facets.homeless,
            "the store": now < schedule.paused_until + 5 * STORE_PAUSE,
            "facets to load": schedule.facets.away,
            "a gridder with enough memory": not usable,
            "a unit that has failed": schedule.quarantined is not None,
            "the network": all(schedule.cuts.excluded_gridders(each, now) for each in usable),
            "its work to be saved": schedule.winding_down,
            "its share of the gridders": schedule.crowded and schedule.has_units_left,
            "the facet workers": not schedule.running or 2 * len(schedule.blocked) > len(usable),
        }
        return next((reason for reason, holds in reasons.items() if holds), "the gridders")

    def statistics(
        self, peaks: dict[Worker, int], gridders: Collection[Worker], now: float
    ) -> dict[str, float]:
        """Return the timings and peak memory of the pass, as far as this coordinator
        has seen it.
        """
        self.tick(len(gridders), now)
        schedule = self._schedule
        first, last = schedule.first_begun or now, schedule.last_succeeded or now
        whole = max(self._gridder_seconds, 1e-3)
        shares = {name: seconds / whole for name, seconds in schedule.spent.items()}
        shares["between_units"] = max(0.0, 1 - sum(shares.values()))
        fullest = schedule.facets.most_on_one_host * schedule.plan.facet_bytes
        return {
            **{name: schedule.counts[name] for name in COUNTS},
            "load_seconds": first - self._started,
            "stream_seconds": last - first,
            "finish_seconds": now - last,
            "gridders": len(gridders),
            "gridder_busy_seconds": schedule.spent["busy"],
            **{f"gridder_{name}_fraction": share for name, share in shares.items()},
            "gridded_visibilities": schedule.counts["visibilities"],
            "gridder_peak_bytes": max((v for w, v in peaks.items() if w in gridders), default=0),
            "facet_worker_peak_bytes": max(
                (v for w, v in peaks.items() if w not in gridders), default=0
            ),
            "facet_worker_reserved_bytes": PROCESS_BYTES + schedule.plan.overhead_bytes + fullest,
            "coordinator_cpu_seconds": time.process_time() - self._cpu,
            "coordinator_peak_bytes": allocator.peak_memory(),
        }
