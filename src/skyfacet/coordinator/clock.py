"""The clock by which the coordinator's deadlines expire."""

import time


class PauseAwareClock:
    """A clock that stops while this process is paused, so that a pause expires no deadline."""

    LONGEST_STEP = 1.0

    def __init__(self) -> None:
        self._now = 0.0
        self._read = time.monotonic()

    def now(self) -> float:
        last, self._read = self._read, time.monotonic()
        self._now += max(0.0, min(self._read - last, self.LONGEST_STEP))
        return self._now
