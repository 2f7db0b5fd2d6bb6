"""The verdict counts the selected samples, as their gains leave them."""

from dataclasses import dataclass, replace
from unittest.mock import Mock

import numpy as np
import pytest

from skyfacet.client import Calibration, Selection
from skyfacet.reporting.quality import quality_of
from skyfacet.science.calibration.selfcal import FINAL_CLEANING
from skyfacet.state.records import Step
from tests.support.jobs import cluster_for_commands
from tests.support.nights import Night
from tests.support.random_skies import NOISE
from tests.test_deep_fields import AMPLITUDES, IMAGE, SMALL, done, true_sky


@dataclass(frozen=True)
class Damaged(Night):
    alive: int = SMALL.antennas  # the others see only noise
    bound: float = 0.0  # on the noise as an ingest would state it, in units of the true variance

    def _gains(self, dice):
        return super()._gains(dice) * (np.arange(self.antennas) < self.alive)

    def observe(self):
        pointing, contents, whole = super().observe()
        most = self.bound * NOISE**2 * whole.visibilities.size
        return pointing, replace(contents, noise=(most / 2, most) if most else None), whole


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with cluster_for_commands(tmp_path_factory.mktemp("counts")) as (_, client):
        Damaged.of(replace(SMALL, degrees=0, amplitude=0, missing=0.1), 1)[0].send(client, "sound")
        yield client


def judged(client, names, **asked):
    asked = {"cleaning": FINAL_CLEANING, "continue_from": true_sky()} | asked
    return client.wait(client.invert(names, IMAGE, **asked).id).quality


@pytest.mark.parametrize(
    "selection", [Selection(line_channels="*:1~6"), Selection(dumps=(2, 4))], ids=["lines", "times"]
)
def test_what_is_not_selected_is_not_flagged(client, selection):
    weights = Damaged.of(replace(SMALL, missing=0.1), 1)[0].observe()[2].weights
    own = weights.reshape(SMALL.dumps, -1)[slice(*selection.dumps or (None,))]
    assert judged(client, "sound", selection=selection).flagged == pytest.approx(1 - own.mean())


def test_a_few_channels_beside_a_wide_line_give_the_thermal_noise(client):
    replace(Damaged.of(SMALL, 1)[0], channels=32, degrees=0, amplitude=0).send(client, "wide")
    found = judged(client, "wide", selection=Selection(line_channels="*:3~28"))
    assert found.thermal_noise == pytest.approx(NOISE * (32 / 6) ** 0.5, rel=0.1)


@pytest.mark.parametrize("is_nightly", [False, True])
def test_samples_that_another_runs_gains_flag_are_counted(client, is_nightly):
    replace(Damaged.of(SMALL, 2)[1], alive=6).send(client, name := f"dead-{is_nightly}")
    gains = done(client, client.solve(name, true_sky(), AMPLITUDES))
    found = judged(client, name, gains=[gains] if is_nightly else gains)
    assert found.flagged == pytest.approx(1 - 6 * 5 / (16 * 15), abs=0.01)
    assert found.verdict == "poor"


def test_only_the_last_read_says_what_is_flagged():
    """An earlier one may have had gains that flagged more, and were given up."""
    earlier, last = (
        Step(name, "image", None, None, {}, statistics=figures)
        for name, figures in [("first", {"flagged_samples_fraction": 0.6}), ("second", {})]
    )
    restored = Step("image", "restored", None, None, {}, statistics={"sources": 1})
    run = Mock(state="complete", step=restored, accepted_steps=[earlier, last, restored])
    run.configure_mock(id="r", warnings=[], agenda=Mock(planes=None, aliases={}))
    assert quality_of(run).flagged == 0


def test_each_nights_phases_leave_the_ingests_bounds_on_the_noise(client):
    """The bounds are half the scatter, as if the rest of that were errors of calibration."""
    names, nights = ["one", "two"], Damaged.of(replace(SMALL, amplitude=0), 4)[2:]
    for name, night in zip(names, nights, strict=True):
        replace(night, bound=0.25).send(client, name)
    gains = [done(client, client.solve(each, true_sky(), Calibration())) for each in names]
    found = judged(client, names, gains=gains)
    assert found.thermal_noise == pytest.approx(NOISE / 2 / 2**0.5, rel=0.01)
