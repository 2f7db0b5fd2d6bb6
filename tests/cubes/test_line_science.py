"""A self-calibration and one more command, held to the aims for lines and flares."""

import pytest

from benchmarks.line_science import misses, trial
from tests.support.line_skies import LineSky


@pytest.mark.parametrize(
    "sky",
    [LineSky(11, dumps=12, channels=40), LineSky(12, flare=True, dumps=16, channels=8)],
    ids=["named-lines", "faint-flare"],
)
def test_planes_reach_the_noise_and_keep_their_fluxes(client, sky):
    found = dict(trial(client, sky, named=not sky.flare, cleaning=None))

    assert {"dirty", "dynspec"} <= found.keys()
    assert not any(map(misses, found.values())), found
