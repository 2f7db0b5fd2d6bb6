import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration import MAX_OUTSIDE, MAX_VARIABLE, SkyCircle
from skyfacet.science.calibration.gains.directions import Direction
from skyfacet.science.calibration.sources.patches import (
    MARGIN,
    Patch,
    PatchFitter,
    brightest_of,
    cosines_of,
    runners_up,
    sharing_gains,
    variable_directions,
    with_neighbours_apart,
    with_new_directions,
)

IMAGE, BAND = ImageGeometry(96, 1e-4), (1e9, 2e9)


def point(y: float, x: float, flux: float) -> np.ndarray:
    offsets = np.arange(96) - np.array([[y], [x]])
    return flux * np.outer(*(np.sinc(offsets) * np.sinc(offsets / 8) * (abs(offsets) < 8)))


def fitter_of(pixels: np.ndarray, taken=()) -> PatchFitter:
    """The model's flux doubles from 1 to 2 GHz, as I = pixels (1 + (f / 1 GHz - 1))."""

    def read(place, reach):
        y, x = (slice(each - reach, each + reach + 1) for each in place)
        return np.array([pixels[y, x]] * 3)

    return PatchFitter(IMAGE, read, BAND, 1e9, list(taken))


def brightest(pixels: np.ndarray, count: int) -> list[Patch]:
    offer = fitter_of(pixels).brightest(np.pad(pixels, MARGIN), (0, 0), count)
    return brightest_of([offer], count, IMAGE)


def test_a_point_between_pixels_becomes_one_point_with_its_spectrum() -> None:
    [found] = fitter_of(point(40.4, 50.7, 2)).fit((40, 51)).points
    assert (found.l, found.m) == pytest.approx(cosines_of(IMAGE, 40.4, 50.7), abs=1e-6)
    assert found.spectrum == pytest.approx((3, 1), rel=0.01)


def test_neighbours_share_no_flux() -> None:
    pixels, places = point(40, 40, 2) + point(43, 50, 1), [(40, 40), (43, 50)]
    pixels[41, 45] = 0.3
    assert [each.place for each in brightest(pixels, 2)] == places
    fluxes = [fitter_of(pixels, places).fit(each).flux for each in places]
    assert fluxes == pytest.approx([2.3, 1])


def test_part_of_an_extended_source_is_not_chosen() -> None:
    pixels = np.outer(*[np.exp(-(((np.arange(96) - 48) / 9) ** 2))] * 2)
    pixels[pixels < 0.1] = 0
    assert not brightest(pixels, 1)


def test_a_point_amid_other_emission_is_chosen_only_if_it_outshines_that() -> None:
    def chosen(flux: float) -> list[tuple[int, int]]:
        pixels = np.zeros((96, 96))
        pixels[38:43, 50:70], pixels[40, 38] = 0.5, flux
        offer = fitter_of(pixels).brightest(np.pad(pixels, MARGIN), (0, 0), 4, any_point=True)
        return [each.place for each in brightest_of([offer], 4, IMAGE)]

    assert (40, 38) in chosen(2) and (40, 38) not in chosen(0.02)


def test_the_runners_up_do_not_depend_on_the_facets() -> None:
    pixels = np.zeros((96, 96))
    pixels[8:88:9, 8:88:9] = np.random.default_rng(1).random((9, 9))
    fitter, padded = fitter_of(pixels), np.pad(pixels, MARGIN)
    top, bottom = padded[: 48 + 2 * MARGIN], padded[48:]
    halves = [fitter.brightest(top, (0, 0), 0), fitter.brightest(bottom, (48, 0), 0)]
    whole = runners_up([fitter.brightest(padded, (0, 0), 0)], [])
    assert len(whole) == 64 and runners_up(halves, []) == whole


def test_variable_sources_take_only_the_room_that_sources_outside_leave() -> None:
    patches = [Patch(1, (10 * n, 10), ()) for n in range(1, 7)]
    far = [Direction(f"outside-{n}", 0.5, 0.5, ()) for n in range(MAX_OUTSIDE - 1)]
    assert len(variable_directions(patches, [], IMAGE)) == MAX_VARIABLE
    assert len(variable_directions(patches, far, IMAGE)) == 1


def test_close_sources_share_a_direction() -> None:
    pixels = point(30, 30, 3) + point(30, 45, 2) + point(70, 70, 1) + point(70, 30, 0.5)
    offered = brightest(pixels, 4)
    chosen = with_new_directions([], offered, 2, 0, 1, IMAGE)
    assert [each.patches for each in chosen] == [((30, 30), (30, 45)), ((70, 70),)]


def test_a_source_that_rules_the_field_gets_no_direction_by_itself() -> None:
    pixels = point(30, 30, 3)
    offered = brightest(pixels, 4)
    assert [len(with_new_directions([], offered, 2, 0, each, IMAGE)) for each in (2, 4)] == [0, 1]


def test_the_sources_that_share_a_direction_do_not_depend_on_the_facets() -> None:
    pixels = point(40, 30, 3) + point(55, 30, 2) + point(20, 70, 2.5) + point(20, 50, 2.2)
    fitter, padded = fitter_of(pixels), np.pad(pixels, MARGIN)
    for wanted in (1, 2, 3):
        halves = [
            fitter.brightest(padded[: 48 + 2 * MARGIN], (0, 0), wanted),
            fitter.brightest(padded[48:], (48, 0), wanted),
        ]
        offers = brightest(pixels, wanted), brightest_of(halves, wanted, IMAGE)
        one, other = (with_new_directions([], each, wanted, 0, 9, IMAGE) for each in offers)
        assert one and one == other


def test_equal_pixels_make_one_source() -> None:
    pixels = np.zeros((96, 96))
    pixels[44:47, 35:38] = 1
    assert [each.place for each in brightest(pixels, 3)] == [(44, 35)]


@pytest.mark.parametrize(("pixels_away", "places"), [(3, [(40, 50)]), (20, [])])
def test_a_point_placed_by_eye_finds_the_source_beside_it(pixels_away, places) -> None:
    pixels = point(40, 50, 2).round(6)
    region = SkyCircle("mine", *cosines_of(IMAGE, 40, 50 + pixels_away), 0.0)
    assert [
        each.place for each in fitter_of(pixels).in_region([(pixels, (0, 0))], region)
    ] == places


def test_neighbours_get_light_curves_of_their_own_while_there_is_room() -> None:
    offered = brightest(point(30, 30, 3) + point(30, 45, 2) + point(70, 70, 1), 4)
    chosen = with_new_directions([], offered, 2, 0, 1, IMAGE)
    assert with_neighbours_apart(chosen, offered, 2, IMAGE) == chosen
    apart = with_neighbours_apart(chosen, offered, 3, IMAGE)
    assert [each.patches for each in apart] == [((30, 30),), ((70, 70),), ((30, 45),)]
    assert [len(each.points) for each in apart] == [1, 1, 1]
    assert sharing_gains(apart) == [[0, 2], [1]]


def test_a_new_patch_holds_nothing_of_a_brighter_new_one() -> None:
    pixels = np.zeros((96, 96))
    pixels[40, [40, 41, 49]] = 2, 1, 0.1
    assert brightest(pixels, 2)[1].flux == pytest.approx(0.1)
