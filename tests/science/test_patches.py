import numpy as np
import pytest

from skyfacet.data.sky import ImageGeometry
from skyfacet.science.calibration.patches import PatchFitter, cosines_of, with_new_directions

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


def test_a_point_between_pixels_becomes_one_point_with_its_spectrum() -> None:
    [found] = fitter_of(point(40.4, 50.7, 2)).fit((40, 51)).points
    assert (found.l, found.m) == pytest.approx(cosines_of(IMAGE, 40.4, 50.7), abs=1e-6)
    assert found.spectrum == pytest.approx((3, 1), rel=0.01)


def test_neighbours_share_no_flux() -> None:
    pixels, places = point(40, 40, 2) + point(43, 50, 1), [(40, 40), (43, 50)]
    pixels[41, 45] = 0.3
    assert [each.place for each in fitter_of(pixels).brightest(pixels, (0, 0), 2)] == places
    fluxes = [fitter_of(pixels, places).fit(each).flux for each in places]
    assert fluxes == pytest.approx([2.3, 1])


def test_part_of_an_extended_source_is_not_chosen() -> None:
    pixels = np.outer(*[np.exp(-(((np.arange(96) - 48) / 9) ** 2))] * 2)
    pixels[pixels < 0.1] = 0
    assert not fitter_of(pixels).brightest(pixels, (0, 0), 1)


def test_close_sources_share_a_direction() -> None:
    pixels = point(30, 30, 3) + point(30, 45, 2) + point(70, 70, 1) + point(70, 30, 0.5)
    offered = fitter_of(pixels).brightest(pixels, (0, 0), 4)
    chosen = with_new_directions([], offered, 2, 0, 1, IMAGE)
    assert [each.patches for each in chosen] == [((30, 30), (30, 45)), ((70, 70),)]


def test_a_source_that_rules_the_field_gets_no_direction_by_itself() -> None:
    pixels = point(30, 30, 3)
    offered = fitter_of(pixels).brightest(pixels, (0, 0), 4)
    assert [len(with_new_directions([], offered, 2, 0, each, IMAGE)) for each in (2, 4)] == [0, 1]


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/directions-depend-on-the-facets.md"
)
def test_the_sources_that_share_a_direction_do_not_depend_on_the_facets() -> None:
    pixels = point(40, 30, 3) + point(55, 30, 2)
    fitter = fitter_of(pixels)
    whole = fitter.brightest(pixels, (0, 0), 1)
    halves = fitter.brightest(pixels[:48], (0, 0), 1) + fitter.brightest(pixels[48:], (48, 0), 1)
    one, other = (with_new_directions([], each, 1, 0, 9, IMAGE) for each in (whole, halves))
    assert one[0].patches == other[0].patches
