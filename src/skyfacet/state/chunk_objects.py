"""Chunks in the store: many to an object, each section read as a range with its own checksum.

An object is some encoded chunks end to end, as one request brought them but for compact weights.
Its key holds a digest of their indices and checksums, so two senders that disagree cannot overwrite
each other, and neither can two forms of the same chunks.
An object is never written again with other bytes. When a damaged chunk is sent again, it is stored
as an object of its own, a replacement, which readers try after the original has failed its check.
"""

import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from enum import IntEnum
from itertools import accumulate
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import DamagedError, MissingObjectError, SuspectObjectError, UnavailableError
from skyfacet.state.chunk_format import Sections, as_sent, as_stored, is_compact, split_sections
from skyfacet.store import (
    Bytes,
    RangeReader,
    Ref,
    Store,
    checksum,
    damage_to,
    is_in_memory,
    read_ranges,
    write,
)

LOCATION = np.dtype(
    [
        ("object_number", "<u4"),  # the index of the object's first chunk
        ("object_digest", "V16"),
        ("offset", "<u4"),  # of the chunk within the object, in bytes
        ("checksum", "V16"),  # of the whole chunk, as it was sent
        ("section_sizes", "<u4", 3),
        ("section_checksums", "V16", 3),
    ]
)
"""Where a chunk is stored, and how to check what is read from there."""

_NUMBERS_PER_FOLDER = 4096


class Section(IntEnum):
    COORDINATES = 0
    WEIGHTS = 1
    VISIBILITIES = 2


def folder(observation_id: str) -> str:
    """Return the prefix of the keys of all of an observation's objects in the store."""
    return f"observations/{observation_id}/"


def locate(chunks: Mapping[int, Bytes]) -> NDArray[np.void]:
    """Like `locate_sections`, for chunks that are each in one piece."""
    return locate_sections({index: split_sections(data) for index, data in chunks.items()})


def locate_sections(chunks: Mapping[int, Sections]) -> NDArray[np.void]:
    """Return the offset and checksums of each chunk, if they are stored in order as one object."""
    out, offset = np.zeros(len(chunks), LOCATION), 0
    for location, sections in zip(out, chunks.values(), strict=True):
        location["offset"], location["checksum"] = offset, _digest(*as_sent(sections))
        location["section_sizes"] = [len(section) for section in sections]
        location["section_checksums"] = [_digest(section) for section in sections]
        offset += sum(map(len, sections))
    indices = np.array(list(chunks), "<u4")
    out["object_number"] = indices[0]
    out["object_digest"] = object_digest(indices, out, [each[0] for each in chunks.values()])
    return out


def object_digest(
    indices: NDArray[np.integer], locations: NDArray[np.void], starts: Sequence[Bytes]
) -> bytes:
    """Return the digest in the key of an object that holds these chunks under these indices.

    `starts` has the first bytes of each chunk, which say in what form it is.
    """
    compact = locations["section_checksums"][list(map(is_compact, starts))]
    checksums = locations["checksum"].tobytes(), compact.tobytes()
    return _digest(indices.astype("<u4").tobytes(), *checksums)


def objects_between(store: Store, observation_id: str, starts: range) -> Iterator[tuple[int, str]]:
    """List the first index and the key of each object whose first chunk is among `starts`."""
    for number in range(starts[0] // _NUMBERS_PER_FOLDER, starts[-1] // _NUMBERS_PER_FOLDER + 1):
        for key in store.keys(f"{folder(observation_id)}chunks/{number}/"):
            if (match := re.search(r"/(\d+)-\w+$", key)) and int(match[1]) in starts:
                yield int(match[1]), key


@dataclass(frozen=True, slots=True)
class StoredChunk:
    """The place and checksums of one chunk in the store, from which it can be read."""

    key: str  # of the object that holds it
    offset: int
    checksum: str  # of the chunk as it was sent
    section_sizes: list[int]
    section_checksums: list[str]

    @classmethod
    def at(cls, observation_id: str, location: np.void) -> Self:
        number, digest = int(location["object_number"]), location["object_digest"].tobytes()
        return cls(
            _keys(observation_id, [number], [digest])[0],
            int(location["offset"]),
            location["checksum"].tobytes().hex(),
            location["section_sizes"].tolist(),
            [each.hex() for each in location["section_checksums"].tolist()],
        )

    def read(
        self, store: Store, first: Section, last: Section, reader: RangeReader = read_ranges
    ) -> list[memoryview]:
        """Read and check the sections from `first` to `last`, inclusive, in one request."""
        wanted = slice(first, last + 1)
        ranges = list(zip(self.section_sizes[wanted], self.section_checksums[wanted], strict=True))
        start = sum(self.section_sizes[:first])
        try:
            return reader(store, self.key, self.offset + start, ranges)
        except (DamagedError, SuspectObjectError) as error:
            try:
                return read_ranges(store, self._replacement_key, start, ranges)
            except DamagedError as second:
                if isinstance(error, MissingObjectError) and isinstance(second, MissingObjectError):
                    lost = MissingObjectError(self.key, self._replacement_key)
                    lost.ranges, lost.spare_ranges = error.ranges, second.ranges
                    raise lost from None
                if isinstance(error, DamagedError):
                    error.spare_ranges = second.ranges
            raise

    def is_in_memory(self, store: Store) -> bool:
        """Judge by a byte of the visibilities that is far from any chunk's coordinates."""
        return is_in_memory(store, self.key, self.offset + 3 * sum(self.section_sizes) // 4)

    @property
    def sections(self) -> list[tuple[Ref, int]]:
        """Each section's bytes, and where they begin within the chunk."""
        described = zip(self.section_sizes, self.section_checksums, strict=True)
        refs = [Ref(self.key, size, expected) for size, expected in described]
        return list(zip(refs, accumulate(self.section_sizes, initial=0), strict=False))

    def is_in(self, data: memoryview) -> bool:
        """Tell whether these bytes of its whole object hold the chunk intact."""
        own = data[self.offset :]
        return all(checksum(own[at:][: ref.size]) == ref.checksum for ref, at in self.sections)

    def damage(self, store: Store) -> str:
        """Return a sentence if neither the chunk nor a replacement is sound, or else ""."""
        found = self._damage_at(store, self.key, self.offset)
        return found if found and self._damage_at(store, self._replacement_key, 0) else ""

    def repair(self, store: Store, data: Bytes) -> None:
        """Store a replacement if the chunk cannot be read. `data` is it, as sent or as stored."""
        if not self.damage(store):
            return
        sections: Sections = split_sections(data)
        if len(data) != sum(self.section_sizes):
            sections = as_stored(sections)
        if list(map(checksum, sections)) != self.section_checksums:
            raise UnavailableError(f"{self.key} changed in memory: check this machine.", 5.0)
        write(store, self._replacement_key, *sections)

    def _damage_at(self, store: Store, key: str, offset: int) -> str:
        found = (damage_to(store, replace(ref, key=key), offset + at) for ref, at in self.sections)
        return next(filter(None, found), "")

    @property
    def _replacement_key(self) -> str:
        return f"{self.key}-replaces-{self.offset}"


def object_keys(observation_id: str, locations: NDArray[np.void]) -> list[str]:
    """Give the key of each object that holds any of these chunks, once."""
    return list(dict.fromkeys(runs_of_objects(observation_id, locations)[0]))


def runs_of_objects(
    observation_id: str, locations: NDArray[np.void]
) -> tuple[list[str], NDArray[np.intp]]:
    """Find the runs of neighbouring chunks that share an object.

    Returns:
        The key of each run's object, and the run of each chunk.
    """
    numbers, digests = locations["object_number"], locations["object_digest"].copy()
    low, high = digests.view("<u8").reshape(-1, 2).T
    begins = np.ones(len(locations), bool)
    begins[1:] = (numbers[1:] != numbers[:-1]) | (low[1:] != low[:-1]) | (high[1:] != high[:-1])
    keys = _keys(observation_id, numbers[begins].tolist(), digests[begins].tolist())
    return keys, np.cumsum(begins) - 1


def _keys(observation_id: str, numbers: list[int], digests: list[bytes]) -> list[str]:
    prefix = f"{folder(observation_id)}chunks/"
    return [
        f"{prefix}{number // _NUMBERS_PER_FOLDER}/{number}-{digest.hex()}"
        for number, digest in zip(numbers, digests, strict=True)
    ]


def _digest(*parts: Bytes) -> bytes:
    return bytes.fromhex(checksum(*parts))
