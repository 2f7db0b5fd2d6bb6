"""Wide-field data, the documented wire format, and the two defining sums in float64."""

import struct
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np

LIGHT = 299_792_458.0
SIZE = 1900
PIXEL = np.radians(32) / SIZE
CHUNKS = 48
DIRECTION, ELSEWHERE = (1.0, -0.5), (1.04, -0.47)
"""The phase centre of all the data, and the one that some runs shift them to."""
REFERENCE = 0.94 * LIGHT
"""Of the models with spectra, in Hz."""
FINE_SEEDS = 600_000
"""The first of the 100,000 seeds in each million that are `is_fine`."""


@dataclass(frozen=True)
class Samples:
    uvw: np.ndarray  # [row, 3], metres
    frequencies: np.ndarray
    values: np.ndarray  # [row, channel]
    weights: np.ndarray  # [row, channel or 1]

    def encode(self) -> bytes:
        rows, channels = self.values.shape
        header = struct.pack("<8sIIQq", b"SKYCHUNK", rows, channels, self.weights.shape[1], 0)
        coordinates = (self.frequencies, "<f8"), (self.uvw, "<f8"), (np.arange(rows), "<i8")
        return chunk_bytes(header, coordinates, self.weights, self.values)

    def wavelengths(self) -> np.ndarray:
        """[row, channel, 3]"""
        return self.uvw[:, None, :] * self.frequencies[:, None] / LIGHT

    def on_grid(self, pixel: float) -> np.ndarray:
        return np.abs(self.wavelengths()[..., :2]).max(axis=-1) * pixel < 0.5


def chunk_bytes(
    header: bytes,
    coordinates: Iterable[tuple[np.ndarray, str]],
    weights: np.ndarray,
    values: np.ndarray,
) -> bytes:
    """As docs/http.md describes it. Every row is marked as one that may have weight."""
    weighted = b"\xff" * -(-len(values) // 8)
    first = header + b"".join(array.astype(kind).tobytes() for array, kind in coordinates)
    sections = first + weighted, weights.astype("<f4").tobytes(), values.astype("<c8").tobytes()
    return b"".join(each + bytes(-len(each) % 64) for each in sections)


def decode_values(body: bytes) -> np.ndarray:
    _, rows, channels = struct.unpack_from("<8sII", body)
    size = 8 * rows * channels
    start = len(body) - size - -size % 64
    return np.frombuffer(body, "<c8", rows * channels, start).reshape(rows, channels)


def is_fine(seed: int) -> bool:
    """Such data have narrow channels, whose predictions can be packed. Their model has spectra."""
    return 0 <= seed % 10**6 - FINE_SEEDS < 100_000


def centre(seed: int) -> tuple[float, float] | None:
    return ELSEWHERE if is_fine(seed) and seed % 2 else None


def rotation(direction: Sequence[float]) -> np.ndarray:
    """The matrix that turns a row of uvw from the data's phase centre to another."""

    def axes(right_ascension: float, declination: float) -> np.ndarray:
        cos, sin = np.cos(right_ascension), np.sin(right_ascension)
        east = np.array([-sin, cos, 0])
        towards = np.array([cos, sin, np.tan(declination)]) * np.cos(declination)
        return np.array([east, np.cross(towards, east), towards])

    return axes(*DIRECTION) @ axes(*direction).T


def shifted(chunk: Samples, direction: Sequence[float] | None) -> tuple[Samples, np.ndarray]:
    """The chunk with another phase centre, and the factors by which its values were turned."""
    uvw = chunk.uvw @ rotation(direction) if direction else chunk.uvw
    turns = np.exp(2j * np.pi * np.outer((chunk.uvw - uvw)[:, 2], chunk.frequencies / LIGHT))
    return replace(chunk, uvw=uvw, values=chunk.values * turns), turns


@lru_cache(8)
def observation(seed: int) -> list[Samples]:
    """Noise, with w as large as u. Chunk 0 is wholly off the grid, and chunk 1 wholly flagged.

    The last is large enough for its prediction to be written past the page cache.
    Weights are eighths, so their sum is exact in any order.
    """
    random, edge, chunks = np.random.default_rng(seed), 0.5 / PIXEL, []
    for index in range(CHUNKS):
        rows, channels = random.integers(50, 300), random.integers(1, 24)
        if index == CHUNKS - 1:
            rows, channels = rows + 1400, 24
        frequencies = np.sort(random.uniform(0.9, 1, channels))[:: random.choice([1, -1])] * LIGHT
        if is_fine(seed):
            rows, channels = rows // 8, min(8 * channels, 150)
            frequencies = frequencies[0] * (1 + 5e-5 * np.arange(channels))
        uvw = (random.uniform(-1, 1, 3) + random.uniform(-0.06, 0.06, (rows, 3))) * edge
        uvw[:, 0] += 3 * edge * (index == 0)
        weights = random.integers(0, 33, (rows, random.choice([1, channels]))) / 8 * (index != 1)
        values = random.normal(size=(rows, channels, 2)).astype("f4").view("c8")[..., 0]
        chunks.append(Samples(uvw, frequencies, np.where(weights > 0, values, np.nan), weights))
    return chunks


def bulky(seed: int, index: int) -> Samples:
    """A chunk of 4 to 8 MB. Its band goes up or down, and may run off the grid."""
    random = np.random.default_rng([seed, index])
    rows, edge = random.integers(2000, 4000), 0.5 / PIXEL
    frequencies = np.linspace(0.9, 1, 255)[:: random.choice([1, -1])] * LIGHT
    uvw = (random.uniform(-1.05, 1.05, 3) + random.uniform(-0.03, 0.03, (rows, 3))) * edge
    values = np.zeros((rows, len(frequencies)), "c8")
    return Samples(uvw * [1, 1, 0.1], frequencies, values, np.ones((rows, 1)))


def telling_pixels(seed: int, size: int, count: int) -> tuple[np.ndarray, np.ndarray]:
    """The corners, both sides of the seams of 2 to 4 facets a side, and `count` at random."""
    random = np.random.default_rng(seed)
    lines = [size * k // n + side for n in (2, 3, 4) for k in range(1, n) for side in (-1, 0)]
    y = [0, 0, size - 1, size - 1, *lines, *random.integers(size, size=count)]
    x = [0, size - 1, 0, size - 1, *random.permutation(lines), *random.integers(size, size=count)]
    return np.divmod(np.unique(np.array(y) * size + x), size)


def sources(seed: int, size: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    y, x = telling_pixels(seed, size, 20)
    return y, x, np.random.default_rng(seed).normal(size=len(y)).astype("f4")


def model(seed: int) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    y, x, fluxes = sources(seed, SIZE)
    return y, x, with_spectra(fluxes) if is_fine(seed) else fluxes


def with_spectra(fluxes: np.ndarray) -> np.ndarray:
    """[term, source], where the later terms matter as much as the first."""
    return np.array([fluxes, 8 * np.roll(fluxes, 1), -64 * np.roll(fluxes, 2)])


def powers(frequencies: np.ndarray, terms: int, reference: float = REFERENCE) -> np.ndarray:
    """[..., term]"""
    return (frequencies[..., None] / reference - 1) ** np.arange(terms)


def dirty(chunks: Iterable[Samples], size: int, pixel: float, y: np.ndarray, x: np.ndarray):
    total, weight = np.zeros(len(y)), 0.0
    for chunk in chunks:
        weights = chunk.weights.astype("f8") * chunk.on_grid(pixel)
        used = weights > 0
        phase = phases(chunk.wavelengths()[used], size, pixel, y, x)
        weighted = weights[used] * chunk.values[used]
        total += weighted.real @ np.cos(phase) + weighted.imag @ np.sin(phase)
        weight += weights.sum()
    return total / weight


def predicted(chunk: Samples, size: int, pixel: float, y, x, fluxes) -> np.ndarray:
    """`fluxes` are [source], or [term, source]."""
    phase, terms = phases(chunk.wavelengths(), size, pixel, y, x), np.atleast_2d(fluxes)
    each = np.exp(1j * phase) @ terms.T.astype("f8") * powers(chunk.frequencies, len(terms))
    return each.sum(axis=-1) * chunk.on_grid(pixel)


def error(out: np.ndarray, right: np.ndarray) -> float:
    """Infinite if anything is not finite."""
    miss = np.nan_to_num(np.abs(out - right), nan=np.inf)
    return float(max(np.linalg.norm(miss) / np.linalg.norm(right), miss.max() / abs(right).max()))


def phases(uvw: np.ndarray, size: int, pixel: float, y: np.ndarray, x: np.ndarray) -> np.ndarray:
    l, m = (size / 2 - x) * pixel, (y - size / 2) * pixel
    squared = l * l + m * m
    return 2 * np.pi * uvw @ np.array([l, m, -squared / (1 + np.sqrt(1 - squared))])
