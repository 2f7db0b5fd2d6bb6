"""The taps of the lattices through which dense rays are gridded. native/lattice.hpp uses them.

At step j and one pixel, a ray's phase is linear in its two slopes, `across` and `up`. So a ray can
be replaced by 8 x 8 rays at evenly spaced slopes, its nearest nodes of the lattice, with weights
that are the same at every step. Within one plane those nodes are evenly spaced, h cells apart, and
their weights have tapered the image by T(h x). So a node at p is spread with taps R_c(p) for which

    sum over cells c of R_c(p) exp(2 pi i c x) = taper(x) / T(h x) exp(2 pi i p x)

along v, and likewise along w. The cells then mean what those of any other sample do.

Those taps are twice as long as the kernel's own, and would make a thin tower twice as deep. So
along w, each layer beyond those that the rays themselves need is replaced by its least-squares fit
with those. No such fit is good by itself. But a ray's taps add up to something that the inner
layers can give, and the fit is linear. See journal/thin-lattices.md.
"""

from functools import cache

import numpy as np
from numpy.polynomial import chebyshev, polynomial
from numpy.typing import NDArray

from skyfacet.transform import _native
from skyfacet.transform._native import GROUP, INNER_LAYERS, MOST_TAPS, OUTER_LAYERS, TERMS
from skyfacet.transform.coarse import COARSE_KERNELS
from skyfacet.transform.kernel import Kernel
from skyfacet.transform.layout import Faceting

KERNEL = Kernel(GROUP, 2.5)
"""From a ray to the nodes. It errs by 1e-8, and magnifies their rounding 1.9 times at the most."""

STEP_SAVING = 20.0
"""Nanoseconds by which merging a step beats spreading it. native/patches.hpp prices the rest."""

_FINEST_IN_SINGLE = 1e-7  # the error of the kernel along w, in a plan for an accuracy of 1e-6
_REACHED_NODES = 2.75  # from a ray, beyond which a node's outermost taps add under 1e-8


def is_single(faceting: Faceting) -> bool:
    """Return whether a plan's accuracy allows arithmetic in single precision."""
    return _error_of(faceting.w_kernel) > _FINEST_IN_SINGLE


def lattice_kernel(faceting: Faceting) -> _native.LatticeKernel:
    """Return all the taps between rays and the cells and layers of a grid."""
    coarse = COARSE_KERNELS.get(faceting.tolerance)
    merging = Kernel(GROUP, coarse.lattice_oversampling) if coarse else KERNEL
    up = faceting.w_kernel
    axes = _resampling(faceting.kernel, merging), (*_resampling(up, merging)[:2], up.support / 2)
    terms, folds = _merging_terms(merging), _folds(up)
    return _native.LatticeKernel(terms, axes, folds, is_single(faceting), STEP_SAVING)


def node_spacing(kernel: Kernel, merging: Kernel = KERNEL) -> float:
    """Return the most cells between two nodes, along an axis that has this kernel."""
    return min(kernel.oversampling / merging.oversampling, 1)


@cache
def _merging_terms(merging: Kernel) -> NDArray[np.float64]:
    return merging.polynomial_coefficients


@cache
def _error_of(kernel: Kernel) -> float:
    return kernel.worst_relative_error


@cache
def _folds(kernel: Kernel) -> NDArray[np.float64]:
    """Fit each outer layer with the inner ones, as in `LatticeKernel` of native/data.hpp.

    The fit is damped at the kernel's own error, so that rounding gives no large coefficients.
    """
    x = chebyshev.chebpts1(256)[128:] / (2 * kernel.oversampling)
    layers = np.arange(-OUTER_LAYERS, INNER_LAYERS)
    responses = np.exp(2j * np.pi * np.outer(x, layers)) * kernel.correction(x)[:, None]
    matrix = np.vstack([responses.real, responses.imag]) / len(x) ** 0.5
    outer, inner = matrix[:, OUTER_LAYERS - 1 :: -1], matrix[:, OUTER_LAYERS:]
    folds = np.zeros((INNER_LAYERS, 2, OUTER_LAYERS, INNER_LAYERS))
    for count, (lower, upper) in enumerate(folds, 1):
        left, sizes, right = np.linalg.svd(inner[:, :count], full_matrices=False)
        lower[:, :count] = outer.T @ left * (sizes / (sizes**2 + _error_of(kernel) ** 2)) @ right
        upper[:, :count] = lower[:, count - 1 :: -1]
    return folds


@cache
def _resampling(kernel: Kernel, merging: Kernel) -> tuple[NDArray[np.float64], float, float]:
    """Fit the fewest taps from a node to the cells that are as accurate as the axis's own kernel.

    Returns:
        The taps as [power of 2 (h / spacing)^2 - 1, power of the offset from -1 to 1, tap], with
        the highest powers first; the greatest spacing of nodes; and the cells that a ray reaches.
    """
    spacing, allowed = node_spacing(kernel, merging), max(_error_of(kernel), _error_of(merging))
    x = chebyshev.chebpts1(48) / (2 * kernel.oversampling)
    offsets, shares = chebyshev.chebpts1(24), chebyshev.chebpts1(TERMS)
    weights = 1 / merging.correction(x * spacing)
    gains = merging.correction(np.outer(x, spacing * np.sqrt((shares + 1) / 2))) * weights[:, None]
    exact = np.exp(1j * np.pi * np.outer(x, offsets))
    wanted = (exact[:, :, None] * gains[:, None, :]).reshape(len(x), -1)
    for count in range(GROUP + 2, MOST_TAPS + 1, 2):
        responses = np.exp(2j * np.pi * np.outer(x, np.arange(count) - (count - 1) / 2))
        responses *= (kernel.correction(x) * weights)[:, None]
        matrix, targets = (np.vstack([each.real, each.imag]) for each in (responses, wanted))
        taps, *_ = np.linalg.lstsq(matrix, targets)
        if np.abs(responses @ taps / wanted - 1).max() <= allowed:
            break
    terms = taps.reshape(count, len(offsets), TERMS)
    for axis, points in ((1, offsets), (2, shares)):
        fit = np.linalg.pinv(polynomial.polyvander(points, TERMS - 1))[::-1]
        terms = np.moveaxis(np.tensordot(fit, terms, (1, axis)), 0, axis)
    return np.ascontiguousarray(terms.T), spacing, count / 2 + _REACHED_NODES * spacing
