"""The inner loop of `clark`, and the arithmetic of `blends`, in C++ (see native/)."""

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def clean_peaks(
    residual: NDArray[np.float32],
    psf: NDArray[np.float32],
    allowed: NDArray[np.bool_],
    level: float,
    gain: float,
    iterations: int,
    negative: bool,
    slope_weight: float,
    components: NDArray[np.float32],
) -> int:
    """Move peaks above `level` from `residual` to `components`, and return how many were moved.

    Both are [term, y, x], and `psf` is [term, term, y, x]. A pixel's squared height is that of its
    first term, plus `slope_weight` times those of the others.
    """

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
