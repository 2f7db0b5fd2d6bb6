"""Seeded cleans whose large numbers may cancel, each held to an oracle that shares no code.

    python -m tests.support.hard_cleans steps|service FIRST_SEED COUNT

A seed draws windows with flagged edges or wholly flagged, a bright source outside the image, and a
starting model that may be far brighter than the sky. `steps` runs the real operations in this
process, with and without deltas. `service` also predicts, exports and self-calibrates.
"""

import math
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np

from skyfacet import reference
from skyfacet.client import Client
from skyfacet.client.ingest.opening import open_files
from skyfacet.client.models import Model
from skyfacet.data.chunks import Chunk, Sampling
from skyfacet.data.contents import Contents, Window, band_centre_and_width
from skyfacet.data.ordering import group_rows
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry, Pointing
from skyfacet.data.spectra import TaylorTerms
from skyfacet.science.calibration.selfcal import FINAL_CLEANING, Strategy
from skyfacet.science.deconvolution import Cleaning
from skyfacet.science.weighting import NATURAL, Weighting
from skyfacet.state.images import read_region
from skyfacet.workflows import deltas
from tests.support import measurement_sets
from tests.support.clusters import embedded_engine
from tests.support.inline import WHOLE
from tests.support.inline_runs import Finished, InlineService
from tests.support.random_skies import tracked_uvw

ACCURACY = 1e-6
IMAGE = ImageGeometry(64, math.radians(20 / 3600))
_CHANNELS, _DUMPS = 12, 12  # of a window, and of the track

Errors = dict[str, float]


class HardClean:
    """One seed's observation and settings. Any of the drawn fields may be changed before use.

    Attributes:
        frequencies: [window, channel], Hz.
        is_flagged: [window, channel].
        sources: Each is x and y in pixels from the middle, Jy and a spectral index.
        start: [y, x], the model that cleaning goes on from, if any. With a `form`, [term, y, x].
    """

    def __init__(self, seed: int) -> None:
        self.seed, dice = seed, np.random.default_rng([seed, 88])
        windows, self.antennas = dice.integers(1, 5), int(dice.integers(16, 24))
        gap = dice.uniform(0.1, 0.9) / windows
        width = gap * 10 ** dice.uniform(-2.3, -0.05)
        offsets = np.add.outer(gap * np.arange(windows), np.linspace(0, width, _CHANNELS))
        self.frequencies = 1e9 * (1 + offsets)
        self.is_flagged = np.zeros(offsets.shape, bool)
        for own in self.is_flagged:
            low, high = dice.integers(6, size=2) * (dice.random(2) < 0.4)
            own[:low] = own[_CHANNELS - high :] = True
        whole = dice.permutation(windows)[: dice.integers(windows)]
        self.is_flagged[whole] = True
        brightest = 10 ** dice.uniform(-2.2, 1)
        self.noise = 1e-3  # Jy/beam
        self.sources = [
            (*dice.uniform(-31, 31, 2), flux, dice.uniform(-1.5, 0.5))
            for flux in np.geomspace(brightest, brightest / 10, dice.integers(1, 6))
        ]
        if dice.random() < 0.35:
            place = dice.uniform(46, 200) * np.exp(2j * np.pi * dice.random())
            self.sources.append((place.real, place.imag, 10 ** dice.uniform(0, 3.5), -0.7))
        self.start = None
        if dice.random() < 0.45:
            self.start, count = np.zeros((IMAGE.size,) * 2, np.float32), dice.integers(1, 4)
            self.start[*dice.integers(IMAGE.size, size=(2, count))] = 10 ** dice.uniform(-1, 3.5)
        self.weighting = Weighting("briggs", 0) if dice.random() < 0.3 else NATURAL
        self.cleaning = partial(
            Cleaning,
            niter=int(dice.choice([300, 20000, 20000])),
            auto_threshold=float(dice.choice([1, 3])),
            auto_mask=[None, 5][dice.integers(2)],
            mgain=float(dice.choice([0.8, 0.8, 0.95])),
            spectral_terms=[None, None, None, 3, 5][dice.integers(5)],
        )
        pairs = np.transpose(np.triu_indices(self.antennas, 1))
        self.pairs, self.dumps = np.tile(pairs, (_DUMPS, 1)), np.arange(_DUMPS).repeat(len(pairs))
        seconds = (self.dumps - (_DUMPS - 1) / 2) * 2400.0
        places = dice.random(self.antennas) * np.exp(2j * np.pi * dice.random(self.antennas))
        uvw = tracked_uvw(np.diff(places[self.pairs])[:, 0], seconds, -0.5)
        longest = dice.uniform(0.12, 0.33) / IMAGE.pixel * SPEED_OF_LIGHT / self.frequencies.max()
        self.uvw, self.times = uvw * longest / np.hypot(*uvw.T[:2]).max(), 5.2e9 + seconds
        self.form = None
        if self.start is not None and dice.random() < 0.5:
            self.form = TaylorTerms(float(self.frequencies.mean()), 3)
            self.start = np.float32([1, -0.7, 0.6])[:, None, None] * self.start

    @property
    def weights(self) -> np.ndarray:
        return np.tile(np.float32(~self.is_flagged.ravel()), (len(self.uvw), 1))

    def hands(self, degrees: float = 0.0) -> np.ndarray:
        """Observe the two parallel hands, as [row, channel, hand], with such errors of phase."""
        dice, hertz = np.random.default_rng([self.seed, 89]), self.frequencies.ravel()
        sky = sum(
            self.fringe(x, y) * flux * (hertz / 1e9) ** index for x, y, flux, index in self.sources
        )
        phases = math.radians(degrees) * dice.normal(size=self.antennas)
        sky = sky * np.exp(1j * np.diff(phases[self.pairs]))
        noise = dice.normal(size=(*sky.shape, 4)).view(complex) * math.sqrt(2 * self.weights.sum())
        return (sky[..., None] + self.noise * noise).astype(np.complex64)

    def visibilities_of(self, terms: np.ndarray, form: TaylorTerms | None) -> np.ndarray:
        """Sum a [term, y, x] model directly, in double precision."""
        offsets = self.frequencies.ravel() / (form.reference if form else 1) - 1
        total, half = np.zeros(self.weights.shape, complex), IMAGE.size / 2
        for y, x in np.argwhere(terms.any(axis=0)):
            spectrum = np.polyval(terms[::-1, y, x].astype(float), offsets)
            total += spectrum * self.fringe(x - half, y - half)
        return total

    def error_of(self, residual: np.ndarray, left: np.ndarray, model: np.ndarray) -> float:
        """Hold an image against that of the samples that are `left`, as the promise does."""
        exact, of_model = self.image_of(left), self.image_of(model * np.isfinite(left))
        norms = np.linalg.norm, lambda each: np.abs(each).max()
        return max(norm(residual - exact) / max(norm(exact), norm(of_model)) for norm in norms)

    def image_of(self, values: np.ndarray) -> np.ndarray:
        weights, sizes = self.weights * np.isfinite(values), (IMAGE.size, IMAGE.pixel)
        block = self.uvw, self.frequencies.ravel(), np.nan_to_num(values), weights
        return reference.invert_blocks(
            reference.weighted([block], *sizes, self.weighting.scheme), *sizes
        )

    def fringe(self, x: float, y: float) -> np.ndarray:
        l, m = -x * IMAGE.pixel, y * IMAGE.pixel
        paths = self.uvw @ [l, m, math.sqrt(1 - l * l - m * m) - 1]
        return np.exp(2j * np.pi * np.outer(paths, self.frequencies.ravel() / SPEED_OF_LIGHT))

    def in_steps(self, exact_cycles: bool) -> tuple[Finished, float]:
        """Clean in this process, and return the run with the error of its residual."""
        data, windows, chunks = _stokes_i(self.hands()), list[Window](), list[Chunk]()
        for number, hertz in enumerate(self.frequencies):
            windows.append(
                Window(number, tuple(hertz.tolist()), tuple(np.gradient(hertz).tolist()))
            )
            own = slice(number * _CHANNELS, (number + 1) * _CHANNELS)
            rows = np.arange(len(data)) + number * len(data)
            sampling = Sampling(self.uvw, hertz, rows, 0, number, self.times, self.pairs)
            whole = Chunk(sampling, data[:, own].copy(), self.weights[:, own].copy())
            chunks += map(whole.take, group_rows(self.uvw, hertz))
        times, names = np.unique(self.times).tolist(), tuple(map(str, range(self.antennas)))
        contents = Contents(tuple(windows), (times[0], times[-1]), tuple(times), names)
        band = band_centre_and_width([each for window in windows for each in window.channels])
        service = InlineService(Pointing(1.0, -0.5, *band), contents, chunks)
        start = None if self.start is None else service.upload(IMAGE, self.start, self.form)
        with (
            patch.object(deltas, "MIN_VISIBILITIES", 0),
            patch("skyfacet.admission.workflows.clean.MIN_VISIBILITIES_PER_PIXEL", 0),
        ):
            run = service.clean(
                image=IMAGE,
                weighting=self.weighting,
                cleaning=self.cleaning(exact_cycles=exact_cycles),
                continue_from=start,
            )
        steps = {each.name: each.result for each in run.history.outcomes}
        model = steps[run.agenda.aliases["model"]].image(service.store)
        terms = [read_region(service.store, model.plane(e), *WHOLE) for e in model.term_planes]
        sky = self.visibilities_of(np.array(terms), model.terms)
        residual = service.pixels(steps[run.agenda.aliases["residual"]])
        return run, self.error_of(residual, data - sky, sky)

    def on_service(self, client: Client, folder: Path, calibrates: bool, **ingest: Any) -> Errors:
        """Ingest a set, and return the errors of a run's residual, predict and exported data."""
        name, hands = f"{self.seed}-{calibrates}", self.hands(degrees=10.0 * calibrates)
        path = self._write(folder / f"{name}.ms", hands)
        client.ingest(open_files([path], **ingest), name)
        if calibrates:
            settings = {"strategy": Strategy(outliers=0), "cleaning": FINAL_CLEANING}
            run = client.selfcal(name, IMAGE, **settings).id
        else:
            given = self.start, IMAGE.pixel, self.form and self.form.reference
            start = None if self.start is None else Model.from_array(*given)
            settings = {"weighting": self.weighting, "cleaning": self.cleaning()}
            run = client.invert(name, IMAGE, continue_from=start, **settings).id
        client.wait(run)
        form, residual = client.manifest(run, "model").image.terms, client.image(run, "residual")
        products = [f"model:{1 + each}" for each in range(form.count)] if form else ["model"]
        sky = self.visibilities_of(np.array([client.image(run, each) for each in products]), form)

        predicted = client.wait(client.predict(name, run).id).id
        client.export_to_ms(predicted, path)
        client.export_corrected(run, path, "LEFT", residual=True)
        data, is_used = _stokes_i(hands), self.weights > 0
        if calibrates:
            self.weighting = NATURAL
            client.export_corrected(run, path)
            data = self._read(path, "CORRECTED_DATA")
        found = self._read(path, "MODEL_DATA")
        return {
            "residual": self.error_of(residual, data - sky, sky),
            "export": self.error_of(residual, self._read(path, "LEFT"), sky),
            "predict": reference.error(found, sky),
            "predict where unflagged": reference.error(found[is_used], sky[is_used]),
        }

    def _write(self, path: Path, hands: np.ndarray) -> Path:
        windows, rows = len(self.frequencies), len(self.uvw)
        setups = [measurement_sets.Setup(each, "XX YY") for each in self.frequencies]
        measurement_sets.build(path, setups, rows=0, blemished=False)
        cells = np.concatenate(np.split(hands, windows, axis=1))
        columns = {
            "DATA": cells,
            "FLAG": self.is_flagged.repeat(rows, axis=0)[..., None].repeat(2, axis=2),
            "WEIGHT": np.ones((len(cells), 2), np.float32),
            "UVW": np.tile(self.uvw, (windows, 1)),
            "TIME": np.tile(self.times, windows),
            "ANTENNA1": np.tile(self.pairs[:, 0], windows),
            "ANTENNA2": np.tile(self.pairs[:, 1], windows),
            "DATA_DESC_ID": np.arange(windows).repeat(rows),
        }
        with measurement_sets.edit(path) as main:
            main.addrows(len(cells))
            for column, values in columns.items():
                main.putcol(column, values)
        with measurement_sets.edit(path, "ANTENNA") as antennas:
            antennas.addrows(self.antennas - antennas.nrows())
            antennas.putcol("NAME", [f"A{each}" for each in range(self.antennas)])
        return path

    def _read(self, path: Path, column: str) -> np.ndarray:
        with measurement_sets.edit(path) as main:
            values = main.getcol(column).astype(complex).mean(axis=2)
        return np.hstack(np.split(values, len(self.frequencies)))


def _stokes_i(hands: np.ndarray) -> np.ndarray:
    return np.asarray((hands[..., 0] + hands[..., 1]) / np.float32(2))


def _trials(way: str, seeds: range) -> Iterator[tuple[int, Errors, str]]:
    with ExitStack() as stack:
        if way == "service":
            home = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            client = stack.enter_context(Client(home=stack.enter_context(embedded_engine(home))))
        for seed in seeds:
            if way == "service":
                with tempfile.TemporaryDirectory() as folder:
                    calibrates = seed % 4 == 0
                    errors = HardClean(seed).on_service(client, Path(folder), calibrates)
                yield seed, errors, "selfcal" * calibrates
                continue
            runs = {exact: HardClean(seed).in_steps(exact) for exact in (False, True)}
            names = {e.name for run, _ in runs.values() for e in run.history.outcomes}
            kinds = {type(e.operation).__name__ for e in runs[False][0].history.outcomes}
            notes = (names & {"residual-exact", "coarse-dirty"}) | (kinds & {"Delta"})
            notes |= {each.code for run, _ in runs.values() for each in run.history.warnings}
            yield seed, {"deltas": runs[False][1], "reads": runs[True][1]}, " ".join(sorted(notes))


if __name__ == "__main__":
    first, count = map(int, sys.argv[2:])
    for seed, errors, notes in _trials(sys.argv[1], range(first, first + count)):
        verdict = "ok" if all(each <= ACCURACY for each in errors.values()) else "MISS"
        print(seed, verdict, *(f"{k} {v:.1e}" for k, v in errors.items()), notes, flush=True)
