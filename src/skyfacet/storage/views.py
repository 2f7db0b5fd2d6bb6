"""Views: what a run selects from one or more observations, made to look like one.

A view is an `Observation` with `members`. Its chunks are those of the members that the selection
touches, numbered afresh, and it has accepted what ingest accepted of just those. So the planner,
the passes and the proof of exactly-once treat it as they do any other. It exists only in its run.
"""

import zlib
from bisect import bisect_right
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cached_property
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from skyfacet.chunks import FOOTPRINT, Chunk, Sampling, Tally, tally_of
from skyfacet.contents import band
from skyfacet.cuts import Cut
from skyfacet.selection import Selection
from skyfacet.sky import Pointing
from skyfacet.storage.records import Observation, encode
from skyfacet.storage.sources import ChunkSource, WholeSource, whole_source
from skyfacet.storage.store import Store, checksum, read

_BLOCK_BITS = 4096


def open_source(store: Store, observation: Observation) -> ChunkSource:
    """The chunks of any sealed observation, or of a view whose picks are stored."""
    members, picks = observation.members, observation.table
    if not members:
        return whole_source(store, observation)
    assert picks is not None
    sources = [whole_source(store, member, among=len(members)) for member in members]
    return View(observation, sources, lambda: bytes(read(store, picks)))


class View(ChunkSource):
    def __init__(
        self, observation: Observation, sources: Sequence[WholeSource], picks: Callable[[], bytes]
    ) -> None:
        """`picks` gives a bit for each chunk of each member in turn, compressed: 1 if chosen."""
        self.observation = observation
        self._sources, self._read_picks = sources, picks
        self._starts = [0, *accumulate(member.accepted.chunks for member in observation.members)]

    @classmethod
    def choose(
        cls, members: Sequence[Observation], sources: Sequence[WholeSource], selection: Selection
    ) -> "View":
        """Reads the members' chunk tables, and stores nothing. The view may be empty."""
        picks, accepted, pointings = list[NDArray[np.bool_]](), Tally(), list[Pointing]()
        for member, source in zip(members, sources, strict=True):
            before = accepted
            if selection:
                cut = Cut(selection, source.contents)
                for summaries in source.summaries():
                    picks.append(cut.touches(summaries))
                    accepted += tally_of(summaries.compress(picks[-1]))
            else:
                picks.append(np.ones(member.accepted.chunks, bool))
                accepted += member.accepted
            if accepted != before:
                pointings.append(_narrowed(member.pointing, source, selection))
        identity = checksum(encode(([member.id for member in members], selection)))
        observation = Observation(
            name=", ".join(member.name for member in members),
            id=identity,
            owner=members[0].owner,
            pointing=_joined(pointings) if pointings else members[0].pointing,
            fingerprint=f"view-{identity}",
            state="sealed",
            accepted=accepted,
            streamed=all(member.streamed for member in members),
            members=tuple(members),
            selection=selection,
        )
        bits = zlib.compress(np.packbits(np.concatenate(picks)).tobytes())
        return cls(observation, sources, lambda: bits)

    @property
    def picks(self) -> bytes:
        """Once this is stored as its record's `table`, any process can open the view."""
        return self._read_picks()

    def footprints(self) -> NDArray[np.void]:
        out, start = np.empty(self.observation.accepted.chunks, FOOTPRINT), 0
        for source, cut in zip(self._sources, self._cuts, strict=True):
            for summaries in source.summaries():
                page = cut.footprints(summaries) if cut else summaries["footprint"]
                out[start : (start := start + len(page))] = page
        return out

    def chunk(self, index: int) -> Chunk:
        source, cut, own = self._locate(index)
        return cut.chunk(source.chunk(own)) if cut else source.chunk(own)

    def most_bytes(self, index: int) -> int:
        source, cut, own = self._locate(index)
        return source.most_bytes(own) * (3 if cut else 2) // 2  # a cut may copy the weights

    def sampling(self, index: int) -> Sampling:
        source, cut, own = self._locate(index)
        return cut.sampling(source.sampling(own)) if cut else source.sampling(own)

    def _locate(self, index: int) -> tuple[WholeSource, Cut | None, int]:
        place = self._places[index]
        member = bisect_right(self._starts, place) - 1
        return self._sources[member], self._cuts[member], place - self._starts[member]

    @cached_property
    def _places(self) -> "_Ones":
        return _Ones(zlib.decompress(self.picks))

    @cached_property
    def _cuts(self) -> list[Cut | None]:
        selection = self.observation.selection
        return [Cut(selection, each.contents) if selection else None for each in self._sources]


class _Ones:
    """The places of the ones among some bits. A list of them would take 64 times the memory."""

    def __init__(self, bits: bytes) -> None:
        padded = bits + bytes(-len(bits) % (_BLOCK_BITS // 8))
        self._blocks = np.frombuffer(padded, np.uint8).reshape(-1, _BLOCK_BITS // 8)
        self._before = [0, *accumulate(np.bitwise_count(self._blocks).sum(axis=1).tolist())]

    def __getitem__(self, index: int) -> int:
        if not 0 <= index < self._before[-1]:
            raise IndexError(f"There is no chunk {index} among {self._before[-1]}.")
        block = bisect_right(self._before, index) - 1
        places = np.flatnonzero(np.unpackbits(self._blocks[block]))
        return block * _BLOCK_BITS + int(places[index - self._before[block]])


def _narrowed(pointing: Pointing, source: WholeSource, selection: Selection) -> Pointing:
    """With the band and the start of what is selected."""
    if not selection:
        return pointing
    contents = source.contents
    frequency, bandwidth = band(selection.channels_of(contents))
    earliest = max(selection.times_of(contents)[0], contents.times[0])
    start = next((time for time in contents.dumps if time >= earliest), earliest)
    return replace(pointing, frequency=frequency, bandwidth=bandwidth, start=start)


def _joined(pointings: list[Pointing]) -> Pointing:
    frequency, bandwidth = band((each.frequency, each.bandwidth) for each in pointings)
    start = min(each.start for each in pointings)
    return replace(pointings[0], frequency=frequency, bandwidth=bandwidth, start=start)
