"""Chunks in the store: many to an object, each section read as a range with its own checksum.

An object is some encoded chunks end to end, exactly as one request brought them. Its key holds a
digest of their indices and checksums, so two senders that disagree cannot overwrite each other.
An object is never written again with other bytes. When a damaged chunk is sent again, it is stored
as an object of its own, a replacement, which readers try after the original has failed its check.
"""

import re
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, replace
from enum import IntEnum
from typing import Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import DamagedError, MissingObjectError, SuspectObjectError
from skyfacet.state.chunks.format import split_sections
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
        ("checksum", "V16"),  # of the whole chunk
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
    """Return the offset and checksums of each encoded chunk, if they are stored in order as one
    object.
    """
    out, offset = np.zeros(len(chunks), LOCATION), 0
    for location, data in zip(out, chunks.values(), strict=True):
        sections = split_sections(data)
        location["offset"], location["checksum"] = offset, _digest(data)
        location["section_sizes"] = [len(section) for section in sections]
        location["section_checksums"] = [_digest(section) for section in sections]
        offset += len(data)
    indices = np.array(list(chunks), "<u4")
    out["object_number"] = indices[0]
    out["object_digest"] = object_digest(indices, out)
    return out


def object_digest(indices: NDArray[np.integer], locations: NDArray[np.void]) -> bytes:
    """Return the digest in the key of an object that holds these chunks under these indices."""
    return _digest(indices.astype("<u4").tobytes() + locations["checksum"].tobytes())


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
    checksum: str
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
    def ref(self) -> Ref:
        """The chunk's bytes, which begin at `offset` in the object."""
        return Ref(self.key, sum(self.section_sizes), self.checksum)

    def damage(self, store: Store) -> str:
        """Return a sentence if neither the chunk nor a replacement is sound, or else ""."""
        found = damage_to(store, self.ref, self.offset)
        is_lost = found and damage_to(store, replace(self.ref, key=self._replacement_key))
        return found if is_lost else ""

    def repair(self, store: Store, data: Bytes) -> None:
        """Store the chunk's encoded bytes as its replacement, if it cannot be read."""
        if self.damage(store):
            write(store, self._replacement_key, data)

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


def _digest(data: Bytes) -> bytes:
    return bytes.fromhex(checksum(data))
