"""Rows that are gridded along their rays. docs/transform.md has a diagram.

A row's channels lie on a straight line through the origin, its ray. At any pixel the phase is
linear along that line, at a rate that the field bounds. So the channels can be replaced by values
g[j] at evenly spaced steps j of the ray, for which

    sum over steps of g[j] exp(2 pi i j x) = sum over channels of V[c] exp(2 pi i position[c] x)

at every rate x that the field allows. The steps of all rays lie on the same planes of constant u,
so a step needs a kernel only along v and w. Rays that run more nearly along v than along u go to
towers in which the two axes are exchanged.

The steps are at u = j / K, with positions in cells and slabs. K is at least three times the
greatest rate along u, which is

    (1 + |dv/du|) / (2 oversampling) + |dw/du| / (w oversampling).

Each channel is spread over 8 half steps, and a filter undoes that kernel's taper. Together they err
by 1e-8, beside their rounding. The sky is real, so rows are mirrored to one side of the plane.
"""

from functools import cache

import numpy as np
from numpy.typing import NDArray

from skyfacet.transform import _native
from skyfacet.transform._native import BLOCK, GROUP, MAX_DENSITY, PHASE_TAPS, ROW_TERMS, TILE
from skyfacet.transform.coarse import COARSE_KERNELS
from skyfacet.transform.kernel import Kernel
from skyfacet.transform.lattices import is_single
from skyfacet.transform.layout import Layout

RAY = np.dtype(
    [
        ("across", "f8"),  # cells along v for each step
        ("up", "f8"),  # slabs of w for each step
        ("steps_per_wave", "f8"),  # channel c lies at step steps_per_wave * waves[c]
        ("offset", "i8"),  # of its first block in the unit's store, where a step is a complex64
        ("scale_at", "i8"),  # where gridding keeps the power of two by which its steps are scaled
        ("first", "i4"),  # its first step; step 0 is at the origin
        ("stop", "i4"),  # one more than its last
        ("density", "i4"),  # steps in each tile along u
        ("row", "i4"),  # in its chunk
        ("channels", "i4"),  # how many of that row's ascending channels it stands for
        ("sign", "i4"),  # -1 if the row was mirrored, so that its values are conjugated
    ]
)

OVERSAMPLING = 1.5
"""How many times as finely a ray is sampled as the fastest phase along it strictly needs."""

END_STEPS = PHASE_TAPS // 2 + 2
"""Steps by which a ray extends beyond its row's channels, at each end."""

# These keep a ray's ends within the layout's margins.
_MAX_ACROSS = 0.9
_MAX_UP = 0.42

# All rays are given steps for this much w, so that in a narrow field their density depends only on
# their direction, and neighbours can share a lattice.
_MIN_W_RATE = 0.04

# A ray's steps in each tile are rounded up to a multiple, which falls as the rows lie more cells
# from the origin. Near it there are rows in all directions, and each density needs a lattice.
_MULTIPLES = {0: BLOCK, 300: BLOCK // 2, 5000: 1}


def trace_rays(
    layout: Layout,
    rates: NDArray[np.float64],
    lowest: NDArray[np.float64],
    highest: NDArray[np.float64],
) -> tuple[NDArray[np.void], NDArray[np.bool_]]:
    """Find the ray of each row: the line through the origin on which its channels lie.

    Args:
        layout: The grid that the rays cross.
        rates: [3, row], cells and slabs for each wavelength per metre, with the radial axis first.
        lowest: [row], the wavelengths per metre of each row's first channel.
        highest: [row], the same of its last channel on the grid.

    Returns:
        [row] of `RAY`, with their geometry set, and [row], whether each can be used. A ray cannot
        if it is too steep against the radial axis.
    """
    with np.errstate(divide="ignore", invalid="ignore", over="ignore"):
        across, up = np.where(rates[1:] == 0, 0, rates[1:] / rates[0])
    sigma = layout.kernel.oversampling
    w_rate = np.maximum(2 * np.abs(up) / layout.w_oversampling, _MIN_W_RATE / sigma)
    per_cell = _oversampling(layout) * ((1 + np.abs(across)) / sigma + w_rate)
    per_cell = np.maximum(per_cell, np.maximum(np.abs(across) / _MAX_ACROSS, np.abs(up) / _MAX_UP))
    distance = np.abs(rates[0] * highest).mean()
    multiple = min((each for least, each in _MULTIPLES.items() if distance > least), default=BLOCK)
    density = np.maximum(np.ceil(per_cell * (TILE / multiple)) * multiple, TILE)
    usable = density <= MAX_DENSITY

    rays = np.zeros(len(density), RAY)
    rays["density"] = density = np.minimum(density, MAX_DENSITY)
    per_cell = density / TILE
    rays["across"], rays["up"] = across / per_cell, up / per_cell
    rays["steps_per_wave"] = rate = rates[0] * per_cell
    ends = np.floor(rate * lowest), np.floor(rate * highest)
    rays["first"] = np.minimum(*ends) + 1 - END_STEPS
    rays["stop"] = np.maximum(*ends) + 1 + END_STEPS
    return rays, usable


def stored_sizes(rays: NDArray[np.void]) -> NDArray[np.int64]:
    """Return how many places in the store each ray's steps take, rounded up to whole blocks."""
    blocks = (rays["stop"] - 1) // BLOCK - rays["first"] // BLOCK + 1
    return blocks.astype(np.int64) * BLOCK


def row_resampler(layout: Layout) -> _native.RowResampler:
    """Make the native object that resamples a row's channels to even steps on its ray, and back."""
    kernel = _row_kernel(_oversampling(layout))
    precision = is_single(layout), bool(layout.tolerance)
    return _native.RowResampler(*kernel, layout.turns_per_cell, *precision)


def _oversampling(layout: Layout) -> float:
    return COARSE_KERNELS[layout.tolerance].ray_oversampling if layout.tolerance else OVERSAMPLING


@cache
def _row_kernel(
    oversampling: float = OVERSAMPLING,
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Design the kernel and filter that resample a row's channels along its ray.

    At the usual oversampling they err by 1.2e-8 at worst.

    Channels are spread over half steps by a kernel of 8 taps. A filter then undoes that kernel's
    taper, and removes what would alias when every second value is dropped.

    Returns:
        The kernel's taps as polynomials, [power, tap], and the filter's taps for even and for odd
        half steps, [2, tap]. Single precision holds both exactly.
    """
    kernel = Kernel(GROUP, 2 * oversampling)
    kept = np.cos(np.linspace(0, np.pi / 2, 200)) / (4 * oversampling)  # turns for each half step
    rates = np.r_[kept, 0.5 - kept]
    wanted = np.r_[np.full(len(kept), 2.0), np.zeros(len(kept))]
    # The filter undoes any scale, so the kernel takes the one that rounding changes least.
    scales, terms = np.linspace(0.95, 1.05, 1000), kernel.polynomials(ROW_TERMS)
    scaled = np.multiply.outer(scales, terms)
    best = np.abs(scaled.astype(np.float32) - scaled).sum(axis=(1, 2)).argmin()
    half = kernel.fit_filter(PHASE_TAPS - 1, rates, wanted / scales[best])
    whole = np.r_[0, half[:0:-1], half]
    return scaled[best].astype(np.float32).astype(float), np.stack([whole[::2], whole[1::2]])
