"""How one gridder's memory is shared out while it makes a plane, whatever that plane's samples.

The process is both a gridder and all the facets. Only the facets' pixels must be held whole.
Everything else is cut to fit its share: samples are read in loads, chunks are halved, spectra cover
a strip of the uv plane at a time, and the images of finished steps go to the store.
"""

import math
from bisect import bisect
from collections.abc import Iterator
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from skyfacet.data.chunks import footprints
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.operations.base import PIXEL_BYTES
from skyfacet.planning import WorkerResources, memory
from skyfacet.planning.boxes import V, chunk_boxes
from skyfacet.planning.parts import too_large
from skyfacet.planning.request import TooLittleMemoryError
from skyfacet.transform import Layout
from skyfacet.transform.one_grid import OneGrid

FINENESSES = 1.0, 0.4, 0.0
"""The shares of the usual size to which chunks are cut, in turn, until their plan fits."""

# Shares of a gridder's room.
_IMAGES_SHARE, _DOCUMENTS_SHARE = 1 / 8, 1 / 64
_LOAD_SHARE, _LOAD_COPIES = 1 / 16, 3  # one that is being read, and two of one being sorted
_LISTS_SHARE = 1 / 32  # for the records of pieces and chunks. More is taken from the transform.
_LIST_COPIES = 4  # while they are being sorted, when there is no transform

# Bytes for each pixel.
_SUM_BYTES = 8  # and as many for a model
_PASSING_BYTES = 8  # of a model that is being read, while there are no spectra
_SPECTRUM_BYTES = 40  # of one w-plane of the whole uv plane, with facets that overhang
_FINEST_SPECTRA = 16 / 9  # times that, for the finest kernel, whose facets have more padding

_ONE_GRID_SAMPLE_BYTES = 64  # for its model, its residual and its weight, and for measuring those

_AMPLE_SLOTS, _AMPLE_FOR_UNITS = 16, 640 * memory.MIB
_FEWEST_IMAGES = 4  # that are worth holding
_CHUNKS_IN_STRIP = 4  # one above the other, if it has one slot
_PLANNED_PIXEL_BYTES, _PLANNED_MESSAGES = 28, 512 * memory.MIB  # that a plan adds for facets
_UNSENT_BYTES = 48 * memory.MIB  # the least that a plan keeps for messages, of which there are none

# The limits of a chunk at the last fineness. Turns are those of the w term at the image's corner.
_SMALL_CELLS, _SMALL_TURNS, _SMALL_SAMPLES = 256, 8, 2**15
_TRIAL_TURNS = 100


@dataclass(frozen=True)
class PlaneMemory:
    """The shares of a gridder's memory, in bytes.

    Attributes:
        held_images: How many images its steps may need at once.
        subtracts: Whether its passes hold a model too.
        list_bytes: Of the records of its pieces and chunks, as far as those are known.
    """

    image: ImageGeometry
    gridder_bytes: int
    held_images: int
    subtracts: bool
    list_bytes: int = 0

    @property
    def room(self) -> int:
        return max(self.gridder_bytes - memory.PROCESS_BYTES - memory.IO_BYTES, 0)

    @property
    def for_images(self) -> int:
        each, most = PIXEL_BYTES * self.image.size**2, int(_IMAGES_SHARE * self.room)
        if most < min(self.held_images, _FEWEST_IMAGES) * each:
            return int(_DOCUMENTS_SHARE * self.room)
        return min(self.held_images * each + memory.MIB, most)

    @property
    def w_planes(self) -> int:
        """How many a strip has room for. With more, each unit may have to fold them again."""
        return max(2, int(2 * self._for_spectra / self._whole_spectra))

    @property
    def for_lists(self) -> float:
        return max(_LISTS_SHARE * self.room, self.list_bytes)

    @property
    def for_load(self) -> int:
        return int(_LOAD_SHARE * self.room)

    @property
    def of_minor_cycle(self) -> WorkerResources:
        return _resources(0, self._beside_loads(1))

    @property
    def of_pass(self) -> WorkerResources:
        """The workers to plan for. Their facets have room for whole spectra, unlike a strip."""
        spectra = max(self._for_spectra, self._whole_spectra)
        facets = spectra + _PLANNED_PIXEL_BYTES * self.image.size**2 + _PLANNED_MESSAGES
        units = self._for_transform - self._for_spectra
        return _resources(units + _UNSENT_BYTES, facets / memory.COMFORTABLE_SHARE + units)

    def holds_one_grid(self, samples: int) -> bool:
        """Tell whether a pass over so many samples has room for the transform on one grid."""
        needed = _ONE_GRID_SAMPLE_BYTES * samples + _PASSING_BYTES * self.image.size**2
        return needed + OneGrid.scratch_bytes(self.image, samples) < self._for_transform

    def too_large(self, chunks: NDArray[np.void], fineness: float) -> NDArray[np.bool_]:
        """Return which chunks, given their footprints, are too large for a unit or a strip."""
        image, edge, share = self.image, 0.5 / self.image.pixel, fineness / (1 + self.subtracts)
        u, v, _ = (chunks["high"].clip(-edge, edge) - chunks["low"].clip(-edge, edge)).T
        is_tall: NDArray[np.bool_] = v * image.pixel > self._tallest_chunk
        if fineness:
            return is_tall | too_large(chunks.copy(), image, self.of_pass, (share, share))
        is_wide = np.maximum(u, v) * image.pixel * image.size > _SMALL_CELLS
        turns = (chunks["high"] - chunks["low"])[:, 2] * image.max_abs_n_minus_one
        is_full = chunks["rows"] * chunks["channels"] > _SMALL_SAMPLES
        return is_tall | is_wide | (turns > _SMALL_TURNS) | is_full

    def hardest_chunks(self) -> NDArray[np.void]:
        """Return the footprints of the largest chunks that the last fineness leaves.

        They lie in the corners of the grid, so what has room for them has room for any data.
        """
        image, band = self.image, np.array([SPEED_OF_LIGHT])
        outer = 0.5 / image.pixel
        inner = outer * max(1 - 2 * _SMALL_CELLS / image.size, 0)
        high, low = (_TRIAL_TURNS - np.array([0, _SMALL_TURNS])) / image.max_abs_n_minus_one
        corner = np.array([[outer, outer, high], [inner, inner, low]])
        found = np.concatenate([footprints(corner * [side, 1, side], [band]) for side in (1, -1)])
        found["rows"] = _SMALL_SAMPLES
        return found

    def require_strips(self, layout: Layout) -> None:
        """Raise `TooLittleMemoryError` unless a strip of this layout holds the tallest chunk."""
        cells = layout.grid_cells_across
        whole = replace(layout, low=(-cells, -cells, 0), high=(cells, cells, 0))
        is_low = self._strip_cells(whole, 1) < min(self._tallest_chunk, 1) * cells + 2
        if is_low or self._for_spectra < _PASSING_BYTES * self.image.size**2:
            raise TooLittleMemoryError("A gridder has no room for this plane's spectra.")

    def require_lists(self, size: int) -> None:
        """Raise `TooLittleMemoryError` unless so many more bytes of records can be sorted."""
        if _LIST_COPIES * size > self._beside_loads(_LOAD_COPIES):
            raise TooLittleMemoryError("A gridder has no room to list this plane's samples.")

    def strips(self, layout: Layout, chunks: NDArray[np.void]) -> "Strips":
        """Choose the height of strips, such that facets hold as many w-planes as they can."""
        boxes = chunk_boxes(layout, chunks)
        low, high = boxes.low[V].astype(int), boxes.high[V].astype(int)
        tallest, counts = int((high - low).max()), range(layout.plane_count, 1, -1)
        slots = next((each for each in counts if self._strip_cells(layout, each) >= tallest), 1)
        return Strips(layout, slots, max(self._strip_cells(layout, slots), tallest), low, high)

    def _strip_cells(self, layout: Layout, slots: int) -> int:
        """Return the height of the tallest strip whose spectra fit, in cells of v."""
        sets = (1 + self.subtracts) * slots * layout.facet_count

        def size(cells: int) -> int:
            return sets * memory.spectrum_bytes(_strip(layout, layout.low[V], cells))

        return bisect(range(layout.high[V] - layout.low[V] + 1), self._for_spectra, key=size) - 1

    @property
    def _tallest_chunk(self) -> float:
        """As a share of the whole grid's height."""
        share = self._for_spectra / self._whole_spectra
        return math.inf if share >= _FINEST_SPECTRA else share / _CHUNKS_IN_STRIP

    @property
    def _whole_spectra(self) -> int:
        return (1 + self.subtracts) * _SPECTRUM_BYTES * self.image.size**2

    @property
    def _for_spectra(self) -> float:
        most = max(self._for_transform / 2, self._for_transform - _AMPLE_FOR_UNITS)
        return min(most, _AMPLE_SLOTS * self._whole_spectra)

    @property
    def _for_transform(self) -> float:
        pixel = (1 + self.subtracts) * _SUM_BYTES
        return max(self._beside_loads(_LOAD_COPIES) - pixel * self.image.size**2, 0)

    def _beside_loads(self, copies: int) -> float:
        return self.room - self.for_lists - self.for_images - copies * self.for_load


@dataclass
class Strips:
    """A strip of the uv plane that moves along v, only when some chunks lie outside it."""

    whole: Layout
    slots: int
    cells: int  # from its lowest to its highest
    low: NDArray[np.int64]  # [chunk], cells of v
    high: NDArray[np.int64]

    def __post_init__(self) -> None:
        self._start = self.whole.low[V]

    def over(self, chunks: NDArray[np.int64]) -> Iterator[tuple[Layout, NDArray[np.int64]]]:
        """Yield the layout of each strip that it takes to cover some chunks, with those in it."""
        while len(chunks):
            low, high = self.low[chunks], self.high[chunks]
            inside = (low >= self._start) & (high <= self._start + self.cells)
            if inside.any():
                yield _strip(self.whole, self._start, self.cells), chunks[inside]
                chunks = chunks[~inside]
            else:
                spare = max(self.cells - int(high.max() - low.min()), 0) // 4  # for the next load
                self._start = min(int(low.min()) - spare, self.whole.high[V] - self.cells)


def _strip(layout: Layout, start: int, cells: int) -> Layout:
    (u, _, slab), (last_u, _, last_slab) = layout.low, layout.high
    return replace(layout, low=(u, start, slab), high=(last_u, start + cells, last_slab))


def _resources(for_units: float, for_facets: float) -> WorkerResources:
    gridder = memory.PROCESS_BYTES + memory.IO_BYTES + for_units
    facets = memory.PROCESS_BYTES + for_facets
    return WorkerResources(
        1, 1, math.ceil(gridder / memory.SLACK), math.ceil(facets / memory.SLACK)
    )
