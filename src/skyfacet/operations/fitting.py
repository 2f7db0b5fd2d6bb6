"""The turns that the fits and searches on a facet worker take."""

from collections.abc import Iterator
from contextlib import contextmanager
from threading import Lock
from weakref import WeakValueDictionary

from skyfacet.operations.shapes import Facet
from skyfacet.system.killable import StoppedError

_TURNS: "WeakValueDictionary[str, Lock]" = WeakValueDictionary()  # by run
_FINDING_TURNS = Lock()


@contextmanager
def turn_to_fit(facet: Facet) -> Iterator[None]:
    """Wait for the run's other fits on this worker, and give up if the facet is no longer wanted.

    Each run's plan has memory for one fit on each worker, so no run waits for another's.
    """
    with _FINDING_TURNS:
        turn = _TURNS.setdefault(facet.job.run, Lock())
    with turn:
        if not facet.wanted():
            raise StoppedError
        yield
