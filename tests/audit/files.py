"""An awkward Measurement Set and a model, made with casacore and astropy alone."""

from pathlib import Path

import numpy as np
from astropy.io import fits
from casacore import tables

from tests.audit import sky

DIRECTION = (4.0, -0.5)
XX, XY, YX, YY = 9, 10, 11, 12
CORRELATIONS = [XY, YY, YX, XX]
HANDS = [CORRELATIONS.index(XX), CORRELATIONS.index(YY)]
WINDOWS = (
    np.linspace(1.0, 0.8, 21) * sky.LIGHT,
    np.geomspace(0.6, 0.75, 8) * sky.LIGHT,
)
"""One descending, and one unevenly spaced."""


def write_set(path: Path, seed: int, rows: int, pixel: float) -> list[sky.Samples]:
    """Returns Stokes I by the documented rules, window by window. Windows alternate by row."""
    random, expected = np.random.default_rng(seed), []
    columns = [
        tables.makearrcoldesc("DATA", 0j, 2, valuetype="complex"),
        tables.makearrcoldesc("WEIGHT_SPECTRUM", 0.0, 2, valuetype="float"),
    ]
    with tables.default_ms(str(path), tables.maketabdesc(columns)) as main:
        main.addrows(rows * len(WINDOWS))
        for window, frequencies in enumerate(WINDOWS):
            shape = rows, len(frequencies), 4
            data = random.normal(size=(*shape, 2)).astype("f4").view("c8")[..., 0]
            data[random.random(shape) < 0.01] = np.nan
            cells = {
                "UVW": random.normal(size=(rows, 3)) * 0.22 / pixel,
                "DATA": data,
                "FLAG": random.random(shape) < 0.05,
                "FLAG_ROW": random.random(rows) < 0.05,
                "WEIGHT": np.full((rows, 4), 99, "f4"),
                "WEIGHT_SPECTRUM": random.uniform(0.1, 9, shape).astype("f4"),
                "ANTENNA1": random.integers(20, size=rows, dtype="i4"),
                "ANTENNA2": random.integers(20, size=rows, dtype="i4"),
                "DATA_DESC_ID": np.full(rows, window, "i4"),
                "TIME": 5e9 + np.arange(rows, dtype="f8"),
            }
            for name, values in cells.items():
                main.putcol(name, values, window, rows, len(WINDOWS))
            bad = (cells["FLAG"] | np.isnan(data))[..., HANDS].any(axis=-1)
            bad |= (cells["FLAG_ROW"] | (cells["ANTENNA1"] == cells["ANTENNA2"]))[:, None]
            weights = cells["WEIGHT_SPECTRUM"][..., HANDS].min(axis=-1) * ~bad
            values = data[..., HANDS].astype("c16").mean(axis=-1)
            expected.append(sky.Samples(cells["UVW"], frequencies, values, weights))
    _add(path / "POLARIZATION", NUM_CORR=4, CORR_TYPE=np.array(CORRELATIONS))
    _add(path / "FIELD", PHASE_DIR=np.array([DIRECTION]))
    for window, frequencies in enumerate(WINDOWS):
        channels = {"CHAN_FREQ": frequencies, "CHAN_WIDTH": np.gradient(frequencies)}
        _add(path / "SPECTRAL_WINDOW", NUM_CHAN=len(frequencies), **channels)
        _add(path / "DATA_DESCRIPTION", SPECTRAL_WINDOW_ID=window)
    return expected


def spoil(path: Path, seed: int, models: list[np.ndarray]) -> None:
    """Give a set four dumps, named antennas, and these [row, channel] values with gain errors."""
    random, step = np.random.default_rng(seed), len(WINDOWS)
    gains = np.exp(random.normal(size=(4, 20, 2)) @ [0.1, 0.4j])
    with tables.table(str(path), readonly=False, ack=False) as main:
        dump = np.arange(main.nrows()) * 4 // main.nrows()
        main.putcol("TIME", 5e9 + 10.0 * dump)
        errors = gains[dump, main.getcol("ANTENNA1")] * gains[dump, main.getcol("ANTENNA2")].conj()
        for window, model in enumerate(models):
            rows = window, len(model), step
            noise, sky_seen = main.getcol("DATA", *rows), errors[window::step, None] * model
            main.putcol("DATA", (sky_seen[..., None] + 0.1 * noise).astype("c8"), *rows)
    for number in range(20):
        _add(path / "ANTENNA", NAME=f"a{number}", DISH_DIAMETER=10.0)


class SpoiltSet:
    """A set that shows these sources with gain errors, and what an export should make of it."""

    def __init__(
        self, path: Path, seed: int, rows: int, size: int, pixel: float, sources: tuple
    ) -> None:
        samples = write_set(path, seed, rows, pixel)
        models = [sky.predicted(each, size, pixel, *sources) for each in samples]
        spoil(path, seed, models)
        self.path, hands = path, np.isin(range(4), HANDS)
        self._model = np.concatenate([(each[..., None] * hands).ravel() for each in models])
        self._original = columns(path, "DATA", "WEIGHT_SPECTRUM", "FLAG")
        times, *self._antennas = columns(path, "TIME", "ANTENNA1", "ANTENNA2")
        self._dump = ((times - 5e9) // 10).astype(int)

    def error(self, gains: np.ndarray | None = None, residual: bool = False) -> float:
        """How far the set is from an export of these gains, or with none, from what it was.

        The error of a residual is relative to the corrected data.
        """
        (data, *_), (p, q) = self._original, self._antennas
        now = columns(self.path, "DATA", "WEIGHT_SPECTRUM", "FLAG")
        corrected = columns(self.path, "CORRECTED_DATA")
        pairs = zip(now, self._original, strict=True)
        if not all(np.array_equal(*pair, equal_nan=True) for pair in pairs):
            return np.inf
        if gains is None or not corrected:
            return 0.0 if gains is None and not corrected else np.inf
        gains, good = gains.astype(complex).reshape(4, -1), np.isfinite(data)
        own = (gains[self._dump, p] * gains[self._dump, q].conj())[good]
        return sky.error((corrected[0] + residual * self._model)[good], data[good] / own)


def columns(path: Path, *names: str) -> list[np.ndarray] | None:
    """Each column's values, flattened, with one for each sample. None if any column is absent."""
    with tables.table(str(path), ack=False) as main:
        if not set(names) <= set(main.colnames()):
            return None
        step, found = len(WINDOWS), []
        for name in names:
            parts = [main.getcol(name, w, main.nrows() // step, step) for w in range(step)]
            if parts[0].ndim == 1:
                parts = [part.repeat(4 * len(WINDOWS[w])) for w, part in enumerate(parts)]
            found.append(np.concatenate([part.ravel() for part in parts]))
        return found


def model_column(path: Path) -> list[np.ndarray] | None:
    """[row, channel, correlation] for each window."""
    with tables.table(str(path), ack=False) as main:
        if "MODEL_DATA" not in main.colnames():
            return None
        step = len(WINDOWS)
        return [main.getcol("MODEL_DATA", w, main.nrows() // step, step) for w in range(step)]


def write_model(path: Path, pixels: np.ndarray, pixel: float, **changes: object) -> None:
    header, centre = fits.Header(), len(pixels) / 2 + 1
    axes = (
        ("RA---SIN", centre, np.degrees(DIRECTION[0]), -np.degrees(pixel)),
        ("DEC--SIN", centre, np.degrees(DIRECTION[1]), np.degrees(pixel)),
        ("FREQ", 1, 2.5e8, 1e8),
        ("STOKES", 1, 1, 1),
    )
    for number, axis in enumerate(axes, 1):
        for key, value in zip(("CTYPE", "CRPIX", "CRVAL", "CDELT"), axis, strict=True):
            header[f"{key}{number}"] = value
    header.update(changes)
    fits.writeto(path, pixels[None, None], header)


def _add(path: Path, **cells: object) -> None:
    with tables.table(str(path), readonly=False, ack=False) as table:
        table.addrows()
        for name, value in cells.items():
            table.putcell(name, table.nrows() - 1, value)
