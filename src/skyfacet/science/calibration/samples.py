"""A random sample of a pass's visibilities, of a size that does not depend on the data.

Sources that no model image can hold are looked for in it: see `pursuit`.
"""

import math
from collections.abc import Callable
from typing import TypeVar

import numpy as np
import scipy
from numpy.typing import NDArray

from skyfacet.data.chunks import Sampling
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.science.calibration.gains.chain import Floats, Visibilities
from skyfacet.science.calibration.sources import _native
from skyfacet.science.deconvolution.fourier import fast_size, pixels_of
from skyfacet.system.threads import side_by_side

T = TypeVar("T")

SAMPLES = 2**18
"""The most samples that are kept of short baselines, and the most of long ones."""

_MEANS = np.dtype([("value", "<c8"), ("model", "<c8"), ("weight", "<f4"), ("offset", "<f4")])
"""Those of a run of channels about a sample. The offset is that of their frequency, as a share."""

SAMPLE = np.dtype(
    [
        *[("rank", "<f8"), ("uvw", "<f8", 3), ("time", "<f8"), ("frequency", "<f8")],
        *[("value", "<c8"), ("weight", "<f8"), ("antennas", "<u4", 2), ("run", _MEANS)],
    ]
)
"""The record of one sample, with uvw in wavelengths. Those of the lowest rank are kept."""

_BYTES = np.dtype((np.void, SAMPLE.itemsize))  # as which NumPy copies whole records far faster

SEARCH_PIXELS = 768

NEAR, FAR = 2.1, 8.4
"""The widths of the two coarse images in which sources are looked for, in widths of the image."""

SHORT = 0.3
"""The longest baseline in a coarse image, in cycles for each of its pixels."""

_WIDEST = 1.0  # radians, beyond which the corners come too near the horizon
_RUN_CELLS = 0.5  # of the uv plane, along a run: it takes up to 10% from a source on the edge
_AVERAGED_AT_ONCE = 2**14
_DRAWN_AT_ONCE = 2**16  # since a dense draw for outliers keeps few of a whole chunk
_MOST_CELLS = 512  # along a rough image's side

Samples = NDArray[np.void]
Indices = NDArray[np.int64]
LookUp = Callable[[Indices, Indices], tuple[Visibilities, NDArray[np.float32]]]


def search_geometry(
    image: ImageGeometry, width: float = NEAR, most: int = SEARCH_PIXELS
) -> ImageGeometry:
    """Return the pixels of a coarse image that is so many times as wide as this one."""
    size, field = min(most, int(width) * image.size), image.size * image.pixel
    return ImageGeometry(size, max(min(width * field, _WIDEST), field) / size)


def draw_sample(
    sampling: Sampling,
    look_up: LookUp,
    image: ImageGeometry,
    visibilities: int,
    model: Visibilities | None = None,
) -> Samples:
    """Draw a block's share of the sample. The same block always gives the same samples.

    Args:
        sampling: The block's coordinates.
        look_up: Gives the residuals in Jy, and the weights, at some rows and channels.
        image: The image of the pass.
        visibilities: How many there are in the whole pass.
        model: [row, channel], what was subtracted. Only with it can the sample be `averaged`.
    """
    rate = SAMPLES / visibilities
    oversampled = max((search_geometry(image).pixel / image.pixel / 4) ** 2, 2) * rate
    seed = sampling.window, sampling.first_channel, *sampling.uvw[0].copy().view(np.uint64).tolist()
    random, size = np.random.default_rng(seed), math.prod(sampling.shape)
    count = random.binomial(size, min(oversampled, 1))
    places = random.choice(size, count, replace=False, shuffle=False)
    ranks = random.random(count)
    ranks *= min(oversampled, 1)

    def drawn(first: int) -> Samples:
        own = slice(first, first + _DRAWN_AT_ONCE)
        rows, channels = np.divmod(places[own], sampling.shape[1])
        samples = np.zeros(len(rows), SAMPLE)
        samples["rank"] = ranks[own]
        samples["time"] = 0 if sampling.times is None else sampling.times[rows]
        samples["antennas"] = 0 if sampling.antennas is None else sampling.antennas[rows]
        samples["frequency"] = sampling.frequencies[channels]
        samples["uvw"] = sampling.uvw[rows] * (samples["frequency"] / SPEED_OF_LIGHT)[:, None]
        samples["value"], samples["weight"] = look_up(rows, channels)
        wanted = (samples["rank"] < rate) | _is_short(samples, image)
        wanted &= samples["weight"] > 0
        samples, rows, channels = (each.compress(wanted) for each in (samples, rows, channels))
        if model is None or not len(samples):
            return samples
        firsts, counts = _runs_about(sampling, rows, channels, image, 1 / oversampled)
        for [some] in scipy.ndimage.value_indices(counts.cumsum() // _AVERAGED_AT_ONCE).values():
            runs = rows[some], firsts[some], counts[some], samples["frequency"][some]
            samples["run"][some] = _means(sampling, look_up, model, *runs)
        return samples

    parts = [drawn(first).view(_BYTES) for first in range(0, max(count, 1), _DRAWN_AT_ONCE)]
    return np.concatenate(parts).view(SAMPLE)


def lacks_most_of(visibilities: int) -> bool:
    """Return whether the sample of a pass over so many has under half of them."""
    return visibilities > 2 * SAMPLES


def averaged(samples: Samples) -> Samples:
    """Put the mean of each sample's run of channels in its place.

    That keeps the sky within the image, and so has nearly all that many channels tell of it.
    """
    out, run = samples.view(_BYTES).copy().view(SAMPLE), samples["run"]
    out["value"], out["weight"] = run["value"], run["weight"]
    out["uvw"] += out["uvw"] * run["offset"][:, None]
    return out


def _runs_about(
    sampling: Sampling, rows: Indices, channels: Indices, image: ImageGeometry, most: float
) -> tuple[Indices, Indices]:
    """Return the first channel of each sample's run, and how many it has."""
    step = np.abs(np.diff(sampling.frequencies)).max(initial=0) / SPEED_OF_LIGHT
    cells = np.linalg.norm(sampling.uvw[rows], axis=1) * step * image.size * image.pixel
    longest = np.clip(most, 1, sampling.shape[1])
    counts = (_RUN_CELLS / cells.clip(1e-30)).clip(1, longest).astype(np.int64)
    return (channels - counts // 2).clip(0, sampling.shape[1] - counts), counts


def _means(
    sampling: Sampling,
    look_up: LookUp,
    model: Visibilities,
    rows: Indices,
    firsts: Indices,
    counts: Indices,
    frequencies: Floats,
) -> NDArray[np.void]:
    starts, out = counts.cumsum() - counts, np.empty(len(rows), _MEANS)
    places = rows.repeat(counts), (firsts - starts).repeat(counts) + np.arange(counts.sum())
    values, weights = look_up(*places)
    out["weight"] = totals = np.add.reduceat(weights, starts)
    offsets = sampling.frequencies[places[1]] / frequencies.repeat(counts) - 1
    for name, each in {"value": values, "model": model[places], "offset": offsets}.items():
        out[name] = np.add.reduceat(weights * each, starts) / totals
    return out


class Reservoir:
    """The samples of lowest rank among all that are added, whatever order they come in."""

    def __init__(self, image: ImageGeometry, saved: Floats | None = None) -> None:
        self._image = image
        self._parts = [np.empty(0, SAMPLE) if saved is None else saved.copy().view(SAMPLE)]

    def add(self, samples: Samples) -> None:
        self._parts += [samples.copy()] if len(samples) else []
        if sum(map(len, self._parts)) > 3 * SAMPLES:
            self.kept()

    def kept(self) -> Samples:
        """Return them, not to be changed, and free the rest."""
        if len(self._parts) == 1:  # which is what this returned last
            return self._parts[0]
        samples = np.concatenate([each.view(_BYTES) for each in self._parts]).view(SAMPLE)
        order = np.argsort(samples["rank"].copy())
        short = _is_short(samples, self._image)[order]
        samples = taken(samples, np.concatenate([order[short][:SAMPLES], order[~short][:SAMPLES]]))
        self._parts = [samples]
        return samples

    def saved(self) -> Floats:
        return self.kept().view(np.float64)


def rough_images(
    samples: Samples,
    values: Visibilities,
    image: ImageGeometry,
    bins: NDArray[np.intp],
    measure: Callable[[int, NDArray[np.float32], NDArray[np.intp]], T],
) -> dict[int, T]:
    """Measure an image of each bin that has samples, in proportion to its noise.

    Each sample goes to its nearest cell, and w is left out, which in a snapshot only moves a peak.

    Args:
        samples: For their places and weights.
        values: [sample], in Jy.
        image: That of the pass.
        bins: [sample], from 0.
        measure: Is given a bin's number, its square of `rough_side`, and its samples' places.
    """
    side, weights = rough_side(image), samples["weight"].copy()
    us, vs = (np.rint(e * (2 * image.size * image.pixel)).astype(int) for e in samples["uvw"].T[:2])
    bins = np.where(np.maximum(np.abs(us), np.abs(vs)) < side // 2, bins, -1)
    members = scipy.ndimage.value_indices(bins, ignore_value=-1)

    def of_bin(number: int) -> T:
        [own] = members[number]
        terms = (weights[own] / np.sqrt(weights[own].sum()) * values[own] / 2).astype(np.complex64)
        half, u, v = np.zeros((side, side // 2 + 1), np.complex64), us[own], vs[own]
        np.add.at(half, (u[v >= 0], v[v >= 0]), terms[v >= 0].conj())  # a Hermitian grid
        np.add.at(half, (-u[v <= 0], -v[v <= 0]), terms[v <= 0])
        return measure(int(number), pixels_of(half, factor=side**2), own)

    return dict(zip(map(int, members), side_by_side(of_bin, members), strict=True))


def rough_side(image: ImageGeometry) -> int:
    return fast_size(min(2 * image.size, _MOST_CELLS))


def lengths_of(samples: Samples) -> Floats:
    u, v, _ = samples["uvw"].T
    return np.asarray(np.sqrt(u * u + v * v))


def taken(samples: Samples, places: NDArray[np.intp]) -> Samples:
    """Return `samples[places]`, several times as fast."""
    return np.ascontiguousarray(samples).view(_BYTES).take(places).view(SAMPLE)


def phasors(turns: Floats) -> Visibilities:
    """Return exp(2 pi i turns), some thirty times as fast as NumPy's complex exponential."""
    return _native.phasors(turns)


def median_of(values: NDArray[np.floating]) -> float:
    """Return `np.median` of finite values, in a quarter of its time."""
    ordered = np.partition(values, middle := values.size // 2, axis=None)
    return float(
        ordered[middle] if values.size % 2 else (ordered[:middle].max() + ordered[middle]) / 2
    )


def even_weights(samples: Samples, image: ImageGeometry) -> Floats:
    """Weight down crowded parts of the uv plane, where a compact core would blur the search."""
    u, v, _ = samples["uvw"].T * np.where(samples["uvw"][:, 1] < 0, -1, 1)
    cells = np.floor(np.array([u, v]) * search_geometry(image).pixel * 64).astype(np.int64)
    keys = np.unique(cells[0] * 2**32 + cells[1], return_inverse=True)[1]
    sums = np.bincount(keys, samples["weight"])
    return samples["weight"] / (1 + sums[keys] / (2 * np.median(sums)))


def _is_short(samples: Samples, image: ImageGeometry) -> NDArray[np.bool_]:
    return lengths_of(samples) * search_geometry(image).pixel < SHORT
