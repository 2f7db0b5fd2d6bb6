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
from skyfacet.science.weighting import NATURAL, Weighting
from tests.support.cancelling import push
from tests.support.cancelling_cases import Data, Sky, between, data_of, sky_of, true_image
from tests.support.samples import band, noise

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

    @property
    def is_miss(self) -> bool:
        return self.error > ACCURACY and (self.left >= LEAST_HELD or not self.warned)


class _Case:
    """One seed's observation and run."""

    def __init__(self, client: Client, seed: int) -> None:
        self.client, self.seed, self.name = client, seed, f"case-{seed}"
        self.dice: Generator = np.random.default_rng(seed)
        self.options = RunOptions(facets=self.dice.choice([None, None, 4, 9]))
        self.run: str | None = None

    def ingest(self, data: Data) -> None:
        chunks = min(int(between(self.dice, 1, 120)), len(data.values))
        push(self.client, self.name, data.samples, data.values, data.weights, chunks)

    def outcome(self, kind: str, shape: str, errors: list[tuple[float, float]]) -> Outcome:
        """Report the worst of the run's results, each given as its error and the share left."""
        status = self.client.status(self.run)
        warned = any(re.search("(error may be|wrong by) .e[-+]", each) for each in status.warnings)
        repeated = any(each.name.startswith(("coarse-", "finer-")) for each in status.steps)
        found = (Outcome(self.seed, kind, shape, *each, warned, repeated) for each in errors)
        return max(found, key=lambda each: (each.is_miss, each.left >= LEAST_HELD, each.error))

    def image(self, kind: str, data: Data, sky: Sky | None = None, planes: int = 1) -> Outcome:
        """Image the data, less any model. Each plane is judged, and so is their mean."""
        samples, image = data.samples, data.samples.image
        weighting = Weighting("uniform") if self.dice.random() < 0.25 else NATURAL
        self.ingest(data)
        settings = {"weighting": weighting, "subtract": sky and _model_of(sky)}
        settings |= {"channels_out": planes, "cube": planes > 1 and self.dice.random() < 0.4}
        self.run = self.client.invert(self.name, image, self.options, **settings).id
        self.client.wait(self.run)
        model = sky.visibilities() if sky else np.zeros(samples.shape)
        weights, errors = data.weights.astype(float), []
        bands = np.split(np.arange(len(samples.frequencies)), planes)
        for own in bands if weighting.needs_density else ():
            block = samples.uvw, samples.frequencies[own], data.values[:, own], weights[:, own]
            [(*_, weights[:, own])] = reference.weighted(
                [block], image.size, image.pixel, "uniform"
            )
        products = {f"{number:04}-image": own for number, own in enumerate(bands) if planes > 1}
        if not settings["cube"]:  # which has no mean
            products["MFS-image" if planes > 1 else "image"] = slice(None)
        for product, own in products.items():
            part, used = replace(samples, frequencies=samples.frequencies[own]), weights[:, own]
            true = true_image(part, (data.values - model)[:, own], used)
            # A residual is within 1e-6 of itself or of its model's dirty image.
            scales = [true, true_image(part, model[:, own], used)] if sky else [true]
            misses = self.client.image(self.run, product) - true
            peak = max(np.abs(each).max() for each in scales)
            in_norm = np.linalg.norm(misses) / max(map(np.linalg.norm, scales))
            given = np.average(np.abs(data.values[:, own]), weights=used) + (sky.flux if sky else 0)
            errors.append((float(max(in_norm, np.abs(misses).max() / peak)), float(peak / given)))
        return self.outcome(kind + "-uniform" * weighting.needs_density, data.shape, errors)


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


def predict(case: _Case) -> Outcome:
    sky = sky_of(case.dice)
    true = sky.visibilities()
    case.ingest(Data(sky.samples, np.zeros(true.shape), np.ones(true.shape), sky.shape))
    case.run = case.client.predict(case.name, _model_of(sky), case.options).id
    case.client.wait(case.run)
    found = np.full(true.shape, np.nan, complex)
    for chunk in case.client.visibilities(case.run):
        found[chunk.sampling.rows] = chunk.visibilities
    left = float(np.abs(true).max() / sky.flux)
    return case.outcome("predict", sky.shape, [(reference.error(found, true), left)])


def invert(case: _Case) -> Outcome:
    return case.image("invert", data_of(case.dice))


def residual(case: _Case) -> Outcome:
    sky = sky_of(case.dice, largest=260)
    return case.image("residual", _observed(case.dice, sky), sky)


def planes(case: _Case) -> Outcome:
    dice, count = case.dice, int(case.dice.choice([2, 6]))
    frequencies = band(count * int(dice.choice([1, 3, 20])), between(dice, 1e-4, 0.3))
    if dice.random() < 0.5:
        return case.image("planes", data_of(dice, frequencies), None, count)
    sky = sky_of(dice, 130, frequencies)
    return case.image("planes-residual", _observed(dice, sky), sky, count)


KINDS: list[Callable[[_Case], Outcome]] = [predict, invert, residual, planes]


def run_case(client: Client, seed: int) -> Outcome:
    """Carry out the case of this seed, and delete what it has stored."""
    case = _Case(client, seed)
    try:
        outcome = KINDS[seed % len(KINDS)](case)
    except Exception as error:
        error.add_note(f"The seed was {seed}.")
        raise
    client.delete_run(case.run)
    client.delete_observation(client.observation(case.name))
    return outcome
