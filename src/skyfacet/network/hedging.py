"""Sending one request by a second route when the first is slow, and taking the first answer."""

import threading
import time
from collections.abc import Callable
from typing import Generic, TypeVar

from skyfacet.errors import SkyfacetError, StoreFullError, UnavailableError

Route = TypeVar("Route")
T = TypeVar("T")


class HedgedRequest(Generic[Route, T]):
    """Concurrent attempts at one request, which are settled by the first answer, or
    when all fail.
    """

    def __init__(self, request: Callable[[Route], T]) -> None:
        self._request = request
        self._changed = threading.Condition()
        self._running = 0
        self._answers: list[T] = []
        self._errors: list[Exception] = []
        self._afterwards: Callable[[], None] | None = None

    def start(self, route: Route) -> None:
        with self._changed:
            self._running += 1
        threading.Thread(target=self._attempt, args=(route,), name="attempt", daemon=True).start()

    def when_all_have_ended(self, action: Callable[[], None]) -> None:
        with self._changed:
            if self._running:
                self._afterwards = action
            else:
                action()

    def wait(self, until: float) -> bool:
        """Wait until an attempt has answered or all have failed, and return False if `until` comes
        first.
        """
        with self._changed:
            return self._changed.wait_for(self._is_settled, max(0.0, until - time.monotonic()))

    def result(self) -> T:
        with self._changed:
            if self._answers:
                return self._answers.pop()
            # Keep no error, whose traceback would hold the request's bytes in a cycle.
            self._errors.sort(key=_is_final)
            del self._errors[:-1]
            raise self._errors.pop()

    def _is_settled(self) -> bool:
        return bool(self._answers) or any(map(_is_final, self._errors)) or not self._running

    def _attempt(self, route: Route) -> None:
        answers, errors = [], list[Exception]()
        try:
            answers.append(self._request(route))
        except SkyfacetError as error:
            # Its traceback, or that of its cause, would tie the request's bytes in a cycle.
            error.__cause__ = error.__context__ = None
            errors.append(error.with_traceback(None))
        except Exception as error:
            errors.append(error)
        with self._changed:
            self._answers += answers
            self._errors += errors
            self._running -= 1
            if self._afterwards and not self._running:
                self._afterwards()
            self._changed.notify()


def _is_final(error: Exception) -> bool:
    """Whether every route would give this error."""
    return isinstance(error, StoreFullError) or not isinstance(error, UnavailableError)
