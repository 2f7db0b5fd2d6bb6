"""The loops over a sample of visibilities. `uvw` is [sample, 3] in wavelengths, in Fortran's order.

A `place` is (l, m, n - 1). Every call releases the interpreter's lock.
"""

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.floating]

def instruction_sets() -> list[str]: ...
def use_instruction_set(name: str) -> None: ...
def phasors(turns: ArrayLike) -> NDArray[np.complex64]:
    """Return exp(2 pi i turns)."""

def wave(uvw: Floats, place: Floats) -> NDArray[np.complex64]:
    """Return the [sample] visibilities of a point of 1 Jy."""

def moments(uvw: Floats, place: Floats, values: ArrayLike, weights: Floats) -> NDArray[np.float64]:
    """Return the weighted sums by which a point is fitted to [sample] values, turned to its place.

    They are of 1, the real part, uvw times the imaginary part, and uvw's 3 x 3 products.
    """

def grid_plane(
    uvw: Floats, scales: Floats, values: ArrayLike, kernel: Floats, side: int, plane: int
) -> NDArray[np.complex64]:
    """Grid [sample] values on the planes at w = plane + 1/2 and opposite it.

    Args:
        uvw: The samples' places.
        scales: The cells in a wavelength, along each axis.
        values: With their weights in them.
        kernel: [steps + 1, tap], with 4 or 8, for a sample so far from one cell to the next.
        side: The cells across the grid. Samples at its edge are left out.
        plane: From 0.

    Returns:
        The spectra of the two real images that the cosine and the sine of the plane's phases
        multiply, as `deconvolution.fourier` lays them out.
    """

def gains_for(
    ends: ArrayLike, cross: ArrayLike, power: ArrayLike, start: float, iterations: int
) -> NDArray[np.complex128]:
    """Take half steps of StEFCal from gains that are all `start`, and return [gain].

    `ends` numbers each sample's two gains. Its `cross` is W V conj(M), and its `power` W |M|^2.
    """
