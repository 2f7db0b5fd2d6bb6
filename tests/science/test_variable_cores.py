"""Self-calibration of sources that change amid other emission, and of steady ones like them."""

import math
from dataclasses import dataclass, replace

import numpy as np
import pytest

from tests.support.changing_skies import Change, ChangingCase
from tests.support.random_skies import Source


def core_in_a_halo(swing: float) -> ChangingCase:
    faint = Source(-33, 40, 0.1), Source(12, 47, 0.08), Source(3, -50, 0.05)
    change = Change(0, "time", tuple(swing * np.sin(np.linspace(0, 8, 12))))
    sky = Source(27.8, 6.6, 3), Source(27.7, 6.6, 6, 20), *faint
    return ChangingCase(1, sky, antennas=32, dumps=12, degrees=15, amplitude=0.05, change=change)


def test_the_core_of_a_halo_keeps_its_changes():
    case = core_in_a_halo(0.3)
    run = case.selfcal()
    assert run.has_gains and case.share_kept(run) == pytest.approx(1, abs=0.04)


def jet(core: Source, step: complex, knots: list[tuple[float, float]]) -> tuple[Source, ...]:
    """Return a core, and knots of these fluxes and widths that lie a `step` of pixels apart."""
    places = (complex(core.x, core.y) + step * n for n in range(1, len(knots) + 1))
    return core, *(Source(at.real, at.imag, *own) for at, own in zip(places, knots, strict=True))


def test_the_light_curve_of_a_core_leaves_its_jet_steady():
    knots = [(1.23, 3.7), (1.0, 4.4), (1.25, 2.1), (0.41, 2.8), (0.95, 5.5)]
    sky = jet(Source(-20.78, 2.93, 2.7), -2.33 + 4.39j, knots)
    sky += Source(20.5, -44.7, 0.1), Source(36.4, -5.1, 0.06), Source(32.5, 37.7, 0.03)
    ramp = Change(0, "time", tuple(np.linspace(-0.5, 0.5, 12)))
    faults = {"degrees": 15, "amplitude": 0.05, "steady": 0.5}
    case = ChangingCase(1, sky, "Y", 36, 12, hours=7.73, change=ramp, **faults)
    run = case.selfcal()
    assert case.share_kept(run) > 0.85 and case.noise_and_flux(run)[0] < 2.5  # not 0.77 at 3.9


@dataclass(frozen=True)
class UnderAnIonosphere(ChangingCase):
    """Each antenna's phase also changes by 2 degrees across the image, anew in each dump."""

    def _visibilities(self, source: Source, *sampling: np.ndarray) -> np.ndarray:
        dice = np.random.default_rng([self.seed, 4])
        waves = dice.normal(size=(6, self.dumps, self.antennas, 2)) / 80
        starts = dice.uniform(0, math.tau, waves.shape[:-1])
        phases = (np.cos(waves @ source[:2] + starts) - np.cos(starts)).sum(axis=0)
        first, second = phases[self._dumps, np.tile(np.triu_indices(self.antennas, 1), self.dumps)]
        errors = np.exp(1j * math.radians(2) / math.sqrt(3) * (first - second))
        return super()._visibilities(source, *sampling) * errors[:, None]


def test_an_artefact_beside_a_steady_jet_gets_no_gains():
    knots = [(0.735, 0.7), (0.821, 1.4), (0.713, 4.1), (1.19, 4.8), (0.983, 5.5)]
    sky = jet(Source(4.072, 9.559, 2.423), -4.047 + 2.319j, knots)
    sky += Source(-46.89, -7.96, 0.5), Source(-17.69, -41.54, 0.3), Source(23.04, -33.87, 0.15)
    faults = {"degrees": 15, "amplitude": 0.05, "steady": 0.5}
    run = UnderAnIonosphere(7, sky, antennas=32, dumps=12, hours=6.314, **faults).selfcal()
    assert max(each.statistics.get("directions", 0) for each in run.history.outcomes) == 3


def test_a_variable_source_beyond_the_directions_keeps_its_changes():
    cells = np.random.default_rng(1).permutation(np.indices((4, 4)).reshape(2, -1).T - 1.5)
    sky = tuple(Source(*29 * cells[n], flux) for n, flux in enumerate(np.geomspace(2, 0.3, 10)))
    step = Change(9, "time", (-0.5,) * 7 + (0.5,) * 5)
    case = ChangingCase(2, sky, antennas=32, dumps=12, degrees=15, amplitude=0.05, change=step)
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.07)


def test_a_source_that_trebles_keeps_its_light_curve():
    case = ChangingCase.of("variable", 716)
    run = case.selfcal()
    assert case.share_kept(run) > 0.97 and case.noise_and_flux(run)[0] < 1.1


def test_a_source_of_several_beams_keeps_most_of_its_changes():
    """A limit, in docs/limits.md. It keeps 0.92."""
    case = ChangingCase.of("variable", 2)
    first, second, *others = case.sources
    case = replace(case, sources=(first, second._replace(width=14), *others))
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.13)


def test_a_bright_ramp_is_given_back_by_the_model():
    case = ChangingCase.of("variable", 733)
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.07)


def test_the_core_of_a_halo_keeps_a_ramp_on_an_array_with_a_core():
    sky = Source(-20.8, 2.9, 2.7), Source(-28, 16, 1.7), Source(-22, 6, 5, 19)
    sky += Source(17, -37, 0.1), Source(35, -5, 0.06), Source(29, 34, 0.03)
    ramp = Change(0, "time", tuple(np.linspace(-0.2, 0.2, 12)))
    case = ChangingCase(1, sky, "cored", 32, 12, hours=5, degrees=15, amplitude=0.05, change=ramp)
    assert case.share_kept(case.selfcal()) == pytest.approx(1, abs=0.07)


@pytest.mark.parametrize(("antennas", "seed", "least"), [(32, 4, 0.75), (128, 3, 0.93)])
def test_the_common_gains_leave_a_core_its_changes(antennas, seed, least):
    case = replace(ChangingCase.cored(seed), antennas=antennas, channels=2 + 6 * (antennas < 128))
    assert least < case.share_kept(case.selfcal()) < 1.07  # and not 0.6 or less


def test_the_cycles_go_on_until_a_light_curve_is_measured():
    case = ChangingCase.of("variable", 608)
    run = case.selfcal()
    assert case.share_kept(run) > 0.97 and case.noise_and_flux(run)[0] < 1.1
