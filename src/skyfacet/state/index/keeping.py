"""Bringing the index up to date, building it, and checking it against the records.

Every commit here expects the version of the totals, and rewrites them. So the summaries that were
read beside that version still hold, and a commit that is late or is repeated changes nothing.
"""

from collections.abc import Iterator, Mapping

from skyfacet.catalog import ABSENT, MAX_KEYS, Catalog, Prefix, is_nearly_full
from skyfacet.errors import UnreadableError
from skyfacet.state.changes import MARKS
from skyfacet.state.index import CLEARED, HEAD, SUMMARIES, Head, every_record, head_in, totals_after
from skyfacet.state.index.summaries import ROWS, Summary, summaries_of
from skyfacet.state.records import decode, encode
from skyfacet.state.runs import Runs

BATCH = 64
"""How many things are read at once."""

_RESERVES_LEFT = 1.25
"""Building stops with so many times the catalog's reserve left, before any user is refused."""

_SPARE_KEYS = 4  # in a commit: the totals, the leader's fence, and those of the catalog's guards


class IndexKeeper:
    """The one writer of the index.

    The leader follows the queue by the marks, so only it may remove them, once it has seen them.
    """

    def __init__(self, runs: Runs, fence: Mapping[str, int]) -> None:
        """Take the versions that every commit is to expect."""
        self._runs, self._catalog, self._fence = runs, runs.catalog, fence

    def records_to_build_from(self) -> list[str] | None:
        """Begin to build the index, or go on, and list all the records. None says that it is built.

        Pass them all to `take_in`, and then call `end_building`. What changes meanwhile is marked.
        """
        while not (head := head_in(entry := self._catalog.get(HEAD))):
            old = [Prefix(SUMMARIES), Prefix(ROWS), Prefix("recent/")]  # formats 2 to 5 had that
            if not self._commit(
                entry.version if entry else ABSENT, Head(), {}, {CLEARED: b""}, old
            ):
                return []
        if head.is_built:
            return None
        return every_record(self._catalog) if self.has_room_to_build() else []

    def has_room_to_build(self) -> bool:
        """Return whether the catalog can take more of an index, which readers can do without."""
        return not is_nearly_full(self._catalog, _RESERVES_LEFT)

    def end_building(self) -> None:
        """Let readers use the index, unless it was discarded meanwhile and so lacks summaries."""
        entry = self._catalog.get(HEAD)
        if entry and (head := head_in(entry)):
            have = self._catalog.versions(SUMMARIES)
            lacking = (key for key in every_record(self._catalog) if SUMMARIES + key not in have)
            marks = self._catalog.versions(MARKS)
            unmarked = (key for key in lacking if MARKS + key not in marks)
            if not any(summary for _, summary in summaries_of(self._runs, unmarked)):
                self._commit(entry.version, Head(True, head.totals), {}, {}, [])

    def take_in(self, marks: Mapping[str, int | None]) -> bool:
        """Bring the summaries of up to `BATCH` records up to date, and remove their marks.

        Args:
            marks: By each record's key, the version of its mark, or None to leave that as it is.

        Returns:
            Whether that was done. It is not if one of them has changed again meanwhile.
        """
        found = self._catalog.get_many([HEAD, *(SUMMARIES + key for key in marks)])
        if not (head := head_in(found.get(HEAD))):
            return False
        try:
            old = {
                key: decode(Summary, found[SUMMARIES + key].value)
                for key in marks
                if SUMMARIES + key in found
            }
        except UnreadableError:
            discard(self._catalog)
            return False
        version: int | None = found[HEAD].version
        new = dict(summaries_of(self._runs, marks))
        for keys, put, delete in _in_commits(marks, old, new):
            totals = totals_after(head.totals, map(old.get, keys), map(new.get, keys))
            head = Head(head.is_built, {owner: dict(each) for owner, each in totals.items()})
            expect = {MARKS + key: mark for key in keys if (mark := marks[key])}
            if not (version and (version := self._commit(version, head, expect, put, delete))):
                return False
        return True

    def _commit(
        self, version: int, head: Head, expect: dict[str, int], put: dict[str, bytes], delete: list
    ) -> int | None:
        expect = {**expect, **self._fence, HEAD: version}
        return self._catalog.commit(expect, put | {HEAD: encode(head)}, delete)


def _in_commits(
    marks: Mapping[str, int | None], old: Mapping[str, Summary], new: Mapping[str, Summary | None]
) -> Iterator[tuple[list[str], dict[str, bytes], list[str]]]:
    """Yield some records' keys, with what one commit puts and deletes for them."""
    keys, put, delete = list[str](), dict[str, bytes](), list[str]()
    for key, mark in marks.items():
        before, after = _entries_of(key, old.get(key)), _entries_of(key, new[key])
        changed = dict(sorted(after.items() - before.items()))
        gone = sorted(before.keys() - after.keys()) + [MARKS + key] * bool(mark)
        if len(put) + len(delete) + len(changed) + len(gone) > MAX_KEYS - _SPARE_KEYS:
            yield keys, put, delete
            keys, put, delete = [], {}, []
        if changed or gone:
            keys, put, delete = [*keys, key], put | changed, delete + gone
    if keys:
        yield keys, put, delete


def _entries_of(key: str, summary: Summary | None) -> dict[str, bytes]:
    if summary is None:
        return {}
    rows = {ROWS + row: value.encode() for row, value in summary.rows.items()}
    return {SUMMARIES + key: encode(summary)} | rows


def discard(catalog: Catalog) -> None:
    """Have the leader build the index afresh. Readers use the records until it has."""
    catalog.commit({}, {f"{MARKS}runs/": b""}, [HEAD])  # the mark draws its attention


def first_difference(runs: Runs) -> str | None:
    """Read every record, and say where the index differs from them, if it does.

    It may run beside other work. What changes meanwhile is left out.
    """
    catalog = runs.catalog
    index = catalog.scan("index/")
    if not ((head := head_in(index.get(HEAD))) and head.is_built):
        return None
    try:
        held = {
            key.removeprefix(SUMMARIES): decode(Summary, entry.value)
            for key, entry in index.items()
            if key.startswith(SUMMARIES)
        }
    except UnreadableError:
        return "a summary cannot be read"
    if totals_after(head.totals, held.values(), ()):
        return "the totals are not the sums of their parts"
    due = {row: value for each in held.items() for row, value in _entries_of(*each).items()}
    if due != {key: each.value for key, each in index.items() if key.startswith((SUMMARIES, ROWS))}:
        return "the lists are not those of the summaries"
    for key, summary in summaries_of(runs, dict.fromkeys([*held, *every_record(catalog)])):
        if summary != held.get(key) and _still_differs(runs, key):
            return f"it is wrong about {key}"
    return None


def _still_differs(runs: Runs, key: str) -> bool:
    keys = [HEAD, MARKS + key, SUMMARIES + key]
    while MARKS + key not in (before := runs.catalog.get_many(keys)):
        [(_, summary)] = summaries_of(runs, [key])
        if runs.catalog.get_many(keys) == before:
            held = before.get(SUMMARIES + key)
            return (held and held.value) != (summary and encode(summary))
    return False
