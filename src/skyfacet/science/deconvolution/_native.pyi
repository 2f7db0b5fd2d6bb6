"""The innermost loops of cleaning and restoring, in C++ (see native/)."""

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

def highest_peak(
    residual: NDArray[np.float32], allowed: NDArray[np.bool_], negative: bool, slope_weight: float
) -> float:
    """Return the height of the first peak that `clean_peaks` would move."""

def clean_listed(
    values: NDArray[np.float32],
    places: NDArray[np.int32],
    psf: NDArray[np.float32],
    level: float,
    ceiling: float,
    gain: float,
    negative: bool,
    iterations: int,
    fluxes: NDArray[np.float32],
) -> int:
    """Move peaks from `values` to `fluxes`, and return how many were moved.

    It ends once the highest is at `level`, or has risen above `ceiling`. Both arrays are [pixel],
    and `places` is [(y, x), pixel].
    """

def subtract_dirty(
    residual: NDArray[np.complex64],
    components: NDArray[np.complex64],
    psfs: NDArray[np.float32],
    to_bands: Floats,
    from_bands: Floats,
    scale: float,
) -> tuple[float, float]:
    """Subtract from_bands @ (psfs * (to_bands @ components)) in each cell of some transforms.

    Args:
        residual: [term, x, y], on the grid of the others or on a finer one.
        components: [plane, x, y].
        psfs: [band, x, y].
        to_bands: [band, plane].
        from_bands: [term, band].
        scale: A factor on every image in the sums, which keeps those within single precision.

    Returns:
        If the planes are the terms, the sums of the components' products with the residual as it
        was, and with what has been subtracted, up to a common factor.
    """

def solve_gaussians(
    responses: NDArray[np.floating],
    outline: NDArray[np.bool_],
    ridge: Floats,
    iterations: int,
    tolerance: float,
    values: Floats,
) -> None:
    """Replace `values` by the z that solves (R + ridge) z = values, by conjugate gradients.

    Args:
        responses: [term, term, x, y], the real transforms of the kernels of the convolution R.
        outline: [y, x], the places of the unknowns.
        ridge: [term, place].
        iterations: The most to take.
        tolerance: The share of the values' norm that may be left.
        values: [term, place].
    """

def convolve_listed(
    kernels: NDArray[np.float32],
    places: NDArray[np.intp],
    fluxes: NDArray[np.floating],
    targets: NDArray[np.intp],
) -> Floats:
    """Return the periodic convolution of some components at a few places, as [plane, target].

    Args:
        kernels: [plane, term, y, x], square and about [0, 0].
        places: [(y, x), component].
        fluxes: [term, component].
        targets: [(y, x), target].
    """

def smooth(pixels: NDArray[np.float32], weights: Floats, out: NDArray[np.float32]) -> None:
    """Convolve a mirrored image along each axis, given the weights at offsets of 0 and up."""

def find_medians(pixels: NDArray[np.float32], reach: int, out: NDArray[np.float32]) -> None:
    """Do the work of `filters.median_near`."""

def mix_planes(
    factors: Floats, planes: list[NDArray[np.float32]], out: NDArray[np.float32]
) -> None:
    """Put factors @ planes in `out`, which holds zeros. `factors` is [result, plane]."""

def to_spectrum(pixels: NDArray[np.floating], spectrum: NDArray[np.complex64]) -> None:
    """Fill a spectrum, as `fourier` lays it out, with that of a [y, x] image padded by zeros."""

def to_pixels(spectrum: NDArray[np.number], factor: float, pixels: NDArray[np.float32]) -> None:
    """Fill the first rows and columns of an image with `factor` times the sum of these waves."""

def add_stamps(image: NDArray[np.float32], model: NDArray[np.float32], kernel: Floats) -> None:
    """Add a model's convolution with an odd, square kernel to an image. All are [y, x]."""

def add_wings(
    sums: Floats,
    places: NDArray[np.intp],
    fluxes: NDArray[np.float32],
    form: tuple[float, float, float],
    limit: float,
    margin: int,
) -> None:
    """Add exp(-(a dy^2 + 2 b dy dx + c dx^2)) times each component's flux to an image.

    Args:
        sums: [y, x].
        places: [(y, x), component], which may lie beyond it.
        fluxes: [component].
        form: (a, b, c).
        limit: The largest exponent that counts.
        margin: A component within the image adds nothing within so many pixels along both axes.
    """

def fit_gaussian(places: Floats, values: Floats, trials: int, fit: Floats, slopes: Floats) -> bool:
    """Fit p 2^(-4 (a dy^2 + 2 b dy dx + c dx^2)) to some values, and return whether that settled.

    Args:
        places: [(y, x), sample].
        values: [sample].
        trials: The most times to work out the misfit.
        fit: (p, y, x, a, b, c), a guess that is changed in place.
        slopes: [parameter, sample], which gets the fitted Gaussian's derivatives.
    """

def fit_points(
    response: NDArray[np.floating],
    values: NDArray[np.floating],
    down: tuple[NDArray[np.complexfloating], NDArray[np.complexfloating]],
    across: tuple[NDArray[np.complexfloating], NDArray[np.complexfloating]],
    trials: int,
    fits: Floats,
) -> None:
    """Fit a point between pixels to each patch of an image, whose pixels are flattened.

    Args:
        response: [pixel of the image, pixel of the model], the PSF.
        values: [patch, pixel].
        down: The kernels along y, as `subpixel._interpolator` gives them.
        across: Those along x.
        trials: The most times to work out the misfit.
        fits: [patch, (flux, y, x)], a guess that is changed in place.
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
