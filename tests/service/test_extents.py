import numpy as np
import pytest

from skyfacet.data.quantities import angle
from skyfacet.data.sky import SPEED_OF_LIGHT, ImageGeometry
from skyfacet.formats.ms import write_simulation
from skyfacet.science.suggestion import ImagingLimits, suggest
from tests.support.measurement_sets import edit
from tests.support.service import SIMULATION


def test_the_extent_is_that_of_the_unflagged_rows(service, tmp_path):
    write_simulation(SIMULATION, tmp_path / "obs.ms")
    with edit(tmp_path / "obs.ms") as main:
        uvw = main.getcol("UVW")
        main.putcell("UVW", 0, np.full(3, 1e8))
        main.putcell("FLAG_ROW", 0, True)
    service.client.ingest(tmp_path / "obs.ms", "obs")
    extent, frequencies = service.client.extent("obs"), SIMULATION.frequencies
    reach = np.abs(uvw[1:, :2]).max() * frequencies.max() / SPEED_OF_LIGHT
    assert extent.reach == pytest.approx(reach, rel=0.01)
    assert extent.wavelength == pytest.approx(SPEED_OF_LIGHT / frequencies.min())
    assert extent.channel_width == pytest.approx(frequencies[1] / frequencies[0] - 1)
    assert (extent.dish, extent.visibilities) == (13.5, SIMULATION.visibilities)


@pytest.mark.parametrize(
    ("extent", "given", "size", "scale", "reason"),
    [
        (ImagingLimits(40_000, 0.3, 2e-4, 13.5), {}, 12_288, "1.2asec", "3.11deg between"),
        (ImagingLimits(40_000, 0.3, 1e-2, 0), {}, 1024, "1.2asec", "beyond 17.2amin"),
        (
            ImagingLimits(40_000, 0.3, 2e-4, 13.5),
            {"size": 100},
            100,
            "1.2asec",
            "fringe of 5.16asec",
        ),
        (
            ImagingLimits(40_000, 0.3, 2e-4, 13.5),
            {"pixel": angle("6asec")},
            2048,
            "6asec",
            "2048 pixels",
        ),
        (ImagingLimits(1e8, 0.2, 0, 25), {}, 65_536, "0.00051asec", "65536 pixels"),
        (ImagingLimits(300, 2.0, 0, 0), {}, 1024, "170asec", "Only the horizon"),
        (ImagingLimits(1e8, 0.2, 0, 25, 439), {}, 256, "0.00051asec", "439 visibilities"),
        (ImagingLimits(1e8, 0.2, 0, 25), {"memory": 8e9}, 3072, "0.00051asec", "memory"),
        (ImagingLimits(9, 11.0, 1e-3, 2), {}, 64, "3200asec", "horizon"),
        (ImagingLimits(16, 11.0, 1e-3, 2), {"size": 1024}, 1024, "200asec", "put 64 across"),
        (ImagingLimits(16, 11.0, 0, 2), {"pixel": angle("3000asec")}, 64, "3000asec", "64 pixels"),
    ],
)
def test_suggestions(extent, given, size, scale, reason):
    found = suggest([extent], **given)
    assert found.image == ImageGeometry(size, angle(scale))
    assert reason in repr(found) and repr(found).endswith(f"--size {size} --scale {scale}")
