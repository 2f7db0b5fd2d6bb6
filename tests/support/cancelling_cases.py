"""Random models, data and baselines whose results partly cancel, with their true results.

The truth comes from ducc0 at its finest, since a result may be a hundred-thousandth of its input.
"""

import math
from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import numpy as np
from ducc0.wgridder import dirty2vis, vis2dirty
from numpy.random import Generator

from skyfacet import reference
from tests.support.samples import Samples, band, geometry, noise

_EPSILON = 3e-13
_MOST_SAMPLES = 6000

Draw = Callable[[float, float], Samples]
"""A function that draws rows between two radii, in turns for each pixel."""


def between(dice: Generator, least: float, most: float) -> float:
    """Draw a number whose logarithm is uniform."""
    return float(np.exp(dice.uniform(np.log(least), np.log(most))))


def _for_ducc(samples: Samples) -> dict:
    """Describe the samples to ducc0. Each becomes a row of its own, in wavelengths."""
    points = samples.uvw[:, None] * samples.frequencies[:, None] / reference.SPEED_OF_LIGHT
    pixel, hertz = samples.image.pixel, np.array([reference.SPEED_OF_LIGHT])
    settings = {"uvw": points.reshape(-1, 3), "freq": hertz, "pixsize_x": pixel, "pixsize_y": pixel}
    conventions = {"do_wgridding": True, "flip_v": True, "divide_by_n": False}
    return settings | conventions | {"epsilon": _EPSILON}


def true_image(samples: Samples, values: np.ndarray, weights: np.ndarray) -> np.ndarray:
    size, weighted = samples.image.size, (values.astype(complex) * weights).reshape(-1, 1)
    summed = vis2dirty(vis=weighted, npix_x=size, npix_y=size, **_for_ducc(samples))
    return summed.T / weights.sum(dtype=float)


@dataclass(frozen=True)
class Sky:
    """A model with the baselines on which it partly cancels. All of them are on the grid."""

    samples: Samples
    terms: np.ndarray  # [term, y, x], of a polynomial about `hertz`
    shape: str

    @property
    def hertz(self) -> float:
        return float(self.samples.frequencies.mean())

    @property
    def flux(self) -> float:
        """The sum of its pixels' sizes, which is the input from which the result cancels."""
        return float(np.abs(self._powers).T.dot(np.abs(self.terms).sum(axis=(1, 2))).max())

    def visibilities(self) -> np.ndarray:
        settings = _for_ducc(self.samples)
        own = (dirty2vis(dirty=each.T.astype(float).copy(), **settings) for each in self.terms)
        pairs = zip(own, self._powers, strict=True)
        return sum(values.reshape(self.samples.shape) * power for values, power in pairs)

    @property
    def _powers(self) -> np.ndarray:
        return np.vander(self.samples.frequencies / self.hertz - 1, len(self.terms), True).T


def _any_band(dice: Generator) -> np.ndarray:
    return band(int(dice.choice([1, 3, 16, 64, 300])), between(dice, 1e-4, 0.3))


def _baselines(
    dice: Generator, size: int, frequencies: np.ndarray, inner: float, outer: float
) -> Samples:
    image = geometry(size, between(dice, 0.05, 40))
    rows = max(2, int(between(dice, 30, _MOST_SAMPLES)) // len(frequencies))
    outer = min(outer, 0.49)
    inner = min(inner * frequencies.max() / frequencies.min(), 0.9 * outer)
    radii = inner + (outer - inner) * dice.random(rows) ** dice.choice([0.5, 1, 3])
    angles = dice.uniform(0, 7, rows)
    deepest = min(3 / image.max_abs_n_minus_one * image.pixel, 2 * outer)
    heights = dice.uniform(-1, 1, rows) * deepest * dice.choice([0, 0.03, 1])
    turns = np.c_[radii * np.cos(angles), radii * np.sin(angles), heights]
    metres = reference.SPEED_OF_LIGHT / frequencies.max() / image.pixel
    return Samples(image, turns * metres, frequencies)


def _place(dice: Generator, size: int, width: int = 1) -> tuple[int, int]:
    """Draw the first pixel of a patch: in a corner, across a likely seam, or anywhere."""
    seams = [size * k // n - width // 2 for n in (2, 3, 4) for k in range(1, n)]
    choices = [0, size - width], seams, range(size - width + 1)
    own = choices[dice.integers(3)]
    y, x = np.clip(dice.choice(own, 2), 0, size - width)
    return int(y), int(x)


def _gaussian(dice: Generator, size: int, sigma: float) -> np.ndarray:
    margin = min(dice.choice([0, 3, 6]) * sigma, size / 2)
    y, x = (np.arange(size) - dice.uniform(margin, size - margin) for _ in range(2))
    return np.exp(-np.add.outer(y**2, x**2) / (2 * sigma**2))


def _with_a_point(dice: Generator, pixels: np.ndarray) -> np.ndarray:
    share = between(dice, 1e-5, 0.3) * (dice.random() < 0.8)
    pixels[_place(dice, len(pixels))] += share * np.abs(pixels).sum()
    return pixels


def differences(dice: Generator, size: int, baselines: Draw) -> tuple[np.ndarray, Samples]:
    """Neighbours of opposite signs, on baselines that are too short to part them."""
    order, step = int(dice.integers(1, 4)), int(dice.choice([1, 1, 2, 5]))
    patch = np.zeros((order * step + 1,) * 2)
    patch[0, 0] = 1
    for _ in range(order):
        patch -= np.roll(patch, step, dice.integers(2))
    pixels, (y, x) = np.zeros((size, size)), _place(dice, size, len(patch))
    pixels[y : y + len(patch), x : x + len(patch)] = patch
    pixels[y, x] += between(dice, 1e-5, 0.1) * (dice.random() < 0.3)
    return pixels, baselines(0, between(dice, 1e-5, 1) ** (1 / order) / 6 / step)


def far_apart(dice: Generator, size: int, baselines: Draw) -> tuple[np.ndarray, Samples]:
    """A few sources whose fluxes add up to little, on baselines of under a cell."""
    pixels, fluxes = np.zeros((size, size)), dice.normal(size=dice.integers(2, 6))
    for flux in fluxes - fluxes.mean() + between(dice, 1e-5, 0.5):
        pixels[_place(dice, size)] += flux
    return pixels, baselines(0, between(dice, 1e-5, 1) / size)


def blob(dice: Generator, size: int, baselines: Draw) -> tuple[np.ndarray, Samples]:
    """A smooth source that the baselines all but resolve out."""
    sigma = between(dice, 1.5, size / 8)
    inner = dice.uniform(1, 5) / (2 * np.pi * sigma)
    pixels = _with_a_point(dice, _gaussian(dice, size, sigma))
    return pixels, baselines(inner, inner * between(dice, 1.2, 30))


def ripple(dice: Generator, size: int, baselines: Draw) -> tuple[np.ndarray, Samples]:
    """A source whose spectrum is one peak far from the origin, with a row or two at its foot."""
    sigma, samples = between(dice, 3, size / 8), baselines(0, 0.49)
    centre, width = dice.uniform(-0.25, 0.25, 2), dice.uniform(3, 5.5) / (2 * np.pi * sigma)
    y, x = np.indices((size, size))
    pixels = _gaussian(dice, size, sigma) * np.cos(2 * np.pi * (centre[1] * y - centre[0] * x))
    metres = reference.SPEED_OF_LIGHT / samples.frequencies.max() / samples.image.pixel
    uvw, angle = samples.uvw.copy(), dice.uniform(0, 7)
    uvw[0] = [*(centre + width * np.array([np.cos(angle), np.sin(angle)])).clip(-0.49, 0.49), 0]
    uvw[0] *= metres
    apart = (np.hypot(*(uvw[:, :2] / metres + sign * centre).T) for sign in (1, -1))
    kept = (np.minimum(*apart) > width) | (np.arange(len(uvw)) == 0)
    return _with_a_point(dice, pixels), replace(samples, uvw=uvw[kept])


def filtered_noise(dice: Generator, size: int, baselines: Draw) -> tuple[np.ndarray, Samples]:
    """A dense model that has little power on the scales that the baselines see."""
    cut, rates = between(dice, 3 / size, 0.25), np.fft.fftfreq(size)
    radii, spectrum = np.hypot(rates, rates[:, None]), np.fft.fft2(dice.normal(size=(size, size)))
    is_low = dice.random() < 0.5
    passed = radii < cut if is_low else radii > cut
    pixels = np.fft.ifft2(spectrum * np.where(passed, 1, between(dice, 1e-4, 0.1))).real
    if dice.random() < 0.5:
        pixels *= np.outer(np.hanning(size), np.hanning(size))
    gap = dice.uniform(1, 2)
    return pixels, baselines(*((cut * gap, 0.49) if is_low else (0, cut / gap)))


def lattice(dice: Generator, size: int, baselines: Draw) -> tuple[np.ndarray, Samples]:
    """Evenly spaced sources, or a flat sky, which cancel everywhere but at a few peaks."""
    pixels, step = np.zeros((size, size)), int(dice.choice([1, 2, 3, 8]))
    pixels[::step, ::step] = 1
    pixels[:: 2 * step] *= dice.choice([1, -1])
    return pixels, baselines(between(dice, 1, 20) / size, between(dice, 0.05, 0.49))


def mirrored(dice: Generator, size: int, baselines: Draw) -> tuple[np.ndarray, Samples]:
    """Pairs of opposite signs to the north and south, on an array that all but runs east-west."""
    pixels, samples = np.zeros((size, size)), baselines(0, between(dice, 0.01, 0.49))
    for _ in range(dice.integers(1, 4)):
        y, x = _place(dice, size)
        y = max(y, 1) + (y == size // 2)
        pixels[[y, size - y], x] += dice.normal() * np.array([1, -1])
    return pixels, replace(samples, uvw=samples.uvw * [1, between(dice, 1e-4, 1) / size, 1])


def few_points(dice: Generator, size: int, baselines: Draw) -> tuple[np.ndarray, Samples]:
    """Sources of one size, which cancel on some rows by chance."""
    pixels = np.zeros((size, size))
    for _ in range(dice.integers(2, 4)):
        pixels[_place(dice, size)] += 1
    return pixels, baselines(0, between(dice, 1 / size, 0.49))


SHAPES: list[Callable[[Generator, int, Draw], tuple[np.ndarray, Samples]]] = [
    differences,
    far_apart,
    blob,
    ripple,
    filtered_noise,
    lattice,
    mirrored,
    few_points,
]


def sky_of(dice: Generator, largest: int = 520, frequencies: np.ndarray | None = None) -> Sky:
    """Draw a model and baselines. Some keep only their faintest rows, and some have a spectrum."""
    shape, size = SHAPES[dice.integers(len(SHAPES))], 2 * int(between(dice, 16, largest / 2))
    frequencies = _any_band(dice) if frequencies is None else frequencies
    pixels, samples = shape(dice, size, partial(_baselines, dice, size, frequencies))
    terms = pixels[None]
    if len(samples.frequencies) > 1 and dice.random() < 0.15:  # which may pass through zero
        terms = np.array([pixels * between(dice, 1e-4, 1), pixels * dice.normal()])
    sky = Sky(samples, terms.astype(dice.choice(["f4", "f8"])), shape.__name__)
    if shape is few_points or dice.random() < 0.2:
        faintest = np.argsort(np.abs(sky.visibilities()).max(axis=1))
        kept = faintest[: int(between(dice, 1, len(faintest) + 1))]
        sky = replace(sky, samples=replace(samples, uvw=samples.uvw[np.sort(kept)]))
    return sky


@dataclass(frozen=True)
class Data:
    """Visibilities whose image partly cancels. All of them are on the grid."""

    samples: Samples
    values: np.ndarray  # [row, channel]
    weights: np.ndarray
    shape: str


def _source(dice: Generator, samples: Samples, reach: float) -> np.ndarray:
    """Return the visibilities of 1 Jy that lies up to `reach` widths of the image outside it."""
    size, pixel = samples.image.size, samples.image.pixel
    y, x = _place(dice, size)
    x = min(size * (1 + dice.uniform(0, reach)), size / 2 + 0.8 / pixel) if reach else x
    return samples.visibilities_of(([y], [x]) if dice.random() < 0.5 else ([x], [y]), [1.0])


def outside(dice: Generator, size: int, baselines: Draw) -> tuple[Samples, np.ndarray, np.ndarray]:
    """A source outside, on filled and tapered coverage that leaves the image almost empty."""
    samples, count = baselines(0, 0.49), int(dice.integers(20, 60))
    count = min(count, math.isqrt(5 * _MOST_SAMPLES // len(samples.frequencies)))
    across, hertz = min(count / size / 4.5, 0.45), samples.frequencies
    # Exactly on the edge of a cell, a sample's imaging weight would turn on a double's last digit.
    steps = np.linspace(-across, across, count) * (1 - 1e-11)
    turns = np.stack([*np.meshgrid(steps, steps), np.zeros((count, count))], -1).reshape(-1, 3)
    metres = reference.SPEED_OF_LIGHT / hertz.max() / samples.image.pixel
    samples = Samples(samples.image, turns * metres, hertz)
    taper = np.exp(-((np.hypot(*turns.T[:2]) / across * dice.uniform(1, 3.5)) ** 2))
    return samples, _source(dice, samples, 2.5), taper[:, None]


def twins(dice: Generator, size: int, baselines: Draw) -> tuple[Samples, np.ndarray, np.ndarray]:
    """Rows in pairs that nearly coincide, whose values are nearly opposite."""
    half = baselines(0, between(dice, 1 / size, 0.48))
    values = noise(*half.shape, seed=dice.integers(2**32)) * dice.choice([0, 0.3, 3])
    values += _source(dice, half, dice.choice([0, 1]))
    moved = half.uvw * (1 + between(dice, 1e-6, 1) / size * (dice.random() < 0.5))
    opposite = -values * (1 + between(dice, 1e-5, 0.3))
    if dice.random() < 0.5:  # the same baselines, the other way round
        moved, opposite = -moved, opposite.conj()
    samples = replace(half, uvw=np.r_[half.uvw, moved])
    weights = np.tile(dice.uniform(0.5, 1.5, half.shape), (2, 1))
    return samples, np.r_[values, opposite], weights


def odd(dice: Generator, size: int, baselines: Draw) -> tuple[Samples, np.ndarray, np.ndarray]:
    """Imaginary values on baselines of under a cell, whose image is only a gentle slope."""
    samples = baselines(0, between(dice, 1e-5, 1) / size)
    values = 1j * (1 + dice.choice([0, 1]) * noise(*samples.shape, seed=dice.integers(2**32)).real)
    return samples, values, dice.uniform(0.5, 1.5, samples.shape)


def flipping(dice: Generator, size: int, baselines: Draw) -> tuple[Samples, np.ndarray, np.ndarray]:
    """A source whose spectrum has a mean of about 0, so that its sub-bands cancel."""
    samples = baselines(0, between(dice, 0.1 / size, 0.49))
    spectrum = np.linspace(-1, 1, len(samples.frequencies)) + between(dice, 1e-5, 0.3)
    return samples, _source(dice, samples, 0) * spectrum, np.ones((1, 1))


def data_of(dice: Generator, frequencies: np.ndarray | None = None) -> Data:
    """Draw data whose image is much fainter than they are."""
    shape, size = [outside, twins, odd, flipping][dice.integers(4)], 2 * int(between(dice, 16, 100))
    if frequencies is None:
        frequencies = band(int(dice.choice([1, 3])), 0.01) if shape is outside else _any_band(dice)
    samples, values, weights = shape(dice, size, partial(_baselines, dice, size, frequencies))
    weights = np.broadcast_to(weights, samples.shape).astype(np.float32)
    return Data(samples, values.astype(np.complex64), weights, shape.__name__)
