"""Lists as JSON. Writing them out is most of a listing's cost, and few change between two.

No answer is ever stale: the records are read for each request, and only their wording is kept.
"""

import logging
import threading
from collections import Counter
from collections.abc import Callable, Iterable
from concurrent.futures import Future
from typing import TypeVar, get_args

from skyfacet.api.schemas import ObservationPage, RunPage, StateFilter
from skyfacet.reporting.views import observation_info, queue_position, run_status
from skyfacet.state.observations import Observations
from skyfacet.state.records import Run, ShownState
from skyfacet.state.runs import ACTIVE, Runs

log = logging.getLogger(__name__)

T = TypeVar("T")
_Worded = tuple[object, bytes]  # what a status was made from, and its JSON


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
        self._last: dict[str, _Worded] = {}

    def recent(self) -> bytes:
        self._last = last = self._statuses_as_json(self._runs.recent())
        return _json_array(text for _, text in last.values())

    def page_of_runs(
        self, state: StateFilter | None, owner: str, limit: int, after: str
    ) -> RunPage:
        own = [run for run in self._runs.all() if owner in ("", run.owner)]
        totals = dict.fromkeys(get_args(ShownState), 0) | Counter(run.shown_state for run in own)
        wanted = {
            (f"1{_newest_first(run.finished)}" if run.finished else f"0{run.submitted:f}")
            + run.id: run
            for run in own
            if state in (None, run.shown_state, "active" if run.state in ACTIVE else "ended")
        }
        runs, next = _page(wanted, limit, after)
        standing, lives = self._runs.standing(), self._runs.lives(run.id for run in runs)
        found = [(run, lives.get(run.id)) for run in runs]
        statuses = [run_status(*each, queue_position(*each, standing)) for each in found]
        return RunPage(runs=statuses, next=next, totals=totals)

    def page_of_observations(self, owner: str, limit: int, after: str) -> ObservationPage:
        every = Observations(self._runs.catalog, self._runs.store).all()
        own = {_newest_first(x.created) + x.id: x for x in every if owner in ("", x.owner)}
        found, next = _page(own, limit, after)
        infos = list(map(observation_info, found))
        return ObservationPage(observations=infos, next=next, total=len(own))

    def _all(self) -> bytes:
        return _json_array(text for _, text in self._statuses_as_json(self._runs.all()).values())

    def _statuses_as_json(self, runs: list[Run]) -> dict[str, _Worded]:
        standing, worded = self._runs.standing(), {}
        lives = self._runs.lives(run.id for run in runs if run.state in ACTIVE)
        for run in runs:
            live = lives.get(run.id)
            facts = run, live, queue_position(run, live, standing)
            kept = self._last.get(run.id)
            if kept is None or kept[0] != facts:
                try:
                    kept = facts, run_status(*facts).model_dump_json().encode()
                except Exception:  # one run that cannot be shown must not hide all the others
                    log.exception("Run %s is left out of the list", run.id)
                    continue
            worded[run.id] = kept
        return worded


def _newest_first(time: float | None) -> str:
    return f"{10**16 - 1 - round(1e6 * (time or 0)):016d}"


def _page(by_cursor: dict[str, T], limit: int, after: str) -> tuple[list[T], str | None]:
    cursors = sorted(each for each in by_cursor if each > after)
    next = cursors[limit - 1] if len(cursors) > limit else None
    return [by_cursor[each] for each in cursors[:limit]], next


def _json_array(texts: Iterable[bytes]) -> bytes:
    return b"[%b]" % b",".join(texts)
