"""How far the parts of the sky overlap in an antenna's data, and the steps that allow for it.

Each part J_d is fitted with the others held still. But baselines that do not resolve the distance
between two parts show each the other's error too. On an array with a core, all the parts then
correct one error at once, and the gains swing ever wider. So a pass also sums, for each antenna
and interval, the normal matrix among the parts:

    H_de = sum W conj(J_d) J_e

It only limits the steps, and so needs just a few channels of each row. H is Hermitian, and is held
as the real matrix Re H + Im H. See journal/bugs/crowded-sky-diverges.md.
"""

import math
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.residuals.sweep import RowGains, Singles
from skyfacet.science.calibration.samples import phasors

_SAMPLES = 512  # for each antenna: by chance, two parts then seem to overlap by 4%
_FEWEST_CHANNELS = 4  # which follow an overlap that turns across the band
_SAMPLES_AT_ONCE = 2**11
_LEAST_REST = 0.01  # of a direction's power: a fainter rest of the sky only follows the directions
_ENDS = 2  # of a baseline, both of which correct what it shows
_MOST_BY_DEFAULT = 10  # directions in H. With 20, the true run has no memory for its sub-bands
_DEFAULT_DIRECTIONS = 20  # the most that a default run may have, inside the image and outside it

Complex = NDArray[np.complex128]


def count_in_matrix(directions: int) -> int:
    """Return how many of so many directions H holds, since its size grows as their square."""
    return min(directions, _MOST_BY_DEFAULT) if directions <= _DEFAULT_DIRECTIONS else directions


def directions_in_matrix(inside: Sequence[bool] | NDArray[np.bool_]) -> NDArray[np.int64]:
    """Choose those directions. Those outside the image overlap the least, so they come last."""
    return np.sort(np.argsort(np.logical_not(inside), stable=True)[: count_in_matrix(len(inside))])


def along_rows(gains: RowGains, model: Visibilities, scale: float, antennas: int) -> Singles:
    """Return each row's H for a weight of 1, as [row, part, part].

    Args:
        gains: Those of the rows, with the directions' sources.
        model: [row, channel], in Jy. It holds the directions that are inside the image.
        scale: By which the model is to be multiplied.
        antennas: How many the array has.
    """
    rows, channels = model.shape
    count = min(max(math.ceil(_SAMPLES / antennas), _FEWEST_CHANNELS), channels)
    chosen = (2 * np.arange(count) + 1) * channels // (2 * count)
    held, step = directions_in_matrix(gains.inside), _SAMPLES_AT_ONCE // count
    parts, points = 1 + len(held), np.diff(gains.point_edges)
    members = np.eye(len(gains.inside), dtype=np.complex64).repeat(points, axis=1)
    spectra, basis = gains.spectra[:, chosen].astype(np.float32), gains.basis[:, chosen]
    out = np.empty((rows, parts, parts), np.float32)
    for some in (slice(first, first + step) for first in range(0, rows, step)):
        sources = members @ (spectra * phasors(gains.paths[some, :, None] * gains.waves[chosen]))
        rest = scale * model[some, chosen] - sources[:, gains.inside].sum(axis=1)
        own = gains.logarithms[1:, some].swapaxes(0, 1) @ basis
        sources *= np.exp(own.real, dtype=np.float32) * phasors(own.imag / math.tau)
        skies = np.concatenate([rest[:, None], sources[:, held]], axis=1)
        products = skies.conj() @ skies.swapaxes(1, 2)
        out[some] = (products.real + products.imag) / count
    return out


def overshoot(steps: Complex, common: Complex, overlaps: Floats, fitted: Floats) -> Complex:
    """Return how much too long the parts' steps are, if they are all taken at once.

    Scaled to a diagonal of 1, H has an eigenvalue for each mixture of the parts, which says how
    many times over they would correct it. Where that is over 1, they take the step of the whole
    sky, and only a share of what it leaves. No mixture is lengthened, which would raise the noise.

    Args:
        steps: [interval, antenna, part, term], each found with the other parts held still.
        common: [interval, antenna, term], found for all the parts as one.
        overlaps: [interval, antenna, part, part], summed from `along_rows`.
        fitted: [interval, antenna, part], the diagonal of H with the weights that gave the steps.
    """
    found = np.empty_like(steps)
    for interval, packed in enumerate(overlaps):
        mirrored, powers = packed.swapaxes(1, 2), np.einsum("add->ad", packed).clip(1e-100)
        roots = np.sqrt(powers)[..., None]
        # A part that was weighted down, as a line's channel is, has a step that is mostly noise.
        # With its whole power, that would drown the steps of the others.
        kept = (fitted[interval] / powers).clip(1e-100)
        says = roots * np.sqrt(kept / kept.max(axis=1, keepdims=True))[..., None]
        powers[:, 0] += _LEAST_REST * powers.max(axis=1)
        normal = (packed + mirrored + 1j * (packed - mirrored)) / 2
        counts, mixtures = np.linalg.eigh(normal / np.sqrt(powers[:, :, None] * powers[:, None]))
        counts, mixing = counts[..., None].clip(1), mixtures.conj().swapaxes(1, 2)
        asked = mixing @ (says * steps[interval])
        shared = mixing @ (says * common[interval, :, None])
        taken = shared + (asked - counts * shared) / (1 + _ENDS * (counts - 1))
        found[interval] = mixtures @ (asked - taken) / roots
    return found * (np.einsum("...dd->...d", overlaps) > 0)[..., None]
