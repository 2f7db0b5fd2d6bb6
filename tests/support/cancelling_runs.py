"""Random runs that partly cancel, carried out by a cluster and held against the truth."""

import re
from collections.abc import Callable
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.random import Generator

from skyfacet import reference
from skyfacet.client import Client, RunOptions
from skyfacet.client.models import Model
from skyfacet.data.directions import PhaseShift
from skyfacet.data.selection import Selection
from skyfacet.science.weighting import NATURAL, Weighting
from tests.support.cancelling import CENTRE, push
from tests.support.cancelling_cases import Data, Sky, between, data_of, sky_of, true_image
from tests.support.cancelling_changes import any_gains, any_shift, any_weighting, imaging_weights
from tests.support.samples import Samples, band, noise

ACCURACY = 1e-6
LEAST_HELD = 1e-5
"""The share of its input below which a result may miss, provided that its run says so."""


class Outcome(NamedTuple):
    seed: int
    kind: str
    shape: str
    error: float
    left: float  # the result's largest value, as a share of its input
    warned: bool
    repeated: bool
    changes: tuple[str, ...]

    @property
    def is_miss(self) -> bool:
        return not (self.error <= ACCURACY or (self.left < LEAST_HELD and self.warned))  # or NaN


class Case:
    """One seed's observation and run."""

    def __init__(self, client: Client, seed: int, changes: tuple[str, ...]) -> None:
        self.client, self.seed, self.name = client, seed, f"case-{seed}"
        self.dice: Generator = np.random.default_rng(seed)
        self.options = RunOptions(facets=self.dice.choice([None, None, 4, 9]))
        self.changes, self.extra = changes, np.random.default_rng([seed, 1])
        self.run: str | None = None
        self.solve: str | None = None

    def ingest(self, data: Data) -> None:
        chunks = min(int(between(self.dice, 1, 120)), len(data.values))
        push(self.client, self.name, data.samples, data.values, data.weights, chunks)

    def outcome(self, kind: str, shape: str, errors: list[tuple[float, float]]) -> Outcome:
        """Report the worst of the run's results, each given as its error and the share left."""
        status = self.client.status(self.run)
        warned = any(re.search("(error may be|wrong by) .e[-+]", each) for each in status.warnings)
        repeated = any(re.match("coarse-|finer-|planes-2", each.name) for each in status.steps)
        found = (
            Outcome(self.seed, kind, shape, *e, warned, repeated, self.changes) for e in errors
        )
        return max(found, key=lambda each: (each.is_miss, each.left >= LEAST_HELD, each.error))

    def image(
        self, kind: str, data: Data, sky: Sky | None = None, planes: int = 1, cube: bool = False
    ) -> Outcome:
        """Image the data, less any model. Each plane is judged, and so is their mean."""
        samples, image = data.samples, data.samples.image
        weighting = Weighting("uniform") if self.dice.random() < 0.25 else NATURAL
        settings, stored, factors = self._changes(samples)
        weighting = settings.setdefault("weighting", weighting)
        bands, errors = np.split(np.arange(len(samples.frequencies)), planes), []
        placed = samples  # a sample on the edge of a cell may be rounded to either side
        if "selection" in settings:
            placed = replace(
                samples, uvw=PhaseShift(CENTRE, settings["selection"].centre).uvw(stored.uvw)
            )
        weights = imaging_weights(weighting, placed, data.weights, bands)
        values = data.values / factors
        if "weights" in self.changes and not sky and self.extra.random() < 0.7:
            values *= data.weights / np.where(weights, weights, 1)
        values = values.astype(np.complex64)
        self.ingest(replace(data, samples=stored, values=values))
        data = replace(data, values=values * factors)
        settings |= {"subtract": sky and _model_of(sky)}
        settings |= {
            "channels_out": planes,
            "cube": cube or (planes > 1 and self.dice.random() < 0.4),
        }
        self.run = self.client.invert(self.name, image, self.options, **settings).id
        self.client.wait(self.run)
        model = sky.visibilities() if sky else np.zeros(samples.shape)
        products = {f"{number:04}-image": own for number, own in enumerate(bands) if planes > 1}
        if not settings["cube"]:  # which has no mean
            products["MFS-image" if planes > 1 else "image"] = slice(None)
        for product, own in products.items():
            part, used = replace(samples, frequencies=samples.frequencies[own]), weights[:, own]
            true = true_image(part, (data.values - model)[:, own], used)
            scales = [true, true_image(part, model[:, own], used)] if sky else [true]
            given = np.average(np.abs(data.values[:, own]), weights=used) + (sky.flux if sky else 0)
            errors.append(_judged(self.client.image(self.run, product), scales, given))
        return self.outcome(kind, data.shape, errors)

    def spectra(self, kind: str, data: Data, sky: Sky | None = None) -> Outcome:
        """Make the dynamic spectrum of the data, less any model, at the middle of their image."""
        settings, stored, factors = self._changes(data.samples)
        settings.pop("weighting", None)
        values, weights = (data.values / factors).astype(np.complex64), data.weights.astype(float)
        self.ingest(replace(data, samples=stored, values=values))
        place = settings["selection"].centre if "selection" in settings else CENTRE
        settings["subtract"] = sky and _model_of(sky)
        self.run = self.client.dynspec(self.name, [place], self.options, **settings).id
        self.client.wait(self.run)
        model, values = sky.visibilities() if sky else np.zeros(values.shape), values * factors
        scales = [np.average(each.real, 0, weights) for each in (values - model, model)]
        given = np.average(np.abs(values), weights=weights) + (sky.flux if sky else 0)
        found = self.client.dynamic_spectra(self.run).ravel()
        return self.outcome(kind, data.shape, [_judged(found, scales, given)])

    def _changes(self, samples: Samples) -> tuple[dict, Samples, np.ndarray]:
        """Return the settings of its `changes`, the samples to store, and their factors."""
        settings, stored, factors = {}, samples, np.ones(samples.shape, complex)
        if "weights" in self.changes:
            settings["weighting"] = any_weighting(self.extra, samples)
        if "shift" in self.changes:
            centre, stored, factors = any_shift(self.extra, samples)
            settings["selection"] = Selection(centre=centre)
        if {"gains", "chain"} & set(self.changes):
            how = f"{self.name}-calibrator", self.extra, samples, "chain" in self.changes
            self.solve, corrections = any_gains(self.client, *how)
            settings["gains"], factors = self.solve, factors * corrections
        return settings, stored, factors


def _judged(found: np.ndarray, scales: list[np.ndarray], given: float) -> tuple[float, float]:
    """Return a result's error, and the share of its input that is left.

    The first of the `scales` is the true result. A residual is within 1e-6 of that or of its
    model's own, which is the second.
    """
    misses, peak = found - scales[0], max(np.abs(each).max() for each in scales)
    if not peak:
        return float(misses.any()), 0.0
    in_norm = np.linalg.norm(misses) / max(map(np.linalg.norm, scales))
    return float(max(in_norm, np.abs(misses).max() / peak)), float(peak / given)


def _model_of(sky: Sky) -> Model:
    pixel = sky.samples.image.pixel
    if len(sky.terms) > 1:
        return Model.from_array(sky.terms, pixel, sky.hertz)
    return Model.from_array(sky.terms[0], pixel)


def _observed(dice: Generator, sky: Sky) -> Data:
    """Return no data, or the model's own with some noise. Weights may favour its faintest rows."""
    true = sky.visibilities()
    scatter = noise(*true.shape, seed=dice.integers(2**32)) * np.abs(true).mean()
    values = (true + between(dice, 1e-4, 3) * scatter) * (dice.random() < 0.5)
    weights, lengths = dice.uniform(0.5, 1.5, true.shape), np.hypot(*sky.samples.uvw.T[:2])
    order = np.argsort([lengths, -lengths, np.abs(true).max(axis=1)][dice.integers(3)])
    if dice.random() < 0.5:
        weights[order[int(between(dice, 1, len(order) + 1)) :]] *= dice.choice([0, 1e-6])
    return Data(sky.samples, values.astype(np.complex64), weights.astype(np.float32), sky.shape)


def predict(case: Case) -> Outcome:
    sky = sky_of(case.dice)
    true = sky.visibilities()
    is_shifted = "shift" in case.changes
    centre, stored, factors = (
        any_shift(case.extra, sky.samples) if is_shifted else (None, sky.samples, 1)
    )
    case.ingest(Data(stored, np.zeros(true.shape), np.ones(true.shape), sky.shape))
    case.run = case.client.predict(case.name, _model_of(sky), case.options, centre=centre).id
    case.client.wait(case.run)
    found = np.full(true.shape, np.nan, complex)
    for chunk in case.client.visibilities(case.run):
        found[chunk.sampling.rows] = chunk.visibilities
    left = float(np.abs(true).max() / sky.flux)
    return case.outcome("predict", sky.shape, [(reference.error(found * factors, true), left)])


def invert(case: Case) -> Outcome:
    return case.image("invert", data_of(case.dice))


def residual(case: Case) -> Outcome:
    sky = sky_of(case.dice, largest=260)
    return case.image("residual", _observed(case.dice, sky), sky)


def planes(case: Case) -> Outcome:
    dice, count = case.dice, int(case.dice.choice([2, 6]))
    frequencies = band(count * int(dice.choice([1, 3, 20])), between(dice, 1e-4, 0.3))
    if dice.random() < 0.5:
        return case.image("planes", data_of(dice, frequencies), None, count)
    sky = sky_of(dice, 130, frequencies)
    return case.image("planes-residual", _observed(dice, sky), sky, count)


def spectra(case: Case) -> Outcome:
    if case.dice.random() < 0.5:
        return case.spectra("spectra", data_of(case.dice))
    sky = sky_of(case.dice, largest=260)
    return case.spectra("spectra-residual", _observed(case.dice, sky), sky)


KINDS: list[Callable[[Case], Outcome]] = [predict, invert, residual, planes]


def changes_of(seed: int) -> tuple[str, ...]:
    """Draw what a run is to do to its samples. A predict can only shift them."""
    dice = np.random.default_rng([seed, 2])
    choices = ["", "shift"], ["", "weights"], ["", "", "gains", "chain"]
    is_predict = KINDS[seed % len(KINDS)] is predict
    return tuple(filter(None, (str(dice.choice(e)) for e in choices[: 1 if is_predict else 3])))


def run_case(
    client: Client,
    seed: int,
    changes: tuple[str, ...] = (),
    kind: Callable[[Case], Outcome] | None = None,
) -> Outcome:
    """Carry out this seed's case, of its own kind or of another, and delete what it has stored."""
    case = Case(client, seed, changes)
    try:
        outcome = (kind or KINDS[seed % len(KINDS)])(case)
    except Exception as error:
        error.add_note(f"The seed was {seed}.")
        raise
    client.delete_run(case.run)
    client.delete_observation(client.observation(case.name))
    if case.solve:
        client.delete_run(case.solve)
        client.delete_observation(client.observation(f"{case.name}-calibrator"))
    return outcome
