"""Screens against direct sums. See docs/calibration.md."""

import json

import numpy as np
import pytest

from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.science.calibration.gains.chain import band_position
from skyfacet.science.calibration.gains.directions import Screen
from skyfacet.science.calibration.screens import _native, modes
from skyfacet.science.calibration.screens.cells import Cells, Points
from skyfacet.science.calibration.screens.taps import (
    Effects,
    Gradients,
    Rows,
    ScreenedSky,
    pieces_of,
)
from skyfacet.state.records import decode, encode

LONG = 700
"""So many channels come with a large image, in which most rays have slanted frames."""


class Scene:
    """Some rows of a sky of points, whose antennas have Kolmogorov screens."""

    def __init__(
        self,
        channels: int,
        degrees: float,
        field: float = 0.05,
        points: int = 60,
        together: bool = True,
    ) -> None:
        dice, rows = np.random.default_rng(channels), 60 if channels == LONG else 150
        size = 8000 if channels == LONG else 400
        self.image, self.band = ImageGeometry(size, field / size), (0.85e9, 1.15e9)
        self.frequencies = np.linspace(*self.band, channels)
        spectra = dice.normal([1, -0.2, 0.03], [0.3, 0.1, 0.02], (points, 3))
        self.points = Points(dice.uniform(-0.5, 0.5, (points, 2)) * field, spectra)
        lengths = 0.3 / self.image.pixel * SPEED_OF_LIGHT / self.band[1]
        self.uvw = dice.uniform(-1, 1, (rows, 3)) * dice.random((rows, 1)) * lengths
        self.pairs = np.array([dice.choice(12, 2, replace=False) for _ in range(rows)])
        sizes = modes.RINGS.clip(1) ** (-11 / 6) * np.where(modes.IS_PHASE, 1, 0.1)
        coefficients = dice.normal(size=(12, modes.MODES)) * sizes
        rms = (coefficients * modes.IS_PHASE @ self.modes).std(axis=1).mean()
        self.coefficients = (coefficients * np.radians(degrees) / rms).astype(np.float32)
        pieces = pieces_of([self.frequencies.tolist()], self.band)
        self.screen = Screen(self.image, pieces, 3, 0, 1.0, 0, squares_together=together)
        self.sky = ScreenedSky(self.screen, self.points, self.band)

    @property
    def modes(self) -> np.ndarray:
        return modes.modes_at(self.points.places / (self.image.size * self.image.pixel))

    def effect(self, rows=slice(None), channels=slice(None)) -> np.ndarray:
        own = Rows(self.uvw[rows], self.frequencies[channels], self.pairs[rows], self.coefficients)
        out = np.zeros((len(own.uvw), len(own.frequencies)), np.complex64)
        Effects(self.sky, [own]).add_to(0, out)
        return out

    def gradients(self, residuals: np.ndarray) -> np.ndarray:
        sums, out = Gradients(self.sky), np.zeros_like(self.coefficients)
        for rows in np.s_[:20], np.s_[20:]:
            own = Rows(self.uvw[rows], self.frequencies, self.pairs[rows], self.coefficients)
            sums.add(own, residuals[rows], own.screens)
        sums.add_to(out)
        return out

    def direct_sum(self, coefficients: np.ndarray) -> np.ndarray:
        x, (places, spectra) = self.frequencies[:, None, None] / 1e9, self.points
        sizes, phases = (
            coefficients * own @ self.modes for own in (~modes.IS_PHASE, modes.IS_PHASE)
        )
        gains = np.exp(sizes * x**2 + 1j * phases / x)
        paths = self.uvw @ np.vstack([places.T, np.sqrt(1 - (places**2).sum(axis=1)) - 1])
        fringes = np.exp(2j * np.pi * paths * x * 1e9 / SPEED_OF_LIGHT)
        fluxes = np.vander(band_position(self.band, self.frequencies), 3, True) @ spectra.T
        both = gains[:, self.pairs[:, 0]] * gains[:, self.pairs[:, 1]].conj()
        return ((both - 1) * fringes * fluxes[:, None]).sum(axis=2).T


def error_of(found: np.ndarray, wanted: np.ndarray) -> float:
    return np.linalg.norm(found - wanted) / np.linalg.norm(wanted)


@pytest.mark.parametrize("channels", [2, 9, 300, LONG])
@pytest.mark.parametrize(("degrees", "field"), [(3, 0.05), (30, 0.05), (10, 0.5), (10, 1e-3)])
def test_the_effect_is_within_one_per_cent_of_a_direct_sum(channels, degrees, field):
    scene = Scene(channels, degrees, field)
    assert error_of(scene.effect(), scene.direct_sum(scene.coefficients)) < 0.01


def test_so_it_is_for_so_many_points_that_the_squares_are_wide():
    scene = Scene(2, 10, points=40_000)
    assert error_of(scene.effect(), scene.direct_sum(scene.coefficients)) < 0.01


@pytest.mark.parametrize("channels", [9, 300, LONG])
def test_a_sample_has_one_value_whatever_others_are_with_it(channels):
    scene = Scene(channels, 10)
    whole, shuffled = scene.effect(), np.random.default_rng(0).permutation(channels)
    for rows, some in (np.s_[::7], np.s_[4:5]), (np.s_[3:4], np.s_[::-1]), (np.s_[:], shuffled):
        assert (
            np.abs(scene.effect(rows, some) - whole[rows, some]).max() < 1e-6 * np.abs(whole).max()
        )


@pytest.mark.parametrize("channels", [9, 300, LONG])
def test_nothing_is_added_off_the_grid(channels):
    scene = Scene(channels, 10)
    scene.uvw *= 2.5
    reach = np.outer(np.abs(scene.uvw[:, :2]).max(axis=1), scene.frequencies) / SPEED_OF_LIGHT
    on_grid = reach * scene.image.pixel < 0.5
    assert (on_grid.any(axis=1) != on_grid.all(axis=1)).any()
    assert np.array_equal(scene.effect() != 0, on_grid)
    assert error_of(scene.effect(), scene.direct_sum(scene.coefficients) * on_grid) < 0.01


@pytest.mark.parametrize("channels", [9, 300, LONG])
def test_the_gradients_are_those_of_a_direct_sum(channels):
    scene, dice = Scene(channels, 20), np.random.default_rng(1)
    residuals = scene.direct_sum(scene.coefficients * dice.normal(1, 0.5, (12, 1)))
    gradients = scene.gradients(residuals)
    steps = 1e-5 * dice.normal(size=(8, *gradients.shape))
    changes = (
        scene.direct_sum(scene.coefficients + e) - scene.direct_sum(scene.coefficients - e)
        for e in steps
    )
    wanted = np.array([np.vdot(residuals, each).real / 2 for each in changes])
    assert error_of((steps * gradients).sum(axis=(1, 2)), wanted) < 0.02


@pytest.mark.parametrize("channels", [300, LONG])
def test_every_instruction_set_gives_the_same(channels):
    found = []
    for name in _native.instruction_sets():  # which ends with the usual one
        _native.use_instruction_set(name)
        found.append(Scene(channels, 10).effect(np.s_[::5]))
    assert all(error_of(each, found[-1]) < 1e-5 for each in found)


@pytest.mark.parametrize("channels", [9, 300, LONG])
def test_and_the_same_gradients(channels):
    found = []
    for name in _native.instruction_sets():
        _native.use_instruction_set(name)
        scene = Scene(channels, 10)
        found.append(scene.gradients(scene.direct_sum(scene.coefficients)))
    assert all(error_of(each, found[-1]) < 1e-5 for each in found)


def test_no_ray_reads_a_strip_that_it_has_not_asked_for(monkeypatch):
    squares, spoilt = Cells.squares, []

    def with_the_others_spoilt(self, ends, wanted):
        for square, strips in zip(squares(self, ends, wanted), wanted[:, -1], strict=True):
            spoilt.append(strips >> np.arange(square.shape[2]) // _native.LANES & 1 == 0)
            yield np.where(spoilt[-1], np.complex64(np.nan), square)

    monkeypatch.setattr(Cells, "squares", with_the_others_spoilt)
    scene = Scene(LONG, 10)
    scene.uvw[:, 2] *= np.linspace(0, 2, len(scene.uvw))
    assert error_of(scene.effect(), scene.direct_sum(scene.coefficients)) < 0.01
    assert np.concatenate(spoilt).mean() > 0.3


@pytest.mark.parametrize("frame", [0, 7, 30])
def test_a_square_is_the_same_whichever_are_made_with_it(frame):
    scene, dice = Scene(2, 10, points=3000), np.random.default_rng(frame)
    wanted = np.c_[[frame] * 11, dice.integers(-90, 90, (11, 3)), [-1] * 11].astype(np.int32)
    together = Cells(scene.points, scene.image).squares((-0.5, 0.1), wanted)
    for each, square in zip(wanted, together, strict=True):
        [alone] = Cells(scene.points, scene.image).squares((-0.5, 0.1), each[None])
        assert np.array_equal(alone, square)


@pytest.mark.parametrize("places", [[], [(0.0, 0.0)], [(-0.3, 0.3), (0.3, -0.3)]])
def test_a_sky_may_be_empty_or_reach_far_beyond_the_field(places):
    points = Points(np.reshape(places, (-1, 2)), np.ones((len(places), 1)))
    wanted = np.array([(0, 0, 0, 0, -1), (9, 1, 0, 0, -1)], np.int32)
    for square in Cells(points, ImageGeometry(400, 1e-4)).squares((-1, 1), wanted):
        assert np.isfinite(square).all()
        assert square.any() == bool(places)


@pytest.mark.parametrize("channels", [9, 300, LONG])
def test_processors_with_fused_products_round_an_effect_alike(channels):
    """The taps magnify a rounding, and an export may run on another processor than the run did."""
    found = []
    for name in _native.instruction_sets()[1:]:
        _native.use_instruction_set(name)
        found.append(Scene(channels, 10, points=3000).effect(np.s_[::5]))
    assert all(np.array_equal(each, found[-1]) for each in found)


def test_points_that_share_their_pixels_add_up():
    scene, wanted = Scene(2, 10, points=7), np.array([(12, 3, -2, 5, -1)], np.int32)
    places, spectra = scene.points
    crowd = Points(places.repeat(50, axis=0), spectra.repeat(50, axis=0) / 50)
    [one], [many] = (Cells(e, scene.image).squares((-1, 1), wanted) for e in (scene.points, crowd))
    assert error_of(many, one) < 1e-5


@pytest.mark.parametrize("channels", [9, LONG])
def test_a_screen_of_an_earlier_format_keeps_its_own_rounding(channels):
    scene, found = Scene(channels, 10, points=3001, together=False), []
    stored = json.loads(encode(scene.screen))
    stored.pop("squares_together", None)
    assert decode(Screen, json.dumps(stored).encode()) == scene.screen
    for name in _native.instruction_sets()[1:]:
        _native.use_instruction_set(name)
        found.append(Scene(channels, 10, points=3001, together=False).effect(np.s_[::5]))
    earlier = scene.effect(np.s_[::5])
    assert all(np.array_equal(each, earlier) for each in found)
    assert 0 < error_of(Scene(channels, 10, points=3001).effect(np.s_[::5]), earlier) < 5e-5
