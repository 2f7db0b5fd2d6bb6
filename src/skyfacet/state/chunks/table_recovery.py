"""Recovering a chunk table from what else the store holds.

The key of a page, of the list of pages and of an object of chunks each holds a digest of what it
describes. So listings and guesses can be used freely here: a wrong one never matches its digest.
"""

import re
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import replace
from itertools import chain, islice

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import BadInputError, DamagedError, NotFoundError, SuspectObjectError
from skyfacet.state.chunks import table as chunk_table
from skyfacet.state.chunks.format import decode_chunk, split_chunks
from skyfacet.state.chunks.objects import folder, locate, object_digest, objects_between
from skyfacet.state.chunks.table import ROW
from skyfacet.store import Ref, Store, checksum, damage_to, exists, mend, read

_MAX_SUB_BANDS = 4096


def spare_of(whole: Ref) -> Ref:
    return replace(whole, key=chunk_table.spare_key(whole.key))


def is_harmed(store: Store, whole: Ref) -> bool:
    """Tell whether either copy of a page, or of the list of pages, is lost or damaged."""
    return any(damage_to(store, copy) for copy in (whole, spare_of(whole)))


def spares(store: Store, table: Ref) -> list[Ref]:
    """List the spare copies of a sealed table, or none if an earlier version stored it without."""
    pages = map(chunk_table.whole_page, chunk_table.ChunkTable(store, table).pages())
    refs = [spare_of(whole) for whole in (table, *pages)]
    return refs if any(exists(store, ref.key) for ref in refs) else []


def mend_page(store: Store, observation_id: str, page: Ref, number: int) -> None:
    """Write a lost or damaged page again, from its other copy or from the chunks that it lists.

    Raises:
        DamagedError: if all those are harmed too, or if the chunks' indices cannot be told.
    """
    if _mend_from_other_copy(store, whole := chunk_table.whole_page(page)):
        return
    for data in _likely_pages(store, observation_id, number, chunk_table.rows_in(page)):
        if chunk_table.page_ref(observation_id, number, data) == page:
            _mend_copies(store, whole, data)
            return
    raise _beyond_repair(whole)


def mend_list(store: Store, observation_id: str, table: Ref, chunk_count: int) -> None:
    """Write a lost or damaged list of pages again. It raises as `mend_page` does."""
    if _mend_from_other_copy(store, table):
        return
    pages, size = dict[int, Ref](), chunk_table.PAGE_ROWS
    counts = [min(size, chunk_count - first) for first in range(0, chunk_count, size)]
    prefix = f"{folder(observation_id)}table/"
    for key in chain(store.keys(prefix), store.keys(chunk_table.spare_key(prefix))):
        if (match := re.search(r"/(\d+)-\w+$", key)) and (number := int(match[1])) < len(counts):
            with suppress(NotFoundError, DamagedError):
                page = chunk_table.page_ref(observation_id, number, store.get(key))
                is_sound = key in (page.key, chunk_table.spare_key(page.key))
                if is_sound and chunk_table.rows_in(page) == counts[number]:
                    pages[number] = page
    for number in set(range(len(counts))) - pages.keys():
        for data in islice(_likely_pages(store, observation_id, number, counts[number]), 1):
            pages[number] = chunk_table.page_ref(observation_id, number, data)
    data = chunk_table.encode_table([pages[number] for number in sorted(pages)])
    if checksum(data) != table.checksum:
        raise _beyond_repair(table)
    _mend_copies(store, table, data)


def find_unnamed_list(store: Store, observation_id: str) -> Ref | None:
    """Find a sound list of pages in an observation's folder, which the catalog may not name."""
    for key in store.keys(prefix := f"{folder(observation_id)}table/"):
        if "-" not in (digest := key.removeprefix(prefix)):
            with suppress(NotFoundError, DamagedError):
                if checksum(data := store.get(key)) == digest:
                    return Ref(key, len(data), digest)
    return None


def _mend_from_other_copy(store: Store, whole: Ref) -> bool:
    """Make both copies sound, and return False if neither was. Raise if one may only be away."""
    suspicion = None
    for copy in (whole, spare_of(whole)):
        try:
            data = bytes(read(store, copy))
        except DamagedError:
            continue
        except SuspectObjectError as error:
            suspicion = error
            continue
        _mend_copies(store, whole, data)
        return True
    if suspicion:
        raise suspicion
    return False


def _mend_copies(store: Store, whole: Ref, data: bytes) -> None:
    for copy in (whole, spare_of(whole)):
        mend(store, copy, data)


def _beyond_repair(ref: Ref) -> DamagedError:
    error = DamagedError(
        f"The store has lost or damaged {ref.key} and its spare copy, and the chunks that are "
        "there cannot rebuild it: restore it, or delete the observation and ingest it again."
    )
    error.ranges, error.spare_ranges = ((ref, 0),), ((spare_of(ref), 0),)
    return error


def _likely_pages(store: Store, observation_id: str, number: int, count: int) -> Iterator[bytes]:
    """Yield guesses at a page of `count` rows. There are several if objects share a chunk."""
    first, rows = number * chunk_table.PAGE_ROWS, dict[int, np.void]()
    wanted = range(first, first + count)
    # An object is named after its first chunk, which may be in the page before.
    starts = range(max(first - chunk_table.PAGE_ROWS, 0), wanted.stop)
    for start, key in sorted(objects_between(store, observation_id, starts), reverse=True):
        with suppress(NotFoundError, DamagedError, BadInputError):
            rows |= {i: row for i, row in _rows_of_object(store, key, start) if i in wanted}
        if len(rows) == count:
            yield chunk_table.encode_page(number, np.array([rows[i] for i in wanted], ROW))


def _rows_of_object(store: Store, key: str, start: int) -> Iterator[tuple[int, np.void]]:
    """Yield the index and the row of each chunk of an object, unless its digest fits no guess."""
    encoded = split_chunks(store.get(key))
    rows = np.empty(len(encoded), ROW)
    rows["location"] = locate(dict(enumerate(encoded)))
    chunks = list(map(decode_chunk, encoded))
    for offsets in _likely_offsets([chunk.sampling.first_channel for chunk in chunks]):
        digest = object_digest(start + offsets, rows["location"])
        if key.endswith(digest.hex()):
            rows["location"]["object_number"], rows["location"]["object_digest"] = start, digest
            rows["summary"] = [chunk_table.summarise(chunk) for chunk in chunks]
            yield from zip((start + offsets).tolist(), rows, strict=True)
            return


def _likely_offsets(first_channels: Sequence[int]) -> Iterator[NDArray[np.int64]]:
    """Yield guesses at the indices of one request's chunks, counted from the first.

    An ingest sends consecutive chunks, or the same few sub-bands of consecutive groups of rows.
    """
    yield np.arange(len(first_channels))
    bands = np.unique(first_channels, return_inverse=True)[1]
    groups = np.cumsum([False, *(np.diff(bands) <= 0)])
    for band_count in range(1, _MAX_SUB_BANDS + 1):
        yield groups * band_count + bands - bands[0]
