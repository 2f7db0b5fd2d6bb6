"""Following the audit's record as it grows, to aim faults at the kinds of run that have met none.

This only aims. The judge decides from the whole record whether a campaign has met its claims.
"""

import math
import threading
from collections.abc import Iterable

from tests.audit.features import features_of
from tests.audit.users import Line


class Targets:
    """The features that no complete run has yet had during a fault. Give each line to `note`."""

    def __init__(self, features: Iterable[str]) -> None:
        self.unmet = set(features)
        self._features: dict[str, set[str]] = {}  # of each unfinished run, by its path
        self._running: dict[str, tuple[float, float]] = {}  # when it was first and last seen so
        self._faults: list[tuple[float, float]] = []
        self._lock = threading.Lock()

    def note(self, line: Line) -> None:
        with self._lock:
            if line["event"] == "fault":
                self._faults.append((line["start"], line["end"]))
            elif line["event"] == "http" and line["status"] == 200:
                self._note_answer(line["path"], line)

    def _note_answer(self, path: str, line: Line) -> None:
        if line["method"] == "PUT" and path.rpartition("/")[0] == "/runs":
            self._features.setdefault(path, set(features_of(line["sent"])))
        elif line["method"] == "GET" and path in self._features:
            state, now = line["answer"]["state"], line["end"]
            if state == "running":
                self._running[path] = self._running.get(path, (now,))[0], now
            elif state != "queued":
                features = self._features.pop(path)
                if state == "complete" and self._has_met_a_fault(path):
                    self.unmet -= features
                self._running.pop(path, None)

    def _has_met_a_fault(self, path: str) -> bool:
        first, last = self._running.get(path, (math.inf, -math.inf))
        return any(start < last and first < end for start, end in self._faults)

    def is_one_running(self) -> bool:
        """Tell whether a run with such a feature has begun since the last fault ended."""
        with self._lock:
            calm = max((end for _, end in self._faults), default=-math.inf)
            fresh = (path for path, (first, _) in self._running.items() if first >= calm)
            return any(self._features[path] & self.unmet for path in fresh)
