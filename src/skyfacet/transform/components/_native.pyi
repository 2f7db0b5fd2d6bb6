"""The spreading of components, in C++ (see native/). It releases the GIL."""

import numpy as np
from numpy.typing import NDArray

TOGETHER: int  # components, of which a list has a whole multiple

def instruction_sets() -> list[str]:
    """Those that this processor can run. The last is used unless another is chosen."""

def use_instruction_set(name: str) -> None: ...
def spread(
    pixels: NDArray[np.float32],
    values: NDArray[np.float64],
    y: tuple[float, float, float],
    x: tuple[float, float, float],
    height: float,
    kernel: NDArray[np.float64],
    grid: NDArray[np.complex128],
) -> None:
    """Set a [y, x] grid to the sum of some components, each phased and spread by a kernel.

    `pixels` are [(y, x), component], and `values` [(flux, depth), component]. Each axis is (turns,
    scale, shift): pixel p adds turns * p to the phase, and lies at cell scale * p + shift. Depth
    adds height * depth. `kernel` has polynomials as [power, tap], with 8 or 12 taps and one more
    power.
    """
