# On few antennas, a very bright point between pixels is cleaned badly, most of all near the edge

State: partly fixed. Found by: `benchmarks/edge_points.py`, with offsets further inside.

**How it showed.** A plain clean of seed 904217 stalled at 33 sigmas, with fluxes 8% wrong. Seed 904050, with a point 1.5 pixels from a corner, had 17 even with no errors of gain.

**Cause and fix.** The PSF was cut off, a box's padding was taken for data, and no point near the edge was fitted between pixels. [The journal](../cut-psf-and-edges.md) has each.

**What is open.** Seed 904200 has six antennas and a point of about 30,000 sigmas, 1.5 pixels from the edge. It went from 88 sigmas to 2.7, and what is left was not traced.
The expected failure is `test_a_very_bright_point_beside_the_last_pixel_is_cleaned_to_the_noise`.
