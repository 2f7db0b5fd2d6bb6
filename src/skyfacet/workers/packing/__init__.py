"""Sending contributions in no more bits than their pass needs.

A contribution is rounded to multiples of one step, so its faint margins and the places that a unit
has not reached take few bits or none. The facet's window and the kernel magnify that rounding at a
facet's corners, most of all at the image's, and the more so the fewer facets there are.
See journal/fewer-bytes.md.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.operations.base import Job
from skyfacet.operations.contributions import Pack, Stack, as_doubles
from skyfacet.transform import Layout
from skyfacet.workers.packing import _native

_SHARE_OF_TOLERANCE = 0.2
"""What rounding may add to a coarse pass's error, of which the kernel takes up to two thirds."""

_SHARE_OF_KERNEL = 0.1
"""The same for an exact pass, as a share of its kernel's own error along one axis."""

_MOST_BITS = 49
"""A model that needs more below its contributions' rms would save too little, and sends doubles."""

_FAINT_BITS = 10
"""Sums may need so many more, since a unit leaves most of a subgrid's bins far below their rms."""

_BITS_ABOVE_RMS = 5
"""With the sign and a block's width, no contribution's values take more than this on average."""

_POINTS = 96  # across a padded facet


@dataclass(frozen=True)
class PackedStack:
    """A `Stack` whose contributions are each rounded by themselves, and unpacked when asked for."""

    shape: tuple[int, ...]  # ky, kx
    packed: list[NDArray[np.uint8]]  # [facet]

    @property
    def nbytes(self) -> int:
        return sum(each.nbytes for each in self.packed)

    def __getitem__(self, place: int) -> NDArray[np.complex128]:
        values = np.empty(self.shape, np.complex128)
        _native.unpack(self.packed[place], values.view(np.float64))
        return values


def packer(job: Job, of_sums: bool = False) -> Pack:
    """Return what a job's contributions go through: those of its model, or those `of_sums`."""
    steps = _relative_steps(job.layout, of_sums) if job.packs else ()

    def pack(facets: Sequence[int], stack: NDArray[np.complex128]) -> Stack:
        pairs = zip(stack.view(np.float64), facets, strict=True)
        return PackedStack(stack.shape[1:], [_native.pack(own, steps[at]) for own, at in pairs])

    return pack if steps else as_doubles


def share_sent(job: Job) -> float:
    """Return the most that a subgrid's contributions take as they travel, as a share of doubles."""
    steps = _relative_steps(job.layout) if job.packs else ()
    return (_BITS_ABOVE_RMS - float(np.log2(steps).mean())) / 64 if steps else 1.0


@lru_cache(maxsize=16)
def _relative_steps(layout: Layout, of_sums: bool = False) -> tuple[float, ...]:
    """Return each facet's step as a share of its contribution's rms, or none to send doubles."""
    if layout.fine:
        return ()
    allowed = _SHARE_OF_TOLERANCE * layout.tolerance
    allowed = allowed or _SHARE_OF_KERNEL * layout.kernel.worst_relative_error
    steps = allowed / 2 / _magnifications(layout).ravel()
    is_worth_it = -np.log2(steps).mean() <= _MOST_BITS + of_sums * _FAINT_BITS
    return tuple(steps.tolist()) if is_worth_it else ()


def _magnifications(layout: Layout) -> NDArray[np.float64]:
    """Return how much more a contribution holds of a facet's usual pixel than of its worst corner.

    The error is within twice that times the relative step. The result is [row, column].
    """
    count, size = layout.facets_per_axis, layout.facet_size
    margin, starts = layout.margin_quanta * _POINTS // layout.padded_quanta, np.arange(count) * size
    pixels = starts[:, None] + (np.arange(_POINTS) - margin) * (layout.padded_size / _POINTS)
    correction = layout.kernel.correction((pixels - layout.centre_pixel) / layout.grid_cells_across)
    weights = layout.facet_window(_POINTS) / correction
    across = np.sqrt(np.mean(weights**2, axis=1)) / weights[:, [margin, -margin]].min(axis=1)
    places = np.minimum(np.arange(2 * count + 1) * size / 2, layout.image.size)
    along_w = layout.w_screen(places, places).evaluate(layout.w_kernel.correction_terms)
    around = np.lib.stride_tricks.sliding_window_view(along_w, (3, 3))[::2, ::2]
    return np.outer(across, across) * around.max(axis=(2, 3)) / along_w[1::2, 1::2]
