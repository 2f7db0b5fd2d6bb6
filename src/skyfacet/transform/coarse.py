"""Coarser kernels, for passes that need not be exact: see `Layout.coarsened`.

Such a pass may only steer later cleaning and solving, or may image a change that is small beside
the image that it is added to. A tolerance bounds the error for a source in a corner, as a share of
that source. So it is relative to the brightest of the data and the model, and not to their
difference. See journal/coarse-kernels.md.
"""

from typing import NamedTuple


class CoarseKernel(NamedTuple):
    """The settings of a transform, which has 8 taps along w."""

    support: int  # along u and v
    oversampling: float  # likewise
    w_oversampling: float
    ray_oversampling: float
    lattice_oversampling: float
    window_bins: int  # as in `Faceting`
    steps_per_power: float  # as in native/data.hpp


STEERING = 2e-3
"""The tolerance at which a unit of a narrow band also degrids one term fewer of a model."""

COARSE_KERNELS = {
    1e-5: CoarseKernel(10, 1.25, 1.5, 1.35, 1.75, 17, 24),
    2e-4: CoarseKernel(8, 1.25, 1.25, 1.3, 1.5, 14, 12),
    STEERING: CoarseKernel(8, 1.25, 1.25, 1.3, 1.5, 14, 12),
}
"""The kernels by their tolerances. A checkpoint depends on them, as on `FORMAT_VERSION`."""
