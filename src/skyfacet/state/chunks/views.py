"""Views: what a run selects from one or more observations, made to look like one.

A view is an `Observation` with `members`. Its chunks are those of the members that the selection
touches, numbered afresh, and it has accepted what ingest accepted of just those. So the planner,
the passes and the proof of exactly-once treat it as they do any other. It exists only in its run.

A view may also have another phase centre. Its chunks are then shifted as they are read.
It may turn Q or U to the sky's frame too. The other is then a member, even if it gives no chunks.
"""

import zlib
from bisect import bisect_right
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import cached_property, partial
from itertools import accumulate

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import FOOTPRINT, Chunk, Sampling, Tally, footprints, tally_of
from skyfacet.data.contents import Contents, band_centre_and_width
from skyfacet.data.cuts import ChunkSelector
from skyfacet.data.directions import PhaseShift
from skyfacet.data.parallactic import FeedRotation
from skyfacet.data.parts import HeldBytes
from skyfacet.data.selection import Selection
from skyfacet.data.sky import (
    DIRECTION_ROUNDING,
    Pointing,
    fewest_bits,
    joined_h5parms,
    shared_spectral_frame,
)
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.thinning import choose_thinned_chunks
from skyfacet.state.chunks.sources import ChunkSource, OpenChunk, WholeSource, whole_source
from skyfacet.state.chunks.stokes import OpenMixedChunk, OpenStokes
from skyfacet.state.records import Observation, Turning, derived_id, encode
from skyfacet.store import RangeReader, Store, read_ranges, read_shared

_BLOCK_BITS = 4096
_READERS = 16
_KEPT_SUMMARIES = 6_000_000  # of a thinned view, which take 530 MB
_WIDENING_BYTES = 24  # for a sample in double precision, and for the wider one that is made of it


def open_source(
    store: Store, observation: Observation, reader: RangeReader = read_ranges, doubles: bool = False
) -> ChunkSource:
    """Open a reader of the chunks of a sealed observation, or of a stored view of several.

    With `doubles`, visibilities that it shifts or turns are given in double precision.
    """
    members, picks = observation.members, observation.table
    if not members:
        return whole_source(store, observation, reader)
    assert picks is not None
    sources = [whole_source(store, member, reader) for member in members]
    return View(observation, sources, lambda: bytes(read_shared(store, picks)), doubles)


def is_turned(observation: Observation) -> bool:
    """Tell whether reading changes the visibilities, by a new centre or the parallactic angle."""
    return bool(observation.selection.centre or observation.turnings)


def parts_of_member(
    store: Store, observation: Observation, parts: NDArray[np.void], name: str
) -> NDArray[np.void]:
    """Pick a plan's `PART` records of the observation `name`, with its own numbers of chunks.

    `observation` is that of the plan, and may be a view.
    """
    if not (len(parts) and observation.members):
        return parts if observation.name == name else parts[:0]
    view = open_source(store, observation)
    assert isinstance(view, View)
    chunks, places = np.unique(parts["chunk"], return_inverse=True)
    members, own = np.transpose([view.locate(each) for each in chunks.tolist()])[:, places]
    renumbered = parts.copy()
    renumbered["chunk"] = own
    return renumbered[np.array([each.name == name for each in observation.members])[members]]


class View(ChunkSource):
    """A reader of the chunks that a run selects from one or more observations."""

    def __init__(
        self,
        observation: Observation,
        sources: Sequence[WholeSource],
        picks: Callable[[], bytes],
        doubles: bool = False,
    ) -> None:
        """Take the observations' readers, and a function that loads which chunks are selected.

        `picks` returns a compressed bit for each chunk of each member in turn: 1 if it is chosen.
        """
        self.observation = observation
        self._sources, self._read_picks, self._doubles = sources, picks, doubles
        self._kept: list[tuple[int, NDArray[np.void]]] = []  # its `_selected_summaries`
        self._starts = [0, *accumulate(member.accepted.chunks for member in observation.members)]

    @property
    def working_bytes(self) -> int:
        return sum(source.working_bytes for source in self._sources)

    @property
    def stands_for(self) -> float:
        return max(source.stands_for for source in self._sources)

    @property
    def held_bytes(self) -> HeldBytes:
        (row, sample), selection = super().held_bytes, self.observation.selection
        if selection.has_conditions:  # masks of rows, and a copy of the weights
            row, sample = row + 3, sample + 4
        if selection.centre:  # new baselines and visibilities
            row, sample = row + 24, sample + 8
        if self.observation.turnings:  # the partner's chunk, and new visibilities and weights
            row, sample = row + 2 * HeldBytes()[0], sample + 24
        is_widened = self._doubles and is_turned(self.observation)
        return HeldBytes(row, sample + _WIDENING_BYTES * is_widened)

    @classmethod
    def choose(
        cls, members: Sequence[Observation], sources: Sequence[WholeSource], selection: Selection
    ) -> "View":
        """Build the view of the chunks that hold selected samples, from the observations' tables.

        Nothing is stored. The view may be empty. Unless the selection has a centre, it has the
        first observation's.
        """
        centres = np.array([member.pointing.direction for member in members])
        apart = np.abs(np.sin((centres - centres[0]) / 2)).max() > DIRECTION_ROUNDING / 2
        if apart and not selection.centre:
            selection = replace(selection, centre=members[0].pointing.direction)
        picks, accepted, pointings = list[NDArray[np.bool_]](), Tally(), list[Pointing]()
        for member, source in zip(members, sources, strict=True):
            before = accepted
            if selection.has_conditions:
                cut = ChunkSelector(selection, source.contents)
                for summaries in source.summaries():
                    picks.append(cut.selected_chunks_mask(summaries))
                    accepted += tally_of(summaries.compress(picks[-1]))
            else:
                picks.append(np.ones(member.accepted.chunks, bool))
                accepted += member.accepted
            if accepted != before:
                pointings.append(_selected_pointing(member.pointing, source, selection))
        identity = derived_id(encode(([member.id for member in members], selection)))
        pointing = _combined_pointing(pointings) if pointings else members[0].pointing
        observation = Observation(
            name=", ".join(member.name for member in members),
            id=identity,
            owner=members[0].owner,
            pointing=pointing.at(selection.centre),
            fingerprint=f"view-{identity}",
            state="sealed",
            accepted=accepted,
            streamed=all(member.streamed for member in members),
            members=tuple(members),
            selection=selection,
        )
        bits = _compress_mask(np.concatenate(picks))
        return cls(observation, sources, lambda: bits)

    def in_doubles(self) -> "View":
        """Return this view as a pass reads it that keeps double precision."""
        return View(self.observation, self._sources, self._read_picks, doubles=True)

    def turned(
        self, turnings: dict[str, Turning], partners: Sequence[tuple[Observation, WholeSource]]
    ) -> "View":
        """Return this view in the sky's frame, given those `partners` that are not members yet."""
        identity = derived_id(encode((self.observation.id, turnings, [e.id for e, _ in partners])))
        observation = replace(
            self.observation,
            id=identity,
            fingerprint=f"view-{identity}",
            members=(*self.observation.members, *(each for each, _ in partners)),
            turnings=turnings,
        )
        unpicked = np.zeros(sum(each.accepted.chunks for each, _ in partners), bool)
        bits = _compress_mask(np.concatenate([self._selection_mask(), unpicked]))
        return View(observation, [*self._sources, *(each for _, each in partners)], lambda: bits)

    def thinned(self, bands: Collection[Span], most: int) -> "View":
        """Return a view of as little as 1 / `most` of the chunks, with every row in every band."""
        blocks = [list[NDArray[np.float64]]() for _ in self._sources]
        times = [list[NDArray[np.float64]]() for _ in self._sources]
        for member, summaries in self._selected_summaries():
            times[member].append(summaries["times"].copy())
            blocks[member].append(_first_frequencies(summaries, self._sources[member].contents))
        antennas = len(self._sources[0].contents.antennas)
        kept = [
            choose_thinned_chunks(
                *(np.concatenate(each), bands, antennas, most),
                np.concatenate(spans) if self.stands_for == 1 else None,  # a sample has gaps anyway
            )
            for each, spans in zip(blocks, times, strict=True)
            if each
        ]
        picks = self._selection_mask()
        picks[picks.copy()] = np.concatenate(kept)
        bits = _compress_mask(picks)
        view = View(self.observation, self._sources, lambda: bits)
        if np.count_nonzero(picks) <= _KEPT_SUMMARIES:  # or planning reads the whole table again
            view._kept = list(view._selected_summaries())
        accepted = sum(
            (tally_of(summaries) for _, summaries in view._selected_summaries()), Tally()
        )
        identity = derived_id(self.observation.id.encode() + bits)
        view.observation = replace(
            self.observation, id=identity, fingerprint=f"view-{identity}", accepted=accepted
        )
        return view

    @property
    def picks(self) -> bytes:
        """The compressed bitmap of the selected chunks, from which any process can open
        the view.
        """
        return self._read_picks()

    def footprint_pages(self) -> Iterator[NDArray[np.void]]:
        if self.observation.selection.centre:
            yield from self._shifted_footprint_pages
            return
        for member, summaries in self._selected_summaries():
            yield (self._cuts[member] or self._sources[member].channel_blocks).footprints(summaries)

    def footprints(self, chosen: NDArray[np.integer] | None = None) -> NDArray[np.void]:
        if chosen is None or not self.observation.selection.centre:
            return super().footprints(chosen)
        with ThreadPoolExecutor(_READERS, "footprints") as threads:
            samplings = threads.map(self.sampling, chosen.tolist())
            return np.array([footprints(s.uvw, [s.frequencies])[0] for s in samplings], FOOTPRINT)

    def expect(self, indices: Iterable[int]) -> None:
        places = list(map(self.locate, indices))
        places += [self._partner_of(*each) for each in places if each[0] in self._rotations]
        for number, source in enumerate(self._sources):
            source.expect(own for member, own in places if member == number)

    def open(self, index: int) -> OpenChunk:
        member, own = self.locate(index)
        chunk, cut, shift = (
            self._sources[member].open(own),
            self._cuts[member],
            self._shifts[member],
        )
        if self._doubles and (shift or member in self._rotations):
            chunk = _OpenWidenedChunk(chunk, chunk.sampling)
        if member in self._rotations:
            chunk = self._open_turned(member, own, chunk)
        if cut:
            chunk = _OpenCutChunk(chunk, cut, cut.sampling(chunk.sampling))
        return _OpenShiftedChunk(chunk, shift, shift.sampling(chunk.sampling)) if shift else chunk

    def _open_turned(self, member: int, index: int, own: OpenChunk) -> OpenChunk:
        members, (partner, place) = self.observation.members, self._partner_of(member, index)
        other = self._sources[partner].open(place)
        both = OpenStokes.of([(members[member], own), (members[partner], other)], index)
        turn = partial(self._rotations[member].on_sky, members[member].pointing.stokes)
        return OpenMixedChunk(both, turn, both.sampling)

    def _partner_of(self, member: int, index: int) -> tuple[int, int]:
        """Locate the chunk that has the same samples in the other of Q and U."""
        turning = self.observation.turnings[self.observation.members[member].name]
        begun = bisect_right(turning.offsets, index, key=lambda each: each[0])
        offset = turning.offsets[begun - 1][1] if begun else 0
        return self._numbers[turning.partner], index + offset

    @cached_property
    def _numbers(self) -> dict[str, int]:
        return {each.name: number for number, each in enumerate(self.observation.members)}

    @cached_property
    def _rotations(self) -> dict[int, FeedRotation]:
        """By member. Samples of tables are only planned from, and their chunks do not pair up."""
        turnings = self.observation.turnings if self.stands_for == 1 else {}
        own = {self._numbers[name]: each for name, each in turnings.items()}
        return {k: FeedRotation(self._sources[k].contents, t.aim, t.north) for k, t in own.items()}

    @cached_property
    def _shifted_footprint_pages(self) -> list[NDArray[np.void]]:
        """The chunks' footprints about the new phase centre, found from their rows' coordinates.

        The stored footprints cannot just be rotated, because rows near the axes of the uv plane
        may now be mirrored differently. Chunks that are sub-bands of the same rows are read once.
        """
        pages, first = [], 0
        with ThreadPoolExecutor(_READERS, "footprints") as threads:
            for member, summaries in self._selected_summaries():
                starts = _starts_of_row_groups(summaries)
                find = partial(self._shifted_footprints, member)
                groups = threads.map(
                    find, (first + starts).tolist(), np.split(summaries, starts[1:])
                )
                pages.append(np.concatenate(list(groups)))
                first += len(summaries)
        return pages

    def _shifted_footprints(
        self, member: int, first: int, summaries: NDArray[np.void]
    ) -> NDArray[np.void]:
        """Find the footprints of chunks that may have the same rows, from the chunk `first` on."""
        indices = [self.locate(first + place)[1] for place in range(len(summaries))]
        source, cut, shift = self._sources[member], self._cuts[member], self._shifts[member]
        assert shift
        found = []
        while indices:
            alike = source.bands_of_first_rows(indices, summaries)
            bands = [cut.kept_frequencies(each) if cut else each.frequencies for each in alike]
            found.append(footprints(shift.uvw(alike[0].uvw), bands))
            indices, summaries = indices[len(alike) :], summaries[len(alike) :]
        return np.concatenate(found)

    def _selected_summaries(self) -> Iterator[tuple[int, NDArray[np.void]]]:
        """Yield the selected chunks' summaries in batches, each with its observation's number."""
        if self._kept:
            yield from self._kept
            return
        picks, start = self._selection_mask(), 0
        for member, source in enumerate(self._sources):
            for summaries in source.summaries():
                own = picks[start : (start := start + len(summaries))]
                if own.any():
                    yield member, summaries if own.all() else summaries.compress(own)

    def _selection_mask(self) -> NDArray[np.bool_]:
        return np.unpackbits(np.frombuffer(zlib.decompress(self.picks), np.uint8)).view(bool)

    def locate(self, index: int) -> tuple[int, int]:
        """Return the number of a chunk's observation, and its index there."""
        place = self._selected_positions[index]
        member = bisect_right(self._starts, place) - 1
        return member, place - self._starts[member]

    @cached_property
    def _selected_positions(self) -> "_SetBitIndex":
        return _SetBitIndex(zlib.decompress(self.picks))

    @cached_property
    def _cuts(self) -> list[ChunkSelector | None]:
        selection = self.observation.selection
        return [
            ChunkSelector(selection, each.contents) if selection.has_conditions else None
            for each in self._sources
        ]

    @cached_property
    def _shifts(self) -> list[PhaseShift | None]:
        centre, members = self.observation.selection.centre, self.observation.members
        return [PhaseShift(each.pointing.direction, centre) if centre else None for each in members]


@dataclass(frozen=True)
class _OpenWidenedChunk(OpenChunk):
    stored: OpenChunk
    sampling: Sampling

    def read(self, visibilities: bool = True) -> Chunk:
        chunk = self.stored.read(visibilities)
        return chunk.as_type(np.complex128) if visibilities else chunk

    def max_bytes(self, visibilities: bool = True) -> int:
        rows, channels = self.sampling.shape
        return (
            self.stored.max_bytes(visibilities) + visibilities * _WIDENING_BYTES * rows * channels
        )

    def is_in_memory(self) -> bool:
        return self.stored.is_in_memory()


@dataclass(frozen=True)
class _OpenCutChunk(OpenChunk):
    whole: OpenChunk
    cut: ChunkSelector
    sampling: Sampling

    def read(self, visibilities: bool = True) -> Chunk:
        return self.cut.chunk(self.whole.read(visibilities))

    def max_bytes(self, visibilities: bool = True) -> int:
        rows, channels = self.sampling.shape
        return self.whole.max_bytes(visibilities) + 4 * rows * channels  # a copy of the weights

    def is_in_memory(self) -> bool:
        return self.whole.is_in_memory()


@dataclass(frozen=True)
class _OpenShiftedChunk(OpenChunk):
    stored: OpenChunk
    shift: PhaseShift
    sampling: Sampling

    def read(self, visibilities: bool = True) -> Chunk:
        chunk = self.stored.read(visibilities)
        if visibilities:
            return self.shift.chunk(chunk, self.sampling)
        return replace(chunk, sampling=self.sampling)

    def max_bytes(self, visibilities: bool = True) -> int:
        rows, channels = self.sampling.shape
        return self.stored.max_bytes(visibilities) + visibilities * 8 * rows * channels

    def is_in_memory(self) -> bool:
        return self.stored.is_in_memory()


class _SetBitIndex:
    """An index of the positions of the 1 bits in a bitmap.

    A list of them would take 64 times the memory.
    """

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


def _starts_of_row_groups(summaries: NDArray[np.void]) -> NDArray[np.intp]:
    """Return where each run of chunks begins that look like sub-bands of the same rows.

    They need not be: on a line of antennas, all baselines of a dump have one direction and slope.
    """
    before, after = summaries[:-1], summaries[1:]
    same = after["first_channel"] == before["first_channel"] + before["footprint"]["channels"]
    same &= (after["window"] == before["window"]) & (after["times"] == before["times"]).all(axis=1)
    same &= after["footprint"]["rows"] == before["footprint"]["rows"]
    for name in ("directions", "slopes"):
        same &= (after["footprint"][name] == before["footprint"][name]).all(axis=1)
    return np.flatnonzero(np.r_[True, ~same])


def _compress_mask(picks: NDArray[np.bool_]) -> bytes:
    return zlib.compress(np.packbits(picks).tobytes())


def _first_frequencies(summaries: NDArray[np.void], contents: Contents) -> NDArray[np.float64]:
    out = np.empty(len(summaries))
    for window in contents.windows:
        own = summaries["window"] == window.number
        out[own] = np.take(window.frequencies, summaries["first_channel"][own])
    return out


def _selected_pointing(pointing: Pointing, source: WholeSource, selection: Selection) -> Pointing:
    """Return the pointing with its band and start time narrowed to the selection."""
    if not selection.has_conditions:
        return pointing
    contents = source.contents
    frequency, bandwidth = band_centre_and_width(selection.channels_of(contents))
    earliest = max(selection.times_of(contents)[0], contents.times[0])
    start = next((time for time in contents.dumps if time >= earliest), earliest)
    return replace(pointing, frequency=frequency, bandwidth=bandwidth, start=start)


def _combined_pointing(pointings: list[Pointing]) -> Pointing:
    frequency, bandwidth = band_centre_and_width(
        (each.frequency, each.bandwidth) for each in pointings
    )
    start = min(each.start for each in pointings)
    frame = shared_spectral_frame(each.spectral_frame for each in pointings)
    first = replace(pointings[0], h5parms=joined_h5parms(pointings), bits=fewest_bits(pointings))
    return replace(
        first, frequency=frequency, bandwidth=bandwidth, start=start, spectral_frame=frame
    )
