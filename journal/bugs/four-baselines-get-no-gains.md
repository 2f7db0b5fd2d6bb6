# Four baselines get no gains

State: open. Found by: `python -m benchmarks.no_harm 870022 870023`.

Cleaning alone has 75.6 sigmas, self-calibration 75.5, and the true gains 13.9. The run does no harm, and warns of its high residual.

**Cause.** Its `--max-uv` leaves four of the fifteen baselines, and under a tenth of three others. They are one triangle and one lone pair, so gains can absorb three of each dump's four phases, and the errors of 30 degrees are new in every dump.
A solve judges its noise by the scatter among an antenna's baselines, of which there are one or two. It finds the errors insignificant, and shrinks them to nothing.

That does not show that the data cannot decide. Given the true sky as its model, the run still keeps no gains, though such a model determines them. From the brightest source alone it reaches 66.9.
Without `--max-uv` the same observation goes from 9.15 to 2.01. Seed 903688 also has six antennas and a `--max-uv`, and gives up good gains; it was not traced.

## Eleven baselines

Seed 907248 has seven antennas with three baselines each, on average, and gave up its gains as having moved the sky. Cleaning alone has 18.5 sigmas, and the true gains 1.48.

An antenna's place is the mean of its baselines, and those beyond the limit were left out of that mean. So the phases that were measured and taken out as a shift of the sky were no shift. They now count, for the place alone.
With [the continued PSF](../cut-psf-and-edges.md) and [moves that can be taken back](flare-on-few-antennas-spoils-fluxes.md) the seed had 13.6, and the places take it to 10.0. Five draws all keep their gains, at 8.1 to 11.5. Twelve other skies with such limits changed by 8% at most, in both directions.

Its last cycle still diverges, as its amplitudes swing. The data can decide better, as these trials show. None was kept.

| trial | 907248 | 870022 | 901942 | 903688 | why not |
|---|---|---|---|---|---|
| cleaning alone | 18.5 | 75.6 | 10.3 | 3.78 | |
| the first solve accepts two baselines an antenna | 6.6, but no gains after a change to cleaning | 75.5 | no gains | no gains | of 36 other skies, five were over 5% worse and three better |
| solves reach 1.4 times the limit | no gains | 27.2 | 5.41 | 1.99 | [it biases fluxes](solves-ignore-uv-limits.md) |
| or twice the limit | 2.08 | no gains | no gains | 2.00 | likewise |
| steps of 0.4, with the right places | 5.66 | | | | tried on one seed, and it would slow every run |
| `--directions 0`, with the right places | 4.39, or 8.88 with the wrong ones | | no gains | | four other skies gained under 5% |

**Tests.** The expected failures are `test_four_baselines_get_gains` and one case of `test_antennas_with_two_or_three_baselines_keep_their_gains`.

[Fitting points between pixels in every round](bright-point-near-the-edge.md) did not help either. Seed 870022 stayed at 75.5, and 907248 went from 8.96 to 9.33.

## Believing the errors

If the cause is a noise that is judged too high, a lower one should help. Where antennas have under four baselines, we limited the noise to a share of the residuals' variance.

| that share | 870022 | 907248 | 901942 | 903688 |
|---|---|---|---|---|
| as it is | 75.5, no gains | 12.2 | no gains | 3.72, no gains |
| a tenth | 65.6 | no gains | no gains | 2.03 |
| a hundredth | 75.5, no gains | no gains | no gains | 2.34 |

With a hundredth, the solves of 870022 do find the errors, but never settle: their phases swing between 20 and 74 degrees. Each antenna's step holds the others still, which is far from true with one or two baselines.
A chain would need a joint solve of each interval, from sums for each baseline that it does not keep. The limit was not kept, since it costs 907248 its gains.
