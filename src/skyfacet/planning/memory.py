"""Bounds on the memory of each process, in bytes. Each operation adds its own `OperationMemory`."""

import math
from dataclasses import replace
from functools import lru_cache

import numpy as np

from skyfacet.data.chunks import LARGEST_CHUNK
from skyfacet.planning import costs, shapes
from skyfacet.planning.boxes import Floats, UvBoundingBoxes
from skyfacet.planning.request import ExtraPassWork, LargestChunk, WorkerResources
from skyfacet.transform._native import BLOCK
from skyfacet.transform.facets import BLOCK_POINTS
from skyfacet.transform.layout import Faceting, Layout, fast_size
from skyfacet.transform.methods import MAX_STEPS_PER_CHANNEL
from skyfacet.transform.regions import most_regions
from skyfacet.transform.rows import MAX_JOINED_SAMPLES
from skyfacet.transform.towers import largest_tower, scratch_bytes

MIB = 2**20

PROCESS_BYTES = 220 * MIB
"""The memory of an idle worker, with its libraries and caches."""

IO_BYTES = 128 * MIB
"""The memory that a gridder may hold in chunks that are being read or written."""

FOLD_THREADS = 8
FINISHING_THREADS = 3
"""That may share a search. Each takes 80 MiB, and `SearchingMemory` has room for no more."""
"""The number of threads that share a facet worker's FFTs."""

MAX_SCRATCH = 640 * MIB
"""The most scratch memory for one w-tower, however much room a gridder has."""

SLACK = 0.92
"""The fraction of a worker's memory limit that a plan may use."""

COMFORTABLE_SHARE = 0.75
"""Of that share, for facets. The rest is for other runs, and for the facets of a lost worker."""

LARGE_SHARE = 0.125
"""A facet that takes less of a worker's memory stays whole, which saves calls between workers."""

MESSAGE_COPIES = 3
"""How many times its credit a worker's messages take: in use, arriving, and waiting to be sent."""

MOST_CHECKPOINTS = 3072
"""The most shards with sums, since the run's record must name all their checkpoints."""

MIN_HOSTS = 4
"""The leader is spared facets only if so many other nodes can share them."""

GEOMETRY_SHARE = 0.55
"""What each further geometry of the same rows adds to `row_bytes`. Coordinates are shared, and only
one geometry is sorted at a time."""

# Bytes for a row: its coordinates, the next unit's, and its geometry. A ray is copied to be sorted.
_ROW = 180
_RAY = 220
ROW_BYTES = _ROW + _RAY
_CHUNK = 3000
_SAMPLE = MAX_STEPS_PER_CHANNEL * 16  # the most while it waits, with room for its cells
_SPARE = 24 * MIB  # what the allocator keeps
_FULLEST = 0.9  # of the places for shards, with the copies. The rest are for those of lost nodes.
_PEER = MIB // 4  # a connection to another worker

HELD_BYTES = 36
"""For each sample of a unit that is transformed for several regions: its data, weight and model."""

DOUBLES_BYTES = 40
"""What changing a chunk in double precision takes besides, for each of its samples."""


def image_bytes(layout: Layout, units: UvBoundingBoxes) -> Floats:
    """Return an upper bound on the bytes of all the subgrid images of each work unit."""
    towers = shapes.largest_towers(layout, units)
    # Each is rounded up to a fast size, and `towers.orders` is only their mean.
    orders = np.maximum(1.04 * (towers.orders + 1), fast_size(towers.orders))
    return 16 * layout.covered_quanta**2 * towers.count * orders.prod(axis=0)


def row_bytes(units: UvBoundingBoxes) -> Floats:
    """Return an upper bound on the bytes of each work unit's coordinates and other data by row."""
    return units.rows * np.where(units.may_have_rays, ROW_BYTES, _ROW) + units.chunks * float(
        _CHUNK
    )


def joined_bytes(sample_bytes: Floats | float) -> Floats:
    """Return an upper bound on the bytes of chunks that wait for their rows' other sub-bands."""
    return 12 * np.minimum(sample_bytes / _SAMPLE, MAX_JOINED_SAMPLES)


def chunk_sample_bytes(chunks: UvBoundingBoxes, largest: int = LARGEST_CHUNK) -> Floats:
    """Return an upper bound on the bytes of each chunk's samples, the least that a unit must hold.

    A box may be a group of chunks, of which none has over `largest` visibilities.
    """
    each = 2 * costs.STEP_BYTES * chunks.steps + _SAMPLE * chunks.points
    return np.minimum(each, _SAMPLE * chunks.visibilities.clip(max=largest))


def batch_bytes(units: UvBoundingBoxes) -> Floats:
    """Return the bytes that hold all of a unit's samples at once, however its rows are gridded."""
    return _SAMPLE * units.visibilities + 2 * BLOCK * costs.STEP_BYTES * units.rows


@lru_cache(maxsize=256)  # a search asks several times for each layout
def tower_bytes(layout: Layout) -> int:
    """Return the bytes of scratch for the largest w-tower, with its image and its w-screen."""
    return scratch_bytes(layout) + 48 * math.prod(layout.image_shape(largest_tower(layout)[0]))


def credit_bytes(layout: Layout, unit_image_bytes: float, unit_term_bytes: float = 0) -> int:
    """Return the bytes of contributions that a worker may have in flight.

    That is room for all of one subgrid's, or for all of a unit's to one facet.
    """
    of_subgrid = layout.contribution_bytes(largest_tower(layout)[0]) * layout.facet_count
    of_unit = unit_image_bytes * (layout.padded_quanta / layout.covered_quanta) ** 2
    return max(16 * MIB, of_subgrid, math.ceil(of_unit + unit_term_bytes))


def facet_credit_bytes(credit: int, cap: int) -> int:
    """Return a facet worker's allowance for bytes in flight, raised where memory is plentiful.

    A transfer mostly waits, so it takes several at once to keep a node busy. With more room, each
    is larger, which saves calls.
    """
    return max(credit, min(cap // 64, 64 * MIB), min(cap // 192, 256 * MIB))


def spectrum_bytes(layout: Layout) -> int:
    """Return those of one slot, which has a spectrum for each of a facet's regions."""
    return 16 * math.prod(layout.spectrum_shape) * most_regions(layout)


def duty_bytes(faceting: Faceting, chunk: LargestChunk, duties: ExtraPassWork) -> int:
    """Return the bytes that a gridder needs for its operation, and for subtracting a model."""
    operations = sum(each.gridder_bytes(faceting.image, chunk) for each in duties.needs)
    changes_samples = bool(duties.needs) or (duties.subtracting and duties.imaging)
    doubles = DOUBLES_BYTES * (faceting.fine and changes_samples)
    return operations + (duties.subtracting * 16 + doubles) * chunk.samples


def facet_bytes(layout: Layout, slots: int, duties: ExtraPassWork) -> int:
    """Return the bytes of one facet, or of the largest of its shards, with `slots` spectra for each
    sub-band, and for each term of its model if the pass subtracts.
    """
    sums = max((each.shard_bytes(layout.facet_count) for each in duties.needs), default=0)
    others = 2 * sums  # with the copy that is being saved or loaded
    return planes_bytes(layout, duties, slots * spectrum_bytes(layout), others)


def planes_bytes(
    faceting: Faceting, duties: ExtraPassWork, spectra: int | None = None, others: int = 0
) -> int:
    """Return the same, given the bytes of each plane's `spectra` and of the facet's `others` sums.

    By default the spectra are two w-planes of the whole grid, of which half is used.
    """
    spare = 8 * faceting.facet_size**2  # for the copy that is being saved or loaded
    spectra = 16 * faceting.padded_size**2 * most_regions(faceting) if spectra is None else spectra
    plane = spare + spectra + bool(faceting.directions) * faceting.facet_size**2
    mean = 2 * spare  # of the whole band
    others += duties.keeping * (duties.terms + (duties.terms > 1)) * 4 * faceting.facet_size**2
    if duties.by_plane:
        return max(plane + spare, mean + spare + others)
    sums = duties.sub_bands * (plane + spare) if duties.imaging else spare
    return sums + (duties.sub_bands > 1) * mean + duties.subtracting * duties.terms * plane + others


def most_slots(layout: Layout, duties: ExtraPassWork, room: float) -> float:
    """Return the most `slots` with which the planes of a facet, or of a shard, fit in `room`."""
    if duties.by_plane:
        return (room - 16 * layout.facet_size**2) // spectrum_bytes(layout)
    bare, one = (facet_bytes(layout, slots, duties) for slots in (0, 1))
    return (room - bare) // max(one - bare, 1)


def term_copies(
    facets: int, duties: ExtraPassWork, resources: WorkerResources, shard: int, overhead: int
) -> int:
    """Return how many copies of the model's shards to have, so that more nodes serve it.

    Every unit reads all its terms, which makes their hosts the busiest. Copies take only memory
    that is to spare, and there is no gain in having more than one of them on a node.
    """
    terms = facets * duties.by_plane * duties.subtracting * duties.terms
    spare, workers = SLACK * resources.facet_memory - PROCESS_BYTES, resources.facet_workers
    places = min(COMFORTABLE_SHARE * spare, spare - overhead) // shard * (workers - 1)
    free = _FULLEST * places - facets * duties.shards_per_facet
    return max(1, int(min(free + terms, workers) // terms)) if terms else 1


def is_worth_sharding(
    faceting: Faceting, duties: ExtraPassWork, resources: WorkerResources
) -> bool:
    """Return whether whole facets would be large for their workers, and shards would take less."""
    facets, workers = faceting.facet_count, resources.facet_workers
    if duties.planes < 2 or workers <= facets or facets * (1 + duties.sub_bands) > MOST_CHECKPOINTS:
        return False
    whole, sharded = planes_bytes(faceting, duties), replace(duties, by_plane=True)
    each = math.ceil(facets * sharded.shards_per_facet / workers) * planes_bytes(faceting, sharded)
    return whole > max(each, LARGE_SHARE * resources.facet_memory)


def can_spare_leader(facets: int, workers: int, cap: int, facet: int, overhead: int) -> bool:
    """Return whether the other workers can hold a run's facets without the leader's.

    The planner and the coordinator both ask, so that the plan counts on what is then done.
    With one facet for each worker they cannot, since every step would wait for the one with two.

    Args:
        facets: How many the run has.
        workers: How many facet workers there are, with the leader's.
        cap: The memory of the smallest, in bytes.
        facet: The bytes of one facet.
        overhead: The bytes that the run needs once on each worker.
    """
    if workers - 1 < MIN_HOSTS or facets == workers:
        return False
    each = math.ceil(facets / (workers - 1))
    is_comfortable = each * facet + overhead <= COMFORTABLE_SHARE * (SLACK * cap - PROCESS_BYTES)
    return is_comfortable or each == math.ceil(facets / workers)


def facet_worker_bytes(facets: int, resources: WorkerResources, facet: int, overhead: int) -> int:
    """Bound the busiest facet worker, until facets move. See `can_spare_leader`."""
    workers = resources.facet_workers
    workers -= can_spare_leader(facets, workers, resources.facet_memory, facet, overhead)
    return PROCESS_BYTES + overhead + math.ceil(facets / workers) * facet


def overhead_bytes(credit: int) -> int:
    """Return the bytes that a worker needs for messages in flight, with their transport buffers."""
    return MESSAGE_COPIES * credit + _SPARE


def facet_overhead_bytes(layout: Layout, credit: int, gridders: int) -> int:
    """Return the bytes that a facet worker needs besides its facets: for messages,
    saving and FFTs.
    """
    storing = min(8 * layout.facet_size**2, 96 * MIB)
    folding = 8 * min(BLOCK_POINTS, layout.facet_size**2) + 128 * layout.padded_size
    return overhead_bytes(credit) + gridders * _PEER + storing + FOLD_THREADS * folding
