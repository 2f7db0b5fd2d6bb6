# One plane without data kept spectral-cube from giving a cube's velocities

Scripts: none, since the first test with that library found it. State: fixed.

Found by: the project's own tests.

**How it showed.** `SpectralCube.read` opened the image, but `with_spectral_unit` raised "The 'good beams' mask must have the same size as the cube's spectral dimension".
An earlier check by hand had not met this, though real cubes often have a flagged channel.

**Cause.** `BEAMS` gave such a plane a beam of 0. spectral-cube 0.7.0 masks that beam, and then builds a derived cube's mask from the other beams alone.

**Fix.** The plane takes the beam of the last plane before it that has one, or else the first. Its NaN pixels still say that it has no data.

**Test.** `tests/cubes/test_readers.py::test_spectral_cube_finds_the_frequencies_velocities_unit_and_beams`.

**Cost.** The table alone no longer shows which planes are blank.
