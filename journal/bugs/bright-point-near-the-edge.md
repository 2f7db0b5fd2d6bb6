# On few antennas, a very bright point between pixels is cleaned badly, most of all near the edge

State: open. Found by: `benchmarks/edge_points.py`, with offsets further inside.

**How it shows.** Seed 904050 has six antennas, phase errors of 1 degree, and a point of 15,000 sigmas. At 1.5 pixels from a corner, the error is 22.1 sigmas by cleaning alone, 24.3 with self-calibration and 17.3 with the true gains.
Two other draws of the noise gave 25.2, 27.2 and 22.1, and 30.2, 24.4 and 21.3. At 30.5 pixels they are 1.69, 0.95 and 0.97.

**Cause.** Cleaning fits no point between pixels within seven of the edge. [Lopsided kernels](../points-on-the-edge.md#what-is-left) did not mend it.

**That fit can fail too.** With eight antennas in a line and the point 20.5 pixels inside, a plain clean of seed 904217 stalls at 33 sigmas, with fluxes 8% wrong. It warns that its major cycles ran out. Without the fit it has 3.9 sigmas and 1%. The fit changes the model greatly in every round, and why was not traced.

The expected failure is `test_a_very_bright_point_between_pixels_is_cleaned_on_few_antennas`.
