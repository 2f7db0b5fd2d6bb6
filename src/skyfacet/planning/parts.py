"""Cut chunks that are too large for a gridder into parts, and plan those as if they were chunks.

Any grouping of rows and channels is legal input, so a chunk may span the whole uv plane. Each such
chunk's coordinates are read, and it is halved until every part fits. A pass then reads the chunk
once for each unit with a part of it. That is right, but slow for a large observation, which should
be regrouped instead. The halves are those of `data.neighbourhoods`.
"""

import math
from collections.abc import Callable, Hashable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import cache, partial
from itertools import accumulate, chain, islice
from operator import add
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import FOOTPRINT, Chunk, Sampling
from skyfacet.data.neighbourhoods import VAST_IMAGE, Piece
from skyfacet.data.parts import PART, ChunkOrPart, ChunkPart, mirror_to_positive_v
from skyfacet.data.sky import ImageGeometry
from skyfacet.errors import BadInputError
from skyfacet.planning.bundles import NO_BUNDLES, find_bundles
from skyfacet.planning.envelopes import Envelope, worst_chunks
from skyfacet.planning.estimates import estimated_bytes
from skyfacet.planning.groups import ChunkGroups, batches
from skyfacet.planning.memory import IO_BYTES, MIB, PROCESS_BYTES, SLACK
from skyfacet.planning.plan import Plan
from skyfacet.planning.planner import GridderMemoryError, plan_groups
from skyfacet.planning.request import (
    ExtraPassWork,
    PlanOptions,
    TooLittleMemoryError,
    WorkerResources,
)
from skyfacet.planning.strays import trim_outlier_rows

MAX_PARTS = 1_000_000
"""The most parts of chunks in one plan. Finding so many takes minutes, and reading them longer."""

# What `too_large` allows for, as shares of a gridder's room.
_IMAGE_SHARE = 0.2
_SAMPLE_SHARE = 0.35
_MIN_ROOM = 64 * MIB

# Generous figures, with which nearly all chunks are passed at a glance.
_CELL_BYTES, _MARGIN_CELLS, _PLANE_SLABS = 48, 256, 64
_ROW_BYTES, _SAMPLE_BYTES = 500, 48

_LEVEL_BYTES = 16  # of each row, in a pass that compares samples

_PIXEL_BYTES, _SPECTRUM_BYTES = 16, 18  # that facets hold for each pixel of the image

_FEW_CHUNKS = 2000  # so few are held, in case they must be cut finer
_MANY_TO_CUT = 20_000  # in one batch: the whole table's are then counted before any is read
_MANY_READS = 8  # of one chunk in a pass. Those that ingest has made are cut into two or three.
_SAMPLING_MARGIN = 2.0  # by which the parts that a sample shows may be too many, or too few
_SHARES_OF_ROOM = 1.0, 0.4, 0.0
_ENVELOPE_SIZES = 8, 4, 2, 1.4, 1, 0.6  # in neighbourhoods. The larger, the fewer chunks are cut.

_JUDGED_AT_ONCE = 2**15
_READERS = 8
_CHUNKS_AT_ONCE = 32

TooLarge = Callable[[NDArray[np.void]], NDArray[np.bool_]]
"""A function that says, of each of some chunks' footprints, whether it must be cut into parts."""


class TooManyPartsError(BadInputError):
    """So many chunks are too large for a gridder that they cannot all be cut."""


class _CutTable(NamedTuple):
    """A table of chunks that has been read, cut into parts and merged into groups."""

    groups: ChunkGroups
    split: "SplitChunks"
    bundles: NDArray[np.uint32]
    held_bytes: int  # by a gridder, of the largest chunk that was cut


LastTable = dict[Hashable, _CutTable]
"""Where the table of one plan is kept for the next, which can use it if only its kernel differs."""


def plan_with_parts(
    image: ImageGeometry,
    whole: NDArray[np.void] | Iterable[NDArray[np.void]],
    resources: WorkerResources,
    options: PlanOptions,
    sampling: Callable[[ChunkOrPart], Sampling],
    weights: Callable[[ChunkOrPart], Chunk] | None = None,
    pages_again: Callable[[], Iterable[NDArray[np.void]]] = list,
    last: LastTable | None = None,
) -> Plan:
    """Make the plan for a pass over chunks of any shape.

    How large a part may be is only estimated. So if a plan does not fit the gridders, its chunks
    are cut finer. A few are all read again, and at last cut as for the smallest gridder. Of many,
    only the largest are: see `envelopes`. A sample must fit without that.

    Args:
        whole: FOOTPRINT [chunk], or its pages in order, which are not all held at once.
        sampling: reads the coordinates of a chunk or of a part.
        weights: reads its weights too. Give this only if the pass leaves flagged rows out.
        pages_again: gives the pages once more, to cut them finer or to count those to be cut.
        last: what the plans of one request share.
    """
    pages = iter([whole] if isinstance(whole, np.ndarray) else whole)
    first, count = list[NDArray[np.void]](), 0
    kept = {} if last is None else last

    def table_of(
        own: Iterable[NDArray[np.void]], share: float = 1.0, within: Envelope | None = None
    ) -> _CutTable:
        key = image, resources, replace(options.duties, finer_accuracy=1.0), sampling, share, within
        if key not in kept:
            kept.clear()
            readers = sampling, weights, pages_again
            kept[key] = _cut_table(image, own, resources, options, *readers, share, within)
        return kept[key]

    def holding(held: int) -> PlanOptions:
        return replace(options, source_bytes=options.source_bytes + held)

    def plan(table: _CutTable, within: Envelope | None = None, advises: bool = True) -> Plan:
        rest = resources, holding(table.held_bytes), table.bundles, within, advises
        return table.split.named_in(plan_groups(image, table.groups, *rest))

    def envelope_of(size: float, advises: bool = False) -> Envelope:
        worst = worst_chunks(image, table.groups, options.duties, size)
        held = max(_held_bytes(worst.footprints, options), table.held_bytes)
        own = resources, replace(holding(held), may_refold=True, is_accepted=True)
        return Envelope(plan_groups(image, worst, *own, advises=advises), worst, *own)

    for page in pages:
        first.append(page)
        if (count := count + len(page)) > _FEW_CHUNKS:
            break
    else:
        refusal = None
        for share in _SHARES_OF_ROOM:
            try:
                return plan(table_of(map(np.copy, first), share))
            except GridderMemoryError as error:
                refusal = error
            except BadInputError as error:
                raise refusal or error from None
        assert refusal
        raise refusal

    table = table_of(chain(first, pages))
    if options.stands_for > 1:
        found = plan(table)
        try:
            envelope_of(1)
        except TooLittleMemoryError:
            raise BadInputError("A sample cannot show whether all these chunks fit.") from None
        return found
    with suppress(GridderMemoryError):
        return plan(table, advises=False)
    for size in _ENVELOPE_SIZES:
        with suppress(GridderMemoryError):
            envelope = envelope_of(size)
            return plan(table_of(pages_again(), within=envelope), envelope, advises=False)
    envelope = envelope_of(1, advises=True)
    return plan(table_of(pages_again(), within=envelope), envelope)


def _cut_table(
    image: ImageGeometry,
    pages: Iterable[NDArray[np.void]],
    resources: WorkerResources,
    options: PlanOptions,
    sampling: Callable[[ChunkOrPart], Sampling],
    weights: Callable[[ChunkOrPart], Chunk] | None,
    pages_again: Callable[[], Iterable[NDArray[np.void]]],
    share_of_room: float,
    within: Envelope | None,
) -> _CutTable:
    """Cut the chunks to suit this share of a gridder's room, and to lie `within` any envelope."""
    numbering = _PartNumbering()
    compared = image if options.duties.subtracting else None
    bundles, held = NO_BUNDLES, 0
    counts_as = 0.0 if options.is_accepted else options.stands_for
    if options.duties.refining:
        pages = batches(pages)
        for table in islice(pages, 1):  # which is the whole of any table that has bundles
            bundles, pages = find_bundles(image, table, options.duties), chain([table], pages)

    def trimmed(found: NDArray[np.void], member: Callable[[int], ChunkOrPart]) -> NDArray[np.void]:
        own_weights = (lambda number: weights(member(number))) if weights else None
        return trim_outlier_rows(image, found, lambda i: sampling(member(i)), own_weights)

    def judge_for(batch: NDArray[np.void]) -> TooLarge:
        left = replace(resources, gridder_memory=resources.gridder_memory - int(held / SLACK))
        shares = _shares_of_chunk(options.duties, batch, share_of_room)
        if within:
            return lambda found: too_large(found, image, left, shares) | within.exceeded_by(found)
        return lambda found: too_large(found, image, left, shares)

    @cache
    def count_to_cut() -> int:
        """Count the table's chunks that must be cut until they are too many, or else return 0."""
        counts = accumulate(int(judge_for(each)(each).sum()) for each in batches(pages_again()))
        return next((count for count in counts if 2 * count > MAX_PARTS), 0)

    def members() -> Iterator[NDArray[np.void]]:
        """Yield every chunk's footprint or its leading part's, and then those of the others."""
        nonlocal held
        others = []
        for batch in batches(pages):
            first = numbering.chunk_count
            found = trimmed(batch, partial(add, first))
            # Holding one chunk leaves less room for the others, so more of them may be cut.
            wide = judge_for(found)(found)
            while (needed := _held_bytes(found[wide], options)) > held:
                held = needed
                wide = judge_for(found)(found)
            in_all = count_to_cut() if wide.sum() > _MANY_TO_CUT else 0
            split = SplitChunks(found, np.empty(0, PART), np.empty(0, np.int64), first)
            if wide.any():
                split = SplitChunks.cut(
                    found, sampling, judge_for(found), first, compared, in_all, counts_as
                )
                # Their footprints are of all their rows, outliers included.
                found = trimmed(split.footprints, split.__getitem__)
            numbering.add(split, len(batch), counts_as)
            others.append(found[len(batch) :].copy())
            yield found[: len(batch)]
        yield from others

    too_broad = within.exceeded_by if within else None
    groups = ChunkGroups.merge(image, members(), resources, options.duties, len(bundles), too_broad)
    return _CutTable(groups, numbering.joined(), bundles, held)


def _held_bytes(cut: NDArray[np.void], options: PlanOptions) -> int:
    """Return the memory in which a gridder holds the largest of these chunks, to cut its parts."""
    row, sample = options.held_bytes
    row += _LEVEL_BYTES * options.duties.subtracting
    return int((cut["rows"] * (row + sample * cut["channels"].astype(float))).max(initial=0))


def _shares_of_chunk(
    duties: ExtraPassWork, chunks: NDArray[np.void], share_of_room: float
) -> tuple[float, float]:
    """Return by how much weights, a model, gains or a spectrum lessen a gridder's room for one of
    these chunks' images, and for its samples.
    """
    planes = duties.unit_planes(chunks)
    left = 1 - sum(each.SHARE_OF_ROOM for each in duties.needs)
    with_model = (left - 0.35 * duties.subtracting) / max(planes.image_sets, planes.stores / 2)
    # A chunk that is a unit by itself does not keep the model's images.
    return share_of_room * (left if planes.of_unit == 1 else with_model), share_of_room * with_model


def too_large(
    found: NDArray[np.void],
    image: ImageGeometry,
    resources: WorkerResources,
    shares: tuple[float, float] = (1.0, 1.0),
) -> NDArray[np.bool_]:
    """Return a mask of the chunks that would not fit in a gridder's memory, even alone.

    This comes before the choice of a layout, so it asks whether either of two modest ones would do.
    `shares` are those of `_shares_of_chunk`.
    """
    idle = PROCESS_BYTES + IO_BYTES
    caps = idle + np.multiply(shares, max(resources.gridder_memory - idle, 0))
    for_images, for_samples = (SLACK * caps - idle).clip(_MIN_ROOM) * (_IMAGE_SHARE, _SAMPLE_SHARE)
    out, deep = np.empty((2, len(found)), bool)
    max_slabs = _max_slabs(image, resources)
    for first in range(0, len(found), _JUDGED_AT_ONCE):
        some = found[first : first + _JUDGED_AT_ONCE]
        u, v, w = (some["high"][:, axis] - some["low"][:, axis].astype(float) for axis in range(3))
        cells = image.size * image.pixel
        area = (cells * u + _MARGIN_CELLS) * (cells * v + _MARGIN_CELLS)
        images = _CELL_BYTES * area * (1 + 2 * image.max_abs_n_minus_one * w / _PLANE_SLABS)
        samples = some["rows"] * (_ROW_BYTES + _SAMPLE_BYTES * some["channels"].astype(float))
        suspect = (images > for_images) | (samples > for_samples)
        out[first : first + _JUDGED_AT_ONCE] = suspect
        deep[first : first + _JUDGED_AT_ONCE] = 2 * image.max_abs_n_minus_one * w > max_slabs
    if out.any():
        images, samples = estimated_bytes(found[out], image, resources)
        out[out] = (images > for_images) | (samples > for_samples)
    return out | deep


def _max_slabs(image: ImageGeometry, resources: WorkerResources) -> float:
    """Return the greatest depth in w, in slabs, that a chunk may have before it is cut into parts.

    A deeper one makes facets fold planes again, which matters only if the image is vast.
    """
    if image.size < VAST_IMAGE:
        return math.inf
    each_pixel = 0.75 * resources.facet_memory * min(resources.facet_workers, 64) / image.size**2
    planes = (each_pixel - _PIXEL_BYTES) / _SPECTRUM_BYTES
    return _PLANE_SLABS * max(planes - 1, 2)


@dataclass(frozen=True)
class SplitChunks:
    """The footprints of an observation's chunks, with oversized ones replaced by their parts.

    A chunk that is cut is replaced by its leading part, and its other parts follow the last chunk.
    """

    footprints: NDArray[np.void]  # [member]
    parts: NDArray[np.void]  # PART [part], in the order of `numbers`
    numbers: NDArray[np.int64]  # [part], ascending: which member each is
    first_chunk: int = 0  # the index of member 0

    @classmethod
    def cut(
        cls,
        whole: NDArray[np.void],
        sampling: Callable[[int], Sampling],
        too_large: TooLarge,
        first_chunk: int = 0,
        image: ImageGeometry | None = None,
        in_all: int = 0,
        stands_for: float = 1.0,
    ) -> Self:
        """Cut the chunks that are too large, and read only their coordinates.

        Args:
            whole: FOOTPRINT [chunk].
            sampling: reads a chunk's coordinates. Several threads call it at once.
            too_large: judges chunks and parts alike.
            first_chunk: the index of the first of `whole`, if that is one batch of a longer table.
            image: that of a pass that compares samples, whose neighbourhoods are then never cut.
            in_all: how many chunks of that longer table are known to be too large.
            stands_for: for how many each part counts against `MAX_PARTS`.
        """
        wide = np.flatnonzero(too_large(whole)).tolist()
        if not wide:
            return cls(whole, np.empty(0, PART), np.empty(0, np.int64), first_chunk)
        tables, outlines, count, in_all = [], [], 0, max(in_all, len(wide))
        with ThreadPoolExecutor(_READERS, "coordinates") as readers:
            for first in range(0, len(wide), _CHUNKS_AT_ONCE):
                indices = [first_chunk + each for each in wide[first : first + _CHUNKS_AT_ONCE]]
                wholes = map(Piece.whole, readers.map(sampling, indices))
                roots = list(zip(indices, wholes, strict=True))
                small = halve_until_small(roots, too_large, image)
                owners, nodes, found = zip(*small, strict=True)
                tables.append(np.array(list(map(_as_part, owners, nodes)), PART))
                outlines.append(np.array(found))
                count += len(nodes)
                expected = count * in_all // (first + len(indices))
                _require_few_enough(expected, in_all, stands_for)
        parts, outlined = np.concatenate(tables), np.concatenate(outlines)
        _, leading = np.unique(parts["chunk"], return_index=True)
        parts["leading"][leading] = True
        others = np.flatnonzero(~parts["leading"])
        every = np.concatenate([whole, outlined[others]])
        every[wide] = outlined[leading]
        numbers = np.concatenate([wide, np.arange(len(whole), len(every))])
        return cls(every, parts[np.concatenate([leading, others])], numbers, first_chunk)

    def __getitem__(self, number: int) -> ChunkOrPart:
        place = int(self.numbers.searchsorted(number))
        is_part = place < len(self.numbers) and self.numbers[place] == number
        return ChunkPart.from_row(self.parts[place]) if is_part else self.first_chunk + number

    def named_in(self, plan: Plan) -> Plan:
        """Convert a plan that was made for `footprints` into one that names chunks and
        their parts.
        """
        if not len(self.parts):
            return plan
        chunks, places = plan.chunks.copy(), np.flatnonzero(np.isin(plan.chunks, self.numbers))
        parts = self.parts[self.numbers.searchsorted(chunks[places])]
        # A unit's parts come together at its end, so that a chunk is read once for all of its own.
        units = plan.edges.searchsorted(places, side="right") - 1
        parts = parts[np.lexsort((parts["chunk"], units))]
        for unit, first, count in zip(
            *np.unique(units, return_index=True, return_counts=True), strict=True
        ):
            start, stop = plan.edges[unit : unit + 2]
            own = places[first : first + count]
            chunks[start : stop - count] = np.delete(chunks[start:stop], own - start)
            own[:] = np.arange(stop - count, stop)
        chunks[places] = parts["chunk"]
        return replace(plan, chunks=chunks, parts=parts, part_places=places)


class _PartNumbering:
    """The numbering of oversized chunks' parts, kept consistent while the chunks are cut in
    batches.
    """

    def __init__(self) -> None:
        self.chunk_count = 0
        self._parts, self._leading = [np.empty(0, PART)], [np.empty(0, np.int64)]

    def add(self, batch: SplitChunks, chunks: int, stands_for: float) -> None:
        self._parts.append(batch.parts)
        self._leading.append(self.chunk_count + batch.numbers[batch.numbers < chunks])
        self.chunk_count += chunks
        _require_few_enough(sum(map(len, self._parts)), sum(map(len, self._leading)), stands_for)

    def joined(self) -> SplitChunks:
        """Return the whole table's parts, without its footprints."""
        parts, leading = np.concatenate(self._parts), np.concatenate(self._leading)
        numbers = np.r_[leading, self.chunk_count + np.arange(len(parts) - len(leading))]
        parts = parts[np.argsort(~parts["leading"], kind="stable")]
        return SplitChunks(np.empty(0, FOOTPRINT), parts, numbers)


def regrouping_would_help(parts: int, chunks: int) -> bool:
    """Return whether chunks that are cut into so many parts are wider than ingest makes them."""
    return parts >= _MANY_READS * chunks


def _require_few_enough(parts: int, chunks: int, stands_for: float = 1.0) -> None:
    """Raise `TooManyPartsError`, or only `BadInputError` if a sample leaves that in doubt."""
    margin = _SAMPLING_MARGIN if stands_for > 1 else 1
    if parts * stands_for * margin <= MAX_PARTS:
        return
    parts, chunks = (int(each * stands_for / margin) for each in (parts, chunks))
    error = TooManyPartsError if parts > MAX_PARTS else BadInputError
    if regrouping_would_help(parts, chunks):
        raise error(
            f"{chunks:,} chunks each span so much of the uv plane that a pass would read them "
            f"{parts // chunks} times: run `skyfacet regroup`, and use its result."
        )
    raise error(
        f"At least {chunks:,} chunks are too large for a gridder in this pass: give the gridders "
        "more memory, or ask for a smaller image or fewer sub-bands."
    )


def _as_part(chunk: int, piece: Piece) -> tuple[object, ...]:
    """Return a piece of a chunk as the fields of a `PART` record.

    These bounds are inside every cut, so they hold no other rows.
    """
    points, rows = mirror_to_positive_v(piece.uvw), (piece.rows[0], piece.rows[-1] + 1)
    channels = piece.channels.start, piece.channels.stop
    return chunk, False, rows, channels, points.min(axis=0), points.max(axis=0)


def halve_until_small(
    nodes: list[tuple[int, Piece]], too_large: TooLarge, image: ImageGeometry | None = None
) -> Iterator[tuple[int, Piece, np.void]]:
    """Halve pieces of these chunks until none is too large, and yield each with its footprint.

    It goes a level at a time, so that many footprints are judged at once.
    """
    while nodes:
        found = np.array([piece.footprint() for _, piece in nodes])
        level, nodes = zip(nodes, found, too_large(found), strict=True), []
        for (chunk, piece), footprint, cut in level:
            if cut and not (image and piece.is_neighbourhood(image)) and (halves := piece.halves()):
                nodes += [(chunk, half) for half in halves]
            else:
                yield chunk, piece, footprint
