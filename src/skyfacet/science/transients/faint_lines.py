"""The frequencies at which a sample of residuals shows a spectral line, in any place or shape.

See journal/line-science.md.
"""

from collections.abc import Iterable

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import Span
from skyfacet.science.calibration.gains.chain import Floats
from skyfacet.science.calibration.safeguards import Figures
from skyfacet.science.calibration.samples import Samples, rough_images, rough_side
from skyfacet.science.calibration.sources.pursuit import FEWEST_SAMPLES
from skyfacet.science.continuum import MAX_BINS, find_lines, polynomials
from skyfacet.science.transients.faint_flares import CLEAR, FEWEST_BINS
from skyfacet.science.transients.points import edges_of
from skyfacet.system.threads import side_by_side

_MOST_LINED = 2 / 3  # of the bins: the faintest lines beyond that stay in the continuum
_MOST_SUSPECTS = 4  # runs of bins, which are imaged together
_AT_ONCE = 2**19  # pixels of all the bins


def find_faint_lines(residuals: Samples, image: ImageGeometry) -> list[Span]:
    """Return the runs of bins in which a clear peak departs from its pixel's smooth spectrum."""
    distinct = np.unique(residuals["frequency"])
    if (count := min(len(distinct), MAX_BINS, len(residuals) // FEWEST_SAMPLES)) < FEWEST_BINS:
        return []
    edges = edges_of(distinct, count)
    bins = edges.searchsorted(residuals["frequency"]) - 1
    pixels = np.zeros((count, rough_side(image) ** 2), np.float32)

    def keep(number: int, own: NDArray[np.float32], members: NDArray[np.intp]) -> float:
        pixels[number] = own.ravel()
        return float(residuals["weight"][members].sum())

    if len(weights := rough_images(residuals, residuals["value"], image, bins, keep)) < FEWEST_BINS:
        return []
    numbers = np.array([*weights])
    pixels = pixels if len(numbers) == count else pixels[numbers]
    roots = np.sqrt([*weights.values()], dtype=np.float32)[:, None]
    basis = roots * polynomials(edges[numbers], 1)
    places, sigmas = _peaks_beside(np.linalg.qr(basis)[0].astype(np.float32), pixels)
    clearest = places[np.argsort(-sigmas)[: np.count_nonzero(sigmas > CLEAR)]]
    lined = np.zeros(count, bool)
    for lit, clear in zip(*find_lines(pixels.T[clearest].astype(float), basis), strict=True):
        more = lined[numbers] | scipy.ndimage.binary_propagation(clear, mask=lit)
        if more.mean() <= _MOST_LINED:
            lined[numbers] = more
    ends = edges[np.flatnonzero(np.diff(np.pad(lined, 1)))].tolist()
    return list(zip(ends[::2], ends[1::2], strict=True))


def _peaks_beside(
    smooth: NDArray[np.float32], pixels: NDArray[np.float32]
) -> tuple[NDArray[np.intp], Floats]:
    """Take smooth spectra, which cleaning has yet to take, out of [bin, pixel] images in place.

    `smooth` is an orthonormal [bin, term]. Return each bin's highest pixel, and its sigmas.
    """

    def subtract(some: NDArray[np.float32]) -> None:
        some -= smooth @ (smooth.T @ some)

    def peak(own: NDArray[np.float32]) -> tuple[int, float]:
        place = max(own.argmax(), own.argmin(), key=lambda each: abs(own[each]))
        return int(place), abs(own[place]) / (own.std() or np.inf)

    side_by_side(subtract, np.array_split(pixels, -(-pixels.size // _AT_ONCE), axis=1))
    places, sigmas = zip(*side_by_side(peak, pixels), strict=True)
    return np.array(places), np.array(sigmas)


def find_suspects(frequencies: Floats, rows: Floats, misfits: Floats) -> list[Span]:
    """Return the runs of bins whose residuals have more power than the rest, the loudest first.

    These sums hold all the data, and so show lines that no sample does. But so does more noise.

    Args:
        frequencies: [bin], ascending, in Hz.
        rows: [bin], how many each has.
        misfits: [bin], the sum of those rows' chi squared.
    """
    if np.count_nonzero(used := rows > 0) < FEWEST_BINS:
        return []
    edges, numbers = edges_of(frequencies, len(frequencies)).tolist(), np.flatnonzero(used)
    powers, roots = misfits[used] / rows[used], np.sqrt(rows[used])
    basis = roots[:, None] * polynomials(frequencies[used], 1)
    [lit], [clear] = find_lines((roots * powers)[None], basis)
    raised = scipy.ndimage.binary_propagation(clear & (powers > np.median(powers)), mask=lit)
    runs = [each for [each] in scipy.ndimage.find_objects(scipy.ndimage.label(raised)[0])]
    runs = [each for each in runs if each.start and each.stop < len(raised)]  # ends are noisy
    runs.sort(key=lambda each: -powers[each].max())
    return [(edges[numbers[e][0]], edges[numbers[e][-1] + 1]) for e in runs[:_MOST_SUSPECTS]]


def as_figures(spans: list[Span], kind: str = "line") -> dict[str, float]:
    """Return the statistics of a solve that has searched, and found these lines or suspects."""
    ends = {f"{kind}_edge_{n}": each for n, each in enumerate(np.ravel(spans).tolist())}
    return {f"{kind}s": len(spans), **ends}


def spans_of(solve: Figures, kind: str) -> tuple[Span, ...]:
    """Read back what `as_figures` has written."""
    ends = [solve[f"{kind}_edge_{n}"] for n in range(2 * int(solve.get(f"{kind}s", 0)))]
    return tuple(zip(ends[::2], ends[1::2], strict=True))


def latest_lines(steps: Iterable[Figures], earlier: tuple[Span, ...]) -> tuple[Span, ...]:
    """Return the lines of the last of these steps to have searched, or else the `earlier` ones."""
    searches = [each for each in steps if "lines" in each]
    return spans_of(searches[-1], "line") if searches else earlier
