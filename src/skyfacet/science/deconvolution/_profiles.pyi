"""The native arithmetic of `blends`. Its source is science/deconvolution/native/profiles.cpp."""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

def draw(shape: Floats, top: int, bottom: int, left: int, right: int) -> Floats:
    """Return the heights, as [y, x], of the profile with these parameters in a window."""

def normal_equations(
    shapes: Floats,
    signs: Floats,
    windows: NDArray[np.intp],
    places: NDArray[np.intp],
    values: Floats,
    allowed: Floats,
) -> tuple[float, Floats, Floats]:
    """Return r r, the upper triangle of J J and J r, for the misfits r and their slopes J.

    Args:
        shapes: [profile, parameter].
        signs: [profile].
        windows: [profile, (top, bottom, left, right)], outside which each is 0.
        places: [(y, x), sample].
        values: [sample], to be fitted by the sum of the profiles.
        allowed: [sample], the unit of each misfit.
    """
