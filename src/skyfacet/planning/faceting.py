"""Choosing the facets, padding, window and oversampling that give an image the wanted accuracy."""

import math
from collections.abc import Iterator
from dataclasses import replace
from functools import cache
from itertools import count
from typing import NamedTuple

from skyfacet.data.sky import ImageGeometry, field_too_wide
from skyfacet.errors import BadInputError
from skyfacet.planning.request import PlanOptions, WorkerResources
from skyfacet.transform._native import GROUP
from skyfacet.transform.kernel import Kernel
from skyfacet.transform.layout import FACET_QUANTA, FORMAT_VERSION, Faceting, fast_size

FINEST_ACCURACY = 3e-7
COARSEST_ACCURACY = 1e-2
LARGEST_FACET = 8192
MAX_FACETS_PER_AXIS = 32
SUPPORTS: tuple[tuple[int, int], ...] = ((8, 8), (10, 8), (10, 9))
"""The kernels on offer, as their taps along u and v and their taps along w."""

WIDER_SUPPORTS: tuple[tuple[int, int], ...] = ((12, 8), (12, 9))
"""Those that keep aliases out with a coarser grid. See journal/twelve-taps.md."""


class FineKernel(NamedTuple):
    """The grid and the facets' window with which the widest kernel reaches a fine accuracy."""

    oversampling: float
    w_oversampling: float
    window_bins: int  # a wider window leaks less, but magnifies rounding by more
    margin_quanta: int  # unless the facets have more padding


FINE_KERNELS = {
    1e-8: FineKernel(2.5, 2.5, 19, 1),
    2.5e-9: FineKernel(3.0, 3.0, 19, 1),
    2e-11: FineKernel(4.0, 10.0, 21, 2),
}
"""The kernels for results that all but cancel, by the accuracy that each stands for.

As with an ordinary kernel, a source in a corner errs by up to about a quarter of that accuracy.
See journal/checked-predicts.md.
"""

_UNNOTICED = 6.0  # an image's peak of noise in rms, over the faintest source noticed in a sample's
_LONG_PASS = 10**9  # visibilities, beyond which a fifth more time is too much
_FACETS_FOR_WIDER = 16  # with fewer, a corner would magnify rounding too much
_TINY_FACET = 32  # pixels

# Half the accuracy is kept as a margin. These are shares of what is left after rounding the result
# to single precision. The rest is for rays and their facetings: see journal/accuracy-budget.md.
_MARGIN = 2
_OUTPUT_ROUNDING = 6e-8
_KERNEL_SHARE = 0.105  # each of u and v
_W_KERNEL_SHARE = 0.305


def candidate_facetings(
    image: ImageGeometry, resources: WorkerResources, options: PlanOptions
) -> Iterator[Faceting]:
    """Yield ways to cut the image into facets that meet the accuracy, best first.

    Later ones have smaller facets.
    """
    if not FINEST_ACCURACY <= options.accuracy <= COARSEST_ACCURACY:
        raise BadInputError(
            f"An accuracy of {options.accuracy:g} cannot be met, as results are single precision: "
            f"ask for {FINEST_ACCURACY:g} to {COARSEST_ACCURACY:g}."
        )
    accuracy = max(options.kernel_accuracy, FINEST_ACCURACY)
    fine = FINE_KERNELS.get(accuracy_on_offer(options.kernel_accuracy))
    usable = _usable_facetings(image, accuracy, fine.margin_quanta if fine else 1)
    if options.facets is not None:
        asked = _with_facet_count(image, options.facets, accuracy)
        # More padding may reach past the horizon, unless the facets are more than were asked for.
        enough = (each for each in usable if each.facet_count >= asked.facet_count)
        yield next(enough, usable[-1]) if usable[0].margin_quanta > 1 else asked
        return
    preferred = [faceting for faceting in usable if _has_enough_facets(faceting, resources)]
    yield from preferred or [min(usable, key=lambda faceting: faceting.max_direction_cosine)]


def with_support(faceting: Faceting, supports: tuple[int, int], accuracy: float) -> Faceting:
    """Return the same facets with wider kernels, which cost more for a sample, and need fewer cells
    and layers. Beyond `FINEST_ACCURACY` they are the widest, whatever `supports` says.
    """
    if accuracy < FINEST_ACCURACY:
        return _with_fine_kernel(faceting, FINE_KERNELS[accuracy_on_offer(accuracy)])
    across, up = supports
    # Their tapers are steeper, which magnifies what the window leaks at the image's edge.
    # A second bin for twelve taps would add more rounding than it took away leakage.
    more_bins = (across > faceting.support) + up - faceting.w_support
    return replace(
        faceting,
        support=across,
        w_support=up,
        period=_grid_period(faceting.facets_per_axis, across, accuracy),
        w_oversampling=_oversampling(up, _W_KERNEL_SHARE * _error_budget(accuracy)),
        window_bins=faceting.window_bins + more_bins,
    )


def harmless_alias(visibilities: int, accuracy: float) -> float:
    """Return the error that a kernel along u and v may have, for an image of so many samples.

    A source that is fainter than one sample's noise goes unnoticed, and the image is not repeated
    for it. Its alias must still be negligible beside the image's noise, which falls with the root
    of the number of samples.
    """
    return _UNNOTICED * accuracy / math.sqrt(max(visibilities, 1))


def error_against_aliases(visibilities: int, accuracy: float) -> float:
    """Return the error at which a kernel's alias is harmless, or 0 if that of any kernel is."""
    allowed = harmless_alias(visibilities, accuracy)
    if accuracy < FINEST_ACCURACY or allowed >= _KERNEL_SHARE * _error_budget(accuracy):
        return 0.0
    oversamplings = (1.5, 1.75, 2.0) if visibilities <= _LONG_PASS else (1.5, 1.75)
    errors = [_error_of(10, each) for each in oversamplings]
    return next((each for each in errors if each <= allowed), errors[-1])


def supports_within(faceting: Faceting, error: float) -> tuple[tuple[int, int], ...]:
    """List the kernels that are worth trying, given the `error_against_aliases`."""
    if not error:
        return SUPPORTS
    if _oversampling(10, error) == 1.5 or faceting.facet_count < _FACETS_FOR_WIDER:
        return SUPPORTS[1:]
    return SUPPORTS[1], *WIDER_SUPPORTS


def with_error(faceting: Faceting, error: float) -> Faceting:
    """Return the same facets and kernels, on a grid so fine that u and v err by no more."""
    period = _period(faceting.facets_per_axis, _oversampling(faceting.support, error))
    return replace(faceting, period=max(period, faceting.period))


def accuracy_on_offer(wanted: float) -> float:
    """Return the accuracy of the kernel that a plan takes: the finest if none will do."""
    if wanted >= FINEST_ACCURACY:
        return wanted
    return max((each for each in FINE_KERNELS if each <= wanted), default=min(FINE_KERNELS))


def _with_fine_kernel(faceting: Faceting, kernel: FineKernel) -> Faceting:
    """Return the same facets with the widest kernels, on a finer grid."""
    across, up = SUPPORTS[-1]
    return replace(
        faceting,
        support=across,
        w_support=up,
        period=_period(faceting.facets_per_axis, kernel.oversampling),
        w_oversampling=kernel.w_oversampling,
        window_bins=kernel.window_bins,
        fine=True,
    )


def _with_facet_count(image: ImageGeometry, facets: int, accuracy: float) -> Faceting:
    side = math.isqrt(max(facets, 1))
    is_square = side**2 == facets and side <= MAX_FACETS_PER_AXIS
    faceting = _cut_into_facets(image, side, accuracy) if is_square else None
    if faceting is None:
        counts = ", ".join(
            str(other.facet_count) for other in _usable_facetings(image, accuracy)[:6]
        )
        raise BadInputError(
            f"This image cannot be cut into {facets} facets, which must form a square of at most "
            f"{MAX_FACETS_PER_AXIS**2} facets, with none empty and none padded past the horizon: "
            f"use one of {counts}."
        )
    return faceting


def _usable_facetings(image: ImageGeometry, accuracy: float, margin: int = 1) -> list[Faceting]:
    sides = range(2, MAX_FACETS_PER_AXIS + 1)
    usable = [found for side in sides if (found := _cut_into_facets(image, side, accuracy, margin))]
    if not usable:
        raise field_too_wide(image.size)
    return usable


def _has_enough_facets(faceting: Faceting, resources: WorkerResources) -> bool:
    """Return whether there are enough facets to share among the workers, and they suit the field.

    More than enough are not wanted, since each one widens every subgrid.
    """
    image = faceting.image
    wanted = min(max(resources.facet_workers, min(resources.gridders, 16)), 64)
    shared_out = faceting.facet_count >= wanted or faceting.facet_size <= 256
    edge = image.size * image.pixel / 2
    steepening = math.sqrt((1 - 2 * edge**2) / (1 - 2 * faceting.max_direction_cosine**2))
    # Below some size, the fixed cost of more facets outweighs what their thinner padding saves.
    gentle = steepening < 1.3 or faceting.facet_size <= _TINY_FACET
    return shared_out and faceting.facet_size <= LARGEST_FACET and gentle


def _cut_into_facets(
    image: ImageGeometry, side: int, accuracy: float, margin: int = 1
) -> Faceting | None:
    """Cut the image into `side` by `side` facets at this accuracy, or return None if it
    cannot be.
    """
    allowed = _error_budget(accuracy)
    least = math.ceil(image.size / (FACET_QUANTA * side))
    for quantum in (int(fast_size(least)), least):
        faceting = Faceting(
            image,
            side,
            quantum,
            period=_grid_period(side, GROUP, accuracy),
            support=GROUP,
            w_support=GROUP,
            w_oversampling=_oversampling(GROUP, _W_KERNEL_SHARE * allowed),
            window_bins=math.ceil(5.5 - 0.71 * math.log(allowed)),
            format_version=FORMAT_VERSION,
            margin_quanta=margin,
        )
        if (
            side - 1
        ) * faceting.facet_size < image.size and 2 * faceting.max_direction_cosine**2 < 0.97:
            return faceting
    return None


def _error_budget(accuracy: float) -> float:
    return accuracy / _MARGIN - _OUTPUT_ROUNDING


def _grid_period(side: int, support: int, accuracy: float) -> int:
    return _period(side, _oversampling(support, _KERNEL_SHARE * _error_budget(accuracy)))


def _period(side: int, oversampling: float) -> int:
    return int(fast_size(oversampling * FACET_QUANTA * side))


def _oversampling(support: int, error: float) -> float:
    """Return the least oversampling at which a kernel's error along one axis is within `error`."""
    return next(value for value in count(1.5, 1 / 16) if _error_of(support, value) <= error)


@cache
def _error_of(support: int, oversampling: float) -> float:
    return Kernel(support, oversampling).worst_relative_error
