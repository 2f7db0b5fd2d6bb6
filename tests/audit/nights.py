"""Observations with times, antennas, sources and gain errors, and what the documents make of them.

The formulae are those of docs/imaging.md, docs/selection.md and docs/calibration.md, in float64.
"""

import re
import struct
from functools import lru_cache
from typing import Any

import numpy as np
from ducc0 import wgridder

from tests.audit import sky

SIZE = 640
PIXEL = np.radians(9) / SIZE
CHUNKS, ANTENNAS = 24, 9
DUMPS = 5e9 + 10.0 * np.arange(4)
WINDOWS = np.linspace(1.0, 0.93, 8) * sky.LIGHT, np.geomspace(0.85, 0.9, 5) * sky.LIGHT
CONTENTS = {
    "windows": [
        {"number": number, "frequencies": list(each), "widths": [1e6] * len(each)}
        for number, each in enumerate(WINDOWS)
    ],
    "times": [DUMPS[0], DUMPS[-1]],
    "dumps": list(DUMPS),
    "antennas": [f"a{number}" for number in range(ANTENNAS)],
}
SAMPLE = np.dtype(
    [("metres", "f8", 3), ("frequency", "f8"), ("value", "c16"), ("weight", "f8")]
    + [(name, "i8") for name in ("chunk", "window", "channel", "dump", "p", "q")]
)

TROUBLED_SEEDS = 300_000
_MOST_SUMMED = 50

Samples = np.ndarray
"""Of `SAMPLE`, in any shape."""
Sources = tuple[np.ndarray, np.ndarray, np.ndarray]
"""y, x and flux."""


def sources(seed: int, size: int = SIZE) -> Sources:
    """In the corners and on the seams."""
    y, x = sky.telling_pixels(seed, size, 0)
    return y, x, np.random.default_rng(seed).uniform(0.2, 1, len(y)).astype("f4") ** 3


def trouble(seed: int) -> str | None:
    """What a night has that no model image can hold."""
    is_troubled = 0 <= seed % 10**6 - TROUBLED_SEEDS < 100_000
    return ("outside", "flare", "interference")[seed % 3] if is_troubled else None


def _troubling(chunk: Samples, kind: str | None) -> np.ndarray | float:
    """The visibilities that a `trouble` adds."""
    if kind == "outside":
        return 8 * towards(chunk, 0.9 * SIZE * PIXEL, 0.3 * SIZE * PIXEL)
    if kind == "flare":
        return 20 * towards(chunk, 70 * PIXEL, -110 * PIXEL) * (chunk["dump"] == 0)
    if kind == "interference":
        places = np.arange(chunk.size).reshape(chunk.shape)
        return 12 * np.exp(1j * chunk["metres"][..., 0] ** 2) * (places % 101 == 7)
    return 0.0


@lru_cache(16)
def night(seed: int) -> list[Samples]:
    """[row, channel] for each chunk. Chunk 0 is off the grid, and chunk 1 flagged."""
    random, edge, chunks = np.random.default_rng(seed), 0.5 / PIXEL, []
    gains = np.exp(random.normal(size=(len(DUMPS), ANTENNAS, 2)) @ [0.05, 0.25j])
    has_sky = trouble(seed) != "interference"  # without one, self-calibration keeps no gains
    for index in range(CHUNKS):
        window, rows = index % 2, random.integers(80, 160)
        chunk = np.zeros((rows, len(WINDOWS[window])), SAMPLE)
        metres = (random.uniform(-0.7, 0.7, 3) + random.uniform(-0.2, 0.2, (rows, 3))) * edge
        chunk["metres"] = (metres * [1, 1, 0.4] + [3 * edge * (index == 0), 0, 0])[:, None]
        chunk["chunk"], chunk["window"] = seed * CHUNKS + index, window
        chunk["frequency"], chunk["channel"] = WINDOWS[window], range(chunk.shape[1])
        chunk["dump"] = np.arange(rows)[:, None] % 2 + index // 2 % 3
        chunk["p"] = random.integers(ANTENNAS, size=(rows, 1))
        chunk["q"] = (chunk["p"] + random.integers(1, ANTENNAS, (rows, 1))) % ANTENNAS
        chunk["weight"] = random.integers(0, 33, chunk.shape) / 8 * (index != 1)
        errors = gains[chunk["dump"], chunk["p"]] * gains[chunk["dump"], chunk["q"]].conj()
        noise = random.normal(size=(*chunk.shape, 2)) @ [0.5, 0.5j]
        true = has_sky * predicted(chunk, sources(seed), SIZE) + _troubling(chunk, trouble(seed))
        chunk["value"] = (errors * true + noise).astype("c8")
        chunks.append(chunk)
    return chunks


def encode(chunk: Samples) -> bytes:
    (rows, channels), first = chunk.shape, chunk[:, 0]
    place = first["channel"][0], first["window"][0]
    header = struct.pack("<8sIIIIii", b"SKYCHUNK", rows, channels, channels, 1, *place)
    coordinates = (
        (chunk[0]["frequency"], "<f8"),
        (first["metres"], "<f8"),
        (np.arange(rows), "<i8"),
        (DUMPS[first["dump"]], "<f8"),
        (np.stack([first["p"], first["q"]], 1), "<u2"),
    )
    return sky.chunk_bytes(header, coordinates, chunk["weight"], chunk["value"])


def selected(samples: Samples, selection: dict[str, Any]) -> Samples:
    kept = np.isin(samples["window"], selection.get("windows", (0, 1)))
    for name in ("channel", "dump"):
        kept &= np.isin(samples[name], range(*selection.get(f"{name}s", (0, 99))))
    chosen = samples[kept]
    if "line_channels" in selection:
        window, first, last = map(int, re.split("[:~]", selection["line_channels"]))
        is_line = (chosen["window"] == window) & np.isin(chosen["channel"], range(first, last + 1))
        chosen["weight"] *= ~is_line
    return shifted(chosen, selection["centre"]) if "centre" in selection else chosen


def sub_bands(samples: Samples, count: int) -> list[Samples]:
    channels = np.unique(samples["frequency"])
    bands = np.split(channels, [len(channels) * k // count for k in range(1, count)])
    return [samples[np.isin(samples["frequency"], band)] for band in bands]


def weights(samples: Samples, weighting: dict[str, Any], size: int) -> np.ndarray:
    short = np.linalg.norm(samples["metres"], axis=-1) < weighting.get("min_uvw_metres", 0)
    natural = samples["weight"] * on_grid(samples) * ~short
    cells, (u, v, _) = 4 * np.ceil(1.2 * size / 4), _wavelengths(samples).T
    x = np.floor(np.where(v < 0, -u, u) * cells * PIXEL + cells / 2) - cells / 2
    y = np.floor(abs(v) * cells * PIXEL)
    cell = np.unique(x + 1j * y, return_inverse=True)[1]
    density = np.bincount(cell, natural)
    briggs = (5 * 10 ** -weighting.get("robust", 0)) ** 2 * density.sum() / (density @ density)
    divisors = {
        "natural": np.ones_like(density),
        "uniform": np.where(density > 0, density, 1),
        "briggs": 1 + density * briggs,
    }
    reach = np.hypot(x, y) / (cells * PIXEL)
    taper = np.exp(-((np.pi * weighting.get("taper", 0) * reach) ** 2) / (4 * np.log(2)))
    return natural / divisors[weighting.get("scheme", "natural")][cell] * taper


def solving_factors(samples: Samples, weighting: dict[str, Any], mode: str) -> np.ndarray:
    """Self-calibration's solves have the image's limits and a share of its taper's width."""
    width = weighting.get("taper", 0) * {"phase": 0.5, "amplitude": 0.7}[mode]
    short = np.linalg.norm(samples["metres"], axis=-1) < weighting.get("min_uvw_metres", 0)
    reach = np.linalg.norm(_wavelengths(samples)[..., :2], axis=-1)
    return ~short * np.exp(-((np.pi * width * reach) ** 2) / (4 * np.log(2)))


def fringes(samples: Samples, size: int, y: np.ndarray, x: np.ndarray) -> np.ndarray:
    """[sample, pixel], the visibilities of 1 Jy in each pixel."""
    return np.exp(1j * sky.phases(_wavelengths(samples), size, PIXEL, y, x))


def towards(samples: Samples, l: float, m: float) -> np.ndarray:
    """The visibilities of 1 Jy anywhere in the sky."""
    path = samples["metres"] @ [l, m, np.sqrt(1 - l * l - m * m) - 1]
    return np.exp(2j * np.pi * path * samples["frequency"] / sky.LIGHT)


def predicted(
    samples: Samples, model: Sources, size: int, reference: float = sky.REFERENCE
) -> np.ndarray:
    """The model's fluxes are [source], or [term, source] about `reference` Hz."""
    y, x, terms = *model[:2], np.atleast_2d(model[2]).astype("f8")
    if len(y) <= _MOST_SUMMED or samples.ndim > 1:
        each = fringes(samples, size, y, x) @ terms.T
    else:
        each = np.stack([_degridded(samples, (y, x, term), size) for term in terms], axis=-1)
    powers = sky.powers(samples["frequency"], len(terms), reference)
    return (each * powers).sum(axis=-1) * on_grid(samples)


def _degridded(samples: Samples, model: Sources, size: int) -> np.ndarray:
    """By ducc0, for a model with too many pixels to sum. A few samples are summed as a check."""
    (y, x, fluxes), pixels = model, np.zeros((size, size))
    np.add.at(pixels, (x, y), fluxes)
    kept = np.flatnonzero(on_grid(samples))
    values, few = np.zeros(len(samples), complex), kept[:: len(kept) // 8]
    values[kept] = wgridder.dirty2vis(
        uvw=_wavelengths(samples[kept]) * [1, -1, 1],
        freq=np.array([sky.LIGHT]),
        dirty=pixels,
        pixsize_x=PIXEL,
        pixsize_y=PIXEL,
        epsilon=1e-11,
        do_wgridding=True,
        divide_by_n=False,
    )[:, 0]
    misses = values[few] - fringes(samples[few], size, y, x) @ fluxes
    assert abs(misses).max() <= 1e-9 * abs(fluxes).sum()
    return values


def shifted(samples: Samples, direction: list[float]) -> Samples:
    moved = samples.copy()
    moved["metres"] = samples["metres"] @ sky.rotation(direction)
    moved["value"] *= np.exp(2j * np.pi * (_wavelengths(samples) - _wavelengths(moved))[..., 2])
    return moved


def intervals(samples: Samples, axes: dict[str, Any]) -> tuple[np.ndarray, np.ndarray]:
    """Each sample's band and time, in a table of gains."""
    places = (samples["frequency"], axes["bands"]), (DUMPS[samples["dump"]], axes["times"])
    band, time = (np.searchsorted(np.array(spans)[:, 1], values) for values, spans in places)
    return band, time


def gains(samples: Samples, values: np.ndarray, solving: dict[str, Any]) -> np.ndarray:
    """[band, time, antenna], by least squares against `values`, one antenna at a time."""
    cross, power = _baseline_sums(samples, values, solving)
    shape, mode = cross.shape[:3], solving["calibration"]["mode"]
    found = np.ones(shape, complex)
    for antenna in list(range(shape[2])) * 300:
        best = (cross[:, :, antenna] * found).sum(-1)
        scale = (power[:, :, antenna] * abs(found) ** 2).sum(-1)
        found[..., antenna] = best / (abs(best) if mode == "phase" else scale)
    return found * np.exp(-1j * np.angle(found[..., :1]) - np.log(abs(found)).mean())


def significances(
    samples: Samples, values: np.ndarray, solving: dict[str, Any], found: np.ndarray
) -> dict[str, float]:
    """The F statistics of docs/selfcal.md, for gains of which none is flagged."""
    cross, power = _baseline_sums(samples, values, solving)
    present = power.real > 0
    means, weights = cross / np.where(present, power, 1), power.real / 2  # each baseline is twice

    def misfit(gains: np.ndarray) -> float:
        model = gains[..., :, None] * gains[..., None, :].conj()
        shared = (weights * means * model.conj()).real.sum(axis=(2, 3), keepdims=True)
        scale = shared.clip(0) / (weights * abs(model) ** 2).sum(axis=(2, 3), keepdims=True)
        return (weights * abs(means - scale * model) ** 2).sum()

    neither, phases, both = map(misfit, (np.ones_like(found), found / abs(found), found))
    tables = found[..., 0].size
    measurements, unknowns = present.sum() - tables, found.size - tables
    left = phases / (measurements - unknowns), both / (measurements - 2 * unknowns)
    return {
        "phase_significance": max(neither - phases, 0) / unknowns / left[0],
        "amplitude_significance": max(phases - both, 0) / unknowns / left[1],
        "amplitude_share": max(1 - left[1] / left[0], 0),
    }


def beam_sums(model: Sources, beam: dict[str, float], y: np.ndarray, x: np.ndarray) -> np.ndarray:
    """The model, smoothed by a Gaussian whose angle is from north through east."""
    offsets = ((y[:, None] - model[0]) - 1j * (x[:, None] - model[1])) * PIXEL
    turned = offsets * np.exp(-1j * beam["angle"])
    widths = np.hypot(turned.real / beam["major"], turned.imag / beam["minor"])
    return 0.5 ** (4 * widths**2) @ model[2].astype("f8")


def _baseline_sums(
    samples: Samples, values: np.ndarray, solving: dict[str, Any]
) -> tuple[np.ndarray, np.ndarray]:
    """[band, time, p, q] weighted sums of data times model, and of the model's power."""
    axes = solving["intervals"]
    shape = len(axes["bands"]), len(axes["times"]), len(axes["antennas"])
    cross, power = np.zeros((2, *shape, shape[2]), complex)
    for sums, data in ((cross, samples["value"]), (power, values)):
        places = *intervals(samples, axes), samples["p"], samples["q"]
        np.add.at(sums, places, samples["weight"] * data * values.conj())
        sums += sums.swapaxes(2, 3).conj()
    if solving["calibration"]["balanced"]:
        present = np.where(power.real > 0, power.real, np.nan)
        factors = np.fmin(1, np.nanmedian(present, axis=(2, 3), keepdims=True) / present)
        cross, power = cross * factors, power * factors
    return cross, power


def _wavelengths(samples: Samples) -> np.ndarray:
    return samples["metres"] * samples["frequency"][..., None] / sky.LIGHT


def on_grid(samples: Samples) -> np.ndarray:
    return abs(_wavelengths(samples)[..., :2]).max(axis=-1) * PIXEL < 0.5
