"""Every kind of run, given by its id to each of these users: right by a direct sum, or refused.

The table does not yet have `--mask`, `--from`, mosaics or exported files.
"""

import shutil
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import get_args

import numpy as np
import pytest

from skyfacet.client import Client
from skyfacet.client.models import Model
from skyfacet.errors import BadInputError, ConflictError, NotFoundError
from skyfacet.formats.ms import write_simulation
from skyfacet.science.calibration.selfcal import Strategy
from skyfacet.science.deconvolution import Cleaning
from skyfacet.simulate import Simulation
from skyfacet.state.records import RunKind
from tests.support.clusters import local_cluster
from tests.support.wsclean import column

SIZES = {"antennas": 12, "channels": 4, "dumps": 6, "size": 64, "extended": 0, "flagged": 0}
SIMULATION = Simulation("standin", 3, **SIZES, noise=0.05, gain_phase=10)
IMAGE, CENTRE = SIMULATION.image, SIMULATION.pointing.direction
SKY = SIMULATION.model(slice(0, IMAGE.size), slice(0, IMAGE.size))
BRIGHT = np.where(SKY.max() / 2 < SKY, SKY, 0)
CLEANING = Cleaning(niter=30, nmiter=1)
LIGHT = 299_792_458.0


def given(pixels):
    return Model.from_array(pixels, IMAGE.pixel)


def invert(client, **asked):
    return client.invert("obs", IMAGE, **asked)


def solved(client):
    return client.wait(client.solve("obs", given(SKY)).id).id


@dataclass(frozen=True)
class Kind:
    """How to submit a run, and which users must take it. All the others must refuse it."""

    submit: object
    users: str
    given: np.ndarray | None = None  # what it takes from its data, beside any model of its own
    product: str | None = None  # that stands for it as a model


KINDS = {
    "dirty": Kind(invert, "predict subtract continue_from solve", product="image"),
    "subtracted": Kind(
        lambda c: invert(c, subtract=given(BRIGHT)),
        "predict subtract continue_from solve residual",
        BRIGHT,
        "image",
    ),
    "cleaned": Kind(
        lambda c: invert(c, cleaning=CLEANING),
        "predict subtract continue_from solve residual",
        product="model",
    ),
    "continued": Kind(
        lambda c: invert(c, cleaning=CLEANING, continue_from=given(BRIGHT)),
        "predict subtract continue_from solve residual",
        product="model",
    ),
    "subtracted and cleaned": Kind(
        lambda c: invert(c, cleaning=CLEANING, subtract=given(BRIGHT), gains=solved(c)),
        "predict subtract continue_from solve residual corrected",
        BRIGHT,
        "model",
    ),
    "cube": Kind(
        lambda c: invert(c, channels_out=2, cube=True, subtract=given(BRIGHT)), "residual", BRIGHT
    ),
    "cleaned cube": Kind(
        lambda c: invert(c, channels_out=2, cleaning=CLEANING, gains=solved(c)), "corrected"
    ),
    "fitted cube": Kind(
        lambda c: invert(c, channels_out=4, fit_order=0, subtract=given(BRIGHT)), ""
    ),
    "predict": Kind(lambda c: c.predict("obs", given(SKY)), "model_column", SKY),
    "solve": Kind(lambda c: c.solve("obs", given(SKY)), "gains corrected residual", SKY),
    "selfcal": Kind(
        lambda c: c.selfcal(
            "obs", IMAGE, model=given(SKY), strategy=Strategy(directions=0, outside=False)
        ),
        "predict subtract continue_from solve gains corrected residual",
        product="model",
    ),
    "dynspec": Kind(lambda c: c.dynspec("obs", [CENTRE], subtract=given(SKY)), "residual", SKY),
    "regroup": Kind(lambda c: c.regroup("obs", "copy"), ""),
    "mosaic": Kind(
        lambda c: c.mosaic(c.wait(invert(c, psf=True).id).id, primary_beam="airy:13.5m"), ""
    ),
}


@dataclass
class Case:
    """One complete run, and what its users should give, from the set's own columns."""

    client: Client
    path: Path
    kind: Kind
    run: str

    @cached_property
    def fringes(self):
        """As [row, channel, y, x]."""
        offsets = (np.arange(IMAGE.size) - IMAGE.size // 2) * IMAGE.pixel
        l, m = np.meshgrid(-offsets, offsets)
        paths = np.tensordot(column(self.path, "UVW"), [l, m, np.sqrt(1 - l * l - m * m) - 1], 1)
        return np.exp(2j * np.pi * paths[:, None] * SIMULATION.frequencies[:, None, None] / LIGHT)

    @property
    def data(self):
        return stokes_i(self.path, "DATA")

    def of_pixels(self, pixels):
        return 0 if pixels is None else np.tensordot(self.fringes, pixels, 2)

    def of_product(self, product):
        if not (terms := self.client.manifest(self.run, product).image.terms):
            return self.of_pixels(self.client.image(self.run, product))
        ratios = SIMULATION.frequencies / terms.reference - 1
        images = (self.client.image(self.run, f"{product}:{k + 1}") for k in range(terms.count))
        return sum(self.of_pixels(each) * ratios**k for k, each in enumerate(images))

    @property
    def corrected_data(self):
        if not (run := self.client.status(self.run).description.gains):
            return self.data
        gains = self.client.gain_table(run).evaluate(
            column(self.path, "TIME"), SIMULATION.frequencies
        )
        rows = np.arange(len(gains))
        first, second = (gains[rows, :, column(self.path, f"ANTENNA{end}")] for end in (1, 2))
        return self.data / (first * second.conj())

    def image_of(self, visibilities):
        weights = np.broadcast_to(column(self.path, "WEIGHT")[:, :1], visibilities.shape)
        return np.tensordot((weights * visibilities).conj(), self.fringes, 2).real / weights.sum()

    def result(self, status):
        return self.client.wait(status.id).id

    def exported(self, **choices):
        plain = {"flag_outliers": False, "peel": False}
        self.client.export_corrected(self.run, self.path, "OUT", **plain, **choices)
        return stokes_i(self.path, "OUT")


def stokes_i(path, name):
    return column(path, name)[..., [0, -1]].mean(axis=-1)


def model_column(case):
    case.client.export_to_ms(case.run, case.path)
    return stokes_i(case.path, "MODEL_DATA"), case.of_pixels(case.kind.given)


def corrected(case):
    return case.exported(), case.corrected_data


def residual(case):
    found = case.exported(residual=True)
    own = case.of_product("model") if case.kind.product == "model" else 0
    return found, case.corrected_data - case.of_pixels(case.kind.given) - own


def predict(case):
    found = np.zeros_like(case.data)
    for chunk in case.client.visibilities(case.result(case.client.predict("obs", case.run))):
        found[chunk.sampling.rows] = chunk.visibilities
    return found, case.of_product(case.kind.product)


def subtract(case):
    found = case.client.image(case.result(invert(case.client, subtract=case.run)))
    return found, case.image_of(case.data - case.of_product(case.kind.product))


def gains(case):
    found = case.client.image(case.result(invert(case.client, gains=case.run)))
    return found, case.image_of(case.corrected_data)


def continue_from(case):
    """The run's first image is of the data less the model that it was given."""
    run = case.result(invert(case.client, continue_from=case.run, cleaning=Cleaning(niter=1)))
    wanted = case.image_of(case.data - case.of_product(case.kind.product))
    return case.client.image(run, "dirty"), wanted


def solve(case):
    run = case.result(case.client.solve("obs", case.run, residual=True))
    return case.client.image(run), case.image_of(case.data - case.of_product(case.kind.product))


USERS = model_column, corrected, residual, predict, subtract, continue_from, solve, gains


@pytest.fixture(scope="module")
def place(tmp_path_factory):
    folder = tmp_path_factory.mktemp("every-use")
    write_simulation(SIMULATION, folder / "obs.ms")
    with local_cluster(folder / "home", nodes=1), Client(home=folder / "home") as client:
        client.ingest(folder / "obs.ms", "obs")
        yield client, folder / "obs.ms"


@pytest.mark.parametrize("name", KINDS)
def test_each_user_takes_a_run_rightly_or_refuses_it(place, tmp_path, name):
    (client, original), kind = place, KINDS[name]
    path = shutil.copytree(original, tmp_path / "obs.ms")
    case, outcomes = Case(client, path, kind, client.wait(kind.submit(client).id).id), {}
    for user in USERS:
        try:
            found, wanted = user(case)
        except (BadInputError, ConflictError, NotFoundError) as refusal:
            assert "\n" not in str(refusal) and ": " in str(refusal), user.__name__
        else:
            scale = max(np.abs(wanted).max(), SKY.sum())
            outcomes[user.__name__] = np.abs(found - wanted).max() < 1e-5 * scale
    assert outcomes == dict.fromkeys(kind.users.split(), True)


def test_the_table_has_every_kind_of_run():
    assert set(get_args(RunKind)) - {"invert"} <= set(KINDS)
