"""Where a read of all the data keeps its outliers' shares, for deltas and for exports.

A gridder writes a unit's `LostShares`, one for each of its chunks in turn, in one object or a few.
The units are dealt out among the facets, each of which writes one page that names its units'
objects. The step's manifest names the pages. A unit that is done twice leaves objects that no
page names, which the run's sweep deletes.
"""

import secrets
from collections.abc import Iterator, Sequence

import msgspec
import numpy as np
from numpy.typing import NDArray

from skyfacet.errors import DamagedError
from skyfacet.state.records import decode
from skyfacet.store import Ref, Store, read, read_shared, write_new

Page = dict[int, tuple[Ref, ...]]
"""The objects of some units, by the unit's index."""

_OBJECT_BYTES = 2**22  # so that heavy interference takes no more of a gridder's memory


class SharesWriter:
    """Stores the encoded shares of one unit's chunks, in a run's folder."""

    def __init__(self, store: Store, folder: str) -> None:
        self._store, self._folder = store, folder
        self._waiting, self._size, self._refs = list[bytes](), 0, list[Ref]()

    def add(self, shares: bytes) -> None:
        self._waiting.append(shares)
        self._size += len(shares)
        if self._size >= _OBJECT_BYTES:
            self.finish()

    def finish(self) -> tuple[Ref, ...]:
        """Return the unit's objects, once all that has been added is durable."""
        if self._waiting:
            key = f"{self._folder}shares/{secrets.token_hex(12)}"
            self._refs += write_new(self._store, [key], msgspec.msgpack.encode(self._waiting))
            self._waiting, self._size = [], 0
        return tuple(self._refs)


def page_of(unit: int, pages: int) -> int:
    return unit % pages


def places_of_shares(chunks: NDArray[np.uint32], edges: NDArray[np.int64]) -> NDArray[np.void]:
    """List each of a plan's `chunks` with its unit and its place there, given the units' edges."""
    found = np.empty(len(chunks), [(name, np.int64) for name in ("chunk", "unit", "place")])
    found["chunk"], found["unit"] = chunks, np.arange(len(edges) - 1).repeat(np.diff(edges))
    found["place"] = np.arange(len(chunks)) - edges[found["unit"]]
    return found


def objects_of_unit(store: Store, pages: Sequence[Ref], unit: int) -> tuple[Ref, ...]:
    """Return the objects of one unit, or none if the plan has no such unit."""
    return decode(Page, read_shared(store, pages[page_of(unit, len(pages))])).get(unit, ())


def read_shares(store: Store, objects: Sequence[Ref]) -> Iterator[bytes]:
    """Yield the encoded shares of each of a unit's chunks."""
    for ref in objects:
        yield from msgspec.msgpack.decode(read(store, ref), type=list[bytes])


def shares_objects(store: Store, pages: Sequence[Ref], skip_damaged: bool) -> Iterator[Ref]:
    """Yield every object that these pages name. With `skip_damaged`, a bad page hides its own."""
    for ref in pages:
        try:
            page = decode(Page, read(store, ref))
        except DamagedError:
            if not skip_damaged:
                raise
        else:
            yield from (each for own in page.values() for each in own)
