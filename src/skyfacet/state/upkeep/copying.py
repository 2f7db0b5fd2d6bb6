"""Copying what a catalog names from one store to another, to back it up, mend it or restore it.

Nothing is deleted but what its owner has. An object is written only if the target's is lost or
damaged, and only with bytes that match the catalog's checksums. So the target may be in use, and a
copy that was cut short is resumed by repeating it. What has no checksum in reach is copied only if
the target has no such object.

Marks are never copied, so a copy is never taken for the cluster's store until it is trusted, and
the cluster's store stays current when it is mended: see `identity`.
"""

import threading
from collections.abc import Callable, Collection, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import partial
from itertools import chain, islice
from typing import TypeVar

from skyfacet.catalog import Catalog
from skyfacet.errors import DamagedError, NotFoundError, SuspectObjectError
from skyfacet.state import runs
from skyfacet.state.artifacts import refs_in
from skyfacet.state.chunks import objects as chunk_objects
from skyfacet.state.chunks.objects import Section, StoredChunk
from skyfacet.state.chunks.table_recovery import spare_of
from skyfacet.state.cluster.identity import share_identity
from skyfacet.state.images.models import Models
from skyfacet.state.observations import Observations
from skyfacet.state.records import Run
from skyfacet.state.upkeep.deletion import Deletion
from skyfacet.state.upkeep.scrub import record_keys, report_problems
from skyfacet.store import Ref, Store, checksum, damage_to, read, write

T = TypeVar("T")

_THREADS = 8
_LARGE_BYTES = 64 * 2**20  # only one object of more is in memory at a time
_UNUSABLE = DamagedError, SuspectObjectError


def copy_store(
    catalog: Catalog,
    source: Store,
    target: Store,
    report: Callable[[str], None],
    names: Collection[str] = (),
    mends: bool = False,
) -> tuple[int, int]:
    """Make every observation, model and run whole in `target`, as far as `source` allows.

    Args:
        report: Called with a sentence for each object that is sound in neither store.
        names: The only observations, models and runs to copy. By default, all are.
        mends: Whether the target is the cluster's own store, and not a backup.

    Returns:
        How many observations, models and runs there are, and how many of them are still damaged.
    """
    keys = [key for key in record_keys(catalog) if not names or key.partition("/")[2] in names]
    if unknown := set(names) - {key.partition("/")[2] for key in keys}:
        raise NotFoundError(f"There is no observation, model or run {min(unknown)}.")
    share_identity(catalog, source, target)
    going = {f"runs/{id}" for id in runs.Runs(catalog, source).waiting()}
    keys.sort(key=lambda key: key not in going)  # first, since they delete their own objects
    copier = _Copier(catalog, source, target)
    copy = copier.mend if mends else copier.copy
    copies = {key: partial(copy, *key.split("/", 1)) for key in keys}
    return len(keys), report_problems(catalog, copies, report)


class _Copier:
    """Copies of one thing each, which read its record afresh and yield any problems."""

    def __init__(self, catalog: Catalog, source: Store, target: Store) -> None:
        self._catalog, self._source, self._target = catalog, source, target
        self._holding_large = threading.Lock()

    def mend(self, kind: str, name: str) -> Iterator[str]:
        """Copy, and undo that if the thing is deleted meanwhile, as its objects then seem lost."""
        is_observation = kind == "observations"
        id = Observations(self._catalog, self._target).get(name).id if is_observation else name
        try:
            yield from self.copy(kind, name)
        finally:
            Deletion(self._catalog, self._target).empty_if_deleted(f"{kind}/{id}/")

    def copy(self, kind: str, name: str) -> Iterator[str]:
        if kind == "observations":
            return self._copy_observation(name)
        if kind == "runs":
            return self._copy_run(name)
        tiles = refs_in(Models(self._catalog, self._source).find(name))
        return _problems_of(self._copy_object, dict.fromkeys(tiles))

    def _copy_observation(self, name: str) -> Iterator[str]:
        observations = Observations(self._catalog, self._target)
        observation = observations.get(name)
        lacks_checksums = bool(observation.made_by) and observation.state == "open"
        try:
            yield from _problems_of(self._copy_object, observations.documents(observation))
            if observation.table:
                self._copy_with_spare(observation.table)
            yield from _problems_of(self._copy_with_spare, observations.stored_pages(observation))
            yield from _problems_of(self._copy_chunks, _by_object(observations.stored_chunks(name)))
        except _UNUSABLE as error:
            yield str(error)
            lacks_checksums = True
        if lacks_checksums:
            yield from self._add_unchecked(chunk_objects.folder(observation.id))

    def _copy_run(self, id: str) -> Iterator[str]:
        run = runs.Runs(self._catalog, self._source).get(id)
        lacks_checksums = run.state in runs.ACTIVE  # of its scratch
        try:
            refs = self._objects_of(run)
        except _UNUSABLE as error:
            yield str(error)
            refs, lacks_checksums = list(refs_in(run)), True
        yield from _problems_of(self._copy_object, refs)
        if lacks_checksums:
            chunks = runs.Runs(self._catalog, self._target).unsealed_chunks(run)
            yield from self._add_unchecked(runs.folder(id), {ref.key for ref in refs})
            yield from _problems_of(self._copy_chunks, _by_object(chunks))

    def _objects_of(self, run: Run) -> list[Ref]:
        """List a run's objects, though each store may have only some of those that name others."""
        with suppress(*_UNUSABLE):
            return runs.Runs(self._catalog, self._source).needed_objects(run)
        copied = set[Ref]()
        while True:
            try:
                return runs.Runs(self._catalog, self._target).needed_objects(run)
            except DamagedError as error:
                if error.ref is None or error.ref in copied:
                    raise
                self._copy_object(error.ref)
                copied.add(error.ref)

    def _copy_object(self, ref: Ref) -> None:
        if damage_to(self._target, ref):
            with self._holding_large if ref.size > _LARGE_BYTES else nullcontext():
                write(self._target, ref.key, read(self._source, ref))

    def _copy_with_spare(self, whole: Ref) -> None:
        """Make both copies of a part of a chunk table sound, from any of the four."""
        copies = whole, spare_of(whole)
        for harmed in [copy for copy in copies if damage_to(self._target, copy)]:
            places = ((store, copy) for store in (self._source, self._target) for copy in copies)
            sound = next((each for each in places if not damage_to(*each)), (self._target, harmed))
            write(self._target, harmed.key, read(*sound))  # which raises if none is sound

    def _copy_chunks(self, chunks: list[StoredChunk]) -> None:
        """Copy an object whole if these chunks vouch for all of it, and otherwise each by itself.

        Each store may have only some of them sound, or hold some as replacements.
        """
        if not (harmed := [chunk for chunk in chunks if chunk.damage(self._target)]):
            return
        with suppress(NotFoundError, *_UNUSABLE):
            if _is_exactly(data := self._source.get(chunks[0].key), chunks):
                write(self._target, chunks[0].key, data)
                return
        failures = []
        for chunk in harmed:
            try:
                sections = chunk.read(self._source, Section.COORDINATES, Section.VISIBILITIES)
                chunk.repair(self._target, b"".join(sections))
            except _UNUSABLE as error:
                failures.append(error)
        if failures:
            raise failures[0]

    def _add_unchecked(self, folder: str, named: Collection[str] = ()) -> Iterator[str]:
        """Copy what the source lists in a folder and the target lacks, unless it vanishes."""
        for key in (key for key in self._source.keys(folder) if key not in named):
            try:
                with suppress(NotFoundError):
                    self._add(key, self._source.get(key))
            except _UNUSABLE as error:
                yield str(error)

    def _add(self, key: str, data: memoryview) -> None:
        """Write an object that is absent, or one that is damaged if its key vouches for `data`."""
        ref = Ref(key, len(data), checksum(data))
        is_sound = key.endswith(ref.checksum)
        if damage_to(self._target, ref) if is_sound else _is_absent(self._target, key):
            write(self._target, key, data)


def _by_object(pages: Iterable[list[StoredChunk]]) -> Iterator[list[StoredChunk]]:
    """Gather the chunks of each object, which may go on from one page to the next."""
    earlier = dict[str, dict[int, StoredChunk]]()
    for page in chain(pages, [[]]):
        found = {chunk.key: dict[int, StoredChunk]() for chunk in page}
        for chunk in page:
            found[chunk.key] |= {chunk.offset: chunk, **earlier.pop(chunk.key, {})}
        yield from (list(chunks.values()) for chunks in earlier.values())
        earlier = found


def _is_exactly(data: memoryview, chunks: list[StoredChunk]) -> bool:
    parts = [data[chunk.offset :][: sum(chunk.section_sizes)] for chunk in chunks]
    is_covered = sum(map(len, parts)) == len(data)
    return is_covered and list(map(checksum, parts)) == [chunk.checksum for chunk in chunks]


def _is_absent(store: Store, key: str) -> bool:
    try:
        store.get(key, 1)
    except NotFoundError:
        return True
    return False


def _problems_of(copy: Callable[[T], None], items: Iterable[T]) -> Iterator[str]:
    """Copy several items at once, and yield a sentence for each that the source cannot give."""

    def problem(item: T) -> str:
        try:
            copy(item)
        except _UNUSABLE as error:
            return str(error)
        return ""

    waiting = iter(items)
    with ThreadPoolExecutor(_THREADS, "copy") as threads:
        while batch := list(islice(waiting, 8 * _THREADS)):
            yield from filter(None, threads.map(problem, batch))
