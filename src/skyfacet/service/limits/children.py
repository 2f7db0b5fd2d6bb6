"""The child processes in which an API plans, verifies, and reads whole chunk tables."""

import math
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from typing import TypeVar

from skyfacet.api.schemas import BusyError
from skyfacet.errors import BadInputError, UnavailableError
from skyfacet.service.limits import HOLDING, MIB, REQUESTER, Holding, Limits
from skyfacet.system.killable import Child, ChildDiedError, DeadlineError, ForkServer, StoppedError

T = TypeVar("T")

IDLE_CHILDREN = 2
"""The number of idle child processes that are kept, with their connections and cached tables."""

REUSE_SECONDS = 10.0
"""The longest call after which a child process is reused. After a longer one it may hold much
memory."""

_FORK_SERVER = ForkServer("skyfacet.service.limits.preloaded")


class ChildProcessPool:
    """A pool of killable child processes for the API's heavy work.

    Safe to share between threads. How many are busy is up to the callers' budgets.
    """

    def __init__(self, limits: Limits) -> None:
        self._limits = limits
        self._idle = deque[Child](maxlen=IDLE_CHILDREN)  # one that drops out is closed, and dies
        _FORK_SERVER.start()

    def call(self, work: Callable[[], T], deadline: bool) -> T:
        """Run `work` in a child process, which is killed at the deadline, if the client
        disconnects, or if it must make way for another user's.
        """
        child, began, disconnected = (
            self._take_child(),
            time.monotonic(),
            REQUESTER.get().disconnected,
        )
        seconds = self._limits.plan_seconds if deadline else math.inf
        holding = HOLDING.get() or Holding("", 0, began)
        own_clock, holding.cpu_seconds = holding.cpu_seconds, child.cpu_seconds

        def is_wanted() -> bool:
            return not (disconnected.is_set() or holding.makes_way)

        try:
            return child.call(work, seconds, is_wanted)
        except DeadlineError:
            raise _too_large(f"{seconds:,.0f} seconds") from None
        except MemoryError:
            child.close()
            raise _too_large(f"{self._limits.plan_bytes // MIB:,} MiB of memory") from None
        except (StoppedError, ChildDiedError):
            if holding.makes_way:
                raise BusyError("This work made way for another user's: try again.") from None
            raise UnavailableError("The work was interrupted: ask again.") from None
        finally:
            holding.cpu_seconds = own_clock
            if child.usable and time.monotonic() - began < REUSE_SECONDS:
                self._idle.append(child)
            else:
                child.close()

    def _take_child(self) -> Child:
        with suppress(IndexError):
            while not (child := self._idle.pop()).usable:
                child.close()
            return child
        return _FORK_SERVER.fork(self._limits.plan_bytes)


def _too_large(limit: str) -> BadInputError:
    return BadInputError(
        f"Preparing this took more than {limit}: ask for less data or a smaller image."
    )
