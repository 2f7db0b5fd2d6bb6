"""The loops of direct sums, in C++ (see native/).

In both, `values` is [row, channel] in Jy, `uvw` is [row, 3] in metres, `waves` is [channel] in
turns a metre, and `places` is [place, (l, m, n - 1)]. A fringe is exp(2 pi i wave uvw . place).
"""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.floating]

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def add_sources(
    values: NDArray[np.complex128],
    uvw: Floats,
    waves: Floats,
    places: Floats,
    fluxes: Floats,
    shapes: Floats,
) -> None:
    """Add each place's fringe times its flux, which is [place, channel], to the values.

    The first places are Gaussians, whose `shapes` are [Gaussian, 4, 3], as `_shape_of` gives them.
    """

def at_places(
    values: NDArray[np.complex128], uvw: Floats, waves: Floats, places: Floats
) -> NDArray[np.float64]:
    """Return the sums over rows of Re(value times the conjugate fringe), as [place, channel]."""
