"""Lists of runs and observations as JSON. The index says which, and their own records say the rest.

No answer is ever stale: the records are read for each request, and only their wording is kept.
"""

import json
import logging
import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Future
from functools import lru_cache, partial
from itertools import islice
from typing import Generic, TypeVar, get_args

from skyfacet.api.schemas import RECENT_RUNS, RunStatus, StateFilter
from skyfacet.catalog import MAX_KEYS, Entry
from skyfacet.errors import UnavailableError, UnreadableError
from skyfacet.reporting.views import observation_info, queue_position, run_status
from skyfacet.state.index import Index, View, name_in
from skyfacet.state.index.summaries import QueueRow
from skyfacet.state.records import (
    LivePassProgress,
    Observation,
    Run,
    ShownState,
    decode,
    decode_readable_entries,
)
from skyfacet.state.runs import ACTIVE, Runs, decode_live_progress

log = logging.getLogger(__name__)

T = TypeVar("T")

_ENDED = "complete", "failed", "cancelled"
_IN_QUEUE, _IN_HISTORY = "q", "r"  # what a cursor begins with, in the order of the pages
_WORDED_RUNS = 2500


class SharedListing(Generic[T]):
    """A listing that is made for one request at a time, and serves all that waited for it.

    So many requests take no more memory than one. Each gets a listing that began after it came.
    """

    def __init__(self, make: Callable[[], T]) -> None:
        self._make = make
        self._making, self._joining = threading.Lock(), threading.Lock()
        self._next: Future[T] | None = None

    def __call__(self) -> T:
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


class Listing:
    """The lists of one API process. Safe to share between threads."""

    def __init__(
        self, runs: Runs, index: Index, has_engine: Callable[[], bool] = lambda: True
    ) -> None:
        self._runs, self._index, self._has_engine = runs, index, has_engine
        self._worded_before = lru_cache(_WORDED_RUNS)(self._worded)
        self._every_run = SharedListing(partial(self._oldest_first, None))
        self._every_observation = SharedListing(
            lambda: sorted(map(name_in, index.view().listed("observations")))
        )

    def status(self, run: Run, live: LivePassProgress | None, turn: int | None = None) -> RunStatus:
        """Return one run's status, given what a coordinator last said of it."""
        return _status(run, live, turn, self._has_engine())

    def page_of_runs(self, state: StateFilter | None, owner: str, limit: int, after: str) -> bytes:
        """Return a `RunPage`."""
        view, cursors = self._index.view(), []
        if state not in ("ended", *_ENDED) and after < _IN_HISTORY:
            cursors += _in_queue(view, state, owner, after[1:], limit + 1)
        if state in (None, "ended", *_ENDED) and len(cursors) <= limit:
            states = [each for each in _ENDED if state in (None, "ended", each)]
            since = after[1:] * (after >= _IN_HISTORY)
            cursors += (_IN_HISTORY + key for key in _ended(view, states, owner, since, limit + 1))
        ids = list(dict.fromkeys(map(name_in, cursors[:limit])))
        total = view.total(owner)
        totals = {each: total[each] for each in get_args(ShownState)}
        return _page("runs", self._statuses(ids, not after), cursors, limit, totals=totals)

    def page_of_observations(self, owner: str, limit: int, after: str) -> bytes:
        """Return an `ObservationPage`."""
        view = self._index.view()
        cursors = list(view.listed("observations", owner, after, limit + 1))
        infos = self._infos(list(map(name_in, cursors[:limit])))
        return _page("observations", infos, cursors, limit, total=view.total(owner)["observations"])

    def runs(self, recent: bool) -> Iterator[bytes]:
        """Return the pieces of a list of all runs, or of the queue and the last few to end."""
        ids = self._oldest_first(RECENT_RUNS) if recent else self._every_run()
        return _in_pieces(self._statuses(ids, keeps_wording=recent))

    def observations(self) -> Iterator[bytes]:
        """Return the pieces of a list of all observations, by name."""
        return _in_pieces(self._infos(self._every_observation()))

    def _oldest_first(self, most_ended: int | None) -> list[str]:
        view = self._index.view()
        # The queue first, so that a run which ends meanwhile is not missed.
        times = {name_in(key): key.partition("/")[0] for key in view.listed("queue")}
        times |= {name_in(k): time for k, time in _ended(view, _ENDED, "", "", most_ended).items()}
        return sorted(times, key=times.__getitem__)

    def _infos(self, names: Sequence[str]) -> Iterator[bytes]:
        for first in range(0, len(names), MAX_KEYS):
            keys = [f"observations/{name}" for name in names[first : first + MAX_KEYS]]
            entries = self._runs.catalog.get_many(keys)
            found = decode_readable_entries(entries, partial(decode, Observation))
            yield from (
                observation_info(found[k]).model_dump_json().encode() for k in keys if k in found
            )

    def _statuses(self, ids: Sequence[str], keeps_wording: bool) -> Iterator[bytes]:
        standing, word = (
            self._runs.standing(),
            self._worded_before if keeps_wording else self._worded,
        )
        has_engine = self._has_engine()
        places = {id: place for place, id in enumerate(standing.waiting, 1)}
        for first in range(0, len(ids), MAX_KEYS // 2):
            some = ids[first : first + MAX_KEYS // 2]
            found = self._runs.catalog.get_many(
                [f"{kind}/{id}" for id in some for kind in ("runs", "live")]
            )
            for id in some:
                try:
                    if record := found.get(f"runs/{id}"):
                        yield word(record, found.get(f"live/{id}"), places.get(id), has_engine)
                except UnavailableError:
                    raise
                except Exception as error:  # one that cannot be shown must not hide all the others
                    is_foreseen = isinstance(error, UnreadableError)
                    log.error(
                        "Run %s is left out of the list: %s", id, error, exc_info=not is_foreseen
                    )

    def _worded(
        self, record: Entry, progress: Entry | None, turn: int | None, has_engine: bool
    ) -> bytes:
        run, live = self._runs.decode(record.value), decode_live_progress(progress)
        return _status(run, live, turn, has_engine).model_dump_json().encode()


def _status(
    run: Run, live: LivePassProgress | None, turn: int | None, has_engine: bool
) -> RunStatus:
    if run.state in ACTIVE and not has_engine:  # so the last coordinator's word no longer holds
        wanted = "`skyfacet wait` or `skyfacet up`, since no node is running"
        live = LivePassProgress(run.saved_progress, 0.0, 0, wanted, run.submitted, cause="nodes")
    return run_status(run, live, queue_position(run, live, turn))


def _in_queue(view: View, state: str | None, owner: str, after: str, limit: int) -> list[str]:
    if state in (None, "active"):
        return [_IN_QUEUE + key for key in view.listed("queue", owner, after, limit)]
    rows = view.listed("queue", owner, after).items()
    keys = (key for key, row in rows if decode(QueueRow, row.encode()).state == state)
    return [_IN_QUEUE + key for key in islice(keys, limit)]


def _ended(
    view: View, states: Iterable[str], owner: str, after: str, limit: int | None
) -> dict[str, str]:
    """Merge the lists of the runs that have ended in these states."""
    rows = (row for state in states for row in view.listed(state, owner, after, limit).items())
    return dict(sorted(rows)[:limit])


def _page(
    name: str, texts: Iterable[bytes], cursors: list[str], limit: int, **more: object
) -> bytes:
    rest = json.dumps({"next": cursors[limit - 1] if len(cursors) > limit else None} | more)
    return b'{"%b": [%b], %b' % (name.encode(), b",".join(texts), rest[1:].encode())


def _in_pieces(texts: Iterator[bytes]) -> Iterator[bytes]:
    """Make a JSON array as it is sent. Its start is made at once, so an outage gets a refusal."""
    start = b"[" + b",".join(islice(texts, 2 * RECENT_RUNS))

    def pieces() -> Iterator[bytes]:
        yield start
        while some := list(islice(texts, MAX_KEYS // 2)):
            yield b"," + b",".join(some)
        yield b"]"

    return pieces()
