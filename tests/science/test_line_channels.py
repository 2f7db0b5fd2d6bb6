"""Channels that are said to hold lines have no say in a self-calibration, but get its gains."""

from dataclasses import replace

import numpy as np
import pytest

from skyfacet.data.selection import Selection
from skyfacet.errors import BadInputError
from skyfacet.science.calibration import Calibration, GainSolveSetup
from skyfacet.science.calibration.gains.chain import BandpassBins
from skyfacet.science.deconvolution import Cleaning
from skyfacet.state.chunks.sources import whole_source
from skyfacet.state.gains import open_gains
from tests.support.random_skies import Case, Source

SKY = Source(-21, 13, 2), Source(30, 8, 0.9), Source(-40, -27, 0.4)
HERTZ = [1e9 + 1e6 * channel for channel in range(10)]


@pytest.mark.parametrize(
    ("text", "in_first", "in_second"),
    [
        ("0:2~4", [2, 3, 4], []),
        (" 0:1;7~8, 1:9 ", [1, 7, 8], [9]),
        ("0~1:3", [3], [3]),
        ("1", [], [*range(10)]),
        ("*:1001.5~1003MHz", [2, 3], [2, 3]),
        ("1:1.0095GHz~1007.5MHz", [], [8, 9]),
    ],
)
def test_casas_syntax_is_read(text, in_first, in_second):
    selection = Selection(line_channels=text)
    for window, lines in enumerate((in_first, in_second)):
        kept = selection.continuum(window, 0, HERTZ)
        assert np.flatnonzero(np.logical_not(kept)).tolist() == lines
        assert selection.continuum(window, 3, HERTZ[3:]) == kept[3:]
        assert all(selection.wanted(window, 0, HERTZ))


@pytest.mark.parametrize("text", ["", "0:", "0:9~2", "0:1-5", "0:1~9^2", "a:1", "0:1~2km/s", "0,"])
def test_anything_else_is_refused(text):
    with pytest.raises(BadInputError, match="does not name channels"):
        Selection(line_channels=text)


@pytest.mark.parametrize("text", ["190~270", "0:8", "0:1,1:1", "0:1~2MHz"])
def test_channels_that_the_data_lack_are_refused(text):
    case = Case(1, SKY, antennas=5)
    with pytest.raises(BadInputError, match="are not in the data"):
        case.service.clean(
            **case.request, cleaning=Cleaning(), selection=Selection(line_channels=text)
        )


def test_a_bandpass_is_bridged_within_each_window():
    spans = [(each, each) for each in HERTZ]
    bins = BandpassBins((tuple(spans[:5]), tuple(spans[5:8]), tuple(spans[8:])))
    values = np.array([[1, 0, 0, 4, 0, 0, 7, 0, 0, 0]]) * (1 + 2j)
    bridged = bins.bridged(values, values[0] != 0)
    assert bridged[0] / (1 + 2j) == pytest.approx([1, 2, 3, 4, 4, 7, 7, 7, 0, 0])


def test_lines_have_no_say_in_a_self_calibration_and_get_its_gains():
    quiet = Case(7, SKY, channels=24, band=(1.1e9, 1.45e9), degrees=20, amplitude=0.1)
    lines = (Source(-21, 13, -0.03, channel=9), *(Source(20, 10, 1, channel=n) for n in (8, 13)))
    loud, selection = replace(quiet, sources=SKY + lines), Selection(line_channels="0:8~13")
    without, run = (
        each.service.selfcal(**each.request, selection=selection) for each in (quiet, loud)
    )
    assert run.has_gains and quiet.errors(run).image < 1.5
    assert np.array_equal(run.image, without.image)

    store, last = loud.service.store, run.history.outcomes[-1].data.observation
    contents = whole_source(store, last.members[0]).contents
    stored = run.history.latest("solve").result.read(store).gains
    assert stored.solving.covers(contents, Selection())
    gains = open_gains(store, stored).evaluate(contents.dumps, contents.windows[0].frequencies)
    assert np.abs(gains[:, 8:14] / gains[:, :8].mean(axis=1, keepdims=True) - 1).max() < 0.05
    with pytest.raises(BadInputError, match="only line channels"):
        GainSolveSetup.of(Calibration(bands=8), [contents], selection)
