"""The chunk table: what a sealed observation holds, in 108 bytes a chunk.

The table is cut into pages, so that a gridder need not hold a vast observation's whole table.
The catalog names the list of pages, which names each page, which names each chunk, all by checksum.
"""

from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import FOOTPRINT, PLACE, footprints
from skyfacet.contents import Contents
from skyfacet.errors import BadInputError, ConflictError, DamagedError
from skyfacet.sky import SPEED_OF_LIGHT
from skyfacet.storage import records
from skyfacet.storage.chunk_format import decode_chunk, head_size
from skyfacet.storage.store import Bytes, Ref, Store, checksum, read, write

ROW = np.dtype(
    [
        ("footprint", FOOTPRINT),
        ("size", "<u4"),
        ("weight_sum", "<f8"),
        ("checksum", "V16"),
        ("head_checksum", "V16"),
        *PLACE.descr,  # all 0 in the first edition, whose rows end before it
    ]
)

EDITION = 2
"""Raise this with any change to a row, or to how a footprint is found."""

_ROW_BYTES = {1: ROW.itemsize - PLACE.itemsize, EDITION: ROW.itemsize}

PAGE_ROWS = 4096
CACHED_PAGES = 32

LONGEST_BASELINE = 1e12
"""In metres and in wavelengths: beyond any telescope, and far from overflowing a footprint."""


def describe(data: Bytes, contents: Contents | None = None) -> np.void:
    """The row for an encoded chunk. Raises `BadInputError` unless the chunk is fit to keep."""
    chunk = decode_chunk(data)
    chunk.check()
    sampling = chunk.sampling
    if contents:
        sampling.check_within(contents)
    wavelengths_per_metre = float(sampling.frequencies.max()) / SPEED_OF_LIGHT
    metres = float(np.abs(sampling.uvw).max())
    if max(1, metres) * max(1, wavelengths_per_metre) > LONGEST_BASELINE:
        raise BadInputError("Some baselines are absurdly long: give metres and hertz.")
    if sampling.rows.min() < 0:
        raise BadInputError("Give row numbers of 0 or more.")
    fields = (
        footprints(sampling.uvw, [sampling.frequencies])[0],
        len(data),
        chunk.weight_sum,
        bytes.fromhex(checksum(data)),
        bytes.fromhex(checksum(memoryview(data)[: head_size(*sampling.shape)])),
        sampling.window,
        sampling.first_channel,
        (0, 0) if sampling.times is None else (sampling.times.min(), sampling.times.max()),
    )
    return np.array([fields], ROW)[0]


def rows_of(encoded: Iterable[bytes]) -> NDArray[np.void]:
    """Each may be of either edition."""
    return np.frombuffer(b"".join(row.ljust(ROW.itemsize, b"\0") for row in encoded), ROW)


def folder(observation_id: str) -> str:
    """Where all of an observation's objects are."""
    return f"observations/{observation_id}/"


def chunk_ref(observation_id: str, index: int, row: np.void) -> Ref:
    """The key holds the checksum, so two senders that disagree cannot overwrite each other."""
    digest = row["checksum"].tobytes().hex()
    key = f"{folder(observation_id)}chunks/{index // PAGE_ROWS}/{index}-{digest}"
    return Ref(key, int(row["size"]), digest)


def head_ref(observation_id: str, index: int, row: np.void) -> Ref:
    """The start of the chunk, as far as the end of its sampling."""
    size = head_size(int(row["footprint"]["rows"]), int(row["footprint"]["channels"]))
    key = chunk_ref(observation_id, index, row).key
    return Ref(key, size, row["head_checksum"].tobytes().hex())


def write_table(store: Store, observation_id: str, pages: Iterable[NDArray[np.void]]) -> Ref:
    """Every page but the last has `PAGE_ROWS` rows."""

    def save(data: bytes) -> Ref:
        return write(store, f"{folder(observation_id)}table/{checksum(data)}", data)

    return save(records.encode((EDITION, [save(rows.tobytes()) for rows in pages])))


class ChunkTable:
    """A stored table. Safe to share between threads."""

    def __init__(self, store: Store, ref: Ref, cached_pages: int = CACHED_PAGES) -> None:
        edition, self._pages = records.decode(tuple[int, list[Ref]], read(store, ref))
        if edition not in _ROW_BYTES:
            raise ConflictError(
                "This observation was stored by another version of Skyfacet: use that one."
            )
        width = _ROW_BYTES[edition]
        self._load = lru_cache(cached_pages)(lambda page: _widened(read(store, page), width))
        self._length = sum(page.size for page in self._pages) // width

    def __getitem__(self, index: int) -> np.void:
        if not 0 <= index < self._length:
            raise IndexError(f"There is no chunk {index} among {self._length}.")
        page, offset = divmod(index, PAGE_ROWS)
        return self._load(self._pages[page])[offset]

    def pages(self) -> Iterator[NDArray[np.void]]:
        return map(self._load, self._pages)

    def object_keys(self, observation_id: str) -> Iterator[str]:
        """Yield the key of each chunk, with each page's own key after those of its chunks.

        A page that is lost or damaged yields only its own key.
        """
        for number, page in enumerate(self._pages):
            with suppress(DamagedError):
                for offset, row in enumerate(self._load(page)):
                    yield chunk_ref(observation_id, number * PAGE_ROWS + offset, row).key
            yield page.key

    def footprints(self) -> NDArray[np.void]:
        out = np.empty(self._length, FOOTPRINT)
        for number, rows in enumerate(self.pages()):
            out[number * PAGE_ROWS : (number + 1) * PAGE_ROWS] = rows["footprint"]
        return out


def _widened(page: Bytes, width: int) -> NDArray[np.void]:
    """The rows of a page in which each has `width` bytes."""
    rows = np.frombuffer(page, np.uint8).reshape(-1, width)
    if width < ROW.itemsize:
        rows = np.pad(rows, ((0, 0), (0, ROW.itemsize - width)))
    return rows.view(ROW)[:, 0]
