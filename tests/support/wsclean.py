"""Running WSClean and DP3, and comparing WSClean's headers with ours."""

import math
import os
import subprocess
import sys

import numpy as np
import pytest
from astropy.wcs import WCS
from casacore.tables import table

WSCLEAN_ERROR = 1e-6
"""Twice what WSClean measures against the reference on such data: 3e-7 to 5e-7."""


def wsclean(folder, size, pixel, arguments, height=None):
    command = (
        "wsclean -j 2 -use-wgridder -wgridder-accuracy 1e-6 -no-small-inversion "
        f"-size {size} {height or size} -scale {math.degrees(pixel)!r}deg "
        f"-name theirs {arguments}"
    )
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    subprocess.run(command.split(), cwd=folder, env=environment, check=True)


def dp3(folder, *settings):
    """Run DP3, LOFAR's program for calibration, with settings such as "msin=sky.ms"."""
    program = "import sys, dp3; sys.exit(dp3.entrypoint())"
    quietly = ["numthreads=1", "showprogress=false", "checkparset=1"]
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-c", program, *quietly, *settings]
    subprocess.run(command, cwd=folder, env=environment, check=True)


def column(path, name):
    with table(str(path), ack=False) as main:
        return main.getcol(name)


def assert_same_sky(ours, theirs):
    for name in ("CTYPE", "CRPIX", "CRVAL", "CDELT", "CUNIT", "NAXIS"):
        for key in (f"{name}{axis}" for axis in range(1, 5)):
            if key == "CRVAL1":  # WSClean wraps to +-180 degrees
                assert math.remainder(ours[key] - theirs[key], 360) == pytest.approx(0, abs=1e-12)
            elif isinstance(theirs[key], str):
                assert ours[key] == theirs[key]
            else:
                assert ours[key] == pytest.approx(theirs[key], rel=1e-13, abs=0)
    for key in ("BUNIT", "BTYPE", "EQUINOX", "SPECSYS", "TELESCOP"):
        assert ours[key] == theirs[key]
    corners = np.indices((2, 2)) * np.reshape([ours["NAXIS1"] - 1, ours["NAXIS2"] - 1], (2, 1, 1))
    here, there = (WCS(each).celestial.pixel_to_world(*corners) for each in (ours, theirs))
    assert here.separation(there).rad.max() < 1e-13
