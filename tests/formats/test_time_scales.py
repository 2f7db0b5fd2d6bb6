"""Every file's times are read as UTC, whichever scale it counts in."""

import numpy as np
import pytest
from astropy.time import Time

from skyfacet.errors import BadInputError
from skyfacet.formats.ms import MeasurementSet
from skyfacet.formats.time_scales import seconds_ahead
from tests.support.measurement_sets import all_chunks, build, edit


@pytest.mark.parametrize("day", [45000.3, 51000.0, 57753.9, 57754.1, 60000.5])
@pytest.mark.parametrize("scale", ["tai", "tt", "tdb", "utc"])
def test_a_scale_is_as_far_from_utc_as_astropy_says(scale, day):
    moment = Time(day, format="mjd", scale=scale)
    apart = moment.datetime - moment.utc.datetime
    assert seconds_ahead(scale, day * 86400, "") == pytest.approx(apart.total_seconds(), abs=2e-3)


def in_scale(path, scale):
    with edit(build(path)) as main:
        main.putcolkeyword("TIME", "MEASINFO", {"type": "epoch", "Ref": scale})
    return path


def test_a_set_in_tai_gives_chunks_in_utc(tmp_path):
    atomic, plain = (MeasurementSet(in_scale(tmp_path / e, e)) for e in ("TAI", "UTC"))
    assert (atomic.pointing.start, atomic.pointing.clock_offset) == (plain.pointing.start - 37, 37)
    for one, other in zip(all_chunks(atomic), all_chunks(plain), strict=True):
        np.testing.assert_array_equal(one.sampling.times, other.sampling.times - 37)
    with pytest.raises(BadInputError, match="differ from UTC by different amounts"):
        atomic.description.merged(plain.description)


def test_sidereal_times_are_refused(tmp_path):
    with pytest.raises(BadInputError, match="in LAST: convert them"):
        MeasurementSet(in_scale(tmp_path / "a.ms", "LAST"))
