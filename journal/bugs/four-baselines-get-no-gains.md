# Four baselines get no gains

State: open. Found by: `python -m benchmarks.no_harm 870022 870023`.

Cleaning alone has 75.6 sigmas, self-calibration 75.5, and the true gains 13.9. The run does no harm, and warns of its high residual.

**Cause.** Its `--max-uv` leaves four of the fifteen baselines, and under a tenth of three others. They are one triangle and one lone pair, so gains can absorb three of each dump's four phases, and the errors of 30 degrees are new in every dump.
A solve judges its noise by the scatter among an antenna's baselines, of which there are one or two. It finds the errors insignificant, and shrinks them to nothing.

That does not show that the data cannot decide. Given the true sky as its model, the run still keeps no gains, though such a model determines them. From the brightest source alone it reaches 66.9.
Without `--max-uv` the same observation goes from 9.15 to 2.01. Seed 903688 also has six antennas and a `--max-uv`, and gives up good gains; it was not traced.

**Test.** The expected failure is `test_four_baselines_get_gains`.
