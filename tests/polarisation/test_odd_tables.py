"""A set is ingested whatever it says of its feeds, mounts and positions."""

import math
from dataclasses import replace

import numpy as np
import pytest
from casacore.tables import makearrcoldesc, makescacoldesc

from skyfacet.data.parallactic import FeedRotation
from skyfacet.errors import BadInputError
from skyfacet.formats.ms import MeasurementSet, write_corrected_column, write_corrected_copy
from skyfacet.formats.ms.ownership import KEPT
from skyfacet.formats.ms.turned import turned_fields
from tests.formats.test_ms_corrected import correction
from tests.formats.test_ms_ownership import add_column
from tests.support import wsclean
from tests.support.measurement_sets import build, edit
from tests.support.polarised_skies import PolarisedSky

SKY = PolarisedSky(1, antennas=8, dumps=2, channels=2)


@pytest.fixture
def path(tmp_path):
    return SKY.write(tmp_path / "odd.ms")


@pytest.mark.parametrize(
    ("table", "column", "cell", "angle"),
    [
        ("ANTENNA", "POSITION", None, None),
        ("ANTENNA", "POSITION", 0.0, None),
        ("ANTENNA", "POSITION", np.zeros((2, 2)), None),
        ("ANTENNA", "MOUNT", 0, None),
        ("FEED", "RECEPTOR_ANGLE", None, None),
        ("FEED", "RECEPTOR_ANGLE", "none", None),
        ("FEED", "RECEPTOR_ANGLE", 0.5, 0.5),
        ("FEED", "RECEPTOR_ANGLE", np.array([[0.5, 2.0]]), 0.5),
        ("FEED", "BEAM_OFFSET", 0.0, SKY.feed_angle),
        ("FEED", "BEAM_OFFSET", np.full((2, 2), np.inf), SKY.feed_angle),
    ],
)
def test_cells_may_be_empty_or_of_the_wrong_kind(path, table, column, cell, angle):
    sound = MeasurementSet(path)
    with edit(path, table) as own:
        own.removecols(column)
        is_scalar = np.isscalar(cell)
        own.addcols(makescacoldesc(column, cell) if is_scalar else makearrcoldesc(column, 0.0))
        for row in range(0 if cell is None else own.nrows()):
            own.putcell(column, row, cell)
    odd = MeasurementSet(path)
    assert (odd.contents.feed_angle, odd.pointing) == (angle, sound.pointing)


@pytest.mark.parametrize(("factors", "angle"), [((1, -1, 1), None), ((0, 0, 0), SKY.feed_angle)])
def test_one_distant_antenna_leaves_no_common_angle_but_one_with_no_place_does(
    path, factors, angle
):
    with edit(path, "ANTENNA") as antennas:
        antennas.putcell("POSITION", 7, antennas.getcell("POSITION", 7) * factors)
    assert MeasurementSet(path).contents.feed_angle == angle


def test_each_antenna_may_have_its_own_offset_unless_that_is_the_phase_centre(path):
    with edit(path, "FEED") as feeds:
        feeds.putcol("BEAM_OFFSET", np.full((8, 2, 2), 1e-3).cumsum(axis=0))
    assert MeasurementSet(path).pointing.mixed_pointings
    with edit(path, "OBSERVATION") as observations:
        observations.putcell("TELESCOPE_NAME", 0, "ASKAP")
    with pytest.raises(BadInputError, match="different offsets"):
        MeasurementSet(path)


@pytest.mark.parametrize("blanks", [1, 20])
def test_antennas_that_have_no_data_do_not_count(path, blanks):
    """pyuvdata fills the rows between the numbers that are in use with blanks."""
    sound = MeasurementSet(path).contents
    with edit(path, "ANTENNA") as antennas, edit(path, "FEED") as feeds:
        antennas.addrows(blanks)
        for row in range(8, 8 + blanks):
            antennas.putcell("POSITION", row, np.zeros(3))
            feeds.copyrows(feeds, nrow=1)
            feeds.putcell("ANTENNA_ID", row, row)
            feeds.putcell("RECEPTOR_ANGLE", row, np.full(2, SKY.feed_angle + 1))
    odd = MeasurementSet(path).contents
    assert odd.feed_angle == sound.feed_angle is not None
    assert math.dist(odd.site, sound.site) < 1e4


def test_positions_are_judged_by_cross_correlations_alone(path):
    """Every other row is an autocorrelation, and so is all of an even sample of 255 rows."""
    with edit(path) as main:
        count = main.nrows()
        for row in range(255 - count):
            main.copyrows(main, startrowin=row % count, nrow=1)
        are_own = np.arange(255) % 2 == 0
        main.putcol("ANTENNA2", np.where(are_own, main.getcol("ANTENNA1"), main.getcol("ANTENNA2")))
        main.putcol("UVW", main.getcol("UVW") * ~are_own[:, None])
    assert MeasurementSet(path).contents.feed_angle == SKY.feed_angle


TURNED, PLAIN = (["taskname=applycal", f"parang      = {each}"] for each in (True, False))
SPLIT, COPIED = (["taskname=split", f'datacolumn  = "{each}"'] for each in ("corrected", "data"))


@pytest.mark.parametrize(
    ("messages", "turned"),
    [
        (TURNED, ["CORRECTED_DATA"]),
        (TURNED + PLAIN, []),
        (["taskname=gaincal", "parang      = True", *PLAIN], []),
        (TURNED + COPIED, ["CORRECTED_DATA"]),
        (TURNED + SPLIT + PLAIN, ["DATA", "CORRECTED_DATA"]),
    ],
)
def test_a_column_that_casa_has_turned_cannot_be_turned_again(path, messages, turned):
    add_column(path, "CORRECTED_DATA", wsclean.column(path, "DATA"))
    record(path, messages)
    assert turned_among(path, "DATA", "CORRECTED_DATA") == turned


@pytest.mark.parametrize(
    ("messages", "turned"),
    [
        ([*TURNED, "field = '0'", *PLAIN, "field = '1'"], {0}),
        ([*PLAIN, "field = '0'", *TURNED, "field = '1~2'"], {1, 2}),
        ([*TURNED, "field = ''", "taskname=clearcal", "field = '3C*, 0'"], {2}),
        ([*TURNED, *PLAIN, "field = '0'", "spw = '1'"], {0, 1, 2}),
        ([*PLAIN, *TURNED, "field = '>0'"], {0, 1, 2}),
        ([*TURNED, "field = '2'", *SPLIT, "field = '2~4'"], {0}),
        ([*TURNED, "field = '0'", *PLAIN, "field = '1~3'", *SPLIT, "field = '1~3'"], set()),
        ([*TURNED, "field = 'gone'", *SPLIT, "field = 'target,3C286,deep'"], set()),
        ([*TURNED, "field = '3'", "taskname=cvel", "field = '1,3,5'"], {1}),
        ([*TURNED, "field = '3'", *PLAIN, "field = '0'"], {0, 1, 2}),
        ([*TURNED, *PLAIN, "field = '>0'"], {0, 1, 2}),
        ([*TURNED, "field = '2'", *PLAIN, "field = '0'", *SPLIT, "field = '*e*,3C*'"], {0, 1, 2}),
        ([*TURNED, "field = '2'", "taskname=phaseshift", "field = '2'"], {2}),
        ([*TURNED, "field = '1 ~ 2'", *SPLIT, "field = '2~4'"], {0}),
        ([*TURNED, *PLAIN, "applymode = 'flagonly'"], {0, 1, 2}),
        ([*TURNED, "field = 'deep'", *SPLIT, "field = '2~4'"], {2}),
    ],
)
def test_a_task_of_casa_turns_and_clears_only_the_fields_that_it_selected(path, messages, turned):
    with edit(path, "FIELD") as fields:
        fields.addrows(3 - fields.nrows())
        fields.putcol("NAME", ["target", "3C286", "deep"])
    add_column(path, "CORRECTED_DATA", wsclean.column(path, "DATA"))
    record(path, messages)
    with edit(path) as main:
        assert turned_fields(main, "CORRECTED_DATA") == turned


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/another-fields-applycal-clears-the-turning.md",
)
def test_a_field_stays_turned_after_a_renumbering_that_left_no_record(path):
    """As `partition` leaves a set of which it took the fields 1 and 2."""
    with edit(path, "FIELD") as fields:
        fields.copyrows(fields, nrow=1)
    add_column(path, "CORRECTED_DATA", wsclean.column(path, "DATA"))
    record(path, [*TURNED, "field = '1'"])
    with edit(path) as main:
        assert 0 in turned_fields(main, "CORRECTED_DATA")


def record(path, messages):
    with edit(path, "HISTORY") as history:
        history.addrows(len(messages))
        history.putcol("MESSAGE", messages, history.nrows() - len(messages))


def turned_among(path, *columns):
    return [each for each in columns if MeasurementSet(path, each).contents.feed_angle is None]


def turn(path):
    add_column(path, "CORRECTED_DATA", 2 * wsclean.column(path, "DATA"))
    record(path, TURNED)


def test_an_export_of_a_turned_column_is_turned_too(path):
    turn(path)
    turned = correction(path, 0, column="X", source="CORRECTED_DATA")
    write_corrected_column(path, turned)
    write_corrected_column(path, correction(path, 0, column="Y"))
    write_corrected_copy(path, new := path.with_name("new.ms"), turned)
    record(path, PLAIN)
    assert turned_among(path, "DATA", "CORRECTED_DATA", "X", "Y") == ["X"]
    write_corrected_column(new, correction(new, 0))
    assert turned_among(new, "DATA", "CORRECTED_DATA") == ["DATA", "CORRECTED_DATA"]


@pytest.mark.parametrize("is_older", [False, True])
def test_an_export_of_data_is_not_turned_until_casa_writes_it_again(path, is_older):
    turn(path)
    for _ in range(2):
        write_corrected_column(path, correction(path, 0))
    with edit(path) as main:
        if is_older:
            main.removecolkeyword("CORRECTED_DATA", "SKYFACET_TURNED")
    columns = ["CORRECTED_DATA", KEPT + "CORRECTED_DATA"]
    assert turned_among(path, *columns) == columns[1:]
    with edit(path) as main:
        main.putcol("CORRECTED_DATA", 3 * main.getcol("DATA"))
    record(path, TURNED)
    assert turned_among(path, *columns) == columns


def test_the_fields_that_an_export_leaves_stay_turned(tmp_path):
    turn(path := build(tmp_path / "a.ms", fields=2, blemished=False))
    write_corrected_column(path, correction(path, 0, field=1))
    with edit(path) as main:
        assert turned_fields(main, "CORRECTED_DATA") == {0}


@pytest.mark.parametrize("days", [47, 3650])
def test_a_night_has_the_same_angles_whatever_other_nights_its_set_holds(path, days):
    file = MeasurementSet(path)
    night, aim = file.contents, file.pointing.direction
    both = replace(night, times=(night.times[0], night.times[1] + 86400 * days), dumps=())
    alone, joined = (FeedRotation(e, aim).angles(np.array(night.dumps)) for e in (night, both))
    np.testing.assert_allclose(joined, alone, rtol=0, atol=1e-6)
