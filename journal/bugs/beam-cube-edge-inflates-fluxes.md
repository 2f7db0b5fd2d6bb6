# A beam cube was taken to be 0 beyond its edge, which inflated fluxes

Scripts: `promises/beam-cube-edge-inflates-fluxes`. State: fixed.

Found by: the independent review of commit 30df955.

**How it showed.** With an exact beam on the image's own pixels, points of 1 Jy were corrected to as much as 1.78 Jy.
**Cause.** A plane is shrunk for higher frequencies, so the outer image fell off its grid. The beam was 0 there, and so was any blank pixel of the cube.
**Fix.** Beyond the grid and at blank pixels the beam is unknown. Between two planes, the one that reaches a place serves alone. A pixel is blank unless the beam is known there at every frequency.
**Test.** `tests/test_primary_beam.py::test_a_pixel_is_blank_or_right_where_a_cube_ends`
**Cost.** A cube that is too small gives a blank border.
