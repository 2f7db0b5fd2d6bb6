"""The index: each owner's totals, the lists of runs and observations, and each folder's users.

index/head/totals        Head      the sums of all the summaries, by owner
index/head/cleared       (empty)   rewritten whenever the rows are cleared, to be built afresh
index/head/changed/KEY   (empty)   the record at KEY may differ from its summary: see `changes`
index/summaries/KEY      Summary   of that record, as the totals and the rows have it
index/rows/...           (text)    the rows of all the summaries

One commit changes a summary, its rows and the totals, and removes the mark: see `keeping`. A reader
takes the marked things from their own records, and all the rest from the index. So no answer is
ever stale, and a leader that falls behind or is lost only makes reading slower. Until the index has
been built, every record counts as marked. See journal/history.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import cached_property

from skyfacet.catalog import ABSENT, MAX_KEYS, Catalog, Entry
from skyfacet.errors import NotFoundError, UnreadableError
from skyfacet.state.changes import MARKS
from skyfacet.state.images.models import Models
from skyfacet.state.index.summaries import (
    ANY_FOLDER,
    ROWS,
    QueueRow,
    Summary,
    list_prefix,
    summaries_of,
    users_prefix,
)
from skyfacet.state.observations import Observations
from skyfacet.state.records import decode
from skyfacet.state.runs import Runs
from skyfacet.state.space.charges import tiles_bytes

HEAD, CLEARED, SUMMARIES = "index/head/totals", "index/head/cleared", "index/summaries/"

Totals = Counter[str]
"""One owner's sums. `store`, `catalog` and `receipts` are the bytes that they are charged, and
`filled` those that they have in the store. `in_queue`, `observations` and each state of a run are
counts. `growing/KEY` names an ingest or an upload, whose bytes in the store are not among these."""


@dataclass(frozen=True)
class Head:
    is_built: bool = False
    totals: dict[str, dict[str, int]] = field(default_factory=dict)  # by owner


def head_in(entry: Entry | None) -> Head | None:
    with suppress(UnreadableError):
        return decode(Head, entry.value) if entry else None
    return None


def every_record(catalog: Catalog) -> list[str]:
    """List the keys of all the things that have summaries."""
    kinds = {
        "runs/": "runs/",
        "queue/": "runs/",
        "observations/": "observations/",
        "claims/": "models/",
    }
    keys = (
        kinds[each] + key.removeprefix(each) for each in kinds for key in catalog.versions(each)
    )
    return list(dict.fromkeys(keys))


def totals_after(
    totals: Mapping[str, Mapping[str, int]],
    old: Iterable[Summary | None],
    new: Iterable[Summary | None],
) -> dict[str, Totals]:
    """Return each owner's totals with some summaries taken out, and others put in."""
    after = defaultdict(Totals, {owner: Totals(each) for owner, each in totals.items()})
    for each in filter(None, old):
        after[each.owner].subtract(each.amounts)
    for each in filter(None, new):
        after[each.owner].update(each.amounts)
    left = {owner: Totals({k: n for k, n in each.items() if n}) for owner, each in after.items()}
    return {owner: each for owner, each in left.items() if each}


class Index:
    """A reader of the index. Safe to share between threads."""

    def __init__(self, runs: Runs) -> None:
        self._runs = runs
        self._known: dict[tuple[str, int], Summary | None] = {}  # by key, and its mark's version

    def view(self, of_queue: bool = False) -> "View":
        """Return a view that has every change that was committed before this call.

        Give `of_queue` if nothing else is wanted, which is quicker until the index has been built.
        """
        runs, known = self._runs, self._known
        entries = runs.catalog.scan("index/head/")
        head, cleared = head_in(entries.pop(HEAD, None)), entries.pop(CLEARED, None)
        if not (head and head.is_built):
            keys = (
                [f"runs/{id}" for id in runs.waiting()] if of_queue else every_record(runs.catalog)
            )
            return View(runs, None, dict(summaries_of(runs, keys)), {})
        marks = {key.removeprefix(MARKS): entry.version for key, entry in entries.items()}
        fresh = {key: known[key, mark] for key, mark in marks.items() if (key, mark) in known}
        fresh |= summaries_of(runs, [key for key in marks if key not in fresh])
        self._known = {(key, mark): fresh[key] for key, mark in marks.items()}
        return View(runs, head, fresh, {CLEARED: cleared.version if cleared else ABSENT})


class View:
    """The index, with the present summaries of the things that it has yet to catch up with."""

    def __init__(
        self, runs: Runs, head: Head | None, fresh: dict[str, Summary | None], basis: dict[str, int]
    ) -> None:
        self.basis = basis
        """The versions that a commit must expect, if it relies on no row having been missing."""
        self._runs, self._catalog, self._head, self._fresh = runs, runs.catalog, head, fresh

    @cached_property
    def totals(self) -> dict[str, Totals]:
        """By owner. They leave out the bytes of what is still growing."""
        if not (self._head and self._fresh):
            return totals_after(self._head.totals if self._head else {}, (), self._fresh.values())
        keys = [SUMMARIES + key for key in self._fresh]
        while True:  # until all the old summaries have been read beside the same totals
            starts = range(0, len(keys), MAX_KEYS - 1)
            reads = [self._catalog.get_many([HEAD, *keys[i : i + MAX_KEYS - 1]]) for i in starts]
            if len(heads := {each.pop(HEAD, None) for each in reads}) == 1:
                break
        if not ((head := head_in(heads.pop())) and head.is_built):  # it has just been discarded
            return Index(self._runs).view().totals
        old = (decode(Summary, entry.value) for each in reads for entry in each.values())
        return totals_after(head.totals, old, self._fresh.values())

    def total(self, owner: str = "") -> Totals:
        """Return one owner's totals, or the sums of everyone's."""
        total = Totals()
        for each in [self.totals.get(owner, Totals())] if owner else self.totals.values():
            total.update(each)
        return total

    def measured(self, owner: str = "") -> Totals:
        """Return the same, with the bytes that ingests and uploads have stored so far."""
        total = self.total(owner)
        growing = (name.split("/", 2)[1:] for name in total if name.startswith("growing/"))
        size = sum(self._bytes_so_far(*each) for each in growing)
        total.update(store=size, filled=size)
        return total

    def _bytes_so_far(self, kind: str, name: str) -> int:
        if kind == "models":
            models, size = Models(self._catalog, self._runs.store), 0
            with suppress(UnreadableError):
                size = tiles_bytes(models.find(name))
            return max(size, models.uploaded_bytes(name))
        observations = Observations(self._catalog, self._runs.store)
        with suppress(NotFoundError, UnreadableError):
            return observations.stored_bytes(observations.get(name))
        return 0

    def listed(
        self, name: str, owner: str = "", after: str = "", limit: int | None = None
    ) -> dict[str, str]:
        """Return the values of a list's rows by their ORDER/NAME, from just after such a one."""
        kind = "observations" if name == "observations" else "runs"
        return self._rows(kind, list_prefix(name, owner), after, limit)

    def queue(self, owner: str = "") -> dict[str, QueueRow]:
        """Return the unfinished runs by their ids, oldest first."""
        rows = self.listed("queue", owner).items()
        return {name_in(key): decode(QueueRow, value.encode()) for key, value in rows}

    def possible_users(self, folder: str) -> list[str]:
        """List the ids of all the runs that use a folder, and perhaps of a few others."""
        return [
            id for each in (folder, ANY_FOLDER) for id in self._rows("runs", users_prefix(each))
        ]

    def _rows(
        self, kind: str, prefix: str, after: str = "", limit: int | None = None
    ) -> dict[str, str]:
        start, found = ROWS + prefix, {}
        if self._head and limit:
            found = self._catalog.page(start, start + after, limit + len(self._fresh))
        elif self._head:
            found = self._catalog.scan(start)
        rows = {
            key.removeprefix(start): entry.value.decode()
            for key, entry in found.items()
            if f"{kind}/{name_in(key)}" not in self._fresh
        }
        for summary in filter(None, self._fresh.values()):
            own = (each for each in summary.rows.items() if each[0].startswith(prefix))
            rows |= {key.removeprefix(prefix): value for key, value in own}
        return {key: rows[key] for key in sorted(key for key in rows if key > after)[:limit]}


def name_in(row: str) -> str:
    """Return the id of the run, or the name of the observation, that a row's key ends with."""
    return row.rpartition("/")[2]
