"""Lists as JSON. Writing them out is most of a listing's cost, and few change between two.

No answer is ever stale: the records are read for each request, and only their wording is kept.
"""

import logging
import threading
from collections.abc import Callable, Iterable
from concurrent.futures import Future

from skyfacet.reporting.views import observation_info, queue_position, run_status
from skyfacet.state.observations import Observations
from skyfacet.state.records import Run
from skyfacet.state.runs import Runs

log = logging.getLogger(__name__)


class SharedListing:
    """A listing that is made for one request at a time, and serves all that waited for it.

    So many requests take no more memory than one. Each gets a listing that began after it came.
    """

    def __init__(self, make: Callable[[], bytes]) -> None:
        self._make = make
        self._making, self._joining = threading.Lock(), threading.Lock()
        self._next: Future[bytes] | None = None

    def __call__(self) -> bytes:
        with self._joining:
            is_first = self._next is None
            listing = self._next = self._next or Future()
        if is_first:
            with self._making:
                with self._joining:
                    self._next = None
                try:
                    listing.set_result(self._make())
                except BaseException as error:
                    listing.set_exception(error)
        return listing.result()


def observations_as_json(observations: Observations) -> bytes:
    return _json_array(observation_info(x).model_dump_json().encode() for x in observations.all())


class RunListCache:
    """A cache of the JSON of each run's status, for listing runs. Safe to share between threads."""

    def __init__(self, runs: Runs) -> None:
        self._runs = runs
        self.all = SharedListing(self._all)
        self._last: dict[str, tuple[Run, int | None, bytes]] = {}

    def recent(self) -> bytes:
        self._last = last = self._statuses_as_json(self._runs.recent())
        return _json_array(text for _, _, text in last.values())

    def _all(self) -> bytes:
        return _json_array(text for _, _, text in self._statuses_as_json(self._runs.all()).values())

    def _statuses_as_json(self, runs: list[Run]) -> dict[str, tuple[Run, int | None, bytes]]:
        standing, worded = self._runs.standing(), {}
        for run in runs:
            place = queue_position(run, standing)
            kept = self._last.get(run.id)
            if kept is None or kept[:2] != (run, place):
                try:
                    kept = run, place, run_status(run, place=place).model_dump_json().encode()
                except Exception:  # one run that cannot be shown must not hide all the others
                    log.exception("Run %s is left out of the list", run.id)
                    continue
            worded[run.id] = kept
        return worded


def _json_array(texts: Iterable[bytes]) -> bytes:
    return b"[%b]" % b",".join(texts)
