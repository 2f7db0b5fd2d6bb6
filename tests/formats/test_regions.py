import math

import pytest

from skyfacet.errors import BadInputError
from skyfacet.formats.regions import read_regions

CENTRE = math.radians(150), math.radians(-30)
ARCMINUTE = math.radians(1 / 60)


def read(tmp_path, text: str):
    (path := tmp_path / "bright.reg").write_text(text)
    return read_regions(path, CENTRE)


def test_shapes_become_circles_in_direction_cosines(tmp_path) -> None:
    east, north, box, corners = read(
        tmp_path,
        "# Region file format: DS9 version 4.1\nfk5\n"
        'circle(10:04:00,-30:00:00,60") # text={3C 1}\n'
        "point(150,-29) # point=x\n"
        "box(150,-30,6',8',20) # text={3C 1}\n"
        "polygon(150,-30.1,150.01,-30,150,-29.9,149.99,-30)\n",
    )
    assert [each.name for each in (east, north, box)] == ["3C 1", "region-2", "3C 1-3"]
    l = math.cos(CENTRE[1]) * math.sin(math.radians(1))
    assert (east.l, east.radius) == pytest.approx((l, ARCMINUTE))
    assert (north.l, north.m, north.radius) == pytest.approx((0, math.sin(60 * ARCMINUTE), 0))
    assert (box.radius, corners.radius) == pytest.approx((5 * ARCMINUTE, 6 * ARCMINUTE), 1e-4)


@pytest.mark.parametrize(
    "text",
    [
        "",
        "image\ncircle(10,10,3)",
        "fk5\nblob(1,2)",
        "fk5\ncircle(330,30,1')",
        "fk5\ncircle(150)",
        "fk5\nannulus(150,-30,1',2')",
        "fk5\nline(150,-30,151,-30)",
    ],
)
def test_what_names_no_direction_is_refused(tmp_path, text) -> None:
    with pytest.raises(BadInputError):
        read(tmp_path, text)


def test_an_excluded_region_is_refused(tmp_path) -> None:
    with pytest.raises(BadInputError, match="excluded"):
        read(tmp_path, "fk5\ncircle(150,-30,1)\n-circle(150,-30,0.1)\n")


def test_a_file_that_windows_saved_gives_the_same_regions(tmp_path) -> None:
    text = "fk5\ncircle(150,-30,1')\n"
    assert read(tmp_path, "\ufeff" + text.replace("\n", "\r\n")) == read(tmp_path, text)


def test_a_label_may_be_a_number(tmp_path) -> None:
    lines = [f"circle(150,-30,1') # text={{{label}}}" for label in (1, 0, 2.5, 1)]
    found = read(tmp_path, "\n".join(["fk5", *lines]))
    assert [each.name for each in found] == ["1", "0", "2.5", "1-4"]
