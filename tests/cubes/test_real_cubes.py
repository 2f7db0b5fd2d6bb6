"""Sub-bands and snapshots of real observations, beside WSClean's."""

import pytest
from astropy.io import fits

from skyfacet import reference
from skyfacet.data.quantities import angle
from tests.support.commands import Shell
from tests.support.real_observations import LWA, M87, UVCETI
from tests.support.wsclean import WSCLEAN_ERROR, wsclean


@pytest.mark.parametrize(
    ("observation", "axis", "count"),
    [
        (LWA, "channels", 27),
        (UVCETI, "channels", 11),
        (M87, "intervals", 5),
    ],
    ids=lambda each: getattr(each, "name", each),
)
def test_every_dirty_plane_is_wscleans(cluster, tmp_path, observation, axis, count):
    path, size = observation.unpack(tmp_path), min(observation.size, 128)
    image = f"--size {size} --scale {observation.scale}"
    Shell(cluster.home, tmp_path).run(f"invert {path} {image} --{axis}-out {count} -o ours.fits")
    options = f"-{axis}-out {count} -weight natural -no-dirty -reorder {path}"
    wsclean(tmp_path, size, angle(observation.scale), options)

    for number in range(count):
        name = f"{'t' * (axis == 'intervals')}{number:04}-image.fits"
        (ours, header), (theirs, their_header) = (
            fits.getdata(tmp_path / f"{who}-{name}", header=True) for who in ("ours", "theirs")
        )
        assert reference.error(ours, theirs) <= 1e-6 + WSCLEAN_ERROR
        assert all(header[key] == their_header[key] for key in ("CRVAL3", "CDELT3"))
