"""Save what spectral-cube finds in a FITS cube, as a .npz beside it. It runs beside xradio."""

import sys
from pathlib import Path

import numpy as np
from astropy import units
from spectral_cube import SpectralCube

path = Path(sys.argv[1])
cube = SpectralCube.read(path)
found = {"unit": str(cube.unit), "pixels": cube.filled_data[:].value}
found["hertz"] = cube.spectral_axis.to_value("Hz")
for convention in "radio", "optical":
    moving = cube.with_spectral_unit(units.m / units.s, velocity_convention=convention)
    found[convention] = moving.spectral_axis.value
if cube.unit == units.Unit("Jy/beam"):
    found["beams"] = [getattr(cube.beams, x).to_value("deg") for x in ("major", "minor", "pa")]
    found["kelvin"] = cube.to(units.K).filled_data[:].value
np.savez(path.with_suffix(".npz"), **found)
